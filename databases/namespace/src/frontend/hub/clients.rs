//! The sessions that are connected to this frontend, and what each event means to them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use stratum_host::Instant;
use stratum_serving::hub::{self, FanOut, Overflow, Protocol, Subscriptions};
use stratum_stack::{Played, View};

use super::ancestors::{Ancestors, Restrictions};
use super::deletions::Deletions;
use super::history::{Dismissal, History, Past};
use super::modes::{self, Mode};
use super::unread::Readings;
use super::versions::Versions;
use crate::Namespace;
use crate::frontend::hangup::Hangup;
use crate::frontend::listings::Listings;
use crate::frontend::mailbox::Mailbox;
use crate::frontend::upstream::Outbox;
use crate::machine::{Event, Notice};
use crate::model::acl::Acl;
use crate::model::{Change, ConnectionEpoch, SessionId, Zxid, path};

/// What a notification takes on the wire besides its path.
const NOTIFICATION_BYTES: usize = 32;
/// What an entry of a notice's ACL takes at least. The usual few are not counted.
const ACL_ENTRY_BYTES: usize = 128;
const ACL_ENTRIES_USUAL: usize = 4;

pub(in crate::frontend) struct Client {
    pub epoch: ConnectionEpoch,
    pub address: String,
    pub timeout: Duration,
    /// When it began to connect. Doing so renewed the session, through the log.
    pub renewed: Instant,
}

/// A notice, as the mailboxes hold it.
#[derive(Clone)]
pub(in crate::frontend) struct Posted {
    pub notice: Arc<Notice>,
    /// They are looked up only if some recursive watch covers the node.
    pub restrictions: Restrictions,
}

impl Posted {
    /// Whether a watch of this label cannot be told of it yet.
    pub fn is_awaited_by(&self, label: hub::Label) -> bool {
        label == Mode::Recursive.label() && self.restrictions.awaited().is_some()
    }
}

/// Watches belong to a connection, and not to its session.
type BySession = BTreeMap<SessionId, (Client, Arc<hub::Mailbox<Rules>>)>;

#[derive(Default)]
pub(in crate::frontend) struct Rules {
    pub(super) by_session: BySession,
    pub(super) listings: Arc<Listings>,
    pub(super) deletions: Deletions,
    pub(super) versions: Versions,
    pub(super) history: History,
    pub(super) readings: Arc<Readings>,
    /// The sessions that have ended, and still own nodes.
    pub(super) ending: Vec<SessionId>,
    /// Of the last event.
    pub(super) zxid: Zxid,
}

impl Protocol for Rules {
    type Database = Namespace;
    type Notice = Posted;
    type Lapse = Hangup;
    /// A client that has missed notices connects again, and its watches are compared with the tree.
    const HAS_HISTORY: bool = false;
    const READS_AFTER_NOTICE: bool = true;

    fn hear(&mut self, played: &Played<Event>, fan_out: &mut FanOut<Self>) {
        // Only a gateway's connection can hold its replies back. There are others until format 8 is final.
        let mut ancestors = Ancestors::before(played, !self.by_session.is_empty());
        for event in played.events.iter() {
            self.zxid = event.zxid();
            self.deletions.begin_at(self.zxid);
            self.history.begin(self.zxid);
            ancestors.pass(event);
            match event {
                Event::Node(notice, image) => {
                    self.versions.record(&notice.path, notice.zxid, image.as_ref());
                    self.history.add(Past::Change(notice.clone()));
                    self.publish(notice, &mut ancestors, fan_out);
                }
                Event::Connected(it) if it.session.0 == it.since.0 => {}
                Event::Connected(it) => self.dismiss(it.session, Hangup::SessionMoved, fan_out),
                Event::Ended(session, _) => self.dismiss(*session, Hangup::SessionEnded, fan_out),
                Event::Cleared { session, has_more, zxid } => {
                    self.ending.retain(|it| it != session);
                    if *has_more {
                        self.ending.push(*session);
                        self.versions.note_half_ended(*session, *zxid);
                    }
                }
                Event::AclReplaced { zxid, path, old, image } => {
                    let (change, acl) = (Change::Data, old.clone());
                    let notice = Arc::new(Notice { zxid: *zxid, change, path: path.clone(), acl });
                    self.deletions.add(&notice);
                    self.history.add(Past::AclReplaced(notice));
                    self.versions.record(path, *zxid, Some(image))
                }
                Event::Imported(_) => self.listings = Arc::default(),
                Event::Quiet(_) => {}
            }
        }
        self.readings.add(ancestors.finish());
    }

    fn gap(&mut self, _: &View) -> Hangup {
        (self.by_session, self.deletions, self.history, self.listings) = Default::default();
        self.versions.clear();
        Hangup::Gap
    }

    fn overflow(_: &Posted, why: Overflow) -> Hangup {
        match why {
            Overflow::TooSlow => Hangup::TooSlow,
            Overflow::OverBudget => Hangup::NoRoom,
        }
    }

    fn weight(posted: &Posted) -> usize {
        notice_bytes(&posted.notice) + posted.restrictions.bytes()
    }
}

pub(super) fn notice_bytes(notice: &Notice) -> usize {
    NOTIFICATION_BYTES + notice.path.len() + acl_bytes(&notice.acl)
}

pub(super) fn acl_bytes(acl: &Acl) -> usize {
    let Acl::Listed(grants) = acl else { return 0 };
    let bytes: usize = grants.iter().map(|it| it.id.len().max(ACL_ENTRY_BYTES)).sum();
    bytes.saturating_sub(ACL_ENTRIES_USUAL * ACL_ENTRY_BYTES)
}

impl Rules {
    pub(super) fn clients<'a>(&'a self, subscriptions: &'a mut Subscriptions<Self>) -> Clients<'a> {
        Clients {
            by_session: &self.by_session,
            deletions: &self.deletions,
            ending: &self.ending,
            listings: &self.listings,
            subscriptions,
        }
    }

    fn publish<'a>(
        &mut self,
        notice: &'a Arc<Notice>,
        ancestors: &mut Ancestors<'a>,
        fan_out: &mut FanOut<Self>,
    ) {
        if notice.change == Change::Deleted {
            self.deletions.add(notice);
        }
        if fan_out.has_audience() {
            modes::with_keys(notice.change, &notice.path, |keys| {
                let restrictions = match keys.iter().any(|key| fan_out.has_prefix_of(key)) {
                    true => ancestors.of(notice),
                    false => Restrictions::None,
                };
                fan_out.publish(keys, &Posted { notice: notice.clone(), restrictions });
            });
        }
    }

    fn dismiss(&mut self, session: SessionId, why: Hangup, fan_out: &mut FanOut<Self>) {
        self.history.add_dismissal(Dismissal { zxid: self.zxid, session, why });
        if let Some((_, notices)) = self.by_session.remove(&session) {
            fan_out.interrupt(&notices, why);
        }
    }
}

/// What a connection may do at one moment.
pub(in crate::frontend) struct Clients<'a> {
    by_session: &'a BySession,
    pub deletions: &'a Deletions,
    pub ending: &'a [SessionId],
    pub listings: &'a Arc<Listings>,
    subscriptions: &'a mut Subscriptions<Rules>,
}

impl Clients<'_> {
    pub fn watch(&mut self, to: &Mailbox, mode: Mode, path: &str) -> Result<(), Hangup> {
        if let Some(channel) = &to.channel {
            self.watch_for_gateway(&channel.outbox, channel.lane.channel, mode, path);
            return Ok(());
        } else if path::is_too_deep(path) {
            return Ok(());
        }
        let subscribed = self.subscriptions.subscribe(&to.notices, mode.label(), mode.topic(path));
        subscribed.map_err(|_| Hangup::TooManyWatches)
    }

    pub fn watch_for_gateway(&mut self, outbox: &Outbox, channel: u64, mode: Mode, path: &str) {
        if !path::is_too_deep(path) {
            outbox.watch(self.subscriptions, channel, mode.topic(path));
        }
    }

    pub fn is_watching(&self, of: &Mailbox, modes: &[Mode], path: &str) -> bool {
        modes.iter().any(|mode| self.subscriptions.has(&of.notices, mode.label(), mode.topic(path)))
    }

    /// Its recursive watch there has had the notices after this [number](hub::Mailbox::last_taken).
    pub fn recursive_since(&self, of: &Mailbox, path: &str) -> Option<u64> {
        let mode = Mode::Recursive;
        self.subscriptions.held_since(&of.notices, mode.label(), mode.topic(path))
    }

    /// Says whether there was such a watch.
    pub fn unwatch(&mut self, of: &Mailbox, modes: &[Mode], path: &str) -> bool {
        let remove = |mode: &&Mode| {
            self.subscriptions.unsubscribe(&of.notices, mode.label(), mode.topic(path))
        };
        modes.iter().filter(remove).count() > 0
    }

    /// A path counts once for each kind of watch on it.
    pub fn watchers_and_paths(&self) -> (usize, usize) {
        self.subscriptions.subscribers_and_topics()
    }

    pub fn watch_count(&self) -> usize {
        self.subscriptions.count()
    }

    pub fn iter(&self) -> impl Iterator<Item = &Client> {
        self.by_session.values().map(|(client, _)| client)
    }
}

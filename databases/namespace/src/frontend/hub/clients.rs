//! The sessions that are connected to this frontend.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use stratum_access::Charge;
use stratum_host::Instant;

use super::deletions::Deletions;
use super::fan_out::{FanOut, Hearer};
use super::watches::{Mode, Watches, watch_bytes};
use crate::frontend::Settings;
use crate::frontend::hangup::Hangup;
use crate::frontend::mailbox::Mailbox;
use crate::machine::Event;
use crate::model::{Change, ConnectionEpoch, SessionId, path};

pub(in crate::frontend) struct Client {
    pub epoch: ConnectionEpoch,
    pub mailbox: Arc<Mailbox>,
    /// For its watches.
    pub watches: Charge,
    pub address: String,
    pub timeout: Duration,
    /// When it began to connect. Doing so renewed the session, through the log.
    pub renewed: Instant,
}

pub(in crate::frontend) struct Clients {
    settings: Settings,
    by_session: BTreeMap<SessionId, Client>,
    watches: Watches,
    pub deletions: Deletions,
    /// How many notices there have been.
    notices: u64,
    /// Those to be woken, each once at most.
    line: VecDeque<Arc<Mailbox>>,
}

/// For connections. One that has been dismissed has no watches, and can set none.
impl Clients {
    pub fn watch(&mut self, epoch: ConnectionEpoch, mode: Mode, path: &str) -> Result<(), Hangup> {
        let client = self.by_session.get_mut(&epoch.session).filter(|it| it.epoch == epoch);
        if let Some(Client { watches: charge, .. }) = client
            && !path::is_too_deep(path)
            && self.watches.add(epoch, mode, path)
        {
            let bytes = charge.bytes() + watch_bytes(path);
            let is_allowed = charge.allows(bytes);
            charge.set(bytes);
            return is_allowed.then_some(()).ok_or(Hangup::TooManyWatches);
        }
        Ok(())
    }

    pub fn is_watching(&self, epoch: ConnectionEpoch, modes: &[Mode], path: &str) -> bool {
        self.is_here(epoch) && modes.iter().any(|&mode| self.watches.has(epoch, mode, path))
    }

    /// Says whether there was such a watch.
    pub fn unwatch(&mut self, epoch: ConnectionEpoch, modes: &[Mode], path: &str) -> bool {
        let client = self.by_session.get_mut(&epoch.session).filter(|it| it.epoch == epoch);
        let Some(Client { watches: charge, .. }) = client else { return false };
        let removed = modes.iter().filter(|&&mode| self.watches.remove(epoch, mode, path)).count();
        charge.set(charge.bytes() - removed * watch_bytes(path));
        removed > 0
    }

    pub fn watch_count(&self) -> usize {
        self.watches.count()
    }

    pub fn iter(&self) -> impl Iterator<Item = &Client> {
        self.by_session.values()
    }

    fn is_here(&self, epoch: ConnectionEpoch) -> bool {
        self.by_session.get(&epoch.session).is_some_and(|client| client.epoch == epoch)
    }
}

/// For the hub.
impl Clients {
    pub(super) fn new(settings: Settings) -> Self {
        let (by_session, watches, deletions, line) = Default::default();
        Self { settings, by_session, watches, deletions, notices: 0, line }
    }

    /// Any earlier connection of the session went when this one's event was heard.
    pub(super) fn add(&mut self, client: Client) {
        self.by_session.insert(client.epoch.session, client);
    }

    pub(super) fn forget(&mut self, epoch: ConnectionEpoch) {
        if self.is_here(epoch) {
            self.remove(epoch.session);
        }
    }

    /// Each client gets its part of all these events at once.
    pub(super) fn hear<'a>(&mut self, events: impl Iterator<Item = &'a Event>) {
        let (mut fan_out, mut leavers) = (FanOut::default(), Vec::new());
        for event in events {
            self.deletions.begin_at(event.zxid());
            let (session, why) = match event {
                Event::Node(notice) => {
                    if notice.change == Change::Deleted {
                        self.deletions.add(notice);
                    }
                    self.notices += 1;
                    fan_out.add(&mut self.watches, self.notices, notice);
                    continue;
                }
                Event::Connected(epoch) => (epoch.session, Hangup::SessionMoved),
                Event::Ended(session, _) => (*session, Hangup::SessionEnded),
                Event::Quiet(_) => continue,
            };
            // It stays to the end, since one that closed its session hears of what came before.
            if let Some(client) = self.by_session.get(&session) {
                client.mailbox.dismiss(why, self.notices);
                leavers.push((session, why));
            }
        }
        fan_out.deal(|epoch, hearer| self.notify(epoch, hearer));
        leavers.into_iter().for_each(|(session, why)| self.dismiss(session, why));
    }

    pub(super) fn dismiss_all(&mut self, why: Hangup, chosen: impl Fn(&Client) -> bool) {
        let sessions: Vec<_> =
            self.iter().filter(|&c| chosen(c)).map(|c| c.epoch.session).collect();
        sessions.into_iter().for_each(|session| self.dismiss(session, why));
    }

    pub(super) fn line_up_all(&mut self) {
        let mailboxes = self.by_session.values().map(|client| &client.mailbox);
        self.line.extend(mailboxes.filter(|mailbox| mailbox.join_line()).cloned());
    }

    /// Whether there is anything for [`wake`](Self::wake) to do.
    pub(super) fn has_line(&self) -> bool {
        !self.line.is_empty() || self.watches.has_abandoned()
    }

    /// Wakes the first `count` in line, and says whether there are more. It also frees some of
    /// the watches of those that have gone.
    pub(super) fn wake(&mut self, count: usize) -> bool {
        self.watches.free_abandoned(count);
        self.line.drain(..count.min(self.line.len())).for_each(|mailbox| mailbox.wake());
        self.has_line()
    }

    fn notify(&mut self, epoch: ConnectionEpoch, Hearer { lists, used_up }: Hearer) {
        let client = self.by_session.get_mut(&epoch.session).filter(|it| it.epoch == epoch);
        let Some(Client { mailbox, watches: charge, .. }) = client else { return };
        charge.set(charge.bytes() - self.watches.release(epoch, used_up));
        if let Err(why) = mailbox.post(lists, self.settings.notification_bytes_max) {
            self.dismiss(epoch.session, why);
        } else if mailbox.join_line() {
            self.line.push_back(mailbox.clone());
        }
    }

    fn dismiss(&mut self, session: SessionId, why: Hangup) {
        if let Some(mailbox) = self.remove(session) {
            mailbox.dismiss(why, self.notices);
            self.line.extend(mailbox.join_line().then_some(mailbox));
        }
    }

    fn remove(&mut self, session: SessionId) -> Option<Arc<Mailbox>> {
        let Client { epoch, mailbox, watches, .. } = self.by_session.remove(&session)?;
        self.watches.abandon(epoch, watches);
        Some(mailbox)
    }
}

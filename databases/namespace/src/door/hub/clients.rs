//! The sessions that are connected to this door.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use stratum_host::Instant;

use super::deletions::Deletions;
use super::watches::{Mode, Watches};
use crate::door::Settings;
use crate::door::budget::Share;
use crate::door::hangup::Hangup;
use crate::door::mailbox::Mailbox;
use crate::machine::{Event, Notice};
use crate::model::{Change, SessionId, Tenure};

pub(in crate::door) struct Client {
    pub tenure: Tenure,
    pub mailbox: Arc<Mailbox>,
    pub share: Arc<Share>,
    pub address: String,
    pub timeout: Duration,
    /// When it began to connect. Doing so renewed the session, through the log.
    pub renewed: Instant,
}

pub(in crate::door) struct Clients {
    settings: Settings,
    by_session: BTreeMap<SessionId, Client>,
    watches: Watches,
    pub deletions: Deletions,
    /// Those to be woken, each once at most.
    line: VecDeque<Arc<Mailbox>>,
}

/// For connections. One that has been dismissed has no watches, and can set none.
impl Clients {
    pub fn watch(&mut self, tenure: Tenure, mode: Mode, path: &str) -> Result<(), Hangup> {
        let is_over = self.is_here(tenure)
            && self.watches.add(tenure.session, mode, path) > self.settings.watch_bytes_max;
        if is_over { Err(Hangup::TooManyWatches) } else { Ok(()) }
    }

    pub fn is_watching(&self, tenure: Tenure, modes: &[Mode], path: &str) -> bool {
        self.is_here(tenure)
            && modes.iter().any(|&mode| self.watches.has(tenure.session, mode, path))
    }

    /// Says whether there was such a watch.
    pub fn unwatch(&mut self, tenure: Tenure, modes: &[Mode], path: &str) -> bool {
        let was_watching = self.is_watching(tenure, modes, path);
        if was_watching {
            modes.iter().for_each(|&mode| self.watches.remove(tenure.session, mode, path));
        }
        was_watching
    }

    pub fn watch_count(&self) -> usize {
        self.watches.count()
    }

    pub fn iter(&self) -> impl Iterator<Item = &Client> {
        self.by_session.values()
    }

    fn is_here(&self, tenure: Tenure) -> bool {
        self.by_session.get(&tenure.session).is_some_and(|client| client.tenure == tenure)
    }
}

/// For the hub.
impl Clients {
    pub(super) fn new(settings: Settings) -> Self {
        let (by_session, watches, deletions, line) = Default::default();
        Self { settings, by_session, watches, deletions, line }
    }

    /// Any earlier connection of the session went when this one's event was heard.
    pub(super) fn add(&mut self, client: Client) {
        self.by_session.insert(client.tenure.session, client);
    }

    pub(super) fn forget(&mut self, tenure: Tenure) {
        if self.is_here(tenure) {
            self.remove(tenure.session);
        }
    }

    pub(super) fn hear(&mut self, event: &Event) {
        self.deletions.begin_at(event.zxid());
        match event {
            Event::Node(notice) => self.notify(notice),
            Event::Connected(tenure) => self.dismiss(tenure.session, Hangup::SessionMoved),
            Event::Ended(session, _) => self.dismiss(*session, Hangup::SessionEnded),
            Event::Quiet(_) => {}
        }
    }

    pub(super) fn dismiss_all(&mut self, why: Hangup, chosen: impl Fn(&Client) -> bool) {
        let sessions: Vec<_> =
            self.iter().filter(|&c| chosen(c)).map(|c| c.tenure.session).collect();
        sessions.into_iter().for_each(|session| self.dismiss(session, why));
    }

    /// Keeps the lightest, as far as their buffers fit in `room`.
    pub(super) fn dismiss_heaviest(&mut self, mut room: usize) {
        let weights = self.iter().map(|client| (client.share.bytes(), client.tenure.session));
        let mut lightest_first: Vec<_> = weights.filter(|&(bytes, _)| bytes > 0).collect();
        lightest_first.sort_unstable();
        for (bytes, session) in lightest_first {
            match room.checked_sub(bytes) {
                Some(left) => room = left,
                None => self.dismiss(session, Hangup::NoRoom),
            }
        }
    }

    pub(super) fn line_up_all(&mut self) {
        let mailboxes = self.by_session.values().map(|client| &client.mailbox);
        self.line.extend(mailboxes.filter(|mailbox| mailbox.join_line()).cloned());
    }

    pub(super) fn has_line(&self) -> bool {
        !self.line.is_empty()
    }

    /// Wakes the first `count` in line, and says whether there are more.
    pub(super) fn wake(&mut self, count: usize) -> bool {
        self.line.drain(..count.min(self.line.len())).for_each(|mailbox| mailbox.wake());
        self.has_line()
    }

    fn notify(&mut self, notice: &Arc<Notice>) {
        if notice.change == Change::Deleted {
            self.deletions.add(notice);
        }
        for session in self.watches.fire(notice.change, &notice.path) {
            let Some(Client { mailbox, .. }) = self.by_session.get(&session) else { continue };
            if mailbox.post(notice.clone()) > self.settings.notification_bytes_max {
                self.dismiss(session, Hangup::TooSlow);
            } else if mailbox.join_line() {
                self.line.push_back(mailbox.clone());
            }
        }
    }

    fn dismiss(&mut self, session: SessionId, why: Hangup) {
        if let Some(Client { mailbox, .. }) = self.remove(session) {
            mailbox.dismiss(why);
            self.line.extend(mailbox.join_line().then_some(mailbox));
        }
    }

    fn remove(&mut self, session: SessionId) -> Option<Client> {
        self.watches.remove_all(session);
        self.by_session.remove(&session)
    }
}

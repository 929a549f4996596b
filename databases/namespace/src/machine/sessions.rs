//! Opening, moving and ending sessions. The liveness layer decides when one has been silent.

use stratum_layers::jobs::Job;
use stratum_layers::liveness::KeepAlive;
use stratum_layers::sessions;
use stratum_stack::{Addressed, Feature};

use super::{Command, Connect, Edit, Event, Namespace};
use crate::model::{Checked, Code, ConnectionEpoch, SessionId, Zxid};
use crate::tree::{Node, Session, ephemerals};

/// More than a step can delete.
const PATHS_LISTED_MAX: usize = 4096;
/// Leaves most of a step for deleting them, however long they are.
const BYTES_LISTED_MAX: usize = 1 << 20;

impl Connect {
    /// What the connection holds, once this has taken effect as `zxid`.
    pub fn epoch(&self, zxid: Zxid) -> ConnectionEpoch {
        ConnectionEpoch { session: self.resume.unwrap_or(SessionId(zxid.0)), since: zxid }
    }
}

impl Edit<'_> {
    pub(super) fn connect(&mut self, connect: Connect) -> Checked {
        let (epoch, password) = (connect.epoch(self.zxid), connect.password);
        let id = epoch.session;
        let session = if connect.resume.is_none() {
            self.totals.sessions += 1;
            let is_fully_recorded = self.txn.has(Feature::PersistentWatchesAreRecorded);
            Session { password, is_fully_recorded, ..Session::default() }
        } else {
            let session = Session::unlock(self.txn, id, &password)?.ok_or(Code::SessionExpired)?;
            if let Some(since) = connect.if_held_since {
                Session::check(self.txn, ConnectionEpoch { session: id, since })?;
            }
            session
        };
        Session { held_since: epoch.since, ..session }.save(self.txn, id);
        let on_expiry = Addressed::to::<Namespace>(&Command::Expire(id));
        self.txn.ask(KeepAlive::Start { id: id.number(), timeout: connect.timeout, on_expiry });
        self.events.push(Event::Connected(epoch));
        Ok(())
    }

    pub(super) fn end_session(&mut self, id: SessionId) -> Checked {
        let session = Session::load(self.txn, id)?.ok_or(Code::SessionExpired)?;
        if self.txn.has(Feature::SessionsHaveAdopters)
            && session.password == id.password_in_zookeeper()
        {
            Session::erase_adopter(self.txn, id);
        }
        self.clear(id, "")?;
        if session.has_recorded_watches {
            self.forget_watches(id, "")?;
        }
        Session::erase(self.txn, id);
        self.totals.sessions -= 1;
        self.txn.ask(KeepAlive::Stop { id: id.number() });
        self.txn.ask(sessions::Ended(id.number()));
        self.events.push(Event::Ended(id, self.zxid));
        Ok(())
    }

    /// Deletes the ephemeral nodes of a session that is over: a thousand or so at once, and the
    /// rest in further steps.
    pub(super) fn clear(&mut self, session: SessionId, from: &str) -> Checked {
        let (mut paths, mut rest) = (Vec::new(), None);
        let mut bytes_left = if self.txn.has(Feature::EndingStepsAreBounded) {
            BYTES_LISTED_MAX
        } else {
            usize::MAX
        };
        for path in ephemerals::from(self.txn, session, from) {
            let (path, is_full) = (path?, paths.len() == PATHS_LISTED_MAX || bytes_left == 0);
            if is_full || (self.txn.is_step_over() && !paths.is_empty()) {
                rest = Some(path);
                break;
            }
            bytes_left = bytes_left.saturating_sub(path.len());
            paths.push(path);
        }
        for (done, path) in paths.into_iter().enumerate() {
            if self.txn.is_step_over() && done > 0 {
                rest = Some(path);
                break;
            }
            self.remove(&path, Node::load_known(self.txn, &path)?)?;
        }
        if rest.is_some() || !from.is_empty() {
            Session::set_ending(self.txn, session, rest.as_deref());
            if self.txn.has(Feature::EndingSessionsDeferWrites) {
                self.totals.has_ending_sessions = rest.is_some()
                    || Session::ending_with_cursors(self.txn).next().transpose()?.is_some();
            }
            self.events.push(Event::Cleared { zxid: self.zxid, session, has_more: rest.is_some() });
        }
        if let Some(from) = rest {
            // It was once the key of a timer, beside paths, which never begin with a zero.
            let key = [&[0][..], &session.0.to_be_bytes()].concat().into();
            let command = Addressed::to::<Namespace>(&Command::Clear { session, from });
            Job::ask_for_next(self.txn, key, command);
        }
        Ok(())
    }
}

//! Recording persistent watches, and forgetting them.

use stratum_layers::jobs::Job;
use stratum_stack::Addressed;

use super::{Command, Edit, Namespace, STEP_ALLOWANCE};
use crate::model::{Checked, Code, ConnectionEpoch, SessionId, Zxid, path};
use crate::tree::{Session, watches};

/// About a million watches. A client that may only read can take this much of each replica's disk.
/// It decides what an entry does, so changing it needs a new format.
const CLIENT_BYTES_MAX: u64 = 256 << 20;
/// These bound one step of the end of a session's watches.
const FORGOTTEN_MAX: usize = 512;
const FORGOTTEN_BYTES_MAX: usize = 128 << 10;

impl Edit<'_> {
    /// Records all of them, or none.
    pub(super) fn watch(
        &mut self,
        epoch: ConnectionEpoch,
        client: &str,
        paths: &[String],
    ) -> Checked {
        let (id, session) = (epoch.session, Session::check(self.txn, epoch)?);
        if !session.has_recorded_watches {
            Session { has_recorded_watches: true, ..session }.save(self.txn, id);
        }
        for path in paths {
            self.txn.begin_part(STEP_ALLOWANCE);
            path::validate(path)?;
            let taken = watches::add(self.txn, &mut self.totals, (id, client), path, self.zxid)?;
            if taken > CLIENT_BYTES_MAX {
                return Err(Code::QuotaExceeded.into());
            }
        }
        Ok(())
    }

    pub(super) fn backdate_watches(
        &mut self,
        epoch: ConnectionEpoch,
        paths: &[String],
        since: Zxid,
    ) -> Checked {
        Session::check(self.txn, epoch)?;
        for path in paths {
            self.txn.begin_part(STEP_ALLOWANCE);
            watches::backdate(self.txn, epoch.session, path, since)?;
        }
        Ok(())
    }

    /// The session outlasts this by its timeout, so its client has let go of its locks before they pass on.
    pub(super) fn forfeit(&mut self, epoch: ConnectionEpoch) -> Checked {
        let session = Session::check(self.txn, epoch)?;
        Session { is_forfeited: true, ..session }.save(self.txn, epoch.session);
        Ok(())
    }

    pub(super) fn unwatch(&mut self, epoch: ConnectionEpoch, path: &str) -> Checked {
        let session = Session::check(self.txn, epoch)?;
        // The client keeps the watch if the answer is lost.
        if session.is_fully_recorded {
            Session { is_fully_recorded: false, ..session }.save(self.txn, epoch.session);
        }
        Ok(watches::remove(self.txn, &mut self.totals, epoch.session, path)?)
    }

    /// Takes one step through the watches of a session that is over, and asks for the next.
    pub(super) fn forget_watches(&mut self, session: SessionId, from: &str) -> Checked {
        let (mut paths, mut bytes, mut rest) = (Vec::new(), 0, None);
        for path in watches::paths_from(self.txn, session, from) {
            let path = path?;
            if paths.len() == FORGOTTEN_MAX || bytes >= FORGOTTEN_BYTES_MAX {
                rest = Some(path);
                break;
            }
            bytes += path.len();
            paths.push(path);
        }
        for (done, path) in paths.into_iter().enumerate() {
            if self.txn.is_step_over() && done > 0 {
                rest = Some(path);
                break;
            }
            watches::remove(self.txn, &mut self.totals, session, &path)?;
        }
        if let Some(from) = rest {
            // The job that deletes its nodes has a zero in front.
            let key = [&[1][..], &session.0.to_be_bytes()].concat().into();
            let command = Addressed::to::<Namespace>(&Command::ForgetWatches { session, from });
            Job::ask_for_next(self.txn, key, command);
        }
        Ok(())
    }
}

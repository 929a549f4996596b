//! Puts a connection's persistent watches [on record](crate::tree::watches), before they are set.

use std::collections::BTreeSet;

use stratum_stack::{FailureKind, Fault, Feature, View};

use super::Connection;
use super::reads::Disk;
use crate::frontend::hangup::Hangup;
use crate::machine::Command;
use crate::model::{Code, Zxid, path};
use crate::protocol::{AddMode, Request, Tagged, WatchRequest, opcode};
use crate::tree::watches;

/// These bound one command.
const BATCH_PATHS_MAX: usize = 256;
const BATCH_BYTES: usize = 16 << 10;

type Recorded = Result<Result<(), Code>, Hangup>;

impl Connection<'_> {
    /// The watches that wait behind this one share its command, or each would wait for its own.
    pub(super) async fn record_watch(&mut self, path: &str) -> Recorded {
        if self.having_record(false, vec![path.into()]).await?.is_empty() {
            return Ok(Ok(()));
        }
        let waiting = self.socket.backlog().map_while(persistent_watch_in);
        let batch = next_batch(&mut [path.to_owned()].into_iter().chain(waiting));
        let is_alone = batch.len() == 1;
        match self.record(batch, None).await? {
            Err(_) if !is_alone => self.record(vec![path.into()], None).await,
            outcome => Ok(outcome),
        }
    }

    /// For watches that are set again. Those from before format 8 or an import lack a record, as does one
    /// whose removal lost its answer. If there is no room they stay without one. Returns those that got one.
    pub(super) async fn record_restored(
        &mut self,
        paths: &[String],
    ) -> Result<BTreeSet<String>, Hangup> {
        let (mut rest, mut recorded) = (paths.iter().cloned(), BTreeSet::new());
        while let batch @ [_, ..] = &next_batch(&mut rest)[..] {
            self.yield_if_turn_is_over().await?;
            let unrecorded = self.having_record(false, batch.into()).await?;
            if !unrecorded.is_empty() && self.record(unrecorded.clone(), None).await?.is_err() {
                break;
            }
            recorded.extend(unrecorded);
        }
        Ok(recorded)
    }

    /// Lets new records reach back to `since`, which a client that only listens will name again.
    pub(super) async fn backdate_records(
        &mut self,
        paths: BTreeSet<String>,
        since: Zxid,
    ) -> Result<(), Hangup> {
        let mut rest = paths.into_iter();
        while let batch @ [_, ..] = &next_batch(&mut rest)[..] {
            let _then_it_stays_as_it_is = self.record(batch.into(), Some(since)).await?;
        }
        Ok(())
    }

    /// The client is told at its next hello that its session has expired, and so reads everything anew.
    pub(super) async fn forfeit_session(&mut self) -> Hangup {
        let forfeiting = self.commit(Command::Forfeit(self.epoch)).await;
        forfeiting.err().unwrap_or(Hangup::WatchInDoubt)
    }

    pub(super) async fn drop_record(&mut self, path: &str) -> Recorded {
        match self.having_record(true, vec![path.into()]).await?.pop() {
            Some(path) => self.commit(Command::Unwatch { epoch: self.epoch, path }).await,
            None => Ok(Ok(())),
        }
    }

    /// Those of `paths` that have a record, or those that need one.
    ///
    /// This replica has applied the command that gave this connection its session, and each of its own
    /// since. So it needs no barrier.
    async fn having_record(
        &mut self,
        wanted: bool,
        mut paths: Vec<String>,
    ) -> Result<Vec<String>, Hangup> {
        let (handle, session) = (&self.frontend.backend.handle, self.epoch.session);
        if !handle.replica().format().has(Feature::PersistentWatchesAreRecorded) {
            return Ok(Vec::new());
        }
        // No node has any other path.
        paths.retain(|it| path::validate(it).is_ok());
        let find = move |view: &View| {
            let mut found = Vec::new();
            for path in &paths {
                if watches::since(view, session, path)?.is_some() == wanted {
                    found.push(path.clone());
                }
            }
            Ok::<_, Fault>(found)
        };
        let view = handle.read_stale()?;
        let found = match Disk::Avoided.read(&view, &find) {
            Ok(found) => found,
            Err(_) => {
                self.query(handle.hold(view), find, |_| 0).await?.ok_or(Hangup::Unavailable)?
            }
        };
        Ok(found.map_err(|fault| handle.report(fault))?)
    }

    async fn record(&mut self, mut paths: Vec<String>, quiet_since: Option<Zxid>) -> Recorded {
        paths.retain(|it| path::validate(it).is_ok());
        let client = self.client.into();
        self.commit(Command::Watch { epoch: self.epoch, client, paths, quiet_since }).await
    }

    /// If the outcome is unknown the connection ends, and its epoch voids a command that lands late.
    async fn commit(&mut self, command: Command) -> Recorded {
        let pinned = self.calls.pinned.clone();
        let committing = async {
            loop {
                match pinned.propose(&command).await {
                    Ok(answer) => return Ok(answer.map(drop).map_err(|rejection| rejection.code)),
                    Err(failure) => match failure.kind {
                        FailureKind::Overloaded => pinned.until_disks_may_have_room().await,
                        FailureKind::DiskFull | FailureKind::OverQuota => {
                            return Ok(Err(Code::QuotaExceeded));
                        }
                        _ => return Err(failure.into()),
                    },
                }
            }
        };
        self.meanwhile(committing).await?
    }
}

fn persistent_watch_in(frame: &[u8]) -> Option<String> {
    let (_xid, request) = frame.split_first_chunk::<4>()?;
    request.starts_with(&opcode::ADD_WATCH.to_be_bytes()).then_some(())?;
    match Tagged::decode(frame, false).ok()?.request {
        Request::Watch(WatchRequest::Add(path, AddMode::Persistent)) => Some(path),
        _ => None,
    }
}

fn next_batch(paths: &mut impl Iterator<Item = String>) -> Vec<String> {
    let (mut batch, mut bytes) = (Vec::new(), 0);
    while batch.len() < BATCH_PATHS_MAX
        && bytes < BATCH_BYTES
        && let Some(path) = paths.next()
    {
        bytes += path.len();
        batch.push(path);
    }
    batch
}

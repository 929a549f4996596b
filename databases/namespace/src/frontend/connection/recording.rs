//! Puts a connection's persistent watches [on record](crate::tree::watches), before they are set.

use stratum_stack::{FailureKind, Fault, Feature, View};

use super::Connection;
use super::reads::Disk;
use crate::frontend::hangup::Hangup;
use crate::machine::Command;
use crate::model::{Code, path};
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
        match self.record(batch).await? {
            Err(_) if !is_alone => self.record(vec![path.into()]).await,
            outcome => Ok(outcome),
        }
    }

    /// For watches that are set again. Only those from before format 8 or an import lack a record.
    /// They cannot be refused, so if there is no room they stay without one.
    pub(super) async fn record_restored(&mut self, paths: &[String]) -> Result<(), Hangup> {
        let mut rest = paths.iter().cloned();
        while let batch @ [_, ..] = &next_batch(&mut rest)[..] {
            self.yield_if_turn_is_over().await?;
            let unrecorded = self.having_record(false, batch.into()).await?;
            if !unrecorded.is_empty() && self.record(unrecorded).await?.is_err() {
                break;
            }
        }
        Ok(())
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

    async fn record(&mut self, mut paths: Vec<String>) -> Recorded {
        paths.retain(|it| path::validate(it).is_ok());
        let client = self.socket.account().client_name().into();
        self.commit(Command::Watch { epoch: self.epoch, client, paths }).await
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

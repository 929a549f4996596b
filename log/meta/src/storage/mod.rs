//! A member's vote, log and snapshot: all in memory, and durable in one [`file`].

mod contents;
mod file;

use std::io;
use std::sync::Arc;

pub use contents::{Change, Contents, Founding, Snapshot, Tokens};
pub use file::{Loaded, check_format, load};
use parking_lot::Mutex;
use stratum_host::Host;
use tokio::sync::{Notify, oneshot};

use self::file::{LastApplied, LogFile};
use crate::raft::Membership;

/// Of those that compaction has taken out of the log.
const PAST_MEMBERSHIPS_MAX: usize = 1024;

type Waiter = Box<dyn FnOnce(io::Result<()>) + Send>;

/// Changes can be read at once, and reach the disk in order while [`write`](Self::write) runs.
#[derive(Clone)]
pub struct Storage {
    state: Arc<Mutex<State>>,
    awaited: Arc<Notify>,
}

struct State {
    contents: Contents,
    /// Those just before the snapshot's, as far as this process has seen them.
    past_memberships: Vec<Membership>,
    unwritten: Vec<Change>,
    /// The next write replaces the file, in place of adding `unwritten` to it.
    rewrite: bool,
    /// `None` once the disk has failed.
    waiters: Option<Vec<Waiter>>,
    last_applied: LastApplied,
}

impl Storage {
    /// The first write replaces the file. That drops a torn tail, and makes durable whatever the
    /// last process left in the page cache.
    pub fn new(contents: Contents) -> Self {
        let (past_memberships, unwritten, last_applied) = Default::default();
        let (rewrite, waiters) = (true, Some(Vec::new()));
        let state = State { contents, past_memberships, unwritten, rewrite, waiters, last_applied };
        Self { state: Arc::new(Mutex::new(state)), awaited: Arc::default() }
    }

    pub fn read<T>(&self, look: impl FnOnce(&Contents) -> T) -> T {
        look(&self.state.lock().contents)
    }

    /// The last few, oldest first, with none left out.
    pub fn memberships(&self) -> Vec<Membership> {
        let state = self.state.lock();
        [&state.past_memberships[..], &state.contents.memberships()].concat()
    }

    /// It is known from the first flush on.
    pub fn last_applied(&self) -> LastApplied {
        self.state.lock().last_applied.clone()
    }

    pub fn change(&self, change: Change) {
        let mut state = self.state.lock();
        state.contents.apply(change.clone());
        state.unwritten.push(change);
    }

    pub fn replace(&self, contents: Contents) {
        self.state.lock().past_memberships.clear();
        self.rewrite(|old| *old = contents);
    }

    /// For what no [`Change`] can say. The next write replaces the file.
    pub fn rewrite(&self, edit: impl FnOnce(&mut Contents)) {
        let mut state = self.state.lock();
        edit(&mut state.contents);
        state.rewrite = true;
    }

    /// It replaces the file, so that builds that do not know of rollbacks can read it again.
    pub fn note_caught_up(&self) {
        let state = &mut *self.state.lock();
        if std::mem::take(&mut state.contents.is_rolled_back) {
            state.rewrite = true;
            self.awaited.notify_one();
        }
    }

    /// Keeps `snapshot` unless a newer one is kept. This is when the file is compacted.
    pub async fn save_snapshot(&self, snapshot: Snapshot) -> io::Result<()> {
        {
            let State { contents, past_memberships: past, rewrite, .. } = &mut *self.state.lock();
            let kept = contents.snapshot.as_ref().and_then(|kept| kept.meta.last_log_id);
            if snapshot.meta.last_log_id > kept {
                past.extend(contents.memberships());
                // A snapshot from the leader may pass over some that this member never saw.
                let newest = snapshot.meta.last_membership.log_id();
                let before = past.iter().position(|it| it.log_id() == newest).unwrap_or(0);
                *past = past[before.saturating_sub(PAST_MEMBERSHIPS_MAX)..before].to_vec();
                (contents.snapshot, *rewrite) = (Some(snapshot), true);
            }
        }
        self.flush().await
    }

    /// Calls `waiter` once every change so far is durable. After a failure it is dropped instead.
    pub fn when_durable(&self, waiter: impl FnOnce(io::Result<()>) + Send + 'static) {
        if let Some(waiters) = &mut self.state.lock().waiters {
            waiters.push(Box::new(waiter));
        }
        self.awaited.notify_one();
    }

    pub async fn flush(&self) -> io::Result<()> {
        let (done, outcome) = oneshot::channel();
        self.when_durable(move |result| drop(done.send(result)));
        outcome.await.map_err(io::Error::other)?
    }

    /// Writes whatever is awaited, with one sync a batch, until the disk fails. After that nothing
    /// is known about the file, so it must be [loaded](load) again.
    pub async fn write(self, host: Host) -> io::Error {
        let mut file = LogFile::new(host.disk(), host.random());
        loop {
            self.awaited.notified().await;
            let (whole, changes, waiters, reach) = {
                let state = &mut *self.state.lock();
                let whole = std::mem::take(&mut state.rewrite).then(|| state.contents.clone());
                let (changes, reach) =
                    (std::mem::take(&mut state.unwritten), state.contents.reach());
                (whole, changes, state.waiters.replace(Vec::new()), reach)
            };
            let writing = host.unblock_timed(move || match whole {
                Some(contents) => file.replace(&contents),
                None => file.append(&changes),
            });
            file = match writing.await {
                Ok(file) => file,
                Err(error) => {
                    let _dropped_unlocked = self.state.lock().waiters.take();
                    return error;
                }
            };
            file.note_reach(reach);
            self.state.lock().last_applied = file.last_applied.clone();
            waiters.into_iter().flatten().for_each(|waiter| waiter(Ok(())));
        }
    }
}

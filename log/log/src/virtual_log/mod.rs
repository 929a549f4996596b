//! The log that everything else stands on.

mod appender;
mod barrier;
mod failover;
mod reconfigure;
mod shared;
mod status;
mod trim;
mod view;

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use stratum_host::{Host, Instant, Task};
use stratum_types::{LogId, Position};
use tokio::sync::oneshot;

use self::appender::Appender;
use self::barrier::Barriers;
use self::shared::Shared;
pub use self::status::Status;
use self::trim::TrimChecks;
use crate::{AppendError, Chain, Change, Entries, LogletProvider, MetaStore, Trimmed, Unavailable};

#[derive(Clone, Debug)]
pub struct Settings {
    /// How much may await its outcome before appends are refused: a fifth of a second at 150 MB/s,
    /// which covers a failover.
    pub pending_bytes_max: usize,
    /// After waiting this long, the log [resumes](Change::without) without its silent servers. That
    /// spares an operator's command when servers reboot while others are dead. It is off by default,
    /// because it can lose entries if a disk is an older copy and nothing shows that. Turn it on where
    /// disks are never put back. See `journal/decisions/log/a-seal-counts-the-unsure.md`.
    pub resume_after: Option<Duration>,
}

impl Default for Settings {
    fn default() -> Self {
        Self { pending_bytes_max: 32 << 20, resume_after: None }
    }
}

/// One node's handle on a log. Clones share it, and it closes with the last of them.
///
/// Each log server and each replica keeps one open. Between them they replace a failed loglet,
/// and callers see only a short delay.
#[derive(Clone)]
pub struct VirtualLog {
    shared: Arc<Shared>,
    appender: Arc<Appender>,
    barriers: Arc<Barriers>,
    trim_checks: Arc<TrimChecks>,
    _tasks: Arc<[Task]>,
}

impl VirtualLog {
    /// Waits until this node has heard of the log's chain.
    pub async fn open(
        host: Host,
        id: LogId,
        meta: Arc<dyn MetaStore>,
        loglets: Arc<dyn LogletProvider>,
        settings: Settings,
    ) -> Self {
        let shared = Shared::open(host.clone(), id, meta, loglets).await;
        let appender = Appender::new(shared.clone(), settings.pending_bytes_max);
        let barriers = Barriers::new(shared.clone());
        let trim_checks = Arc::<TrimChecks>::default();
        let tasks = [
            host.spawn(shared.clone().follow_chain()),
            host.spawn(shared.clone().follow_commits()),
            host.spawn(shared.clone().fail_over(settings.resume_after)),
            host.spawn(shared.clone().carry_out_trims()),
            host.spawn(appender.clone().hand_over()),
            host.spawn(appender.clone().resolve()),
            host.spawn(barriers.clone().run_rounds()),
            host.spawn(shared.clone().answer_trim_checks(trim_checks.clone())),
        ];
        Self { shared, appender, barriers, trim_checks, _tasks: tasks.into() }
    }

    pub fn id(&self) -> LogId {
        self.shared.id
    }

    /// Appends an entry, once, after those of earlier calls. It never waits.
    ///
    /// `on_outcome` must be brief. It gets a refusal before this returns; otherwise it is called
    /// when the entry is committed, however many failovers that takes.
    pub fn append(
        &self,
        payload: Bytes,
        on_outcome: impl FnOnce(Result<Position, AppendError>) + Send + 'static,
    ) {
        self.appender.append(payload, Box::new(on_outcome));
    }

    /// Like [`append`](Self::append), but with room of its own, so that small control entries get
    /// through when data is refused as overload.
    pub fn append_urgent(
        &self,
        payload: Bytes,
        on_outcome: impl FnOnce(Result<Position, AppendError>) + Send + 'static,
    ) {
        self.appender.append_urgent(payload, Box::new(on_outcome));
    }

    /// [Appends](Self::append) now, and returns a future for the outcome.
    pub fn append_async(
        &self,
        payload: Bytes,
    ) -> impl Future<Output = Result<Position, AppendError>> + Send + use<> {
        let (tell, outcome) = oneshot::channel();
        self.append(payload, |outcome| drop(tell.send(outcome)));
        async { outcome.await.unwrap_or(Err(AppendError::OutcomeUnknown)) }
    }

    /// See [`Loglet::reserve_round`](crate::Loglet::reserve_round).
    pub fn reserve_round(&self, last_append: Instant, overlaps: bool, is_patient: bool) -> Instant {
        self.shared.view().live().1.reserve_round(last_append, overlaps, is_patient)
    }

    /// Whether this node has appended or received an entry that it does not know to be committed.
    pub fn has_uncommitted(&self) -> bool {
        self.appender.has_pending() || self.shared.view().live().1.has_uncommitted()
    }

    /// Waits until the entry at `from` is committed, and returns it with about `bytes_max` of
    /// those that follow. Safe to cancel.
    pub async fn read(&self, from: Position, bytes_max: usize) -> Result<Vec<Bytes>, Trimmed> {
        Ok(self.read_marked(from, bytes_max).await?.payloads)
    }

    /// Like [`read`](Self::read), for a reader that checks that the entries follow those it has.
    pub async fn read_marked(&self, from: Position, bytes_max: usize) -> Result<Entries, Trimmed> {
        self.shared.read(from, bytes_max).await
    }

    /// Waits until a [`read`](Self::read) from there has no commit to wait for.
    pub async fn until_committed(&self, position: Position) {
        self.shared.until_committed(position).await;
    }

    /// How far this node knows the log to be committed. The log may be further on.
    pub fn committed(&self) -> Position {
        self.shared.committed()
    }

    /// See [`Loglet::hurry`](crate::Loglet::hurry). Appends and barriers do this by themselves.
    pub fn hurry(&self) {
        self.shared.view().live().1.hurry();
    }

    /// A committed position that covers everything committed anywhere before this call. Whoever
    /// has applied the log that far may answer a linearizable read.
    pub fn barrier(&self) -> impl Future<Output = Result<Position, Unavailable>> + Send + use<> {
        self.barriers.join_next_round()
    }

    /// Why appends and barriers are being refused on this node, if they are.
    pub fn outage(&self) -> Option<Unavailable> {
        self.shared.outage()
    }

    /// Fails once the log has gone untrimmed for so many seals that few more can be recorded. Whoever
    /// does not trim it by itself should then append no more.
    pub fn check_room(&self) -> Result<(), Unavailable> {
        self.shared.check_room()
    }

    /// Gives up the entries below `before`, or as many of them as this node knows are committed.
    pub async fn trim(&self, before: Position) -> Result<(), Unavailable> {
        self.shared.trim(before).await
    }

    /// The first position still kept, as far as this node knows.
    pub fn trimmed(&self) -> Position {
        self.shared.chain.borrow().trimmed()
    }

    /// From the first position kept to a [barrier](Self::barrier), as both were at one moment of
    /// this call. Only the MetaStore knows of every trim, so this needs it to answer.
    pub async fn bounds(&self) -> Result<Range<Position>, Unavailable> {
        loop {
            let (first_kept, tail) = (self.trimmed(), self.barrier().await?);
            // It never goes back, so it was the same when the tail was found.
            if self.trim_checks.join().await.expect("`self` keeps the task")? == first_kept {
                return Ok(first_kept..tail.max(first_kept));
            }
        }
    }

    /// Seals the live segment and opens one that meets `change`. Returns once that one works.
    pub async fn reconfigure(&self, change: Change) -> Result<(), Unavailable> {
        self.shared.reconfigure(&change).await?;
        self.barrier().await.map(drop)
    }

    /// The newest chain that this node knows.
    pub fn chain(&self) -> Arc<Chain> {
        self.shared.chain.borrow().clone()
    }

    /// Reads the chain from the MetaStore, so that this node knows every change before this call.
    pub async fn refresh(&self) -> Result<(), Unavailable> {
        self.shared.refresh().await.map(drop)
    }

    /// Waits until the newest chain that this node knows meets `condition`.
    pub async fn until_chain(&self, condition: impl Fn(&Chain) -> bool) {
        let _ = self.shared.chain.subscribe().wait_for(|chain| condition(chain)).await;
    }

    pub fn status(&self) -> Status {
        self.shared.status()
    }
}

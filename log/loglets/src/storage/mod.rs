//! One node's log files, shared by all of its loglets.
//!
//! Writes queue up, and the `writer` puts all that are waiting into one *commit*: one write and
//! one sync at the end of the newest file. A commit keeps its records in checksummed *chunks*,
//! and the index points to *extents* of those. A *manifest* names the files, and remembers what must outlive them.
//!
//! - `format`: commits and the manifest, as bytes.
//! - `state`: what is known in memory.
//! - `writer`, `reader` and `recovery`: the ways in, out and back.
//! - `lineage`: how a restart proves that the disk did not go back.
//! - `upkeep`: preparing and freeing files and looking for damage, all off the commit path.

mod format;
mod lineage;
mod reader;
mod recovery;
mod settings;
mod shared;
mod state;
mod upkeep;
mod writer;

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use stratum_host::{Host, Task, is_out_of_room};
use stratum_log::{LogletId, Offset, Record, Segment, SegmentNumber};
use stratum_types::{BootId, DataOwner, DiskId, Incarnation, LogId, NodeId};
use tokio::sync::watch;

pub use settings::Settings;
use shared::Shared;

const REFUSAL_CHECK: Duration = Duration::from_millis(10);

/// Something to store. Storage keeps no protocol rules: it takes records after a seal too.
#[derive(Clone, Debug)]
pub enum Write {
    /// Records from `first` on. They may repeat, overlap, leave holes or fill them, but an offset
    /// must always be given the same record. With no records, this only raises `committed`.
    Records { loglet: LogletId, first: Offset, committed: Offset, records: Vec<Record> },
    /// Seals this segment and every earlier one of its log, for good.
    Seal { loglet: LogletId },
    /// Drops this segment's records before `before`, and every earlier segment's.
    Trim { loglet: LogletId, before: Offset },
    /// Drops the records written so far to this log's segments before `before`. Unlike trimmed
    /// ones they count as missing and may be written again. Summaries stay as they are.
    Forget { log: LogId, before: SegmentNumber },
    /// Says which segment the loglet of that number is. It is kept until the segment is trimmed
    /// away, and its fingerprint for good. A number must always be given the same header.
    Header { log: LogId, header: Arc<Segment> },
    /// Is kept for as long as the disk is.
    Quarantine(Loss),
}

/// How soon a write is to be durable.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Urgency {
    Awaited,
    /// It may wait some milliseconds, to share a sync with later writes.
    Unawaited,
}

/// Records that were committed, and that the chain does not have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Loss {
    pub loglet: LogletId,
    pub from: Offset,
    pub until: Offset,
}

impl std::fmt::Display for Loss {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { loglet: LogletId { log, segment }, from, until } = self;
        write!(
            f,
            "{log} has lost entries that were committed: {from} to {until} of segment {segment}; \
             see \"Lost entries\" in docs/runbook.md"
        )
    }
}

/// What is durable of one loglet. No field goes back while the [`DiskId`] stays the same.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    /// Past every record ever stored, and at least `committed`. A record that is missing below
    /// it may have been stored and lost, so it must not be taken for absent.
    pub tail: Offset,
    /// The highest commit point written.
    pub committed: Offset,
    pub sealed: bool,
    /// The first offset that is not trimmed, or [`Offset::MAX`] once a later segment is.
    pub trimmed: Offset,
}

/// The disk refused a write or a sync. Nothing more is acknowledged until storage is
/// [reopened](Storage::reopen), though a write that got this error may be found there then.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("log storage has stopped: {cause}; {advice}, and it will resume by itself")]
pub struct Failed {
    cause: Arc<str>,
    advice: &'static str,
}

impl From<io::Error> for Failed {
    fn from(error: io::Error) -> Self {
        let advice = match is_out_of_room(&error) {
            true => "make room on its disk",
            false => "check or replace its disk",
        };
        Self { cause: error.to_string().into(), advice }
    }
}

/// A handle to the node's log files. Dropping the last clone stops all work on them.
#[derive(Clone)]
pub struct Storage {
    shared: Arc<Shared>,
    upkeep: Arc<Mutex<Vec<Task>>>,
    _writer: Arc<Task>,
}

impl Storage {
    /// For files that are no cluster's, and so have no stamp.
    pub async fn open(host: Host, settings: Settings) -> io::Result<Self> {
        Self::open_as(host, DataOwner::blank(NodeId(0)), settings).await
    }

    /// Recovers what the disk holds, unless any of it has a stamp other than `owner`'s. All that
    /// it then reports is durable.
    pub async fn open_as(host: Host, owner: DataOwner, settings: Settings) -> io::Result<Self> {
        let (shared, preparer) = recover(host, owner, settings).await?;
        let _writer = Arc::new(shared.host.spawn(writer::run(shared.clone())));
        Ok(Self { upkeep: Arc::new(upkeep::start(&shared, preparer).into()), shared, _writer })
    }

    /// After a failure, forgets all that it knew and recovers what the disk holds, as `open` does.
    /// Every earlier write has had its answer by the time that `before_resuming` is called.
    pub async fn reopen(&self, before_resuming: impl FnOnce()) -> io::Result<()> {
        let shared = &self.shared;
        assert!(self.has_failed(), "only failed storage leaves its files alone");
        self.upkeep.lock().clear();
        shared.until_files_rest().await;
        let (host, owner) = (shared.host.clone(), shared.owner.clone());
        let (recovered, preparer) = recover(host, owner, shared.settings.clone()).await?;
        while self.queued_bytes() > 0 {
            shared.host.sleep(REFUSAL_CHECK).await;
        }
        shared.adopt(&recovered);
        before_resuming();
        shared.failure.send_replace(None);
        *self.upkeep.lock() = upkeep::start(shared, preparer);
        shared.host.mark("storage.reopened");
        Ok(())
    }

    /// Changes when the disk is found empty, or has lost something and cannot tell what. It keeps
    /// its origin if the disk is found to be an older copy of itself.
    pub fn disk_id(&self) -> DiskId {
        *self.shared.disk_id.lock()
    }

    /// The incarnation that acknowledges what is stored from now on. Each opening begins a new one.
    pub fn incarnation(&self) -> Incarnation {
        Incarnation { disk: self.disk_id(), boot: self.shared.state.lock().lineage.boot }
    }

    /// The earlier boots of which this disk is proven to hold all that they acknowledged.
    pub fn intact_since(&self) -> Vec<BootId> {
        self.shared.state.lock().lineage.intact_since.clone()
    }

    /// Queues `write` without waiting, so callers must shed load by [`Self::queued_bytes`].
    ///
    /// Writes become durable, and callbacks run, in the order of these calls. A callback runs on
    /// a task, with no lock held, and is given the loglet's summary as of its own write.
    pub fn write(
        &self,
        write: Write,
        on_durable: impl FnOnce(Result<Summary, Failed>) + Send + 'static,
    ) {
        self.write_with(write, Urgency::Awaited, on_durable);
    }

    /// Like [`write`](Self::write), and in the same order. An awaited write takes all earlier ones along.
    pub fn write_with(
        &self,
        write: Write,
        urgency: Urgency,
        on_durable: impl FnOnce(Result<Summary, Failed>) + Send + 'static,
    ) {
        writer::submit(&self.shared, write, urgency, Box::new(on_durable));
    }

    /// The size of the writes that are not durable yet.
    pub fn queued_bytes(&self) -> usize {
        self.shared.state.lock().queue.unfinished_bytes()
    }

    /// How many entries the index has. Each takes about 150 bytes of memory.
    pub fn index_entries(&self) -> usize {
        self.shared.state.lock().index.after(None).count()
    }

    /// About how much of the disk the records of `log` take.
    pub fn bytes_of(&self, log: LogId) -> u64 {
        self.shared.state.lock().index.bytes_of(log)
    }

    pub fn summary(&self, loglet: LogletId) -> Summary {
        self.shared.state.lock().loglet_states.summary(loglet)
    }

    /// Of the segments of `from`'s log, from that one on, that have ever had a record here.
    pub fn summaries(&self, from: LogletId) -> Vec<(SegmentNumber, Summary)> {
        self.shared.state.lock().loglet_states.summaries(from)
    }

    pub fn fingerprint(&self, loglet: LogletId) -> Option<u32> {
        self.shared.state.lock().loglet_states.fingerprint(loglet)
    }

    /// The first segment of `log` that is not wholly trimmed.
    pub fn first_kept(&self, log: LogId) -> SegmentNumber {
        self.shared.state.lock().loglet_states.first_kept(log)
    }

    pub fn has_header(&self, loglet: LogletId) -> bool {
        self.shared.state.lock().loglet_states.headers().contains_key(&loglet)
    }

    pub fn headers(&self) -> BTreeMap<LogletId, Arc<Segment>> {
        self.shared.state.lock().loglet_states.headers().clone()
    }

    pub fn losses(&self) -> BTreeMap<LogId, Loss> {
        self.shared.state.lock().loglet_states.losses()
    }

    /// The records from `from` up to `until`, the first that is not held, or `bytes_max`; but at
    /// least one if `from` is held. A record is held from the call that writes it, before it is
    /// durable. Recent ones come from memory, without waiting.
    pub async fn read(
        &self,
        loglet: LogletId,
        from: Offset,
        until: Offset,
        bytes_max: usize,
    ) -> Vec<Record> {
        reader::read(&self.shared, loglet, from..until, bytes_max).await
    }

    /// About how much memory that [`read`](Self::read) takes. It is none if it needs no file.
    pub fn bytes_to_load(&self, loglet: LogletId, range: Range<Offset>, bytes_max: usize) -> usize {
        reader::bytes_to_load(&self.shared.state.lock(), loglet, range, bytes_max)
    }

    /// The first stretch of `range` that is neither held nor trimmed.
    pub fn first_missing(&self, loglet: LogletId, range: Range<Offset>) -> Option<Range<Offset>> {
        self.shared.state.lock().first_missing(loglet, range)
    }

    /// Whether a record was dropped on purpose: trimmed, or freed when its log moved away.
    pub fn has_freed(&self, loglet: LogletId, offset: Offset) -> bool {
        let is_forgotten =
            self.has_forgotten(loglet) && self.first_missing(loglet, offset..offset + 1).is_some();
        is_forgotten || offset < self.summary(loglet).trimmed
    }

    /// Whether a [`Write::Forget`] has freed records of this loglet.
    pub fn has_forgotten(&self, loglet: LogletId) -> bool {
        self.shared.state.lock().loglet_states.forgotten_before(loglet) != Default::default()
    }

    /// Counts the times since `open` that records failed their checksum and became missing.
    pub fn damage(&self) -> watch::Receiver<u64> {
        self.shared.damage.subscribe()
    }

    pub fn failure(&self) -> watch::Receiver<Option<Failed>> {
        self.shared.failure.subscribe()
    }

    pub fn has_failed(&self) -> bool {
        self.shared.failure.borrow().is_some()
    }

    pub async fn until_failed(&self) -> Failed {
        let failure = self.failure().wait_for(Option::is_some).await.map(|it| it.clone());
        failure.ok().flatten().expect("`self` keeps the sender, and it holds a failure")
    }

    pub async fn until_working(&self) {
        let _ = self.failure().wait_for(Option::is_none).await;
    }
}

/// Reads the disk, and makes what was decided about it durable.
async fn recover(
    host: Host,
    owner: DataOwner,
    settings: Settings,
) -> io::Result<(Arc<Shared>, upkeep::Preparer)> {
    let recovered = recovery::recover(&host, owner, settings.extent_bytes_max).await?;
    let shared = Arc::new(Shared::new(host, settings, recovered));
    let preparer = upkeep::Rotation::first_turn(shared.clone()).await?;
    {
        let state = shared.state.lock();
        state.reach.set(state.files.next_commit_address());
    }
    Ok((shared, preparer))
}

//! What storage knows in memory. Nothing here does I/O.

mod cache;
mod extent;
mod files;
mod index;
mod loglet_states;
mod queue;
mod runs;

use std::collections::VecDeque;
use std::ops::Range;

use stratum_host::{Instant, Watermark};
use stratum_log::{LogletId, Offset, SegmentNumber};

pub use cache::{Batch, Cache};
pub use extent::Extent;
pub use files::{Files, LogFile};
pub use index::{Index, Piece};
pub use loglet_states::{Change, LogletStates};
pub use queue::{OnDurable, Queue, Queued};

use super::Summary;
use super::format::FileNumber;
use super::lineage::{Lineage, Reach};

/// `loglet_states`, `index` and `files` tell only of what is durable.
#[derive(Default)]
pub struct State {
    pub loglet_states: LogletStates,
    pub index: Index,
    /// Records that count as missing since a read of them failed. Theirs may be the last copy, and
    /// the fault may pass, so it keeps its file until they are written again or given up.
    pub unreadable: Index,
    pub files: Files,
    pub lineage: Lineage,
    /// It is kept here so that it always agrees with `files`.
    pub watermark: Watermark,
    pub reach: Reach,
    /// Files that the manifest no longer lists, and since when; oldest first.
    pub spares: VecDeque<(FileNumber, Instant)>,
    /// Unlisted too, but grown too large to keep while no other file was ready.
    pub overgrown: Vec<FileNumber>,
    pub cache: Cache,
    pub queue: Queue,
    /// Whether there are commits that the manifest does not vouch for.
    pub manifest_is_behind: bool,
}

impl State {
    pub fn apply(&mut self, change: &Change) -> Summary {
        self.loglet_states.apply(change);
        match *change {
            Change::Trim { loglet, before } => {
                self.index.trim(loglet, before);
                self.unreadable.trim(loglet, before);
            }
            Change::Forget { loglet, written_before } => {
                self.index.remove_loglets(earlier_than(loglet), written_before);
                self.unreadable.remove_loglets(earlier_than(loglet), written_before);
                self.cache.forget_durable_loglets(earlier_than(loglet));
            }
            Change::Advance { .. }
            | Change::Seal { .. }
            | Change::Identify { .. }
            | Change::Header { .. }
            | Change::Quarantine(_) => {}
        }
        self.loglet_states.summary(change.loglet())
    }

    pub fn add_extent(&mut self, loglet: LogletId, extent: Extent, extent_bytes_max: u64) {
        if extent.address() >= self.loglet_states.forgotten_before(loglet) {
            self.unreadable.remove_offsets(loglet, extent.offsets());
            let earlier = self.index.whole_before(loglet, extent.offsets().start);
            let joined = earlier.and_then(|it| it.joined(&extent, extent_bytes_max));
            let extent = joined.unwrap_or(extent);
            self.index.insert(loglet, self.untrimmed(loglet, extent.offsets()), extent);
        }
    }

    pub fn add_unreadable(&mut self, loglet: LogletId, extent: Extent) {
        if extent.address() >= self.loglet_states.forgotten_before(loglet) {
            self.unreadable.insert(loglet, self.untrimmed(loglet, extent.offsets()), extent);
        }
    }

    /// Makes the records of a damaged piece missing, and says whether there were any. The cache
    /// lets go of them too, or it would hide the hole from the backfill.
    pub fn drop_piece(&mut self, piece: &Piece) -> bool {
        let (dropped, Piece { loglet, extent, .. }) = (self.index.remove(piece), piece);
        for offsets in &dropped {
            self.cache.forget_durable(*loglet, offsets.clone());
            let untrimmed = self.untrimmed(*loglet, offsets.clone());
            self.unreadable.insert(*loglet, untrimmed, extent.clone());
        }
        !dropped.is_empty()
    }

    /// Takes back a piece that was unreadable, and has now been read.
    pub fn restore_piece(&mut self, piece: &Piece) {
        for offsets in self.unreadable.remove(piece) {
            let untrimmed = self.untrimmed(piece.loglet, offsets);
            self.index.insert(piece.loglet, untrimmed, piece.extent.clone());
        }
    }

    /// Removes some of what is trimmed, and says whether to call again.
    pub fn sweep(&mut self) -> bool {
        self.index.sweep() || self.unreadable.sweep()
    }

    pub fn is_needed(&self, file: FileNumber) -> bool {
        self.index.live_bytes(file) > 0 || self.unreadable.live_bytes(file) > 0
    }

    pub fn first_missing(&self, loglet: LogletId, range: Range<Offset>) -> Option<Range<Offset>> {
        let mut rest = self.untrimmed(loglet, range);
        loop {
            let not_on_disk = self.index.first_gap(loglet, rest.clone())?;
            rest.start = not_on_disk.end;
            if let Some(missing) = self.cache.first_gap(loglet, not_on_disk) {
                return Some(missing);
            }
        }
    }

    fn untrimmed(&self, loglet: LogletId, offsets: Range<Offset>) -> Range<Offset> {
        offsets.start.max(self.loglet_states.trimmed(loglet))..offsets.end
    }
}

/// The segments of the same log that come before `loglet`.
fn earlier_than(loglet: LogletId) -> Range<LogletId> {
    LogletId { segment: SegmentNumber::ZERO, ..loglet }..loglet
}

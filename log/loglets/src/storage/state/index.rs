//! Where each durable record is, and so how much of each file is still needed.

use std::collections::BTreeMap;
use std::ops::Range;

use stratum_log::{LogletId, Offset};
use stratum_types::LogId;

use super::earlier_than;
use super::extent::Extent;
use super::runs::Runs;
use crate::storage::format::{Address, FileNumber};

/// Keeps one sweep well under a millisecond.
const SWEEP_PIECES_MAX: usize = 1024;

#[derive(Default)]
pub struct Index {
    runs: Runs<Extent>,
    live_bytes: BTreeMap<FileNumber, u64>,
    bytes_by_log: BTreeMap<LogId, u64>,
    /// Trim points that `runs` may still have pieces below. Reads go by the loglet_states's.
    unswept: BTreeMap<LogletId, Offset>,
}

/// Some of the records of one extent.
#[derive(Clone)]
pub struct Piece {
    pub loglet: LogletId,
    pub offsets: Range<Offset>,
    pub extent: Extent,
}

impl Index {
    /// The newest copy of a record wins, which is how records move and how holes heal.
    pub fn insert(&mut self, loglet: LogletId, offsets: Range<Offset>, extent: Extent) {
        if !offsets.is_empty() {
            self.remove_offsets(loglet, offsets.clone());
            let bytes = extent.share(&offsets);
            *self.live_bytes.entry(extent.address().file).or_default() += bytes;
            *self.bytes_by_log.entry(loglet.log).or_default() += bytes;
            self.runs.insert(loglet, offsets, extent);
        }
    }

    /// The extent that ends at `end`, if all of its offsets still point to it.
    pub fn whole_before(&self, loglet: LogletId, end: Offset) -> Option<&Extent> {
        let (run, extent) = self.runs.at(loglet, Offset(end.0.checked_sub(1)?))?;
        (*run == extent.offsets()).then_some(extent)
    }

    /// Removes the piece's offsets that still point to its extent, and returns them.
    pub fn remove(&mut self, Piece { loglet, offsets, extent }: &Piece) -> Vec<Range<Offset>> {
        self.release(*loglet, offsets.clone(), |held| held.address() == extent.address())
    }

    pub fn remove_offsets(&mut self, loglet: LogletId, offsets: Range<Offset>) {
        self.release(loglet, offsets, |_| true);
    }

    pub fn is_empty(&self) -> bool {
        self.live_bytes.is_empty()
    }

    /// Leaves the work to `sweep`, since there may be hundreds of thousands of pieces to remove.
    pub fn trim(&mut self, loglet: LogletId, before: Offset) {
        let earlier = self.runs.loglets(earlier_than(loglet)).into_iter();
        for (loglet, before) in
            earlier.map(|earlier| (earlier, Offset::MAX)).chain([(loglet, before)])
        {
            let unswept = self.unswept.entry(loglet).or_default();
            *unswept = before.max(*unswept);
        }
    }

    /// Removes some of the trimmed pieces, and says whether to call again.
    pub fn sweep(&mut self) -> bool {
        let Some((loglet, before)) = self.unswept.pop_first() else { return false };
        let left = self.runs.within(loglet, Offset::ZERO..before).nth(SWEEP_PIECES_MAX);
        let left_from = left.map(|(offsets, _)| offsets.start);
        self.release(loglet, Offset::ZERO..left_from.unwrap_or(before), |_| true);
        self.unswept.extend(left_from.map(|_| (loglet, before)));
        true
    }

    pub fn remove_loglets(&mut self, loglets: Range<LogletId>, written_before: Address) {
        for loglet in self.runs.loglets(loglets) {
            self.release(loglet, Offset::ZERO..Offset::MAX, |held| held.address() < written_before);
        }
    }

    /// The pieces from the start of `offsets` up to the first hole.
    pub fn contiguous(
        &self,
        loglet: LogletId,
        offsets: Range<Offset>,
    ) -> impl Iterator<Item = Piece> {
        let runs = self.runs.contiguous(loglet, offsets);
        runs.map(move |(offsets, extent)| Piece { loglet, offsets, extent: extent.clone() })
    }

    /// The pieces of all loglets that come after `last`, or all of them.
    pub fn after(&self, last: Option<&Piece>) -> impl Iterator<Item = Piece> {
        let last = last.map(|piece| (piece.loglet, piece.offsets.end));
        self.runs.loglets(..).into_iter().flat_map(move |loglet| {
            let from = match last {
                Some((reached, _)) if loglet < reached => Offset::MAX,
                Some((reached, end)) if loglet == reached => end,
                _ => Offset::ZERO,
            };
            let runs = self.runs.within(loglet, from..Offset::MAX);
            runs.map(move |(offsets, extent)| Piece { loglet, offsets, extent: extent.clone() })
        })
    }

    pub fn first_gap(&self, loglet: LogletId, offsets: Range<Offset>) -> Option<Range<Offset>> {
        self.runs.first_gap(loglet, offsets)
    }

    /// An estimate, but zero exactly when nothing points into `file`.
    pub fn live_bytes(&self, file: FileNumber) -> u64 {
        self.live_bytes.get(&file).copied().unwrap_or(0)
    }

    /// An estimate of what one log's records take.
    pub fn bytes_of(&self, log: LogId) -> u64 {
        self.bytes_by_log.get(&log).copied().unwrap_or(0)
    }

    fn release(
        &mut self,
        loglet: LogletId,
        offsets: Range<Offset>,
        unwanted: impl Fn(&Extent) -> bool,
    ) -> Vec<Range<Offset>> {
        let removed = self.runs.remove(loglet, offsets, unwanted);
        for (offsets, extent) in &removed {
            let bytes = extent.share(offsets);
            subtract(&mut self.live_bytes, extent.address().file, bytes);
            subtract(&mut self.bytes_by_log, loglet.log, bytes);
        }
        removed.into_iter().map(|(offsets, _)| offsets).collect()
    }
}

fn subtract<K: Ord>(sums: &mut BTreeMap<K, u64>, key: K, bytes: u64) {
    let sum = sums.get_mut(&key).expect("counted on insert");
    *sum -= bytes;
    if *sum == 0 {
        sums.remove(&key);
    }
}

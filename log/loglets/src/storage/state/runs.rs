//! A map from runs of offsets, in many loglets, to where their records are.

use std::collections::BTreeMap;
use std::ops::{Range, RangeBounds};

use rangemap::RangeMap;
use stratum_log::{LogletId, Offset};

/// Every method takes an empty or a backward range to mean no offsets.
pub struct Runs<V>(BTreeMap<LogletId, RangeMap<Offset, V>>);

impl<V> Default for Runs<V> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<V: Clone + Eq> Runs<V> {
    /// Takes the place of whatever was at `offsets`.
    pub fn insert(&mut self, loglet: LogletId, offsets: Range<Offset>, value: V) {
        if !offsets.is_empty() {
            self.0.entry(loglet).or_default().insert(offsets, value);
        }
    }

    /// The whole run that has `offset`.
    pub fn at(&self, loglet: LogletId, offset: Offset) -> Option<(&Range<Offset>, &V)> {
        self.0.get(&loglet)?.get_key_value(&offset)
    }

    /// The parts of runs that lie in `offsets`, in order.
    pub fn within(
        &self,
        loglet: LogletId,
        offsets: Range<Offset>,
    ) -> impl Iterator<Item = (Range<Offset>, &V)> {
        let Range { start, end } = offsets;
        let runs = self.0.get(&loglet).filter(|_| start < end);
        runs.into_iter()
            .flat_map(move |runs| runs.overlapping(start..end))
            .map(move |(run, value)| (run.start.max(start)..run.end.min(end), value))
    }

    /// Like `within`, but only up to the first offset that no run has.
    pub fn contiguous(
        &self,
        loglet: LogletId,
        offsets: Range<Offset>,
    ) -> impl Iterator<Item = (Range<Offset>, &V)> {
        let mut next = offsets.start;
        self.within(loglet, offsets)
            .take_while(move |(run, _)| run.start == std::mem::replace(&mut next, run.end))
    }

    pub fn first_gap(&self, loglet: LogletId, offsets: Range<Offset>) -> Option<Range<Offset>> {
        if offsets.is_empty() {
            return None;
        }
        match self.0.get(&loglet) {
            Some(runs) => runs.gaps(&offsets).next(),
            None => Some(offsets),
        }
    }

    /// Removes, and returns, the parts in `offsets` of the runs whose value is `unwanted`.
    pub fn remove(
        &mut self,
        loglet: LogletId,
        offsets: Range<Offset>,
        unwanted: impl Fn(&V) -> bool,
    ) -> Vec<(Range<Offset>, V)> {
        let found = self.within(loglet, offsets).filter(|(_, value)| unwanted(value));
        let removed: Vec<_> = found.map(|(run, value)| (run, value.clone())).collect();
        if let Some(runs) = self.0.get_mut(&loglet) {
            removed.iter().for_each(|(run, _)| runs.remove(run.clone()));
            if runs.is_empty() {
                self.0.remove(&loglet);
            }
        }
        removed
    }

    /// The loglets that have runs, in order.
    pub fn loglets(&self, among: impl RangeBounds<LogletId>) -> Vec<LogletId> {
        self.0.range(among).map(|(&loglet, _)| loglet).collect()
    }
}

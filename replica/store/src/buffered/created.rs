//! The keys of a buffer that may be new, in order.
//!
//! In a store that has just been opened, or is larger than memory, that is nearly every key. To put
//! them in order took a tenth of apply's time, so a large write leaves that to another thread.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Bound::{Excluded, Included};
use std::ops::{Bound, RangeBounds};
use std::sync::Arc;

use parking_lot::RwLock;
use stratum_host::Host;

use crate::{Direction, Key};

/// A range waits for no more new keys than this to be put in order.
const ORDERED_AT_ONCE_MAX: usize = 64;
/// Fewer are not worth waking a thread for.
const RUN_KEYS_MIN: usize = 256;
/// A range searches each run, so beyond this many the writer does the work itself.
const RUNS_MAX: usize = 8;
/// How many keys a range copies each time it takes their lock, at first and at most.
const STRIDE_MIN: usize = 16;
const STRIDE_MAX: usize = 512;
/// More keys than this take too long to free on a thread that serves requests.
const QUICK_TO_FREE: usize = 1024;

type Bounds<'a> = (Bound<&'a [u8]>, Bound<&'a [u8]>);

pub(super) struct Created {
    state: RwLock<State>,
    host: Host,
}

#[derive(Default)]
struct State {
    ordered: BTreeSet<Key>,
    /// Each has one write's keys, and stays until all are in `ordered`. A thread is at work on the first.
    runs: VecDeque<Arc<[Key]>>,
}

impl Created {
    pub fn new(host: &Host) -> Arc<Self> {
        Arc::new(Self { state: RwLock::default(), host: host.clone() })
    }

    /// They must be in order.
    pub fn add(self: &Arc<Self>, keys: &[&[u8]]) {
        if keys.len() < RUN_KEYS_MIN || self.state.read().runs.len() >= RUNS_MAX {
            return self.insert(keys);
        }
        let run = keys.iter().copied().map(Key::from_slice).collect();
        let mut state = self.state.write();
        state.runs.push_back(run);
        let is_first = state.runs.len() == 1;
        drop(state);
        if is_first {
            let created = self.clone();
            self.host.mark("store.keys_ordered_aside");
            drop(self.host.unblock(move || created.insert_runs()));
        }
    }

    fn insert(&self, keys: &[impl AsRef<[u8]>]) {
        for some in keys.chunks(ORDERED_AT_ONCE_MAX) {
            self.state.write().ordered.extend(some.iter().map(|key| Key::from_slice(key.as_ref())));
        }
    }

    fn insert_runs(&self) {
        let mut next = self.state.read().runs.front().cloned();
        while let Some(run) = next {
            self.insert(&run);
            let runs = &mut self.state.write().runs;
            runs.pop_front();
            next = runs.front().cloned();
        }
    }

    /// Those in a range, by now or by a later write. `None` if there is none. It holds the lock only
    /// briefly at a time, so that a long range never holds up the writer.
    pub fn within(
        &self,
        (from, until): (&[u8], &[u8]),
        direction: Direction,
    ) -> Option<impl Iterator<Item = Key> + use<'_>> {
        let take = move |bounds: Bounds, count| self.state.read().first(bounds, direction, count);
        let first = take((Included(from), Excluded(until)), STRIDE_MIN);
        if first.is_empty() {
            return None;
        }
        let ends = (first.len() == STRIDE_MIN).then(|| (from.to_vec(), until.to_vec()));
        let strides = std::iter::successors(Some(first), move |stride| {
            let ((from, until), last) = (ends.as_ref()?, stride.last()?);
            let rest = match direction {
                Direction::Forward => (Excluded(&last[..]), Excluded(&until[..])),
                Direction::Backward => (Included(&from[..]), Excluded(&last[..])),
            };
            Some(take(rest, (2 * stride.len()).min(STRIDE_MAX)))
        });
        Some(strides.flatten())
    }
}

impl State {
    fn first(&self, bounds: Bounds, direction: Direction, count: usize) -> Vec<Key> {
        let mut keys = Vec::new();
        let mut take = |some: &mut dyn DoubleEndedIterator<Item = &Key>| match direction {
            Direction::Forward => keys.extend(some.take(count).map(|key| Key::from_slice(key))),
            Direction::Backward => {
                keys.extend(some.rev().take(count).map(|key| Key::from_slice(key)))
            }
        };
        take(&mut self.ordered.range::<[u8], _>(bounds));
        if self.runs.is_empty() {
            return keys;
        }
        let has = |bounds: Bounds, key: &Key| RangeBounds::<[u8]>::contains(&bounds, &key[..]);
        for run in &self.runs {
            let rest = &run[run.partition_point(|key| !has((bounds.0, Bound::Unbounded), key))..];
            take(&mut rest[..rest.partition_point(|key| has(bounds, key))].iter());
        }
        keys.sort_by(|a, b| if direction == Direction::Forward { a.cmp(b) } else { b.cmp(a) });
        keys.dedup();
        keys.truncate(count);
        keys
    }
}

impl Drop for Created {
    fn drop(&mut self) {
        let ordered = std::mem::take(&mut self.state.get_mut().ordered);
        if ordered.len() > QUICK_TO_FREE {
            drop(self.host.unblock(|| drop(ordered)));
        }
    }
}

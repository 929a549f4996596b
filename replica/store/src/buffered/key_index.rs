//! Which keys one snapshot of the store below has, in those spans of keys where that is known. There
//! a range, or a get of an absent key, need not ask that store.
//!
//! An empty store is known whole, a range adds what it has read, and each drain makes the next
//! snapshot's index from the last. Any page may be evicted, which leaves a gap.
//!
//! A page lists no deleted key, so a range that reads it passes no tombstones. A drain therefore also
//! adds pages for the runs of tombstones that it leaves in gaps.

use std::collections::{BTreeMap, btree_map};
use std::ops::Bound::{self, Excluded, Included, Unbounded};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::RwLock;

use super::abbreviated::Abbreviated;
use super::page::{History, KeyChange, Page, PageWriter};
use super::pool::{BufferPool, Tally};
use crate::contract::PASSED_AT_ONCE_MAX;
use crate::{ColdRows, Direction, END_OF_KEYS, Key, Snapshot, StoreError};

pub(super) struct KeyIndex {
    pool: BufferPool,
    state: RwLock<State>,
}

struct State {
    /// By where each begins. None overlap.
    pages: BTreeMap<Abbreviated, Arc<Page>>,
    /// The bounds of those that hide a run of tombstones.
    runs: BTreeMap<Key, Key>,
    bytes: Tally,
    /// Where the next eviction begins to look.
    hand: Key,
    /// It then takes no more pages, and its successor counts those that they share.
    has_successor: bool,
}

impl KeyIndex {
    /// One that knows nothing.
    pub fn new(pool: &BufferPool) -> Self {
        Self::of(pool, Vec::new(), Key::new())
    }

    fn of(pool: &BufferPool, pages: Vec<Arc<Page>>, hand: Key) -> Self {
        let bytes = pool.new_index_tally();
        bytes.add(pages.iter().map(|page| page.bytes()).sum());
        let runs = pages.iter().filter(|page| page.hides_run());
        let runs = runs.map(|page| (page.from.clone(), page.until.clone())).collect();
        let pages = pages.into_iter().map(|page| (page.from[..].into(), page)).collect();
        let mut state = State { pages, runs, bytes, hand, has_successor: false };
        state.evict(pool, usize::MAX);
        Self { pool: pool.clone(), state: state.into() }
    }

    pub fn lacks(&self, key: &[u8]) -> bool {
        self.page_at(key, Direction::Forward).is_some_and(|page| page.keys().seek(key) != Some(key))
    }

    /// The page with the keys from `edge` on or, going backward, with those just before it.
    pub fn page_at(&self, edge: &[u8], direction: Direction) -> Option<Arc<Page>> {
        let page = self.state.read().page_at(edge, direction)?.clone();
        page.is_used.store(true, Relaxed);
        page.is_intact().then_some(page)
    }

    /// Where a range first comes to a page that hides a run of tombstones. That is never one of its bounds.
    pub fn next_run(&self, (from, until): (&[u8], &[u8]), direction: Direction) -> Option<Key> {
        let runs = &self.state.read().runs;
        let edge = match direction {
            Direction::Forward => runs.range::<[u8], _>((Excluded(from), Unbounded)).next()?.0,
            Direction::Backward => {
                let earlier = runs.range::<[u8], _>((Unbounded, Excluded(until)));
                earlier.map(|(_, end)| end).rfind(|end| end[..] < *until)?
            }
        };
        (*from < **edge && **edge < *until).then(|| edge.clone())
    }

    /// Adds a page for each run of tombstones that some of the `deleted` keys lie in. *Slow.*
    pub fn add_runs<'a>(&self, store: &dyn Snapshot, deleted: impl Iterator<Item = &'a [u8]>) {
        let mut empty_until = Key::new();
        for key in deleted.step_by(PASSED_AT_ONCE_MAX) {
            if self.page_at(key, Direction::Forward).is_none() {
                if *key >= *empty_until {
                    empty_until = self.end_of_run(store, key).unwrap_or_default();
                }
                self.add_hiding((key, &empty_until), &[], PASSED_AT_ONCE_MAX);
            }
        }
    }

    /// If a run of tombstones begins at `from`, a key until which `store` has no row.
    fn end_of_run(&self, store: &dyn Snapshot, from: &[u8]) -> Option<Key> {
        let mut brief = store.range_briefly(from, END_OF_KEYS, Direction::Forward, ColdRows::Fetch);
        let Some(Err(StoreError::Slow)) = brief.next() else { return None };
        let known = self.next_run((from, END_OF_KEYS), Direction::Forward);
        let until = known.as_deref().unwrap_or(END_OF_KEYS);
        let row = store.range(from, until, Direction::Forward).next().transpose().ok()?;
        Some(Key::from_slice(row.as_ref().map_or(until, |(key, _)| key)))
    }

    /// Notes that `keys`, in order, are all from one key and until another. It may not, if it would
    /// have to wait.
    pub fn add(&self, bounds: (&[u8], &[u8]), keys: &[Key]) {
        self.add_hiding(bounds, keys, 0);
    }

    fn add_hiding(&self, (from, until): (&[u8], &[u8]), keys: &[Key], tombstones: usize) {
        let Some(mut state) = self.state.try_write().filter(|it| !it.has_successor) else { return };
        let (mut at, mut pages) = (Key::from_slice(from), PageWriter::default());
        // Bounded, since a span with few keys may have any number of pages.
        for _ in 0..2 * (keys.len() + 1) {
            if *at >= *until {
                break;
            }
            at = match state.page_at(&at, Direction::Forward) {
                Some(known) => known.until.clone(),
                None => {
                    let mut later = state.pages_after(&at);
                    let end = later.next().map_or(until, |(next, _)| until.min(&next.key));
                    pages.begin(&at, History { tombstones, is_used: tombstones > 0 });
                    let within = keys.iter().filter(|key| (&*at..end).contains(&&key[..]));
                    within.for_each(|key| pages.add(key));
                    pages.end(end);
                    Key::from_slice(end)
                }
            };
        }
        for page in pages.finish() {
            state.bytes.add(page.bytes());
            let looked_at_max = page.bytes() / 32;
            state.runs.extend(page.hides_run().then(|| (page.from.clone(), page.until.clone())));
            let damaged = state.pages.insert(page.from[..].into(), page);
            state.bytes.subtract(damaged.map_or(0, |page| page.bytes()));
            state.evict(&self.pool, looked_at_max);
        }
    }

    /// The index of the store once that has taken `changes`, which are in order. *Slow.*
    pub fn successor(&self, mut changes: &[KeyChange]) -> Self {
        let mut state = self.state.write();
        state.has_successor = true;
        state.bytes.set(0);
        let hand = state.hand.clone();
        drop(state);
        let mut pages = PageWriter::default();
        for page in self.state.read().pages.values().filter(|page| page.is_intact()) {
            let mut take_before = |end: &[u8]| {
                let count = changes.iter().take_while(|change| change.key < end).count();
                changes.split_off(..count).unwrap_or_default()
            };
            let _in_the_gap = take_before(&page.from);
            pages.write_changed(page, take_before(&page.until));
        }
        Self::of(&self.pool, pages.finish(), hand)
    }
}

impl State {
    /// It goes by the page's own bounds, which have a checksum.
    fn page_at(&self, edge: &[u8], direction: Direction) -> Option<&Arc<Page>> {
        let last_to = |end: Bound<&[u8]>| {
            Some(self.pages.range((Unbounded, end.map(Abbreviated::from))).next_back()?.1)
        };
        match direction {
            Direction::Forward => {
                last_to(Included(edge)).filter(|page| *page.from <= *edge && *edge < *page.until)
            }
            Direction::Backward => {
                last_to(Excluded(edge)).filter(|page| *page.from < *edge && *edge <= *page.until)
            }
        }
    }

    fn pages_after(&self, key: &[u8]) -> btree_map::Range<'_, Abbreviated, Arc<Page>> {
        self.pages.range((Excluded(Abbreviated::from(key)), Unbounded))
    }

    /// Passes pages as a clock's hand does, while the index is too large.
    fn evict(&mut self, pool: &BufferPool, looked_at_max: usize) {
        for _ in (0..looked_at_max).take_while(|_| self.bytes.get() > pool.index_bytes_max()) {
            let later = self.pages_after(&self.hand);
            let Some((from, page)) = later.chain(&self.pages).next() else { return };
            let was_used = page.is_used.swap(false, Relaxed);
            self.hand = Key::from_slice(&from.key);
            if !was_used {
                let Some(page) = self.pages.remove(&self.hand[..].into()) else { return };
                self.runs.remove(&self.hand);
                self.bytes.subtract(page.bytes());
            }
        }
    }
}

#[cfg(test)]
impl KeyIndex {
    pub fn spoil(&self) {
        self.state.write().pages.values_mut().for_each(|page| *page = page.spoilt());
    }
}

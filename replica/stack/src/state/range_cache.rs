//! The ranges that commands have read from the store, so that none is read twice.
//!
//! A range passes the tombstones of deleted rows. Replicas differ in those, so they cannot be
//! metered, and one command could pass the same million again and again. With this, it passes each
//! about once. What a range yields is the same with it as without.
//!
//! Nor can a meter count what a seek costs in a store of long keys. There a command's rows are
//! [read ahead](RangeCache::read_ahead) into this.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Included, Unbounded};

use bytes::Bytes;
use stratum_store::{Change, Direction, Rows, Snapshot, StoreError};

use super::read::StoreKey;
use super::work::{self, Work};

/// Beyond either, it is emptied at the end of an apply batch.
const BYTES_MAX: usize = 16 << 20;
const IDLE_BATCHES_MAX: u32 = 256;
const ENTRY_OVERHEAD: usize = 128;
/// So few are left to the command, which may not need them, or may find them in the cache of rows.
const SEEKS_TOLERATED: usize = 128;

/// `rows` has exactly the store's rows that lie within `spans`.
#[derive(Default)]
pub(crate) struct RangeCache {
    /// From a key, and until another. No two touch.
    spans: BTreeMap<StoreKey, StoreKey>,
    rows: BTreeMap<Bytes, Bytes>,
    /// Of all that was ever added, so no less than it holds.
    bytes: usize,
    idle_batches: u32,
    /// How many ranges this apply batch has read ahead.
    ranges_read_ahead: usize,
}

impl RangeCache {
    /// The rows of `store` with `from <= key < until`, in order.
    pub fn range<'a>(
        cache: &'a RefCell<Self>,
        store: &'a dyn Snapshot,
        (from, until): (StoreKey, StoreKey),
    ) -> Rows<'a> {
        Box::new(Scan::new(cache, store, (from, until), Work::MAX))
    }

    /// What the store has for `key`, if that is known.
    pub fn get(&self, key: &[u8]) -> Option<Option<Bytes>> {
        self.span_end(key).map(|_| self.rows.get(key).cloned())
    }

    /// Reads in the order of their keys the `ranges` that a command will read in the order given,
    /// with `work` to spend. So the store reads each file's index once, and not for each range.
    /// It says whether it did.
    pub fn read_ahead(
        cache: &RefCell<Self>,
        store: &dyn Snapshot,
        mut ranges: Vec<(StoreKey, StoreKey)>,
        work: Work,
    ) -> bool {
        ranges.truncate((work / work::of_lookup(0)) as usize);
        // A command may end before it needs any, and then nothing meters them. So however many such
        // commands a batch has, it reads ahead less than twice what the largest of them names.
        if ranges.len() <= cache.borrow().ranges_read_ahead.max(SEEKS_TOLERATED) {
            return false;
        }
        cache.borrow_mut().ranges_read_ahead += ranges.len();
        Self::read_in_order(cache, store, ranges, work);
        true
    }

    pub fn read_in_order(
        cache: &RefCell<Self>,
        store: &dyn Snapshot,
        mut ranges: Vec<(StoreKey, StoreKey)>,
        work: Work,
    ) {
        // It keeps the index in memory until the next range has been opened.
        let mut _last_read = None;
        while ranges.len() > SEEKS_TOLERATED {
            // The command can afford at most half of them, of those that need more than this.
            let (share, half) = (2 * work / ranges.len() as Work, ranges.len() / 2);
            let mut in_order = Vec::from_iter(&ranges);
            in_order.sort_unstable();
            let mut unfinished = BTreeSet::new();
            for range in in_order {
                let mut scan = Scan::new(cache, store, range.clone(), share);
                // The command meets that error by itself, if it needs these rows.
                if scan.any(|row| row.is_err()) {
                    return;
                }
                if scan.at < scan.until {
                    unfinished.insert(range);
                }
                _last_read = scan.last_read.take().or(_last_read);
            }
            let rest = ranges.iter().filter(|range| unfinished.contains(range));
            ranges = rest.take(half).cloned().collect();
        }
    }

    /// Makes it true of the store once that has taken an apply batch's `changes`.
    pub fn follow<'a>(&mut self, changes: impl Iterator<Item = Change<'a>>) {
        self.ranges_read_ahead = 0;
        if self.spans.is_empty() {
            return;
        }
        for (key, value) in changes {
            match (self.span_end(key), value) {
                (None, _) => {}
                (Some(_), None) => drop(self.rows.remove(key)),
                (Some(_), Some(value)) => {
                    self.add_row(Bytes::copy_from_slice(key), Bytes::copy_from_slice(value))
                }
            }
        }
        self.idle_batches += 1;
        if self.bytes > BYTES_MAX || self.idle_batches > IDLE_BATCHES_MAX {
            *self = Self::default();
        }
    }

    /// Where the span that has `key` ends, if one has it.
    fn span_end(&self, key: &[u8]) -> Option<&[u8]> {
        let (_, until) = self.spans.range::<[u8], _>((Unbounded, Included(key))).next_back()?;
        (key < &until[..]).then_some(until)
    }

    fn add_row(&mut self, key: Bytes, value: Bytes) {
        self.bytes += ENTRY_OVERHEAD + key.len() + value.len();
        self.rows.insert(key, value);
    }

    fn add_span(&mut self, mut from: StoreKey, mut until: StoreKey) {
        self.bytes += ENTRY_OVERHEAD + from.len() + until.len();
        while let Some((start, end)) = self.spans.range::<StoreKey, _>(..=&until).next_back()
            && *end >= from
        {
            let (start, end) = (start.clone(), end.clone());
            self.spans.remove(&start);
            (from, until) = (from.min(start), until.max(end));
        }
        self.spans.insert(from, until);
    }
}

struct Scan<'a> {
    cache: &'a RefCell<RangeCache>,
    store: &'a dyn Snapshot,
    /// Every row before this has been yielded.
    at: StoreKey,
    until: StoreKey,
    reading: Option<Reading<'a>>,
    last_read: Option<Rows<'a>>,
    /// It ends early, before a row that would take more.
    work_left: Work,
}

/// A stretch that no span had, and that is being read from the store.
struct Reading<'a> {
    rows: Rows<'a>,
    from: StoreKey,
    until: StoreKey,
}

impl<'a> Scan<'a> {
    fn new(
        cache: &'a RefCell<RangeCache>,
        store: &'a dyn Snapshot,
        (at, until): (StoreKey, StoreKey),
        work_left: Work,
    ) -> Self {
        cache.borrow_mut().idle_batches = 0;
        Self { cache, store, at, until, reading: None, last_read: None, work_left }
    }

    /// Moves past a row, unless that is more work than is left.
    fn pass(&mut self, (key, value): &(Bytes, Bytes)) -> Option<()> {
        self.work_left = self.work_left.checked_sub(work::of_scan(key.len() + value.len()))?;
        self.at.clear();
        self.at.extend_from_slice(key);
        self.at.push(0);
        Some(())
    }

    fn end_reading(&mut self) {
        let Some(Reading { rows, from, .. }) = self.reading.take() else { return };
        self.last_read = Some(rows);
        if from < self.at {
            self.cache.borrow_mut().add_span(from, self.at.clone());
        }
    }

    /// The next row if the cache has it. Otherwise it moves on, or begins to read the store.
    fn next_cached(&mut self) -> Option<(Bytes, Bytes)> {
        let (cache, at) = (self.cache.borrow(), &self.at[..]);
        let Some(end) = cache.span_end(at).map(|end| end.min(&self.until)) else {
            let next_span = cache.spans.range::<[u8], _>((Excluded(at), Unbounded)).next();
            let until = next_span.map_or(&self.until, |(from, _)| from.min(&self.until)).clone();
            let rows = self.store.range(at, &until, Direction::Forward);
            self.reading = Some(Reading { rows, from: self.at.clone(), until });
            return None;
        };
        let row = cache.rows.range::<[u8], _>((Included(at), Excluded(end))).next();
        let row = row.map(|(key, value)| (key.clone(), value.clone()));
        if row.is_none() {
            self.at = StoreKey::from_slice(end);
        }
        row
    }
}

impl Iterator for Scan<'_> {
    type Item = Result<(Bytes, Bytes), StoreError>;

    fn next(&mut self) -> Option<Self::Item> {
        while self.at < self.until {
            let Some(reading) = &mut self.reading else {
                match self.next_cached() {
                    Some(row) => return self.pass(&row).map(|()| Ok(row)),
                    None => continue,
                }
            };
            match reading.rows.next() {
                Some(Ok(row)) => {
                    if self.pass(&row).is_none() {
                        // What lay before this row is known too, and may be many tombstones.
                        self.at = StoreKey::from_slice(&row.0);
                        self.end_reading();
                        return None;
                    }
                    self.cache.borrow_mut().add_row(row.0.clone(), row.1.clone());
                    return Some(Ok(row));
                }
                Some(Err(error)) => {
                    self.until = self.at.clone();
                    return Some(Err(error));
                }
                None => {
                    self.at = reading.until.clone();
                    self.end_reading();
                }
            }
        }
        None
    }
}

impl Drop for Scan<'_> {
    fn drop(&mut self) {
        self.end_reading();
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use xxhash_rust::xxh3::xxh3_64;

    use super::*;

    /// Keeps its tombstones, and counts those that it passes.
    #[derive(Default)]
    struct Graveyard(BTreeMap<Bytes, Option<Bytes>>, AtomicUsize);

    impl Snapshot for Graveyard {
        fn get(&self, key: &[u8]) -> Result<Option<Bytes>, StoreError> {
            Ok(self.0.get(key).cloned().flatten())
        }

        fn range(&self, from: &[u8], until: &[u8], _: Direction) -> Rows<'_> {
            let rows = self.0.range::<[u8], _>((Included(from), Excluded(until)));
            Box::new(rows.filter_map(|(key, value)| {
                self.1.fetch_add(value.is_none().into(), Relaxed);
                Some(Ok((key.clone(), value.clone()?)))
            }))
        }
    }

    #[test]
    fn it_yields_what_the_store_does_whatever_was_read_and_changed_before() {
        let mut draws = (0u64..).map(|n| xxh3_64(&n.to_le_bytes()));
        let mut below = |bound: u64| draws.next().unwrap() % bound;
        let key = |n: u64| StoreKey::from_slice(&[n as u8 / 3, 0, 0][..1 + n as usize % 3]);
        for _ in 0..300 {
            let (mut store, cache) = (Graveyard::default(), RefCell::<RangeCache>::default());
            for batch in 0..20 {
                let changes: BTreeMap<_, _> = (0..8)
                    .map(|_| (key(below(90)), (below(2) == 0).then(|| Bytes::from(vec![batch]))))
                    .collect();
                cache.borrow_mut().follow(changes.iter().map(|(k, v)| (&k[..], v.as_deref())));
                store.0.extend(changes.into_iter().map(|(k, v)| (k.to_vec().into(), v)));

                // Two at once, each perhaps given up before its end.
                let mut scans = [(); 2].map(|()| {
                    let from = below(90);
                    let (from, until) = (key(from), key(from + below(15)));
                    let expected = store.range(&from, &until, Direction::Forward);
                    (RangeCache::range(&cache, &store, (from, until)), expected)
                });
                for _ in 0..below(16) {
                    let (found, expected) = &mut scans[below(2) as usize];
                    assert_eq!(found.next(), expected.next());
                }
            }
        }
    }

    #[test]
    fn tombstones_behind_very_many_rows_are_passed_once_by_a_command() {
        let key = |n: u16| StoreKey::from_slice(&n.to_be_bytes());
        let row = |n| (key(n).to_vec().into(), (n < 48_000).then(Bytes::new));
        let (store, cache) =
            (Graveyard((0..49_000).map(row).collect(), 0.into()), RefCell::default());
        for _ in 0..3 {
            assert_eq!(RangeCache::range(&cache, &store, (key(0), key(49_000))).count(), 48_000);
        }
        assert_eq!(store.1.load(Relaxed), 1000);
    }

    #[test]
    fn what_is_read_ahead_is_what_the_store_has_and_leaves_few_tombstones_to_pass() {
        let key = |n: u64| StoreKey::from_slice(&(n as u32).to_be_bytes());
        let size = |n: u64| if n.is_multiple_of(997) { 50_000 } else { 10 };
        let row =
            |n: u64| (key(n).to_vec().into(), n.is_multiple_of(3).then(|| vec![1; size(n)].into()));
        let store = Graveyard((0..100_000).map(row).collect(), 0.into());
        let ranges = Vec::from_iter((0..4000u64).map(|n| {
            let from = xxh3_64(&n.to_le_bytes()) % 100_000;
            (key(from), key(from + if n % 10 == 0 { 300 } else { n % 4 }))
        }));
        for work in [0, 1 << 20, work::COMMAND_MAX] {
            let cache = RefCell::default();
            RangeCache::read_ahead(&cache, &store, ranges.clone(), work);
            let mut missed = 0;
            for (from, until) in &ranges {
                assert!(cache.borrow().get(from).is_none_or(|it| Ok(it) == store.get(from)));
                let expected = Vec::from_iter(store.range(from, until, Direction::Forward));
                let passed = store.1.load(Relaxed);
                let found = RangeCache::range(&cache, &store, (from.clone(), until.clone()));
                assert_eq!(Vec::from_iter(found), expected);
                missed += usize::from(store.1.load(Relaxed) > passed);
            }
            assert_eq!(missed <= SEEKS_TOLERATED, work == work::COMMAND_MAX, "{missed}");
        }
    }

    #[test]
    fn no_tombstone_is_passed_twice() {
        let key = |n: u16| StoreKey::from_slice(&n.to_be_bytes());
        let row = |n| (key(n).to_vec().into(), (n % 100 == 0).then(Bytes::new));
        let (store, cache) =
            (Graveyard((0..1000).map(row).collect(), 0.into()), RefCell::default());
        for n in (0..500).rev() {
            let _rows = RangeCache::range(&cache, &store, (key(n), key(1000 - n))).count();
            cache.borrow_mut().follow(std::iter::empty());
        }
        assert_eq!(store.1.load(Relaxed), 990);
    }
}

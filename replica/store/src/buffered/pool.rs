//! The memory that a node's stores share. Else it would grow with the number of shards, which a
//! table's owner chooses.

use std::ops::Deref;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicUsize, Ordering::Relaxed};

use foldhash::quality::SeedableRandomState;
use parking_lot::RwLock;

use super::table::Table;

/// The part of the cache that indexes of keys may take before each is held to an even share of it.
const CACHE_PER_INDEX: usize = 8;
/// Whoever adds so many bytes to a full pool tries once more to evict. So nobody works for long
/// where snapshots need most of the rows.
const BYTES_AN_EVICTION: usize = 64;
/// Buffers, and drained ones that old snapshots keep, have the room of so many of the full size.
const BUFFERS_PINNED_MAX: usize = 6;
/// A buffer takes this fraction at most of what old snapshots leave of that.
const BUFFERS_IN_WHAT_IS_LEFT: usize = 4;
/// But it is at least this fraction of the full size, or its files would be too many to merge.
const BUFFER_SHRINKAGE_MAX: usize = 32;
/// Cached rows keep this fraction of their room in any case. Else evictions would search in vain.
const CACHE_SHRINKAGE_MAX: usize = 4;
/// 2³² divided by the golden ratio. Its multiples spread evenly.
const GOLDEN_STEP: u32 = 0x9e37_79b9;

/// A store alone may have two buffers of the full size. Once all stores together hold that much,
/// each buffer is full at an even share of that size. So they never hold over twice as much.
///
/// Cached rows have `cache_bytes`, and whatever is unused of two buffers. So a drain frees no memory
/// that the next buffer would have to fault in again.
///
/// An old snapshot, such as an audit's, keeps the buffers of its time. Cached rows give way to those, and
/// later buffers are the smaller the more is kept. So any number of snapshots fit, and none is cut short.
#[derive(Clone)]
pub struct BufferPool(Arc<Totals>);

#[derive(Default)]
struct Totals {
    buffer_bytes_max: usize,
    cache_bytes: usize,
    /// Rows may have this too.
    borrowed_bytes: Arc<AtomicUsize>,
    one_buffer_bytes_max: AtomicUsize,
    rows_bytes_max: AtomicUsize,
    stores: AtomicUsize,
    buffered_bytes: Arc<AtomicUsize>,
    /// Of those buffers, and of drained ones that old snapshots still need.
    pinned_bytes: Arc<AtomicUsize>,
    /// Of all rows, buffered or not.
    row_bytes: Arc<AtomicUsize>,
    index_bytes: Arc<AtomicUsize>,
    tables: RwLock<Vec<Arc<Table>>>,
    /// Where among all rows the last eviction was, as a fraction of 2³².
    hand: AtomicU32,
    has_fixed_hashes: AtomicBool,
}

impl BufferPool {
    pub fn new(buffer_bytes_max: usize, cache_bytes: usize) -> Self {
        Self::borrowing(buffer_bytes_max, cache_bytes, Arc::default())
    }

    /// Its cache also has as much as `borrowed_bytes` says at any time.
    pub fn borrowing(
        buffer_bytes_max: usize,
        cache_bytes: usize,
        borrowed_bytes: Arc<AtomicUsize>,
    ) -> Self {
        let totals = Totals { buffer_bytes_max, cache_bytes, borrowed_bytes, ..Totals::default() };
        let [one_buffer_bytes_max, rows_bytes_max] = [usize::MAX; 2].map(AtomicUsize::new);
        Self(Arc::new(Totals { one_buffer_bytes_max, rows_bytes_max, ..totals }))
    }

    /// Its stores then evict the same rows in every run. It is for simulations, since clients could make keys collide.
    pub fn with_fixed_hashes(self) -> Self {
        self.0.has_fixed_hashes.store(true, Relaxed);
        self
    }

    /// No store's buffer is larger, however few there are.
    pub fn limit_each_buffer(&self, bytes: usize) {
        self.0.one_buffer_bytes_max.store(bytes, Relaxed);
    }

    /// Rows are evicted beyond these [bytes](Self::bytes) too, until it is told otherwise.
    pub fn limit_rows(&self, bytes: usize) {
        self.0.rows_bytes_max.store(bytes, Relaxed);
    }

    /// About how much memory the stores' rows and indexes take.
    pub fn bytes(&self) -> usize {
        self.0.row_bytes.load(Relaxed) + self.0.index_bytes.load(Relaxed)
    }

    pub fn stores(&self) -> usize {
        self.0.stores.load(Relaxed)
    }

    pub(super) fn join(&self) -> Share {
        self.0.stores.fetch_add(1, Relaxed);
        Share { pool: self.clone(), buffered: Tally::within(&self.0.buffered_bytes) }
    }

    pub(super) fn new_table(&self) -> PooledTable {
        let hasher = match self.0.has_fixed_hashes.load(Relaxed) {
            true => SeedableRandomState::fixed(),
            false => SeedableRandomState::random(),
        };
        let table = Arc::new(Table::new(Tally::within(&self.0.row_bytes), hasher));
        self.0.tables.write().push(table.clone());
        PooledTable { pool: self.clone(), table }
    }

    pub(super) fn new_buffer_tally(&self) -> Tally {
        Tally::within(&self.0.pinned_bytes)
    }

    pub(super) fn new_index_tally(&self) -> Tally {
        Tally::within(&self.0.index_bytes)
    }

    pub(super) fn buffer_bytes_max(&self) -> usize {
        let share = self.share_of(self.0.buffer_bytes_max, self.0.buffered_bytes.load(Relaxed) / 2);
        share.min(self.0.one_buffer_bytes_max.load(Relaxed)).min(self.share_beside_snapshots())
    }

    fn share_beside_snapshots(&self) -> usize {
        let Totals { buffer_bytes_max, pinned_bytes, buffered_bytes, .. } = &*self.0;
        let kept = pinned_bytes.load(Relaxed).saturating_sub(buffered_bytes.load(Relaxed));
        let left = buffer_bytes_max.saturating_mul(BUFFERS_PINNED_MAX).saturating_sub(kept);
        (left / BUFFERS_IN_WHAT_IS_LEFT).max(buffer_bytes_max.div_ceil(BUFFER_SHRINKAGE_MAX))
    }

    pub(super) fn index_bytes_max(&self) -> usize {
        self.share_of(self.0.cache_bytes / CACHE_PER_INDEX, self.0.index_bytes.load(Relaxed))
    }

    fn share_of(&self, bytes_max: usize, used: usize) -> usize {
        if used < bytes_max { bytes_max } else { bytes_max / self.stores().max(1) }
    }

    /// Evicts rows of any store while the pool is too full. Each row is as likely to be looked at.
    pub(super) fn make_room_for(&self, added_bytes: usize) {
        for _ in (0..2 + added_bytes / BYTES_AN_EVICTION).take_while(|_| self.is_too_full()) {
            let tables = self.0.tables.read();
            let rows: usize = tables.iter().map(|table| table.rows()).sum();
            let hand = self.0.hand.fetch_add(GOLDEN_STEP, Relaxed);
            let (chosen, mut passed) = ((rows as u128 * u128::from(hand)) >> 32, 0);
            let reaches_chosen = |table: &&Arc<Table>| {
                passed += table.rows() as u128;
                passed > chosen
            };
            if let Some(table) = tables.iter().find(reaches_chosen) {
                table.evict_some();
            }
        }
    }

    fn is_too_full(&self) -> bool {
        let Totals { buffer_bytes_max, cache_bytes, borrowed_bytes, pinned_bytes, .. } = &*self.0;
        let own_bytes = cache_bytes.saturating_add(buffer_bytes_max.saturating_mul(2));
        let room = own_bytes.saturating_add(borrowed_bytes.load(Relaxed));
        let needed = pinned_bytes.load(Relaxed) + cache_bytes / CACHE_SHRINKAGE_MAX;
        self.bytes() > room.max(needed).min(self.0.rows_bytes_max.load(Relaxed))
    }
}

/// One store's part, which counts until it is dropped.
pub(super) struct Share {
    pub pool: BufferPool,
    pub buffered: Tally,
}

impl Drop for Share {
    fn drop(&mut self) {
        self.pool.0.stores.fetch_sub(1, Relaxed);
    }
}

/// A table that the pool evicts from, until this is dropped. That frees its rows. *Slow.*
pub(super) struct PooledTable {
    pub pool: BufferPool,
    table: Arc<Table>,
}

impl Deref for PooledTable {
    type Target = Table;

    fn deref(&self) -> &Table {
        &self.table
    }
}

impl Drop for PooledTable {
    fn drop(&mut self) {
        self.pool.0.tables.write().retain(|table| !Arc::ptr_eq(table, &self.table));
    }
}

/// Bytes that count towards a total, until this is dropped.
pub(super) struct Tally {
    own: AtomicUsize,
    total: Arc<AtomicUsize>,
}

impl Tally {
    fn within(total: &Arc<AtomicUsize>) -> Self {
        Self { own: 0.into(), total: total.clone() }
    }

    pub fn get(&self) -> usize {
        self.own.load(Relaxed)
    }

    pub fn set(&self, bytes: usize) {
        self.total.fetch_add(bytes.wrapping_sub(self.own.swap(bytes, Relaxed)), Relaxed);
    }

    pub fn add(&self, bytes: usize) {
        self.own.fetch_add(bytes, Relaxed);
        self.total.fetch_add(bytes, Relaxed);
    }

    pub fn subtract(&self, bytes: usize) {
        self.add(bytes.wrapping_neg());
    }
}

impl Drop for Tally {
    fn drop(&mut self) {
        self.set(0);
    }
}

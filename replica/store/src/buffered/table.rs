//! A store's rows in memory: those that are still to be drained, and those that are cached.
//!
//! Two rules make it right for every snapshot:
//! - Each version here is true of its key from one write on, until the write that replaced it.
//! - A version goes only when no snapshot [needs](super::pins) it.
//!
//! One thread writes while any read. The keys are in stripes with a lock each, so a get never waits
//! for a whole write.

use std::hash::BuildHasher;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use foldhash::quality::SeedableRandomState;
use parking_lot::{Mutex, RwLock};
use smallvec::SmallVec;

use super::older::OlderId;
use super::pins::{Moment, Pin, Pins, Replaced, Serial};
use super::pool::Tally;
use super::prefetch::Span;
use super::row::{Room, Row, SpareRooms};
use super::stripe::{Purpose, Stripe, Version};
use crate::Change;

const STRIPES: usize = 128;
/// What a row costs besides its allocation: its slot, and a share of the empty ones.
const ROW_OVERHEAD: usize = 80;
/// About as many cache misses as a core can have under way.
pub(super) const PREFETCHED_TOGETHER: usize = 16;
/// A drain has nothing else to do while it waits for memory, so it asks for more at once.
const READ_TOGETHER: usize = 32;
/// A write looks at so many older versions, and four more for each of its rows. So what a long
/// snapshot has kept is freed gradually.
const SETTLED_A_WRITE: usize = 128;

pub(super) struct Table {
    stripes: Box<[Locked; STRIPES]>,
    /// It is secret, so that no client can make keys collide. It decides what is evicted, so a simulation
    /// that must replay has a fixed one.
    hasher: SeedableRandomState,
    /// Its lock is taken after a stripe's.
    pins: Arc<Mutex<Pins>>,
    counts: Counts,
    /// Nobody waits for these, since whoever has them may be in a page fault.
    rooms: Box<Mutex<SpareRooms>>,
}

/// A key's stripe, and its hash there.
type Place = (usize, u32);
type Group<T> = SmallVec<[T; READ_TOGETHER]>;

#[derive(Default)]
#[repr(align(64))]
struct Locked(RwLock<Stripe>);

/// In a cache line that gets do not read. A row is counted before anyone can take it out.
#[repr(align(64))]
struct Counts {
    rows: AtomicUsize,
    bytes: Tally,
    evictions: AtomicUsize,
}

fn cost(row: &Row) -> usize {
    ROW_OVERHEAD + row.bytes()
}

impl Table {
    pub fn new(bytes: Tally, hasher: SeedableRandomState) -> Self {
        Self {
            stripes: Box::new(std::array::from_fn(|_| Locked::default())),
            hasher,
            pins: Arc::default(),
            rooms: Box::default(),
            counts: Counts { rows: 0.into(), bytes, evictions: 0.into() },
        }
    }

    pub fn rows(&self) -> usize {
        self.counts.rows.load(Relaxed)
    }

    pub fn pin(&self, moment: Moment) -> Arc<Pin> {
        Pin::new(&self.pins, moment)
    }

    /// Lends the key's version at the last of these writes, if that dates from one of them.
    pub fn read<T>(
        &self,
        key: &[u8],
        writes: RangeInclusive<Serial>,
        read: impl FnOnce(Serial, &Row) -> T,
    ) -> Option<T> {
        let (stripe, hash) = self.locate(key);
        let stripe = self.stripes[stripe].0.read();
        stripe.visible((hash, key), writes, Purpose::Use).map(|(since, row)| read(since, row))
    }

    /// Whether a [`read`](Self::read) would find anything.
    pub fn has(&self, key: &[u8], writes: RangeInclusive<Serial>) -> bool {
        let (stripe, hash) = self.locate(key);
        self.stripes[stripe].0.read().visible((hash, key), writes, Purpose::Upkeep).is_some()
    }

    /// A [`read`](Self::read) of each key in turn, for a caller who looks only at the rows' heads.
    pub fn read_all<'a>(
        &self,
        mut keys: impl Iterator<Item = &'a [u8]>,
        writes: RangeInclusive<Serial>,
        mut read: impl FnMut(&'a [u8], &Row),
    ) {
        loop {
            let group = Group::from_iter(keys.by_ref().take(READ_TOGETHER));
            if group.is_empty() {
                return;
            }
            let places = self.prefetch_slots(group.iter().copied());
            self.prefetch_rows(&places, Row::start);
            for (&key, &(stripe, hash)) in group.iter().zip(&places) {
                let stripe = self.stripes[stripe].0.read();
                if let Some((_, row)) = stripe.visible((hash, key), writes.clone(), Purpose::Upkeep)
                {
                    read(key, row);
                }
            }
        }
    }

    /// Loads the keys' slots together, and then begins to load their rows.
    pub fn prefetch<'a>(&self, keys: impl Iterator<Item = &'a [u8]>) {
        self.prefetch_rows(&self.prefetch_slots(keys), Row::span);
    }

    fn prefetch_slots<'a>(&self, keys: impl Iterator<Item = &'a [u8]>) -> Group<Place> {
        let places = Group::from_iter(keys.map(|key| self.locate(key)));
        self.prefetch_each(&places, |stripe, hash| Some(stripe.likely_slots(hash)));
        places
    }

    fn prefetch_rows(&self, places: &[Place], part: impl Fn(&Row) -> Span) {
        self.prefetch_each(places, |stripe, hash| stripe.likely_row(hash).map(&part));
    }

    fn prefetch_each(&self, places: &[Place], find: impl Fn(&Stripe, u32) -> Option<Span>) {
        let find = |&(stripe, hash): &Place| find(&*self.stripes[stripe].0.try_read()?, hash);
        let spans = Group::from_iter(places.iter().filter_map(find));
        spans.iter().for_each(|span| span.prefetch());
    }

    /// Makes the write that `pin` is the first to see. Nobody may read at that until this returns.
    /// `note` is given each change, and the version that it replaces if that was here.
    /// Returns how many bytes were added.
    pub fn write<'a>(
        &self,
        pin: &Pin,
        changes: &[Change<'a>],
        stores: usize,
        mut note: impl FnMut(Change<'a>, Option<&Version>),
    ) -> usize {
        let (mut spare, mut none) = (self.rooms.try_lock(), SpareRooms::default());
        let rooms = spare.as_deref_mut().unwrap_or(&mut none);
        let freed = self.remove_unneeded(SETTLED_A_WRITE + 4 * changes.len());
        freed.into_iter().for_each(|row| rooms.add(row));
        let (serial, mut bytes) = (pin.moment.serial, 0);
        let mut replaced = Vec::with_capacity(changes.len());
        for some in changes.chunks(PREFETCHED_TOGETHER) {
            // Each step gives the memory that the one before has asked for the time to arrive.
            let places = self.prefetch_slots(some.iter().map(|(key, _)| *key));
            let taken: Group<Room> = some.iter().map(|&change| rooms.take(change)).collect();
            self.prefetch_rows(&places, Row::start);
            let rows = Group::from_iter(taken.into_iter().zip(some).map(|(to, &it)| to.fill(it)));
            for ((&change, row), (stripe, hash)) in some.iter().zip(rows).zip(places) {
                bytes += cost(&row);
                let mut locked = self.stripes[stripe].0.write();
                let before = locked.put(hash, row, serial);
                note(change, before.as_ref());
                if let Some(before) = before {
                    let id = OlderId { hash, replaced: serial, index: replaced.len() };
                    replaced.push(Replaced { stripe, id, written: before.written() });
                    locked.keep_older(id, before);
                }
            }
        }
        rooms.note_write(bytes, stores);
        self.count_in(changes.len(), bytes);
        // Not settled until the next write, so that readers just behind still find them all.
        self.pins.lock().add_unsettled(replaced);
        bytes
    }

    /// Caches what a snapshot found below, for a key of which it saw no sound version here. Returns
    /// how many bytes that may have added.
    pub fn put_fetched(&self, change: Change, read_at: Moment) -> usize {
        let (stripe, hash) = self.locate(change.0);
        let room = self.rooms.try_lock().map(|mut rooms| rooms.take(change));
        let row = room.map_or_else(|| Row::new(change), |room| room.fill(change));
        let bytes = cost(&row);
        self.count_in(1, bytes);
        let left_over = self.stripes[stripe].0.write().put_fetched(hash, row, read_at);
        self.count_out(left_over.as_slice());
        bytes
    }

    /// It takes microseconds, and may find nothing to evict.
    pub fn evict_some(&self) {
        let mut stripe =
            self.stripes[self.counts.evictions.fetch_add(1, Relaxed) % STRIPES].0.write();
        let evicted = stripe.evict_some(&self.pins.lock());
        drop(stripe);
        self.count_out(&evicted);
        // Else they would be holes all over the allocator's pages, which belong to other threads.
        if !evicted.is_empty()
            && let Some(mut rooms) = self.rooms.try_lock()
        {
            evicted.into_iter().for_each(|row| rooms.add(row));
            rooms.trim();
        }
    }

    fn remove_unneeded(&self, count: usize) -> Vec<Row> {
        let unneeded = self.pins.lock().settle(count);
        let remove = |it: Replaced| self.stripes[it.stripe].0.write().remove_older(it.id);
        let rows = Vec::from_iter(unneeded.into_iter().filter_map(remove));
        self.count_out(&rows);
        rows
    }

    fn count_in(&self, rows: usize, bytes: usize) {
        self.counts.rows.fetch_add(rows, Relaxed);
        self.counts.bytes.add(bytes);
    }

    fn count_out(&self, rows: &[Row]) {
        self.counts.rows.fetch_sub(rows.len(), Relaxed);
        self.counts.bytes.subtract(rows.iter().map(cost).sum());
    }

    fn locate(&self, key: &[u8]) -> Place {
        let hash = self.hasher.hash_one(key);
        ((hash >> 32) as usize % STRIPES, hash as u32)
    }
}

#[cfg(test)]
impl Table {
    /// Flips a bit wherever a row has these bytes.
    pub fn spoil(&self, bytes: &[u8]) {
        self.stripes.iter().for_each(|stripe| stripe.0.write().spoil(bytes));
    }
}

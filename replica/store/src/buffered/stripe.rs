//! The keys of a table that share a lock.
//!
//! Their newest versions are in a hash table with linear probing. It is not a library's, because
//! none of those tells where a key's slot is, which prefetching needs.

use std::ops::RangeInclusive;

use super::credit::Credit;
use super::older::{Older, OlderId};
use super::pins::{Moment, Pins, Serial};
use super::prefetch::Span;
use super::row::Row;

/// The clock's hand passes so many slots together. It is also the least that a stripe has, if any.
const BLOCK_SLOTS: usize = 8;

#[derive(Default)]
pub(super) struct Stripe {
    /// A power of two of them, at most three quarters full.
    slots: Vec<Option<Version>>,
    len: usize,
    older: Older,
    /// Every key that was written after this still has its newest version here.
    last_evicted: Serial,
    hand: usize,
}

#[repr(align(32))]
pub(super) struct Version {
    pub row: Row,
    /// The key has been so from this write on.
    pub since: Serial,
    hash: u32,
    /// Whether it was read from the store below, and not written at `since`.
    is_fetched: bool,
    credit: Credit,
}

impl Version {
    pub fn written(&self) -> Option<Serial> {
        (!self.is_fetched).then_some(self.since)
    }
}

/// Why a row is read. Only a use keeps it in memory.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Purpose {
    Use,
    Upkeep,
}

/// For a row with the key's hash. One whose key has changed in memory must not pass for another's.
fn is_of(row: &Row, key: &[u8]) -> bool {
    row.key() == key || !row.is_intact()
}

/// For readers.
impl Stripe {
    /// The key's version at the last of these writes, if that dates from one of them.
    pub fn visible(
        &self,
        (hash, key): (u32, &[u8]),
        writes: RangeInclusive<Serial>,
        purpose: Purpose,
    ) -> Option<(Serial, &Row)> {
        let is_wanted = |it: &&Version| writes.contains(&it.since) && is_of(&it.row, key);
        if let Some(version) = self.alike(hash).map(|(_, version)| version).find(is_wanted) {
            if purpose == Purpose::Use {
                version.credit.note_use();
            }
            return Some((version.since, &version.row));
        }
        let (since, row) =
            self.older.after(hash, *writes.end()).find(|(_, row)| is_of(row, key))?;
        writes.contains(since).then_some((*since, row))
    }

    /// Where most searches for this hash end.
    pub fn likely_slots(&self, hash: u32) -> Span {
        let from_home = self.slots.get(self.wrap(hash as usize)..).unwrap_or_default();
        Span::of(&from_home[..from_home.len().min(2)])
    }

    /// The row that a key with this hash most likely has. It is not read.
    pub fn likely_row(&self, hash: u32) -> Option<&Row> {
        self.alike(hash).next().map(|(_, version)| &version.row)
    }

    fn alike(&self, hash: u32) -> impl Iterator<Item = (usize, &Version)> {
        let places = (hash as usize..).map(|place| self.wrap(place));
        let run = places.map_while(|place| Some((place, self.slots.get(place)?.as_ref()?)));
        run.filter(move |(_, version)| version.hash == hash)
    }

    fn wrap(&self, place: usize) -> usize {
        place & self.slots.len().wrapping_sub(1)
    }
}

/// For those who change it.
impl Stripe {
    /// Makes `row` its key's newest version. The one before must be given to `keep_older`.
    pub fn put(&mut self, hash: u32, row: Row, since: Serial) -> Option<Version> {
        let version = Version { row, since, hash, is_fetched: false, credit: Credit::default() };
        match self.newest_mut(hash, version.row.key()) {
            Some(newest) => {
                let credit = newest.credit.of_successor();
                Some(std::mem::replace(newest, Version { credit, ..version }))
            }
            None => {
                self.add(version);
                None
            }
        }
    }

    pub fn keep_older(&mut self, id: OlderId, version: Version) {
        self.older.add(id, (version.since, version.row));
    }

    pub fn remove_older(&mut self, id: OlderId) -> Option<Row> {
        self.older.remove(id)
    }

    /// Keeps a row that a snapshot has read from below, unless its key may have been written since.
    /// Gives back that row, or a damaged one that it replaces.
    pub fn put_fetched(&mut self, hash: u32, row: Row, read_at: Moment) -> Option<Row> {
        let (since, may_be_stale) = (read_at.drained, read_at.serial < self.last_evicted);
        match self.newest_mut(hash, row.key()) {
            Some(newest) if newest.since <= since && !newest.row.is_intact() => {
                Some(std::mem::replace(&mut newest.row, row))
            }
            None if !may_be_stale => {
                self.add(Version {
                    row,
                    since,
                    hash,
                    is_fetched: true,
                    credit: Credit::of_fetched(),
                });
                None
            }
            _ => Some(row),
        }
    }

    /// Moves the clock's hand past a small share of the rows, and takes out those that are unused.
    pub fn evict_some(&mut self, pins: &Pins) -> Vec<Row> {
        let (blocks, mut evicted) = (self.slots.len() / BLOCK_SLOTS, Vec::new());
        let mut left = self.len.min(BLOCK_SLOTS + self.len / 256);
        while left > 0 && self.len > 0 {
            // By the golden ratio. If it went in order, the slots ahead of it would all fill up.
            self.hand = (self.hand + ((blocks * 618 / 1000) | 1)) % blocks;
            // Backward, since to remove a row moves those after it.
            for place in (self.hand * BLOCK_SLOTS..(self.hand + 1) * BLOCK_SLOTS).rev() {
                let Some(version) = &mut self.slots[place] else { continue };
                left = left.saturating_sub(1);
                let written = version.written();
                if !version.credit.pay_for_pass(version.row.bytes())
                    && !written.is_some_and(|written| pins.needs_newest(written))
                {
                    version.row.start().prefetch();
                    self.last_evicted = self.last_evicted.max(written.unwrap_or(0));
                    evicted.extend(self.remove(place));
                }
            }
        }
        if blocks > 1 && self.len * 5 < self.slots.len() {
            self.resize(self.slots.len() / 2);
        }
        evicted
    }

    fn newest_mut(&mut self, hash: u32, key: &[u8]) -> Option<&mut Version> {
        let (place, _) = self.alike(hash).find(|(_, version)| is_of(&version.row, key))?;
        self.slots[place].as_mut()
    }

    fn add(&mut self, version: Version) {
        self.len += 1;
        if self.len * 4 > self.slots.len() * 3 {
            self.resize(BLOCK_SLOTS.max(2 * self.slots.len()));
        }
        self.place(version);
    }

    fn place(&mut self, version: Version) {
        let mut places = (version.hash as usize..).map(|place| self.wrap(place));
        let free = places.find(|&place| self.slots[place].is_none()).expect("it is never full");
        self.slots[free] = Some(version);
    }

    /// Closes the gap, so that no key is cut off from the slot where its search begins.
    fn remove(&mut self, mut gap: usize) -> Option<Row> {
        let removed = self.slots[gap].take()?;
        self.len -= 1;
        let mut place = self.wrap(gap + 1);
        while let Some(version) = &self.slots[place] {
            let distance_from = |other: usize| self.wrap(place.wrapping_sub(other));
            if distance_from(version.hash as usize) >= distance_from(gap) {
                self.slots.swap(gap, place);
                gap = place;
            }
            place = self.wrap(place + 1);
        }
        Some(removed.row)
    }

    fn resize(&mut self, slots: usize) {
        let empty = std::iter::repeat_with(|| None).take(slots).collect();
        let versions = std::mem::replace(&mut self.slots, empty).into_iter().flatten();
        versions.for_each(|version| self.place(version));
    }
}

#[cfg(test)]
impl Stripe {
    pub fn spoil(&mut self, bytes: &[u8]) {
        self.slots.iter_mut().flatten().for_each(|version| version.row.spoil(bytes));
    }
}

//! Ranges. Their keys are those of the store below and the buffers' new ones, and the table has the
//! last word on each.

use bytes::Bytes;
use stratum_host::assert_not_control;

use super::key_list::successor;
use super::snapshot::Strata;
use super::table::PREFETCHED_TOGETHER;
use crate::contract::PASSED_AT_ONCE_MAX;
use crate::merge::{Entry, interleave, live_rows};
use crate::{ColdRows, Direction, END_OF_KEYS, Key, Lookup, Rows, Snapshot, StoreError};

/// A range caches no more than this of what it reads below, so that a long one evicts little.
const CACHED_ROWS_MAX: usize = 64;
const CACHED_BYTES_MAX: usize = 64 << 10;
/// Among so many first keys that the index gives, a range gets each missing row by itself. That reads
/// only the file that has it, where a range of the store below reads a block of every file.
const KEYS_GOT_MAX: usize = 32;
/// After such a row, a range that is there to fetch rows gets the next few together.
const SMALL_ROW_BYTES_MAX: usize = 4 << 10;

impl Strata {
    /// The range is brief if it says what to do at cold rows.
    pub fn rows(
        &self,
        (from, until): (&[u8], &[u8]),
        direction: Direction,
        cold: Option<ColdRows>,
    ) -> Rows<'_> {
        assert_not_control("read rows");
        if from >= until {
            return Box::new(std::iter::empty());
        }
        let [first, end] = [from, until].map(Key::from_slice);
        let range = Range { strata: self, from: first, until: end, direction, cold };
        // A sweep is to check the disk. Among long keys, callers count on the order of their seeks.
        let mut entries: Box<dyn Iterator<Item = Entry>> =
            match until == END_OF_KEYS || self.base.below.is_slow_to_seek() {
                true => Box::new(FromBelow::open(range, None)),
                false => Box::new(FromIndex::open(range)),
            };
        for keys in self.buffers().filter_map(|it| it.created_keys((from, until), direction)) {
            let created = keys.filter_map(|key| {
                let value = self.in_buffers(&key).transpose()?;
                Some(value.map(|value| (Bytes::copy_from_slice(&key), value)))
            });
            entries = Box::new(interleave(entries, created, direction));
        }
        live_rows(cold.map_or(usize::MAX, |_| PASSED_AT_ONCE_MAX), entries)
    }
}

#[derive(Clone)]
struct Range<'a> {
    strata: &'a Strata,
    from: Key,
    until: Key,
    direction: Direction,
    cold: Option<ColdRows>,
}

/// The keys of the store below, with their values now. They come from memory as far as they are there,
/// and then from that store, up to the next run of tombstones that the index knows of.
struct FromIndex<'a> {
    /// What lies beyond `keys` and `below`.
    rest: Range<'a>,
    /// What is left of a page. The next key is the last.
    keys: Vec<Key>,
    /// How many of the next keys have been prefetched.
    prefetched: usize,
    taken: usize,
    /// Of the last row.
    was_small: bool,
    below: Option<Box<FromBelow<'a>>>,
    has_been_below: bool,
}

impl<'a> FromIndex<'a> {
    fn open(rest: Range<'a>) -> Self {
        let (keys, prefetched, taken, was_small, below, has_been_below) = Default::default();
        Self { rest, keys, prefetched, taken, was_small, below, has_been_below }
    }

    /// Says whether the index has it.
    fn take_next_page(&mut self) -> bool {
        let Range { strata, from, until, direction, .. } = &mut self.rest;
        let edge = if *direction == Direction::Forward { &from } else { &until };
        let Some(page) = strata.base.index.page_at(edge, *direction) else { return false };
        let mut keys = page.keys();
        keys.seek(from);
        self.keys.reserve(PREFETCHED_TOGETHER);
        while let Some(key) = keys.key().filter(|key| **key < **until) {
            self.keys.push(Key::from_slice(key));
            keys.advance();
        }
        self.prefetched = 0;
        match direction {
            Direction::Forward => {
                self.keys.reverse();
                *from = Key::from_slice(&page.until);
            }
            Direction::Backward => *until = Key::from_slice(&page.from),
        }
        true
    }

    fn go_below(&mut self) {
        let (mut part, Range { strata, from, until, direction, .. }) =
            (self.rest.clone(), &mut self.rest);
        match (strata.base.index.next_run((from, until), *direction), direction) {
            (None, _) => until.clear(),
            (Some(run), Direction::Forward) => (part.until, *from) = (run.clone(), run),
            (Some(run), Direction::Backward) => (part.from, *until) = (run.clone(), run),
        }
        let cached = (!std::mem::replace(&mut self.has_been_below, true)).then(Vec::new);
        self.keys.clear();
        self.below = Some(Box::new(FromBelow::open(part, cached)));
    }

    /// `None` if the store below is to give this row and those after it.
    fn value_of(&self, key: &[u8]) -> Result<Option<Option<Bytes>>, StoreError> {
        let Range { strata, cold, .. } = self.rest;
        match cold {
            _ if self.taken > KEYS_GOT_MAX => strata.in_table(key),
            Some(ColdRows::GiveUp) => match strata.get_at_once(key)? {
                Lookup::Known(value) => Ok(Some(value)),
                Lookup::Cold => Err(StoreError::Cold),
            },
            Some(ColdRows::Fetch) if self.was_small && !strata.is_in_table(key) => {
                let next = self.keys.iter().rev().take(PREFETCHED_TOGETHER).map(|key| &key[..]);
                strata.fetch(&Vec::from_iter(std::iter::once(key).chain(next)))?;
                strata.get(key).map(Some)
            }
            Some(ColdRows::Fetch) | None => strata.get(key).map(Some),
        }
    }
}

impl Iterator for FromIndex<'_> {
    type Item = Entry;

    fn next(&mut self) -> Option<Entry> {
        loop {
            if let Some(below) = &mut self.below {
                match below.next() {
                    Some(entry) => return Some(entry),
                    None => self.below = None,
                }
            }
            if self.prefetched == 0 && !self.keys.is_empty() {
                let next = self.keys.iter().rev().take(PREFETCHED_TOGETHER);
                self.rest.strata.base.table.prefetch(next.map(|key| &key[..]));
                self.prefetched = PREFETCHED_TOGETHER;
            }
            let Some(key) = self.keys.pop() else {
                if self.rest.from >= self.rest.until {
                    return None;
                } else if !self.take_next_page() {
                    self.go_below();
                }
                continue;
            };
            (self.prefetched, self.taken) = (self.prefetched - 1, self.taken + 1);
            if let Some(value) = self.value_of(&key).transpose() {
                self.was_small = matches!(&value, Ok(Some(it)) if it.len() <= SMALL_ROW_BYTES_MAX);
                return Some(value.map(|value| (Bytes::copy_from_slice(&key), value)));
            }
            match self.rest.direction {
                Direction::Forward => self.rest.from = key,
                Direction::Backward => self.rest.until = successor(&key),
            }
            self.go_below();
        }
    }
}

/// The same, all from the store below.
struct FromBelow<'a> {
    range: Range<'a>,
    rows: Rows<'a>,
    /// All of the keys so far, for as long as it caches.
    cached: Option<Vec<Key>>,
    bytes: usize,
}

impl<'a> FromBelow<'a> {
    fn open(range: Range<'a>, cached: Option<Vec<Key>>) -> Self {
        let (below, Range { from, until, direction, .. }) = (&range.strata.base.below, &range);
        let rows = match range.cold {
            Some(cold) => below.range_briefly(from, until, *direction, cold),
            None => below.range(from, until, *direction),
        };
        Self { range, rows, cached, bytes: 0 }
    }

    fn take(&mut self, (key, stored): (Bytes, Bytes)) -> Entry {
        let changed = self.range.strata.in_buffers(&key)?;
        if let Some(keys) = &mut self.cached {
            self.bytes += key.len() + stored.len();
            if keys.len() == CACHED_ROWS_MAX || self.bytes > CACHED_BYTES_MAX {
                self.stop_caching(false);
            } else {
                keys.push(Key::from_slice(&key));
                if changed.is_none() {
                    self.range.strata.cache((&key, Some(&stored)));
                }
            }
        }
        Ok((key, changed.unwrap_or(Some(stored))))
    }

    /// Tells the index of the part that has been read.
    fn stop_caching(&mut self, is_at_end: bool) {
        let Some(mut keys) = self.cached.take() else { return };
        let Range { strata, from, until, direction, .. } = &mut self.range;
        match (keys.last(), *direction) {
            _ if is_at_end => {}
            (None, _) => return,
            (Some(last), Direction::Forward) => *until = successor(last),
            (Some(last), Direction::Backward) => *from = last.clone(),
        }
        if *direction == Direction::Backward {
            keys.reverse();
        }
        strata.base.index.add((from, until), &keys);
    }
}

impl Iterator for FromBelow<'_> {
    type Item = Entry;

    fn next(&mut self) -> Option<Entry> {
        let entry = self.rows.next().map(|row| self.take(row?));
        if !matches!(entry, Some(Ok(_))) {
            self.stop_caching(entry.is_none());
        }
        entry
    }
}

impl Drop for FromBelow<'_> {
    fn drop(&mut self) {
        self.stop_caching(false);
    }
}

//! Who was told what: every acknowledgement and every reader must agree on where each entry is.

use std::collections::BTreeMap;

use bytes::Bytes;
use parking_lot::Mutex;
use stratum_types::Position;

use stratum::commands::bench::tally::Miss;

/// An entry's number, and enough after it to tell this run's entries from others.
pub const ENTRY_BYTES_MIN: u64 = 16;
const PAGE: u64 = 1 << 14;
/// The place of an entry that was refused.
const NOWHERE: u64 = u64::MAX - 1;
const UNSET: u64 = u64::MAX;

/// It takes 16 bytes for each entry of the run.
pub struct Positions {
    /// What follows the number in every entry. It is random.
    filler: Vec<u8>,
    pairs: Mutex<Pairs>,
}

#[derive(Default)]
struct Pairs {
    place_of_entry: Paged,
    entry_at_place: Paged,
    /// One past the last position that was acknowledged.
    acknowledged: Position,
}

impl Positions {
    pub fn new(entry_bytes: usize) -> Self {
        let filler = (size_of::<u64>()..entry_bytes).map(|_| rand::random()).collect();
        Self { filler, pairs: Mutex::default() }
    }

    pub fn entry(&self, number: u64) -> Bytes {
        [&number.to_be_bytes()[..], &self.filler].concat().into()
    }

    pub fn acknowledge(&self, number: u64, position: Position) -> Result<(), Miss> {
        let mut pairs = self.pairs.lock();
        pairs.acknowledged = pairs.acknowledged.max(position + 1);
        pairs.pair(number, position.0)
    }

    pub fn refuse(&self, number: u64) -> Result<(), Miss> {
        self.pairs.lock().place(number, NOWHERE)
    }

    pub fn read(&self, first: Position, entries: &[Bytes]) -> Result<(), Miss> {
        let number = |(place, entry): (u64, &Bytes)| match entry.split_first_chunk() {
            Some((number, filler)) if filler == self.filler => {
                Ok((u64::from_be_bytes(*number), place))
            }
            _ => Err(Miss::Wrong(format!("this run did not append what is at {place}"))),
        };
        let read: Vec<_> = (first.0..).zip(entries).map(number).collect::<Result<_, _>>()?;
        let mut pairs = self.pairs.lock();
        read.into_iter().try_for_each(|(number, place)| pairs.pair(number, place))
    }

    /// A reader that gets this far with no miss has read every acknowledged entry, once.
    pub fn acknowledged(&self) -> Position {
        self.pairs.lock().acknowledged
    }
}

impl Pairs {
    fn pair(&mut self, number: u64, place: u64) -> Result<(), Miss> {
        self.place(number, place)?;
        match self.entry_at_place.set_once(place, number) {
            other if other == number => Ok(()),
            other => Err(Miss::Wrong(format!("entries {other} and {number} are both at {place}"))),
        }
    }

    fn place(&mut self, number: u64, place: u64) -> Result<(), Miss> {
        let known = self.place_of_entry.set_once(number, place);
        match (known.min(place), known.max(place)) {
            _ if known == place => Ok(()),
            (at, NOWHERE) => {
                Err(Miss::Wrong(format!("entry {number} was refused, and is at {at}")))
            }
            (one, other) => Err(Miss::Wrong(format!("entry {number} is at {one} and at {other}"))),
        }
    }
}

/// A map for keys that come in runs. Unlike a vector it never stops to copy itself, which would
/// show as a stall.
#[derive(Default)]
struct Paged(BTreeMap<u64, Vec<u64>>);

impl Paged {
    /// Returns the first value that the key was given.
    fn set_once(&mut self, key: u64, value: u64) -> u64 {
        let page = self.0.entry(key / PAGE).or_insert_with(|| vec![UNSET; PAGE as usize]);
        let slot = &mut page[(key % PAGE) as usize];
        if *slot == UNSET {
            *slot = value;
        }
        *slot
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Entries 0 and 1 are acknowledged at 10 and 11, entry 2 is refused, and 3 got no answer.
    fn read_from_10(numbers: &[u64]) -> Result<(), Miss> {
        let positions = Positions::new(20);
        positions.acknowledge(0, Position(10))?;
        positions.acknowledge(1, Position(11))?;
        positions.refuse(2)?;
        positions.read(Position(10), &Vec::from_iter(numbers.iter().map(|&it| positions.entry(it))))
    }

    #[test]
    fn an_entry_with_no_answer_may_be_there_once_or_not_at_all() {
        assert_eq!(read_from_10(&[0, 1]), Ok(()));
        assert_eq!(read_from_10(&[0, 1, 3]), Ok(()));
        assert!(read_from_10(&[0, 1, 3, 3]).is_err());
    }

    #[test]
    fn a_lost_swapped_repeated_refused_or_foreign_entry_is_caught() {
        for numbers in [&[0, 3][..], &[1, 0], &[0, 1, 1], &[0, 1, 2]] {
            assert!(read_from_10(numbers).is_err(), "{numbers:?}");
        }
        assert!(Positions::new(20).read(Position(0), &[Positions::new(20).entry(0)]).is_err());
    }
}

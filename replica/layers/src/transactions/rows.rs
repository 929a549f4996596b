//! The layer's rows, all of which are in memory too.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stratum_host::Instant;
use stratum_stack::{Addressed, Era, Fault, Holds, LayerTxn, Place, Position, Read, View, Work};
use stratum_types::wire;

use super::{Attempt, AttemptId, Vote};

const FLOOR: &[u8] = b"f";
/// Followed by a slot.
const INTENT: u8 = b'i';
/// Likewise.
const RECORD: u8 = b'r';

/// These decide what an entry does, so changing one needs a new format.
const INTENTS_BYTES_MAX: usize = 16 << 20;
const INTENT_OVERHEAD: usize = 256;
const AFTERWARDS_MAX: usize = 256;
const AFTERWARDS_BYTES_MAX: usize = 16 << 10;

/// A part that was accepted, and holds its place.
#[derive(Serialize, Deserialize)]
pub(super) struct Intent {
    pub attempt: Attempt,
    pub vote: Vote,
    pub client: u64,
    /// What it took to try the command.
    pub work: Work,
    pub command: Addressed,
    /// The headers of the layers that are to see it commit.
    pub reviewers: Bytes,
    /// What is to be applied as it ends. There is none before format 9.
    pub afterwards: Vec<Addressed>,
}

/// Says that an attempt has taken effect, until all of its parts know.
#[derive(Clone, Serialize, Deserialize)]
pub struct Record {
    pub attempt: Attempt,
    pub votes: Vec<Vote>,
    pub(super) position: Position,
}

/// All that is unfinished in a store.
pub struct Pending {
    pub intents: Vec<(Attempt, Vote, Addressed)>,
    pub records: Vec<Record>,
}

impl Pending {
    /// From a view of this layer's rows.
    pub fn load(view: &View) -> Result<Self, Fault> {
        let Rows { intents, records, .. } = Rows::load(view, Instant::default())?;
        let intents = intents.into_values().map(|it| (it.row.attempt, it.row.vote, it.row.command));
        Ok(Self {
            intents: intents.collect(),
            records: records.into_values().map(|it| it.row).collect(),
        })
    }
}

pub(super) struct Kept<T> {
    pub row: T,
    /// When this replica learnt of it.
    pub noted: Instant,
    slot: u32,
}

/// A row takes the lowest slot that is free. So the store sees the same few keys again and again, where
/// a key for each would cost it an entry in its index, and a tombstone in its files.
#[derive(Default)]
struct Slots {
    free: BinaryHeap<Reverse<u32>>,
    /// All from here on are free too.
    end: u32,
}

#[derive(Default)]
pub(super) struct Rows {
    /// An attempt that began below this position can no longer take effect.
    pub floor: Position,
    pub era: Era,
    pub intents: BTreeMap<Place, Kept<Intent>>,
    pub records: BTreeMap<AttemptId, Kept<Record>>,
    intent_slots: Slots,
    record_slots: Slots,
    bytes: usize,
    bytes_by_client: BTreeMap<u64, usize>,
}

impl Slots {
    fn take(&mut self) -> u32 {
        let Reverse(slot) = self.free.pop().unwrap_or(Reverse(self.end));
        self.end = self.end.max(slot + 1);
        slot
    }

    /// For the keys of a store, in order.
    fn take_that_of(&mut self, key: &[u8]) -> u32 {
        let slot = key[1..].iter().fold(0, |slot, &byte| slot << 8 | u32::from(byte));
        self.free.extend((self.end..slot).map(Reverse));
        self.end = slot + 1;
        slot
    }

    fn give_back(&mut self, slot: u32) {
        self.free.push(Reverse(slot));
    }
}

impl Rows {
    pub fn load(view: &View, noted: Instant) -> Result<Self, Fault> {
        wire::declare_stored::<Intent>();
        wire::declare_stored::<Record>();
        let floor = view.get_value(FLOOR)?.unwrap_or_default();
        let mut rows = Self { floor, era: view.era()?, ..Self::default() };
        for row in view.with_prefix(&[INTENT]) {
            let (key, value) = row?;
            let slot = rows.intent_slots.take_that_of(&key);
            rows.keep(Kept { row: wire::decode(&value)?, noted, slot });
        }
        for row in view.with_prefix(&[RECORD]) {
            let (key, value) = row?;
            let (row, slot) =
                (wire::decode::<Record>(&value)?, rows.record_slots.take_that_of(&key));
            rows.records.insert(row.attempt.id, Kept { row, noted, slot });
        }
        Ok(rows)
    }

    pub fn holds(&self) -> Holds {
        let mut holds = Holds::default();
        self.intents.values().for_each(|it| holds.take(it.row.vote.place, it.row.vote.position));
        self.records.values().for_each(|it| holds.add_record(it.row.attempt.record_key()));
        holds
    }

    /// A client may have half of the room that the others have left.
    pub fn has_room(&self, client: u64, command_bytes: usize) -> bool {
        let own = self.bytes_by_client.get(&client).copied().unwrap_or(0);
        2 * (own + command_bytes + INTENT_OVERHEAD) + (self.bytes - own) <= INTENTS_BYTES_MAX
    }

    pub fn add_intent(&mut self, txn: &mut LayerTxn, row: Intent, noted: Instant) {
        let (Vote { place, position, .. }, slot) = (row.vote, self.intent_slots.take());
        txn.put_value(&key(INTENT, slot), &row);
        txn.edit_holds(|holds| holds.take(place, position));
        self.keep(Kept { row, noted, slot });
    }

    /// Leaves out the commands that it has already, or has no room for.
    pub fn add_afterwards(&mut self, txn: &mut LayerTxn, place: Place, commands: Vec<Addressed>) {
        let Some(Kept { row: intent, slot, .. }) = self.intents.get_mut(&place) else { return };
        let all = &mut intent.afterwards;
        let (before, mut bytes) = (all.len(), all.iter().map(Addressed::size).sum::<usize>());
        for command in commands {
            if all.len() < AFTERWARDS_MAX && bytes < AFTERWARDS_BYTES_MAX && !all.contains(&command)
            {
                bytes += command.size();
                all.push(command);
            }
        }
        if all.len() > before {
            txn.put_value(&key(INTENT, *slot), intent);
        }
    }

    fn keep(&mut self, intent: Kept<Intent>) {
        self.bytes += intent.row.bytes();
        *self.bytes_by_client.entry(intent.row.client).or_default() += intent.row.bytes();
        self.intents.insert(intent.row.vote.place, intent);
    }

    pub fn remove_intent(&mut self, txn: &mut LayerTxn, place: Place) -> Option<Intent> {
        let Kept { row: intent, slot, .. } = self.intents.remove(&place)?;
        txn.delete(&key(INTENT, slot));
        self.intent_slots.give_back(slot);
        txn.edit_holds(|holds| holds.release(place));
        self.bytes -= intent.bytes();
        match self.bytes_by_client.get_mut(&intent.client) {
            Some(own) if *own > intent.bytes() => *own -= intent.bytes(),
            _ => _ = self.bytes_by_client.remove(&intent.client),
        }
        Some(intent)
    }

    pub fn add_record(&mut self, txn: &mut LayerTxn, row: Record, noted: Instant) {
        let id = row.attempt.id;
        self.remove_record(txn, id);
        let slot = self.record_slots.take();
        txn.put_value(&key(RECORD, slot), &row);
        txn.edit_holds(|holds| holds.add_record(row.attempt.record_key()));
        self.records.insert(id, Kept { row, noted, slot });
    }

    pub fn remove_record(&mut self, txn: &mut LayerTxn, attempt: AttemptId) {
        if let Some(Kept { row, slot, .. }) = self.records.remove(&attempt) {
            txn.delete(&key(RECORD, slot));
            self.record_slots.give_back(slot);
            txn.edit_holds(|holds| holds.remove_record(row.attempt.record_key()));
        }
    }

    pub fn raise_floor(&mut self, txn: &mut LayerTxn, floor: Position) {
        if floor > self.floor {
            self.floor = floor;
            txn.put_value(FLOOR, &floor);
        }
    }
}

impl Intent {
    fn bytes(&self) -> usize {
        self.command.size() + INTENT_OVERHEAD
    }
}

fn key(kind: u8, slot: u32) -> [u8; 5] {
    let [a, b, c, d] = slot.to_be_bytes();
    [kind, a, b, c, d]
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Or a replica that has restarted would write other keys than the rest.
    #[test]
    fn the_next_slots_follow_from_those_that_are_stored() {
        let (mut running, mut loaded) = (Slots::default(), Slots::default());
        (0..600).for_each(|slot| assert_eq!(running.take(), slot));
        let is_stored = |slot: &u32| slot % 7 == 3 && *slot < 500;
        (0..600).rev().filter(|it| !is_stored(it)).for_each(|slot| running.give_back(slot));
        for slot in (0..600).filter(is_stored) {
            assert_eq!(loaded.take_that_of(&key(INTENT, slot)), slot);
        }
        (0..1000).for_each(|_| assert_eq!(running.take(), loaded.take()));
    }
}

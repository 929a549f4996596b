//! The layer's rows, all of which are in memory too.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use stratum_host::Instant;
use stratum_stack::{Addressed, Era, Fault, Holds, LayerTxn, Place, Position, Read, View, Work};
use stratum_types::wire;

use super::{Attempt, AttemptId, Vote};

const FLOOR: &[u8] = b"f";
/// Followed by the place.
const INTENT: &[u8] = b"i";
/// Followed by the attempt's ID.
const RECORD: &[u8] = b"r";

/// These decide what an entry does, so changing one needs a new format.
const INTENTS_BYTES_MAX: usize = 16 << 20;
const INTENT_OVERHEAD: usize = 256;

/// A part that was accepted, and holds its place.
#[derive(Serialize, Deserialize)]
pub(super) struct Intent {
    pub attempt: Attempt,
    pub vote: Vote,
    pub client: u64,
    /// What it took to try the command.
    pub work: Work,
    pub command: Addressed,
}

/// Says that an attempt has taken effect, until all of its parts know.
#[derive(Clone, Serialize, Deserialize)]
pub struct Record {
    pub attempt: Attempt,
    pub votes: Vec<Vote>,
    pub(super) position: Position,
}

/// Each intent and record comes with when this replica learnt of it.
#[derive(Default)]
pub(super) struct Rows {
    /// An attempt that began below this position can no longer take effect.
    pub floor: Position,
    pub era: Era,
    pub intents: BTreeMap<Place, (Intent, Instant)>,
    pub records: BTreeMap<AttemptId, (Record, Instant)>,
    bytes: usize,
    bytes_by_client: BTreeMap<u64, usize>,
}

impl Rows {
    pub fn load(view: &View, now: Instant) -> Result<Self, Fault> {
        wire::declare_stored::<Intent>();
        wire::declare_stored::<Record>();
        let floor = view.get_value(FLOOR)?.unwrap_or_default();
        let mut rows = Self { floor, era: view.era()?, ..Self::default() };
        for row in view.with_prefix(INTENT) {
            rows.keep(wire::decode(&row?.1)?, now);
        }
        for row in view.with_prefix(RECORD) {
            let record: Record = wire::decode(&row?.1)?;
            rows.records.insert(record.attempt.id, (record, now));
        }
        Ok(rows)
    }

    pub fn holds(&self) -> Holds {
        let mut holds = Holds::default();
        self.intents.values().for_each(|(it, _)| holds.take(it.vote.place, it.vote.position));
        self.records.values().for_each(|(it, _)| holds.add_record(it.attempt.decider.dataset));
        holds
    }

    /// A client may have half of the room that the others have left.
    pub fn has_room(&self, client: u64, command_bytes: usize) -> bool {
        let own = self.bytes_by_client.get(&client).copied().unwrap_or(0);
        2 * (own + command_bytes + INTENT_OVERHEAD) + (self.bytes - own) <= INTENTS_BYTES_MAX
    }

    pub fn add_intent(&mut self, txn: &mut LayerTxn, intent: Intent, now: Instant) {
        let Vote { place, position, .. } = intent.vote;
        txn.put_value(&intent_key(place), &intent);
        txn.edit_holds(|holds| holds.take(place, position));
        self.keep(intent, now);
    }

    fn keep(&mut self, intent: Intent, now: Instant) {
        self.bytes += intent.bytes();
        *self.bytes_by_client.entry(intent.client).or_default() += intent.bytes();
        self.intents.insert(intent.vote.place, (intent, now));
    }

    pub fn remove_intent(&mut self, txn: &mut LayerTxn, place: Place) -> Option<Intent> {
        let (intent, _) = self.intents.remove(&place)?;
        txn.delete(&intent_key(place));
        txn.edit_holds(|holds| holds.release(place));
        self.bytes -= intent.bytes();
        match self.bytes_by_client.get_mut(&intent.client) {
            Some(own) if *own > intent.bytes() => *own -= intent.bytes(),
            _ => _ = self.bytes_by_client.remove(&intent.client),
        }
        Some(intent)
    }

    pub fn add_record(&mut self, txn: &mut LayerTxn, record: Record, now: Instant) {
        let Attempt { id, decider, .. } = record.attempt;
        txn.put_value(&record_key(id), &record);
        if self.records.insert(id, (record, now)).is_none() {
            txn.edit_holds(|holds| holds.add_record(decider.dataset));
        }
    }

    pub fn remove_record(&mut self, txn: &mut LayerTxn, attempt: AttemptId) {
        if let Some((record, _)) = self.records.remove(&attempt) {
            txn.delete(&record_key(attempt));
            txn.edit_holds(|holds| holds.remove_record(record.attempt.decider.dataset));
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

fn intent_key(Place { dataset, hash }: Place) -> Vec<u8> {
    [INTENT, &dataset.0.to_be_bytes(), &hash.to_be_bytes()].concat()
}

fn record_key(AttemptId { since, random }: AttemptId) -> Vec<u8> {
    [RECORD, &since.0.to_be_bytes(), &random.to_be_bytes()].concat()
}

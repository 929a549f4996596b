//! What clients asked of a few registers and were told, and the checkers of that.
//!
//! Searching for an order that explains a history is slow. So each write also leaves a receipt in
//! the database, and the receipts give the true order at the end. Checking against that is one
//! pass, and it is stricter: the order must be the log's own, across all of the registers.

mod linearizable;
mod writes;

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use stratum_host::sim::Sim;

pub const KEYS: u64 = 3;

pub type Key = u64;
/// A call's place in the history. A write puts its own as the register's value.
pub type CallId = usize;

#[derive(Clone, Copy, Debug)]
pub struct Call {
    pub key: Key,
    /// A read has none.
    pub write: Option<Write>,
    /// The calls of one such session take effect in the order sent.
    pub ordered_session: Option<i64>,
    /// A write that only a full disk can reject, and that this one must not overtake even if it is
    /// lost.
    pub follows: Option<CallId>,
}

#[derive(Clone, Copy, Debug)]
pub struct Write {
    pub deletes: bool,
    /// It is rejected unless the register is so.
    pub needs: Option<Seen>,
}

/// What a register was found to hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Seen {
    Absent,
    Present,
    Value(CallId),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Event {
    Began,
    /// A read's result, or the reason why a write was rejected.
    Saw(Seen),
    /// With the answer, which every retry must get too.
    Applied(Vec<u8>),
    /// No attempt took effect, and none will.
    Refused,
    /// The watch that this read set has fired.
    Notified,
}

/// Clones share it.
#[derive(Clone)]
pub struct History {
    name: String,
    sim: Sim,
    record: Arc<Mutex<Record>>,
}

#[derive(Default)]
struct Record {
    calls: Vec<Call>,
    events: Vec<(Duration, CallId, Event)>,
    /// Writes that were answered, in their turn, that the disks were full.
    without_room: Vec<CallId>,
}

/// Is given the writes in the order that they took effect, and says how a promise was broken.
type Checker = fn(&Record, &[CallId]) -> Result<(), String>;

/// Each may count on those before it.
const CHECKERS: [(&str, Checker); 6] = [
    ("AtMostOnce", writes::at_most_once),
    ("FirstAnswer", writes::first_answer),
    ("RefusedNeverAppears", writes::refused_never_appears),
    ("AckedKept", writes::acked_kept),
    ("SessionOrder", writes::session_order),
    ("Linearizable", linearizable::check),
];

impl Call {
    pub fn of(key: Key, write: Option<Write>) -> Self {
        Self { key, write, ordered_session: None, follows: None }
    }
}

impl Write {
    pub const PUT: Self = Self { deletes: false, needs: None };
    pub const CREATE: Self = Self { deletes: false, needs: Some(Seen::Absent) };
    pub const UPDATE: Self = Self { deletes: false, needs: Some(Seen::Present) };

    /// What its rejection shows.
    pub fn obstacle(self) -> Seen {
        if self.needs == Some(Seen::Absent) { Seen::Present } else { Seen::Absent }
    }
}

impl History {
    pub fn new(sim: &Sim, name: String) -> Self {
        Self { name, sim: sim.clone(), record: Arc::default() }
    }

    pub fn begin(&self, call: Call) -> CallId {
        let mut record = self.record.lock();
        let id = record.calls.len();
        tracing::debug!("{}: call {id} is {call:?}", self.name);
        record.calls.push(call);
        record.events.push((self.sim.elapsed(), id, Event::Began));
        id
    }

    pub fn record(&self, id: CallId, event: Event) {
        tracing::debug!("{}: call {id}: {event:?}", self.name);
        self.record.lock().events.push((self.sim.elapsed(), id, event));
    }

    pub fn note_no_room(&self, id: CallId) {
        self.record.lock().without_room.push(id);
    }

    /// Fails the run unless `order`, which lists a write each time it took effect, explains it all.
    pub fn finish(&self, order: &[CallId]) {
        if let Err((checker, how)) = self.record.lock().judge(order) {
            panic!("{checker}: in {}, {how}", self.name);
        }
    }
}

impl Record {
    fn judge(&self, order: &[CallId]) -> Result<(), (&'static str, String)> {
        CHECKERS.iter().try_for_each(|(name, check)| check(self, order).map_err(|how| (*name, how)))
    }
}

#[cfg(test)]
mod tests;

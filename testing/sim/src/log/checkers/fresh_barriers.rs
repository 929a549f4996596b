//! The log is linearizable: a barrier covers all that anyone had learned of before it was asked
//! for, and an append lands beyond that.

use std::collections::BTreeMap;

use stratum_types::Position;

use super::{BarrierId, CheckResult, Checker, Entry, Event, require};

#[derive(Default)]
pub struct FreshBarriers {
    /// How long the log has been shown to be, by an acknowledgement, a read or a barrier.
    shown: Position,
    /// What had been shown when each call began.
    barriers: BTreeMap<BarrierId, Position>,
    appends: BTreeMap<Entry, Position>,
}

impl Checker for FreshBarriers {
    fn observe(&mut self, event: Event) -> CheckResult {
        let (floor, at, length) = match event {
            Event::BarrierAsked(id) => {
                self.barriers.insert(id, self.shown);
                return Ok(());
            }
            Event::Offered(entry) => {
                self.appends.insert(entry, self.shown);
                return Ok(());
            }
            Event::BarrierAnswered(id, at) => (self.barriers.remove(&id), at, at),
            Event::Acked(entry, at) | Event::Read(_, entry, at) => {
                (self.appends.remove(&entry), at, at + 1)
            }
            _ => return Ok(()),
        };
        self.shown = self.shown.max(length);
        let floor = floor.unwrap_or_default();
        require(at >= floor, || {
            format!("{event:?}, but the log had reached {floor} before the call")
        })
    }

    fn finish(&self, end: Position) -> CheckResult {
        require(end >= self.shown, || {
            format!("the log ends at {end}, but had reached {}", self.shown)
        })
    }
}

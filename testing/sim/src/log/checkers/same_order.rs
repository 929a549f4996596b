//! Whoever learns what a position holds learns the same, on any node and at any time.

use std::collections::BTreeMap;

use stratum_types::Position;

use super::{CheckResult, Checker, Entry, Event, require};

#[derive(Default)]
pub struct SameOrder(BTreeMap<Position, Entry>);

impl Checker for SameOrder {
    fn observe(&mut self, event: Event) -> CheckResult {
        let Some((entry, at)) = event.placement() else { return Ok(()) };
        let first = *self.0.entry(at).or_insert(entry);
        require(first == entry, || format!("{at} held {first:?}, and then came {event:?}"))
    }
}

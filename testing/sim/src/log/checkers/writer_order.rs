//! One appender's entries lie in the log in the order of its calls.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};

use stratum_types::Position;

use super::{CheckResult, Checker, Entry, Event, require};

/// Entries sort by writer and then by sequence.
#[derive(Default)]
pub struct WriterOrder(BTreeMap<Entry, Position>);

impl Checker for WriterOrder {
    fn observe(&mut self, event: Event) -> CheckResult {
        let Some((entry, at)) = event.placement() else { return Ok(()) };
        self.0.insert(entry, at);
        let before = self.0.range(..entry).next_back().filter(|(_, there)| **there >= at);
        let after = self.0.range((Excluded(entry), Unbounded)).next();
        let after = after.filter(|(_, there)| **there <= at);
        let crossed = before.into_iter().chain(after).find(|(it, _)| it.writer == entry.writer);
        require(crossed.is_none(), || format!("{entry:?} at {at} is out of turn with {crossed:?}"))
    }
}

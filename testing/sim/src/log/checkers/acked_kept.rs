//! An acknowledged entry stays where it was said to be, until somebody asks to trim it.

use std::collections::{BTreeMap, BTreeSet};

use stratum_types::Position;

use super::{CheckResult, Checker, Entry, Event, require};

#[derive(Default)]
pub struct AckedKept {
    acked: BTreeMap<Position, Entry>,
    read: BTreeSet<Position>,
    trim_asked: Position,
}

impl Checker for AckedKept {
    fn observe(&mut self, event: Event) -> CheckResult {
        match event {
            Event::Acked(entry, at) => require(self.acked.insert(at, entry).is_none(), || {
                format!("{entry:?} is the second entry acknowledged at {at}")
            }),
            Event::Read(node, entry, at) => {
                self.read.insert(at);
                let acked = self.acked.get(&at).unwrap_or(&entry);
                require(*acked == entry, || {
                    format!("{acked:?} was acknowledged at {at}, but {node} read {entry:?} there")
                })
            }
            Event::TrimAsked(before) => {
                self.trim_asked = self.trim_asked.max(before);
                Ok(())
            }
            Event::FoundTrimmed(start) => require(start <= self.trim_asked, || {
                format!("the log starts at {start}, but trims went only to {}", self.trim_asked)
            }),
            _ => Ok(()),
        }
    }

    fn finish(&self, end: Position) -> CheckResult {
        let lost = self.acked.iter().find(|(at, _)| **at >= end || !self.read.contains(at));
        require(lost.is_none(), || format!("{lost:?} was not read back; the log ends at {end}"))
    }
}

//! An entry is in the log once at most, and only if it was offered and not refused.

use std::collections::BTreeMap;

use stratum_types::Position;

use super::{CheckResult, Checker, Entry, Event};

#[derive(Default)]
pub struct ExactlyOnce(BTreeMap<Entry, Fate>);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fate {
    Offered,
    Refused,
    At(Position),
}

impl Checker for ExactlyOnce {
    fn observe(&mut self, event: Event) -> CheckResult {
        let (entry, fate) = match event {
            Event::Offered(entry) => (entry, Fate::Offered),
            Event::Refused(entry) => (entry, Fate::Refused),
            Event::Acked(entry, at) | Event::Read(_, entry, at) => (entry, Fate::At(at)),
            _ => return Ok(()),
        };
        match (self.0.insert(entry, fate), fate) {
            (None, Fate::Offered) | (Some(Fate::Offered), _) => Ok(()),
            (Some(earlier), _) if earlier == fate => Ok(()),
            (earlier, _) => Err(format!("{entry:?} was {earlier:?}, and now is {fate:?}")),
        }
    }
}

//! Where the load reports all that it is told about one log.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use stratum_types::{LogId, Position};

use super::checkers::{Checker, Event};
use super::entry::Entry;

/// Fails the run at the first broken promise. Clones share it.
#[derive(Clone)]
pub struct History {
    log: LogId,
    state: Arc<Mutex<State>>,
}

struct State {
    checkers: Vec<Box<dyn Checker>>,
    read: BTreeMap<Position, Entry>,
    last_number: u64,
}

impl History {
    pub fn new(log: LogId, checkers: Vec<Box<dyn Checker>>) -> Self {
        let state = State { checkers, read: BTreeMap::new(), last_number: 0 };
        Self { log, state: Arc::new(Mutex::new(state)) }
    }

    pub fn record(&self, event: Event) {
        tracing::trace!("{} {event:?}", self.log);
        if let Event::Read(_, entry, at) = event {
            self.state.lock().read.insert(at, entry);
        }
        self.ask_checkers(|checker| checker.observe(event));
    }

    pub fn finish(&self, end: Position) {
        self.ask_checkers(|checker| checker.finish(end));
    }

    /// For naming a writer or a barrier.
    pub fn unused_number(&self) -> u64 {
        let mut state = self.state.lock();
        state.last_number += 1;
        state.last_number
    }

    /// How far anyone has read.
    pub fn read_to(&self) -> Position {
        self.state.lock().read.last_key_value().map_or(Position::ZERO, |(at, _)| *at + 1)
    }

    pub fn read_from(&self, first: Position) -> Vec<(Position, Entry)> {
        self.state.lock().read.range(first..).map(|(at, entry)| (*at, *entry)).collect()
    }

    fn ask_checkers(&self, ask: impl Fn(&mut dyn Checker) -> Result<(), String>) {
        for checker in &mut self.state.lock().checkers {
            if let Err(how) = ask(&mut **checker) {
                panic!("{}: in {}, {how}", checker.name(), self.log);
            }
        }
    }
}

//! What the replicas did, and what the clients were told. It panics at the first thing that
//! does not fit.
//!
//! The replicas supply the order, so there is none to search for: a history is linearizable if no
//! call is placed before something that had been shown to anyone when the call began.

use std::collections::BTreeMap;

use bytes::Bytes;
use parking_lot::Mutex;
use stratum_stack::{Outcome, Position};
use stratum_types::NodeId;

use crate::stack::history::CallId;

/// A command's place in the order, from 1. A state is named for the last command that it shows.
pub type Turn = u64;

/// What one command did.
#[derive(Debug, PartialEq, Eq)]
pub struct Effect {
    pub call: CallId,
    pub outcome: Outcome,
    /// A digest of its writes, in the order made.
    pub writes: u64,
}

#[derive(Default)]
pub struct Journal(Mutex<Pages>);

#[derive(Default)]
struct Pages {
    calls: Vec<Call>,
    /// Each with the replica that was first to report it.
    effects: BTreeMap<Turn, (NodeId, Effect)>,
    states: BTreeMap<Position, (NodeId, u64)>,
    /// The latest state that any client has been shown.
    shown: Turn,
}

struct Call {
    /// What had been shown when it began.
    floor: Turn,
    turn: Option<Turn>,
    is_refused: bool,
}

/// For replicas.
impl Journal {
    pub fn applied(&self, node: NodeId, turn: Turn, effect: Effect) {
        let Pages { calls, effects, .. } = &mut *self.0.lock();
        if let Some((other, theirs)) = effects.get(&turn) {
            let why = match effect.call == theirs.call {
                true => "the database is not deterministic",
                false => "the layers passed on other commands",
            };
            assert!(
                effect == *theirs,
                "ReplicasAgree: {why}: command {turn} did {theirs:?} on {other}, then {effect:?} on {node}"
            );
            return;
        }
        let (id, call) = (effect.call, &mut calls[effect.call]);
        assert!(!call.is_refused, "AtMostOnce: call {id} was refused, and then applied");
        let earlier = call.turn.replace(turn);
        assert!(earlier.is_none(), "AtMostOnce: call {id} was applied at {earlier:?} and {turn}");
        effects.insert(turn, (node, effect));
    }

    pub fn reached(&self, node: NodeId, position: Position, state: u64) {
        let (other, theirs) = *self.0.lock().states.entry(position).or_insert((node, state));
        assert!(state == theirs, "ReplicasAgree: at {position}, {node} has not what {other} had");
    }
}

/// For clients.
impl Journal {
    pub fn begin(&self) -> CallId {
        let Pages { calls, shown, .. } = &mut *self.0.lock();
        calls.push(Call { floor: *shown, turn: None, is_refused: false });
        calls.len() - 1
    }

    /// A command got this answer, to its first attempt or to a later one.
    pub fn answered(&self, id: CallId, answer: Bytes) {
        let pages = &mut *self.0.lock();
        let Call { floor, turn, .. } = pages.calls[id];
        let Some(turn) = turn else { panic!("Linearizable: call {id} was answered, not applied") };
        assert!(turn > floor, "Linearizable: call {id} came after {floor}, but was put at {turn}");
        let first = &pages.effects[&turn].1.outcome;
        assert!(*first == Ok(answer), "AtMostOnce: call {id} did not get its first answer");
        pages.shown = pages.shown.max(turn);
    }

    /// Every attempt at a command was said to have changed nothing.
    pub fn refused(&self, id: CallId) {
        let call = &mut self.0.lock().calls[id];
        assert!(call.turn.is_none(), "AtMostOnce: call {id} was applied, and then refused");
        call.is_refused = true;
    }

    pub fn saw(&self, id: CallId, turn: Turn) {
        let pages = &mut *self.0.lock();
        let floor = pages.calls[id].floor;
        assert!(turn >= floor, "Linearizable: read {id} came after {floor}, but saw only {turn}");
        pages.shown = pages.shown.max(turn);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ANSWER: Bytes = Bytes::from_static(b"done");

    fn apply(journal: &Journal, turn: Turn, call: CallId) {
        journal.applied(NodeId(1), turn, Effect { call, outcome: Ok(ANSWER), writes: 0 });
    }

    /// With one command, call 0, applied and answered.
    fn journal() -> Journal {
        let journal = Journal::default();
        apply(&journal, 1, journal.begin());
        journal.answered(0, ANSWER);
        journal
    }

    #[test]
    #[should_panic = "Linearizable"]
    fn a_read_may_not_miss_what_was_acknowledged() {
        let journal = journal();
        journal.saw(journal.begin(), 0);
    }

    #[test]
    #[should_panic = "Linearizable"]
    fn nor_what_another_read_has_shown() {
        let journal = journal();
        apply(&journal, 2, journal.begin());
        journal.saw(journal.begin(), 2);
        journal.saw(journal.begin(), 1);
    }

    #[test]
    #[should_panic = "AtMostOnce"]
    fn a_retry_may_not_be_applied_again() {
        apply(&journal(), 2, 0);
    }

    #[test]
    #[should_panic = "AtMostOnce"]
    fn nor_get_another_answer() {
        journal().answered(0, Bytes::new());
    }

    #[test]
    #[should_panic = "AtMostOnce"]
    fn a_refused_command_may_not_turn_up() {
        let journal = journal();
        journal.refused(journal.begin());
        apply(&journal, 2, 1);
    }
}

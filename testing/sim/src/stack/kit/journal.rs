//! What the replicas did, and what the clients were told. It panics at the first thing that
//! does not fit.
//!
//! The replicas supply the order, so there is none to search for: a history is linearizable if no
//! call is placed before something that had been shown to anyone when the call began. Each shard
//! has an order of its own. A split's child begins after its parent's last word on what it got,
//! so it is enough that every call was served by the shard that then owned its place.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;

use bytes::Bytes;
use parking_lot::Mutex;
use stratum_stack::testing::Write;
use stratum_stack::{Outcome, Position};
use stratum_types::{LogId, NodeId};

use crate::stack::history::CallId;

const OTHER_COMMANDS: &str = "ReplicasAgree: the layers passed on other commands";

/// A command's place in its shard's order: its entry, and how many came before it in that entry.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Turn(pub Position, pub u32);

/// What one command did.
#[derive(Debug, PartialEq, Eq)]
pub struct Effect {
    /// A timer's command has none.
    pub call: Option<CallId>,
    pub command: Bytes,
    pub outcome: Outcome,
    pub writes: Vec<Write>,
}

#[derive(Default)]
pub struct Journal(Mutex<Pages>);

#[derive(Default)]
struct Pages {
    calls: Vec<Call>,
    /// Each with the replica that was first to report it.
    effects: BTreeMap<(LogId, Turn), (NodeId, Effect)>,
    states: BTreeMap<(LogId, Position), (NodeId, u64)>,
    /// The latest command of each shard whose effect any client has been shown.
    shown: BTreeMap<LogId, Turn>,
    /// Each shard that a split made, by its first hash, which never changes.
    children: BTreeMap<u64, LogId>,
}

struct Call {
    /// What had been shown when it began.
    floor: BTreeMap<LogId, Turn>,
    applied_at: Option<(LogId, Turn)>,
    is_refused: bool,
}

impl fmt::Display for Turn {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "command {} of entry {}", self.1, self.0)
    }
}

/// For replicas.
impl Journal {
    /// A replica has applied no command within `turns`.
    pub fn passed(&self, node: NodeId, shard: LogId, turns: Range<Turn>) {
        let pages = &*self.0.lock();
        let within = (shard, turns.start)..(shard, turns.end.max(turns.start));
        if let Some(((_, turn), (other, _))) = pages.effects.range(within).next() {
            panic!(
                "{OTHER_COMMANDS}: {turn} of {shard} reached the database on {other}, and not on {node}"
            );
        }
    }

    /// Returns whether this replica is the first to get so far.
    pub fn applied(&self, node: NodeId, shard: LogId, turn: Turn, effect: Effect) -> bool {
        let Pages { calls, effects, states, .. } = &mut *self.0.lock();
        if let Some((other, theirs)) = effects.get(&(shard, turn)) {
            let why = match (effect.call, &effect.command) == (theirs.call, &theirs.command) {
                true => "ReplicasAgree: the database is not deterministic",
                false => OTHER_COMMANDS,
            };
            assert!(
                effect == *theirs,
                "{why}: {turn} of {shard} did {theirs:?} on {other}, then \
                 {effect:?} on {node}"
            );
            return false;
        }
        let is_past = |(&(of, at), _): (&(LogId, Position), _)| of == shard && at > turn.0;
        let has_gone_on = states.range((shard, turn.0)..).take(2).any(is_past)
            || effects.range((shard, turn)..).next().is_some_and(|((of, _), _)| *of == shard);
        assert!(
            !has_gone_on,
            "{OTHER_COMMANDS}: {turn} of {shard} reached the database on {node}, and not elsewhere"
        );
        // The stack takes back a command that it fails, and it may be sent again.
        if let Some(id) = effect.call.filter(|_| effect.outcome.is_ok()) {
            let call = &mut calls[id];
            assert!(!call.is_refused, "AtMostOnce: call {id} was refused, and then applied");
            if let Some((other, earlier)) = call.applied_at.replace((shard, turn)) {
                panic!("AtMostOnce: call {id} was both {earlier} of {other} and {turn} of {shard}");
            }
        }
        effects.insert((shard, turn), (node, effect));
        true
    }

    pub fn reached(&self, node: NodeId, shard: LogId, position: Position, state: u64) {
        let mut pages = self.0.lock();
        let (other, theirs) = *pages.states.entry((shard, position)).or_insert((node, state));
        assert!(
            state == theirs,
            "ReplicasAgree: at {position} of {shard}, {node} has not the rows that {other} had"
        );
    }

    /// One of the first shards says zero, since it claims all that is sent to it.
    pub fn begins_at(&self, shard: LogId, first_hash: u64) {
        self.0.lock().children.extend((first_hash > 0).then_some((first_hash, shard)));
    }
}

/// For clients.
impl Journal {
    pub fn child_at(&self, first_hash: u64) -> Option<LogId> {
        self.0.lock().children.get(&first_hash).copied()
    }

    pub fn begin(&self) -> CallId {
        let Pages { calls, shown, .. } = &mut *self.0.lock();
        calls.push(Call { floor: shown.clone(), applied_at: None, is_refused: false });
        calls.len() - 1
    }

    /// Whether any client had been shown what this command did, when call `id` began.
    pub fn had_shown(&self, id: CallId, shard: LogId, turn: Turn) -> bool {
        self.0.lock().calls[id].floor.get(&shard).is_some_and(|&floor| turn <= floor)
    }

    /// A command got this answer, to its first attempt or to a later one.
    pub fn answered(&self, id: CallId, answer: Bytes) {
        let pages = &mut *self.0.lock();
        let Some((shard, turn)) = pages.calls[id].applied_at else {
            panic!("Linearizable: call {id} was answered, and never applied");
        };
        if let Some(floor) = pages.calls[id].floor.get(&shard).filter(|&&floor| turn <= floor) {
            panic!("Linearizable: call {id} came after {floor} of {shard}, but was {turn}");
        }
        let first = &pages.effects[&(shard, turn)].1.outcome;
        assert!(*first == Ok(answer), "AtMostOnce: call {id} did not get its first answer");
        pages.show(shard, turn);
    }

    /// Every attempt at a command was said to have changed nothing.
    pub fn refused(&self, id: CallId) {
        let call = &mut self.0.lock().calls[id];
        assert!(call.applied_at.is_none(), "AtMostOnce: call {id} was applied, and then refused");
        call.is_refused = true;
    }

    /// A read was answered from a view of `shard` at `position`.
    pub fn saw(&self, id: CallId, shard: LogId, position: Position) {
        let pages = &mut *self.0.lock();
        if let Some(floor) = pages.calls[id].floor.get(&shard).filter(|it| position <= it.0) {
            panic!("Linearizable: read {id} came after {floor} of {shard}, but did not see it");
        }
        let seen = (shard, Turn(Position::ZERO, 0))..(shard, Turn(position, 0));
        if let Some((&(_, last), _)) = pages.effects.range(seen).next_back() {
            pages.show(shard, last);
        }
    }
}

impl Pages {
    fn show(&mut self, shard: LogId, turn: Turn) {
        let shown = self.shown.entry(shard).or_insert(turn);
        *shown = turn.max(*shown);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ANSWER: Bytes = Bytes::from_static(b"done");
    const PARENT: LogId = LogId(1);
    const CHILD: LogId = LogId(2);

    fn apply(journal: &Journal, shard: LogId, entry: u64, call: CallId) {
        let (command, writes) = Default::default();
        let effect = Effect { call: Some(call), command, outcome: Ok(ANSWER), writes };
        journal.applied(NodeId(1), shard, Turn(Position(entry), 0), effect);
    }

    /// With one command, call 0, applied as entry 1 and answered.
    fn journal() -> Journal {
        let journal = Journal::default();
        apply(&journal, PARENT, 1, journal.begin());
        journal.answered(0, ANSWER);
        journal
    }

    #[test]
    #[should_panic = "Linearizable"]
    fn a_read_may_not_miss_what_was_acknowledged() {
        let journal = journal();
        journal.saw(journal.begin(), PARENT, Position(1));
    }

    #[test]
    #[should_panic = "read 3 came after"]
    fn nor_what_another_read_has_shown() {
        let journal = journal();
        apply(&journal, PARENT, 2, journal.begin());
        journal.saw(journal.begin(), PARENT, Position(3));
        journal.saw(journal.begin(), PARENT, Position(2));
    }

    #[test]
    #[should_panic = "AtMostOnce"]
    fn a_retry_may_not_be_applied_again() {
        apply(&journal(), PARENT, 2, 0);
    }

    #[test]
    #[should_panic = "AtMostOnce"]
    fn nor_on_the_other_half_of_a_split() {
        apply(&journal(), CHILD, 2, 0);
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
        apply(&journal, PARENT, 2, 1);
    }
}

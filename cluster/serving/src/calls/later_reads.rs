//! Lets a call's second read share a barrier of its stream.
//!
//! A read is linearizable after any barrier that began once its call had come. With barriers of their own, the
//! second reads of each shard's batch would scatter over all shards again, a few to each barrier.

use std::collections::BTreeMap;

use stratum_types::{LogId, Position};

use crate::executor::Read;

/// Counts a stream's turns. A turn's barriers begin after all of its calls have come.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct TurnNumber(pub(super) u64);

/// One stream's barriers, by shard.
pub(super) struct LaterReads<Q>(BTreeMap<LogId, Barriers<Q>>);

struct Barriers<Q> {
    /// The latest that has been passed.
    passed: Option<(TurnNumber, Position)>,
    /// They go by that one.
    ready: Vec<Read<Q>>,
    /// Those under way, oldest first, each with the reads that have joined it.
    pending: Vec<(TurnNumber, Vec<Read<Q>>)>,
}

impl<Q> Default for LaterReads<Q> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<Q> LaterReads<Q> {
    pub fn begin(&mut self, shard: LogId, turn: TurnNumber) {
        let none = || Barriers { passed: None, ready: Vec::new(), pending: Vec::new() };
        self.0.entry(shard).or_insert_with(none).pending.push((turn, Vec::new()));
    }

    /// Gives the reads that had joined it. It has no position if it failed.
    pub fn end(&mut self, shard: LogId, turn: TurnNumber, at: Option<Position>) -> Vec<Read<Q>> {
        let Some(barriers) = self.0.get_mut(&shard) else { return Vec::new() };
        barriers.passed = barriers.passed.max(at.map(|position| (turn, position)));
        let own = barriers.pending.extract_if(.., |(it, _)| *it == turn).next();
        own.map_or_else(Vec::new, |(_, joined)| joined)
    }

    /// For a read whose call came in that turn. It is given back if no barrier has begun since.
    pub fn join(&mut self, shard: LogId, came: TurnNumber, read: Read<Q>) -> Option<Read<Q>> {
        let Some(barriers) = self.0.get_mut(&shard) else { return Some(read) };
        match barriers.pending.iter_mut().find(|(turn, _)| *turn >= came) {
            _ if barriers.passed.is_some_and(|(turn, _)| turn >= came) => barriers.ready.push(read),
            Some((_, joined)) => joined.push(read),
            None => return Some(read),
        }
        None
    }

    pub fn take_ready(&mut self, shard: LogId) -> Option<(Position, Vec<Read<Q>>)> {
        let barriers = self.0.get_mut(&shard).filter(|it| !it.ready.is_empty())?;
        Some((barriers.passed?.1, std::mem::take(&mut barriers.ready)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Owed;

    #[test]
    fn a_read_shares_only_a_barrier_that_began_after_its_call_came() {
        let (mut later, shard) = (LaterReads::default(), LogId(1));
        let joins = |later: &mut LaterReads<()>, came| {
            later.join(shard, TurnNumber(came), Read { owed: Owed::NOTHING, work: () }).is_none()
        };
        later.begin(shard, TurnNumber(1));
        later.begin(shard, TurnNumber(2));
        assert!(joins(&mut later, 2) && !joins(&mut later, 3));
        assert!(later.end(shard, TurnNumber(1), Some(Position(7))).is_empty());
        assert_eq!(later.end(shard, TurnNumber(2), None).len(), 1);
        assert!(joins(&mut later, 1) && !joins(&mut later, 2));
        assert!(later.take_ready(shard).is_some_and(|it| it.0 == Position(7) && it.1.len() == 1));
    }
}

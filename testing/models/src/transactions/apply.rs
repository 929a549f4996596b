//! What each entry does to a shard, and what its sender does with the answer.

use super::Weakening::*;
use super::judge::{Answer, Event, Transaction, Values, written};
use super::state::{CHILD, Coordinator, Entry, Positions, Shard, State};
use super::{Transactions, Weakening};

impl Transactions {
    pub(super) fn is(&self, weakening: Weakening) -> bool {
        self.weakening == Some(weakening)
    }

    pub(super) fn of(&self, attempt: u8) -> (usize, Transaction) {
        let id = self.bounds.scene.attempts()[attempt as usize];
        (id, self.bounds.scene.transactions()[id])
    }

    pub(super) fn place(&self, entry: Entry) -> usize {
        match entry {
            Entry::Prepare { part, .. } | Entry::Finish { part, .. } => part as usize,
            Entry::Decide { attempt, .. }
            | Entry::Resolve { attempt, .. }
            | Entry::Forget { attempt } => self.of(attempt).1.parts[0],
            Entry::Fork => self.bounds.split.expect("only a split forks"),
        }
    }

    pub(super) fn hear(&self, state: &mut State, event: Event) {
        match self.judge().after(state.past, event) {
            Some(past) => state.past = past,
            None => state.was_answered_wrongly = true,
        }
    }

    fn answer(&self, state: &mut State, id: usize, answer: Answer) {
        match state.answers[id].replace(answer) {
            None => self.hear(state, Event::Answer(id, answer)),
            Some(first) => state.was_answered_wrongly |= first != answer,
        }
    }

    /// The coordinator sends its last messages. `positions` is `None` for an abort.
    pub(super) fn finish_all(&self, state: &mut State, attempt: u8, positions: Option<Positions>) {
        for &part in &self.of(attempt).1.parts[1..] {
            let (position, commits) = (positions.map_or(0, |it| it[part]), positions.is_some());
            state.send(Entry::Finish { attempt, part: part as u8, position, commits });
        }
    }

    pub(super) fn abort(&self, state: &mut State, attempt: u8) {
        state.coordinators[attempt as usize] = Coordinator::Gone;
        self.finish_all(state, attempt, None);
    }

    /// Comes before each entry. One that was made after the instant is never in the point.
    pub(super) fn pass_cut(&self, state: &mut State, shard: usize, is_early: bool) {
        if let Some(point) = &mut state.point
            && !is_early
            && !self.is(ShardsCutAtWill)
        {
            point.shards[shard].get_or_insert(state.shards[shard]);
        }
    }

    /// With `is_heard` false, the sender gets no answer, and sends it again.
    pub(super) fn apply(&self, s: &mut State, at: usize, entry: Entry, is_heard: bool) {
        match entry {
            Entry::Prepare { attempt, part } => self.prepare(s, at, attempt, part, is_heard),
            Entry::Decide { attempt, votes } => self.decide(s, at, attempt, votes, is_heard),
            Entry::Finish { attempt, part, position, commits } => {
                let (id, transaction) = self.of(attempt);
                let is_any = position == 0 || commits && self.is(CommitNamesNoPosition);
                let is_meant = |it: &mut (u8, u8)| it.0 == attempt && (is_any || it.1 == position);
                let shard = &mut s.shards[at];
                if shard.intent.take_if(is_meant).is_some() && commits {
                    shard.value = written(shard.value, id);
                }
                s.finished[attempt as usize] |= u8::from(commits) << part;
                if s.finished[attempt as usize].count_ones() as usize == transaction.parts.len() - 1
                {
                    s.send(Entry::Forget { attempt });
                }
            }
            Entry::Resolve { attempt, part, position } => {
                let record = s.shards[at].records[attempt as usize];
                if record.is_none() && !self.is(ResolveRaisesNoFloor) {
                    s.shards[at].floor |= 1 << attempt;
                }
                let commits = record.is_some_and(|it| it[part as usize] == position);
                s.send(Entry::Finish { attempt, part, position, commits });
            }
            Entry::Forget { attempt } => s.shards[at].records[attempt as usize] = None,
            Entry::Fork => {
                s.shards[CHILD] = s.shards[at];
                s.shards[at] = Shard { partition: s.shards[at].partition, ..Shard::default() };
                if self.is(ChildStartsWithNoFloor) {
                    s.shards[CHILD].floor = 0;
                }
                // The child's entries are made after the fork, so after the instant if the fork is.
                // If the parent's cut is before the fork, the point has no child.
                if let Some(point) = &mut s.point {
                    let has_fork = point.shards[at].is_none();
                    point.shards[CHILD] = Some(s.shards[CHILD]).filter(|_| has_fork);
                    point.shards[CHILD].get_or_insert_default();
                }
            }
        }
    }

    fn prepare(&self, s: &mut State, at: usize, attempt: u8, part: u8, is_heard: bool) {
        let ((id, transaction), part) = (self.of(attempt), part as usize);
        let shard = &mut s.shards[at];
        let is_held = shard.intent.is_some();
        let is_rejected = transaction.if_unwritten == Some(part) && shard.value != 0;
        let (position, value) = (s.prepared[attempt as usize] + 1, shard.value);
        if !is_held && !is_rejected {
            shard.intent = Some((attempt, position));
            s.prepared[attempt as usize] = position;
        }
        let coordinator = &mut s.coordinators[attempt as usize];
        let Coordinator::Preparing(positions, values) = coordinator else { return };
        if !is_heard || positions[part] != 0 {
            return;
        }
        if is_held {
            self.abort(s, attempt);
        } else if is_rejected && self.is(RejectionBypassesSession) {
            self.abort(s, attempt);
            self.answer(s, id, Answer::Rejected);
        } else if is_rejected {
            *coordinator = Coordinator::Deciding(None);
            s.send(Entry::Decide { attempt, votes: None });
        } else {
            (positions[part], values[part]) = (position, value);
            if transaction.parts[1..].iter().all(|&it| positions[it] != 0) {
                let votes = Some((*positions, *values));
                *coordinator = Coordinator::Deciding(Some(*positions));
                s.send(Entry::Decide { attempt, votes });
            }
        }
    }

    fn decide(
        &self,
        s: &mut State,
        at: usize,
        attempt: u8,
        votes: Option<(Positions, Values)>,
        is_heard: bool,
    ) {
        let (id, transaction) = self.of(attempt);
        let (shard, part) = (&mut s.shards[at], transaction.parts[0]);
        let is_held = shard.intent.is_some() && !self.is(DecideIgnoresIntent);
        let is_rejected = transaction.if_unwritten == Some(part) && shard.value != 0;
        shard.answers[id] = shard.answers[id].or_else(|| match votes {
            None => Some((Answer::Rejected, attempt)),
            Some(_) if is_held || shard.floor >> attempt & 1 == 1 => None,
            Some(_) if is_rejected => Some((Answer::Rejected, attempt)),
            Some((positions, mut values)) => {
                (values[part], shard.value) = (shard.value, written(shard.value, id));
                shard.records[attempt as usize] = Some(positions);
                Some((Answer::Applied(values), attempt))
            }
        });
        let outcome = shard.answers[id];
        let Coordinator::Deciding(positions) = s.coordinators[attempt as usize] else {
            return;
        };
        if !is_heard {
            return;
        }
        s.coordinators[attempt as usize] = Coordinator::Gone;
        match outcome {
            Some((answer, first)) => {
                let is_own = first == attempt || self.is(RetryCommitsOnFirstAnswer);
                let commits = is_own && answer != Answer::Rejected;
                self.finish_all(s, attempt, positions.filter(|_| commits));
                self.answer(s, id, answer);
            }
            // The other copy may yet land, so the intents are left to Resolve.
            None if s.unanswered >> attempt & 1 == 1 && !self.is(AbortAfterUnansweredDecide) => {}
            None => self.finish_all(s, attempt, None),
        }
    }
}

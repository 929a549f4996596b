//! What may happen next.

use super::Transactions;
use super::Weakening::*;
use super::judge::{Event, PARTITIONS, TRANSACTIONS, written};
use super::state::{ATTEMPTS, CHILD, Coordinator, Entry, Point, State, owner};
use crate::{require, spend};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Begin {
        attempt: usize,
    },
    GiveUp {
        attempt: usize,
    },
    Apply {
        shard: usize,
        entry: Entry,
    },
    /// Either of the two copies may be the one that is answered.
    ApplyAndResend {
        shard: usize,
        entry: Entry,
        is_heard: bool,
    },
    HolderGrowsImpatient {
        partition: usize,
    },
    DeciderGrowsImpatient {
        partition: usize,
        attempt: usize,
    },
    Read {
        partition: usize,
    },
    AskDecider,
    WakeRead,
    Write {
        partition: usize,
    },
    Strike,
    Cut {
        partition: usize,
    },
}

impl Transactions {
    pub(super) fn offer(&self, state: &State, steps: &mut Vec<Step>) {
        for &(entry, _) in &state.sent {
            let place = self.place(entry);
            let is_stale_taken =
                self.is(ParentAnswersForChild) && !entry.is_write() && entry != Entry::Fork;
            for shard in
                owner(&state.shards, place).into_iter().chain(is_stale_taken.then_some(place))
            {
                steps.push(Step::Apply { shard, entry });
                if entry.is_write() && state.repeats > 0 {
                    steps.extend([true, false].map(|is_heard| Step::ApplyAndResend {
                        shard,
                        entry,
                        is_heard,
                    }));
                }
            }
        }
        for attempt in 0..self.bounds.scene.attempts().len() {
            match state.coordinators[attempt] {
                Coordinator::Unborn => steps.push(Step::Begin { attempt }),
                Coordinator::Preparing(..) => steps.push(Step::GiveUp { attempt }),
                Coordinator::Deciding(_) | Coordinator::Gone => {}
            }
        }
        let is_used =
            |it: &usize| self.bounds.scene.transactions().iter().any(|all| all.parts.contains(it));
        for partition in (0..PARTITIONS).filter(is_used) {
            let shard = &state.shards[home(state, partition)];
            steps.extend(shard.intent.map(|_| Step::HolderGrowsImpatient { partition }));
            let recorded = (0..ATTEMPTS).filter(|&attempt| shard.records[attempt].is_some());
            steps
                .extend(recorded.map(|attempt| Step::DeciderGrowsImpatient { partition, attempt }));
            steps.extend([Step::Read { partition }, Step::Write { partition }]);
            steps.extend(state.point.as_ref().map(|_| Step::Cut { partition }));
        }
        steps.extend(state.reader.iter().flat_map(|_| [Step::AskDecider, Step::WakeRead]));
        steps.extend((self.bounds.has_point && state.point.is_none()).then_some(Step::Strike));
    }

    pub(super) fn take(&self, s: &mut State, step: Step) -> Option<()> {
        match step {
            Step::Begin { attempt } => self.begin(s, attempt)?,
            Step::GiveUp { attempt } => self.abort(s, attempt as u8),
            Step::Apply { shard, entry } => {
                self.deliver(s, shard, entry, true)?;
                s.sent.retain(|it| it.0 != entry || !(entry.is_write() || entry == Entry::Fork));
            }
            Step::ApplyAndResend { shard, entry, is_heard } => {
                spend(&mut s.repeats)?;
                if let Entry::Decide { attempt, .. } = entry {
                    s.unanswered |= 1 << attempt;
                }
                self.deliver(s, shard, entry, is_heard)?;
            }
            Step::HolderGrowsImpatient { partition } => {
                let ((attempt, position), part) =
                    (s.shards[home(s, partition)].intent?, partition as u8);
                s.send(match self.is(HolderAbortsOnTimeout) {
                    true => Entry::Finish { attempt, part, position, commits: false },
                    false => Entry::Resolve { attempt, part, position },
                });
            }
            Step::DeciderGrowsImpatient { partition, attempt } => {
                self.finish_all(s, attempt as u8, s.shards[home(s, partition)].records[attempt]);
                if self.is(ForgetBeforeFinishes) {
                    s.send(Entry::Forget { attempt: attempt as u8 });
                }
            }
            Step::Read { partition } => self.begin_read(s, partition)?,
            Step::AskDecider => self.ask_decider(s)?,
            Step::WakeRead => {
                // It minds the intent that it met, and no later one.
                let (partition, met, is_undecided) = s.reader.take()?;
                let shard = s.shards[home(s, partition.into())];
                require(is_undecided || shard.intent != Some(met))?;
                self.hear(s, Event::EndRead(shard.value));
            }
            Step::Write { partition } => {
                let at = home(s, partition);
                require(s.shards[at].intent.is_none() || self.is(WriteIgnoresIntent))?;
                spend(&mut s.plain_writes)?;
                self.pass_cut(s, at, false);
                self.hear(s, Event::Write(partition, s.shards[at].value));
                s.shards[at].value = written(s.shards[at].value, TRANSACTIONS);
            }
            Step::Strike => s.point = Some(Point { past: s.past, shards: [None; CHILD + 1] }),
            Step::Cut { partition } => {
                let at = home(s, partition);
                s.point.as_mut()?.shards[at].get_or_insert(s.shards[at]);
            }
        }
        Some(())
    }

    fn deliver(&self, s: &mut State, shard: usize, entry: Entry, is_heard: bool) -> Option<()> {
        let &(_, is_early) = s.sent.iter().find(|it| it.0 == entry)?;
        self.pass_cut(s, shard, is_early);
        self.apply(s, shard, entry, is_heard);
        Some(())
    }

    fn begin(&self, s: &mut State, attempt: usize) -> Option<()> {
        let (id, transaction) = self.of(attempt as u8);
        let earlier = self.bounds.scene.attempts()[..attempt].iter().rposition(|&it| it == id);
        require(earlier.is_none_or(|it| s.coordinators[it] != Coordinator::Unborn))?;
        s.coordinators[attempt] = Coordinator::Preparing([0; PARTITIONS], [0; PARTITIONS]);
        for &part in &transaction.parts[1..] {
            s.send(Entry::Prepare { attempt: attempt as u8, part: part as u8 });
        }
        if earlier.is_none() {
            self.hear(s, Event::Call(id));
        }
        Some(())
    }

    fn begin_read(&self, s: &mut State, partition: usize) -> Option<()> {
        let shard = s.shards[home(s, partition)];
        let Some(intent) = shard.intent.filter(|_| !self.is(ReadIgnoresIntent)) else {
            self.hear(s, Event::Read(partition, shard.value));
            return Some(());
        };
        require(s.reader.is_none() && self.bounds.has_waiting_reads)?;
        s.reader = Some((partition as u8, intent, false));
        s.first_seen = if self.is(ReadTrustsNoRecord) { shard.value } else { 0 };
        self.hear(s, Event::BeginRead(partition));
        Some(())
    }

    /// With no record there, the read may go on after a second barrier.
    fn ask_decider(&self, s: &mut State) -> Option<()> {
        let (partition, met, _) = s.reader?;
        let decider = home(s, self.of(met.0).1.parts[0]);
        require(s.shards[decider].records[met.0 as usize].is_none())?;
        s.reader = Some((partition, met, true));
        if self.is(ReadTrustsNoRecord) {
            s.reader = None;
            self.hear(s, Event::EndRead(s.first_seen));
        }
        Some(())
    }
}

fn home(state: &State, partition: usize) -> usize {
    owner(&state.shards, partition).expect("every partition has an owner")
}

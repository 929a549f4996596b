//! The log: one segment on five servers, its recovery, and the read barrier across the change.
//!
//! The next segment runs the same protocol from a clean start, so all that is kept of it is the one
//! thing that can hurt this one: that it may acknowledge an append once the end is recorded.

mod append;
mod barrier;
mod recovery;
mod restart;
mod state;

use stateright::{Model, Property};

use crate::quorum::{MAJORITY, SERVERS};
use state::{Barrier, Offset, Standing, State};

pub const INSIDE_END: &str = "committed entries lie inside the recorded end";
pub const READABLE: &str = "committed entries have a majority of copies, less the disks lost";
pub const FRESH_BARRIER: &str = "a barrier is never behind an append acknowledged before it began";

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Bounds {
    #[arg(long, default_value_t = 1)]
    pub entries: u8,
    /// Replicas that race to seal the segment: 1 or 2.
    #[arg(long, default_value_t = 1)]
    pub recoverers: usize,
    /// Whether a reader runs a barrier.
    #[arg(long)]
    pub barrier: bool,
    /// Servers that were down when the segment opened.
    #[arg(long, default_value_t = 0)]
    pub absent: usize,
    /// Restarts that keep the disk.
    #[arg(long, default_value_t = 0)]
    pub restarts: u8,
    /// Restarts on an older copy of the disk.
    #[arg(long, default_value_t = 1)]
    pub rollbacks: u8,
    /// Restarts on an empty disk.
    #[arg(long, default_value_t = 0)]
    pub wipes: u8,
    /// Servers that lose their records to damage while they run, and still report their tails.
    #[arg(long, default_value_t = 0)]
    pub damages: u8,
    /// Whether a server may come back on the boot of its machine that saw it acknowledge.
    #[arg(long)]
    pub proofs: bool,
    /// Whether no machine reboots, so that even a majority of rollbacks must lose nothing.
    #[arg(long, requires = "proofs")]
    pub no_reboots: bool,
    /// How many servers a seal may resume without. With the disks lost, they must be a minority.
    #[arg(long, default_value_t = 0)]
    pub without: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Weakening {
    /// A server accepts a store that leaves a hole above the commit point.
    StoreLeavesGap,
    /// A sealed server takes appends.
    SealedTakesAppends,
    /// A restarted server takes appends.
    SuspectTakesAppends,
    /// A server that was down when the segment opened takes appends.
    AbsentTakesAppends,
    /// The sequencer counts the tail in a sealed server's refusal.
    SealedTailCounts,
    /// A majority of seals finds the tail, even with suspects among them.
    NoExtraReplies,
    /// A seal goes on without one more server than it was told to.
    OneMoreSilent,
    /// The machine's memory names the disk, and not how far it had got.
    ProofOfIdentityOnly,
    /// The machine's memory is told of a store only after the acknowledgement has gone.
    WatermarkAfterAck,
    /// A proof counts, whichever incarnation it is about.
    ProofOfAnyIncarnation,
    /// A server with a proof takes appends again.
    IntactTakesAppends,
    /// A disk that its machine knows to have gone back counts as one more suspect.
    KnownRollbackCounts,
    /// An empty disk counts as one that has forgotten nothing.
    EmptyDiskCounts,
    /// A server that cannot supply its records counts as one that never had them.
    DamagedDiskCounts,
    /// The end is recorded without copying the tail to a majority.
    NoRepair,
    /// Repair tells servers that the tail it found is committed.
    RepairAnnouncesEnd,
    /// The end is written to the chain without comparing.
    NoCompareAndSwap,
    /// The sequencer goes on committing after it vouches.
    VouchWithoutStopping,
    /// A restarted sequencer vouches.
    VouchAfterRestart,
    /// A vouch stands in for the majority of seals too.
    VouchReplacesSeals,
    /// A sealed server answers barriers.
    SealedAnswersBarrier,
    /// A restarted server answers barriers.
    SuspectAnswersBarrier,
    /// A barrier counts answers to an earlier round.
    RoundIdReused,
    /// A barrier asks the sequencer alone.
    BarrierFromSequencer,
    /// A barrier takes a commit point that the sequencer gave before the read arrived.
    CommitPointNotedEarly,
    /// A barrier takes the commit point of a sequencer that has restarted.
    CommitPointAfterRestart,
    /// Without the sequencer, a barrier takes the highest commit point that the servers know.
    CommitPointOfServers,
    /// The sequencer's commit point stands in for one of the majority's answers.
    SequencerCountsTwice,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Store { server: usize, offset: Offset, committed: Offset },
    Commit,
    Seal { server: usize, recoverer: usize },
    Vouch { recoverer: usize },
    FindTail { recoverer: usize },
    Repair { server: usize, recoverer: usize },
    RecordEnd { recoverer: usize },
    AppendToNextSegment,
    BeginBarrier,
    AnswerBarrier { server: usize },
    NoteCommitPoint,
    FinishBarrier,
    Restart { server: usize, same_boot: bool },
    RollBack { server: usize, tail: Offset, same_boot: bool },
    Wipe { server: usize },
    Damage { server: usize },
}

pub struct Log {
    pub bounds: Bounds,
    pub weakening: Option<Weakening>,
}

impl Log {
    fn has(&self, weakening: Weakening) -> bool {
        self.weakening == Some(weakening)
    }

    fn is_readable(&self, state: &State) -> bool {
        let lost = self.bounds.rollbacks + self.bounds.wipes - state.rollbacks - state.wipes;
        let lost = lost + self.bounds.damages - state.damages;
        (0..state.committed()).all(|offset| {
            state.count(|server| server.disk.held.contains(offset)) + usize::from(lost) >= MAJORITY
        })
    }
}

impl Model for Log {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::new(self.bounds)]
    }

    fn actions(&self, _: &State, steps: &mut Vec<Step>) {
        steps.push(Step::Commit);
        for recoverer in 0..self.bounds.recoverers {
            steps.extend([
                Step::Vouch { recoverer },
                Step::FindTail { recoverer },
                Step::RecordEnd { recoverer },
            ]);
            for server in 0..SERVERS {
                steps
                    .extend([Step::Seal { server, recoverer }, Step::Repair { server, recoverer }]);
            }
        }
        for server in 0..SERVERS {
            steps.extend([Step::Wipe { server }, Step::Damage { server }]);
            let may_be =
                |&same: &bool| if same { self.bounds.proofs } else { !self.bounds.no_reboots };
            for same_boot in [false, true].into_iter().filter(may_be) {
                steps.push(Step::Restart { server, same_boot });
                let roll_back = |tail| Step::RollBack { server, tail, same_boot };
                steps.extend((0..=self.bounds.entries).map(roll_back));
            }
            for offset in 0..self.bounds.entries {
                let store = |committed| Step::Store { server, offset, committed };
                steps.extend((0..=self.bounds.entries).map(store));
            }
        }
        if self.bounds.barrier {
            steps.extend([Step::AppendToNextSegment, Step::BeginBarrier, Step::FinishBarrier]);
            steps.push(Step::NoteCommitPoint);
            steps.extend((0..SERVERS).map(|server| Step::AnswerBarrier { server }));
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = *state;
        let state = &mut next;
        match step {
            Step::Store { server, offset, committed } => {
                self.store(state, server, offset, committed)
            }
            Step::Commit => self.commit(state),
            Step::Seal { server, recoverer } => self.seal(state, server, recoverer),
            Step::Vouch { recoverer } => self.vouch(state, recoverer),
            Step::FindTail { recoverer } => self.find_tail(state, recoverer),
            Step::Repair { server, recoverer } => self.repair(state, server, recoverer),
            Step::RecordEnd { recoverer } => self.record_end(state, recoverer),
            Step::AppendToNextSegment => self.append_to_next_segment(state),
            Step::BeginBarrier => self.begin_barrier(state),
            Step::AnswerBarrier { server } => self.answer_barrier(state, server),
            Step::NoteCommitPoint => self.note_commit_point(state),
            Step::FinishBarrier => self.finish_barrier(state),
            Step::Restart { server, same_boot } => self.restart(state, server, same_boot),
            Step::RollBack { server, tail, same_boot } => {
                self.roll_back(state, server, tail, same_boot)
            }
            Step::Wipe { server } => self.wipe(state, server),
            Step::Damage { server } => self.damage(state, server),
        }?;
        state.forget_spent_acks();
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let mut properties = vec![
            Property::always(INSIDE_END, |_, state: &State| {
                state.end.is_none_or(|end| state.committed() <= end)
            }),
            Property::always(READABLE, Self::is_readable),
            Property::always(FRESH_BARRIER, |_, state: &State| state.barrier != Barrier::Stale),
            Property::sometimes("recovery keeps an unacknowledged entry", |_, state: &State| {
                state.end > Some(state.commit)
            }),
            Property::sometimes("recovery leaves a zombie entry out", |_, state: &State| {
                state.end.is_some_and(|end| state.count(|server| server.disk.tail > end) > 0)
            }),
        ];
        if self.bounds.barrier {
            let finished = |_: &Self, state: &State| state.barrier == Barrier::Fresh;
            properties.push(Property::sometimes("a barrier finishes", finished));
        }
        if self.bounds.proofs {
            let name = "a restarted server and two others end the segment";
            properties.push(Property::sometimes(name, |_, state: &State| {
                let sealed = || state.servers.iter().filter(|server| server.disk.sealed);
                state.end.is_some()
                    && !state.sequencer_stopped
                    && sealed().count() == MAJORITY
                    && sealed().any(|server| server.standing == Standing::Intact)
            }));
        }
        properties
    }
}

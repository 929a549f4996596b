//! Five members that a MetaStore has gone on without, and that must not bring their store back.
//!
//! The [restart rule](crate::meta_store) counts on a rollback being made up for, and on the core
//! hearing of its end. Neither is so here. So a member refuses a log that is shorter than an entry
//! which it knows was committed. It knows that from its machine, or from a note in its data folder.
//!
//! Polls and elections are whole, and Raft is cut down to the one entry that ends the old membership.

use stateright::{Model, Property, Representative};

use crate::quorum::{MAJORITY, SERVERS, larger_quorum};
use crate::set::Set;
use crate::{require, spend};

pub const NO_OLD_LEADER: &str = "no old log leads once the store has gone on";
pub const NO_NEW_WAIT: &str = "no log is refused that has every committed entry";

const CORE: [u8; 3] = [0, 1, 2];

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Bounds {
    /// The five have a core, which is given up or recovered from. Else they are all replaced.
    #[arg(long)]
    pub narrow: bool,
    /// Restarts on any disk. Only one disk goes back between two times of full health.
    #[arg(long, default_value_t = 4)]
    pub restarts: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Weakening {
    /// The core is enough for a poll, whatever the poller's machine saw applied.
    OutdatedCoreGoesOn,
    /// One of the core reboots while its disk is behind. That is a known issue.
    MachineForgets,
    /// The machine remembers what was appended, committed or not.
    AppendedCounts,
    /// A former member votes as any other does.
    FormerMemberVotes,
    /// It forgets at a restart that it is one.
    NoNote,
    /// It is wanted back as it starts, drops its note, and is cut off before it hears any more.
    EnlistedIsNotFed,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Propose { member: u8 },
    GoOn { holders: Set },
    Heal,
    Enlist { member: u8 },
    Restart { member: u8, is_rolled_back: bool, is_rebooted: bool },
    Poll { member: u8, answers: Set },
    Elect { candidate: u8, voters: Set },
}

/// From the worst to the best, which is also from the shortest to the longest.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Log {
    #[default]
    Old,
    /// With one more entry, which is never committed.
    Proposed,
    New,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Member {
    log: Log,
    is_polling: bool,
    floor: Log,
    /// In its machine's memory.
    applied: Log,
    /// In its data folder.
    outside_at: Log,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    members: [Member; SERVERS],
    committed: Log,
    /// Since all were last healthy.
    gone_back: Option<u8>,
    has_old_leader: bool,
    restarts: u8,
}

impl State {
    fn among(&self, set: Set) -> impl Iterator<Item = &Member> {
        (0..).zip(&self.members).filter(move |(id, _)| set.contains(*id)).map(|(_, it)| it)
    }

    fn member(&mut self, id: u8) -> &mut Member {
        &mut self.members[usize::from(id)]
    }
}

impl Representative for State {
    fn representative(&self) -> Self {
        *self
    }
}

pub struct OldMembers {
    pub bounds: Bounds,
    pub weakening: Option<Weakening>,
}

impl OldMembers {
    fn has(&self, weakening: Weakening) -> bool {
        self.weakening == Some(weakening)
    }

    fn propose(&self, state: &mut State, member: u8) -> Option<()> {
        require(self.bounds.narrow && state.committed == Log::Old)?;
        require(!state.member(member).is_polling)?;
        state.member(member).log = Log::Proposed;
        if self.has(Weakening::AppendedCounts) {
            state.member(member).applied = Log::Proposed;
        }
        Some(())
    }

    /// They apply the entry at once. A real member does so a moment after it has acknowledged it.
    fn go_on(&self, state: &mut State, holders: Set) -> Option<()> {
        require(state.committed == Log::Old && holders.count() >= MAJORITY)?;
        require(state.among(holders).all(|it| !it.is_polling))?;
        state.committed = Log::New;
        for id in (0..SERVERS as u8).filter(|&id| holders.contains(id)) {
            (state.member(id).log, state.member(id).applied) = (Log::New, Log::New);
        }
        Some(())
    }

    /// All hear from the store. It feeds its members, and only tells the others who those are.
    fn heal(&self, state: &mut State) {
        let log = state.committed;
        state.gone_back = None;
        for member in &mut state.members {
            *member = match self.bounds.narrow || log == Log::Old {
                true => Member { log, applied: log, ..Member::default() },
                false => Member { is_polling: false, outside_at: log, ..*member },
            };
        }
    }

    /// The store wants a former member back, which drops its note.
    fn enlist(&self, state: &mut State, member: u8) -> Option<()> {
        require(state.member(member).outside_at == Log::New)?;
        state.member(member).outside_at = Log::Old;
        if !self.has(Weakening::EnlistedIsNotFed) {
            state.member(member).log = Log::New;
        }
        Some(())
    }

    fn restart(&self, state: &mut State, id: u8, goes_back: bool, reboots: bool) -> Option<()> {
        spend(&mut state.restarts)?;
        require(!goes_back || *state.gone_back.get_or_insert(id) == id)?;
        let is_spared = self.bounds.narrow && !self.has(Weakening::MachineForgets);
        require(!(reboots && is_spared && state.gone_back == Some(id)))?;
        let member = state.member(id);
        // Its machine must also have kept what it saw before the rollback.
        require(!(goes_back && is_spared && member.log == Log::New && member.applied < Log::New))?;
        (member.is_polling, member.floor) = (true, Log::Old);
        if goes_back {
            member.log = Log::Old;
        }
        if goes_back || self.has(Weakening::NoNote) {
            member.outside_at = Log::Old;
        }
        // Only a core heeds its machines.
        if reboots || !self.bounds.narrow {
            member.applied = Log::Old;
        }
        Some(())
    }

    fn poll(&self, state: &mut State, id: u8, answers: Set) -> Option<()> {
        require(state.member(id).is_polling && answers.contains(id))?;
        let best = state.among(answers).map(|it| it.log).max()?;
        let is_narrow = self.bounds.narrow && best < Log::New;
        let is_core =
            is_narrow && CORE.contains(&id) && CORE.iter().all(|&it| answers.contains(it));
        require(is_core || answers.count() >= larger_quorum(1, 1))?;
        let is_outdated = is_narrow && best < state.member(id).applied;
        require(
            !is_outdated || answers.count() == SERVERS || self.has(Weakening::OutdatedCoreGoesOn),
        )?;
        (state.member(id).is_polling, state.member(id).floor) = (false, best);
        Some(())
    }

    /// Any majority will do, which is more than a core allows.
    fn elect(&self, state: &mut State, candidate: u8, voters: Set) -> Option<()> {
        require(voters.contains(candidate) && voters.count() >= MAJORITY)?;
        let log = state.member(candidate).log;
        require(state.among(voters).all(|it| {
            let is_told = log < it.outside_at && !self.has(Weakening::FormerMemberVotes);
            !it.is_polling && log >= it.log.max(it.floor) && !is_told
        }))?;
        state.has_old_leader |= log < state.committed;
        Some(())
    }
}

impl Model for OldMembers {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State { restarts: self.bounds.restarts, ..State::default() }]
    }

    fn actions(&self, _: &State, steps: &mut Vec<Step>) {
        let majorities = || Set::subsets(SERVERS).filter(|set| set.count() >= MAJORITY);
        steps.push(Step::Heal);
        steps.extend(majorities().map(|holders| Step::GoOn { holders }));
        for member in 0..SERVERS as u8 {
            steps.extend([Step::Propose { member }, Step::Enlist { member }]);
            for is_rolled_back in [false, true] {
                let restart = |is_rebooted| Step::Restart { member, is_rolled_back, is_rebooted };
                steps.extend([false, true].map(restart));
            }
            for set in majorities() {
                steps.push(Step::Poll { member, answers: set });
                steps.push(Step::Elect { candidate: member, voters: set });
            }
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = *state;
        match step {
            Step::Propose { member } => self.propose(&mut next, member)?,
            Step::GoOn { holders } => self.go_on(&mut next, holders)?,
            Step::Heal => self.heal(&mut next),
            Step::Enlist { member } => self.enlist(&mut next, member)?,
            Step::Restart { member, is_rolled_back, is_rebooted } => {
                self.restart(&mut next, member, is_rolled_back, is_rebooted)?
            }
            Step::Poll { member, answers } => self.poll(&mut next, member, answers)?,
            Step::Elect { candidate, voters } => self.elect(&mut next, candidate, voters)?,
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NO_OLD_LEADER, |_, it: &State| !it.has_old_leader),
            Property::always(NO_NEW_WAIT, |_, state: &State| {
                state.members.iter().all(|it| it.applied.max(it.outside_at) <= state.committed)
            }),
            Property::sometimes("one that went back has rejoined", |_, state: &State| {
                let has_rejoined = |id: u8| !state.members[usize::from(id)].is_polling;
                state.committed == Log::New && state.gone_back.is_some_and(has_rejoined)
            }),
        ]
    }
}

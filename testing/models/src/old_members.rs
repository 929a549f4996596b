//! Five members that a MetaStore has gone on without, and that must not bring their store back.
//!
//! The [restart rule](crate::meta_store) counts on a rollback being made up for, and on the core
//! hearing of its end. Neither is so here. So a member refuses a log that lacks an entry which it
//! knows was committed. It knows that from its machine, or from a note in its data folder. A log's
//! length does not tell, since a leader that was cut off has entries that were never committed.
//!
//! Polls and elections are whole, and Raft is cut down to the one entry that ends the old membership.

use stateright::{Model, Property, Representative};

use crate::quorum::{MAJORITY, SERVERS, larger_quorum};
use crate::set::Set;
use crate::{require, spend};

pub const NO_OLD_LEADER: &str = "no old log leads once the store has gone on";
pub const NO_NEW_WAIT: &str = "no log is refused that has every committed entry";

const CORE: u8 = 3;

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Bounds {
    /// The five have a core, which is given up or recovered from. Else they are all replaced.
    #[arg(long)]
    pub narrow: bool,
    /// Restarts on any disk. Only one disk goes back between two times of full health.
    #[arg(long, default_value_t = 4)]
    pub restarts: u8,
    /// A fault that the rules are known not to outlast.
    #[arg(long)]
    pub known_issue: Option<KnownIssue>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum KnownIssue {
    /// A former member is wanted back, and is cut off before it is fed.
    EnlistedIsNotFed,
    /// The entries of a leader that was cut off end with a membership.
    MembershipInVain,
    /// The leader that was cut off and the next have the same term.
    OneTerm,
    /// A member that restarts has applied only the old part of its log again when it goes back.
    AppliesAgain,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Weakening {
    /// The core is enough for a poll, whatever the poller's machine saw applied.
    OutdatedCoreGoesOn,
    /// The machine remembers an index and no term, as it did at first.
    IndexWithoutTerm,
    /// One of the core reboots while its disk is behind. That is a known issue.
    MachineForgets,
    /// The machine remembers what was appended, committed or not.
    AppendedCounts,
    /// A former member votes as any other does.
    FormerMemberVotes,
    /// It goes by a log's length, as it did at first.
    LengthCounts,
    /// It does not stand with an old log, but supports one.
    OnlyCandidateJudges,
    /// It judges a candidate by its own log.
    NoProbe,
    /// It forgets at a restart that it is one.
    NoNote,
    /// It keeps its note when it is wanted back, as it did at first.
    NoteOutlivesHistory,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Propose { member: u8, log: Log },
    GoOn { holders: Set },
    Heal,
    Enlist { member: u8 },
    Rebuild,
    Restart { member: u8, back_to: Option<Log>, is_rebooted: bool },
    Poll { member: u8, answers: Set },
    Elect { candidate: u8, voters: Set },
}

/// From the worst to the best, as Raft compares them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Log {
    #[default]
    Old,
    /// With more entries of the same term, which are never committed.
    Long,
    /// The last of those is a membership.
    LongWithChange,
    /// With the entry that ends the old membership, in a later term.
    New,
}

impl Log {
    const ALL: [Self; 4] = [Self::Old, Self::Long, Self::LongWithChange, Self::New];

    fn last_index(self) -> u8 {
        match self {
            Self::Old => 1,
            Self::New => 2,
            Self::Long | Self::LongWithChange => 3,
        }
    }

    fn last_entry(self) -> (u8, u8) {
        (if self == Self::New { 2 } else { 1 }, self.last_index())
    }

    fn membership_index(self) -> u8 {
        if self == Self::Long { Self::Old } else { self }.last_index()
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Member {
    is_core: bool,
    log: Log,
    is_polling: bool,
    floor: Log,
    /// In its machine's memory.
    applied: Log,
    /// In its data folder.
    outside_at: Log,
    /// The same, as far as it has heard since it started.
    heard: Log,
    /// Since all were last healthy.
    has_gone_back: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    members: [Member; SERVERS],
    committed: Log,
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
        let mut sorted = *self;
        sorted.members.sort();
        sorted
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

    fn meets(&self, issue: KnownIssue) -> bool {
        self.bounds.known_issue == Some(issue)
    }

    /// The logs that a leader which is cut off may leave.
    fn logs_in_vain(&self) -> &[Log] {
        match self.bounds.known_issue {
            Some(KnownIssue::MembershipInVain) => &[Log::Long, Log::LongWithChange],
            _ => &[Log::Long],
        }
    }

    /// The code's `LastApplied::is_missing_from`.
    fn lacks_applied(&self, member: &Member, log: Log) -> bool {
        match self.has(Weakening::IndexWithoutTerm) || self.meets(KnownIssue::OneTerm) {
            true => log.last_index() < member.applied.last_index(),
            false => log.last_entry() < member.applied.last_entry(),
        }
    }

    /// The code's `Member::is_outlived`.
    fn is_outlived(&self, member: &Member, log: Log) -> bool {
        let reach = match self.weakening {
            Some(Weakening::FormerMemberVotes) => return false,
            Some(Weakening::LengthCounts) => log.last_index(),
            _ => log.membership_index(),
        };
        reach < member.outside_at.membership_index()
    }

    fn refuses(&self, voter: &Member, log: Log) -> bool {
        !self.has(Weakening::OnlyCandidateJudges)
            && self.is_outlived(voter, voter.log)
            && (self.is_outlived(voter, log) || self.has(Weakening::NoProbe))
    }

    fn propose(&self, state: &mut State, member: u8, log: Log) -> Option<()> {
        require(state.committed == Log::Old && !state.member(member).is_polling)?;
        state.member(member).log = log;
        if self.has(Weakening::AppendedCounts) {
            state.member(member).applied = log;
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
        for member in &mut state.members {
            (member.is_polling, member.has_gone_back) = (false, false);
            *member = match self.bounds.narrow || log == Log::Old {
                true => Member { is_core: member.is_core, log, applied: log, ..Member::default() },
                false => Member { outside_at: log, heard: log, ..*member },
            };
        }
    }

    /// A node that is wanted as a member keeps only what it has heard since it started.
    fn drop_note(&self, member: &mut Member) {
        if !self.has(Weakening::NoteOutlivesHistory) {
            member.outside_at = member.heard;
        }
    }

    /// The store wants a former member back.
    fn enlist(&self, state: &mut State, id: u8) -> Option<()> {
        let member = state.member(id);
        require(member.outside_at == Log::New)?;
        self.drop_note(member);
        if !self.meets(KnownIssue::EnlistedIsNotFed) {
            member.log = Log::New;
        }
        Some(())
    }

    /// All start again, and an operator gives the new store up for one that is made of the old.
    fn rebuild(&self, state: &mut State) -> Option<()> {
        require(!self.bounds.narrow && state.committed == Log::New)?;
        state.committed = Log::Old;
        for member in &mut state.members {
            *member = Member { outside_at: member.outside_at, ..Member::default() };
            self.drop_note(member);
        }
        Some(())
    }

    fn restart(&self, state: &mut State, id: u8, to: Option<Log>, reboots: bool) -> Option<()> {
        spend(&mut state.restarts)?;
        let is_any_behind = state.members.iter().any(|it| it.has_gone_back);
        let is_spared = self.bounds.narrow && !self.has(Weakening::MachineForgets);
        let member = state.member(id);
        if let Some(log) = to {
            require(log <= member.log && (member.has_gone_back || !is_any_behind))?;
            // Its machine must have kept what it saw before the rollback.
            require(!(is_spared && member.log == Log::New && member.applied < Log::New))?;
            (member.log, member.outside_at, member.has_gone_back) = (log, Log::Old, true);
        }
        require(!(reboots && is_spared && member.has_gone_back))?;
        (member.is_polling, member.floor, member.heard) = (true, Log::Old, Log::Old);
        if self.has(Weakening::NoNote) {
            member.outside_at = Log::Old;
        }
        // Only a core heeds its machines.
        let is_lowered = to.is_some() && self.meets(KnownIssue::AppliesAgain);
        if reboots || is_lowered || !self.bounds.narrow {
            member.applied = Log::Old;
        }
        Some(())
    }

    fn poll(&self, state: &mut State, id: u8, answers: Set) -> Option<()> {
        require(state.member(id).is_polling && answers.contains(id))?;
        let best = state.among(answers).map(|it| it.log).max()?;
        let is_narrow = self.bounds.narrow && best < Log::New;
        let of_core = state.among(answers).filter(|it| it.is_core).count();
        let is_core = is_narrow && state.member(id).is_core && of_core == usize::from(CORE);
        require(is_core || answers.count() >= larger_quorum(1, 1))?;
        let is_outdated = is_narrow && self.lacks_applied(state.member(id), best);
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
        require(!self.is_outlived(state.member(candidate), log))?;
        let supports = |it: &Member| log >= it.log.max(it.floor) && !self.refuses(it, log);
        require(state.among(voters).all(|it| !it.is_polling && supports(it)))?;
        state.has_old_leader |= log < state.committed;
        Some(())
    }
}

impl Model for OldMembers {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let mut state = State { restarts: self.bounds.restarts, ..State::default() };
        (0..CORE).for_each(|id| state.member(id).is_core = self.bounds.narrow);
        vec![state]
    }

    fn actions(&self, _: &State, steps: &mut Vec<Step>) {
        let majorities = || Set::subsets(SERVERS).filter(|set| set.count() >= MAJORITY);
        steps.extend([Step::Heal, Step::Rebuild]);
        let in_vain = || self.logs_in_vain().iter().copied();
        steps.extend(majorities().map(|holders| Step::GoOn { holders }));
        for member in 0..SERVERS as u8 {
            steps.push(Step::Enlist { member });
            steps.extend(in_vain().map(|log| Step::Propose { member, log }));
            for back_to in [None, Some(Log::Old)].into_iter().chain(in_vain().map(Some)) {
                let restart = |is_rebooted| Step::Restart { member, back_to, is_rebooted };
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
            Step::Propose { member, log } => self.propose(&mut next, member, log)?,
            Step::GoOn { holders } => self.go_on(&mut next, holders)?,
            Step::Heal => self.heal(&mut next),
            Step::Enlist { member } => self.enlist(&mut next, member)?,
            Step::Rebuild => self.rebuild(&mut next)?,
            Step::Restart { member, back_to, is_rebooted } => {
                self.restart(&mut next, member, back_to, is_rebooted)?
            }
            Step::Poll { member, answers } => self.poll(&mut next, member, answers)?,
            Step::Elect { candidate, voters } => self.elect(&mut next, candidate, voters)?,
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NO_OLD_LEADER, |_, it: &State| !it.has_old_leader),
            Property::always(NO_NEW_WAIT, |model: &Self, state: &State| {
                let is_refused = |it, log| {
                    model.lacks_applied(it, log)
                        || model.is_outlived(it, log)
                        || model.refuses(it, log)
                };
                let mut whole = Log::ALL.into_iter().filter(|&log| log >= state.committed);
                whole.all(|log| state.members.iter().all(|it| !is_refused(it, log)))
            }),
            Property::sometimes("one that went back has rejoined", |_, state: &State| {
                let has_rejoined = |it: &Member| it.has_gone_back && !it.is_polling;
                state.committed == Log::New && state.members.iter().any(has_rejoined)
            }),
            Property::sometimes("a long log is refused", |model: &Self, state: &State| {
                let is_refused =
                    |it| model.lacks_applied(it, Log::Long) || model.refuses(it, Log::Long);
                state.members.iter().any(|it| it.log == Log::Long && is_refused(it))
            }),
        ]
    }
}

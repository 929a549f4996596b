//! Changes of the voters, by joint consensus: between five and four, as an operator may ask and as
//! older builds sealed a member out.
//!
//! And *narrowing*, by which members are sealed out now. All five keep their votes, but a quorum
//! must also have a majority of the *core*, which is those that answer. So the core is enough for a
//! restarted member.

use super::state::{Log, Member, Poll, Role, State};
use super::{MetaStore, Weakening::*};
use crate::quorum::{MAJORITY, SERVERS};
use crate::require;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, clap::ValueEnum)]
pub enum Voters {
    #[default]
    Five,
    /// Both the five and the four.
    Shrinking,
    Four,
    /// Both the four and the five.
    Growing,
    /// Five, of which some may be sealed out.
    Wide,
    /// Both the five and the core, on the way in or out.
    Narrowing,
    /// The same, where no wide quorum can still form.
    Narrow,
}

impl Voters {
    pub(super) fn include(self, member: &Member) -> bool {
        self != Self::Four || !member.is_dispensable
    }

    /// How many members may be left out. Each quorum must have more of the rest than can forget.
    pub(super) fn dispensable(self, tolerated: u8) -> usize {
        if self.narrows() && tolerated < 2 { 2 } else { 1 }
    }

    fn narrows(self) -> bool {
        matches!(self, Self::Wide | Self::Narrowing | Self::Narrow)
    }

    fn next(self) -> Self {
        match self {
            Self::Five => Self::Shrinking,
            Self::Shrinking => Self::Four,
            Self::Four => Self::Growing,
            Self::Growing => Self::Five,
            Self::Wide | Self::Narrow => Self::Narrowing,
            Self::Narrowing => Self::Wide,
        }
    }
}

impl State {
    /// The newest in `log`, committed or not.
    pub fn voters(&self, log: Log) -> Voters {
        self.history.voters[usize::from(log.highest().unwrap_or(0))]
    }

    fn core_size(&self) -> usize {
        self.count(|member| !member.is_dispensable)
    }

    fn is_majority_of_core(&self, holds: impl Fn(&Member) -> bool) -> bool {
        self.count(|member| !member.is_dispensable && holds(member)) > self.core_size() / 2
    }
}

impl MetaStore {
    /// A leader that has committed its first entry writes the next step of the change. It knows
    /// nothing of who is dead, so it may do so at any time.
    pub(super) fn change_voters(&self, state: &mut State, leader: usize) -> Option<()> {
        let next = match state.voters(state.members[leader].log) {
            Voters::Narrow if self.has(WidensAtOnce) => Voters::Wide,
            Voters::Four if self.has(GrowsAtOnce) => Voters::Five,
            voters => voters.next(),
        };
        self.write_voters(state, leader, next)
    }

    pub(super) fn settle(&self, state: &mut State, leader: usize) -> Option<()> {
        require(state.voters(state.members[leader].log) == Voters::Narrowing)?;
        self.write_voters(state, leader, Voters::Narrow)
    }

    /// A member finds that the core has lost its majority with its disks, and starts Raft again
    /// without the core. It needs no leader for that.
    pub(super) fn give_up_core(&self, state: &mut State, member: usize) -> Option<()> {
        require(self.bounds.voters.is_some_and(Voters::narrows))?;
        let is_lost = !state.is_majority_of_core(|it| it.role != Role::Gone);
        let is_first = state.count(|it| it.has_given_up_core) == 0;
        require(is_lost || (is_first && self.has(SilentCoreGivenUp)))?;
        let Member { role, is_dispensable, .. } = state.members[member];
        if role.takes_part() {
            state.assume(member, Role::Follower);
        } else {
            require(role != Role::Gone && (is_dispensable || self.has(PollerGivesUpCore)))?;
        }
        let has_moved = self.bounds.moves && !state.may_move;
        state.members[member].has_new_token |= has_moved && !self.has(TokensOutliveCore);
        state.members[member].has_given_up_core = true;
        Some(())
    }

    fn write_voters(&self, state: &mut State, leader: usize, next: Voters) -> Option<()> {
        let Member { ballot, role, .. } = state.members[leader];
        require(self.bounds.voters.is_some() && role == Role::Leader)?;
        require(state.history.committed[usize::from(ballot)].is_some())?;
        require(state.members[leader].log.insert(ballot + 1))?;
        state.history.voters[usize::from(ballot + 1)] = next;
        state.members.iter_mut().for_each(|member| member.counted_by.remove(ballot));
        Some(())
    }

    /// As a candidate or a leader counts, which is one of those that agree.
    pub(super) fn is_majority(
        &self,
        state: &State,
        log: Log,
        agrees: impl Fn(&Member) -> bool,
    ) -> bool {
        let counts_widely = |it: &Member| {
            agrees(it) && it.has_given_up_core && matches!(it.role, Role::Candidate | Role::Leader)
        };
        self.is_quorum(state, log, state.count(counts_widely) > 0, agrees)
    }

    /// Three of the four are a majority of the five too.
    pub(super) fn is_quorum(
        &self,
        state: &State,
        log: Log,
        is_core_given_up: bool,
        agrees: impl Fn(&Member) -> bool,
    ) -> bool {
        if state.voters(log).narrows() {
            let is_wide = state.voters(log) == Voters::Wide || is_core_given_up;
            return state.count(&agrees) >= MAJORITY
                && (is_wide || state.is_majority_of_core(agrees));
        }
        let all_count = state.voters(log) == Voters::Five || self.has(SealedOutCounts);
        state.count(|member| agrees(member) && (all_count || !member.is_dispensable)) >= MAJORITY
    }

    pub(super) fn is_large_quorum(&self, state: &State, poller: usize, poll: Poll) -> bool {
        let voters = state.voters(poll.best);
        let of_five = state.count(|it| it.answered.contains(poll.id));
        let of_rest = state.count(|it| it.answered.contains(poll.id) && !it.is_dispensable);
        // A poller that is sealed out is itself one of the rollbacks tolerated.
        let forgetful = self.bounds.tolerated - u8::from(state.members[poller].is_dispensable);
        let five_agree = of_five >= self.quorum(poll);
        let four_agree = of_rest >= SERVERS - MAJORITY + usize::from(forgetful);
        let core_agrees = of_rest == state.core_size()
            && !state.members[poller].is_dispensable
            && (usize::from(poll.rolled_back) <= of_rest / 2 || self.has(ForgetfulCoreGoesOn));
        match voters {
            Voters::Five | Voters::Wide => five_agree,
            Voters::Narrowing => five_agree || (core_agrees && self.has(NarrowingCountsAsNarrow)),
            Voters::Narrow => five_agree || core_agrees,
            Voters::Four => four_agree,
            Voters::Shrinking | Voters::Growing => {
                four_agree && (five_agree || self.has(JointCountsAsFour))
            }
        }
    }
}

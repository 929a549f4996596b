//! Sealing one member out, and taking it back, by joint consensus. A majority of the four that are
//! left is still three, and three of the four are enough for a restarted member.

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
}

impl Voters {
    pub(super) fn include(self, member: &Member) -> bool {
        self != Self::Four || !member.is_dispensable
    }

    fn next(self) -> Self {
        match self {
            Self::Five => Self::Shrinking,
            Self::Shrinking => Self::Four,
            Self::Four => Self::Growing,
            Self::Growing => Self::Five,
        }
    }
}

impl State {
    /// The newest in `log`, committed or not.
    pub fn voters(&self, log: Log) -> Voters {
        self.history.voters[usize::from(log.highest().unwrap_or(0))]
    }
}

impl MetaStore {
    /// A leader that has committed its first entry writes the next step of the change. It knows
    /// nothing of who is dead, so it may do so at any time.
    pub(super) fn change_voters(&self, state: &mut State, leader: usize) -> Option<()> {
        let Member { ballot, log, role, .. } = state.members[leader];
        require(self.bounds.voters.is_some() && role == Role::Leader)?;
        require(state.history.committed[usize::from(ballot)].is_some())?;
        require(state.members[leader].log.insert(ballot + 1))?;
        state.history.voters[usize::from(ballot + 1)] = state.voters(log).next();
        state.members.iter_mut().for_each(|member| member.counted_by.remove(ballot));
        Some(())
    }

    /// Three of the four are a majority of the five too.
    pub(super) fn is_majority(
        &self,
        state: &State,
        log: Log,
        agrees: impl Fn(&Member) -> bool,
    ) -> bool {
        let all_count = state.voters(log) == Voters::Five || self.has(SealedOutCounts);
        state.count(|member| agrees(member) && (all_count || !member.is_dispensable)) >= MAJORITY
    }

    pub(super) fn is_large_quorum(&self, state: &State, poller: usize, poll: Poll) -> bool {
        let voters = state.voters(poll.best);
        let of_five = state.count(|it| it.answered.contains(poll.id));
        let of_four = state.count(|it| it.answered.contains(poll.id) && !it.is_dispensable);
        // A poller that is sealed out is itself one of the rollbacks tolerated.
        let forgetful = self.bounds.tolerated - u8::from(state.members[poller].is_dispensable);
        let five_agree = of_five >= self.quorum(poll);
        let four_agree = of_four >= SERVERS - MAJORITY + usize::from(forgetful);
        match voters {
            Voters::Five => five_agree,
            Voters::Four => four_agree,
            Voters::Shrinking | Voters::Growing => {
                four_agree && (five_agree || self.has(JointCountsAsFour))
            }
        }
    }
}

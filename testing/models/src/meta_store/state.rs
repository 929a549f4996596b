//! What the five members hold.
//!
//! Members never name each other. They name ballots and polls, and what a candidate or a poller
//! knows about a member is kept with that member. So sorting the members removes all symmetry.

use stateright::Representative;

use super::{Bounds, Voters};
use crate::quorum::SERVERS;
use crate::set::Set;

/// Stands for a term and a member. An even ballot belongs to the first member to use it. The odd
/// one above it is its fence, and belongs to nobody.
pub type Ballot = u8;

const BALLOTS: usize = 8;

pub fn owned_ballots(count: u8) -> impl Iterator<Item = Ballot> {
    (1..=count).map(|index| 2 * index)
}

pub fn fence_above(ballot: Ballot) -> Ballot {
    ballot | 1
}

/// A leader's first entry is named by its ballot. If it changes the voters, that takes the next
/// number.
pub type Entry = u8;

/// A log is the set of its entries, and sets order as Raft's logs do.
pub type Log = Set;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    pub members: [Member; SERVERS],
    pub history: History,
    // The faults still to come.
    pub restarts: u8,
    pub rollbacks: u8,
    pub wipes: u8,
    pub proofs: u8,
    pub may_move: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Member {
    /// The highest ballot that it has promised. On disk.
    pub ballot: Ballot,
    /// On disk.
    pub log: Log,
    pub role: Role,
    pub floor: Log,
    /// The ballots whose candidates hold an outdated stamp of this member.
    pub refuses: Set,
    pub owns: Set,
    /// Rolled back, and not yet caught up with a floor. It cannot tell, but M limits these.
    pub has_forgotten: bool,
    /// The ballots that count its vote or, once won, its acknowledgement. No rollback undoes this.
    pub counted_by: Set,
    /// The polls whose present round it has answered.
    pub answered: Set,
    /// Leaders may seal it out.
    pub is_dispensable: bool,
    /// Its own ballots need no majority of the core.
    pub has_given_up_core: bool,
    /// The ballot and the log that it left on its first machine, and whether that had no core.
    pub left_behind: Option<(Ballot, Log, bool)>,
    /// Its token for the member that moved is no longer the one on the disk left behind.
    pub has_new_token: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Role {
    #[default]
    Follower,
    Candidate,
    Leader,
    Polling(Poll),
    /// Lost its disk. Whatever runs on that machine now is a stranger to this membership.
    Gone,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Poll {
    pub id: u8,
    pub round: Round,
    /// Among those who have answered this round, the poller included. Only a weakening counts them.
    pub suspects: u8,
    /// Those of them whose machines know that they went back, and that have not caught up since.
    pub rolled_back: u8,
    /// The best log among this round's answers. It is kept only where voters change.
    pub best: Log,
    /// One that confirmed had given up the core, and the best log may be that one's.
    pub is_wide: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Round {
    /// `leader_log` is there if the owner of the highest ballot answered as its leader.
    Survey {
        highest: Ballot,
        leader_log: Option<Log>,
    },
    Fence(Ballot),
    /// In place of the other two, for a member with a proof.
    Confirm,
}

/// What has ever happened, by ballot, for the promises alone.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct History {
    pub elected_with: [Option<Log>; BALLOTS],
    pub committed: [Option<Log>; BALLOTS],
    pub ballot_won_twice: bool,
    /// The voters as of each entry. Entry 0 stands for the empty log.
    pub voters: [Voters; BALLOTS],
}

impl State {
    pub fn new(bounds: Bounds) -> Self {
        let Bounds { ballots, restarts, rollbacks, wipes, proofs, moves, voters, .. } = bounds;
        assert!(usize::from(ballots) < BALLOTS / 2, "the model holds no more than 3 ballots");
        let mut state =
            Self { restarts, rollbacks, wipes, proofs, may_move: moves, ..Self::default() };
        let dispensable = voters.map_or(0, |voters| voters.dispensable(bounds.tolerated));
        state.members[..dispensable].iter_mut().for_each(|member| member.is_dispensable = true);
        state.history.voters[0] = voters.unwrap_or_default();
        state
    }

    pub fn count(&self, matches: impl Fn(&Member) -> bool) -> usize {
        self.members.iter().filter(|member| matches(member)).count()
    }

    /// Changes a member's role, and forgets the replies that it gathered in the old one.
    pub fn assume(&mut self, member: usize, role: Role) {
        let Member { ballot, role: old, .. } = self.members[member];
        self.members[member].role = role;
        for other in &mut self.members {
            match old {
                Role::Candidate | Role::Leader => {
                    other.counted_by.remove(ballot);
                    other.refuses.remove(ballot);
                }
                Role::Polling(poll) => other.answered.remove(poll.id),
                Role::Follower | Role::Gone => {}
            }
        }
    }

    /// Raises a member's ballot, which ends any candidacy or leadership of its own.
    pub fn raise(&mut self, member: usize, ballot: Ballot) {
        if ballot > self.members[member].ballot {
            if self.members[member].role.takes_part() {
                self.assume(member, Role::Follower);
            }
            self.members[member].ballot = ballot;
        }
    }

    /// Every present candidate fetched its stamps before it began, so it has this member's old one.
    pub fn renew_stamp(&mut self, member: usize) {
        for candidate in self.members.into_iter().filter(|other| other.role == Role::Candidate) {
            self.members[member].refuses.insert(candidate.ballot);
        }
    }
}

impl Member {
    pub fn is_below_floor(&self) -> bool {
        self.log < self.floor
    }

    pub fn is_caught_up(&self) -> bool {
        self.role.takes_part() && !self.is_below_floor()
    }

    /// A floor that the log has reached says nothing more, so states that differ in it are merged.
    pub fn raise_floor(&mut self, log: Log) {
        self.floor = self.floor.max(log);
        if !self.is_below_floor() {
            self.floor = Log::default();
        }
    }
}

impl Role {
    pub fn takes_part(self) -> bool {
        !matches!(self, Self::Polling(_) | Self::Gone)
    }
}

impl History {
    pub fn commits_survive(&self) -> bool {
        self.committed.iter().enumerate().all(|(ballot, committed)| {
            let mut later = self.elected_with[ballot + 1..].iter().flatten();
            committed.is_none_or(|committed| later.all(|log| log.includes(committed)))
        })
    }
}

impl Representative for State {
    fn representative(&self) -> Self {
        let mut sorted = *self;
        sorted.members.sort_unstable();
        sorted
    }
}

//! The MetaStore's restart rule: Raft on five members whose disks may silently go back in time.
//!
//! A restarted member takes no part until the larger quorum has answered it twice.
//!
//! 1. The *survey* finds the highest ballot. Whoever answers draws a new stamp, and votes only for
//!    candidates who fetched its present stamp before they began. So a vote that the member has
//!    forgotten cannot be topped up to a majority afterwards.
//! 2. The *fence* raises everyone above that ballot, unless its owner answered as leader, and only
//!    then takes their logs. So neither can a forgotten acknowledgement.
//!
//! The best log seen becomes the member's *floor*: it supports no candidate behind it.
//!
//! Two things let it go on with fewer answers. The leader may have [sealed out](membership) the
//! dead. Or the member has a [proof] that its disk is as it left it, which a majority confirms.

mod membership;
mod poll;
mod proof;
mod raft;
mod restart;
mod state;

use stateright::{Model, Property};

use crate::quorum::SERVERS;
use crate::set::Set;
pub use membership::Voters;
use state::{Ballot, Entry, Role, Round, State};

pub const ONE_LEADER: &str = "a ballot has one leader";
pub const COMMITS_SURVIVE: &str = "every later leader has every committed entry";

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Bounds {
    /// Ballots that candidates may use: at most 3.
    #[arg(long, default_value_t = 2)]
    pub ballots: u8,
    /// Restarts that keep the disk.
    #[arg(long, default_value_t = 0)]
    pub restarts: u8,
    /// Restarts on an older copy of the disk.
    #[arg(long, default_value_t = 1)]
    pub rollbacks: u8,
    /// Restarts on an empty disk.
    #[arg(long, default_value_t = 0)]
    pub wipes: u8,
    /// Restarts on the same boot of a machine, and so with a proof.
    #[arg(long, default_value_t = 0)]
    pub proofs: u8,
    /// Let one member run on a second machine, and then go back to the disk that it left on the
    /// first, with a proof. Any other rollback is another member's, while it is away.
    #[arg(long)]
    pub moves: bool,
    /// Let leaders seal a member out and take it back, starting from these voters.
    #[arg(long, value_enum)]
    pub voters: Option<Voters>,
    /// How many members may be recovering from a rollback at once: M.
    #[arg(long, default_value_t = 1)]
    pub tolerated: u8,
    /// Let machines know of their rollbacks, and let more than M happen before any is polled for.
    #[arg(long, requires = "whole_surveys")]
    pub no_reboots: bool,
    /// Let those happen while another is polled for, too.
    #[arg(long, requires = "no_reboots")]
    pub at_any_time: bool,
    /// Let nothing happen between the answers to one survey, which leaves room for more faults.
    #[arg(long)]
    pub whole_surveys: bool,
    /// The same for fences.
    #[arg(long)]
    pub whole_fences: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Weakening {
    /// A restarted member takes part at once.
    NoPoll,
    /// A round needs only a majority.
    MajorityPoll,
    /// Votes need no stamp.
    NoStamp,
    /// A restarted member accepts the stamps that it gave out before.
    StampOutlivesRestart,
    /// The second round raises nobody's ballot but the poller's.
    NoFence,
    /// The fence stops at the highest ballot, even when its owner did not answer as leader.
    FenceSparesSilentLeader,
    /// The logs are taken in the survey, before the fence.
    LogsBeforeFence,
    /// The log of a leader that the fence spares counts only if it answers the fence too.
    SparedLogIgnored,
    /// The poller keeps the ballot on its own disk.
    KeepOwnBallot,
    /// The poller compares candidates with its own log only.
    NoFloor,
    /// The poller may campaign while its own log is behind its floor.
    CampaignBelowFloor,
    /// A round needs an extra answer only for each suspect that answers, as a log's seal does.
    OnlySuspectsCount,
    /// A round allows for M rollbacks, even when more of its answers say that they went back.
    KnownRollbackCounts,
    /// A round is over once all have answered, even if a majority say that they went back.
    ForgetfulMajorityGoesOn,
    /// The core is enough, even if most of it says that it went back.
    ForgetfulCoreGoesOn,
    /// A restarted leader carries on with its ballot.
    LeaderResumes,
    /// A member with an empty disk polls and carries on under its old name.
    EmptyDiskStaysMember,
    /// The machine's memory names the disk, and not how far it had got.
    ProofOfIdentityOnly,
    /// A member that had not yet reached its floor has a proof too.
    ProofBelowFloor,
    /// A proof needs no majority to confirm that the member has not run elsewhere.
    ProofUnconfirmed,
    /// A member whose proof is confirmed keeps the ballot on its own disk.
    ProofKeepsOwnBallot,
    /// A member that polls keeps the tokens on its disk, which may be old ones.
    TokensOutlivePoll,
    /// The acknowledgements and votes of a member that is sealed out still count.
    SealedOutCounts,
    /// A round needs only three answers as soon as the change to four voters has begun.
    JointCountsAsFour,
    /// Four voters become five in one entry, as plain Raft allows and as e51ed8b did.
    GrowsAtOnce,
    /// The core is enough for a round as soon as narrowing has begun.
    NarrowingCountsAsNarrow,
    /// Narrowing ends in one entry.
    WidensAtOnce,
    /// The core is given up though it may only be silent.
    SilentCoreGivenUp,
    /// One of the core gives it up before it has been admitted.
    PollerGivesUpCore,
    /// Whoever gives up the core keeps its tokens for that core's members.
    TokensOutliveCore,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Campaign { member: usize, ballot: Ballot },
    Vote { member: usize, candidate: usize },
    Append { member: usize, leader: usize },
    Restart { member: usize },
    RestartWithProof { member: usize },
    Move { member: usize },
    MoveBack { member: usize },
    ChangeVoters { leader: usize },
    Settle { leader: usize },
    GiveUpCore { member: usize },
    RollBack { member: usize, entry: Entry },
    Wipe { member: usize },
    Answer { member: usize, poller: usize },
    WholeRound { first: Set, last: usize, poller: usize },
}

pub struct MetaStore {
    pub bounds: Bounds,
    pub weakening: Option<Weakening>,
}

impl MetaStore {
    fn has(&self, weakening: Weakening) -> bool {
        self.weakening == Some(weakening)
    }

    fn is_whole(&self, round: Round) -> bool {
        match round {
            Round::Survey { .. } => self.bounds.whole_surveys,
            Round::Fence(_) => self.bounds.whole_fences,
            Round::Confirm => false,
        }
    }

    /// What `other` may do at the request of `member`.
    fn responses(&self, state: &State, member: usize, other: usize, steps: &mut Vec<Step>) {
        match state.members[member].role {
            Role::Candidate => steps.push(Step::Vote { member: other, candidate: member }),
            Role::Leader => steps.push(Step::Append { member: other, leader: member }),
            Role::Polling(poll) if self.is_whole(poll.round) => {
                let firsts = Set::subsets(SERVERS)
                    .filter(|it| !it.contains(member as u8) && !it.contains(other as u8));
                steps.extend(firsts.map(|first| Step::WholeRound {
                    first,
                    last: other,
                    poller: member,
                }));
            }
            Role::Polling(_) => steps.push(Step::Answer { member: other, poller: member }),
            Role::Follower | Role::Gone => {}
        }
    }
}

impl Model for MetaStore {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::new(self.bounds)]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        for member in 0..SERVERS {
            steps.extend([Step::Restart { member }, Step::Wipe { member }]);
            steps.extend([Step::Move { member }, Step::MoveBack { member }]);
            steps
                .extend([Step::RestartWithProof { member }, Step::ChangeVoters { leader: member }]);
            steps.extend([Step::Settle { leader: member }, Step::GiveUpCore { member }]);
            steps.push(Step::RollBack { member, entry: 0 });
            for ballot in state::owned_ballots(self.bounds.ballots) {
                steps.push(Step::Campaign { member, ballot });
                steps.extend([ballot, ballot + 1].map(|entry| Step::RollBack { member, entry }));
            }
            let others = (0..SERVERS).filter(|&other| other != member);
            others.for_each(|other| self.responses(state, member, other, steps));
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = *state;
        match step {
            Step::Campaign { member, ballot } => self.campaign(&mut next, member, ballot),
            Step::Vote { member, candidate } => self.vote(&mut next, member, candidate),
            Step::Append { member, leader } => self.append(&mut next, member, leader),
            Step::Restart { member } => self.restart(&mut next, member),
            Step::RestartWithProof { member } => self.restart_with_proof(&mut next, member),
            Step::Move { member } => self.move_away(&mut next, member),
            Step::MoveBack { member } => self.move_back(&mut next, member),
            Step::ChangeVoters { leader } => self.change_voters(&mut next, leader),
            Step::Settle { leader } => self.settle(&mut next, leader),
            Step::GiveUpCore { member } => self.give_up_core(&mut next, member),
            Step::RollBack { member, entry } => self.roll_back(&mut next, member, entry),
            Step::Wipe { member } => self.wipe(&mut next, member),
            Step::Answer { member, poller } => self.answer(&mut next, member, poller),
            Step::WholeRound { first, last, poller } => {
                self.whole_round(&mut next, first, last, poller)
            }
        }?;
        next.members.iter_mut().for_each(|member| member.has_forgotten &= !member.is_caught_up());
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ONE_LEADER, |_, state: &State| !state.history.ballot_won_twice),
            Property::always(COMMITS_SURVIVE, |_, state: &State| state.history.commits_survive()),
            Property::sometimes("two leaders commit", |model: &Self, state: &State| {
                state.history.committed.iter().flatten().count() >= 2 || model.bounds.ballots < 2
            }),
            Property::sometimes("a member rejoins behind its floor", |_, state: &State| {
                state.count(|member| member.role.takes_part() && member.is_below_floor()) > 0
            }),
        ]
    }
}

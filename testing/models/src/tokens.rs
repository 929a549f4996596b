//! Whether a MetaStore member's proof is ever confirmed though it has taken part elsewhere since.
//!
//! One member, the *mover*, leaves its disk on one machine, runs on another, and comes back. If it
//! was admitted there, its proof must fail: the [restart rule](crate::meta_store) rests on that.
//! Raft is cut down to its memberships here, which leaves room to narrow the quorums and widen them
//! again, more than once, while other members roll back. A mere reboot can only void a token.

use std::ops::RangeInclusive;

use stateright::{Model, Property, Representative};

use self::Weakening::*;
use crate::quorum::{MAJORITY, SERVERS};
use crate::set::Set;
use crate::{require, spend};

pub const TRUE_PROOF: &str = "no proof is confirmed after its member was admitted elsewhere";

const MOVER: usize = 0;
const MEMBERSHIPS_MAX: usize = 8;

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Bounds {
    /// Memberships after the first: at most 7.
    #[arg(long, default_value_t = 4)]
    pub changes: u8,
    /// Restarts of the others on an older copy, one at a time.
    #[arg(long, default_value_t = 1)]
    pub rollbacks: u8,
    /// Let each change reach all at once, which leaves room for more of them.
    #[arg(long)]
    pub whole_changes: bool,
    /// Begin with a settled core that has the mover in it.
    #[arg(long)]
    pub begins_narrow: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Weakening {
    /// The mover does not check, after its fence, that those who answered still have their tokens.
    FenceUnchecked,
    /// A member that restarts keeps its token, whatever the others have.
    TokenAlwaysKept,
    /// It keeps it whichever memberships it has missed.
    KeeperIgnoresMissed,
    /// A majority confirms a proof whichever memberships the mover has missed.
    ProofIgnoresMissed,
    /// A member whose newest membership was never committed does not look at the one before.
    OwnMembershipIsCommitted,
    /// A core counts only if a membership that survived had settled on it.
    OnlySettledCoresCount,
    /// A late request to hold the mover's token is granted, whatever the member holds by then.
    AlignsBlindly,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Change { leader: usize, to: Form, core: Set },
    Append { member: usize },
    Truncate,
    Move,
    MoveBack { confirmers: Set },
    RollBack { member: usize, to: u8, answers: Set },
    AnswerFence { member: usize },
    CheckTokens,
    Align { member: usize },
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Form {
    #[default]
    Wide,
    /// A quorum is a majority of the five and of the core.
    Unsettled,
    /// The same, and the core is a large quorum for its own members.
    Settled,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    members: [Member; SERVERS],
    forms: [Form; MEMBERSHIPS_MAX],
    newest: u8,
    is_newest_committed: bool,
    /// The membership on the disk that the mover left behind.
    left_behind: Option<u8>,
    /// That disk has one more, which was never committed.
    has_lost_membership: bool,
    is_mover_polling: bool,
    has_kept_a_token: bool,
    /// Once it is back and confirmed, this is all that is left of the state.
    confirmed: Option<Confirmed>,
    changes: u8,
    rollbacks: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Confirmed {
    was_admitted_elsewhere: bool,
    has_missed_a_change: bool,
    has_kept_a_token: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Member {
    /// The newest membership in its log.
    known: u8,
    /// The memberships in whose core it is.
    cores: Set,
    /// Its token for the mover is no longer the one on the disk left behind. This is the newest
    /// membership that it had with that one.
    old_token_until: Option<u8>,
    /// The membership in its answer to the mover's fence.
    reported: Option<u8>,
}

impl Member {
    fn has_old_token(&self) -> bool {
        self.old_token_until.is_none()
    }

    fn answer_fence(&mut self) {
        self.old_token_until.get_or_insert(self.known);
        self.reported = Some(self.known);
    }
}

impl State {
    fn all(&self, matches: impl Fn(&Member) -> bool) -> Set {
        let mut set = Set::default();
        (0..SERVERS)
            .filter(|&it| matches(&self.members[it]))
            .for_each(|it| _ = set.insert(it as u8));
        set
    }

    fn form(&self, membership: u8) -> Form {
        self.forms[usize::from(membership)]
    }

    fn core(&self, membership: u8) -> Set {
        self.all(|member| member.cores.contains(membership))
    }

    fn is_quorum(&self, membership: u8, members: Set) -> bool {
        let of_core = members.common(self.core(membership)).count();
        members.count() >= MAJORITY && (self.form(membership) == Form::Wide || of_core >= 2)
    }

    fn is_whole_core(&self, membership: u8, poller: usize, members: Set) -> bool {
        let core = self.core(membership);
        core.contains(poller as u8) && members.includes(core)
    }

    fn is_large_quorum(&self, membership: u8, poller: usize, members: Set) -> bool {
        let is_settled = self.form(membership) == Form::Settled;
        members.count() > MAJORITY
            || (is_settled && self.is_whole_core(membership, poller, members))
    }

    /// Forgets what can no longer matter, so that states which differ only in that count as one.
    fn merge_with_its_like(&mut self) {
        let best = self.members.iter().filter_map(|member| member.reported).max();
        for (index, member) in self.members.iter_mut().enumerate() {
            if self.rollbacks == 0 || index == MOVER {
                member.old_token_until = member.old_token_until.and(Some(0));
            }
            if self.rollbacks == 0 {
                member.reported = member.reported.and(best);
            }
        }
    }

    fn takes_part(&self, member: usize) -> bool {
        member != MOVER || !self.is_mover_polling
    }

    fn best_among(&self, members: Set) -> u8 {
        let answering = self.members.iter().zip(0..).filter(|(_, it)| members.contains(*it));
        answering.map(|(member, _)| member.known).max().unwrap_or(0)
    }
}

impl Representative for State {
    fn representative(&self) -> Self {
        let mut sorted = *self;
        sorted.members[MOVER + 1..].sort_unstable();
        sorted
    }
}

pub struct Tokens {
    pub bounds: Bounds,
    pub weakening: Option<Weakening>,
}

impl Tokens {
    fn has(&self, weakening: Weakening) -> bool {
        self.weakening == Some(weakening)
    }

    fn change(&self, state: &mut State, leader: usize, to: Form, core: Set) -> Option<()> {
        spend(&mut state.changes)?;
        let known = state.members[leader].known;
        require(state.is_newest_committed && known == state.newest && state.takes_part(leader))?;
        let core = match (state.form(known), to) {
            (Form::Wide, Form::Unsettled) => core,
            (Form::Unsettled, Form::Settled) | (Form::Settled, Form::Unsettled) => {
                state.core(known)
            }
            (Form::Unsettled, Form::Wide) => Set::default(),
            _ => return None,
        };
        (state.newest, state.is_newest_committed) = (known + 1, false);
        (state.forms[usize::from(known + 1)], state.members[leader].known) = (to, known + 1);
        let in_core = state.members.iter_mut().zip(0..).filter(|(_, it)| core.contains(*it));
        in_core.for_each(|(member, _)| _ = member.cores.insert(known + 1));
        if self.bounds.whole_changes {
            (0..SERVERS).for_each(|member| _ = self.append(state, member));
        }
        Some(())
    }

    fn append(&self, state: &mut State, member: usize) -> Option<()> {
        require(state.takes_part(member))?;
        state.members[member].known = state.newest;
        let holders = state.all(|it| it.known == state.newest);
        state.is_newest_committed |= state.is_quorum(state.newest, holders);
        Some(())
    }

    /// A new leader takes back what its predecessor did not commit.
    fn truncate(&self, state: &mut State) -> Option<()> {
        let lost = state.newest;
        require(!state.is_newest_committed)?;
        require(state.members.iter().all(|member| member.reported != Some(lost)))?;
        (state.newest, state.is_newest_committed) = (lost - 1, true);
        state.forms[usize::from(lost)] = Form::Wide;
        if state.left_behind == Some(lost) {
            (state.left_behind, state.has_lost_membership) = (Some(lost - 1), true);
        }
        for member in &mut state.members {
            member.known = member.known.min(lost - 1);
            member.old_token_until = member.old_token_until.map(|it| it.min(lost - 1));
            member.cores.remove(lost);
        }
        Some(())
    }

    /// The copy that it takes along may be of any age, so its own answers show no membership.
    fn move_away(&self, state: &mut State) -> Option<()> {
        require(state.left_behind.is_none())?;
        state.left_behind = Some(std::mem::take(&mut state.members[MOVER].known));
        state.members[MOVER].answer_fence();
        state.is_mover_polling = true;
        Some(())
    }

    fn move_back(&self, state: &mut State, mut confirmers: Set) -> Option<()> {
        let own = state.left_behind?;
        require(state.all(Member::has_old_token).includes(confirmers))?;
        let (best, unsure) = (state.best_among(confirmers).max(own), confirmers.others(SERVERS));
        require(confirmers.insert(MOVER as u8) && state.is_quorum(best, confirmers))?;
        let first = own + u8::from(state.has_lost_membership && self.has(OwnMembershipIsCommitted));
        let has_missed = (best > own || state.has_lost_membership) && !self.has(ProofIgnoresMissed);
        require(!has_missed || !self.could_admit(state, first..=best, unsure))?;
        let confirmed = Some(Confirmed {
            was_admitted_elsewhere: !state.is_mover_polling,
            has_missed_a_change: best > own,
            has_kept_a_token: state.has_kept_a_token,
        });
        *state = State { confirmed, ..State::default() };
        Some(())
    }

    /// Whether the mover could have been admitted by the `unsure` alone.
    fn could_admit(&self, state: &State, mut missed: RangeInclusive<u8>, unsure: Set) -> bool {
        missed.any(|membership| {
            state.is_large_quorum(membership, MOVER, unsure)
                || (state.is_whole_core(membership, MOVER, unsure)
                    && !self.has(OnlySettledCoresCount))
        })
    }

    /// Goes back to before the move, and at once polls `answers` besides itself.
    fn roll_back(&self, state: &mut State, member: usize, to: u8, answers: Set) -> Option<()> {
        spend(&mut state.rollbacks)?;
        let Member { known, old_token_until, .. } = state.members[member];
        require(state.left_behind.is_some() && to <= old_token_until.unwrap_or(known))?;
        let (mut polled, mut unsure) = (answers, answers.others(SERVERS));
        let best = state.best_among(answers).max(to);
        require(polled.insert(member as u8) && state.is_large_quorum(best, member, polled))?;
        unsure.insert(MOVER as u8);
        let agree = state.all(Member::has_old_token).includes(answers);
        let has_missed = best > to && !self.has(KeeperIgnoresMissed);
        let keeps = (agree || self.has(TokenAlwaysKept))
            && (!has_missed || !self.could_admit(state, to..=best, unsure));
        let back = &mut state.members[member];
        (back.known, back.old_token_until) =
            (best, (!keeps).then(|| old_token_until.unwrap_or(known)));
        back.reported.take_if(|_| !self.has(FenceUnchecked));
        state.has_kept_a_token |= keeps;
        Some(())
    }

    /// The survey shows nothing of the tokens, so it is left out.
    fn answer_fence(&self, state: &mut State, member: usize) -> Option<()> {
        require(state.is_mover_polling && state.members[member].reported.is_none())?;
        state.members[member].answer_fence();
        Some(())
    }

    /// Only the answers of those that have not rolled back since count towards the large quorum.
    fn check_tokens(&self, state: &mut State) -> Option<()> {
        let best = state.members.iter().filter_map(|member| member.reported).max()?;
        require(state.is_large_quorum(best, MOVER, state.all(|it| it.reported.is_some())))?;
        (state.members[MOVER].known, state.is_mover_polling) = (best, false);
        state.members.iter_mut().for_each(|member| member.reported = None);
        Some(())
    }
}

impl Model for Tokens {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let Bounds { changes, rollbacks, .. } = self.bounds;
        assert!(usize::from(changes) < MEMBERSHIPS_MAX, "the model holds no more than 7 changes");
        let mut state = State { changes, rollbacks, is_newest_committed: true, ..State::default() };
        if self.bounds.begins_narrow {
            state.forms[0] = Form::Settled;
            state.members[..MAJORITY].iter_mut().for_each(|member| _ = member.cores.insert(0));
        }
        vec![state]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        if state.confirmed.is_some() {
            return;
        }
        steps.extend([Step::Truncate, Step::Move, Step::CheckTokens]);
        steps.extend(Set::subsets(SERVERS).map(|confirmers| Step::MoveBack { confirmers }));
        for member in 0..SERVERS {
            let change = |to, core| Step::Change { leader: member, to, core };
            let cores = Set::subsets(SERVERS).filter(|core| core.count() == MAJORITY);
            steps.extend(cores.map(|core| change(Form::Unsettled, core)));
            steps.extend([Form::Settled, Form::Wide].map(|to| change(to, Set::default())));
            steps.push(Step::Append { member });
        }
        for member in MOVER + 1..SERVERS {
            steps.extend([Step::AnswerFence { member }, Step::Align { member }]);
            for to in (0..=state.newest).filter(|_| state.rollbacks > 0) {
                let roll_back = |answers| Step::RollBack { member, to, answers };
                steps.extend(Set::subsets(SERVERS).map(roll_back));
            }
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = *state;
        let state = &mut next;
        match step {
            Step::Change { leader, to, core } => self.change(state, leader, to, core),
            Step::Append { member } => self.append(state, member),
            Step::Truncate => self.truncate(state),
            Step::Move => self.move_away(state),
            Step::MoveBack { confirmers } => self.move_back(state, confirmers),
            Step::RollBack { member, to, answers } => self.roll_back(state, member, to, answers),
            Step::AnswerFence { member } => self.answer_fence(state, member),
            Step::CheckTokens => self.check_tokens(state),
            Step::Align { member } => {
                state.members[member].old_token_until = None;
                require(self.has(AlignsBlindly))
            }
        }?;
        next.merge_with_its_like();
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(TRUE_PROOF, |_, state: &State| {
                state.confirmed.is_none_or(|it| !it.was_admitted_elsewhere)
            }),
            Property::sometimes("a proof outlasts a change", |_, state: &State| {
                state.confirmed.is_some_and(|it| it.has_missed_a_change)
            }),
            Property::sometimes("a proof outlasts a rollback", |model: &Self, state: &State| {
                state.confirmed.is_some_and(|it| it.has_kept_a_token || model.bounds.rollbacks == 0)
            }),
        ]
    }
}

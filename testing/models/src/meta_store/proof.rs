//! A restart on the same boot of a machine, whose memory proves that the disk is as that machine
//! last saw it.
//!
//! The member may have run on another machine since. It had no proof there, so it fenced a large
//! quorum, each of which then drew a new *token* for it. So a proof counts once a majority still
//! has the tokens that the disk holds. A member collects tokens only when it has caught up.
//! The rules for kept tokens and missed memberships take longer runs to break than fit here, so
//! their weakenings are in [`tokens`](crate::tokens).
//!
//! Even an incarnation that fenced nobody may have answered another's fence. So the member also
//! adopts the highest ballot of that majority.

use super::state::{Log, Member, Poll, Role, Round, State};
use super::{MetaStore, Voters, Weakening::*};
use crate::{require, spend};

impl MetaStore {
    /// Its proof is true, so it is given the worst case: a majority confirms it at once.
    pub(super) fn restart_with_proof(&self, state: &mut State, member: usize) -> Option<()> {
        spend(&mut state.proofs)?;
        let before = state.members[member];
        require(before.is_caught_up() || (before.role.takes_part() && self.has(ProofBelowFloor)))?;
        self.start(state, member, before.ballot, before.log)
    }

    pub(super) fn move_away(&self, state: &mut State, member: usize) -> Option<()> {
        let Member { ballot, log, has_given_up_core, .. } = state.members[member];
        require(std::mem::take(&mut state.may_move) && state.members[member].is_caught_up())?;
        state.members[member].left_behind = Some((ballot, log, has_given_up_core));
        self.boot(state, member, ballot, log)
    }

    pub(super) fn move_back(&self, state: &mut State, member: usize) -> Option<()> {
        let (ballot, log, has_given_up_core) = state.members[member].left_behind.take()?;
        state.members[member].has_given_up_core = has_given_up_core;
        self.forget(state, member)?;
        self.start(state, member, ballot, log)?;
        if !self.has(ProofUnconfirmed) {
            self.begin_poll(state, member, Round::Confirm);
        }
        Some(())
    }

    /// A member that would not confirm is as one that never answers. To give up and poll in the
    /// ordinary way is the same as a rollback with no proof.
    pub(super) fn confirm(
        &self,
        state: &mut State,
        member: usize,
        poller: usize,
        mut poll: Poll,
    ) -> Option<()> {
        let witness = state.members[member];
        require(!witness.has_new_token)?;
        poll.is_wide |= witness.has_given_up_core;
        if !self.has(ProofKeepsOwnBallot) {
            state.raise(poller, witness.ballot);
        }
        state.members[poller].role = Role::Polling(poll);
        let confirms = |other: &Member| other.answered.contains(poll.id);
        let is_wide = poll.is_wide || state.members[poller].has_given_up_core;
        if self.is_quorum(state, poll.best, is_wide, confirms)
            && !self.may_have_rejoined_unseen(state, poller, poll)
        {
            state.assume(poller, Role::Follower);
        }
        Some(())
    }

    /// Takes back a voided token. That is safe only if the mover checks its fence, as a whole one
    /// need not.
    pub(super) fn keep_token(&self, state: &mut State, poller: usize, poll: Poll) {
        let disagree = state.count(|it| it.answered.contains(poll.id) && it.has_new_token);
        if self.bounds.whole_fences
            && state.members[poller].left_behind.is_none()
            && disagree == usize::from(state.members[poller].has_new_token)
            && !self.may_have_rejoined_unseen(state, poller, poll)
        {
            state.members[poller].has_new_token = false;
        }
    }

    /// Whether the mover and those that did not answer were a large quorum in a membership that the
    /// poller missed.
    fn may_have_rejoined_unseen(&self, state: &State, poller: usize, poll: Poll) -> bool {
        let own = state.members[poller].log;
        let last_change = |log: Log| (1..8).step_by(2).filter(|&entry| log.contains(entry)).max();
        if last_change(own) == last_change(poll.best) {
            return false;
        }
        let mover = state.members.iter().position(|it| it.left_behind.is_some()).unwrap_or(poller);
        let mut unseen = *state;
        for (index, member) in unseen.members.iter_mut().enumerate() {
            if !member.answered.insert(poll.id) && index != mover && index != poller {
                member.answered.remove(poll.id);
            }
        }
        let voters = &mut unseen.history.voters;
        voters
            .iter_mut()
            .filter(|it| **it == Voters::Narrowing)
            .for_each(|it| *it = Voters::Narrow);
        let since = own.common(poll.best).highest().unwrap_or(0);
        let mut missed = (since..8).flat_map(|entry| [own.up_to(entry), poll.best.up_to(entry)]);
        missed.any(|best| self.is_large_quorum(&unseen, mover, Poll { best, ..poll }))
    }
}

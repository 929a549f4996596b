//! A restart on the same boot of a machine, whose memory proves that the disk is as that machine
//! last saw it.
//!
//! The member may have run on another machine since. It had no proof there, so it fenced a large
//! quorum, each of which then drew a new *token* for it. So a proof counts once a majority still
//! has the tokens that the disk holds. A member collects tokens only when it has caught up.
//!
//! Even an incarnation that fenced nobody may have answered another's fence. So the member also
//! adopts the highest ballot of that majority.

use super::state::{Log, Member, Role, Round, State};
use super::{MetaStore, Weakening::*};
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
        let Member { ballot, log, .. } = state.members[member];
        require(std::mem::take(&mut state.may_move) && state.members[member].is_caught_up())?;
        state.members[member].left_behind = Some((ballot, log));
        self.boot(state, member, ballot, log)
    }

    pub(super) fn move_back(&self, state: &mut State, member: usize) -> Option<()> {
        let (ballot, log) = state.members[member].left_behind.take()?;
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
        id: u8,
    ) -> Option<()> {
        let (witness, own) = (state.members[member], state.members[poller].log);
        require(!witness.has_new_token)?;
        let last_change = |log: Log| (1..8).step_by(2).filter(|&entry| log.contains(entry)).max();
        let has_news = witness.log > own && last_change(witness.log) != last_change(own);
        require(!has_news)?;
        if !self.has(ProofKeepsOwnBallot) {
            state.raise(poller, witness.ballot);
        }
        if self.is_majority(state, own, |other| other.answered.contains(id)) {
            state.assume(poller, Role::Follower);
        }
        Some(())
    }
}

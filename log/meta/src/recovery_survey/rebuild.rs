//! An operator's way on, when the members that the store awaits will never return.
//!
//! Every member that answers, empty or not, is given the same snapshot in place of all that it
//! had. They are a majority, so the old store can commit nothing more. The snapshot's term, index
//! and versions leap past any that the lost disks reached, so a member that does return finds
//! itself merely behind, and catches up like any other.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use stratum_host::WallTime;
use stratum_log::Versioned;
use stratum_types::{NodeId, wire};
use xxhash_rust::xxh3::xxh3_64;

use super::{RecoverySurvey, SurvivingState, list};
use crate::AdminError;
use crate::member::{ReplaceState, ReplaceWithStaged, StagePiece};
use crate::raft::{Ballot, LogId, MemberId, Membership, SnapshotMeta, Vote, fence};
use crate::storage::{Contents, Snapshot};

/// More elections, entries or writes than the lost members can have had without the others.
pub(super) const LEAP: u64 = 1_000_000_000;
/// A store up to this size goes in one message, which the first release takes too.
const WHOLE_BYTES_MAX: usize = 63 << 20;
const PIECE_BYTES_MAX: usize = 8 << 20;
const REPLACE_STATE_TIME_MAX: Duration = Duration::from_secs(30);

impl RecoverySurvey {
    /// Starts the store again with `values`, which are the [registers](Self::registers) that were
    /// found, amended as the caller sees fit. Whatever only the lost disks held is gone.
    ///
    /// Only `now` orders this among rebuildings that no running node has heard of.
    pub async fn rebuild(
        &self,
        values: BTreeMap<String, Versioned>,
        now: WallTime,
    ) -> Result<(), AdminError> {
        let refuse = |why: String| Err(AdminError::NotRebuilt(why));
        if let Some((one, other)) = self.strangers() {
            return refuse(format!(
                "{one} and {other} have the data folders of different clusters; stop the one that \
                 does not belong"
            ));
        }
        let Some(best) = self.best().filter(|_| self.outage().is_some()) else {
            return refuse("it has a leader, or no node that answers holds any of it".into());
        };
        let present: Vec<_> = self.members().filter_map(|node| self.member_on(node)).collect();
        if present.is_empty() || self.absent().count() * 2 >= self.needed().len() {
            let absent = list(self.absent());
            return refuse(format!("most members must run; start more of {absent}, if only empty"));
        }
        let snapshot = self.snapshot(best, values, now);
        let last = snapshot.meta.last_log_id;
        let vote = last.map(|last| Vote::new(last.leader_id.term, last.leader_id.node_id));
        let states = present.into_iter().map(|me| {
            let (snapshot, blank) = (Some(snapshot.clone()), Contents::blank(best.founding, me));
            Contents { vote, snapshot, purged: last, ..blank }
        });
        if snapshot.registers.len() <= WHOLE_BYTES_MAX {
            let replace = |it: Contents| {
                self.peers.call(it.me.node, &ReplaceState(it), REPLACE_STATE_TIME_MAX)
            };
            try_join_all(states.map(replace)).await?;
        } else {
            // No member changes until all have their pieces.
            let staged = try_join_all(states.map(|it| self.stage(it))).await?;
            let replace = |(node, digest)| {
                self.peers.call(node, &ReplaceWithStaged(digest), REPLACE_STATE_TIME_MAX)
            };
            if try_join_all(staged.into_iter().map(replace)).await?.contains(&false) {
                return refuse("a member has lost what it was sent; give the command again".into());
            }
        }
        self.peers.host().mark("meta.rebuilt");
        Ok(())
    }

    /// Returns the member's node, and the digest of what that was sent.
    async fn stage(&self, contents: Contents) -> Result<(NodeId, u64), AdminError> {
        let (node, whole): (_, Bytes) = (contents.me.node, wire::encode(&contents));
        for offset in (0..whole.len()).step_by(PIECE_BYTES_MAX) {
            let bytes = whole.slice(offset..whole.len().min(offset + PIECE_BYTES_MAX));
            self.peers.call(node, &StagePiece { offset, bytes }, REPLACE_STATE_TIME_MAX).await?;
        }
        Ok((node, xxh3_64(&whole)))
    }

    fn snapshot(
        &self,
        best: &SurvivingState,
        mut values: BTreeMap<String, Versioned>,
        now: WallTime,
    ) -> Snapshot {
        let LogId { leader_id, index } = best.last_log;
        // These disks may have missed an earlier rebuilding. If a running node has heard of that, its
        // term or its versions show how far it leapt. Those versions need not leap as far again.
        let top =
            |all: &BTreeMap<_, Versioned>| all.values().map(|it| it.version.0).fold(0, u64::max);
        let own = best.values();
        let missed = top(&values).saturating_sub(top(&own));
        for (key, Versioned { version, .. }) in &mut values {
            let least = own.get(key).map_or(0, |it| it.version.0);
            version.0 = version.0.saturating_sub(missed).max(least);
        }
        let missed = missed.max(self.term.saturating_sub(leader_id.term));
        // If none has, only the clock can lead past it. No store takes an entry each microsecond.
        let leap = (missed + LEAP).max((now.0 * 1000).saturating_sub(index));
        let mut registers = best.registers.clone();
        registers.rebuild(values, leap);
        let voter_on = |node: NodeId| {
            let former = || best.voters.iter().copied().find(|id| id.node == node);
            self.member_on(node).or_else(former).unwrap_or(MemberId::new(node, 0))
        };
        let roster = registers.roster.iter();
        let voters: BTreeMap<_, _> =
            roster.map(|(&node, at)| (voter_on(node), at.clone())).collect();

        let ballot = fence(Ballot { term: leader_id.term + leap, ..leader_id });
        let last_log_id = Some(LogId::new(ballot, index + leap));
        let last_membership = Membership::new(last_log_id, voters.into());
        let meta = SnapshotMeta { last_log_id, last_membership };
        Snapshot { meta, registers: wire::encode(&registers) }
    }
}

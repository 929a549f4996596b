//! An operator's way on, when the members that the store awaits will never return.
//!
//! Every member that answers, empty or not, is given the same snapshot in place of all that it
//! had. They are a majority, so the old store can commit nothing more. The snapshot's term, index
//! and versions leap past any that the lost disks reached, so a member that does return finds
//! itself merely behind, and catches up like any other.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::try_join_all;
use stratum_log::Versioned;
use stratum_types::{NodeId, wire};

use super::{RecoverySurvey, SurvivingState, list};
use crate::AdminError;
use crate::member::ReplaceState;
use crate::raft::{Ballot, LogId, MemberId, Membership, SnapshotMeta, Vote, fence};
use crate::storage::{Contents, Snapshot};

/// More elections, entries or writes than the lost members can have had without the others.
pub(super) const LEAP: u64 = 1_000_000_000;
/// It goes in one message.
const STATE_BYTES_MAX: usize = 63 << 20;
const REPLACE_STATE_TIME_MAX: Duration = Duration::from_secs(30);

impl RecoverySurvey {
    /// Starts the store again with `values`, which are the [registers](Self::registers) that were
    /// found, amended as the caller sees fit. Whatever only the lost disks held is gone.
    pub async fn rebuild(&self, values: BTreeMap<String, Versioned>) -> Result<(), AdminError> {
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
        let snapshot = self.snapshot(best, values);
        if snapshot.registers.len() > STATE_BYTES_MAX {
            let size = snapshot.registers.len() >> 20;
            return refuse(format!(
                "it has {size} MiB, and at most {} can be handed out; bring back the disks that it \
                 awaits, or restore a backup",
                STATE_BYTES_MAX >> 20
            ));
        }
        let last = snapshot.meta.last_log_id;
        let vote = last.map(|last| Vote::new(last.leader_id.term, last.leader_id.node_id));
        let replace_state = async |me: MemberId| {
            let (snapshot, blank) = (Some(snapshot.clone()), Contents::blank(best.founding, me));
            let contents = Contents { vote, snapshot, purged: last, ..blank };
            self.peers.call(me.node, &ReplaceState(contents), REPLACE_STATE_TIME_MAX).await
        };
        try_join_all(present.into_iter().map(replace_state)).await?;
        self.peers.host().mark("meta.rebuilt");
        Ok(())
    }

    fn snapshot(&self, best: &SurvivingState, values: BTreeMap<String, Versioned>) -> Snapshot {
        let mut registers = best.registers.clone();
        registers.rebuild(values, LEAP);
        let voter_on = |node: NodeId| {
            let former = || best.voters.iter().copied().find(|id| id.node == node);
            self.member_on(node).or_else(former).unwrap_or(MemberId::new(node, 0))
        };
        let roster = registers.roster.iter();
        let voters: BTreeMap<_, _> =
            roster.map(|(&node, at)| (voter_on(node), at.clone())).collect();

        let LogId { leader_id, index } = best.last_log;
        let ballot = fence(Ballot { term: leader_id.term + LEAP, ..leader_id });
        let last_log_id = Some(LogId::new(ballot, index + LEAP));
        let last_membership = Membership::new(last_log_id, voters.into());
        let meta = SnapshotMeta { last_log_id, last_membership };
        Snapshot { meta, registers: wire::encode(&registers) }
    }
}

//! A lone voter has no witness to what it forgot, and every store begins as one. So it looks for
//! the larger store that it may have [grown](crate::growth) into.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use openraft::EntryPayload;
use stratum_net::Request;
use stratum_types::NodeId;

use super::gate::Admission;
use super::large_quorum::{Answers, Awaited, ROUND_TIME_MAX, best_membership, large_quorum};
use super::report::{Probe, Report};
use super::{Enquire, Member, Occupancy};
use crate::MEMBERS_MAX;
use crate::protocol::{Ask, Operation};
use crate::raft::Entry;
use crate::reach::Reach;
use crate::registers::{Command, Roster};

/// How often the nodes that have called on a lone voter are asked, besides when one appears.
const CALLERS_CHECK: Duration = Duration::from_secs(1);

impl Member {
    /// Asks the seeds, the members file's nodes and its callers too. It must hear from a large quorum
    /// of the roster that it was gathering or, if that is only itself, of its first seeds.
    pub(super) async fn look_for_a_larger_store<R>(
        &self,
        request: &R,
        answers: &mut Answers,
    ) -> Result<(), Awaited>
    where
        R: Request<Reply = Report> + Clone,
    {
        let (roster, ours) = (self.newest_roster(), self.storage.read(|it| it.founding));
        roster.iter().for_each(|(&node, address)| self.peers().suggest_address(node, address));
        let (mut expected, seeds) =
            (Awaited::from_iter(roster.into_keys()), &self.node.settings.seeds);
        let is_gathering = expected.len() > 1;
        if !is_gathering {
            expected.extend(seeds.iter().take(MEMBERS_MAX));
        }
        let mut nodes = BTreeSet::from_iter(self.growth().nodes());
        nodes.extend(expected.iter().chain(seeds));
        if !is_gathering {
            nodes.extend(self.peers().recent_callers());
            nodes.extend(self.node.directory.view().nodes());
        }
        let enquiries = nodes.into_iter().map(|node| async move {
            let occupancy = self.peers().call_unless_down(node, Enquire, ROUND_TIME_MAX).await;
            if !is_gathering && matches!(occupancy, Ok(Occupancy::Empty(_))) {
                self.hear_view_of(node).await;
            }
            (node, occupancy)
        });
        let (mut absent, mut members) = (expected.clone(), BTreeSet::new());
        for (node, occupancy) in join_all(enquiries).await {
            match occupancy {
                Ok(Occupancy::Taken(founding, id)) if founding == ours => members.insert(id),
                Ok(_) => absent.remove(&node),
                Err(_) => continue,
            };
        }
        self.ask(members, request, answers).await?;
        absent.retain(|node| answers.values().flatten().all(|report| report.id.node != *node));
        let best = best_membership(answers.values().flatten())?;
        let is_enough = expected.len() - absent.len() >= large_quorum(expected.len(), 1)
            || self.node.settings.rollbacks_tolerated == 0
            || best.voter_ids().count() > 1;
        if is_enough && !self.growth().has_outgrown(best) { Ok(()) } else { Err(absent) }
    }

    /// The last roster in this member's log, applied or not.
    fn newest_roster(&self) -> Roster {
        let roster_in = |entry: &Entry| match &entry.payload {
            EntryPayload::Normal(Command::Found { roster, .. } | Command::SetRoster(roster)) => {
                Some(roster.clone())
            }
            _ => None,
        };
        let logged = self.storage.read(|it| it.entries.values().rev().find_map(roster_in));
        logged.unwrap_or_else(|| self.node.feed.read(|registers| registers.roster.clone()))
    }

    /// A node that is no member may still know who the members are.
    async fn hear_view_of(&self, node: NodeId) {
        let ask = Ask { operation: Operation::IsSettled, relay: false };
        if let Ok(reply) = self.peers().call_unless_down(node, ask, ROUND_TIME_MAX).await {
            self.node.directory.learn(reply.view);
        }
    }

    pub(super) fn is_only_voter(&self) -> bool {
        self.server().membership_config.voter_ids().eq([self.id])
    }

    /// Whether this member acts on its own word. No other leader's entries fit its log then.
    pub(super) fn has_gone_on_alone(&self) -> bool {
        // If another leader has shrunk the store to this member, that one still has entries to send.
        let author = self.server().membership_config.log_id().map(|id| id.leader_id.node_id.node);
        self.is_only_voter()
            && author == Some(self.id.node)
            && self.gate.admission() == Admission::Full
    }

    /// Returns if this member has gone on alone, and then hears that the store had grown. The
    /// cluster keeps calling on a node that it misses, so it asks whoever calls.
    pub(super) async fn until_forked(&self) {
        let mut health = self.peers().health_changes();
        while self.gate.admission() != Admission::Full || self.is_only_voter() {
            if self.has_gone_on_alone() {
                let membership = self.server().membership_config;
                let mut callers = self.peers().recent_callers();
                callers.retain(|&node| membership.nodes().all(|(id, _)| id.node != node));
                join_all(callers.into_iter().map(|node| self.ask_of_growth(node))).await;
                let membership = self.server().membership_config;
                if self.has_gone_on_alone() && self.growth().has_outgrown(&membership) {
                    return self.growth().note_fork().await;
                }
            }
            let _ = self.host().timeout(CALLERS_CHECK, health.changed()).await;
        }
        std::future::pending().await
    }

    async fn ask_of_growth(&self, node: NodeId) {
        match self.peers().call_unless_down(node, Enquire, ROUND_TIME_MAX).await {
            Ok(Occupancy::Taken(_, id)) => {
                let report = self.call(id, Probe, ROUND_TIME_MAX).await;
                report.inspect(|report| self.growth().note(&report.membership));
            }
            Ok(Occupancy::Empty(_)) => self.hear_view_of(node).await,
            Err(_) => {}
        }
    }
}

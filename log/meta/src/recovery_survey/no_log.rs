//! Every member is empty, and only the registers that other nodes have heard or saved are left. The
//! store is then rebuilt as if the members had a log with no register in it.

use std::collections::BTreeMap;

use stratum_types::NodeId;

use super::{RecoverySurvey, SurvivingState};
use crate::raft::{Ballot, LogId, MemberId, Members, Membership};
use crate::refounding::Nodes;
use crate::registers::Registers;
use crate::storage::Founding;

impl RecoverySurvey {
    /// Whether the [members](Self::members) are only those that this node last heard of, or its seeds.
    /// The store may then be at work on any nodes that did not answer.
    pub fn has_no_log(&self) -> bool {
        self.has_no_log
    }

    /// For the nodes that the registers show to have left the cluster.
    pub fn presume_members_without(&mut self, retired: &[NodeId]) {
        let mut members = self.presumed_members.clone();
        members.retain(|it| !retired.contains(it));
        self.has_no_log = self.has_no_log || self.presume_empty_log(&members).is_some();
    }

    /// `None` if a node has a log, one of `members` is silent, or nothing is left of the registers.
    pub(super) fn presume_empty_log(&mut self, members: &Nodes) -> Option<()> {
        if self.survey.best().is_some() || !members.iter().all(|&it| self.has_answered(it)) {
            return None;
        }
        let mut registers = Registers::default();
        registers.is_open = true;
        for &node in members {
            registers.roster.insert(node, self.peers.address(node)?);
        }
        let nodes = registers.roster.iter().map(|(&node, at)| (MemberId::new(node, 0), at.clone()));
        let nodes = BTreeMap::from_iter(nodes);
        let voters = Vec::from_iter(nodes.keys().copied());
        let last_log = LogId::new(Ballot { term: 0, node_id: *voters.first()? }, 0);
        let members = Members::new(vec![voters.iter().copied().collect()], nodes).ok()?;

        let mut answers = self.replies.values_mut().flatten();
        let witness = answers.find(|it| it.heard.values().any(|it| !it.value.is_empty()))?;
        let founding = Founding { random: witness.cluster?.0, request: 0 };
        witness.surviving_state = Some(SurvivingState {
            founding,
            last_log,
            voters,
            registers,
            is_rolled_back: true,
            history: self.survey.history.clone(),
        });
        self.survey.presume(founding, last_log, Membership::new(Some(last_log), members));
        Some(())
    }
}

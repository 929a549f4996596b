//! When a seal has heard enough, given that any minority of the disks may be empty or old.
//!
//! A server is *sure* if it is known to have forgotten nothing of the segment. It is *lost* if its
//! disk is known to be another, or to have gone back. The rest are suspects, or silent.

use std::collections::BTreeSet;

use stratum_log::Awaited;
use stratum_types::NodeId;

use super::membership::{Membership, Standing, Witness};

/// The members that are not sure. A server that is no member took no appends, so it is sure.
#[derive(Default)]
struct Unsure {
    silent: BTreeSet<NodeId>,
    suspects: usize,
    lost: BTreeSet<NodeId>,
    /// How many of the lost went back.
    rolled_back: usize,
}

impl Membership {
    /// Whether seals from these servers stop the segment, and show all that it committed. Each
    /// commit is on a majority, so they do in any of these cases:
    ///
    /// - The unsure are no majority.
    /// - All have answered, and the lost leave room for one suspect to have forgotten. A log that
    ///   resumes `without` some servers counts those as lost, and leaves no room.
    /// - The sequencer has answered, since it knows what it committed, and so has one of each majority.
    /// - All went back. An operator has put the whole cluster back, and it goes on from there.
    pub fn is_settled_by<'a>(
        &self,
        sealed: impl Iterator<Item = (NodeId, &'a Witness)> + Clone,
        without: Option<&BTreeSet<NodeId>>,
    ) -> bool {
        self.is_settled_beside(&BTreeSet::new(), sealed, without)
    }

    /// The same, if the `damaged` servers are sealed too, and have said that they cannot read their
    /// records. They count as lost, just as if they had answered from empty disks.
    pub fn is_settled_beside<'a>(
        &self,
        damaged: &BTreeSet<NodeId>,
        sealed: impl Iterator<Item = (NodeId, &'a Witness)> + Clone,
        without: Option<&BTreeSet<NodeId>>,
    ) -> bool {
        let sealed = sealed.filter(|(node, _)| !damaged.contains(node));
        let is_vouched = sealed.clone().any(|(node, it)| self.is_sequencer(node, it.incarnation));
        let Unsure { mut silent, suspects, mut lost, rolled_back } = self.unsure(sealed);
        lost.extend(damaged.iter().filter(|node| silent.remove(node)));
        let minority = self.servers.len() - self.majority();
        let missing = silent.len() + lost.len();
        let all_are_counted = match without {
            None => silent.is_empty() && (lost.is_empty() || lost.len() < minority),
            Some(without) => silent.is_subset(without) && missing <= minority,
        };
        missing + suspects < self.majority()
            || all_are_counted
            || (is_vouched && missing - rolled_back < self.majority())
            || rolled_back == self.servers.len()
    }

    /// Whether these servers can settle the segment, and are the majority that must store its end.
    pub fn can_seal<'a>(
        &self,
        present: impl Iterator<Item = (NodeId, &'a Witness)> + Clone,
        without: Option<&BTreeSet<NodeId>>,
    ) -> bool {
        present.clone().count() >= self.majority() && self.is_settled_by(present, without)
    }

    /// Whom a seal waits for, given that these servers are too few.
    pub fn awaited<'a>(
        &self,
        present: impl Iterator<Item = (NodeId, &'a Witness)> + Clone,
    ) -> Awaited {
        let silent = self.nodes().filter(|&node| present.clone().all(|it| it.0 != node)).collect();
        let can_resume = self.can_seal(present.clone(), Some(&silent));
        Awaited { silent, lost: self.unsure(present).lost, can_resume }
    }

    /// Whether the servers that are not `silent` could still settle it after they all rebooted.
    pub fn can_do_without(&self, silent: impl Fn(NodeId) -> bool) -> bool {
        self.members().count() < self.majority() || !self.members().any(|(node, _)| silent(node))
    }

    fn unsure<'a>(&self, present: impl Iterator<Item = (NodeId, &'a Witness)>) -> Unsure {
        let silent = self.members().map(|(node, _)| node).collect();
        let mut unsure = Unsure { silent, ..Unsure::default() };
        for (node, witness) in present.filter(|(node, _)| unsure.silent.remove(node)) {
            let standing = self.standing_in_a_seal(node, witness);
            match standing {
                Standing::Trusted | Standing::Intact => {}
                Standing::Suspect => unsure.suspects += 1,
                Standing::RolledBack | Standing::Stranger => _ = unsure.lost.insert(node),
            }
            unsure.rolled_back += usize::from(standing == Standing::RolledBack);
        }
        unsure
    }
}

#[cfg(test)]
mod tests;

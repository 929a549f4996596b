//! Keeps a group from depending on one zone, which it does if that zone's loss leaves it no majority.
//!
//! To spread a group again takes a copy, and the next zone may go down before that has arrived. So a
//! group would rather be a member short while that member's zone is awaited.

use stratum_types::NodeId;

use super::{Layout, without};

impl Layout {
    pub fn depends_on_a_zone(&self, group: &[NodeId]) -> bool {
        self.crowding(group).of_zones() > 0
    }

    /// The members that `must_go` and should stay for now: their successors would crowd a zone, and
    /// need not once the awaited nodes are back. A member that is down for good never stays.
    pub fn members_to_keep(
        &self,
        group: &[NodeId],
        must_go: &impl Fn(NodeId) -> bool,
        fits: &impl Fn(NodeId) -> bool,
    ) -> Vec<NodeId> {
        let is_successor = |node| self.is_open(node) && !must_go(node) && fits(node);
        let may_serve = |node| {
            (group.contains(&node) && !must_go(node))
                || is_successor(node)
                || (self.is_awaited(node) && fits(node))
        };
        let mut going = Vec::from_iter(group.iter().copied().filter(|&node| must_go(node)));
        if going.is_empty() || !self.can_outlive_any_zone(group.len(), may_serve) {
            return Vec::new();
        }
        let may_stay = |node| !self.presence(node).is_down || self.is_awaited(node);
        going.sort_by_key(|&node| may_stay(node));
        let mut mended = group.to_vec();
        going.retain(|&member| {
            let other = self.fill(without(&mended, &[member]), group.len(), is_successor);
            if other.len() < group.len() {
                return false;
            }
            let crowds = self.crowding(&other).of_zones() > self.crowding(&mended).of_zones();
            let stays = crowds && may_stay(member);
            if !stays {
                mended = other;
            }
            stays
        });
        going
    }

    /// The group with one member changed, if it depends on a zone and open nodes can end that.
    pub fn spread_over_zones(
        &self,
        group: &[NodeId],
        fits: &impl Fn(NodeId) -> bool,
    ) -> Option<Vec<NodeId>> {
        self.step_out_of_zone(group, |node| self.is_open(node) && fits(node))
    }

    /// For a new group, which has nothing to copy. It takes as few awaited nodes as will do.
    pub(super) fn spread_onto_awaited(&self, mut group: Vec<NodeId>) -> Vec<NodeId> {
        while let Some(other) = self.step_out_of_zone(&group, |node| self.is_awaited(node))
            && self.has_majority_up(&other)
        {
            group = other;
        }
        group
    }

    fn step_out_of_zone(
        &self,
        group: &[NodeId],
        eligible: impl Fn(NodeId) -> bool,
    ) -> Option<Vec<NodeId>> {
        let is_avoidable = self.depends_on_a_zone(group)
            && self.can_outlive_any_zone(group.len(), |it| group.contains(&it) || eligible(it));
        is_avoidable.then(|| self.spread_group(group, eligible))?
    }
}

//! Where one shard should be. Each answer keeps as much as it can of where the shard is.

use stratum_types::NodeId;

use super::{COPIES, Layout, Placement, union, without};

impl Layout {
    /// A new shard. It takes nodes that are down or leaving only if it would be short without, or
    /// would depend on one zone.
    pub fn place(&self, is_drained: impl Fn(NodeId) -> bool) -> Placement {
        let servers = self.fill(Vec::new(), COPIES, |node| self.is_open(node));
        let servers = self.spread_onto_awaited(servers);
        let servers = self.fill(servers, COPIES, |node| !is_drained(node));
        Placement { replicas: servers.clone(), servers }
    }

    /// `now`, with others in place of the nodes that `must_go`, and grown to its full size.
    /// `replicas` is how many it should have, if not one on each log server.
    pub fn mend(
        &self,
        now: &Placement,
        replicas: Option<usize>,
        must_go: &impl Fn(NodeId) -> bool,
    ) -> Placement {
        self.with_replicas(self.mend_group(&now.servers, must_go), now, replicas, must_go)
    }

    /// It never shrinks: a member that nobody can replace stays, since it may yet come back.
    pub fn mend_group(&self, group: &[NodeId], must_go: &impl Fn(NodeId) -> bool) -> Vec<NodeId> {
        let kept = Vec::from_iter(group.iter().copied().filter(|&node| !must_go(node)));
        let size = group.len().max(COPIES);
        let mended = self.fill(kept, size, |node| self.is_open(node) && !must_go(node));
        let is_up = |node| group.contains(&node) && !self.presence(node).is_down;
        let mended = self.fill(mended, group.len(), is_up);
        self.fill(mended, group.len(), |node| group.contains(&node))
    }

    /// The group with an `eligible` node in place of one member, if that leaves it less crowded. Of
    /// members that would do as well, one that is down goes, or else the first.
    pub fn spread_group(
        &self,
        group: &[NodeId],
        eligible: impl Fn(NodeId) -> bool,
    ) -> Option<Vec<NodeId>> {
        let swap = |&member: &NodeId| {
            let rest = without(group, &[member]);
            (member, self.fill(rest, group.len(), |node| node == member || eligible(node)))
        };
        let cost = |(member, swapped): &(_, Vec<_>)| {
            (self.crowding(swapped), !self.presence(*member).is_down)
        };
        let (_, best) = group.iter().map(swap).min_by_key(cost)?;
        (self.crowding(&best) < self.crowding(group)).then_some(best)
    }

    /// The group with common nodes in place of `members`, unless that would crowd it more.
    pub fn vacate(
        &self,
        group: &[NodeId],
        members: &[NodeId],
        eligible: impl Fn(NodeId) -> bool,
    ) -> Option<Vec<NodeId>> {
        let is_common = |node| self.is_open(node) && !self.is_dedicated(node) && eligible(node);
        let swap = |group: Vec<NodeId>, &member: &NodeId| {
            let other = self.fill(without(&group, &[member]), group.len(), is_common);
            let is_as_good =
                other.len() == group.len() && self.crowding(&other) <= self.crowding(&group);
            if is_as_good { other } else { group }
        };
        Some(members.iter().fold(group.to_vec(), swap)).filter(|other| other != group)
    }

    /// Gives `servers` their replicas, of which as many as can be are those of `now`.
    pub fn with_replicas(
        &self,
        servers: Vec<NodeId>,
        now: &Placement,
        wanted: Option<usize>,
        must_go: &impl Fn(NodeId) -> bool,
    ) -> Placement {
        let wanted = wanted.unwrap_or(servers.len());
        let stays = |node| now.replicas.contains(&node) && !must_go(node);
        let replicas = if wanted == servers.len() {
            servers.clone()
        } else if wanted < servers.len() {
            let serves = |node| servers.contains(&node);
            let kept = self.fill(Vec::new(), wanted, |node| serves(node) && stays(node));
            let may_take = |node| serves(node) && self.is_open(node);
            let filled = self.fill(kept, wanted, |node| may_take(node) && !must_go(node));
            let filled = self.fill(filled, wanted, may_take);
            let filled = self.fill(filled, wanted, |it| serves(it) && now.replicas.contains(&it));
            self.fill(filled, wanted, serves)
        } else {
            let mut extras = without(&without(&now.replicas, &now.servers), &servers);
            extras.retain(|&node| stays(node));
            extras.sort_by_key(|&node| self.presence(node).is_down);
            extras.truncate(wanted - servers.len());
            self.fill(union(&servers, &extras), wanted, |it| self.is_open(it) && !must_go(it))
        };
        Placement { servers, replicas }
    }
}

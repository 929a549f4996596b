//! The nodes as placement sees them, and the one rule by which it picks among them.

use std::collections::BTreeMap;

use stratum_stack::{Headroom, Priority};
use stratum_types::NodeId;

use super::{Location, Placement, majority};

/// How many others a node should share logs with. Each costs a heartbeat, and each further group
/// is one more way for three deaths to stop a shard. Only failure domains come before this.
pub(super) const PEERS_MAX: usize = 16;

/// What a shard costs each node that it is on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Weight(pub u64);

impl Weight {
    /// Of a shard that does nothing.
    pub const IDLE: Self = Self(1000);

    /// Whether neither is over one and a half times the other.
    pub fn is_near(self, other: Self) -> bool {
        self.0.abs_diff(other.0) <= self.min(other).0 / 2
    }

    /// Whether to move this between two burdens, neither of which counts it. The other must be lighter
    /// by over half of it, and by over an eighth. So every move makes the cluster more even, and load
    /// must change much to undo one.
    pub fn is_worth_moving(self, from: Self, to: Self) -> bool {
        to.0 + (self.0 / 2).max(from.0 / 8) < from.0
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Presence {
    pub is_down: bool,
    /// It is being drained, or has been given up for dead.
    pub is_leaving: bool,
}

/// How far a group's zones, and then its racks, are from each holding a minority. Less is better.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Crowding([usize; 2]);

impl Crowding {
    /// It is zero if the group outlives the loss of any one zone.
    pub fn of_zones(self) -> usize {
        self.0[0]
    }
}

#[derive(Clone, Default)]
pub(crate) struct Layout {
    nodes: BTreeMap<NodeId, Spot>,
}

#[derive(Clone, Default)]
struct Spot {
    /// Numbers for its zone and its rack.
    domains: [usize; 2],
    presence: Presence,
    /// It is down, and is expected back.
    is_awaited: bool,
    /// It keeps what it has, and is given nothing more.
    is_closed: bool,
    /// How many groups should have it to themselves. It is given more only if no other node will do.
    owners: usize,
    burden: Weight,
    shards: usize,
    /// Of its disk, if that is known.
    headroom: Option<Headroom>,
    /// How many logs it shares with each.
    peers: BTreeMap<NodeId, usize>,
}

impl Layout {
    pub fn new<'a>(nodes: impl IntoIterator<Item = (NodeId, &'a Location, Presence)>) -> Self {
        let mut numbers = BTreeMap::new();
        let mut number = |domain: (&'a str, Option<&'a str>)| {
            let next = numbers.len();
            *numbers.entry(domain).or_insert(next)
        };
        let spots = nodes.into_iter().map(|(node, Location { zone, rack }, presence)| {
            let domains = [number((zone, None)), number((zone, Some(rack)))];
            let is_awaited = presence.is_down && !presence.is_leaving;
            (node, Spot { domains, presence, is_awaited, ..Spot::default() })
        });
        Self { nodes: spots.collect() }
    }

    pub fn size(&self) -> usize {
        self.nodes.len()
    }

    pub fn nodes(&self) -> impl Iterator<Item = NodeId> {
        self.nodes.keys().copied()
    }

    /// A node that is not on the map counts as down.
    pub fn presence(&self, node: NodeId) -> Presence {
        let stranger = Presence { is_down: true, is_leaving: false };
        self.nodes.get(&node).map_or(stranger, |spot| spot.presence)
    }

    /// Whether a node may be given work.
    pub fn is_open(&self, node: NodeId) -> bool {
        self.nodes.get(&node).is_some_and(|it| it.presence == Presence::default() && !it.is_closed)
    }

    /// Whether a node is down, and is expected to be open again.
    pub fn is_awaited(&self, node: NodeId) -> bool {
        self.nodes.get(&node).is_some_and(|it| it.is_awaited && !it.is_closed)
    }

    /// Unless told so, it awaits the nodes that are down and not leaving.
    pub fn await_only(&mut self, is_awaited: impl Fn(NodeId) -> bool) {
        self.nodes.iter_mut().for_each(|(&node, spot)| spot.is_awaited = is_awaited(node));
    }

    pub fn close(&mut self, node: NodeId) {
        self.nodes.entry(node).and_modify(|it| it.is_closed = true);
    }

    /// Keeps other shards off a group's nodes.
    pub fn dedicate(&mut self, group: &[NodeId]) {
        group.iter().for_each(|&node| _ = self.nodes.entry(node).and_modify(|it| it.owners += 1));
    }

    pub fn is_dedicated(&self, node: NodeId) -> bool {
        self.nodes.get(&node).is_some_and(|it| it.owners > 0)
    }

    /// Whether several groups should each have it to themselves.
    pub fn is_contested(&self, node: NodeId) -> bool {
        self.nodes.get(&node).is_some_and(|it| it.owners > 1)
    }

    /// The open nodes that any shard may have.
    pub fn common_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.nodes().filter(|&node| self.is_open(node) && !self.is_dedicated(node))
    }

    pub fn has_majority_up(&self, group: &[NodeId]) -> bool {
        group.iter().filter(|&&node| !self.presence(node).is_down).count() >= majority(group.len())
    }

    pub fn burden(&self, node: NodeId) -> Weight {
        self.nodes.get(&node).map_or(Weight(0), |spot| spot.burden)
    }

    pub fn shard_count(&self, node: NodeId) -> usize {
        self.nodes.get(&node).map_or(0, |spot| spot.shards)
    }

    /// A number that the nodes of one rack share.
    pub fn rack(&self, node: NodeId) -> Option<usize> {
        self.nodes.get(&node).map(|spot| spot.domains[1])
    }

    pub fn set_headrooms(&mut self, headroom_of: impl Fn(NodeId) -> Option<Headroom>) {
        self.nodes.iter_mut().for_each(|(&node, spot)| spot.headroom = headroom_of(node));
    }

    /// Whether a node's disk can take so much more.
    pub fn fits(&self, node: NodeId, bytes: u64, priority: Priority) -> bool {
        self.headroom(node).is_none_or(|it| it.fits(bytes, priority))
    }

    pub fn headroom(&self, node: NodeId) -> Option<Headroom> {
        self.nodes.get(&node)?.headroom
    }

    pub fn take_headroom(&mut self, node: NodeId, bytes: u64) {
        self.nodes.entry(node).and_modify(|it| it.headroom = it.headroom.map(|it| it.less(bytes)));
    }

    #[cfg(test)]
    pub fn peer_count(&self, node: NodeId) -> usize {
        self.nodes[&node].peers.len()
    }

    pub fn add(&mut self, placement: &Placement, weight: Weight) {
        self.for_each_spot(placement, |spot, peers| {
            spot.burden.0 += weight.0;
            spot.shards += 1;
            peers.iter().for_each(|&peer| *spot.peers.entry(peer).or_default() += 1);
        });
    }

    /// Undoes an [`add`](Self::add).
    pub fn remove(&mut self, placement: &Placement, weight: Weight) {
        self.for_each_spot(placement, |spot, peers| {
            spot.burden.0 -= weight.0;
            spot.shards -= 1;
            peers.iter().for_each(|peer| _ = spot.peers.get_mut(peer).map(|logs| *logs -= 1));
            spot.peers.retain(|_, logs| *logs > 0);
        });
    }

    fn for_each_spot(&mut self, placement: &Placement, act: impl Fn(&mut Spot, &[NodeId])) {
        for node in placement.nodes() {
            let is_server = placement.servers.contains(&node);
            let peers = placement.servers.iter().filter(|&&peer| is_server && peer != node);
            if let Some(spot) = self.nodes.get_mut(&node) {
                act(spot, &Vec::from_iter(peers.copied()));
            }
        }
    }

    /// Adds `eligible` nodes to a group until it has `size`, or there are none left.
    ///
    /// Each is the node that crowds the domains least, then is not dedicated, then keeps peers within
    /// bounds, then has the least to do, then has the fewest strangers in the group. So groups repeat,
    /// as copysets. Among equals it is of the lightest zone, so that none is left over at the end.
    pub fn fill(
        &self,
        mut group: Vec<NodeId>,
        size: usize,
        eligible: impl Fn(NodeId) -> bool,
    ) -> Vec<NodeId> {
        let mean_burdens = self.mean_burdens_of_zones();
        while group.len() < size {
            let members = self.spots(&group);
            let cost = |(&node, spot): (&NodeId, &Spot)| {
                let neighbours = spot.neighbours(&members);
                let crowding =
                    neighbours.map(|before| excess(before + 1, size) - excess(before, size));
                let (strangers, overflow) = spot.strangers(&members);
                let zone = (neighbours[0], mean_burdens.get(&spot.domains[0]));
                (crowding, spot.owners, overflow, spot.burden, strangers, zone, neighbours, node)
            };
            let candidates =
                self.nodes.iter().filter(|&(node, _)| eligible(*node) && !group.contains(node));
            let Some((.., best)) = candidates.map(cost).min() else { break };
            group.push(best);
        }
        group.sort();
        group
    }

    /// Of the nodes that any shard may have.
    fn mean_burdens_of_zones(&self) -> BTreeMap<usize, u64> {
        let mut sums = BTreeMap::<_, (u64, u64)>::new();
        for spot in self.nodes.values().filter(|spot| spot.owners == 0) {
            let (burden, nodes) = sums.entry(spot.domains[0]).or_default();
            (*burden, *nodes) = (*burden + spot.burden.0, *nodes + 1);
        }
        sums.into_iter().map(|(zone, (burden, nodes))| (zone, burden / nodes)).collect()
    }

    pub fn crowding(&self, group: &[NodeId]) -> Crowding {
        let members = self.spots(group);
        let mut crowding = [0; 2];
        for (place, (_, spot)) in members.iter().enumerate() {
            for (sum, before) in crowding.iter_mut().zip(spot.neighbours(&members[..place])) {
                *sum += excess(before + 1, group.len()) - excess(before, group.len());
            }
        }
        Crowding(crowding)
    }

    /// The least that a group of this size must be crowded, if there are enough nodes for one.
    pub fn least_crowding(&self, size: usize) -> Option<Crowding> {
        let best = self.fill(Vec::new(), size, |node| self.is_open(node));
        (best.len() == size).then(|| self.crowding(&best))
    }

    /// Whether some group of so many `eligible` nodes would outlive the loss of any one zone.
    pub fn can_outlive_any_zone(&self, size: usize, eligible: impl Fn(NodeId) -> bool) -> bool {
        let (mut by_zone, mut members) = (BTreeMap::<_, usize>::new(), 0);
        self.nodes.iter().filter(|&(&node, _)| eligible(node)).any(|(_, spot)| {
            let held = by_zone.entry(spot.domains[0]).or_default();
            *held += 1;
            members += usize::from(excess(*held, size) == 0);
            members >= size
        })
    }

    /// Whether `node` can join `group` and leave everyone's peers within bounds.
    pub(super) fn has_room(&self, group: &[NodeId], node: NodeId) -> bool {
        self.nodes.get(&node).is_some_and(|spot| spot.strangers(&self.spots(group)).1 == 0)
    }

    fn spots(&self, group: &[NodeId]) -> Vec<(NodeId, &Spot)> {
        group.iter().filter_map(|&node| Some((node, self.nodes.get(&node)?))).collect()
    }
}

impl Spot {
    /// How many of `members` share its zone, and how many its rack.
    fn neighbours(&self, members: &[(NodeId, &Spot)]) -> [usize; 2] {
        [0, 1].map(|at| members.iter().filter(|(_, it)| it.domains[at] == self.domains[at]).count())
    }

    /// How many of `members` are not its peers yet, and by how much they would break the bound.
    fn strangers(&self, members: &[(NodeId, &Spot)]) -> (usize, usize) {
        let strangers = members.iter().filter(|(node, _)| !self.peers.contains_key(node));
        let full = strangers.clone().filter(|(_, it)| it.peers.len() >= PEERS_MAX).count();
        let count = strangers.count();
        (count, full + count.saturating_sub(PEERS_MAX.saturating_sub(self.peers.len())))
    }
}

/// The cost of one domain's holding `held` of a group: nothing if the group outlives its loss. It
/// is convex, which is why picking one node at a time finds the best group.
fn excess(held: usize, size: usize) -> usize {
    held.saturating_sub(size - majority(size)).pow(2)
}

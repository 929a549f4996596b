//! Evens out what nodes lead, and keeps leaders in the preferred zone.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use stratum_types::{LogId, NodeId};

use super::{Layout, Weight};

/// How many shards each node and each rack leads.
#[derive(Default)]
pub(crate) struct LeadCounts {
    nodes: BTreeMap<NodeId, usize>,
    racks: BTreeMap<Option<usize>, usize>,
}

impl LeadCounts {
    pub fn add(&mut self, layout: &Layout, leader: NodeId) {
        *self.nodes.entry(leader).or_default() += 1;
        *self.racks.entry(layout.rack(leader)).or_default() += 1;
    }

    /// The node's count, and its rack's.
    pub fn at(&self, layout: &Layout, node: NodeId) -> [usize; 2] {
        [self.nodes.get(&node), self.racks.get(&layout.rack(node))]
            .map(|it| it.copied().unwrap_or(0))
    }
}

/// Who leads one shard, and who could.
#[derive(Clone, Debug)]
pub(crate) struct Lead {
    pub shard: LogId,
    pub leader: NodeId,
    pub weight: Weight,
    /// Empty if it must stay as it is for now.
    pub candidates: Vec<NodeId>,
}

/// The handover that gains most, if any is worth a seal. None leaves the preferred nodes, and one onto
/// them is always worth it.
pub(crate) fn next_handover(
    leads: &[Lead],
    is_preferred: impl Fn(NodeId) -> bool,
) -> Option<(LogId, NodeId)> {
    let mut burdens = BTreeMap::<_, u64>::new();
    leads.iter().for_each(|lead| *burdens.entry(lead.leader).or_default() += lead.weight.0);
    let burden = |node| burdens.get(&node).copied().unwrap_or(0);
    let handovers = leads.iter().filter_map(|&Lead { shard, leader, weight, ref candidates }| {
        let others = candidates.iter().copied().filter(|&node| node != leader);
        let successor = others.min_by_key(|&node| (!is_preferred(node), burden(node)))?;
        let (from, to) = (burden(leader) - weight.0, burden(successor));
        let zone = is_preferred(successor).cmp(&is_preferred(leader));
        let is_due =
            zone.is_gt() || zone.is_eq() && weight.is_worth_moving(Weight(from), Weight(to));
        // Half of what it takes off the sum of the burdens' squares.
        let gain = weight.0 * from.saturating_sub(to);
        is_due.then_some((Reverse((zone, gain)), shard, successor))
    });
    handovers.min().map(|(_, shard, successor)| (shard, successor))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::placement::tests::{ids, layout, place_many, wobble};

    /// Returns how many handovers it took.
    fn settle(leads: &mut [Lead], is_preferred: fn(NodeId) -> bool) -> usize {
        let hand_over = || {
            let (shard, successor) = next_handover(leads, is_preferred)?;
            leads[shard.0 as usize].leader = successor;
            Some(())
        };
        std::iter::from_fn(hand_over).take(10_000).count()
    }

    /// On 400 nodes in three zones. Each is led by its lowest node.
    fn uneven(shards: usize) -> Vec<Lead> {
        let placed = place_many(&mut layout(400, |n| (n % 3, 0), |_| Default::default()), shards);
        let leads = (0..).zip(placed).map(|(id, it)| Lead {
            shard: LogId(id),
            leader: it.servers[0],
            weight: Weight(3000),
            candidates: it.servers,
        });
        leads.collect()
    }

    fn most_led(leads: &[Lead]) -> usize {
        let led = |lead: &Lead| leads.iter().filter(|it| it.leader == lead.leader).count();
        leads.iter().map(led).max().unwrap()
    }

    #[test]
    fn leaders_are_evened_out_once_and_stay_while_loads_wobble() {
        let mut leads = uneven(800);
        assert!(most_led(&leads) >= 10);
        assert!(settle(&mut leads, |_| false) <= leads.len());
        assert!(most_led(&leads) <= 3);
        let mut later = 0;
        for round in 0..200 {
            leads.iter_mut().for_each(|it| it.weight = Weight(wobble(3000, it.shard, round)));
            later += settle(&mut leads, |_| false);
        }
        assert_eq!(later, 0);
    }

    #[test]
    fn leaders_go_to_the_preferred_zone_and_are_even_within_it() {
        let (mut leads, is_preferred) = (uneven(400), |node: NodeId| node.0 % 3 == 2);
        assert!(settle(&mut leads, is_preferred) <= leads.len());
        assert!(leads.iter().all(|lead| is_preferred(lead.leader)));
        assert!(most_led(&leads) <= 6, "twice the mean");
    }

    #[test]
    fn a_lone_shard_keeps_its_leader_and_a_busy_one_gets_a_node_to_itself() {
        let lead = |id, weight| Lead {
            shard: LogId(id),
            leader: NodeId(3),
            weight: Weight(weight),
            candidates: ids(1..=5),
        };
        assert_eq!(next_handover(&[lead(0, 20_000)], |_| false), None);
        let mut leads =
            Vec::from_iter((0..9).map(|id| lead(id, if id == 4 { 20_000 } else { 1000 })));
        settle(&mut leads, |_| false);
        assert_eq!(leads.iter().filter(|it| it.leader == leads[4].leader).count(), 1);
        assert_eq!(most_led(&leads), 2);
    }
}

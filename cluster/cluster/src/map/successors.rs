//! Who is to lead each shard of a large cluster if its leader is lost.
//!
//! Shards that fail over together cannot ask each other. But every node has the map, and works out
//! the same plan from it. Routes name a successor second, so a client is there when it takes over.
//! It is only a hint: a failover passes over a node that is unfit.

use std::collections::BTreeMap;

use stratum_types::{LogId, NodeId};

use super::Map;
use crate::placement::Location;

/// How many shards each node and each rack leads.
#[derive(Clone, Default)]
struct Counts<'a> {
    nodes: BTreeMap<NodeId, usize>,
    racks: BTreeMap<&'a Location, usize>,
}

impl<'a> Counts<'a> {
    fn add(&mut self, (node, rack): (NodeId, &'a Location)) {
        *self.nodes.entry(node).or_default() += 1;
        *self.racks.entry(rack).or_default() += 1;
    }

    fn at(&self, (node, rack): (NodeId, &Location)) -> [usize; 2] {
        [self.nodes.get(&node), self.racks.get(rack)].map(|it| it.copied().unwrap_or(0))
    }
}

impl Map {
    pub fn successor(&self, shard: LogId) -> Option<NodeId> {
        self.successors.get_or_init(|| self.plan_successors()).get(&shard).copied()
    }

    /// Each is as far from its leader as can be, and would lead least if the leader's whole zone were lost.
    fn plan_successors(&self) -> BTreeMap<LogId, NodeId> {
        if !self.is_large() {
            return BTreeMap::new();
        }
        let located = |node: NodeId| Some((node, &self.nodes.get(&node)?.location));
        let leader_of = |shard| self.sequencer(shard).and_then(located);
        let mut now = Counts::default();
        self.shards.keys().filter_map(|&shard| leader_of(shard)).for_each(|it| now.add(it));
        let mut without_zone = BTreeMap::new();
        let planned = self.shards.iter().filter_map(|(&shard, record)| {
            let ((leader, lost), servers) =
                (leader_of(shard)?, &self.chains[&shard].live().config.servers);
            let counts = without_zone.entry(&lost.zone).or_insert_with(|| now.clone());
            let in_turn = servers.iter().cycle().skip(shard.0 as usize % servers.len().max(1));
            let others = in_turn.take(servers.len()).copied().filter(|node| {
                *node != leader && record.replicas.contains(node) && !self.roll.is_leaving(*node)
            });
            let successor = others
                .filter_map(located)
                .min_by_key(|&it| (it.1.zone == lost.zone, it.1 == lost, counts.at(it)))?;
            counts.add(successor);
            Some((shard, successor.0))
        });
        planned.collect()
    }
}

#[cfg(test)]
mod tests {
    use stratum_log::{Chain, Salt, Version, Versioned};
    use stratum_loglets::native;
    use stratum_stack::Format;

    use super::*;
    use crate::map::{Key, NodeRecord, Purpose, ShardRecord};

    /// Each group of five racks, in three zones, has three shards. The racks at `leaders` lead them.
    fn map(groups: u32, leaders: [usize; 3]) -> Map {
        let mut map = Map { format: Format::NEWEST, ..Map::default() };
        for shard in 0..3 * groups {
            let servers = Vec::from_iter((1..=5).map(|it| NodeId(5 * shard + it)));
            for (place, (&node, zone)) in servers.iter().zip(["a", "a", "b", "b", "c"]).enumerate()
            {
                let location =
                    Location { zone: zone.into(), rack: format!("{}-{place}", shard / 3) };
                let (peer_address, frontends, labels) = Default::default();
                map.nodes.insert(node, NodeRecord { peer_address, frontends, location, labels });
            }
            let loglet = native::founding(servers.clone(), servers[leaders[shard as usize % 3]]);
            map.shards.insert(LogId(shard), ShardRecord::new(Purpose::Databases(shard), servers));
            map.chains.insert(LogId(shard), Chain::new(loglet, Salt::NONE));
        }
        map
    }

    fn fail_over(map: &mut Map, shard: LogId) {
        let servers = map.chains[&shard].live().config.servers.clone();
        let loglet = native::founding(servers, map.successor(shard).unwrap());
        let value = Chain::new(loglet, Salt::NONE).encode();
        map.absorb(&Key::Chain(shard).to_string(), &Versioned { version: Version(1), value });
    }

    #[test]
    fn the_leaders_of_a_lost_zone_go_to_racks_that_lead_nothing_in_whichever_order_they_fail_over()
    {
        for (leaders, is_reversed) in [([0, 1, 2], false), ([0, 1, 2], true), ([4, 0, 1], true)] {
            let mut map = map(10, leaders);
            let rack_of =
                |map: &Map, shard| map.nodes[&map.sequencer(shard).unwrap()].location.clone();
            let shards = Vec::from_iter(map.shards.keys().copied());
            let mut lost = shards.clone();
            lost.retain(|&shard| rack_of(&map, shard).zone == "a");
            if is_reversed {
                lost.reverse();
            }
            let planned = Vec::from_iter(lost.iter().map(|&shard| map.successor(shard)));
            lost.iter().for_each(|&shard| fail_over(&mut map, shard));
            assert!(lost.iter().map(|&shard| map.sequencer(shard)).eq(planned));
            let racks = Vec::from_iter(shards.iter().map(|&shard| rack_of(&map, shard)));
            assert!(racks.iter().all(|it| it.zone != "a"));
            assert_eq!(std::collections::BTreeSet::from_iter(&racks).len(), shards.len());
            assert!(shards.iter().all(|&it| map.successor(it) != map.sequencer(it)));
        }
    }

    #[test]
    fn a_small_cluster_plans_no_successors() {
        assert_eq!(map(3, [0, 1, 2]).successor(LogId(0)), None);
    }
}

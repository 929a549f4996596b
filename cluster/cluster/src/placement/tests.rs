use std::collections::{BTreeMap, BTreeSet};

use super::layout::PEERS_MAX;
use super::*;

pub fn ids(numbers: impl IntoIterator<Item = u32>) -> Vec<NodeId> {
    numbers.into_iter().map(NodeId).collect()
}

pub fn on(numbers: impl IntoIterator<Item = u32>) -> Placement {
    let servers = ids(numbers);
    Placement { replicas: servers.clone(), servers }
}

/// Nodes from n1 on, each in the zone and the rack that `place` gives its number.
pub fn layout(
    nodes: u32,
    place: impl Fn(u32) -> (u32, u32),
    presence: impl Fn(u32) -> Presence,
) -> Layout {
    let locate =
        |(zone, rack): (u32, u32)| Location { zone: format!("{zone}"), rack: format!("{rack}") };
    let locations = Vec::from_iter((1..=nodes).map(place).map(locate));
    Layout::new((1..).zip(&locations).map(|(n, location)| (NodeId(n), location, presence(n))))
}

fn plain(nodes: u32) -> Layout {
    layout(nodes, |_| (0, 0), |_| Presence::default())
}

pub fn place_many(layout: &mut Layout, shards: usize) -> Vec<Placement> {
    let place = |_| {
        let placement = layout.place(|_| false);
        layout.add(&placement, Weight::IDLE);
        placement
    };
    (0..shards).map(place).collect()
}

/// Within a tenth of `value`, and different for each shard and round.
pub fn wobble(value: u64, shard: stratum_types::LogId, round: u32) -> u64 {
    let draw = (shard.0 * 7919 + round).wrapping_mul(2_654_435_761) >> 13;
    value * (90 + u64::from(draw % 21)) / 100
}

pub fn most_in_one(group: &[NodeId], domain: impl Fn(u32) -> u32) -> usize {
    let mut counts = BTreeMap::<_, usize>::new();
    group.iter().for_each(|node| *counts.entry(domain(node.0)).or_default() += 1);
    counts.into_values().max().unwrap()
}

#[test]
fn shards_take_nodes_in_turn_and_groups_repeat() {
    assert_eq!(place_many(&mut plain(1), 1), [on([1])]);
    assert_eq!(place_many(&mut plain(9), 2), [on(1..=5), on([1, 6, 7, 8, 9])]);
    let groups = place_many(&mut plain(100), 200).into_iter().map(|it| it.servers);
    assert_eq!(BTreeSet::from_iter(groups).len(), 20);
}

#[test]
fn no_zone_or_rack_holds_a_majority_where_that_can_be_avoided() {
    // One zone is a single node, and must still be in every group.
    let zone = |n| [0, 1].get(n as usize / 10).copied().unwrap_or(2);
    for placed in place_many(&mut layout(20, |n| (zone(n), 0), |_| Presence::default()), 30) {
        assert_eq!(most_in_one(&placed.servers, zone), 2);
    }
    // Two zones cannot avoid it, but their racks can.
    for placed in place_many(&mut layout(40, |n| (n % 2, n % 4), |_| Presence::default()), 30) {
        assert_eq!(most_in_one(&placed.servers, |n| n % 2), 3);
        assert_eq!(most_in_one(&placed.servers, |n| n % 4), 2);
    }
}

#[test]
fn picking_one_node_at_a_time_finds_the_least_crowded_group() {
    for seed in 0..300u32 {
        let draw = |n: u32| (seed * 31 + n).wrapping_mul(2_654_435_761) >> 13;
        let layout = layout(9, |n| (draw(n) % 3, draw(n * n + 9) % 2), |_| Presence::default());
        let groups = (0..512u32).filter(|bits| bits.count_ones() == 5);
        let groups = groups.map(|bits| ids((1..=9).filter(|n| bits >> (n - 1) & 1 == 1)));
        assert_eq!(layout.least_crowding(5), groups.map(|group| layout.crowding(&group)).min());
    }
}

#[test]
fn nodes_get_even_shares_and_few_peers() {
    for nodes in [23, 103, 400] {
        let mut layout = layout(nodes, |n| (n % 3, n / 20), |_| Presence::default());
        place_many(&mut layout, nodes as usize * 2);
        for node in layout.nodes() {
            let replicas = layout.burden(node).0 / Weight::IDLE.0;
            assert!((7..=13).contains(&replicas), "{node} of {nodes} has {replicas} replicas");
            assert!(layout.peer_count(node) <= PEERS_MAX + 4, "{}", layout.peer_count(node));
        }
    }
}

#[test]
fn mending_replaces_only_those_who_must_go_and_never_shrinks_a_group() {
    let goes = |node: NodeId| node.0 <= 2;
    assert_eq!(plain(9).mend(&on(1..=5), None, &goes), on(3..=7));
    assert_eq!(plain(6).mend(&on(1..=5), None, &goes), on([1, 3, 4, 5, 6]));
    assert_eq!(plain(5).mend(&on(1..=5), None, &goes), on(1..=5));
    assert_eq!(plain(7).mend(&on([3]), None, &|_| false).servers.len(), 5);
}

#[test]
fn replicas_may_be_more_or_fewer_than_log_servers() {
    let (layout, nobody) = (plain(20), &|_| false);
    let wide = layout.mend(&on(1..=5), Some(9), nobody);
    assert_eq!(wide, Placement { servers: ids(1..=5), replicas: ids(1..=9) });
    assert_eq!(layout.mend(&wide, Some(9), nobody), wide);
    assert_eq!(layout.mend(&wide, Some(9), &|it| it.0 == 7).newcomers(&wide), ids([10]));

    let narrow = layout.mend(&wide, Some(3), nobody);
    assert_eq!(narrow, Placement { servers: ids(1..=5), replicas: ids(1..=3) });
    let mended = layout.mend(&narrow, Some(3), &|it| it.0 == 2);
    assert_eq!(mended, Placement { servers: ids([1, 3, 4, 5, 6]), replicas: ids([1, 3, 4]) });
}

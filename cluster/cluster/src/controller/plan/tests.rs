use stratum_stack::Headroom;

use super::*;
use crate::placement::Presence;
use crate::placement::tests::{ids, layout, most_in_one, on, place_many};

const LOST: Presence = Presence { is_down: true, is_leaving: true };

fn plain(nodes: u32) -> Layout {
    layout(nodes, |_| (0, 0), |_| Presence::default())
}

fn losing(nodes: u32, is_lost: impl Fn(u32) -> bool) -> Layout {
    layout(nodes, |n| (n % 3, 0), |n| if is_lost(n) { LOST } else { Presence::default() })
}

pub fn shards(placements: impl IntoIterator<Item = Placement>) -> Vec<Shard> {
    let shard = |(id, placement)| Shard {
        id: LogId(id),
        placement,
        moving: None,
        replicas_wanted: None,
        bulk: Bulk::default(),
        last_split: None,
        has_datasets: true,
        is_pinned: false,
        is_sweeping: false,
        is_unmeasured: false,
        is_splitting: false,
        disk_bytes: 100,
        is_anchored: false,
        is_rested: true,
        is_busy: false,
        has_strayed: false,
        is_down: false,
        broken: Vec::new(),
        barred: BTreeSet::new(),
    };
    (0..).zip(placements).map(shard).collect()
}

fn plan(layout: &Layout, shards: &[Shard], failed: &[u32]) -> Vec<Step> {
    let mut planner = Planner::new(layout.clone(), shards);
    planner.redirect(&failed.iter().copied().map(NodeId).collect());
    planner.mend();
    planner.improve();
    planner.finish()
}

/// Plans and finishes moves until there are none, and returns each round's.
fn settle(layout: &Layout, shards: &mut [Shard]) -> Vec<Vec<Step>> {
    let mut rounds = Vec::new();
    while let steps @ [_, ..] = &plan(layout, shards, &[])[..] {
        steps.iter().for_each(|step| shards[step.shard.0 as usize].placement = step.to.clone());
        rounds.push(steps.to_vec());
        assert!(rounds.len() < 1000, "it never settles");
    }
    rounds
}

fn replicas(shards: &[Shard], node: u32) -> usize {
    shards.iter().filter(|shard| shard.placement.contains(NodeId(node))).count()
}

#[test]
fn a_new_cluster_needs_no_move() {
    for (nodes, count) in [(1, 1), (3, 4), (5, 16), (7, 1), (9, 2), (9, 8), (10, 3), (400, 81)] {
        let placed = shards(place_many(&mut plain(nodes), count));
        assert_eq!(plan(&plain(nodes), &placed, &[]), [], "{nodes} nodes, {count} shards");
    }
}

#[test]
fn load_alone_moves_few_shards_at_once_and_none_that_has_just_moved() {
    let mut shards = shards(place_many(&mut plain(400), 160));
    shards.iter_mut().step_by(2).for_each(|shard| shard.bulk.load = 100_000);
    assert_eq!(plan(&plain(400), &shards, &[]).len(), 4);
    shards.iter_mut().for_each(|shard| shard.is_rested = false);
    assert_eq!(plan(&plain(400), &shards, &[]), []);
    assert!(plan(&plain(800), &shards, &[]).len() >= 40, "new nodes get work at once");
}

#[test]
fn a_load_that_has_just_changed_neither_drives_shards_away_nor_draws_them() {
    let mut shards = shards([on(1..=5), on(1..=5), on(6..=10)]);
    shards[0].bulk.load = 100_000;
    assert_eq!(plan(&plain(10), &shards, &[]).len(), 1);
    for changed in [0, 2] {
        let mut shards = shards.clone();
        shards[changed].is_rested = false;
        assert_eq!(plan(&plain(10), &shards, &[]), []);
    }
}

#[test]
fn a_tenth_of_a_thousand_nodes_are_replaced_at_a_bounded_pace() {
    let mut shards = shards(place_many(&mut losing(1000, |_| false), 400));
    let is_lost = |n: u32| (n.wrapping_mul(2_654_435_761) >> 7).is_multiple_of(10);
    let layout = losing(1000, is_lost);
    let works =
        Vec::from_iter(shards.iter().map(|it| layout.has_majority_up(&it.placement.servers)));
    let rounds = settle(&layout, &mut shards);
    assert!(rounds.iter().all(|steps| steps.len() <= 100));
    for (shard, works) in shards.iter().zip(works) {
        let servers = &shard.placement.servers;
        assert_eq!(servers.iter().all(|node| !is_lost(node.0)), works, "{shard:?}");
        assert_eq!((servers.len(), most_in_one(servers, |n| n % 3)), (5, 2));
    }
}

#[test]
fn the_shard_with_the_fewest_copies_goes_first_and_no_node_is_swamped() {
    let shards = shards([on(2..=6), on(2..=6), on(2..=6), on(1..=5)]);
    let steps = plan(&losing(100, |n| n <= 2), &shards, &[]);
    assert_eq!(Vec::from_iter(steps.iter().map(|step| step.shard.0)), [3, 0]);
}

#[test]
fn shards_that_are_down_hold_up_no_other_repair() {
    let (layout, mut shards) = (losing(6, |n| n == 1), shards(vec![on(1..=5); 4]));
    let moved =
        |shards: &[Shard]| Vec::from_iter(plan(&layout, shards, &[]).iter().map(|it| it.shard.0));
    shards[..3].iter_mut().for_each(|shard| shard.is_down = true);
    assert_eq!(moved(&shards), [3, 0]);
    let moving = Move { id: 0, from: on(1..=5), to: on(2..=6), reason: Reason::Repair };
    shards[..2].iter_mut().for_each(|shard| shard.moving = Some(moving.clone()));
    assert_eq!(moved(&shards), [3]);
}

#[test]
fn a_node_that_is_only_down_sets_nothing_off() {
    let layout = layout(9, |_| (0, 0), |n| Presence { is_down: n == 1, is_leaving: false });
    assert_eq!(plan(&layout, &shards(vec![on(1..=5); 4]), &[]), []);
}

#[test]
fn a_grown_cluster_gets_five_copies_and_even_shares() {
    let mut shards = shards(vec![on([1]); 12]);
    settle(&plain(5), &mut shards);
    assert!(shards.iter().all(|shard| shard.placement == on(1..=5)));
    let moves = settle(&plain(15), &mut shards).concat();
    assert!((1..=15).all(|node| replicas(&shards, node) == 4));
    // Eight moves of five replicas at most, so each new node takes four replicas and none moves
    // twice.
    assert_eq!(moves.len(), 8, "a shard takes all of its new replicas in one move");
    assert_eq!(meta_members(&plain(7), &ids([1]), &[].into(), false), Some(ids(1..=5)));
}

#[test]
fn busy_shards_part_and_anchored_ones_stay() {
    let mut shards = shards([on(1..=5), on(1..=5), on(6..=10), on(6..=10)]);
    (shards[0].bulk.load, shards[1].bulk.load) = (160_000, 160_000);
    shards[0].is_anchored = true;
    settle(&plain(10), &mut shards);
    assert_eq!([&shards[0].placement, &shards[1].placement], [&on(1..=5), &on(6..=10)]);
}

#[test]
fn a_new_zone_is_put_to_use() {
    let zone = |n: u32| (n - 1) / 5;
    let layout = layout(15, |n| (zone(n), 0), |_| Presence::default());
    let mut shards = shards([on(1..=5), on(3..=7)]);
    settle(&layout, &mut shards);
    assert!(shards.iter().all(|shard| most_in_one(&shard.placement.servers, zone) == 2));
    let members = meta_members(&layout, &ids(1..=5), &[].into(), true).unwrap();
    assert_eq!(most_in_one(&members, zone), 4);
}

#[test]
fn a_repair_finds_another_newcomer_and_an_operators_move_is_undone() {
    let layout =
        layout(7, |_| (0, 0), |n| Presence { is_down: n == 1 || n == 6, is_leaving: n == 1 });
    for (reason, to) in [(Reason::Repair, on([2, 3, 4, 5, 7])), (Reason::Operator, on(1..=5))] {
        let mut shards = shards([on(1..=5)]);
        shards[0].moving = Some(Move { id: 0, from: on(1..=5), to: on(2..=6), reason });
        assert_eq!(plan(&layout, &shards, &[]), []);
        assert_eq!(plan(&layout, &shards, &[6])[0].to, to);
    }
}

#[test]
fn a_move_does_not_wait_for_members_that_were_lost_on_the_way() {
    let mut shards = shards([on(1..=5)]);
    let to = on([1, 2, 3, 4, 6]);
    shards[0].moving = Some(Move { id: 0, from: on(1..=5), to, reason: Reason::Balance });
    let Step { to, reason, .. } = plan(&losing(9, |n| n <= 2), &shards, &[]).remove(0);
    assert!(to.servers.len() == 5 && to.servers.iter().all(|node| node.0 > 2), "{to:?}");
    assert_eq!(reason, Reason::Repair);
}

#[test]
fn a_shard_goes_only_where_its_disk_has_room() {
    let with_spare = |mut layout: Layout, spare: fn(u32) -> i64| {
        layout
            .set_headrooms(|node| Some(Headroom { spare_bytes: spare(node.0), reserve_bytes: 80 }));
        layout
    };
    let (lost, two) = (losing(7, |node| node == 1), shards([on(1..=5), on(1..=5)]));
    assert_eq!(plan(&with_spare(lost.clone(), |_| 50), &two, &[]), []);
    // Repair may use half of the reserve, and then there is room for one of the two.
    let steps = plan(&with_spare(lost, |node| if node == 7 { 70 } else { 0 }), &two, &[]);
    assert_eq!(Vec::from_iter(steps.into_iter().map(|it| it.to)), [on([2, 3, 4, 5, 7])]);

    assert_eq!(plan(&with_spare(plain(7), |_| 70), &two, &[]), []);
    let steps = plan(&with_spare(plain(7), |node| if node == 7 { 110 } else { 0 }), &two, &[]);
    assert!(steps[0].to.contains(NodeId(7)), "{steps:?}");
}

#[test]
fn a_repair_does_not_wait_for_moves_that_only_balance() {
    let mut shards = shards([on(2..=6), on(2..=6), on(1..=5)]);
    for (shard, to) in shards.iter_mut().zip([on(7..=11), on(12..=16)]) {
        shard.moving = Some(Move { id: 0, from: on(2..=6), to, reason: Reason::Balance });
    }
    let steps = plan(&losing(20, |n| n == 1), &shards, &[]);
    assert_eq!(
        Vec::from_iter(steps.iter().map(|it| (it.shard.0, it.reason))),
        [(2, Reason::Repair)]
    );
}

#[test]
fn no_shard_makes_way_for_halves_that_have_not_been_measured() {
    let mut shards = shards(vec![on(1..=5); 3]);
    shards[2].is_unmeasured = true;
    assert_eq!(plan(&plain(10), &shards, &[]), []);
}

/// As the controller sees it, with the first shard as the home shard.
fn dedicating(nodes: u32, members: &[NodeId], shards: &[Shard]) -> Layout {
    let mut layout = losing(nodes, |_| false);
    layout.dedicate(members);
    layout.dedicate(&shards[0].placement.servers);
    layout
}

#[test]
fn the_meta_store_and_the_tables_make_way_for_the_home_shard_and_then_rest() {
    let mut shards = shards(place_many(&mut losing(400, |_| false), 81));
    shards[0].is_anchored = true;
    let home = shards[0].placement.clone();
    let mut members = home.servers.clone();
    assert_eq!(
        meta_members(&dedicating(400, &members, &shards), &members, &[].into(), false),
        None
    );
    let mut moves = 0;
    loop {
        let layout = dedicating(400, &members, &shards);
        moves += settle(&layout, &mut shards).concat().len();
        let planner = Planner::new(layout, &shards);
        let Some(next) = meta_members(planner.layout(), &members, &[].into(), true) else { break };
        assert_eq!(union(&members, &next).len(), 6, "one member changes at a time");
        members = next;
    }
    assert_eq!(shards[0].placement, home);
    assert_eq!(most_in_one(&members, |n| n % 3), 2);
    assert!(members.iter().all(|node| replicas(&shards, node.0) == 0));
    assert!(home.servers.iter().all(|node| replicas(&shards, node.0) == 1));
    assert!(shards.iter().all(|it| most_in_one(&it.placement.servers, |n| n % 3) == 2));
    assert!(moves <= 10, "{moves}");
}

#[test]
fn a_dedicated_node_keeps_a_shard_that_is_pinned_or_needs_its_zone() {
    let zone = |n: u32| if n <= 2 { 0 } else { 1 + n % 2 };
    let mut layout = layout(50, |n| (zone(n), 0), |_| Presence::default());
    layout.dedicate(&ids(1..=5));
    let mut shards = shards([on([1, 3, 4, 11, 12]), on([2, 3, 4, 13, 14])]);
    shards[1].is_pinned = true;
    settle(&layout, &mut shards);
    assert_eq!(
        [1, 3, 4].map(|node| shards[0].placement.contains(NodeId(node))),
        [true, false, false]
    );
    assert_eq!(shards[1].placement, on([2, 3, 4, 13, 14]));
}

#[test]
fn a_repair_takes_a_dedicated_node_only_if_there_is_no_other() {
    let shards = shards([on(1..=5), on(11..=15), on(11..=15)]);
    for (nodes, newcomer) in [(15, 11), (10, 6)] {
        let presence = |n| if n == 1 { LOST } else { Presence::default() };
        let mut layout = layout(nodes, |_| (0, 0), presence);
        layout.dedicate(&ids(6..=10));
        assert_eq!(plan(&layout, &shards, &[])[0].to, on([2, 3, 4, 5, newcomer]));
    }
}

/// Zone 0 is n3, n6 and n9.
fn without_zone(is_leaving: impl Fn(u32) -> bool) -> Layout {
    let presence = |n| Presence { is_down: n % 3 == 0, is_leaving: is_leaving(n) };
    layout(9, |n| (n % 3, 0), presence)
}

#[test]
fn in_an_outage_the_meta_store_takes_only_new_members_that_crowd_no_zone() {
    let (mut layout, dead) = (without_zone(|_| false), BTreeSet::from_iter(ids([3, 6, 9])));
    let members = meta_members(&layout, &ids([1, 2, 3, 4, 6]), &dead, false).unwrap();
    assert_eq!(members, ids([1, 2, 4, 5, 6]));
    assert_eq!(meta_members(&layout, &members, &dead, false), None);

    layout.await_only(|_| false);
    let members = meta_members(&layout, &members, &dead, false).unwrap();
    assert_eq!(most_in_one(&members, |n| n % 3), 3);
    let members = meta_members(&losing(9, |_| false), &members, &[].into(), false).unwrap();
    assert_eq!(most_in_one(&members, |n| n % 3), 2);
}

#[test]
fn a_repair_waits_for_a_zone_and_is_turned_back_if_it_did_not() {
    let (from, mut shards) = (on(1..=5), shards([on(1..=5)]));
    let moving = |to| Some(Move { id: 0, from: from.clone(), to, reason: Reason::Repair });
    shards[0].moving = moving(on([1, 2, 4, 5, 6]));
    assert_eq!(plan(&without_zone(|n| n == 3), &shards, &[6]), []);
    let Step { to, .. } = plan(&without_zone(|n| n % 3 == 0), &shards, &[6]).remove(0);
    assert_eq!(to, on([1, 2, 4, 5, 7]));

    shards[0].moving = moving(to);
    assert_eq!(plan(&losing(9, |n| n == 3), &shards, &[])[0].to, on([1, 2, 4, 5, 6]));
}

#[test]
fn a_new_shard_counts_on_a_zone_that_is_awaited() {
    let in_zone = |layout: Layout| {
        layout.place(|_| false).servers.iter().filter(|node| node.0 % 3 == 0).count()
    };
    assert_eq!([in_zone(without_zone(|_| false)), in_zone(without_zone(|n| n % 3 == 0))], [1, 0]);
}

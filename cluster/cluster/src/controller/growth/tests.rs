use std::collections::BTreeMap;

use super::*;
use crate::controller::plan::Planner;
use crate::controller::plan::tests::shards;
use crate::placement::tests::{layout, most_in_one, on, place_many, wobble};

const KESTREL_SHARD: Bulk = Bulk { bytes: 22 << 30, load: 40_000 };

fn zoned(nodes: u32) -> Layout {
    layout(nodes, |n| (n % 3, 0), |_| Default::default())
}

fn lone(bulk: Bulk) -> Vec<Shard> {
    vec![Shard { bulk, is_anchored: true, ..shards([on(1..=5)]).remove(0) }]
}

fn splits(nodes: u32, bulk: Bulk, last_split: Option<LastSplit>) -> bool {
    let shards = [Shard { last_split, ..lone(bulk).remove(0) }];
    !Planner::new(zoned(nodes), &shards).splits(&Default::default()).is_empty()
}

/// Plans once, and finishes all of that. Returns how many moves and splits there were.
fn round(layout: &Layout, shards: &mut Vec<Shard>) -> usize {
    let mut planner = Planner::new(layout.clone(), shards);
    planner.mend();
    planner.improve();
    let (splits, steps) = (planner.splits(&Default::default()), planner.finish());
    let mut parts = BTreeMap::<_, usize>::new();
    for step in &steps {
        let from = std::mem::replace(&mut shards[step.shard.0 as usize].placement, step.to.clone());
        for node in [step.to.newcomers(&from), from.servers].concat() {
            *parts.entry(node).or_default() += 1;
        }
    }
    assert!(parts.values().all(|&moves| moves <= 2), "{parts:?}");
    for id in &splits {
        let (child, parent) = (LogId(shards.len() as u32), &mut shards[id.0 as usize]);
        let whole = parent.bulk;
        parent.bulk = Bulk { bytes: whole.bytes / 2, load: whole.load / 2 };
        parent.last_split = Some(LastSplit { whole, other_half: parent.bulk });
        let child = Shard { id: child, is_anchored: false, ..parent.clone() };
        shards.push(child);
    }
    steps.len() + splits.len()
}

/// Returns each round's count.
fn settle(layout: &Layout, shards: &mut Vec<Shard>) -> Vec<usize> {
    let rounds = std::iter::repeat_with(|| round(layout, shards)).take_while(|&it| it > 0);
    let rounds = Vec::from_iter(rounds.take(100));
    assert!(rounds.len() < 100, "it never settles");
    rounds
}

/// Nine in ten nodes have work, none has over twice the mean, and no zone has a majority.
fn assert_even(nodes: u32, shards: &[Shard]) {
    let mut loads = BTreeMap::<_, u64>::new();
    for shard in shards {
        assert_eq!(most_in_one(&shard.placement.servers, |n| n % 3), 2);
        shard
            .placement
            .servers
            .iter()
            .for_each(|it| *loads.entry(it).or_default() += shard.bulk.load);
    }
    let mean = loads.values().sum::<u64>() / u64::from(nodes);
    assert!(loads.len() as u32 >= nodes / 10 * 9, "{} of {nodes} have work", loads.len());
    assert!(loads.values().all(|&load| load <= 2 * mean), "the mean is {mean}: {loads:?}");
}

#[test]
fn five_nodes_split_only_by_size_and_no_cluster_splits_a_trifle() {
    let busy = Bulk { load: 900_000, ..KESTREL_SHARD };
    assert!(!splits(5, busy, None) && !splits(9, busy, None) && splits(10, busy, None));
    assert!(splits(5, Bulk { bytes: 40 << 30, load: 0 }, None));
    assert!(!splits(400, Bulk { bytes: 50 << 20, load: 2000 }, None));
}

#[test]
fn a_busy_shard_splits_among_idle_ones_only_past_its_limit() {
    let mut shards = shards(place_many(&mut zoned(50), 10));
    for (load, expected) in [(150_000, &[][..]), (250_000, &[LogId(3)])] {
        shards[3].bulk.load = load;
        assert_eq!(Planner::new(zoned(50), &shards).splits(&Default::default()), expected);
    }
}

#[test]
fn a_shard_that_has_outgrown_its_other_half_splits_again() {
    let size = |gib: u64| Bulk { bytes: gib << 30, load: 0 };
    let even = LastSplit { whole: size(33), other_half: size(16) };
    assert!([33, 70, 330].into_iter().all(|gib| splits(5, size(gib), Some(even))));
    assert!(splits(5, size(33), Some(LastSplit { whole: size(0), other_half: size(0) })));
}

#[test]
fn a_hot_key_or_a_huge_partition_is_split_again_only_once_it_has_grown_by_half() {
    let (load, size) =
        (|load| Bulk { bytes: 0, load }, |gib: u64| Bulk { bytes: gib << 30, load: 0 });
    let hot = Some(LastSplit { whole: load(420_000), other_half: load(20_000) });
    assert!(!splits(100, load(400_000), hot) && splits(100, load(700_000), hot));
    let huge = Some(LastSplit { whole: size(40), other_half: size(1) });
    assert!(!splits(5, size(50), huge) && splits(5, size(61), huge));
}

#[test]
fn one_shard_grows_onto_every_node_in_few_rounds() {
    for (nodes, bulk) in [(50, Bulk { bytes: 650 << 20, load: 26_000 }), (400, KESTREL_SHARD)] {
        let mut shards = lone(bulk);
        let rounds = settle(&zoned(nodes), &mut shards);
        assert_eq!(shards.len() as u32, nodes / 5);
        assert_even(nodes, &shards);
        assert!(
            rounds.len() <= 20 && rounds.iter().sum::<usize>() <= 3 * shards.len(),
            "{rounds:?}"
        );
    }
}

#[test]
fn a_cluster_that_doubles_to_400_nodes_moves_side_by_side_and_then_rests_while_loads_wobble() {
    for count in [80, 200, 800] {
        let mut shards = shards(place_many(&mut zoned(200), count));
        // The first few have the hottest keys.
        let load = |shard: LogId| 30_000 + 20_000 / u64::from(shard.0 + 1);
        shards.iter_mut().for_each(|it| it.bulk = Bulk { load: load(it.id), ..KESTREL_SHARD });
        let rounds = settle(&zoned(400), &mut shards);
        assert_eq!(shards.len(), count);
        assert_even(400, &shards);
        assert!(rounds[0] >= 30 && rounds.iter().sum::<usize>() <= count, "{rounds:?}");

        let later = (0..50).map(|turn| {
            shards.iter_mut().for_each(|it| it.bulk.load = wobble(load(it.id), it.id, turn));
            round(&zoned(400), &mut shards)
        });
        assert_eq!(later.sum::<usize>(), 0, "with {count} shards");
    }
}

#[test]
fn a_table_on_eight_shards_grows_onto_every_node_that_is_not_dedicated() {
    let mut layout = zoned(400);
    let meta_members = layout.place(|_| false).servers;
    layout.dedicate(&meta_members);
    let home = layout.place(|_| false);
    layout.dedicate(&home.servers);
    let mut shards = shards([vec![home], place_many(&mut layout.clone(), 8)].concat());
    shards[1..].iter_mut().for_each(|it| it.bulk = Bulk { bytes: 2 << 30, load: 100_000 });
    (shards[0].is_anchored, shards[0].has_datasets) = (true, false);
    settle(&layout, &mut shards);
    assert_eq!(shards.len(), 1 + 390 / 5);
    assert_even(390, &shards[1..]);
    assert!(
        shards[1..].iter().flat_map(|it| it.placement.nodes()).all(|it| !layout.is_dedicated(it))
    );
}

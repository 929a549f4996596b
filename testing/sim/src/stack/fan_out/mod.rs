//! What the serving path does on all of a dataset's shards, tried with a database that has no code
//! for it: listings, settings, drops and watches, while shards split and move and the asking node dies.

mod crowding;
mod rig;
mod shelf;
mod under_load;
mod watches;

use std::collections::BTreeSet;
use std::future::ready;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use stratum_access::{Budget, MemoryLimits};
use stratum_cluster::Node;
use stratum_host::sim::Sim;
use stratum_serving::Served;
use stratum_stack::{Failure, FailureKind, Read};
use stratum_types::{LogId, NodeId};

use self::rig::{ITEMS, Rig};
use self::shelf::{Command, Dials, DialsAt, Items, LARGE_BYTES, Shelf};
use crate::ms;

const NAME: &str = "shelf";
const STEPS: [&str; 3] =
    ["serving.change_noted", "serving.shard_configured", "serving.change_sent"];

fn run(seed: u64, story: impl AsyncFn(&Rig)) {
    let sim = Sim::new(seed);
    sim.run(async { story(&Rig::start(&sim).await).await });
}

async fn turn_up(served: Served<Shelf>, dial: u8, value: u64) -> Result<(), Failure> {
    let turn = |dials: &mut Dials| {
        dials.insert(dial, value.max(dials.get(&dial).copied().unwrap_or(0)));
        Ok(())
    };
    served.configure(NAME, turn).await
}

/// Waits until the dataset is gone, or its last change is settled. Returns its settings.
async fn settled(rig: &Rig) -> Option<Dials> {
    rig.call(|_, served| async move {
        match served.find_latest(NAME).await? {
            Some(it) if it.notes.is_unsettled => Err(FailureKind::Unavailable.because("unsettled")),
            dataset => dataset.map(|it| it.settings::<Shelf>()).transpose(),
        }
    })
    .await
}

/// Makes a call, and kills its node at one of the [`STEPS`], or else after `delay`.
async fn cut_short<Calling>(
    rig: &Rig,
    (step, delay): (Option<&'static str>, Duration),
    call: impl FnOnce(Served<Shelf>) -> Calling,
) where
    Calling: Future<Output = Result<(), Failure>> + Send + 'static,
{
    rig.sim.sleep(ms(5000)).await;
    let asker = rig.any_node();
    let killing = async {
        match step {
            Some(step) => drop(rig.sim.next_mark(step).await),
            None => rig.sim.sleep(delay).await,
        }
        rig.cluster.machine(asker).kill();
    };
    let _ = futures::join!(killing, rig.call_at(asker, |_, served| call(served)));
    rig.sim.sleep(ms(1000)).await;
}

fn moments() -> impl Iterator<Item = (Option<&'static str>, Duration)> {
    let delays = (0..8).map(|power| (None, ms(1 << power) / 2));
    STEPS.map(|step| (Some(step), Duration::ZERO)).into_iter().chain(delays)
}

#[test]
fn a_change_reaches_every_shard_or_none_whenever_its_node_dies() {
    run(1, async |rig| {
        let id = rig.filled(NAME).await;
        for (value, moment) in (1..).zip(moments()) {
            cut_short(rig, moment, |served| turn_up(served, 0, value)).await;
            let noted = settled(rig).await.unwrap();
            assert!(moment.0.is_none() || noted[&0] == value, "it was lost at {moment:?}");
            assert_eq!(rig.dials(id).await, [noted].into(), "at {moment:?}");
        }
        assert!(rig.sim.marked("serving.change_finished_by_another") >= STEPS.len() as u64);
    });
}

#[test]
fn a_drop_ends_every_shard_or_none_whenever_its_node_dies() {
    run(2, async |rig| {
        for moment in moments() {
            let id = rig.filled(NAME).await;
            let dropping =
                async |served: Served<Shelf>| served.drop_dataset(NAME, None).await.map(drop);
            cut_short(rig, moment, dropping).await;
            if settled(rig).await.is_some() {
                assert!(moment.0.is_none(), "it was lost at {moment:?}");
                assert_eq!(
                    rig.list::<true, _>(NAME, 100, || ready(())).await,
                    (0..ITEMS).collect()
                );
                continue;
            }
            // Straight to every replica, as a node with an old map would go.
            let refusals = |node: Node, _| async move {
                for replica in (1..=2).filter_map(|shard| node.replica(LogId(shard))) {
                    let shelf = replica.database::<Shelf>().unwrap();
                    let late = shelf.propose(&Command::Put(id, 0)).await;
                    assert!(late.is_err(), "a write was taken after a drop at {moment:?}");
                }
                Ok(())
            };
            for &node in rig.cluster.nodes.iter() {
                let _may_be_down = rig.call_at(node, refusals).await;
            }
            let read = rig.call(|_, served| async move {
                match served.read(DialsAt(id, 0)).await {
                    Err(why) if why.kind != FailureKind::NoSuchDataset => Err(why),
                    read => Ok(read.ok()),
                }
            });
            assert_eq!(read.await, None);
        }
    });
}

#[test]
fn changes_that_are_made_at_once_all_take_effect_on_a_child_that_no_map_has_yet() {
    run(3, async |rig| {
        let id = rig.filled(NAME).await;
        rig.fork_without_rerouting(NAME).await;
        join_all((0..4).map(|dial| rig.call(move |_, served| turn_up(served, dial, 7)))).await;
        assert!(rig.sim.marked("serving.slice_was_split") > 0);
        assert_eq!(rig.dials(id).await, [(0..4).map(|dial| (dial, 7)).collect()].into());
    });
}

#[test]
fn a_split_that_was_planned_before_a_drop_ends_and_its_child_has_the_drop() {
    run(4, async |rig| {
        let id = rig.filled(NAME).await;
        let driver = rig.any_node();
        let dropping = async {
            rig.sim.next_mark("split.planned").await.pause();
            rig.sim
                .host()
                .timeout(
                    ms(1500),
                    rig.call_at(NodeId(driver.0 % 7 + 1), |_, served| async move {
                        served.drop_dataset(NAME, None).await
                    }),
                )
                .await
                .unwrap()
                .unwrap();
            assert_eq!(rig.sim.marked("split.forked"), 0);
            rig.cluster.machine(driver).resume();
        };
        futures::join!(dropping, rig.split_at(driver, NAME)).1.unwrap();
        let child = rig.call(|node, _| async move {
            let child = node.replica(LogId(3)).and_then(|it| it.database::<Shelf>());
            child.ok_or(FailureKind::Unavailable.because("it is not here"))?.read().await
        });
        assert!(child.await.ownership().hashes(id).is_empty());
    });
}

#[test]
fn new_datasets_go_to_a_child_too_and_are_listed_configured_split_and_dropped_there() {
    run(5, async |rig| {
        rig.filled(NAME).await;
        rig.split_at(rig.any_node(), NAME).await.unwrap();
        let mut parts = Vec::new();
        for name in ["a", "b", "c"] {
            rig.filled(name).await;
            let dataset = rig.call(|_, served| async move { served.find_latest(name).await }).await;
            parts.extend(dataset.unwrap().ranges.iter().map(|range| range.shard.0));
        }
        parts.sort();
        assert_eq!(parts, [1, 1, 2, 2, 3, 3]);

        let split = |node: Node, _| async move { Ok(node.split_shard(LogId(3)).await) };
        rig.call(split).await.unwrap();
        rig.cluster.nodes.iter().for_each(|&node| rig.cluster.machine(node).kill());
        // Until every sweep is over.
        rig.sim.sleep(ms(20_000)).await;
        for name in [NAME, "a", "b", "c"] {
            assert_eq!(rig.list::<true, _>(name, 5, || ready(())).await, (0..ITEMS).collect());
            let id = rig.call(|_, served| async move {
                served.configure(name, |dials| Ok(dials.insert(1, 7))).await?;
                served.dataset(name).await
            });
            assert_eq!(rig.dials(id.await).await, [[(1, 7)].into()].into());
            assert!(
                rig.call(|_, served| async move { served.drop_dataset(name, None).await }).await
            );
        }
    });
}

/// The command is taken back and sent again as a costly one, and only then does the drop count.
#[test]
fn a_drop_that_is_much_work_deletes_every_key() {
    run(6, async |rig| {
        let id = rig.filled(NAME).await;
        rig.call(|_, served| async move {
            try_join_all((0..6000).map(|it| served.propose(Command::Put(id, it)).into_future()))
                .await
        })
        .await;
        rig.call(|_, served| async move { served.drop_dataset(NAME, None).await }).await;
        let keys_left = rig.call(|node, _| async move {
            let shelf = node.replica(LogId(1)).and_then(|it| it.database::<Shelf>());
            let view =
                shelf.ok_or(FailureKind::Unavailable.because("it is not here"))?.read().await?;
            Ok(view.with_prefix(&[]).count())
        });
        assert_eq!(keys_left.await, 0);
    });
}

#[test]
fn a_listing_has_no_gap_or_repeat_while_shards_split_and_move_between_its_pages() {
    async fn disturb(rig: &Rig, page: u32) {
        match page {
            2 | 5 => rig.fork_without_rerouting(NAME).await,
            4 => {
                while rig.move_any(NAME).await.is_err() {
                    rig.sim.sleep(ms(500)).await;
                }
            }
            _ => {}
        }
    }
    for seed in 0..4 {
        run(seed, async |rig| {
            rig.filled(NAME).await;
            let mut pages = 0..;
            let between = || disturb(rig, pages.next().unwrap());
            let listed = match seed % 2 {
                0 => rig.list::<true, _>(NAME, 3, between).await,
                _ => rig.list::<false, _>(NAME, 3, between).await,
            };
            assert_eq!(listed, BTreeSet::from_iter(0..ITEMS));
        });
    }
}

#[test]
fn a_page_ends_where_it_or_any_shard_runs_out_of_room_and_is_charged_to_its_client() {
    run(5, async |rig| {
        rig.call(|_, served| async move { served.create(NAME, 4).await }).await;
        rig.filled(NAME).await;
        let page_at = |node, every, client_bytes| {
            rig.call_at(node, move |_, served| async move {
                let budget = Budget::new(MemoryLimits { client_bytes, ..Default::default() });
                let served = served.by(&budget.open_account("client"));
                let items = Items::<false> { large_every: Some(every) };
                let page = served.read_all(NAME, items, &[], 0).await?;
                Ok(Vec::from_iter(page.items.into_iter().map(|(number, _)| number)))
            })
        };
        for &node in rig.cluster.nodes.iter() {
            assert_eq!(page_at(node, 1, 64 * LARGE_BYTES).await, Ok((0..4).collect()));
            // The first shard has every large item, and room for two.
            assert_eq!(page_at(node, 4, 64 * LARGE_BYTES).await, Ok((0..8).collect()));
            let refused = page_at(node, 1, 4 * LARGE_BYTES).await;
            assert_eq!(refused.map_err(|why| why.kind), Err(FailureKind::Overloaded));
        }
    });
}

#[test]
fn a_clients_flood_of_changes_is_not_tried_all_at_once() {
    run(20, async |rig| {
        rig.filled(NAME).await;
        let flood = async |served: Served<Shelf>| {
            let served = served.by(&Budget::default().open_account("client"));
            Ok(join_all((0..60).map(|dial| turn_up(served.clone(), dial, 1))).await)
        };
        let outcomes = rig.call(|_, served| flood(served)).await;
        assert!(
            outcomes
                .iter()
                .flat_map(|it| it.as_ref().err())
                .all(|why| why.kind == FailureKind::Overloaded)
        );
        let (made, overtaken) =
            (outcomes.iter().flatten().count(), rig.sim.marked("serving.change_overtaken"));
        assert!(
            made >= 10 && overtaken < 8 * made as u64,
            "{overtaken} swaps were lost for {made}"
        );
    });
}

#[test]
fn a_clients_flood_of_listings_holds_up_no_other_clients() {
    run(21, async |rig| {
        rig.filled(NAME).await;
        let race = async |served: Served<Shelf>| {
            let (budget, order) = (Budget::default(), parking_lot::Mutex::new(Vec::new()));
            let list = async |client| {
                let served = served.by(&budget.open_account(client));
                let page =
                    served.read_all(NAME, Items::<false> { large_every: None }, &[], 0).await;
                order.lock().push(client);
                page
            };
            try_join_all(std::iter::repeat_n("greedy", 100).chain(["other"]).map(list)).await?;
            Ok(order.into_inner().iter().position(|&client| client == "other"))
        };
        let place = rig.call(|_, served| race(served)).await;
        assert!(place < Some(30), "{place:?}");
    });
}

#[test]
fn a_long_list_of_datasets_and_a_long_cursor_need_room_in_their_clients_memory() {
    run(22, async |rig| {
        rig.filled(NAME).await;
        for number in 0..80 {
            rig.call(|_, served| async move { served.create(&format!("{number:250}"), 0).await })
                .await;
        }
        let refusals = rig.call(|_, served| async move {
            let budget = Budget::new(MemoryLimits { client_bytes: 64 << 10, ..Default::default() });
            let served = served.by(&budget.open_account("client"));
            let items = Items::<true> { large_every: None };
            let page = served.read_all(NAME, items, &[0; 100_000], 0).await;
            Ok([served.list().await.err(), page.err()].map(|why| why.map(|why| why.kind)))
        });
        assert_eq!(refusals.await, [Some(FailureKind::Overloaded); 2]);
    });
}

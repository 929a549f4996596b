//! Calls and watches. Node 6 is not a member.

use futures::future::join_all;
use stratum_log::{MetaStore, Swap, Version, Versioned};
use stratum_meta::REGISTER_BYTES_MAX;

use crate::cluster::{for_seeds, millis, name};

#[test]
fn a_swap_takes_effect_only_at_the_expected_version() {
    for_seeds(0..2, 6, async |cluster| {
        cluster.found(5).await;
        let swapping = cluster.on(6, async |meta| {
            assert_eq!(meta.read("k").await, Ok(Versioned::default()));
            let first = Versioned { version: Version(1), value: "a".into() };
            assert_eq!(meta.swap("k", Version(0), "a".into()).await, Ok(Swap::Done(first.clone())));
            assert_eq!(*meta.watch("k").borrow(), first);
            for wrong in [Version(0), Version(2), Version::MAX] {
                assert_eq!(meta.swap("k", wrong, "b".into()).await, Ok(Swap::Lost(first.clone())));
            }
            let refusal = meta.swap("k", Version(1), vec![0; REGISTER_BYTES_MAX].into()).await;
            assert!(refusal.unwrap_err().0.contains("at most"));
        });
        swapping.await;
    });
}

#[test]
fn a_prefix_is_listed_whole_and_watched_by_deltas() {
    for_seeds(0..5, 6, async |cluster| {
        cluster.found(5).await;
        for key in ["node", "node/1", "node/2", "node0"] {
            cluster.put(1, key, "old").await.unwrap();
        }
        let mut watch = cluster.meta(6).watch_prefix("node/");
        let listed = cluster.on(2, async |meta| meta.list("node/").await).await.unwrap();
        assert_eq!(Vec::from_iter(listed.keys()), ["node/1", "node/2"]);
        assert_eq!(watch.changed().await, listed);

        cluster.put(1, "node0", "new").await.unwrap();
        cluster.put(1, "node/2", "new").await.unwrap();
        assert_eq!(Vec::from_iter(watch.changed().await.into_keys()), ["node/2"]);
        assert_eq!(cluster.meta(6).watch_prefix("node/").changed().await.len(), 2);
    });
}

#[test]
fn a_commit_reaches_every_watch_without_waiting_for_a_timer() {
    for_seeds(0..5, 40, async |cluster| {
        cluster.found(5).await;
        let watches = Vec::from_iter((1..=40).map(|node| cluster.meta(node).watch("k")));
        for version in 1..=5 {
            cluster.sim.sleep(millis(7_300)).await;
            cluster.put(6, "k", "v").await.unwrap();
            let all_see = || watches.iter().all(|watch| watch.borrow().version == Version(version));
            assert!(cluster.until("all see it", all_see).await <= millis(5));
        }
    });
}

#[test]
fn a_watch_outlives_the_member_that_feeds_it() {
    for_seeds(0..5, 6, async |cluster| {
        cluster.found(5).await;
        let watch = cluster.meta(6).watch("k");
        // The watch moves on only when it must, so going round the members strikes its own.
        for (fault, victim) in (0..4).flat_map(|fault| (1..=5).map(move |node| (fault, node))) {
            let others = cluster.others::<4>(&[victim]);
            match fault {
                0 => cluster.machine(victim).kill(),
                1 => cluster.machine(victim).pause(),
                2 => cluster.sim.isolate(&name(victim)),
                _ => others.iter().for_each(|&other| cluster.cut_both_ways(victim, other)),
            }
            let before = watch.borrow().version;
            cluster.put(others[0], "k", "v").await.unwrap();
            let lag = cluster.until("it is seen", || watch.borrow().version > before).await;
            assert!(lag < millis(2_500), "{lag:?}");
            cluster.sim.heal_all();
            cluster.boot(victim).await;
            cluster.until_caught_up(1..=6).await;
        }
    });
}

#[test]
fn a_thousand_nodes_follow_a_register_through_a_failover() {
    for_seeds(0..1, 1_000, async |cluster| {
        let leader = cluster.found(5).await;
        let living = (1..=1_000).filter(|&node| node != leader);
        let watches = Vec::from_iter(living.map(|node| cluster.meta(node).watch("k")));
        cluster.machine(leader).kill();
        cluster.put(1_000, "k", "v").await.unwrap();
        let all_see = || watches.iter().all(|watch| watch.borrow().value == "v");
        let lag = cluster.until("all see it", all_see).await;
        assert!(lag < millis(100), "{lag:?}");
    });
}

#[test]
fn a_watch_shows_nothing_older_than_the_restart_of_all() {
    for_seeds(0..20, 6, async |cluster| {
        cluster.found(5).await;
        for _ in 0..50 {
            cluster.put(1, "k", "v").await.unwrap();
        }
        (1..=6).for_each(|node| cluster.machine(node).lose_power());
        let mut watches = Vec::new();
        for node in 1..=6 {
            cluster.machine(node).set_disk_latency(millis(1)..millis(20));
            cluster.boot(node).await;
            watches.push(cluster.meta(node).watch_prefix("k"));
        }
        for first in join_all(watches.iter_mut().map(|watch| watch.changed())).await {
            assert_eq!(first["k"].version, Version(50));
        }
    });
}

#[test]
fn registers_that_do_not_fit_in_one_message_are_heard_all_at_once() {
    for_seeds(0..1, 4, async |cluster| {
        cluster.found(1).await;
        let value = bytes::Bytes::from(vec![0; 1_000_000]);
        for key in (0..70).rev() {
            cluster.put(1, &format!("k{key}"), value.clone()).await.unwrap();
        }
        let nodes = crate::cluster::ids([2]);
        cluster.meta(3).prefer_relays(stratum_meta::Relays { nodes, take_operations: true });
        let watches = [2, 3].map(|node| cluster.meta(node).watch_prefix("k"));
        for mut watch in watches {
            let first = cluster.sim.host().timeout(millis(20_000), watch.changed()).await;
            assert_eq!(first.unwrap().len(), 70);
        }
        assert_eq!(cluster.on(4, async |meta| meta.list("k").await).await.unwrap().len(), 70);
        cluster.boot(4).await;
        cluster.on(4, async |meta| meta.catch_up("k").await).await.unwrap();
        assert_eq!(cluster.meta(4).watch_prefix("k").take().len(), 70);
    });
}

/// Each new watch starts the poll over, and a node drops an answer while a large one is queued.
#[test]
fn a_member_that_drops_an_answer_to_itself_asks_again() {
    for_seeds(0..2, 2, async |cluster| {
        cluster.found(1).await;
        let value = bytes::Bytes::from(vec![0; 1_000_000]);
        for key in 0..20 {
            cluster.put(1, &format!("k{key}"), value.clone()).await.unwrap();
        }
        for burst in 2..12 {
            let watching = cluster.on(1, async move |meta| {
                let (all, mut others) = (meta.watch_prefix("k"), Vec::new());
                for key in 0..burst {
                    others.push(meta.watch(&format!("other{key}")));
                    stratum_host::yield_now().await;
                }
                (all, others)
            });
            let watches = watching.await;
            cluster.sim.sleep(millis(100)).await;
            cluster.put(2, "k", burst.to_string()).await.unwrap();
            let has_heard =
                || watches.0.take().get("k").is_some_and(|it| it.value == burst.to_string());
            cluster.until("it hears", has_heard).await;
            drop(watches);
            // Until it has forgotten them.
            let _other = cluster.meta(1).watch("another");
            cluster.sim.sleep(millis(100)).await;
        }
    });
}

//! Watches that are fed by other nodes. Nodes 6 and 7 relay for those above them.

use std::collections::BTreeMap;

use bytes::Bytes;
use stratum_log::{Chain, LogletConfig, MetaStore, Offset, Salt, Version};
use stratum_meta::{PrefixWatch, Relays};
use stratum_net::Health;
use stratum_types::Position;

use crate::cluster::{Cluster, for_seeds, ids, millis};

fn watch_through_relays(cluster: &Cluster, node: u32) -> PrefixWatch {
    cluster.meta(node).prefer_relays(Relays { nodes: ids(6..node.min(8)), take_operations: true });
    cluster.meta(node).watch_prefix("map/")
}

#[test]
fn a_node_cut_off_from_every_member_hears_through_its_relay() {
    for_seeds(0..10, 8, async |cluster| {
        cluster.found(5).await;
        let [_relayed, _too, mut all] = [6, 7, 8].map(|node| watch_through_relays(&cluster, node));
        let named = cluster.meta(8).watch("map/k");
        (1..=5).for_each(|member| cluster.cut_both_ways(8, member));
        cluster.sim.sleep(millis(10_000)).await;
        for version in 1..=5 {
            // Each starts a round, which the named register does not wait out.
            cluster.put(1, "map/other", "v").await.unwrap();
            cluster.put(1, "map/k", "v").await.unwrap();
            let is_seen = || named.borrow().version == Version(version);
            assert!(cluster.until("it is seen", is_seen).await <= millis(10));
            assert_eq!(Vec::from_iter(all.changed().await.into_keys()), ["map/k", "map/other"]);
        }
        assert!(cluster.status(8).caught_up);
    });
}

#[test]
fn no_change_is_missed_while_relays_die_stall_and_are_cut_off() {
    for_seeds(0..60, 10, async |cluster| {
        cluster.found(5).await;
        let sim = &cluster.sim;
        let mut watches: BTreeMap<_, _> =
            (6..=10).map(|node| (node, watch_through_relays(&cluster, node))).collect();
        let mut heard = BTreeMap::<_, BTreeMap<_, _>>::new();
        for _ in 0..6 {
            let (relay, fault) = (6 + sim.below(2) as u32, sim.below(4));
            match fault {
                0 => cluster.machine(relay).kill(),
                1 => cluster.machine(relay).lose_power(),
                2 => cluster.machine(relay).pause(),
                _ => (1..=5).for_each(|member| cluster.cut_both_ways(relay, member)),
            }
            for _ in 0..10 {
                cluster.put(1, &format!("map/{}", sim.below(20)), "v").await.unwrap();
                if sim.chance(0.2) {
                    cluster.on(10, async |meta| meta.catch_up("map/").await).await.unwrap();
                }
                sim.sleep(sim.between(millis(0)..millis(200))).await;
            }
            sim.sleep(millis(8_000)).await;
            let truth = cluster.on(1, async |meta| meta.list("map/").await).await.unwrap();
            for node in 8..=10 {
                heard.entry(node).or_default().extend(watches[&node].take());
                assert_eq!(heard[&node], truth, "n{node}, after fault {fault} of n{relay}");
            }
            match fault {
                0 | 1 => cluster.boot(relay).await,
                2 => cluster.machine(relay).resume(),
                _ => sim.heal_all(),
            }
            watches.insert(relay, watch_through_relays(&cluster, relay));
        }
    });
}

#[test]
fn catching_up_does_not_wait_for_a_stalled_relay() {
    for_seeds(0..10, 7, async |cluster| {
        cluster.found(5).await;
        let [_relayed, mut watch] = [6, 7].map(|node| watch_through_relays(&cluster, node));
        cluster.put(1, "map/old", "v").await.unwrap();
        watch.changed().await;
        cluster.machine(6).pause();
        cluster.put(1, "map/new", "v").await.unwrap();
        cluster.on(7, async |meta| meta.catch_up("map/").await).await.unwrap();
        assert_eq!(Vec::from_iter(watch.take().into_keys()), ["map/new"]);
    });
}

#[test]
fn while_the_store_has_no_leader_only_the_relay_calls_on_the_members() {
    for_seeds(0..10, 10, async |cluster| {
        cluster.found(5).await;
        let _watches = [6, 7, 8, 9, 10].map(|node| watch_through_relays(&cluster, node));
        cluster.sim.sleep(millis(20_000)).await;
        for one in 1..=5 {
            (1..one).for_each(|other| cluster.cut_both_ways(one, other));
        }
        assert!(cluster.put(10, "map/lost", "v").await.is_err());
        cluster.sim.sleep(millis(4_000)).await;
        cluster.sim.heal_all();
        cluster.until_caught_up(1..=10).await;
        cluster.put(10, "map/k", "v").await.unwrap();

        assert_eq!(cluster.read(9, "map/k").await.unwrap().version, Version(1));
        assert!(cluster.sim.marked("meta.asked_by_proxy") >= 2);
        for peers in (7..=10).map(|node| cluster.peers(node)) {
            let is_unmet = |member| peers.health_if_watched(member) == Health::Unknown;
            assert!(ids(1..=5).into_iter().all(is_unmet), "{} called on a member", peers.me());
        }
    });
}

#[test]
fn a_write_goes_past_a_relay_that_is_cut_off_from_the_members() {
    for_seeds(0..20, 7, async |cluster| {
        cluster.found(5).await;
        let _watches = [6, 7].map(|node| watch_through_relays(&cluster, node));
        cluster.sim.sleep(cluster.sim.between(millis(1_000)..millis(20_000))).await;
        (1..=5).for_each(|member| cluster.cut_both_ways(6, member));
        cluster.put(7, "map/k", "v").await.unwrap();
    });
}

#[test]
fn relays_that_take_only_polls_are_sent_no_operation() {
    for_seeds(0..3, 7, async |cluster| {
        cluster.found(5).await;
        let _watches = [6, 7].map(|node| watch_through_relays(&cluster, node));
        cluster.meta(7).prefer_relays(Relays { nodes: ids([6]), take_operations: false });
        cluster.sim.sleep(millis(1_000)).await;
        cluster.put(7, "map/k", "v").await.unwrap();
        assert_eq!(cluster.sim.marked("meta.asked_by_proxy"), 0);
    });
}

#[test]
fn a_paused_relay_holds_up_neither_a_write_nor_those_whom_its_writer_tells() {
    for_seeds(0..20, 9, async |cluster| {
        cluster.found(5).await;
        let _watches = [6, 7, 8, 9].map(|node| watch_through_relays(&cluster, node));
        let told = cluster.meta(9).watch("map/k");
        cluster.meta(8).start_telling_peers();
        cluster.sim.sleep(cluster.sim.between(millis(3_000)..millis(9_000))).await;
        cluster.machine(6).pause();
        let began = cluster.sim.elapsed();
        let writing = cluster.on(8, async |meta| {
            meta.swap_and_tell("map/k", Version::ZERO, "v".into(), &ids([9])).await
        });
        writing.await.unwrap();
        cluster.until("it is told", || told.borrow().version == Version(1)).await;
        assert!(cluster.sim.elapsed() - began < millis(250), "{:?}", cluster.sim.elapsed() - began);
    });
}

#[test]
fn a_trim_wakes_only_those_who_watch_its_chain_by_name_and_a_seal_wakes_all() {
    const KEY: &str = "chain/s1";
    for_seeds(0..10, 10, async |cluster| {
        cluster.found(5).await;
        (7..=9).for_each(|node| drop(watch_through_relays(&cluster, node)));
        // Node 6 relays for nodes 8 and 9, and node 10 polls a member.
        let all = [6, 7, 8, 9, 10].map(|node| cluster.meta(node).watch_prefix("chain/"));
        let (bystanders, named) = ([&all[2], &all[4]], cluster.meta(9).watch(KEY));
        let servers = ids([9]);
        let config =
            LogletConfig { kind: "".into(), servers, sequencer: None, details: Bytes::new() };
        let (mut chain, mut wakes) = (Chain::new(config.clone(), Salt::NONE), 0);
        let write = async |chain: &Chain| {
            let (version, value) = (named.borrow().version, chain.encode());
            cluster.on(1, async move |meta| meta.swap(KEY, version, value).await).await.unwrap();
            cluster.until("it is seen", || named.borrow().version > version).await
        };
        let last_heard = |watch: &PrefixWatch| watch.take().remove(KEY).map(|it| it.value);
        cluster.sim.sleep(millis(8_000)).await;
        write(&chain).await;
        for position in 1..=50 {
            cluster.sim.sleep(millis(120)).await;
            wakes += bystanders.into_iter().filter_map(last_heard).count();
            chain = chain.trimmed_to(Position(position));
            assert!(write(&chain).await <= millis(10));
        }
        assert!(wakes <= 12, "{wakes}");
        cluster.sim.sleep(millis(2_500)).await;
        assert_eq!(bystanders.map(last_heard), [Some(chain.encode()), Some(chain.encode())]);

        chain = chain.extended(Offset(100), config, "", Salt::NONE);
        write(&chain).await;
        cluster.sim.sleep(millis(120)).await;
        assert_eq!(bystanders.map(last_heard), [Some(chain.encode()), Some(chain.encode())]);
    });
}

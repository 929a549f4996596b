//! Losses of power that leave too few voters for an election.

use stratum_log::Version;

use crate::cluster::{Cluster, for_seeds, ids, millis};

const STEPS: [&str; 3] = ["meta.pledged", "meta.pledges_confirmed", "meta.seed_installed"];

async fn reboot(cluster: &Cluster, nodes: impl IntoIterator<Item = u32> + Clone) {
    nodes.clone().into_iter().for_each(|node| cluster.machine(node).lose_power());
    for node in nodes {
        cluster.boot(node).await;
    }
}

#[test]
fn a_reboot_of_all_needs_no_operator_and_no_version_leaps() {
    for size in 1..=5 {
        for_seeds(0..10, size, async |cluster| {
            cluster.found(size).await;
            for round in 1..=3 {
                cluster.put(1, "k", "v").await.unwrap();
                reboot(&cluster, 1..=size).await;
                let took = cluster.until_caught_up(1..=size).await;
                assert!(took < millis(1_000), "{took:?}");
                assert_eq!(cluster.read(size, "k").await.unwrap().version, Version(round));
            }
        });
    }
}

#[test]
fn a_leader_whose_followers_have_rebooted_soon_makes_way() {
    for_seeds(0..20, 5, async |cluster| {
        let leader = cluster.found(5).await;
        let [a, b, c, _] = cluster.others(&[leader]);
        reboot(&cluster, [a, b, c]).await;
        let took = cluster.until_caught_up(1..=5).await;
        assert!(took < millis(1_500), "{took:?}");
    });
}

#[test]
fn an_attempt_is_repeated_after_a_crash_at_any_step() {
    for step in STEPS {
        for_seeds(0..40, 5, async |cluster| {
            cluster.found(5).await;
            cluster.put(1, "k", "acknowledged").await.unwrap();
            reboot(&cluster, 1..=5).await;
            cluster.sim.next_mark(step).await;
            for node in (1..=5).filter(|_| cluster.sim.chance(0.4)) {
                if cluster.sim.chance(0.5) {
                    cluster.machine(node).lose_power();
                }
                cluster.boot(node).await;
            }
            cluster.until_caught_up(1..=5).await;
            assert_eq!(cluster.read(5, "k").await.unwrap().value, "acknowledged");
        });
    }
}

/// Both seeds end at the same index, so Raft could not replace the one with the other.
#[test]
fn members_that_hold_only_the_seed_of_a_failed_attempt_join_a_store_that_resumed_without_them() {
    for_seeds(0..10, 5, async |cluster| {
        cluster.found(5).await;
        cluster.put(1, "k", "acknowledged").await.unwrap();
        cluster.sim.sleep(millis(100)).await;
        (4..=5).for_each(|node| cluster.machine(node).lose_power());
        reboot(&cluster, 1..=3).await;
        let striking = async {
            cluster.sim.next_mark("meta.pledges_confirmed").await;
            cluster.machine(3).lose_power();
        };
        futures::join!(striking, cluster.resume(1, &[4, 5])).1.unwrap_err();
        assert_eq!(cluster.sim.marked("meta.seed_installed"), 2);

        (1..=2).for_each(|node| cluster.machine(node).kill());
        reboot(&cluster, 3..=5).await;
        cluster.resume(3, &[1, 2]).await.unwrap();
        reboot(&cluster, 1..=2).await;
        cluster.until_caught_up(1..=5).await;
        assert_eq!(cluster.read(1, "k").await.unwrap().value, "acknowledged");
    });
}

/// Their machines reboot too, so nothing shows that they went back.
#[test]
fn two_disks_that_go_back_unnoticed_lose_no_write() {
    for_seeds(0..20, 5, async |cluster| {
        let leader = cluster.found(5).await;
        let [a, b, c, d] = cluster.others(&[leader]);
        let old = [a, b].map(|node| (node, cluster.machine(node).copy_disk()));
        [c, d].iter().for_each(|&node| cluster.machine(node).kill());
        cluster.put(leader, "k", "acknowledged").await.unwrap();
        cluster.machine(leader).lose_power();
        old.iter().for_each(|(node, disk)| cluster.machine(*node).restore_disk(disk));
        reboot(&cluster, [a, b, c, d]).await;
        cluster.sim.sleep(millis(60_000)).await;
        cluster.read(a, "k").await.unwrap_err();
        cluster.boot(leader).await;
        cluster.until_caught_up(1..=5).await;
        assert_eq!(cluster.read(a, "k").await.unwrap().value, "acknowledged");
    });
}

#[test]
fn any_node_resumes_the_store_but_only_without_a_minority_that_is_named() {
    for_seeds(0..10, 6, async |cluster| {
        cluster.found(5).await;
        cluster.put(1, "k", "acknowledged").await.unwrap();
        cluster.resume(6, &[1, 2]).await.unwrap();
        assert_eq!(cluster.sim.marked("meta.pledged"), 0, "it had a leader");

        let [a, b, c, d, e] = cluster.others(&[]);
        [c, d, e].iter().for_each(|&node| cluster.machine(node).lose_power());
        reboot(&cluster, [a, b, 6]).await;
        cluster.resume(6, &[c, d, e]).await.unwrap_err();
        cluster.boot(c).await;
        let refusal = cluster.resume(6, &[d]).await.unwrap_err().to_string();
        assert!(refusal.contains(&format!("--without n{},n{}", d.min(e), d.max(e))), "{refusal}");
        let survey = cluster.on(6, async |meta| meta.recovery_survey(&[], millis(1_000)).await);
        assert_eq!(survey.await.awaited().silent, ids([d, e]).into_iter().collect());
        assert_eq!(cluster.sim.marked("meta.pledged"), 0, "a refusal changes nothing");

        cluster.resume(6, &[d, e]).await.unwrap();
        assert_eq!(cluster.read(6, "k").await.unwrap().value, "acknowledged");
    });
}

/// Every write is on more than half of the disks.
#[test]
fn half_of_two_or_four_disks_may_be_empty_or_old() {
    for size in [2, 4] {
        for_seeds(0..20, size, async |cluster| {
            cluster.found(size).await;
            let old = Vec::from_iter((1..=size / 2).map(|node| cluster.machine(node).copy_disk()));
            cluster.put(1, "k", "acknowledged").await.unwrap();
            cluster.sim.sleep(millis(100)).await;
            let does_another_reboot = cluster.sim.chance(0.5);
            for (node, copy) in (1..).zip(&old) {
                match cluster.sim.chance(0.5) {
                    true => cluster.machine(node).wipe(),
                    false => cluster.machine(node).restore_disk(copy),
                }
            }
            reboot(&cluster, does_another_reboot.then_some(size)).await;
            for node in 1..=size / 2 {
                cluster.boot(node).await;
            }
            if does_another_reboot {
                cluster.end_wait(size, &[]).await;
            }
            cluster.until_caught_up(1..=size).await;
            assert_eq!(cluster.read(1, "k").await.unwrap().value, "acknowledged");
        });
    }
}

//! Old and empty disks.

use stratum_log::{MetaStore, Version};

use crate::cluster::{Cluster, for_seeds, ids, millis, name, with_and_without_resume_after};

#[test]
fn any_four_of_five_recover_from_a_total_loss_of_power() {
    with_and_without_resume_after(0..50, 5, async |cluster| {
        cluster.found(5).await;
        cluster.put(1, "k", "acknowledged").await.unwrap();
        let in_flight =
            cluster.try_on(2, async |meta| meta.swap("j", Version(0), "v".into()).await);
        let outage = async {
            cluster.sim.sleep(cluster.sim.between(millis(0)..millis(3))).await;
            (1..=5).for_each(|node| cluster.machine(node).lose_power());
        };
        tokio::join!(biased; in_flight, outage);

        let [a, b, c, d, dead] = cluster.others(&[]);
        for node in [a, b] {
            cluster.boot(node).await;
        }
        assert!(cluster.read(a, "k").await.is_err());
        let awaiting = cluster.status(a).awaiting.unwrap();
        assert!([c, d, dead].iter().all(|&it| awaiting.contains(&name(it))), "{awaiting}");

        for node in [c, d] {
            cluster.boot(node).await;
        }
        cluster.end_wait(a, &[dead]).await;
        cluster.until_caught_up([a, b, c, d]).await;
        assert_eq!(cluster.read(a, "k").await.unwrap().value, "acknowledged");
    });
}

/// Commits a write on a bare majority, of which two then die and the third forgets it. Returns
/// the one that forgot, and the two that still hold the write.
async fn leave_a_majority_that_never_heard_of_a_write(cluster: &Cluster) -> (u32, u32, u32) {
    let leader = cluster.found(5).await;
    let [forgetful, witness, c, d] = cluster.others(&[leader]);
    let old_disk = cluster.machine(forgetful).copy_disk();
    cluster.cut_both_ways(leader, c);
    cluster.cut_both_ways(leader, d);
    cluster.put(leader, "k", "acknowledged").await.unwrap();
    cluster.machine(forgetful).restore_disk(&old_disk);
    cluster.machine(leader).lose_power();
    cluster.machine(witness).lose_power();
    cluster.boot(forgetful).await;
    (forgetful, witness, leader)
}

#[test]
fn an_old_disk_does_not_help_a_majority_forget_a_write() {
    for_seeds(0..20, 5, async |cluster| {
        let (forgetful, witness, dead) =
            leave_a_majority_that_never_heard_of_a_write(&cluster).await;
        cluster.sim.sleep(millis(10_000)).await;
        assert!(cluster.read(forgetful, "k").await.is_err());
        cluster.boot(witness).await;
        cluster.end_wait(forgetful, &[dead]).await;
        cluster.until_caught_up([forgetful, witness]).await;
        assert_eq!(cluster.read(forgetful, "k").await.unwrap().value, "acknowledged");
    });
}

#[test]
fn two_disks_that_their_machines_saw_go_back_wait_for_the_last_witness() {
    for_seeds(0..20, 5, async |cluster| {
        let leader = cluster.found(5).await;
        let [a, b, c, d] = cluster.others(&[leader]);
        let old_disks = [a, b].map(|node| (node, cluster.machine(node).copy_disk()));
        [c, d].into_iter().for_each(|node| cluster.machine(node).kill());
        cluster.put(leader, "k", "acknowledged").await.unwrap();
        cluster.machine(leader).kill();
        old_disks.iter().for_each(|(node, disk)| cluster.machine(*node).restore_disk(disk));
        cluster.sim.sleep(millis(1_000)).await;
        for _ in 0..2 {
            for node in [a, b, c, d] {
                cluster.boot(node).await;
            }
            cluster.sim.sleep(millis(5_000)).await;
            assert!(cluster.read(c, "k").await.is_err());
            [a, b].into_iter().for_each(|node| cluster.machine(node).lose_power());
        }
        for node in [a, b] {
            cluster.boot(node).await;
        }
        cluster.resume(c, &[leader]).await.expect_err("three of five are lost or silent");
        cluster.boot(leader).await;
        cluster.until_caught_up(1..=5).await;
        assert_eq!(cluster.read(c, "k").await.unwrap().value, "acknowledged");

        // Once they have caught up, any four are enough again.
        cluster.sim.sleep(millis(1_000)).await;
        (1..=5).for_each(|node| cluster.machine(node).lose_power());
        for node in [a, b, c, d] {
            cluster.boot(node).await;
        }
        cluster.end_wait(c, &[leader]).await;
        cluster.until_caught_up([a, b, c, d]).await;
    });
}

#[test]
fn three_disks_that_their_machines_saw_go_back_wait_for_an_operator() {
    for_seeds(0..10, 5, async |cluster| {
        let leader = cluster.found(5).await;
        let [a, b, c, d] = cluster.others(&[leader]);
        let old_disks = [leader, a, b].map(|node| (node, cluster.machine(node).copy_disk()));
        [c, d].into_iter().for_each(|node| cluster.machine(node).kill());
        cluster.put(leader, "k", "acknowledged").await.unwrap();
        old_disks.iter().for_each(|(node, disk)| cluster.machine(*node).restore_disk(disk));
        cluster.sim.sleep(millis(1_000)).await;
        for node in 1..=5 {
            cluster.boot(node).await;
        }
        cluster.sim.sleep(millis(5_000)).await;
        let read = cluster.read(c, "k").await;
        let is_lost = read.is_ok_and(|it| it.version == Version::ZERO);
        assert!(!is_lost, "it goes on without the acknowledged write");

        let awaiting = cluster.status(a).awaiting.unwrap();
        assert!(awaiting.contains("stratum recover") && awaiting.contains(&name(b)), "{awaiting}");
        cluster.rebuild(c).await.unwrap();
        cluster.until_caught_up(1..=5).await;
        cluster.put(a, "k", "anew").await.unwrap();
        cluster.boot(a).await;
        cluster.until_caught_up(1..=5).await;
    });
}

#[test]
fn a_store_whose_disks_were_all_put_back_goes_on_unasked() {
    for size in [1, 3, 5] {
        for_seeds(0..20, size, async |cluster| {
            cluster.found(size).await;
            cluster.put(1, "k", "copied").await.unwrap();
            cluster.sim.sleep(millis(100)).await;
            let copies = Vec::from_iter((1..=size).map(|node| cluster.machine(node).copy_disk()));
            cluster.put(1, "k", "later").await.unwrap();
            cluster.sim.sleep(millis(100)).await;
            (1..).zip(&copies).for_each(|(node, copy)| cluster.machine(node).restore_disk(copy));
            for node in 1..=size {
                cluster.boot(node).await;
                cluster.sim.sleep(cluster.sim.between(millis(0)..millis(500))).await;
            }
            cluster.until_caught_up(1..=size).await;
            assert_eq!(cluster.sim.marked("meta.rollback_found"), u64::from(size));
            assert_eq!(cluster.read(1, "k").await.unwrap().value, "copied");
        });
    }
}

/// Four disks go back as their machines reboot, which is more than is tolerated. Then the fifth
/// returns. Raft panicked, or kept that one's registers and applied the others' log to them.
#[test]
fn a_member_of_a_lost_history_stops_and_says_so() {
    for (elections, later_writes) in [(0, 0), (0, 50), (4, 3)] {
        for_seeds(0..10, 5, async |cluster| {
            cluster.found(5).await;
            let old = [1, 2, 3, 4].map(|node| (node, cluster.machine(node).copy_disk()));
            for to in ids([2, 3]).into_iter().cycle().take(elections) {
                cluster.on(1, async move |meta| meta.hand_over_leadership(to).await).await.unwrap();
            }
            for _ in 0..100 {
                cluster.put(1, "lost", "v").await.unwrap();
            }
            cluster.sim.sleep(millis(100)).await;
            (1..=5).for_each(|node| cluster.machine(node).lose_power());
            for (node, copy) in &old {
                cluster.machine(*node).restore_disk(copy);
                cluster.boot(*node).await;
            }
            cluster.resume(1, &[5]).await.unwrap();
            cluster.until_caught_up(1..=4).await;
            for _ in 0..later_writes {
                cluster.put(1, "k", "v").await.unwrap();
            }
            cluster.boot(5).await;
            cluster.sim.sleep(millis(5_000)).await;
            for _ in 0..150 {
                cluster.put(5, "j", "v").await.unwrap();
            }

            let shown = ["lost", "j"].map(|key| cluster.meta(5).watch(key));
            cluster.sim.sleep(millis(5_000)).await;
            assert_eq!(shown.map(|it| it.borrow().version), [Version::ZERO, Version(150)]);
            let awaiting = cluster.status(5).awaiting.unwrap_or_default();
            assert!(awaiting.contains("two histories"), "{awaiting}");
            cluster.machine(5).wipe();
            cluster.boot(5).await;
            cluster.until_caught_up(1..=5).await;
        });
    }
}

/// Four disks go back past `lost_writes` and `elections`, and the store is resumed without n5.
async fn resume_without_the_only_witness(cluster: &Cluster, elections: usize, lost_writes: usize) {
    cluster.found(5).await;
    let old = [1, 2, 3, 4].map(|node| (node, cluster.machine(node).copy_disk()));
    for to in ids([2, 3]).into_iter().cycle().take(elections) {
        cluster.on(1, async move |meta| meta.hand_over_leadership(to).await).await.unwrap();
    }
    for _ in 0..lost_writes {
        cluster.put(1, "lost", "v").await.unwrap();
        cluster.sim.sleep(millis(20)).await;
    }
    (1..=5).for_each(|node| cluster.machine(node).lose_power());
    for (node, copy) in &old {
        cluster.machine(*node).restore_disk(copy);
        cluster.boot(*node).await;
    }
    cluster.resume(1, &[5]).await.unwrap();
    cluster.until_caught_up(1..=4).await;
}

fn has_stopped_for_two_histories(cluster: &Cluster, node: u32) -> bool {
    cluster.status(node).awaiting.is_some_and(|it| it.contains("two histories"))
}

/// It has no snapshot of the lost writes, or the leader's snapshot is past its own.
#[test]
fn a_member_of_a_lost_history_stops_however_long_either_log_is() {
    for (lost_writes, later_writes) in [(100, 300), (3, 0), (3, 300)] {
        for_seeds(0..10, 5, async |cluster| {
            resume_without_the_only_witness(&cluster, 0, lost_writes).await;
            for _ in 0..later_writes {
                cluster.put(1, "k", "v").await.unwrap();
            }
            for _ in 0..2 {
                cluster.boot(5).await;
                cluster.until("n5 stops", || has_stopped_for_two_histories(&cluster, 5)).await;
                cluster.put(5, "j", "v").await.unwrap();
                cluster.machine(5).lose_power();
            }
        });
    }
}

/// Only n5 installs the seed of a refounding. The store is then resumed without it.
#[test]
fn a_member_drops_its_seed_only_if_the_leader_has_its_committed_writes() {
    for is_last_copy in [true, false] {
        for_seeds(0..10, 5, async |cluster| {
            cluster.found(5).await;
            let old = [1, 2, 3, 4].map(|node| (node, cluster.machine(node).copy_disk()));
            for _ in 0..3 {
                cluster.put(1, "k", "acknowledged").await.unwrap();
                cluster.sim.sleep(millis(20)).await;
            }
            (1..=5).for_each(|node| cluster.machine(node).lose_power());
            (1..=4).for_each(|node| cluster.machine(node).set_disk_latency(millis(50)..millis(60)));
            for node in 1..=5 {
                cluster.boot(node).await;
            }
            cluster.sim.next_mark("meta.seed_installed").await;
            (1..=5).for_each(|node| cluster.machine(node).lose_power());
            for (node, copy) in &old {
                if is_last_copy {
                    cluster.machine(*node).restore_disk(copy);
                }
                cluster.boot(*node).await;
            }
            cluster.resume(1, &[5]).await.unwrap();
            cluster.until_caught_up(1..=4).await;
            // Until the term is past that of the seed.
            for to in ids([2, 3]).into_iter().cycle().take(8) {
                cluster.on(1, async move |meta| meta.hand_over_leadership(to).await).await.unwrap();
            }
            cluster.boot(5).await;
            let is_dropped = || cluster.sim.marked("meta.seed_dropped") > 0;
            let has_decided = || is_dropped() || has_stopped_for_two_histories(&cluster, 5);
            cluster.until("n5 decides", has_decided).await;
            assert_eq!(is_dropped(), !is_last_copy, "whether the seed was dropped");
        });
    }
}

/// All five reboot together, and the lost history's log has the higher term.
#[test]
fn a_refounding_on_a_lost_history_does_not_replace_the_resumed_one() {
    for_seeds(0..10, 5, async |cluster| {
        resume_without_the_only_witness(&cluster, 8, 3).await;
        for _ in 0..3 {
            cluster.put(1, "k", "acknowledged").await.unwrap();
            cluster.sim.sleep(millis(20)).await;
        }
        (1..=4).for_each(|node| cluster.machine(node).lose_power());
        for node in (1..=5).rev() {
            cluster.boot(node).await;
        }
        let any_has_stopped = || (1..=5).any(|node| has_stopped_for_two_histories(&cluster, node));
        cluster.until("a member stops", any_has_stopped).await;
        cluster.machine(5).wipe();
        (1..=4).for_each(|node| cluster.machine(node).kill());
        for node in 1..=5 {
            cluster.boot(node).await;
        }
        cluster.until_whole(true).await;
        assert_eq!(cluster.read(1, "k").await.unwrap().value, "acknowledged");
    });
}

/// Two members are cut off, and a third is empty. The node that rebuilds the store is killed when
/// only its own member has been replaced. Returns that node and the two that it has yet to reach.
async fn cut_a_rebuilding_short(cluster: &Cluster) -> [u32; 3] {
    cluster.found(5).await;
    let [asked, other, emptied, d, e] = cluster.others(&[]);
    for node in [asked, other, emptied] {
        [d, e].iter().for_each(|&absent| cluster.cut_both_ways(node, absent));
    }
    cluster.machine(emptied).wipe();
    cluster.boot(emptied).await;
    cluster.sim.sleep(millis(5_000)).await;
    let survey = cluster.on(asked, async |meta| meta.recovery_survey(&[], millis(1_000)).await);
    let (survey, host) = (survey.await, cluster.peers(asked).host().clone());
    let now = host.wall_time();
    host.spawn(async move { drop(survey.rebuild(survey.registers(), now).await) }).detach();
    // The links hold each message for a while, so that the cut comes before the seed is installed.
    [other, emptied].iter().for_each(|&it| cluster.sim.delay(&name(asked), &name(it), millis(20)));
    cluster.sim.next_mark("meta.pledges_confirmed").await;
    [other, emptied].iter().for_each(|&node| cluster.sim.cut(&name(asked), &name(node)));
    cluster.sim.sleep(millis(100)).await;
    assert_eq!(cluster.sim.marked("meta.seed_installed"), 1);
    cluster.machine(asked).kill();
    [asked, other, emptied]
}

/// The absent are back before the rebuilt store has reached the others, so the old one goes on.
async fn let_a_rebuilding_arrive_late(cluster: &Cluster) {
    let [asked, ..] = cut_a_rebuilding_short(cluster).await;
    cluster.sim.sleep(millis(3_000)).await;
    cluster.sim.heal_all();
    cluster.sim.sleep(millis(3_000)).await;
    cluster.boot(asked).await;
    cluster.sim.sleep(millis(20_000)).await;
}

#[test]
fn the_store_serves_after_a_rebuilding_that_arrived_late() {
    for_seeds(0..100, 5, async |cluster| {
        let_a_rebuilding_arrive_late(&cluster).await;
        cluster.put(1, "k", "v").await.expect("the store has no leader");
    });
}

#[test]
fn a_late_rebuilding_stops_no_member() {
    for_seeds(0..30, 5, async |cluster| {
        let_a_rebuilding_arrive_late(&cluster).await;
        cluster.until_caught_up(1..=5).await;
    });
}

#[test]
fn a_rebuilding_that_was_cut_short_does_not_undo_what_the_old_store_did_since() {
    for_seeds(0..60, 5, async |cluster| {
        let [asked, other, emptied] = cut_a_rebuilding_short(&cluster).await;
        // What was on its way to them is lost.
        for node in [other, emptied] {
            cluster.machine(node).kill();
            cluster.boot(node).await;
        }
        cluster.sim.heal_all();
        cluster.end_wait(other, &[asked]).await;
        cluster.put(other, "k", "acknowledged").await.unwrap();
        cluster.boot(asked).await;
        cluster.sim.sleep(millis(20_000)).await;
        let found = cluster.read(other, "k").await.unwrap();
        assert_eq!(found.value, "acknowledged", "an acknowledged write is lost");
    });
}

#[test]
fn an_operator_may_go_on_without_the_absent_and_lose_that_write() {
    for_seeds(0..5, 5, async |cluster| {
        let (forgetful, ..) = leave_a_majority_that_never_heard_of_a_write(&cluster).await;
        cluster.sim.sleep(millis(1_000)).await;
        cluster.rebuild(forgetful).await.unwrap();
        cluster.until_caught_up([forgetful]).await;
        assert_eq!(cluster.read(forgetful, "k").await.unwrap().version, Version::ZERO);
    });
}

/// As in a cluster that grew from one node.
#[test]
fn an_empty_node_whose_only_seed_is_empty_too_finds_what_is_left() {
    for_seeds(0..5, 5, async |mut cluster| {
        cluster.found(5).await;
        cluster.put(1, "k", "kept").await.unwrap();
        cluster.until_caught_up(1..=5).await;
        cluster.sim.sleep(millis(100)).await;
        cluster.settings.seeds = ids([1]);
        (1..=3).for_each(|node| cluster.machine(node).wipe());
        (4..=5).for_each(|node| cluster.machine(node).lose_power());
        for node in 1..=5 {
            cluster.boot(node).await;
        }
        cluster.sim.sleep(millis(10_000)).await;
        cluster.rebuild(2).await.unwrap();
        cluster.until_caught_up(1..=5).await;
        assert_eq!(cluster.read(2, "k").await.unwrap().value, "kept");
    });
}

#[test]
fn a_write_that_rests_on_a_forgotten_acknowledgement_is_not_lost() {
    for_seeds(0..30, 5, async |cluster| {
        let (sim, leader) = (&cluster.sim, cluster.found(5).await);
        let [forgetful, late, c, d] = cluster.others(&[leader]);
        cluster.put(leader, "k", "old").await.unwrap();
        sim.sleep(millis(20)).await;
        let (old_disk, shown) =
            (cluster.machine(forgetful).copy_disk(), cluster.meta(leader).watch("k"));

        // The leader has two copies of three when it is paused. A third is stuck in the network.
        [late, c, d].iter().for_each(|&node| sim.cut(&name(leader), &name(node)));
        [c, d].iter().for_each(|&node| cluster.cut_both_ways(late, node));
        let swap =
            cluster.on(leader, async |meta| meta.swap("k", Version(1), "stuck".into()).await);
        assert!(sim.host().timeout(millis(10), swap).await.is_err());
        cluster.machine(leader).pause();

        // The second copy is forgotten, and the leader then counts it with the third.
        cluster.machine(forgetful).restore_disk(&old_disk);
        cluster.boot(forgetful).await;
        sim.sleep(sim.between(millis(0)..millis(3_000))).await;
        cluster.cut_both_ways(forgetful, late);
        cluster.cut_both_ways(forgetful, leader);

        sim.heal(&name(leader), &name(late));
        cluster.machine(leader).resume();
        sim.sleep(millis(3_000)).await;
        cluster.read(c, "k").await.expect_err("the forgetful member has no vote");
        let committed = shown.borrow().clone();
        sim.heal_all();
        cluster.until_caught_up(1..=5).await;
        assert!(cluster.read(c, "k").await.unwrap().version >= committed.version);
    });
}

#[test]
fn an_idle_leader_refills_a_member_that_lost_what_it_acknowledged() {
    for_seeds(0..20, 5, async |cluster| {
        let leader = cluster.found(5).await;
        let [forgetful, ..] = cluster.others::<4>(&[leader]);
        let old_disk = cluster.machine(forgetful).copy_disk();
        for _ in 0..*cluster.sim.pick(&[3, 100]) {
            cluster.put(leader, "k", "v").await.unwrap();
        }
        cluster.sim.sleep(millis(100)).await;
        cluster.machine(forgetful).restore_disk(&old_disk);
        cluster.boot(forgetful).await;
        let took = cluster.until_caught_up([forgetful]).await;
        assert!(took < millis(500), "{took:?}");
    });
}

#[test]
fn two_members_wiped_at_once_rejoin_and_then_carry_the_store() {
    for_seeds(0..30, 5, async |cluster| {
        cluster.found(5).await;
        cluster.put(1, "k", "kept").await.unwrap();
        let [a, b, c, d, _] = cluster.others(&[]);
        [a, b].iter().for_each(|&node| cluster.machine(node).wipe());
        for node in [a, b] {
            cluster.boot(node).await;
        }
        assert!(!cluster.status(a).voting);
        cluster.until("both vote", || cluster.status(a).voting && cluster.status(b).voting).await;
        cluster.until_caught_up(1..=5).await;

        [c, d].iter().for_each(|&node| cluster.machine(node).kill());
        assert_eq!(cluster.read(a, "k").await.unwrap().value, "kept");
        assert_eq!(cluster.status(a).members, ids(1..=5));
    });
}

#[test]
fn a_disk_from_before_a_wipe_rejoins_too() {
    for_seeds(0..10, 5, async |cluster| {
        cluster.found(5).await;
        let ancient = cluster.machine(3).copy_disk();
        cluster.machine(3).wipe();
        cluster.boot(3).await;
        cluster.until("it votes", || cluster.status(3).voting).await;
        cluster.put(1, "k", "v").await.unwrap();
        cluster.machine(3).restore_disk(&ancient);
        cluster.boot(3).await;
        cluster.until_caught_up(1..=5).await;
        assert!(cluster.status(3).voting);
    });
}

#[test]
fn a_founder_put_back_to_when_it_was_alone_does_not_start_a_second_store() {
    for_seeds(0..30, 5, async |cluster| {
        let copying = async {
            let has_log = || cluster.machine(1).files().iter().any(|(path, _)| path == "meta/log");
            cluster.until("it is founded", has_log).await;
            cluster.sim.sleep(cluster.sim.between(millis(0)..millis(30))).await;
            cluster.machine(1).copy_disk()
        };
        let (_, early) = tokio::join!(biased; cluster.found(5), copying);
        cluster.put(2, "k", "acknowledged").await.unwrap();

        cluster.sim.isolate("n1");
        cluster.machine(1).restore_disk(&early);
        cluster.boot(1).await;
        cluster.sim.sleep(millis(3_000)).await;
        assert_eq!(cluster.status(1).leader, None);
        cluster.sim.heal_all();
        cluster.until_caught_up(1..=5).await;
        assert_eq!(cluster.read(1, "k").await.unwrap().value, "acknowledged");
    });
}

#[test]
fn a_member_is_back_soon_after_a_loss_of_power_that_nobody_noticed() {
    for_seeds(0..20, 5, async |cluster| {
        let leader = cluster.found(5).await;
        let [victim, ..] = cluster.others::<4>(&[leader]);
        cluster.sim.sleep(millis(2_500)).await;
        cluster.machine(victim).lose_power();
        cluster.boot(victim).await;
        let took = cluster.until_caught_up([victim]).await;
        assert!(took < millis(500), "{took:?}");
    });
}

//! Some members are long away, and the rest, called the core here, serve without them.

use std::cell::Cell;
use std::sync::Arc;

use stratum_log::{MetaStore, Swap, Version};
use stratum_meta::Meta;

use crate::cluster::{Cluster, for_seeds, millis, name, with_and_without_resume_after};

/// Pauses `away` for long, and writes without them.
async fn serve_without(cluster: &Cluster, away: &[u32], writer: u32) {
    away.iter().for_each(|&node| cluster.machine(node).pause());
    cluster.sim.sleep(millis(15_000)).await;
    // In half of the runs, a snapshot then holds the membership.
    for _ in 0..*cluster.sim.pick(&[1, 50]) {
        cluster.put(writer, "k", "acknowledged").await.unwrap();
    }
}

async fn check_that_it_serves(cluster: &Cluster, nodes: &[u32]) {
    cluster.sim.sleep(millis(5_000)).await;
    cluster.put(nodes[0], "j", "v").await.unwrap();
    cluster.until_caught_up(nodes.to_vec()).await;
    assert_eq!(cluster.read(nodes[0], "k").await.unwrap().value, "acknowledged");
}

#[test]
fn either_of_two_that_were_long_away_can_stand_in_for_a_third() {
    with_and_without_resume_after(0..20, 5, async |cluster| {
        cluster.found(5).await;
        let [a, b, dying, back, away] = cluster.others(&[]);
        serve_without(&cluster, &[back, away], a).await;
        cluster.machine(dying).lose_power();
        cluster.machine(back).resume();
        check_that_it_serves(&cluster, &[a, b, back]).await;

        // These three are the core in turn.
        cluster.sim.sleep(millis(10_000)).await;
        cluster.machine(back).lose_power();
        cluster.boot(back).await;
        cluster.end_wait(a, &[dying, away]).await;
        check_that_it_serves(&cluster, &[a, b, back]).await;
    });
}

#[test]
fn any_two_disks_may_be_lost_while_two_members_are_long_away() {
    for_seeds(0..40, 5, async |cluster| {
        cluster.found(5).await;
        let [writer, _, _, d, e] = cluster.others(&[]);
        serve_without(&cluster, &[d, e], writer).await;
        let [first, second, ..]: [u32; 5] = cluster.others(&[]);
        [first, second].iter().for_each(|&node| cluster.machine(node).wipe());
        for node in [d, e].into_iter().filter(|node| ![first, second].contains(node)) {
            cluster.machine(node).resume();
        }
        for node in [first, second] {
            cluster.boot(node).await;
        }
        check_that_it_serves(&cluster, &[1, 2, 3, 4, 5]).await;

        (1..=5).for_each(|node| cluster.machine(node).lose_power());
        for node in 1..=5 {
            cluster.boot(node).await;
        }
        check_that_it_serves(&cluster, &[1, 2, 3, 4, 5]).await;
    });
}

/// The two keep their IDs, and so make a majority with the one that has every write.
async fn lose_two_of_the_core_beside_two_killed(cluster: &Cluster, restarts_third: bool) {
    cluster.found(5).await;
    cluster.sim.sleep(millis(1_000)).await;
    let [kept, b, c, d, e] = cluster.others(&[]);
    [d, e].iter().for_each(|&node| cluster.machine(node).kill());
    cluster.sim.sleep(millis(5_000)).await;
    cluster.put(kept, "k", "acknowledged").await.unwrap();
    [b, c].iter().for_each(|&node| cluster.machine(node).wipe());
    if restarts_third {
        cluster.boot(kept).await;
    }
    for node in [b, c, d, e] {
        cluster.boot(node).await;
    }
}

#[test]
fn two_disks_of_the_core_may_be_lost_while_the_other_two_members_are_killed() {
    for_seeds(0..20, 5, async |cluster| {
        lose_two_of_the_core_beside_two_killed(&cluster, false).await;
        check_that_it_serves(&cluster, &[1, 2, 3, 4, 5]).await;
    });
}

#[test]
fn the_last_of_the_core_may_be_killed_as_the_others_lose_their_disks() {
    for_seeds(0..20, 5, async |cluster| {
        lose_two_of_the_core_beside_two_killed(&cluster, true).await;
        cluster.until_caught_up(1..=5).await;
        check_that_it_serves(&cluster, &[1, 2, 3, 4, 5]).await;
    });
}

/// The disk that it leaves keeps its ID, which with those that are away would make a majority.
#[test]
fn one_of_the_core_that_moves_takes_no_write_until_the_others_know() {
    for size in [3, 5] {
        for_seeds(0..10, size, async |cluster| {
            cluster.found(size).await;
            let mut nodes = Vec::from_iter(1..=size);
            cluster.sim.shuffle(&mut nodes);
            let (moved, (core, away)) = (nodes[0], nodes[1..].split_at(nodes.len() / 2));
            serve_without(&cluster, away, moved).await;
            let machine = cluster.machine(moved);
            let (memory, left_behind) = (machine.leave_machine(), machine.copy_disk());
            cluster.boot(moved).await;
            cluster.sim.sleep(millis(15_000)).await;
            cluster.put(moved, "i", "v").await.unwrap_err();
            away.iter().for_each(|&node| cluster.machine(node).resume());
            cluster.until_caught_up(1..=size).await;
            cluster.put(moved, "i", "acknowledged").await.unwrap();

            machine.return_to_machine(memory);
            machine.restore_disk(&left_behind);
            core[1..].iter().for_each(|&node| cluster.machine(node).wipe());
            for &node in core.iter().chain([&moved]) {
                cluster.boot(node).await;
            }
            check_that_it_serves(&cluster, &nodes).await;
            assert_eq!(cluster.read(moved, "i").await.unwrap().value, "acknowledged");
        });
    }
}

#[test]
fn one_disk_of_three_may_be_lost_while_another_member_is_long_away() {
    for_seeds(0..20, 3, async |cluster| {
        cluster.found(3).await;
        let [kept, lost, away] = cluster.others(&[4, 5]);
        serve_without(&cluster, &[away], kept).await;
        cluster.machine(lost).wipe();
        cluster.machine(away).resume();
        cluster.boot(lost).await;
        check_that_it_serves(&cluster, &[1, 2, 3]).await;
    });
}

/// As when it starts before its disk is mounted.
#[test]
fn one_of_the_core_may_start_on_an_empty_folder_and_then_on_its_own() {
    with_and_without_resume_after(0..10, 3, async |cluster| {
        cluster.found(3).await;
        let [kept, mistaken, away] = cluster.others(&[4, 5]);
        serve_without(&cluster, &[away], kept).await;
        let (machine, own) = (cluster.machine(mistaken), cluster.machine(mistaken).copy_disk());
        machine.wipe();
        cluster.boot(mistaken).await;
        cluster.sim.sleep(millis(5_000)).await;
        machine.restore_disk(&own);
        cluster.boot(mistaken).await;
        cluster.end_wait(kept, &[away]).await;
        check_that_it_serves(&cluster, &[kept, mistaken]).await;
    });
}

#[test]
fn a_core_that_was_given_up_in_error_does_not_forget_a_write() {
    for_seeds(0..20, 3, async |cluster| {
        let sim = &cluster.sim;
        cluster.found(3).await;
        let [kept, mistaken, away] = cluster.others(&[4, 5]);
        serve_without(&cluster, &[away], kept).await;
        let (machine, own) = (cluster.machine(mistaken), cluster.machine(mistaken).copy_disk());
        machine.wipe();
        cluster.machine(away).resume();
        cluster.boot(mistaken).await;
        sim.sleep(sim.between(millis(0)..millis(50))).await;
        machine.restore_disk(&own);
        sim.sleep(millis(2_000)).await;
        cluster.put(kept, "k", "acknowledged").await.unwrap();
        let old_disk = cluster.machine(kept).copy_disk();
        cluster.boot(mistaken).await;
        cluster.until_caught_up([kept, mistaken]).await;
        cluster.put(kept, "i", "v").await.unwrap();
        sim.sleep(millis(5_000)).await;
        let is_healthy = cluster.status(away).caught_up;

        sim.isolate(&name(mistaken));
        sim.sleep(millis(2_000)).await;
        cluster.put(kept, "j", "v").await.unwrap();
        [kept, away].iter().for_each(|&node| cluster.machine(node).lose_power());
        cluster.machine(kept).restore_disk(&old_disk);
        sim.heal_all();
        cluster.boot(kept).await;
        sim.sleep(millis(5_000)).await;
        let is_missing = cluster.read(kept, "j").await.is_ok_and(|it| it.version == Version::ZERO);
        assert!(!is_missing, "an acknowledged write is lost");
        assert!(is_healthy);
    });
}

/// Starts the whole core as it was, while the others are off. A loss of power looks just the same.
async fn check_return_of_the_core(cluster: &Cluster, core: &[u32]) {
    for &node in core {
        cluster.boot(node).await;
    }
    cluster.sim.sleep(millis(5_000)).await;
    let is_missing = cluster.read(core[0], "j").await.is_ok_and(|it| it.version == Version::ZERO);
    assert!(!is_missing, "an acknowledged write is lost");
}

#[test]
fn a_core_that_was_given_up_does_not_go_on_when_its_disks_return() {
    for_seeds(0..20, 3, async |cluster| {
        cluster.found(3).await;
        let [kept, mistaken, away] = cluster.others(&[4, 5]);
        serve_without(&cluster, &[away], kept).await;
        let [old, own] = [kept, mistaken].map(|node| cluster.machine(node).copy_disk());
        cluster.machine(mistaken).wipe();
        cluster.machine(away).resume();
        cluster.boot(mistaken).await;
        cluster.sim.sleep(cluster.sim.between(millis(0)..millis(50))).await;
        cluster.machine(mistaken).restore_disk(&own);
        cluster.sim.sleep(millis(2_000)).await;
        cluster.put(kept, "j", "acknowledged").await.unwrap();
        (1..=3).for_each(|node| cluster.machine(node).lose_power());
        cluster.machine(kept).restore_disk(&old);
        check_return_of_the_core(&cluster, &[kept, mistaken]).await;
    });
}

#[test]
fn a_core_that_an_operator_went_on_without_does_not_go_on_when_it_returns() {
    for_seeds(0..20, 5, async |cluster| {
        cluster.found(5).await;
        let [kept, b, c, d, e] = cluster.others(&[]);
        serve_without(&cluster, &[d, e], kept).await;
        let old = cluster.machine(kept).copy_disk();
        [b, c].iter().for_each(|&node| cluster.machine(node).lose_power());
        [d, e].iter().for_each(|&node| cluster.machine(node).resume());
        cluster.machine(kept).lose_power();
        cluster.boot(kept).await;
        cluster.sim.sleep(millis(10_000)).await;
        cluster.rebuild(d).await.unwrap();
        check_that_it_serves(&cluster, &[kept, d, e]).await;
        [kept, d, e].iter().for_each(|&node| cluster.machine(node).lose_power());
        cluster.machine(kept).restore_disk(&old);
        check_return_of_the_core(&cluster, &[kept, b, c]).await;
    });
}

/// Starts the whole core as it was. It must wait for the others, and then have what they have.
async fn check_that_the_old_core_waits(cluster: &Cluster, core: &[u32], others: &[u32]) {
    check_return_of_the_core(cluster, core).await;
    // A second start must not hide the rollback.
    check_return_of_the_core(cluster, core).await;
    for &node in others {
        cluster.boot(node).await;
    }
    cluster.until_whole(true).await;
    assert_eq!(cluster.read(core[0], "j").await.unwrap().version, Version(1));
}

#[test]
fn a_core_that_was_given_up_does_not_go_on_if_a_machine_saw_the_store_go_on() {
    for_seeds(0..20, 3, async |cluster| {
        cluster.found(3).await;
        let [kept, mistaken, away] = cluster.others(&[4, 5]);
        serve_without(&cluster, &[away], kept).await;
        let [old, own] = [kept, mistaken].map(|node| cluster.machine(node).copy_disk());
        cluster.machine(mistaken).wipe();
        cluster.machine(away).resume();
        cluster.boot(mistaken).await;
        cluster.sim.sleep(cluster.sim.between(millis(0)..millis(50))).await;
        cluster.machine(mistaken).restore_disk(&own);
        cluster.sim.sleep(millis(2_000)).await;
        cluster.put(kept, "j", "acknowledged").await.unwrap();
        cluster.machine(away).lose_power();
        cluster.machine(kept).restore_disk(&old);
        check_that_the_old_core_waits(&cluster, &[kept, mistaken], &[away]).await;
    });
}

#[test]
fn an_old_core_does_not_go_on_when_a_member_went_back_as_it_applied_its_log_again() {
    for_seeds(0..40, 3, async |cluster| {
        cluster.found(3).await;
        let [kept, mistaken, away] = cluster.others(&[4, 5]);
        serve_without(&cluster, &[away], kept).await;
        let [old, own] = [kept, mistaken].map(|node| cluster.machine(node).copy_disk());
        cluster.machine(mistaken).wipe();
        cluster.machine(away).resume();
        cluster.boot(mistaken).await;
        cluster.until_caught_up(1..=3).await;
        cluster.put(kept, "j", "acknowledged").await.unwrap();
        cluster.boot(kept).await;
        cluster.sim.sleep(cluster.sim.between(millis(0)..millis(20))).await;
        cluster.machine(kept).restore_disk(&old);
        cluster.machine(mistaken).restore_disk(&own);
        cluster.machine(away).kill();
        check_return_of_the_core(&cluster, &[kept, mistaken]).await;
    });
}

/// Its leader was cut off in mid-write, so its log is longer than that of the store that went on.
#[test]
fn entries_that_were_never_committed_do_not_make_an_old_core_look_new() {
    for_seeds(0..20, 3, async |cluster| {
        let mistaken = cluster.found(3).await;
        let [kept, away] = cluster.others(&[mistaken, 4, 5]);
        serve_without(&cluster, &[away], kept).await;
        cluster.write_in_vain(mistaken).await;
        let [old, own] = [kept, mistaken].map(|node| cluster.machine(node).copy_disk());
        cluster.machine(mistaken).wipe();
        cluster.sim.heal_all();
        cluster.machine(away).resume();
        cluster.boot(mistaken).await;
        cluster.sim.sleep(cluster.sim.between(millis(0)..millis(50))).await;
        cluster.machine(mistaken).restore_disk(&own);
        cluster.sim.sleep(millis(2_000)).await;
        cluster.put(kept, "j", "acknowledged").await.unwrap();
        cluster.machine(away).lose_power();
        cluster.machine(kept).restore_disk(&old);
        check_that_the_old_core_waits(&cluster, &[kept, mistaken], &[away]).await;
    });
}

#[test]
fn a_core_that_an_operator_went_on_without_does_not_go_on_if_a_machine_saw_that() {
    for_seeds(0..20, 5, async |cluster| {
        cluster.found(5).await;
        let [kept, b, c, d, e] = cluster.others(&[]);
        serve_without(&cluster, &[d, e], kept).await;
        let old = cluster.machine(kept).copy_disk();
        [b, c].iter().for_each(|&node| cluster.machine(node).lose_power());
        [d, e].iter().for_each(|&node| cluster.machine(node).resume());
        cluster.machine(kept).lose_power();
        cluster.boot(kept).await;
        cluster.sim.sleep(millis(10_000)).await;
        cluster.rebuild(d).await.unwrap();
        check_that_it_serves(&cluster, &[kept, d, e]).await;
        [d, e].iter().for_each(|&node| cluster.machine(node).lose_power());
        cluster.machine(kept).restore_disk(&old);
        check_that_the_old_core_waits(&cluster, &[kept, b, c], &[d, e]).await;
    });
}

#[test]
fn an_old_core_does_not_go_on_when_its_last_member_comes_back_on_another_machine() {
    for_seeds(0..20, 5, async |cluster| {
        cluster.found(5).await;
        let [kept, b, c, d, e] = cluster.others(&[]);
        serve_without(&cluster, &[d, e], kept).await;
        let old = cluster.machine(kept).copy_disk();
        [b, c].iter().for_each(|&node| cluster.machine(node).lose_power());
        [d, e].iter().for_each(|&node| cluster.machine(node).resume());
        cluster.machine(kept).lose_power();
        cluster.boot(kept).await;
        cluster.sim.sleep(millis(10_000)).await;
        cluster.rebuild(d).await.unwrap();
        check_that_it_serves(&cluster, &[kept, d, e]).await;
        [d, e].iter().for_each(|&node| cluster.machine(node).kill());
        cluster.machine(kept).leave_machine();
        cluster.machine(kept).restore_disk(&old);
        check_return_of_the_core(&cluster, &[kept, b, c]).await;
    });
}

#[test]
fn an_old_core_does_not_go_on_when_its_last_member_had_applied_nothing_of_the_new_store() {
    for_seeds(0..20, 5, async |cluster| {
        cluster.found(5).await;
        let [kept, b, c, d, e] = cluster.others(&[]);
        serve_without(&cluster, &[d, e], kept).await;
        let [old, own] = [kept, b].map(|node| cluster.machine(node).copy_disk());
        cluster.machine(c).kill();
        cluster.machine(b).wipe();
        cluster.boot(b).await;
        [d, e].iter().for_each(|&node| cluster.machine(node).resume());
        cluster.machine(kept).lose_power();
        cluster.boot(kept).await;
        cluster.sim.sleep(millis(10_000)).await;
        cluster.rebuild(d).await.unwrap();
        cluster.machine(kept).restore_disk(&old);
        check_that_it_serves(&cluster, &[b, d, e]).await;
        [d, e].iter().for_each(|&node| cluster.machine(node).kill());
        cluster.machine(b).restore_disk(&own);
        check_return_of_the_core(&cluster, &[kept, b, c]).await;
    });
}

#[test]
fn one_of_the_core_may_go_back_in_mid_write_on_a_machine_that_stays_up() {
    for size in [3, 5] {
        for_seeds(0..20, size, async |cluster| {
            let leader = cluster.found(size).await;
            let mut nodes = Vec::from_iter(1..=size);
            nodes.sort_by_key(|&node| node != leader);
            let (core, away) = nodes.split_at(nodes.len() / 2 + 1);
            let old = cluster.machine(leader).copy_disk();
            serve_without(&cluster, away, leader).await;
            cluster.sim.isolate(&name(leader));
            let swap = async |meta: Arc<Meta>| meta.swap("i", Version::ZERO, "v".into()).await;
            cluster.on(leader, swap).await.unwrap_err();
            cluster.machine(leader).restore_disk(&old);
            cluster.sim.heal_all();
            cluster.boot(leader).await;
            cluster.sim.sleep(millis(5_000)).await;
            cluster.resume(leader, away).await.expect_err("a majority is lost or silent");
            cluster.machine(away[0]).resume();
            check_that_it_serves(&cluster, core).await;
        });
    }
}

#[test]
fn a_reboot_four_seconds_after_two_deaths_waits_for_nobody() {
    with_and_without_resume_after(0..20, 5, async |cluster| {
        cluster.found(5).await;
        let [a, b, rebooted, d, e] = cluster.others(&[]);
        cluster.put(a, "k", "acknowledged").await.unwrap();
        [d, e].iter().for_each(|&node| cluster.machine(node).lose_power());
        cluster.sim.sleep(millis(4_000)).await;
        cluster.machine(rebooted).lose_power();
        cluster.boot(rebooted).await;
        cluster.end_wait(a, &[d, e]).await;
        check_that_it_serves(&cluster, &[a, b, rebooted]).await;
    });
}

/// A network that comes back in fits and starts.
#[test]
fn any_three_serve_after_another_three_were_the_first_to_meet() {
    for_seeds(0..10, 5, async |cluster| {
        cluster.found(5).await;
        cluster.put(1, "k", "acknowledged").await.unwrap();
        let [a, b, c, d, e] = cluster.others(&[]);
        for (away, time) in [(&[a, b, c, d, e][..], 15_000), (&[d, e], 6_000), (&[b, c], 0)] {
            cluster.sim.heal_all();
            away.iter().for_each(|&node| cluster.sim.isolate(&name(node)));
            cluster.sim.sleep(millis(time)).await;
        }
        check_that_it_serves(&cluster, &[a, d, e]).await;
    });
}

#[test]
fn two_that_were_cut_off_for_seconds_can_stand_in_for_two_others() {
    for_seeds(0..20, 5, async |cluster| {
        cluster.found(5).await;
        let [a, b, c, d, e] = cluster.others(&[]);
        for (away, time) in [([d, e], 5_000), ([b, c], 20_000)] {
            cluster.sim.heal_all();
            away.iter().for_each(|&node| cluster.sim.isolate(&name(node)));
            cluster.sim.sleep(millis(time)).await;
        }
        cluster.put(a, "k", "v").await.expect("the three serve");
    });
}

/// The leader takes the two back, and loses the rest of the core at any moment of that. Whatever it
/// then commits with those two, it may forget.
#[test]
fn a_core_that_never_heard_of_its_end_does_not_forget_a_write() {
    let written = Cell::new(0);
    for_seeds(0..100, 5, async |cluster| {
        let (sim, leader) = (&cluster.sim, cluster.found(5).await);
        let [b, c, d, e] = cluster.others(&[leader]);
        serve_without(&cluster, &[d, e], leader).await;
        let old_disk = cluster.machine(leader).copy_disk();
        [d, e].iter().for_each(|&node| cluster.machine(node).resume());
        sim.sleep(sim.between(millis(0)..millis(20))).await;
        for node in [leader, d, e] {
            [b, c].iter().for_each(|&other| cluster.cut_both_ways(node, other));
        }
        let swap = cluster.on(leader, async |meta| meta.swap("j", Version::ZERO, "v".into()).await);
        let is_written = matches!(swap.await, Ok(Swap::Done(_)));
        written.update(|it| it + u32::from(is_written));

        [leader, d, e].iter().for_each(|&node| cluster.machine(node).lose_power());
        cluster.machine(leader).restore_disk(&old_disk);
        sim.heal_all();
        cluster.boot(leader).await;
        sim.sleep(millis(5_000)).await;
        let is_missing = cluster.read(b, "j").await.is_ok_and(|it| it.version == Version::ZERO);
        assert!(!(is_written && is_missing), "an acknowledged write is lost");
    });
    assert!(written.get() > 0);
}

/// Two of the core are away, or have lost their disks as has one of the others. Those that are away
/// return after the rebuilding.
#[test]
fn an_operator_rebuilds_a_store_that_two_members_were_long_away_from() {
    for_seeds(0..20, 5, async |cluster| {
        cluster.found(5).await;
        let [kept, b, c, d, e] = cluster.others(&[]);
        serve_without(&cluster, &[d, e], kept).await;
        if cluster.sim.chance(0.5) {
            [b, c].iter().for_each(|&node| cluster.machine(node).lose_power());
            cluster.machine(kept).lose_power();
            cluster.boot(kept).await;
            [d, e].iter().for_each(|&node| cluster.machine(node).resume());
            cluster.sim.sleep(millis(5_000)).await;
            cluster.rebuild(d).await.unwrap();
            check_that_it_serves(&cluster, &[kept, d, e]).await;
            for node in [b, c] {
                cluster.boot(node).await;
            }
        } else {
            [b, c, d].iter().for_each(|&node| cluster.machine(node).wipe());
            cluster.machine(e).resume();
            for node in [b, c, d] {
                cluster.boot(node).await;
            }
            // A survivor that led takes some seconds to find that it no longer does.
            cluster.sim.sleep(millis(10_000)).await;
            cluster.rebuild(d).await.unwrap();
            check_that_it_serves(&cluster, &[d]).await;
        }
        cluster.until_caught_up(1..=5).await;
        assert_eq!(cluster.read(b, "j").await.unwrap().value, "v");
        check_that_it_serves(&cluster, &[1, 2, 3, 4, 5]).await;
    });
}

/// The write is left only on the two that are silent, unless the emptied member has copied it.
#[test]
fn an_emptied_member_counts_as_lost_while_it_has_only_the_start_of_the_log() {
    let refusals = Cell::new(0);
    for_seeds(0..60, 5, async |cluster| {
        cluster.found(5).await;
        let [a, b, emptied, d, e] = cluster.others(&[]);
        cluster.sim.sleep(millis(1_000)).await;
        [d, e].iter().for_each(|&node| cluster.machine(node).kill());
        cluster.sim.sleep(millis(5_000)).await;
        for _ in 0..50 {
            cluster.put(a, "k", "older").await.unwrap();
        }
        cluster.put(a, "k", "acknowledged").await.unwrap();
        let enlisted = cluster.sim.marked("meta.learners_added");
        cluster.machine(emptied).wipe();
        cluster.boot(emptied).await;
        // It lets the leader enlist the emptied one, and is too slow to copy the write itself.
        cluster.boot(d).await;
        cluster.machine(d).set_disk_latency(millis(50)..millis(60));
        while cluster.sim.marked("meta.learners_added") == enlisted {
            assert!(cluster.sim.elapsed() < millis(100_000), "it is not enlisted");
            cluster.sim.sleep(millis(1)).await;
        }
        cluster.sim.sleep(millis(cluster.sim.seed()) / 4).await;
        [a, b, d, e].iter().for_each(|&node| cluster.machine(node).lose_power());
        for node in [d, e] {
            cluster.boot(node).await;
        }
        cluster.sim.sleep(millis(5_000)).await;
        match cluster.resume(d, &[a, b]).await {
            Ok(()) => check_that_it_serves(&cluster, &[emptied, d, e]).await,
            Err(_) => refusals.set(refusals.get() + 1),
        }
    });
    assert!(refusals.get() > 0);
}

#[test]
fn a_partial_copy_among_old_disks_is_no_sign_that_all_were_put_back() {
    for_seeds(0..60, 5, async |cluster| {
        cluster.found(5).await;
        let leader = cluster.leader(1);
        let [emptied, b, c, d] = cluster.others(&[leader]);
        let old = [leader, b, c, d].map(|node| (node, cluster.machine(node).copy_disk()));
        for _ in 0..50 {
            cluster.put(leader, "k", "acknowledged").await.unwrap();
        }
        let enlisted = cluster.sim.marked("meta.learners_added");
        cluster.machine(emptied).wipe();
        cluster.boot(emptied).await;
        while cluster.sim.marked("meta.learners_added") == enlisted {
            assert!(cluster.sim.elapsed() < millis(100_000), "it is not enlisted");
            cluster.sim.sleep(millis(1)).await;
        }
        cluster.sim.sleep(millis(cluster.sim.seed()) / 4).await;
        old.iter().for_each(|(node, copy)| cluster.machine(*node).restore_disk(copy));
        for (node, _) in old {
            cluster.boot(node).await;
        }
        cluster.sim.sleep(millis(10_000)).await;
        assert!(cluster.put(b, "j", "v").await.is_err(), "it went on unasked");
    });
}

/// Nothing that runs knows of the rebuilding: see `journal/searches/losses-past-the-covered-faults.md`.
#[test]
#[should_panic = "the old core goes on"] // known issue
fn a_core_that_an_operator_went_on_without_is_not_resumed_after_an_unseen_rollback() {
    for_seeds(0..1, 5, async |cluster| {
        cluster.found(5).await;
        let [kept, b, c, d, e] = cluster.others(&[]);
        serve_without(&cluster, &[d, e], kept).await;
        let old = cluster.machine(kept).copy_disk();
        [kept, b, c].iter().for_each(|&node| cluster.machine(node).lose_power());
        [d, e].iter().for_each(|&node| cluster.machine(node).resume());
        cluster.boot(kept).await;
        cluster.sim.sleep(millis(10_000)).await;
        cluster.rebuild(d).await.unwrap();
        check_that_it_serves(&cluster, &[kept, d, e]).await;
        [kept, d, e].iter().for_each(|&node| cluster.machine(node).lose_power());
        cluster.machine(kept).restore_disk(&old);
        for node in [kept, b, c] {
            cluster.boot(node).await;
        }
        cluster.sim.sleep(millis(5_000)).await;
        assert!(cluster.resume(b, &[d, e]).await.is_err(), "the old core goes on");
    });
}

use std::cell::Cell;
use std::ops::RangeInclusive;
use std::sync::Arc;

use stratum_log::{MetaStore, Version};
use stratum_meta::{AdminError, Meta};
use stratum_types::{ClusterId, NodeId};

use crate::cluster::{Cluster, for_seeds, ids, millis, name};

async fn set_members(cluster: &Cluster, nodes: &[u32]) -> Result<(), AdminError> {
    let nodes = ids(nodes.to_vec());
    cluster.on(7, async move |meta| meta.set_members(nodes).await).await
}

#[test]
fn the_store_grows_moves_and_shrinks_under_load() {
    for_seeds(0..20, 12, async |cluster| {
        cluster.found(1).await;
        let watches = Vec::from_iter((1..=12).map(|node| cluster.meta(node).watch("k")));
        let has_moved = Cell::new(false);
        let writing = async {
            while !has_moved.get() {
                cluster.put(11, "k", "v").await.unwrap();
            }
        };
        let moving = async {
            for nodes in [&[1, 2, 3][..], &[6, 7, 8, 9, 10], &[1, 2, 8, 9, 12], &[4, 5]] {
                set_members(&cluster, nodes).await.unwrap();
                let agree = || (1..=12).all(|it| cluster.status(it).members == ids(nodes.to_vec()));
                assert!(cluster.until("all know the members", agree).await < millis(500));
                cluster.until_caught_up(1..=12).await;
            }
            has_moved.set(true);
        };
        tokio::join!(biased; moving, writing);

        let newest = cluster.read(11, "k").await.unwrap();
        cluster.until("all see it", || watches.iter().all(|it| *it.borrow() == newest)).await;
    });
}

#[test]
fn a_dead_member_is_replaced_and_a_dead_newcomer_is_waited_for() {
    for_seeds(0..10, 8, async |cluster| {
        cluster.found(5).await;
        cluster.machine(5).kill();
        cluster.machine(8).kill();
        set_members(&cluster, &[1, 2, 3, 4, 6]).await.unwrap();

        assert_eq!(set_members(&cluster, &[1, 7, 8]).await, Err(AdminError::Unfinished));
        assert_eq!(cluster.status(1).members, ids([1, 2, 3, 4, 6]));
        cluster.put(7, "k", "v").await.unwrap();
        cluster.boot(8).await;
        cluster.until("it has moved", || cluster.status(1).members == ids([1, 7, 8])).await;

        cluster.boot(5).await;
        cluster.until_caught_up(1..=8).await;
        assert!(!cluster.status(5).voting);
    });
}

#[test]
fn a_newcomer_whose_joining_was_never_committed_learns_that_it_is_not_a_member() {
    let left_behind = Cell::new(0);
    for_seeds(0..120, 7, async |cluster| {
        let (sim, leader) = (&cluster.sim, cluster.found(5).await);
        let [a, b, c, d] = cluster.others(&[leader]);
        sim.sleep(millis(100)).await;
        let roster = [leader, a, b, c, 6];
        // The cut comes just as the newcomer is added, or made a voter, or at any early moment.
        let until_cut = async {
            match sim.seed() {
                80..100 => drop(sim.next_mark("meta.learners_added").await),
                100.. => drop(sim.next_mark("meta.voters_changed").await),
                _ => sim.sleep(sim.between(millis(1)..millis(5))).await,
            }
        };
        tokio::select! {
            biased;
            () = until_cut => {}
            _ = set_members(&cluster, &roster) => {}
        }
        [a, b, c, d].iter().for_each(|&node| sim.cut(&name(leader), &name(node)));
        sim.sleep(millis(100)).await;
        [leader, 7].iter().for_each(|&node| cluster.machine(node).lose_power());
        sim.isolate("n6");

        cluster.boot(7).await;
        cluster.until("another leads", || cluster.leader(a) != leader).await;
        set_members(&cluster, &[1, 2, 3, 4, 5]).await.unwrap();
        sim.heal_all();
        if sim.chance(0.5) {
            cluster.boot(6).await;
        }
        cluster.until_caught_up([6]).await;
        assert!(!cluster.status(6).voting);
        left_behind.set(left_behind.get() + sim.marked("meta.left_behind"));
    });
    assert!(left_behind.get() > 0);
}

#[test]
fn a_bad_roster_is_refused() {
    for_seeds(0..1, 7, async |cluster| {
        cluster.found(3).await;
        assert_eq!(set_members(&cluster, &[]).await, Err(AdminError::MemberCount(0)));
        assert_eq!(
            set_members(&cluster, &[1, 2, 3, 4, 5, 6]).await,
            Err(AdminError::MemberCount(6))
        );
        assert_eq!(set_members(&cluster, &[1]).await, Err(AdminError::ShrinksToOne));
        assert!(matches!(set_members(&cluster, &[9]).await, Err(AdminError::UnknownNode(_))));
    });
}

#[test]
fn members_that_came_back_empty_are_not_healthy_until_the_old_ones_are_out() {
    for_seeds(0..40, 5, async |cluster| {
        let leader = cluster.found(5).await;
        let [a, b, _, _] = cluster.others(&[leader]);
        for node in [a, b] {
            cluster.machine(node).wipe();
            cluster.boot(node).await;
        }
        cluster.until_caught_up(1..=5).await;

        (1..=5).for_each(|node| cluster.machine(node).lose_power());
        for node in 1..=5 {
            cluster.boot(node).await;
        }
        cluster.until_caught_up(1..=5).await;
    });
}

#[test]
fn a_learner_with_the_longest_log_does_not_block_elections() {
    for_seeds(0..80, 6, async |cluster| {
        let (sim, leader) = (&cluster.sim, cluster.found(5).await);
        let [current, stale, also_stale, learner] = cluster.others(&[leader]);
        // These two go on taking the learner for a voter, and so will survey it.
        [stale, also_stale].iter().for_each(|&node| cluster.machine(node).kill());
        let roster = [leader, current, stale, also_stale, 6];
        let settling = async move |meta: Arc<Meta>| meta.set_members(ids(roster)).await;
        cluster.on(leader, settling).await.unwrap();

        let roster = ids([leader, current, stale, learner, 6]);
        let recalling = cluster.on(leader, async move |meta| meta.set_members(roster).await);
        let _ = sim.host().timeout(sim.between(millis(1)..millis(6)), recalling).await;
        [current, 6].iter().for_each(|&node| sim.cut(&name(leader), &name(node)));
        let doomed = async move |meta: Arc<Meta>| meta.swap("k", Version::ZERO, "v".into()).await;
        let _ = sim.host().timeout(millis(100), cluster.on(leader, doomed)).await;
        (1..=6).for_each(|node| cluster.machine(node).lose_power());

        for node in (1..=6).filter(|&node| node != leader) {
            cluster.boot(node).await;
        }
        cluster.resume(current, &[leader]).await.unwrap();
        cluster.until_caught_up([current]).await;
    });
}

/// n6 is to replace n5. Its answer reaches the leader, n4, as that is cut off in mid-write.
async fn add_a_learner_in_vain(cluster: &Cluster) {
    let sim = &cluster.sim;
    sim.delay("n6", "n4", millis(80));
    let change = async |meta: Arc<Meta>| meta.set_members(ids([1, 2, 3, 4, 6])).await;
    let cutting_off = async {
        sim.sleep(millis(20)).await;
        let sparing = async {
            sim.heal("n4", "n6");
            sim.heal("n6", "n4");
            sim.sleep(millis(200)).await;
            sim.isolate("n4");
        };
        tokio::join!(biased; cluster.write_in_vain(4), sparing);
    };
    let _ = tokio::join!(biased; cluster.on(4, change), cutting_off);
}

/// What the log of a former leader ends with, though it was never committed.
#[derive(PartialEq)]
enum Tail {
    Nothing,
    Writes,
    WritesAndLearner,
}

/// Two were down when they were replaced. The disks of two more go back, with full health in between.
fn check_that_former_members_stay_out(tail: Tail, members: &[u32]) {
    for_seeds(0..20, 7, async |cluster| {
        let sim = &cluster.sim;
        cluster.found(5).await;
        let stamp = cluster.peers(1).owner().cluster();
        let old = [2, 3].map(|node| cluster.machine(node).copy_disk());
        cluster.machine(5).lose_power();
        if tail != Tail::Nothing {
            let hand_over = async |meta: Arc<Meta>| meta.hand_over_leadership(NodeId(4)).await;
            cluster.on(4, hand_over).await.unwrap();
            sim.sleep(millis(1_000)).await;
        }
        match tail {
            Tail::Nothing => {}
            Tail::Writes => cluster.write_in_vain(4).await,
            Tail::WritesAndLearner => add_a_learner_in_vain(&cluster).await,
        }
        cluster.machine(4).lose_power();
        sim.heal_all();
        set_members(&cluster, members).await.unwrap();
        cluster.put(1, "k", "acknowledged").await.unwrap();
        cluster.machine(3).restore_disk(&old[1]);
        for node in [3, 4, 5] {
            cluster.boot(node).await;
        }
        cluster.until_caught_up(1..=7).await;
        sim.sleep(millis(10_000)).await;

        (1..=7).for_each(|node| cluster.machine(node).lose_power());
        cluster.machine(2).restore_disk(&old[0]);
        for node in 2..=5 {
            cluster.boot_stamped(node, stamp).await;
        }
        sim.sleep(millis(10_000)).await;
        assert!(cluster.read(2, "k").await.is_err(), "an acknowledged write is lost");
        for node in [1, 6, 7] {
            cluster.boot(node).await;
        }
        cluster.until_caught_up(1..=7).await;
        assert_eq!(cluster.read(2, "k").await.unwrap().value, "acknowledged");
    });
}

#[test]
fn former_members_do_not_bring_back_the_store_that_they_had() {
    check_that_former_members_stay_out(Tail::Nothing, &[1, 6, 7]);
}

#[test]
fn a_former_member_does_not_stand_with_a_log_that_is_long_but_old() {
    check_that_former_members_stay_out(Tail::Writes, &[1, 6, 7]);
}

#[test]
fn a_former_member_does_not_stand_with_a_membership_that_was_never_committed() {
    check_that_former_members_stay_out(Tail::WritesAndLearner, &[1, 6, 7]);
}

#[test]
fn former_members_of_a_store_that_has_shrunk_as_far_as_it_may_elect_no_old_log() {
    check_that_former_members_stay_out(Tail::Nothing, &[1, 6]);
}

/// The three are wanted back as they start, before they can hear that they were replaced.
#[test]
fn former_members_that_are_enlisted_and_then_cut_off_elect_no_old_log() {
    for_seeds(0..40, 7, async |cluster| {
        let sim = &cluster.sim;
        cluster.found(5).await;
        let old = [2, 3].map(|node| (node, cluster.machine(node).copy_disk()));
        [4, 5].iter().for_each(|&node| cluster.machine(node).kill());
        set_members(&cluster, &[1, 6, 7]).await.unwrap();
        cluster.put(1, "k", "acknowledged").await.unwrap();
        for (node, copy) in &old {
            cluster.machine(*node).lose_power();
            cluster.machine(*node).restore_disk(copy);
        }
        assert_eq!(set_members(&cluster, &[1, 2, 3, 4, 5]).await, Err(AdminError::Unfinished));
        for node in 3..=5 {
            cluster.boot(node).await;
        }
        sim.next_mark("meta.learners_added").await;
        sim.sleep(sim.between(millis(0)..millis(3))).await;
        [1, 6, 7].iter().for_each(|&node| sim.isolate(&name(node)));
        cluster.boot(2).await;
        sim.sleep(millis(10_000)).await;
        assert!(cluster.read(2, "k").await.is_err(), "an acknowledged write is lost");
        sim.heal_all();
        cluster.until_caught_up(1..=7).await;
        assert_eq!(cluster.read(2, "k").await.unwrap().value, "acknowledged");
    });
}

/// Only the members are put back, so the others have heard of a place that the log no longer has.
/// Returns the cluster's stamp.
async fn give_a_history_up(cluster: &Cluster) -> Option<ClusterId> {
    let stamp = cluster.peers(1).owner().cluster();
    let old = [1, 2, 3].map(|node| (node, cluster.machine(node).copy_disk()));
    for _ in 0..100 {
        cluster.put(1, "k", "given up").await.unwrap();
    }
    set_members(cluster, &[1, 2]).await.unwrap();
    set_members(cluster, &[1, 2, 3]).await.unwrap();
    cluster.sim.sleep(millis(10_000)).await;
    old.iter().for_each(|(node, copy)| cluster.machine(*node).restore_disk(copy));
    stamp
}

async fn restart(cluster: &Cluster, nodes: RangeInclusive<u32>, stamp: Option<ClusterId>) {
    nodes.clone().for_each(|node| cluster.machine(node).kill());
    for node in nodes.clone() {
        cluster.boot_stamped(node, stamp).await;
    }
    cluster.until_caught_up(nodes).await;
}

#[test]
fn nodes_that_heard_of_a_history_which_was_given_up_can_become_members() {
    for_seeds(0..10, 7, async |cluster| {
        cluster.found(3).await;
        let stamp = give_a_history_up(&cluster).await;
        restart(&cluster, 1..=7, stamp).await;

        set_members(&cluster, &[4, 5, 6]).await.unwrap();
        restart(&cluster, 1..=7, stamp).await;
    });
}

/// Until they restart they believe in the members that they heard of, and so do not lead.
fn move_to_nodes_that_outlasted_a_history(were_members: bool) {
    for_seeds(0..10, 7, async |cluster| {
        cluster.found(3).await;
        if were_members {
            set_members(&cluster, &[1, 2, 3, 4, 5]).await.unwrap();
            set_members(&cluster, &[1, 2, 3]).await.unwrap();
        }
        let stamp = give_a_history_up(&cluster).await;
        restart(&cluster, 1..=3, stamp).await;

        let _ = set_members(&cluster, &[4, 5, 6]).await;
        restart(&cluster, 1..=7, stamp).await;
    });
}

#[test]
fn new_members_that_ran_while_a_history_was_given_up_vote_after_a_restart() {
    move_to_nodes_that_outlasted_a_history(false);
}

#[test]
fn former_members_that_ran_while_a_history_was_given_up_vote_after_a_restart() {
    move_to_nodes_that_outlasted_a_history(true);
}

#[test]
fn nodes_that_ran_while_a_history_was_given_up_lead_without_a_restart() {
    for_seeds(0..10, 7, async |cluster| {
        cluster.found(3).await;
        let stamp = give_a_history_up(&cluster).await;
        restart(&cluster, 1..=3, stamp).await;

        let _ = set_members(&cluster, &[4, 5, 6]).await;
        (1..=3).for_each(|node| cluster.machine(node).kill());
        cluster.sim.sleep(millis(60_000)).await;
        cluster.read(4, "k").await.expect("the store has no leader");
    });
}

/// n4 and n5 believe in the members of that history, and are replaced while they are cut off.
/// Then two disks go back in turn.
#[test]
fn former_members_that_had_outlasted_a_history_elect_no_old_log() {
    for_seeds(0..10, 7, async |cluster| {
        let sim = &cluster.sim;
        cluster.found(3).await;
        let stamp = give_a_history_up(&cluster).await;
        restart(&cluster, 1..=3, stamp).await;
        restart(&cluster, 6..=7, stamp).await;
        set_members(&cluster, &[1, 2, 3, 4, 5]).await.unwrap();
        sim.sleep(millis(3_000)).await;
        let old = [2, 3].map(|node| cluster.machine(node).copy_disk());
        ["n4", "n5"].iter().for_each(|node| sim.isolate(node));
        set_members(&cluster, &[1, 6, 7]).await.unwrap();
        cluster.put(1, "k", "acknowledged").await.unwrap();
        cluster.machine(3).restore_disk(&old[1]);
        cluster.boot(3).await;
        sim.heal_all();
        sim.sleep(millis(20_000)).await;

        (1..=7).for_each(|node| cluster.machine(node).lose_power());
        cluster.machine(2).restore_disk(&old[0]);
        for node in 2..=5 {
            cluster.boot_stamped(node, stamp).await;
        }
        sim.sleep(millis(10_000)).await;
        assert!(cluster.read(2, "k").await.is_err(), "an acknowledged write is lost");
    });
}

/// The first rebuilding, with a clock that is ahead, replaces two members. Only their disks outlast
/// it, and those are from before.
#[test]
fn members_that_a_lost_history_had_replaced_vote_in_a_rebuilt_store() {
    for_seeds(0..10, 7, async |cluster| {
        cluster.found(5).await;
        let stamp = cluster.peers(1).owner().cluster();
        let start = async |nodes: &[u32]| {
            for &node in nodes {
                cluster.boot_stamped(node, stamp).await;
            }
            cluster.sim.sleep(millis(10_000)).await;
        };
        [4, 5].iter().for_each(|&node| cluster.machine(node).lose_power());
        cluster.machine(3).wipe();
        start(&[1, 2, 3]).await;
        cluster.machine(1).step_wall_clock(3_600_000);
        cluster.rebuild(1).await.unwrap();
        cluster.until_caught_up([1, 2, 3]).await;
        set_members(&cluster, &[1, 2, 3, 6, 7]).await.unwrap();
        start(&[4, 5]).await;

        (1..=7).for_each(|node| cluster.machine(node).lose_power());
        cluster.machine(3).wipe();
        start(&[3, 4, 5]).await;
        cluster.rebuild(4).await.unwrap();
        cluster.until_caught_up([3, 4, 5]).await;
    });
}

mod common;

use std::sync::Arc;
use std::time::Duration;

use common::Command::{RestartAll, Set, Start, StartLarge, Stop, SuspendAll};
use common::{Bells, assert_replicas_agree, rings, send};
use futures::future::join_all;
use stratum_host::sim::Sim;
use stratum_layers::batching::Batching;
use stratum_layers::liveness::Liveness;
use stratum_layers::time::Time;
use stratum_stack::Stack;
use stratum_stack::testing::TestShard;
use stratum_types::NodeId;

const SECOND: Duration = Duration::from_secs(1);
const TIMEOUT: Duration = Duration::from_secs(4);
/// By then a silent client has been expired.
const AMPLY: Duration = Duration::from_millis(5200);
const CLIENT: u64 = 7;

/// Five replicas, of which n1 is the expiry leader, and one client that has just begun.
fn with_client(test: impl AsyncFn(&Sim, TestShard)) {
    for seed in 0..10 {
        let sim = Sim::new(seed);
        let stack = |parts| {
            let below = Stack::over(parts).layer(Time::new).layer(Liveness::new);
            below.layer(Batching::new).serve(Bells)
        };
        sim.run(async {
            let shard = TestShard::start(&sim, 5, stack).await;
            send(&shard, 2, Start { id: CLIENT, timeout: TIMEOUT }).await;
            assert_eq!(frontend(&shard, 2).keep_alive_confirmed::<Bells>(CLIENT).await, Ok(true));
            test(&sim, shard).await;
        });
    }
}

fn frontend(shard: &TestShard, node: u32) -> Arc<Liveness> {
    shard.replica(node).layer().unwrap()
}

async fn ping(sim: &Sim, shard: &TestShard, node: u32, seconds: u32) {
    for _ in 0..seconds {
        sim.sleep(SECOND).await;
        frontend(shard, node).keep_alive::<Bells>(CLIENT);
    }
}

fn expiries(shard: &TestShard, node: u32) -> usize {
    rings(shard, node, CLIENT).len()
}

fn unconfirmed_for(shard: &TestShard, node: u32) -> Duration {
    shard.database::<Bells>(node).host().now() - frontend(shard, node).confirmed()
}

/// The client comes back to `node` at the last moment, stays a while, and then falls silent.
async fn assert_it_lives_only_while_it_pings(sim: &Sim, shard: &TestShard, node: u32) {
    sim.sleep(TIMEOUT - SECOND).await;
    ping(sim, shard, node, 10).await;
    assert!(unconfirmed_for(shard, node) < SECOND / 2);
    sim.sleep(TIMEOUT).await;
    assert_eq!(expiries(shard, node), 0);
    sim.sleep(AMPLY - TIMEOUT).await;
    assert_eq!(expiries(shard, node), 1);
}

#[test]
fn a_watch_that_was_suspended_has_its_whole_timeout_from_the_restart() {
    with_client(async |sim, shard| {
        send(&shard, 2, SuspendAll).await;
        let tail = shard.log.tail();
        sim.sleep(3 * TIMEOUT).await;
        assert!(shard.log.tail() < tail + 20, "its expiry is proposed again and again");
        send(&shard, 3, RestartAll).await;
        assert_it_lives_only_while_it_pings(sim, &shard, 2).await;
    });
}

#[test]
fn pings_stay_out_of_the_log_and_an_empty_shard_is_silent() {
    with_client(async |sim, shard| {
        let tail = shard.log.tail();
        ping(sim, &shard, 3, 30).await;
        assert_eq!(shard.log.tail(), tail);
        assert_it_lives_only_while_it_pings(sim, &shard, 4).await;
        assert_eq!(frontend(&shard, 2).keep_alive_confirmed::<Bells>(CLIENT).await, Ok(false));
        ping(sim, &shard, 3, 1).await;
        sim.sleep(SECOND * 2).await;
        let before = (shard.log.tail(), shard.log.barriers());
        sim.sleep(SECOND * 60).await;
        assert_eq!((shard.log.tail(), shard.log.barriers()), before);
        assert_eq!((expiries(&shard, 1), unconfirmed_for(&shard, 3)), (1, Duration::ZERO));
        send(&shard, 2, Start { id: CLIENT, timeout: TIMEOUT }).await;
        sim.sleep(AMPLY).await;
        assert_eq!(expiries(&shard, 1), 2);
    });
}

#[test]
fn an_expiry_leader_that_is_killed_paused_or_cut_off_is_replaced_whether_or_not_the_leader_moves() {
    with_client(async |sim, shard| {
        match sim.seed() % 3 {
            0 => shard.machine(1).kill(),
            1 => shard.machine(1).pause(),
            _ => shard.isolate(1),
        }
        shard.log.set_leader(NodeId(1 + sim.seed() as u32 % 2));
        sim.sleep(TIMEOUT - SECOND).await;
        ping(sim, &shard, 3, 10).await;
        shard.machine(1).resume();
        shard.heal();
        assert_it_lives_only_while_it_pings(sim, &shard, 3).await;
    });
}

#[test]
fn a_spell_without_a_majority_grants_a_full_timeout() {
    with_client(async |sim, shard| {
        sim.sleep(TIMEOUT - SECOND / 10).await;
        (1..=5).for_each(|node| shard.log.set_cut_off(NodeId(node), true));
        sim.sleep(SECOND * 30).await;
        assert!(unconfirmed_for(&shard, 1) > SECOND * 29);
        shard.heal();
        assert_it_lives_only_while_it_pings(sim, &shard, 3).await;
        assert!(sim.marked("liveness.gap") > 0);
    });
}

#[test]
fn a_spell_that_ends_before_anything_is_overdue_grants_a_full_timeout() {
    with_client(async |sim, shard| {
        (1..=5).for_each(|node| shard.log.set_cut_off(NodeId(node), true));
        sim.sleep(TIMEOUT - SECOND).await;
        shard.heal();
        assert_it_lives_only_while_it_pings(sim, &shard, 3).await;
    });
}

/// A longer one ends the expiry leader's term, which hides whether the expiry leader itself starts
/// to count anew.
#[test]
fn a_spell_too_short_to_depose_the_expiry_leader_grants_a_full_timeout() {
    with_client(async |sim, shard| {
        sim.sleep(TIMEOUT - SECOND).await;
        (1..=5).for_each(|node| shard.log.set_cut_off(NodeId(node), true));
        sim.sleep(SECOND / 2).await;
        shard.heal();
        assert_it_lives_only_while_it_pings(sim, &shard, 3).await;
    });
}

#[test]
fn a_spell_in_which_barriers_pass_and_nothing_commits_grants_a_full_timeout() {
    with_client(async |sim, shard| {
        (1..=5).for_each(|node| shard.log.delay_appends(NodeId(node)));
        sim.sleep(SECOND * 30).await;
        (1..=5).for_each(|node| shard.log.land_appends(NodeId(node)));
        assert_it_lives_only_while_it_pings(sim, &shard, 3).await;
    });
}

#[test]
fn a_pause_or_a_restart_of_everything_grants_a_full_timeout() {
    with_client(async |sim, mut shard| {
        sim.sleep(TIMEOUT - SECOND / 10).await;
        (1..=2).for_each(|node| shard.store(node).flush().unwrap());
        (1..=5).for_each(|node| shard.machine(node).pause());
        sim.sleep(SECOND * 30).await;
        for node in 1..=5 {
            if sim.seed() % 2 == 0 {
                shard.restart(node).await
            } else {
                shard.machine(node).resume()
            }
        }
        assert_it_lives_only_while_it_pings(sim, &shard, 3).await;
        assert_replicas_agree(&shard, 5).await;
    });
}

/// Commits only this often, for so long.
async fn commit_slowly(sim: &Sim, shard: &TestShard, pace: Duration, period: Duration) {
    let end = sim.elapsed() + period;
    while sim.elapsed() < end {
        (1..=5).for_each(|node| shard.log.delay_appends(NodeId(node)));
        sim.sleep(pace).await;
        (1..=5).for_each(|node| shard.log.land_appends(NodeId(node)));
    }
}

#[test]
fn a_log_that_commits_slowly_expires_the_silent_and_nobody_else() {
    with_client(async |sim, shard| {
        send(&shard, 2, Start { id: 8, timeout: TIMEOUT }).await;
        let pace = SECOND * (16 + sim.seed() as u32) / 8;
        futures::join!(commit_slowly(sim, &shard, pace, SECOND * 20), ping(sim, &shard, 3, 20));
        assert_eq!((rings(&shard, 3, 8).len(), expiries(&shard, 3)), (1, 0));
    });
}

/// As when writers keep slow disks busy, so that every barrier waits for a commit.
#[test]
fn a_log_whose_barriers_are_slow_too_expires_the_silent_and_nobody_else() {
    with_client(async |sim, shard| {
        send(&shard, 2, Start { id: 8, timeout: TIMEOUT }).await;
        let pace = SECOND * (8 + sim.seed() as u32) / 10;
        let slowing = async {
            for _ in 0..(SECOND * 80).div_duration_f32(pace) as u32 {
                shard.log.hold_barriers(true);
                commit_slowly(sim, &shard, pace, pace).await;
                shard.log.hold_barriers(false);
                sim.sleep(SECOND / 1000).await;
            }
        };
        futures::join!(slowing, ping(sim, &shard, 3, 80));
        assert_eq!((rings(&shard, 3, 8).len(), expiries(&shard, 3)), (1, 0));
    });
}

#[test]
fn the_silent_expire_while_a_commit_and_a_barrier_together_last_as_long_as_an_outage() {
    with_client(async |sim, shard| {
        send(&shard, 2, Start { id: 8, timeout: TIMEOUT }).await;
        let pace = SECOND * (10 + sim.seed() as u32) / 4;
        let slowing = async {
            shard.log.hold_barriers(true);
            for _ in 0..(SECOND * 300).div_duration_f32(pace) as u32 {
                commit_slowly(sim, &shard, pace, pace).await;
                shard.log.pass_held_barriers();
            }
        };
        futures::join!(slowing, ping(sim, &shard, 3, 300));
        assert_eq!((rings(&shard, 3, 8).len(), expiries(&shard, 3)), (1, 0), "{pace:?}");
    });
}

/// Nothing fails. The log is quick, but for a while in each `period` it does nothing.
async fn stall_now_and_then(sim: &Sim, shard: &TestShard, stall: Duration, period: Duration) {
    loop {
        sim.sleep(period - stall).await;
        shard.log.hold_barriers(true);
        commit_slowly(sim, shard, stall, stall).await;
        shard.log.hold_barriers(false);
    }
}

#[test]
fn an_uneven_log_expires_the_silent_and_nobody_else() {
    with_client(async |sim, shard| {
        send(&shard, 2, Start { id: 8, timeout: TIMEOUT }).await;
        let stall = SECOND * (8 + sim.seed() as u32) / 10;
        tokio::select! {
            biased;
            () = ping(sim, &shard, 3, 40) => {}
            () = stall_now_and_then(sim, &shard, stall, stall + SECOND) => {}
        }
        assert_eq!((rings(&shard, 3, 8).len(), expiries(&shard, 3)), (1, 0), "{stall:?}");
    });
}

/// Each large one takes an entry of its own, and holds the log up. Nothing else does.
#[test]
fn the_time_that_large_expiries_take_does_not_save_those_behind_them() {
    with_client(async |sim, shard| {
        join_all((100..110).map(|id| send(&shard, 2, StartLarge { id, timeout: TIMEOUT }))).await;
        send(&shard, 2, Start { id: 110, timeout: TIMEOUT }).await;
        let ended = || (100..=110).filter(|&id| !rings(&shard, 1, id).is_empty()).count();
        let holding_up = async {
            loop {
                let before = ended();
                commit_slowly(sim, &shard, SECOND / 50, SECOND / 50).await;
                shard.log.hold_barriers(true);
                sim.sleep(SECOND / 200).await;
                assert!(ended() <= before + 1, "an entry had room for two");
                sim.sleep(SECOND * (ended() - before) as u32).await;
                shard.log.hold_barriers(false);
            }
        };
        tokio::select! {
            biased;
            () = ping(sim, &shard, 3, 17) => {}
            () = holding_up => {}
        }
        assert_eq!((ended(), expiries(&shard, 3)), (11, 0));
    });
}

/// A new term gives every watch its full timeout, and these stalls are too far apart to be remembered.
#[test]
fn rare_long_stalls_do_not_depose_the_expiry_leader_and_so_keep_a_long_watch_alive() {
    with_client(async |sim, shard| {
        send(&shard, 2, Start { id: 8, timeout: SECOND * 30 }).await;
        let stall = SECOND * (10 + 3 * sim.seed() as u32) / 10;
        tokio::select! {
            biased;
            () = ping(sim, &shard, 3, 240) => {}
            () = stall_now_and_then(sim, &shard, stall, SECOND * 20) => {}
        }
        assert_eq!((rings(&shard, 3, 8).len(), expiries(&shard, 3)), (1, 0), "{stall:?}");
    });
}

/// By then the others would wait 20 s for one that is not down.
#[test]
fn an_expiry_leader_that_is_cut_from_the_others_after_a_very_slow_spell_expires_nobody() {
    with_client(async |sim, shard| {
        let slowing = async {
            shard.log.hold_barriers(true);
            for _ in 0..30 {
                commit_slowly(sim, &shard, SECOND * 3, SECOND * 3).await;
                shard.log.pass_held_barriers();
            }
            shard.log.hold_barriers(false);
            sim.sleep(SECOND).await;
        };
        futures::join!(slowing, ping(sim, &shard, 3, 91));
        let leader = 1 + sim.seed() as u32 / 2;
        for other in (1..=5).filter(|&other| other != leader) {
            let (leader, other) = (format!("n{leader}"), format!("n{other}"));
            match sim.seed() % 2 {
                0 => sim.cut(&other, &leader),
                _ => sim.cut(&leader, &other),
            }
        }
        ping(sim, &shard, 1 + leader % 5, 30).await;
        assert_eq!(expiries(&shard, 3), 0);
    });
}

async fn cut_all_off(sim: &Sim, shard: &TestShard, period: Duration) {
    (1..=5).for_each(|node| shard.log.set_cut_off(NodeId(node), true));
    sim.sleep(period).await;
    shard.heal();
}

/// The client needs most of its timeout to find a node again, and the next spell comes first.
#[test]
fn each_of_several_short_spells_grants_a_full_timeout() {
    with_client(async |sim, shard| {
        for _ in 0..4 {
            sim.sleep(TIMEOUT - SECOND).await;
            match sim.seed() % 3 {
                0 => cut_all_off(sim, &shard, SECOND / 2).await,
                1 => {
                    (1..=5).for_each(|node| shard.machine(node).pause());
                    sim.sleep(SECOND * 3 / 4).await;
                    (1..=5).for_each(|node| shard.machine(node).resume());
                }
                _ => {
                    shard.log.hold_barriers(true);
                    sim.sleep(SECOND * 3 / 4).await;
                    shard.log.hold_barriers(false);
                }
            }
        }
        assert_it_lives_only_while_it_pings(sim, &shard, 3).await;
    });
}

/// It is noticed only when something is due, so the expiry leader sees little of it.
#[test]
fn a_spell_in_which_nothing_commits_grants_a_full_timeout_also_if_it_is_the_second() {
    with_client(async |sim, shard| {
        shard.log.hold_barriers(true);
        sim.sleep(SECOND * 3 / 4).await;
        shard.log.hold_barriers(false);
        let spell = TIMEOUT + SECOND * (20 + 3 * sim.seed() as u32) / 10;
        commit_slowly(sim, &shard, spell, spell).await;
        assert_it_lives_only_while_it_pings(sim, &shard, 3).await;
    });
}

#[test]
fn each_outage_of_a_slow_log_grants_a_full_timeout() {
    with_client(async |sim, shard| {
        let outages = async {
            for _ in 0..10 {
                sim.sleep(TIMEOUT - SECOND).await;
                cut_all_off(sim, &shard, SECOND / 2).await;
            }
        };
        futures::join!(commit_slowly(sim, &shard, SECOND, SECOND * 35), outages);
        assert_it_lives_only_while_it_pings(sim, &shard, 3).await;
    });
}

/// Nothing fails in them, and there are more than are excused as stalls.
#[test]
fn each_silence_of_the_log_of_over_five_seconds_grants_a_full_timeout() {
    with_client(async |sim, shard| {
        let silence = SECOND * (11 + sim.seed() as u32) / 2;
        for _ in 0..20 {
            sim.sleep(TIMEOUT - SECOND).await;
            shard.log.hold_barriers(true);
            commit_slowly(sim, &shard, silence, silence).await;
            shard.log.hold_barriers(false);
        }
        assert_it_lives_only_while_it_pings(sim, &shard, 3).await;
    });
}

#[test]
fn each_failover_of_a_slow_log_grants_a_full_timeout() {
    with_client(async |sim, shard| {
        let failovers = async {
            for round in 0..10 {
                sim.sleep(TIMEOUT - SECOND).await;
                shard.log.hold_barriers(true);
                sim.sleep(SECOND * 3 / 4).await;
                shard.log.set_leader(NodeId(2 + round % 2));
                shard.log.hold_barriers(false);
            }
        };
        futures::join!(commit_slowly(sim, &shard, SECOND, SECOND * 37), failovers);
        assert_it_lives_only_while_it_pings(sim, &shard, 3).await;
    });
}

/// Something is overdue at every tick, so no new trial shows that the log is quick again.
#[test]
fn short_spells_after_a_slow_one_grant_a_full_timeout_while_others_keep_expiring() {
    with_client(async |sim, shard| {
        let start = |id| send(&shard, 2, Start { id, timeout: SECOND * id as u32 / 20 });
        join_all((20..800).map(start)).await;
        futures::join!(commit_slowly(sim, &shard, SECOND, SECOND * 20), ping(sim, &shard, 3, 22));
        for _ in 0..4 {
            sim.sleep(TIMEOUT - SECOND).await;
            shard.log.hold_barriers(true);
            sim.sleep(SECOND * 3 / 4).await;
            shard.log.hold_barriers(false);
        }
        assert_it_lives_only_while_it_pings(sim, &shard, 3).await;
    });
}

/// The others have learnt to wait long for it, and meanwhile it would count their clients' silence.
#[test]
fn an_expiry_leader_that_is_cut_from_the_others_after_a_slow_spell_is_replaced_in_time() {
    with_client(async |sim, shard| {
        let slowing = async {
            for _ in 0..20 {
                shard.log.hold_barriers(true);
                sim.sleep(SECOND * 3 / 2).await;
                shard.log.hold_barriers(false);
                sim.sleep(SECOND / 1000).await;
            }
            sim.sleep(SECOND).await;
        };
        futures::join!(slowing, ping(sim, &shard, 3, 31));
        for other in ["n2", "n3", "n4", "n5"] {
            match sim.seed() % 2 {
                0 => sim.cut(other, "n1"),
                _ => sim.cut("n1", other),
            }
        }
        ping(sim, &shard, 3, 15).await;
        assert_eq!(expiries(&shard, 3), 0);
    });
}

#[test]
fn an_expiry_leader_that_keeps_restarting_passes_its_work_on() {
    with_client(async |sim, mut shard| {
        send(&shard, 2, Start { id: 8, timeout: TIMEOUT }).await;
        for _ in 0..4 {
            ping(sim, &shard, 3, 3).await;
            shard.restart(1).await;
        }
        assert_eq!((rings(&shard, 3, 8).len(), expiries(&shard, 3)), (1, 0));
    });
}

/// Lets the expiry leader's trial entry through, and holds back the expiry that follows it.
async fn hold_back_the_expiry(sim: &Sim, shard: &TestShard) {
    shard.log.delay_appends(NodeId(1));
    let tail = shard.log.tail();
    while shard.log.tail() == tail {
        sim.sleep(SECOND / 100).await;
        shard.log.land_appends(NodeId(1));
        shard.log.delay_appends(NodeId(1));
    }
    sim.sleep(SECOND / 100).await;
}

#[test]
fn a_deposed_expiry_leaders_expiry_that_lands_late_is_void() {
    with_client(async |sim, shard| {
        hold_back_the_expiry(sim, &shard).await;
        shard.log.set_leader(NodeId(2));
        assert_eq!(frontend(&shard, 3).keep_alive_confirmed::<Bells>(CLIENT).await, Ok(true));
        shard.log.land_appends(NodeId(1));
        assert_it_lives_only_while_it_pings(sim, &shard, 3).await;
        assert!(sim.marked("liveness.stale_expiry") > 0);
    });
}

#[test]
fn a_deposed_expiry_leader_confirms_nothing_to_a_frontend_that_has_not_heard_of_its_successor() {
    with_client(async |sim, shard| {
        shard.log.set_cut_off(NodeId(3), true);
        sim.cut("n2", "n1");
        shard.log.set_leader(NodeId(2));
        sim.sleep(SECOND * 3).await;
        sim.heal_all();
        let frontend = frontend(&shard, 3);
        let catching_up = async {
            sim.sleep(SECOND / 10).await;
            shard.heal();
        };
        let (renewed, ()) =
            futures::join!(frontend.keep_alive_confirmed::<Bells>(CLIENT), catching_up);
        sim.sleep(TIMEOUT).await;
        assert_eq!((renewed, expiries(&shard, 2)), (Ok(true), 0));
    });
}

#[test]
fn a_renewal_that_races_its_expiry_is_not_confirmed() {
    with_client(async |sim, shard| {
        hold_back_the_expiry(sim, &shard).await;
        let frontend = frontend(&shard, 3);
        let landing = async {
            sim.sleep(SECOND / 2).await;
            shard.log.land_appends(NodeId(1));
        };
        assert_eq!(
            futures::join!(frontend.keep_alive_confirmed::<Bells>(CLIENT), landing).0,
            Ok(false)
        );
        assert_eq!(expiries(&shard, 3), 1);
    });
}

#[test]
fn a_start_that_gets_into_the_log_before_the_expiry_wins() {
    with_client(async |sim, shard| {
        hold_back_the_expiry(sim, &shard).await;
        send(&shard, 3, Start { id: CLIENT, timeout: TIMEOUT }).await;
        shard.log.land_appends(NodeId(1));
        assert_it_lives_only_while_it_pings(sim, &shard, 3).await;
    });
}

#[test]
fn renewals_go_round_a_cut_link_to_the_expiry_leader() {
    with_client(async |sim, shard| {
        match sim.seed() % 2 {
            0 => sim.cut("n3", "n1"),
            _ => sim.cut("n1", "n3"),
        }
        send(&shard, 2, Start { id: 8, timeout: SECOND }).await;
        ping(sim, &shard, 3, 3).await;
        assert_eq!(rings(&shard, 2, 8).len(), 1);
        assert_it_lives_only_while_it_pings(sim, &shard, 3).await;
    });
}

#[test]
fn a_renewal_counts_though_its_node_fails_before_reporting_it() {
    with_client(async |sim, mut shard| {
        assert_an_unreported_renewal_counts(sim, &mut shard).await;
    });
}

#[test]
fn a_renewal_counts_though_its_node_is_cut_from_the_expiry_leader_and_then_fails() {
    with_client(async |sim, mut shard| {
        sim.cut("n3", "n1");
        ping(sim, &shard, 3, 5).await;
        assert_an_unreported_renewal_counts(sim, &mut shard).await;
    });
}

async fn assert_an_unreported_renewal_counts(sim: &Sim, shard: &mut TestShard) {
    ping(sim, shard, 3, 2).await;
    sim.sleep(SECOND).await;
    ping(sim, shard, 3, 1).await;
    match sim.seed() % 3 {
        0 => shard.machine(3).kill(),
        1 => shard.machine(3).pause(),
        _ => shard.restart(3).await,
    }
    sim.sleep(TIMEOUT).await;
    assert_eq!(expiries(shard, 2), 0);
    sim.sleep(AMPLY + SECOND - TIMEOUT).await;
    assert_eq!(expiries(shard, 2), 1);
}

#[test]
fn a_frontend_that_is_cut_only_from_its_peers_or_the_log_knows_and_holds_up_no_expiry() {
    with_client(async |sim, shard| {
        let peers = ["n1", "n2", "n4", "n5"].into_iter();
        match sim.seed() % 3 {
            0 => peers.for_each(|peer| sim.cut("n3", peer)),
            1 => peers.for_each(|peer| sim.cut(peer, "n3")),
            _ => shard.log.set_cut_off(NodeId(3), true),
        }
        send(&shard, 2, Start { id: 8, timeout: SECOND }).await;
        ping(sim, &shard, 3, 3).await;
        assert!(unconfirmed_for(&shard, 3) > SECOND * 2);
        assert_eq!(rings(&shard, 2, 8).len(), 1);
        ping(sim, &shard, 4, 1).await;
        assert_it_lives_only_while_it_pings(sim, &shard, 4).await;
    });
}

#[test]
fn start_changes_the_timeout_and_a_timer_may_stop_a_watch() {
    with_client(async |sim, shard| {
        send(&shard, 3, Start { id: CLIENT, timeout: SECOND * 20 }).await;
        send(&shard, 3, Set { key: 0, after: SECOND * 15, then: Box::new(Stop(CLIENT)) }).await;
        sim.sleep(SECOND * 10).await;
        let left = frontend(&shard, 4).time_left::<Bells>(CLIENT).await.unwrap().unwrap();
        assert!(left > SECOND * 9 && left <= SECOND * 10);
        sim.sleep(SECOND * 30).await;
        assert_eq!(frontend(&shard, 4).time_left::<Bells>(CLIENT).await, Ok(None));
        assert_eq!(expiries(&shard, 4), 0);
    });
}

/// The client is one of those that cannot get in. Whoever keeps up the backlog may be hostile.
#[test]
fn a_frontends_backlog_lengthens_timeouts_fourfold_at_most() {
    with_client(async |sim, shard| {
        let backlog_for = async |period: Duration| {
            for _ in 0..period.as_millis() / 100 {
                frontend(&shard, 3).note_backlog();
                sim.sleep(SECOND / 10).await;
            }
        };
        backlog_for(TIMEOUT * 3).await;
        assert_eq!(expiries(&shard, 3), 0);
        backlog_for(AMPLY * 4 - TIMEOUT * 3).await;
        assert_eq!(expiries(&shard, 3), 1);
    });
}

#[test]
fn one_clients_backlog_slows_only_the_watches_that_may_be_its_own_and_many_slow_all() {
    with_client(async |sim, shard| {
        let (of_another, of_unknown, is_storm) = (8, 9, sim.seed() % 2 == 0);
        join_all(
            [of_another, of_unknown].map(|id| send(&shard, 2, Start { id, timeout: TIMEOUT })),
        )
        .await;
        frontend(&shard, 2).keep_alive_for::<Bells>(CLIENT, "0");
        frontend(&shard, 2).keep_alive_for::<Bells>(of_another, "another");
        let after_backlog_for = async |period: Duration| {
            for _ in 0..period.as_millis() / 100 {
                for client in 0..if is_storm { 9 } else { 1 } {
                    frontend(&shard, 3 + client % 2).note_backlog_of::<Bells>(&client.to_string());
                }
                sim.sleep(SECOND / 10).await;
            }
            [CLIENT, of_another, of_unknown].map(|id| rings(&shard, 3, id).len())
        };
        assert_eq!(after_backlog_for(AMPLY).await, [0, usize::from(!is_storm), 0]);
        assert_eq!(after_backlog_for(TIMEOUT * 3 - AMPLY).await, [0, usize::from(!is_storm), 0]);
        assert_eq!(after_backlog_for(AMPLY * 4 - TIMEOUT * 3).await, [1, 1, 1]);
    });
}

#[test]
fn a_crowd_expires_in_bounded_batches_and_each_once() {
    with_client(async |sim, shard| {
        join_all((100..1100).map(|id| send(&shard, 2, Start { id, timeout: SECOND }))).await;
        let tail = shard.log.tail();
        ping(sim, &shard, 3, 3).await;
        assert!((100..1100).all(|id| rings(&shard, 4, id).len() == 1));
        assert!(shard.log.tail() >= tail + 4 && expiries(&shard, 4) == 0);
        assert_replicas_agree(&shard, 5).await;
    });
}

/// Whatever goes wrong, a renewal that was confirmed is good for a full timeout.
#[test]
fn a_confirmed_renewal_is_honoured_under_random_faults() {
    with_client(async |sim, mut shard| {
        let (mut good_until, mut known) = (sim.elapsed() + TIMEOUT, 0);
        let mut steps = 0;
        // The expiry leader may be n1 for long, so every seed goes on until the faults have reached
        // one.
        while steps < 300 || sim.marked("liveness.gap") == 0 {
            steps += 1;
            assert!(steps < 3000, "the faults never reach an expiry leader");
            let (node, other) = (2 + sim.below(4) as u32, 1 + sim.below(5) as u32);
            match sim.below(12) {
                0 => shard.isolate(node),
                1 => shard.machine(node).pause(),
                2 => shard.restart(node).await,
                3 => shard.log.delay_appends(NodeId(node)),
                4 => sim.cut(&format!("n{node}"), &format!("n{other}")),
                5 | 6 => shard.log.set_leader(NodeId(other)),
                7 | 8 => {
                    shard.heal();
                    (2..=5).for_each(|node| shard.machine(node).resume());
                    (2..=5).for_each(|node| shard.log.land_appends(NodeId(node)));
                }
                _ => {}
            }
            let (sent, frontend) = (sim.elapsed(), frontend(&shard, other));
            let renewing = frontend.keep_alive_confirmed::<Bells>(CLIENT);
            if sim.host().timeout(SECOND, renewing).await == Ok(Ok(true)) {
                good_until = sent + TIMEOUT;
            }
            // Only n1 is never harmed, so it knows of an expiry at once.
            for _ in 0..=sim.below(40) {
                sim.sleep(SECOND / 10).await;
                if expiries(&shard, 1) > known {
                    assert!(sim.elapsed() >= good_until, "it was expired too early");
                    (good_until, known) = (sim.elapsed() + TIMEOUT, known + 1);
                    send(&shard, 1, Start { id: CLIENT, timeout: TIMEOUT }).await;
                }
            }
        }
        let gaps = sim.marked("liveness.gap");
        // End with a fault that no expiry leader escapes.
        shard.heal();
        (2..=5).for_each(|node| shard.machine(node).resume());
        (2..=5).for_each(|node| shard.log.land_appends(NodeId(node)));
        send(&shard, 1, Start { id: CLIENT, timeout: TIMEOUT }).await;
        assert_eq!(frontend(&shard, 1).keep_alive_confirmed::<Bells>(CLIENT).await, Ok(true));
        let before = expiries(&shard, 1);
        (1..=5).for_each(|node| shard.log.set_cut_off(NodeId(node), true));
        sim.sleep(AMPLY).await;
        shard.heal();
        sim.sleep(TIMEOUT).await;
        assert_eq!(expiries(&shard, 1), before);
        assert!(known > 0 && sim.marked("liveness.gap") > gaps);
    });
}

/// Stalls of any length under an outage's, with hardly any service between, while others expire.
#[test]
fn a_client_that_pings_outlives_any_run_of_stalls() {
    with_client(async |sim, shard| {
        let (seed, timeout) = (sim.seed() as usize, SECOND * 2);
        let up_to = |millis| Duration::from_millis(1 + sim.below(millis));
        send(&shard, 2, Start { id: CLIENT, timeout }).await;
        let start = |id| send(&shard, 2, StartLarge { id, timeout: SECOND * (id - 99) as u32 });
        join_all((100..160).map(start)).await;
        let stalling = async {
            loop {
                sim.sleep(up_to([2, 100, 1000][seed % 3])).await;
                let stall = up_to([1500, 4800][seed % 2]);
                shard.log.hold_barriers(sim.below(4) > 0);
                match sim.below(4) {
                    0 => sim.sleep(stall).await,
                    _ => commit_slowly(sim, &shard, stall, stall).await,
                }
                shard.log.hold_barriers(false);
            }
        };
        let pinging = async {
            for _ in 0..200 {
                frontend(&shard, 3).keep_alive::<Bells>(CLIENT);
                sim.sleep(timeout / 3).await;
            }
        };
        tokio::select! {
            biased;
            () = pinging => {}
            () = stalling => {}
        }
        assert_eq!(expiries(&shard, 1), 0);
    });
}

//! Replacing the expiry leader, and races with its expiries.

use super::*;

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

/// So it is on an outside log, where such a replica takes itself for the log's leader.
#[test]
fn a_replica_that_reaches_the_log_and_no_peer_does_not_keep_the_dead_alive() {
    with_client(async |sim, shard| {
        send(&shard, 2, Start { id: 8, timeout: TIMEOUT }).await;
        for other in ["n2", "n3", "n4", "n5"] {
            sim.cut("n1", other);
            sim.cut(other, "n1");
        }
        ping(sim, &shard, 3, 40).await;
        assert_eq!((rings(&shard, 3, 8).len(), expiries(&shard, 3)), (1, 0));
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

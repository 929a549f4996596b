//! How renewals reach the expiry leader, and what they count for.

use super::*;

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

#[test]
fn the_first_renewal_under_a_new_expiry_leader_counts_though_its_node_fails() {
    with_client(async |sim, mut shard| {
        ping(sim, &shard, 3, 2).await;
        sim.sleep(SECOND / 2).await;
        shard.restart(1).await;
        sim.sleep(SECOND * 2).await;
        assert_a_last_renewal_counts(sim, &mut shard).await;
    });
}

#[test]
fn a_renewal_counts_though_its_node_fails_for_a_second_time_since_the_last() {
    with_client(async |sim, shard| {
        ping(sim, &shard, 3, 2).await;
        sim.sleep(SECOND / 2).await;
        shard.machine(3).pause();
        sim.sleep(SECOND * 3 / 2).await;
        shard.machine(3).resume();
        sim.sleep(SECOND / 2).await;
        frontend(&shard, 3).keep_alive::<Bells>(CLIENT);
        shard.machine(3).kill();
        sim.sleep(TIMEOUT + SECOND / 2).await;
        assert_eq!(expiries(&shard, 2), 0);
    });
}

async fn assert_an_unreported_renewal_counts(sim: &Sim, shard: &mut TestShard) {
    ping(sim, shard, 3, 2).await;
    sim.sleep(SECOND).await;
    assert_a_last_renewal_counts(sim, shard).await;
}

async fn assert_a_last_renewal_counts(sim: &Sim, shard: &mut TestShard) {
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

#[test]
fn a_long_report_is_heard_in_slices_and_keeps_just_its_watches_alive() {
    with_client(async |sim, shard| {
        let (ids, is_silent) = (100..1100, |id: &u64| id.is_multiple_of(400));
        join_all(ids.clone().map(|id| send(&shard, 2, Start { id, timeout: TIMEOUT }))).await;
        for _ in 0..12 {
            let heard = ids.clone().filter(|id| !is_silent(id));
            heard.for_each(|id| frontend(&shard, 3).keep_alive::<Bells>(id));
            sim.sleep(SECOND).await;
            assert!(unconfirmed_for(&shard, 3) < SECOND / 2);
        }
        let expired = || ids.clone().filter(|&id| !rings(&shard, 1, id).is_empty());
        assert_eq!(Vec::from_iter(expired()), [400, 800]);
        assert!(sim.marked("liveness.heard_in_slices") > 0);
        sim.sleep(AMPLY).await;
        assert!(expired().eq(ids.clone()));
    });
}

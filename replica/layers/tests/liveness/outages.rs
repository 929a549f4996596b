//! After each outage, every client has its whole timeout anew.

use super::*;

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

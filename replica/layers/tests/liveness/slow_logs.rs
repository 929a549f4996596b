//! A log that is slow or uneven expires the silent, and nobody else.

use super::*;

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

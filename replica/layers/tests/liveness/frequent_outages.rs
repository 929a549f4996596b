//! Outages that come more often than a watch's timeout keep no dead client alive, and end no live one.

use super::*;

const LONG: Duration = Duration::from_secs(20);
const OTHER: u64 = 8;

/// The expiry leader is replaced, or else the log is out for a moment.
async fn fail(sim: &Sim, shard: &mut TestShard, round: u32) {
    if sim.seed() % 2 == 0 {
        return cut_all_off(sim, shard, SECOND / 2).await;
    }
    for node in 1..=5 {
        if sim.seed() % 4 == 1 {
            shard.store(node).flush().unwrap();
        }
    }
    let (old, new) = (1 + round % 2, 2 - round % 2);
    shard.log.set_leader(NodeId(new));
    shard.restart(old).await;
}

async fn fail_often(sim: &Sim, shard: &mut TestShard, rounds: u32, gap: Duration) {
    for round in 0..rounds {
        sim.sleep(gap).await;
        fail(sim, shard, round).await;
    }
}

#[test]
fn a_dead_clients_watch_ends_all_the_same() {
    with_client(async |sim, mut shard| {
        send(&shard, 3, Start { id: OTHER, timeout: LONG }).await;
        fail_often(sim, &mut shard, 6, SECOND * 12).await;
        assert_eq!(rings(&shard, 3, OTHER).len(), 1);
    });
}

#[test]
fn a_renewal_just_before_an_outage_lasts_a_whole_timeout_though_its_watch_was_marked() {
    with_client(async |sim, mut shard| {
        send(&shard, 3, Start { id: OTHER, timeout: LONG }).await;
        fail_often(sim, &mut shard, 2, SECOND * 8).await;
        sim.sleep(SECOND * 12).await;
        assert!(sim.marked("liveness.checkpoint") > 1);
        assert_eq!(frontend(&shard, 3).keep_alive_confirmed::<Bells>(OTHER).await, Ok(true));
        fail(sim, &mut shard, 0).await;
        sim.sleep(LONG - SECOND).await;
        assert_eq!(rings(&shard, 3, OTHER).len(), 0);
        sim.sleep(SECOND * 5).await;
        assert_eq!(rings(&shard, 3, OTHER).len(), 1);
        assert_replicas_agree(&shard, 5).await;
    });
}

#[test]
fn a_client_that_renews_at_the_last_moment_outlasts_them() {
    with_client(async |sim, mut shard| {
        send(&shard, 3, Start { id: OTHER, timeout: LONG }).await;
        let frontend = frontend(&shard, 3);
        let renewing = async {
            for round in 0..10 {
                sim.sleep(LONG - SECOND).await;
                frontend.keep_alive::<Bells>(OTHER);
                if round % 2 == 0 {
                    assert_ne!(frontend.keep_alive_confirmed::<Bells>(OTHER).await, Ok(false));
                }
            }
        };
        futures::join!(renewing, fail_often(sim, &mut shard, 24, SECOND * 7));
        assert_eq!(rings(&shard, 3, OTHER).len(), 0);
    });
}

#[test]
fn one_outage_adds_nothing_to_the_log() {
    with_client(async |sim, mut shard| {
        send(&shard, 3, Start { id: OTHER, timeout: LONG }).await;
        sim.sleep(SECOND * 10).await;
        for _ in 0..4 {
            frontend(&shard, 3).keep_alive::<Bells>(OTHER);
            sim.sleep(SECOND * 10).await;
        }
        fail(sim, &mut shard, 0).await;
        sim.sleep(LONG * 2).await;
        assert_eq!((sim.marked("liveness.checkpoint"), rings(&shard, 3, OTHER).len()), (0, 1));
    });
}

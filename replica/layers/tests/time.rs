mod common;

use std::time::Duration;

use common::Command::{self, Cancel, Live, Poll, Regret, Ring, Set};
use common::{Bells, assert_replicas_agree, rings, send};
use futures::future::join_all;
use stratum_host::sim::Sim;
use stratum_layers::batching::Batching;
use stratum_layers::time::Time;
use stratum_stack::testing::TestShard;
use stratum_stack::{ClientId, FailureKind, Stack};
use stratum_types::NodeId;

const SECOND: Duration = Duration::from_secs(1);
/// Right clocks differ by this much, since each rounds to a millisecond of its own.
const ROUNDING: Duration = Duration::from_millis(1);
const YEAR_MS: i64 = 365 * 86_400_000;

fn with_replicas(replicas: u32, test: impl AsyncFn(&Sim, TestShard)) {
    for seed in 0..10 {
        let sim = Sim::new(seed);
        let stack = |parts| Stack::over(parts).layer(Time::new).layer(Batching::new).serve(Bells);
        sim.run(async {
            let shard = TestShard::start(&sim, replicas, stack).await;
            sim.sleep(SECOND).await;
            test(&sim, shard).await;
        });
    }
}

fn ring_after(bell: u64, after: Duration) -> Command {
    Set { key: bell, after, then: Box::new(Ring(bell)) }
}

/// How far the log's time, by a new poll of `node`, is from the true time.
async fn error(sim: &Sim, shard: &TestShard, node: u32) -> Duration {
    let time = send(shard, node, Poll).await;
    Duration::from_millis(time.0.abs_diff(sim.host().wall_time().0))
}

#[test]
fn one_wrong_wall_clock_moves_time_neither_way_even_at_the_leader() {
    with_replicas(3, async |sim, mut shard| {
        shard.machine(1).step_wall_clock(*sim.pick(&[YEAR_MS, -YEAR_MS]));
        let mut before = send(&shard, 2, Cancel(0)).await;
        for _ in 0..40 {
            let node = 1 + sim.below(3) as u32;
            if sim.chance(0.2) {
                shard.restart(node).await;
            }
            let now = send(&shard, node, Cancel(0)).await;
            assert!(now >= before && now <= sim.host().wall_time() + SECOND / 100);
            before = now;
            sim.sleep(SECOND).await;
            assert!(error(sim, &shard, node).await < SECOND / 10);
        }
        assert_replicas_agree(&shard, 3).await;
    });
}

#[test]
fn a_timer_does_not_wait_for_a_crowd_that_was_due_just_before() {
    const COMMIT_TIME: Duration = Duration::from_millis(10);
    with_replicas(1, async |sim, shard| {
        let (began, minute) = (send(&shard, 1, Cancel(0)).await, SECOND * 60);
        let until_due = || began + minute - sim.host().wall_time();
        for keys in Vec::from_iter(2..100_000).chunks(1000) {
            let set = |&key| Set { key, after: until_due(), then: Box::new(Cancel(0)) };
            join_all(keys.iter().map(|key| send(&shard, 1, set(key)))).await;
        }
        send(&shard, 1, ring_after(1, until_due() + SECOND / 10)).await;
        sim.sleep(until_due()).await;
        while sim.host().wall_time() < began + minute + SECOND * 21 / 10 {
            shard.log.delay_appends(NodeId(1));
            sim.sleep(COMMIT_TIME).await;
            shard.log.land_appends(NodeId(1));
            sim.sleep(Duration::from_micros(1)).await;
        }
        assert_eq!(rings(&shard, 1, 1).len(), 1, "the bystander's timer is 2 s late");
    });
}

#[test]
fn a_node_that_hears_the_wall_clocks_late_does_not_stamp_writes_early() {
    with_replicas(3, async |sim, mut shard| {
        for other in ["n1", "n3"] {
            sim.delay(other, "n2", SECOND * 3 / 20);
        }
        shard.restart(2).await;
        sim.sleep(SECOND * 20).await;
        let sent = sim.host().wall_time();
        let early_by = sent.0.saturating_sub(send(&shard, 2, Cancel(0)).await.0);
        assert!(early_by <= 2, "its timers would fire {early_by} ms early");
    });
}

#[test]
fn a_lone_replica_follows_a_step_slowly() {
    with_replicas(1, async |sim, shard| {
        shard.machine(1).step_wall_clock(YEAR_MS);
        for _ in 0..60 {
            assert!(error(sim, &shard, 1).await < SECOND * 10);
            sim.sleep(SECOND).await;
        }
    });
}

#[test]
fn a_lone_replica_does_not_come_to_believe_a_step() {
    with_replicas(1, async |sim, shard| {
        send(&shard, 1, ring_after(1, SECOND * 1800)).await;
        shard.machine(1).step_wall_clock(3_600_000);
        for _ in 0..60 {
            assert!(error(sim, &shard, 1).await < SECOND * 61);
            sim.sleep(SECOND * 10).await;
        }
        assert!(rings(&shard, 1, 1).is_empty());
    });
}

#[test]
fn a_lone_replica_that_was_frozen_ends_no_life_early() {
    with_replicas(1, async |sim, shard| {
        send(&shard, 1, Cancel(0)).await;
        shard.machine(1).freeze();
        let pause = *sim.pick(&[SECOND / 2, SECOND * 6]);
        sim.sleep(pause).await;
        shard.machine(1).step_wall_clock(pause.as_millis() as i64);
        shard.machine(1).resume();
        let due = sim.host().wall_time() + SECOND * 20;
        send(&shard, 1, ring_after(1, SECOND * 20)).await;
        for _ in 0..260 {
            send(&shard, 1, Cancel(0)).await;
            assert!(rings(&shard, 1, 1).is_empty() || sim.host().wall_time() + ROUNDING >= due);
            sim.sleep(SECOND / 4).await;
        }
        assert_eq!(rings(&shard, 1, 1).len(), 1);
        assert!(error(sim, &shard, 1).await < SECOND / 10);
    });
}

#[test]
fn timers_fire_and_time_recovers_after_all_wall_clocks_step_back() {
    with_replicas(3, async |sim, shard| {
        send(&shard, 1, Cancel(0)).await;
        (1..=3).for_each(|node| shard.machine(node).step_wall_clock(-5000));
        sim.sleep(SECOND * 11).await;
        send(&shard, 2, ring_after(1, SECOND)).await;
        sim.sleep(SECOND * 6 / 5).await;
        assert_eq!(rings(&shard, 2, 1).len(), 1);
        sim.sleep(SECOND * 100).await;
        let wall_clock = shard.database::<Bells>(1).host().wall_time();
        assert!(send(&shard, 1, Cancel(0)).await - wall_clock < SECOND / 10);
    });
}

#[test]
fn no_write_is_stamped_before_a_time_that_a_backup_was_given_while_the_log_was_ahead() {
    with_replicas(3, async |sim, shard| {
        let mut given = send(&shard, 2, Cancel(0)).await;
        (1..=3).for_each(|node| shard.machine(node).step_wall_clock(-30_000));
        for _ in 0..12 {
            sim.sleep(SECOND).await;
            given = shard.replica(1).layer::<Time>().unwrap().stamp().await.unwrap();
        }
        assert!(send(&shard, 2, Cancel(0)).await >= given);
    });
}

#[test]
fn clocks_that_were_all_ahead_while_nothing_was_written_leave_no_trace() {
    with_replicas(3, async |sim, shard| {
        let time = shard.replica(1).layer::<Time>().unwrap();
        (1..=3).for_each(|node| shard.machine(node).step_wall_clock(YEAR_MS));
        for node in 1..=3 {
            time.clone().stamp().await.unwrap();
            shard.machine(node).step_wall_clock(-YEAR_MS);
            sim.sleep(SECOND).await;
        }
        assert!(error(sim, &shard, 1).await < SECOND / 10);
    });
}

#[test]
fn time_runs_on_when_entries_are_less_than_a_millisecond_apart() {
    with_replicas(3, async |sim, shard| {
        send(&shard, 1, Cancel(0)).await;
        (1..=3).for_each(|node| shard.machine(node).step_wall_clock(-YEAR_MS));
        sim.sleep(SECOND * 11).await;
        let start = send(&shard, 1, Cancel(0)).await;
        for _ in 0..1000 {
            sim.sleep(SECOND / 5000).await;
            send(&shard, 1, Cancel(0)).await;
        }
        assert!(send(&shard, 1, Cancel(0)).await - start > SECOND / 6);
    });
}

#[test]
fn a_timer_fires_once_and_on_time_and_then_the_shard_is_silent() {
    with_replicas(3, async |sim, shard| {
        let set = send(&shard, 2, ring_after(1, SECOND * 30)).await;
        let tail = shard.log.tail();
        sim.sleep(SECOND * 30 + SECOND / 20).await;
        assert!(matches!(rings(&shard, 3, 1)[..], [rang] if rang >= set + SECOND * 30));
        sim.sleep(SECOND * 600).await;
        assert_eq!((rings(&shard, 3, 1).len(), shard.log.tail()), (1, tail + 1));
    });
}

#[test]
fn a_timer_that_was_replaced_cancelled_or_rejected_does_not_fire() {
    with_replicas(3, async |sim, shard| {
        let commands = [
            ring_after(1, SECOND),
            ring_after(1, SECOND * 100),
            ring_after(2, SECOND),
            Cancel(2),
            Regret(Box::new(ring_after(3, SECOND))),
            Set { key: 4, after: SECOND * 3, then: Box::new(Cancel(5)) },
            ring_after(5, SECOND * 3),
        ];
        join_all(commands.map(|command| send(&shard, 1, command))).await;
        let tail = shard.log.tail();
        sim.sleep(SECOND * 50).await;
        assert!((1..=5).all(|bell| rings(&shard, 1, bell).is_empty()));
        assert_eq!(shard.log.tail(), tail + 1);
        sim.sleep(SECOND * 51).await;
        assert_eq!(rings(&shard, 1, 1).len(), 1);
    });
}

#[test]
fn others_fire_a_timer_when_the_leader_does_not() {
    with_replicas(3, async |sim, shard| {
        send(&shard, 2, ring_after(1, SECOND)).await;
        shard.log.delay_appends(NodeId(1));
        sim.sleep(SECOND * 2).await;
        assert_eq!(rings(&shard, 2, 1).len(), 1);
        shard.log.land_appends(NodeId(1));
        assert_replicas_agree(&shard, 3).await;
        assert_eq!(rings(&shard, 2, 1).len(), 1);
    });
}

#[test]
fn timers_that_fell_due_while_all_were_down_fire_in_bounded_ticks() {
    with_replicas(3, async |sim, mut shard| {
        join_all((0..1000).map(|bell| send(&shard, 1, ring_after(bell, SECOND * 60)))).await;
        shard.store(1).flush().unwrap();
        (1..=3).for_each(|node| shard.machine(node).kill());
        sim.sleep(SECOND * 600).await;
        let tail = shard.log.tail();
        for node in 1..=3 {
            shard.restart(node).await;
        }
        sim.sleep(SECOND).await;
        assert!((0..1000).all(|bell| rings(&shard, 2, bell).len() == 1));
        assert!(shard.log.tail() >= tail + 4);
        assert_replicas_agree(&shard, 3).await;
    });
}

#[test]
fn no_command_gets_the_time_from_before_an_outage() {
    with_replicas(3, async |sim, mut shard| {
        send(&shard, 1, Cancel(0)).await;
        if sim.chance(0.5) {
            shard.store(1).flush().unwrap();
        }
        (1..=3).for_each(|node| shard.machine(node).kill());
        sim.sleep(SECOND * 600).await;
        shard.restart(1).await;
        let (sent, setting) = (sim.host().wall_time(), send(&shard, 1, ring_after(1, SECOND * 60)));
        sim.sleep(sim.between(Duration::ZERO..SECOND)).await;
        shard.restart(2).await;
        assert!(setting.await + SECOND / 10 >= sent);
        sim.sleep(SECOND * 50).await;
        assert!(rings(&shard, 2, 1).is_empty());
    });
}

#[test]
fn a_replica_that_cannot_learn_the_time_refuses_commands_until_it_can() {
    with_replicas(3, async |sim, mut shard| {
        (1..=3).for_each(|node| shard.machine(node).kill());
        shard.restart(1).await;
        let refusal = shard.database::<Bells>(1).propose(&Cancel(0)).await.unwrap_err();
        assert_eq!(refusal.kind, FailureKind::Unavailable);
        sim.sleep(SECOND * 60).await;
        shard.restart(2).await;
        assert!(error(sim, &shard, 1).await < SECOND / 2);
    });
}

#[test]
fn the_time_runs_on_beside_a_replica_that_starts_with_a_wrong_wall_clock() {
    with_replicas(3, async |sim, mut shard| {
        send(&shard, 1, Poll).await;
        shard.machine(3).kill();
        sim.sleep(SECOND * 40).await;
        let step = *sim.pick(&[YEAR_MS, -YEAR_MS, -30_000]);
        shard.machine(2).step_wall_clock(step);
        shard.restart(2).await;
        // Nothing tells a clock that was set back from another's leap, so the quiet 40 s are in doubt.
        let lag = error(sim, &shard, 2).await;
        assert!(lag < SECOND / 10 + Duration::from_millis((-step).clamp(0, 40_000) as u64));
        assert_time_runs_on(sim, &shard, lag, step < 0).await;
    });
}

#[test]
fn the_time_of_a_shard_in_use_does_not_follow_a_replica_that_starts_with_a_wrong_wall_clock() {
    with_replicas(3, async |sim, mut shard| {
        shard.machine(3).kill();
        sim.sleep(SECOND * 40).await;
        send(&shard, 1, Cancel(0)).await;
        let step = *sim.pick(&[YEAR_MS, -YEAR_MS, -30_000]);
        shard.machine(2).step_wall_clock(step);
        shard.restart(2).await;
        assert_time_runs_on(sim, &shard, Duration::ZERO, step < 0).await;
    });
}

/// Beside a slow clock it may lose a sixteenth.
async fn assert_time_runs_on(sim: &Sim, shard: &TestShard, lag: Duration, is_slow: bool) {
    let began = sim.host().now();
    for _ in 0..4 {
        for node in [2, 1] {
            let lost = (sim.host().now() - began) / 16 * is_slow.into();
            let error = error(sim, shard, node).await;
            assert!(
                error < SECOND / 10 + lag + lost,
                "{error:?} through n{node}, of which {lost:?} is lost"
            );
            assert!(send(shard, node, Cancel(0)).await <= sim.host().wall_time() + ROUNDING);
        }
        sim.sleep(SECOND * 100).await;
    }
}

#[test]
fn a_node_whose_clocks_race_or_leap_as_it_polls_does_not_put_the_log_ahead() {
    with_replicas(3, async |sim, shard| {
        if sim.chance(0.5) {
            shard.machine(3).kill();
        }
        shard.machine(1).set_drift(*sim.pick(&[0, 500_000]));
        let due = sim.host().wall_time() + SECOND * 5;
        send(&shard, 2, ring_after(1, SECOND * 5)).await;
        while sim.host().wall_time() + SECOND / 10 < due {
            let leap = async {
                sim.sleep(sim.between(Duration::ZERO..SECOND / 2000)).await;
                shard.machine(1).advance_clocks(sim.between(Duration::ZERO..SECOND * 9 / 10));
            };
            let (stamp, ()) = futures::join!(send(&shard, 1, Cancel(0)), leap);
            assert!(stamp <= sim.host().wall_time() + ROUNDING, "the log is ahead");
            assert!(rings(&shard, 1, 1).is_empty() || sim.host().wall_time() + ROUNDING >= due);
            sim.sleep(SECOND / 20).await;
        }
    });
}

#[test]
fn a_replica_that_has_just_started_is_not_outvoted_by_clocks_that_have_leapt_alike() {
    for replicas in [3, 5] {
        with_replicas(replicas, async |sim, mut shard| {
            let fresh = replicas / 2 + 1;
            for node in 1..=replicas {
                send(&shard, node, ring_after(1, SECOND * 3600)).await;
            }
            (fresh..=replicas).for_each(|node| shard.machine(node).kill());
            (1..fresh).for_each(|node| shard.machine(node).advance_clocks(SECOND * 7200));
            shard.restart(fresh).await;
            sim.sleep(SECOND * 5).await;
            assert!(error(sim, &shard, 1).await < SECOND / 10);
            assert!(rings(&shard, 1, 1).is_empty());
        });
    }
}

#[test]
fn a_node_that_was_frozen_just_after_a_poll_backdates_no_command_while_a_backup_needs_that() {
    with_replicas(3, async |sim, shard| {
        shard.replica(2).layer::<Time>().unwrap().poll_before_every_write(true);
        send(&shard, 2, Cancel(0)).await;
        shard.machine(2).freeze();
        sim.sleep(SECOND * 8).await;
        shard.machine(2).resume();
        let stamp = send(&shard, 2, Cancel(0)).await;
        assert!(sim.host().wall_time().0.abs_diff(stamp.0) < 100);
    });
}

#[test]
fn a_stamp_is_not_ahead_of_wall_clocks_that_the_steady_clocks_outrun() {
    with_replicas(3, async |sim, shard| {
        for _ in 0..7 {
            sim.sleep(SECOND).await;
            (1..=3).for_each(|node| shard.machine(node).step_wall_clock(-10));
        }
        let stamp = send(&shard, 1, Cancel(0)).await;
        let ahead = stamp.0.saturating_sub(sim.host().wall_time().0 - 70);
        assert!(ahead <= 25, "rows would expire {ahead} ms early");
    });
}

#[test]
fn timers_keep_true_time_whatever_a_minority_of_clocks_does() {
    keep_true_time(ring_after, SECOND);
}

#[test]
fn times_to_live_with_no_poll_keep_true_time_whatever_a_minority_of_clocks_does() {
    // While the leader is frozen, both its date and its end wait for another replica.
    keep_true_time(Live, SECOND * 2);
}

fn keep_true_time(start: fn(u64, Duration) -> Command, lateness_max: Duration) {
    with_replicas(5, async |sim, shard| {
        let (first, mut due) = (sim.below(5), Vec::new());
        let node = |index: u64| 1 + ((first + index) % 5) as u32;
        for bell in 0..40 {
            let wrong = shard.machine(node(sim.below(2)));
            match sim.below(5) {
                0 => wrong.step_wall_clock(*sim.pick(&[YEAR_MS, -YEAR_MS, 30_000, -30_000])),
                1 => wrong.set_drift(*sim.pick(&[19_000, -19_000])),
                2 => wrong.advance_clocks(SECOND * 7200),
                3 => {
                    wrong.advance_clocks(SECOND * 7200);
                    wrong.step_wall_clock(-7_200_000);
                }
                _ => {
                    wrong.freeze();
                    sim.sleep(SECOND * 25).await;
                    wrong.resume();
                }
            }
            let life = SECOND * (1 + sim.below(300) as u32);
            due.push(sim.host().wall_time() + life);
            send(&shard, node(sim.below(5)), start(bell, life)).await;
            sim.sleep(*sim.pick(&[Duration::ZERO, SECOND, SECOND * 60])).await;
            let now = send(&shard, node(sim.below(5)), Cancel(u64::MAX)).await;
            assert!(now - sim.host().wall_time() <= SECOND / 40, "the log is ahead");
        }
        sim.sleep(SECOND * 302).await;
        for (bell, due) in (0..).zip(due) {
            let rang = rings(&shard, node(4), bell)[0];
            assert!(
                due - rang <= SECOND / 40 && rang - due <= lateness_max,
                "{rang:?} for {due:?}"
            );
        }
    });
}

#[test]
fn two_of_three_that_have_just_started_take_writes_though_one_wall_clock_is_wrong() {
    with_replicas(3, async |sim, mut shard| {
        send(&shard, 1, Cancel(0)).await;
        (1..=3).for_each(|node| shard.machine(node).kill());
        sim.sleep(SECOND * 600).await;
        let step = *sim.pick(&[-YEAR_MS, -5000, 5000, 500_000]);
        shard.machine(2).step_wall_clock(step);
        shard.restart(1).await;
        shard.restart(2).await;
        let due = sim.host().wall_time() + SECOND * 60;
        let command = ring_after(1, SECOND * 60);
        shard.database::<Bells>(*sim.pick(&[1, 2])).propose(&command).await.unwrap().unwrap();
        shard.restart(3).await;
        sim.sleep(SECOND * 2).await;
        assert!(error(sim, &shard, 2).await < SECOND / 10);
        sim.sleep(SECOND * 600).await;
        let (rang, late) = (rings(&shard, 1, 1)[0], Duration::from_millis(step.max(0) as u64));
        assert!(due - rang <= SECOND / 40 && rang - due <= late + SECOND, "{rang:?} for {due:?}");
    });
}

/// Node 2 takes 0.3 s for each poll.
fn slow_down_polls(sim: &Sim) {
    ["n1", "n3"].into_iter().for_each(|other| sim.delay(other, "n2", SECOND * 3 / 10));
}

#[test]
fn a_plain_write_waits_for_no_poll_and_its_time_is_near_the_truth() {
    with_replicas(3, async |sim, shard| {
        slow_down_polls(sim);
        send(&shard, 2, Poll).await;
        for bell in 0..100 {
            let sent = sim.host().wall_time();
            let stamp = send(&shard, 2, Live(bell, SECOND)).await;
            assert!(sim.host().wall_time() - sent < SECOND / 50, "it has waited");
            assert!(sent - stamp < SECOND && stamp <= sim.host().wall_time() + ROUNDING);
            sim.sleep(SECOND / 20).await;
        }
        sim.heal_all();
        sim.sleep(SECOND * 60).await;
        let sent = sim.host().wall_time();
        assert!(send(&shard, 2, Cancel(0)).await + ROUNDING * 2 >= sent);
    });
}

#[test]
fn a_command_that_waits_for_a_poll_holds_up_only_its_own_clients_later_ones() {
    with_replicas(3, async |sim, shard| {
        slow_down_polls(sim);
        send(&shard, 2, Poll).await;
        let (bells, began) = (shard.database::<Bells>(2), sim.host().now());
        let time = |client, command| {
            let sent = bells.propose(&command).by(ClientId(client)).into_future();
            async move { sent.await.map(|_| sim.host().now() - began).unwrap() }
        };
        let commands = [(1, ring_after(1, SECOND)), (1, Cancel(1)), (2, Cancel(0))];
        let took = join_all(commands.map(|(client, command)| time(client, command))).await;
        assert!(took[0] >= SECOND * 3 / 10 && took[2] < SECOND / 50, "{took:?}");
        sim.sleep(SECOND * 3).await;
        assert!(rings(&shard, 2, 1).is_empty(), "the commands have changed places");
    });
}

/// Starts a time to live, and says how long it has truly lasted, to within 20 ms.
async fn lifetime(sim: &Sim, shard: &TestShard, node: u32, bell: u64, ttl: Duration) -> Duration {
    let began = sim.host().now();
    send(shard, node, Live(bell, ttl)).await;
    while rings(shard, node, bell).is_empty() && sim.host().now() - began < ttl * 3 {
        sim.sleep(SECOND / 50).await;
    }
    sim.host().now() - began
}

#[test]
fn a_time_to_live_is_whole_though_its_node_was_frozen_just_after_a_poll() {
    with_replicas(3, async |sim, shard| {
        let node = 1 + sim.below(3) as u32;
        send(&shard, node, Poll).await;
        shard.machine(node).freeze();
        sim.sleep(SECOND * 8).await;
        shard.machine(node).resume();
        let lasted = lifetime(sim, &shard, node, 1, SECOND * 10).await;
        assert!((SECOND * 10..SECOND * 11).contains(&lasted), "{lasted:?}");
        let tail = shard.log.tail();
        sim.sleep(SECOND * 600).await;
        assert_eq!(shard.log.tail(), tail, "the shard is not silent");
    });
}

#[test]
fn a_time_to_live_that_began_beside_a_fast_clock_counts_from_when_that_is_outvoted() {
    with_replicas(3, async |sim, mut shard| {
        shard.machine(3).kill();
        shard.machine(2).step_wall_clock(YEAR_MS);
        send(&shard, 1, Live(1, SECOND * 10)).await;
        sim.sleep(SECOND * 5).await;
        shard.restart(3).await;
        sim.sleep(SECOND * 9).await;
        assert!(rings(&shard, 1, 1).is_empty());
        sim.sleep(SECOND * 3).await;
        assert_eq!(rings(&shard, 1, 1).len(), 1);
        assert_replicas_agree(&shard, 3).await;
    });
}

#[test]
fn times_to_live_are_whole_and_end_in_a_log_that_is_ahead_while_each_node_starts_them() {
    with_replicas(3, async |sim, mut shard| {
        (1..=3).for_each(|node| shard.machine(node).step_wall_clock(3_600_000));
        send(&shard, 1, Poll).await;
        (1..=3).for_each(|node| shard.machine(node).step_wall_clock(-3_600_000));
        for bell in 0..10 {
            let node = 1 + sim.below(3) as u32;
            if sim.chance(0.3) {
                shard.restart(node).await;
            }
            let flood = async |node| -> Duration {
                loop {
                    send(&shard, node, ring_after(u64::MAX, SECOND * 60)).await;
                    sim.sleep(SECOND / 100).await;
                }
            };
            let floods = futures::future::select_all([1, 2, 3].map(|it| Box::pin(flood(it))));
            let lasted = tokio::select! {
                biased;
                lasted = lifetime(sim, &shard, node, bell, SECOND * 3) => lasted,
                (never, ..) = floods => never,
            };
            assert!((SECOND * 3..SECOND * 4).contains(&lasted), "{lasted:?}");
        }
        assert_replicas_agree(&shard, 3).await;
    });
}

#[test]
fn the_correction_of_clocks_that_were_all_set_back_ends_no_time_to_live() {
    for replicas in [1, 3] {
        with_replicas(replicas, async |sim, mut shard| {
            send(&shard, 1, Live(1, SECOND * 3600)).await;
            (1..=replicas).for_each(|node| shard.machine(node).step_wall_clock(-YEAR_MS));
            sim.sleep(SECOND * 2).await;
            assert!(lifetime(sim, &shard, 1, 2, SECOND * 3).await < SECOND * 4);
            (1..=replicas).for_each(|node| shard.machine(node).step_wall_clock(YEAR_MS));
            if sim.chance(0.5) {
                for node in 1..=replicas {
                    shard.restart(node).await;
                }
            }
            for _ in 0..60 {
                assert!(send(&shard, 1, Poll).await <= sim.host().wall_time() + ROUNDING);
                sim.sleep(SECOND).await;
            }
            assert!(rings(&shard, 1, 1).is_empty() && error(sim, &shard, 1).await < SECOND / 10);
        });
    }
}

mod common;

use std::time::Duration;

use common::Command::{self, Cancel, Regret, Ring, Set};
use common::{Bells, assert_replicas_agree, rings, send};
use futures::future::join_all;
use stratum_host::sim::Sim;
use stratum_layers::batching::Batching;
use stratum_layers::time::Time;
use stratum_stack::testing::TestShard;
use stratum_stack::{FailureKind, Format, Stack};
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

/// How far the log's time, through `node`, is from the true time.
async fn error(sim: &Sim, shard: &TestShard, node: u32) -> Duration {
    let time = send(shard, node, Cancel(0)).await;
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
fn a_lone_replica_that_was_frozen_ends_no_life_early_and_soon_has_the_time() {
    with_replicas(1, async |sim, shard| {
        send(&shard, 1, Cancel(0)).await;
        shard.machine(1).freeze();
        let pause = *sim.pick(&[SECOND * 8, SECOND * 2000]);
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
        send(&shard, 1, Cancel(0)).await;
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
            assert!(error(sim, shard, node).await < SECOND / 10 + lag + lost);
            assert!(send(shard, node, Cancel(0)).await <= sim.host().wall_time() + ROUNDING);
        }
        sim.sleep(SECOND * 100).await;
    }
}

/// Gives `check` by how much a command is backdated, unless it is refused.
fn write_in_doubt_during_an_upgrade(check: fn(Option<Duration>)) {
    let sim = Sim::new(0);
    let stack =
        |parts| Stack::over(parts).newest_format(Format::Fourth).layer(Time::new).serve(Bells);
    sim.run(async {
        let shard = TestShard::start(&sim, 3, stack).await;
        send(&shard, 1, Cancel(0)).await;
        shard.machine(3).kill();
        sim.sleep(SECOND * 20).await;
        shard.machine(2).step_wall_clock(-YEAR_MS);
        let sent = sim.host().wall_time();
        let outcome = shard.database::<Bells>(1).propose(&Cancel(0)).await;
        check(outcome.ok().map(|stamp| sent - stamp.unwrap()));
        shard.machine(2).step_wall_clock(YEAR_MS);
        assert!(error(&sim, &shard, 1).await < SECOND / 10);
    });
}

#[test]
fn no_command_is_backdated_before_the_log_can_tell_of_doubt() {
    write_in_doubt_during_an_upgrade(|backdated| assert!(backdated < Some(SECOND)));
}

#[test]
fn a_small_doubt_is_waited_out_before_the_log_can_tell_of_it() {
    let sim = Sim::new(0);
    let stack =
        |parts| Stack::over(parts).newest_format(Format::Fourth).layer(Time::new).serve(Bells);
    sim.run(async {
        let shard = TestShard::start(&sim, 3, stack).await;
        shard.machine(3).kill();
        for step in [-900, -30, 30, 900] {
            sim.sleep(SECOND * 20).await;
            shard.machine(2).step_wall_clock(step);
            for _ in 0..3 {
                let sent = sim.host().wall_time();
                let stamp = shard.database::<Bells>(1).propose(&Cancel(0)).await.unwrap().unwrap();
                assert!(sent - stamp <= SECOND / 200, "{:?} early", sent - stamp);
                assert!(stamp <= sim.host().wall_time() + ROUNDING, "the log is ahead");
            }
            shard.machine(2).step_wall_clock(-step);
        }
    });
}

#[test]
#[should_panic = "it is refused"] // known issue
fn writes_are_taken_in_doubt_during_an_upgrade() {
    write_in_doubt_during_an_upgrade(|backdated| assert!(backdated.is_some(), "it is refused"));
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
fn a_node_that_was_frozen_just_after_a_poll_backdates_no_command() {
    with_replicas(3, async |sim, shard| {
        send(&shard, 2, Cancel(0)).await;
        shard.machine(2).freeze();
        sim.sleep(SECOND * 8).await;
        shard.machine(2).resume();
        assert!(error(sim, &shard, 2).await < SECOND / 10);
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
            send(&shard, node(sim.below(5)), ring_after(bell, life)).await;
            sim.sleep(*sim.pick(&[Duration::ZERO, SECOND, SECOND * 60])).await;
            let now = send(&shard, node(sim.below(5)), Cancel(u64::MAX)).await;
            assert!(now - sim.host().wall_time() <= SECOND / 40, "the log is ahead");
        }
        sim.sleep(SECOND * 302).await;
        for (bell, due) in (0..).zip(due) {
            let rang = rings(&shard, node(4), bell)[0];
            assert!(due - rang <= SECOND / 40 && rang - due <= SECOND, "{rang:?} for {due:?}");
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

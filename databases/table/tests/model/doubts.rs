//! Rows and feeds that are written while one of three nodes is down, and the others' wall clocks disagree.

use std::time::Duration;

use prost::Message;
use stratum_host::sim::Sim;
use stratum_stack::testing::TestShard;
use stratum_stack::{ChangeLog, Format, View};
use stratum_table::{Partition, Table};
use stratum_table_api::pb::{Row, value::Kind};
use stratum_types::NodeId;

use crate::chores::puts;
use crate::one_shard::{name, open};
use crate::start_replicas;
use crate::writes::TABLES;

const SECOND: Duration = Duration::from_secs(1);
const HOUR_MS: i64 = 3_600_000;

struct Rig {
    sim: Sim,
    shard: TestShard,
}

/// The table's feed keeps changes for a minute.
fn run(test: impl AsyncFn(&mut Rig)) {
    run_from(Format::NEWEST, test);
}

fn run_from(format: Format, test: impl AsyncFn(&mut Rig)) {
    for seed in 0..3 {
        let sim = Sim::new(seed);
        sim.run(async {
            let shard = start_replicas(&sim, 3, || Format::NEWEST).await;
            shard.log.set_cluster_format(format);
            let mut rig = Rig { sim: sim.clone(), shard };
            open(&rig.shard, 1).configure_feed(&name(TABLES[0]), 60_000).await.unwrap();
            rig.shard.machine(3).kill();
            test(&mut rig).await;
            rig.shard.assert_same_contents(1, 2).await;
        });
    }
}

impl Rig {
    async fn put(&self, ttl_ms: u64) {
        let put = puts(0..1, Kind::Integer(0), ttl_ms);
        self.shard.database::<Table>(1).propose(&put).await.unwrap().unwrap();
    }

    async fn view_after(&self, wait: Duration) -> View {
        self.sim.sleep(wait).await;
        self.shard.database::<Table>(1).read().await.unwrap()
    }

    /// What the row names, if it is still there.
    async fn end_after(&self, wait: Duration) -> Option<u64> {
        let (view, sort) = (self.view_after(wait).await, [0; 8]);
        let row = Partition::new(TABLES[0], b"p").get(&view, &sort).unwrap()?;
        Some(Row::decode(row.to_message(b"p", &sort)).unwrap().expires_at_ms)
    }

    async fn changes_after(&self, wait: Duration) -> u64 {
        let view = self.view_after(wait).await;
        let versions = ChangeLog::of::<Table>(TABLES[0]).versions(&view).unwrap();
        versions.end() - versions.start()
    }

    /// The log is `lead_ms` ahead of the wall clocks. Only node 2 counts on through a quiet spell, and then
    /// both write at once.
    async fn race_a_count(&mut self, lead_ms: i64, restarts: bool) {
        let other = self.shard.database::<Table>(2);
        let put_other =
            async || other.propose(&puts(1..2, Kind::Integer(0), 0)).await.unwrap().unwrap();
        (1..=2).for_each(|node| self.shard.machine(node).step_wall_clock(lead_ms));
        self.put(0).await;
        (1..=2).for_each(|node| self.shard.machine(node).step_wall_clock(-lead_ms));
        put_other().await;
        self.sim.sleep(SECOND * 8).await;
        if restarts {
            self.shard.restart(1).await;
            self.sim.sleep(SECOND).await;
        }
        self.shard.log.delay_appends(NodeId(2));
        let put_first = async {
            self.sim.sleep(SECOND / 20).await;
            self.put(3000).await;
            self.shard.log.land_appends(NodeId(2));
        };
        futures::join!(put_other(), put_first);
        assert!(self.end_after(SECOND * 29 / 10).await.is_some(), "the row has gone early");
        assert_eq!(self.end_after(SECOND * 5).await, None);
    }

    async fn fall_behind(&self) {
        self.sim.sleep(SECOND * 600).await;
        self.shard.machine(2).step_wall_clock(-600_000);
    }
}

#[test]
fn a_row_names_its_whole_life_beside_a_slow_clock() {
    run(async |rig| {
        rig.fall_behind().await;
        let due = rig.sim.host().wall_time().0 + 10_000;
        rig.put(10_000).await;
        rig.shard.restart(3).await;
        assert!(rig.end_after(SECOND * 8).await >= Some(due));
        assert_eq!(rig.end_after(SECOND * 3).await, None);
    });
}

#[test]
fn another_nodes_count_ends_no_row_early_in_a_log_that_was_ahead() {
    for lead_ms in [5000, HOUR_MS] {
        run(async |rig| rig.race_a_count(lead_ms, false).await);
    }
}

#[test]
fn another_nodes_count_ends_no_row_early_after_a_restart() {
    run(async |rig| rig.race_a_count(HOUR_MS, true).await);
}

#[test]
fn a_leap_of_the_shards_time_does_not_put_a_row_off_for_as_long() {
    run(async |rig| {
        rig.shard.machine(2).step_wall_clock(9 * HOUR_MS);
        rig.put(2000).await;
        rig.shard.machine(1).step_wall_clock(HOUR_MS);
        assert!(rig.end_after(SECOND * 5).await.is_some());
        rig.shard.restart(3).await;
        assert_eq!(rig.end_after(SECOND * 15).await, None);
    });
}

#[test]
fn a_life_that_began_in_doubt_cuts_no_later_one_that_names_the_same_end() {
    run(async |rig| {
        rig.shard.machine(2).step_wall_clock(100_000);
        rig.put(20_000).await;
        let named = rig.end_after(Duration::ZERO).await.unwrap();
        rig.shard.restart(3).await;
        rig.sim.sleep(SECOND * 5).await;
        for attempt in 0.. {
            assert!(attempt < 100, "no write names the same end");
            rig.put(named - rig.sim.host().wall_time().0 - attempt % 3).await;
            if rig.end_after(Duration::ZERO).await == Some(named) {
                break;
            }
        }
        assert!(rig.end_after(SECOND * 100).await.is_some());
        assert_eq!(rig.end_after(SECOND * 20).await, None);
    });
}

#[test]
fn a_feed_keeps_a_write_and_an_expiry_that_were_made_beside_a_slow_clock() {
    run(async |rig| {
        rig.put(610_000).await;
        rig.fall_behind().await;
        assert_eq!(rig.changes_after(Duration::ZERO).await, 0);
        while rig.end_after(SECOND).await.is_some() {}
        rig.put(0).await;
        rig.shard.restart(3).await;
        assert_eq!(rig.changes_after(SECOND * 55).await, 2);
        assert_eq!(rig.changes_after(SECOND * 10).await, 0);
    });
}

#[test]
fn a_change_that_was_made_beside_a_fast_clock_does_not_hold_up_its_feed() {
    for doubt in [SECOND, SECOND * 200] {
        run(async |rig| {
            rig.shard.machine(2).step_wall_clock(9000 * HOUR_MS);
            rig.put(0).await;
            assert_eq!(rig.changes_after(doubt).await, 1);
            rig.shard.restart(3).await;
            rig.put(0).await;
            assert_eq!(rig.changes_after(SECOND * 122).await, 0);
        });
    }
}

#[test]
fn a_feed_keeps_a_write_through_a_node_that_was_frozen_just_after_a_poll() {
    run(async |rig| {
        rig.shard.restart(3).await;
        rig.put(0).await;
        rig.shard.machine(1).freeze();
        rig.sim.sleep(SECOND * 600).await;
        rig.shard.machine(1).resume();
        rig.put(0).await;
        assert_ne!(rig.changes_after(SECOND * 59).await, 0);
        assert_eq!(rig.changes_after(SECOND * 3).await, 0);
    });
}

#[test]
fn a_row_and_its_change_from_format_7_end_rightly_after_the_upgrade() {
    for error_ms in [9000 * HOUR_MS, 0, -600_000] {
        run_from(Format::Seventh, async |rig| {
            rig.sim.sleep(SECOND * 600).await;
            rig.shard.machine(2).step_wall_clock(error_ms);
            rig.put(100_000).await;
            assert_eq!(rig.view_after(Duration::ZERO).await.format(), Format::Seventh);
            rig.shard.log.set_cluster_format(Format::NEWEST);
            rig.shard.restart(3).await;
            assert_eq!(rig.changes_after(SECOND * 59).await, 1);
            assert!(rig.end_after(SECOND * 40).await.is_some());
            assert_eq!(rig.end_after(SECOND * 5).await, None);
            assert_eq!(rig.changes_after(SECOND * 20).await, 1);
            assert_eq!(rig.view_after(Duration::ZERO).await.format(), Format::NEWEST);
        });
    }
}

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stratum_host::sim::{Sim, SimMachine};
use stratum_layers::jobs::{Job, Jobs};
use stratum_layers::time::Time;
use stratum_stack::testing::TestShard;
use stratum_stack::{Abort, Addressed, Database, Parts, Read, Stack, Txn};
use stratum_types::NodeId;

const SECOND: Duration = Duration::from_secs(1);
const COSTLY_STEP: Duration = Duration::from_millis(50);

/// Has sets of rows, and jobs that count them.
struct Census(SimMachine);

#[derive(Serialize, Deserialize)]
enum Command {
    Fill {
        set: u8,
        rows: std::ops::Range<u32>,
        is_wanted: bool,
    },
    Start(u8),
    Count(u8),
    SetPaused(bool),
    /// So many more steps, each of which seems to take long.
    Toil(u32),
}

/// How many rows a job has visited, and whether it has ended.
type Tally = (u32, bool);

impl Database for Census {
    const NAME: &'static str = "census";
    type Command = Command;
    type Reply = ();
    type Rejection = ();
    type Event = ();

    fn apply(&self, txn: &mut Txn, command: Command, _: &mut Vec<()>) -> Result<(), Abort<()>> {
        match command {
            Command::Fill { set, rows, is_wanted } => {
                for row in rows {
                    txn.put_value(&[&[b'r', set], &row.to_be_bytes()[..]].concat(), &is_wanted);
                }
            }
            Command::Start(set) => {
                let [from, until] = [set, set + 1].map(|set| Bytes::from(vec![b'r', set]));
                let step = Addressed::to::<Self>(&Command::Count(set));
                txn.ask(Job::Over { key: vec![set].into(), step, from, until });
            }
            Command::Count(0) if txn.get_value(b"paused")? == Some(true) => {}
            Command::Count(set) => {
                let (mut visited, _): Tally = txn.get_value(&[b't', set])?.unwrap_or_default();
                while txn.next_job_row()?.is_some() {
                    visited += 1;
                }
                txn.put_value(&[b't', set], &(visited, txn.is_job_done()));
            }
            Command::SetPaused(is_paused) => txn.put_value(b"paused", &is_paused),
            Command::Toil(0) => {}
            Command::Toil(left) => {
                self.0.advance_clocks(COSTLY_STEP);
                let step = Addressed::to::<Self>(&Command::Toil(left - 1));
                txn.ask(Job::Next { key: "toil".into(), step });
            }
        }
        Ok(())
    }

    fn job_wants(_: &Command, _: &[u8], value: &[u8]) -> bool {
        value == [1]
    }
}

fn with_replicas(replicas: u32, test: impl AsyncFnOnce(&Sim, TestShard)) {
    let sim = Sim::new(0);
    let machines = sim.clone();
    let stack = move |parts: Parts| {
        let census = Census(machines.machine(&parts.peers.me().to_string()));
        Stack::over(parts).layer(Time::new).layer(Jobs::new).serve(census)
    };
    sim.run(async {
        let shard = TestShard::start(&sim, replicas, stack).await;
        sim.sleep(SECOND).await;
        test(&sim, shard).await;
    });
}

async fn send(shard: &TestShard, command: Command) {
    shard.database::<Census>(1).propose(&command).await.unwrap().unwrap();
}

async fn fill(shard: &TestShard, set: u8, rows: std::ops::Range<u32>, is_wanted: bool) {
    for first in rows.step_by(1000) {
        send(shard, Command::Fill { set, rows: first..first + 1000, is_wanted }).await;
    }
}

async fn tally(shard: &TestShard, set: u8) -> Tally {
    let view = shard.database::<Census>(1).read().await.unwrap();
    view.get_value(&[b't', set]).unwrap().unwrap_or_default()
}

async fn entries_in(sim: &Sim, shard: &TestShard, time: Duration) -> u64 {
    let before = shard.log.tail();
    sim.sleep(time).await;
    shard.log.tail() - before
}

#[test]
fn a_job_visits_each_row_once_though_it_is_started_again_and_its_steps_land_late() {
    with_replicas(3, async |sim, mut shard| {
        fill(&shard, 0, 0..20_000, true).await;
        send(&shard, Command::Start(0)).await;
        while tally(&shard, 0).await == (0, false) {}
        send(&shard, Command::Start(0)).await;
        shard.log.delay_appends(NodeId(1));
        sim.sleep(SECOND).await;
        shard.restart(1).await;
        sim.sleep(SECOND * 2).await;
        shard.log.land_appends(NodeId(1));
        sim.sleep(SECOND * 5).await;
        assert_eq!(tally(&shard, 0).await, (20_000, true));
        assert!(sim.marked("jobs.step_void") > 0);
        assert_eq!(shard.contents(1).await, shard.contents(2).await);
        assert_eq!(entries_in(sim, &shard, SECOND * 60).await, 0);
    });
}

#[test]
fn a_short_job_waits_neither_for_a_long_one_nor_for_one_that_cannot_go_on() {
    with_replicas(1, async |sim, shard| {
        send(&shard, Command::SetPaused(true)).await;
        for (set, rows) in [(0, 1000), (1, 50_000), (2, 3000)] {
            fill(&shard, set, 0..rows, true).await;
        }
        for set in 0..3 {
            send(&shard, Command::Start(set)).await;
        }
        while tally(&shard, 2).await != (3000, true) {}
        assert!(tally(&shard, 1).await.0 <= 6000);
        sim.sleep(SECOND * 5).await;
        assert!(entries_in(sim, &shard, SECOND * 10).await <= 10, "the paused job spins");
        send(&shard, Command::SetPaused(false)).await;
        sim.sleep(SECOND * 2).await;
        assert_eq!(
            [tally(&shard, 0).await, tally(&shard, 1).await],
            [(1000, true), (50_000, true)]
        );
    });
}

#[test]
fn what_lies_between_the_rows_of_a_job_is_passed_outside_apply() {
    with_replicas(2, async |sim, shard| {
        for (rows, is_wanted) in [(0..1000, true), (1000..99_000, false), (99_000..100_000, true)] {
            fill(&shard, 0, rows, is_wanted).await;
        }
        send(&shard, Command::Start(0)).await;
        assert!(entries_in(sim, &shard, SECOND).await <= 2);
        assert_eq!(tally(&shard, 0).await, (2000, true));
    });
}

#[test]
fn costly_steps_go_one_at_a_time_and_leave_most_of_the_players_time_to_clients() {
    with_replicas(1, async |sim, shard| {
        send(&shard, Command::Toil(300)).await;
        shard.log.delay_appends(NodeId(1));
        sim.sleep(SECOND).await;
        let before = shard.log.tail();
        shard.log.land_appends(NodeId(1));
        assert_eq!(shard.log.tail() - before, 1, "a write waited behind so many steps");
        // A step's time passes only on its own machine, so this is time for resting.
        let steps = entries_in(sim, &shard, SECOND * 2).await as u32;
        assert!(steps > 2 && COSTLY_STEP * steps <= SECOND, "{steps} steps");
        sim.sleep(SECOND * 60).await;
        assert_eq!(entries_in(sim, &shard, SECOND * 60).await, 0);
    });
}

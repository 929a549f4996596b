//! A replica that is behind while the shard takes all that it can.

use std::cell::Cell;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use stratum_host::Host;
use stratum_host::sim::{Sim, SimMachine};
use stratum_services::snapshot::{Settings, Snapshot};
use stratum_stack::testing::TestShard;
use stratum_stack::{
    Abort, ClientId, Database, Description, Entries, Failure, Log, Mark, Members, Parts, Position,
    Priority, Read, Skip, Stack, Trimmed, Txn, Urgency,
};
use stratum_types::NodeId;

const SECOND: Duration = Duration::from_secs(1);
const COMMAND_BYTES: usize = 16 << 10;
/// What a sound replica plays in a second. Twice as many are offered.
const COMMANDS_MAX: u64 = 250;
/// So a copy takes seconds, in which the log gets too far ahead again.
const COPY_BYTES_PER_SECOND: u64 = 2 * COMMANDS_MAX * COMMAND_BYTES as u64;
const COMMANDS_KEPT: u64 = 4 * COMMANDS_MAX;

/// Counts its commands, and keeps the last ones. Each seems to take time on the machine, if one is given.
struct Sink(Option<SimMachine>);

impl Database for Sink {
    const NAME: &'static str = "sink";
    type Command = (Priority, Bytes);
    type Reply = u64;
    type Rejection = ();
    type Event = ();

    fn apply(
        &self,
        txn: &mut Txn,
        (_, body): Self::Command,
        _: &mut Vec<()>,
    ) -> Result<u64, Abort<()>> {
        self.0.iter().for_each(|it| it.advance_clocks(SECOND / COMMANDS_MAX as u32));
        let count: u64 = txn.get_value(b"count")?.unwrap_or(0) + 1;
        txn.put_value(b"count", &count);
        // A row that is rewritten unchanged would be in no round of a transfer.
        let row = Bytes::from([&count.to_be_bytes(), &body[..]].concat());
        txn.put(&(count % COMMANDS_KEPT).to_be_bytes(), row);
        Ok(count)
    }

    fn describe((priority, _): &Self::Command) -> Description {
        Description { priority: *priority, ..Description::default() }
    }
}

/// Limits how fast a replica plays, in percent of a sound one.
struct SlowLog(Arc<dyn Log>, Host, u64);

#[async_trait]
impl Log for SlowLog {
    async fn read_marked(&self, from: Position, _: usize) -> Result<Entries, Trimmed> {
        let entries = self.0.read_marked(from, 4 * COMMAND_BYTES).await?;
        let commands =
            (entries.payloads.iter().map(Bytes::len).sum::<usize>() / COMMAND_BYTES) as u32;
        self.1.sleep(SECOND * commands * 100 / (COMMANDS_MAX * self.2) as u32).await;
        Ok(entries)
    }

    fn mark_at(&self, position: Position) -> Option<Mark> {
        self.0.mark_at(position)
    }

    async fn until_mark_differs(&self, mark: Mark) {
        self.0.until_mark_differs(mark).await;
    }

    async fn refresh(&self) -> Result<(), Failure> {
        self.0.refresh().await
    }

    fn is_recovering(&self) -> bool {
        self.0.is_recovering()
    }

    fn append(&self, entry: Bytes, urgency: Urgency, failed: Box<dyn FnOnce(Failure) + Send>) {
        self.0.append(entry, urgency, failed);
    }

    fn committed(&self) -> Position {
        self.0.committed()
    }

    async fn barrier(&self) -> Result<Position, Failure> {
        self.0.barrier().await
    }

    fn check(&self) -> Result<(), Failure> {
        self.0.check()
    }

    async fn trim(&self, before: Position) -> Result<(), Failure> {
        self.0.trim(before).await
    }

    fn trimmed(&self) -> Position {
        self.0.trimmed()
    }

    fn members(&self) -> Members {
        self.0.members()
    }

    fn skips(&self) -> Vec<Skip> {
        self.0.skips()
    }

    async fn confirm(&self, until: Position, skips: &[Skip]) -> Result<bool, Failure> {
        self.0.confirm(until, skips).await
    }
}

struct Flood<'a> {
    sim: &'a Sim,
    shard: TestShard,
    /// Through each of these in turn.
    nodes: &'a [u32],
    taken: Arc<AtomicU64>,
    sent: Cell<usize>,
    /// The longest wait of a command that must not be shed.
    slowest: Arc<Mutex<Duration>>,
}

impl Flood<'_> {
    /// Returns what was taken, in percent of what a sound shard takes.
    async fn go_on_for(&self, seconds: u64) -> u64 {
        let (before, body) = (self.taken.load(Relaxed), Bytes::from(vec![0; COMMAND_BYTES]));
        for _ in 0..seconds * COMMANDS_MAX * 2 {
            let number = self.sent.replace(self.sent.get() + 1);
            let sink = self.shard.database::<Sink>(self.nodes[number % self.nodes.len()]);
            let (taken, proposing) =
                (self.taken.clone(), sink.propose(&(Priority::Data, body.clone())));
            proposing
                .by(ClientId(1))
                .then(move |answer| _ = taken.fetch_add(answer.is_ok().into(), Relaxed));
            if number.is_multiple_of(100) {
                self.coordinate(1 + number as u32 / 100 % 2);
            }
            self.sim.sleep(SECOND / (2 * COMMANDS_MAX as u32)).await;
        }
        (self.taken.load(Relaxed) - before) * 100 / (seconds * COMMANDS_MAX)
    }

    fn coordinate(&self, node: u32) {
        let sink = self.shard.database::<Sink>(node);
        let (host, taken, slowest) =
            (sink.host().clone(), self.taken.clone(), self.slowest.clone());
        let (sent, proposing) = (host.now(), sink.propose(&(Priority::Coordination, Bytes::new())));
        proposing.by(ClientId(2)).then(move |answer| {
            taken.fetch_add(answer.is_ok().into(), Relaxed);
            let mut slowest = slowest.lock().unwrap();
            *slowest = slowest.max(answer.map_or(Duration::MAX, |_| host.now() - sent));
        });
    }

    fn is_n3_behind(&self) -> bool {
        self.shard.replica(3).lag() > SECOND / 2
    }
}

/// n3 is away for 15 s of a flood through `nodes`, and then plays at this percentage of the others.
fn after_an_absence(nodes: &[u32], speed: u64, test: impl AsyncFnOnce(&mut Flood)) {
    return_to_flood(nodes, speed, false, test);
}

/// On machines that are `short_of_cpu`, players are busy, and a copy is slower than the log.
fn return_to_flood(
    nodes: &[u32],
    speed: u64,
    short_of_cpu: bool,
    test: impl AsyncFnOnce(&mut Flood),
) {
    let sim = Sim::new(1);
    let world = sim.clone();
    let stack = move |mut parts: Parts| {
        let machine = short_of_cpu.then(|| world.machine(&parts.peers.me().to_string()));
        let bytes_per_second_max = COPY_BYTES_PER_SECOND / if short_of_cpu { 3 } else { 1 };
        let speed = if parts.peers.me() == NodeId(3) { speed } else { 100 };
        parts.log = Arc::new(SlowLog(parts.log, parts.peers.host().clone(), speed));
        let settings = Settings { bytes_per_second_max, ..Settings::default() };
        Stack::over(parts).service(Snapshot::with(settings)).serve(Sink(machine))
    };
    sim.run(async {
        let (shard, (taken, sent, slowest)) =
            (TestShard::start(&sim, 3, stack).await, Default::default());
        let mut flood = Flood { sim: &sim, shard, nodes, taken, sent, slowest };
        flood.shard.machine(3).kill();
        flood.go_on_for(15).await;
        flood.shard.restart(3).await;
        test(&mut flood).await;
    });
}

#[test]
fn a_replica_that_plays_no_faster_than_the_others_catches_up_while_the_flood_lasts() {
    for nodes in [&[1][..], &[1, 2]] {
        after_an_absence(nodes, 100, async |flood| {
            for round in 0.. {
                assert!(flood.go_on_for(2).await >= 95);
                if !flood.is_n3_behind() {
                    break;
                }
                assert!(round < 30, "it is {:?} behind", flood.shard.replica(3).lag());
            }
            flood.go_on_for(4).await;
            assert!(flood.go_on_for(5).await >= 85, "the shard is still held back");
            assert!(*flood.slowest.lock().unwrap() < 2 * SECOND, "{:?}", flood.slowest);

            flood.sim.sleep(20 * SECOND).await;
            let view = flood.shard.database::<Sink>(3).read().await.unwrap();
            let taken = flood.taken.load(Relaxed);
            assert_eq!(view.get_value(b"count"), Ok(Some(taken)), "a refused write took effect");
        });
    }
}

#[test]
fn a_replica_that_dies_or_hangs_while_it_catches_up_holds_nobody_back() {
    for dies in [true, false] {
        after_an_absence(&[1], 100, async |flood| {
            while flood.sim.marked("snapshot.transfer_begun") == 0 {
                assert!(flood.sim.elapsed() < 30 * SECOND, "it fetches no snapshot");
                flood.go_on_for(1).await;
            }
            match dies {
                true => flood.shard.machine(3).kill(),
                false => flood.shard.machine(3).set_isolated_work_hung(true),
            }
            flood.go_on_for(6).await;
            assert!(flood.go_on_for(5).await >= 85);
        });
    }
}

#[test]
fn a_transfer_goes_on_when_the_log_is_trimmed_past_the_replica_that_fetches_it() {
    after_an_absence(&[1], 100, async |flood| {
        let at_return = flood.shard.log.tail();
        while flood.sim.marked("snapshot.transfer_begun") == 0 {
            flood.go_on_for(1).await;
        }
        flood.shard.log.trim(at_return);
        while flood.sim.marked("snapshot.installed") == 0 {
            assert!(flood.sim.elapsed() < 100 * SECOND, "it installs no snapshot");
            flood.go_on_for(1).await;
        }
        assert_eq!(flood.sim.marked("stack.needs_snapshot"), 1);
        assert_eq!(flood.sim.marked("snapshot.transfer_begun"), 1);
        flood.sim.sleep(20 * SECOND).await;
        flood.shard.assert_same_contents(1, 3).await;
    });
}

#[test]
fn a_replica_that_gains_well_by_itself_holds_nobody_back_even_if_it_has_asked() {
    after_an_absence(&[1], 150, async |flood| {
        flood.go_on_for(1).await;
        flood.shard.machine(3).set_isolated_work_hung(true);
        flood.go_on_for(3).await;
        flood.shard.machine(3).set_isolated_work_hung(false);
        assert!(flood.go_on_for(30).await >= 95);
    });
}

#[test]
fn a_replica_that_is_hopelessly_slow_holds_nobody_back() {
    after_an_absence(&[1], 40, async |flood| assert!(flood.go_on_for(30).await >= 85));
}

#[test]
fn a_replica_that_is_somewhat_slow_for_good_does_not_set_the_pace_for_good() {
    after_an_absence(&[1], 80, async |flood| {
        flood.go_on_for(2).await;
        while flood.is_n3_behind() {
            assert!(flood.sim.elapsed() < 150 * SECOND, "it does not catch up");
            flood.go_on_for(2).await;
        }
        flood.go_on_for(4).await;
        assert!(flood.go_on_for(60).await >= 85);
    });
}

#[test]
fn a_shard_that_outruns_both_copy_and_player_keeps_its_rate_and_its_replica_catches_up_afterwards()
{
    for nodes in [&[1][..], &[1, 2]] {
        return_to_flood(nodes, 100, true, async |flood| {
            for _ in 0..12 {
                let taken = flood.go_on_for(5).await;
                assert!(taken >= 85, "the shard took {taken}%");
            }
            assert!(*flood.slowest.lock().unwrap() < 2 * SECOND, "{:?}", flood.slowest);
            flood.sim.sleep(60 * SECOND).await;
            assert!(!flood.is_n3_behind());
            flood.shard.assert_same_contents(1, 3).await;
        });
    }
}

#[test]
fn a_shard_that_outruns_both_copy_and_player_has_its_replica_back_while_the_flood_lasts() {
    for nodes in [&[1][..], &[1, 2]] {
        return_to_flood(nodes, 100, true, async |flood| {
            let mut calm_seconds = 0;
            while calm_seconds < 10 {
                assert!(flood.sim.elapsed() < 80 * SECOND, "it does not catch up");
                let taken = flood.go_on_for(1).await;
                assert!(taken >= 20, "the shard took {taken}%");
                calm_seconds = if flood.is_n3_behind() { 0 } else { calm_seconds + 1 };
            }
            assert!(flood.go_on_for(5).await >= 95, "the shard is still throttled");
            assert!(*flood.slowest.lock().unwrap() < 2 * SECOND, "{:?}", flood.slowest);
        });
    }
}

#[test]
fn a_replica_keeps_a_store_that_is_far_larger_than_its_backlog() {
    after_an_absence(&[1], 100, async |flood| {
        let ballast = vec![0; 32 << 20];
        for (node, row) in (1..=3).flat_map(|node| (0..10).map(move |row| (node, row))) {
            let change = (&[b'x', row][..], Some(&ballast[..]));
            flood.shard.store(node).write(&mut [change].into_iter()).unwrap();
        }
        flood.go_on_for(20).await;
        assert!(flood.is_n3_behind());
        assert_eq!(flood.sim.marked("snapshot.transfer_begun"), 0);
    });
}

#[test]
fn a_replica_that_is_ten_times_too_slow_costs_its_shard_little() {
    return_to_flood(&[1], 10, true, async |flood| {
        let taken = flood.go_on_for(120).await;
        assert!(taken >= 85, "the shard took {taken}%");
    });
}

//! The meter, under the layers that pass commands on. The database here does nothing to bound
//! itself.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use stratum_host::sim::{Sim, SimMachine};
use stratum_layers::batching::Batching;
use stratum_layers::sessions::{SessionId, Sessions, WriteId};
use stratum_layers::time::{Time, Timer};
use stratum_stack::FailureKind::{self, OverBudget, Overloaded};
use stratum_stack::testing::{FakeLog, TestShard};
use stratum_stack::{
    Abort, Addressed, Applied, ClientId, CostlyPace, Database, Direction, DiskQuota, Entry, Fault,
    Format, Layer, LayerTxn, Parts, Position, Proposal, Read, Stack, Txn, View,
};
use stratum_store::MemoryStore;
use stratum_types::{LogId, NodeId};

const NODES: u32 = 3;
/// Rows written: too many for an ordinary entry, and too many for any.
const COSTLY: u32 = 20_000;
const TOO_MANY: u32 = 100_000;

struct Toil;

#[derive(Clone, Serialize, Deserialize)]
enum Command {
    Put(u32),
    /// The same, in a command of thousands of bytes.
    PutLarge(u32, Bytes),
    Delete(u32),
    /// Counts the rows so many times, after deleting so many.
    Count {
        times: u32,
        deleting: u32,
    },
    Return(usize),
    Later(Box<Command>, u8),
}

#[derive(Debug, Serialize, Deserialize)]
struct Done {
    position: Position,
    /// How many commands have taken effect, with this one.
    number: u64,
    padding: Bytes,
}

fn row(number: u32) -> [u8; 5] {
    let [a, b, c, d] = number.to_be_bytes();
    [b'r', a, b, c, d]
}

fn count(state: &impl Read) -> Result<usize, Fault> {
    state.range(b"r", Some(b"s"), Direction::Forward).try_fold(0, |sum, row| row.map(|_| sum + 1))
}

impl Database for Toil {
    const NAME: &'static str = "toil";
    type Command = Command;
    type Reply = Done;
    type Rejection = ();
    type Event = ();

    fn apply(&self, txn: &mut Txn, command: Command, _: &mut Vec<()>) -> Result<Done, Abort<()>> {
        let number = txn.get_value(b"n")?.unwrap_or(0) + 1;
        txn.put_value(b"n", &number);
        let mut padding = Bytes::new();
        match command {
            Command::Put(rows) | Command::PutLarge(rows, _) => {
                (0..rows).for_each(|n| txn.put(&row(n), Bytes::new()));
            }
            Command::Delete(rows) => (0..rows).for_each(|n| txn.delete(&row(n))),
            Command::Count { times, deleting } => {
                (0..deleting).for_each(|n| txn.delete(&row(n)));
                (0..times).try_for_each(|_| count(txn).map(drop))?;
            }
            Command::Return(bytes) => padding = vec![0; bytes].into(),
            Command::Later(command, key) => {
                let (key, command) = (vec![key].into(), Addressed::to::<Self>(&command));
                txn.ask(Timer::Set { key, at: txn.now() + Duration::from_secs(1), command });
            }
        }
        Ok(Done { position: txn.position(), number, padding })
    }
}

fn with_shard(test: impl AsyncFn(&Sim, &mut TestShard)) {
    let sim = Sim::new(0);
    let stack = |parts| {
        Stack::over(parts).layer(Time::new).layer(Batching::new).layer(Sessions::new).serve(Toil)
    };
    sim.run(async {
        let mut shard = TestShard::start(&sim, NODES, stack).await;
        test(&sim, &mut shard).await;
        // It plays the whole log again, in apply batches that end elsewhere.
        shard.restart(NODES).await;
        for node in 2..=NODES {
            shard.assert_same_contents(1, node).await;
        }
    });
}

/// Sends at once, whether or not the result is awaited.
fn send(
    shard: &TestShard,
    (node, client): (u32, u64),
    command: Command,
) -> impl Future<Output = Result<Done, FailureKind>> + use<> {
    let sent = shard.database::<Toil>(node).propose(&command).by(ClientId(client)).into_future();
    async { sent.await.map(Result::unwrap).map_err(|failure| failure.kind) }
}

#[test]
fn a_command_that_writes_reads_or_returns_too_much_is_rejected_and_changes_nothing() {
    with_shard(async |_, shard| {
        send(shard, (1, 1), Command::Put(COSTLY)).await.unwrap();
        for command in [
            Command::Put(TOO_MANY),
            Command::Count { times: 100, deleting: 0 },
            Command::Count { times: 1000, deleting: COSTLY },
            Command::Return(40 << 20),
        ] {
            assert_eq!(send(shard, (2, 1), command).await.err(), Some(OverBudget));
        }
        assert_eq!(send(shard, (1, 1), Command::Put(0)).await.unwrap().number, 2);
        assert_eq!(count(&shard.database::<Toil>(1).read().await.unwrap()), Ok(COSTLY as usize));
    });
}

#[test]
fn a_retry_of_a_rejected_command_is_rejected_though_it_would_now_fit() {
    with_shard(async |_, shard| {
        let toil = shard.database::<Toil>(1);
        let id =
            WriteId { session: SessionId::issue(toil.host(), b""), request: 1, settled_below: 0 };
        let counting = Command::Count { times: 100, deleting: 0 };
        send(shard, (1, 1), Command::Put(COSTLY)).await.unwrap();
        assert_eq!(toil.propose(&counting).with(id).await.unwrap_err().kind, OverBudget);
        send(shard, (1, 1), Command::Delete(COSTLY)).await.unwrap();
        assert_eq!(toil.propose(&counting).with(id).await.unwrap_err().kind, OverBudget);
        toil.propose(&counting).await.unwrap().unwrap();
    });
}

/// Notes the most bytes that any entry has written and returned.
struct Gauge(Arc<AtomicU64>);

impl Layer for Gauge {
    const NAME: &'static str = "gauge";
    type Header = ();

    fn wrap(&self, proposals: &mut Vec<Proposal>) {
        proposals.iter_mut().for_each(|proposal| proposal.wrap::<Self>(&()));
    }

    fn apply(&self, txn: &mut LayerTxn, (): (), rest: Entry) -> Applied {
        let mark = txn.mark();
        let outcome = rest.apply(txn)?;
        let written = txn.writes_since(mark).map(|(_, value)| value.map_or(0, <[u8]>::len));
        let bytes = written.sum::<usize>() + outcome.as_ref().map_or(0, Bytes::len);
        self.0.fetch_max(bytes as u64, Relaxed);
        Ok(outcome)
    }
}

/// The test's entries must each stay within `bytes_max`.
fn with_gauge(format: Format, bytes_max: u64, test: impl AsyncFn(&Sim, &mut TestShard)) {
    let (sim, most) = (Sim::new(0), Arc::new(AtomicU64::new(0)));
    let noted = most.clone();
    let stack = move |parts| {
        let below = Stack::over(parts).newest_format(format).layer(|_| Gauge(noted.clone()));
        below.layer(Time::new).layer(Batching::new).layer(Sessions::new).serve(Toil)
    };
    sim.run(async {
        let mut shard = TestShard::start(&sim, 2, stack).await;
        test(&sim, &mut shard).await;
        shard.assert_same_contents(1, 2).await;
    });
    assert!(most.load(Relaxed) <= bytes_max, "an entry took {most:?} bytes");
}

/// Sends at once, and gives the number of the command that has an answer of so many bytes.
fn ask_for(
    shard: &TestShard,
    node: u32,
    (session, request): (SessionId, u64),
    bytes: usize,
) -> impl Future<Output = u64> + use<> {
    let (toil, id) = (shard.database::<Toil>(node), WriteId { session, request, settled_below: 0 });
    let sent = toil.propose(&Command::Return(bytes)).with(id).into_future();
    async { sent.await.unwrap().unwrap().number }
}

#[test]
fn many_retries_of_a_large_answer_are_spread_over_entries() {
    for format in [Format::First, Format::NEWEST] {
        with_gauge(format, 12 << 20, async |sim, shard| {
            let id = (SessionId::issue(&sim.host(), b""), 1);
            assert_eq!(ask_for(shard, 1, id, 1 << 20).await, 1);
            assert_eq!(join_all((0..100).map(|_| ask_for(shard, 1, id, 1 << 20))).await, [1; 100]);
        });
    }
}

#[test]
fn small_writes_do_not_have_their_sessions_large_answers_stored_again() {
    with_gauge(Format::NEWEST, 6 << 20, async |sim, shard| {
        let sessions = Vec::from_iter((0..2100).map(|_| SessionId::issue(&sim.host(), b"")));
        for &session in &sessions[..30] {
            ask_for(shard, 1, (session, 1), 1 << 20).await;
        }
        for request in 2..5 {
            join_all(sessions.iter().map(|&it| ask_for(shard, 1, (it, request), 0))).await;
            shard.contents(2).await;
            shard.store(2).flush().unwrap();
            shard.restart(2).await;
        }
        assert_eq!(ask_for(shard, 2, (sessions[0], 1), 1 << 20).await, 1);
        assert_eq!(ask_for(shard, 2, (sessions[0], 2), 0).await, 31);
    });
}

#[test]
fn costly_commands_from_every_node_apply_once_each_in_entries_of_their_own() {
    with_shard(async |sim, shard| {
        let flood = (0..30).map(|n| send(shard, (n % NODES + 1, 1), Command::Put(COSTLY)));
        let flood = join_all(flood.collect::<Vec<_>>());
        let costly = Vec::from_iter(flood.await.into_iter().map(Result::unwrap));
        let mut positions = Vec::from_iter(costly.iter().map(|done| done.position));
        positions.sort();
        assert!(positions.is_sorted_by(|a, b| a < b), "two shared an entry");
        assert_eq!(send(shard, (1, 1), Command::Put(0)).await.unwrap().number, 30 + 1);
        assert!(sim.marked("stack.postponed") >= 30);
    });
}

#[test]
fn of_costly_entries_that_are_in_the_log_together_only_the_first_does_anything() {
    with_shard(async |sim, shard| {
        let nodes = || (1..=NODES).map(NodeId);
        let land_what_waits = async || {
            sim.sleep(Duration::from_millis(100)).await;
            for node in nodes() {
                shard.log.land_appends(node);
                shard.log.delay_appends(node);
            }
        };
        join_all((1..=NODES).map(|node| send(shard, (node, 1), Command::Put(0)))).await;
        nodes().for_each(|node| shard.log.delay_appends(node));
        let _flood = Vec::from_iter((1..=NODES).map(|n| send(shard, (n, 1), Command::Put(COSTLY))));
        land_what_waits().await;
        sim.sleep(Duration::from_millis(100)).await;
        let small = send(shard, (NODES, 2), Command::Put(1));
        land_what_waits().await;
        assert_eq!(small.await.unwrap().number, u64::from(NODES) + 2);
        sim.sleep(Duration::from_millis(100)).await;
        assert_eq!(sim.marked("stack.overtaken"), u64::from(NODES * (NODES - 1)));
        nodes().for_each(|node| shard.log.land_appends(node));
        sim.sleep(Duration::from_secs(1)).await;
    });
}

/// Makes each entry that writes all of [`COSTLY`] rows seem to take so long.
struct Slow(SimMachine, Duration);

impl Layer for Slow {
    const NAME: &'static str = "slow";
    type Header = ();

    fn wrap(&self, proposals: &mut Vec<Proposal>) {
        proposals.iter_mut().for_each(|proposal| proposal.wrap::<Self>(&()));
    }

    fn apply(&self, txn: &mut LayerTxn, (): (), rest: Entry) -> Applied {
        let mark = txn.mark();
        let outcome = rest.apply(txn)?;
        if txn.writes_since(mark).count() >= COSTLY as usize {
            self.0.advance_clocks(self.1);
        }
        Ok(outcome)
    }
}

/// Makes such an entry seem to take a second to store.
struct SlowToStore(SimMachine, AtomicU64);

impl Layer for SlowToStore {
    const NAME: &'static str = "slow_to_store";
    type Header = ();

    fn wrap(&self, proposals: &mut Vec<Proposal>) {
        proposals.iter_mut().for_each(|proposal| proposal.wrap::<Self>(&()));
    }

    fn apply(&self, txn: &mut LayerTxn, (): (), rest: Entry) -> Applied {
        let mark = txn.mark();
        let outcome = rest.apply(txn)?;
        self.1.store((txn.writes_since(mark).count() >= COSTLY as usize).into(), Relaxed);
        Ok(outcome)
    }

    fn save(&self, _: &mut LayerTxn) {
        self.0.advance_clocks(Duration::from_secs(self.1.swap(0, Relaxed)));
    }
}

#[test]
fn the_rest_after_a_long_entry_counts_the_time_to_store_it_and_begins_then() {
    let sim = Sim::new(0);
    let world = sim.clone();
    let stack = move |parts: Parts| {
        let slow = SlowToStore(world.machine(&parts.peers.me().to_string()), AtomicU64::new(0));
        Stack::over(parts).layer(|_| slow).serve(Toil)
    };
    sim.run(async {
        let shard = TestShard::start(&sim, 1, stack).await;
        let toil = shard.database::<Toil>(1);
        toil.propose(&Command::Put(COSTLY)).await.unwrap().unwrap();
        let stored = sim.elapsed();
        toil.propose(&Command::Put(COSTLY)).await.unwrap().unwrap();
        assert!(sim.elapsed() - stored > Duration::from_secs(1), "{:?}", sim.elapsed() - stored);
    });
}

#[test]
fn every_node_rests_after_a_long_costly_entry_and_small_writes_go_on_meanwhile() {
    for (took, rest) in [(100, 0), (600, 1000), (2000, 1500)] {
        let ([took, rest], sim) = ([took, rest].map(Duration::from_millis), Sim::new(0));
        let (world, a_moment) = (sim.clone(), Duration::from_millis(50));
        let stack = move |parts: Parts| {
            let slow = Slow(world.machine(&parts.peers.me().to_string()), took);
            Stack::over(parts).layer(|_| slow).layer(Batching::new).serve(Toil)
        };
        sim.run(async {
            let shard = TestShard::start(&sim, NODES, stack).await;
            send(&shard, (1, 1), Command::Put(COSTLY)).await.unwrap();
            // Else the next command might wait out the entry as well as the rest, and be refused as stale.
            shard.database::<Toil>(2).read().await.unwrap();
            let began = sim.elapsed();
            let next = send(&shard, (2, 1), Command::Put(COSTLY));
            for node in 1..=NODES {
                send(&shard, (node, 2), Command::Put(1)).await.unwrap();
            }
            assert!(sim.elapsed() - began < a_moment, "small writes had to rest too");
            next.await.unwrap();
            let waited = sim.elapsed() - began;
            assert!(waited.abs_diff(rest) < a_moment, "{waited:?} after an entry of {took:?}");
        });
    }
}

#[test]
fn a_nodes_shards_take_turns_at_large_costly_entries_and_rest_between_them() {
    let (sim, took) = (Sim::new(0), Duration::from_millis(300));
    sim.run(async {
        let home = TestShard::start(&sim, 1, |parts| Stack::over(parts).serve(Toil)).await;
        let (peers, pace) = (home.peers(1), CostlyPace::default());
        let start = |shard| {
            let parts = Parts {
                shard,
                log: FakeLog::new(1).alone_at(peers.me()),
                store: Arc::new(MemoryStore::open(peers.host().disk(), shard.to_string()).unwrap()),
                peers: peers.about(shard),
                quota: DiskQuota::unlimited(peers.host()),
                costly_pace: pace.clone(),
            };
            Stack::over(parts).layer(|_| Slow(home.machine(1), took)).serve(Toil).start()
        };
        let shards = [2, 3, 4, 5].map(LogId).map(start);
        let done_at = async |index: usize, command| {
            let toil = shards[index].0.database::<Toil>().unwrap();
            toil.propose(&command).await.unwrap().unwrap();
            sim.elapsed()
        };
        let large = |index| done_at(index, Command::PutLarge(COSTLY, vec![0; 20_000].into()));
        let small = async {
            sim.sleep(Duration::from_millis(50)).await;
            done_at(3, Command::Put(COSTLY / 2)).await
        };
        let (mut large, small) = futures::join!(join_all((0..3).map(large)), small);
        large.sort();
        let rested = |pair: &[Duration]| pair[1] - pair[0] >= Duration::from_millis(190);
        assert!(large.windows(2).all(rested), "{large:?}");
        assert!(small < large[1], "a small costly command had to wait too");
    });
}

#[test]
fn one_clients_long_entries_on_many_shards_do_not_starve_anothers_large_command() {
    let (sim, took) = (Sim::new(0), Duration::from_millis(900));
    sim.run(async {
        let home = TestShard::start(&sim, 1, |parts| Stack::over(parts).serve(Toil)).await;
        let (peers, pace) = (home.peers(1), CostlyPace::default());
        let start = |shard: LogId| {
            let parts = Parts {
                shard,
                log: FakeLog::new(1).alone_at(peers.me()),
                store: Arc::new(MemoryStore::open(peers.host().disk(), shard.to_string()).unwrap()),
                peers: peers.about(shard),
                quota: DiskQuota::unlimited(peers.host()),
                costly_pace: pace.clone(),
            };
            let took = if shard == LogId(2) { Duration::ZERO } else { took };
            Stack::over(parts).layer(|_| Slow(home.machine(1), took)).serve(Toil).start()
        };
        let shards = Vec::from_iter((2..10).map(LogId).map(start));
        let write = async |index: usize, client| {
            let toil = shards[index].0.database::<Toil>().unwrap();
            let command = Command::PutLarge(COSTLY, vec![0; 20_000].into());
            toil.propose(&command).by(ClientId(client)).sent_by(&client.to_string()).await.is_ok()
        };
        let flood = join_all((1..8).map(async |index| {
            while sim.elapsed() < Duration::from_secs(10) {
                write(index, 1).await;
            }
        }));
        let bystander = async {
            for _ in 0..10 {
                sim.sleep(Duration::from_millis(300)).await;
                let began = sim.elapsed();
                assert!(write(0, 2).await);
                assert!(sim.elapsed() - began < 2 * took, "{:?}", sim.elapsed() - began);
            }
        };
        futures::join!(flood, bystander);
    });
}

/// A client gets a new number for each connection without TLS, and for each node that forwards for it.
#[test]
fn a_client_does_not_escape_the_nodes_rest_by_connecting_anew() {
    let (sim, took) = (Sim::new(0), Duration::from_millis(300));
    sim.run(async {
        let home = TestShard::start(&sim, 1, |parts| Stack::over(parts).serve(Toil)).await;
        let (peers, pace, mut done) = (home.peers(1), CostlyPace::default(), Vec::new());
        for shard in [2, 3, 4].map(LogId) {
            let parts = Parts {
                shard,
                log: FakeLog::new(1).alone_at(peers.me()),
                store: Arc::new(MemoryStore::open(peers.host().disk(), shard.to_string()).unwrap()),
                peers: peers.about(shard),
                quota: DiskQuota::unlimited(peers.host()),
                costly_pace: pace.clone(),
            };
            let slow = Stack::over(parts).layer(|_| Slow(home.machine(1), took));
            let (replica, _running) = slow.serve(Toil).start();
            let (toil, connection) = (replica.database::<Toil>().unwrap(), shard.0.into());
            let command = Command::PutLarge(COSTLY, vec![0; 20_000].into());
            toil.propose(&command).by(ClientId(connection)).sent_by("one").await.unwrap().unwrap();
            done.push(sim.elapsed());
        }
        let rested = |pair: &[Duration]| pair[1] - pair[0] >= Duration::from_millis(190);
        assert!(done.windows(2).all(rested), "{done:?}");
    });
}

#[test]
fn a_postponed_command_that_has_waited_too_long_is_refused_and_changes_nothing() {
    with_shard(async |sim, shard| {
        send(shard, (1, 1), Command::Put(0)).await.unwrap();
        shard.log.delay_appends(NodeId(1));
        let costly = send(shard, (1, 1), Command::Put(COSTLY));
        sim.sleep(Duration::from_secs(4)).await;
        shard.log.land_appends(NodeId(1));
        assert_eq!(costly.await.err(), Some(Overloaded));
        assert_eq!(send(shard, (2, 1), Command::Put(0)).await.unwrap().number, 2);
    });
}

#[test]
fn timers_that_are_much_work_fire_in_entries_of_their_own_and_are_never_stopped() {
    with_shard(async |sim, shard| {
        let later = |key| Command::Later(Box::new(Command::Put(TOO_MANY / 2)), key);
        join_all((0..3).map(|key| send(shard, (1, 1), later(key)))).await;
        let before = shard.log.tail();
        sim.sleep(Duration::from_secs(2)).await;
        assert_eq!(shard.log.tail() - before, 3);
        assert_eq!(send(shard, (1, 1), Command::Put(0)).await.unwrap().number, 3 + 3 + 1);
    });
}

#[test]
fn a_query_is_answered_at_any_length_up_to_its_budget() {
    with_shard(async |_, shard| {
        let toil = shard.database::<Toil>(2);
        send(shard, (1, 1), Command::Put(COSTLY)).await.unwrap();
        let counting = async |times| {
            let read = move |view: &View| (0..times).map(|_| count(view)).sum::<Result<usize, _>>();
            toil.query(ClientId(1), toil.hold(toil.read().await.unwrap()), read)
                .await
                .map_err(|it| it.kind)
        };
        for times in [0, 1, 10] {
            assert_eq!(counting(times).await, Ok(Ok(times * COSTLY as usize)));
        }
        assert_eq!(counting(1000).await, Err(OverBudget));
    });
}

#[test]
fn a_query_that_nobody_waits_for_reads_no_more() {
    with_shard(async |sim, shard| {
        let (toil, counted) = (shard.database::<Toil>(2), Arc::new(AtomicU64::new(0)));
        send(shard, (1, 1), Command::Put(COSTLY)).await.unwrap();
        let noted = counted.clone();
        let read = move |view: &View| count(view).map(|_| noted.fetch_add(1, Relaxed));
        let query = toil.query(ClientId(1), toil.hold(toil.read().await.unwrap()), read);
        assert!(futures::FutureExt::now_or_never(query).is_none());
        sim.sleep(Duration::from_secs(1)).await;
        assert_eq!(counted.load(Relaxed), 0);
    });
}

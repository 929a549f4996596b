use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use stratum_host::sim::Sim;
use stratum_layers::batching::Batching;
use stratum_layers::sessions::{Ended, InOrder, SessionId, Sessions, Settings, WriteId};
use stratum_layers::time::Time;
use stratum_stack::FailureKind::{self, Expired, Invalid};
use stratum_stack::testing::{Add, Counters, Overflow, TestShard};
use stratum_stack::{Abort, Answer, Attachment, Database, DatasetId, Format, Stack, Txn};
use stratum_types::NodeId;

const SECRET: &[u8] = b"the cluster's secret";
const ONE: Add = Add { counter: 0, amount: 1 };
const MINUTE: Duration = Duration::from_secs(60);

type Told = Result<Answer<Counters>, FailureKind>;

fn brief() -> Settings {
    Settings { idle_max: MINUTE * 10, ..Settings::default() }
}

fn with_shard(settings: Settings, test: impl AsyncFn(&Sim, TestShard)) {
    for seed in 0..3 {
        let sim = Sim::new(seed);
        let stack = move |parts| {
            let below = Stack::over(parts).layer(Time::new).layer(Batching::new);
            below.layer(Sessions::with(settings)).serve(Counters).serve(Ender)
        };
        sim.run(async { test(&sim, TestShard::start(&sim, 3, stack).await).await });
    }
}

fn open(shard: &TestShard, node: u32) -> SessionId {
    SessionId::issue(shard.database::<Counters>(node).host(), SECRET)
}

fn open_as(client: &str, shard: &TestShard) -> SessionId {
    SessionId::issue_to(client, shard.database::<Counters>(1).host(), SECRET, DatasetId(0))
}

fn id(session: SessionId, request: u64) -> WriteId {
    WriteId { session, request, settled_below: 0 }
}

/// Sends at once, whether or not the result is awaited.
fn send<T: Attachment>(
    shard: &TestShard,
    node: u32,
    add: Add,
    attachment: T,
) -> impl Future<Output = Told> + use<T> {
    let sent = shard.database::<Counters>(node).propose(&add).with(attachment).into_future();
    async { sent.await.map_err(|failure| failure.kind) }
}

async fn count(shard: &TestShard) -> u64 {
    Counters::get(&shard.database::<Counters>(1).read().await.unwrap(), 0).unwrap()
}

async fn flush_and_restart(shard: &mut TestShard, node: u32) {
    shard.contents(node).await;
    shard.store(node).flush().unwrap();
    shard.restart(node).await;
}

#[test]
fn reordered_retries_through_any_node_apply_once_and_get_the_first_answer() {
    with_shard(brief(), async |sim, shard| {
        let session = open(&shard, 1);
        let mut requests: Vec<u64> = (0..900).map(|index| index / 3 * 2).collect();
        sim.shuffle(&mut requests);
        let tries =
            requests.iter().map(|&n| send(&shard, 1 + sim.below(3) as u32, ONE, id(session, n)));
        let mut first = BTreeMap::new();
        for (request, told) in requests.iter().zip(join_all(tries).await) {
            assert_eq!(*first.entry(request).or_insert(told), Ok(told.unwrap()));
        }
        assert_eq!(count(&shard).await, 300);
    });
}

#[test]
fn a_retry_gets_the_first_answer_even_if_that_was_a_rejection() {
    with_shard(brief(), async |_, mut shard| {
        let session = open(&shard, 1);
        assert_eq!(send(&shard, 1, ONE, id(session, 1)).await, Ok(Ok(1)));
        let too_much = Add { counter: 0, amount: u64::MAX };
        assert_eq!(send(&shard, 1, too_much, id(session, 2)).await, Ok(Err(Overflow)));
        flush_and_restart(&mut shard, 2).await;
        assert_eq!(send(&shard, 2, too_much, id(session, 2)).await, Ok(Err(Overflow)));
        // Had the rejection not been kept, this would be applied.
        assert_eq!(send(&shard, 2, ONE, id(session, 2)).await, Err(Invalid));
    });
}

/// Has the pages folded into rows, by writing in many other sessions.
async fn fold(sim: &Sim, shard: &TestShard) {
    let (folds, other) = (sim.marked("sessions.folded"), Add { counter: 1, amount: 1 });
    while sim.marked("sessions.folded") == folds {
        join_all((0..500).map(|_| send(shard, 1, other, id(open(shard, 1), 1)))).await;
    }
}

#[test]
fn another_write_under_a_used_id_is_refused_and_the_first_keeps_its_answer() {
    with_shard(brief(), async |sim, mut shard| {
        let (session, two) = (open(&shard, 1), Add { amount: 2, ..ONE });
        assert_eq!(send(&shard, 1, ONE, id(session, 1)).await, Ok(Ok(1)));
        // From a page, and then from a row.
        for _ in 0..2 {
            flush_and_restart(&mut shard, 2).await;
            for node in [1, 2] {
                assert_eq!(send(&shard, node, two, id(session, 1)).await, Err(Invalid));
                assert_eq!(send(&shard, node, ONE, id(session, 1)).await, Ok(Ok(1)));
            }
            fold(sim, &shard).await;
        }
    });
}

#[test]
fn a_write_from_before_an_upgrade_keeps_its_answer() {
    let (sim, newest) = (Sim::new(0), Arc::new(Mutex::new(Format::First)));
    let build = newest.clone();
    let stack = move |parts| {
        let below = Stack::over(parts).newest_format(*build.lock()).layer(Time::new);
        below.layer(Batching::new).layer(Sessions::new).serve(Counters)
    };
    sim.run(async {
        let mut shard = TestShard::start(&sim, 1, stack).await;
        let session = open(&shard, 1);
        assert_eq!(send(&shard, 1, ONE, id(session, 1)).await, Ok(Ok(1)));
        fold(&sim, &shard).await;
        *newest.lock() = Format::Second;
        flush_and_restart(&mut shard, 1).await;
        for request in [1, 2, 1, 2] {
            assert_eq!(send(&shard, 1, ONE, id(session, request)).await, Ok(Ok(request)));
        }
        assert_eq!(shard.replica(1).format(), Format::Second);
    });
}

#[test]
fn an_original_that_lands_after_its_retry_was_settled_is_refused() {
    with_shard(brief(), async |sim, shard| {
        let session = open(&shard, 1);
        shard.log.delay_appends(NodeId(2));
        let original = send(&shard, 2, ONE, id(session, 1));
        sim.sleep(MINUTE).await;
        assert_eq!(send(&shard, 1, ONE, id(session, 1)).await, Ok(Ok(1)));
        let next = WriteId { session, request: 2, settled_below: 2 };
        assert_eq!(send(&shard, 1, ONE, next).await, Ok(Ok(2)));
        shard.log.land_appends(NodeId(2));
        assert_eq!((original.await, count(&shard).await), (Err(Expired), 2));
        assert_eq!(send(&shard, 1, ONE, id(session, u64::MAX)).await, Err(Invalid));
    });
}

#[test]
fn a_session_that_never_settles_loses_old_answers_and_never_applies_twice() {
    with_shard(Settings { session_bytes_max: 1000, ..brief() }, async |_, shard| {
        let session = open(&shard, 1);
        join_all((1..=100).map(|request| send(&shard, 1, ONE, id(session, request)))).await;
        let again =
            join_all((1..=100).map(|request| send(&shard, 2, ONE, id(session, request)))).await;
        assert_eq!((again[0], again[99]), (Err(Expired), Ok(Ok(100))));
        assert_eq!(count(&shard).await, 100);
    });
}

#[test]
fn greedy_sessions_leave_a_share_for_a_modest_one() {
    with_shard(Settings { shard_bytes_max: 20_000, ..brief() }, async |_, shard| {
        for _ in 0..3 {
            let greedy = open(&shard, 1);
            join_all((1..=500).map(|request| send(&shard, 1, ONE, id(greedy, request)))).await;
        }
        let modest = open(&shard, 1);
        for request in (1..=20).rev() {
            assert!(send(&shard, 1, ONE, id(modest, request)).await.is_ok());
        }
    });
}

#[test]
fn a_forgotten_session_stays_forgotten() {
    with_shard(brief(), async |sim, mut shard| {
        let (idle, busy) = (open(&shard, 1), open(&shard, 1));
        send(&shard, 1, ONE, id(busy, 0)).await.unwrap().unwrap();
        send(&shard, 1, ONE, id(idle, 1)).await.unwrap().unwrap();
        for request in 1..=4 {
            sim.sleep(MINUTE * 4).await;
            send(&shard, 1, ONE, id(busy, request)).await.unwrap().unwrap();
        }
        flush_and_restart(&mut shard, 2).await;
        for (node, request) in [(1, 1), (2, 1), (2, 2)] {
            assert_eq!(send(&shard, node, ONE, id(idle, request)).await, Err(Expired));
        }
        assert_eq!(send(&shard, 2, ONE, id(open(&shard, 2), 1)).await, Ok(Ok(7)));
    });
}

#[test]
fn a_session_from_the_far_future_does_not_raise_the_floor() {
    with_shard(brief(), async |sim, shard| {
        sim.sleep(MINUTE).await;
        shard.machine(3).step_wall_clock(365 * 86_400_000);
        let early = open(&shard, 3);
        assert_eq!(send(&shard, 3, ONE, id(early, 1)).await, Ok(Ok(1)));
        for count in 2..=3 {
            sim.sleep(MINUTE * 15).await;
            assert_eq!(send(&shard, 1, ONE, id(open(&shard, 1), 1)).await, Ok(Ok(count)));
        }
        assert_eq!(send(&shard, 3, ONE, id(early, 1)).await, Ok(Ok(1)));
    });
}

#[test]
fn a_flood_of_sessions_or_of_answers_costs_only_its_sender_and_nothing_applies_twice() {
    let settings = Settings { sessions_max: 50, shard_bytes_max: 20_000, ..brief() };
    for (sessions, answers_each) in [(200, 1), (20, 100)] {
        with_shard(settings, async |sim, mut shard| {
            let (modest, unused) = (open_as("modest", &shard), open_as("modest", &shard));
            assert_eq!(send(&shard, 1, ONE, id(modest, 100)).await, Ok(Ok(1)));
            let mut flood = Vec::new();
            for _ in 0..sessions {
                sim.sleep(Duration::from_millis(2)).await;
                let session = open_as("greedy", &shard);
                join_all((0..answers_each).map(|n| send(&shard, 1, ONE, id(session, n)))).await;
                flood.push(session);
            }
            flush_and_restart(&mut shard, 2).await;
            let before = count(&shard).await;
            let retries = join_all(flood.iter().map(|&it| send(&shard, 2, ONE, id(it, 0)))).await;
            assert_eq!((retries[0], count(&shard).await), (Err(Expired), before));

            assert_eq!(send(&shard, 2, ONE, id(modest, 100)).await, Ok(Ok(1)));
            let out_of_order = (0..100).rev().map(|request| id(modest, request));
            let newcomers = [unused, open_as("new", &shard), open_as("greedy", &shard)];
            for write in out_of_order.chain(newcomers.map(|session| id(session, 0))) {
                assert!(send(&shard, 2, ONE, write).await.is_ok());
            }
        });
    }
}

#[test]
fn a_session_in_use_outlasts_its_own_clients_flood() {
    with_shard(Settings { sessions_max: 10, ..brief() }, async |sim, shard| {
        let busy = open(&shard, 1);
        for request in 0..50 {
            sim.sleep(Duration::from_millis(2)).await;
            assert!(send(&shard, 1, ONE, id(busy, request)).await.is_ok());
            assert!(send(&shard, 1, ONE, id(open(&shard, 1), 0)).await.is_ok());
        }
    });
}

#[test]
fn new_sessions_work_after_all_wall_clocks_were_ahead_and_an_old_retry_does_not() {
    const DAY_MS: i64 = 86_400_000;
    with_shard(brief(), async |sim, mut shard| {
        let mut sessions = Vec::new();
        for step in [0, 30 * DAY_MS, DAY_MS, -31 * DAY_MS] {
            (1..=3).for_each(|node| shard.machine(node).step_wall_clock(step));
            for _ in 0..3 {
                sessions.push(open(&shard, 1));
                let told = send(&shard, 1, ONE, id(sessions[sessions.len() - 1], 1)).await;
                assert_eq!(told, Ok(Ok(sessions.len() as u64)));
                sim.sleep(MINUTE / 4).await;
            }
        }
        flush_and_restart(&mut shard, 2).await;
        assert_eq!(send(&shard, 2, ONE, id(open(&shard, 2), 1)).await, Ok(Ok(13)));
        let retries = join_all(sessions.iter().map(|&it| send(&shard, 3, ONE, id(it, 1)))).await;
        assert_eq!((retries[0], retries[4], count(&shard).await), (Err(Expired), Err(Expired), 13));
    });
}

#[test]
fn only_an_issued_session_parses() {
    let sim = Sim::new(0);
    let session = SessionId::issue(&sim.host(), SECRET);
    let bytes = session.to_bytes();
    assert_eq!(SessionId::parse(&bytes, SECRET, ""), Ok(session));
    assert!(SessionId::parse(&bytes, b"another secret", "").is_err());
    for index in 0..bytes.len() {
        let mut forged = bytes.clone();
        forged[index] ^= 1;
        assert!(SessionId::parse(&forged, SECRET, "").is_err());
        assert!(SessionId::parse(&bytes[..index], SECRET, "").is_err());
    }
}

/// The last ten bits of a session's name are a hash of its client's.
fn has_same_owner(one: SessionId, other: SessionId) -> bool {
    let owner = |id: SessionId| u16::from_be_bytes([id.to_bytes()[14], id.to_bytes()[15]]) % 1024;
    owner(one) == owner(other)
}

fn twin_of(session: SessionId, shard: &TestShard) -> String {
    let mut names = (0..).map(|number| format!("mallory-{number}"));
    names.find(|name| has_same_owner(open_as(name, shard), session)).unwrap()
}

#[test]
fn a_session_serves_only_the_client_that_opened_it() {
    with_shard(Settings { is_for_one_sender: true, ..brief() }, async |sim, mut shard| {
        let write = async |shard: &TestShard, sender: &str, id: WriteId| {
            let counters = shard.database::<Counters>(2);
            counters.propose(&ONE).sent_by(sender).with(id).await.map_err(|it| it.kind)
        };
        let session = open_as("ada", &shard);
        assert_eq!(write(&shard, "mallory", id(session, 1)).await, Err(Expired));
        assert_eq!(write(&shard, "ada", id(session, 1)).await, Ok(Ok(1)));

        let twin = twin_of(session, &shard);
        // From a page, and then from a row.
        for next in [2, 3] {
            flush_and_restart(&mut shard, 2).await;
            let settling = WriteId { session, request: 9, settled_below: 9 };
            for id in [id(session, 1), id(session, next), settling] {
                assert_eq!(write(&shard, "mallory", id).await, Err(Expired));
                assert_eq!(write(&shard, &twin, id).await, Err(Expired));
            }
            assert_eq!(write(&shard, "ada", id(session, 1)).await, Ok(Ok(1)));
            assert_eq!(write(&shard, "ada", id(session, next)).await, Ok(Ok(next)));
            fold(sim, &shard).await;
        }
    });
}

fn turn(session: u64, epoch: u64, sequence: u64) -> InOrder {
    InOrder { session, epoch, sequence }
}

#[test]
fn nothing_applies_after_a_lost_write_of_the_same_connection() {
    with_shard(brief(), async |_, shard| {
        let too_much = Add { counter: 0, amount: u64::MAX };
        assert_eq!(send(&shard, 1, ONE, turn(7, 1, 0)).await, Ok(Ok(1)));
        assert_eq!(send(&shard, 1, too_much, turn(7, 1, 1)).await, Ok(Err(Overflow)));
        assert_eq!(send(&shard, 1, ONE, turn(7, 1, 2)).await, Ok(Ok(2)));
        for sequence in [2, 4, 5] {
            assert_eq!(send(&shard, 1, ONE, turn(7, 1, sequence)).await, Err(Expired));
        }
        assert_eq!(send(&shard, 2, ONE, turn(7, 2, 0)).await, Ok(Ok(3)));
    });
}

#[test]
fn an_old_connection_is_shut_out_by_a_newer_one_also_once_the_session_is_forgotten() {
    with_shard(Settings { sessions_max: 1, ..brief() }, async |_, mut shard| {
        assert_eq!(send(&shard, 2, ONE, turn(7, 20, 1)).await, Err(Expired));
        assert_eq!(send(&shard, 1, ONE, turn(7, 10, 0)).await, Err(Expired));
        assert_eq!(send(&shard, 2, ONE, turn(8, 30, 0)).await, Ok(Ok(1)));
        flush_and_restart(&mut shard, 1).await;
        assert_eq!(send(&shard, 1, ONE, turn(7, 10, 0)).await, Err(Expired));
        assert_eq!(send(&shard, 1, ONE, turn(7, 40, 0)).await, Ok(Ok(2)));
    });
}

/// Its one command ends an ordered session.
struct Ender;

impl Database for Ender {
    const NAME: &'static str = "ender";
    type Command = u64;
    type Reply = ();
    type Rejection = ();
    type Event = ();

    fn apply(&self, txn: &mut Txn, session: u64, _: &mut Vec<()>) -> Result<(), Abort<()>> {
        txn.ask(Ended(session));
        Ok(())
    }
}

#[test]
fn an_ended_session_makes_room_and_raises_no_floor() {
    with_shard(Settings { sessions_max: 2, ..brief() }, async |_, mut shard| {
        assert_eq!(send(&shard, 1, ONE, turn(1, 10, 0)).await, Ok(Ok(1)));
        let ending = shard.database::<Ender>(1).propose(&2).with(turn(2, 30, 0)).await;
        assert_eq!(ending, Ok(Ok(())));
        flush_and_restart(&mut shard, 1).await;
        assert_eq!(send(&shard, 1, ONE, turn(3, 20, 0)).await, Ok(Ok(2)));
        assert_eq!(send(&shard, 1, ONE, turn(1, 10, 1)).await, Ok(Ok(3)));
    });
}

/// n1 plays entry by entry, n2 restarts again and again, and n3 plays it all at once.
#[test]
fn replicas_store_the_same_wherever_their_runs_end() {
    with_shard(Settings { sessions_max: 900, ..brief() }, async |sim, mut shard| {
        shard.log.set_cut_off(NodeId(3), true);
        let mut sessions = Vec::new();
        for round in 0..400 {
            sessions
                .extend((0..4).map(|_| open_as(["a", "b", "c"][sim.below(3) as usize], &shard)));
            let writes = (0..8).map(|_| {
                let (session, request) = (*sim.pick(&sessions), round + sim.below(20));
                let once = WriteId { session, request, settled_below: round.saturating_sub(30) };
                let ordered = turn(sim.below(2000), round, sim.below(2));
                futures::future::join(send(&shard, 1, ONE, once), send(&shard, 1, ONE, ordered))
            });
            join_all(writes).await;
            sim.sleep(Duration::from_secs(2)).await;
            if sim.chance(0.05) {
                flush_and_restart(&mut shard, 2).await;
            }
        }
        shard.heal();
        let expected = shard.contents(1).await;
        assert!(shard.contents(2).await == expected && shard.contents(3).await == expected);
        assert!(sim.marked("sessions.folded") >= 3 && sim.marked("sessions.forgot") > 0);
    });
}

/// Their windows are stored in parts. n2 restarts again and again, and must fold as n1 does.
#[test]
fn sessions_with_many_answers_lose_none_and_leave_nothing_behind() {
    with_shard(Settings { session_bytes_max: 40_000, ..brief() }, async |sim, mut shard| {
        let mut sessions = [(); 4].map(|()| (open_as("lazy", &shard), 0, BTreeMap::new()));
        for round in 0..30 {
            for (session, settled_below, answers) in &mut sessions {
                if sim.chance(0.1) {
                    *settled_below = round * 100 - sim.below(round * 100 + 1).min(300);
                }
                let (session, settled_below) = (*session, *settled_below);
                let mut requests = Vec::from_iter(round * 100..round * 100 + sim.below(100));
                sim.shuffle(&mut requests);
                let write =
                    |&request| send(&shard, 1, ONE, WriteId { session, request, settled_below });
                answers.extend(
                    requests.iter().copied().zip(join_all(requests.iter().map(write)).await),
                );
            }
            if sim.chance(0.7) {
                fold(sim, &shard).await;
            }
            if sim.chance(0.4) {
                flush_and_restart(&mut shard, 2).await;
                shard.assert_same_contents(1, 2).await;
            }
        }
        for (session, _, answers) in &sessions {
            let retry = |node| answers.keys().map(move |&request| (node, id(*session, request)));
            let retry = |node| join_all(retry(node).map(|(node, id)| send(&shard, node, ONE, id)));
            let (at_first, at_second) = (retry(1).await, retry(2).await);
            let is_right =
                |(again, first): (&Told, &Told)| again == first || *again == Err(Expired);
            assert!(at_first == at_second && at_first.iter().zip(answers.values()).all(is_right));
        }

        // A part that outlived its session would bring that back at the next start.
        sim.sleep(MINUTE * 20).await;
        for _ in 0..sessions.len() {
            send(&shard, 1, ONE, id(open_as("lazy", &shard), 0)).await.unwrap().unwrap();
        }
        fold(sim, &shard).await;
        flush_and_restart(&mut shard, 2).await;
        for (session, ..) in sessions {
            assert_eq!(send(&shard, 2, ONE, id(session, 10_000)).await, Err(Expired));
        }
        shard.assert_same_contents(1, 2).await;
    });
}

//! A gateway on a node of its own, while its replicas fail.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use futures::{StreamExt, stream};
use stratum_access::{Budget, MemoryLimits};
use stratum_host::Task;
use stratum_kv::frontend::{Frontend, Streaming};
use stratum_kv::pb::{self, event::Kind, watch_request::Request};
use stratum_serving::testing::serve_among;
use stratum_stack::Format;
use stratum_types::NodeId;
use tokio::sync::mpsc;

use crate::limits::put_many;
use crate::watches::{next, revisions};
use crate::{
    Rig, Route, ZERO, delete_everything, everything, open_frontend, put, settings, simulate_by,
};

const MOMENT: Duration = Duration::from_millis(50);
const GATEWAY: u32 = 4;

pub type Responses = Streaming<pb::WatchResponse>;

/// The gateway first takes the replica on node 3, and then that on node 2, which the rig calls.
pub fn simulate(test: impl AsyncFnOnce(&Rig, &Arc<Frontend>)) {
    simulate_by(Route::ByGateway, Format::NEWEST, async |rig| {
        let _third: (_, Task) = open_frontend(&rig.shard, Route::ByGateway, 3, None);
        let (peers, hosts) = (rig.shard.boot(GATEWAY).await, vec![NodeId(3), NodeId(2)]);
        let served = serve_among(peers.host(), &peers, None, hosts, Budget::default());
        let (gateway, _open) = Frontend::open_gateway(served, settings(None));
        assert_eq!(member(&gateway).await, 3);
        test(&rig, &gateway).await;
    });
}

pub async fn member(gateway: &Frontend) -> u64 {
    gateway.status(pb::Empty {}).await.unwrap().header.unwrap().member_id
}

pub fn prefix(prefix: &'static str) -> pb::WatchCreate {
    let (key, range_end) = (format!("{prefix}/").into(), format!("{prefix}0").into());
    pb::WatchCreate { key, range_end, ..Default::default() }
}

/// It has caught up, and takes further requests.
pub async fn watch(
    gateway: &Arc<Frontend>,
    create: pb::WatchCreate,
) -> (Responses, mpsc::UnboundedSender<Request>) {
    let (ask, mut asked) = mpsc::unbounded_channel();
    let requests = stream::poll_fn(move |context| asked.poll_recv(context));
    let requests = requests.map(|it| Ok(pb::WatchRequest { request: Some(it) }));
    let mut responses = gateway.clone().watch(requests.boxed(), true);
    ask.send(Request::Create(create)).unwrap();
    assert!(next(&mut responses).await.created);
    ask.send(Request::Progress(pb::Empty {})).unwrap();
    assert_eq!(next(&mut responses).await.watch_id, -1);
    (responses, ask)
}

pub async fn events(responses: &mut Responses, count: usize) -> Vec<pb::Event> {
    let mut events = Vec::new();
    while events.len() < count {
        let response = next(responses).await;
        assert!(!response.canceled);
        events.extend(response.events);
    }
    events
}

#[test]
fn a_watch_gets_what_changed_while_its_replica_was_lost_from_one_replay() {
    simulate(async |rig, gateway| {
        let mut watches = Vec::new();
        for create in [prefix("a"), prefix("a"), pb::WatchCreate { prev_kv: true, ..prefix("a") }] {
            watches.push(watch(gateway, create).await);
        }
        gateway.put(put("a/key", "0")).await.unwrap();
        rig.shard.isolate(3);
        for (key, value) in [("a/key", "1"), ("b/key", ""), ("a/key", "2")] {
            rig.frontend.put(put(key, value)).await.unwrap();
        }
        gateway.put(put("a/key", "3")).await.unwrap();
        for (index, (responses, _)) in watches.iter_mut().enumerate() {
            let told = events(responses, 4).await;
            let values = told.iter().map(|it| it.kv.clone().unwrap().value);
            assert_eq!(Vec::from_iter(values), ["0", "1", "2", "3"]);
            let previous = told.iter().flat_map(|it| it.prev_kv.clone()).map(|it| it.value);
            assert_eq!(Vec::from_iter(previous), ["0", "1", "2"][..if index == 2 { 3 } else { 0 }]);
        }
        assert_eq!(member(gateway).await, 2);
        assert_eq!(rig.sim.marked("kv.news_replayed"), 1);
        assert_eq!(rig.sim.marked("kv.watch_fell_behind"), 0);
    });
}

#[test]
fn a_quiet_watch_outlives_a_compaction_and_then_its_replica() {
    simulate(async |rig, gateway| {
        let (mut responses, _ask) = watch(gateway, prefix("a")).await;
        for _ in 0..3 {
            rig.frontend.put(put("b/key", "")).await.unwrap();
        }
        rig.frontend.compact(pb::CompactRequest { revision: 4 }).await.unwrap();
        rig.sim.sleep(20 * MOMENT).await;
        rig.shard.isolate(3);
        rig.frontend.put(put("a/key", "")).await.unwrap();
        assert_eq!(revisions(&next(&mut responses).await), [5]);
    });
}

#[test]
fn a_watch_whose_events_are_compacted_during_a_move_is_told_so() {
    simulate(async |rig, gateway| {
        let (mut responses, _ask) = watch(gateway, prefix("a")).await;
        rig.sim.sleep(10 * MOMENT).await;
        rig.sim.isolate("n4");
        for _ in 0..3 {
            rig.frontend.put(put("a/key", "")).await.unwrap();
        }
        rig.frontend.compact(pb::CompactRequest { revision: 4 }).await.unwrap();
        rig.sim.sleep(2 * MOMENT).await;
        rig.shard.heal();
        rig.shard.isolate(3);
        let told = next(&mut responses).await;
        assert_eq!((told.canceled, told.compact_revision, told.events.len()), (true, 4, 0));
        assert_eq!(rig.sim.marked("kv.news_had_gap"), 1);
    });
}

#[test]
fn many_watchers_of_one_stream_cross_a_gap_in_few_round_trips() {
    const WATCHERS: usize = 1000;
    simulate(async |rig, gateway| {
        put_many(rig, 4000, 0).await;
        let (mut responses, ask) = watch(gateway, prefix("a")).await;
        for index in 1..WATCHERS {
            let key = format!("a/{index}").into();
            ask.send(Request::Create(pb::WatchCreate { key, ..Default::default() })).unwrap();
            assert!(next(&mut responses).await.created);
        }
        let asked = rig.sim.marked("kv.history_asked");
        rig.frontend.put(put("a/7", "")).await.unwrap();
        rig.frontend.delete(delete_everything()).await.unwrap();
        let mut told = Vec::new();
        while told.len() < 4 {
            let response = next(&mut responses).await;
            told.extend(response.events.iter().map(|it| (response.watch_id, it.kind())));
        }
        told.sort_by_key(|(id, _)| *id);
        assert_eq!(told, [(0, Kind::Put), (0, Kind::Delete), (7, Kind::Put), (7, Kind::Delete)]);
        assert!(rig.sim.marked("kv.news_had_gap") > 0);
        assert!(rig.sim.marked("kv.history_asked") - asked < WATCHERS as u64 / 4);
    });
}

#[test]
fn progress_reaches_what_the_gateway_has_shown() {
    simulate(async |rig, gateway| {
        let (mut responses, ask) = watch(gateway, prefix("a")).await;
        rig.frontend.put(put("b/key", "")).await.unwrap();
        let shown = gateway.range(everything()).await.unwrap().header.unwrap().revision;
        ask.send(Request::Progress(pb::Empty {})).unwrap();
        assert_eq!(next(&mut responses).await.header.unwrap().revision, shown);
    });
}

#[test]
fn a_write_that_its_replica_applied_and_never_answered_gets_its_first_answer() {
    simulate(async |rig, gateway| {
        gateway.put(put("key", "old")).await.unwrap();
        rig.shard.log.delay_appends(NodeId(3));
        let writing = gateway.put(pb::PutRequest { prev_kv: true, ..put("key", "new") });
        let (written, ()) = futures::join!(writing, async {
            rig.sim.sleep(MOMENT).await;
            rig.sim.isolate("n3");
            rig.shard.log.land_appends(NodeId(3));
        });
        assert_eq!(written.unwrap().prev_kv.unwrap().value, "old");
        assert_eq!(gateway.range(everything()).await.unwrap().kvs[0].version, 2);
        assert_eq!(member(gateway).await, 2);
    });
}

#[test]
fn a_write_that_its_old_replica_commits_late_does_not_undo_a_later_one() {
    simulate(async |rig, gateway| {
        rig.shard.log.delay_appends(NodeId(3));
        let (written, ()) = futures::join!(gateway.put(put("key", "first")), async {
            rig.sim.sleep(MOMENT).await;
            rig.sim.isolate("n3");
        });
        written.unwrap();
        gateway.put(put("key", "second")).await.unwrap();
        let tail = rig.shard.log.tail();
        rig.shard.log.land_appends(NodeId(3));
        rig.sim.sleep(MOMENT).await;
        assert!(rig.shard.log.tail() > tail);
        let found = gateway.range(everything()).await.unwrap().kvs.remove(0);
        assert_eq!((found.value, found.version), (Bytes::from("second"), 2));
    });
}

#[test]
fn a_write_that_no_replica_answers_is_in_doubt_and_one_that_none_was_sent_is_refused() {
    simulate(async |rig, gateway| {
        rig.sim.isolate("n4");
        let why = gateway.put(put("key", "")).await.unwrap_err();
        assert_eq!(why.message(), "etcdserver: request timed out");
        // Its stream closes, since it has no clients.
        rig.sim.sleep(Duration::from_secs(15)).await;
        let why = gateway.put(put("key", "")).await.unwrap_err();
        assert_eq!(why.message(), "etcdserver: no leader");
    });
}

#[test]
fn writes_whose_answers_overflow_their_session_all_succeed_once() {
    simulate(async |_, gateway| {
        let write =
            || gateway.put(pb::PutRequest { prev_kv: true, ..put("key", vec![0; 1 << 20]) });
        let small = || gateway.put(put("small", ""));
        let (large, small) =
            futures::join!(join_all((0..20).map(|_| write())), join_all((0..20).map(|_| small())));
        assert!(large.iter().chain(&small).all(Result::is_ok));
        let found = gateway.range(everything()).await.unwrap().kvs;
        assert_eq!(Vec::from_iter(found.iter().map(|it| it.version)), [20, 20]);
    });
}

#[test]
fn a_large_answer_that_a_move_cuts_short_comes_whole() {
    simulate(async |rig, gateway| {
        for key in 0..20 {
            gateway.put(put(vec![key], vec![key; 1 << 20])).await.unwrap();
        }
        let limits = MemoryLimits { client_bytes: 64 << 20, ..Default::default() };
        let account = Budget::new(limits).open_account("reader");
        let reader = gateway.for_client(account.clone());
        let (found, ()) = futures::join!(reader.range(everything()), async {
            while account.check_room_for(63 << 20).is_ok() {
                rig.sim.sleep(Duration::from_micros(100)).await;
            }
            rig.shard.isolate(3);
        });
        let found = found.unwrap();
        assert_eq!(found.kvs, rig.frontend.range(everything()).await.unwrap().kvs);
        assert_eq!(found.header.unwrap().member_id, 2);
    });
}

#[test]
fn a_keep_alive_stream_outlives_its_replica() {
    simulate(async |rig, gateway| {
        let id = gateway.grant(pb::GrantRequest { ttl: 4, id: 0 }).await.unwrap().id;
        let sim = rig.sim.clone();
        let requests = stream::repeat(()).then(move |()| sim.sleep(Duration::from_secs(1)));
        let requests = requests.map(move |()| Ok(pb::LeaseId { id }));
        let mut renewals = gateway.clone().keep_alive(requests.boxed());
        for second in 0..12 {
            assert_eq!(renewals.next().await.unwrap().unwrap().ttl, 4);
            if second == 2 {
                rig.shard.isolate(3);
            }
        }
        assert_eq!(member(gateway).await, 2);
    });
}

#[test]
fn clients_that_renew_together_each_get_their_own_answer() {
    simulate(async |_, gateway| {
        for id in 10..50 {
            gateway.grant(pb::GrantRequest { ttl: id, id }).await.unwrap();
        }
        let renewed = join_all((5..55).map(|id| gateway.renew(pb::LeaseId { id }))).await;
        for (answer, id) in renewed.into_iter().map(Result::unwrap).zip(5..) {
            assert_eq!((answer.id, answer.ttl), (id, if (10..50).contains(&id) { id } else { 0 }));
        }
    });
}

#[test]
fn a_gateway_that_reaches_no_replica_sends_its_watchers_away() {
    simulate(async |rig, gateway| {
        let all = pb::WatchCreate { key: ZERO, range_end: ZERO, ..Default::default() };
        let (mut responses, _ask) = watch(gateway, all).await;
        rig.sim.isolate("n4");
        let ended = responses.next().await.unwrap().unwrap_err();
        assert_eq!(ended.message(), "etcdserver: no leader");
    });
}

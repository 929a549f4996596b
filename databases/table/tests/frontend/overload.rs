//! What a frontend and a client do with more calls than can be served, and with large ones among
//! small.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use stratum_client::{Client, Dialer, Error, Settings};
use stratum_layers::sessions;
use stratum_table_api::Link;
use stratum_table_api::pb::call::Request;
use stratum_table_api::pb::reply::Response;
use stratum_table_api::pb::table_store_client::TableStoreClient;
use stratum_table_api::pb::{self, Code};
use stratum_types::NodeId;
use tokio::time::Instant;

use crate::cluster::{Cluster, NO_REPLICA, TABLE, partition_on};
use crate::raw::{Pipeline, add, blob, code, get, numbered, open_session, put, scan, write};
use crate::relay::Passage;

/// However fast the machine is, the frontend can serve only one call in four, since no more are
/// read.
#[tokio::test]
async fn a_queue_that_stands_is_shed_and_every_call_is_answered_once() {
    let cluster = Cluster::start().await;
    let mut stub = cluster.stub(1).await;
    stub.write(write([put("p", "s", blob(30_000))])).await.unwrap();
    let mut pipeline = Pipeline::open(stub).await;
    let (mut unanswered, mut sent, mut shed) = (BTreeSet::new(), 0, 0);
    while shed == 0 || !unanswered.is_empty() {
        if shed == 0 {
            assert!(sent < 200_000, "nothing was shed");
            pipeline.send((sent..sent + 64).map(|tag| (tag, Request::Get(get("p", "s")))));
            unanswered.extend(sent..sent + 64);
            sent += 64;
            tokio::time::sleep(Duration::from_millis(2)).await;
        }
        for _ in 0..unanswered.len().min(16) {
            let (tag, response) = pipeline.next().await;
            assert!(unanswered.remove(&tag));
            assert!(matches!(code(&response), None | Some(Code::Overloaded)));
            shed += u64::from(code(&response).is_some());
        }
    }
    assert_eq!(cluster.node(1).count("table_shed"), shed);
    assert_eq!(code(&pipeline.call(Request::Get(get("p", "s"))).await), None);
}

#[tokio::test]
async fn a_burst_is_not_shed_however_long_it_waits() {
    const GETS: u64 = 4000;
    let cluster = Cluster::start().await;
    let mut stub = cluster.stub(1).await;
    stub.write(write([put("p", "s", blob(30_000))])).await.unwrap();
    let mut pipeline = Pipeline::open(stub).await;
    pipeline.send((0..GETS).map(|tag| (tag, Request::Get(get("p", "s")))));
    for count in 0..GETS {
        assert_eq!(code(&pipeline.next().await.1), None);
        if count % 100 == 0 {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    }
}

/// The replies to the surge would take five minutes, however fast the machine is.
#[tokio::test]
async fn a_slow_clients_new_calls_do_not_wait_for_the_replies_to_those_that_timed_out() {
    let cluster = Cluster::start().await;
    let mut stub = cluster.stub(1).await;
    stub.write(write([put("p", "large", blob(30_000)), put("p", "small", blob(1))])).await.unwrap();
    cluster.node(1).relay.set(Passage::SlowOut);
    let (second, minute) = (Duration::from_secs(1), Duration::from_secs(60));
    let link = Link::new(&cluster.node(1).relay.address, Dialer::default(), minute);
    let read = |sort| link.call(&Request::Get(get("p", sort)), Instant::now() + second);
    let until_served = async || while !matches!(read("small").await, Ok(Response::Get(_))) {};
    until_served().await;

    let surge = FuturesUnordered::from_iter((0..35_000).map(|_| read("large")));
    surge.count().await;
    tokio::time::timeout(minute, until_served()).await.expect("no new call was served");
}

/// The surge's first message is served whole once it is begun, which takes over a minute at this
/// pace, and never brings 4 MB in a row that nobody awaits.
async fn surge_and_call_anew(patient_one_in: u32) {
    let cluster = Cluster::start().await;
    let mut stub = cluster.stub(1).await;
    stub.write(write([put("p", "large", blob(30_000)), put("p", "small", blob(1))])).await.unwrap();
    cluster.node(1).relay.set(Passage::SlowOut);
    let (second, hour) = (Duration::from_secs(1), Duration::from_hours(1));
    let link = Link::new(&cluster.node(1).relay.address, Dialer::default(), hour);
    let read = |sort, wait| link.call(&Request::Get(get("p", sort)), Instant::now() + wait);
    // On a busy machine a whole message may be shed.
    loop {
        let first = read("large", hour);
        (1..10_000)
            .for_each(|n| drop(read("large", if n % patient_one_in == 0 { hour } else { second })));
        if matches!(first.await, Ok(Response::Get(_))) {
            break;
        }
    }

    let served = async { while !matches!(read("small", second).await, Ok(Response::Get(_))) {} };
    tokio::time::timeout(10 * second, served).await.expect("no new call was served");
}

#[tokio::test]
async fn a_few_patient_calls_in_a_surge_do_not_keep_a_slow_clients_new_ones_waiting() {
    surge_and_call_anew(50).await;
}

#[tokio::test]
async fn many_patient_calls_in_a_surge_do_not_keep_a_slow_clients_new_ones_waiting() {
    surge_and_call_anew(2).await;
}

#[tokio::test]
async fn a_small_read_overtakes_large_rows_and_scans() {
    let cluster = Cluster::start().await;
    let mut stub = cluster.stub(1).await;
    stub.write(write([put("p", "large", blob(500_000)), put("p", "small", blob(1))]))
        .await
        .unwrap();
    let mut pipeline = Pipeline::open(stub).await;
    let large = [Request::Get(get("p", "large")), Request::Scan(scan("p"))];
    let calls = large.into_iter().cycle().take(20).chain([Request::Get(get("p", "small"))]);
    pipeline.send((0..).zip(calls));
    for tag in [20].into_iter().chain(0..20) {
        let (answered, response) = pipeline.next().await;
        assert_eq!((answered, code(&response)), (tag, None));
    }
}

#[tokio::test]
async fn a_client_with_no_room_to_back_off_says_so() {
    let cluster = Cluster::start().await;
    (1..=3).for_each(|node| cluster.logs[0].delay_appends(NodeId(node)));
    let minute = Duration::from_secs(60);
    let settings =
        Settings { deadline: minute, patience: minute, silence_max: minute, backing_off_max: 0 };
    let client = Client::with_settings([&cluster.node(1).relay.address], settings).unwrap();
    let (table, partition) = (client.table(TABLE), partition_on(0));
    let put = |_| table.put((&partition, "s"), [("v", vec![0; 1_000_000])]);
    let mut puts = FuturesUnordered::from_iter((0..50).map(put));
    assert_eq!(puts.next().await, Some(Err(Error::Overloaded)));
}

#[tokio::test]
async fn calls_for_an_unknown_table_share_their_refreshes() {
    const CALLS: u64 = 200;
    let cluster = Cluster::start().await;
    let stub = cluster.stub(1).await;
    let ask = async |_| {
        let misspelt = pb::GetRequest { table: "thing".into(), ..get("p", "s") };
        assert_eq!(stub.clone().get(misspelt).await.unwrap_err().code(), tonic::Code::NotFound);
    };
    futures::future::join_all((0..CALLS).map(ask)).await;
    assert!(cluster.map.refreshes.load(Relaxed) < CALLS / 4);
}

#[tokio::test]
async fn a_flood_of_sessions_from_one_address_leaves_another_its_answers() {
    let cluster =
        Cluster::start_with(sessions::Settings { sessions_max: 5, ..Default::default() }).await;
    let mut stub = cluster.stub(1).await;
    let count = |session| numbered(write([add("p", "s", "v", 1)]), &session, 1, 1);
    let modest = count(open_session(&mut stub).await);
    let first = stub.write(modest.clone()).await.unwrap().into_inner();

    let elsewhere = Some([127, 0, 0, 2].into());
    let endpoint =
        tonic::transport::Endpoint::from_shared(format!("http://{}", cluster.node(1).address));
    let channel = endpoint.unwrap().local_address(elsewhere).connect().await.unwrap();
    let mut greedy = TableStoreClient::with_interceptor(channel, Default::default());
    for _ in 0..20 {
        let session = open_session(&mut greedy).await;
        let _may_have_expired = greedy.write(count(session)).await;
    }
    assert_eq!(stub.write(modest).await.unwrap().into_inner(), first);
}

async fn until(holds: impl Fn() -> bool) {
    let waiting = async {
        while !holds() {
            tokio::time::sleep(Duration::from_millis(2)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), waiting).await.expect("it never came true");
}

#[tokio::test]
async fn the_rows_of_unread_adds_are_charged() {
    const ADDS: u64 = 30;
    let cluster = Cluster::start().await;
    cluster.stub(1).await.write(write([put("p", "s", blob(1_000_000))])).await.unwrap();
    for node in [1, NO_REPLICA] {
        let budget = &cluster.node(node).budget;
        let mut pipeline = Pipeline::open(cluster.stub(node).await).await;
        pipeline.send((0..ADDS).map(|tag| (tag, Request::Write(write([add("p", "s", "n", 1)])))));
        until(|| budget.bytes() > 12 << 20).await;
        for _ in 0..ADDS {
            pipeline.next().await;
        }
        until(|| budget.bytes() < 1 << 20).await;
    }
}

#[tokio::test]
async fn clients_of_a_node_that_forwards_take_turns_at_the_replica() {
    const FLOOD: u64 = 400;
    let cluster = Cluster::start().await;
    let partition = partition_on(0);
    let put = |bytes| Request::Write(write([put(&partition, "s", blob(bytes))]));
    let mut greedy = Pipeline::open(cluster.stub(NO_REPLICA).await).await;
    let mut modest = Pipeline::open(cluster.stub(NO_REPLICA).await).await;
    modest.call(put(1)).await;

    cluster.logs[0].delay_appends(NodeId(1));
    greedy.send((0..FLOOD).map(|tag| (tag, put(20_000))));
    until(|| cluster.node(1).count("table_calls") > FLOOD).await;
    modest.send([(0, put(1))]);
    until(|| cluster.node(1).count("table_calls") > FLOOD + 1).await;
    cluster.logs[0].land_appends(NodeId(1));

    let version = |(_, response)| match response {
        Response::Write(written) => Some(written.version),
        _ => None,
    };
    let (modest, mut last) = (version(modest.next().await).unwrap(), None);
    for _ in 0..FLOOD {
        last = last.max(version(greedy.next().await));
    }
    assert!(Some(modest) < last, "it waited for the whole flood");
}

#[tokio::test]
async fn an_answer_in_json_is_charged_before_its_connection_has_taken_it() {
    use tonic::codegen::Service;

    let cluster = Cluster::start().await;
    cluster.stub(1).await.write(write([put("p", "s", blob(1_000_000))])).await.unwrap();
    let node = cluster.node(1);
    until(|| node.budget.bytes() < 1 << 18).await;
    let permit = stratum_access::Permit::UNLIMITED.charging(node.budget.open_account("client"));
    let request = axum::http::Request::get(format!("/v1/tables/{TABLE}/rows/p/s"));
    let request = request.extension(permit).body(axum::body::Body::empty()).unwrap();
    let mut answering = Box::pin(node.json.clone().call(request));
    assert!(futures::poll!(&mut answering).is_pending());
    until(|| node.budget.bytes() > 900_000).await;
    assert!(answering.await.unwrap().status().is_success());
}

/// A client waits for a free stream, and a watch never frees its own.
#[tokio::test]
async fn watches_leave_a_connection_streams_for_other_calls() {
    let cluster = Cluster::start().await;
    let (mut stub, mut watches) = (cluster.stub(1).await, Vec::new());
    let feed = pb::ConfigureFeedRequest {
        table: TABLE.into(),
        retention_ms: 3_600_000,
        if_revision: None,
    };
    stub.configure_feed(feed).await.unwrap();
    let watch =
        pb::WatchRequest { table: TABLE.into(), partition: "p".into(), ..Default::default() };
    // On a busy machine any call may be shed, which says nothing about streams.
    loop {
        match stub.watch(watch.clone()).await.map(tonic::Response::into_inner) {
            Ok(mut changes) => watches.extend(changes.message().await.is_ok().then_some(changes)),
            Err(refusal) if refusal.message().contains("open another connection") => break,
            Err(shed) => assert_eq!(shed.code(), tonic::Code::ResourceExhausted),
        }
        assert!(watches.len() < 1280, "they have all of the streams");
    }
    while stub.get(get("p", "s")).await.is_err() {}
}

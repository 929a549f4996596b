//! What a frontend says when its shard, its replica or another node is in trouble.

use std::sync::atomic::Ordering::Relaxed;

use stratum_table_api::pb::call::Request;
use stratum_table_api::pb::reply::Response;
use stratum_table_api::pb::{Code, value::Kind};
use stratum_types::NodeId;

use crate::cluster::{Cluster, NO_REPLICA, partition_on};
use crate::raw::{Pipeline, add, blob, code, get, numbered, open_session, put, write};
use crate::relay::Passage;

fn a_get() -> Request {
    Request::Get(get(&partition_on(0), "s"))
}

fn a_write() -> Request {
    Request::Write(write([add(&partition_on(0), "s", "v", 1)]))
}

#[tokio::test]
async fn a_stuck_write_holds_up_nothing_and_ends_as_unknown() {
    let cluster = Cluster::start().await;
    let mut stub = cluster.stub(1).await;
    let count = write([add(&partition_on(0), "s", "v", 1)]);
    let stuck = numbered(count, &open_session(&mut stub).await, 1, 1);
    let elsewhere = write([put(&partition_on(1), "s", blob(1))]);
    cluster.logs[0].delay_appends(NodeId(1));

    let mut pipeline = Pipeline::open(stub.clone()).await;
    pipeline.send([
        (1, Request::Write(stuck.clone())),
        (2, a_get()),
        (3, Request::Write(elsewhere)),
    ]);
    assert_eq!([code(&pipeline.next().await.1), code(&pipeline.next().await.1)], [None; 2]);
    let (tag, response) = pipeline.next().await;
    assert_eq!((tag, code(&response)), (1, Some(Code::OutcomeUnknown)));

    cluster.logs[0].land_appends(NodeId(1));
    let Response::Write(again) = pipeline.call(Request::Write(stuck)).await else { panic!() };
    assert_eq!(again.rows[0].columns["v"].kind, Some(Kind::Integer(1)));
}

#[tokio::test]
async fn a_stuck_barrier_holds_up_only_its_own_reads_and_not_for_ever() {
    let cluster = Cluster::start().await;
    cluster.logs[0].hold_barriers(true);
    let mut pipeline = Pipeline::open(cluster.stub(1).await).await;
    pipeline.send([(1, a_get()), (2, Request::Get(get(&partition_on(1), "s"))), (3, a_write())]);
    assert_eq!([code(&pipeline.next().await.1), code(&pipeline.next().await.1)], [None; 2]);
    let (tag, response) = pipeline.next().await;
    assert_eq!((tag, code(&response)), (1, Some(Code::Refused)));
}

#[tokio::test]
async fn in_a_large_cluster_a_stream_whose_calls_all_wait_sends_empty_messages() {
    let cluster = Cluster::start().await;
    (100..200).for_each(|node| cluster.node(1).peers.set_address(NodeId(node), String::new()));
    cluster.logs[0].hold_barriers(true);
    let mut pipeline = Pipeline::open(cluster.stub(1).await).await;
    pipeline.send([(1, a_get())]);
    let mut empty_messages = 0;
    while pipeline.try_next().await.unwrap().is_none() {
        empty_messages += 1;
        assert!(empty_messages <= 30, "the call fails after three seconds");
    }
    assert!(empty_messages > 0);
}

#[tokio::test]
async fn a_client_that_reads_no_replies_stops_only_its_own_stream() {
    const GETS: u64 = 10_000;
    let cluster = Cluster::start().await;
    let mut other = cluster.stub(1).await;
    other.write(write([put("p", "large", blob(1_000_000))])).await.unwrap();
    let mut deaf = Pipeline::open(cluster.stub(1).await).await;
    let large_get = |tag| (tag, Request::Get(get("p", "large")));
    // Until the first barrier has passed, no reply waits for the client, and any number may be taken.
    deaf.send((0..GETS / 10).map(large_get));
    deaf.next().await;
    deaf.send((GETS / 10..GETS).map(large_get));
    // So that the stream has turns in which it could take them.
    for _ in 0..10 {
        deaf.next().await;
    }

    for _ in 0..200 {
        other.get(get("p", "s")).await.unwrap();
    }
    assert!(cluster.node(1).count("table_calls") < GETS / 2, "it went on taking calls");
}

#[tokio::test]
async fn a_flood_of_stuck_writes_is_refused_while_reads_go_on() {
    let cluster = Cluster::start().await;
    cluster.logs[0].delay_appends(NodeId(1));
    let mut pipeline = Pipeline::open(cluster.stub(1).await).await;
    let large = Request::Write(write([put(&partition_on(0), "s", blob(1_000_000))]));
    (0..50).for_each(|tag| pipeline.send([(tag, large.clone())]));
    pipeline.send([(50, a_get())]);

    let mut overloaded = 0;
    loop {
        match pipeline.next().await {
            (50, response) => break assert_eq!(code(&response), None),
            (_, response) => overloaded += u32::from(code(&response) == Some(Code::Overloaded)),
        }
    }
    assert!(overloaded > 0);
}

#[tokio::test]
async fn a_node_that_is_cut_off_refuses_rather_than_answer_from_old_state() {
    let cluster = Cluster::start().await;
    cluster.logs[0].set_cut_off(NodeId(1), true);
    let mut pipeline = Pipeline::open(cluster.stub(1).await).await;
    assert_eq!(code(&pipeline.call(a_get()).await), Some(Code::Refused));
    assert_eq!(code(&pipeline.call(a_write()).await), Some(Code::Refused));

    let mut forwarding = Pipeline::open(cluster.stub(NO_REPLICA).await).await;
    assert_eq!(code(&forwarding.call(a_write()).await), None, "it goes on to the next replica");
}

#[tokio::test]
async fn a_node_that_cannot_refresh_does_not_deny_that_a_table_exists() {
    let cluster = Cluster::start().await;
    cluster.map.is_down.store(true, Relaxed);
    let mut pipeline = Pipeline::open(cluster.stub(2).await).await;
    assert_eq!(code(&pipeline.call(a_get()).await), Some(Code::Refused));
}

#[tokio::test]
async fn calls_are_forwarded_past_stopped_replicas_and_never_twice() {
    let mut cluster = Cluster::start().await;
    cluster.stop_replicas(1);
    cluster.stop_replicas(2);
    let mut pipeline = Pipeline::open(cluster.stub(1).await).await;
    assert_eq!(code(&pipeline.call(a_write()).await), None);
    cluster.stop_replicas(3);
    assert_eq!(code(&pipeline.call(a_write()).await), Some(Code::Refused));
    assert_eq!(code(&pipeline.call(a_get()).await), Some(Code::Refused));
    assert_eq!([1, 2, 3].map(|node| cluster.node(node).count("table_forwarded")), [3, 0, 0]);
}

#[tokio::test]
async fn a_forwarded_write_whose_reply_is_lost_is_unknown_and_not_sent_again() {
    let cluster = Cluster::start().await;
    let mut pipeline = Pipeline::open(cluster.stub(NO_REPLICA).await).await;
    assert_eq!(code(&pipeline.call(a_write()).await), None);
    // Replies come on connections that the replicas open.
    cluster.node(NO_REPLICA).peer_relay.set(Passage::Silent);
    assert_eq!(code(&pipeline.call(a_write()).await), Some(Code::OutcomeUnknown));
    cluster.node(NO_REPLICA).peer_relay.set(Passage::Open);
    cluster.until_heard(NO_REPLICA).await;

    let Response::Write(third) = pipeline.call(a_write()).await else { panic!() };
    assert_eq!(third.rows[0].columns["v"].kind, Some(Kind::Integer(3)));
}

//! The contract when nothing is wrong.

use std::collections::BTreeSet;

use futures::StreamExt;
use stratum_table_api::limits::{PAGE_ROWS_MAX, ROW_BYTES_MAX};
use stratum_table_api::pb::call::Request;
use stratum_table_api::pb::reply::Response;
use stratum_table_api::pb::{self, value::Kind};
use tonic_health::pb::{HealthCheckRequest, health_check_response, health_client::HealthClient};
use tonic_reflection::pb::v1 as reflection;

use crate::cluster::{Cluster, NO_REPLICA, TABLE, partition_on};
use crate::raw::{Pipeline, add, blob, get, key, numbered, open_session, put, scan, write};

#[tokio::test]
async fn every_node_answers_for_a_row_written_through_any_other() {
    let cluster = Cluster::start().await;
    for writer in 1..=NO_REPLICA {
        let value = Kind::Integer(writer.into());
        let written = cluster.stub(writer).await.write(write([put("p", "s", value.clone())])).await;
        let columns = [("v".into(), pb::Value { kind: Some(value) })].into();
        let row = pb::Row {
            key: key("p", "s"),
            columns,
            version: written.unwrap().get_ref().version,
            expires_at_ms: 0,
        };
        for reader in 1..=NO_REPLICA {
            let mut stub = cluster.stub(reader).await;
            assert_eq!(stub.get(get("p", "s")).await.unwrap().into_inner().row.unwrap(), row);
            assert_eq!(stub.get(get("p", "t")).await.unwrap().into_inner().row, None);
            assert_eq!(
                stub.scan(scan("p")).await.unwrap().into_inner().rows,
                std::slice::from_ref(&row)
            );
        }
    }
    assert!(cluster.node(NO_REPLICA).count("table_forwarded") > 0);
    assert_eq!(cluster.node(1).count("table_forwarded"), 0);
}

#[tokio::test]
async fn a_write_sent_again_through_any_node_gets_the_first_answer() {
    let cluster = Cluster::start().await;
    let session = open_session(&mut cluster.stub(2).await).await;
    let count = |request, settled_below| {
        numbered(write([add("p", "s", "v", 1)]), &session, request, settled_below)
    };
    let mut stub = cluster.stub(1).await;
    let first = stub.write(count(5, 1)).await.unwrap().into_inner();
    let second = stub.write(count(2, 1)).await.unwrap().into_inner();
    assert_eq!(second.rows[0].columns["v"].kind, Some(Kind::Integer(2)));
    for node in 1..=NO_REPLICA {
        assert_eq!(cluster.stub(node).await.write(count(5, 1)).await.unwrap().into_inner(), first);
    }

    stub.write(count(6, 6)).await.unwrap();
    for node in [1, NO_REPLICA] {
        let settled = cluster.stub(node).await.write(count(5, 1)).await.unwrap_err();
        assert_eq!(settled.code(), tonic::Code::FailedPrecondition);
    }
}

#[tokio::test]
async fn a_batch_of_reads_takes_one_barrier_a_shard() {
    let cluster = Cluster::start().await;
    let mut pipeline = Pipeline::open(cluster.stub(1).await).await;
    let before = cluster.logs.each_ref().map(|log| log.barriers());
    pipeline.send((0..1000).map(|tag| (tag, Request::Get(get(&partition_on(tag % 2), "s")))));
    for _ in 0..1000 {
        assert_eq!(pipeline.next().await.1, Response::Get(pb::GetResponse::default()));
    }
    assert_eq!(cluster.logs.each_ref().map(|log| log.barriers()), before.map(|count| count + 1));
}

#[tokio::test]
async fn a_huge_batch_gets_each_reply_once_even_after_the_calls_end() {
    let cluster = Cluster::start().await;
    for node in [1, NO_REPLICA] {
        let mut pipeline = Pipeline::open(cluster.stub(node).await).await;
        pipeline.send((0..20_000).map(|tag| match tag % 3 {
            0 => (tag, Request::Write(write([add(&format!("p{}", tag % 7), "s", "v", 1)]))),
            1 => (tag, Request::Get(get(&format!("p{}", tag % 7), "s"))),
            _ => (tag, Request::Scan(scan("p1"))),
        }));
        pipeline.end_calls();
        let mut tags = BTreeSet::new();
        while let Some((tag, response)) = pipeline.try_next().await.unwrap() {
            assert!(tags.insert(tag));
            let fits = matches!(
                (tag % 3, &response),
                (0, Response::Write(_)) | (1, Response::Get(_)) | (2, Response::Scan(_))
            );
            assert!(fits, "call {tag} got {response:?}");
        }
        assert_eq!(tags.len(), 20_000);
    }
}

#[tokio::test]
async fn pages_are_bounded_in_rows_and_in_bytes() {
    let cluster = Cluster::start().await;
    let mut stub = cluster.stub(1).await;
    let small = (0..=PAGE_ROWS_MAX).map(|row| put("small", &format!("{row:04}"), blob(1)));
    stub.write(write(small)).await.unwrap();
    let page = stub.scan(pb::ScanRequest { limit: u32::MAX, ..scan("small") }).await.unwrap();
    assert_eq!(page.get_ref().rows.len(), PAGE_ROWS_MAX);
    assert_eq!(page.get_ref().next, Some(PAGE_ROWS_MAX.to_string().into()));

    for sort in ["a", "b", "c", "d", "e"] {
        stub.write(write([put("large", sort, blob(ROW_BYTES_MAX - 100))])).await.unwrap();
    }
    let page = stub.scan(scan("large")).await.unwrap().into_inner();
    assert_eq!((page.rows.len(), page.next), (2, Some("c".into())));
}

#[tokio::test]
async fn routes_cover_every_hash_and_name_the_replicas() {
    let cluster = Cluster::start().await;
    let mut stub = cluster.stub(NO_REPLICA).await;
    let routes =
        stub.routes(pb::RoutesRequest::after(TABLE.into(), &[])).await.unwrap().into_inner();
    let ranges = Vec::from_iter(routes.routes.iter().map(|it| (it.first_hash, it.last_hash)));
    assert_eq!(ranges, [(0, u64::MAX / 2), (u64::MAX / 2 + 1, u64::MAX)]);
    assert_eq!(
        routes.routes[0].writers,
        [1, 2, 3].map(|it| cluster.node(it).relay.address.clone())
    );
}

#[tokio::test]
async fn health_follows_the_replicas() {
    use health_check_response::ServingStatus::{NotServing, Serving};

    let mut cluster = Cluster::start().await;
    let mut health = HealthClient::new(cluster.channel(1).await);
    let mut changes = health.watch(HealthCheckRequest::default()).await.unwrap().into_inner();
    assert_eq!(changes.message().await.unwrap().unwrap().status(), Serving);
    cluster.stop_replicas(1);
    assert_eq!(changes.message().await.unwrap().unwrap().status(), NotServing);
    let answer = health.check(HealthCheckRequest::default()).await.unwrap();
    assert_eq!(answer.get_ref().status(), NotServing);
}

#[tokio::test]
async fn health_and_reflection_are_on() {
    const SERVICE: &str = "stratum.table.v1.TableStore";
    let cluster = Cluster::start().await;
    let mut health = HealthClient::new(cluster.channel(1).await);
    for service in ["", SERVICE] {
        let answer = health.check(HealthCheckRequest { service: service.into() }).await.unwrap();
        assert_eq!(answer.get_ref().status(), health_check_response::ServingStatus::Serving);
    }

    let symbol = reflection::server_reflection_request::MessageRequest::FileContainingSymbol;
    let question = reflection::ServerReflectionRequest {
        host: String::new(),
        message_request: Some(symbol(SERVICE.into())),
    };
    let mut client =
        reflection::server_reflection_client::ServerReflectionClient::new(cluster.channel(1).await);
    let answers = client.server_reflection_info(futures::stream::iter([question])).await.unwrap();
    let answer = answers.into_inner().next().await.unwrap().unwrap().message_response.unwrap();
    use reflection::server_reflection_response::MessageResponse::FileDescriptorResponse;
    assert!(matches!(answer, FileDescriptorResponse(_)), "{answer:?}");
}

#[tokio::test]
async fn streams_of_reflection_count_against_their_clients_memory() {
    let cluster = Cluster::start().await;
    let mut client =
        reflection::server_reflection_client::ServerReflectionClient::new(cluster.channel(1).await);
    let mut open = Vec::new();
    let refusal = loop {
        assert!(open.len() < 500, "none was refused");
        match client.server_reflection_info(futures::stream::pending()).await {
            Ok(answers) => open.push(answers),
            Err(refusal) => break refusal,
        }
    };
    assert_eq!((refusal.code(), open.len() > 100), (tonic::Code::ResourceExhausted, true));
}

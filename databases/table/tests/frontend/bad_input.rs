//! Bad input gets the contract's code and some advice, and changes nothing.

use stratum_table_api::BatchWriter;
use stratum_table_api::limits::{
    KEY_BYTES_MAX, MESSAGE_BYTES_MAX, MUTATIONS_MAX, ROW_BYTES_MAX, WRITE_COLUMNS_MAX,
};
use stratum_table_api::pb::call::Request;
use stratum_table_api::pb::condition::Test;
use stratum_table_api::pb::reply::Response;
use stratum_table_api::pb::{self, Code, value::Kind};

use crate::cluster::{Cluster, NO_REPLICA};
use crate::raw::{Pipeline, add, blob, code, get, numbered, open_session, put, scan, unary, write};

const NEARLY_FULL: usize = ROW_BYTES_MAX - 100;

/// Each with some words of the message that it should get.
fn invalid_requests(session: &bytes::Bytes) -> Vec<(&'static str, Request)> {
    let long = "k".repeat(KEY_BYTES_MAX + 2);
    // It comes first in each write, to show that a failure takes it back.
    let good = || put("p", "good", blob(1));
    let after_good = |bad| Request::Write(write([good(), bad]));
    let many = |count, mutation| Request::Write(write(vec![mutation; count]));
    let in_session = |session: &[u8], request| {
        Request::Write(numbered(write([good()]), &session.to_vec().into(), request, 0))
    };
    let mut forged = session.to_vec();
    forged[3] ^= 1;
    let columns = [("v".into(), pb::Value::default())].into();
    let valueless =
        Some(pb::mutation::Change::Put(pb::mutation::Put { columns, ..Default::default() }));
    let check_big = pb::Mutation { if_version: Some(1), change: None, ..put("p", "big", blob(0)) };
    let removing = |count| {
        let update = pb::mutation::Update { remove: vec!["v".into(); count], ..Default::default() };
        pb::Mutation { change: Some(pb::mutation::Change::Update(update)), ..good() }
    };
    let testing = |count, column: &str, test: i32, kind: Option<Kind>| {
        let value = kind.map(|kind| pb::Value { kind: Some(kind) });
        let conditions = vec![pb::Condition { column: column.into(), test, value }; count];
        write([good(), pb::Mutation { conditions, ..good() }])
    };
    let [less, absent] = [Test::Less, Test::Absent].map(i32::from);
    vec![
        ("call ConditionalWrite", Request::Write(testing(1, "v", absent, None))),
        ("name is empty", testing(1, "", absent, None).into_call()),
        ("has no test", testing(1, "v", 0, Some(blob(1))).into_call()),
        ("has no test", testing(1, "v", 99, Some(blob(1))).into_call()),
        ("no value to compare", testing(1, "v", less, None).into_call()),
        ("compares nothing", testing(1, "v", absent, Some(blob(1))).into_call()),
        ("NaN", testing(1, "v", less, Some(Kind::Real(f64::NAN))).into_call()),
        ("its conditions", testing(WRITE_COLUMNS_MAX, "v", absent, None).into_call()),
        ("its conditions", testing(3 * WRITE_COLUMNS_MAX, "v", absent, None).into_call()),
        ("table's name", Request::Get(pb::GetRequest { table: String::new(), ..get("p", "s") })),
        ("partition key is empty", Request::Get(pb::GetRequest { key: None, ..get("p", "s") })),
        ("partition key is empty", Request::Get(get("", "s"))),
        ("partition key is empty", Request::Scan(scan(""))),
        ("partition key is empty", after_good(pb::Mutation::default())),
        ("partition key has", Request::Get(get(&long, "s"))),
        ("sort key has", Request::Get(get("p", &long))),
        ("sort key has", after_good(put("p", &long, blob(1)))),
        ("scan's start", Request::Scan(pb::ScanRequest { from: long.into(), ..scan("p") })),
        ("0 mutations", Request::Write(write([]))),
        ("10001 mutations", many(MUTATIONS_MAX + 1, good())),
        ("10000 mutations", many(3 * MUTATIONS_MAX, pb::Mutation::default())),
        ("set or remove", after_good(removing(WRITE_COLUMNS_MAX))),
        ("set or remove", many(10, removing(WRITE_COLUMNS_MAX))),
        ("different partitions", after_good(put("q", "s", blob(1)))),
        ("the row has", after_good(put("p", "s", blob(ROW_BYTES_MAX)))),
        ("the request has", many(5, put("p", "s", blob(NEARLY_FULL)))),
        ("has no value", after_good(pb::Mutation { change: valueless, ..good() })),
        ("name is empty", after_good(add("p", "s", "", 1))),
        ("not an integer", after_good(add("p", "big", "v", 1))),
        ("overflow", after_good(add("p", "most", "v", 1))),
        ("makes a row of over", after_good(add("p", "big", &"n".repeat(200), 1))),
        ("the adds return", many(4, add("p", "big", "n", 1))),
        ("returns too much", many(40, check_big)),
        ("did not issue", in_session(&forged, 1)),
        ("did not issue", in_session(b"", 1)),
        ("request number", in_session(session, 0)),
        ("request number", in_session(session, u64::MAX)),
    ]
}

#[tokio::test]
async fn invalid_requests_are_refused_alike_by_every_way_in() {
    let cluster = Cluster::start().await;
    let mut stub = cluster.stub(1).await;
    let rows = [put("p", "big", blob(NEARLY_FULL)), put("p", "most", Kind::Integer(i64::MAX))];
    stub.write(write(rows)).await.unwrap();
    let before = stub.scan(scan("p")).await.unwrap().into_inner();
    let session = open_session(&mut stub).await;

    for node in [1, NO_REPLICA] {
        let mut stub = cluster.stub(node).await;
        let mut pipeline = Pipeline::open(stub.clone()).await;
        for (words, request) in invalid_requests(&session) {
            let status = unary(&mut stub, request.clone()).await.expect_err(words);
            assert_eq!(status.code(), tonic::Code::InvalidArgument, "{words}: {status}");
            assert!(status.message().contains(words), "{words}: {status}");
            let Response::Failure(failure) = pipeline.call(request).await else {
                panic!("{words}")
            };
            assert_eq!(failure.code(), Code::Invalid, "{words}: {failure:?}");
            assert!(failure.message.contains(words) && failure.message.contains([';', ',']));
        }
    }
    assert!(stub.scan(scan("p")).await.unwrap().into_inner() == before);
}

#[tokio::test]
async fn an_unknown_table_is_not_found() {
    let cluster = Cluster::start().await;
    let (mut stub, table) = (cluster.stub(2).await, || "nothing".to_owned());
    let mut pipeline = Pipeline::open(stub.clone()).await;
    for request in [
        Request::Get(pb::GetRequest { table: table(), ..get("p", "s") }),
        Request::Scan(pb::ScanRequest { table: table(), ..scan("p") }),
        Request::Write(pb::WriteRequest { table: table(), ..write([put("p", "s", blob(1))]) }),
    ] {
        let status = unary(&mut stub, request.clone()).await.unwrap_err();
        assert_eq!(status.code(), tonic::Code::NotFound);
        assert_eq!(code(&pipeline.call(request).await), Some(Code::NoSuchTable));
    }
    let status = stub.routes(pb::RoutesRequest::after(table(), &[])).await.unwrap_err();
    assert_eq!(status.code(), tonic::Code::NotFound);
    let status = stub.create_table(pb::CreateTableRequest::default()).await.unwrap_err();
    assert_eq!(status.code(), tonic::Code::InvalidArgument);
}

#[tokio::test]
async fn a_message_too_large_to_receive_is_invalid_too() {
    let cluster = Cluster::start().await;
    let huge = || write([put("p", "s", blob(MESSAGE_BYTES_MAX))]);
    let status = cluster.stub(1).await.write(huge()).await.unwrap_err();
    assert_eq!(status.code(), tonic::Code::InvalidArgument, "{status}");

    let mut pipeline = Pipeline::open(cluster.stub(1).await).await;
    pipeline.send([(1, Request::Write(huge()))]);
    assert_eq!(pipeline.try_next().await.unwrap_err().code(), tonic::Code::InvalidArgument);
}

/// Every one-byte change to some valid calls, each of which must get a reply or end the stream.
#[tokio::test]
async fn garbled_calls_stop_nothing_but_their_own_stream() {
    let cluster = Cluster::start().await;
    let mut stub = cluster.stub(1).await;
    let mutations = [put("p", "s", Kind::Real(f64::NAN)), add("p", "s", "n", -1)];
    let write = numbered(write(mutations), &open_session(&mut stub).await, 1, 1);
    let mut pipeline = Pipeline::open(stub.clone()).await;
    for request in [Request::Get(get("p", "s")), Request::Scan(scan("p")), Request::Write(write)] {
        let mut valid = Vec::new();
        request.encode(&mut valid);
        for (place, flip) in
            (0..valid.len()).flat_map(|at| [1, 2, 8, 0x80, 0xff].map(|it| (at, it)))
        {
            let (mut garbled, mut batch) = (valid.clone(), BatchWriter::default());
            garbled[place] ^= flip;
            batch.begin(9, garbled.len()).extend(garbled);
            pipeline.send_batch(batch);
            if let Err(status) = pipeline.try_next().await {
                assert_eq!(status.code(), tonic::Code::InvalidArgument);
                pipeline = Pipeline::open(stub.clone()).await;
            }
        }
    }
    for node in 1..=3 {
        cluster.stub(node).await.scan(scan("p")).await.unwrap();
    }
}

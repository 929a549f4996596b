//! Global indexes, as a client sees them. The simulation has them under faults.

use std::time::Duration;

use futures::TryStreamExt;
use futures::future::join_all;
use stratum_client::{Client, Error, LookUp, Mutation, Table, Transaction, Value};
use stratum_table_api::pb::call::Request;
use stratum_table_api::pb::reply::Response;
use stratum_table_api::pb::value::Kind;
use stratum_table_api::pb::{self, Code};

use crate::cluster::{Cluster, NO_REPLICA, TABLE};
use crate::raw::{Pipeline, add, blob, code, open_session, put, write};

/// These nodes hear of a change only if they ask.
async fn tell_all(cluster: &Cluster) {
    for node in 1..=NO_REPLICA {
        let request = pb::DescribeTableRequest { table: TABLE.into() };
        cluster.stub(node).await.describe_table(request).await.unwrap();
    }
}

async fn start(columns: &[&str], is_unique: bool) -> (Cluster, Client, Table) {
    let cluster = Cluster::start().await;
    let client = cluster.client(&[NO_REPLICA]);
    let table = client.table(TABLE);
    build(&cluster, &table, columns, is_unique).await.unwrap();
    (cluster, client, table)
}

async fn build(
    cluster: &Cluster,
    table: &Table,
    columns: &[&str],
    is_unique: bool,
) -> Result<(), Error> {
    match is_unique {
        true => table.create_unique_index(columns).await?,
        false => table.create_global_index(columns).await?,
    };
    tell_all(cluster).await;
    table.await_global_index(columns).await
}

/// The partitions of the rows that are found, in order.
async fn found(table: &Table, look_up: LookUp) -> Vec<String> {
    let rows: Vec<_> = table.look_up(look_up).try_collect().await.unwrap();
    let mut names =
        Vec::from_iter(rows.iter().map(|it| String::from_utf8_lossy(&it.key.partition).into()));
    names.sort();
    names
}

async fn with(table: &Table, value: impl Into<Value>) -> Vec<String> {
    found(table, LookUp::of([("v", value)])).await
}

fn is_invalid<T>(outcome: Result<T, Error>, words: &str) -> bool {
    matches!(outcome, Err(Error::Invalid(why)) if why.contains(words))
}

#[tokio::test]
async fn every_kind_of_change_moves_a_claim_and_a_duplicate_changes_nothing() {
    let (_cluster, client, table) = start(&["v"], true).await;
    table.put(("a", ""), [("v", 1)]).await.unwrap();
    table.update(("b", ""), [("v", 2)]).await.unwrap();
    let before = table.get(("b", "")).await.unwrap();
    for duplicate in [
        vec![Mutation::put("", [("v", 1), ("w", 0)])],
        vec![Mutation::update("", [("v", 1)])],
        vec![Mutation::add("", "v", -1)],
        vec![Mutation::put("", [("v", 7)]), Mutation::put("other", [("v", 7)])],
    ] {
        let outcome = table.write("b", duplicate).await;
        assert!(matches!(outcome, Err(Error::Duplicate(why)) if why.contains("same v")));
    }
    assert_eq!(table.get(("b", "")).await.unwrap(), before);
    assert!(with(&table, 7).await.is_empty());
    let stale = Mutation::put("", [("v", 1)]).if_version(0);
    assert_eq!(table.write("b", [stale]).await, Err(Error::VersionDiffers));

    let swap = [("a", 2), ("b", 1)].into_iter().fold(Transaction::new(), |it, (name, value)| {
        it.write(&table, name, [Mutation::update("", [("v", value)])])
    });
    client.transact(swap).await.unwrap();
    assert_eq!([with(&table, 1).await, with(&table, 2).await], [["b"], ["a"]]);
    assert_eq!(table.add(("a", ""), "v", 3).await, Ok(5));
    assert_eq!(table.look_up_one([("v", 5)]).await.unwrap(), table.get(("a", "")).await.unwrap());
    table.put(("a", ""), [("w", 5)]).await.unwrap();
    table.delete(("b", "")).await.unwrap();
    for value in [1, 2, 5] {
        table.put((format!("c{value}"), ""), [("v", value)]).await.unwrap();
    }
}

/// All but the first of a turn are read where they lie, and their second reads share barriers.
#[tokio::test]
async fn look_ups_that_come_together_each_get_their_own_row() {
    let (cluster, _client, table) = start(&["v"], true).await;
    build(&cluster, &table, &["w"], false).await.unwrap();
    for number in 0..8 {
        table.put((format!("p{number}"), ""), [("v", number), ("w", number + 4)]).await.unwrap();
    }
    let asked = |tag: u64| (["v", "w", "x"][tag as usize / 12 % 3], tag as i64 % 12);
    for node in [1, NO_REPLICA] {
        let mut pipeline = Pipeline::open(cluster.stub(node).await).await;
        pipeline.send((0..72).map(|tag| {
            let (column, value) = asked(tag);
            let values = [(column.into(), pb::Value { kind: Some(Kind::Integer(value)) })].into();
            let look_up = pb::LookUpRequest { table: TABLE.into(), values, ..Default::default() };
            (tag, Request::LookUp(look_up))
        }));
        for _ in 0..72 {
            let (tag, response) = pipeline.next().await;
            let number = match asked(tag) {
                ("v", value) => value,
                ("w", value) => value - 4,
                _ => {
                    assert_eq!(code(&response), Some(Code::Invalid));
                    continue;
                }
            };
            let Response::LookUp(page) = response else { panic!("{response:?}") };
            let found = page.rows.into_iter().map(|row| row.key.unwrap().partition);
            let expected = (0..8).contains(&number).then(|| format!("p{number}"));
            assert_eq!(Vec::from_iter(found), Vec::from_iter(expected), "{:?}", asked(tag));
        }
    }
}

#[tokio::test]
async fn one_of_many_writers_gets_a_value() {
    let (_cluster, _client, table) = start(&["v"], true).await;
    let outcomes = join_all((0..20).map(|it| table.put((it.to_string(), ""), [("v", "x")]))).await;
    let winners = (0..20).filter(|&it| outcomes[it].is_ok()).map(|it| it.to_string());
    assert_eq!(with(&table, "x").await, Vec::from_iter(winners));
    assert_eq!(outcomes.iter().filter(|it| matches!(it, Err(Error::Duplicate(_)))).count(), 19);
}

#[tokio::test]
async fn values_are_equal_as_in_any_index_however_long_they_are() {
    let (_cluster, _client, table) = start(&["w", "v"], true).await;
    let long = |end: &str| Value::from("x".repeat(100_000) + end);
    let pairs: [[Value; 2]; 8] = [
        ["ab".into(), "c".into()],
        ["a".into(), "bc".into()],
        [1.into(), 0.0.into()],
        [1.0.into(), 0.0.into()],
        [1.into(), f64::NAN.into()],
        ["".into(), false.into()],
        [long("a"), 0.into()],
        [long("b"), 0.into()],
    ];
    for (number, [v, w]) in pairs.into_iter().enumerate() {
        table.put((number.to_string(), ""), [("v", v.clone()), ("w", w.clone())]).await.unwrap();
        assert_eq!(found(&table, LookUp::of([("w", w), ("v", v)])).await, [number.to_string()]);
    }
    for w in [-0.0, -f64::NAN] {
        let outcome = table.put(("z", ""), [("v", Value::from(1)), ("w", w.into())]).await;
        assert!(matches!(outcome, Err(Error::Duplicate(_))));
    }
    for name in ["y", "z"] {
        table.put((name, ""), [("v", "only one of the columns")]).await.unwrap();
    }
}

#[tokio::test]
async fn a_look_up_pages_through_a_values_rows_across_a_split_among_them() {
    let (mut cluster, _client, table) = start(&["v"], false).await;
    let hash_of = |value: i64| {
        let value = pb::Value { kind: Some(pb::value::Kind::Integer(value)) };
        stratum_table_api::value_hash(&prost::Message::encode_to_vec(&value))
    };
    let value = (0..).find(|&it| hash_of(it) >> 63 == 0).unwrap();
    let names = Vec::from_iter((100..140).map(|it| it.to_string()));
    for name in &names {
        table.put((name.clone(), ""), [("v", value)]).await.unwrap();
    }
    table.put(("other", ""), [("v", -1)]).await.unwrap();
    for limit in [0, 1, 7] {
        assert_eq!(found(&table, LookUp::of([("v", value)]).page_rows(limit)).await, names);
    }
    cluster.split(hash_of(value) + stratum_table_api::VALUE_HASHES / 2..=u64::MAX / 2).await;
    for limit in [0, 1, 7] {
        assert_eq!(found(&table, LookUp::of([("v", value)]).page_rows(limit)).await, names);
    }
}

#[tokio::test]
async fn a_build_names_what_it_cannot_index_and_goes_on_once_that_is_mended() {
    let cluster = Cluster::start().await;
    let table = cluster.client(&[1]).table(TABLE);
    for written in join_all((0..300).map(|it| table.put((it.to_string(), ""), [("v", it)]))).await {
        written.unwrap();
    }
    table.put(("twin", ""), [("v", 7)]).await.unwrap();
    assert!(is_invalid(build(&cluster, &table, &["v"], true).await, r#"("twin", "")"#));
    let refused = table.within(Duration::from_millis(100)).look_up_one([("v", 7)]).await;
    assert!(matches!(refused, Err(Error::Refused(_))));
    table.update(("twin", ""), [("v", 300)]).await.unwrap();
    while table.await_global_index(&["v"]).await.is_err() {
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    for (value, names) in join_all((0..=300).map(|it| with(&table, it))).await.iter().enumerate() {
        assert_eq!(*names, [if value == 300 { "twin".into() } else { value.to_string() }]);
    }
}

#[tokio::test]
async fn a_dropped_index_leaves_no_claim_to_its_successor() {
    let (cluster, _client, table) = start(&["v"], true).await;
    table.put(("a", ""), [("v", 1)]).await.unwrap();
    assert_eq!(table.drop_global_index(&["v"]).await, Ok(true));
    assert!(is_invalid(table.look_up_one([("v", 1)]).await, "no global index"));
    table.delete(("a", "")).await.unwrap();
    build(&cluster, &table, &["v"], true).await.unwrap();
    table.put(("b", ""), [("v", 1)]).await.unwrap();
    assert_eq!(with(&table, 1).await, ["b"]);
}

#[tokio::test]
async fn a_retry_gets_its_first_answer_though_it_would_now_move_other_entries() {
    let cluster = Cluster::start().await;
    let (table, session) =
        (cluster.client(&[1]).table(TABLE), open_session(&mut cluster.stub(1).await).await);
    let mut pipeline = Pipeline::open(cluster.stub(NO_REPLICA).await).await;
    let adding = |request, partition| {
        let id = Some(pb::WriteId { session: session.clone(), request, ..Default::default() });
        Request::Write(pb::WriteRequest { id, ..write([add(partition, "", "v", 1)]) })
    };
    let requests = [adding(1, "a"), adding(2, "b"), adding(3, "a"), adding(4, "c")];
    let mut answers = vec![pipeline.call(requests[0].clone()).await];
    build(&cluster, &table, &["v"], true).await.unwrap();
    for request in &requests[1..] {
        answers.push(pipeline.call(request.clone()).await);
    }
    assert_eq!(Vec::from_iter(answers.iter().map(code)), [None, Some(Code::Invalid), None, None]);
    table.delete(("c", "")).await.unwrap();
    for (request, first) in requests.into_iter().zip(answers) {
        assert_eq!(pipeline.call(request).await, first);
    }
    assert_eq!([with(&table, 1).await, with(&table, 2).await], [vec![], vec!["a"]]);
}

#[tokio::test]
async fn a_node_that_has_not_heard_of_an_index_cannot_write_around_it() {
    let cluster = Cluster::start().await;
    let mut pipeline = Pipeline::open(cluster.stub(NO_REPLICA).await).await;
    assert_eq!(code(&pipeline.call(Request::Write(write([add("a", "", "w", 1)]))).await), None);
    let columns = vec!["v".into()];
    let request = pb::CreateGlobalIndexRequest {
        table: TABLE.into(),
        columns,
        unique: true,
        if_revision: None,
    };
    cluster.stub(1).await.create_global_index(request).await.unwrap();
    let writing = Request::Write(write([put("a", "", blob(1))]));
    assert_eq!(code(&pipeline.call(writing.clone()).await), Some(Code::Refused));
    tell_all(&cluster).await;
    assert!(matches!(pipeline.call(writing).await, Response::Write(it) if it.applied));
}

#[tokio::test]
async fn what_an_index_cannot_keep_is_refused_with_advice() {
    let (_cluster, _client, table) = start(&["v"], false).await;
    let puts = |count: i64| (0..count).map(|it| Mutation::put(it.to_string(), [("v", it)]));
    assert!(is_invalid(table.write("a", puts(100)).await, "split it"));
    table.write("a", puts(99)).await.unwrap();
    table.write("a", puts(150)).await.unwrap();
    let lasting = Mutation::update("0", [("w", 1)]).ttl(Duration::from_secs(60));
    assert!(is_invalid(table.write("a", [lasting.clone()]).await, "time to live"));
    table.write("b", [lasting]).await.unwrap();

    assert!(is_invalid(table.create_unique_index(&["v"]).await, "not unique"));
    assert!(is_invalid(table.create_global_index(&["v", "v"]).await, "named twice"));
    assert!(is_invalid(table.create_global_index(&[""; 0]).await, "1 to 8 columns"));
    assert!(is_invalid(table.look_up_one([("v", 1), ("w", 1)]).await, "no global index"));
    for page in ["x", "not a page's token"] {
        let outcome = table.page_of_look_up(LookUp::of([("v", 1)]), page.into()).await;
        assert!(is_invalid(outcome, "the page is not"));
    }
    let rows: Vec<_> = table.scan_all().try_collect().await.unwrap();
    assert_eq!(rows.len(), 151, "no entry shows as a row");
}

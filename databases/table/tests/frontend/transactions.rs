//! Transactions, as a client sees them. The simulation has them under faults.

use std::time::Duration;

use futures::future::join_all;
use stratum_client::{Condition, Error, Mutation, Table, Transaction, Value, Watch};
use stratum_table_api::limits::{MUTATIONS_MAX, ROW_BYTES_MAX};
use stratum_table_api::pb::call::Request;
use stratum_table_api::pb::condition::Test;
use stratum_table_api::pb::reply::Response;
use stratum_table_api::pb::{self, Code};
use stratum_types::NodeId;

use crate::cluster::{Cluster, NO_REPLICA, TABLE, partition_on};
use crate::raw::{Pipeline, add, blob, code, get, key, open_session, put, write};

fn part(mutations: impl IntoIterator<Item = pb::Mutation>) -> pb::Part {
    pb::Part { table: TABLE.into(), mutations: Vec::from_iter(mutations), gets: Vec::new() }
}

fn of(parts: impl IntoIterator<Item = pb::Part>) -> pb::TransactRequest {
    pb::TransactRequest { parts: Vec::from_iter(parts), ..Default::default() }
}

/// Adds one on each shard. The first decides.
fn counting() -> pb::TransactRequest {
    of([0, 1].map(|shard| part([add(&partition_on(shard), "s", "v", 1)])))
}

async fn counts(table: &Table) -> Vec<i64> {
    let rows = join_all([0, 1].map(|shard| table.get((partition_on(shard), "s")))).await;
    let count = |row: Option<stratum_client::Row>| match row.map(|it| it.columns["v"].clone()) {
        Some(Value::Integer(count)) => count,
        _ => 0,
    };
    rows.into_iter().map(|row| count(row.unwrap())).collect()
}

#[tokio::test]
async fn a_bad_transaction_gets_advice_changes_nothing_and_holds_nothing() {
    let cluster = Cluster::start().await;
    let mut pipeline = Pipeline::open(cluster.stub(NO_REPLICA).await).await;
    let large =
        |partition: &str, sort: usize| put(partition, &sort.to_string(), blob(ROW_BYTES_MAX - 100));
    for (partition, sort) in [("x", 0), ("x", 1), ("y", 0), ("y", 1), ("y", 2), ("y", 3)] {
        assert_eq!(
            code(&pipeline.call(Request::Write(write([large(partition, sort)]))).await),
            None
        );
    }
    let getting = |partition, count: usize| {
        let gets = (0..count).filter_map(|sort| key(partition, &sort.to_string())).collect();
        pb::Part { gets, ..part([]) }
    };
    let after_good = |bad: Vec<pb::Part>| of(counting().parts.into_iter().chain(bad));
    let small = |partition: &str| put(partition, "s", blob(1));
    for (words, request) in [
        ("has 0 parts", of([])),
        ("has 101 parts", of((0..101).map(|it| part([small(&it.to_string())])))),
        ("a part is empty", after_good(vec![part([])])),
        ("for one partition", after_good(vec![part([small(&partition_on(0))])])),
        ("for one partition", after_good(vec![part([small("a")]), getting("a", 1)])),
        ("the same row", after_good(vec![part([small("a"), small("a")])])),
        ("the same row", after_good(vec![part([add("a", "s", "v", 1), small("a")])])),
        ("the same row", after_good(vec![part(["v", "w", "v"].map(|it| add("a", "s", it, 1)))])),
        ("different partitions", after_good(vec![part([small("a"), small("b")])])),
        ("partition key is empty", after_good(vec![part([small("")])])),
        ("table's name", after_good(vec![pb::Part { table: String::new(), ..getting("a", 1) }])),
        ("no table", after_good(vec![pb::Part { table: "none".into(), ..getting("a", 1) }])),
        ("mutations and gets", after_good(vec![getting("a", MUTATIONS_MAX)])),
        ("in part 2", after_good(vec![part([add("x", "0", "v", 1)])])),
        ("in part 2", after_good(vec![getting("y", 4)])),
        ("ask for less", after_good(vec![getting("x", 2), getting("y", 2)])),
    ] {
        let Response::Failure(failure) = pipeline.call(Request::Transact(request)).await else {
            panic!("{words}")
        };
        let is_final = matches!(failure.code(), Code::Invalid | Code::NoSuchTable);
        assert!(is_final && failure.message.contains(words), "{words}: {failure:?}");
    }
    let good = after_good(vec![part(["v", "w"].map(|it| add("a", "s", it, 1)))]);
    assert_eq!(code(&pipeline.call(Request::Transact(good)).await), None);
    assert_eq!(counts(&cluster.client(&[1]).table(TABLE)).await, [1, 1]);
}

#[tokio::test]
async fn a_retry_gets_the_first_answer_at_any_node_and_another_use_of_its_id_is_refused() {
    let cluster = Cluster::start().await;
    let session = open_session(&mut cluster.stub(1).await).await;
    let id = Some(pb::WriteId { session, request: 1, ..Default::default() });
    let once = pb::TransactRequest { id: id.clone(), ..counting() };
    let first = cluster.stub(1).await.transact(once.clone()).await.unwrap().into_inner();
    for node in [2, NO_REPLICA] {
        let again = cluster.stub(node).await.transact(once.clone()).await.unwrap().into_inner();
        assert!(first.applied && again == first, "{again:?}");
    }
    let mut other = once.clone();
    other.parts[1].mutations.push(put(&partition_on(1), "t", blob(1)));
    let plain = pb::WriteRequest { id, ..write(once.parts[0].mutations.clone()) };
    let mut pipeline = Pipeline::open(cluster.stub(1).await).await;
    for request in [Request::Transact(other), Request::Write(plain)] {
        assert_eq!(code(&pipeline.call(request).await), Some(Code::Invalid));
    }
    assert_eq!(counts(&cluster.client(&[1]).table(TABLE)).await, [1, 1]);
}

#[tokio::test]
async fn a_retry_with_its_parts_in_another_order_gets_the_first_answer_in_its_own_order() {
    let cluster = Cluster::start().await;
    let session = open_session(&mut cluster.stub(1).await).await;
    let id =
        |request| pb::WriteId { session: session.clone(), request, settled_below: 1, claim: true };
    let send = async |node, request, parts: Vec<pb::Part>| {
        let transaction =
            pb::TransactRequest { id: Some(id(request)), may_reorder: true, ..of(parts) };
        cluster.stub(node).await.transact(transaction).await.unwrap().into_inner()
    };
    let mut parts = counting().parts;
    parts.push(part([add("third", "s", "v", 7)]));
    let mut first = send(1, 1, parts.clone()).await;
    for node in [2, NO_REPLICA] {
        parts.rotate_left(1);
        first.results.rotate_left(1);
        assert_eq!(send(node, 1, parts.clone()).await, first);
    }
    assert_eq!(counts(&cluster.client(&[1]).table(TABLE)).await, [1, 1]);

    parts[0].mutations[0].if_version = Some(u64::MAX);
    assert_eq!(send(1, 2, parts.clone()).await.failed_part, 0);
    parts.reverse();
    assert_eq!(send(2, 2, parts).await.failed_part, 2);
}

#[tokio::test]
async fn a_later_parts_failure_is_not_told_if_a_row_that_must_be_absent_is_there() {
    let cluster = Cluster::start().await;
    let mut stub = cluster.stub(NO_REPLICA).await;
    let (claim, host) = (partition_on(0), partition_on(1));
    let absent = pb::Mutation { key: key(&claim, "s"), if_version: Some(0), ..Default::default() };
    let failing = pb::Mutation { if_version: Some(7), ..add(&host, "s", "v", 1) };
    let both = of([part([add(&claim, "t", "v", 1), absent]), part([failing])]);
    let blamed = |it: pb::TransactResponse| (it.failed_part, it.unmet.unwrap().mutation);
    assert_eq!(blamed(stub.transact(both.clone()).await.unwrap().into_inner()), (1, 0));
    stub.write(write([add(&claim, "s", "v", 1)])).await.unwrap();
    assert_eq!(blamed(stub.transact(both).await.unwrap().into_inner()), (0, 1));
    assert_eq!(counts(&cluster.client(&[1]).table(TABLE)).await, [1, 0]);
}

#[tokio::test]
async fn a_transaction_of_one_part_and_that_plain_write_are_one_request() {
    let cluster = Cluster::start().await;
    let session = open_session(&mut cluster.stub(1).await).await;
    let mut stub = cluster.stub(1).await;
    let condition = pb::Condition { column: "w".into(), test: Test::Absent.into(), value: None };
    let adding = pb::Mutation { conditions: vec![condition], ..add(&partition_on(0), "s", "v", 1) };
    for request in [1, 2] {
        let id = Some(pb::WriteId { session: session.clone(), request, ..Default::default() });
        let plain = pb::WriteRequest { id: id.clone(), ..write([adding.clone()]) };
        let transaction = pb::TransactRequest { id, ..of([part([adding.clone()])]) };
        if request == 2 {
            stub.conditional_write(plain.clone()).await.unwrap();
        }
        let version = stub.transact(transaction).await.unwrap().into_inner().results[0].version;
        assert_eq!(stub.conditional_write(plain).await.unwrap().into_inner().version, version);
    }
    assert_eq!(counts(&cluster.client(&[1]).table(TABLE)).await, [2, 0]);
}

#[tokio::test]
async fn a_stuck_decider_holds_only_its_partitions_and_they_follow_it_once_it_goes_on() {
    let cluster = Cluster::start().await;
    cluster.logs[0].delay_appends(NodeId(1));
    let mut pipeline = Pipeline::open(cluster.stub(1).await).await;
    let unknown = pipeline.call(Request::Transact(counting())).await;
    assert_eq!(code(&unknown), Some(Code::OutcomeUnknown));

    // A get goes on while the decider's shard can say that it has decided nothing.
    let held = partition_on(1);
    assert_eq!(code(&pipeline.call(Request::Get(get(&held, "t"))).await), None);
    cluster.logs[0].hold_barriers(true);
    pipeline.send([
        (1, Request::Get(get(&held, "t"))),
        (2, Request::Write(write([put(&held, "t", blob(1))]))),
    ]);
    assert_eq!(
        [code(&pipeline.next().await.1), code(&pipeline.next().await.1)],
        [Some(Code::Refused); 2]
    );
    let mut others = (0..).map(|number| format!("q{number}"));
    let free =
        others.find(|it| stratum_table_api::partition_hash(it.as_bytes()) >> 63 == 1).unwrap();
    assert_eq!(code(&pipeline.call(Request::Write(write([put(&free, "t", blob(1))]))).await), None);

    cluster.logs[0].hold_barriers(false);
    cluster.logs[0].land_appends(NodeId(1));
    let table = cluster.client(&[2]).table(TABLE);
    // The first waits for the decision.
    assert_eq!(table.get((held, "t")).await.unwrap(), None);
    assert_eq!(counts(&table).await, [1, 1]);
}

#[tokio::test]
async fn a_partition_that_is_in_every_transaction_is_asked_to_go_first() {
    let cluster = Cluster::start().await;
    let mut stub = cluster.stub(1).await;
    let with_busy = |number: u32| {
        let parts = [format!("a{number}"), "busy".into()].map(|it| part([add(&it, "s", "v", 1)]));
        pb::TransactRequest { may_reorder: true, ..of(parts) }
    };
    let mut applied = 0;
    for number in 0..20 {
        let response = stub.transact(with_busy(number)).await.unwrap().into_inner();
        assert_eq!(response.reorder, (!response.applied).then_some(1));
        applied += i64::from(response.applied);
    }
    let table = cluster.client(&[1]).table(TABLE);
    assert!(applied < 10 && table.add(("busy", "s"), "v", 0).await.unwrap() == applied);
}

#[tokio::test]
async fn the_client_numbers_results_and_failures_as_its_caller_did() {
    let cluster = Cluster::start().await;
    let client = cluster.client(&[NO_REPLICA]);
    client.create_table("other", None).await.unwrap();
    let (table, other) = (client.table(TABLE), client.table("other"));
    table.put(("a", "s"), [("v", 5)]).await.unwrap();
    let debit = || Mutation::add("s", "v", -3).only_if(Condition::at_least("v", 3));
    let transfer = Transaction::new()
        .get(&table, ("a", "s"))
        .write(&other, "a", [Mutation::add("s", "v", 3)])
        .get(&other, ("a", "s"))
        .write(&table, "a", [debit()]);

    let committed = client.transact(transfer.clone()).await.unwrap();
    let values = |rows: Vec<stratum_client::Row>| {
        Vec::from_iter(rows.iter().map(|it| it.columns["v"].clone()))
    };
    assert_eq!(values(committed.added), [3.into(), 2.into()]);
    assert_eq!(values(committed.found.into_iter().flatten().collect()), [5.into()]);
    let Err(Error::ConditionFailed(unmet)) = client.transact(transfer).await else { panic!() };
    assert_eq!((unmet.mutation, values(Vec::from_iter(unmet.row))), (1, vec![2.into()]));
    assert_eq!(other.add(("a", "s"), "v", 0).await.unwrap(), 3);
}

#[tokio::test]
async fn bodies_that_read_and_then_write_lose_no_update() {
    let cluster = Cluster::start().await;
    let client = cluster.client(&[1, 2, 3]);
    let table = client.table(TABLE);
    let count = |shards: [u64; 2]| {
        let table = &table;
        client.transaction(async move |t| {
            for partition in shards.map(partition_on) {
                let old =
                    t.get(table, (partition.clone(), "s")).await?.map(|it| it.columns["v"].clone());
                let new = if let Some(Value::Integer(old)) = old { old + 1 } else { 1 };
                t.write(table, partition, [Mutation::put("s", [("v", new)])]);
            }
            Ok::<_, Error>(())
        })
    };
    join_all((0..12).map(|it| count([it % 2, 1 - it % 2])))
        .await
        .into_iter()
        .for_each(Result::unwrap);
    assert_eq!(counts(&table).await, [12, 12]);
}

#[tokio::test]
async fn a_feed_gives_the_parts_of_a_transaction_one_id() {
    let cluster = Cluster::start().await;
    let table = cluster.client(&[NO_REPLICA]).table(TABLE);
    table.configure_feed(Duration::from_hours(1)).await.unwrap();
    let mut watcher = table.watch(Watch::table());
    while !watcher.next().await.unwrap().is_synced {}
    for _ in 0..2 {
        cluster.stub(1).await.transact(counting()).await.unwrap();
    }
    table.add((partition_on(1), "s"), "v", 1).await.unwrap();

    let mut ids = [Vec::new(), Vec::new()];
    while ids[0].len() + ids[1].len() < 5 {
        for change in watcher.next().await.unwrap().changes {
            ids[usize::from(change.row.key.partition == partition_on(1))].push(change.transaction);
        }
    }
    let [Some(first), Some(second)] = ids[0][..] else { panic!("{ids:?}") };
    assert!(first != second && ids[1] == [Some(first), Some(second), None], "{ids:?}");
}

#[tokio::test]
async fn a_flood_at_one_partition_is_refused_at_once_and_holds_up_no_other() {
    let cluster = Cluster::start().await;
    cluster.logs[0].delay_appends(NodeId(1));
    let mut pipeline = Pipeline::open(cluster.stub(1).await).await;
    pipeline.send((0..100).map(|tag| (tag, Request::Transact(counting()))));
    assert_eq!(code(&pipeline.next().await.1), Some(Code::Overloaded));

    let mut others = (0..).map(|number| format!("q{number}"));
    let is_free = |it: &String| stratum_table_api::partition_hash(it.as_bytes()) >> 63 == 1;
    let free = of([(); 2].map(|()| part([add(&others.find(is_free).unwrap(), "s", "v", 1)])));
    assert!(cluster.stub(1).await.transact(free).await.unwrap().into_inner().applied);
}

//! Calls that concern every shard, through a node with no replica as well as one with both.

use std::collections::BTreeMap;

use futures::TryStreamExt;
use stratum_client::{ChangeKind, Error, Query, Scan, Watch};
use stratum_table_api::pb::call::Request;
use stratum_table_api::pb::{self, Code};

use crate::cluster::{Cluster, NO_REPLICA, TABLE, partition_on};
use crate::raw::{Pipeline, blob, code, get, key, put, write};

#[tokio::test]
async fn any_node_scans_queries_and_watches() {
    let cluster = Cluster::start().await;
    let writer = cluster.client(&[1]).table(TABLE);
    for number in 0..30 {
        writer
            .put((format!("p{}", number % 10), format!("{number:02}")), [("n", number)])
            .await
            .unwrap();
    }
    for node in [NO_REPLICA, 2] {
        let table = cluster.client(&[node]).table(TABLE);
        table.create_index("n").await.unwrap();
        table.configure_feed(std::time::Duration::from_hours(1)).await.unwrap();
        table.await_index("n").await.unwrap();
        let mut watcher = table.watch(Watch::table().with_rows());
        let mut copy = BTreeMap::new();
        loop {
            let changes = watcher.next().await.unwrap();
            copy.extend(changes.changes.into_iter().map(|it| (it.row.key.clone(), it.row)));
            if changes.is_synced {
                break;
            }
        }
        let rows: Vec<_> = table.scan_all().try_collect().await.unwrap();
        assert_eq!(
            (rows.len(), copy),
            (30, rows.into_iter().map(|it| (it.key.clone(), it)).collect())
        );

        let query = Query::by("n").from(8).before(12).page_rows(3);
        let found: Vec<_> =
            table.query(query).map_ok(|row| row.key.sort).try_collect().await.unwrap();
        assert_eq!(found, ["08", "09", "10", "11"]);
        let backward = table.scan(Scan::of("p3").backward().page_rows(2));
        let found: Vec<_> = backward.map_ok(|row| row.key.sort).try_collect().await.unwrap();
        assert_eq!(found, ["23", "13", "03"]);

        let version = writer.update(("p0", "00"), [("by", node as i64)]).await.unwrap();
        let change = loop {
            if let Some(change) = watcher.next().await.unwrap().changes.pop() {
                break change;
            }
        };
        assert_eq!(
            (change.kind, change.row.version, change.row.columns.len()),
            (ChangeKind::Written, version, 2)
        );
    }
}

#[tokio::test]
async fn a_batch_get_answers_in_order_and_stops_short_of_a_huge_message() {
    let cluster = Cluster::start().await;
    let table = cluster.client(&[1]).table(TABLE);
    let (here, there) = (partition_on(0), partition_on(1));
    table.put((&here, "small"), [("v", 1)]).await.unwrap();
    table.put((&there, "large"), [("v", vec![7u8; 1_000_000])]).await.unwrap();
    for node in [NO_REPLICA, 2] {
        let three = [key(&there, "large"), key(&here, "missing"), key(&here, "small")];
        let keys = Vec::from_iter(three.into_iter().flatten().cycle().take(30));
        let request = pb::BatchGetRequest { table: TABLE.into(), keys: keys.clone() };
        let results = loop {
            match cluster.stub(node).await.batch_get(request.clone()).await {
                Err(busy)
                    if matches!(
                        busy.code(),
                        tonic::Code::Unavailable | tonic::Code::ResourceExhausted
                    ) => {}
                answer => break answer.unwrap().into_inner().results,
            }
        };
        let expected =
            keys[..9].iter().map(|key| Some(key.clone()).filter(|it| it.sort != "missing"));
        assert!(results.into_iter().map(|it| it.row?.key).eq(expected));
    }
}

#[tokio::test]
async fn a_node_that_has_not_heard_of_a_drop_neither_reads_nor_writes() {
    let cluster = Cluster::start().await;
    let client = cluster.client(&[1]);
    let table = client.table(TABLE);
    table.configure_feed(std::time::Duration::from_hours(1)).await.unwrap();
    let cursor = table.watch(Watch::table()).next().await.unwrap().cursor;
    // A refusal makes a node refresh its map, so each call below needs a stale node of its own.
    cluster.client(&[NO_REPLICA]).table(TABLE).describe().await.unwrap();
    let put = || Request::Write(write([put("p", "s", blob(1))]));
    let mut stale = Vec::new();
    for (node, request) in [(2, Request::Get(get("p", "s"))), (3, put())] {
        let mut pipeline = Pipeline::open(cluster.stub(node).await).await;
        while code(&pipeline.call(put()).await).is_some() {}
        stale.push((pipeline, request));
    }

    assert_eq!(client.drop_table(TABLE).await, Ok(true));
    assert_eq!(client.list_tables().await, Ok(Vec::new()));
    for (mut pipeline, request) in stale {
        assert_eq!(code(&pipeline.call(request).await), Some(Code::Refused));
    }

    assert!(client.create_table(TABLE, None).await.unwrap());
    let stale = cluster.client(&[NO_REPLICA]).table(TABLE);
    assert_eq!(stale.scan_all().try_collect::<Vec<_>>().await, Ok(Vec::new()));
    let resumed = stale.watch(Watch::table().after(cursor)).next().await;
    assert!(matches!(resumed, Err(Error::CursorTooOld(_))), "{resumed:?}");
}

#[tokio::test]
async fn a_client_cannot_send_a_made_up_cursor() {
    let cluster = Cluster::start().await;
    let table = cluster.client(&[1]).table(TABLE);
    table.configure_feed(std::time::Duration::from_hours(1)).await.unwrap();
    let whole = table.watch(Watch::table()).next().await.unwrap().cursor;
    for cursor in [whole.slice(..whole.len() - 1), "cursor".into(), whole] {
        let resumed = table.watch(Watch::partition("p").after(cursor)).next().await;
        assert!(matches!(resumed, Err(Error::Invalid(_))), "{resumed:?}");
    }
}

//! A split that the map never hears of, so that every route is stale.

use stratum_table_api::partition_hash;
use stratum_table_api::pb::value::Kind;

use crate::cluster::{Cluster, NO_REPLICA};
use crate::raw::{add, get, numbered, open_session, scan, write};

#[tokio::test]
async fn a_stale_route_costs_a_hop_and_versions_and_first_answers_survive() {
    let mut cluster = Cluster::start().await;
    let mut names = (0..).map(|number| format!("p{number}"));
    let moved = names.find(|name| partition_hash(name.as_bytes()) >> 62 == 1).unwrap();
    let mut stub = cluster.stub(1).await;
    let session = open_session(&mut stub).await;
    let count = |request| numbered(write([add(&moved, "s", "v", 1)]), &session, request, 1);
    let first = stub.write(count(1)).await.unwrap().into_inner();

    cluster.split(1 << 62..=(1 << 63) - 1).await;

    let mut version = first.version;
    for node in 1..=NO_REPLICA {
        let mut stub = cluster.stub(node).await;
        assert_eq!(stub.write(count(1)).await.unwrap().into_inner(), first);
        let next = stub.write(count(1 + node as u64)).await.unwrap().into_inner();
        assert_eq!(next.rows[0].columns["v"].kind, Some(Kind::Integer(1 + node as i64)));
        assert!(std::mem::replace(&mut version, next.version) < next.version);

        let got = stub.get(get(&moved, "s")).await.unwrap().into_inner();
        assert_eq!(got.row.as_ref(), next.rows.first());
        assert_eq!(stub.scan(scan(&moved)).await.unwrap().into_inner().rows, next.rows);
    }
}

//! Clients that ask for pages and never read them.

use std::time::Duration;

use bytes::Bytes;
use stratum_client::Client;
use stratum_lab::scratch_cluster::{comes_true, eventually};
use stratum_table_api::{pb, stub};
use tonic::Code;

use crate::{printed, start};

/// Each is left with 900 KB at least, so together they are well over the budget.
const WATCHES_MAX: usize = 800;

#[test]
fn unread_watches_hold_up_only_their_own_connections_large_pages() {
    let (cluster, runtime) =
        (start(1, &["--shards", "1"]), tokio::runtime::Runtime::new().unwrap());
    let _entered = runtime.enter();
    for line in ["create large", "feed large", "create small", "put small p s a=b"] {
        let words = ["table", "--timeout", "60"].into_iter().chain(line.split(' '));
        printed(&cluster, &Vec::from_iter(words));
    }
    let address = &cluster.file.nodes[0].table;
    let large = Client::new([address]).unwrap().table("large");
    let put = |sort: &str| {
        let columns = [("blob", Bytes::from(vec![7; 900_000]))];
        eventually(|| Ok(runtime.block_on(large.put(("p", sort), columns.clone()))?)).unwrap();
    };
    ["a", "b", "c", "d"].into_iter().for_each(put);
    let all_of = |table: &str| pb::ScanTableRequest { table: table.into(), ..Default::default() };
    let scan = |table| runtime.block_on(stub(address, cluster.dialer()).scan_table(all_of(table)));
    let is_refused = |status: tonic::Status| {
        status.code() == Code::ResourceExhausted && status.message().contains("holds too much")
    };

    let (mut greedy, mut unread) = (stub(address, cluster.dialer()), Vec::new());
    let watch = pb::WatchRequest { table: "large".into(), with_rows: true, ..Default::default() };
    for _ in 0..WATCHES_MAX {
        unread.push(eventually(|| Ok(runtime.block_on(greedy.watch(watch.clone()))?)).unwrap());
    }
    // If this were served, its page would wait for ever behind the unread ones.
    let own = greedy.scan_table(all_of("large"));
    let own = runtime.block_on(tokio::time::timeout(Duration::from_secs(30), own));
    assert!(
        own.is_ok_and(|it| it.is_err_and(is_refused)),
        "nothing bounds what unread watches hold"
    );
    for table in ["small", "large"] {
        eventually(|| Ok(scan(table)?)).unwrap();
    }
    put("e");
    drop(unread);
    assert!(comes_true(|| runtime.block_on(greedy.scan_table(all_of("large"))).is_ok()));
}

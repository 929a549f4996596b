//! Clients that ask for pages and never read them.

use bytes::Bytes;
use stratum::scratch_cluster::{comes_true, eventually};
use stratum_client::Client;
use stratum_table_api::{pb, stub};
use tonic::Code;

use crate::{printed, start};

/// Each is left with 900 KB at least, so together they are well over the budget.
const WATCHES_MAX: usize = 800;

#[test]
fn unread_watches_hold_up_only_large_pages_and_only_until_they_end() {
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
    let scan = |table: &str| {
        let scan = pb::ScanTableRequest { table: table.into(), ..Default::default() };
        runtime.block_on(stub(address, cluster.dialer()).scan_table(scan)).map(drop)
    };
    let is_refused = |status: tonic::Status| {
        status.code() == Code::ResourceExhausted && status.message().contains("holds too much")
    };

    let (mut greedy, mut unread) = (stub(address, cluster.dialer()), Vec::new());
    let watch = pb::WatchRequest { table: "large".into(), with_rows: true, ..Default::default() };
    let is_spent = (0..WATCHES_MAX).any(|_| {
        unread.push(eventually(|| Ok(runtime.block_on(greedy.watch(watch.clone()))?)).unwrap());
        scan("large").is_err_and(is_refused)
    });
    assert!(is_spent, "nothing bounds what unread watches hold");
    eventually(|| Ok(scan("small")?)).unwrap();
    put("e");
    drop((greedy, unread));
    assert!(comes_true(|| scan("large").is_ok()));
}

//! A disk whose reads hang, on a node that has no peer to give way to.

use std::error::Error;
use std::process::Command;
use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use stratum_client::Client;
use stratum_lab::scratch_cluster::{comes_true, eventually};
use stratum_table_api::{pb, stub};
use stratum_types::NodeId;
use tokio::time::error::Elapsed;
use tokio::time::timeout;
use tonic::Status;

use crate::{printed, printed_by, start};

const ROWS: usize = 300;
/// More than a block, so that no row brings another into memory. And together they outgrow the cache,
/// since a node may read them all by itself just after it starts.
const ROW_BYTES: usize = 64 << 10;
const WAIT_MAX: Duration = Duration::from_secs(60);

/// Whether the node gave the call up. It must say something, and keep the connection.
fn is_late<T>(outcome: Result<Result<T, Status>, Elapsed>) -> bool {
    outcome.expect("the call waits for ever").is_err_and(|status| {
        assert!(status.source().is_none(), "the connection hangs: {status}");
        status.message().contains("did not answer in time")
    })
}

#[test]
fn a_get_or_a_scan_whose_read_hangs_is_failed_though_the_disk_has_been_quick() {
    let (flushes, memory) = ("flush_every=\"200ms\"", "store_memory_mib=16");
    let mut cluster = start(1, &["--shards", "1", "--tune", flushes, "--tune", memory]);
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let _entered = runtime.enter();
    let [library, flag] = ["hung_reads.so", "hang"].map(|name| cluster.folder().join(name));
    let mut cc = Command::new("cc");
    cc.args(["-shared", "-fPIC", "-o"]).arg(&library).arg("tests/processes/hung_reads.c");
    printed_by(cc);

    printed(&cluster, &["table", "--timeout", "60", "create", "t"]);
    let address = cluster.file.nodes[0].table.clone();
    let (table, partition) = (Client::new([&address]).unwrap().table("t"), |row| format!("p{row}"));
    let put = |row| table.put((partition(row), "s"), [("blob", Bytes::from(vec![7; ROW_BYTES]))]);
    let puts = || (0..ROWS).map(|row| put(row).into_future());
    eventually(|| Ok(runtime.block_on(try_join_all(puts()))?)).unwrap();
    let shard = || anyhow::Ok(cluster.status()?.shards.remove(0).status);
    let committed = eventually(shard).unwrap().committed;
    assert!(comes_true(|| shard().is_ok_and(|it| it.trimmed >= committed)), "nothing is flushed");
    let hanging = [("LD_PRELOAD", library.as_os_str()), ("HANG_FILE", flag.as_os_str())];
    cluster.restart_with(NodeId(1), &hanging).unwrap();
    cluster.await_healthy().unwrap();

    let mut node = stub(&address, cluster.dialer());
    let scan = |row| pb::ScanRequest {
        table: "t".into(),
        partition: partition(row).into(),
        ..Default::default()
    };
    let get = |row| pb::GetRequest {
        table: "t".into(),
        key: Some(pb::Key { partition: partition(row).into(), sort: "s".into() }),
    };
    for row in 0..ROWS / 2 {
        eventually(|| Ok(runtime.block_on(node.scan(scan(row)))?)).unwrap();
    }
    std::fs::write(&flag, "").unwrap();
    // A scan reads the block after its last row too, so some of these are in memory.
    let mut cold = ROWS / 2..ROWS;
    let is_any_late =
        cold.any(|row| is_late(runtime.block_on(timeout(WAIT_MAX, node.scan(scan(row))))));
    assert!(is_any_late, "no scan came to the disk");
    let is_any_late =
        cold.any(|row| is_late(runtime.block_on(timeout(WAIT_MAX, node.get(get(row))))));
    assert!(is_any_late, "no get came to the disk");

    std::fs::remove_file(&flag).unwrap();
    for row in ROWS / 2..ROWS {
        eventually(|| Ok(runtime.block_on(node.scan(scan(row)))?)).unwrap();
    }
}

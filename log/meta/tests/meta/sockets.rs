//! Real sockets and real files, on several threads.

use std::path::Path;
use std::sync::Arc;

use stratum_log::{MetaStore, Version};
use stratum_meta::{Meta, Settings};
use stratum_net::Peers;
use stratum_types::NodeId;
use tokio::runtime::{Builder, Runtime};

use crate::cluster::{identity, ids};

/// Dropping the runtime kills the node.
fn start(node: u32, data: &Path, addresses: &[String]) -> (Runtime, Arc<Meta>) {
    let runtime = Builder::new_multi_thread().worker_threads(2).enable_all().build().unwrap();
    let meta = runtime.block_on(async {
        let host = stratum_host::real::host(&data.join(node.to_string()), None).unwrap();
        let address = &addresses[node as usize - 1];
        let identity = identity(&host, node, address.clone());
        let peers = Peers::start(host, identity, address).await.unwrap();
        (1..).zip(addresses).for_each(|(id, at)| peers.set_address(NodeId(id), at.clone()));
        Meta::start(peers, Settings { seeds: ids(1..=3), ..Settings::default() }).await.unwrap()
    });
    (runtime, meta)
}

#[test]
fn a_write_outlives_the_leader() {
    let data = tempfile::tempdir().unwrap();
    let addresses = [(); 4].map(|()| stratum_host::real::unused_address());
    let mut members = Vec::from_iter((1..=3).map(|node| start(node, data.path(), &addresses)));
    let (runtime, client) = start(4, data.path(), &addresses);

    runtime.block_on(client.found(ids(1..=3), vec![])).unwrap();
    // A loaded machine may keep a call waiting past its limit.
    let swapped =
        (0..30).find_map(|_| runtime.block_on(client.swap("k", Version(0), "v".into())).ok());
    assert!(swapped.is_some());
    drop(members.remove(client.leader().unwrap().0 as usize - 1));
    let read = (0..30).find_map(|_| runtime.block_on(client.read("k")).ok());
    assert_eq!(read.unwrap().value, "v");
}

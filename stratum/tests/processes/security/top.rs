//! `stratum top` counts the calls to every database, and names a key only to those who may read it.

use anyhow::ensure;
use stratum_lab::scratch_cluster::{ScratchCluster, eventually};
use zookeeper_client::{Acl, Acls, AuthId, CreateMode, Permission};

use super::rights::{allowed, denied, enrol};
use super::{N1, attempt, block_on};
use crate::{printed, start};

/// What `viewer` is shown, once that has a line for the key of each call of the client `app`.
fn top_after(cluster: &ScratchCluster, calls: &[&str], viewer: &str) -> String {
    let looking = || {
        calls.iter().for_each(|words| drop(attempt(cluster, "app", words)));
        let page = attempt(cluster, viewer, "top -n 100").map_err(anyhow::Error::msg)?;
        ensure!(page.matches("app (100%)").count() == calls.len(), "{page}");
        Ok(page)
    };
    eventually(looking).unwrap()
}

#[test]
fn top_names_a_key_only_to_those_who_may_read_it() {
    let cluster = &start(1, &["--tls"]);
    allowed(cluster, "root", "table create t");
    enrol(cluster, "app", &["write table", "write kv", "write namespace"]);
    enrol(cluster, "watcher", &["read cluster"]);
    enrol(cluster, "eu", &["read cluster", "read table t --prefix eu-", "read kv --prefix eu-"]);
    let keys = ["eu-rows", "us-rows", "eu-sort", "us-sort", "eu-key", "us-key", "/flag"];
    let calls = [
        "table get t eu-rows eu-sort",
        "table put t us-rows\x1b[2J us-sort n:=1",
        "etcdctl get eu-key --consistency=s",
        "etcdctl put us-key value",
        "ns get /flag",
    ];
    let all: [(_, &[_]); 3] =
        [("root", &keys), ("eu", &["eu-rows", "eu-sort", "eu-key"]), ("watcher", &[])];
    for (viewer, visible) in all {
        let page = top_after(cluster, &calls, viewer);
        assert!(keys.iter().filter(|&key| page.contains(key)).eq(visible), "{viewer}: {page}");
        assert!(!page.contains('\x1b'), "{page:?}");
    }
    denied(cluster, "app", "top");
    let metrics = eventually(|| cluster.admin().get_text("/metrics")).unwrap();
    assert!(!keys.iter().any(|key| metrics.contains(key)), "{metrics}");
}

#[test]
fn top_hides_a_path_that_an_acl_hides() {
    let cluster = &start(1, &[]);
    let owner = [Acl::new(Permission::ALL, AuthId::new("digest", "owner:hash"))];
    let calling = async || {
        let client =
            zookeeper_client::Client::connect(cluster.node(N1).zookeeper.as_ref().unwrap()).await?;
        let shut = CreateMode::Persistent.with_acls(Acls::new(&owner));
        let _made_before = client.create("/shut", b"", &shut).await;
        anyhow::Ok(client.check_stat("/shut/secret").await?)
    };
    let page = eventually(|| {
        block_on(calling())?;
        let page = printed(cluster, &["top"]);
        ensure!(page.contains("\"/shut\"") && page.matches("(100%)").count() == 2, "{page}");
        Ok(page)
    });
    let page = page.unwrap();
    assert!(page.contains("(hidden)") && !page.contains("secret"), "{page}");
}

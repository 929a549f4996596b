//! A restore onto nodes that an operator has started.

use std::fs;
use std::process::Stdio;

use bytes::Bytes;
use stratum_lab::scratch_cluster::{ScratchCluster, comes_true, eventually};
use tempfile::TempDir;
use tokio::runtime::Runtime;

use super::{empty_node, rows, table, wait, words};
use crate::etcd_clients::{enable_users, outcome};
use crate::kv::endpoints;
use crate::{printed, printed_by, start, stratum};

#[test]
fn a_large_restore_onto_more_nodes_can_be_given_again_after_they_were_all_killed() {
    let (folder, runtime, old) = (TempDir::new().unwrap(), Runtime::new().unwrap(), start(1, &[]));
    let (place, _entered) = (folder.path().display(), runtime.enter());
    printed(&old, &words("table --timeout 120 create blobs"));
    let blobs = table(&old, "blobs");
    let write = |numbers: std::ops::Range<u8>| {
        for number in numbers {
            let (sort, blob) = (number.to_string(), Bytes::from(vec![number; 500_000]));
            runtime.block_on(blobs.put(("0", &sort[..]), [("blob", blob)])).unwrap();
        }
    };
    write(0..40);
    printed(&old, &words(&format!("backup start {place} --ship-every 500ms")));
    wait(&old);
    write(20..60);
    wait(&old);
    let held = runtime.block_on(rows(&blobs, 0));
    drop(old);
    assert!(fs::read_dir(folder.path().join("s1/rows")).unwrap().count() > 1);

    let mut new = start(3, &[]);
    new.ids().into_iter().for_each(|node| new.wipe(node).unwrap());
    let restoring = format!("restore {place} --nodes 3 --node {}", new.file.nodes[0].http);
    let start_nodes = |new: &mut ScratchCluster| {
        new.ids().into_iter().for_each(|node| new.restart(node).unwrap());
        for node in new.ids() {
            eventually(|| new.admin_at(node).get_text("/metrics")).unwrap();
        }
    };
    start_nodes(&mut new);
    let mut first = stratum(&new, &words(&restoring))
        .stdout(Stdio::null())
        .stderr(Stdio::null())
        .spawn()
        .unwrap();
    let has_begun = || new.file.nodes.iter().any(|node| node.data.join("stores/s1").exists());
    assert!(comes_true(has_begun));
    new.ids().into_iter().for_each(|node| new.kill(node));
    first.wait().unwrap();

    start_nodes(&mut new);
    let restores = || {
        let output = stratum(&new, &words(&restoring)).output().unwrap();
        // If this thread was starved, the kill came too late.
        output.status.success() || String::from_utf8_lossy(&output.stderr).contains("already ended")
    };
    assert!(comes_true(restores));
    assert!(runtime.block_on(rows(&table(&new, "blobs"), 0)) == held);
    new.await_healthy().unwrap();
    new.verify().unwrap();
}

#[test]
fn a_restore_that_has_ended_is_not_given_again_and_revives_no_rights() {
    let (folder, old, new) = (TempDir::new().unwrap(), start(1, &[]), empty_node());
    let (place, node) = (folder.path().display(), &new.file.nodes[0].http);
    printed(&old, &words("access grant mallory admin cluster"));
    printed(&old, &words("quota set client 192.0.2.7 --rate 5"));
    enable_users(&endpoints(&old));
    let as_root = |cluster, line: &str| {
        let mut command = stratum(cluster, &words(line));
        command.env("STRATUM_LOGIN", "root:top");
        command
    };
    printed_by(as_root(&old, &format!("backup start {place} --ship-every 200ms")));
    let time = printed_by(as_root(&old, "backup wait --timeout 5m"));
    let restoring = format!("restore {place} --at {} --nodes 1 --node {node}", time.trim());
    printed(&new, &words(&restoring));
    assert!(printed_by(as_root(&new, "access list")).contains("mallory"));
    assert!(printed_by(as_root(&new, "quota list")).contains("192.0.2.7"));
    assert!(outcome(&endpoints(&new), "get a").unwrap_err().contains("user name is empty"));
    outcome(&endpoints(&new), "--user app:one get a").unwrap();
    printed_by(as_root(&new, "access remove mallory"));
    let again = as_root(&new, &restoring).output().unwrap();
    assert!(!again.status.success());
    assert!(String::from_utf8_lossy(&again.stderr).contains("already ended"));
    assert!(!printed_by(as_root(&new, "access list")).contains("mallory"));
}

#[test]
fn a_restore_that_was_cut_short_goes_on_though_the_old_cluster_has_made_a_table_since() {
    let (folder, old, new) = (TempDir::new().unwrap(), start(1, &[]), empty_node());
    let (place, node) = (folder.path().display(), &new.file.nodes[0].http);
    printed(&old, &words("table --timeout 120 create t"));
    printed(&old, &words(&format!("backup start {place} --ship-every 200ms")));
    let time = wait(&old);
    let restoring = |nodes| format!("restore {place} --at {time} --nodes {nodes} --node {node}");
    // It founds the cluster, and then waits for a node that never comes.
    let mut first = stratum(&new, &words(&restoring(2))).stdout(Stdio::null()).spawn().unwrap();
    eventually(|| new.admin().get::<serde_json::Value>("/v1/access")).unwrap();
    first.kill().and_then(|()| first.wait()).unwrap();

    printed(&old, &words("table --timeout 120 create later"));
    wait(&old);
    printed(&new, &words(&restoring(1)));
    assert_eq!(printed(&new, &words("table list")), "t\n");
}

#[test]
fn a_restore_that_was_cut_short_after_its_grants_revives_no_right() {
    let (folder, old, new) = (TempDir::new().unwrap(), start(1, &[]), empty_node());
    let (place, node) = (folder.path().display(), &new.file.nodes[0].http);
    let grant =
        |cluster, client| printed(cluster, &words(&format!("access grant {client} admin cluster")));
    grant(&old, "mallory");
    grant(&old, "alice");
    printed(&old, &words(&format!("backup start {place} --ship-every 200ms")));
    let time = wait(&old);
    let restoring = |nodes| format!("restore {place} --at {time} --nodes {nodes} --node {node}");
    let mut first = stratum(&new, &words(&restoring(2))).stdout(Stdio::null()).spawn().unwrap();
    eventually(|| new.admin().get::<serde_json::Value>("/v1/access")).unwrap();
    first.kill().and_then(|()| first.wait()).unwrap();
    for change in ["access grant mallory admin cluster", "access remove mallory"] {
        let refusal = stratum(&new, &words(change)).output().unwrap();
        let why = String::from_utf8_lossy(&refusal.stderr);
        assert!(!refusal.status.success() && why.contains("restore has not ended"), "{why}");
    }

    printed(&new, &words(&restoring(1)));
    printed(&new, &words("access remove mallory"));
    assert!(!stratum(&new, &words(&restoring(1))).output().unwrap().status.success());
    let granted = printed(&new, &words("access list"));
    assert!(granted.contains("alice") && !granted.contains("mallory"), "{granted}");
}

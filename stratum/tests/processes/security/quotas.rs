//! What a client that is over a quota is told, in each protocol.

use anyhow::ensure;
use stratum_lab::scratch_cluster::{ScratchCluster, eventually};

use super::attempt;
use super::rights::{allowed, denied, enrol};
use crate::start;

const DELETES: [&str; 3] = ["table delete t p s", "etcdctl del key", "ns rm /node"];

fn refused(cluster: &ScratchCluster, client: &str, words: &str, why: &str) {
    let trying = || {
        let answer = attempt(cluster, client, words);
        ensure!(answer.as_ref().is_err_and(|it| it.contains(why)), "{words:.40}: {answer:?}");
        Ok(())
    };
    eventually(trying).unwrap();
}

/// A cluster in which `app` has made these three writes, of 20 KB each.
fn start_filled() -> (ScratchCluster, [String; 3]) {
    let (cluster, value) = (start(1, &["--tls"]), "x".repeat(20_000));
    allowed(&cluster, "root", "table create t");
    enrol(&cluster, "app", &["write table t", "admin kv", "write namespace"]);
    let writes = ["table put t p s v=", "etcdctl put key ", "ns set /node "]
        .map(|it| it.to_owned() + &value);
    writes.iter().for_each(|words| drop(allowed(&cluster, "app", words)));
    (cluster, writes)
}

#[test]
fn a_client_over_its_rate_is_told_so_in_each_protocol_and_may_still_delete() {
    let (cluster, writes) = &start_filled();
    denied(cluster, "app", "quota set client app --rate 1000000");
    allowed(cluster, "root", "quota set client app --rate 0");
    let why = "is over its quota of 0 calls a second";
    refused(cluster, "app", "etcdctl get key", why);
    refused(cluster, "app", "table get t p s", why);
    refused(cluster, "app", "ns get /node", "quota");
    refused(cluster, "app", &writes[2], "quota");
    allowed(cluster, "root", "table get t p s");
    DELETES.iter().for_each(|words| drop(allowed(cluster, "app", words)));
    let _may_have_been_retried = attempt(cluster, "root", "quota remove client app");
    writes.iter().for_each(|words| drop(allowed(cluster, "app", words)));
}

#[test]
fn what_is_over_its_space_takes_writes_again_once_enough_is_deleted() {
    let (cluster, writes) = &start_filled();
    refused(cluster, "root", "quota set table u --rate 5", "there is no table \"u\"");
    refused(cluster, "root", "quota set kv u --rate 5", "there is no instance \"kv/u\"");
    refused(cluster, "root", "quota set client u --space 5MB", "grant it one first");
    refused(cluster, "root", "quota set client u --rate 5", "there is no client \"u\"");
    allowed(cluster, "root", "quota set client app --space 50KB");
    refused(cluster, "app", &writes[0], "client \"app\" is over its quota of space");
    allowed(cluster, "root", &writes[0]);
    allowed(cluster, "root", "quota set client app --space 1TB");

    for subject in ["table t", "kv", "namespace"] {
        allowed(cluster, "root", &format!("quota set {subject} --space 10KB"));
    }
    refused(cluster, "app", &writes[0], "table \"t\" is over its quota of space");
    refused(cluster, "app", &writes[1], "instance \"kv\" is over its quota of space");
    refused(cluster, "app", &writes[2], "quota");
    refused(cluster, "app", "etcdctl lock name true", "over its quota of space");
    let listed = allowed(cluster, "root", "quota list");
    assert!(
        listed.lines().any(|it| it.starts_with("table \"t\"") && it.contains(" 19.")),
        "{listed}"
    );
    for words in ["table get t p s", "etcdctl get key", "ns get /node"].iter().chain(&DELETES) {
        allowed(cluster, "app", words);
    }
    let got = allowed(cluster, "app", "etcdctl get key -w json");
    let revision = &serde_json::from_str::<serde_json::Value>(&got).unwrap()["header"]["revision"];
    allowed(cluster, "app", &format!("etcdctl compact {revision}"));
    writes.iter().for_each(|words| drop(allowed(cluster, "app", words)));
}

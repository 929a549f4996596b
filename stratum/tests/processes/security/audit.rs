//! The log says who changed the cluster, and who was denied.

use serde_json::{Value, json};
use stratum_lab::scratch_cluster::comes_true;

use super::rights::{allowed, enrol};
use super::{N1, attempt};
use crate::start;

#[test]
fn the_log_says_who_granted_dropped_recovered_or_was_denied() {
    let cluster = &start(1, &["--tls"]);
    let log = || std::fs::read_to_string(cluster.log_path(N1)).unwrap();
    enrol(cluster, "ada", &["admin cluster"]);
    enrol(cluster, "bob", &["read namespace"]);
    allowed(cluster, "ada", "table create t");
    let cases = [
        (
            "ada",
            "access grant bob read kv",
            r#"done client="ada" action="/v1/access {\"client\":\"bob\""#,
        ),
        ("ada", "table drop t", r#"done client="ada" action="drop table t""#),
        ("ada", "etcdctl role add r\naudit:", r#"asked client="ada" action="add role r\naudit:""#),
        ("ada", "etcdctl user add eve:hunter2", r#"asked client="ada" action="add user eve""#),
        (
            "bob",
            "table put t p s n:=1",
            r#"denied client="bob" why="it lacks `write table \"t\"`""#,
        ),
        ("bob", "etcdctl put key value", r#"denied client="bob" why="it lacks `write kv`""#),
        ("bob", "ns set /a b", r#"denied client="bob" why="it lacks `write namespace`""#),
        ("bob", "access list", r#"denied client="bob" why="it lacks `admin cluster`""#),
        ("bob", "access list", r#"denied again client="bob" times="#),
    ];
    for (client, words, line) in cases {
        let is_logged = || {
            let _ = attempt(cluster, client, words);
            log().contains(&format!("audit: {line}"))
        };
        assert!(comes_true(is_logged), "{line} is not in:\n{}", log());
    }
    let is_recovery_logged = || {
        let _ = cluster.admin().post::<Value>("/v1/recover", &json!({"accept_loss": true}));
        log().contains(r#"audit: asked client="root" action="/v1/recover "#)
    };
    assert!(comes_true(is_recovery_logged), "{}", log());
    assert!(!log().contains("hunter2") && !log().contains("\naudit:"), "{}", log());
}

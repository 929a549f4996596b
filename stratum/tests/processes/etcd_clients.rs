//! etcd's users, JSON gateway, probes and maintenance calls, through real clients and beside a real etcd.

use std::process::{Command, Output};

use serde_json::{Value, json};
use stratum_lab::scratch_cluster::{ScratchCluster, comes_true};
use stratum_types::NodeId;

use crate::kv::{Running, endpoints, go_client, real_etcd};
use crate::{etcdctl, printed_by, start};

fn lines_of(script: &str) -> impl Iterator<Item = &str> {
    script.lines().filter(|line| !line.starts_with('#'))
}

/// What `etcdctl` prints, or else its last complaint.
pub(crate) fn outcome(endpoints: &str, words: &str) -> Result<String, String> {
    let Output { status, stdout, stderr } =
        etcdctl(endpoints).args(words.split(' ')).output().unwrap();
    let [stdout, stderr] = [stdout, stderr].map(|it| String::from_utf8(it).unwrap());
    if status.success() { Ok(stdout) } else { Err(stderr.lines().last().unwrap().into()) }
}

fn curl(address: &str, path: &str, options: &[&str]) -> Command {
    let mut curl = Command::new("curl");
    curl.args(["-sN", "--noproxy", "*", "--max-time", "120"]).args(options);
    curl.arg(format!("http://{address}/{path}"));
    curl
}

/// The status, and each line of the answer without the IDs of the cluster.
fn post(address: &str, path: &str, body: &str, token: &str) -> (String, Vec<Value>) {
    let options = ["-d", body, "-H", &format!("authorization: {token}"), "-w", "\n%{http_code}"];
    let text = printed_by(curl(address, &format!("v3/{path}"), &options));
    let (body, status) = text.rsplit_once('\n').unwrap();
    let parse = |line| {
        let mut answer: Value = serde_json::from_str(line).unwrap();
        for at in ["/header", "/result/header"] {
            answer.pointer_mut(at).into_iter().for_each(|it| *it = it["revision"].take());
        }
        answer
    };
    (status.into(), body.lines().map(parse).collect())
}

fn beside_etcd(cluster: &ScratchCluster) -> (String, Running) {
    let (theirs, etcd) = real_etcd(cluster);
    assert!(comes_true(|| outcome(&theirs, "endpoint health").is_ok()));
    (theirs, etcd)
}

pub(crate) fn enable_users(endpoints: &str) {
    let script = "user add root:top,user grant-role root root,user add app:one,role add apps,\
                  role grant-permission apps readwrite a,role grant-permission apps readwrite p/ --prefix,\
                  user grant-role app apps,auth enable";
    script.split(',').for_each(|words| drop(outcome(endpoints, words).unwrap()));
}

#[test]
fn users_and_roles_behave_as_in_etcd() {
    let cluster = start(3, &[]);
    let (theirs, _etcd) = beside_etcd(&cluster);
    for words in lines_of(include_str!("../../../testing/compat/etcd/users.txt")) {
        assert_eq!(outcome(&endpoints(&cluster), words), outcome(&theirs, words), "{words}");
    }
}

#[test]
fn the_json_gateway_answers_as_etcds_does() {
    let cluster = start(1, &[]);
    let (ours, (theirs, _etcd)) = (endpoints(&cluster), beside_etcd(&cluster));
    for line in lines_of(include_str!("../../../testing/compat/etcd/gateway.txt")) {
        let (path, body) = line.split_once(' ').unwrap_or((line, ""));
        let (status, answer) = post(&theirs, path, body, "");
        // Debian's etcd has an old gateway. Later ones say 400 of a failed precondition.
        assert_eq!(post(&ours, path, body, ""), (status.replace("412", "400"), answer), "{line}");
    }
    let nested = r#"{"success":[{"request_txn":"#.repeat(2000) + "{}" + &"}]}".repeat(2000);
    for body in ["{", "[]", r#"{"compare":[{"key":"!"}]}"#, &nested] {
        assert_eq!(post(&ours, "kv/txn", body, "").0, "400");
    }
    assert_eq!(post(&ours, "maintenance/snapshot", "", "").0, "501");
    let from_a_page = ["-d", r#"{"key":"YQ=="}"#, "-H", "origin: http://example.com"];
    assert!(printed_by(curl(&ours, "v3/kv/put", &from_a_page)).contains("other sites"));
}

#[test]
fn every_field_has_etcds_name_in_json() {
    let methods = concat!(
        env!("CARGO_MANIFEST_DIR"),
        "/../databases/kv/src/frontend/json_gateway/methods.txt"
    );
    let descriptors = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&descriptors, stratum_kv::pb::DESCRIPTORS).unwrap();
    go_client(&["names", methods, descriptors.path().to_str().unwrap()]).finish().unwrap();
}

#[test]
fn a_token_works_at_every_node_and_after_a_restart_and_no_watch_outlives_its_right() {
    let mut cluster = start(3, &[]);
    let [first, second] = [1, 2].map(|id| cluster.node(NodeId(id)).etcd.clone().unwrap());
    let watch = |token: &str| {
        let options = [
            "-d",
            r#"{"create_request":{"key":"YQ=="}}"#,
            "-H",
            &format!("authorization: {token}"),
        ];
        let mut watch = Running::start(&mut curl(&second, "v3/watch", &options));
        assert!(watch.line().unwrap().ends_with(r#""created":true}}"#));
        watch
    };
    let assert_ends = |watch: Running| assert!(watch.finish().unwrap().contains("have changed"));
    let log_in = |name, password| {
        let body = json!({ "name": name, "password": password }).to_string();
        post(&first, "auth/authenticate", &body, "").1[0]["token"].as_str().unwrap().to_owned()
    };
    let put = |token: &str| post(&second, "kv/put", r#"{"key":"YQ=="}"#, token).0;

    let anonymous = watch("");
    enable_users(&first);
    assert_ends(anonymous);
    let (root, app) = (log_in("root", "top"), log_in("app", "one"));
    cluster.kill(NodeId(2));
    cluster.restart(NodeId(2)).unwrap();
    cluster.await_healthy().unwrap();
    let mut allowed = watch(&app);
    assert_eq!([put(""), put("forged"), put(&app)], ["400", "401", "200"]);
    assert!(allowed.line().unwrap().contains(r#""events":[{"kv":{"key":"YQ==""#));

    // The keys are a, p/1 and ab, of which the last is beyond the role.
    post(&first, "lease/grant", r#"{"ID":1,"TTL":600}"#, &app);
    for key in ["YQ==", "cC8x", "YWI="] {
        assert_eq!(
            post(&first, "kv/put", &json!({ "key": key, "lease": 1 }).to_string(), &root).0,
            "200"
        );
    }
    assert_eq!(post(&first, "lease/revoke", r#"{"ID":1}"#, &app).0, "403");
    post(&first, "kv/deleterange", r#"{"key":"YWI="}"#, &root);
    assert_eq!(post(&first, "lease/revoke", r#"{"ID":1}"#, &app).0, "200");

    let new_password = r#"{"name":"app","password":"two"}"#;
    assert_eq!(post(&first, "auth/user/changepw", new_password, &app).0, "403");
    assert_eq!(post(&first, "auth/user/changepw", new_password, &root).0, "200");
    assert_eq!(put(&app), "401");
    assert_ends(allowed);
    let app = log_in("app", "two");
    let allowed = watch(&app);
    cluster.kill(NodeId(3));
    let unconfirmed = outcome(&first, "--user root:top user revoke-role app apps").unwrap_err();
    assert!(unconfirmed.contains("not confirmed by n3"), "{unconfirmed}");
    assert_eq!(put(&app), "403");
    assert_ends(allowed);
}

#[test]
fn probes_and_maintenance_calls_tell_how_the_nodes_are() {
    let mut cluster = start(3, &[]);
    let first = cluster.node(NodeId(1)).etcd.clone().unwrap();
    let get = |path| printed_by(curl(&first, path, &["-w", " %{http_code}"]));
    assert!(get("version").contains(r#""etcdcluster":"3.5.0""#));
    assert_eq!(get("health"), r#"{"health":"true","reason":""} 200"#);
    assert_eq!(get("readyz"), "ok\n 200");
    assert!(get("metrics").contains("stratum_kv_calls"));
    assert_eq!(outcome(&first, "endpoint status --cluster").unwrap().lines().count(), 3);
    assert_eq!(
        outcome(&first, "alarm list").unwrap() + &outcome(&first, "alarm disarm").unwrap(),
        ""
    );

    let hashes = ["put a 1", "put a 2"].map(|words| {
        outcome(&first, words).unwrap();
        endpoints(&cluster).split(',').for_each(|node| drop(outcome(node, "get a").unwrap()));
        let lines = outcome(&first, "endpoint hashkv --cluster").unwrap();
        let mut hashes =
            Vec::from_iter(lines.lines().map(|it| it.split_once(", ").unwrap().1.to_owned()));
        assert!(hashes.len() == 3 && hashes.iter().all(|it| *it == hashes[0]), "{lines}");
        hashes.remove(0)
    });
    assert_ne!(hashes[0], hashes[1]);
    assert!(outcome(&first, "endpoint hashkv --rev 2").unwrap().contains(&hashes[0]));

    [2, 3].into_iter().for_each(|id| cluster.kill(NodeId(id)));
    assert_eq!(get("health"), r#"{"health":"false","reason":"RAFT NO LEADER"} 503"#);
    assert!(get("readyz").ends_with("503") && get("livez").ends_with("200"));
}

#[test]
fn the_go_client_logs_in_and_streams_what_a_range_returns() {
    let cluster = start(3, &[]);
    enable_users(&endpoints(&cluster));
    println!("{}", go_client(&["streams", &endpoints(&cluster)]).finish().unwrap());
}

#[test]
fn full_disks_show_as_an_alarm_that_cannot_be_disarmed() {
    let cluster = start(1, &["--tune", "disk_reserve_mib=68719476736"]);
    let node = endpoints(&cluster);
    // A node that has just started has not yet looked at its disk.
    assert!(
        comes_true(|| outcome(&node, "put a 1").is_err_and(|it| it.contains("space exceeded")))
    );
    assert!(outcome(&node, "alarm list").unwrap().contains("alarm:NOSPACE"));
    assert!(outcome(&node, "alarm disarm").unwrap_err().contains("ends by itself"));
    assert!(printed_by(curl(&node, "health", &[])).contains("ALARM NOSPACE"));
    assert!(printed_by(curl(&node, "health?exclude=NOSPACE", &[])).contains("true"));
}

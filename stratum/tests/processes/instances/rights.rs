//! Choosing an instance over TLS, and what a client may do there, at a gateway.

use std::io::Read;
use std::net::TcpStream;
use std::time::Duration;

use stratum_lab::scratch_cluster::comes_true;
use stratum_tls::Files;

use super::*;
use crate::start;

fn certs(cluster: &ScratchCluster, line: &str) {
    run(cluster, &format!("certs {line} --certs {}", cluster.folder().join("certs").display()));
}

/// Calls etcd's JSON gateway as `client`. It dials `name` if one is given, which leads to `endpoint`.
fn curl(cluster: &ScratchCluster, client: &str, (name, endpoint): Way, call: [&str; 2]) -> Command {
    let Files { ca, cert, key, .. } = Files::in_folder(&cluster.folder().join("certs"), client);
    let mut curl = Command::new("curl");
    curl.args(["-sSN", "--http1.1", "--fail-with-body", "--noproxy", "*", "--max-time", "120"]);
    curl.arg("--cacert").arg(ca).arg("--cert").arg(cert).arg("--key").arg(key);
    curl.args(["--connect-to", &format!("::{endpoint}"), "-d", call[1]]);
    curl.arg(format!("https://{}/v3/{}", name.unwrap_or(endpoint), call[0]));
    curl
}

type Way<'a> = (Option<&'a str>, &'a str);

/// Each is about the key `k`.
const GET: [&str; 2] = ["kv/range", r#"{"key":"aw=="}"#];
const PUT: [&str; 2] = ["kv/put", r#"{"key":"aw==","value":"cmVk"}"#];
const WATCH: [&str; 2] = ["watch", r#"{"create_request":{"key":"aw=="}}"#];

#[test]
fn a_grant_on_one_instance_gives_nothing_on_another_and_rights_hold_at_a_gateway() {
    let cluster = &start(6, &["--tls"]);
    let [red, blue] =
        [("red", PORT), ("blue", PORT + 1)].map(|(it, at)| create(cluster, "kv", it, at));
    for shard in [LogId(1), red.shard, blue.shard] {
        move_shard(cluster, shard, 1..=5);
    }
    let relay = cluster.node(NodeId(6));
    certs(cluster, &format!("node n6 {} *.stratum-instance.test", relay.host));
    for client in ["app", "plain", "bound --instance red", "astray --instance green"] {
        certs(cluster, &format!("client {client}"));
    }
    for (client, grant) in
        [("app", "write kv red"), ("plain", "admin kv"), ("bound", "read kv red")]
    {
        insist(cluster, &format!("access grant {client} {grant}"));
        insist(cluster, &format!("access confirm {client}"));
    }
    let shared = &**relay.etcd.as_ref().unwrap();
    let [to_default, to_red, to_blue] =
        [shared, address(&red, 6), address(&blue, 6)].map(|it| (None, it));
    let served =
        |client, way, call| eventually(|| attempt(curl(cluster, client, way, call))).unwrap();
    let refusal =
        |client, way, call| attempt(curl(cluster, client, way, call)).unwrap_err().to_string();

    served("app", to_red, PUT);
    assert!(!served("plain", to_default, GET).contains("cmVk"));
    assert!(served("bound", to_default, GET).contains("cmVk"));
    assert!(served("app", (Some("red.stratum-instance.test"), shared), GET).contains("cmVk"));
    for (client, way, call) in [
        ("app", to_blue, GET),
        ("app", to_default, GET),
        ("app", (Some("blue.stratum-instance.test"), shared), GET),
        ("plain", to_red, GET),
        ("bound", to_default, PUT),
    ] {
        assert!(
            comes_true(|| refusal(client, way, call).contains("permission denied")),
            "{client} {way:?}"
        );
    }
    refusal("root", (Some("green.stratum-instance.test"), shared), GET);
    refusal("astray", to_default, GET);
    crate::await_in_log(cluster, relay.id, "kv has no instance \"green\"");

    let revoke_grant = || {
        let _may_be_unconfirmed =
            attempt(crate::stratum(cluster, &words("access revoke app write kv/red")));
        assert_eq!(insist(cluster, "access confirm app"), "app has no rights");
    };
    let revoke_certificate = || {
        certs(cluster, &format!("revoke {}", cluster.folder().join("certs/bound.pem").display()))
    };
    for (client, revoke) in [("app", &revoke_grant as &dyn Fn()), ("bound", &revoke_certificate)] {
        let mut watch = Running::start(&mut curl(cluster, client, to_red, WATCH));
        assert!(watch.line().unwrap().contains("created"));
        revoke();
        assert!(comes_true(|| attempt(curl(cluster, client, to_red, GET)).is_err()));
        served("root", to_red, PUT);
        assert!(!watch.line().is_ok_and(|line| line.contains("events")), "{client} still watches");
    }
}

#[test]
fn a_gateway_counts_connections_against_their_clients_quota() {
    let cluster = start(6, &["--tune", "one_client_connections=16"]);
    move_shard(&cluster, LogId(1), 1..=5);
    let connect = || TcpStream::connect(cluster.node(NodeId(6)).etcd.as_ref().unwrap()).unwrap();
    let _as_many_as_allowed = [(); 16].map(|()| connect());
    let has_refused = || {
        let log = std::fs::read_to_string(cluster.log_path(NodeId(6))).unwrap();
        log.contains("127.0.0.1 more than 16 connections")
    };
    assert!(!has_refused());
    assert!(comes_true(|| {
        let mut surplus = connect();
        surplus.set_read_timeout(Some(Duration::from_secs(5))).unwrap();
        let _until_closed = surplus.read(&mut [0]);
        has_refused()
    }));
}

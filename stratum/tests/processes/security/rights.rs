//! What a client may do, once it is known who it is.

use std::io::{BufRead, BufReader};
use std::process::Stdio;

use stratum::admin_client::AdminClient;
use stratum_host::sim::Sim;
use stratum_lab::scratch_cluster::{ScratchCluster, comes_true, eventually};
use stratum_layers::sessions::SessionId;
use stratum_stack::DatasetId;
use stratum_table_api::pb::{GetRequest, Key};
use stratum_table_api::stub;
use stratum_types::NodeId;

use super::{N1, attempt, block_on, certs, dialer, run_certs};
use crate::json::Curl;
use crate::members::{MAY_GROW, join_command, spare_host};
use crate::{config, start, stratum};

/// Makes a client, and waits until every node knows of its rights.
pub(super) fn enrol(cluster: &ScratchCluster, client: &str, grants: &[&str]) {
    run_certs(cluster, &format!("client {client}"));
    for grant in grants.iter().chain(&["read table marker"]) {
        allowed(cluster, "root", &format!("access grant {client} {grant}"));
    }
    for node in &cluster.file.nodes {
        let words = format!("table get marker p s --node {}", node.table);
        let is_known = || attempt(cluster, client, &words).unwrap_err().contains("no table");
        assert!(comes_true(is_known));
    }
}

/// A busy machine may fail a command, but never for want of a right.
pub(super) fn allowed(cluster: &ScratchCluster, client: &str, words: &str) -> String {
    let trying = || {
        let answer = attempt(cluster, client, words);
        assert!(!answer.as_ref().is_err_and(|why| is_denial(why)), "{client}: {words}: {answer:?}");
        answer.map_err(anyhow::Error::msg)
    };
    eventually(trying).unwrap_or_else(|why| panic!("{client}: {words}: {why}"))
}

pub(super) fn denied(cluster: &ScratchCluster, client: &str, words: &str) {
    let why = || attempt(cluster, client, words).expect_err(&format!("{client} may {words}"));
    assert!(comes_true(|| is_denial(&why())), "{client}: {words}: {}", why());
}

pub(super) fn is_denial(why: &str) -> bool {
    ["lacks the right", "permission denied"].iter().any(|it| why.contains(it))
}

#[test]
fn a_reader_cannot_write_or_administer() {
    let cluster = &start(1, &["--tls"]);
    let writes = [
        "table put t p s n:=1",
        "table transact get t p s --and put t q s n:=1",
        "log append l entry",
        "ns set /flag blue",
        "etcdctl put key value",
        "etcdctl lease grant 600",
        "etcdctl lock name true",
        "etcdctl del other",
    ];
    let orders = [
        "table create u",
        "log create m",
        "log trim l 0",
        "log seal l",
        "shard verify",
        "etcdctl compact 2",
        "access list",
        "access grant reader admin cluster",
    ];
    for words in ["table create t", "log create l"].iter().chain(&writes) {
        allowed(cluster, "root", words);
    }
    let everything =
        |right| ["table", "log", "namespace", "kv", "cluster"].map(|on| format!("{right} {on}"));
    enrol(cluster, "reader", &everything("read").each_ref().map(String::as_str));
    enrol(cluster, "writer", &everything("write").each_ref().map(String::as_str));
    enrol(cluster, "admin", &["admin cluster"]);
    enrol(cluster, "stranger", &[]);

    let reads = ["table get t p s", "table scan t p", "log follow l --to-tail", "etcdctl get key"];
    for words in reads.iter().chain(&["status", "table transact get t p s --and get t q s"]) {
        allowed(cluster, "reader", words);
        denied(cluster, "stranger", words);
    }
    assert_eq!(allowed(cluster, "reader", "ns get /flag").trim(), "blue");
    attempt(cluster, "stranger", "ns get /flag --session-timeout 4").unwrap_err();
    for words in writes {
        denied(cluster, "reader", words);
        allowed(cluster, "writer", words);
    }
    for words in orders {
        denied(cluster, "reader", words);
        denied(cluster, "writer", words);
        allowed(cluster, "admin", words);
    }
}

#[test]
fn a_look_up_leaves_out_the_rows_that_its_caller_may_not_read() {
    let cluster = &start(1, &["--tls"]);
    allowed(cluster, "root", "table create t");
    for (partition, email) in
        ["own-1", "own-2", "other-1", "other-2", "other-3"].into_iter().zip(1..)
    {
        allowed(cluster, "root", &format!("table put t {partition} s email:={email} team=red"));
    }
    allowed(cluster, "root", "table index t email --unique");
    allowed(cluster, "root", "table index t team --global");
    enrol(cluster, "tenant", &["write table t --prefix own-"]);
    enrol(cluster, "stranger", &[]);

    for (words, rows) in
        [("email:=1", 1), ("email:=3", 0), ("team=red", 2), ("team=red --limit 2", 2)]
    {
        let found = allowed(cluster, "tenant", &format!("table lookup t {words}"));
        assert!(found.lines().count() == rows && !found.contains("other"), "{words}: {found}");
    }
    denied(cluster, "stranger", "table lookup t email:=1");
    denied(cluster, "tenant", "table index t email --unique --drop");
    let why = || attempt(cluster, "tenant", "table put t own-3 s email:=3").unwrap_err();
    assert!(comes_true(|| why().contains("duplicate value")) && !why().contains("other-"));

    allowed(cluster, "root", "table put t other-4 s colour=blue");
    allowed(cluster, "root", "table put t other-5 s colour=blue");
    let why = || attempt(cluster, "root", "table index t colour --unique").unwrap_err();
    assert!(comes_true(|| why().contains("other-")));
    let described = allowed(cluster, "tenant", "table describe t");
    assert!(described.contains("must be mended") && !described.contains("other-"), "{described}");
}

#[test]
fn a_path_that_nobody_listed_is_for_administrators() {
    let cluster = &start(1, &["--tls"]);
    enrol(cluster, "writer", &["write cluster", "write table", "write log"]);
    let writer = dialer(cluster, "writer");
    let http = AdminClient::new(vec![cluster.node(N1).http.clone()], &writer);
    let paths = "init recover losses verify access shards/s1/seal shards/s1/move shards/s1/split \
        shards/s1/layers/lease status/../verify added-next-year";
    for path in paths.split_whitespace() {
        let why = || http.post::<()>(&format!("/v1/{path}"), &()).unwrap_err().to_string();
        assert!(comes_true(|| is_denial(&why())), "{path}: {}", why());
    }
    eventually(|| http.get_text("/metrics")).unwrap();

    let status = block_on(async {
        let endpoint = tonic::transport::Endpoint::from_static("http://stratum");
        let address = cluster.node(N1).table.clone();
        let connector = tower::service_fn(move |_| {
            let (writer, address) = (writer.clone(), address.clone());
            async move { writer.dial(&address).await.map(hyper_util::rt::TokioIo::new) }
        });
        let channel = endpoint.connect_with_connector(connector).await.unwrap();
        let mut grpc = tonic::client::Grpc::new(channel);
        grpc.ready().await.unwrap();
        let path = "/stratum.table.v1.TableStore/AddedNextYear".parse().unwrap();
        let codec = tonic_prost::ProstCodec::<(), ()>::default();
        grpc.unary(tonic::Request::new(()), path, codec).await.unwrap_err()
    });
    assert_eq!(status.code(), tonic::Code::PermissionDenied);
}

#[test]
fn a_prefix_holds_at_every_node_whether_it_serves_or_forwards() {
    let cluster = &start(6, &["--tls", "--shards", "1"]);
    for words in ["table create t", "table create u", "table put t us s n:=1", "etcdctl put /b/k v"]
    {
        allowed(cluster, "root", words);
    }
    enrol(cluster, "eu", &["write table t --prefix eu-", "write kv --prefix /a/"]);
    for node in &cluster.file.nodes {
        let unary = |table: &str, partition: &'static str, is_forged: bool| {
            let key = Some(Key { partition: partition.into(), sort: "s".into() });
            let get = GetRequest { table: table.into(), key };
            let mut request = tonic::Request::new(get);
            if is_forged {
                request.metadata_mut().insert("stratum-forwarded", "1".parse().unwrap());
            }
            block_on(async { stub(&node.table, dialer(cluster, "eu")).get(request).await })
        };
        eventually(|| Ok(unary("t", "eu-1", false)?)).unwrap();
        for (table, partition, is_forged) in
            [("t", "us", false), ("t", "us", true), ("u", "eu-1", false)]
        {
            let code = || unary(table, partition, is_forged).unwrap_err().code();
            assert!(comes_true(|| code() == tonic::Code::PermissionDenied));
        }
    }
    allowed(cluster, "eu", "table put t eu-1 s n:=1");
    allowed(cluster, "eu", "table put t eu-1 s n:=1 --fence eu-job --token 1");
    denied(cluster, "eu", "table put t eu-1 s n:=1 --fence us-job --token 999999");
    allowed(cluster, "eu", "table transact put t eu-1 s n:=1 --and put t eu-2 s n:=1");
    for second in ["put t us s n:=2", "get t us s", "check u eu-1 s --if-version 0"] {
        denied(cluster, "eu", &format!("table transact put t eu-1 s n:=1 --and {second}"));
    }
    for words in ["table put t eu s n:=1", "table scan t us", "table put u eu-1 s n:=1"] {
        denied(cluster, "eu", words);
    }

    for words in ["put /a/k v", "get /a/ --prefix", "lock /a/lock true", "del /a/k /a/z"] {
        allowed(cluster, "eu", &format!("etcdctl {words}"));
    }
    // A lease is no way round: revoking it would delete a key outside the prefix.
    let granted = allowed(cluster, "root", "etcdctl lease grant 3600");
    let lease = granted.split(' ').nth(1).unwrap();
    allowed(cluster, "root", &format!("etcdctl put /b/leased v --lease {lease}"));
    let (revoke, list) =
        (format!("lease revoke {lease}"), format!("lease timetolive {lease} --keys"));
    let beyond = ["get /b/k", "get /a --prefix", "get /a/ --from-key", "del /a/ /c", "watch /b/k"];
    for words in beyond.into_iter().chain([&*revoke, &list, "lease list", "lock /b true"]) {
        denied(cluster, "eu", &format!("etcdctl {words}"));
    }
}

#[test]
fn rights_outlive_a_restart_and_a_stream_does_not_outlive_its_right() {
    let mut cluster = start(3, &["--tls"]);
    allowed(&cluster, "root", "log create l");
    allowed(&cluster, "root", "log append l first");
    enrol(&cluster, "reader", &["read log l"]);
    cluster.restart_all().unwrap();

    allowed(&cluster, "reader", "log follow l --to-tail");
    let mut following = stratum(&cluster, &["log", "follow", "l", "--as", "reader"]);
    let mut follower = following.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(follower.stdout.take().unwrap()).lines();
    assert!(lines.next().unwrap().unwrap().contains("first"));
    allowed(&cluster, "root", "access remove reader");
    assert!(comes_true(|| follower.try_wait().unwrap().is_some()), "it is still following");
    let complaint = String::from_utf8(follower.wait_with_output().unwrap().stderr).unwrap();
    assert!(is_denial(&complaint), "{complaint}");
}

/// JSON is made into gRPC's calls, so this is a test of both.
#[test]
fn every_table_call_is_refused_to_whoever_has_only_the_right_below_it() {
    let cluster = &start(1, &["--tls"]);
    let root = Curl::new(cluster, "root");
    for path in ["t", "hidden", "t/indexes/c", "t/feed?retention_ms=3600000", "t/rows/eu/s {}"] {
        root.ok(&format!("PUT tables/{path}"));
    }
    let grants = ["admin table other", "read table t --prefix eu", "read table t", "write table t"];
    let mut clients = Vec::new();
    for (level, grant) in grants.iter().chain(&["admin table t"]).enumerate() {
        enrol(cluster, &format!("level-{level}"), &[grant]);
        clients.push(Curl::new(cluster, &format!("level-{level}")));
    }
    assert_eq!(clients[0].ok("GET tables")["tables"].to_string(), "[]");
    assert_eq!(clients[1].ok("GET tables")["tables"].to_string(), r#"["t"]"#);
    for (level, request) in [
        (1, "GET tables/t"),
        (1, "GET tables/t/routes"),
        (1, "GET tables/t/rows/eu/s"),
        (1, "GET tables/t/watch?once&partition=eu"),
        (1, r#"POST tables/t/get [{"partition": "eu"}]"#),
        (2, r#"POST tables/t/get [{"partition": "eu"}, {"partition": "us"}]"#),
        (2, "GET tables/t/rows/us"),
        (2, "GET tables/t/rows"),
        (2, "GET tables/t/indexes/c/rows"),
        (2, "GET tables/t/watch?once&partition=us"),
        (2, "GET tables/t/watch?once"),
        (3, "PATCH tables/t/rows/eu/s {}"),
        (3, r#"POST tables/t/rows/eu [{"add": {"n": 1}}]"#),
        (3, "DELETE tables/t/rows/eu/s"),
        (4, "PUT tables/t"),
        (4, "PUT tables/t/indexes/d"),
        (4, "DELETE tables/t/indexes/c"),
        (4, "DELETE tables/t/feed"),
        (4, "DELETE tables/t"),
    ] {
        clients[..level].iter().for_each(|client| client.fails(request, 403, "lacks the right"));
        clients[level].ok(request);
    }
    // A cursor carries no right with it.
    root.ok("PUT tables/t");
    root.ok("PUT tables/t/feed?retention_ms=3600000");
    let cursor = root.token("GET tables/t/watch?once", "cursor");
    clients[1].fails(&format!("GET tables/t/watch?partition=eu&cursor={cursor}"), 400, "not from");
}

#[test]
fn a_session_is_of_no_use_to_another_client() {
    let cluster = &start(1, &["--tls"]);
    // The hashes of the first and the last name end in the same ten bits.
    let [owner, stranger, twin] = ["owner", "stranger", "twin382"].map(|name| {
        Curl::new(cluster, "root").ok(&format!("PUT tables/{name}"));
        enrol(cluster, name, &[&format!("write table {name}")]);
        Curl::new(cluster, name)
    });
    let session = owner.token("POST sessions", "session");
    let add = |table, request| {
        let once = format!("session={session}&request={request}");
        format!(r#"POST tables/{table}/rows/p?{once} [{{"add": {{"n": 1}}}}]"#)
    };
    for request in 1..=2 {
        stranger.fails(&add("stranger", request), 410, "another client");
        twin.fails(&add("twin382", request), 410, "another client");
        assert_eq!(owner.ok(&add("owner", request))["rows"][0]["columns"]["n"], request);
        stranger.fails(&add("stranger", request), 410, "another client");
    }
}

/// Such as the first release issued. The hashes of the two names end in the same ten bits.
#[test]
fn an_unbound_session_is_not_taken_by_a_similar_name_that_writes_first() {
    let cluster = &start(1, &["--tls"]);
    let [owner, twin] = ["owner", "twin382"].map(|name| {
        Curl::new(cluster, "root").ok(&format!("PUT tables/{name}"));
        enrol(cluster, name, &[&format!("write table {name}")]);
        Curl::new(cluster, name)
    });
    let add = |table, session: &str| {
        format!(r#"POST tables/{table}/rows/p?session={session}&request=1 [{{"add": {{"n": 1}}}}]"#)
    };
    let (secret, host) = (config(cluster, N1).secret.0, Sim::new(0).host());
    let unbound = SessionId::issue_to("owner", &host, secret.as_bytes(), DatasetId(0));
    let unbound = hex::encode(unbound.to_bytes());
    twin.fails(&add("twin382", &unbound), 410, "before an upgrade");
    owner.fails(&add("owner", &unbound), 410, "before an upgrade");
    let session = owner.token("POST sessions", "session");
    assert_eq!(owner.ok(&add("owner", &session))["rows"][0]["columns"]["n"], 1);
}

#[test]
fn sessions_are_bound_also_while_a_node_has_joined_and_not_yet_started() {
    let cluster = &start(1, &[MAY_GROW, "--tls"]);
    run_certs(cluster, &format!("node n2 {}", spare_host(cluster, 2)));
    // It is admitted, and then cannot write its config.
    let config = cluster.folder().join("joiner.toml");
    std::os::unix::fs::symlink("missing/n2.toml", &config).unwrap();
    let mut join = join_command(cluster, 2, &["--id", "n2", "--config", config.to_str().unwrap()]);
    join.arg("--certs").arg(certs(cluster));
    assert!(comes_true(|| {
        assert!(!join.output().unwrap().status.success());
        allowed(cluster, "root", "node list").contains(&spare_host(cluster, 2))
    }));
    let session = Curl::new(cluster, "root").token("POST sessions", "session");
    assert_eq!(session.len(), 2 * 53, "it is not bound to its client");
}

#[test]
fn a_revocation_fails_and_names_the_nodes_that_have_not_heard_of_it() {
    let cluster = start(3, &["--tls"]);
    enrol(&cluster, "ada", &["read kv"]);
    cluster.pause(NodeId(3));
    allowed(&cluster, "root", "access list");
    for words in ["access revoke ada read kv", "access remove ada", "access confirm ada"] {
        let why = attempt(&cluster, "root", words).unwrap_err();
        assert!(why.contains("not confirmed by n3"), "{why}");
    }
    cluster.resume(NodeId(3));
    assert_eq!(allowed(&cluster, "root", "access confirm ada"), "ada has no rights\n");
}

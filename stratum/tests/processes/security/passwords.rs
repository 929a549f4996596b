//! Passwords beside certificates and in place of them, through `etcdctl` and `zkCli.sh`.

use std::fs;
use std::process::Command;

use stratum::node::config::Port;
use stratum_lab::scratch_cluster::{ScratchCluster, comes_true};

use super::certificates::{PORTS, ask_without_certificate, assert_refused};
use super::{N1, attempt, certs, config, run, run_certs};
use crate::etcd_clients::enable_users;
use crate::kv::endpoints;
use crate::{printed_by, start, stratum};

fn set_password(cluster: &ScratchCluster, user: &str, password: &str) {
    let file = cluster.folder().join("password");
    fs::write(&file, format!("{password}\r\n")).unwrap();
    let mut command = stratum(cluster, &["access", "password", user]);
    command.stdin(fs::File::open(file).unwrap());
    printed_by(command);
}

fn all_output(command: &mut Command) -> String {
    let output = command.output().unwrap();
    String::from_utf8([output.stdout, output.stderr].concat()).unwrap()
}

/// Runs one command of `zkCli.sh`, with a `user:password` and a certificate unless those are empty.
fn zk_cli(cluster: &ScratchCluster, login: &str, certificate: &str, words: &str) -> String {
    let (folder, mut flags) = (cluster.folder(), "-Xmx256m -XX:TieredStopAtLevel=1".to_owned());
    // Debian leaves these, which TLS needs, out of the jar's own class path.
    let jars = ["zookeeper", "netty-resolver", "netty-codec", "netty-transport-native-unix-common"];
    flags += &format!(" -cp {}", jars.map(|it| format!("/usr/share/java/{it}.jar")).join(":"));
    let mut set =
        |name: &str, value: &dyn std::fmt::Display| flags += &format!(" -D{name}={value}");
    if let Some((user, password)) = login.split_once(':') {
        let module = "org.apache.zookeeper.server.auth.DigestLoginModule";
        let text =
            format!("Client {{ {module} required username={user:?} password={password:?}; }};");
        fs::write(folder.join("jaas"), text).unwrap();
        set("java.security.auth.login.config", &folder.join("jaas").display());
    }
    if cluster.file.certs.is_some() {
        set("zookeeper.client.secure", &true);
        set("zookeeper.clientCnxnSocket", &"org.apache.zookeeper.ClientCnxnSocketNetty");
        set("zookeeper.ssl.trustStore.location", &certs(cluster).join("ca.pem").display());
    }
    if !certificate.is_empty() {
        let read =
            |ending| fs::read(certs(cluster).join(certificate).with_extension(ending)).unwrap();
        fs::write(folder.join("own.pem"), ["key", "pem"].map(read).concat()).unwrap();
        set("zookeeper.ssl.keyStore.location", &folder.join("own.pem").display());
    }
    let mut command = Command::new("/usr/share/zookeeper/bin/zkCli.sh");
    command.args(["-server", &config(cluster, N1).address(Port::ZooKeeper)]);
    all_output(command.args(words.split(' ')).env("CLIENT_JVMFLAGS", flags))
}

fn assert_zk_cli(cluster: &ScratchCluster, script: &[(&str, &str, &str, &str)]) {
    for (login, certificate, words, expected) in script {
        let printed = zk_cli(cluster, login, certificate, words);
        assert!(printed.contains(expected), "{login} {certificate} {words}: {printed}");
    }
}

#[test]
fn sasl_proves_a_name_to_acls_with_the_password_that_etcd_has() {
    let cluster = start(1, &[]);
    let etcdctl = |words: &str| {
        all_output(crate::etcdctl(&config(&cluster, N1).address(Port::Etcd)).args(words.split(' ')))
    };
    set_password(&cluster, "kafka", "pässword");
    set_password(&cluster, "other", "two");
    assert!(etcdctl("user add plain:three").contains("created"));
    assert_eq!(etcdctl("user list"), "kafka\nother\nplain\n");
    assert_zk_cli(
        &cluster,
        &[
            ("kafka:pässword", "", "create /own hidden auth::cdrwa", "Created /own"),
            ("kafka:pässword", "", "getAcl /own", "'sasl,'kafka"),
            ("other:two", "", "get /own", "Insufficient permission"),
            ("other:two", "", "set /own x", "Insufficient permission"),
            ("", "", "get /own", "Insufficient permission"),
            ("kafka:wrong", "", "get /own", "AuthFailed"),
            ("nobody:two", "", "get /own", "AuthFailed"),
            ("plain:three", "", "get /own", "AuthFailed"),
        ],
    );
}

#[test]
fn a_certificate_proves_its_subject_to_acls_but_not_beside_a_login() {
    let cluster = start(1, &["--tls"]);
    run_certs(&cluster, "client app");
    run(&cluster, "access grant app write namespace");
    set_password(&cluster, "kafka", "one");
    assert_zk_cli(
        &cluster,
        &[
            ("", "app", "create /own x auth::cdrwa", "Created /own"),
            ("", "app", "getAcl /own", "'x509,'CN=app"),
            ("", "root", "get /own", "Insufficient permission"),
            ("kafka:one", "app", "create /login x auth::cdrwa", "Created /login"),
            ("", "app", "get /login", "Insufficient permission"),
        ],
    );
}

#[test]
fn a_password_replaces_a_certificate_at_two_ports_and_gives_only_its_names_grants() {
    let cluster = start(1, &["--tls", "--tune", "passwords_replace_certificates=true"]);
    let address = |port| config(&cluster, N1).address(port);
    for (port, question) in PORTS {
        let ask = || ask_without_certificate(&cluster, &address(port), question);
        match port {
            Port::Etcd => {}
            Port::ZooKeeper => assert!(ask().is_err()),
            _ => assert_refused("CertificateRequired", ask),
        }
    }
    let assert_etcdctl = |words: &str, expected: &str| {
        let mut command = crate::etcdctl(&format!("https://{}", address(Port::Etcd)));
        command.arg("--cacert").arg(certs(&cluster).join("ca.pem"));
        let printed = all_output(command.args(words.split(' ')));
        assert!(printed.contains(expected), "{words:.80}: {printed}");
    };
    for words in ["app write kv --prefix a", "app write namespace", "reader read namespace"] {
        run(&cluster, &format!("access grant {words}"));
    }
    ["app", "reader", "idle"].iter().for_each(|user| set_password(&cluster, user, "one"));
    assert_etcdctl("get a", "permission denied");
    assert_etcdctl("--user app:one get a", "permission denied");
    assert_etcdctl("user add root:mine", "permission denied");
    run_certs(&cluster, "client keeper");
    run(&cluster, "access grant keeper admin kv");
    assert!(attempt(&cluster, "keeper", "etcdctl user add root:mine").is_err());
    for words in ["user add root --no-password", "user grant-role root root", "auth enable"] {
        attempt(&cluster, "root", &format!("etcdctl {words}")).unwrap();
    }
    attempt(&cluster, "keeper", "etcdctl put b 1").unwrap();
    assert_etcdctl("get a", "user name is empty");
    assert_etcdctl("member list", "permission denied");
    assert_etcdctl("--user root:one get a", "authentication failed");
    assert_etcdctl(&format!("--user app:one put a {}", "x".repeat(100_000)), "OK");
    assert_etcdctl("--user app:one get b", "permission denied");
    assert_etcdctl("--user reader:one get a", "permission denied");
    attempt(&cluster, "root", "etcdctl endpoint status --cluster").unwrap();

    assert_zk_cli(
        &cluster,
        &[
            ("app:one", "", "create /a shown", "Created /a"),
            ("reader:one", "", "get /a", "shown"),
            ("reader:one", "", "set /a x", "Insufficient permission"),
            ("idle:one", "", "get /a", "AuthFailed"),
            ("app:two", "", "get /a", "AuthFailed"),
            ("", "", "get /a", "AuthFailed"),
        ],
    );
    run(&cluster, "access remove app");
    assert_etcdctl("--user app:one get a", "authentication failed");
}

#[test]
fn without_tls_administration_takes_a_password_unless_it_brings_the_meta_store_up() {
    let mut cluster = start(3, &[]);
    enable_users(&endpoints(&cluster));
    let secret = format!(":{}", config(&cluster, N1).secret.0);
    let said = |cluster: &ScratchCluster, login: &str, words: &str| {
        let mut command = stratum(cluster, &Vec::from_iter(words.split(' ')));
        all_output(command.env("STRATUM_LOGIN", login))
    };
    for login in ["", ":", "root:wrong", "app:one", ":top"] {
        for words in ["access grant app admin cluster", "resume"] {
            assert!(said(&cluster, login, words).contains("STRATUM_LOGIN"), "{login} {words}");
        }
    }
    for login in ["root:top", &secret] {
        assert!(said(&cluster, login, "access list").contains("apps"));
    }

    cluster.ids().into_iter().for_each(|id| cluster.kill(id));
    cluster.restart(N1).unwrap();
    assert!(comes_true(|| cluster.status().is_ok()));
    let is_held_up = |words| said(&cluster, "", words).contains("who may administer");
    assert!(is_held_up("access remove app"));
    assert!(!is_held_up("resume") && !is_held_up("recover"));

    // No etcd client has called since the restart.
    cluster.restart_all().unwrap();
    assert!(comes_true(|| said(&cluster, "", "resume").contains("STRATUM_LOGIN")));
}

#[test]
fn zookeepers_config_lists_the_replicas_if_asked_to() {
    let cluster = start(3, &["--tune", "zookeeper_lists_servers=true"]);
    assert!(comes_true(|| zk_cli(&cluster, "", "", "config").contains("version=")));
    let listed = zk_cli(&cluster, "", "", "config -c");
    for node in &cluster.file.nodes {
        assert!(listed.contains(node.zookeeper.as_ref().unwrap()), "{listed}");
    }
}

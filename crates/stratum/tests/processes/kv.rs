//! The key-value store, as `etcdctl` and the official Go client find it, and against Debian's etcd.

use std::io::{BufRead, BufReader, Write};
use std::process::{Child, ChildStdout, Command, Stdio};
use std::sync::LazyLock;

use anyhow::ensure;
use stratum::node::http::Seal;
use stratum::scratch_cluster::{ScratchCluster, eventually};
use stratum_host::real::unused_address;

use crate::start;

const SOURCES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../clients/compat/etcd");
const NOT_INSTALLED: &str = "a program is missing; run `scripts/setup test`";

/// A process that ends with the test.
struct Running(Child, std::io::Lines<BufReader<ChildStdout>>);

impl Running {
    fn start(command: &mut Command) -> Self {
        let command = command.stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut child = command.spawn().expect(NOT_INSTALLED);
        let lines = BufReader::new(child.stdout.take().unwrap()).lines();
        Self(child, lines)
    }

    fn line(&mut self) -> String {
        self.1.next().expect("it ended early").unwrap()
    }

    /// Sends an empty line, and waits for one in return.
    fn converse(&mut self) {
        writeln!(self.0.stdin.as_mut().unwrap()).unwrap();
        self.line();
    }

    /// Closes its input, and returns the rest of its output.
    fn finish(mut self) -> anyhow::Result<String> {
        drop(self.0.stdin.take());
        let printed = self.1.by_ref().collect::<Result<Vec<_>, _>>()?.join("\n");
        ensure!(self.0.wait()?.success(), "it failed, after printing: {printed}");
        Ok(printed)
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

fn go_client(arguments: &[&str]) -> Running {
    static PROGRAM: LazyLock<&str> = LazyLock::new(|| {
        let program = concat!(env!("CARGO_TARGET_TMPDIR"), "/etcd-compat");
        let build = ["build", "-C", SOURCES, "-buildvcs=false", "-o", program];
        Running::start(Command::new("go").args(build)).finish().unwrap();
        program
    });
    Running::start(Command::new(*PROGRAM).args(arguments))
}

fn endpoints(cluster: &ScratchCluster) -> String {
    Vec::from_iter(cluster.file.nodes.iter().flat_map(|node| node.etcd.clone())).join(",")
}

#[test]
fn random_calls_get_the_same_answers_and_events_as_from_etcd() {
    let (cluster, theirs) = (start(1, &[]), unused_address());
    let (url, peer_url) = (format!("http://{theirs}"), format!("http://{}", unused_address()));
    let mut etcd = Command::new("etcd");
    etcd.args(["--listen-client-urls", &url, "--advertise-client-urls", &url]);
    etcd.args(["--listen-peer-urls", &peer_url, "--unsafe-no-fsync", "--data-dir"]);
    let _etcd = Running::start(etcd.arg(cluster.folder().join("etcd")).stderr(Stdio::null()));
    go_client(&["differential", &endpoints(&cluster), &theirs]).finish().unwrap();
}

#[test]
fn the_concurrency_package_works() {
    let cluster = start(3, &[]);
    go_client(&["recipes", &endpoints(&cluster)]).finish().unwrap();
    eventually(|| cluster.verify()).unwrap();
}

#[test]
fn histories_watches_and_leases_hold_under_kills_pauses_and_seals() {
    let mut cluster = start(5, &[]);
    let mut load = go_client(&["load", &endpoints(&cluster)]);
    let home = |cluster: &ScratchCluster| eventually(|| cluster.status()).unwrap().shards.remove(0);
    for fault in ["kill", "pause", "seal", "wipe", "pause", "kill"] {
        load.converse();
        let shard = home(&cluster).status;
        let victim = shard.sequencer.unwrap();
        let seal = format!("/v1/shards/{}/seal", shard.id);
        match fault {
            "kill" => cluster.kill(victim),
            "wipe" => cluster.wipe(victim).unwrap(),
            "pause" => cluster.pause(victim),
            _ => eventually(|| cluster.admin().post(&seal, &Seal::default())).unwrap(),
        }
        load.converse();
        match fault {
            "kill" | "wipe" => cluster.restart(victim).unwrap(),
            _ => cluster.resume(victim),
        }
        cluster.await_healthy().unwrap();
    }
    println!("{}", load.finish().unwrap());
    assert_eq!(home(&cluster).databases, ["table", "namespace", "kv"]);
    eventually(|| cluster.verify()).unwrap();
}

#[test]
fn etcdctl_works() {
    let cluster = start(3, &[]);
    let etcdctl = |line: &str| {
        let mut command = Command::new("etcdctl");
        command.args(["--endpoints", &endpoints(&cluster)]).env("ETCDCTL_API", "3");
        Running::start(
            command.args(["--dial-timeout=99s", "--command-timeout=99s"]).args(line.split(' ')),
        )
    };
    let run = |line: &str| etcdctl(line).finish().unwrap();
    assert_eq!(run("put app/a 1"), "OK");
    let mut watch = etcdctl("watch --prefix app/ --rev 1");
    let mut txn = etcdctl("txn");
    write!(txn.0.stdin.as_mut().unwrap(), "value(\"app/a\") = \"1\"\n\nput app/a 2\n\n\n").unwrap();
    assert_eq!(txn.finish().unwrap(), "SUCCESS\n\nOK");
    assert_eq!(run("get app/a --rev 2"), "app/a\n1");

    let granted = run("lease grant 600");
    let lease = granted.split(' ').nth(1).unwrap();
    run(&format!("put app/b 3 --lease {lease}"));
    assert!(run(&format!("lease keep-alive --once {lease}")).contains("TTL(600)"));
    assert!(run(&format!("lease timetolive --keys {lease}")).contains("keys([app/b])"));
    run(&format!("lease revoke {lease}"));
    assert_eq!(run("get --prefix app/"), "app/a\n2");
    let told = [(); 11].map(|()| watch.line()).join(" ");
    assert_eq!(told, "PUT app/a 1 PUT app/a 2 PUT app/b 3 DELETE app/b");

    assert_eq!(run("lock --ttl 600 door echo inside"), "inside");
    let mut candidate = etcdctl("elect chief ada");
    let key = candidate.line();
    let mut observer = etcdctl("elect --listen chief");
    assert_eq!([observer.line(), observer.line()], [key, "ada".into()]);

    assert_eq!(run("compact 3"), "compacted revision 3");
    assert!(etcdctl("get app/a --rev 2").finish().is_err());
    assert_eq!(run("member list").lines().count(), 3);
    assert_eq!(run("endpoint status").matches("3.5.13").count(), 3);
}

//! The key-value store, as `etcdctl` and the official Go client find it, and against Debian's etcd.

use std::io::{BufRead, BufReader, Lines, Write};
use std::process::{Child, ChildStdout, Command, Stdio};
use std::sync::LazyLock;

use anyhow::{Context, Result, ensure};
use stratum::node::http::Seal;
use stratum_host::real::unused_address;
use stratum_lab::scratch_cluster::{ScratchCluster, eventually};
use tempfile::NamedTempFile;

use crate::start;

const SOURCES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../testing/compat/etcd");
const NOT_INSTALLED: &str = "a program is missing; run `scripts/setup test`";

/// A process that ends with the test.
pub(crate) struct Running {
    child: Child,
    lines: Lines<BufReader<ChildStdout>>,
    complaints: NamedTempFile,
}

impl Running {
    pub(crate) fn start(command: &mut Command) -> Self {
        let complaints = NamedTempFile::new().unwrap();
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(complaints.reopen().unwrap());
        let mut child = command.spawn().expect(NOT_INSTALLED);
        Self { lines: BufReader::new(child.stdout.take().unwrap()).lines(), child, complaints }
    }

    pub(crate) fn say(&mut self, text: &str) {
        // If it has ended, reading from it tells why.
        let _ = self.child.stdin.as_mut().unwrap().write_all(text.as_bytes());
    }

    pub(crate) fn line(&mut self) -> Result<String> {
        Ok(self.lines.next().with_context(|| self.failure())??)
    }

    /// Closes its input, and returns the rest of its output.
    pub(crate) fn finish(mut self) -> Result<String> {
        drop(self.child.stdin.take());
        let printed = self.lines.by_ref().collect::<Result<Vec<_>, _>>()?.join("\n");
        ensure!(self.child.wait()?.success(), "{printed}\n{}", self.failure());
        Ok(printed)
    }

    fn failure(&self) -> String {
        format!("it failed: {}", std::fs::read_to_string(self.complaints.path()).unwrap())
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

pub(crate) fn go_client(arguments: &[&str]) -> Running {
    static PROGRAM: LazyLock<&str> = LazyLock::new(|| {
        let program = concat!(env!("CARGO_TARGET_TMPDIR"), "/etcd-compat");
        let build = ["build", "-C", SOURCES, "-buildvcs=false", "-o", program];
        Running::start(Command::new("go").args(build)).finish().unwrap();
        program
    });
    Running::start(Command::new(*PROGRAM).args(arguments))
}

pub(crate) fn endpoints(cluster: &ScratchCluster) -> String {
    Vec::from_iter(cluster.file.nodes.iter().flat_map(|node| node.etcd.clone())).join(",")
}

/// With its address.
pub(crate) fn real_etcd(cluster: &ScratchCluster) -> (String, Running) {
    let theirs = unused_address();
    let (url, peer_url) = (format!("http://{theirs}"), format!("http://{}", unused_address()));
    let mut etcd = Command::new("etcd");
    etcd.args(["--listen-client-urls", &url, "--advertise-client-urls", &url]);
    etcd.args(["--listen-peer-urls", &peer_url, "--unsafe-no-fsync", "--data-dir"]);
    (theirs, Running::start(etcd.arg(cluster.folder().join("etcd"))))
}

/// Runs a script that causes no fault, once.
fn on_a_new_cluster(nodes: u32, script: impl FnOnce(&ScratchCluster) -> Result<()>) {
    let cluster = start(nodes, &[]);
    script(&cluster).unwrap();
    eventually(|| cluster.verify()).unwrap();
}

/// On a starved machine a node may refuse a call. These two refusals change nothing, so that one
/// command of `etcdctl` is given again, with the number of the attempt. Any other failure stands.
fn again_if_refused<T>(command: impl Fn(u32) -> Result<T>) -> Result<T> {
    let refusals = ["Error: etcdserver: no leader", "Error: etcdserver: too many requests"];
    for attempt in 0..100 {
        match command(attempt) {
            Err(why) if refusals.iter().any(|it| why.to_string().trim_end().ends_with(it)) => {
                println!("{why}");
                std::thread::sleep(std::time::Duration::from_millis(500));
            }
            outcome => return outcome,
        }
    }
    command(100)
}

#[test]
fn random_calls_get_the_same_answers_and_events_as_from_etcd() {
    on_a_new_cluster(1, |cluster| {
        let (theirs, _etcd) = real_etcd(cluster);
        println!("{}", go_client(&["differential", &endpoints(cluster), &theirs]).finish()?);
        Ok(())
    });
}

#[test]
fn the_concurrency_package_works() {
    on_a_new_cluster(3, |cluster| go_client(&["recipes", &endpoints(cluster)]).finish().map(drop));
}

#[test]
fn histories_watches_and_leases_hold_under_kills_pauses_and_seals() {
    let mut cluster = start(5, &[]);
    let mut load = go_client(&["load", &endpoints(&cluster)]);
    let home = |cluster: &ScratchCluster| eventually(|| cluster.status()).unwrap().shards.remove(0);
    let mut let_it_go_on = || {
        load.say("\n");
        load.line().unwrap()
    };
    for fault in ["kill", "pause", "seal", "wipe", "pause", "kill"] {
        let_it_go_on();
        let shard = home(&cluster).status;
        let victim = shard.sequencer.unwrap();
        let seal = format!("/v1/shards/{}/seal", shard.id);
        match fault {
            "kill" => cluster.kill(victim),
            "wipe" => cluster.wipe(victim).unwrap(),
            "pause" => cluster.pause(victim),
            _ => eventually(|| cluster.admin().post(&seal, &Seal::default())).unwrap(),
        }
        let_it_go_on();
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
    on_a_new_cluster(3, use_etcdctl);
}

fn use_etcdctl(cluster: &ScratchCluster) -> Result<()> {
    let etcdctl =
        |line: &str| Running::start(crate::etcdctl(&endpoints(cluster)).args(line.split(' ')));
    let run = |line: &str| again_if_refused(|_| etcdctl(line).finish());
    assert_eq!(run("put app/a 1")?, "OK");
    let mut watch = etcdctl("watch --prefix app/ --rev 1");
    let swapped = again_if_refused(|_| {
        let mut txn = etcdctl("txn");
        txn.say("value(\"app/a\") = \"1\"\n\nput app/a 2\n\n\n");
        txn.finish()
    });
    assert_eq!(swapped?, "SUCCESS\n\nOK");
    assert_eq!(run("get app/a --rev 2")?, "app/a\n1");

    let granted = run("lease grant 600")?;
    let lease = granted.split(' ').nth(1).unwrap();
    run(&format!("put app/b 3 --lease {lease}"))?;
    assert!(run(&format!("lease keep-alive --once {lease}"))?.contains("TTL(600)"));
    assert!(run(&format!("lease timetolive --keys {lease}"))?.contains("keys([app/b])"));
    run(&format!("lease revoke {lease}"))?;
    assert_eq!(run("get --prefix app/")?, "app/a\n2");
    let told = (0..11).map(|_| watch.line()).collect::<Result<Vec<_>>>()?.join(" ");
    assert_eq!(told, "PUT app/a 1 PUT app/a 2 PUT app/b 3 DELETE app/b");

    // These make several calls, so one that is refused halfway may leave a key under its name.
    let lock = |attempt| etcdctl(&format!("lock --ttl 600 frontend{attempt} echo inside")).finish();
    assert_eq!(again_if_refused(lock)?, "inside");
    let (name, key, _candidate) = again_if_refused(|attempt| {
        let name = format!("chief{attempt}-");
        let mut candidate = etcdctl(&format!("elect {name} ada"));
        Ok((name, candidate.line()?, candidate))
    })?;
    let mut observer = etcdctl(&format!("elect --listen {name}"));
    assert_eq!([observer.line()?, observer.line()?], [key, "ada".into()]);

    assert_eq!(run("compact 3")?, "compacted revision 3");
    assert!(run("get app/a --rev 2").unwrap_err().to_string().contains("has been compacted"));
    assert_eq!(run("member list")?.lines().count(), 3);
    assert_eq!(run("endpoint status")?.matches("3.5.26").count(), 3);
    Ok(())
}

//! The Debian package, and the command of the Kubernetes manifest.

use std::fs::{self, File};
use std::net::TcpStream;
use std::process::Command;

use anyhow::ensure;
use serde_json::{Value as Json, json};
use stratum::admin_client::AdminClient;
use stratum::node::VERSION;
use stratum_lab::scratch_cluster::{ScratchCluster, comes_true, eventually};
use stratum_tls::{Dialer, Files};

use crate::documents::{read, repository};
use crate::node::KillOnDrop;
use crate::{PROGRAM, printed_by, start};

#[test]
fn the_packages_program_starts_a_cluster_and_says_the_releases_version() {
    let root = tempfile::tempdir().unwrap();
    let mut packing = Command::new(repository().join("scripts/package"));
    packing.arg(PROGRAM).arg(root.path());
    let mut unpacking = Command::new("dpkg-deb");
    unpacking.args(["--extract", printed_by(packing).trim()]).arg(root.path());
    printed_by(unpacking);

    let program = root.path().join("usr/bin/stratum");
    let cluster = ScratchCluster::start(&program, 1, &[]).unwrap();
    let mut status = Command::new(program);
    status.args(["status", "--node", &cluster.file.nodes[0].http]).current_dir(root.path());
    let says_version =
        |text: &[u8]| String::from_utf8_lossy(text).contains(&format!("version    {VERSION}\n"));
    assert!(comes_true(|| says_version(&status.output().unwrap().stdout)));
    assert_eq!(env!("CARGO_PKG_VERSION"), VERSION);
    assert!(read("deploy/Containerfile").contains(&format!("/stratum_{VERSION}_")));
    assert!(read("docs/install.md").contains(&format!("/stratum_{VERSION}_")));
    assert!(read("CHANGELOG.md").contains(&format!("\n## {VERSION}\n")));
    assert!(read("deploy/kubernetes.yml").contains(&format!("/stratum:{VERSION}\n")));
}

/// Gives a command until it succeeds, and returns what it printed.
pub(super) fn insist(mut command: Command) -> String {
    let attempt = || {
        let output = command.output()?;
        ensure!(
            output.status.success(),
            "{command:?}: {}",
            String::from_utf8_lossy(&output.stderr)
        );
        Ok(String::from_utf8(output.stdout)?)
    };
    eventually(attempt).unwrap()
}

/// Runs the manifest's command, in the folder and on spare addresses of a scratch cluster.
struct Pods(ScratchCluster);

impl Pods {
    fn host(&self, pod: u8) -> String {
        crate::members::spare_host(&self.0, pod)
    }

    fn start(&self, pod: u8) -> KillOnDrop {
        let (manifest, folder) = (read("deploy/kubernetes.yml"), self.0.folder().display());
        let block = manifest.split_once("- |\n").unwrap().1.split_once(" env:").unwrap().0;
        let mut script = Vec::from_iter(block.lines().map(str::trim))
            .join("\n")
            .replace("/tmp/stratum", &format!("{folder}/pod{pod}"))
            .replace("/var/lib/stratum/", &format!("{folder}/pod{pod}-"))
            .replace("/etc/stratum", &folder.to_string())
            .replace("exec stratum", &format!("exec '{PROGRAM}'"))
            .replace("$POD.nodes.stratum.svc", &self.host(pod))
            .replace("0.0.0.0", &self.host(pod));
        for seed in 0..5 {
            script = script.replace(&format!("stratum-{seed}.nodes.stratum.svc"), &self.host(seed));
        }
        let mut shell = Command::new("sh");
        shell
            .args(["-ec", &script])
            .stderr(File::create(format!("{folder}/pod{pod}.log")).unwrap());
        shell.env("POD", format!("stratum-{pod}")).env("SECRET", "sixteen characters or more");
        KillOnDrop(shell.spawn().unwrap())
    }

    fn command(&self, line: &str) -> Command {
        let mut command = Command::new(PROGRAM);
        command.args(line.split(' ')).env("STRATUM_CERTS", self.0.folder().join("certs"));
        command
    }

    /// At the first pod.
    fn run(&self, line: &str) -> String {
        let port = match line.split(' ').next() {
            Some("table") => 7001,
            Some("ns") => 7002,
            _ => 7000,
        };
        insist(self.command(&format!("{line} --node {}:{port}", self.host(0))))
    }

    fn probe(&self, pod: u8, path: &str) -> String {
        let port = AdminClient::new(vec![format!("{}:7010", self.host(pod))], &Dialer::default());
        port.get_text(path).unwrap_or_else(|why| why.to_string())
    }

    fn await_probe(&self, pod: u8, path: &str, words: &str) {
        let log = || fs::read_to_string(self.0.folder().join(format!("pod{pod}.log"))).unwrap();
        let is_said = comes_true(|| self.probe(pod, path).contains(words));
        assert!(is_said, "{}\n{}", self.probe(pod, path), log());
    }
}

#[test]
fn named_pods_are_probed_without_certificates_and_serve_every_database() {
    let pods = Pods(start(1, &[]));
    printed_by(pods.command("certs init"));
    let _running = Vec::from_iter((0..5).map(|pod| {
        printed_by(pods.command(&format!("certs node stratum-{pod} {}", pods.host(pod))));
        pods.start(pod)
    }));
    (0..5).for_each(|pod| pods.await_probe(pod, "/healthz", "not ready"));
    pods.run("init --nodes 5");
    let connect = |_| TcpStream::connect((pods.host(0), 7010)).unwrap();
    let _idle = Vec::from_iter((0..100).map(connect));
    (0..5).for_each(|pod| pods.await_probe(pod, "/healthz", "ok\n"));
    for path in ["/", "/metrics", "/v1/status"] {
        pods.await_probe(0, path, "404 Not Found");
    }

    assert!(comes_true(|| pods.run("node list").contains("n0     stratum-0 active")));
    pods.run("shard seal s1 --sequencer stratum-0");
    pods.run("table --timeout 120 create t");
    pods.run("table put t p s colour=red");
    assert!(pods.run("table get t p s").contains("colour=red"));
    pods.run("ns set /colour blue");
    assert!(pods.run("ns get /colour").contains("blue"));

    // To etcd's clients, a member with the ID 0 is nobody.
    let root = Dialer::with_tls(Files::in_folder(&pods.0.folder().join("certs"), "root")).unwrap();
    let etcd = AdminClient::new(vec![format!("{}:7003", pods.host(0))], &root);
    let list: Json = eventually(|| etcd.post("/v3/cluster/member/list", &json!({}))).unwrap();
    let first = list["members"].as_array().unwrap().iter().find(|it| it["name"] == "n0");
    assert_eq!(first.unwrap()["ID"], "4294967296", "{list}");
    assert_eq!(list["header"]["member_id"], "4294967296", "{list}");
}

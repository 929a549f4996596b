//! The queue on real processes.

use std::process::Command;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::thread;

use serde_json::{Value, json};
use stratum::admin_client::AdminClient;
use stratum::node::config::{Config, Port};
use stratum_lab::scratch_cluster::{ScratchCluster, comes_true, eventually};
use stratum_types::NodeId;

const PROGRAM: &str = env!("CARGO_BIN_EXE_queue");
const JOBS: usize = 300;
const WORKERS: usize = 3;

fn frontends(cluster: &ScratchCluster) -> Vec<String> {
    let config = |node| Config::read(&cluster.folder().join(format!("{node}.toml"))).unwrap();
    cluster.ids().into_iter().map(|node| config(node).address(Port::Extension)).collect()
}

/// Sends each command to the next node, and again to the one after, until it has two answers.
struct Client {
    nodes: Vec<AdminClient>,
    turn: usize,
    session: String,
    request: u64,
}

impl Client {
    fn new(cluster: &ScratchCluster) -> Self {
        let node = |frontend| AdminClient::new(vec![frontend], &cluster.dialer());
        let nodes = Vec::from_iter(frontends(cluster).into_iter().map(node));
        let session = eventually(|| nodes[0].post("/sessions", &())).unwrap();
        Self { nodes, turn: 0, session, request: 0 }
    }

    fn send(&mut self, command: Value) -> Value {
        self.request += 1;
        let path = format!("/queue?session={}&request={}", self.session, self.request);
        let mut attempt = || {
            self.turn += 1;
            self.nodes[self.turn % self.nodes.len()].post::<Value>(&path, &command)
        };
        let answer = eventually(&mut attempt).unwrap();
        assert_eq!(eventually(attempt).unwrap(), answer, "a retry got another answer");
        answer
    }

    /// Returns the jobs that it finished. It walks away from every tenth job's first claim.
    fn work(&mut self, finished: &AtomicUsize) -> Vec<Value> {
        let mut jobs = Vec::new();
        while finished.load(Relaxed) < JOBS {
            let job = self.send(json!({"claim": {"seconds": 2}}))["Ok"].take();
            if job["id"].as_u64().is_some_and(|id| id % 10 > 0 || job["attempt"] != 1) {
                let finish = json!({"finish": {"id": job["id"], "attempt": job["attempt"]}});
                if self.send(finish).get("Ok").is_some() {
                    finished.fetch_add(1, Relaxed);
                    jobs.push(job);
                }
            }
        }
        jobs
    }
}

#[test]
fn every_job_is_finished_once_though_nodes_die_and_workers_give_up() {
    let mut cluster = ScratchCluster::start(PROGRAM, 5, &[]).unwrap();
    let (finished, mut producer) = (&AtomicUsize::new(0), Client::new(&cluster));
    let workers = [(); WORKERS].map(|()| Client::new(&cluster));
    let mut jobs: Vec<Value> = thread::scope(|scope| {
        let workers = workers.map(|mut worker| scope.spawn(move || worker.work(finished)));
        for id in 1..=JOBS {
            assert_eq!(
                producer.send(json!({"push": {"work": format!("job {id}")}}))["Ok"]["id"],
                id
            );
            match id {
                50 => cluster.kill(NodeId(2)),
                100 => cluster.kill(NodeId(3)),
                150 => [2, 3].into_iter().for_each(|node| cluster.restart(NodeId(node)).unwrap()),
                200 => cluster.restart_all().unwrap(),
                250 => cluster.wipe(NodeId(4)).and_then(|()| cluster.restart(NodeId(4))).unwrap(),
                _ => {}
            }
        }
        workers.into_iter().flat_map(|worker| worker.join().unwrap()).collect()
    });

    jobs.sort_by_key(|job| job["id"].as_u64());
    let expected = Vec::from_iter((1..=JOBS).map(|id| json!(format!("job {id}"))));
    assert_eq!(Vec::from_iter(jobs.iter().map(|job| job["work"].clone())), expected);
    cluster.await_healthy().unwrap();
    assert!(comes_true(|| cluster.verify().is_ok()));
    assert_eq!(eventually(|| producer.nodes[3].get::<Value>("/queue")).unwrap(), Value::Null);
}

#[test]
fn the_tutorials_commands_print_what_it_shows() {
    let cluster = ScratchCluster::start(PROGRAM, 5, &[]).unwrap();
    let databases = || Some(cluster.status().ok()?.shards.pop()?.databases.join(" "));
    assert!(comes_true(|| databases().is_some_and(|it| it == "table namespace kv work-queue")));
    let tutorial = include_str!("../../../docs/write-a-database.md");
    let (_, transcript) = tutorial.split_once("```console\n").unwrap();
    let mut transcript = transcript.split_once("```").unwrap().0.to_owned();
    for (index, frontend) in frontends(&cluster).iter().enumerate() {
        transcript = transcript.replace(&format!("localhost:70{index}9"), frontend);
        eventually(|| {
            AdminClient::new(vec![frontend.clone()], &cluster.dialer()).get_text("/queue")
        })
        .unwrap();
    }
    let (commands, shown): (Vec<_>, Vec<_>) =
        transcript.lines().partition(|it| it.starts_with("$ "));
    let script = Vec::from_iter(commands.iter().map(|command| &command[2..])).join("\n");
    let output = Command::new("bash").args(["-ec", &script]).env("no_proxy", "*").output().unwrap();
    assert_eq!(Vec::from_iter(String::from_utf8_lossy(&output.stdout).lines()), shown);
}

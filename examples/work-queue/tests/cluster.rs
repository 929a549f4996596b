//! The queues on real processes.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::thread;

use serde_json::{Value, json};
use stratum::admin_client::AdminClient;
use stratum::prelude::{JsonPage, NodeId, anyhow};
use stratum_lab::scratch_cluster::{ScratchCluster, comes_true, eventually};

const PROGRAM: &str = env!("CARGO_BIN_EXE_queue");
const JOBS: usize = 300;
const WORKERS: usize = 3;
const QUEUES: usize = 20;

/// Sends each command to the next node, and again to the one after, until it has two answers.
struct Client {
    nodes: Vec<AdminClient>,
    turn: usize,
    session: String,
    request: u64,
}

impl Client {
    fn new(cluster: &ScratchCluster) -> Self {
        let nodes = Vec::from_iter(cluster.ids().into_iter().map(|id| cluster.frontend(id)));
        let session = eventually(|| nodes[0].post("/sessions", &())).unwrap();
        Self { nodes, turn: 0, session, request: 0 }
    }

    fn next_node(&mut self) -> &AdminClient {
        self.turn += 1;
        &self.nodes[self.turn % self.nodes.len()]
    }

    fn send(&mut self, queue: &str, action: Value) -> Value {
        self.request += 1;
        let path = format!("/queues/{queue}?session={}&request={}", self.session, self.request);
        let mut attempt = || self.next_node().post::<Value>(&path, &action);
        let answer = eventually(&mut attempt).unwrap();
        assert_eq!(eventually(attempt).unwrap(), answer, "a retry got another answer");
        answer
    }

    /// Reads each page through another node.
    fn list(&mut self) -> Vec<(String, Value)> {
        let (mut items, mut next) = (Vec::new(), Some(String::new()));
        while let Some(cursor) = next {
            let path = format!("/waiting?limit=7&cursor={cursor}");
            let page: JsonPage<_> = eventually(|| self.next_node().get(&path)).unwrap();
            items.extend(page.items);
            next = page.next;
        }
        items
    }

    /// Goes on from `cursor` at the next node, for up to three batches, and moves the cursor on.
    fn watch(&mut self, path: &str, cursor: &mut String) -> Vec<Value> {
        let path = format!("{path}?cursor={cursor}");
        let lines = eventually(|| self.next_node().get_lines::<Value>(&path)).unwrap();
        let mut changes = Vec::new();
        for line in lines.map_while(anyhow::Result::ok).take(3) {
            assert_ne!(line["code"], "expired");
            let Some(next) = line["cursor"].as_str() else { break };
            changes.extend(line["changes"].as_array().unwrap().iter().cloned());
            *cursor = next.into();
        }
        changes
    }

    /// Returns the jobs that it finished. It walks away from every tenth job's first claim.
    fn work(&mut self, finished: &AtomicUsize) -> Vec<Value> {
        let mut jobs = Vec::new();
        while finished.load(Relaxed) < JOBS {
            let job = self.send("chores", json!({"claim": {"seconds": 2}}))["Ok"].take();
            if job["id"].as_u64().is_some_and(|id| id % 10 > 0 || job["attempt"] != 1) {
                let finish = json!({"finish": {"id": job["id"], "attempt": job["attempt"]}});
                if self.send("chores", finish).get("Ok").is_some() {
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
                producer.send("chores", json!({"push": {"work": format!("job {id}")}}))["Ok"]["id"],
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
    assert_eq!(
        eventually(|| producer.nodes[3].get::<Value>("/queues/chores")).unwrap(),
        Value::Null
    );
}

/// The changes of each job, by its queue and its ID.
type Histories = BTreeMap<(String, u64), Vec<Value>>;

fn histories(changes: Vec<Value>) -> Histories {
    let mut histories = Histories::new();
    for change in changes {
        let job = (change["partition"].as_str().unwrap().into(), change["key"].as_u64().unwrap());
        histories.entry(job).or_default().push(change);
    }
    histories
}

/// Pushes a job, and for every third also claims one and lets the claim lapse. Returns the changes
/// that a watcher is owed for those.
fn push_and_abandon(client: &mut Client, number: usize) -> Vec<Value> {
    let queue = &format!("queue-{}", number % QUEUES);
    let change = |job: &Value, value: &Value, cause| {
        let key = &job["id"];
        json!({"partition": queue, "key": key, "value": value, "cause": cause})
    };
    let job = &client.send(queue, json!({"push": {"work": format!("job {number}")}}))["Ok"];
    let mut owed = vec![change(job, job, "Command")];
    if number.is_multiple_of(3) {
        let job = &client.send(queue, json!({"claim": {"seconds": 1}}))["Ok"];
        owed.extend([change(job, &Value::Null, "Command"), change(job, job, "Timer")]);
    }
    owed
}

#[test]
fn a_watch_and_a_listing_miss_nothing_though_shards_split_and_nodes_die() {
    let mut cluster = ScratchCluster::start(PROGRAM, 7, &["--shards", "2"]).unwrap();
    let (mut producer, mut watcher) = (Client::new(&cluster), Client::new(&cluster));
    let (mut cursor, mut owed) = (String::new(), Vec::new());
    assert_eq!((producer.list(), watcher.watch("/watch", &mut cursor)), (vec![], vec![]));
    let watching = thread::spawn(move || {
        let mut changes = Vec::new();
        comes_true(|| {
            changes.extend(watcher.watch("/watch", &mut cursor));
            changes.len() >= JOBS + 2 * (JOBS / 3)
        });
        changes
    });
    for number in 1..=JOBS {
        owed.extend(push_and_abandon(&mut producer, number));
        match number {
            60 | 240 => cluster.split_shards_of("work-queue").unwrap(),
            120 => [2, 3].into_iter().for_each(|node| cluster.kill(NodeId(node))),
            180 => [2, 3].into_iter().for_each(|node| cluster.restart(NodeId(node)).unwrap()),
            _ => {}
        }
    }
    let owed = histories(owed);
    assert_eq!(histories(watching.join().unwrap()), owed);

    let shards = cluster.status().unwrap().shards;
    assert!(shards.iter().filter(|it| it.status.datasets.contains_key("work-queue")).count() >= 8);
    let mut listed = producer.list();
    listed.sort_by_key(|(queue, job)| (queue.clone(), job["id"].as_u64()));
    let last =
        owed.into_iter().map(|((queue, _), mut it)| (queue, it.pop().unwrap()["value"].take()));
    assert_eq!(listed, Vec::from_iter(last));

    // A new watch of one queue is sent its jobs and no others, and its cursor fits no other watch.
    let mut cursor = String::new();
    let one = producer.watch("/watch/queue-1", &mut cursor);
    let jobs = listed.iter().filter(|(queue, _)| queue == "queue-1").map(|(_, job)| job);
    assert!(one.iter().map(|change| &change["value"]).eq(jobs), "{one:?}");
    let mixed_up = producer.next_node().get::<Value>(&format!("/waiting?cursor={cursor}"));
    assert!(format!("{:#}", mixed_up.unwrap_err()).contains("not from this listing"));
    let refusal = producer.next_node().get_lines::<Value>(&format!("/watch?cursor={cursor}")).err();
    assert!(refusal.unwrap().to_string().contains("not from a watch of these keys"));
}

#[test]
fn the_tutorials_commands_print_what_it_shows() {
    let cluster = ScratchCluster::start(PROGRAM, 5, &[]).unwrap();
    let databases = || Some(cluster.status().ok()?.shards.pop()?.databases.join(" "));
    assert!(comes_true(|| databases().is_some_and(|it| it == "table namespace kv work-queue")));
    for id in cluster.ids() {
        eventually(|| cluster.frontend(id).get_text("/queues/chores")).unwrap();
    }
    cluster.check_transcript(include_str!("../../../docs/database-guide.md")).unwrap();
}

//! The registry's HTTP API, on real processes.

use registry::MAX_INSTANCES;
use serde_json::{Value, json};
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::thread;
use std::time::{Duration, Instant};
use stratum::admin_client::AdminClient;
use stratum::prelude::{JsonPage, NodeId, anyhow};
use stratum_lab::scratch_cluster::{ScratchCluster, comes_true, eventually};

const PROGRAM: &str = env!("CARGO_BIN_EXE_registry");

/// Each instance's events in order, by `service/id`. There is no order between services.
type Histories = BTreeMap<String, Vec<(String, Value)>>;

fn instance(ttl_seconds: u64) -> Value {
    json!({ "address": "10.0.0.1:80", "metadata": { "zone": "a" }, "ttl_seconds": ttl_seconds })
}

fn name_of(item: &Value) -> String {
    format!("{}/{}", item["service"].as_str().unwrap(), item["id"].as_str().unwrap())
}

/// Makes every call at another node than the last.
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

    /// Sends the command until two nodes have answered, as if the first answer had been lost.
    fn send(&mut self, path: &str, body: &Value) -> Value {
        self.request += 1;
        let path = format!("/services/{path}?session={}&request={}", self.session, self.request);
        let mut attempt = || self.next_node().post::<Value>(&path, body);
        let answer = eventually(&mut attempt).unwrap();
        assert_eq!(eventually(attempt).unwrap(), answer, "a retry got another answer");
        answer
    }

    fn lookup(&mut self, service: &str) -> BTreeMap<String, Value> {
        eventually(|| self.next_node().get(&format!("/services/{service}"))).unwrap()
    }

    fn list(&mut self) -> Vec<String> {
        let (mut names, mut next) = (Vec::new(), Some(String::new()));
        while let Some(cursor) = next {
            let path = format!("/instances?limit=7&cursor={cursor}");
            let page: JsonPage<Value> = eventually(|| self.next_node().get(&path)).unwrap();
            names.extend(page.items.iter().map(name_of));
            next = page.next;
        }
        names.sort();
        names
    }
}

struct Watcher {
    client: Client,
    path: &'static str,
    cursor: String,
    seen: Histories,
}

impl Watcher {
    fn new(cluster: &ScratchCluster, path: &'static str) -> Self {
        let client = Client::new(cluster);
        let mut watcher = Self { client, path, cursor: String::new(), seen: Histories::new() };
        assert!(comes_true(|| watcher.hop()));
        watcher
    }

    /// Goes on at the next node for up to three batches, and says whether it has caught up.
    fn hop(&mut self) -> bool {
        let path = format!("{}?cursor={}", self.path, self.cursor);
        let lines = eventually(|| self.client.next_node().get_lines::<Value>(&path)).unwrap();
        let mut is_synced = false;
        for line in lines.map_while(anyhow::Result::ok).take(3) {
            assert_ne!(line["code"], "expired");
            let Some(cursor) = line["cursor"].as_str() else { break };
            for change in line["changes"].as_array().unwrap() {
                let event = (change["event"].as_str().unwrap().into(), change["instance"].clone());
                self.seen.entry(name_of(change)).or_default().push(event);
            }
            (self.cursor, is_synced) = (cursor.into(), line["is_synced"] == true);
        }
        is_synced
    }
}

/// Registers an instance that expires, deregisters or stays, and gives the events that are owed.
fn live_one_life(client: &mut Client, number: u64) -> (String, Vec<(String, Value)>) {
    let (service, id) = (format!("s{}", number % 20), format!("i{number}"));
    let name = format!("{service}/{id}");
    let body = instance(if number.is_multiple_of(3) { 1 } else { 3600 });
    let ok = json!({ "Ok": body });
    assert_eq!(client.send(&name, &body), ok);
    let mut owed = vec![("registered".into(), body.clone())];
    match number % 3 {
        0 => owed.push(("expired".into(), Value::Null)),
        1 => {
            assert_eq!(client.send(&format!("{name}/deregister"), &Value::Null), ok);
            assert_eq!(client.lookup(&service).get(&id), None);
            owed.push(("deregistered".into(), Value::Null));
        }
        _ => {
            assert_eq!(client.send(&format!("{name}/renew"), &Value::Null), ok);
            assert_eq!(client.send(&name, &body), ok);
            assert_eq!(client.lookup(&service).get(&id), Some(&body));
        }
    }
    (name, owed)
}

#[test]
fn watchers_see_every_event_once_though_shards_split_and_nodes_die() {
    static BEGUN: AtomicU64 = AtomicU64::new(0);
    static IS_OVER: AtomicBool = AtomicBool::new(false);
    // A shard has five replicas, so two of these nodes have none of it.
    let mut cluster = ScratchCluster::start(PROGRAM, 7, &["--shards", "2"]).unwrap();
    let watchers = ["/watch", "/watch/s7"].map(|path| {
        let mut watcher = Watcher::new(&cluster, path);
        thread::spawn(move || {
            while !IS_OVER.load(SeqCst) {
                watcher.hop();
            }
            watcher
        })
    });
    let writers = [(); 4].map(|()| {
        let mut client = Client::new(&cluster);
        thread::spawn(move || {
            let mut owed = Vec::new();
            while !IS_OVER.load(SeqCst) {
                owed.push(live_one_life(&mut client, BEGUN.fetch_add(1, SeqCst)));
            }
            owed
        })
    });
    let await_load = || {
        let goal = BEGUN.load(SeqCst) + 40;
        assert!(comes_true(|| BEGUN.load(SeqCst) >= goal), "the writers are stuck");
    };
    await_load();
    for victims in [[1, 2], [4, 5]] {
        cluster.split_shards_of("registry").unwrap();
        victims.into_iter().for_each(|node| cluster.kill(NodeId(node)));
        await_load();
        victims.into_iter().for_each(|node| cluster.restart(NodeId(node)).unwrap());
        cluster.await_healthy().unwrap();
        await_load();
    }
    IS_OVER.store(true, SeqCst);

    let owed = Histories::from_iter(writers.into_iter().flat_map(|writer| writer.join().unwrap()));
    let staying = owed.iter().filter(|(_, events)| events.len() == 1);
    let staying = Vec::from_iter(staying.map(|(name, _)| name.clone()));
    let mut client = Client::new(&cluster);
    comes_true(|| client.list() == staying);
    assert_eq!(client.list(), staying);
    // Every expiry has now happened, so a watcher that catches up has all that it will ever get.
    for (watcher, prefix) in watchers.into_iter().zip(["", "s7/"]) {
        let mut watcher = watcher.join().unwrap();
        assert!(comes_true(|| watcher.hop()));
        let mut owed = owed.clone();
        owed.retain(|name, _| name.starts_with(prefix));
        assert_eq!(watcher.seen, owed);
        println!("{}: {} instances, {} hops", watcher.path, owed.len(), watcher.client.turn);
    }
    cluster.verify().unwrap();
}

#[test]
fn a_rename_is_all_or_nothing_across_shards() {
    let cluster = ScratchCluster::start(PROGRAM, 5, &["--shards", "4"]).unwrap();
    let (mut client, body) = (Client::new(&cluster), instance(3600));
    client.send("s0/a", &body);
    for from in 0..8 {
        let path = format!("s{from}/a/rename/s{}", from + 1);
        assert_eq!(client.send(&path, &body), json!({ "applied": [body, body] }));
        assert_eq!(client.list(), [format!("s{}/a", from + 1)]);
    }
    let rejected = json!({ "rejected": { "part": 0, "rejection": "not_registered" } });
    assert_eq!(client.send("s0/a/rename/s1", &body), rejected);
    assert_eq!(client.list(), ["s8/a"]);
    // The part that was held has set its timer.
    client.send("s8/a/rename/s0", &instance(1));
    assert!(comes_true(|| client.list().is_empty()));
}

#[test]
fn the_api_keeps_its_limits_and_its_ttls() {
    let cluster = ScratchCluster::start(PROGRAM, 5, &[]).unwrap();
    let mut client = Client::new(&cluster);

    let with = |field: &str, value: Value| {
        let mut body = instance(60);
        body[field] = value;
        body
    };
    let many_keys = Value::from_iter((0..17).map(|key| (key.to_string(), "")));
    for (path, body, rule) in [
        ("/a".into(), instance(60), "name has 1 to 128"),
        (format!("{}/a", "x".repeat(129)), instance(60), "name has 1 to 128"),
        ("web//renew".into(), Value::Null, "ID has 1 to 128"),
        (format!("web/{}", "x".repeat(129)), instance(60), "ID has 1 to 128"),
        ("web/a".into(), instance(0), "a TTL is"),
        ("web/a".into(), instance(86_401), "a TTL is"),
        ("web/a".into(), instance(u64::MAX), "ttl_seconds"),
        ("web/a".into(), with("address", json!("")), "an address has"),
        ("web/a".into(), with("metadata", json!({ "k": "x".repeat(512) })), "512 bytes"),
        ("web/a".into(), with("metadata", many_keys), "16 keys"),
    ] {
        let answer = client.next_node().post::<Value>(&format!("/services/{path}"), &body);
        let error = format!("{:#}", answer.unwrap_err());
        assert!(error.contains(rule), "{path}: {error}");
    }
    assert!(client.list().is_empty());

    // A slow machine may renew too late. But a renewal that is accepted gives a whole TTL.
    let mut renewed = Instant::now();
    assert!(comes_true(|| {
        client.send("web/a", &instance(4));
        thread::sleep(Duration::from_secs(1));
        renewed = Instant::now();
        client.send("web/a/renew", &Value::Null)["Ok"].is_object()
    }));
    assert!(comes_true(|| client.lookup("web").is_empty()));
    assert!(renewed.elapsed() > Duration::from_millis(3900), "it expired early");
    assert_eq!(client.send("web/a/renew", &Value::Null), json!({ "Err": "not_registered" }));

    // The largest service that the limits allow can still be looked up.
    let metadata = json!({ "k": "x".repeat(511) });
    let big = &json!({ "address": "x".repeat(256), "metadata": metadata, "ttl_seconds": 86_400 });
    thread::scope(|scope| {
        for first in 0..20 {
            let mut client = Client::new(&cluster);
            scope.spawn(move || {
                for id in (first..MAX_INSTANCES).step_by(20) {
                    assert!(client.send(&format!("web/{id:0128}"), big)["Ok"].is_object());
                }
            });
        }
    });
    assert_eq!(client.lookup("web").len() as u64, MAX_INSTANCES);
    assert_eq!(client.send("web/more", big), json!({ "Err": "service_full" }));
    client.send(&format!("web/{:0128}/deregister", 0), &Value::Null);
    assert_eq!(client.send("web/more", big), json!({ "Ok": big }));
}

//! Four nodes in this process. Nodes 1 to 3 have a replica of both shards, and node 4 has none.

use std::collections::BTreeMap;
use std::iter::repeat;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use stratum_access::{Budget, Entrance};
use stratum_client::{Client, Settings};
use stratum_host::{Host, Task};
use stratum_layers::batching::Batching;
use stratum_layers::jobs::Jobs;
use stratum_layers::sessions::{self, Sessions};
use stratum_layers::split::{Fork, Split};
use stratum_layers::time::Time;
use stratum_layers::transactions::Transactions;
use stratum_net::{Identity, Peers};
use stratum_services::reclaim::Reclaim;
use stratum_serving::{Directory, Hosts, Served};
use stratum_stack::testing::FakeLog;
use stratum_stack::{
    Dataset, DatasetId, DiskQuota, Failure, FailureKind, Handle, Parts, Position, Replica, Slice,
    Stack, Urgency,
};
use stratum_store::MemoryStore;
use stratum_table::{Table, frontend};
use stratum_table_api::pb::table_store_client::TableStoreClient;
use stratum_table_api::{Stub, partition_hash};
use stratum_types::{BootId, DiskId, Incarnation, LogId, NodeId};
use tempfile::TempDir;
use tokio::net::TcpListener;

use crate::relay::Relay;

pub const TABLE: &str = "things";
pub const NO_REPLICA: u32 = 4;
const SHARDS: [LogId; 2] = [LogId(0), LogId(1)];

type Tables = Mutex<BTreeMap<String, Arc<Dataset>>>;

pub struct Cluster {
    pub logs: [FakeLog; 2],
    pub map: Arc<Map>,
    nodes: Vec<Node>,
    secret: String,
}

pub struct Node {
    pub relay: Relay,
    /// Behind the relay.
    pub address: String,
    pub budget: Budget,
    pub json: axum::Router,
    /// Stands in front of its port for other nodes.
    pub peer_relay: Relay,
    pub peers: Peers,
    directory: Arc<StaleDirectory>,
    /// Dropping these stops its replicas, and leaves its frontend open.
    players: Vec<Task>,
    _frontend: Task,
    _folder: TempDir,
}

/// What a MetaStore would hold.
#[derive(Default)]
pub struct Map {
    pub is_down: AtomicBool,
    pub refreshes: AtomicU64,
    last_id: AtomicU32,
    tables: Tables,
    frontends: Mutex<Vec<String>>,
}

/// It learns of tables only when it is refreshed, even of those that it created.
struct StaleDirectory {
    map: Arc<Map>,
    known: Tables,
    replicas: Mutex<BTreeMap<LogId, Handle<Table>>>,
}

#[tonic::async_trait]
impl Directory<Table> for StaleDirectory {
    async fn revision(&self, name: &str) -> Result<u64, Failure> {
        Ok(1 + self.map.tables.lock().get(name).map_or(0, |it| it.notes.configuration.revision))
    }

    async fn create(&self, name: &str, _: u32, _: Option<u64>) -> Result<bool, Failure> {
        let mut tables = self.map.tables.lock();
        let (id, is_new) =
            (DatasetId(self.map.last_id.fetch_add(1, Relaxed)), !tables.contains_key(name));
        tables.entry(name.into()).or_insert_with(|| Arc::new(Dataset::spread(id, &SHARDS)));
        Ok(is_new)
    }

    fn find(&self, name: &str) -> Option<Arc<Dataset>> {
        self.known.lock().get(name).cloned()
    }

    fn list(&self) -> Vec<(String, Arc<Dataset>)> {
        self.known.lock().clone().into_iter().collect()
    }

    async fn annotate(
        &self,
        name: &str,
        id: DatasetId,
        old: &stratum_stack::Notes,
        new: &stratum_stack::Notes,
    ) -> Result<bool, Failure> {
        let mut tables = self.map.tables.lock();
        let table = tables.get_mut(name).filter(|it| it.id == id && it.notes == *old);
        Ok(table.map(|table| Arc::make_mut(table).notes = new.clone()).is_some())
    }

    async fn remove(&self, _: &str, id: DatasetId, _: u64) -> Result<(), Failure> {
        self.map.tables.lock().retain(|_, table| table.id != id);
        Ok(())
    }

    async fn refresh(&self) -> Result<(), Failure> {
        self.map.refreshes.fetch_add(1, Relaxed);
        if self.map.is_down.load(Relaxed) {
            return Err(FailureKind::Unavailable.because("the test has taken the map down"));
        }
        *self.known.lock() = self.map.tables.lock().clone();
        Ok(())
    }

    async fn check_health(&self) -> Result<(), Failure> {
        self.replicas.lock().values().try_for_each(|replica| replica.read_stale().map(drop))
    }

    fn replica(&self, shard: LogId) -> Option<Handle<Table>> {
        self.replicas.lock().get(&shard).cloned()
    }

    fn replicas(&self) -> Vec<Handle<Table>> {
        self.replicas.lock().values().cloned().collect()
    }

    fn home_shard(&self) -> Option<LogId> {
        Some(SHARDS[0])
    }

    fn hosts(&self, _: LogId) -> Hosts {
        let nodes = Vec::from_iter((1..NO_REPLICA).map(NodeId));
        Hosts { readers: nodes.clone(), writers: nodes }
    }

    fn frontend_of(&self, node: NodeId) -> Option<String> {
        self.map.frontends.lock().get(node.0 as usize - 1).cloned()
    }
}

impl Cluster {
    /// With an empty table called [`TABLE`].
    pub async fn start() -> Self {
        Self::start_with(sessions::Settings::default()).await
    }

    pub async fn start_with(sessions: sessions::Settings) -> Self {
        let logs = [FakeLog::new(3), FakeLog::new(3)];
        static STARTED: AtomicU32 = AtomicU32::new(0);
        let secret = format!("secret {}", STARTED.fetch_add(1, Relaxed));
        let mut cluster = Self { logs, map: Arc::default(), nodes: Vec::new(), secret };
        for node in 1..=NO_REPLICA {
            cluster.nodes.push(cluster.start_node(NodeId(node), sessions).await);
        }
        for (node, other) in cluster.nodes.iter().flat_map(|it| repeat(it).zip(&cluster.nodes)) {
            node.peers.set_address(other.peers.me(), other.peer_relay.address.clone());
        }
        assert!(cluster.client(&[1]).create_table(TABLE, None).await.unwrap());
        cluster
    }

    async fn start_node(&self, node: NodeId, sessions: sessions::Settings) -> Node {
        let folder = tempfile::tempdir().unwrap();
        let host = stratum_host::real::host(folder.path(), None).unwrap();
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let relay = Relay::to(address.clone()).await;
        let (peers, peer_relay) = start_peers(&host, node).await;
        let (mut replicas, mut players) = (BTreeMap::new(), Vec::new());
        if node.0 != NO_REPLICA {
            self.map.frontends.lock().push(relay.address.clone());
            for (shard, log) in SHARDS.into_iter().zip(&self.logs) {
                let (replica, player) = start_replica(&peers, shard, log, sessions);
                replicas.insert(shard, replica.database().unwrap());
                players.push(player);
            }
        }
        let map = self.map.clone();
        let (known, replicas) = (Tables::default(), replicas.into());
        let directory = Arc::new(StaleDirectory { map, known, replicas });
        let entrance = Entrance::from(Box::<dyn stratum_host::Listener>::from(listener));
        let budget = entrance.budget.clone();
        let served = Served::start(host.clone(), &peers, directory.clone(), budget.clone());
        let frontend::Services { grpc: routes, json } =
            frontend::open(served, self.secret.as_bytes().into());
        let serving = host.spawn(stratum_frontend::serve_grpc(host.clone(), entrance, routes));
        Node {
            relay,
            address,
            budget,
            json,
            peer_relay,
            peers,
            directory,
            players,
            _frontend: serving,
            _folder: folder,
        }
    }

    /// Gives these hashes of [`TABLE`] on the first shard to a new one, and leaves the map as it
    /// is.
    pub async fn split(&mut self, hashes: RangeInclusive<u64>) {
        let (log, start) = (FakeLog::new(3), Position(1000));
        let writer = log.at(NodeId(1));
        (0..start.0).for_each(|_| writer.append("".into(), Urgency::Urgent, Box::new(drop)));
        writer.trim(start).await.unwrap();
        let (dataset, (first_hash, last_hash)) =
            (self.map.tables.lock()[TABLE].id, hashes.into_inner());
        let slices = vec![Slice { dataset, first_hash, last_hash }];
        let fork = Fork { child: LogId(2), start, slices, first_segment: None };
        for (node, id) in self.nodes.iter_mut().zip(1..NO_REPLICA) {
            let parent = node.directory.replica(SHARDS[0]).unwrap();
            let layer = parent.layer::<Split>().unwrap();
            if id == 1 {
                layer.fork(fork.clone()).await.unwrap();
            }
            let (child, player) = start_replica(&node.peers, fork.child, &log, Default::default());
            let (_, position) = layer.until_forking().await;
            child.until_needs_snapshot_or_at(start).await;
            assert!(parent.replica().fork(position, &child, fork.starting_mark()).await);
            layer.go_on(position);
            child.status().wait_for(|now| now.view().is_ok()).await.unwrap();
            node.directory.replicas.lock().insert(fork.child, child.database().unwrap());
            node.players.push(player);
        }
    }

    pub fn node(&self, node: u32) -> &Node {
        &self.nodes[node as usize - 1]
    }

    /// Waits until a node has had an answer from each replica.
    pub async fn until_heard(&self, node: u32) {
        let peers = &self.node(node).peers;
        let mut changes = peers.health_changes();
        while !(1..NO_REPLICA).all(|other| peers.health(NodeId(other)).is_up()) {
            changes.changed().await.unwrap();
        }
    }

    pub fn stop_replicas(&mut self, node: u32) {
        self.nodes[node as usize - 1].players.clear();
    }

    /// It has a minute for each call, since the machine may be busy.
    pub fn client(&self, seeds: &[u32]) -> Client {
        let seeds = seeds.iter().map(|&node| &self.node(node).relay.address);
        let settings = Settings { deadline: Duration::from_secs(60), ..Settings::default() };
        Client::with_settings(seeds, settings).unwrap()
    }

    pub async fn channel(&self, node: u32) -> tonic::transport::Channel {
        let url = format!("http://{}", self.node(node).relay.address);
        tonic::transport::Endpoint::new(url).unwrap().connect().await.unwrap()
    }

    /// A plain gRPC client of one node, with gRPC's usual limit on what it receives.
    pub async fn stub(&self, node: u32) -> Stub {
        TableStoreClient::with_interceptor(self.channel(node).await, Default::default())
    }
}

impl Node {
    pub fn count(&self, counter: &'static str) -> u64 {
        self.peers.host().metrics().counter(counter, "").get()
    }
}

fn start_replica(
    peers: &Peers,
    shard: LogId,
    log: &FakeLog,
    sessions: sessions::Settings,
) -> (Replica, Task) {
    let store = Arc::new(MemoryStore::open(peers.host().disk(), shard.to_string()).unwrap());
    let parts = Parts {
        shard,
        log: log.alone_at(peers.me()),
        store,
        peers: peers.about(shard),
        quota: DiskQuota::unlimited(peers.host()),
        costly_pace: Default::default(),
    };
    let stack = Stack::over(parts)
        .layer(Time::new)
        .layer(Jobs::new)
        .layer(Split::new)
        .service(Reclaim::new)
        .layer(Batching::new);
    stack.layer(Sessions::with(sessions)).layer(Transactions::new).serve(Table).start()
}

/// A partition that lives on `logs[shard]`.
pub fn partition_on(shard: u64) -> String {
    let mut names = (0..).map(|number| format!("p{number}"));
    names.find(|name| partition_hash(name.as_bytes()) >> 63 == shard).unwrap()
}

async fn start_peers(host: &Host, node: NodeId) -> (Peers, Relay) {
    // `Peers` does not say which port it was given, and another test may take this one first.
    loop {
        let free =
            TcpListener::bind("127.0.0.1:0").await.unwrap().local_addr().unwrap().to_string();
        let relay = Relay::to(free.clone()).await;
        let incarnation = Incarnation { disk: DiskId(0), boot: BootId(0) };
        let address = relay.address.clone();
        let identity = Identity { cluster: "test".into(), node, incarnation, address };
        if let Ok(peers) = Peers::start(host.clone(), identity, &free).await {
            return (peers, relay);
        }
    }
}

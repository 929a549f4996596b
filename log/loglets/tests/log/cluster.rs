//! Simulated nodes that share one log and a MetaStore in memory. Nodes are named by number.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use stratum_host::sim::{Sim, SimMachine};
use stratum_log::{
    AppendId, Chain, Change, Loglet, LogletConfig, LogletId, LogletProvider, MemoryMetaStore,
    MetaStore, Record, Salt, SegmentNumber, Unavailable, Version, VirtualLog, chain_key,
    resume_command,
};
use stratum_loglets::storage::{self, Storage};
use stratum_loglets::{Loglets, native};
use stratum_net::{Identity, Peers};
use stratum_types::{LogId, NodeId, Position};
use tokio::sync::oneshot;

use crate::distant::Distant;

pub const LOG: LogId = LogId(1);
pub const FIVE: [u32; 5] = [1, 2, 3, 4, 5];
const NODES_MAX: u32 = 9;
const SEEDS: u64 = 8;
const PATIENCE: Duration = Duration::from_secs(20);

pub fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

pub fn nodes(numbers: &[u32]) -> Vec<NodeId> {
    numbers.iter().copied().map(NodeId).collect()
}

pub fn segment(number: u64) -> LogletId {
    LogletId { log: LOG, segment: SegmentNumber(number) }
}

pub fn records(writer: u64, sequences: std::ops::Range<u64>) -> Vec<Record> {
    let record = |sequence| Record { id: AppendId { writer, sequence }, payload: "record".into() };
    sequences.map(record).collect()
}

/// Tells a story with several seeds, and insists that each of `paths` ran with some of them.
pub fn simulate(paths: &[&str], story: impl AsyncFn(&Cluster)) {
    simulate_seeds(SEEDS, paths, story);
}

pub fn simulate_seeds(seeds: u64, paths: &[&str], story: impl AsyncFn(&Cluster)) {
    let mut unseen = paths.to_vec();
    for seed in 0..seeds {
        let cluster = Cluster {
            sim: Sim::new(seed),
            meta: Arc::default(),
            settings: Mutex::default(),
            resume_after: Mutex::default(),
            has_legacy_read_rounds: AtomicBool::new(false),
            running: Mutex::default(),
            acknowledged: Mutex::default(),
        };
        cluster.sim.run(story(&cluster));
        unseen.retain(|path| cluster.sim.marked(path) == 0);
    }
    assert!(unseen.is_empty(), "these paths never ran: {unseen:?}");
}

pub struct Cluster {
    pub sim: Sim,
    pub meta: Arc<MemoryMetaStore>,
    /// For the nodes that boot from now on.
    pub settings: Mutex<stratum_loglets::Settings>,
    pub resume_after: Mutex<Option<Duration>>,
    pub has_legacy_read_rounds: AtomicBool,
    running: Mutex<BTreeMap<u32, Node>>,
    acknowledged: Mutex<BTreeMap<Position, Bytes>>,
}

#[derive(Clone)]
pub struct Node {
    pub peers: Peers,
    pub storage: Storage,
    pub loglets: Arc<Loglets>,
    log: Option<VirtualLog>,
}

/// Machines and wires.
impl Cluster {
    pub fn machine(&self, node: u32) -> SimMachine {
        self.sim.machine(&format!("n{node}"))
    }

    pub fn node(&self, node: u32) -> Node {
        self.running.lock()[&node].clone()
    }

    /// Cuts both ways between each of `some` and each of `others`.
    pub fn cut(&self, some: &[u32], others: &[u32]) {
        for (one, other) in some.iter().flat_map(|one| others.iter().map(move |it| (one, it))) {
            self.sim.cut(&format!("n{one}"), &format!("n{other}"));
            self.sim.cut(&format!("n{other}"), &format!("n{one}"));
        }
    }

    pub fn delay(&self, from: &[u32], to: u32, extra: Duration) {
        from.iter().for_each(|from| self.sim.delay(&format!("n{from}"), &format!("n{to}"), extra));
    }

    pub fn use_a_quick_network(&self) {
        self.sim.set_latency(ms(1) / 20..ms(1) / 10);
        self.sim.set_delay_spikes(0.0, ms(0));
    }

    pub async fn eventually(&self, what: &str, holds: impl Fn() -> bool) {
        let deadline = self.sim.elapsed() + PATIENCE;
        while !holds() {
            assert!(self.sim.elapsed() < deadline, "it never came true that {what}");
            self.sim.sleep(ms(5)).await;
        }
    }

    pub async fn soon<T>(&self, work: impl Future<Output = T>) -> T {
        self.sim.host().timeout(PATIENCE, work).await.expect("it should not take this long")
    }

    /// Starts nodes as log servers only: nothing on them will replace a loglet.
    pub async fn boot(&self, numbers: &[u32]) {
        for &number in numbers {
            let (host, node) = (self.machine(number).boot(), NodeId(number));
            let storage = Storage::open(host.clone(), storage::Settings::default()).await.unwrap();
            let incarnation = storage.incarnation();
            let address = format!("{node}:7000");
            let identity = Identity { cluster: "test".into(), node, incarnation, address };
            let peers = Peers::start(host, identity, &format!("{node}:7000")).await.unwrap();
            (1..=NODES_MAX).for_each(|it| peers.set_address(NodeId(it), format!("n{it}:7000")));
            let settings = self.settings.lock().clone();
            let loglets = Loglets::start(peers.clone(), storage.clone(), settings);
            if !self.has_legacy_read_rounds.load(Relaxed) {
                loglets.start_sharing_read_rounds();
            }
            self.running.lock().insert(number, Node { peers, storage, loglets, log: None });
        }
    }
}

/// Loglets, driven by hand.
impl Cluster {
    /// Boots `servers`, and plans a loglet of this kind on them, with n1 as its sequencer.
    pub async fn plan(&self, kind: &str, servers: &[u32]) -> LogletConfig {
        self.boot(servers).await;
        let (kind, sequencer) = (Some(kind.into()), Some(NodeId(1)));
        let change = Change { kind, sequencer, ..Change::default() };
        let founding = native::founding(nodes(servers), NodeId(1));
        self.node(1).loglets.plan(LOG, &founding, &change, None).await.unwrap()
    }

    pub fn loglet(&self, node: u32, config: &LogletConfig) -> Arc<dyn Loglet> {
        self.node(node).loglets.open(segment(0), config).unwrap()
    }
}

/// The virtual log.
impl Cluster {
    pub async fn found(&self, config: LogletConfig) {
        let chain = Chain::new(config, Salt::from_random(1)).encode();
        self.meta.swap(&chain_key(LOG), Version::ZERO, chain).await.unwrap();
    }

    /// A log on n1 to n5, with n1 as its sequencer.
    pub async fn found_five(&self) {
        self.found(self.plan(native::KIND, &FIVE).await).await;
        self.open(&FIVE).await;
        self.settle(&FIVE).await;
    }

    pub async fn open(&self, numbers: &[u32]) {
        for number in numbers {
            let Node { peers, loglets, .. } = self.node(*number);
            let host = peers.host().clone();
            let meta = Arc::new(Distant { host: host.clone(), store: self.meta.clone() });
            let resume_after = *self.resume_after.lock();
            let settings = stratum_log::Settings { resume_after, ..Default::default() };
            let log = VirtualLog::open(host, LOG, meta, loglets, settings).await;
            self.running.lock().get_mut(number).unwrap().log = Some(log);
        }
    }

    /// Boots nodes, or boots them again, and opens the log on them.
    pub async fn start(&self, numbers: &[u32]) {
        for &number in numbers {
            self.boot(&[number]).await;
            self.open(&[number]).await;
        }
    }

    pub fn log(&self, node: u32) -> VirtualLog {
        self.node(node).log.expect("the log is open there")
    }

    pub async fn settle(&self, numbers: &[u32]) {
        let is_settled = |node: &u32| {
            let status = self.log(*node).status();
            status.current && status.awaiting.is_none()
        };
        self.eventually("every node is current", || numbers.iter().all(is_settled)).await;
    }

    pub async fn resume(&self, node: u32, without: &[u32]) -> Result<(), Unavailable> {
        let without = nodes(without).into_iter().collect();
        self.log(node).reconfigure(Change::resuming(without, "a test")).await
    }

    /// The nodes that are `up` must wait, and name the command that then ends the wait.
    pub async fn wait_and_resume(&self, up: &[u32], without: &[u32]) {
        self.sim.sleep(ms(15_000)).await;
        let command = format!("`{}`", resume_command(&nodes(without).into_iter().collect()));
        for &node in up {
            let refusal = self.log(node).barrier().await.unwrap_err();
            assert!(refusal.0.contains(&command), "{refusal}");
        }
        if let [_, fewer @ ..] = without {
            assert!(self.resume(up[0], fewer).await.is_err());
        }
        self.resume(up[0], without).await.unwrap();
    }

    /// Runs `work` on a node, so that it stops when the node does.
    pub fn on<T: Send + 'static>(
        &self,
        node: u32,
        work: impl Future<Output = T> + Send + 'static,
    ) -> oneshot::Receiver<T> {
        let (tell, result) = oneshot::channel();
        self.node(node).peers.host().spawn(async move { drop(tell.send(work.await)) }).detach();
        result
    }

    pub async fn append(&self, node: u32, count: usize) -> Position {
        self.append_paced(node, count, 16, Duration::ZERO).await
    }

    /// Appends unique entries through a node, pausing between them but not waiting for outcomes.
    /// All must succeed, in order. Returns the position after the last.
    pub async fn append_paced(
        &self,
        node: u32,
        count: usize,
        bytes: usize,
        pause: Duration,
    ) -> Position {
        let (log, mut appends) = (self.log(node), Vec::new());
        for _ in 0..count {
            let mut payload = self.sim.random().to_le_bytes().to_vec();
            payload.resize(bytes, 0);
            let payload = Bytes::from(payload);
            appends.push((log.append_async(payload.clone()), payload));
            if !pause.is_zero() {
                self.sim.sleep(pause).await;
            }
        }
        let mut next = Position::ZERO;
        for (outcome, payload) in appends {
            let position = self.soon(outcome).await.unwrap();
            assert!(position >= next, "appends through n{node} were reordered at {position}");
            assert!(self.acknowledged.lock().insert(position, payload).is_none());
            next = position + 1;
        }
        next
    }

    /// Stops expecting what was acknowledged from this position on.
    pub fn give_up_from(&self, end: Position) {
        self.acknowledged.lock().split_off(&end);
    }

    /// All that is kept, up to a barrier.
    pub async fn read_all(&self, node: u32) -> BTreeMap<Position, Bytes> {
        let log = self.log(node);
        let (end, mut next) = (log.barrier().await.unwrap(), log.trimmed());
        let mut entries = BTreeMap::new();
        while next < end {
            for entry in self.soon(log.read(next, 64 << 10)).await.unwrap() {
                entries.insert(next, entry);
                next += 1;
            }
        }
        entries
    }

    /// Each of these nodes must read just what was acknowledged, where it was acknowledged.
    pub async fn check(&self, numbers: &[u32]) {
        for &node in numbers {
            let read = self.read_all(node).await;
            let expected = self.acknowledged.lock().clone().split_off(&self.log(node).trimmed());
            assert_eq!(read.len(), expected.len(), "n{node} reads too many entries, or too few");
            assert!(read == expected, "n{node} reads other entries than were acknowledged");
        }
    }

    /// How many of the log's kept, committed records are on a node's own disk, and how many not.
    pub async fn census(&self, node: u32) -> (u64, u64) {
        let (log, storage) = (self.log(node), self.node(node).storage);
        let (end, chain) = (log.barrier().await.unwrap(), log.chain());
        let mut missing = 0;
        for it in chain.segments() {
            let mut range = chain.kept(it);
            range.end = range.end.min(it.offset(end));
            while let Some(hole) = storage.first_missing(segment(it.number.0), range.clone()) {
                missing += hole.end - hole.start;
                range.start = hole.end;
            }
        }
        (end - chain.trimmed() - missing, missing)
    }
}

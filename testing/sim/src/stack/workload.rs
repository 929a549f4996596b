//! What a database brings to the simulation, and what it is given.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use async_trait::async_trait;
use parking_lot::Mutex;
use stratum_cluster::Node;
use stratum_host::Task;
use stratum_host::sim::Sim;
use stratum_serving::Directory;
use stratum_stack::{Database, Dataset, Replica, Stack};
use stratum_types::{LogId, NodeId};

use super::node::Process;
use super::serving::Serving;
use crate::ms;
use crate::processes::Processes;

/// Splits that fail early use up IDs too.
const SHARD_ID_MAX: u32 = 48;

/// One database on one shard, with its clients. A broken promise is a panic that names its checker.
/// An `Err` means "not yet", and fails the run only if it lasts.
#[async_trait]
pub trait Workload: Send + Sync {
    fn shard(&self) -> LogId;

    /// Puts the database on one replica's layers. Every shard has it, as in the real program.
    fn serve(&self, layers: Stack) -> Stack {
        layers
    }

    /// Names the queries that a node which has just started is to answer.
    fn answer(&self, _serving: &Serving) {}

    /// Starts what clients connect to, on a node that has just started.
    fn open_frontend(&self, _node: &Node) -> Option<Task> {
        None
    }

    /// Runs once, while all is well.
    async fn prepare(&self) {}

    fn start_clients(self: Arc<Self>) -> Vec<Task> {
        Vec::new()
    }

    /// Whether what was set off under load, such as watches and expiries, has come to its end.
    async fn check_settled(&self) -> Result<(), String> {
        Ok(())
    }

    /// Writes and reads through this node's replica.
    async fn check_service(&self, _node: NodeId) -> Result<(), String> {
        Ok(())
    }

    /// Writes to every part of the database through these nodes alone, with replicas or without.
    async fn check_every_part(&self, _nodes: &[NodeId]) -> Result<(), String> {
        Ok(())
    }

    /// Reads what is left through this node's replica, and judges the whole run by that.
    async fn finish(&self, _node: NodeId) -> Result<(), String> {
        Ok(())
    }
}

/// The cluster as clients see it. Clones share it.
#[derive(Clone)]
pub struct Stage {
    pub sim: Sim,
    pub ids: Arc<[NodeId]>,
    pub nodes: Arc<Processes<Process>>,
    /// The first is the namespace's.
    pub shards: Arc<[LogId]>,
    /// From nearly idle, where no lease is taken, to always in flight.
    gap_max: Duration,
    is_under_load: Arc<AtomicBool>,
    may_split: Arc<AtomicBool>,
    /// Each order to split is here until it is answered, or its node dies.
    split_orders: Arc<Mutex<Vec<Weak<()>>>>,
}

impl Stage {
    pub fn draw(sim: &Sim, ids: &[NodeId]) -> Self {
        Self {
            sim: sim.clone(),
            ids: ids.into(),
            nodes: Arc::new(Processes::new(sim)),
            shards: (1..=*sim.pick(&[1, 1, 1, 1, 2])).map(LogId).collect(),
            gap_max: *sim.pick(&[ms(200), ms(600), ms(600), ms(600), ms(1500), ms(5000)]),
            is_under_load: Arc::new(AtomicBool::new(true)),
            may_split: Arc::new(AtomicBool::new(true)),
            split_orders: Arc::default(),
        }
    }

    /// Those that it began with, and those that any node has opened since.
    pub fn known_shards(&self) -> Vec<LogId> {
        let nodes = self.nodes.all();
        let is_open = |&shard: &LogId| nodes.iter().any(|it| it.node.log(shard).is_some());
        let later = (self.shards.len() as u32 + 1..=SHARD_ID_MAX).map(LogId).filter(is_open);
        self.shards.iter().copied().chain(later).collect()
    }

    /// With the most splits that any node has heard of, unless none that knows it is up.
    pub fn newest<D: Database>(&self, name: &str) -> Option<Arc<Dataset>> {
        let nodes = self.nodes.all();
        let known = nodes.iter().filter_map(|it| Directory::<D>::find(&it.node, name));
        known.max_by_key(|dataset| dataset.ranges.len())
    }

    /// For while nothing is wrong yet.
    pub async fn create<D: Database>(&self, name: &str) -> Arc<Dataset> {
        let node = self.node(self.any_node()).or(self.node(self.ids[0]));
        let node = node.expect("the first node runs, if the others have not joined yet");
        Directory::<D>::create(&node, name, 0, None).await.expect("nothing is wrong yet");
        Directory::<D>::find(&node, name).expect("it was just created")
    }

    pub fn any_node(&self) -> NodeId {
        *self.sim.pick(&self.ids)
    }

    pub fn node(&self, id: NodeId) -> Option<Node> {
        Some(self.nodes.get(id)?.node.clone())
    }

    pub fn replica(&self, id: NodeId, shard: LogId) -> Option<Replica> {
        self.nodes.get(id)?.node.replica(shard)
    }

    /// How long a client waits before it does more.
    pub fn gap(&self) -> Duration {
        self.sim.between(Duration::ZERO..self.gap_max)
    }

    pub fn is_under_load(&self) -> bool {
        self.is_under_load.load(Relaxed)
    }

    pub fn may_split(&self) -> bool {
        self.may_split.load(Relaxed)
    }

    pub fn note_split_order(&self) -> Arc<()> {
        let order = Arc::new(());
        self.split_orders.lock().push(Arc::downgrade(&order));
        order
    }

    pub fn open_split_orders(&self) -> usize {
        self.split_orders.lock().iter().filter(|it| it.strong_count() > 0).count()
    }

    pub fn stop_splits(&self) {
        self.may_split.store(false, Relaxed);
    }

    pub fn stop_load(&self) {
        self.stop_splits();
        self.is_under_load.store(false, Relaxed);
    }
}

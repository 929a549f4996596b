//! Each node's serving path, on a map that may be made to lag.
//!
//! A healthy node hears of a split within milliseconds, so few calls would ever take an old route.
//! A node with a [`LaggingMap`] takes them for seconds, while the halves split again and move apart.

use std::any::Any;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use parking_lot::Mutex;
use stratum_cluster::Node;
use stratum_host::Instant;
use stratum_serving::{Directory, Hosts, Served};
use stratum_stack::{Database, Dataset, DatasetId, Failure, Handle, Notes};
use stratum_types::{LogId, NodeId};

use crate::ms;

/// How old the routes on a lagging map may be.
const LAG: Duration = ms(8000);

pub struct Serving {
    node: Node,
    has_lagging_map: bool,
    by_database: Mutex<BTreeMap<&'static str, Box<dyn Any + Send>>>,
}

impl Serving {
    pub fn new(node: &Node, has_lagging_map: bool) -> Self {
        Self { node: node.clone(), has_lagging_map, by_database: Mutex::default() }
    }

    /// The first call for a database starts it.
    pub fn of<D: Database>(&self) -> Served<D> {
        let node = &self.node;
        if !self.has_lagging_map || !D::SHARDING.is_sharded() {
            return node.serve(node.host(), None);
        }
        let start = || {
            let map = Arc::new(LaggingMap { node: node.clone(), copies: Mutex::default() });
            let (host, budget) = (node.host().clone(), node.gate().budget());
            Box::new(Served::<D>::start(host, node.peers(), map, budget)) as _
        };
        let mut all = self.by_database.lock();
        all.entry(D::NAME).or_insert_with(start).downcast_ref().cloned().expect("it has the name")
    }
}

/// The node's own map, but with the ranges that each dataset had some time ago. It breaks no
/// contract, since a refresh brings it up to date.
struct LaggingMap {
    node: Node,
    /// Each with the time at which it was copied.
    copies: Mutex<BTreeMap<DatasetId, (Instant, Arc<Dataset>)>>,
}

impl LaggingMap {
    fn age(&self, dataset: Arc<Dataset>) -> Arc<Dataset> {
        let (now, mut copies) = (self.node.host().now(), self.copies.lock());
        copies.retain(|_, (copied, _)| now - *copied < LAG);
        let (_, old) = copies.entry(dataset.id).or_insert_with(|| (now, dataset.clone()));
        Arc::new(Dataset { ranges: old.ranges.clone(), ..Dataset::clone(&dataset) })
    }

    fn map<D: Database>(&self) -> &dyn Directory<D> {
        &self.node
    }
}

#[async_trait]
impl<D: Database> Directory<D> for LaggingMap {
    fn find(&self, name: &str) -> Option<Arc<Dataset>> {
        self.map::<D>().find(name).map(|dataset| self.age(dataset))
    }

    fn list(&self) -> Vec<(String, Arc<Dataset>)> {
        self.map::<D>().list().into_iter().map(|(name, it)| (name, self.age(it))).collect()
    }

    async fn refresh(&self) -> Result<(), Failure> {
        self.map::<D>().refresh().await.map(|()| self.copies.lock().clear())
    }

    async fn revision(&self, name: &str) -> Result<u64, Failure> {
        self.map::<D>().revision(name).await
    }

    async fn create(
        &self,
        name: &str,
        shards: u32,
        if_revision: Option<u64>,
    ) -> Result<bool, Failure> {
        self.map::<D>().create(name, shards, if_revision).await
    }

    async fn annotate(
        &self,
        name: &str,
        id: DatasetId,
        old: &Notes,
        new: &Notes,
    ) -> Result<bool, Failure> {
        self.map::<D>().annotate(name, id, old, new).await
    }

    async fn remove(&self, name: &str, id: DatasetId, floor: u64) -> Result<(), Failure> {
        self.map::<D>().remove(name, id, floor).await
    }

    async fn check_health(&self) -> Result<(), Failure> {
        self.map::<D>().check_health().await
    }

    fn replica(&self, shard: LogId) -> Option<Handle<D>> {
        self.map().replica(shard)
    }

    fn replicas(&self) -> Vec<Handle<D>> {
        self.map().replicas()
    }

    fn home_shard(&self) -> Option<LogId> {
        self.map::<D>().home_shard()
    }

    fn lasting_shard(&self, hash: u64) -> Option<LogId> {
        self.map::<D>().lasting_shard(hash)
    }

    fn hosts(&self, shard: LogId) -> Hosts {
        self.map::<D>().hosts(shard)
    }

    fn frontend_of(&self, node: NodeId) -> Option<String> {
        self.map::<D>().frontend_of(node)
    }
}

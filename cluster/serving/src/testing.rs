//! A database with no cluster around it, for the tests of a frontend.

use std::sync::Arc;

use async_trait::async_trait;
use stratum_access::Budget;
use stratum_host::Host;
use stratum_net::Peers;
use stratum_stack::{Database, Dataset, DatasetId, Failure, FailureKind, Handle, Notes};
use stratum_types::{LogId, NodeId};

use crate::{Directory, Hosts, Served};

/// Serves `replica` as the home shard, on a node that knows of no other replica and no dataset.
pub fn serve_alone<D: Database>(threads: &Host, peers: &Peers, replica: Handle<D>) -> Served<D> {
    serve_among(threads, peers, Some(replica), Vec::new(), Budget::default())
}

/// The same, on a node that may have no replica, and that tries `hosts` in their order.
pub fn serve_among<D: Database>(
    threads: &Host,
    peers: &Peers,
    replica: Option<Handle<D>>,
    hosts: Vec<NodeId>,
    budget: Budget,
) -> Served<D> {
    let directory = Fixed { replicas: Vec::from_iter(replica), dataset: None, hosts };
    Served::start(threads.clone(), peers, Arc::new(directory), budget)
}

/// Serves one dataset, which goes by any name, on a node that has these of its replicas.
pub fn serve_spread<D: Database>(
    peers: &Peers,
    dataset: Dataset,
    replicas: Vec<Handle<D>>,
    hosts: Vec<NodeId>,
) -> Served<D> {
    let directory = Fixed { replicas, dataset: Some(Arc::new(dataset)), hosts };
    Served::start(peers.host().clone(), peers, Arc::new(directory), Budget::default())
}

struct Fixed<D: Database> {
    /// The first is the home shard's.
    replicas: Vec<Handle<D>>,
    dataset: Option<Arc<Dataset>>,
    hosts: Vec<NodeId>,
}

fn no_map<T>() -> Result<T, Failure> {
    Err(FailureKind::Invalid.because("this test has no cluster, so its datasets cannot change"))
}

#[async_trait]
impl<D: Database> Directory<D> for Fixed<D> {
    async fn revision(&self, _: &str) -> Result<u64, Failure> {
        no_map()
    }

    async fn create(&self, _: &str, _: u32, _: Option<u64>) -> Result<bool, Failure> {
        no_map()
    }

    fn find(&self, _: &str) -> Option<Arc<Dataset>> {
        self.dataset.clone()
    }

    fn list(&self) -> Vec<(String, Arc<Dataset>)> {
        Vec::from_iter(self.dataset.clone().map(|it| ("only".into(), it)))
    }

    async fn annotate(&self, _: &str, _: DatasetId, _: &Notes, _: &Notes) -> Result<bool, Failure> {
        no_map()
    }

    async fn remove(&self, _: &str, _: DatasetId, _: u64) -> Result<(), Failure> {
        no_map()
    }

    async fn refresh(&self) -> Result<(), Failure> {
        Ok(())
    }

    async fn check_health(&self) -> Result<(), Failure> {
        let Some(replica) = self.replicas.first() else { return Ok(()) };
        replica.read().await.map(drop)
    }

    fn replica(&self, shard: LogId) -> Option<Handle<D>> {
        self.replicas.iter().find(|it| it.replica().shard() == shard).cloned()
    }

    fn replicas(&self) -> Vec<Handle<D>> {
        self.replicas.clone()
    }

    fn home_shard(&self) -> Option<LogId> {
        Some(self.replicas.first().map_or(LogId(1), |it| it.replica().shard()))
    }

    fn hosts(&self, _: LogId) -> Hosts {
        Hosts { readers: self.hosts.iter().take(1).copied().collect(), writers: self.hosts.clone() }
    }

    fn frontend_of(&self, _: NodeId) -> Option<String> {
        None
    }
}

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
    let directory = HomeOnly { replica, hosts };
    Served::start(threads.clone(), peers, Arc::new(directory), budget)
}

struct HomeOnly<D: Database> {
    replica: Option<Handle<D>>,
    hosts: Vec<NodeId>,
}

fn no_map<T>() -> Result<T, Failure> {
    Err(FailureKind::Invalid.because("this test has no cluster, and so no datasets"))
}

#[async_trait]
impl<D: Database> Directory<D> for HomeOnly<D> {
    async fn revision(&self, _: &str) -> Result<u64, Failure> {
        no_map()
    }

    async fn create(&self, _: &str, _: u32, _: Option<u64>) -> Result<bool, Failure> {
        no_map()
    }

    fn find(&self, _: &str) -> Option<Arc<Dataset>> {
        None
    }

    fn list(&self) -> Vec<(String, Arc<Dataset>)> {
        Vec::new()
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
        let Some(replica) = &self.replica else { return Ok(()) };
        replica.read().await.map(drop)
    }

    fn replica(&self, _: LogId) -> Option<Handle<D>> {
        self.replica.clone()
    }

    fn home_shard(&self) -> Option<LogId> {
        Some(self.replica.as_ref().map_or(LogId(1), |it| it.replica().shard()))
    }

    fn hosts(&self, _: LogId) -> Hosts {
        Hosts { readers: self.hosts.iter().take(1).copied().collect(), writers: self.hosts.clone() }
    }

    fn frontend_of(&self, _: NodeId) -> Option<String> {
        None
    }
}

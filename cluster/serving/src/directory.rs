//! All that the serving path knows of the cluster. Databases and frontends never use it.

use std::sync::Arc;

use async_trait::async_trait;
use stratum_access::Shutdown;
use stratum_stack::{Database, Dataset, DatasetId, Failure, Format, Handle, Notes};
use stratum_types::{LogId, NodeId};

use crate::Meters;

/// Says where a database's datasets (tables, say) are, as one node sees it.
#[async_trait]
pub trait Directory<D: Database>: Send + Sync {
    /// Spreads a new dataset over `shards` shards, or over the cluster's usual number if that is
    /// zero. Returns false, and changes nothing, if there already is one of this name.
    /// A free name is taken only while it passes [`check_revision`](crate::check_revision).
    async fn create(
        &self,
        name: &str,
        shards: u32,
        if_revision: Option<u64>,
    ) -> Result<bool, Failure>;

    /// See [`Served::revision`](crate::Served::revision). It is no older than this call.
    async fn revision(&self, name: &str) -> Result<u64, Failure>;

    /// Cheap, and possibly out of date.
    fn find(&self, name: &str) -> Option<Arc<Dataset>>;

    /// Like [`find`](Self::find), for all of them, by name.
    fn list(&self) -> Vec<(String, Arc<Dataset>)>;

    /// Replaces a dataset's notes, if it still has this ID and the `old` ones. Says whether it did.
    async fn annotate(
        &self,
        name: &str,
        id: DatasetId,
        old: &Notes,
        new: &Notes,
    ) -> Result<bool, Failure>;

    /// Frees a name, if the dataset with this ID still has it. Its shards must have stopped serving
    /// it, since other nodes hear of this late. The counters of a successor are to begin above `floor`.
    async fn remove(&self, name: &str, id: DatasetId, floor: u64) -> Result<(), Failure>;

    /// Waits until [`find`](Self::find) knows of every change that was made before this call.
    async fn refresh(&self) -> Result<(), Failure>;

    /// Says why this node is not caught up and serving, if it is not.
    async fn check_health(&self) -> Result<(), Failure>;

    /// This node's replica of a shard, in whatever condition. Cheap.
    fn replica(&self, shard: LogId) -> Option<Handle<D>>;

    /// All of those. Transactions that were cut short are finished only on these.
    fn replicas(&self) -> Vec<Handle<D>> {
        Vec::new()
    }

    /// The shard of the default instance of a database that is not sharded, once this node has heard of it.
    fn home_shard(&self) -> Option<LogId>;

    /// A shard that lasts as long as the cluster. Every node gives the same for one hash, once it has heard of it.
    fn lasting_shard(&self, _hash: u64) -> Option<LogId> {
        self.home_shard()
    }

    /// Only ever a hint.
    fn hosts(&self, shard: LogId) -> Hosts;

    fn is_in_own_zone(&self, _: NodeId) -> bool {
        true
    }

    /// Where a node has said that clients reach this database.
    fn frontend_of(&self, node: NodeId) -> Option<String>;

    /// The cluster's format, as far as this node has heard. It only rises.
    fn common_format(&self) -> Format {
        Format::NEWEST
    }

    /// Where the node counts its clients' calls.
    fn meters(&self) -> Meters {
        Meters::default()
    }

    /// The gate that the node closes when it is to stop.
    fn shutdown(&self) -> Shutdown {
        Shutdown::default()
    }

    /// A number that changes with each recovery, in which shards may lose what they had applied.
    fn last_recovery(&self) -> u64 {
        0
    }
}

/// The nodes with a replica of one shard, best first.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Hosts {
    /// Reads are spread over all of these, so list only those that read cheaply.
    pub readers: Vec<NodeId>,
    /// Every replica, since any of them takes writes.
    pub writers: Vec<NodeId>,
}

/// Where clients reach the [`Hosts`] of a shard, as `host:port`.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Frontends {
    pub readers: Vec<String>,
    pub writers: Vec<String>,
}

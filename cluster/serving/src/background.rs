//! Divides a database's background work among the nodes, for work that calls on other shards and so cannot be a job.
//!
//! A node has the work of the shards that it leads. Two may both take themselves to lead, so it must bear repeating.

use stratum_stack::{Database, Dataset, Failure, Fault, Handle, HashRange, Place, View};

use crate::Served;
use crate::transactions::leads;

impl<D: Database> Served<D> {
    /// Reads each of a dataset's shards that this node leads, as far as it has applied. Each answer comes with a
    /// place that no split takes from that shard, by which to send it commands and queries.
    pub async fn read_led<T: Send + 'static>(
        &self,
        dataset: &Dataset,
        read: impl Fn(&View) -> Result<T, Fault> + Clone + Send + Sync + 'static,
    ) -> Vec<(Place, T)> {
        let mut found = Vec::new();
        for &HashRange { first_hash: hash, shard, .. } in &dataset.ranges {
            if let Some(replica) = self.led_replica(shard)
                && let Ok(answer) = self.read_applied(&replica, read.clone()).await
            {
                found.push((Place { dataset: dataset.id, hash }, answer));
            }
        }
        found
    }

    /// The same for every shard that it leads, whichever datasets that has.
    pub async fn read_all_led<T: Send + 'static>(
        &self,
        read: impl Fn(&View) -> Result<T, Fault> + Clone + Send + Sync + 'static,
    ) -> Vec<T> {
        let (mut replicas, mut found) = (self.shared.directory.replicas(), Vec::new());
        replicas.retain(leads);
        for replica in replicas {
            found.extend(self.read_applied(&replica, read.clone()).await.ok());
        }
        found
    }

    /// For a change of settings that has several steps: whether this node is to take the next. That is one
    /// node's work, and only once every shard has the settings that `dataset` has.
    pub fn may_take_next_step(&self, dataset: &Dataset) -> bool {
        !dataset.notes.is_unsettled && self.led_replica(dataset.shard_of(0)).is_some()
    }

    async fn read_applied<T: Send + 'static>(
        &self,
        replica: &Handle<D>,
        read: impl Fn(&View) -> Result<T, Fault> + Send + Sync + 'static,
    ) -> Result<T, Failure> {
        let view = replica.read_stale()?;
        self.read_view(replica, view, read).await
    }
}

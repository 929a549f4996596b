//! Keeps a dataset's counters, such as a table's versions, from starting over when its name is used again.
//!
//! A drop collects the highest value from every shard, and the map keeps that. The shards of a successor
//! are told of it before the successor is on the map.

use serde::{Deserialize, Serialize};
use stratum_stack::{Configurable, Configuration, Database, DatasetId, Failure, Handle};
use stratum_types::LogId;

use crate::Served;
use crate::fan_out::{Covered, OnSlice};
use crate::job::{Job, Target};

/// A configuration that drops its dataset. The output is the shard's highest discarded counter.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Discard(pub Configuration);

#[derive(Serialize, Deserialize)]
pub(crate) struct BeginAbove {
    dataset: DatasetId,
    floor: u64,
}

impl<D: Database> Served<D> {
    /// For the directory, as it makes a dataset on `shard`.
    pub async fn begin_above(
        &self,
        shard: LogId,
        dataset: DatasetId,
        floor: u64,
    ) -> Result<(), Failure> {
        if D::begin_above(dataset, floor).is_none() {
            return Ok(());
        }
        let (target, deadline) =
            (Target { shard, place: None }, self.host().now() + self.patience());
        self.perform_at(target, &BeginAbove { dataset, floor }, deadline).await
    }
}

/// It may be done any number of times, so it does not count as a write.
impl<D: Database> Job<D> for BeginAbove {
    const NAME: &'static str = "serving.begin_above";
    type Output = ();

    async fn run(&self, _: &Served<D>, replica: &Handle<D>) -> Result<(), Failure> {
        match D::begin_above(self.dataset, self.floor) {
            Some(command) => replica.propose(&command).await.map(drop),
            None => Ok(()),
        }
    }
}

impl<D: Configurable> Job<D> for OnSlice<Discard> {
    const NAME: &'static str = "serving.discard";
    type Output = Covered<u64>;

    async fn run(&self, served: &Served<D>, replica: &Handle<D>) -> Result<Covered<u64>, Failure> {
        let configuring = OnSlice { slice: self.slice, job: self.job.0.clone() };
        let Covered { last_hash, .. } = configuring.run(served, replica).await?;
        let view = replica.read().await?;
        let output = served.read_view(replica, view, D::highest_discarded).await?;
        Ok(Covered { last_hash, output })
    }
}

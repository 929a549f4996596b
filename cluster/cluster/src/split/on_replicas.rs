//! What the driver of a split asks of the shard's nodes.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use stratum_layers::split::{Fork, Split};
use stratum_stack::{DatasetId, Replica, Status};
use stratum_types::{LogId, Position};

use crate::admin::unavailable;
use crate::{AdminError, Node};

const WAIT_MAX: Duration = Duration::from_secs(5);

#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum SplitStep {
    /// Succeeds once this child shard's log takes appends and its replica is open, and the parent's
    /// replica is caught up with little in its buffers. So the fork has nothing to wait for.
    Prepare(LogId),
    Fork(Fork),
    /// To the child shard. Succeeds once its store durably holds the state at this position or
    /// later.
    Secure(Position),
    Release(LogId),
    /// To a child shard whose split is over, before a dataset is made on it.
    Admit(DatasetId),
    /// For an instance that is to be dropped. From format 9 on.
    Close,
}

impl Node {
    pub(crate) async fn run_split_step(
        &self,
        shard: LogId,
        split_step: SplitStep,
    ) -> Result<(), AdminError> {
        let replica = self.soon(self.until_replica(shard)).await?;
        let layer = replica.layer::<Split>();
        let layer = layer.ok_or_else(|| unavailable("this build has no split layer"))?;
        match split_step {
            SplitStep::Prepare(child) => {
                let halves = [&replica, &self.soon(self.until_replica(child)).await?];
                halves
                    .iter()
                    .filter_map(|it| it.layer::<Split>())
                    .for_each(|it| it.postpone_compaction());
                let log = self.log(child).ok_or_else(|| unavailable("the child shard has left"))?;
                log.barrier().await.map_err(unavailable)?;
                self.save_map().await?;
                replica.flush().await.map_err(unavailable)?;
                replica.catch_up().await.map(drop).map_err(unavailable)
            }
            SplitStep::Fork(fork) => self.soon(layer.fork(fork)).await?.map_err(unavailable),
            SplitStep::Secure(start) => {
                let is_begun = |now: &Status| now.view().is_ok_and(|it| it.position() >= start);
                self.soon(async { replica.status().wait_for(is_begun).await.is_ok() }).await?;
                replica.flush().await.map_err(unavailable)?;
                // It may have been found damaged meanwhile.
                replica.catch_up().await.map(drop).map_err(unavailable)
            }
            SplitStep::Admit(dataset) => {
                self.soon(layer.admit(dataset)).await?.map_err(unavailable)
            }
            SplitStep::Close => self.soon(layer.close()).await?.map_err(unavailable),
            SplitStep::Release(child) => {
                self.soon(layer.release(child)).await?.map_err(unavailable)
            }
        }
    }

    pub(crate) async fn until_replica(&self, shard: LogId) -> Replica {
        let mut changes = self.hosted().subscribe();
        loop {
            match self.replica(shard) {
                Some(replica) => return replica,
                None => _ = changes.changed().await,
            }
        }
    }

    async fn soon<T>(&self, work: impl Future<Output = T>) -> Result<T, AdminError> {
        let late = |_| unavailable(format!("{} is not ready for the split yet", self.id()));
        self.host().timeout(WAIT_MAX, work).await.map_err(late)
    }
}

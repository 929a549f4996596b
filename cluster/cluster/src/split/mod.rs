//! Splitting a shard in two while it serves. The child starts on its parent's nodes, as a fork of
//! its stores, and can then be moved like any shard.
//!
//! ```text
//! plan        chooses the child and its ranges, and writes them in the parent's record
//! steps       carries a plan out. Each step can be repeated, by several nodes at once
//! on_replicas the steps' work on a node of the shard
//! stand_ins   replaces the replicas that a stalled split has lost
//! handover    takes one replica across the fork
//! ```

mod handover;
mod old_stores;
mod on_replicas;
mod plan;
mod stand_ins;
mod steps;

use std::time::Duration;

use stratum_stack::Replica;
use stratum_types::LogId;

pub(crate) use self::on_replicas::SplitStep;
pub(crate) use self::plan::{DATASETS_MAX, child_start, start_of_log_at};
use crate::map::SplitPlan;
use crate::placement::majority;
use crate::{AdminError, Node};

/// How long the shard's nodes leave a split to whoever began it, and then wait between tries.
const TAKEOVER_PAUSE: Duration = Duration::from_secs(2);
/// How long whoever began it goes on trying. Each step's own wait is short, to find a node that is
/// ready, and says little about whether the split will end.
const SPLIT_WAIT: Duration = Duration::from_secs(600);

impl Node {
    /// Gives the upper half of each of a shard's ranges to a new shard, and returns that. If a
    /// split of it is unfinished, this finishes that one and begins no other.
    pub async fn split_shard(&self, shard: LogId) -> Result<LogId, AdminError> {
        loop {
            // A shard that is still being split off has its parent's plan.
            let plan = self.plan_split(shard).await?;
            self.finish_split(&plan).await?;
            if plan.parent == shard {
                return Ok(plan.fork.child);
            }
        }
    }

    async fn finish_split(&self, plan: &SplitPlan) -> Result<(), AdminError> {
        let (child, deadline) = (plan.fork.child, self.host().now() + SPLIT_WAIT);
        while let Err(why) = self.carry_out(plan).await {
            if self.host().now() > deadline || !self.may_be_only_slow(plan.parent).await {
                let why = format!("{why}; the split into {child} will go on by itself");
                return Err(AdminError::Unavailable(why));
            }
            self.host().sleep(TAKEOVER_PAUSE).await;
        }
        Ok(())
    }

    /// Whether the MetaStore answers, and enough of the shard's replicas for a split.
    async fn may_be_only_slow(&self, shard: LogId) -> bool {
        let Ok(Some(record)) = self.read_shard(shard).await else { return false };
        let up = record.replicas.iter().filter(|&&node| !self.peers().health(node).is_down());
        up.count() >= majority(record.placement().servers.len())
    }

    /// As far as this node has heard.
    pub fn is_splitting(&self, shard: LogId) -> bool {
        self.map().shards.get(&shard).is_some_and(|record| record.lineage.split.is_some())
    }

    /// Runs beside each replica.
    pub(crate) async fn attend_splits(&self, replica: &Replica) {
        futures::join!(
            self.hand_over_at_forks(replica),
            self.release_forgotten_children(replica),
            self.finish_splits(replica)
        );
    }

    async fn finish_splits(&self, replica: &Replica) {
        let shard = replica.shard();
        let unfinished = || self.map().shards.get(&shard)?.lineage.split.clone();
        let mut changes = self.map_changes();
        loop {
            let Some(plan) = unfinished().filter(|plan| plan.parent == shard) else {
                let _ = changes.changed().await;
                continue;
            };
            self.host().sleep(TAKEOVER_PAUSE + self.host().jitter(TAKEOVER_PAUSE)).await;
            if unfinished().as_ref() == Some(&plan) {
                match self.carry_out(&plan).await {
                    Ok(()) => self.host().mark("split.taken_over"),
                    Err(why) => {
                        tracing::warn!("the split of {shard} is not finished yet: {why}");
                        let _tried_again_next_time = self.add_stand_ins(&plan).await;
                        if self.log(shard).is_some_and(|log| log.outage().is_some()) {
                            self.release_without_an_entry(&plan, replica).await;
                        }
                    }
                }
            }
        }
    }
}

//! Gives away the sequencers and the MetaStore that a stalled node leads. Each goes only to a node
//! that is strictly better placed, so a lead cannot be passed back and forth.

use std::time::Duration;

use futures::future::join_all;
use stratum_log::{Change, MetaStore, VirtualLog};
use stratum_types::{LogId, NodeId};
use tokio::sync::Notify;

use super::fitness::Fitness;
use crate::Node;
use crate::placement::majority;

const RETRY_PAUSE: Duration = Duration::from_secs(1);

impl Node {
    pub(super) async fn hand_over_when(&self, stalled: &Notify) {
        loop {
            stalled.notified().await;
            let logs = Vec::from_iter(self.hosted().borrow().values().map(|it| it.log.clone()));
            join_all(logs.iter().map(|log| self.give_up_sequencer(log))).await;
            self.give_up_meta_store().await;
            self.host().sleep(RETRY_PAUSE).await;
        }
    }

    async fn give_up_sequencer(&self, log: &VirtualLog) -> Option<()> {
        let (shard, me, live) = (log.id(), self.id(), log.chain().live().config.clone());
        let (least, why) = match () {
            () if live.sequencer != Some(me) => return None,
            () if self.is_disk_hung() => (Fitness::LogOnly, format!("the disk of {me} hangs")),
            () if self.has_stepped_down(shard, me) => {
                (Fitness::FailedElsewhere, format!("the replica on {me} makes no progress"))
            }
            () if self.stalls().lock().has_failed => {
                (Fitness::Fit, format!("a replica of another shard on {me} makes no progress"))
            }
            () => return None,
        };
        let sequencer = Some(self.choose_successor(&live.servers, Some(shard), least).await?);
        match log.reconfigure(Change { sequencer, ..Change::because(why) }).await {
            Ok(()) => self.host().mark("stall.sequencer_handed_over"),
            Err(why) => tracing::warn!("cannot hand over {shard} yet: {why}"),
        }
        Some(())
    }

    /// A leader whose disk hangs could not write its own defeat, so the other members replace it.
    async fn give_up_meta_store(&self) -> Option<()> {
        let leads = self.meta().leader() == Some(self.id());
        (leads && self.stalls().lock().has_failed && !self.is_disk_hung()).then_some(())?;
        let members = self.meta().status().members;
        let successor = self.choose_successor(&members, None, Fitness::Fit).await?;
        self.meta().hand_over_leadership(successor).await.ok()
    }

    /// One of the fittest of `group`, if it is fit enough and a majority has disks to finish with.
    async fn choose_successor(
        &self,
        group: &[NodeId],
        shard: Option<LogId>,
        least: Fitness,
    ) -> Option<NodeId> {
        let mut answers = self.ask_fitness(group, shard).await;
        answers.retain(|_, fitness| *fitness > Fitness::Unfit);
        let disks = answers.len() + usize::from(self.disk_failure().is_none());
        let best =
            answers.into_iter().max_by_key(|&(_, fitness)| (fitness, self.host().random()))?;
        (best.1 >= least && disks >= majority(group.len())).then_some(best.0)
    }
}

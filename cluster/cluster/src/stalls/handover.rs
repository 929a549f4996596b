//! The one policy by which a node gives away the sequencers and the MetaStore that it leads, whether
//! it is stalled or stopping. Each goes only to a node that is strictly [fitter](Fitness), so a lead
//! cannot be passed back and forth.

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
            self.give_up_sequencers().await;
            self.give_up_meta_store().await;
            self.host().sleep(RETRY_PAUSE).await;
        }
    }

    /// Why this node should not lead `shard`, if it should not, and how fit a successor must be.
    fn cause_to_hand_over(&self, shard: LogId) -> Option<(Fitness, String)> {
        let me = self.id();
        Some(match () {
            () if self.is_leaving() => (Fitness::LogOnly, format!("{me} is stopping")),
            () if self.is_disk_hung() => (Fitness::LogOnly, format!("the disk of {me} hangs")),
            () if self.has_stepped_down(shard, me) => {
                (Fitness::FailedElsewhere, format!("the replica on {me} makes no progress"))
            }
            () if self.waits_for_disk(shard) => {
                (Fitness::FailedElsewhere, format!("the replica on {me} waits for its disk"))
            }
            () if self.replica(shard).is_some_and(|it| it.is_far_behind()) => {
                (Fitness::Fit, format!("the replica on {me} is far behind"))
            }
            () if self.stalls().lock().has_failed => {
                (Fitness::Fit, format!("a replica of another shard on {me} makes no progress"))
            }
            () => return None,
        })
    }

    pub(crate) async fn give_up_sequencers(&self) {
        let logs = Vec::from_iter(self.hosted().borrow().values().map(|it| it.log.clone()));
        join_all(logs.iter().map(|log| self.give_up_sequencer(log))).await;
    }

    async fn give_up_sequencer(&self, log: &VirtualLog) -> Option<()> {
        let (shard, live) = (log.id(), log.chain().live().config.clone());
        live.sequencer.filter(|&node| node == self.id())?;
        let (least, why) = self.cause_to_hand_over(shard)?;
        let sequencer = Some(self.choose_successor(&live.servers, Some(shard), least).await?);
        match log.reconfigure(Change { sequencer, ..Change::because(why) }).await {
            Ok(()) => self.host().mark("stall.sequencer_handed_over"),
            Err(why) => tracing::warn!("cannot hand over {shard} yet: {why}"),
        }
        Some(())
    }

    /// A leader whose disk hangs could not write its own defeat, so the other members replace it.
    pub(crate) async fn give_up_meta_store(&self) -> Option<()> {
        let least = match () {
            () if self.meta().leader() != Some(self.id()) || self.is_disk_hung() => return None,
            () if self.is_leaving() => Fitness::LogOnly,
            () if self.stalls().lock().has_failed => Fitness::Fit,
            () => return None,
        };
        let successor = self.choose_successor(&self.meta().status().members, None, least).await?;
        let handed_over = self.meta().hand_over_leadership(successor).await;
        handed_over
            .inspect_err(|why| tracing::warn!("cannot hand over the MetaStore yet: {why}"))
            .ok()
    }

    /// Whether a shard has replicas elsewhere that are staying, and enough of them to go on.
    pub(crate) async fn can_others_serve(&self, replica: &stratum_stack::Replica) -> bool {
        let (group, shard) = (replica.members().replicas.clone(), Some(replica.shard()));
        self.choose_successor(&group, shard, Fitness::FailedElsewhere).await.is_some()
    }

    /// One of the fittest of `group`, if it is fit enough and a majority has disks to finish with.
    /// Among those it leads the least, so that one death does not cost a failover and an election.
    async fn choose_successor(
        &self,
        group: &[NodeId],
        shard: Option<LogId>,
        least: Fitness,
    ) -> Option<NodeId> {
        let mut answers = self.ask_fitness(group, shard).await;
        answers.retain(|_, fitness| *fitness > Fitness::Unfit);
        let disks =
            answers.len() + usize::from(self.disk_failure().is_none() && !self.is_leaving());
        let merit = |&(node, fitness): &(NodeId, Fitness)| {
            (fitness, std::cmp::Reverse(self.known_leads_of(node)), self.host().random())
        };
        let best = answers.into_iter().max_by_key(merit)?;
        (best.1 >= least && disks >= majority(group.len())).then_some(best.0)
    }

    fn known_leads_of(&self, node: NodeId) -> usize {
        let hosted = self.hosted().borrow();
        let sequencers = hosted.values().map(|it| it.log.chain().live().config.sequencer);
        sequencers.chain([self.meta().leader()]).filter(|&it| it == Some(node)).count()
    }
}

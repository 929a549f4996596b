//! Finds the shards that do not serve.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use futures::stream::{FuturesUnordered, StreamExt};
use stratum_log::{Chain, SegmentNumber};
use stratum_types::{LogId, NodeId};

use super::meta_store::RECOVERY_SURVEY_WAIT;
use super::{PROBE_WAIT, SERVE_WAIT};
use crate::admin::{Order, Task, unavailable};
use crate::{AdminError, Node, Overview, ShardStatus};

/// What any recovery changes of a shard: its live segment, or that it is being recovered.
type RecoveryTraces = BTreeMap<LogId, (SegmentNumber, bool)>;

impl Node {
    /// An overview of only the shards that [`recover`](Self::recover) would act on.
    pub async fn assess_losses(&self) -> Overview {
        let mut overview = self.overview_within(RECOVERY_SURVEY_WAIT).await;
        if overview.meta_store_down.is_some() || overview.shards.iter().any(|it| it.down.is_some())
        {
            self.host().sleep(PROBE_WAIT).await;
            overview = self.overview_within(RECOVERY_SURVEY_WAIT).await;
        }
        let probes = overview.shards.iter_mut().map(async |shard| {
            let failure = self.probe(shard, PROBE_WAIT).await.err();
            shard.down = failure.map(|why| shard.down.take().unwrap_or(why.to_string()));
        });
        join_all(probes).await;
        overview.shards.retain(|shard| shard.down.is_some());
        overview
    }

    /// Whether the MetaStore is down, and the shards to recover.
    pub(super) async fn find_losses(&self) -> (bool, BTreeSet<LogId>) {
        let Overview { meta_store_down, shards, .. } = self.assess_losses().await;
        let mut down = BTreeSet::from_iter(shards.iter().map(|it| it.id));
        if meta_store_down.is_some() {
            down.extend(self.find_further_losses(&down).await);
        }
        // No replica could play such a shard out, and skipping its entry loses far less.
        let is_stuck = |it: &&ShardStatus| !it.stuck.is_empty() && it.replicas.is_empty();
        shards.iter().filter(is_stuck).for_each(|stuck| _ = down.remove(&stuck.id));
        (meta_store_down.is_some(), down)
    }

    pub(super) fn recovery_traces(&self) -> RecoveryTraces {
        let map = self.map();
        map.chains.iter().map(|(&id, it)| (id, (it.live().number, map.is_recovering(id)))).collect()
    }

    /// This node may have been paused since its probes, while another attempt succeeded.
    pub(super) async fn leave_out_recovered(
        &self,
        down: &mut BTreeSet<LogId>,
        before_probes: &RecoveryTraces,
    ) -> Result<(), AdminError> {
        self.refresh_map_and_chains().await?;
        let now = self.recovery_traces();
        let has_changed = |it: &LogId| down.contains(it) && now.get(it) != before_probes.get(it);
        if down.iter().any(has_changed) {
            let shards = self.overview().await.shards.into_iter().filter(|it| has_changed(&it.id));
            let serving = async |it: ShardStatus| self.probe(&it, PROBE_WAIT).await.map(|()| it.id);
            for shard in join_all(Vec::from_iter(shards.map(serving))).await.into_iter().flatten() {
                down.remove(&shard);
            }
        }
        Ok(())
    }

    /// The shards that do not serve, though the members' map did not show that.
    async fn find_further_losses(&self, known: &BTreeSet<LogId>) -> Vec<LogId> {
        let map = self.map_of(&self.survey_meta_store().await.registers());
        // An unfinished instance is left to its maker, who would take an empty store for its own.
        let others = map.shards.iter().filter(|(id, it)| it.stage.is_open() && !known.contains(id));
        let probes = Vec::from_iter(others.map(async |(&shard, record)| {
            let is_down = record.is_recovering
                || self.probe_through(shard, &record.nodes(), PROBE_WAIT).await.is_err();
            is_down.then_some(shard)
        }));
        join_all(probes).await.into_iter().flatten().collect()
    }

    pub(super) async fn until_all_serve(&self) -> Result<(), AdminError> {
        // A bare log that another node has sealed may still be doubted on this node's map.
        self.refresh_map_and_chains().await?;
        let shards = self.overview().await.shards;
        let probes = shards.iter().map(async |shard| {
            let failure = |why| format!("{} does not serve: {why}; see `stratum status`", shard.id);
            self.probe(shard, SERVE_WAIT).await.map_err(|why| unavailable(failure(why)))
        });
        try_join_all(probes).await.map(drop)
    }

    /// It needs no MetaStore, and succeeds if any of the shard's nodes can serve it.
    async fn probe(&self, shard: &ShardStatus, patience: Duration) -> Result<(), AdminError> {
        let is_doubted = self.map().chains.get(&shard.id).is_some_and(Chain::is_doubted);
        if is_doubted || self.map().is_recovering(shard.id) {
            return Err(unavailable("an earlier recovery was cut short"));
        }
        let mut nodes = BTreeSet::from_iter(shard.replicas.iter().map(|replica| replica.node));
        nodes.extend(&shard.log_servers);
        nodes.extend(self.map().shards.get(&shard.id).into_iter().flat_map(|it| &it.replicas));
        self.probe_through(shard.id, &Vec::from_iter(nodes), patience).await
    }

    async fn probe_through(
        &self,
        shard: LogId,
        nodes: &[NodeId],
        patience: Duration,
    ) -> Result<(), AdminError> {
        let through_any = || async {
            let orders = nodes.iter().map(|&node| self.order(node, Order(shard, Task::Probe)));
            let (mut answers, mut first_error) = (FuturesUnordered::from_iter(orders), None);
            while let Some(answer) = answers.next().await {
                let Err(why) = answer else { return Ok(()) };
                first_error.get_or_insert(why);
            }
            Err(first_error.unwrap_or_else(|| unavailable("none of its nodes answers")))
        };
        self.retry_for(patience, through_any).await
    }
}

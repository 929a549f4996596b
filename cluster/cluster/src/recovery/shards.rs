//! Brings sealed shards back: their replicas play out, and one store of each skips the gap.

use std::collections::BTreeMap;

use futures::future::{join_all, try_join_all};
use parking_lot::Mutex;
use stratum_stack::{Feature, TokenFloor};
use stratum_types::{LogId, NodeId, Position};

use super::best_store::Best;
use super::plan::{Plan, ShardPlan, Source};
use super::{Progress, Recovered, RecoveryStep, START_WAIT};
use crate::admin::{Done, Order, Task, unavailable};
use crate::placement::without;
use crate::{AdminError, Node};

/// Shards are restarted side by side.
type SharedProgress<'a> = Mutex<&'a mut Progress>;

impl Node {
    /// A shard with no store comes after its ancestors, which may fork into it as they play.
    pub(super) async fn play_out_shards(
        &self,
        plan: &Plan,
        shards: &[LogId],
        progress: &mut Progress,
    ) {
        let mut waves = BTreeMap::<_, Vec<_>>::new();
        for &shard in shards.iter().filter(|&&shard| self.runs_stack(shard)) {
            waves.entry(plan.shards[&shard].awaits.len()).or_default().push(shard);
        }
        let play = async |&shard: &LogId| {
            let nodes = self.running_replicas(shard, &plan.shards[&shard]).await?;
            try_join_all(nodes.iter().map(|&node| self.order_play_out(shard, node))).await
        };
        for wave in waves.values() {
            for (&shard, outcome) in wave.iter().zip(join_all(wave.iter().map(play)).await) {
                if let Err(why) = outcome {
                    progress.fail(shard, why);
                }
            }
        }
    }

    pub(super) async fn order_play_out(
        &self,
        shard: LogId,
        node: NodeId,
    ) -> Result<Done, AdminError> {
        self.retry_for(START_WAIT, || self.order_step(shard, node, RecoveryStep::PlayOut)).await
    }

    pub(super) async fn restart_shards(
        &self,
        plan: &Plan,
        floor: TokenFloor,
        progress: &mut Progress,
    ) {
        let progress = &Mutex::new(progress);
        let restart = async |group: Vec<LogId>| {
            if let Err((failed, why)) = self.restart_group(plan, &group, floor, progress).await {
                let mut progress = progress.lock();
                progress.fail(failed, why);
                for shard in group {
                    if !progress.recovered.shards.contains_key(&shard) {
                        progress.fail(shard, unavailable(format!("it waits for {failed}")));
                    }
                }
            }
        };
        join_all(plan.groups().into_iter().map(restart)).await;
    }

    /// Every stand-in is made before any store skips its gap, since the other stores are then replaced.
    /// Descendants skip first, so that an ancestor sweeps their rows out only once those have been copied.
    async fn restart_group(
        &self,
        plan: &Plan,
        group: &[LogId],
        floor: TokenFloor,
        progress: &SharedProgress<'_>,
    ) -> Result<(), (LogId, AdminError)> {
        if let Some(&failed) = group.iter().find(|&&shard| progress.lock().has_failed(shard)) {
            return Err((failed, progress.lock().failed[&failed].clone()));
        }
        let (mut chosen, mut suspects) = (BTreeMap::new(), Vec::new());
        for &shard in group {
            if self.runs_stack(shard) {
                let best = self.choose_store(shard, &plan.shards[&shard], &chosen, progress).await;
                let Best { node, position, is_suspect, .. } = best.map_err(|why| (shard, why))?;
                chosen.insert(shard, (node, position));
                suspects.extend(is_suspect.then_some(shard));
                self.host().mark("recover.store_chosen");
            }
        }
        for &shard in group.iter().rev() {
            let (store, plan) = (chosen.get(&shard).copied(), &plan.shards[&shard]);
            let outcome = match store {
                Some((node, position)) => {
                    tracing::warn!("{shard} goes on from the store of {node}, at {position}");
                    let gap_end = progress.lock().gap_ends[&shard];
                    let eras = self.record_era(shard, plan).await.map_err(|why| (shard, why))?;
                    let is_suspect = suspects.contains(&shard);
                    let skip = RecoveryStep::SkipGap { gap_end, position, is_suspect, floor, eras };
                    self.go_on_from(shard, plan, node, skip).await
                }
                None => self.record_end(shard).await,
            };
            outcome.map_err(|why| (shard, why))?;
            progress.lock().recovered.shards.insert(shard, store);
        }
        Ok(())
    }

    /// `chosen` has the stores that the shard's ancestors go on from. Those have been audited, so a
    /// stand-in is copied from one of them if it will do.
    async fn choose_store(
        &self,
        shard: LogId,
        plan: &ShardPlan,
        chosen: &BTreeMap<LogId, (NodeId, Position)>,
        progress: &SharedProgress<'_>,
    ) -> Result<Best, AdminError> {
        let is_chosen = |it: &&Source| chosen.get(&it.ancestor) == Some(&(it.node, it.position));
        if let Some(&source) = plan.sources.iter().find(is_chosen).or(plan.sources.first()) {
            let Source { ancestor, node, position } = source;
            let gap_end = progress.lock().gap_ends[&shard];
            progress.lock().note([format!(
                "no running node has a store of {shard}, so it is split off {ancestor} again. It \
                 lacks every write since the store of {node}, which is from before the split"
            )]);
            self.order_step(shard, node, RecoveryStep::StandIn { gap_end, ancestor, position })
                .await?;
            self.host().mark("recover.child_replaced");
        }
        let nodes = self.running_replicas(shard, plan).await?;
        let consent = progress.lock().consent.clone();
        progress
            .lock()
            .given_up
            .check(without(&without(&plan.replicas, &nodes), &plan.passed_over))?;
        let best = self.retry_for(START_WAIT, || self.best_store(shard, &nodes, &consent)).await?;
        progress.lock().note(best.caveats.clone());
        if let Some(parent) =
            self.map().ancestors(shard).next().filter(|_| best.position == Position::ZERO)
        {
            progress.lock().note([format!(
                "{shard} is empty, since no running node has a store of it, or one of {parent} from \
                 before the split"
            )]);
        }
        Ok(best)
    }

    /// Returns once every running replica has a copy of the store of `node`.
    async fn go_on_from(
        &self,
        shard: LogId,
        plan: &ShardPlan,
        node: NodeId,
        skip: RecoveryStep,
    ) -> Result<(), AdminError> {
        let nodes = self.running_replicas(shard, plan).await?;
        self.order_step(shard, node, skip).await?;
        self.record_end(shard).await?;
        tokio::select! {
            biased;
            settled = self.until_settled(shard, &nodes) => settled,
            why = self.until_unreadable(shard, node) => Err(why),
            why = self.until_halted(shard, &nodes) => Err(why),
        }
    }

    /// A change of settings waits for transactions, which may be on any shard. So this comes when all serve.
    pub(super) async fn until_settings_are_applied(
        &self,
        recovered: &Recovered,
    ) -> Result<(), AdminError> {
        if !self.format().has(Feature::LossesAwaitSettings) {
            return Ok(());
        }
        let with_stores = recovered.shards.iter().filter(|(_, store)| store.is_some());
        let waits = with_stores.map(async |(&shard, _)| {
            let waiting = self.delegate(shard, Task::Recovery(RecoveryStep::AwaitSettings));
            waiting.await.map_err(|why| unavailable(format!("{shard}: {why}")))
        });
        try_join_all(Vec::from_iter(waits)).await.map(drop)
    }

    /// The replicas whose stores may be chosen. Those that are down are given up.
    async fn running_replicas(
        &self,
        shard: LogId,
        plan: &ShardPlan,
    ) -> Result<Vec<NodeId>, AdminError> {
        let replicas = self.replicas_of(shard).await?.into_iter();
        let (absent, running): (Vec<_>, Vec<_>) =
            replicas.partition(|&node| self.peers().health(node).is_down());
        self.give_up_on(&absent).await?;
        Ok(without(&running, &plan.passed_over))
    }

    async fn order_step(
        &self,
        shard: LogId,
        node: NodeId,
        step: RecoveryStep,
    ) -> Result<Done, AdminError> {
        self.order(node, Order(shard, Task::Recovery(step))).await
    }
}

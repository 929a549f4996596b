//! Writes a plan to the MetaStore. The writes are ordered so that a recovery which is cut short
//! between any two of them finds the rest in its next plan.

use std::collections::BTreeMap;

use stratum_log::{Chain, MetaStore, Swap, chain_key};
use stratum_stack::Eras;
use stratum_types::{LogId, NodeId};

use super::plan::{FoundSplit, ShardPlan};
use super::survey::Survey;
use crate::admin::unavailable;
use crate::map::{Key, Roll, ShardRecord};
use crate::placement::union;
use crate::{AdminError, Node};

impl Node {
    /// Flags the shard, makes a replica of every node that has a part in it, and doubts its chain. The
    /// controller takes the extra replicas off afterwards.
    pub(super) async fn record_beginning(
        &self,
        shard: LogId,
        plan: &ShardPlan,
    ) -> Result<(), AdminError> {
        let widen = |record: &mut ShardRecord, more: &[NodeId]| {
            record.servers = record.placement().servers;
            record.replicas = union(&record.replicas, more);
        };
        let begin = |record: &mut ShardRecord| {
            record.is_recovering = true;
            widen(record, &plan.replicas);
        };
        self.edit_shard(shard, begin).await?;
        for &(ancestor, node) in &plan.old_stores {
            self.edit_shard(ancestor, |record| widen(record, &[node])).await?;
        }
        let link = |now: Option<Chain>| {
            let now = now?;
            // It may have been sealed or trimmed since the survey.
            let is_newer = now.live().number > plan.chain.live().number;
            Some(if is_newer { now } else { plan.chain.clone().trimmed_to(now.trimmed()) })
        };
        self.doubt_chain(shard, plan.gap, link).await
    }

    /// Notes the eras of the stores that the operator has chosen, for the plan to go by.
    pub(super) async fn record_choices(
        &self,
        chosen: &BTreeMap<LogId, NodeId>,
        survey: &Survey,
    ) -> Result<(), AdminError> {
        for (&shard, node) in chosen {
            let store = survey.get(node).and_then(|disk| disk.stores.get(&shard)?.as_ref());
            self.edit_shard(shard, |it| it.chosen_era = store.map(|it| it.eras.current)).await?;
            self.refresh_map_and_chains().await?;
        }
        Ok(())
    }

    /// Draws the era that a store is about to begin.
    pub(super) async fn record_era(
        &self,
        shard: LogId,
        plan: &ShardPlan,
    ) -> Result<Eras, AdminError> {
        let eras = Eras::after(&plan.eras, self.host().random());
        // An attempt that was paused may come here before it hears that another has begun an era.
        let may_follow = |it: &ShardRecord| eras.knows(it.eras.current);
        let record = |it: &mut ShardRecord| {
            if may_follow(it) {
                it.eras = eras.clone();
            }
        };
        self.edit_shard(shard, record).await?;
        match self.read_shard(shard).await.map_err(unavailable)? {
            Some(now) if !may_follow(&now) => Err(unavailable(
                "another `stratum recover` has been at work on it; repeat this command",
            )),
            _ => Ok(eras),
        }
    }

    pub(super) async fn record_end(&self, shard: LogId) -> Result<(), AdminError> {
        let end = |it: &mut ShardRecord| {
            (it.is_recovering, it.may_be_stale, it.chosen_era) = (false, false, None);
        };
        self.edit_shard(shard, end).await
    }

    /// Leaves the map as if the split had finished. Until the last write the child's record has the
    /// split, so a repeat takes it for an unfinished one.
    pub(super) async fn record_split(&self, split: &FoundSplit) -> Result<(), AdminError> {
        let (parent, child) = (split.plan.parent, split.plan.fork.child);
        if let Some((record, chain)) = &split.new_child {
            tracing::warn!("{parent} has given rows to {child}, which the map had lost");
            // Another recovery may have come first, and the chain be in use.
            if self.read_shard(child).await.map_err(unavailable)?.is_none() {
                self.doubt_chain(child, super::GAP, |_| Some(chain.clone())).await?;
            }
            let recording =
                self.update(Key::Shard(child), |it| it.is_none().then(|| record.clone()));
            recording.await.map_err(unavailable)?;
        }
        self.reroute(&split.plan).await.map_err(unavailable)?;
        for shard in [parent, child] {
            let finish = |ShardRecord { lineage, .. }: &mut ShardRecord| {
                if shard == parent && !lineage.children.contains(&child) {
                    lineage.children.push(child);
                }
                lineage.split.take_if(|it| it.fork.child == child);
            };
            self.edit_shard(shard, finish).await?;
        }
        Ok(())
    }

    /// Has them replaced, and no longer waited for, until they answer again.
    pub(super) async fn give_up_on(&self, nodes: &[NodeId]) -> Result<(), AdminError> {
        let lose = |roll: Option<Roll>| {
            let mut roll = roll.unwrap_or_default();
            let is_news = nodes.iter().any(|node| !roll.lost.contains(node));
            roll.lost.extend(nodes);
            is_news.then_some(roll)
        };
        self.update(Key::Roll, lose).await.map(drop).map_err(unavailable)
    }

    async fn edit_shard(
        &self,
        shard: LogId,
        edit: impl Fn(&mut ShardRecord),
    ) -> Result<(), AdminError> {
        let change = |record: Option<ShardRecord>| {
            let mut edited = record.clone()?;
            edit(&mut edited);
            Some(edited).filter(|it| Some(it) != record.as_ref())
        };
        self.update(Key::Shard(shard), change).await.map(drop).map_err(unavailable)
    }

    /// Swaps in what `choose` makes of the present chain, doubted.
    pub(super) async fn doubt_chain(
        &self,
        log: LogId,
        gap: u64,
        choose: impl Fn(Option<Chain>) -> Option<Chain>,
    ) -> Result<(), AdminError> {
        let key = chain_key(log);
        let mut register = self.meta().read(&key).await.map_err(unavailable)?;
        loop {
            let chosen = choose(Chain::decode(&register.value).ok());
            let mut chain = chosen.ok_or_else(|| unavailable("its chain cannot be read"))?;
            chain.doubt(gap);
            match self
                .meta()
                .swap(&key, register.version, chain.encode())
                .await
                .map_err(unavailable)?
            {
                Swap::Done(_) => return Ok(()),
                Swap::Lost(newer) => register = newer,
            }
        }
    }
}

//! Carrying out a split. Clients wait only for the fork itself, which needs nothing more of
//! whoever drives it: the parent's replicas name the child shard until the map does.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use stratum_log::MetaError;
use stratum_services::trim::Trim;
use stratum_stack::{Dataset, Replica};
use stratum_types::LogId;

use super::SplitStep;
use crate::admin::{Order, Task, unavailable};
use crate::map::{Key, Lineage, ShardRecord, SplitPlan};
use crate::{AdminError, Node, Purpose};

/// Children's indexes begin here, clear of those of the shards that are made empty.
const FIRST_CHILD_INDEX: u32 = 1 << 31;
const SPLIT_STEP_WAIT: Duration = Duration::from_secs(30);
/// How long a quorum that is ready for the fork waits for the rest, which it would hold up.
const STRAGGLER_WAIT: Duration = Duration::from_secs(1);

impl Node {
    pub(super) async fn carry_out(&self, plan: &SplitPlan) -> Result<(), AdminError> {
        let (parent, fork) = (plan.parent, &plan.fork);
        if let Some(record) = self.record_child(plan).await? {
            self.on_quorum(parent, &record, SplitStep::Prepare(fork.child), STRAGGLER_WAIT).await?;
            self.host().mark("split.prepared");
            self.delegate(parent, Task::Split(SplitStep::Fork(fork.clone()))).await?;
            self.host().mark("split.forked");
            self.reroute(plan).await.map_err(unavailable)?;
            self.on_quorum(fork.child, &record, SplitStep::Secure(fork.start), Duration::ZERO)
                .await?;
            self.delegate(parent, Task::Split(SplitStep::Release(fork.child))).await?;
            self.host().mark("split.released");
        }
        // The parent's last, since it is its nodes that would finish this.
        for shard in [fork.child, parent] {
            let finish = |record: Option<ShardRecord>| {
                let mut record = record?;
                record.lineage.split.take_if(|it| it == plan).map(|_| record)
            };
            self.update(Key::Shard(shard), finish).await.map_err(unavailable)?;
        }
        tracing::info!("{} has half of {parent}, and the split is finished", fork.child);
        Ok(())
    }

    /// For a parent whose log is down. Its chain may be full, since it has not been trimmed since the
    /// fork. So this lets `replica` count towards a trim, on the same evidence as a release needs.
    pub(super) async fn release_without_an_entry(
        &self,
        plan: &SplitPlan,
        replica: &Replica,
    ) -> Option<()> {
        // The plan is still the parent's after this, so no later fork lies before that position.
        let position = replica.status().borrow().view().ok()?.position();
        let (record, fork) = (self.record_child(plan).await.ok()??, &plan.fork);
        let secure = SplitStep::Secure(fork.start);
        self.on_quorum(fork.child, &record, secure, Duration::ZERO).await.ok()?;
        replica.service::<Trim>().map(|trim| trim.release_child_at(position))
    }

    /// Puts the child on the map. Returns its record, unless it has been released.
    async fn record_child(&self, plan: &SplitPlan) -> Result<Option<ShardRecord>, AdminError> {
        self.refresh_map().await.map_err(unavailable)?;
        let parent = self.map().shards.get(&plan.parent).cloned();
        let Some(parent) = parent.filter(|it| it.lineage.split.as_ref() == Some(plan)) else {
            return Ok(None);
        };
        // The recovery finishes the split, and the child may have served on a chain that is lost.
        parent.check_not_recovering(plan.parent)?;
        let child = plan.fork.child;
        let record = parent.child_record(plan.parent, child, Some(plan.clone()));
        self.update(Key::Shard(child), |taken| taken.is_none().then(|| record.clone()))
            .await
            .map_err(unavailable)?;
        let record = self.map().shards.get(&child).cloned();
        Ok(record.filter(|it| it.lineage.split.as_ref() == Some(plan)))
    }

    /// Datasets are matched by ID, so one that was dropped or made meanwhile is left alone.
    pub(crate) async fn reroute(
        &self,
        SplitPlan { parent, fork }: &SplitPlan,
    ) -> Result<(), MetaError> {
        let mut names = Vec::new();
        for (database, datasets) in &self.map().datasets {
            let is_split = |it: &Dataset| fork.slices.iter().any(|slice| slice.dataset == it.id);
            let split = datasets.iter().filter(|(_, dataset)| is_split(dataset));
            names.extend(split.map(|(name, _)| (database.clone(), name.clone())));
        }
        for (database, name) in &names {
            let divide = |dataset: Option<Dataset>| {
                let dataset = dataset?;
                let slice = fork.slices.iter().find(|slice| slice.dataset == dataset.id)?;
                dataset.divided(*parent, slice.first_hash, fork.child)
            };
            self.update(Key::Dataset { database, name }, divide).await?;
        }
        Ok(())
    }

    /// Has every replica do a split step. Returns once all have, or `linger` after a quorum has.
    async fn on_quorum(
        &self,
        shard: LogId,
        record: &ShardRecord,
        split_step: SplitStep,
        linger: Duration,
    ) -> Result<(), AdminError> {
        let ask = async |&node| {
            let order = self.order(node, Order(shard, Task::Split(split_step.clone())));
            let late = |_| unavailable("it did not answer in time");
            let answer = self.host().timeout(SPLIT_STEP_WAIT, order).await.map_err(late);
            answer.flatten().map_err(|why| format!("{node}: {why}"))
        };
        let mut answers: FuturesUnordered<_> = record.replicas.iter().map(ask).collect();
        let (mut missing, mut complaints) = (record.placement().servers.len() / 2 + 1, Vec::new());
        while missing > 0 {
            match answers.next().await {
                Some(Ok(_)) => missing -= 1,
                Some(Err(why)) => complaints.push(why),
                None => {
                    let why = complaints.join("; ");
                    return Err(unavailable(format!("too few nodes of {shard} are ready ({why})")));
                }
            }
        }
        let _ = self.host().timeout(linger, answers.count()).await;
        Ok(())
    }
}

impl ShardRecord {
    /// The first record of `child`, if this is that of `parent`.
    pub(crate) fn child_record(
        &self,
        parent: LogId,
        child: LogId,
        split: Option<SplitPlan>,
    ) -> Self {
        Self {
            purpose: Purpose::Databases(FIRST_CHILD_INDEX + child.0),
            lineage: Lineage { parent: Some(parent), children: Vec::new(), split, ..self.lineage },
            skips: Vec::new(),
            eras: Default::default(),
            chosen_era: None,
            ..self.clone()
        }
    }
}

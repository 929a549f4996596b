//! Where the cluster's backup goes, if anywhere: one register of the MetaStore.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use stratum_log::{MetaStore, Swap, Version, Versioned};
use stratum_services::backup::{BackupError, BackupId, Catalog, Reach, Schedule, Vault};
use stratum_stack::WallTime;
use stratum_types::LogId;

use super::contents::clear_of_splits;
use super::map_copies::MapCopy;
use super::{Backups, promises};
use crate::AdminError;
use crate::admin::unavailable;
use crate::map::{from_json, to_json};

pub(super) const PLAN: &str = "backup/plan";
const READS_AT_ONCE: usize = 32;
const INTERVAL_MIN: Duration = Duration::from_millis(100);
/// Well within the time for which trimming waits.
const SHIP_EVERY_MAX: Duration = Duration::from_secs(60);

/// It holds no credentials. Each node has its own.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Destination {
    /// `s3://bucket/prefix`, or a folder's absolute path.
    pub url: String,
    /// For an S3 that is not Amazon's.
    pub endpoint: Option<String>,
    pub region: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Plan {
    pub destination: Destination,
    pub schedule: Schedule,
}

#[derive(Serialize, Deserialize)]
pub(super) struct PlanRecord {
    id: BackupId,
    plan: Option<Plan>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BackupStatus {
    pub plan: Option<Plan>,
    /// Up to when the map is saved, if it is at all.
    pub map: Option<WallTime>,
    /// Up to when each shard is.
    pub shards: BTreeMap<LogId, Option<WallTime>>,
    /// By a shard of the node that answered, or else by its wall clock, before it looked.
    pub now: WallTime,
}

impl PlanRecord {
    pub fn decode(register: &Versioned) -> Result<Option<Self>, AdminError> {
        let record = (register.version > Version::ZERO).then(|| from_json(&register.value));
        record.transpose().map_err(|why| unavailable(format!("{PLAN}: {why}; upgrade this node")))
    }
}

impl Backups {
    /// Starts the backup, or changes its plan. In a place that it has used before, it carries on.
    pub async fn start(&self, plan: Plan) -> Result<(), AdminError> {
        let Schedule { ship_every, snapshot_every, .. } = plan.schedule;
        if !(INTERVAL_MIN..=SHIP_EVERY_MAX).contains(&ship_every) || snapshot_every < ship_every {
            return Err(AdminError::Invalid(format!(
                "ship the log every {INTERVAL_MIN:?} to {SHIP_EVERY_MAX:?}, and snapshots no more often"
            )));
        }
        self.node.refresh_whole_map().await?;
        let archive = self.archive(&plan.destination)?;
        let id = self.change_plan(|_| {}).await?;
        Vault::new(archive, id).claim().await?;
        self.change_plan(|known| *known = Some(plan.clone())).await.map(drop)
    }

    /// How far back the running plan keeps moments, if there is one.
    pub async fn keep(&self) -> Result<Option<Duration>, AdminError> {
        let register = self.node.meta().read(PLAN).await.map_err(unavailable)?;
        Ok(PlanRecord::decode(&register)?.and_then(|it| it.plan).map(|it| it.schedule.keep))
    }

    /// What was shipped stays where it is, for good.
    pub async fn stop(&self) -> Result<(), AdminError> {
        self.change_plan(|known| *known = None).await.map(drop)
    }

    /// As the archive shows it, so that it is no node's mere belief. Given a `restorable` moment,
    /// it also lists the archive, fails unless all that the moment needs is there, and notes it.
    pub async fn status(&self, restorable: Option<WallTime>) -> Result<BackupStatus, AdminError> {
        let now = self.node.log_time().await;
        self.node.refresh_own_map().await?;
        let register = self.node.meta().read(PLAN).await.map_err(unavailable)?;
        let Some((vault, plan)) = self.vault_of(PlanRecord::decode(&register)?)? else {
            return Ok(BackupStatus { plan: None, map: None, shards: BTreeMap::new(), now });
        };
        vault.check().await?;
        // Read first, so that the shards below include all that this copy has.
        let map = MapCopy::latest(&vault).await?;
        self.node.refresh_map().await.map_err(unavailable)?;
        let mut shards = self.node.map().shards.clone();
        shards.retain(|_, record| record.holds_rows());
        if let Some(time) = restorable {
            let checking = check_listed(vault.clone(), shards.keys().copied().collect(), time);
            let ends = self.node.host().for_clients().run(checking).await?;
            promises::add(&vault, time, &ends, plan.schedule.keep).await?;
        }
        let reach = |shard: LogId| {
            let vault = vault.clone();
            async move {
                let latest = Reach::latest(&vault, shard).await?;
                Ok::<_, BackupError>((shard, latest.map(|reach| reach.time)))
            }
        };
        let reaches = stream::iter(Vec::from_iter(shards.into_keys())).map(reach);
        let shards = reaches.buffered(READS_AT_ONCE).try_collect().await?;
        Ok(BackupStatus { plan: Some(plan), map: map.map(|copy| copy.until), shards, now })
    }

    pub(super) fn vault_of(
        &self,
        record: Option<PlanRecord>,
    ) -> Result<Option<(Vault, Plan)>, AdminError> {
        let Some(PlanRecord { id, plan: Some(plan) }) = record else { return Ok(None) };
        Ok(Some((Vault::new(self.archive(&plan.destination)?, id), plan)))
    }

    async fn change_plan(
        &self,
        change: impl Fn(&mut Option<Plan>),
    ) -> Result<BackupId, AdminError> {
        self.node.refresh_own_map().await?;
        let meta = self.node.meta();
        let mut register = meta.read(PLAN).await.map_err(unavailable)?;
        loop {
            let first = || PlanRecord { id: BackupId(self.node.host().random()), plan: None };
            let mut record = PlanRecord::decode(&register)?.unwrap_or_else(first);
            change(&mut record.plan);
            let value = to_json(&record);
            self.node.check_ticket().await.map_err(unavailable)?;
            match meta.swap(PLAN, register.version, value).await.map_err(unavailable)? {
                Swap::Done(_) => return Ok(record.id),
                Swap::Lost(newer) => register = newer,
            }
        }
    }
}

/// One shard at a time, since a listing may be long.
async fn check_listed(
    vault: Vault,
    shards: Vec<LogId>,
    time: WallTime,
) -> Result<promises::Ends, BackupError> {
    if !MapCopy::is_saved_for(&vault, time).await? {
        return Err(BackupError::Incomplete("the map of that moment".into()));
    }
    let mut ends = BTreeMap::new();
    for &shard in &shards {
        let catalog = Catalog::read(&vault, shard).await?;
        if clear_of_splits(vec![time..=time], &catalog, |it| shards.contains(&it)).is_empty() {
            return Err(BackupError::Refused(format!("{shard} was splitting then")));
        }
        let recipe = catalog.recipe(time)?;
        recipe.check_listed(&vault).await?;
        ends.insert(shard, recipe.reach());
    }
    Ok(ends)
}

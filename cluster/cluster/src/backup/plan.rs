//! Where the cluster's backup goes, if anywhere: one register of the MetaStore.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use stratum_log::{MetaStore, Swap, Version, Versioned};
use stratum_services::backup::{BackupId, Schedule, Vault};
use stratum_stack::{Feature, WallTime};
use stratum_types::LogId;

use super::points::{Ends, Head};
use super::{Backups, legacy, unless_lost};
use crate::AdminError;
use crate::admin::unavailable;
use crate::map::{from_json, to_json};

pub(super) const PLAN: &str = "backup/plan";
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
    pub id: BackupId,
    pub plan: Option<Plan>,
    /// It has a whole restore point, or began with points. So it saves no [moments](super::legacy).
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_points: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BackupStatus {
    pub plan: Option<Plan>,
    /// Up to when the map is saved, if it is at all.
    pub map: Option<WallTime>,
    /// Up to when each shard is.
    pub shards: BTreeMap<LogId, Option<WallTime>>,
    /// By the clocks that gave those times, before the node looked.
    pub now: WallTime,
    /// Whether [`Backups::wait`] works, which is so from format 8 on.
    #[serde(default)]
    pub takes_points: bool,
}

/// Up to when the map is saved, and each shard.
#[derive(Default)]
pub(super) struct Saved {
    pub map: Option<WallTime>,
    pub shards: BTreeMap<LogId, Option<WallTime>>,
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
        let takes_points = self.node.format().has(Feature::RestorePoints);
        let change = |record: &mut PlanRecord| {
            let goes_on = record.plan.as_ref().is_some_and(|it| it.destination == plan.destination);
            record.has_points |= takes_points && !goes_on;
            record.plan = Some(plan.clone());
        };
        self.change_plan(change).await.map(drop)
    }

    /// How far back the running plan keeps points, if there is one.
    pub async fn keep(&self) -> Result<Option<Duration>, AdminError> {
        let register = self.node.meta().read(PLAN).await.map_err(unavailable)?;
        Ok(PlanRecord::decode(&register)?.and_then(|it| it.plan).map(|it| it.schedule.keep))
    }

    /// What was shipped stays where it is, for good.
    pub async fn stop(&self) -> Result<(), AdminError> {
        self.change_plan(|record| record.plan = None).await.map(drop)
    }

    /// As the archive shows it, so that it is no node's mere belief. Given a `restorable` time, it
    /// also fails unless all that a restore to that needs is listed.
    pub async fn status(&self, restorable: Option<WallTime>) -> Result<BackupStatus, AdminError> {
        self.node.refresh_own_map().await?;
        let register = self.node.meta().read(PLAN).await.map_err(unavailable)?;
        let (record, takes_points) =
            (PlanRecord::decode(&register)?, self.node.format().has(Feature::RestorePoints));
        let Some((vault, plan)) = self.vault_of(record.as_ref())? else {
            let (Saved { map, shards }, now) = (Saved::default(), self.node.host().wall_time());
            return Ok(BackupStatus { plan: None, map, shards, now, takes_points });
        };
        vault.check().await?;
        let (now, Saved { map, shards }) = if record.is_some_and(|it| it.has_points) {
            if let Some(time) = restorable {
                self.node
                    .host()
                    .for_clients()
                    .run(legacy::promise_time(vault.clone(), time))
                    .await?;
            }
            (
                self.node.poll_members_clocks().await.map_err(unavailable)?.latest,
                self.points_saved(&vault).await?,
            )
        } else {
            if let Some(time) = restorable {
                self.promise_moment(&vault, &plan, time).await?;
            }
            (self.node.log_time().await, self.moments_saved(&vault).await?)
        };
        Ok(BackupStatus { plan: Some(plan), map, shards, now, takes_points })
    }

    async fn points_saved(&self, vault: &Vault) -> Result<Saved, AdminError> {
        let mut points = Vec::new();
        for batch in Head::read(vault).await?.batches {
            points.extend(unless_lost(batch.read(vault).await)?.into_iter().flatten());
        }
        let ends = Ends::read(vault, self.shards_with_rows().await?).await?;
        let saved = |shard: LogId| {
            let point = points.iter().rfind(|point| ends.has(shard, point));
            point.map(|point| point.label).or(ends.0[&shard].map(|end| end.time()))
        };
        let shards = ends.0.keys().map(|&shard| (shard, saved(shard))).collect();
        Ok(Saved { map: points.last().map(|point| point.label), shards })
    }

    pub(super) async fn shards_with_rows(&self) -> Result<Vec<LogId>, AdminError> {
        self.node.refresh_map().await.map_err(unavailable)?;
        Ok(self
            .node
            .map()
            .shards
            .iter()
            .filter(|(_, it)| it.holds_rows())
            .map(|(&id, _)| id)
            .collect())
    }

    pub(super) fn vault_of(
        &self,
        record: Option<&PlanRecord>,
    ) -> Result<Option<(Vault, Plan)>, AdminError> {
        let Some(PlanRecord { id, plan: Some(plan), .. }) = record else { return Ok(None) };
        Ok(Some((Vault::new(self.archive(&plan.destination)?, *id), plan.clone())))
    }

    pub(super) async fn change_plan(
        &self,
        change: impl Fn(&mut PlanRecord),
    ) -> Result<BackupId, AdminError> {
        self.node.refresh_own_map().await?;
        let meta = self.node.meta();
        let mut register = meta.read(PLAN).await.map_err(unavailable)?;
        loop {
            let first = || PlanRecord {
                id: BackupId(self.node.host().random()),
                plan: None,
                has_points: false,
            };
            let mut record = PlanRecord::decode(&register)?.unwrap_or_else(first);
            change(&mut record);
            let value = to_json(&record);
            self.node.check_ticket().await.map_err(unavailable)?;
            match meta.swap(PLAN, register.version, value).await.map_err(unavailable)? {
                Swap::Done(_) => return Ok(record.id),
                Swap::Lost(newer) => register = newer,
            }
        }
    }
}

//! Backups of the whole cluster. Each shard's service ships the shard, and this ties them together.
//!
//! ```text
//! plan         where the backup goes, and how far it has come
//! taking       takes restore points: a mark in each log, and the map, all of one instant
//! points       those as the archive has them, beside each `saved_map`
//! clocks       gives each its label
//! waiting      has one taken on request
//! pruning      deletes what has expired
//! contents     what an archive can be restored to, by its `point_index`
//! restore      founds a cluster on that, and `instances` restores one by itself
//! named        finds the last state of one dataset or instance, also after its drop
//! drop_notices tell the archive of a drop before its points do
//! export       reads one dataset out of it
//! legacy       the same for archives of formats 1 to 7
//! ```

mod clocks;
mod contents;
mod drop_notices;
mod export;
mod instances;
mod legacy;
mod named;
mod plan;
mod point_index;
mod points;
mod pruning;
mod restore;
mod saved_map;
mod taking;
mod unusable;
mod waiting;

use std::collections::BTreeSet;
use std::sync::Arc;

use stratum_layers::points::{Points, Stamper};
use stratum_layers::split::Split;
use stratum_log::MetaStore;
use stratum_services::backup::{
    Archive, Backup, BackupError, BackupId, FindOrigin, Job, Origin, Schedule, Vault,
};
use stratum_services::reclaim::Reclaim;
use stratum_stack::{Mark, Replica};
use stratum_types::LogId;

pub use self::contents::{Contents, Restorable, Span, Wanted};
pub use self::export::{Export, Workspace};
pub use self::instances::InstanceRestoration;
pub use self::legacy::MARGIN;
pub use self::named::{Fate, Named, Source};
pub use self::plan::{BackupStatus, Destination, Plan};
use self::plan::{PLAN, PlanRecord};
pub use self::points::SavedPoint;
pub use self::restore::{Restoration, Restored};
use self::taking::{Alerts, Unstored};
use self::unusable::{UNUSABLE_SCHEDULE, Unusable};
pub use self::waiting::Waited;
use crate::{AdminError, Node};

/// How the keys of the plan and of a restore's progress begin, in the MetaStore.
pub(crate) const BACKUP: &str = "backup/";

/// Reaches an archive with whatever credentials this node has. It does no I/O.
pub type OpenArchive = Arc<dyn Fn(&Destination) -> Result<Arc<dyn Archive>, String> + Send + Sync>;

/// One node's part in backups. Clones share it.
#[derive(Clone)]
pub struct Backups {
    node: Node,
    open: OpenArchive,
}

/// What outlasts a change of the plan, unless that changes the place.
#[derive(Default)]
struct SinceStart {
    /// Those that were there when this node heard of the backup.
    first_shards: BTreeSet<LogId>,
    unstored: Unstored,
}

impl Backups {
    pub fn new(node: Node, open: OpenArchive) -> Self {
        Self { node, open }
    }

    /// Follows the cluster's plan. While there is none, this only waits for one.
    pub async fn run(&self) {
        let _restoring = self.serve_restores();
        let mut register = self.node.meta().watch(PLAN);
        self.poll_until_plan_is_read().await;
        let (mut place, mut since_start) = (None, SinceStart::default());
        loop {
            let seen = register.borrow().clone();
            let record = PlanRecord::decode(&seen);
            let has_points =
                record.as_ref().is_ok_and(|it| it.as_ref().is_some_and(|it| it.has_points));
            let running = record.and_then(|record| self.vault_of(record.as_ref()));
            let new_place =
                running.iter().flatten().map(|(_, plan)| plan.destination.clone()).next();
            if std::mem::replace(&mut place, new_place) != place {
                let first_shards = self.node.map().shards.keys().copied().collect();
                since_start = SinceStart { first_shards, unstored: Unstored::default() };
            }
            let changing = async { register.wait_for(|it| it.value != seen.value).await.map(drop) };
            let working = async {
                match running {
                    Ok(Some((vault, plan))) => {
                        let tending = self.tend_archive(&vault, &plan, has_points);
                        futures::join!(
                            self.carry_out(&vault, plan.schedule, has_points, &since_start),
                            tending
                        );
                    }
                    Ok(None) => self.assign(|_| None, None),
                    Err(why) => {
                        let why = format!("this node cannot take part in backups: {why}");
                        tracing::error!("{why}");
                        let vault = Vault::new(Arc::new(Unusable(why)), BackupId::default());
                        self.carry_out(&vault, UNUSABLE_SCHEDULE, has_points, &since_start).await;
                    }
                }
                std::future::pending().await
            };
            tokio::select! {
                biased;
                Ok(()) = changing => {}
                () = working => {}
            }
        }
    }

    async fn carry_out(
        &self,
        vault: &Vault,
        schedule: Schedule,
        has_points: bool,
        SinceStart { first_shards, unstored }: &SinceStart,
    ) {
        let alerts = Alerts::new(self.node.clone());
        let _serving = (
            alerts.serve(has_points.then_some(schedule.ship_every)),
            self.serve_drops(vault),
            self.serve_drop_notices(vault),
        );
        let job = |replica: &Replica| {
            let dates = if has_points { None } else { Some(legacy::dates_of(replica)?) };
            Some(Job {
                shard: replica.shard(),
                vault: vault.clone(),
                schedule,
                origin: self.origin_of(replica, first_shards),
                dates,
            })
        };
        let assigning = async {
            let mut hosted = self.node.hosted().subscribe();
            loop {
                self.assign(job, Some(alerts.stamper()));
                let _ = hosted.changed().await;
            }
        };
        let copying = async {
            if !has_points {
                self.keep_copying_map(vault, schedule).await;
            }
        };
        futures::join!(assigning, copying, self.take_points(vault, schedule, &alerts, unstored));
    }

    /// What the taker does beside taking points.
    async fn tend_archive(&self, vault: &Vault, plan: &Plan, has_points: bool) {
        if !has_points {
            return self.hand_over_to_points(vault, plan).await;
        }
        futures::join!(self.close_moments(vault, plan), self.keep_pruning(vault, plan.schedule));
    }

    fn assign(&self, job: impl Fn(&Replica) -> Option<Job>, stamper: Option<Stamper>) {
        for replica in self.node.replicas() {
            let job = job(&replica);
            legacy::poll_for(&replica, job.as_ref());
            if let Some(service) = replica.service::<Backup>() {
                if let Some(reclaim) = replica.service::<Reclaim>() {
                    service.set_long_views(reclaim.long_views());
                }
                service.assign(job);
            }
            if let Some(layer) = replica.layer::<Points>() {
                layer.set_stamper(stamper.clone());
            }
        }
    }

    /// A shard that was not born of a split began empty. One that is older than the backup begins with a base all the same.
    fn origin_of(&self, replica: &Replica, first_shards: &BTreeSet<LogId>) -> FindOrigin {
        let shard = replica.shard();
        let empty = (!first_shards.contains(&shard))
            .then_some(Origin { start: Mark::default(), fork: None });
        let (parent, split) = (self.node.map().ancestors(shard).next(), replica.layer::<Split>());
        let node = self.node.downgrade();
        Arc::new(move || {
            let (split, log) = (split.clone(), parent.and_then(|it| node()?.log(it)));
            Box::pin(async move {
                let Some((parent, split)) = parent.zip(split) else {
                    return Ok(empty);
                };
                let Some(((start, after), log)) = split.find_fork(shard).await?.zip(log) else {
                    return Ok(None);
                };
                // The parent's archive may come to hold other histories that pass this position.
                let is_known =
                    log.committed() >= after || log.barrier().await.is_ok_and(|tail| tail >= after);
                let mark = log.chain().mark_at(after).filter(|_| is_known);
                Ok(mark.map(|mark| Origin { start, fork: Some((parent, mark)) }))
            })
        })
    }

    /// Failures are counted by shard, so those of the whole backup go to any that is here.
    fn count_failure(&self) {
        if let Some(service) = self.node.replicas().iter().find_map(Replica::service::<Backup>) {
            service.failures().inc();
        }
    }

    fn archive(&self, destination: &Destination) -> Result<Arc<dyn Archive>, AdminError> {
        (self.open)(destination).map_err(AdminError::Invalid)
    }
}

impl Node {
    fn replicas(&self) -> Vec<Replica> {
        self.hosted().borrow().values().filter_map(|hosted| hosted.replica.clone().ok()?).collect()
    }
}

/// Tells an object that is lost or damaged from an archive that cannot be asked.
fn unless_lost<T>(read: Result<T, BackupError>) -> Result<Option<T>, BackupError> {
    match read {
        Err(BackupError::Damaged(_) | BackupError::Incomplete(_)) => Ok(None),
        other => other.map(Some),
    }
}

impl From<BackupError> for AdminError {
    fn from(error: BackupError) -> Self {
        match error {
            BackupError::Unavailable(why) => Self::Unavailable(why),
            BackupError::Disk(why) => Self::NoRoom(why),
            refusal => Self::Invalid(refusal.to_string()),
        }
    }
}

//! Backups of formats 1 to 7, which are restored to a moment by the times that entries bear.
//!
//! The writers (`map_copies`, `looks`, `promises`) run only in a backup that an earlier release began,
//! until it has a whole restore point (`handover`). The readers (`moments`, `datasets`) stay for the
//! archives that they left.

mod aliases;
mod datasets;
mod handover;
mod looks;
mod map_copies;
mod moments;
mod promises;
mod status;

use std::sync::Arc;
use std::time::Duration;

use stratum_layers::time::Time;
use stratum_log::{MetaStore, Version};
use stratum_services::backup::legacy::{Clock, Dates, Timeline};
use stratum_services::backup::{BackupError, Job, Recipe, Vault};
use stratum_stack::{Replica, WallTime};
use stratum_types::LogId;

pub(super) use self::aliases::{delete_aliases_before, point_printed_as, promise_time};
pub(super) use self::datasets::Candidates;
pub(super) use self::handover::{delete_moments, has_moments, last_moment};
pub use self::map_copies::MARGIN;
pub(super) use self::moments::Moments;
use super::Backups;
use super::plan::PLAN;

const RETRY_PAUSE: Duration = Duration::from_secs(1);

pub(super) fn dates_of(replica: &Replica) -> Option<Dates> {
    let time = replica.layer::<Time>()?;
    let [for_lead, for_doubts] = [time.clone(), time.clone()];
    Some(Dates {
        clock: clock_of(replica)?,
        lead: Arc::new(move || for_lead.lead()),
        doubts: Arc::new(move || Box::pin(for_doubts.clone().doubts())),
        latest_before: Arc::new(move |position| time.latest_before(position)),
    })
}

/// A moment has the entries that bear no later time, so each must bear one that is fresh.
pub(super) fn poll_for(replica: &Replica, job: Option<&Job>) {
    if let Some(time) = replica.layer::<Time>() {
        time.poll_before_every_write(job.is_some_and(|job| job.dates.is_some()));
    }
}

impl Backups {
    /// Until a node that has just started has read the plan, such a backup may be running.
    pub(super) async fn poll_until_plan_is_read(&self) {
        let polling = async {
            let mut hosted = self.node.hosted().subscribe();
            loop {
                let times = self.node.replicas().into_iter().filter_map(|it| it.layer::<Time>());
                times.for_each(|time| time.poll_before_every_write(true));
                let _ = hosted.changed().await;
            }
        };
        let reading = async {
            while self.node.meta().read(PLAN).await.is_err() {
                self.node.host().sleep(RETRY_PAUSE).await;
            }
        };
        let mut register = self.node.meta().watch(PLAN);
        tokio::select! {
            biased;
            () = polling => {}
            () = reading => {}
            Ok(()) = async { register.wait_for(|it| it.version > Version::ZERO).await.map(drop) } => {}
        }
    }
}

/// These backups tell time as the log does, which one wrong wall clock cannot move.
fn clock_of(replica: &Replica) -> Option<Clock> {
    let time = replica.layer::<Time>()?;
    Some(Arc::new(move || Box::pin(time.clone().stamp())))
}

/// What it takes to restore one shard as it was at `time`.
pub(super) async fn recipe(
    vault: &Vault,
    shard: LogId,
    time: WallTime,
) -> Result<Recipe, BackupError> {
    let ends = promises::ends(vault, time).await?;
    promises::recipe(&Timeline::read(vault, shard).await?, time, ends.get(&shard))
}

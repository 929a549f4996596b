//! What each round of shipping adds, so that the shard can be restored to a moment.

use stratum_stack::{Position, WallTime};

use super::doubts::NotedDoubts;
use super::forks::NotedForks;
use super::heads::HeadCopy;
use super::leads::Leads;
use super::{Dates, Reach, Timeline, keep_head};
use crate::backup::catalog::Catalog;
use crate::backup::objects::{Base, Point};
use crate::backup::{Backup, BackupError, Job, TICK};

pub(in crate::backup) struct DatedRounds {
    dates: Dates,
    forks: NotedForks,
    head_copy: Option<HeadCopy>,
    leads: Leads,
    doubts: NotedDoubts,
    last_round: WallTime,
}

impl DatedRounds {
    /// For a leader that goes on `from` there.
    pub async fn resume(
        backup: &Backup,
        job: &Job,
        dates: &Dates,
        timeline: &Timeline,
        from: Point,
    ) -> Result<Self, BackupError> {
        // It is about to move past a hole.
        if let Ok(head) = timeline.head
            && timeline.catalog.end() != Some(from)
        {
            keep_head(&job.vault, job.shard, backup.context.format(), head).await?;
        }
        Ok(Self {
            dates: dates.clone(),
            forks: backup.noted_forks(job, timeline).await?,
            head_copy: timeline.head_copy,
            leads: timeline.leads.clone(),
            doubts: timeline.doubts.clone(),
            last_round: timeline.last_reach(),
        })
    }

    /// Returns the round's time.
    pub async fn begin(&self, backup: &Backup) -> WallTime {
        let time = self.dates.now(backup).await;
        // While the clocks disagree, that may be far behind.
        backup.set_held_up("time", (self.dates.lead)().is_none());
        time
    }

    /// Comes before the entries up to `until` are shipped.
    pub async fn note(
        &mut self,
        backup: &Backup,
        job: &Job,
        until: Position,
        time: WallTime,
    ) -> Result<(), BackupError> {
        let last_round = std::mem::replace(&mut self.last_round, time);
        self.leads.note(job, &self.dates, last_round, time).await?;
        backup.note_forks(job, &mut self.forks, until, time).await?;
        self.doubts.note(job, &self.dates).await
    }

    /// Returns the new head.
    pub async fn finish(
        &mut self,
        job: &Job,
        shipped: Reach,
        time: WallTime,
    ) -> Result<Reach, BackupError> {
        let head = Reach::new(shipped.point(), time);
        if head != shipped {
            self.head_copy = Some(HeadCopy::replace(self.head_copy, job, head).await?);
        }
        job.vault.put(&Reach::name(job.shard), &head).await.map(|()| head)
    }
}

impl Dates {
    pub(in crate::backup) async fn now(&self, backup: &Backup) -> WallTime {
        loop {
            match (self.clock)().await {
                Some(now) => return now,
                None => backup.context.host().sleep(TICK).await,
            }
        }
    }
}

impl Backup {
    /// A bucket may refuse deletes on purpose, and that harms no restore.
    pub(in crate::backup) async fn try_to_delete_expired(&self, job: &Job) {
        if let Some(dates) = &job.dates
            && let Err(why) = delete_expired(job, dates.now(self).await).await
        {
            self.failures().inc();
            tracing::warn!("the backup of {} cannot delete what has expired: {why}", job.shard);
        }
    }
}

/// Keeps the last base from before the time to be kept, and all that follows it.
async fn delete_expired(job: &Job, now: WallTime) -> Result<(), BackupError> {
    let (vault, shard) = (&job.vault, job.shard);
    let catalog = Catalog::list(vault, shard).await?;
    let is_old = |base: &&Base| base.time + job.schedule.keep <= now;
    let Some(kept) = catalog.bases.iter().rfind(is_old) else { return Ok(()) };
    for base in catalog.bases.iter().filter(|base| base.time < kept.time) {
        vault.delete(&base.name(shard)).await?;
    }
    for (base, part) in Base::list_parts(vault, shard).await? {
        if base.time < kept.time {
            vault.delete(&base.part_name(shard, part)).await?;
        }
    }
    for shipment in catalog.shipments.iter().filter(|it| it.end() < kept.point) {
        vault.delete(&shipment.name(shard)).await?;
    }
    HeadCopy::delete_earlier(vault, shard).await
}

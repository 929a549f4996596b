//! Ships the log.

use std::convert::Infallible;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use bytes::Bytes;
use stratum_stack::{Position, Trimmed, WallTime};
use tokio::sync::watch;

use super::catalog::Segment;
use super::forks::NotedForks;
use super::heads::HeadCopy;
use super::vault::is_there;
use super::{Backup, BackupError, Catalog, Job, Reach, Shipped};

const SEGMENT_BYTES_MAX: usize = 8 << 20;
const READ_BYTES_MAX: usize = 1 << 20;

/// What the shipping of the log and that of bases know of each other.
pub(super) struct Progress {
    /// The log is in the archive up to here.
    pub shipped: watch::Sender<Position>,
    /// Without one the log restores nothing, and so the backup does not count as up to date.
    pub has_base: AtomicBool,
}

impl Backup {
    /// Goes on from what the archive has, or starts afresh if the log no longer joins on to that.
    pub(super) async fn ship(&self, job: &Job) -> Result<Infallible, BackupError> {
        job.vault.check().await?;
        let catalog = Catalog::read(&job.vault, job.shard).await?;
        let from = self.starting_point(job, &catalog).await?;
        if catalog.end() != Some(from) {
            self.keep_head(job, &catalog).await?;
        }
        let forks = self.noted_forks(job, &catalog).await?;
        let mut latest = catalog.bases.last().copied();
        if let Some(base) = latest
            && !is_there(catalog.check_from(&job.vault, base, from).await)?
        {
            latest = None;
        }
        let (shipped, has_base) = (watch::Sender::new(from), AtomicBool::new(latest.is_some()));
        let progress = Progress { shipped, has_base };
        tokio::select! {
            biased;
            failed = self.keep_shipping_bases(job, latest, &progress) => failed,
            failed = self.keep_shipping_log(job, from, forks, catalog.head_copy, &progress) => failed,
        }
    }

    /// Positions alone do not tell that the archive has this log: after more rollbacks than are
    /// tolerated, a shard gives them to other entries. Those must never follow on from the old.
    async fn starting_point(&self, job: &Job, catalog: &Catalog) -> Result<Position, BackupError> {
        let mut position = self.context.barrier().await?.position();
        let trimmed = self.context.log().trimmed();
        if let Some(end) = catalog.end().filter(|&end| end >= trimmed) {
            if position < end {
                return Err(BackupError::Refused(
                    "the shard has lost entries that are in the backup, as when its disks go back \
                     in time; keep that backup for them, and start one in an empty place"
                        .into(),
                ));
            }
            let is_own = match end == trimmed {
                // A shard that went back wrote those entries after the archive last heard of it.
                true => {
                    end == Position::ZERO
                        || self.is_older_than(job, end, catalog.last_reach()).await
                }
                false => self.has_last_entry_of(job, catalog, end).await?,
            };
            if is_own {
                return Ok(end);
            }
            tracing::warn!("the backup of {} may be of another history; starting anew", job.shard);
            while position <= end + 1 {
                self.context.propose_nothing().await?;
                position = self.context.barrier().await?.position();
            }
        }
        // One entry early, so that the next leader has one to compare.
        Ok(just_before(position).max(trimmed))
    }

    /// Only the head may show that the shard was idle since its last segment, and it is about to move
    /// past a hole. A segment with no entries goes on showing that.
    async fn keep_head(&self, job: &Job, catalog: &Catalog) -> Result<(), BackupError> {
        let Ok(reach) = catalog.head else { return Ok(()) };
        let name = Segment { from: reach.until, reach }.name(job.shard);
        let object = job.vault.seal(&name, self.context.format(), &Vec::<Bytes>::new());
        job.vault.put_sealed(&name, object).await
    }

    /// Entries carry their time and their proposer's numbers, so one stands for all before it.
    async fn has_last_entry_of(
        &self,
        job: &Job,
        catalog: &Catalog,
        end: Position,
    ) -> Result<bool, BackupError> {
        let Some(segment) = catalog.segment_before(end) else { return Ok(false) };
        let own = self.read_log(just_before(end), 1).await?;
        match job.vault.get::<Vec<Bytes>>(&segment.name(job.shard)).await {
            Ok(entries) => Ok(entries.last() == own.first()),
            Err(why) => is_there(Err(why)),
        }
    }

    async fn keep_shipping_log(
        &self,
        job: &Job,
        from: Position,
        mut forks: NotedForks,
        mut head_copy: Option<HeadCopy>,
        progress: &Progress,
    ) -> Result<Infallible, BackupError> {
        let (host, log) = (self.context.host(), self.context.log());
        let help = "When this replica last had the shard's backup up to date, in Unix seconds";
        let up_to_date = self.context.metrics().gauge("backup_shipped_time", help);
        let mut shipped = Reach { until: from, time: WallTime::default() };
        self.tell_replicas(job, shipped);
        loop {
            let (began, time) = (host.now(), self.now(job).await);
            let goal = Reach { until: log.barrier().await?, time };
            // A folder that is no longer mounted takes writes as before.
            job.vault.check().await?;
            self.note_forks(job, &mut forks, goal.until, time).await?;
            while shipped.until < goal.until {
                shipped = self.ship_segment(job, shipped, goal).await?;
                progress.shipped.send_replace(shipped.until);
                self.tell_replicas(job, shipped);
            }
            if progress.has_base.load(Relaxed) {
                let head = Reach { time, ..shipped };
                if head != shipped {
                    head_copy = Some(HeadCopy::replace(head_copy, job, head).await?);
                }
                job.vault.put(&Reach::name(job.shard), &head).await?;
                shipped = head;
                up_to_date.set((time.0 / 1000) as i64);
                *self.due.lock() = Some(began + job.schedule.ship_every);
            }
            self.tell_replicas(job, shipped);
            host.sleep_until(began + job.schedule.ship_every).await;
        }
    }

    async fn read_log(&self, from: Position, bytes_max: usize) -> Result<Vec<Bytes>, BackupError> {
        self.context.read_applied(from, bytes_max).await.map_err(|Trimmed| {
            let why = "it fell so far behind that the log was trimmed, and starts afresh";
            BackupError::Unavailable(why.into())
        })
    }

    async fn ship_segment(
        &self,
        job: &Job,
        last: Reach,
        goal: Reach,
    ) -> Result<Reach, BackupError> {
        let (mut entries, mut bytes, mut until) = (Vec::new(), 0, last.until);
        while until < goal.until && bytes < SEGMENT_BYTES_MAX {
            let read = self.read_log(until, READ_BYTES_MAX).await?;
            until += read.len() as u64;
            bytes += read.iter().map(Bytes::len).sum::<usize>();
            entries.extend(read);
        }
        let reach = Reach { until, time: if until < goal.until { last.time } else { goal.time } };
        let (vault, name) =
            (job.vault.clone(), Segment { from: last.until, reach }.name(job.shard));
        let format = self.context.format();
        let sealing = move || (vault.seal(&name, format, &entries), name);
        let (object, name) = self.context.host().unblock(sealing).await;
        job.vault.put_sealed(&name, object).await.map(|()| reach)
    }

    /// An entry may be later than the time with which it was shipped. Until the archive has a later
    /// one, no note could stand in for that entry, and so it must not be let go.
    fn tell_replicas(&self, job: &Job, Reach { until, time }: Reach) {
        let shipped = if (job.latest_before)(until) <= time { until } else { just_before(until) };
        for node in self.context.log().members().replicas {
            self.context.peers().send(node, &Shipped(shipped));
        }
    }
}

pub(super) fn just_before(position: Position) -> Position {
    Position(position.0.saturating_sub(1))
}

//! Ships the log.

use std::convert::Infallible;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use stratum_stack::{Entries, Feature, Mark, Position, Trimmed, WallTime};
use tokio::sync::watch;

use super::catalog::Catalog;
use super::legacy::{DatedRounds, Timeline};
use super::objects::{Base, End, Origin, Point, Reach, Shipment};
use super::vault::is_there;
use super::{Backup, BackupError, Job, Shipped, TICK};

const SHIPMENT_BYTES_MAX: usize = 8 << 20;
const READ_BYTES_MAX: usize = 1 << 20;

/// What the shipping of the log and that of bases know of each other.
pub(super) struct Progress {
    /// The log is in the archive up to here.
    pub shipped: watch::Sender<Point>,
    /// Without one the backup does not count as up to date.
    pub has_base: AtomicBool,
}

impl Backup {
    /// Goes on from what the archive has, or starts afresh if the log no longer joins on to that.
    pub(super) async fn ship(&self, job: &Job) -> Result<Infallible, BackupError> {
        job.vault.check().await?;
        let _a_bucket_may_refuse_deletes = self.delete_unfinished(job).await;
        let (timeline, listed);
        let (catalog, dated) = match &job.dates {
            Some(dates) => {
                timeline = Timeline::read(&job.vault, job.shard).await?;
                (&timeline.catalog, Some((dates, &timeline)))
            }
            None => {
                listed = Catalog::list(&job.vault, job.shard).await?;
                (&listed, None)
            }
        };
        let from = self.starting_point(job, catalog, dated.map(|(_, timeline)| timeline)).await?;
        let rounds = match dated {
            Some((dates, timeline)) => {
                Some(DatedRounds::resume(self, job, dates, timeline, from).await?)
            }
            None => None,
        };
        // A base is of use only if the log goes on from it.
        let is_joined = |base: Base| catalog.end() == Some(from) && base.point.span == from.span;
        if self.upload.lock().take_if(|it| !is_joined(it.base)).is_some() {
            let _as_above = self.delete_unfinished(job).await;
        }
        // It is put back with its next part, so one that cannot go on is given up.
        let interrupted = self.upload.lock().take();
        let mut latest = catalog.bases.last().copied();
        if let Some(base) = latest
            && !is_there(catalog.check_from(&job.vault, base, from).await)?
        {
            latest = None;
        }
        let has_origin = latest.is_none()
            && Origin::read(&job.vault, job.shard)
                .await
                .ok()
                .flatten()
                .is_some_and(|it| catalog.run(it.point()).contains(from));
        let (shipped, has_base) = (watch::Sender::new(from), AtomicBool::new(latest.is_some()));
        let progress = Progress { shipped, has_base };
        tokio::select! {
            biased;
            failed = self.keep_shipping_bases(job, latest, interrupted, &progress) => failed,
            failed = self.keep_shipping_log(job, from, has_origin, rounds, &progress) => failed,
        }
    }

    async fn keep_shipping_log(
        &self,
        job: &Job,
        from: Point,
        mut has_origin: bool,
        mut rounds: Option<DatedRounds>,
        progress: &Progress,
    ) -> Result<Infallible, BackupError> {
        let (host, log) = (self.context.host(), self.context.log());
        let help = "When this replica last had the shard's backup up to date, in Unix seconds";
        let up_to_date = self.context.metrics().gauge("backup_shipped_time", help);
        let mut shipped = Reach::new(from, WallTime::default());
        let mut noted_end = None;
        self.tell_replicas(shipped);
        loop {
            let (began, is_awaited) = (host.now(), self.is_awaited.swap(false, Relaxed));
            let time = match &rounds {
                Some(rounds) => rounds.begin(self).await,
                None => WallTime::default(),
            };
            let tail = log.barrier().await?;
            let mark = log.mark_at(tail).ok_or_else(parted)?;
            let goal = Reach::new(Point { mark, ..from }, time);
            if tail < shipped.until || log.mark_at(shipped.until) != Some(shipped.point().mark) {
                return Err(parted());
            }
            let is_idle = noted_end == Some(goal.point()) && rounds.is_none() && !is_awaited;
            let catching_up = async {
                if !is_idle {
                    // A folder that is no longer mounted takes writes as before.
                    job.vault.check().await?;
                }
                if let Some(rounds) = &mut rounds {
                    rounds.note(self, job, goal.until, time).await?;
                }
                while shipped.until < goal.until {
                    shipped = self.ship_entries(job, shipped, goal).await?;
                    progress.shipped.send_replace(shipped.point());
                    self.tell_replicas(shipped);
                }
                Ok(())
            };
            tokio::select! {
                biased;
                caught_up = catching_up => caught_up,
                // This replica may never come to that position.
                () = self.until_history_leaves(mark) => Err(parted()),
            }?;
            self.expect_next_round(job);
            let has_base = progress.has_base.load(Relaxed);
            // Pruning may delete the origin once there is a base.
            has_origin &= !has_base;
            if (has_base || has_origin)
                && !is_idle
                && self.context.format().has(Feature::RestorePoints)
            {
                let end = End(Reach::new(shipped.point(), host.wall_time()));
                job.vault.put(&End::name(job.shard), &end).await?;
                noted_end = Some(shipped.point());
            }
            if has_base {
                if let Some(rounds) = &mut rounds {
                    shipped = rounds.finish(job, shipped, time).await?;
                }
                up_to_date.set((host.wall_time().0 / 1000) as i64);
                *self.due.lock() = Some(began + job.schedule.ship_every);
            }
            self.tell_replicas(shipped);
            // The taker of restore points asks for each round, so this timer is only for when it is away.
            let grace = if rounds.is_some() { Duration::ZERO } else { job.schedule.ship_every / 2 };
            let _ = host
                .timeout_at(began + job.schedule.ship_every + grace, self.hurried.notified())
                .await;
        }
    }

    pub(super) async fn read_log(
        &self,
        from: Position,
        bytes_max: usize,
    ) -> Result<Entries, BackupError> {
        self.context.read_applied(from, bytes_max).await.map_err(|Trimmed| {
            let why = "it fell so far behind that the log was trimmed, and starts afresh";
            BackupError::Unavailable(why.into())
        })
    }

    /// A trim past `mark` does not count, since this replica's own shipments may cause that.
    async fn until_history_leaves(&self, mark: Mark) {
        while self.context.log().mark_at(mark.position).is_none_or(|now| now == mark) {
            self.context.host().sleep(TICK).await;
        }
    }

    /// Ships one object, which ends no later than the log's segment does.
    async fn ship_entries(
        &self,
        job: &Job,
        last: Reach,
        goal: Reach,
    ) -> Result<Reach, BackupError> {
        let from = last.point();
        let (mut entries, mut bytes, mut mark) = (Vec::new(), 0, from.mark);
        while mark.position < goal.until && bytes < SHIPMENT_BYTES_MAX {
            let read = self.read_log(mark.position, READ_BYTES_MAX).await?;
            if read.start != mark {
                return Err(parted());
            }
            if read.segment != mark.segment && !entries.is_empty() {
                break;
            }
            mark = read.end();
            bytes += read.payloads.iter().map(Bytes::len).sum::<usize>();
            entries.extend(read.payloads);
        }
        let time = if mark.position < goal.until { last.time } else { goal.time };
        let reach = Reach::new(Point { mark, ..from }, time);
        let (vault, name) = (job.vault.clone(), Shipment { from, reach }.name(job.shard));
        let format = self.context.format();
        let sealing = move || (vault.seal(&name, format, &entries), name);
        let (object, name) = self.context.host().unblock(sealing).await;
        job.vault.put_sealed(&name, object).await.map(|()| reach)
    }

    fn tell_replicas(&self, shipped: Reach) {
        for node in self.context.log().members().replicas {
            self.context.peers().send(node, &Shipped(shipped.until));
        }
    }
}

fn parted() -> BackupError {
    BackupError::Unavailable("the log no longer follows on from what this replica shipped".into())
}

//! Ships the log.

use std::convert::Infallible;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use bytes::Bytes;
use stratum_stack::{Position, Trimmed, WallTime};

use super::catalog::Segment;
use super::{Backup, BackupError, Catalog, Job, Reach, Shipped};

const SEGMENT_BYTES_MAX: usize = 8 << 20;
const READ_BYTES_MAX: usize = 1 << 20;

impl Backup {
    /// Goes on from what the archive has, or starts afresh if the log no longer joins on to that.
    pub(super) async fn ship(&self, job: &Job) -> Result<Infallible, BackupError> {
        job.vault.check().await?;
        let catalog = Catalog::list(&job.vault, job.shard).await?;
        let resumed = catalog.resume_point(self.context.log().trimmed());
        let view = self.context.barrier().await?;
        let from = resumed.unwrap_or(view.position());
        let has_base = AtomicBool::new(resumed.is_some());
        let bases = async {
            let latest = match resumed.and(catalog.bases.last()) {
                Some(&base) => {
                    drop(view);
                    base
                }
                None => self.ship_base(job, view).await?,
            };
            has_base.store(true, Relaxed);
            self.keep_shipping_bases(job, latest).await
        };
        tokio::select! {
            biased;
            failed = bases => failed,
            failed = self.keep_shipping_log(job, from, &has_base) => failed,
        }
    }

    async fn keep_shipping_log(
        &self,
        job: &Job,
        from: Position,
        has_base: &AtomicBool,
    ) -> Result<Infallible, BackupError> {
        let (host, log) = (self.context.host(), self.context.log());
        let help = "When this replica last had the shard's backup up to date, in Unix seconds";
        let up_to_date = self.context.metrics().gauge("backup_shipped_time", help);
        let mut shipped = Reach { until: from, time: WallTime::default() };
        self.tell_replicas(from);
        loop {
            let (began, time) = (host.now(), self.now(job).await);
            let goal = Reach { until: log.barrier().await?, time };
            while shipped.until < goal.until {
                shipped = self.ship_segment(job, shipped, goal).await?;
                self.tell_replicas(shipped.until);
            }
            shipped.time = time;
            if has_base.load(Relaxed) {
                job.vault.put(&Reach::name(job.shard), &shipped).await?;
                up_to_date.set((time.0 / 1000) as i64);
                *self.due.lock() = Some(began + job.schedule.ship_every);
            }
            self.tell_replicas(shipped.until);
            host.sleep_until(began + job.schedule.ship_every).await;
        }
    }

    async fn ship_segment(
        &self,
        job: &Job,
        last: Reach,
        goal: Reach,
    ) -> Result<Reach, BackupError> {
        let (mut entries, mut bytes, mut until) = (Vec::new(), 0, last.until);
        while until < goal.until && bytes < SEGMENT_BYTES_MAX {
            let read =
                self.context.read_applied(until, READ_BYTES_MAX).await.map_err(|Trimmed| {
                    let why = "it fell so far behind that the log was trimmed, and starts afresh";
                    BackupError::Unavailable(why.into())
                })?;
            until += read.len() as u64;
            bytes += read.iter().map(Bytes::len).sum::<usize>();
            entries.extend(read);
        }
        let reach = Reach { until, time: if until < goal.until { last.time } else { goal.time } };
        let (vault, name) =
            (job.vault.clone(), Segment { from: last.until, reach }.name(job.shard));
        let sealing = move || (vault.seal(&name, &entries), name);
        let (object, name) = self.context.host().unblock(sealing).await;
        job.vault.put_sealed(&name, object).await.map(|()| reach)
    }

    fn tell_replicas(&self, shipped: Position) {
        for node in self.context.log().members().replicas {
            self.context.peers().send(node, &Shipped(shipped));
        }
    }
}

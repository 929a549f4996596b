//! Ships bases.
//!
//! A base is rows, and not the store's files, so it is at an exact position and outlives any
//! change of engine.

use std::convert::Infallible;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use stratum_host::Instant;
use stratum_stack::{Fault, View, WallTime};

use super::catalog::Catalog;
use super::objects::{Base, Point};
use super::shipper::Progress;
use super::vault::is_there;
use super::{Backup, BackupError, Job, RETRY_PAUSE};
use crate::reclaim::LongView;

const PART_BYTES_MAX: usize = 8 << 20;
/// So a base takes 64 MB a second at most from the shard's own work.
const PART_TIME_MIN: Duration = Duration::from_millis(125);
/// A listing has a name for each round that is kept, so the other rounds look for one object only.
const ROUNDS_PER_LISTING: u32 = 60;
/// Each audit has every replica read its whole store, so one that keeps failing is tried seldom.
const AUDIT_PAUSE_MAX: Duration = Duration::from_secs(300);
/// By then a former leader has stopped, and a write that failed will not land.
const ABANDONED_AFTER: Duration = Duration::from_secs(600);

pub(super) type Rows = Vec<(Bytes, Bytes)>;

/// A base that is being shipped.
#[derive(Clone)]
pub(super) struct Upload {
    pub base: Base,
    view: View,
    counted: LongView,
    parts: u64,
    next_key: Option<Bytes>,
    advanced: Instant,
}

impl Backup {
    pub(super) async fn keep_shipping_bases(
        &self,
        job: &Job,
        mut latest: Option<Base>,
        mut interrupted: Option<Upload>,
        progress: &Progress,
    ) -> Result<Infallible, BackupError> {
        loop {
            if let (Some(base), None) = (latest, &interrupted) {
                self.until_base_is_needed(job, base, progress).await?;
            }
            let shipped = self.ship_base(job, interrupted.take(), progress).await;
            self.set_held_up("snapshot", shipped.is_err());
            latest = Some(shipped?);
            progress.has_base.store(true, Relaxed);
        }
    }

    /// Returns when the next is due, or the present can no longer be restored from the `latest`.
    async fn until_base_is_needed(
        &self,
        job: &Job,
        latest: Base,
        progress: &Progress,
    ) -> Result<(), BackupError> {
        let (host, every) = (self.context.host(), job.schedule.snapshot_every);
        self.try_to_delete_expired(job).await;
        let mut due = host.now() + every.min(latest.time + every - self.now(job).await);
        for round in (1..=ROUNDS_PER_LISTING).cycle() {
            host.sleep_until(due.min(host.now() + job.schedule.ship_every)).await;
            let checked = match round {
                ROUNDS_PER_LISTING => check_listing(job, latest, progress).await,
                _ => latest.part_count(&job.vault, job.shard).await.map(drop),
            };
            if !is_there(checked)? {
                progress.has_base.store(false, Relaxed);
                tracing::warn!(
                    "the backup of {} has lost objects, and needs a snapshot",
                    job.shard
                );
                break;
            }
            if host.now() >= due {
                // One entry is that base's own audit.
                if self.context.view()?.position() > latest.point.position() + 1 {
                    break;
                }
                self.try_to_delete_expired(job).await;
                due = host.now() + every;
            }
        }
        Ok(())
    }

    async fn ship_base(
        &self,
        job: &Job,
        interrupted: Option<Upload>,
        progress: &Progress,
    ) -> Result<Base, BackupError> {
        job.vault.check().await?;
        let span = progress.shipped.borrow().span;
        let upload = match interrupted {
            Some(upload) => upload,
            None => {
                let counted = self.long_views.lock().add();
                let (base, view) = self.audited_view(job, span).await?;
                let (next_key, advanced) = (Some(Bytes::new()), self.context.host().now());
                Upload { base, view, counted, parts: 0, next_key, advanced }
            }
        };
        let base = upload.base;
        self.unfinished.lock().insert(base, self.context.host().now());
        let parts = self.ship_rows(job, upload).await?;
        // A later leader goes on from the archive's end, and must skip no entry.
        let is_reached = |until: &Point| until.position() >= base.point.position();
        let _ = progress.shipped.subscribe().wait_for(is_reached).await;
        *self.upload.lock() = None;
        base.check_first_parts(&job.vault, job.shard, parts).await?;
        self.unfinished.lock().remove(&base);
        job.vault.put(&base.name(job.shard), &parts).await?;
        check_listing(job, base, progress).await?;
        self.context.host().mark("backup.base_shipped");
        Ok(base)
    }

    /// A restore gives these rows to every replica, and then no comparison can find damage.
    ///
    /// It tries again by itself, since an error would also cut short the shipping of the log.
    async fn audited_view(&self, job: &Job, span: u64) -> Result<(Base, View), BackupError> {
        let mut pause = RETRY_PAUSE;
        loop {
            let view = self.context.barrier().await?;
            let (time, finding) = futures::join!(self.time_for_base(job), self.context.examine());
            let Err(why) = finding else {
                return Ok((Base { time: time?, point: Point { span, mark: view.mark() } }, view));
            };
            drop(view);
            self.failures().inc();
            self.set_held_up("snapshot", true);
            tracing::warn!("the backup of {} takes no snapshot of this store: {why}", job.shard);
            self.context.host().sleep(pause).await;
            pause = (pause * 2).min(AUDIT_PAUSE_MAX);
        }
    }

    /// Bases are ordered by their times, so a new one is after all others, whatever this node's clock says.
    async fn time_for_base(&self, job: &Job) -> Result<WallTime, BackupError> {
        if job.dates.is_some() {
            return Ok(self.now(job).await);
        }
        let last = Base::list(&job.vault, job.shard).await?.pop().map_or(0, |base| base.time.0);
        Ok(self.now(job).await.max(WallTime(last + 1)))
    }

    /// Returns how many parts they make.
    async fn ship_rows(&self, job: &Job, upload: Upload) -> Result<u64, BackupError> {
        let host = self.context.host();
        let Upload { base, view, counted, mut parts, mut next_key, .. } = upload;
        while let Some(from) = next_key {
            let (began, name) = (host.now(), base.part_name(job.shard, parts));
            let (source, format, vault) = (view.clone(), view.format(), job.vault.clone());
            let sealing = move || {
                read_part(&source, &from)
                    .map(|(rows, next)| (vault.seal(&name, format, &rows), name, next))
            };
            let (object, name, next) = host.unblock(sealing).await.inspect_err(|fault| {
                self.context.report(fault.clone());
            })?;
            job.vault.put_sealed(&name, object).await?;
            (parts, next_key) = (parts + 1, next.clone());
            let (view, counted, advanced) = (view.clone(), counted.clone(), host.now());
            *self.upload.lock() =
                Some(Upload { base, view, counted, parts, next_key: next, advanced });
            host.sleep_until(began + PART_TIME_MIN).await;
        }
        Ok(parts)
    }

    /// Its view keeps the store from freeing what is deleted.
    pub(super) fn give_up_stalled_upload(&self) {
        let now = self.context.host().now();
        self.upload.lock().take_if(|it| now - it.advanced > ABANDONED_AFTER);
    }

    /// Their parts could otherwise leave no room for the next. Those of a base that may yet become
    /// whole are spared for a while.
    pub(super) async fn delete_unfinished(&self, job: &Job) -> Result<(), BackupError> {
        let (vault, now) = (&job.vault, self.context.host().now());
        let mut parts = Base::list_parts(vault, job.shard).await?;
        let whole = Base::list(vault, job.shard).await?;
        parts.retain(|(base, _)| !whole.contains(base));
        {
            let mut unfinished = self.unfinished.lock();
            unfinished.retain(|base, _| parts.iter().any(|it| it.0 == *base));
            parts.retain(|it| *unfinished.entry(it.0).or_insert(now + ABANDONED_AFTER) <= now);
        }
        let interrupted = self.upload.lock().as_ref().map(|it| it.base);
        parts.retain(|&(base, _)| Some(base) != interrupted);
        for (base, part) in parts {
            vault.delete(&base.part_name(job.shard, part)).await?;
        }
        Ok(())
    }
}

async fn check_listing(job: &Job, base: Base, progress: &Progress) -> Result<(), BackupError> {
    let shipped = *progress.shipped.borrow();
    Catalog::list(&job.vault, job.shard).await?.check_from(&job.vault, base, shipped).await
}

/// Some rows, and the key that comes after them.
fn read_part(view: &View, from: &[u8]) -> Result<(Rows, Option<Bytes>), Fault> {
    let (mut rows, mut bytes) = (Vec::new(), 0);
    for row in view.everything_from(from) {
        let (key, value) = row?;
        if bytes >= PART_BYTES_MAX {
            return Ok((rows, Some(key)));
        }
        bytes += key.len() + value.len();
        rows.push((key, value));
    }
    Ok((rows, None))
}

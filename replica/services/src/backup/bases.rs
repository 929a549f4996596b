//! Ships bases, and deletes what has expired.
//!
//! A base is rows, and not the store's files, so it is at an exact position and outlives any
//! change of engine.

use std::convert::Infallible;
use std::time::Duration;

use bytes::Bytes;
use stratum_stack::{Fault, Position, View, WallTime};

use super::catalog::Base;
use super::{Backup, BackupError, Catalog, Job};

const PART_BYTES_MAX: usize = 8 << 20;
/// So a base takes 64 MB a second at most from the shard's own work.
const PART_TIME_MIN: Duration = Duration::from_millis(125);

pub(super) type Rows = Vec<(Bytes, Bytes)>;

impl Backup {
    pub(super) async fn keep_shipping_bases(
        &self,
        job: &Job,
        mut latest: Base,
    ) -> Result<Infallible, BackupError> {
        let (host, every) = (self.context.host(), job.schedule.snapshot_every);
        loop {
            self.delete_expired(job).await?;
            host.sleep(every.min(latest.time + every - self.now(job).await)).await;
            while self.context.view()?.position() == latest.position {
                host.sleep(every).await;
                self.delete_expired(job).await?;
            }
            latest = self.ship_base(job, self.context.barrier().await?).await?;
        }
    }

    pub(super) async fn ship_base(&self, job: &Job, view: View) -> Result<Base, BackupError> {
        let host = self.context.host();
        let base = Base { time: self.now(job).await, position: view.position() };
        let (mut parts, mut next_key) = (0, Some(Bytes::new()));
        while let Some(from) = next_key {
            let (began, name) = (host.now(), base.part_name(job.shard, parts));
            let (view, vault) = (view.clone(), job.vault.clone());
            let sealing = move || {
                read_part(&view, &from).map(|(rows, next)| (vault.seal(&name, &rows), name, next))
            };
            let (object, name, next) = host.unblock(sealing).await.inspect_err(|fault| {
                self.context.report(fault.clone());
            })?;
            job.vault.put_sealed(&name, object).await?;
            (parts, next_key) = (parts + 1, next);
            host.sleep_until(began + PART_TIME_MIN).await;
        }
        job.vault.put(&base.name(job.shard), &parts).await?;
        host.mark("backup.base_shipped");
        Ok(base)
    }

    /// Keeps the last base from before the time to be kept, and all that follows it.
    async fn delete_expired(&self, job: &Job) -> Result<(), BackupError> {
        let (vault, shard, now) = (&job.vault, job.shard, self.now(job).await);
        let catalog = Catalog::list(vault, shard).await?;
        let is_old = |base: &&Base| base.time + job.schedule.keep <= now;
        let Some(kept) = catalog.bases.iter().rfind(is_old) else { return Ok(()) };
        for base in catalog.bases.iter().filter(|base| base.time < kept.time) {
            vault.delete(&base.name(shard)).await?;
        }
        // These include the parts of bases that were never finished.
        for [time, position, part] in vault.list(&format!("{shard}/rows")).await? {
            let base = Base { time: WallTime(time), position: Position(position) };
            if base.time < kept.time {
                vault.delete(&base.part_name(shard, part)).await?;
            }
        }
        for segment in catalog.segments.iter().filter(|it| it.reach.until < kept.position) {
            vault.delete(&segment.name(shard)).await?;
        }
        Ok(())
    }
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

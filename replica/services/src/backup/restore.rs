//! Brings a shard back from a vault.

use std::collections::BTreeMap;

use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use serde::de::DeserializeOwned;
use stratum_stack::{DatasetId, Format, Position, Replica, TokenFloor, WallTime};
use stratum_types::LogId;

use super::bases::Rows;
use super::run::Run;
use super::{BackupError, Reach, Vault};

const READS_AT_ONCE: usize = 8;

/// A base, and the log from there to a chosen time.
pub struct Recipe {
    pub(super) shard: LogId,
    pub(super) time: WallTime,
    pub(super) run: Run,
}

impl Recipe {
    /// Past every entry that may be restored.
    pub fn end(&self) -> Position {
        self.run.end().position()
    }

    /// Its time, and its [end](Self::end).
    pub fn reach(&self) -> Reach {
        Reach::new(self.run.end(), self.time)
    }

    /// That of its last object, since a shard's format only rises.
    pub async fn format(&self, vault: &Vault) -> Result<Format, BackupError> {
        let last = self.run.shipments.last().map(|it| it.name(self.shard));
        vault.shard_format(&last.unwrap_or_else(|| self.run.base.part_name(self.shard, 0))).await
    }

    /// Like [`verify`](Self::verify), but it only looks that the objects are there.
    pub async fn check_listed(&self, vault: &Vault) -> Result<(), BackupError> {
        self.run.base.check_parts(vault, self.shard).await
    }

    /// Reads and checks every object that a restore would.
    pub async fn verify(&self, vault: &Vault) -> Result<(), BackupError> {
        self.rows(vault).await?.try_for_each(async |_| Ok(())).await?;
        self.entries(vault).try_for_each(async |_| Ok(())).await
    }

    /// Fills a replica whose log begins at `start`, past [`end`](Self::end), and which therefore
    /// waits for a store. It does nothing to a replica that has one. The counters of `datasets`, which
    /// are listed by database, leap to `floor`.
    pub async fn restore(
        &self,
        vault: &Vault,
        replica: &Replica,
        start: Position,
        floor: TokenFloor,
        datasets: BTreeMap<String, Vec<DatasetId>>,
    ) -> Result<(), BackupError> {
        if start <= self.end() {
            return Err(BackupError::Refused(format!("{} has a history of its own", self.shard)));
        }
        let Some(mut rebuild) = replica.rebuild(start).await? else { return Ok(()) };
        let mut parts = self.rows(vault).await?;
        while let Some(rows) = parts.try_next().await? {
            rebuild.put_rows(rows).await?;
        }
        let mut shipments = self.entries(vault).zip(stream::iter(&self.run.shipments));
        while let Some((entries, shipment)) = shipments.next().await {
            if !rebuild.replay(shipment.from.position(), entries?, self.time).await? {
                break;
            }
        }
        Ok(rebuild.finish(floor, datasets).await?)
    }

    async fn rows(
        &self,
        vault: &Vault,
    ) -> Result<impl Stream<Item = Result<Rows, BackupError>> + Unpin, BackupError> {
        let parts = self.run.base.part_count(vault, self.shard).await?;
        Ok(read_all(
            vault,
            (0..parts).map(|part| self.run.base.part_name(self.shard, part)).collect(),
        ))
    }

    fn entries(
        &self,
        vault: &Vault,
    ) -> impl Stream<Item = Result<Vec<Bytes>, BackupError>> + Unpin {
        read_all(
            vault,
            self.run.shipments.iter().map(|shipment| shipment.name(self.shard)).collect(),
        )
    }
}

fn read_all<T: DeserializeOwned + Send + 'static>(
    vault: &Vault,
    names: Vec<String>,
) -> stream::BoxStream<'static, Result<T, BackupError>> {
    let vault = vault.clone();
    let read = move |name: String| {
        let vault = vault.clone();
        async move { vault.get(&name).await }
    };
    stream::iter(names).map(read).buffered(READS_AT_ONCE).boxed()
}

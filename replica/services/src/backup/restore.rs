//! Brings a shard back from a vault.

use std::collections::BTreeMap;

use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use serde::de::DeserializeOwned;
use stratum_stack::{
    DatasetId, DueConfiguration, Format, Position, Rebuild, Replica, TokenFloor, WallTime,
};
use stratum_types::LogId;

use super::bases::Rows;
use super::objects::Base;
use super::run::Run;
use super::{BackupError, Vault};

const READS_AT_ONCE: usize = 8;

/// A store to start from, and the log to play on it.
pub struct Recipe {
    pub(super) shard: LogId,
    pub(super) start: Start,
    pub(super) run: Run,
    pub(super) limit: Limit,
    /// Whether it may lack writes that other shards' writes came after.
    pub is_behind: bool,
}

pub(super) enum Start {
    Base(Base),
    /// The log is there from its first entry.
    Empty,
    /// The same for a child shard. This gives its parent as that was just after the fork.
    Fork(Box<Recipe>),
}

#[derive(Clone, Copy)]
pub(super) enum Limit {
    Position(Position),
    /// For a legacy backup: the replay stops at the first entry that bears a later time.
    Time(WallTime),
}

impl Recipe {
    /// Past every entry that may be restored.
    pub fn end(&self) -> Position {
        match self.limit {
            Limit::Position(position) => position,
            Limit::Time(_) => self.run.end().position(),
        }
    }

    /// That of its last object, since a shard's format only rises.
    pub async fn format(&self, vault: &Vault) -> Result<Format, BackupError> {
        let last_name = |it: &Self| match it.run.shipments.last() {
            Some(shipment) => Some(shipment.name(it.shard)),
            None => it.base().map(|base| base.part_name(it.shard, 0)),
        };
        let Some(name) = self.lineage().find_map(last_name) else { return Ok(Format::First) };
        vault.shard_format(&name).await
    }

    /// Like [`verify`](Self::verify), but it only looks that the objects are there.
    pub async fn check_listed(&self, vault: &Vault) -> Result<(), BackupError> {
        let Some((shard, base)) = self.first_base() else { return Ok(()) };
        base.check_parts(vault, shard).await
    }

    /// Reads and checks every object that a restore would.
    pub async fn verify(&self, vault: &Vault) -> Result<(), BackupError> {
        self.rows(vault).await?.try_for_each(async |_| Ok(())).await?;
        for recipe in self.lineage() {
            recipe.entries(vault).try_for_each(async |_| Ok(())).await?;
        }
        Ok(())
    }

    /// Fills a replica whose log begins at `start`, past [`end`](Self::end), and which therefore
    /// waits for a store. It does nothing to a replica that has one. The counters of `datasets`, which
    /// are listed by database, leap to `floor`, and `due` is noted.
    pub async fn restore(
        &self,
        vault: &Vault,
        replica: &Replica,
        start: Position,
        floor: TokenFloor,
        datasets: BTreeMap<String, Vec<DatasetId>>,
        due: Vec<DueConfiguration>,
    ) -> Result<(), BackupError> {
        if start <= self.end() {
            return Err(BackupError::Refused(format!("{} has a history of its own", self.shard)));
        }
        let Some(mut rebuild) = replica.rebuild(start).await? else { return Ok(()) };
        self.replay_into(vault, &mut rebuild).await?;
        if !due.is_empty() {
            rebuild.note_due(due).await?;
        }
        Ok(rebuild.finish(floor, datasets, self.is_behind).await?)
    }

    /// Gives an empty store the shard's rows.
    pub async fn replay_into(
        &self,
        vault: &Vault,
        rebuild: &mut Rebuild<'_>,
    ) -> Result<(), BackupError> {
        let mut parts = self.rows(vault).await?;
        while let Some(rows) = parts.try_next().await? {
            rebuild.put_rows(rows).await?;
        }
        for recipe in Vec::from_iter(self.lineage()).into_iter().rev() {
            if let Start::Fork(_) = recipe.start {
                rebuild.fork(recipe.shard, recipe.run.start.mark).await?;
            }
            recipe.replay(vault, rebuild).await?;
        }
        Ok(())
    }

    async fn replay(&self, vault: &Vault, rebuild: &mut Rebuild<'_>) -> Result<(), BackupError> {
        let until = match self.limit {
            Limit::Position(_) => WallTime(u64::MAX),
            Limit::Time(time) => time,
        };
        let mut shipments = self.entries(vault).zip(stream::iter(&self.run.shipments));
        while let Some((entries, shipment)) = shipments.next().await {
            let (mut entries, from) = (entries?, shipment.from.position());
            entries.truncate((self.end() - from) as usize);
            if !rebuild.replay(from, entries, until).await? {
                break;
            }
        }
        Ok(())
    }

    /// This one, then its parent's if it is built from that, and so on.
    fn lineage(&self) -> impl Iterator<Item = &Self> + Send {
        let mut all = vec![self];
        while let Start::Fork(parent) = &all[all.len() - 1].start {
            all.push(parent);
        }
        all.into_iter()
    }

    fn base(&self) -> Option<Base> {
        if let Start::Base(base) = self.start { Some(base) } else { None }
    }

    /// The rows that it all starts from, if any, and whose they are.
    fn first_base(&self) -> Option<(LogId, Base)> {
        self.lineage().find_map(|it| Some((it.shard, it.base()?)))
    }

    async fn rows(
        &self,
        vault: &Vault,
    ) -> Result<impl Stream<Item = Result<Rows, BackupError>> + Unpin, BackupError> {
        let mut names = Vec::new();
        if let Some((shard, base)) = self.first_base() {
            names.extend(
                (0..base.part_count(vault, shard).await?).map(|part| base.part_name(shard, part)),
            );
        }
        Ok(read_all(vault, names))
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

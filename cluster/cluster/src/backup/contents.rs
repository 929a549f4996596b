//! To which moments a backup can be restored. It needs no cluster, only the archive.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use stratum_access::users::Users;
use stratum_services::backup::{Archive, BackupError, Catalog, Recipe, Vault};
use stratum_stack::{Dataset, WallTime};
use stratum_types::LogId;

use super::datasets::Candidates;
use super::logs::{LogCatalog, LogRecipe};
use super::map_copies::{Epoch, MARGIN, MapCopy, MapHistory, SavedMap};

const CLOCK_ERROR_MAX: Duration = Duration::from_secs(60);
const SHARDS_AT_ONCE: usize = 4;

type Span = RangeInclusive<WallTime>;

pub struct Contents {
    vault: Vault,
    epochs: Vec<Epoch>,
    newest_map_loss: Option<BackupError>,
    shards: BTreeMap<LogId, Catalog>,
    logs: BTreeMap<LogId, LogCatalog>,
}

/// All that it takes to restore one moment.
pub struct RestorePoint {
    pub(super) vault: Vault,
    pub time: WallTime,
    /// Its datasets are not those of the moment, which are among the `candidates`.
    pub(super) map: SavedMap,
    pub(super) candidates: Candidates,
    pub(super) recipes: BTreeMap<LogId, Recipe>,
    /// The bare logs, by name.
    pub(super) logs: BTreeMap<String, LogRecipe>,
}

impl Contents {
    pub async fn read(archive: Arc<dyn Archive>) -> Result<Self, BackupError> {
        let vault = Vault::find(archive).await?;
        let MapHistory { epochs, loss: newest_map_loss } = MapCopy::history(&vault).await?;
        let ids =
            BTreeSet::from_iter(epochs.iter().flat_map(|it| it.last_map().shards.keys().copied()));
        let read = |id: LogId| {
            let vault = vault.clone();
            async move { Ok::<_, BackupError>((id, Catalog::read(&vault, id).await?)) }
        };
        let shards = stream::iter(ids).map(read).buffered(SHARDS_AT_ONCE).try_collect().await?;
        let copies = epochs.iter().flat_map(|epoch| &epoch.copies);
        let ids = BTreeSet::from_iter(copies.flat_map(|copy| copy.map.logs.keys().copied()));
        let read = |id: LogId| {
            let vault = vault.clone();
            async move { Ok::<_, BackupError>((id, LogCatalog::read(&vault, id).await?)) }
        };
        let logs = stream::iter(ids).map(read).buffered(SHARDS_AT_ONCE).try_collect().await?;
        Ok(Self { vault, epochs, newest_map_loss, shards, logs })
    }

    #[must_use]
    pub fn without_logs(self) -> Self {
        Self { logs: BTreeMap::new(), ..self }
    }

    /// Keeps only the shard of an instance, at the moments when there was one. A default's `database`
    /// must be given.
    pub fn of_instance(mut self, database: Option<&str>, name: &str) -> Result<Self, BackupError> {
        let shard_in = |epoch: &Epoch| epoch.last_map().shard_of_instance(database, name);
        self.epochs.retain(|epoch| shard_in(epoch).is_some());
        let own = BTreeSet::from_iter(self.epochs.iter().filter_map(shard_in));
        self.shards.retain(|id, _| own.contains(id));
        let kind = database.unwrap_or("named");
        let unknown = || BackupError::Refused(format!("it has no {kind} instance {name:?}"));
        (!own.is_empty()).then_some(self.without_logs()).ok_or_else(unknown)
    }

    /// Keeps only the shards that ever had a part of a dataset with this name.
    pub fn of_dataset(mut self, database: &str, name: &str) -> Result<Self, BackupError> {
        let datasets = self.copies().flat_map(|copy| {
            let dropped =
                copy.map.dropped.latest().filter(|it| it.database == database && it.name == name);
            dropped.map(|it| &it.dataset).chain(copy.map.dataset(database, name))
        });
        let own = BTreeSet::from_iter(datasets.flat_map(|it| &it.ranges).map(|range| range.shard));
        self.shards.retain(|id, _| own.contains(id));
        let unknown = || BackupError::Refused(format!("the backup has no {database} {name:?}"));
        (!own.is_empty()).then_some(self.without_logs()).ok_or_else(unknown)
    }

    /// The last moment that can be restored at which the map surely had a dataset with this name.
    pub fn last_seen(&self, database: &str, name: &str) -> Option<WallTime> {
        let is_served = |it: &Dataset| !it.is_closed() && !it.notes.configuration.is_dropped;
        let with_it =
            self.copies().filter(|it| it.map.dataset(database, name).is_some_and(is_served));
        let spans = Vec::from_iter(with_it.map(|copy| copy.from.min(copy.until)..=copy.until));
        common(&spans, &self.windows()).pop().map(|span| *span.end())
    }

    fn copies(&self) -> impl Iterator<Item = &MapCopy> {
        self.epochs.iter().flat_map(|epoch| &epoch.copies)
    }

    /// Those of the map's shards that are kept.
    fn shards_in<'a>(&'a self, map: &'a SavedMap) -> impl Iterator<Item = (LogId, &'a Catalog)> {
        map.shards.keys().filter_map(|id| Some((*id, self.shards.get(id)?)))
    }

    /// The moments for which the map and every shard and bare log in it are there, in order.
    pub fn windows(&self) -> Vec<Span> {
        let of_shards =
            BTreeMap::from_iter(self.shards.iter().map(|(id, it)| (id, joined(it.windows()))));
        let of_epoch = |epoch: &Epoch| {
            let shards = self.shards_in(epoch.last_map());
            let spans = common(&self.spans_of(epoch), &self.spans_with_logs(epoch));
            shards.fold(spans, |spans, (id, _)| common(&spans, &of_shards[&id]))
        };
        joined(self.epochs.iter().flat_map(of_epoch).collect())
    }

    /// When all the bare logs are there that the epoch had by then.
    fn spans_with_logs(&self, epoch: &Epoch) -> Vec<Span> {
        let (mut spans, mut from, mut steps) = (Vec::new(), WallTime(0), epoch.logs().peekable());
        while let Some((until, logs)) = steps.next() {
            let until = if steps.peek().is_some() { until } else { WallTime(u64::MAX) };
            let windows = logs.keys().filter_map(|id| Some(joined(self.logs.get(id)?.windows())));
            spans.extend(windows.fold(vec![from..=until], |spans, it| common(&spans, &it)));
            from = from.max(until);
        }
        spans
    }

    /// It leaves out when any of its shards had split, also by that shard's own clock. Or else the
    /// shard would refuse rows that the map has no other place for.
    fn spans_of(&self, epoch: &Epoch) -> Vec<Span> {
        let map = epoch.last_map();
        self.shards_in(map).fold(vec![epoch.span.clone()], |spans, (_, catalog)| {
            clear_of_splits(spans, catalog, |child| map.shards.contains_key(&child))
        })
    }

    /// The last moment that can be restored. It fails, and does not settle for an earlier one, if
    /// something that was shipped has gone.
    pub fn latest(&self) -> Result<WallTime, BackupError> {
        self.newest_map_loss.clone().map_or(Ok(()), Err)?;
        let latest = self.windows().pop().map(|window| *window.end());
        // A shard that only earlier maps have was lost, perhaps half-way through a shipment.
        let first = self.epochs.iter().rposition(|epoch| Some(*epoch.span.start()) <= latest);
        let maps = self.epochs[first.unwrap_or(0)..].iter().map(Epoch::last_map);
        let shards = BTreeMap::from_iter(maps.clone().flat_map(|map| self.shards_in(map)));
        let logs = BTreeSet::from_iter(maps.flat_map(|map| map.logs.keys()));
        logs.into_iter().filter_map(|id| self.logs.get(id)).try_for_each(LogCatalog::check_end)?;
        shards.into_values().try_for_each(Catalog::check_end)?;
        let none = || BackupError::Incomplete("a moment with the map and all of its shards".into());
        latest.ok_or_else(none)
    }

    /// Fails if `time` is a true time, and a shard's clock has jumped over it into what is still
    /// the future. It would find the state from before the jump, which may be far older.
    pub fn check_not_jumped_over(&self, time: WallTime, now: WallTime) -> Result<(), BackupError> {
        let next = self.shards.values().filter_map(|catalog| catalog.next_reach(time)).max();
        match next.map(|next| next - now).filter(|&ahead| time <= now && ahead > CLOCK_ERROR_MAX) {
            None => Ok(()),
            Some(ahead) => Err(BackupError::Refused(format!(
                "a shard's clock jumped over that moment, to {} s ahead of this machine's; see \"A \
                 wrong wall clock\" in docs/runbook.md",
                ahead.as_secs()
            ))),
        }
    }

    pub fn at(&self, time: WallTime) -> Result<RestorePoint, BackupError> {
        let epoch = self
            .epochs
            .iter()
            .find(|epoch| self.spans_of(epoch).iter().any(|span| span.contains(&time)))
            .ok_or_else(|| {
                BackupError::Refused("the map of shards and tables was not saved for then".into())
            })?;
        let (map, candidates) = (epoch.last_map(), Candidates::at(time, &epoch.copies));
        let recipes = self.shards_in(map).map(|(id, catalog)| Ok((id, catalog.recipe(time)?)));
        let recipes = recipes.collect::<Result<_, BackupError>>()?;
        let logs = epoch.logs().find(|&(until, _)| until >= time).map_or(&map.logs, |it| it.1);
        let logs = logs.iter().filter_map(|(id, name)| Some((name, self.logs.get(id)?)));
        let logs = logs.map(|(name, catalog)| Ok((name.clone(), catalog.recipe(time)?)));
        let logs = logs.collect::<Result<_, BackupError>>()?;
        // No ID may be given out twice, and no right that was taken away may come back.
        let newest = self.epochs.last().map_or(map, Epoch::last_map);
        let grants = self.newest_map_loss.is_none().then(|| newest.grants.clone());
        let (last_dataset_id, mut grants) = (newest.last_dataset_id, grants.unwrap_or_default());
        // A grant on an instance must not pass to an earlier or a later one of that name.
        let is_same_instance = |name: &str| {
            let [restored, granted] = [map, newest].map(|it| it.instance(name).map(|it| it.0));
            restored.is_some() && restored == granted
        };
        for held in grants.values_mut() {
            held.retain(|it| it.on.split_once('/').is_none_or(|(_, name)| is_same_instance(name)));
        }
        let users = match self.newest_map_loss {
            None => newest.users.clone(),
            Some(_) => newest.users.as_ref().map(|_| Users::unknown()),
        };
        // The newest copy may lack the highest floor, if the MetaStore has gone back.
        let token_floor = self.copies().filter_map(|copy| copy.map.token_floor).max();
        let map = SavedMap { last_dataset_id, grants, users, token_floor, ..map.clone() };
        Ok(RestorePoint { vault: self.vault.clone(), time, map, candidates, recipes, logs })
    }
}

impl RestorePoint {
    /// Reads and checks every object that a restore would.
    pub async fn verify(&self) -> Result<(), BackupError> {
        let verifying = self.logs.values().map(|recipe| recipe.verify(&self.vault));
        stream::iter(verifying).buffer_unordered(SHARDS_AT_ONCE).try_collect::<()>().await?;
        let verifying = self.recipes.values().map(|recipe| recipe.verify(&self.vault));
        stream::iter(verifying).buffer_unordered(SHARDS_AT_ONCE).try_collect().await
    }

    pub fn shard_count(&self) -> usize {
        self.recipes.len() + self.logs.len()
    }
}

/// What is left of `spans` without the moments at which the shard may have had an unknown child.
pub(super) fn clear_of_splits(
    spans: Vec<Span>,
    catalog: &Catalog,
    is_known: impl Fn(LogId) -> bool,
) -> Vec<Span> {
    let unknown = catalog.splits().filter(|&(child, ..)| !is_known(child));
    unknown.fold(spans, |spans, (_, after, until)| {
        // An entry is stamped a little before it is committed.
        let before = WallTime(0)..=WallTime(after.0.saturating_sub(MARGIN.as_millis() as u64));
        let since = until.map(|until| WallTime(until.0 + 1)..=WallTime(u64::MAX));
        common(&spans, &Vec::from_iter([before].into_iter().chain(since)))
    })
}

/// In order, and with those that overlap made one.
fn joined(mut spans: Vec<Span>) -> Vec<Span> {
    spans.retain(|span| !span.is_empty());
    spans.sort_by_key(|span| *span.start());
    spans.dedup_by(|later, earlier| {
        let overlaps = later.start() <= earlier.end();
        if overlaps {
            *earlier = *earlier.start()..=*earlier.end().max(later.end());
        }
        overlaps
    });
    spans
}

fn common(these: &[Span], those: &[Span]) -> Vec<Span> {
    let pairs = these.iter().flat_map(|this| those.iter().map(move |that| (this, that)));
    joined(pairs.map(|(a, b)| *a.start().max(b.start())..=*a.end().min(b.end())).collect())
}

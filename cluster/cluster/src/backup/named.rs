//! The last state of one dataset or instance, which may have been dropped since.
//!
//! A restore either proves that it has every write that was acknowledged before the drop, or says why it
//! cannot. A dataset's shards go on being shipped, so they are replayed up to the drop's own entry. An
//! instance's shard goes with it, so that is [closed](Closing) and saved first.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use stratum_log::MetaStore;
use stratum_services::backup::{BackupError, BackupId, Vault};
use stratum_stack::{Dataset, DatasetId, Position, TokenFloor};
use stratum_types::LogId;

use super::drop_notices::DropNotice;
use super::plan::{PLAN, PlanRecord};
use super::points::SavedPoint;
use super::saved_map::SavedMap;
use super::{Backups, Contents, Restorable, Wanted, unless_lost};
use crate::admin::unavailable;
use crate::map::{Dropped, Key};
use crate::{AdminError, Node};

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Named {
    Dataset { database: String, name: String },
    Instance(String),
}

/// What a cluster knows of a name. Its backup may not show that yet.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Fate {
    /// The ID of the last dataset, or instance's shard, that had it. Old drops are forgotten.
    last: Option<u32>,
    is_dropped: bool,
}

/// The last that has a name, in an archive's maps.
#[derive(Clone, Copy)]
pub(super) struct Found {
    pub id: u32,
    /// Some later map lacks it.
    pub is_dropped: bool,
    /// A later map that cannot be read.
    pub lost_map: Option<u64>,
    /// Some dataset or instance has come and gone since, and is in no map. It may have had the name.
    pub has_unseen_successor: bool,
}

/// What the maps after some point show of the datasets or instances that were made since.
#[derive(Default)]
pub(super) struct LaterMaps {
    /// The IDs of those that any has.
    seen: BTreeSet<u32>,
    last_dataset_id: u32,
    dropped_shards: BTreeSet<LogId>,
}

impl LaterMaps {
    pub fn add(&mut self, named: &Named, map: &SavedMap) {
        match named {
            Named::Dataset { .. } => {
                self.seen
                    .extend(map.datasets.values().flat_map(BTreeMap::values).map(|it| it.id.0));
                self.last_dataset_id = self.last_dataset_id.max(map.last_dataset_id);
            }
            Named::Instance(_) => {
                self.seen.extend(map.shards.keys().map(|shard| shard.0));
                self.dropped_shards.extend(&map.dropped_shards);
            }
        }
    }

    /// Whether one was made after `map`, and after the one with this `id` there, that none of them has.
    pub fn miss_any_since(&self, map: &SavedMap, id: u32) -> bool {
        let shards = self.dropped_shards.difference(&map.dropped_shards).map(|shard| shard.0);
        let shards = shards.filter(|&shard| shard > id && !map.shards.contains_key(&LogId(shard)));
        let mut made = (map.last_dataset_id + 1..=self.last_dataset_id).chain(shards);
        made.any(|id| !self.seen.contains(&id))
    }
}

/// Which backup a restored dataset comes from.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Source {
    pub(super) backup: BackupId,
    pub(super) token_floor: TokenFloor,
}

/// The object `SHARD/closing`, which says that a point was taken after the shard had been closed to writes.
#[derive(Serialize, Deserialize)]
pub(super) struct Closing {
    point: u64,
    /// A recovery opens the shard again, and raises this.
    token_floor: Option<TokenFloor>,
}

impl Closing {
    pub async fn write(vault: &Vault, shard: LogId, point: &SavedPoint) -> Result<(), BackupError> {
        let token_floor = SavedMap::read(vault, point.map).await?.token_floor;
        vault.put(&Self::name(shard), &Self { point: point.number, token_floor }).await
    }

    fn name(shard: LogId) -> String {
        format!("{shard}/closing")
    }
}

impl Named {
    fn notice_for(&self, id: u32) -> DropNotice {
        match self {
            Self::Dataset { .. } => DropNotice::Dataset(DatasetId(id)),
            Self::Instance(_) => DropNotice::Instance(LogId(id)),
        }
    }

    pub(super) fn id_in(&self, map: &SavedMap) -> Option<u32> {
        match self {
            Self::Dataset { database, name } => map.open_dataset(database, name).map(|it| it.id.0),
            Self::Instance(name) => map.instance(name).map(|(shard, _)| shard.0),
        }
    }
}

impl Contents {
    /// The most that can be restored of what it was [narrowed to](Self::of). Its
    /// [`shortfall`](Restorable::shortfall) says if that may lack writes from before a drop. `fate` is the
    /// word of the backup's own cluster. Without that, it goes by the notices of drops.
    pub async fn last(&self, fate: Option<Fate>) -> Result<Restorable, BackupError> {
        let (named, found) = self.named.as_ref().expect("it was narrowed to a name");
        let is_dropped = found.is_dropped
            || match fate {
                Some(fate) => fate.is_dropped,
                None => named.notice_for(found.id).is_in(&self.vault).await?,
            };
        let has_unseen_successor = found.has_unseen_successor
            || (fate.is_none() && self.has_later_notice(named, found.id).await?);
        let doubt = match found.lost_map {
            Some(number) => {
                Some(format!("{} is lost, and may have had a later one", SavedMap::name(number)))
            }
            None if fate.is_some_and(|it| it.last > Some(found.id)) => {
                Some("a later one had that name, and is in no restore point".into())
            }
            None if has_unseen_successor && fate.is_none_or(|it| it.last != Some(found.id)) => {
                Some("a later one is in no restore point, and may have had that name".into())
            }
            None => None,
        };
        let (chosen, lack) = match named {
            _ if !is_dropped => (self.choose(Wanted::Latest).await?, None),
            Named::Dataset { database, name } => match self.at_drop(database, name, found).await {
                Ok(chosen) => (chosen, None),
                Err(why @ BackupError::Unavailable(_)) => return Err(why),
                Err(why) => {
                    let lack =
                        format!("it was dropped, and its log is not whole up to then ({why})");
                    (self.choose(Wanted::Latest).await?, Some(lack))
                }
            },
            Named::Instance(_) => {
                let chosen = self.choose(Wanted::Latest).await?;
                let is_closed = self.is_closed_in(&chosen, LogId(found.id)).await?;
                let lack =
                    "it was dropped, and no whole point is known to be from after its last write";
                (chosen, (!is_closed).then(|| lack.to_owned()))
            }
        };
        let is_other = chosen.point.is_some() && named.id_in(&chosen.map) != Some(found.id);
        let other = "this is an earlier one of that name, since no whole point has the last";
        let shortfall = is_other.then(|| other.to_owned()).or(doubt).or(lack).or(chosen.shortfall);
        Ok(Restorable { shortfall, ..chosen })
    }

    async fn has_later_notice(&self, named: &Named, id: u32) -> Result<bool, BackupError> {
        let Some(newest) = self.points.newest_map().await else { return Ok(false) };
        // A map that is lost is a doubt of its own.
        let Some(newest) = unless_lost(newest)? else { return Ok(false) };
        named.notice_for(id).has_successor_in(&self.vault, &newest).await
    }

    async fn is_closed_in(&self, chosen: &Restorable, shard: LogId) -> Result<bool, BackupError> {
        let closing = unless_lost(self.vault.get::<Closing>(&Closing::name(shard)).await)?;
        let Some((closing, number)) = closing.zip(chosen.point) else { return Ok(false) };
        let map = SavedMap::read(&self.vault, self.points.numbered(number).await?.map).await?;
        Ok(number >= closing.point && map.token_floor == closing.token_floor)
    }

    /// Each shard's replay begins no later than the last point that has the dataset, and may go on to a
    /// point from after the drop had reached every shard. Other shards need not be whole in either.
    async fn at_drop(
        &self,
        database: &str,
        name: &str,
        found: &Found,
    ) -> Result<Restorable, BackupError> {
        let none = || BackupError::Incomplete("every point that has it".into());
        let before = self.points.last_point().await?.ok_or_else(none)?;
        let mut map = SavedMap::read(&self.vault, before.map).await?;
        let dataset = map.open_dataset(database, name).filter(|it| it.id.0 == found.id);
        let dataset = dataset.ok_or_else(none)?.clone();
        let (after, shards) = self.point_after_drop(&before, &dataset, (database, name)).await?;
        let mut recipes = BTreeMap::new();
        for shard in shards {
            // A shard that has been split off since must be built from its parent.
            let first = before.cuts.get(&shard).copied().flatten().map(|cut| cut.mark.position);
            let goal = after.exact_mark(shard).expect("that point was chosen for it");
            let recipe =
                self.points.catalogs.recipe_through(shard, first.unwrap_or(Position::ZERO), goal);
            recipes.insert(shard, recipe.await?);
        }
        self.take_newest_rights(&mut map).await?;
        Ok(Restorable {
            point: Some(before.number),
            dropped: Some(DatasetId(found.id)),
            ..Restorable::new(before.label, self.vault.clone(), map, recipes)
        })
    }

    /// The first that lacks the dataset, and in which none of the shards that may have had it is behind.
    /// It returns those too.
    async fn point_after_drop(
        &self,
        before: &SavedPoint,
        dataset: &Dataset,
        (database, name): (&str, &str),
    ) -> Result<(SavedPoint, BTreeSet<LogId>), BackupError> {
        let mut shards = BTreeSet::from_iter(dataset.ranges.iter().map(|range| range.shard));
        let (mut last_map, mut is_gone) = (before.map, false);
        for &batch in self.points.batches.iter().filter(|it| it.last > before.number) {
            let points = unless_lost(batch.read(&self.vault).await)?.into_iter().flatten();
            for point in points.filter(|point| point.number > before.number) {
                if !is_gone && std::mem::replace(&mut last_map, point.map) != point.map {
                    let map = SavedMap::read(&self.vault, point.map).await?;
                    let listed = map.datasets.get(database).and_then(|all| all.get(name));
                    is_gone = listed.is_none_or(|it| it.id != dataset.id);
                    // A child has a higher ID than its parent.
                    for (shard, saved) in &map.shards {
                        if shards.contains(shard) {
                            let children = saved.lineage.children.iter().copied();
                            shards.extend(children.filter(|it| !before.cuts.contains_key(it)));
                        }
                    }
                }
                if is_gone && shards.iter().all(|&shard| point.exact_mark(shard).is_some()) {
                    return Ok((point, shards));
                }
            }
        }
        Err(BackupError::Refused("no later point has all of its shards".into()))
    }
}

impl Backups {
    /// There is none if `backup` is another cluster's.
    pub async fn fate(&self, backup: BackupId, named: &Named) -> Result<Option<Fate>, AdminError> {
        self.node.refresh_whole_map().await?;
        if !self.node.is_own_backup(backup).await? {
            return Ok(None);
        }
        let (present, dropped) = match named {
            Named::Dataset { database, name } => {
                let found = self.node.read_record::<Dataset>(Key::Dataset { database, name }).await;
                let dropped = self.node.read_record::<Dropped>(Key::Dropped).await;
                let finished = found.map_err(unavailable)?.filter(|it| it.operation().is_none());
                let dropped = dropped.map_err(unavailable)?.unwrap_or_default();
                (
                    finished.map(|it| (it.id.0, it.notes.configuration.is_dropped)),
                    dropped.last_finished(database, name).map(|id| id.0),
                )
            }
            Named::Instance(name) => {
                let map = self.node.map();
                let open =
                    map.instances().find(|(_, it, stage)| it.name == *name && stage.is_open());
                let dropped = map.last_closed_instance(name).map(|shard| shard.0);
                (open.map(|(shard, ..)| (shard.0, map.shards[&shard].is_closing)), dropped)
            }
        };
        Ok(Some(match present {
            Some((id, is_dropped)) => Fate { last: Some(id), is_dropped },
            None => Fate { last: dropped, is_dropped: true },
        }))
    }
}

impl Node {
    /// So that a dataset which is made next begins above every version that another cluster gave out for
    /// it. This cluster's own drops have left their floors.
    pub async fn raise_token_floor_above(&self, source: Source) -> Result<(), AdminError> {
        if !self.is_own_backup(source.backup).await? {
            self.raise_token_floor_routinely(source.token_floor, 0).await?;
        }
        Ok(())
    }

    async fn is_own_backup(&self, backup: BackupId) -> Result<bool, AdminError> {
        let register = self.meta().read(PLAN).await.map_err(unavailable)?;
        Ok(PlanRecord::decode(&register)?.is_some_and(|it| it.id == backup))
    }
}

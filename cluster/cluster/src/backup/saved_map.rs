//! The map, as far as a restored cluster needs it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use stratum_access::Grant;
use stratum_access::users::Users;
use stratum_services::backup::{BackupError, Vault};
use stratum_stack::{Dataset, DatasetId, Feature, TokenFloor};
use stratum_types::LogId;

use super::{Backups, unless_lost};
use crate::map::{ClusterRecord, Dropped, Key, Lineage, Map, SplitPlan, from_json};
use crate::{Instance, Purpose, Quota};

const FOLDER: &str = "maps";

/// It is kept in JSON, as in the MetaStore, so that records can gain fields.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct SavedMap {
    pub cluster: ClusterRecord,
    /// Those that run a stack. None is half-way through a split.
    pub shards: BTreeMap<LogId, SavedShard>,
    /// By database, then by name.
    pub datasets: BTreeMap<String, BTreeMap<String, Dataset>>,
    /// Only a legacy backup lists these.
    pub dropped: Dropped,
    pub last_dataset_id: u32,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub quotas: Vec<Quota>,
    /// By client.
    pub grants: BTreeMap<String, Vec<Grant>>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub users: Option<Users>,
    /// Of the last recovery or restore.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub token_floor: Option<TokenFloor>,
    /// How many there ever were, in a legacy backup from format 6 on. It shows an instance that came and
    /// went between two looks.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub shards_dropped: Option<usize>,
    /// So a restored copy needs it too. It is false before format 8.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_tls: bool,
    /// Only a point's map lists these. A later point has one only after a recovery.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub dropped_shards: BTreeSet<LogId>,
}

/// Nothing of where it was, so that moves change nothing here.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct SavedShard {
    pub purpose: Purpose,
    pub lineage: Lineage,
}

/// The part of the map that must be of the same instant as the shards.
pub(super) struct Layout {
    cluster: ClusterRecord,
    pub shards: BTreeMap<LogId, SavedShard>,
    datasets: BTreeMap<String, BTreeMap<String, Arc<Dataset>>>,
    dropped_shards: BTreeSet<LogId>,
}

/// The part that is read afterwards, since a restore takes the newest of it.
#[derive(Clone)]
pub(super) struct Rights {
    last_dataset_id: u32,
    quotas: Vec<Quota>,
    grants: BTreeMap<String, Vec<Grant>>,
    users: Option<Users>,
    token_floor: Option<TokenFloor>,
    has_tls: bool,
}

impl Layout {
    /// There is none until the cluster is founded.
    pub fn of(map: &Map) -> Option<Self> {
        let stacked = map.shards.iter().filter(|(_, it)| it.holds_rows());
        let saved = stacked.map(|(&id, it)| {
            (id, SavedShard { purpose: it.purpose.clone(), lineage: it.lineage.clone() })
        });
        let (datasets, dropped_shards) = (map.datasets.clone(), map.dropped_shards.clone());
        Some(Self {
            cluster: map.cluster.clone()?,
            shards: saved.collect(),
            datasets,
            dropped_shards,
        })
    }

    pub fn describes(&self, map: &Map) -> bool {
        let stacked = map.shards.iter().filter(|(_, it)| it.holds_rows());
        let own = self.shards.iter().map(|(id, it)| (id, &it.purpose, &it.lineage));
        own.eq(stacked.map(|(id, it)| (id, &it.purpose, &it.lineage)))
            && Some(&self.cluster) == map.cluster.as_ref()
            && (&self.datasets, &self.dropped_shards) == (&map.datasets, &map.dropped_shards)
    }

    /// Those that are under way. The parent's record is the first to have a plan, and the last.
    pub fn splits(&self) -> impl Iterator<Item = &SplitPlan> {
        self.shards
            .iter()
            .filter_map(|(&id, it)| it.lineage.split.as_ref().filter(|plan| plan.parent == id))
    }

    /// The split under way that this shard is a half of.
    pub fn split_of(&self, shard: LogId) -> Option<&SplitPlan> {
        self.shards.get(&shard)?.lineage.split.as_ref()
    }

    /// Each split is left out if its child is `unborn`, and is otherwise finished.
    pub fn saved(&self, unborn: &BTreeSet<LogId>, rights: Rights) -> SavedMap {
        let (mut shards, mut datasets) = (self.shards.clone(), BTreeMap::new());
        shards.retain(|shard, _| !unborn.contains(shard));
        for SavedShard { lineage, .. } in shards.values_mut() {
            lineage.split = None;
            lineage.children.retain(|child| !unborn.contains(child));
        }
        let forked = self.splits().filter(|plan| !unborn.contains(&plan.fork.child));
        let slices = Vec::from_iter(
            forked.flat_map(|plan| plan.fork.slices.iter().map(move |slice| (plan, slice))),
        );
        let mut by_dataset = BTreeMap::<_, Vec<_>>::new();
        slices.into_iter().for_each(|it| by_dataset.entry(it.1.dataset).or_default().push(it));
        let rerouted = |dataset: &Dataset| {
            by_dataset.get(&dataset.id).into_iter().flatten().fold(
                dataset.clone(),
                |dataset, (plan, slice)| {
                    dataset
                        .clone()
                        .divided(plan.parent, slice.first_hash, plan.fork.child)
                        .unwrap_or(dataset)
                },
            )
        };
        for (database, by_name) in &self.datasets {
            datasets.insert(
                database.clone(),
                by_name.iter().map(|(name, it)| (name.clone(), rerouted(it))).collect(),
            );
        }
        let Rights { last_dataset_id, quotas, grants, users, token_floor, has_tls } = rights;
        SavedMap {
            cluster: self.cluster.clone(),
            shards,
            datasets,
            dropped: Dropped::default(),
            last_dataset_id,
            quotas,
            grants,
            users,
            token_floor,
            shards_dropped: None,
            has_tls,
            dropped_shards: self.dropped_shards.clone(),
        }
    }
}

impl SavedMap {
    /// The numbers of the points that were the first to have each, in order.
    pub async fn list(vault: &Vault) -> Result<Vec<u64>, BackupError> {
        Ok(vault.list(FOLDER).await?.into_iter().map(|[number]| number).collect())
    }

    pub async fn read(vault: &Vault, number: u64) -> Result<Self, BackupError> {
        let name = Self::name(number);
        from_json(vault.get::<String>(&name).await?.as_bytes()).map_err(|why| {
            BackupError::Refused(format!("cannot read {name} ({why}); use a newer release"))
        })
    }

    pub async fn last_sound(vault: &Vault) -> Result<Option<Self>, BackupError> {
        for number in Self::list(vault).await?.into_iter().rev() {
            if let Some(map) = unless_lost(Self::read(vault, number).await)? {
                return Ok(Some(map));
            }
        }
        Ok(None)
    }

    pub async fn write(&self, vault: &Vault, number: u64) -> Result<(), BackupError> {
        vault
            .put(&Self::name(number), &serde_json::to_string(self).expect("keys are strings"))
            .await
    }

    pub fn name(number: u64) -> String {
        Vault::name(FOLDER, &[number])
    }

    /// A named one, with its shard.
    pub fn instance(&self, name: &str) -> Option<(LogId, &Instance)> {
        self.shards.iter().find_map(|(&shard, saved)| match &saved.purpose {
            Purpose::Instance(it) if it.name == name && !it.is_default() => Some((shard, it)),
            _ => None,
        })
    }

    pub fn open_dataset(&self, database: &str, name: &str) -> Option<&Dataset> {
        let found = self.datasets.get(database)?.get(name);
        found.filter(|it| it.notes.operation.is_none() && !it.notes.configuration.is_dropped)
    }

    /// Those that have a part on the shard, by database.
    pub fn datasets_on(&self, shard: LogId) -> BTreeMap<String, Vec<DatasetId>> {
        let is_here = |it: &&Dataset| it.ranges.iter().any(|range| range.shard == shard);
        let ids = |all: &BTreeMap<_, _>| all.values().filter(is_here).map(|it| it.id).collect();
        self.datasets.iter().map(|(database, all)| (database.clone(), ids(all))).collect()
    }

    /// No ID may be given out twice, and no right that was taken away may come back. So if the `newest`
    /// map is lost, nobody has any.
    pub fn take_rights_of(&mut self, newest: Option<&Self>) {
        let Some(newest) = newest else {
            self.grants.clear();
            self.users = self.users.as_ref().map(|_| Users::unknown());
            return;
        };
        // A grant on an instance must not pass to an earlier or a later one of that name.
        let is_same_instance = |name: &str| {
            let [restored, granted] = [&*self, newest].map(|it| it.instance(name).map(|it| it.0));
            restored.is_some() && restored == granted
        };
        let mut grants = newest.grants.clone();
        for held in grants.values_mut() {
            held.retain(|it| it.on.split_once('/').is_none_or(|(_, name)| is_same_instance(name)));
        }
        (self.grants, self.users, self.has_tls) = (grants, newest.users.clone(), newest.has_tls);
        self.quotas.clone_from(&newest.quotas);
        self.last_dataset_id = self.last_dataset_id.max(newest.last_dataset_id);
        self.token_floor = self.token_floor.max(newest.token_floor);
    }
}

impl Backups {
    pub(super) async fn read_rights(&self) -> Result<Rights, BackupError> {
        let unavailable = |why: &dyn std::fmt::Display| BackupError::Unavailable(why.to_string());
        let last_id =
            self.node.read_record(Key::LastDatasetId).await.map_err(|why| unavailable(&why))?;
        let quotas = self.node.read_record(Key::Quotas).await.map_err(|why| unavailable(&why))?;
        let quotas = quotas.unwrap_or_default();
        let grants = self.node.grants().await.map_err(|why| unavailable(&why))?;
        let users = self.node.users_for_backup().await.map_err(|why| unavailable(&why))?;
        let token_floor =
            self.node.read_record(Key::TokenFloor).await.map_err(|why| unavailable(&why))?;
        let users = Some(users).filter(|it| !it.is_unused());
        let has_tls =
            self.node.settings().has_tls && self.node.format().has(Feature::BackupsNoteTls);
        Ok(Rights {
            last_dataset_id: last_id.unwrap_or(0),
            quotas,
            grants,
            users,
            token_floor,
            has_tls,
        })
    }
}

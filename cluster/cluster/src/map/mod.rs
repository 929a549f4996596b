//! What there is in the cluster, and where. Each record is one MetaStore register, in JSON so that
//! it can gain fields. A node's copy may lag, and that may cost a hop but never an answer.

mod borrowed;
mod dedicated;
mod dropped;
mod edit;
mod history;
mod instances;
mod json;
mod legacy;
mod lineage;
mod missing_databases;
mod new_datasets;
mod placing;
mod records;
mod restore;
mod saved;
mod successors;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};

use stratum_layers::lease::Lease;
use stratum_log::{Chain, Versioned};
use stratum_stack::{Dataset, DatasetId, Feature, Format, Layer, TokenFloor, WallTime};
use stratum_types::{LogId, NodeId};

pub(crate) use self::dropped::{Dropped, DroppedDataset};
pub use self::history::Event;
use self::history::History;
pub use self::instances::Instance;
pub(crate) use self::instances::Stage;
pub(crate) use self::json::{from_json, to_json};
pub(crate) use self::lineage::{Lineage, SplitPlan};
pub(crate) use self::new_datasets::FIRST_SHARDS_MAX;
pub(crate) use self::placing::Roll;
pub use self::placing::{Move, Reason};
pub(crate) use self::records::{CHAINS, ClusterRecord, Key, RECORDS, ShardRecord, Switches};
pub use self::records::{NodeLabels, NodeRecord, Purpose};
pub(crate) use self::restore::{RestoreRecord, RestoreRequest};
pub(crate) use self::saved::{Gist, load_saved_map};
use crate::Quota;
use crate::access::GRANTS;
use crate::backup::BACKUP;
use crate::usage::StoredCounts;

/// After a restore or a recovery, the next dataset's ID is this much further on. Datasets that the
/// map has lost may still have rows in shards, and clients may still hold their IDs.
pub(crate) const DATASET_IDS_SKIPPED: u32 = 100_000;
/// The same for shards, after the MetaStore is rebuilt. Nodes may still hold the lost ones' logs.
pub(crate) const SHARD_IDS_SKIPPED: u32 = 10_000;

#[derive(Default)]
pub(crate) struct Map {
    pub cluster: Option<ClusterRecord>,
    pub nodes: BTreeMap<NodeId, NodeRecord>,
    pub removed_nodes: BTreeSet<NodeId>,
    pub roll: Roll,
    /// The cluster's. It only rises.
    pub format: Format,
    /// Each is void once `format` is past it.
    pub upgrade_holds: BTreeSet<Format>,
    /// An instance's shard leaves this when it is dropped, at any moment. Its chain stays.
    pub shards: BTreeMap<LogId, ShardRecord>,
    pub dropped_shards: BTreeSet<LogId>,
    pub chains: BTreeMap<LogId, Chain>,
    /// The shards whose reads are too many for one replica.
    pub hot: BTreeSet<LogId>,
    /// By database, then by name.
    pub datasets: BTreeMap<String, BTreeMap<String, Arc<Dataset>>>,
    pub history: History,
    /// Zero unless some shard's time has been ahead of the wall clocks.
    pub logical_time: WallTime,
    /// That of the last recovery or restore.
    pub token_floor: TokenFloor,
    pub restore: Option<RestoreRecord>,
    /// In the order of their subjects.
    pub quotas: Arc<[Quota]>,
    pub quota_counts: StoredCounts,
    switches: Switches,
    /// No new shard gets this ID, or a lower one.
    last_skipped_shard_id: u32,
    /// Grows with every change to a dataset, a grant, a quota, the backup, the format or the restore, and every instance or node that goes.
    catalog_changes: u64,
    /// What all of the above was read from, and the grants and the backup's registers.
    registers: BTreeMap<String, Versioned>,
    /// Worked out when it is first needed after a change.
    successors: OnceLock<BTreeMap<LogId, NodeId>>,
}

impl Map {
    /// Takes in a register, unless a newer version is known.
    pub fn absorb(&mut self, key: &str, register: &Versioned) {
        if register.version <= self.registers.get(key).map(|it| it.version).unwrap_or_default() {
            return;
        }
        self.registers.insert(key.to_owned(), register.clone());
        self.successors.take();
        if let Err(error) = self.decode(key, &register.value) {
            tracing::error!("cannot read {key:?} in the MetaStore ({error}); upgrade this node");
        }
    }

    /// Drops the registers that have gone back in `watched`. A node's watches are never behind its
    /// map, so those were lost when the MetaStore was rebuilt.
    pub fn forget_lost(&mut self, watched: &[(String, Versioned)]) {
        let count = self.registers.len();
        for (key, now) in watched {
            if self.registers.get(key).is_some_and(|it| it.version >= now.version && it != now) {
                self.registers.remove(key);
            }
        }
        if self.registers.len() < count {
            let before = std::mem::take(self);
            before.registers.iter().for_each(|(key, register)| self.absorb(key, register));
            (self.history, self.catalog_changes) = (before.history, before.catalog_changes + 1);
        }
    }

    fn decode(&mut self, key: &str, value: &[u8]) -> Result<(), Box<dyn std::error::Error>> {
        match Key::parse(key) {
            Some(Key::Cluster) => self.cluster = Some(from_json(value)?),
            Some(Key::Roll) => {
                let before = std::mem::replace(&mut self.roll, from_json(value)?);
                self.history.note_roll(&before, &self.roll);
            }
            Some(Key::Node(id)) => match from_json(value)? {
                Some(record) => {
                    self.nodes.insert(id, record);
                    self.removed_nodes.remove(&id);
                }
                None => {
                    self.nodes.remove(&id);
                    self.removed_nodes.insert(id);
                    self.catalog_changes += 1;
                }
            },
            Some(Key::Shard(id)) => {
                let record: ShardRecord = from_json(value)?;
                if record.stage == Stage::Dropped {
                    self.shards.remove(&id);
                    self.dropped_shards.insert(id);
                    self.catalog_changes += 1;
                } else if let Some(before) = self.shards.insert(id, record) {
                    self.history.note_shard(id, &before, &self.shards[&id]);
                }
            }
            Some(Key::Format) => {
                self.format = self.format.max(Format::at_most(from_json(value)?));
                self.catalog_changes += 1;
            }
            Some(Key::UpgradeHold(format)) => match from_json::<Option<u32>>(value)? {
                Some(_) => _ = self.upgrade_holds.insert(format),
                None => _ = self.upgrade_holds.remove(&format),
            },
            Some(Key::Chain(id)) => {
                let chain = Chain::decode(value)?;
                // The third format had no register, and a salt is what shows that it began.
                if chain.is_salted() {
                    self.format = self.format.max(Feature::Salts.since());
                }
                if let Some(before) = self.chains.insert(id, chain) {
                    self.history.note_chain(id, &before, &self.chains[&id]);
                }
            }
            Some(Key::Hot(id)) if from_json(value)? => _ = self.hot.insert(id),
            Some(Key::Hot(id)) => _ = self.hot.remove(&id),
            Some(Key::Dataset { database, name }) => {
                self.catalog_changes += 1;
                let datasets = self.datasets.entry(database.into()).or_default();
                match from_json(value)? {
                    Some(dataset) => datasets.insert(name.into(), Arc::new(dataset)),
                    None => datasets.remove(name),
                };
            }
            Some(Key::LastSkippedShardId) => self.last_skipped_shard_id = from_json(value)?,
            Some(Key::LogicalTime) => self.logical_time = from_json(value)?,
            None if key.starts_with(GRANTS) || key.starts_with(BACKUP) => self.catalog_changes += 1,
            Some(Key::Restore) => {
                self.restore = Some(from_json(value)?);
                self.catalog_changes += 1;
            }
            Some(Key::Quotas) => {
                self.quotas = from_json::<Vec<Quota>>(value)?.into();
                self.catalog_changes += 1;
            }
            Some(Key::QuotaCounts) => self.quota_counts = from_json(value)?,
            Some(Key::Switches) => self.switches = from_json(value)?,
            Some(Key::TokenFloor) => self.token_floor = from_json(value)?,
            Some(Key::LastDatasetId | Key::Dropped | Key::RecoveryAttempt) | None => {}
        }
        Ok(())
    }

    /// As far as this node has heard. No right may rest on it.
    pub fn grants_of(&self, client: &str) -> Vec<stratum_access::Grant> {
        let register = self.registers.get(&format!("{GRANTS}{client}"));
        register.and_then(|it| from_json(&it.value).ok()).unwrap_or_default()
    }

    /// As far as this node has heard.
    pub fn has_backup_plan(&self) -> bool {
        let register = self.registers.get(&format!("{BACKUP}plan"));
        let record = register.and_then(|it| from_json::<serde_json::Value>(&it.value).ok());
        record.is_some_and(|it| !it["plan"].is_null())
    }

    /// Whether the node is on the map, or once was.
    pub fn has_joined(&self, node: NodeId) -> bool {
        self.nodes.contains_key(&node) || self.removed_nodes.contains(&node)
    }

    /// Whether leases have been switched on or off everywhere, by an operator or by default.
    pub fn has_lease_choice(&self) -> bool {
        self.switches.contains_key(Lease::NAME)
    }

    /// Whether `node` must keep the shard's log open: as a replica, or as a server of any segment.
    pub fn puts_log_on(&self, shard: LogId, node: NodeId) -> bool {
        let mut segments = self.chains.get(&shard).into_iter().flat_map(Chain::segments);
        self.shards.get(&shard).is_some_and(|record| record.replicas.contains(&node))
            || segments.any(|segment| segment.config.servers.contains(&node))
    }

    /// The IDs that a new shard may have, as far as the records show, lowest first.
    pub fn free_shard_ids(&self) -> impl Iterator<Item = LogId> {
        let is_free =
            |id: &LogId| !self.shards.contains_key(id) && !self.dropped_shards.contains(id);
        (self.last_skipped_shard_id + 1..).map(LogId).filter(is_free)
    }

    /// No shard that this map knows of has a higher ID, nor any that an earlier recovery lost.
    pub fn last_shard_id(&self) -> u32 {
        self.chains.keys().map(|id| id.0).fold(self.last_skipped_shard_id, Ord::max)
    }

    /// Those that have a part on the shard, by database.
    pub fn datasets_on(&self, shard: LogId) -> BTreeMap<String, Vec<DatasetId>> {
        let is_here = |it: &&Arc<Dataset>| it.ranges.iter().any(|range| range.shard == shard);
        let ids = |all: &BTreeMap<_, _>| all.values().filter(is_here).map(|it| it.id).collect();
        self.datasets.iter().map(|(database, all)| (database.clone(), ids(all))).collect()
    }

    pub fn sequencer(&self, shard: LogId) -> Option<NodeId> {
        self.chains.get(&shard)?.live().config.sequencer
    }

    /// Whether a `stratum recover` has begun on the shard, and has not finished.
    pub fn is_recovering(&self, shard: LogId) -> bool {
        self.shards.get(&shard).is_some_and(|record| record.is_recovering)
    }

    /// The unfinished split that this shard is the child of.
    pub fn split_making(&self, child: LogId) -> Option<SplitPlan> {
        self.shards.get(&child)?.lineage.split.clone().filter(|plan| plan.fork.child == child)
    }

    /// Whether a split is making this shard, and no dataset names it yet.
    pub fn awaits_fork(&self, child: LogId) -> bool {
        let mut datasets = self.datasets.values().flat_map(|by_name| by_name.values());
        self.split_making(child).is_some()
            && !self.is_recovering(child)
            && !datasets.any(|it| it.ranges.iter().any(|range| range.shard == child))
    }

    /// The shard whose purpose this is.
    pub fn find_shard(&self, purpose: &Purpose) -> Option<LogId> {
        self.shards.iter().find(|(_, record)| record.purpose == *purpose).map(|(&id, _)| id)
    }
}

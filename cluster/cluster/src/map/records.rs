//! The map's registers, and their keys.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};
use stratum_log::chain_key;
use stratum_stack::{Era, Eras, Feature, Format, Headroom, Skip, TokenFloor};
use stratum_types::{LogId, NodeId, Position};

use super::{Instance, Lineage, Move, Stage};
use crate::Location;
use crate::placement::union;

/// What the keys of the map's own records begin with, and those of the logs' chains.
pub(crate) const RECORDS: &str = "map/";
pub(crate) const CHAINS: &str = "chain/";
/// Comes before the name of a database, in a node's record.
const DATABASE: &str = "database ";

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ClusterRecord {
    /// What a dataset gets when its creator leaves the choice to the cluster, up to
    /// [`FIRST_SHARDS_MAX`](super::FIRST_SHARDS_MAX).
    pub shards_per_dataset: u32,
    /// The databases whose default instances have shards of their own, in place of the home shard.
    /// Only earlier releases founded such clusters.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub apart_from_home: Vec<String>,
    /// The founder asked for more than that, so a dataset gets them all. Before format 8, such a
    /// number may have come from the cluster's size.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_uncapped: bool,
    /// Clients know the cluster by its random ID, and not by its name alone. One that was founded before
    /// format 8 keeps the identity that its clients have seen.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub shows_its_id: bool,
}

impl ClusterRecord {
    pub fn was_founded_in_format_8(&self) -> bool {
        self.shows_its_id
    }
}

/// Written by the node itself. That of a removed node is `null`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeRecord {
    pub peer_address: String,
    /// Where clients reach each database, by its name.
    pub frontends: BTreeMap<String, String>,
    #[serde(default)]
    pub location: Location,
    #[serde(default, skip_serializing_if = "NodeLabels::is_empty")]
    pub labels: NodeLabels,
}

/// For operators. There are none before format 8.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct NodeLabels {
    /// What its config calls it, if that is not just its ID.
    pub name: Option<String>,
    /// Of the program that it ran last.
    pub version: Option<String>,
}

impl NodeLabels {
    fn is_empty(&self) -> bool {
        *self == Self::default()
    }
}

impl NodeRecord {
    /// As much of it as a cluster with this format may store.
    pub(crate) fn within(self, format: Format) -> Self {
        match format.has(Feature::NodeLabels) {
            true => self,
            false => Self { labels: NodeLabels::default(), ..self },
        }
    }

    /// Says which formats the node has. Their names stand among the frontends, since the previous
    /// release cannot read a record with a new field.
    pub fn of_this_build(mut self) -> Self {
        let later_formats = Format::ALL.into_iter().filter(|&format| format > Format::First);
        self.frontends.extend(later_formats.map(|format| (format.name(), String::new())));
        self
    }

    /// Says which databases the node's build has, beyond those that its frontends show. They too stand
    /// among the frontends.
    pub fn with_databases<'a>(mut self, names: impl Iterator<Item = &'a str>) -> Self {
        for name in names {
            if !self.has_database(name) {
                self.frontends.insert(format!("{DATABASE}{name}"), String::new());
            }
        }
        self
    }

    /// Those that [`with_databases`](Self::with_databases) added. Another build may lack them.
    pub(crate) fn added_databases(&self) -> impl Iterator<Item = &str> {
        self.frontends.keys().filter_map(|key| key.strip_prefix(DATABASE))
    }

    pub(crate) fn has_database(&self, name: &str) -> bool {
        self.frontends.contains_key(name) || self.added_databases().any(|it| it == name)
    }

    /// The newest format that the node has.
    pub(crate) fn format(&self) -> Format {
        let is_named = |format: &Format| self.frontends.contains_key(&format.name());
        Format::ALL.into_iter().rfind(is_named).unwrap_or(Format::First)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ShardRecord {
    pub purpose: Purpose,
    /// Who plays the log.
    pub replicas: Vec<NodeId>,
    #[serde(default)]
    pub lineage: Lineage,
    /// Who should store it; who does is in its chain. Old records leave it to mean the replicas.
    #[serde(default)]
    pub servers: Vec<NodeId>,
    #[serde(default)]
    pub moving: Option<Move>,
    /// An operator's wish, in place of the usual number.
    #[serde(default)]
    pub replicas_wanted: Option<usize>,
    /// An operator put it where it is, so it is not moved merely to even things out.
    #[serde(default)]
    pub is_pinned: bool,
    /// What operators have had every replica leave out.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub skips: Vec<Skip>,
    /// A replica that was stuck has since applied up to here, so no earlier entry may be skipped.
    #[serde(default)]
    pub skips_closed_below: Position,
    /// Set by `stratum recover` until the shard serves again. Meanwhile the shard is not moved or
    /// split, and none of its stores is deleted, since any of them may hold the last copy of some rows.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_recovering: bool,
    /// Set with `is_recovering` if the MetaStore was rebuilt. The shard's chain may then lack its last
    /// segments.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub may_be_stale: bool,
    /// Of the last recovery. It is recorded before any store begins that era.
    #[serde(default, skip_serializing_if = "Eras::is_first")]
    pub eras: Eras,
    /// The era of the store that the operator has told an unfinished recovery to go on from.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub chosen_era: Option<Era>,
    #[serde(default, skip_serializing_if = "Stage::is_open")]
    pub stage: Stage,
    /// Of an instance that began empty above it. Each replica makes that first store for itself.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub first_floor: Option<TokenFloor>,
    /// Its instance is dropped as soon as its last writes are in the backup. From format 9 on.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_closing: bool,
}

impl ShardRecord {
    /// With a replica on each log server.
    pub fn new(purpose: Purpose, servers: Vec<NodeId>) -> Self {
        let servers = union(&servers, &[]);
        let (lineage, moving, replicas_wanted, is_pinned) = Default::default();
        Self {
            purpose,
            replicas: servers.clone(),
            servers,
            lineage,
            moving,
            replicas_wanted,
            is_pinned,
            skips: Vec::new(),
            skips_closed_below: Position::ZERO,
            is_recovering: false,
            may_be_stale: false,
            eras: Eras::default(),
            chosen_era: None,
            stage: Stage::Open,
            first_floor: None,
            is_closing: false,
        }
    }

    /// Whether its replicas' stores may hold what clients wrote.
    pub fn holds_rows(&self) -> bool {
        self.purpose.runs_stack() && self.stage.is_open()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Purpose {
    /// Runs the stack. Datasets are spread over such shards in the order of this index, and the
    /// databases that are not sharded live on the first.
    Databases(u32),
    /// A log with no stack on it, that clients append to and follow by this name.
    Bare(String),
    /// Runs the stack for one instance of a database that is not sharded, and holds no dataset.
    Instance(Instance),
}

impl Purpose {
    /// The shard of the databases that are not sharded.
    pub const HOME: Self = Self::Databases(0);

    pub fn runs_stack(&self) -> bool {
        !matches!(self, Self::Bare(_))
    }

    /// What a copy of so many bytes takes from a disk's headroom. A bare log is never compacted.
    pub(crate) fn cost_of_copy(&self, bytes: u64) -> u64 {
        if self.runs_stack() { Headroom::cost_of_store(bytes) } else { bytes }
    }

    pub fn has_instance(&self) -> bool {
        *self == Self::HOME || matches!(self, Self::Instance(_))
    }
}

/// Whether each layer is on, of those that have been switched everywhere.
pub(crate) type Switches = BTreeMap<String, bool>;

#[derive(Clone, Copy)]
pub(crate) enum Key<'a> {
    Cluster,
    Roll,
    /// The number of the cluster's format.
    Format,
    /// This format's number while an upgrade is held open at it, or else `null`. Each format has its own, so
    /// that the last release cannot overwrite this one's hold.
    UpgradeHold(Format),
    Node(NodeId),
    Shard(LogId),
    Chain(LogId),
    Hot(LogId),
    Dataset {
        database: &'a str,
        name: &'a str,
    },
    LastDatasetId,
    LastSkippedShardId,
    LogicalTime,
    /// Of the last recovery or restore.
    TokenFloor,
    Restore,
    Quotas,
    /// About what each quota of space has used.
    QuotaCounts,
    /// A random number that the latest `stratum recover` drew.
    RecoveryAttempt,
    /// Of the layers, for new shards.
    Switches,
    /// It lies outside [`RECORDS`], so that it is not sent to every node.
    Dropped,
}

impl<'a> Key<'a> {
    pub fn parse(key: &'a str) -> Option<Self> {
        if let Some(shard) = key.strip_prefix(CHAINS) {
            return shard.parse().ok().map(Self::Chain);
        }
        match key.strip_prefix(RECORDS)?.splitn(3, '/').collect::<Vec<_>>()[..] {
            ["cluster"] => Some(Self::Cluster),
            ["format"] => Some(Self::Format),
            ["upgrade-hold"] => Some(Self::UpgradeHold(Format::Seventh)),
            ["upgrade-hold", number] => {
                number.parse().ok().map(Format::at_most).map(Self::UpgradeHold)
            }
            ["roll"] => Some(Self::Roll),
            ["node", id] => id.parse().ok().map(Self::Node),
            ["shard", id] => id.parse().ok().map(Self::Shard),
            ["hot", id] => id.parse().ok().map(Self::Hot),
            ["dataset", database, name] => Some(Self::Dataset { database, name }),
            ["last-dataset-id"] => Some(Self::LastDatasetId),
            ["last-skipped-shard-id"] => Some(Self::LastSkippedShardId),
            ["logical-time"] => Some(Self::LogicalTime),
            ["recovery-attempt"] => Some(Self::RecoveryAttempt),
            ["quota-counts"] => Some(Self::QuotaCounts),
            ["quotas"] => Some(Self::Quotas),
            ["token-floor"] => Some(Self::TokenFloor),
            ["restore"] => Some(Self::Restore),
            ["switches"] => Some(Self::Switches),
            _ => None,
        }
    }
}

impl fmt::Display for Key<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Cluster => write!(f, "{RECORDS}cluster"),
            Self::Format => write!(f, "{RECORDS}format"),
            Self::UpgradeHold(Format::Seventh) => write!(f, "{RECORDS}upgrade-hold"),
            Self::UpgradeHold(format) => write!(f, "{RECORDS}upgrade-hold/{}", format.number()),
            Self::Roll => write!(f, "{RECORDS}roll"),
            Self::Node(id) => write!(f, "{RECORDS}node/{id}"),
            Self::Shard(id) => write!(f, "{RECORDS}shard/{id}"),
            Self::Hot(id) => write!(f, "{RECORDS}hot/{id}"),
            Self::Chain(id) => f.write_str(&chain_key(*id)),
            Self::Dataset { database, name } => write!(f, "{RECORDS}dataset/{database}/{name}"),
            Self::LastDatasetId => write!(f, "{RECORDS}last-dataset-id"),
            Self::LastSkippedShardId => write!(f, "{RECORDS}last-skipped-shard-id"),
            Self::Dropped => f.write_str("dropped-datasets"),
            Self::LogicalTime => write!(f, "{RECORDS}logical-time"),
            Self::RecoveryAttempt => write!(f, "{RECORDS}recovery-attempt"),
            Self::QuotaCounts => write!(f, "{RECORDS}quota-counts"),
            Self::Quotas => write!(f, "{RECORDS}quotas"),
            Self::TokenFloor => write!(f, "{RECORDS}token-floor"),
            Self::Restore => write!(f, "{RECORDS}restore"),
            Self::Switches => write!(f, "{RECORDS}switches"),
        }
    }
}

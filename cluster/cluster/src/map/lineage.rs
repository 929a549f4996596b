//! What the map records of splits.

use serde::{Deserialize, Serialize};
use stratum_layers::split::Fork;
use stratum_types::LogId;

/// What splits have made of a shard.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct Lineage {
    pub parent: Option<LogId>,
    pub children: Vec<LogId>,
    /// In the records of both halves until it is finished. Meanwhile neither gives up a
    /// replica, since each of the child's gets its state from the parent's beside it.
    pub split: Option<SplitPlan>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SplitPlan {
    pub parent: LogId,
    pub fork: Fork,
}

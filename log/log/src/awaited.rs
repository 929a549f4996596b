//! Whom a log or the MetaStore waits for, when those who answer may have forgotten something.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use stratum_types::NodeId;

/// Whom a group waits for. The default is no wait.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Awaited {
    /// Members that do not answer, or cannot write.
    pub silent: BTreeSet<NodeId>,
    /// Members that answer, but are empty or were seen to go back to an older disk.
    pub lost: BTreeSet<NodeId>,
    /// Whether resuming without the silent would end the wait.
    pub can_resume: bool,
}

impl Awaited {
    /// Nobody is known to be missing, but only an operator can say that none is.
    pub const OPERATOR: Self =
        Self { silent: BTreeSet::new(), lost: BTreeSet::new(), can_resume: true };

    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }
}

/// What an operator types in order to go on without these nodes.
pub fn resume_command(without: &BTreeSet<NodeId>) -> String {
    match Vec::from_iter(without.iter().map(NodeId::to_string)).join(",").as_str() {
        "" => "stratum resume".into(),
        nodes => format!("stratum resume --without {nodes}"),
    }
}

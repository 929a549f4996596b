//! What a node is told about its MetaStore.

use std::sync::Arc;
use std::time::Duration;

use stratum_types::NodeId;

use crate::MembersFile;

pub const MEMBERS_MAX: usize = 5;

#[derive(Clone, Debug)]
pub struct Settings {
    /// Whom to ask until the members are known. Any node that knows them will do, as long as
    /// [`Peers`] has its address.
    pub seeds: Vec<NodeId>,
    /// For a node whose only seed is itself. It must not be on the member's disk.
    pub members_file: Option<Arc<dyn MembersFile>>,
    /// How many members' disks may silently go back to older copies at once. With 1, any four of
    /// five recover from a total loss of power. With 2, a restarted member waits for all five.
    pub rollbacks_tolerated: usize,
    /// How long so many members may be silent that a restart of another would have to wait for
    /// them, before they are sealed out until one is back.
    pub seal_out_after: Duration,
    /// The same, if two are down, unless a majority just was, or some were sealed out in the last minute.
    pub seal_out_two_after: Duration,
    /// How long the log grows before it is compacted.
    pub entries_per_snapshot: u64,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            seeds: Vec::new(),
            members_file: None,
            rollbacks_tolerated: 1,
            seal_out_after: Duration::from_secs(10),
            seal_out_two_after: Duration::from_secs(2),
            entries_per_snapshot: 4096,
        }
    }
}

//! Keeps disks from filling, by refusing writes while there is still room to delete.
//!
//! ```text
//! budget   what one node's disk has left, once its stores have flushed and compacted
//! quota    which commands one shard may still take, given the budgets of its nodes
//! guard    keeps one shard's data out of the reserve that another group needs
//! ```
//! A disk's *headroom* is what is free, less what is already spoken for. Its last part is the
//! *reserve*, which only the more urgent [`Priority`]s and repair may use.

mod budget;
mod guard;
mod quota;

use serde::{Deserialize, Serialize};

pub use self::budget::{Claim, DiskBudget, Headroom, Rewrite, Shortfall};
pub use self::quota::{DiskQuota, QuotaGroups};

/// How long a command is still taken as the disks fill. Each is refused before the next.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Priority {
    /// Refused once only the reserve is left.
    Data,
    /// What other systems need in order to run at all. It may use half of the reserve.
    Coordination,
    /// Frees space, or is needed by a client that would. It is never refused for want of space,
    /// but slowed to a trickle in the last quarter of the reserve.
    Cleanup,
}

impl Priority {
    const ALL: [Self; 3] = [Self::Data, Self::Coordination, Self::Cleanup];
}

/// For a person to read.
pub fn mebibytes(bytes: impl TryInto<u64>) -> String {
    format!("{} MiB", bytes.try_into().unwrap_or(0).div_ceil(1 << 20))
}

/// What a database or a layer may [ask](crate::Txn::ask): it has finished deleting about so many
/// bytes, and the disk should get them back.
pub struct Freed(pub u64);

impl Freed {
    /// The name of the service that hears this. Whoever asks must declare that it needs it.
    pub const SERVICE: &str = "reclaim";
}

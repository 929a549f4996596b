//! *Minor* changes wake only the nodes that watch their register by name.
//!
//! Every node watches all chains, for the shards' leaders, and every busy log is trimmed every few
//! seconds. To wake all for each trim would cost the square of the cluster's size. So those who watch a
//! prefix hear of minor changes with the next that is not, or when they renew their polls.

use stratum_log::{CHAIN_KEY_PREFIX, Chain};

use crate::protocol::{Changes, Poll};
use crate::registers::{Keys, Revision};

pub fn is_minor(key: &str, before: &[u8], after: &[u8]) -> bool {
    let chains = || Chain::decode(before).ok().zip(Chain::decode(after).ok());
    key.starts_with(CHAIN_KEY_PREFIX)
        && !before.is_empty()
        && chains().is_some_and(|(before, after)| after.is_only_trimmed_from(&before))
}

impl Poll {
    /// The watches that `changes` should wake, if all changes after `last_major` were minor.
    pub fn woken_by(&self, changes: &Changes, last_major: Revision) -> impl Iterator<Item = &Keys> {
        let is_woken = move |(keys, seen): &&(Keys, Revision)| {
            // An answer that does not move the poll on would only be asked for again.
            *seen < changes.revision
                && (matches!(keys, Keys::One(_)) || *seen < last_major)
                && keys.among(&changes.registers).next().is_some()
        };
        self.seen.iter().filter(is_woken).map(|(keys, _)| keys)
    }
}

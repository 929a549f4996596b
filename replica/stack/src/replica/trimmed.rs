//! Playing entries that the log has trimmed, from this node's own disk, before asking for a snapshot.
//! The stores that the trim relied on may all have been lost since.

use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use stratum_types::{Entries, Mark, Position};

use super::{Condition, Replica, SnapshotCause};
use crate::Trimmed;

/// A layer may hold a trimmed entry back for good, as at a fork whose child shard was given up.
const HOLD_MAX: Duration = Duration::from_secs(5);

impl Replica {
    pub(super) fn has_given_up_at_trim(&self) -> bool {
        let status = self.shared.status.borrow();
        matches!(status.condition(), Condition::NeedsSnapshot { cause: SnapshotCause::Trimmed, .. })
    }

    /// Waits for the entries at the position of `mark`. The caller must compare their starting mark.
    pub(super) async fn read_at(&self, mark: Mark, bytes_max: usize) -> Result<Entries, Trimmed> {
        let log = &self.shared.log;
        if let Ok(entries) = log.read_marked(mark.position, bytes_max).await {
            return Ok(entries);
        }
        let entries = log.read_trimmed(mark, bytes_max).await.ok_or(Trimmed)?;
        self.shared.peers.host().mark("stack.trimmed_entries_played");
        self.shared.has_played_trimmed.store(true, SeqCst);
        Ok(entries)
    }

    /// Ends if a snapshot is a better way past `position` than waiting any longer for a layer.
    pub(super) async fn until_held_too_long(&self, position: Position) {
        if !self.shared.has_played_trimmed.load(SeqCst) || position >= self.shared.log.trimmed() {
            return std::future::pending().await;
        }
        self.shared.peers.host().sleep(HOLD_MAX).await;
    }
}

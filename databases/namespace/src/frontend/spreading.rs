//! Evens sessions out over the replicas, as after a failover, by hanging up on idle clients.
//!
//! The protocol cannot send a client to a chosen server. It goes to the next on its list, which hangs
//! up on others in turn if it has too many.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use super::Frontend;
use crate::tree::Totals;

const ROUND: Duration = Duration::from_secs(1);
/// A node may have this many sessions more than its share, and a tenth of that share besides.
const EXCESS_TOLERATED: u64 = 16;
/// One connection in so many is moved in a round, at most.
const CONNECTIONS_PER_MOVE: u64 = 32;

/// How many more connections should end in this round.
#[derive(Default)]
pub(super) struct Moves(AtomicU64);

impl Moves {
    pub fn take_one(&self) -> bool {
        self.0.try_update(Relaxed, Relaxed, |left| left.checked_sub(1)).is_ok()
    }
}

impl Frontend {
    pub(super) async fn keep_spreading_sessions(&self) {
        if !self.settings.spreads_sessions {
            return;
        }
        loop {
            self.host().sleep(ROUND).await;
            self.backend.moves.0.store(self.moves_wanted().await.unwrap_or(0), Relaxed);
        }
    }

    async fn moves_wanted(&self) -> Option<u64> {
        let own = self.hub.session_count() as u64;
        let all = self.backend.pinned.read_stale(Totals::load).await.ok()?.sessions;
        let share = all / self.backend.handle.replica().replicas_up() as u64;
        let excess = own.checked_sub(share + share / 10 + EXCESS_TOLERATED)?;
        Some(excess.min(own.div_ceil(CONNECTIONS_PER_MOVE)))
    }
}

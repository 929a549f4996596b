//! Limits how many peers a node of a large cluster meets in vain.
//!
//! In an outage clients try any node, and each node then tries all others on their behalf. Connecting
//! them all to each other takes the cores that would have ended the outage. So a node meets only a few
//! new peers at a time. Each that proves useful makes room for two, and each that does not takes its
//! room with it. An outage thus costs one new peer a second, while a healthy cluster is soon all met.
//!
//! In an overload every new peer is useful, and clients leave every node, since all are slow. So a
//! node that is short of cores gains no room, and gets back what it has used as many times more slowly.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use stratum_host::Timing;
use stratum_types::NodeId;
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::Peers;

/// More than a shard has replicas, so that one which is down leaves room for the others.
const ROOM_MIN: usize = 6;
const ROOM_MAX: usize = 256;
const ROOM_MAX_IN_OVERLOAD: usize = 2;
/// A call has the time to wait this long for each replica, and then to say that it changed nothing.
const WAIT_MAX: Duration = Timing::CALL.checked_div(8).unwrap();

pub(crate) struct Introductions {
    free: Semaphore,
    /// Free or taken.
    room: Mutex<usize>,
    is_overloaded: AtomicBool,
}

impl Default for Introductions {
    fn default() -> Self {
        Self { free: Semaphore::new(ROOM_MIN), room: ROOM_MIN.into(), is_overloaded: false.into() }
    }
}

impl Introductions {
    /// `is_due` is false for the ticks that a `slowdown` skips.
    pub fn note_idle_tick(&self, slowdown: u32, is_due: bool) {
        self.is_overloaded.store(slowdown > 1, Relaxed);
        if slowdown > 1 {
            let mut room = self.room.lock();
            *room -= self.free.forget_permits(room.saturating_sub(ROOM_MAX_IN_OVERLOAD));
        }
        if is_due {
            self.grow_towards(if slowdown > 1 { ROOM_MAX_IN_OVERLOAD } else { ROOM_MIN });
        }
    }

    fn grow_towards(&self, most: usize) {
        let mut room = self.room.lock();
        if *room < most {
            *room += 1;
            self.free.add_permits(1);
        }
    }
}

/// Leave to call a peer. Dropping it says that the peer was not reached, which has cost little.
pub struct Introduction<'a>(Option<(&'a Introductions, SemaphorePermit<'a>)>);

impl Introduction<'_> {
    /// If not, it takes no room, and need not be concluded.
    pub fn is_of_stranger(&self) -> bool {
        self.0.is_some()
    }

    /// Says what the first call came to.
    pub fn conclude(self, was_useful: bool) {
        let Some((all, permit)) = self.0 else { return };
        if was_useful {
            all.grow_towards(ROOM_MAX);
        } else {
            *all.room.lock() -= 1;
            permit.forget();
        }
    }
}

impl Peers {
    /// Whether a call to it would begin with dialling and pinging it.
    pub fn is_stranger(&self, node: NodeId) -> bool {
        self.existing_link(node).is_none_or(|link| link.is_dormant() && !link.is_connected())
    }

    /// Must come before work that can be refused, and that may go to any node.
    pub async fn introduce(&self, node: NodeId) -> Option<Introduction<'_>> {
        if !self.admit_peer(node) {
            return None;
        }
        if !self.is_cluster_large() || !self.is_stranger(node) {
            return Some(Introduction(None));
        }
        let all = self.introductions();
        // Room that has been lost is not worth waiting for.
        if *all.room.lock() < ROOM_MIN && all.free.available_permits() == 0 {
            return None;
        }
        let permit = self.host().timeout(WAIT_MAX, all.free.acquire()).await.ok()?.ok()?;
        let introduction = Introduction(Some((all, permit)));
        if all.is_overloaded.load(Relaxed) {
            introduction.conclude(false);
            return Some(Introduction(None));
        }
        Some(introduction)
    }
}

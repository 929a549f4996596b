//! The memory of one client, or of all clients of a node.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;

use super::SMALL_BYTES_MAX;
use super::account::Connection;

pub(super) struct Pool {
    bytes_max: usize,
    /// The sums of what its connections are counted for.
    bytes: AtomicUsize,
    live: AtomicUsize,
    known: AtomicUsize,
    /// How many of them hold more than a small charge.
    large: AtomicUsize,
    connections: Mutex<BTreeMap<u64, Weak<Connection>>>,
    opened: AtomicU64,
    evicting: Mutex<()>,
}

/// What a connection counts for in its pools.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct Counted {
    /// Decides what is refused.
    pub bytes: usize,
    /// Decides who is evicted. It is zero for one that has been, and is about to free its bytes.
    pub live: usize,
    pub is_stranger: bool,
}

impl Counted {
    /// Its bytes, unless they are a stranger's.
    fn known(self) -> usize {
        if self.is_stranger { 0 } else { self.bytes }
    }
}

impl Pool {
    pub fn new(bytes_max: usize) -> Self {
        let (bytes, live, known, large, connections, opened, evicting) = Default::default();
        Self { bytes_max, bytes, live, known, large, connections, opened, evicting }
    }

    pub fn bytes(&self) -> usize {
        self.bytes.load(Relaxed)
    }

    /// Gives the number by which to [`leave`](Self::leave).
    pub fn join(&self, connection: Weak<Connection>) -> u64 {
        let number = self.opened.fetch_add(1, Relaxed);
        self.connections.lock().insert(number, connection);
        number
    }

    pub fn leave(&self, number: u64) {
        self.connections.lock().remove(&number);
    }

    /// Whether a connection that holds `held` may have `more`.
    pub fn has_room(&self, held: usize, more: usize, is_stranger: bool) -> bool {
        let fair_share = self.reserve() / (self.large.load(Relaxed) + 1);
        self.bytes_against(is_stranger) + more <= self.bytes_max - self.reserve()
            || held + more <= fair_share
    }

    pub fn has_only_its_reserve(&self, is_stranger: bool) -> bool {
        self.bytes_against(is_stranger) >= self.bytes_max - self.reserve()
    }

    /// What strangers hold counts only against strangers.
    fn bytes_against(&self, is_stranger: bool) -> usize {
        if is_stranger { self.bytes() } else { self.known.load(Relaxed) }
    }

    /// A connection that was counted for `before` now counts for `after`.
    pub fn count(&self, before: Counted, after: Counted) {
        self.bytes.fetch_add(after.bytes.wrapping_sub(before.bytes), Relaxed);
        self.live.fetch_add(after.live.wrapping_sub(before.live), Relaxed);
        self.known.fetch_add(after.known().wrapping_sub(before.known()), Relaxed);
        match (before.bytes > SMALL_BYTES_MAX, after.bytes > SMALL_BYTES_MAX) {
            (false, true) => _ = self.large.fetch_add(1, Relaxed),
            (true, false) => _ = self.large.fetch_sub(1, Relaxed),
            _ => {}
        }
    }

    /// It frees the whole reserve, so that its sorting is rare. The caller must not hold the lock
    /// of any connection.
    pub fn evict_if_overflowing(&self) {
        if self.live.load(Relaxed) <= self.bytes_max {
            return;
        }
        let Some(_alone) = self.evicting.try_lock() else { return };
        let mut lightest_first: Vec<Arc<Connection>> =
            self.connections.lock().values().filter_map(Weak::upgrade).collect();
        lightest_first.sort_by_cached_key(|connection| {
            let Counted { is_stranger, live, .. } = connection.counted();
            (is_stranger && live > 0, live)
        });
        while self.live.load(Relaxed) > self.bytes_max - self.reserve()
            && let Some(heaviest) = lightest_first.pop()
        {
            heaviest.evict();
        }
    }

    fn reserve(&self) -> usize {
        self.bytes_max / 4
    }
}

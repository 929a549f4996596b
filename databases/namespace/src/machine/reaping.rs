//! Containers and TTL nodes, which go by themselves. A timer only says when to look: whether the
//! node goes is decided when it fires.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use stratum_layers::time::Timer;
use stratum_stack::{Addressed, Feature, WallTime};

use super::{Command, Edit, Namespace};
use crate::model::{Checked, Code, Zxid};
use crate::tree::{Lifetime, Node};

/// An emptied container stays for so many milliseconds. Recipes such as Curator's fail if a parent goes
/// just as they have seen it, which is rare in ZooKeeper, since that sweeps once a minute. The time
/// varies, so that a periodic job cannot keep meeting that moment.
const CONTAINER_GRACE: Range<u64> = 5_000..15_000;
const CONTAINER_GRACE_BEFORE_THIRD_FORMAT: Duration = Duration::from_millis(50);
const DOUBT_CHECK: Duration = Duration::from_secs(10);

impl Edit<'_> {
    /// Call it whenever a node may have come closer to its end, or put it off.
    pub(super) fn schedule_reaping(&mut self, path: &str, node: &Node) {
        if let Some((key, at, command)) = self.reaping_timer(path, node) {
            self.txn.ask(Timer::Set { key, at, command });
        }
    }

    pub(super) fn reaping_timer(
        &self,
        path: &str,
        node: &Node,
    ) -> Option<(Bytes, WallTime, Addressed)> {
        let due = due(node)?;
        let at = match node.lifetime {
            Lifetime::Container => self.txn.now() + self.container_grace(),
            // Its last change was in doubt, which may be over before it is due.
            Lifetime::Ttl(_) if self.is_dated_ahead(node) => due.min(self.txn.now() + DOUBT_CHECK),
            _ => due,
        };
        Some((timer_key(path), at, Addressed::to::<Namespace>(&Command::Reap(path.into()))))
    }

    /// The time of a change to a node. A TTL counts from it.
    pub(super) fn time_for(&self, lifetime: Lifetime) -> WallTime {
        if let Lifetime::Ttl(_) = lifetime { self.txn.now_at_most() } else { self.txn.now() }
    }

    fn container_grace(&self) -> Duration {
        if !self.txn.has(Feature::ContainerGraceVaries) {
            return CONTAINER_GRACE_BEFORE_THIRD_FORMAT;
        }
        // Fibonacci hashing, so that neighbouring zxids get very different times.
        let hash = self.zxid.0.cast_unsigned().wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32;
        let Range { start, end } = CONTAINER_GRACE;
        Duration::from_millis(start + hash % (end - start))
    }

    pub(super) fn cancel_reaping(&mut self, path: &str) {
        self.txn.ask(Timer::Cancel { key: timer_key(path) });
    }

    pub(super) fn reap(&mut self, path: &str) -> Checked {
        let node = Node::load(self.txn, path)?.ok_or(Code::NoNode)?;
        let due = due(&node).ok_or(Code::NotEmpty)?;
        match (node.lifetime, self.txn.doubt_ended()) {
            _ if due <= self.txn.now() => return self.remove(path, node),
            (Lifetime::Ttl(ttl), Some(ended)) => {
                let end = Command::EndLife { path: path.into(), modified: node.modified.0 };
                let (at, command) = (due.min(ended + ttl), Addressed::to::<Namespace>(&end));
                self.txn.ask(Timer::Set { key: timer_key(path), at, command });
            }
            _ if self.txn.has(Feature::TimeHasTwoBounds) => self.schedule_reaping(path, &node),
            _ => return Err(Code::NotEmpty.into()),
        }
        Ok(())
    }

    pub(super) fn end_life(&mut self, path: &str, modified: Zxid) -> Checked {
        let node = Node::load(self.txn, path)?.ok_or(Code::NoNode)?;
        due(&node).filter(|_| node.modified.0 == modified).ok_or(Code::NotEmpty)?;
        self.remove(path, node)
    }

    fn is_dated_ahead(&self, node: &Node) -> bool {
        self.txn.has(Feature::TimeHasTwoBounds) && node.modified.1 > self.txn.now() + DOUBT_CHECK
    }
}

/// From when a node may go, if it stays as it is.
fn due(node: &Node) -> Option<WallTime> {
    let (_, modified) = node.modified;
    match node.lifetime {
        _ if node.child_count() > 0 => None,
        Lifetime::Container if node.children_made != 0 => Some(modified),
        Lifetime::Ttl(ttl) => Some(modified + ttl),
        _ => None,
    }
}

fn timer_key(path: &str) -> Bytes {
    Bytes::copy_from_slice(path.as_bytes())
}

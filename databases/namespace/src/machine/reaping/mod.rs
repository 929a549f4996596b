//! Containers and TTL nodes, which go by themselves. A timer only says when to look: whether the
//! node goes is decided when it fires.
//!
//! A TTL node's timer runs from its last change, whether or not it has children. So one that has no timer has
//! had its time.

mod legacy;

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
const CONTAINER_GRACE: Range<u64> = 45_000..60_000;

impl Edit<'_> {
    /// For a node that has been created, or whose data has been set.
    pub(super) fn renew(&mut self, path: &str, node: &Node) {
        match node.lifetime {
            Lifetime::Ttl(ttl) if self.txn.has(Feature::LifetimesAreDated) => {
                let end = Command::EndLife { path: path.into(), modified: node.modified.0 };
                let command = Addressed::to::<Namespace>(&end);
                self.txn.ask(Timer::After { key: timer_key(path), ttl, command });
            }
            _ => self.schedule_reaping(path, node),
        }
    }

    /// For a node that may have lost its last child.
    pub(super) fn schedule_reaping(&mut self, path: &str, node: &Node) {
        if !self.txn.has(Feature::LifetimesAreDated) {
            return self.schedule_by_mtime(path, node);
        }
        let Some((key, at, command)) = self.reaping_timer(path, node) else { return };
        self.txn.ask(match node.lifetime {
            Lifetime::Container => Timer::After { key, ttl: self.container_grace(), command },
            _ => Timer::SetIfNone { key, at, command },
        });
    }

    pub(super) fn reaping_timer(
        &self,
        path: &str,
        node: &Node,
    ) -> Option<(Bytes, WallTime, Addressed)> {
        let due = due(node)?;
        let at = match node.lifetime {
            Lifetime::Container => self.txn.now() + self.container_grace(),
            _ => self.first_look_at(node, due),
        };
        Some((timer_key(path), at, Addressed::to::<Namespace>(&Command::Reap(path.into()))))
    }

    fn container_grace(&self) -> Duration {
        if !self.txn.has(Feature::ContainerGraceVaries) {
            return legacy::CONTAINER_GRACE_BEFORE_THIRD_FORMAT;
        }
        // Fibonacci hashing, so that neighbouring zxids get very different times.
        let hash = self.zxid.0.cast_unsigned().wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32;
        let Range { start, end } = match self.txn.has(Feature::ContainersLastAMinute) {
            true => CONTAINER_GRACE,
            false => legacy::CONTAINER_GRACE_BEFORE_EIGHTH_FORMAT,
        };
        Duration::from_millis(start + hash % (end - start))
    }

    pub(super) fn cancel_reaping(&mut self, path: &str) {
        self.txn.ask(Timer::Cancel { key: timer_key(path) });
    }

    pub(super) fn reap(&mut self, path: &str) -> Checked {
        let node = Node::load(self.txn, path)?.ok_or(Code::NoNode)?;
        match due(&node).ok_or(Code::NotEmpty)? <= self.txn.now() {
            true => self.remove(path, node),
            false => self.put_off_reaping(path, &node),
        }
    }

    /// The node's TTL has passed since its change at `modified`.
    pub(super) fn end_life(&mut self, path: &str, modified: Zxid) -> Checked {
        let node = Node::load(self.txn, path)?.ok_or(Code::NoNode)?;
        due(&node).ok_or(Code::NotEmpty)?;
        match node.modified.0 == modified {
            true => self.remove(path, node),
            // Before format 8, a change to a node with children left its timer as it was.
            false if self.txn.has(Feature::LifetimesAreDated) => self.reap(path),
            false => Err(Code::NotEmpty.into()),
        }
    }
}

/// From when a node may go at the earliest, if it stays as it is.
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

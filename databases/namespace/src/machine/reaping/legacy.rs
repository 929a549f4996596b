//! Before format 8 a TTL node's `mtime` was the latest that the time could be, and its TTL counted from that.
//! Such nodes keep those timers until they next change, and so do imported ones.

use std::ops::Range;
use std::time::Duration;

use stratum_layers::time::Timer;
use stratum_stack::{Addressed, Feature, WallTime};

use super::{due, timer_key};
use crate::machine::{Command, Edit, Namespace};
use crate::model::{Checked, Code};
use crate::tree::{Lifetime, Node};

pub(super) const CONTAINER_GRACE_BEFORE_THIRD_FORMAT: Duration = Duration::from_millis(50);
/// In milliseconds.
pub(super) const CONTAINER_GRACE_BEFORE_EIGHTH_FORMAT: Range<u64> = 5_000..15_000;
const DOUBT_CHECK: Duration = Duration::from_secs(10);

impl Edit<'_> {
    /// The time of a change to a node.
    pub(in crate::machine) fn time_for(&self, lifetime: Lifetime) -> WallTime {
        match lifetime {
            Lifetime::Ttl(_) if !self.txn.has(Feature::LifetimesAreDated) => self.txn.now_at_most(),
            _ => self.txn.now(),
        }
    }

    /// If the node's last change was in doubt, that may be over before it is `due`.
    pub(super) fn first_look_at(&self, node: &Node, due: WallTime) -> WallTime {
        let check = self.txn.now() + DOUBT_CHECK;
        let is_dated_ahead = self.txn.has(Feature::TimeHasTwoBounds) && node.modified.1 > check;
        if is_dated_ahead { due.min(check) } else { due }
    }

    pub(super) fn schedule_by_mtime(&mut self, path: &str, node: &Node) {
        if let Some((key, at, command)) = self.reaping_timer(path, node) {
            self.txn.ask(Timer::Set { key, at, command });
        }
    }

    /// For a node whose timer has fired before it is due.
    pub(super) fn put_off_reaping(&mut self, path: &str, node: &Node) -> Checked {
        match (node.lifetime, due(node).zip(self.txn.doubt_ended())) {
            (Lifetime::Ttl(ttl), Some((due, ended))) => {
                let end = Command::EndLife { path: path.into(), modified: node.modified.0 };
                let (at, command) = (due.min(ended + ttl), Addressed::to::<Namespace>(&end));
                self.txn.ask(Timer::Set { key: timer_key(path), at, command });
            }
            _ if self.txn.has(Feature::TimeHasTwoBounds) => self.schedule_by_mtime(path, node),
            _ => return Err(Code::NotEmpty.into()),
        }
        Ok(())
    }
}

//! Signs of life from a running load.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use crate::chaos::record::{Micros, Op, Outcome, Role};
use crate::chaos::timeline::Kind;

/// Each is when the latest such operation was sent.
#[derive(Default)]
pub struct Pulse {
    answered: [AtomicU64; Kind::ALL.len()],
    refused_write: AtomicU64,
}

impl Pulse {
    pub(super) fn note(&self, op: &Op) {
        let latest = match (op.role, op.outcome, Kind::of(op)) {
            (Role::Load, _, kind) if op.is_answered() => &self.answered[kind as usize],
            (Role::Probe, Outcome::Refused, Kind::TableWrites) => &self.refused_write,
            _ => return,
        };
        latest.fetch_max(op.began, Relaxed);
    }

    /// A kind of which nothing sent after `time` has been answered.
    pub fn unserved_since(&self, time: Micros) -> Option<Kind> {
        Kind::ALL.into_iter().find(|&kind| !self.is_served_since(kind, time))
    }

    pub fn is_served_since(&self, kind: Kind, time: Micros) -> bool {
        self.answered[kind as usize].load(Relaxed) > time
    }

    /// Whether a node has refused a write that was sent after `time`.
    pub fn is_refused_since(&self, time: Micros) -> bool {
        self.refused_write.load(Relaxed) > time
    }
}

//! Tails, seals and trim points.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use stratum_log::{LogletId, Offset, SegmentNumber};
use stratum_types::LogId;

use crate::storage::Summary;

/// What a write does to the ledger.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Change {
    Advance { loglet: LogletId, tail: Offset, committed: Offset },
    Seal { loglet: LogletId },
    Trim { loglet: LogletId, before: Offset },
}

impl Change {
    pub fn loglet(&self) -> LogletId {
        let (Self::Advance { loglet, .. } | Self::Seal { loglet } | Self::Trim { loglet, .. }) =
            self;
        *loglet
    }
}

/// Every change only raises a value, so recovery may apply changes twice and in any order.
/// Nothing is ever forgotten, at the price of about ten stored bytes a segment.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Ledger {
    loglets: BTreeMap<LogletId, Progress>,
    logs: BTreeMap<LogId, Bounds>,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Progress {
    tail: Offset,
    committed: Offset,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Bounds {
    sealed_through: Option<SegmentNumber>,
    trimmed_before: (SegmentNumber, Offset),
}

impl Bounds {
    fn trimmed(&self, segment: SegmentNumber) -> Offset {
        match self.trimmed_before {
            (current, _) if segment < current => Offset::MAX,
            (current, before) if segment == current => before,
            _ => Offset::ZERO,
        }
    }
}

impl Ledger {
    pub fn apply(&mut self, change: Change) {
        match change {
            Change::Advance { loglet, tail, committed } => {
                let progress = self.loglets.entry(loglet).or_default();
                progress.committed = progress.committed.max(committed);
                progress.tail = progress.tail.max(tail).max(committed);
            }
            Change::Seal { loglet } => {
                let bounds = self.logs.entry(loglet.log).or_default();
                bounds.sealed_through = bounds.sealed_through.max(Some(loglet.segment));
            }
            Change::Trim { loglet, before } => {
                let bounds = self.logs.entry(loglet.log).or_default();
                bounds.trimmed_before = bounds.trimmed_before.max((loglet.segment, before));
            }
        }
    }

    pub fn summary(&self, loglet: LogletId) -> Summary {
        let Progress { tail, committed } = self.loglets.get(&loglet).copied().unwrap_or_default();
        let bounds = self.bounds(loglet.log);
        let sealed = bounds.sealed_through >= Some(loglet.segment);
        Summary { tail, committed, sealed, trimmed: bounds.trimmed(loglet.segment) }
    }

    pub fn trimmed(&self, loglet: LogletId) -> Offset {
        self.bounds(loglet.log).trimmed(loglet.segment)
    }

    fn bounds(&self, log: LogId) -> Bounds {
        self.logs.get(&log).copied().unwrap_or_default()
    }
}

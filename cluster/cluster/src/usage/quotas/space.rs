//! Pacing the writes under a quota of space, so that they cannot outrun the count.
//!
//! Whatever was let in since the last count began is taken to be new data, and to grow in the store.
//! The nodes share the room that would then be left below a ceiling, which is a little above the quota.

use std::collections::VecDeque;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use stratum_host::Instant;
use stratum_serving::{Allowance, Demand};
use stratum_stack::FailureKind;

use super::QuotaSubject;
use super::shares::TOTALS_LAST;
use crate::usage::gather::Merge;

/// The ceiling is above the quota by one part in so many, so that what is nearly full can be overwritten.
const SLACK_PARTS: u64 = 6;
/// A row may take so many times its request, by its indexes or the escapes in its key.
const GROWTH_MAX: u64 = 4;
/// A node hears of another's write within so many ticks, so each tick gives out that part of the room.
const TICKS_UNHEARD: f64 = 3.0;
/// For a count to reach a node, and for a write that was let in to be applied.
const COUNT_DELAY: Duration = Duration::from_secs(2);
const WRITES_KEPT_MAX: usize = 600;

/// One node's, or a sum, in bytes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Writes {
    /// In the last tick, let in or not.
    offered: u64,
    uncounted: u64,
}

impl Merge for Writes {
    fn absorb(&mut self, other: &Self) {
        self.offered.absorb(&other.offered);
        self.uncounted.absorb(&other.uncounted);
    }
}

/// The bytes that a count found, and how long ago it began.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Count {
    pub bytes: u64,
    pub age: Duration,
}

/// One node's part in one quota.
#[derive(Default)]
pub(super) struct Space {
    counted: u64,
    /// When a count was last heard of, or else when the first was awaited.
    heard_at: Option<Instant>,
    /// Whether one has come in the last seconds.
    is_fresh: bool,
    /// What this node let in up to each moment, and no count has yet.
    uncounted: VecDeque<(Instant, u64)>,
    offered: u64,
    reported: Writes,
    others: Writes,
}

impl Space {
    /// Call it every tick, with the count that is on the map.
    pub fn note(&mut self, demand: &Demand, stored: u64, now: Instant) {
        self.is_fresh &= now - *self.heard_at.get_or_insert(now) <= TOTALS_LAST;
        if !self.is_fresh {
            self.counted = stored;
        }
        self.offered = demand.bytes_offered;
        if demand.bytes_written > 0 {
            self.uncounted.push_back((now, demand.bytes_written));
        }
        if self.uncounted.len() > WRITES_KEPT_MAX
            && let Some((_, oldest)) = self.uncounted.pop_front()
        {
            self.uncounted[0].1 += oldest;
        }
    }

    pub fn own(&self) -> Writes {
        Writes { offered: self.offered, uncounted: self.uncounted.iter().map(|it| it.1).sum() }
    }

    /// `all` has what this node last reported. It is about to report again.
    pub fn hear(&mut self, count: Option<Count>, all: Writes, now: Instant) {
        if let Some(Count { bytes, age }) = count {
            (self.counted, self.heard_at, self.is_fresh) = (bytes, Some(now), true);
            self.uncounted.retain(|&(at, _)| now - at < age + COUNT_DELAY);
        }
        self.others = Writes {
            offered: all.offered.saturating_sub(self.reported.offered),
            uncounted: all.uncounted.saturating_sub(self.reported.uncounted),
        };
        self.reported = self.own();
    }

    pub fn is_full(&self, limit: u64) -> bool {
        self.counted >= limit
    }

    /// Whether writers will soon wait for a count.
    pub fn needs_count(&self, limit: u64) -> bool {
        self.all_uncounted() > self.uncounted_max(limit) / 4
    }

    /// For the next tick. There is no limit while no count comes, since writes would stop for good.
    pub fn allowance(
        &self,
        subject: &QuotaSubject,
        limit: u64,
        nodes: usize,
        now: Instant,
    ) -> Option<Allowance> {
        if self.is_full(limit) {
            let why = format!(
                "{subject} is over its quota of space, with {} of {limit} bytes; delete some data, \
                 or raise it with `stratum quota set`",
                self.counted
            );
            return Some(Allowance { bytes: 0, refusal: FailureKind::OverQuota.because(why) });
        }
        if self.heard_at.is_some_and(|at| now - at > TOTALS_LAST) {
            return None;
        }
        let room = self.uncounted_max(limit).saturating_sub(self.all_uncounted());
        // Half goes by demand. The rest is even, so that a writer can begin at any node.
        let by_demand = self.offered as f64 / (self.offered + self.others.offered).max(1) as f64;
        let part = (by_demand + 1.0 / nodes.max(1) as f64) / 2.0;
        let why = format!(
            "{subject} is written faster than its quota of space can be checked; slow down, or raise it"
        );
        let bytes = (room as f64 * part / TICKS_UNHEARD).ceil() as u64;
        Some(Allowance { bytes, refusal: FailureKind::Overloaded.because(why) })
    }

    fn all_uncounted(&self) -> u64 {
        self.own().uncounted + self.others.uncounted
    }

    fn uncounted_max(&self, limit: u64) -> u64 {
        let ceiling = limit.saturating_add(limit / SLACK_PARTS);
        ceiling.saturating_sub(self.counted).div_ceil(GROWTH_MAX)
    }
}

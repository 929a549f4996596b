//! Refusing the kinds of call that overload a node's threads.
//!
//! When overload comes on thousands of streams, or in lone calls, no stream has a backlog. The only
//! queue is then that of tasks waiting for a thread, so the wait in it is measured.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use stratum_host::{Instant, Timing};
use stratum_stack::{Database, Failure};
use stratum_types::LogId;

use crate::Served;
use crate::limits::overloaded;

/// So many probes in a row must be late, so that a stall or two prove nothing.
const LATE_PROBES_MIN: u32 = 8;
const LATE: Duration = Timing::QUEUE_WAIT_TOLERATED.saturating_add(Timing::QUEUE_WAIT_TARGET);

/// Calls that cost a node's threads about the same. A flood of one kind leaves room for the others.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Read,
    /// One of many rows, such as a scan.
    LargeRead,
    Write,
    /// A write that first reads its row.
    Update,
    /// A write of several rows.
    Transaction,
}

impl Kind {
    pub const ALL: [Self; 5] =
        [Self::Read, Self::LargeRead, Self::Write, Self::Update, Self::Transaction];

    pub fn of_read(is_large: bool) -> Self {
        if is_large { Self::LargeRead } else { Self::Read }
    }

    /// In small reads.
    pub(crate) fn cost(self) -> usize {
        match self {
            Self::Read => 1,
            Self::LargeRead | Self::Transaction => 8,
            Self::Write | Self::Update => 4,
        }
    }
}

/// By instance, since the tasks of each wait in a queue of their own.
#[derive(Default)]
pub(crate) struct RunQueue(Arc<Mutex<BTreeMap<Option<LogId>, Probes>>>);

#[derive(Default)]
struct Probes {
    is_one_out: bool,
    next_due: Instant,
    late_in_a_row: u32,
    overloaded_until: Instant,
    /// It lapses if no probe follows, as on a frontend that has gone idle.
    shed_until: Option<Instant>,
    /// The cost of each kind's latest calls in an overload.
    offered: [usize; Kind::ALL.len()],
}

impl<D: Database> Served<D> {
    /// Fails as `Overloaded` if calls of this kind overload the node, so that a new one should be
    /// refused before it costs more. `read` and `propose` begin with it.
    pub fn admit(&self, kind: Kind) -> Result<(), Failure> {
        self.admit_many(kind, 1)
    }

    pub(crate) fn admit_many(&self, kind: Kind, count: usize) -> Result<(), Failure> {
        let is_shed = self.sheds(kind, count * kind.cost(), self.host().now());
        if is_shed { Err(overloaded()) } else { Ok(()) }
    }

    pub(crate) fn sheds(&self, kind: Kind, cost: usize, now: Instant) -> bool {
        let all = &self.shared.run_queue.0;
        self.is_overloaded(now)
            && all.lock().entry(self.instance_shard).or_default().is_heavy(kind, cost)
    }

    /// Now and then it queues an empty task, and times it.
    pub(crate) fn is_overloaded(&self, now: Instant) -> bool {
        let (mut all, instance) = (self.shared.run_queue.0.lock(), self.instance_shard);
        let probes = all.entry(instance).or_default();
        if !probes.is_one_out && now >= probes.next_due {
            probes.is_one_out = true;
            let (all, clock) = (self.shared.run_queue.0.clone(), self.host().clone());
            let probe =
                async move { all.lock().entry(instance).or_default().note_ran(now, clock.now()) };
            self.host().spawn(probe).detach();
        }
        probes.shed_until.is_some_and(|until| now < until)
    }
}

impl Probes {
    fn note_ran(&mut self, queued: Instant, now: Instant) {
        stratum_host::stat!("probe", now - queued, 1);
        let is_late = now - queued > LATE;
        self.late_in_a_row = if is_late { self.late_in_a_row.saturating_add(1) } else { 0 };
        let must_shed =
            is_late && (self.late_in_a_row >= LATE_PROBES_MIN || queued < self.overloaded_until);
        if must_shed {
            self.overloaded_until = now + Timing::CALM;
        }
        self.is_one_out = false;
        self.next_due = queued + Timing::QUEUE_WAIT_TARGET;
        self.shed_until = must_shed.then(|| now + Timing::BURST_MAX);
        self.offered = self.offered.map(|cost| cost / 2);
    }

    /// Counts some calls, and says whether their kind costs at least half as much as any other.
    fn is_heavy(&mut self, kind: Kind, cost: usize) -> bool {
        self.offered[kind as usize] += cost;
        self.offered.iter().all(|&other| 2 * self.offered[kind as usize] >= other)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(millis: u64) -> Instant {
        Instant::after_boot(Duration::from_millis(millis))
    }

    #[test]
    fn only_probes_that_stay_late_shed_and_only_the_kind_that_costs_most() {
        let mut probes = Probes::default();
        for probe in 0..10 {
            assert_eq!(probes.shed_until.is_some(), probe >= 8);
            probes.note_ran(at(probe * 30), at(probe * 30 + 30));
        }
        assert_eq!(probes.shed_until, Some(at(400)));
        assert!(probes.is_heavy(Kind::LargeRead, 800) && !probes.is_heavy(Kind::Read, 100));
        probes.note_ran(at(300), at(301));
        assert_eq!(probes.shed_until, None);
    }
}

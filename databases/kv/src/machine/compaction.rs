//! Compaction takes effect at once, and frees space later, a small step at a time.

use std::time::Duration;

use bytes::Bytes;
use stratum_layers::jobs::Job;
use stratum_layers::time::Timer;
use stratum_stack::{Addressed, Feature};

use super::{Command, Edit, Kv};
use crate::Refusal::{Compacted, FutureRevision};
use crate::history::{Change, Deletion, Revision, Stamp, Totals, weight};
use crate::refusal::Checked;

/// About a thousand changes.
const STEP_WEIGHT: usize = 192 << 10;
/// Lets events that are on their way to watchers still find their previous values.
const GRACE: Duration = Duration::from_secs(1);
/// Lets the watchers that a large deletion has held up read it. To change it needs a new format.
const GRACE_AFTER_DELETION: Duration = Duration::from_secs(3);
/// How much of the values that the compacted revision replaced is kept, for a watch from there.
const KEPT_BYTES_MAX: usize = 2 << 20;
const SWEEP: Bytes = Bytes::from_static(b"sweep");

impl Edit<'_> {
    pub(super) fn compact(&mut self, revision: Revision) -> Checked {
        if revision <= self.totals.compacted {
            return Err(Compacted.into());
        } else if revision > self.totals.revision {
            return Err(FutureRevision.into());
        }
        self.compact_up_to(revision);
        Ok(())
    }

    pub(super) fn compact_up_to(&mut self, revision: Revision) {
        // To set the timer again would put off a sweep that is due.
        if self.totals.swept.revision >= self.totals.compacted {
            self.sweep_after(GRACE);
        }
        self.totals.compacted = revision;
    }

    /// For when the last change of a [`Deletion`] has been recorded.
    pub(super) fn put_off_sweep_of(&mut self, deletion: &Deletion) {
        if deletion.next.revision < self.totals.compacted
            && self.txn.has(Feature::SweepWaitsForDeletion)
        {
            self.txn.ask(Job::Cancel { key: SWEEP });
            self.sweep_after(GRACE_AFTER_DELETION);
        }
    }

    fn sweep_after(&mut self, pause: Duration) {
        let (key, command) = (SWEEP, Addressed::to::<Kv>(&Command::Sweep));
        self.txn.ask(match self.txn.has(Feature::LifetimesAreDated) {
            true => Timer::After { key, ttl: pause, command },
            false => Timer::Set { key, at: self.txn.now() + pause, command },
        });
    }

    /// The changes of the compacted revision itself stay, since a watch may begin with them. The
    /// values that they replaced may go all the same, since there may be no later write to compact.
    pub(super) fn sweep(&mut self) -> Checked {
        let Totals { compacted, swept, stripped, .. } = self.totals;
        let is_done = if swept.revision < compacted || !self.must_strip()? {
            let (step, rest) = self.next_step(swept, compacted)?;
            step.iter().for_each(|change| change.forget(self.txn, &mut self.totals));
            (self.totals.swept, self.totals.stripped) = (rest, rest);
            rest.revision >= compacted && !self.must_strip()?
        } else {
            let (step, rest) = self.next_step(stripped, compacted + 1)?;
            step.into_iter().for_each(|change| change.strip(self.txn, &mut self.totals));
            self.totals.stripped = rest;
            rest.revision > compacted
        };
        if !is_done {
            Job::ask_for_next(self.txn, SWEEP, Addressed::to::<Kv>(&Command::Sweep));
        }
        Ok(())
    }

    /// Whether the disk is full, or else the compacted revision has replaced many values or large ones.
    fn must_strip(&self) -> Checked<bool> {
        let Totals { compacted, swept, stripped, .. } = self.totals;
        if self.txn.is_disk_full() || !self.txn.has(Feature::CompactionFreesValues) {
            return Ok(self.txn.is_disk_full());
        } else if stripped > swept {
            return Ok(true);
        }
        let (step, rest) = self.next_step(swept, compacted + 1)?;
        let bytes: usize = step.iter().flat_map(|it| it.before).map(|it| it.value_bytes).sum();
        Ok(rest.revision <= compacted || bytes > KEPT_BYTES_MAX)
    }

    /// Some of the changes from `first` to before the revision `end`, and where the rest begin.
    fn next_step(&self, first: Stamp, end: Revision) -> Checked<(Vec<Change>, Stamp)> {
        let (mut step, mut spent) = (Vec::new(), 0);
        let end = Deletion::all(self.txn)?.fold(end, |end, it| end.min(it.next.revision));
        for change in Change::since(self.txn, first) {
            let change = change?;
            if change.stamp.revision >= end {
                break;
            } else if spent >= STEP_WEIGHT {
                return Ok((step, change.stamp));
            }
            spent += weight(change.key.len());
            step.push(change);
        }
        Ok((step, Stamp::first_of(end)))
    }
}

//! A table's background work. A timer in the log expires rows and trims the feed, a bounded share at a
//! time, and a table with nothing to do has no timer. It also starts the jobs that build indexes and free
//! what was dropped. Before the third format it did their work too.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stratum_layers::jobs::Job;
use stratum_layers::time::Timer;
use stratum_stack::{Addressed, DatasetId, Direction, Fault, Feature, Freed, Read, Txn, WallTime};

use super::features::Features;
use super::keys::Space;
use super::{Command, Table, expiry, feed, index};

/// For each kind of work in one chore. Writes wait while it runs. These decide what an entry does,
/// so changing them needs a new command.
pub(super) const SHARE_ROWS_MAX: usize = 500;
const SHARE_BYTES_MAX: usize = 1 << 20;
/// A timer that is so late may never fire, as when an operator has skipped its chore.
const TIMER_LOST_AFTER: Duration = Duration::from_secs(5);

/// Each kind of work goes on from where it was, since looking at deleted keys again is slow.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Chores {
    /// What the timer is set for.
    due: Option<WallTime>,
    /// Ranges of keys to delete.
    sweeps: VecDeque<(Bytes, Bytes)>,
    /// What they have deleted since there last was none.
    swept_bytes: u64,
    /// No row expires before this.
    pub expired_before: WallTime,
    /// Nor does one until this, while the disks are full.
    pub expiry_paused_until: WallTime,
}

/// The first rows of a range.
pub(super) struct Share {
    pub rows: Vec<(Bytes, Bytes)>,
    /// The first key that is not among them.
    pub next: Option<Bytes>,
}

impl Share {
    pub fn of(txn: &Txn, from: &[u8], until: &[u8]) -> Result<Self, Fault> {
        let (mut rows, mut bytes) = (Vec::new(), 0);
        for row in txn.range(from, Some(until), Direction::Forward) {
            let row = row?;
            if rows.len() == SHARE_ROWS_MAX || bytes >= SHARE_BYTES_MAX {
                return Ok(Self { rows, next: Some(row.0) });
            }
            bytes += row.0.len() + row.1.len();
            rows.push(row);
        }
        Ok(Self { rows, next: None })
    }
}

impl Chores {
    pub fn read(txn: &Txn, table: DatasetId) -> Result<Self, Fault> {
        Ok(txn.get_value(&Space::Chores.of(table))?.unwrap_or_default())
    }

    pub fn sweep(&mut self, from: &[u8], until: &[u8]) {
        self.sweeps.push_back((Bytes::copy_from_slice(from), Bytes::copy_from_slice(until)));
    }

    /// Saves these, and has them run at `at` if not before.
    pub fn run_by(mut self, txn: &mut Txn, table: DatasetId, at: WallTime) {
        // A timer for this very time would fire in this entry, and again, and again.
        let soonest = txn.now() + Duration::from_millis(1);
        let at = if self.is_timer_lost(txn) { soonest } else { at.max(soonest) };
        if self.needs_timer(txn, at) {
            self.due = Some(at);
            let key = Bytes::copy_from_slice(&Space::Chores.of(table));
            txn.ask(Timer::Set {
                key,
                at,
                command: Addressed::to::<Table>(&Command::Chore { table }),
            });
        }
        txn.put_value(&Space::Chores.of(table), &self);
    }

    fn is_timer_lost(&self, txn: &Txn) -> bool {
        self.due.is_some_and(|due| due + TIMER_LOST_AFTER < txn.now())
    }

    fn needs_timer(&self, txn: &Txn, at: WallTime) -> bool {
        self.due.is_none_or(|due| at < due) || self.is_timer_lost(txn)
    }

    /// Says whether it is all gone. It goes before the rest, whose end reports what was freed.
    fn discard_some_of_feed(&mut self, txn: &mut Txn, table: DatasetId) -> Result<bool, Fault> {
        let trimming = feed::log_of(table).trim(txn, Duration::ZERO, SHARE_ROWS_MAX)?;
        self.swept_bytes += trimming.bytes_freed;
        Ok(trimming.oldest.is_none())
    }

    /// Says whether the chores must go on with it.
    fn keep_sweeping(&mut self, txn: &mut Txn, table: DatasetId) -> Result<bool, Fault> {
        if !txn.has(Feature::Jobs) {
            return self.sweep_some(txn).map(|()| !self.sweeps.is_empty());
        }
        if let Some((from, until)) = self.sweeps.front().cloned() {
            let key = Bytes::copy_from_slice(&Space::Chores.of(table));
            txn.ask(Job::Over {
                key,
                step: Addressed::to::<Table>(&Command::Sweep { table }),
                from,
                until,
            });
        }
        Ok(false)
    }

    fn sweep_some(&mut self, txn: &mut Txn) -> Result<(), Fault> {
        let Some((from, until)) = self.sweeps.front().cloned() else { return Ok(()) };
        let Share { rows, next } = Share::of(txn, &from, &until)?;
        rows.into_iter().for_each(|row| self.delete(txn, row));
        match next {
            Some(next) => self.sweeps[0].0 = next,
            None => self.end_sweep(txn),
        }
        Ok(())
    }

    fn delete(&mut self, txn: &mut Txn, (key, value): (Bytes, Bytes)) {
        txn.delete(&key);
        self.swept_bytes += (key.len() + value.len()) as u64;
    }

    fn end_sweep(&mut self, txn: &mut Txn) {
        self.sweeps.pop_front();
        if self.sweeps.is_empty() {
            txn.ask(Freed(std::mem::take(&mut self.swept_bytes)));
        }
    }
}

/// One step of the first of the table's sweeps.
pub(super) fn sweep(txn: &mut Txn, table: DatasetId) -> Result<(), Fault> {
    let mut chores = Chores::read(txn, table)?;
    while let Some(row) = txn.next_job_row()? {
        chores.delete(txn, row);
    }
    if txn.is_job_done() {
        chores.end_sweep(txn);
        chores.run_by(txn, table, txn.now());
    } else {
        txn.put_value(&Space::Chores.of(table), &chores);
    }
    Ok(())
}

/// Makes sure that the chores run at `at`, or before.
pub(super) fn wake_by(txn: &mut Txn, table: DatasetId, at: WallTime) -> Result<(), Fault> {
    let chores = Chores::read(txn, table)?;
    if chores.needs_timer(txn, at) {
        chores.run_by(txn, table, at);
    }
    Ok(())
}

pub(super) fn run(txn: &mut Txn, table: DatasetId) -> Result<(), Fault> {
    let (mut chores, mut features) = (Chores::read(txn, table)?, Features::read(txn, table)?);
    let is_dropped = txn.ownership().has_dropped(table);
    let has_feed_left = is_dropped && !chores.discard_some_of_feed(txn, table)?;
    let goes_on =
        if has_feed_left { !chores.sweeps.is_empty() } else { chores.keep_sweeping(txn, table)? };
    let mut wanted = vec![goes_on.then_some(txn.now())];
    if !is_dropped {
        wanted.push(expiry::expire_some(txn, table, &mut chores)?);
        wanted.push(index::keep_building(txn, table, &mut features)?);
        wanted.push(feed::trim_some(txn, table, &features)?);
        features.write(txn, table);
    }
    chores.due = None;
    match wanted.into_iter().flatten().min() {
        Some(at) => chores.run_by(txn, table, at),
        None => txn.put_value(&Space::Chores.of(table), &chores),
    }
    Ok(())
}

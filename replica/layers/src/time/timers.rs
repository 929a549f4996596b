//! Timers, which apply a command in a later entry. They are rows of the layer, and all are queued in memory.

use std::time::Duration;

use aws_lc_rs::digest::{SHA256, SHA256_OUTPUT_LEN, digest};
use bytes::Bytes;
use stratum_stack::{
    Addressed, Entry, FailureKind, Fault, Feature, LayerTxn, Read, Tag, View, WallTime,
};
use stratum_types::wire::{self, Appended};

use super::deadline::{Deadline, NEVER};
use super::queue::Queue;
use super::{Added, HELD_PAUSE, Time, legacy};

/// Followed by the asker and its key.
pub(super) const TIMER: &[u8] = b"t";

/// These decide what an entry does, so changing one needs a new format.
const TIMERS_PER_TURN_MAX: usize = 256;
const OVERTAKING_TIMERS_MAX: usize = 64;
/// Timers keep their order until the first of their database is this late.
const LATENESS_IN_ORDER_MAX: Duration = Duration::from_millis(100);

/// What a database may [ask](stratum_stack::Txn::ask). Each database has keys of its own, and a key has one
/// timer at most.
#[derive(Clone, Debug)]
pub enum Timer {
    /// Applies `command` once `ttl` has truly passed since this command was sent, whatever a minority of
    /// the clocks does. It replaces any timer with the same key.
    After {
        key: Bytes,
        ttl: Duration,
        command: Addressed,
    },
    /// Applies `command` once, in a later entry whose time is `at` or after. It replaces any timer with the
    /// same key. An entry's time may be behind the true time, so this is for pauses, and for no time to live.
    Set {
        key: Bytes,
        at: WallTime,
        command: Addressed,
    },
    /// Like `Set`, but it gives way to a timer with the same key.
    SetIfNone {
        key: Bytes,
        at: WallTime,
        command: Addressed,
    },
    Cancel {
        key: Bytes,
    },
}

/// When it is to be looked at, and its command. That is applied then, unless a deadline puts it off.
type StoredTimer = (WallTime, Addressed, Appended<Option<Deadline>>);

pub(super) fn load(view: &View) -> Result<Queue, Fault> {
    let mut timers = Queue::default();
    for row in view.with_prefix(TIMER) {
        let (row, value) = row?;
        let (at, ..): StoredTimer = wire::decode(&value)?;
        timers.insert(at, row);
    }
    Ok(timers)
}

impl Time {
    /// Each database has a turn, so none waits for another's timers. One that has a backlog also fires the
    /// last few that came due, so a timer does not wait for a crowd that was due before it.
    pub(super) fn fire_due_timers(&self, txn: &mut LayerTxn, tick: &Entry) -> Result<(), Fault> {
        if !txn.has(Feature::TimersTakeTurns) {
            return self.fire(txn, tick, TIMERS_PER_TURN_MAX, Queue::first);
        }
        legacy::tell_of_last_doubt(txn)?;
        let (owners, now) = (self.state.lock().timers.owners(), txn.now());
        for owner in owners {
            self.fire(txn, tick, TIMERS_PER_TURN_MAX, |it| it.first_of(owner))?;
            let first = self.state.lock().timers.first_of(owner).map(|(at, _)| *at);
            if first.is_some_and(|at| at + LATENESS_IN_ORDER_MAX < now) {
                self.fire(txn, tick, OVERTAKING_TIMERS_MAX, |it| it.last_due_of(owner, now))?;
            }
        }
        Ok(())
    }

    fn fire(
        &self,
        txn: &mut LayerTxn,
        tick: &Entry,
        timers_max: usize,
        next: impl Fn(&Queue) -> Option<&(WallTime, Bytes)>,
    ) -> Result<(), Fault> {
        let work_before = txn.entry_work();
        for _ in 0..timers_max {
            let next = next(&self.state.lock().timers).cloned();
            let Some((_, row)) = next.filter(|(at, _)| *at <= txn.now()) else { break };
            let lost = || Fault::Damaged("the store has lost a timer".into());
            let (_, command, Appended(mut deadline)) =
                self.remove_timer(txn, row.clone())?.ok_or_else(lost)?;
            if let Some(at) = deadline.as_mut().and_then(|it| it.put_off(txn)) {
                self.insert_timer(txn, row, (at, command, Appended(deadline)));
                continue;
            }
            if tick.revive(&command).apply(txn)?.is_err_and(|why| why.kind == FailureKind::Held) {
                self.insert_timer(txn, row, (txn.now() + HELD_PAUSE, command, Appended(None)));
                continue;
            }
            // The command may have cancelled a timer that is due in this same tick.
            self.serve_asks(txn)?;
            if txn.has_done_enough_since(work_before) {
                break;
            }
        }
        Ok(())
    }

    pub(super) fn serve_asks(&self, txn: &mut LayerTxn) -> Result<(), Fault> {
        for (_, Added { bytes }) in txn.take_asks() {
            self.state.lock().added += bytes;
        }
        for (asker, timer) in txn.take_asks() {
            let (Timer::After { key, .. }
            | Timer::Set { key, .. }
            | Timer::SetIfNone { key, .. }
            | Timer::Cancel { key }) = &timer;
            let row = row_of(asker, key);
            if matches!(timer, Timer::SetIfNone { .. }) && txn.get(&row)?.is_some() {
                continue;
            }
            self.remove_timer(txn, row.clone())?;
            let (at, command, deadline) = match timer {
                Timer::After { ttl, command, .. } if txn.has(Feature::LifetimesAreDated) => {
                    let deadline = Deadline::after(txn, ttl, NEVER);
                    (deadline.first_look(), command, Some(deadline))
                }
                // Every entry had a poll of its own then.
                Timer::After { ttl, command, .. } => (txn.now_at_most() + ttl, command, None),
                Timer::Set { at, command, .. } | Timer::SetIfNone { at, command, .. } => {
                    (at, command, None)
                }
                Timer::Cancel { .. } => continue,
            };
            self.insert_timer(txn, row, (at, command, Appended(deadline)));
        }
        self.note_lifetimes(txn);
        Ok(())
    }

    fn insert_timer(&self, txn: &mut LayerTxn, row: Bytes, timer: StoredTimer) {
        txn.put_value(&row, &timer);
        let ((at, ..), mut state) = (timer, self.state.lock());
        if state.timers.first().is_none_or(|(first, _)| at < *first) {
            self.rescheduled.notify_one();
        }
        state.timers.insert(at, row);
    }

    fn remove_timer(&self, txn: &mut LayerTxn, row: Bytes) -> Result<Option<StoredTimer>, Fault> {
        let Some(timer @ (at, ..)) = txn.get_value::<StoredTimer>(&row)? else { return Ok(None) };
        txn.delete(&row);
        self.state.lock().timers.remove(at, row);
        Ok(Some(timer))
    }
}

/// Every timer's row is kept in memory, so a long key is replaced by its digest.
fn row_of(asker: Tag, key: &[u8]) -> Bytes {
    let digest = (key.len() >= SHA256_OUTPUT_LEN).then(|| digest(&SHA256, key));
    [TIMER, &asker.bytes(), digest.as_ref().map_or(key, AsRef::as_ref)].concat().into()
}

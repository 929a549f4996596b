//! The part of a transaction that a database cannot reach.

use std::any::Any;
use std::ops::{Deref, DerefMut};
use std::sync::Arc;
use std::time::Duration;

use stratum_host::{Host, WallTime};
use stratum_store::Change;
use stratum_types::{Mark, SegmentId};

use super::{Savepoint, Txn};
use crate::state::{FORMAT, OWNERSHIP, PLAYER, work};
use crate::{DatasetId, Failure, FailureKind, Fault, Format, Holds, Ownership, Tag, View, Work};

/// A [`Txn`], and what only a layer may do with one. A database is given the `Txn` alone, and has
/// no way back from that:
///
/// ```compile_fail
/// fn apply(txn: &mut stratum_stack::Txn) {
///     txn.set_now(stratum_stack::WallTime(0));
/// }
/// ```
pub struct LayerTxn {
    txn: Txn,
    tallies: Vec<Tally>,
    stopwatch: Option<Host>,
}

/// What one layer or database did in this apply batch.
#[derive(Clone, Copy, Debug, Default)]
pub struct Tally {
    pub name: &'static str,
    pub applied: u64,
    /// How many of those were [timed](LayerTxn::time_this_entry).
    pub timed: u32,
    /// What the timed ones took, together with everything above them.
    pub took: Duration,
}

impl Deref for LayerTxn {
    type Target = Txn;

    fn deref(&self) -> &Txn {
        &self.txn
    }
}

impl DerefMut for LayerTxn {
    fn deref_mut(&mut self) -> &mut Txn {
        &mut self.txn
    }
}

impl LayerTxn {
    /// Gives the command that `apply` applies a [transaction's ID](Txn::transaction).
    pub fn as_part_of<T>(&mut self, transaction: u64, apply: impl FnOnce(&mut Self) -> T) -> T {
        self.txn.transaction = Some(transaction.max(1));
        let applied = apply(self);
        self.txn.transaction = None;
        applied
    }

    /// Takes the requests of one type that were left since this was last called, in order, each
    /// with who left it. Every request must be taken before its entry ends.
    pub fn take_asks<T: Any>(&mut self) -> Vec<(Tag, T)> {
        let taken = self.txn.asks.extract_if(.., |(_, request)| request.is::<T>());
        taken.filter_map(|(asker, request)| Some((asker, *request.downcast().ok()?))).collect()
    }

    /// Whether this entry's commands have done enough. A layer that [revives](crate::Entry::revive)
    /// commands then leaves the rest for another entry.
    pub fn is_entry_full(&self) -> bool {
        self.has_done_enough_since(0)
    }

    /// What this entry's commands have done so far.
    pub fn entry_work(&self) -> Work {
        self.txn.meter.spent_by_entry()
    }

    /// Like [`is_entry_full`](Self::is_entry_full), for one of a few turns that share an entry.
    pub fn has_done_enough_since(&self, entry_work: Work) -> bool {
        self.entry_work() - entry_work >= work::ENTRY_SLACK
    }

    /// For a layer that gives an answer of its own, and changes nothing for it. The failure is the
    /// outcome to give instead: the stack then sends the command again, in an entry that has room.
    pub fn admit_answer(&mut self, bytes: usize) -> Result<(), Failure> {
        self.admit_work(work::of_bytes(bytes))
    }

    /// The same, before a [revived](crate::Entry::revive) command whose work is known.
    pub fn admit_work(&mut self, work: Work) -> Result<(), Failure> {
        let has_room = self.txn.meter.admit(work);
        if has_room { Ok(()) } else { Err(FailureKind::Postponed.because("")) }
    }

    /// Sets [`now`](Txn::now) for the rest of this entry.
    pub fn set_now(&mut self, now: WallTime) {
        self.txn.now = now;
    }

    /// Sets [`is_disk_full`](Txn::is_disk_full) for the rest of this entry.
    pub fn set_disk_full(&mut self) {
        self.txn.is_disk_full = true;
    }

    pub fn set_ownership(&mut self, ownership: Ownership) {
        self.as_owner(PLAYER, |txn| txn.put_value(OWNERSHIP, &ownership));
        self.txn.base.ownership = Some(Arc::new(ownership));
    }

    /// For the layer that [holds places](crate::Roles::holds_places), as it changes its rows.
    pub fn edit_holds(&mut self, edit: impl FnOnce(&mut Holds)) {
        let holds = &mut self.txn.base.holds;
        edit(Arc::make_mut(holds.get_or_insert_default()));
        holds.take_if(|holds| holds.is_empty());
    }

    /// Lets the shard have a part of a dataset that is younger than it is.
    pub fn admit(&mut self, dataset: DatasetId) {
        if let Some(ownership) = self.ownership().admitting(dataset) {
            self.set_ownership(ownership);
        }
    }

    /// See [`Ownership::is_closed`].
    pub fn set_closed(&mut self, is_closed: bool) {
        if self.ownership().is_closed != is_closed {
            let mut ownership = self.ownership().clone();
            ownership.is_closed = is_closed;
            self.set_ownership(ownership);
        }
    }

    pub fn mark(&self) -> Savepoint {
        self.txn.mark()
    }

    /// The writes to every keyspace since `mark`, in the order made.
    pub fn writes_since(&self, mark: Savepoint) -> impl Iterator<Item = Change<'_>> {
        self.txn.writes_since(mark)
    }

    /// Makes this entry the apply batch's last, so that every replica gets a view of just this
    /// position.
    pub fn end_batch(&mut self) {
        self.txn.batch_ends = true;
    }

    /// Times the rest of this entry into the [`tallies`](Self::tallies).
    pub fn time_this_entry(&mut self, clock: &Host) {
        self.stopwatch = Some(clock.clone());
    }

    /// One for each layer and database, bottom up. They differ between replicas.
    pub fn tallies(&self) -> &[Tally] {
        &self.tallies
    }
}

/// For the player.
impl LayerTxn {
    /// It begins in the player's keyspace. `names` are those of the levels to tally.
    pub(crate) fn new(base: View, names: impl Iterator<Item = &'static str>) -> Self {
        let tallies = names.map(|name| Tally { name, ..Tally::default() }).collect();
        Self { txn: Txn::new(base), tallies, stopwatch: None }
    }

    pub(crate) fn as_owner<T>(&mut self, owner: Tag, work: impl FnOnce(&mut Self) -> T) -> T {
        let below = std::mem::replace(&mut self.txn.owner, owner);
        let result = work(self);
        self.txn.owner = below;
        result
    }

    /// Like `as_owner`, and counted in the tally at `index`.
    pub(crate) fn as_level<T>(
        &mut self,
        index: usize,
        tag: Tag,
        work: impl FnOnce(&mut Self) -> T,
    ) -> T {
        let began = self.stopwatch.as_ref().map(Host::now);
        let result = self.as_owner(tag, work);
        let tally = &mut self.tallies[index];
        tally.applied += 1;
        if let (Some(began), Some(clock)) = (began, &self.stopwatch) {
            tally.timed += 1;
            tally.took += clock.now() - began;
        }
        result
    }

    pub(crate) fn set_format(&mut self, format: Format) {
        self.as_owner(PLAYER, |txn| txn.put_value(FORMAT, &format.number()));
        self.txn.base.format = format;
    }

    pub(crate) fn end_entry(&mut self) -> Result<(), Fault> {
        self.stopwatch = None;
        self.txn.close_entry()
    }

    /// Says which segment held the entry that has just ended.
    pub(crate) fn set_segment(&mut self, segment: SegmentId) {
        self.txn.base.mark.segment = segment;
    }

    /// The mark after the entries that have ended.
    pub(crate) fn cursor(&self) -> Mark {
        Mark { position: self.txn.position(), ..self.txn.base.mark }
    }

    pub(crate) fn into_txn(self) -> Txn {
        self.txn
    }
}

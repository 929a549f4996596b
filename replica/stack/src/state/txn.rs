//! The one transaction in which an apply batch is applied.

mod for_layers;
mod time;
mod writes;

use std::any::Any;
use std::cell::{Cell, RefCell};
use std::sync::Arc;

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;
use stratum_host::WallTime;
use stratum_store::{Change, Direction, Lookup, Snapshot, StoreError, WriteBatch, merge};
use stratum_types::{Mark, Position, wire};

pub use self::for_layers::{LayerTxn, Tally};
pub use self::time::Dating;
use self::time::EntryTime;
use self::writes::{Finished, Writes};
use super::read::{StoreKey, open_range, store_key, store_range, untag};
use super::{Meter, PLAYER, RangeCache, WantedRows, work};
use crate::{
    Abort, Failure, FailureKind, Fault, Feature, Format, Holds, JobRows, Ownership, Place, Read,
    Tag, View, Work,
};

/// An apply batch ends with the entry that takes it past either. The first bounds its time and its
/// memory. The second bounds what later entries' ranges pass without being metered for it.
const BATCH_WORK_MAX: Work = work::STEP;
const BATCH_DELETIONS_MAX: usize = 256;
/// Enough for tens of thousands of rows of a kilobyte.
const READ_FURTHER_WORK: Work = work::COMMAND_MAX / 2;

/// Reads see the writes made so far. All of them reach the store together, or none does. It is all
/// that a database gets: what only layers may do is in [`LayerTxn`].
pub struct Txn {
    base: View,
    /// Whose keyspace is in use.
    owner: Tag,
    writes: Writes,
    /// The writes that the store was given to finish: the last apply batch's, and this one's.
    handed_over: [Option<Arc<Finished>>; 2],
    /// Where this entry's part of `writes` begins.
    entry_began: usize,
    deletions: usize,
    pub(crate) meter: Meter,
    range_cache: RefCell<RangeCache>,
    /// How many its gets have waited for the disk for.
    cold_rows: Cell<u64>,
    asks: Vec<(Tag, Box<dyn Any + Send>)>,
    /// Those that the current command has put in a change log.
    pub(crate) logged_keys: Vec<Bytes>,
    /// What the current command is to fail with, in place of an answer.
    pub(crate) refusal: Option<Failure>,
    /// Why the current command's rejection is for want of disk.
    pub(crate) lack_of_room: Option<String>,
    /// While the step of a job is being applied.
    pub(crate) job_rows: Option<JobRows>,
    position: Position,
    now: WallTime,
    time: EntryTime,
    is_disk_full: bool,
    /// While a transaction's part is applied for good.
    pub(crate) is_promised: bool,
    transaction: Option<u64>,
    pub(crate) is_behind_others: bool,
    batch_ends: bool,
}

/// Kept by the player between apply batches, and true of the store as the last one left it.
#[derive(Default)]
pub(crate) struct Leftovers {
    range_cache: RangeCache,
    /// None, but with their memory.
    writes: Writes,
    handed_over: Option<Arc<Finished>>,
    cold_rows: u64,
}

impl Leftovers {
    /// How many rows apply has waited for the disk for, since the last call.
    pub fn take_cold_rows(&mut self) -> u64 {
        std::mem::take(&mut self.cold_rows)
    }
}

/// A point in a transaction, within one entry.
#[derive(Clone, Copy)]
pub struct Savepoint {
    writes: usize,
    asks: usize,
}

/// From a key, and until another.
type KeyRange = (Vec<u8>, Vec<u8>);

/// For reading ahead the rows that other rows name. Replicas differ in what they have read ahead,
/// so nothing that this gives may decide what a command does.
pub struct ReadAhead<'a>(&'a Txn);

impl ReadAhead<'_> {
    /// A row, if it is at hand. It is not metered.
    pub fn peek(&self, key: &[u8]) -> Option<Bytes> {
        let Self(txn) = self;
        match txn.writes.find(txn.owner, key) {
            Some(number) => txn.writes.to_value(number),
            None => txn.range_cache.borrow().get(&store_key(txn.owner, key))?,
        }
    }

    /// Nothing meters this, so it is for no more ranges than were named at first, once or twice.
    pub fn read_further(&self, ranges: Vec<KeyRange>) {
        let Self(txn) = self;
        let (store, ranges) = (&*txn.base.snapshot, txn.in_store(ranges));
        RangeCache::read_in_order(&txn.range_cache, store, ranges, READ_FURTHER_WORK);
    }
}

/// For databases and layers.
impl Txn {
    pub fn put(&mut self, key: &[u8], value: impl Into<Bytes>) {
        let value = value.into();
        let bytes = key.len() + value.len();
        self.writes.put(self.owner, key, value);
        self.meter_last_write(bytes);
    }

    /// Puts a value that is `parts`, end to end. It spares making one.
    pub fn put_joined(&mut self, key: &[u8], parts: &[&[u8]]) {
        if parts.iter().any(|part| part.len() > writes::SHORT_BYTES_MAX) {
            return self.put(key, parts.concat());
        }
        self.put_with(key, |bytes| parts.iter().for_each(|part| bytes.extend_from_slice(part)));
    }

    pub fn put_value(&mut self, key: &[u8], value: &impl Serialize) {
        self.put_with(key, |bytes| wire::encode_into(value, bytes));
    }

    pub fn delete(&mut self, key: &[u8]) {
        self.deletions += 1;
        self.writes.delete(self.owner, key);
        self.meter_last_write(key.len());
    }

    /// The entry being applied. One entry may hold many commands.
    pub fn position(&self) -> Position {
        self.position
    }

    /// Which rules this entry is applied by. It is the same on every replica, and never goes back.
    pub fn format(&self) -> Format {
        self.base.format
    }

    /// Whether this entry is applied by that rule.
    pub fn has(&self, feature: Feature) -> bool {
        self.format().has(feature)
    }

    /// The same on every replica, and never earlier than before. It is zero without a time layer. It may
    /// be behind the true time, by up to a second as a rule, so leave times to live to that layer.
    pub fn now(&self) -> WallTime {
        self.now
    }

    /// Whether new data was being refused when this entry was proposed. Background work that adds
    /// data should then wait. It is the same on every replica.
    pub fn is_disk_full(&self) -> bool {
        self.is_disk_full && !self.is_promised
    }

    /// Whether this command is a part of a transaction that has taken effect. It was accepted on the
    /// same partition and settings before, and must be now. So skip any limit that a later version or
    /// time could put it over.
    pub fn is_promised(&self) -> bool {
        self.is_promised
    }

    /// The ID that all parts of a transaction share, if this command is one.
    pub fn transaction(&self) -> Option<u64> {
        self.transaction
    }

    /// Whether a transaction holds a partition. Work that names no place, such as expiry, must then
    /// leave it as it is, and come back later.
    pub fn is_held(&self, place: Place) -> bool {
        self.base.held_since(place).is_some()
    }

    /// For work that goes over many partitions. Keys that it does not own may linger, or be gone.
    pub fn ownership(&self) -> &Ownership {
        self.base.ownership()
    }

    /// Leaves a request, such as for a timer, to the layer or service that takes requests of this type.
    pub fn ask(&mut self, request: impl Any + Send) {
        if self.spend(work::ASK).is_ok() {
            self.asks.push((self.owner, Box::new(request)));
        }
    }

    /// For work that cannot be refused, such as the end of a session. A command from a timer or an
    /// expiry is never stopped by the meter, so it must stop here, and leave the rest to a job.
    pub fn is_step_over(&self) -> bool {
        self.meter.spent_by_command() >= work::STEP
    }

    /// Return the result from `apply`. The command then changes nothing, uses up no number of its
    /// session, and fails as [`Overloaded`](crate::FailureKind::Overloaded) with this message.
    /// It is only for commands that have a proposer, which can send them again.
    pub fn defer(&mut self, why: String) -> Fault {
        self.refuse(FailureKind::Overloaded.because(why))
    }

    /// The same with any failure. Its session keeps no answer, so a retry can succeed.
    pub fn refuse(&mut self, failure: Failure) -> Fault {
        self.refusal = Some(failure);
        Fault::OverBudget
    }

    /// In [`on_loss`](crate::Database::on_loss): whether other shards may keep writes that came after those which
    /// this one has lost, so that transactions may be half done. A whole restore loses none in that way.
    pub fn is_behind_others(&self) -> bool {
        self.is_behind_others
    }

    /// Return the result from `apply`, for a command that is rejected because [the disks are
    /// full](Self::is_disk_full). It fails as [`DiskFull`](crate::FailureKind::DiskFull) with this message,
    /// and that is not kept as the request's answer, so a retry can succeed.
    pub fn reject_for_lack_of_room<R>(&mut self, why: String, rejection: R) -> Abort<R> {
        self.lack_of_room = self.has(Feature::NoRoomKeepsNoAnswer).then_some(why);
        Abort::Rejected(rejection)
    }

    /// For a command that may have thousands of small parts, such as the rows of a write. What it
    /// does from here to its next part counts towards rejection only beyond `allowance`. All
    /// parts together get at most ten times a command's own limit, and may write no more bytes.
    pub fn begin_part(&mut self, allowance: Work) {
        if self.has(Feature::PartsHaveAllowances) {
            self.meter.begin_part(allowance);
        }
    }

    /// For a command that may name thousands of keys. It names the ranges that it is about to read, in
    /// that order, each from a key and until another. That changes only how long those reads take.
    /// Most commands are not read ahead, and get `None`.
    pub fn read_ahead(&self, ranges: impl FnOnce() -> Vec<KeyRange>) -> Option<ReadAhead<'_>> {
        let store = &*self.base.snapshot;
        let work = self.meter.work_left().filter(|_| store.is_slow_to_seek())?;
        RangeCache::read_ahead(&self.range_cache, store, self.in_store(ranges()), work)
            .then_some(ReadAhead(self))
    }

    fn in_store(&self, ranges: Vec<KeyRange>) -> Vec<(StoreKey, StoreKey)> {
        let in_store = |(from, until): KeyRange| store_range(self.owner, &from, Some(&until));
        ranges.into_iter().map(in_store).collect()
    }

    /// Stops a command whose reply of so many bytes would put it over its budget, as the stack will
    /// once it has that reply. Call it before making one that takes long to encode.
    pub fn check_reply_size(&self, bytes: usize) -> Result<(), Fault> {
        let work = work::of_bytes(bytes);
        if self.meter.has_room_for(work) { Ok(()) } else { self.spend(work) }
    }

    /// Puts the value that `append` adds to the vector, and leaves the rest of that as it is.
    pub fn put_with(&mut self, key: &[u8], append: impl FnOnce(&mut Vec<u8>)) {
        let value_bytes = self.writes.put_with(self.owner, key, append);
        self.meter_last_write(key.len() + value_bytes);
    }

    fn meter_last_write(&mut self, bytes: usize) {
        self.meter.note_written(bytes);
        // A command that is over its budget will be taken back, and cannot read any more.
        if self.spend(work::of_write(bytes)).is_err() {
            self.writes.truncate(self.writes.len() - 1);
        }
    }
}

/// For the player.
impl Txn {
    fn new(base: View) -> Self {
        Self {
            position: base.position(),
            base,
            owner: PLAYER,
            writes: Writes::default(),
            handed_over: [None, None],
            entry_began: 0,
            deletions: 0,
            meter: Meter::default(),
            range_cache: RefCell::default(),
            cold_rows: Cell::new(0),
            asks: Vec::new(),
            logged_keys: Vec::new(),
            refusal: None,
            lack_of_room: None,
            job_rows: None,
            now: WallTime::default(),
            time: EntryTime::default(),
            is_disk_full: false,
            is_promised: false,
            transaction: None,
            is_behind_others: false,
            batch_ends: false,
        }
    }

    pub(crate) fn as_owner<T>(&mut self, owner: Tag, work: impl FnOnce(&mut Self) -> T) -> T {
        let below = std::mem::replace(&mut self.owner, owner);
        let result = work(self);
        self.owner = below;
        result
    }

    pub(crate) fn mark(&self) -> Savepoint {
        Savepoint { writes: self.writes.len(), asks: self.asks.len() }
    }

    pub(crate) fn writes_since(&self, mark: Savepoint) -> impl Iterator<Item = Change<'_>> {
        self.writes.since(mark.writes)
    }

    pub(crate) fn roll_back(&mut self, mark: Savepoint) {
        self.asks.truncate(mark.asks);
        self.writes.truncate(mark.writes);
    }

    /// The keyspace in use, as it was at `mark`. It is slow, and only for tests.
    pub(crate) fn view_at(&self, mark: Savepoint) -> View {
        self.base.after(self.writes.since(0).take(mark.writes)).of(self.owner)
    }

    /// Another at the same point of the log, on other rows.
    pub(crate) fn copy_onto(&self, base: View) -> Self {
        let Self { position, now, is_disk_full, owner, .. } = *self;
        Self { position, now, time: self.time.clone(), is_disk_full, owner, ..Self::new(base) }
    }

    pub(crate) fn rows_to_prefetch(&self) -> WantedRows {
        WantedRows::for_prefetch(self.base.clone())
    }

    pub(crate) fn holds(&self) -> Option<&Holds> {
        self.base.holds.as_deref()
    }

    pub(crate) fn has_asks(&self) -> bool {
        !self.asks.is_empty()
    }

    fn close_entry(&mut self) -> Result<(), Fault> {
        if self.has_asks() {
            let why = "a database asked something of a layer or service that this stack lacks; \
                       add that, and list it in the database's `NEEDS`";
            return Err(Fault::Fatal(why.into()));
        }
        (self.now, self.time) = Default::default();
        self.is_disk_full = false;
        self.position += 1;
        self.entry_began = self.writes.len();
        Ok(())
    }

    /// The state after this transaction, once `snapshot` has its changes.
    pub(crate) fn view_of(&self, snapshot: Arc<dyn Snapshot>) -> View {
        let mark = Mark { position: self.position, ..self.base.mark };
        let mut view = View::new(snapshot, mark, PLAYER);
        view.ownership = self.base.ownership.clone();
        view.holds = self.base.holds.clone();
        view.format = self.base.format;
        view
    }

    pub(crate) fn batch_ends(&self) -> bool {
        self.batch_ends
            || self.meter.spent_by_batch() >= BATCH_WORK_MAX
            || self.deletions >= BATCH_DELETIONS_MAX
    }

    /// What the transaction that begins where this one has ended may use.
    pub(crate) fn into_leftovers(self) -> Leftovers {
        let mut range_cache = self.range_cache.into_inner();
        range_cache.follow(self.writes.latest());
        // The store is done with the earlier, so two buffers take turns.
        let [earlier, handed_over] = self.handed_over;
        let spare = earlier.filter(|_| handed_over.is_some()).and_then(Arc::into_inner);
        let writes = spare.map_or_else(|| self.writes.emptied(), Finished::emptied);
        Leftovers { range_cache, writes, handed_over, cold_rows: self.cold_rows.get() }
    }

    /// Takes on what the last transaction left. It must not have been used yet.
    pub(crate) fn reuse(&mut self, leftovers: Leftovers) {
        let Leftovers { range_cache, writes, handed_over, cold_rows } = leftovers;
        self.cold_rows.set(cold_rows);
        (self.range_cache, self.writes) = (range_cache.into(), writes);
        self.handed_over = [handed_over, None];
    }

    pub(crate) fn keys_changed(&self) -> usize {
        self.writes.keys()
    }

    /// Its [changes](Self::changes), for another thread. It must not be read or written after this.
    pub(crate) fn hand_over(&mut self) -> Arc<dyn WriteBatch> {
        self.range_cache.get_mut().follow(self.writes.latest());
        self.handed_over[1].insert(Arc::new(std::mem::take(&mut self.writes).finish())).clone()
    }

    /// The last write to each key, in key order.
    pub(crate) fn changes(&self) -> impl Iterator<Item = Change<'_>> {
        self.writes.sorted()
    }

    /// The same in any order, which is quicker.
    pub(crate) fn unsorted_changes(&self) -> impl Iterator<Item = Change<'_>> {
        self.writes.latest()
    }
}

impl Read for Txn {
    fn has(&self, feature: Feature) -> bool {
        Txn::has(self, feature)
    }

    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, Fault> {
        self.spend(work::of_lookup(key.len()))?;
        let value = match self.writes.find(self.owner, key) {
            Some(number) => self.writes.to_value(number),
            None => self.stored(&store_key(self.owner, key))?,
        };
        self.spend(work::of_bytes(value.as_ref().map_or(0, Bytes::len))).map(|()| value)
    }

    /// A value of this transaction's own is decoded where it lies.
    fn get_value<T: DeserializeOwned>(&self, key: &[u8]) -> Result<Option<T>, Fault> {
        wire::declare_stored::<T>();
        self.spend(work::of_lookup(key.len()))?;
        let stored;
        let value = match self.writes.find(self.owner, key) {
            Some(number) => self.writes.change(number).1,
            None => {
                stored = self.stored(&store_key(self.owner, key))?;
                stored.as_deref()
            }
        };
        self.spend(work::of_bytes(value.map_or(0, <[u8]>::len)))?;
        Ok(value.map(wire::decode).transpose()?)
    }

    fn range(
        &self,
        from: &[u8],
        until: Option<&[u8]>,
        direction: Direction,
    ) -> impl Iterator<Item = Result<(Bytes, Bytes), Fault>> + use<'_> {
        open_range(self, self.owner, from, until, |from, until| {
            let is_cached = self.meter.has_limit() && direction == Direction::Forward;
            self.metered_rows(from, until, direction, is_cached)
        })
    }

    /// It is cached for a timer's command too, whose next step may look at the same rows again.
    fn skim(
        &self,
        from: &[u8],
        until: Option<&[u8]>,
    ) -> impl Iterator<Item = Result<(Bytes, Bytes), Fault>> + use<'_> {
        open_range(self, self.owner, from, until, |from, until| {
            self.metered_rows(from, until, Direction::Forward, true)
        })
    }

    fn spend(&self, work: Work) -> Result<(), Fault> {
        self.meter.spend(work)
    }
}

impl Txn {
    fn stored(&self, key: &[u8]) -> Result<Option<Bytes>, StoreError> {
        let store = &*self.base.snapshot;
        let read_ahead = store.is_slow_to_seek().then(|| self.range_cache.borrow().get(key));
        match read_ahead
            .flatten()
            .map_or_else(|| store.get_at_once(key), |it| Ok(Lookup::Known(it)))?
        {
            Lookup::Known(value) => Ok(value),
            Lookup::Cold => {
                self.cold_rows.update(|rows| rows + 1);
                store.get(key)
            }
        }
    }

    fn metered_rows(
        &self,
        from: StoreKey,
        until: StoreKey,
        direction: Direction,
        is_cached: bool,
    ) -> impl Iterator<Item = Result<(Bytes, Bytes), Fault>> + use<'_> {
        let store = &*self.base.snapshot;
        let stored = if is_cached {
            RangeCache::range(&self.range_cache, store, (from.clone(), until.clone()))
        } else {
            store.range(&from, &until, direction)
        };
        let mut written = self.writes.by_key().range(from..until);
        let written = std::iter::from_fn(move || match direction {
            Direction::Forward => written.next(),
            Direction::Backward => written.next_back(),
        });
        let change = |(key, &index): (&StoreKey, &usize)| {
            (Bytes::copy_from_slice(key), self.writes.to_value(index))
        };
        let mut rows = merge(stored, written.clone().map(change), direction);

        // Counted apart from the merge, which looks ahead by an amount that replicas may differ in.
        let mut unpassed = written.peekable();
        std::iter::from_fn(move || {
            let row = match rows.next().transpose() {
                Ok(row) => row,
                Err(error) => return Some(Err(error.into())),
            };
            let is_passed = |(key, _): &(&StoreKey, &usize)| match (&row, direction) {
                (None, _) => true,
                (Some((at, _)), Direction::Forward) => key[..] < at[..],
                (Some((at, _)), Direction::Backward) => key[..] > at[..],
            };
            let mut work = row.as_ref().map_or(0, |(k, v)| work::of_scan(k.len() + v.len()));
            while let Some((key, &index)) = unpassed.next_if(is_passed) {
                if index >= self.entry_began && self.writes.change(index).1.is_none() {
                    work += work::DELETION_PASSED + work::of_bytes(key.len());
                }
            }
            match self.spend(work) {
                Err(fault) if work > 0 => Some(Err(fault)),
                _ => row.map(|row| untag(Ok(row))),
            }
        })
    }
}

//! The state at one position.

use std::sync::Arc;

use bytes::Bytes;
use smallvec::SmallVec;
use stratum_store::{Direction, END_OF_KEYS, Lookup, Rows, Snapshot, StoreError};
use stratum_types::{Mark, Position, wire};

use super::read::{open_range, store_key, untag};
use super::{CONDEMNED, EARLIER_ERAS, ERA, Era, Eras, PLAYER, ReadMeter, cursor, work};
use crate::ownership::UNDIVIDED;
use crate::{Fault, Feature, Format, Holds, Ownership, Read, Tag, Work};

/// One keyspace as it was at one position. It never changes, and any thread may read it. Keeping
/// it for long keeps old data in memory and on disk, so [hold](crate::Handle::hold) it across a wait.
#[derive(Clone)]
pub struct View {
    pub(super) snapshot: Arc<dyn Snapshot>,
    pub(super) mark: Mark,
    pub(super) owner: Tag,
    /// `None` until the shard has had a part in a split, or dropped a dataset.
    pub(crate) ownership: Option<Arc<Ownership>>,
    pub(crate) holds: Option<Arc<Holds>>,
    pub(crate) format: Format,
    meter: Option<Arc<ReadMeter>>,
}

impl View {
    pub(crate) fn new(snapshot: Arc<dyn Snapshot>, mark: Mark, owner: Tag) -> Self {
        Self {
            snapshot,
            mark,
            owner,
            ownership: None,
            holds: None,
            format: Format::First,
            meter: None,
        }
    }

    /// The player's keyspace of a store, at the store's cursor.
    pub(crate) fn at_cursor(snapshot: Arc<dyn Snapshot>) -> Result<Self, Fault> {
        let unplaced = Self::new(snapshot, Mark::default(), PLAYER);
        Ok(Self { mark: cursor::read(&unplaced)?, ..unplaced })
    }

    /// The first entry that a store's snapshot does not show. *Slow.*
    pub fn position_of(snapshot: Arc<dyn Snapshot>) -> Result<Position, Fault> {
        Ok(Self::at_cursor(snapshot)?.position())
    }

    /// The first entry that this does not show.
    pub fn position(&self) -> Position {
        self.mark.position
    }

    /// That position, and the history that led to it.
    pub fn mark(&self) -> Mark {
        self.mark
    }

    /// A read of a sharded database counts only if the view that it reads owns its place.
    pub fn ownership(&self) -> &Ownership {
        self.ownership.as_deref().unwrap_or(&UNDIVIDED)
    }

    pub fn format(&self) -> Format {
        self.format
    }

    pub fn has(&self, feature: Feature) -> bool {
        self.format.has(feature)
    }

    pub fn era(&self) -> Result<Era, Fault> {
        Ok(self.clone().of(PLAYER).get_value(ERA)?.unwrap_or_default())
    }

    pub(crate) fn eras(&self) -> Result<Eras, Fault> {
        let stored = self.snapshot.get(&store_key(PLAYER, EARLIER_ERAS))?;
        let earlier = stored.map(|eras| wire::decode(&eras)).transpose()?.unwrap_or_default();
        Ok(Eras { current: self.era()?, earlier })
    }

    /// A `get` that never waits for the disk.
    pub fn get_at_once(&self, key: &[u8]) -> Result<Lookup<Bytes>, Fault> {
        Ok(self.snapshot.get_at_once(&store_key(self.owner, key))?)
    }

    /// A hint that these keys, a few dozen at most, are about to be read. It is not metered.
    pub fn prefetch(&self, keys: impl IntoIterator<Item = impl AsRef<[u8]>>) {
        let mut full = SmallVec::<[_; 16]>::new();
        keys.into_iter().for_each(|key| full.push(store_key(self.owner, key.as_ref())));
        if full.len() > 1 {
            self.snapshot
                .prefetch(&SmallVec::<[_; 16]>::from_iter(full.iter().map(|key| &key[..])));
        }
    }

    /// Shows `read` a key's value or its absence where it lies, if that is at hand. It is not metered,
    /// and `read` must be brief, since it may run under a lock.
    pub fn lend(&self, key: &[u8], mut read: impl FnMut(Option<&[u8]>)) {
        let _a_get_meets_any_fault_again =
            self.snapshot.lend(&store_key(self.owner, key), &mut read);
    }

    /// Like [`get`](Read::get), and metered alike, but it [lends](Self::lend) the value if it can.
    pub fn visit(&self, key: &[u8], mut read: impl FnMut(Option<&[u8]>)) -> Result<(), Fault> {
        let mut lent = None;
        self.lend(key, |value| {
            lent = Some(value.map_or(0, <[u8]>::len));
            read(value);
        });
        let Some(bytes) = lent else { return self.get(key).map(|value| read(value.as_deref())) };
        self.spend(work::of_lookup(key.len() + bytes))?;
        self.keep(bytes)
    }

    /// About how much memory the rows take that a metered read has got from this so far.
    pub fn bytes_kept(&self) -> usize {
        self.meter.as_ref().map_or(0, |meter| meter.bytes_kept())
    }

    /// Every keyspace, in the store's own terms. Replicas at one position have the same.
    pub fn everything(&self) -> Rows<'_> {
        self.everything_from(&[])
    }

    pub fn everything_from(&self, key: &[u8]) -> Rows<'_> {
        // That row is the store's own, and no part of the state.
        let is_mark = |key: &Bytes| key.strip_prefix(&PLAYER.bytes()) == Some(CONDEMNED);
        let rows = self.snapshot.range(key, END_OF_KEYS, Direction::Forward);
        Box::new(rows.filter(move |row| !row.as_ref().is_ok_and(|(key, _)| is_mark(key))))
    }

    /// For dividing [`everything`](Self::everything) into parts. See [`Snapshot::key_near_before`].
    pub fn key_near_before(&self, key: &[u8]) -> Result<Option<Bytes>, Fault> {
        Ok(self.snapshot.key_near_before(key)?)
    }

    pub(crate) fn of(self, owner: Tag) -> Self {
        Self { owner, ..self }
    }

    pub(crate) fn metered_by(self, meter: Arc<ReadMeter>) -> Self {
        Self { meter: Some(meter), ..self }
    }

    pub(crate) fn owned_by(&mut self, owner: Tag) -> &Self {
        self.owner = owner;
        self
    }

    fn scan(
        &self,
        from: &[u8],
        until: Option<&[u8]>,
        direction: Direction,
    ) -> impl Iterator<Item = Result<(Bytes, Bytes), Fault>> + use<'_> {
        let meter = self.meter.as_deref();
        open_range(self, self.owner, from, until, move |from, until| {
            let rows = match meter.filter(|meter| meter.is_brief()) {
                Some(meter) => {
                    self.snapshot.range_briefly(&from, &until, direction, meter.cold_rows())
                }
                None => self.snapshot.range(&from, &until, direction),
            };
            rows.map(move |row| {
                match (&row, meter) {
                    (Err(StoreError::Slow), Some(meter)) => meter.stop(),
                    (Err(StoreError::Cold), Some(meter)) => return Err(meter.stop_as_cold()),
                    _ => {}
                }
                let (key, value) = untag(row)?;
                self.spend(work::of_scan(key.len() + value.len())).map(|()| (key, value))
            })
        })
    }
}

impl Read for View {
    fn has(&self, feature: Feature) -> bool {
        View::has(self, feature)
    }

    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, Fault> {
        let value = match self.meter.as_deref().filter(|meter| meter.gets_avoid_disk()) {
            None => self.snapshot.get(&store_key(self.owner, key))?,
            Some(meter) => match self.get_at_once(key)? {
                Lookup::Known(value) => value,
                Lookup::Cold => return Err(meter.stop_as_cold()),
            },
        };
        let bytes = value.as_ref().map_or(0, Bytes::len);
        self.spend(work::of_lookup(key.len() + bytes))?;
        self.keep(bytes).map(|()| value)
    }

    fn range(
        &self,
        from: &[u8],
        until: Option<&[u8]>,
        direction: Direction,
    ) -> impl Iterator<Item = Result<(Bytes, Bytes), Fault>> + use<'_> {
        self.scan(from, until, direction).map(|row| {
            let (key, value) = row?;
            self.keep(key.len() + value.len()).map(|()| (key, value))
        })
    }

    fn skim(
        &self,
        from: &[u8],
        until: Option<&[u8]>,
    ) -> impl Iterator<Item = Result<(Bytes, Bytes), Fault>> + use<'_> {
        self.scan(from, until, Direction::Forward)
    }

    fn keep(&self, bytes: usize) -> Result<(), Fault> {
        self.meter.as_ref().map_or(Ok(()), |meter| meter.keep(bytes))
    }

    fn spend(&self, work: Work) -> Result<(), Fault> {
        self.meter.as_ref().map_or(Ok(()), |meter| meter.spend(work))
    }
}

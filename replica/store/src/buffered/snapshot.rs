//! Reading through the buffers to the store below.

use std::ops::Bound;
use std::sync::Arc;

use bytes::Bytes;
use stratum_host::{Host, assert_not_control};

use super::below::DroppedAside;
use super::buffer::Buffer;
use super::stripe::Serial;
use crate::contract::PASSED_AT_ONCE_MAX;
use crate::merge::merge_passing;
use crate::{ColdRows, Direction, Lookup, Rows, Snapshot, StoreError};

/// How many changes a range copies each time it takes a buffer's lock, at first and at most.
const STRIDE_MIN: usize = 32;
const STRIDE_MAX: usize = 512;
/// A buffer of more rows than this takes too long to free on a thread that serves requests.
const QUICK_TO_FREE: usize = 1024;

/// A buffer that readers may hold on to.
pub(super) struct SharedBuffer {
    pub buffer: Buffer,
    host: Host,
}

impl SharedBuffer {
    pub fn new(host: &Host, buffer: Buffer) -> Arc<Self> {
        Arc::new(Self { buffer, host: host.clone() })
    }

    /// Holds the lock only briefly at a time, so that a long range never holds up the writer.
    fn changes(
        &self,
        serial: Serial,
        (from, until): (&[u8], &[u8]),
        direction: Direction,
    ) -> impl Iterator<Item = (Bytes, Option<Bytes>)> + use<'_> {
        let take = move |bounds: (Bound<&[u8]>, Bound<&[u8]>), count| {
            self.buffer.range(serial, bounds, direction, count)
        };
        let first = take((Bound::Included(from), Bound::Excluded(until)), STRIDE_MIN);
        let ends = (first.len() == STRIDE_MIN).then(|| (from.to_vec(), until.to_vec()));
        let strides = std::iter::successors(Some(first), move |stride| {
            let ((from, until), (last, _)) = (ends.as_ref()?, stride.last()?);
            let rest = match direction {
                Direction::Forward => (Bound::Excluded(&last[..]), Bound::Excluded(&until[..])),
                Direction::Backward => (Bound::Included(&from[..]), Bound::Excluded(&last[..])),
            };
            Some(take(rest, (2 * stride.len()).min(STRIDE_MAX)))
        });
        strides.flatten()
    }
}

impl Drop for SharedBuffer {
    fn drop(&mut self) {
        let buffer = std::mem::take(&mut self.buffer);
        match buffer.len() > QUICK_TO_FREE || buffer.has_spares() {
            true => drop(self.host.unblock(|| buffer.retire())),
            false => drop(buffer),
        }
    }
}

/// The store at one write. Newest first: `filling`, `draining`, `below`.
#[derive(Clone)]
pub(super) struct Strata {
    pub serial: Serial,
    pub filling: Arc<SharedBuffer>,
    pub draining: Option<Arc<SharedBuffer>>,
    /// The store below, as it was before `draining` was written to it.
    pub below: Arc<DroppedAside<Arc<dyn Snapshot>>>,
}

impl Strata {
    fn changed(&self, key: &[u8]) -> Result<Option<Option<Bytes>>, StoreError> {
        assert_not_control("read rows");
        let change = self.buffers().find_map(|shared| shared.buffer.get(self.serial, key));
        self.check_buffers().map(|()| change)
    }

    fn check_buffers(&self) -> Result<(), StoreError> {
        self.buffers().try_for_each(|shared| shared.buffer.check())
    }

    /// Lays the buffers' changes over the rows from `below`.
    fn over<'a>(
        &'a self,
        below: Rows<'a>,
        passed_max: usize,
        (from, until): (&[u8], &[u8]),
        direction: Direction,
    ) -> Rows<'a> {
        assert_not_control("read rows");
        if from >= until {
            return Box::new(std::iter::empty());
        }
        let mut rows = self.buffers().rev().fold(below, |older, shared| {
            let changes = shared.changes(self.serial, (from, until), direction);
            merge_passing(passed_max, older, changes, direction)
        });
        let mut has_failed = false;
        Box::new(std::iter::from_fn(move || {
            let row = (!has_failed).then(|| rows.next())?;
            let checked = self.check_buffers().inspect_err(|_| has_failed = true);
            checked.err().map(Err).or(row)
        }))
    }

    /// Newest first.
    pub fn buffers(&self) -> impl DoubleEndedIterator<Item = &Arc<SharedBuffer>> {
        std::iter::once(&self.filling).chain(&self.draining)
    }
}

impl Snapshot for Strata {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, StoreError> {
        self.changed(key)?.map_or_else(|| self.below.get(key), Ok)
    }

    fn get_at_once(&self, key: &[u8]) -> Result<Lookup<Bytes>, StoreError> {
        self.changed(key)?.map_or_else(|| self.below.get_at_once(key), |it| Ok(Lookup::Known(it)))
    }

    fn range(&self, from: &[u8], until: &[u8], direction: Direction) -> Rows<'_> {
        self.over(self.below.range(from, until, direction), usize::MAX, (from, until), direction)
    }

    fn range_briefly(
        &self,
        from: &[u8],
        until: &[u8],
        direction: Direction,
        cold: ColdRows,
    ) -> Rows<'_> {
        let below = self.below.range_briefly(from, until, direction, cold);
        self.over(below, PASSED_AT_ONCE_MAX, (from, until), direction)
    }

    fn is_slow_to_seek(&self) -> bool {
        self.below.is_slow_to_seek()
    }
}

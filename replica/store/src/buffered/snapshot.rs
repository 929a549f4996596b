//! Reading through the table to the store below.

use std::sync::Arc;

use bytes::Bytes;
use stratum_host::{Host, assert_not_control};

use super::below::DroppedAside;
use super::buffer::Buffer;
use super::key_index::KeyIndex;
use super::pins::{Moment, Pin, Serial};
use super::pool::{BufferPool, PooledTable};
use super::row::Row;
use crate::row_sum::changed_in_memory;
use crate::{Change, ColdRows, Direction, Lookup, Rows, Snapshot, StoreError};

/// The store at one write. Newest first: `filling`, `draining`, `base`.
#[derive(Clone)]
pub(super) struct Strata {
    pub pin: Arc<Pin>,
    pub filling: Buffer,
    /// The store at the write that filled the buffer before.
    pub draining: Option<Arc<Strata>>,
    pub base: Arc<DroppedAside<Base>>,
}

/// What the snapshots from one drain to the next have in common.
pub(super) struct Base {
    pub table: Arc<PooledTable>,
    /// The store below, as it was before `draining` was written to it.
    pub below: Arc<dyn Snapshot>,
    /// Of `below`.
    pub index: KeyIndex,
}

/// A key's value or its absence, or `None` if only the store below can say.
type Found = Result<Option<Option<Bytes>>, StoreError>;

impl Strata {
    pub fn over(host: &Host, pool: &BufferPool, below: Arc<dyn Snapshot>) -> Self {
        let base = Base { table: Arc::new(pool.new_table()), below, index: KeyIndex::new(pool) };
        Self {
            pin: base.table.pin(Moment::default()),
            filling: Buffer::new(host, pool, 0),
            draining: None,
            base: Arc::new(DroppedAside::new(host, base)),
        }
    }

    /// Only for the latest. Returns how many bytes it has added to the table.
    pub fn write(&mut self, changes: &[Change]) -> usize {
        assert!(changes.is_sorted_by(|a, b| a.0 < b.0), "keys must come in order, each once");
        let Moment { serial, drained } = self.pin.moment;
        self.pin = self.base.table.pin(Moment { serial: serial + 1, drained });
        self.filling.write(&self.base.table, &self.pin, changes)
    }

    pub fn buffers(&self) -> impl Iterator<Item = &Buffer> {
        std::iter::once(&self.filling).chain(self.draining.as_ref().map(|it| &it.filling))
    }

    pub fn in_table(&self, key: &[u8]) -> Found {
        self.version_since(0, key)
    }

    /// It does not check the row.
    pub fn is_in_table(&self, key: &[u8]) -> bool {
        self.base.table.has(key, 0..=self.pin.moment.serial)
    }

    /// It passes over cached rows.
    pub fn in_buffers(&self, key: &[u8]) -> Found {
        self.version_since(self.pin.moment.drained + 1, key)
    }

    fn version_since(&self, first: Serial, key: &[u8]) -> Found {
        self.read_since(first, key, Row::to_value)
    }

    /// It reads only a row that is intact.
    fn read_since<T>(
        &self,
        first: Serial,
        key: &[u8],
        read: impl FnOnce(&Row) -> T,
    ) -> Result<Option<T>, StoreError> {
        let Moment { serial, drained } = self.pin.moment;
        let check = |since, row: &Row| match row.is_intact() {
            true => Ok(Some(read(row))),
            false if since <= drained => Ok(None),
            false => Err(changed_in_memory()),
        };
        self.base.table.read(key, first..=serial, check).unwrap_or(Ok(None))
    }

    /// Caches what the store below has for a key that is not in the buffers.
    pub fn cache(&self, row: Change) {
        let table = &self.base.table;
        table.pool.make_room_for(table.put_fetched(row, self.pin.moment));
    }
}

impl Snapshot for Strata {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, StoreError> {
        assert_not_control("read rows");
        if let Some(value) = self.in_table(key)? {
            return Ok(value);
        }
        let value = if self.base.index.lacks(key) { None } else { self.base.below.get(key)? };
        self.cache((key, value.as_deref()));
        Ok(value)
    }

    fn get_at_once(&self, key: &[u8]) -> Result<Lookup<Bytes>, StoreError> {
        assert_not_control("read rows");
        let found = match self.in_table(key)? {
            Some(value) => return Ok(Lookup::Known(value)),
            None if self.base.index.lacks(key) => Lookup::Known(None),
            None => self.base.below.get_at_once(key)?,
        };
        if let Lookup::Known(value) = &found {
            self.cache((key, value.as_deref()));
        }
        Ok(found)
    }

    fn lend(&self, key: &[u8], read: &mut dyn FnMut(Option<&[u8]>)) -> Result<bool, StoreError> {
        assert_not_control("read rows");
        match self.read_since(0, key, |row| read(row.change().1))? {
            Some(()) => Ok(true),
            None => Ok(self.get_at_once(key)?.lend(read)),
        }
    }

    fn is_cold(&self, key: &[u8]) -> bool {
        !self.is_in_table(key) && !self.base.index.lacks(key) && self.base.below.is_cold(key)
    }

    fn fetch(&self, keys: &[&[u8]]) -> Result<usize, StoreError> {
        assert_not_control("read rows");
        let missing = Vec::from_iter(keys.iter().copied().filter(|key| !self.is_in_table(key)));
        let values = self.base.below.get_all(&missing)?;
        missing.iter().zip(&values).for_each(|(key, value)| self.cache((key, value.as_deref())));
        Ok(values.iter().flatten().map(Bytes::len).sum())
    }

    fn prefetch(&self, keys: &[&[u8]]) {
        self.base.table.prefetch(keys.iter().copied());
    }

    fn range(&self, from: &[u8], until: &[u8], direction: Direction) -> Rows<'_> {
        self.rows((from, until), direction, None)
    }

    fn range_briefly(
        &self,
        from: &[u8],
        until: &[u8],
        direction: Direction,
        cold: ColdRows,
    ) -> Rows<'_> {
        self.rows((from, until), direction, Some(cold))
    }

    fn key_near_before(&self, until: &[u8]) -> Result<Option<Bytes>, StoreError> {
        self.base.below.key_near_before(until)
    }

    fn is_slow_to_seek(&self) -> bool {
        self.base.below.is_slow_to_seek()
    }
}

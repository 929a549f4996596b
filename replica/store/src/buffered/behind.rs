//! Inserting a large write on another thread, while its writer makes the next.
//!
//! Until its rows are in the table, a snapshot lays the batch over the store as it was before. So no
//! reader waits, and none sees a part of it. Whatever changes the store, or passes it on, first ends
//! the insertion. So at most one write is behind.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use parking_lot::Mutex;

use super::Buffered;
use super::snapshot::Strata;
use crate::{ColdRows, Direction, Lookup, Rows, Snapshot, StoreError, WriteBatch, merge};

/// The store at a write that may not be in the table yet.
pub(super) struct Behind {
    /// It is given up once `inserted` is set, so that it pins no replaced rows.
    overlay: Mutex<Option<Arc<Overlay>>>,
    /// The same, for ranges that were opened before that.
    ranged: OnceLock<Arc<Overlay>>,
    inserted: OnceLock<Arc<Strata>>,
}

struct Overlay {
    batch: Arc<dyn WriteBatch>,
    before: Arc<Strata>,
}

impl Buffered {
    pub(super) fn leave_behind(&self, batch: Arc<dyn WriteBatch>) {
        let overlay = Mutex::new(Some(Arc::new(Overlay { batch, before: self.strata() })));
        let behind = Behind { overlay, ranged: OnceLock::new(), inserted: OnceLock::new() };
        let earlier = self.0.behind.lock().replace(Arc::new(behind));
        assert!(earlier.is_none(), "only one thread writes, and it has inserted its last write");
        self.0.host.mark("store.wrote_behind");
        let store = self.clone();
        drop(self.0.host.isolate(move || store.insert_behind()));
    }

    /// Inserts the write that is behind, if there is one, or waits for whoever is doing that.
    pub(super) fn insert_behind(&self) {
        let _alone = self.0.inserting.lock();
        let Some(behind) = self.0.behind.lock().clone() else { return };
        let overlay = behind.overlay.lock().clone().expect("it stays until it has been inserted");
        let Overlay { batch, before } = &*overlay;
        let (after, newly_buffered) = self.insert(&Vec::from_iter(batch.changes_from(&[])));
        let (from, to) = (before.pin.moment.serial, after.pin.moment.serial);
        assert_eq!(from + 1, to, "another write has overtaken one that was behind");
        self.0.unpaced_bytes.fetch_add(newly_buffered, Relaxed);
        behind.inserted.get_or_init(|| after);
        *behind.overlay.lock() = None;
        *self.0.behind.lock() = None;
    }
}

impl Behind {
    /// Gives the batch too, while that is not in the strata.
    fn read<T>(&self, read: impl FnOnce(Option<&dyn WriteBatch>, &Strata) -> T) -> T {
        match self.overlay() {
            Ok(overlay) => read(Some(&*overlay.batch), &overlay.before),
            Err(inserted) => read(None, inserted),
        }
    }

    fn overlay(&self) -> Result<Arc<Overlay>, &Strata> {
        let overlay = self.inserted.get().is_none().then(|| self.overlay.lock().clone());
        overlay.flatten().ok_or_else(|| &**self.inserted.get().expect("that is set first"))
    }

    fn find<T>(
        &self,
        key: &[u8],
        changed: impl FnOnce(Option<&[u8]>) -> T,
        unchanged: impl FnOnce(&Strata) -> T,
    ) -> T {
        self.read(|batch, strata| match batch.and_then(|batch| batch.get(key)) {
            Some(value) => changed(value),
            None => unchanged(strata),
        })
    }

    fn rows(
        &self,
        (from, until): (&[u8], &[u8]),
        direction: Direction,
        cold: Option<ColdRows>,
    ) -> Rows<'_> {
        let Overlay { batch, before } = match self.overlay() {
            Ok(overlay) => &**self.ranged.get_or_init(|| overlay),
            Err(inserted) => return inserted.rows((from, until), direction, cold),
        };
        let stored = before.rows((from, until), direction, cold);
        let within = batch.changes_from(from).take_while(|(key, _)| *key < until);
        let mut changes = Vec::from_iter(within);
        if direction == Direction::Backward {
            changes.reverse();
        }
        let copy = |(key, value)| (Bytes::copy_from_slice(key), to_value(value));
        merge(stored, changes.into_iter().map(copy), direction)
    }
}

fn to_value(value: Option<&[u8]>) -> Option<Bytes> {
    value.map(Bytes::copy_from_slice)
}

impl Snapshot for Behind {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, StoreError> {
        self.find(key, |value| Ok(to_value(value)), |strata| strata.get(key))
    }

    fn get_at_once(&self, key: &[u8]) -> Result<Lookup<Bytes>, StoreError> {
        self.find(key, |value| Ok(Lookup::Known(to_value(value))), |it| it.get_at_once(key))
    }

    fn lend(&self, key: &[u8], read: &mut dyn FnMut(Option<&[u8]>)) -> Result<bool, StoreError> {
        self.read(|batch, strata| match batch.and_then(|batch| batch.get(key)) {
            Some(value) => {
                read(value);
                Ok(true)
            }
            None => strata.lend(key, read),
        })
    }

    fn is_cold(&self, key: &[u8]) -> bool {
        self.find(key, |_| false, |strata| strata.is_cold(key))
    }

    fn fetch(&self, keys: &[&[u8]]) -> Result<usize, StoreError> {
        self.read(|_, strata| strata.fetch(keys))
    }

    fn prefetch(&self, keys: &[&[u8]]) {
        self.read(|_, strata| strata.prefetch(keys));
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
        self.read(|_, strata| strata.key_near_before(until))
    }

    fn is_slow_to_seek(&self) -> bool {
        self.read(|_, strata| strata.is_slow_to_seek())
    }
}

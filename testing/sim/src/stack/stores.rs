//! A simulated node's stores, a file each.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use bytes::Bytes;
use parking_lot::Mutex;
use stratum_cluster::Stores;
use stratum_host::Host;
use stratum_host::sim::SimMachine;
use stratum_store::{
    BufferPool, Buffered, Change, Checkpoint, ColdRows, Direction, Footprint, Incoming, Lookup,
    MemoryStore, Rows, Snapshot, Store, StoreError,
};
use stratum_types::LogId;

use super::inspector::{STRAY, has_bad_block};

const PREFIX: &str = "store-";

pub fn file_of(shard: LogId) -> String {
    format!("{PREFIX}{shard}")
}

pub struct MemoryStores {
    host: Host,
    machine: SimMachine,
    opened: Mutex<BTreeMap<LogId, Weak<dyn Store>>>,
    /// While it is set, the stores say that a read hangs.
    read_hangs: Arc<AtomicBool>,
}

impl MemoryStores {
    pub fn new(host: &Host, machine: SimMachine, read_hangs: Arc<AtomicBool>) -> Self {
        Self { host: host.clone(), machine, opened: Mutex::default(), read_hangs }
    }

    /// Like RocksDB's, a store is locked while anything still holds it from last time.
    fn file_if_closed(&self, shard: LogId) -> Result<String, StoreError> {
        match self.opened.lock().get(&shard).is_some_and(|store| store.strong_count() > 0) {
            true => Err(StoreError::Disk("it is open already".into())),
            false => Ok(file_of(shard)),
        }
    }
}

impl Stores for MemoryStores {
    fn open(&self, shard: LogId) -> Result<Arc<dyn Store>, StoreError> {
        let file = self.file_if_closed(shard)?;
        let disk = MemoryStore::open(self.host.disk(), &file)?;
        if self.machine.has_flipped_bit(&file) {
            self.host.mark("fault.rotten_store_opened");
        }
        // So small that buffers turn over, and rows are evicted, all the time.
        let (disk, pool) = (
            Hanging(disk, self.read_hangs.clone()),
            BufferPool::new(8 << 10, 32 << 10).with_fixed_hashes(),
        );
        let store: Arc<dyn Store> = Arc::new(Buffered::sharing(self.host.clone(), disk, &pool));
        self.opened.lock().insert(shard, Arc::downgrade(&store));
        Ok(store)
    }

    fn stamp_path(&self, shard: LogId) -> PathBuf {
        format!("stamp-{shard}").into()
    }

    fn list(&self) -> Result<Vec<LogId>, StoreError> {
        let names = self.host.disk().list(Path::new(""))?;
        Ok(names.iter().filter_map(|name| name.strip_prefix(PREFIX)?.parse().ok()).collect())
    }

    fn remove(&self, shard: LogId) -> Result<(), StoreError> {
        self.host.disk().remove(self.file_if_closed(shard)?.as_ref())?;
        Ok(self.host.disk().sync_dir(Path::new(""))?)
    }
}

struct Hanging(MemoryStore, Arc<AtomicBool>);

impl Store for Hanging {
    fn is_read_overdue(&self) -> bool {
        self.1.load(Relaxed)
    }

    fn snapshot(&self) -> Arc<dyn Snapshot> {
        Arc::new(Decaying(self.0.snapshot(), self.0.clone()))
    }

    fn write(&self, changes: &mut dyn Iterator<Item = Change>) -> Result<(), StoreError> {
        self.0.write(changes)
    }

    fn flush(&self) -> Result<(), StoreError> {
        self.0.flush()
    }

    fn clear(&self) -> Result<(), StoreError> {
        self.0.clear()
    }

    fn checkpoint(&self) -> Result<Box<dyn Checkpoint>, StoreError> {
        self.0.checkpoint()
    }

    fn receive(&self) -> Result<Box<dyn Incoming>, StoreError> {
        self.0.receive()
    }

    fn size(&self) -> u64 {
        self.0.size()
    }

    fn footprint(&self) -> Footprint {
        self.0.footprint()
    }
}

/// Once its store has a bad block, a range over the stray row fails, however old the snapshot. Only a
/// read of the whole store comes there.
struct Decaying(Arc<dyn Snapshot>, MemoryStore);

impl Snapshot for Decaying {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, StoreError> {
        self.0.get(key)
    }

    fn get_at_once(&self, key: &[u8]) -> Result<Lookup<Bytes>, StoreError> {
        self.0.get_at_once(key)
    }

    fn range(&self, from: &[u8], until: &[u8], direction: Direction) -> Rows<'_> {
        if (from..until).contains(&&STRAY[..]) && has_bad_block(&self.1) {
            return Box::new(std::iter::once(Err(StoreError::Damaged("a block is bad".into()))));
        }
        self.0.range(from, until, direction)
    }

    fn range_briefly(
        &self,
        from: &[u8],
        until: &[u8],
        direction: Direction,
        cold: ColdRows,
    ) -> Rows<'_> {
        self.0.range_briefly(from, until, direction, cold)
    }
}

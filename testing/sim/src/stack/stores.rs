//! A simulated node's stores, a file each.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use stratum_cluster::Stores;
use stratum_host::Host;
use stratum_store::{Buffered, Cached, MemoryStore, RowCache, Store, StoreError};
use stratum_types::LogId;

const PREFIX: &str = "store-";

pub struct MemoryStores {
    host: Host,
    opened: Mutex<BTreeMap<LogId, Weak<dyn Store>>>,
}

impl MemoryStores {
    pub fn new(host: &Host) -> Self {
        Self { host: host.clone(), opened: Mutex::default() }
    }

    /// Like RocksDB's, a store is locked while anything still holds it from last time.
    fn file_if_closed(&self, shard: LogId) -> Result<String, StoreError> {
        match self.opened.lock().get(&shard).is_some_and(|store| store.strong_count() > 0) {
            true => Err(StoreError::Disk("it is open already".into())),
            false => Ok(format!("{PREFIX}{shard}")),
        }
    }
}

impl Stores for MemoryStores {
    fn open(&self, shard: LogId) -> Result<Arc<dyn Store>, StoreError> {
        // So small that buffers turn over, and rows are evicted, all the time.
        let disk = MemoryStore::open(self.host.disk(), self.file_if_closed(shard)?)?;
        let cached = Cached::new(&RowCache::new(16 << 10), disk);
        let store: Arc<dyn Store> = Arc::new(Buffered::new(self.host.clone(), cached, 8 << 10));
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

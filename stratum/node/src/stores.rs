//! The shards' stores, a folder each.

use std::fs;
use std::path::PathBuf;
use std::sync::Arc;

use parking_lot::RwLock;
use stratum_cluster::Stores;
use stratum_host::Host;
use stratum_store::{Buffered, RocksStore, Store, StoreError};
use stratum_types::LogId;

use super::config::Config;
use super::store_memory::StoreMemory;

const STORES: &str = "stores";
/// A store that is being deleted gets this extension first, so that nobody opens half of one.
const DISCARDED: &str = "discarded";

pub(super) struct RocksStores {
    host: Host,
    folder: PathBuf,
    memory: StoreMemory,
    /// Shared by those who open a store, and taken by one who takes a store away.
    removal: RwLock<()>,
}

impl RocksStores {
    pub fn new(host: &Host, config: &Config, memory: StoreMemory) -> anyhow::Result<Self> {
        host.disk().create_dir(STORES.as_ref())?;
        let folder = config.data.join(STORES);
        for entry in fs::read_dir(&folder)? {
            let path = entry?.path();
            if path.extension().is_some_and(|extension| extension == DISCARDED) {
                fs::remove_dir_all(path)?;
            }
        }
        let (host, removal) = (host.clone(), RwLock::new(()));
        Ok(Self { host, folder, memory, removal })
    }

    fn path(&self, shard: LogId) -> PathBuf {
        self.folder.join(shard.to_string())
    }
}

impl Stores for RocksStores {
    fn open(&self, shard: LogId) -> Result<Arc<dyn Store>, StoreError> {
        let _opening = self.removal.read();
        let disk = RocksStore::open(&self.memory.engine, &self.path(shard))?;
        Ok(Arc::new(Buffered::sharing(self.host.clone(), disk, &self.memory.rows)))
    }

    fn stamp_path(&self, shard: LogId) -> PathBuf {
        [STORES, &shard.to_string(), "stamp"].iter().collect()
    }

    fn list(&self) -> Result<Vec<LogId>, StoreError> {
        let names = self.host.disk().list(STORES.as_ref())?;
        Ok(names.iter().filter_map(|name| name.parse().ok()).collect())
    }

    fn remove(&self, shard: LogId) -> Result<(), StoreError> {
        let (path, removing) = (self.path(shard), self.removal.write());
        // The store's own locks are what know whether anything still holds it.
        drop(RocksStore::open(&self.memory.engine, &path)?);
        let discarded = path.with_extension(DISCARDED);
        let _ = fs::remove_dir_all(&discarded);
        fs::rename(path, &discarded)?;
        self.host.disk().sync_dir(STORES.as_ref())?;
        drop(removing);
        Ok(fs::remove_dir_all(discarded)?)
    }
}

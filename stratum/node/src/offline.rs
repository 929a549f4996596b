//! Replicas in a temporary folder, in which a command replays a backup with this program's stack.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use async_trait::async_trait;
use stratum_cluster::LayerSettings;
use stratum_cluster::backup::Workspace;
use stratum_host::{Connection, Handshake, Listener, Network, real};
use stratum_net::{Identity, Peers};
use stratum_stack::{Fault, Offline, Parts};
use stratum_store::{Buffered, RocksStore};
use stratum_types::{BootId, DiskId, Incarnation, LogId, NodeId};

use super::Extension;
use super::store_memory::StoreMemory;

const STORE_MEMORY_MIB: usize = 256;

pub struct OfflineReplicas<'a, E> {
    folder: &'a Path,
    peers: Peers,
    memory: StoreMemory,
    extension: &'a E,
}

/// Its store is deleted with it.
pub struct OfflineReplica {
    replica: Offline,
    _folder: StoreFolder,
}

struct StoreFolder(PathBuf);

impl<'a, E: Extension> OfflineReplicas<'a, E> {
    /// They work on the runtime that this is called on.
    pub async fn in_folder(folder: &'a Path, extension: &'a E) -> anyhow::Result<Self> {
        super::check_stack(extension)?;
        super::huge_pages::forgo();
        super::allow_all_open_files();
        let incarnation = Incarnation { disk: DiskId(0), boot: BootId(0) };
        let (cluster, address) = Default::default();
        let identity = Identity { cluster, node: NodeId(1), incarnation, address };
        let peers = Peers::start(real::host_on(Box::new(NoNetwork), folder)?, identity, "").await?;
        let memory = StoreMemory::new(peers.host(), Some(STORE_MEMORY_MIB));
        Ok(Self { folder, peers, memory, extension })
    }
}

impl<E: Extension> Workspace for OfflineReplicas<'_, E> {
    type Replica = OfflineReplica;

    fn empty_replica(&self, shard: LogId) -> Result<OfflineReplica, Fault> {
        let host = self.peers.host();
        let folder = StoreFolder(self.folder.join(format!("{shard}-{:x}", host.random())));
        let disk = RocksStore::open(&self.memory.engine, &folder.0)?;
        let store = Arc::new(Buffered::sharing(host.clone(), disk, &self.memory.rows));
        let parts = Parts::offline(shard, store, self.peers.clone());
        let replica = super::stack(Some(parts), LayerSettings::default(), self.extension).offline();
        Ok(OfflineReplica { replica, _folder: folder })
    }
}

impl AsRef<Offline> for OfflineReplica {
    fn as_ref(&self) -> &Offline {
        &self.replica
    }
}

impl Drop for StoreFolder {
    fn drop(&mut self) {
        let _otherwise_it_goes_with_its_parent = std::fs::remove_dir_all(&self.0);
    }
}

/// It opens no socket.
struct NoNetwork;

#[async_trait]
impl Network for NoNetwork {
    async fn listen(&self, _: &str) -> io::Result<Box<dyn Listener>> {
        Ok(Box::new(Self))
    }

    async fn connect(&self, _: &str) -> io::Result<Box<dyn Connection>> {
        Err(io::ErrorKind::NetworkUnreachable.into())
    }
}

#[async_trait]
impl Listener for NoNetwork {
    async fn accept(&mut self) -> io::Result<(Handshake, String)> {
        std::future::pending().await
    }
}

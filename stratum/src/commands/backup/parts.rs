//! What the commands share that copy a part of a backup into a running cluster.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::Path;
use std::sync::Arc;

use anyhow::Context;
use async_trait::async_trait;
use futures::{StreamExt, TryStreamExt, stream};
use stratum_cluster::backup::{Leap, RestorePoint};
use stratum_host::{Connection, Handshake, Listener, Network, real};
use stratum_net::{Identity, Peers};
use stratum_stack::{Offline, Parts};
use stratum_store::{BufferPool, Buffered, RocksEngine, RocksStore};
use stratum_types::{BootId, DiskId, Incarnation, LogId, NodeId, wire};
use tokio::runtime::Runtime;

use crate::cluster_file::Target;
use crate::commands::import::progress_bar;
use crate::commands::recover::Tokens;
use crate::commands::retrying::Retrying;
use crate::{Extension, node};

/// All stores together have this much for RocksDB, for buffered writes, and for cached rows.
const MEMORY_BYTES_EACH: usize = 32 << 20;

/// Shards as they were at one moment.
pub struct Rebuilt {
    pub shards: BTreeMap<LogId, Offline>,
    _runtime: Runtime,
}

/// Their stores go in `folder`.
pub fn rebuild(
    point: &RestorePoint,
    shards: BTreeSet<LogId>,
    folder: &Path,
    extension: &impl Extension,
) -> anyhow::Result<Rebuilt> {
    node::check_program(extension)?;
    node::huge_pages::forgo();
    node::free_memory::purge_eagerly();
    node::allow_all_open_files();
    std::fs::create_dir_all(folder)?;
    let (runtime, bar) =
        (real::event_loop()?, progress_bar("replaying", Some(shards.len() as u64)));
    let engine = RocksEngine::new(MEMORY_BYTES_EACH);
    let buffers = BufferPool::borrowing(MEMORY_BYTES_EACH, MEMORY_BYTES_EACH, engine.spare_bytes());
    let peers = runtime.block_on(no_peers(folder))?;
    let rebuild = async |shard: LogId| {
        let disk = RocksStore::open(&engine, &folder.join(shard.to_string()))?;
        let store = Arc::new(Buffered::sharing(peers.host().clone(), disk, &buffers));
        let parts = Parts::offline(shard, store, peers.clone());
        let replica = node::stack(Some(parts), Default::default(), extension).offline();
        let failed = || format!("cannot rebuild {shard} in {}", folder.display());
        point.rebuild(shard, &replica).await.with_context(failed)?;
        bar.inc(1);
        anyhow::Ok((shard, replica))
    };
    // One at a time, since each holds several objects of the backup in memory.
    let rebuilding = stream::iter(shards).then(rebuild);
    Ok(Rebuilt { shards: runtime.block_on(rebuilding.try_collect())?, _runtime: runtime })
}

/// Has the cluster choose the floor that the part's tokens leap to.
pub fn leap(target: &Target, point: &RestorePoint, tokens: &Tokens) -> anyhow::Result<Leap> {
    let origin = wire::encode(&point.origin(tokens.floor));
    Retrying::of(target, "restore a part of a backup")?.call("/v1/restore/leap", &origin)
}

async fn no_peers(folder: &Path) -> io::Result<Peers> {
    let incarnation = Incarnation { disk: DiskId(0), boot: BootId(0) };
    let (cluster, address) = Default::default();
    let identity = Identity { cluster, node: NodeId(1), incarnation, address };
    Peers::start(real::host_on(Box::new(NoNetwork), folder)?, identity, "").await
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

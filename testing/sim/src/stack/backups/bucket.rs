//! An archive that fails, is slow, and takes writes late.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use stratum_cluster::Node;
use stratum_cluster::backup::{Backups, Destination};
use stratum_host::sim::Sim;
use stratum_host::{Host, Task};
use stratum_services::backup::{Archive, MemoryArchive};
use stratum_types::LogId;
use tokio::sync::oneshot;

use crate::ms;
use crate::stack::workload::Workload;

#[derive(Clone, Default)]
pub(super) struct Bucket {
    pub objects: Arc<MemoryArchive>,
    pub trouble: Arc<Mutex<Trouble>>,
}

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Trouble {
    pub is_down: bool,
    pub is_full: bool,
    pub refuses_deletes: bool,
    /// The share of calls that fail, though a write may have landed.
    pub failures: f64,
    pub delay_max: Duration,
}

/// One node's way to the bucket. A write lands even if its sender is paused, or has died.
struct Access(Bucket, Sim, Host);

impl Access {
    async fn pass(&self) -> Result<(), String> {
        let trouble = *self.0.trouble.lock();
        self.2.sleep(self.1.between(ms(1)..ms(2) + trouble.delay_max)).await;
        match trouble.is_down || self.1.chance(trouble.failures) {
            true => Err("the archive fails".into()),
            false => Ok(()),
        }
    }
}

#[async_trait]
impl Archive for Access {
    async fn put(&self, name: &str, bytes: Bytes) -> Result<(), String> {
        self.pass().await?;
        let trouble = *self.0.trouble.lock();
        if trouble.is_full {
            return Err("the archive is full".into());
        }
        let (objects, name) = (self.0.objects.clone(), name.to_owned());
        let delay = self.1.between(ms(0)..ms(1) + trouble.delay_max);
        let (flight, (landed, landing)) = (self.1.sleep(delay), oneshot::channel());
        let writing = async move {
            flight.await;
            let _ = landed.send(objects.put(&name, bytes).await);
        };
        self.1.host().spawn(writing).detach();
        self.pass().await?;
        landing.await.expect("the test's machine never dies")
    }

    async fn get(&self, name: &str) -> Result<Option<Bytes>, String> {
        self.pass().await?;
        self.0.objects.get(name).await
    }

    async fn list(&self, folder: &str) -> Result<Vec<String>, String> {
        self.pass().await?;
        if folder == "map" {
            self.2.mark("backups.map_listed");
        }
        self.0.objects.list(folder).await
    }

    async fn delete(&self, name: &str) -> Result<(), String> {
        self.pass().await?;
        if self.0.trouble.lock().refuses_deletes {
            return Err("the archive refuses deletes".into());
        }
        self.0.objects.delete(name).await
    }
}

#[derive(Clone)]
pub(super) struct Archiver(pub Bucket, pub Sim);

impl Archiver {
    pub fn of(&self, node: &Node) -> Backups {
        let access = Arc::new(Access(self.0.clone(), self.1.clone(), node.host().clone()));
        Backups::new(node.clone(), Arc::new(move |_| Ok(access.clone())))
    }
}

#[async_trait]
impl Workload for Archiver {
    fn shard(&self) -> LogId {
        LogId(1)
    }

    fn open_frontend(&self, node: &Node) -> Option<Task> {
        let backups = self.of(node);
        Some(node.host().spawn(async move { backups.run().await }))
    }
}

pub(super) fn destination() -> Destination {
    Destination { url: "memory".into(), endpoint: None, region: None }
}

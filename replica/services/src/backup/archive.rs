//! Where backups go.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;

/// Named objects, as in a folder or a bucket. An error is a sentence that is fit for a log.
#[async_trait]
pub trait Archive: Send + Sync {
    /// Makes or replaces an object, whole and durably.
    async fn put(&self, name: &str, bytes: Bytes) -> Result<(), String>;

    async fn get(&self, name: &str) -> Result<Option<Bytes>, String>;

    /// The full names of the objects in `folder` and below it, in any order.
    async fn list(&self, folder: &str) -> Result<Vec<String>, String>;

    /// Succeeds if there is no such object.
    async fn delete(&self, name: &str) -> Result<(), String>;

    /// Another node has had answers from this place, so one that fails is worth waiting for from the start.
    fn be_patient(&self) {}
}

/// For tests and simulations.
#[derive(Default)]
pub struct MemoryArchive {
    pub objects: Mutex<BTreeMap<String, Bytes>>,
    pub is_down: AtomicBool,
    pub refuses_deletes: AtomicBool,
    /// It takes no object whose name begins with this.
    pub refused_prefix: Mutex<Option<&'static str>>,
}

impl MemoryArchive {
    fn with<T>(&self, work: impl FnOnce(&mut BTreeMap<String, Bytes>) -> T) -> Result<T, String> {
        match self.is_down.load(Relaxed) {
            true => Err("the archive is down".into()),
            false => Ok(work(&mut self.objects.lock())),
        }
    }
}

#[async_trait]
impl Archive for MemoryArchive {
    async fn put(&self, name: &str, bytes: Bytes) -> Result<(), String> {
        if self.refused_prefix.lock().is_some_and(|prefix| name.starts_with(prefix)) {
            return Err("the archive refuses that object".into());
        }
        self.with(|objects| _ = objects.insert(name.into(), bytes))
    }

    async fn get(&self, name: &str) -> Result<Option<Bytes>, String> {
        self.with(|objects| objects.get(name).cloned())
    }

    async fn list(&self, folder: &str) -> Result<Vec<String>, String> {
        let prefix = format!("{folder}/");
        self.with(|objects| objects.keys().filter(|it| it.starts_with(&prefix)).cloned().collect())
    }

    async fn delete(&self, name: &str) -> Result<(), String> {
        if self.refuses_deletes.load(Relaxed) {
            return Err("the archive refuses deletes".into());
        }
        self.with(|objects| _ = objects.remove(name))
    }
}

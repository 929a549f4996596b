//! A MetaStore whose calls take a little time, so that nodes can race for it.

use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use stratum_host::Host;
use stratum_log::{MemoryMetaStore, MetaError, MetaStore, Swap, Version, Versioned};
use stratum_types::NodeId;
use tokio::sync::watch;

use crate::cluster::ms;

pub struct Distant {
    pub host: Host,
    pub store: Arc<MemoryMetaStore>,
}

impl Distant {
    async fn call<T>(&self, call: impl Future<Output = T>) -> T {
        self.host.sleep(self.host.jitter(ms(1))).await;
        let answer = call.await;
        self.host.sleep(self.host.jitter(ms(1))).await;
        answer
    }
}

#[async_trait]
impl MetaStore for Distant {
    async fn read(&self, key: &str) -> Result<Versioned, MetaError> {
        self.call(self.store.read(key)).await
    }

    async fn swap(&self, key: &str, expected: Version, value: Bytes) -> Result<Swap, MetaError> {
        self.call(self.store.swap(key, expected, value)).await
    }

    fn watch(&self, key: &str) -> watch::Receiver<Versioned> {
        self.store.watch(key)
    }

    fn leader(&self) -> Option<NodeId> {
        None
    }
}

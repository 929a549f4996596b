//! A MetaStore for tests.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use stratum_types::NodeId;
use tokio::sync::watch;

use crate::{MetaError, MetaStore, REGISTER_BYTES_MAX, Swap, Version, Versioned};

/// Registers in this process's memory, which several simulated nodes can share.
#[derive(Default)]
pub struct MemoryMetaStore {
    registers: Mutex<BTreeMap<String, watch::Sender<Versioned>>>,
    down: AtomicBool,
}

impl MemoryMetaStore {
    /// While it is down, every read and swap fails.
    pub fn set_down(&self, down: bool) {
        self.down.store(down, Relaxed);
    }

    fn register(&self, key: &str) -> watch::Sender<Versioned> {
        self.registers.lock().entry(key.into()).or_default().clone()
    }

    fn check_up(&self) -> Result<(), MetaError> {
        if self.down.load(Relaxed) { Err(MetaError("a test took it down".into())) } else { Ok(()) }
    }
}

#[async_trait]
impl MetaStore for MemoryMetaStore {
    async fn read(&self, key: &str) -> Result<Versioned, MetaError> {
        self.check_up()?;
        Ok(self.register(key).borrow().clone())
    }

    async fn swap(&self, key: &str, expected: Version, value: Bytes) -> Result<Swap, MetaError> {
        self.check_up()?;
        if key.len() + value.len() > REGISTER_BYTES_MAX {
            return Err(MetaError("that is too much for a register".into()));
        }
        let (register, written) = (self.register(key), Versioned { version: expected + 1, value });
        let done = register.send_if_modified(|held| {
            let matches = held.version == expected;
            if matches {
                *held = written.clone();
            }
            matches
        });
        Ok(if done { Swap::Done(written) } else { Swap::Lost(register.borrow().clone()) })
    }

    fn watch(&self, key: &str) -> watch::Receiver<Versioned> {
        self.register(key).subscribe()
    }

    fn leader(&self) -> Option<NodeId> {
        None
    }
}

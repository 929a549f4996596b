//! The store below the buffers, as threads that must not wait for the disk may use it.
//!
//! To ask RocksDB its size, to release a snapshot and to close it all take a lock that it holds
//! across some I/O, and closing waits for compactions too. So those are done on another thread.

use std::ops::Deref;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};

use stratum_host::Host;

use crate::Store;

/// A share in something whose drop may block.
pub(super) struct DroppedAside<T: Send + 'static> {
    value: Option<T>,
    host: Host,
}

impl<T: Send> DroppedAside<T> {
    pub fn new(host: &Host, value: T) -> Self {
        Self { value: Some(value), host: host.clone() }
    }
}

impl<T: Send> Deref for DroppedAside<T> {
    type Target = T;

    fn deref(&self) -> &T {
        self.value.as_ref().expect("only a drop takes it")
    }
}

impl<T: Send> Drop for DroppedAside<T> {
    fn drop(&mut self) {
        let value = self.value.take();
        drop(self.host.unblock(move || drop(value)));
    }
}

/// A store's size, as of the last change to it or the last question.
#[derive(Default)]
pub(super) struct KnownSize {
    bytes: AtomicU64,
    is_being_measured: AtomicBool,
}

impl KnownSize {
    /// *Slow.*
    pub fn measure(&self, store: &dyn Store) {
        self.bytes.store(store.size(), SeqCst);
    }

    /// Also has it measured again, since compaction changes it.
    pub fn get(self: &Arc<Self>, host: &Host, store: &Arc<dyn Store>) -> u64 {
        if !self.is_being_measured.swap(true, SeqCst) {
            let (size, store) = (self.clone(), store.clone());
            drop(host.unblock(move || {
                size.measure(&*store);
                size.is_being_measured.store(false, SeqCst);
            }));
        }
        self.bytes.load(SeqCst)
    }
}

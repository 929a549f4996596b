//! The memory that the buffers of a node's stores share. Else it would grow with the number of
//! shards, which a table's owner chooses.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

/// A store alone may have two buffers of the full size. Once all stores together hold that much,
/// each buffer is full at an even share of that size. So they never hold over twice as much.
#[derive(Clone)]
pub struct BufferPool(Arc<Totals>);

struct Totals {
    buffer_bytes_max: usize,
    bytes: AtomicUsize,
    stores: AtomicUsize,
}

/// One store's part, which counts until it is dropped.
pub(super) struct Share {
    pool: Arc<Totals>,
    bytes: AtomicUsize,
}

impl BufferPool {
    pub fn new(buffer_bytes_max: usize) -> Self {
        Self(Arc::new(Totals { buffer_bytes_max, bytes: 0.into(), stores: 0.into() }))
    }

    pub(super) fn join(&self) -> Share {
        self.0.stores.fetch_add(1, Relaxed);
        Share { pool: self.0.clone(), bytes: 0.into() }
    }
}

impl Share {
    /// What the store's buffers hold now.
    pub fn set(&self, bytes: usize) {
        self.pool.bytes.fetch_add(bytes.wrapping_sub(self.bytes.swap(bytes, Relaxed)), Relaxed);
    }

    pub fn buffer_bytes_max(&self) -> usize {
        let Totals { buffer_bytes_max, bytes, stores } = &*self.pool;
        match bytes.load(Relaxed) / 2 < *buffer_bytes_max {
            true => *buffer_bytes_max,
            false => buffer_bytes_max / stores.load(Relaxed),
        }
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        self.set(0);
        self.pool.stores.fetch_sub(1, Relaxed);
    }
}

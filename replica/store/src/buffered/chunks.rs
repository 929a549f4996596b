//! The memory that a store's buffers hand on to each other.
//!
//! The allocator would give a drained buffer back to the system, and the next would fault it in again
//! on the apply thread. In a virtual machine one such fault can take milliseconds.

use std::sync::Arc;

use parking_lot::Mutex;

pub(super) const CHUNK_BYTES: usize = 64 << 10;

#[derive(Clone, Default)]
pub(super) struct SpareChunks(Arc<Mutex<Vec<Vec<u8>>>>);

impl SpareChunks {
    pub fn is_empty(&self) -> bool {
        self.0.lock().is_empty()
    }

    /// An empty one.
    pub fn take(&self) -> Vec<u8> {
        self.0.lock().pop().unwrap_or_else(|| Vec::with_capacity(CHUNK_BYTES))
    }

    /// Keeps these, and frees those that were not needed since the last call.
    pub fn replace_with(&self, chunks: impl Iterator<Item = Vec<u8>>) {
        let mut chunks = Vec::from_iter(chunks.filter(|chunk| chunk.capacity() == CHUNK_BYTES));
        chunks.iter_mut().for_each(Vec::clear);
        std::mem::swap(&mut chunks, &mut self.0.lock());
    }
}

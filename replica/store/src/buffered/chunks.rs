//! The memory that a store's buffers hand on to each other.
//!
//! The allocator would give a drained buffer back to the system, and the next would fault it in again
//! on the apply thread. In a virtual machine one such fault can take milliseconds.

use std::sync::Arc;

use parking_lot::Mutex;

pub(super) const CHUNK_BYTES: usize = 64 << 10;

#[derive(Clone, Default)]
pub(super) struct SpareChunks(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    chunks: Vec<Vec<u8>>,
    /// Whether the newest buffer has taken one.
    are_wanted: bool,
}

impl SpareChunks {
    /// The same, for a new buffer.
    pub fn handed_on(&self) -> Self {
        self.0.lock().are_wanted = false;
        self.clone()
    }

    pub fn is_empty(&self) -> bool {
        self.0.lock().chunks.is_empty()
    }

    /// An empty one.
    pub fn take(&self) -> Vec<u8> {
        let mut state = self.0.lock();
        state.are_wanted = true;
        state.chunks.pop().unwrap_or_else(|| Vec::with_capacity(CHUNK_BYTES))
    }

    /// Frees those that it has. It keeps these in their place, unless the store has gone quiet.
    pub fn replace_with(&self, chunks: impl Iterator<Item = Vec<u8>>) {
        let are_wanted = self.0.lock().are_wanted;
        let is_kept = |chunk: &Vec<u8>| are_wanted && chunk.capacity() == CHUNK_BYTES;
        let mut chunks = Vec::from_iter(chunks.filter(is_kept));
        chunks.iter_mut().for_each(Vec::clear);
        std::mem::swap(&mut chunks, &mut self.0.lock().chunks);
    }
}

//! For a store that wraps another, and must know when that one's contents are replaced.

use std::sync::Arc;

use crate::{Checkpoint, Incoming, Snapshot, StoreError};

/// Receives into `files`, and leaves installing them to `install`.
pub(crate) fn relay(
    files: Box<dyn Incoming>,
    install: impl FnOnce(Box<dyn Incoming>) -> Result<(), StoreError> + Send + Sync + 'static,
) -> Box<dyn Incoming> {
    Box::new(Relay { files, install })
}

struct Relay<F> {
    files: Box<dyn Incoming>,
    install: F,
}

impl<F> Incoming for Relay<F>
where
    F: FnOnce(Box<dyn Incoming>) -> Result<(), StoreError> + Send + Sync,
{
    fn append(&mut self, file: &str, bytes: &[u8]) -> Result<(), StoreError> {
        self.files.append(file, bytes)
    }

    fn take_all(&mut self, checkpoint: &dyn Checkpoint) -> Result<(), StoreError> {
        self.files.take_all(checkpoint)
    }

    fn absorb(&mut self) -> Result<(), StoreError> {
        self.files.absorb()
    }

    fn is_merging(&self) -> bool {
        self.files.is_merging()
    }

    fn absorbed(&self) -> Option<Arc<dyn Snapshot>> {
        self.files.absorbed()
    }

    fn install(self: Box<Self>) -> Result<(), StoreError> {
        (self.install)(self.files)
    }
}

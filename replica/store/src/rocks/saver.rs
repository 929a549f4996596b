//! Moves a sorted file to the disk and checks it, while its later rows are being written.
//!
//! That takes as long as to write them. On one thread, the two would limit how fast a replica can play.

use std::sync::mpsc::{SyncSender, sync_channel};
use std::thread::{Builder, Scope, ScopedJoinHandle};

use parking_lot::Mutex;

use super::draft::Draft;
use super::read_back::{Blocks, ReadBack};
use crate::StoreError;

/// A file with no more steps is not worth a thread.
const OWN_STEPS_MAX: usize = 16;
/// Each is in memory until it is saved.
const STEPS_AHEAD_MAX: usize = 2;

pub(super) struct Saver {
    pub draft: Draft,
    pub read_back: ReadBack,
}

impl Saver {
    fn save(&mut self, blocks: Blocks) -> Result<(), StoreError> {
        self.read_back.expect(blocks);
        self.draft.move_to_disk()?;
        self.read_back.catch_up(&self.draft)
    }

    /// Returns the sum of the checksums of all rows that it has found in the file.
    pub fn finish(mut self, last: Blocks) -> Result<u32, StoreError> {
        self.save(last)?;
        self.read_back.finish(&self.draft)
    }
}

/// Has one file's steps saved in order: the first on the caller's thread, and the rest on another, if
/// one is to be had.
pub(super) struct Steps<'scope, 'env> {
    scope: &'scope Scope<'scope, 'env>,
    saver: &'env Mutex<Saver>,
    count: usize,
    aside: Option<(SyncSender<Blocks>, ScopedJoinHandle<'scope, Result<(), StoreError>>)>,
}

impl<'scope, 'env> Steps<'scope, 'env> {
    pub fn new(scope: &'scope Scope<'scope, 'env>, saver: &'env Mutex<Saver>) -> Self {
        Self { scope, saver, count: 0, aside: None }
    }

    /// A failure may be told only by a later call.
    pub fn save(&mut self, blocks: Blocks) -> Result<(), StoreError> {
        self.count += 1;
        if self.count == OWN_STEPS_MAX * stratum_host::knob("K_OWN", 1) as usize {
            let (saver, (sender, steps)) = (self.saver, sync_channel(STEPS_AHEAD_MAX));
            let saving = move || steps.into_iter().try_for_each(|it| saver.lock().save(it));
            let thread = Builder::new().name("saver".into()).spawn_scoped(self.scope, saving);
            self.aside = thread.ok().map(|thread| (sender, thread));
        }
        match &self.aside {
            Some((sender, _)) => sender.send(blocks).or_else(|_has_failed| self.finish()),
            None => self.saver.lock().save(blocks),
        }
    }

    /// Waits until all are saved.
    pub fn finish(&mut self) -> Result<(), StoreError> {
        let Some((sender, thread)) = self.aside.take() else { return Ok(()) };
        drop(sender);
        thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    }
}

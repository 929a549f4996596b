//! The writes that wait for a commit.

use std::collections::VecDeque;
use std::sync::Arc;

use super::{Batch, Change};
use crate::storage::{Failed, Summary};

/// What a write counts for apart from its records, so that empty ones fill the queue too.
const WRITE_OVERHEAD_BYTES: usize = 128;

pub type OnDurable = Box<dyn FnOnce(Result<Summary, Failed>) + Send>;

pub struct Queued {
    pub change: Change,
    pub batch: Option<Arc<Batch>>,
    pub on_durable: OnDurable,
}

impl Queued {
    pub fn bytes(&self) -> usize {
        WRITE_OVERHEAD_BYTES + self.batch.as_ref().map_or(0, |batch| batch.stored_bytes)
    }

    fn forgets(&self) -> bool {
        matches!(self.change, Change::Forget { .. })
    }
}

#[derive(Default)]
pub struct Queue {
    waiting: VecDeque<Queued>,
    /// Of the writes that are waiting, and those that are taken but not finished.
    unfinished_bytes: usize,
    unfinished_forgets: usize,
}

impl Queue {
    pub fn push(&mut self, write: Queued) {
        self.unfinished_bytes += write.bytes();
        self.unfinished_forgets += usize::from(write.forgets());
        self.waiting.push_back(write);
    }

    /// The oldest writes, up to the one that passes `bytes_max`.
    pub fn take(&mut self, bytes_max: usize) -> Vec<Queued> {
        let (mut taken, mut bytes) = (Vec::new(), 0);
        while bytes <= bytes_max
            && let Some(write) = self.waiting.pop_front()
        {
            bytes += write.bytes();
            taken.push(write);
        }
        taken
    }

    pub fn finish(&mut self, write: &Queued) {
        self.unfinished_bytes -= write.bytes();
        self.unfinished_forgets -= usize::from(write.forgets());
    }

    pub fn is_forgetting(&self) -> bool {
        self.unfinished_forgets > 0
    }

    pub fn unfinished_bytes(&self) -> usize {
        self.unfinished_bytes
    }
}

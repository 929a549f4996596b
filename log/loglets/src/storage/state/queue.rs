//! The writes that wait for a commit.

use std::collections::VecDeque;
use std::sync::Arc;

use stratum_host::Instant;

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
    /// When the next commit must begin. It is set just while some wait.
    due: Option<Instant>,
    last_taken: Instant,
    /// Of the writes that are waiting, and those that are taken but not finished.
    unfinished_bytes: usize,
    unfinished_forgets: usize,
}

impl Queue {
    pub fn push(&mut self, write: Queued, due: Instant) {
        self.due = Some(self.due.map_or(due, |known| known.min(due)));
        self.unfinished_bytes += write.bytes();
        self.unfinished_forgets += usize::from(write.forgets());
        self.waiting.push_back(write);
    }

    pub fn due(&self) -> Option<Instant> {
        self.due
    }

    /// When the last commit began.
    pub fn last_taken(&self) -> Instant {
        self.last_taken
    }

    /// If any is due, the oldest writes, up to the one that passes `bytes_max`.
    pub fn take_due(&mut self, bytes_max: usize, now: Instant) -> Vec<Queued> {
        if self.due.is_none_or(|due| now < due) {
            return Vec::new();
        }
        self.last_taken = now;
        let (mut taken, mut bytes) = (Vec::new(), 0);
        while bytes <= bytes_max
            && let Some(write) = self.waiting.pop_front()
        {
            bytes += write.bytes();
            taken.push(write);
        }
        self.due.take_if(|_| self.waiting.is_empty());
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

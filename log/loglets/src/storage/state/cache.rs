//! Records in memory: all that are not durable yet, and the latest that are.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use stratum_log::{LogletId, Offset, Record};

use super::runs::Runs;
use crate::storage::format::stored_bytes;

/// About what it costs in memory to keep track of one write, and of one record.
const BATCH_OVERHEAD_BYTES: usize = 256;
const RECORD_OVERHEAD_BYTES: usize = 64;

/// The records of one write.
pub struct Batch {
    /// Counts batches in the order in which they were written.
    serial: u64,
    pub loglet: LogletId,
    pub first: Offset,
    pub records: Vec<Record>,
    pub stored_bytes: usize,
}

impl Batch {
    pub fn offsets(&self) -> Range<Offset> {
        self.first..self.first + self.records.len() as u64
    }

    fn memory_bytes(&self) -> usize {
        BATCH_OVERHEAD_BYTES + self.records.len() * RECORD_OVERHEAD_BYTES + self.stored_bytes
    }
}

impl PartialEq for Batch {
    fn eq(&self, other: &Self) -> bool {
        self.serial == other.serial
    }
}

impl Eq for Batch {}

#[derive(Default)]
pub struct Cache {
    runs: Runs<Arc<Batch>>,
    /// The batches that may be evicted, oldest first.
    durable: VecDeque<Arc<Batch>>,
    durable_bytes: usize,
    next_serial: u64,
    first_undurable_serial: u64,
}

impl Cache {
    /// Holds `records` at least until they are reported durable or evicted.
    pub fn add(&mut self, loglet: LogletId, first: Offset, records: Vec<Record>) -> Arc<Batch> {
        let stored_bytes = records.iter().map(stored_bytes).sum();
        let batch =
            Arc::new(Batch { serial: self.next_serial, loglet, first, records, stored_bytes });
        self.next_serial += 1;
        self.runs.insert(loglet, batch.offsets(), batch.clone());
        batch
    }

    pub fn mark_durable(&mut self, batch: Arc<Batch>, bytes_max: usize) {
        self.first_undurable_serial = batch.serial + 1;
        self.durable_bytes += batch.memory_bytes();
        self.durable.push_back(batch);
        while self.durable_bytes > bytes_max
            && let Some(oldest) = self.durable.pop_front()
        {
            self.durable_bytes -= oldest.memory_bytes();
            self.evict(&oldest);
        }
    }

    pub fn evict(&mut self, batch: &Arc<Batch>) {
        self.runs.remove(batch.loglet, batch.offsets(), |held| held == batch);
    }

    pub fn forget_durable(&mut self, loglet: LogletId, offsets: Range<Offset>) {
        self.runs.remove(loglet, offsets, |held| held.serial < self.first_undurable_serial);
    }

    pub fn forget_durable_loglets(&mut self, loglets: Range<LogletId>) {
        for loglet in self.runs.loglets(loglets) {
            self.forget_durable(loglet, Offset::ZERO..Offset::MAX);
        }
    }

    /// The records from the start of `offsets` up to the first that is not in memory.
    pub fn contiguous(
        &self,
        loglet: LogletId,
        offsets: Range<Offset>,
    ) -> impl Iterator<Item = &Record> {
        self.runs.contiguous(loglet, offsets).flat_map(|(run, batch)| {
            &batch.records[(run.start - batch.first) as usize..(run.end - batch.first) as usize]
        })
    }

    pub fn first_gap(&self, loglet: LogletId, offsets: Range<Offset>) -> Option<Range<Offset>> {
        self.runs.first_gap(loglet, offsets)
    }
}

//! What the sequencer has sent to one log server, and what may go next.

use std::collections::VecDeque;
use std::sync::Arc;

use stratum_log::{LogletId, Offset, Record};
use stratum_types::{Incarnation, NodeId};

use super::messages::{Pass, Store};
use crate::copies::Progress;

/// Large enough that a message's own cost is lost in it, and small enough to overlap with others.
const BATCH_BYTES_MAX: usize = 512 << 10;
/// The most that a server may owe an answer for: 50 ms at 150 MB/s.
const WINDOW_BYTES_MAX: usize = 8 << 20;

/// Records that travel together.
pub(super) struct Batch {
    first: Offset,
    records: Arc<Vec<Record>>,
    pub bytes: usize,
}

impl Batch {
    pub fn cut_from(waiting: &mut VecDeque<Record>, first: Offset) -> Self {
        let (count, bytes) = measure_batch(waiting.iter());
        Self { first, records: Arc::new(waiting.drain(..count).collect()), bytes }
    }

    pub fn end(&self) -> Offset {
        self.first + self.records.len() as u64
    }
}

/// How many of `records` make a batch, and their weight.
pub(super) fn measure_batch<'a>(records: impl Iterator<Item = &'a Record>) -> (usize, usize) {
    let (mut count, mut bytes) = (0, 0);
    for record in records {
        (count, bytes) = (count + 1, bytes + record.weight());
        if bytes >= BATCH_BYTES_MAX {
            break;
        }
    }
    (count, bytes)
}

pub(super) struct Stream {
    loglet: LogletId,
    pub server: NodeId,
    life: Incarnation,
    /// Nothing is sent while this is set, so that nothing piles up.
    pub down: bool,
    /// Each record below this was sent, or is committed.
    sent: Offset,
    pass: Pass,
    /// The commit point last sent.
    announced: Offset,
    /// The end and the weight of each batch that awaits an answer.
    window: VecDeque<(Offset, usize)>,
    window_bytes: usize,
    /// The best that the server has reported.
    reported: Progress,
    heard_since_probe_time: bool,
}

impl Stream {
    pub fn new(loglet: LogletId, server: NodeId, life: Incarnation) -> Self {
        Self {
            loglet,
            server,
            life,
            down: false,
            sent: Offset::ZERO,
            pass: 0,
            announced: Offset::ZERO,
            window: VecDeque::new(),
            window_bytes: 0,
            reported: Progress { tail: Offset::ZERO, committed: Offset::ZERO },
            heard_since_probe_time: false,
        }
    }

    /// Each record below this is either committed or durable on the server.
    pub fn stored(&self) -> Offset {
        self.reported.tail
    }

    /// Whether it is up, and has yet to say that it knows all up to `tail` to be committed.
    pub fn lags(&self, tail: Offset) -> bool {
        !self.down && self.reported.committed < tail
    }

    pub fn note(&mut self, progress: Progress) {
        self.heard_since_probe_time |= progress.tail > self.reported.tail;
        self.reported.tail = self.reported.tail.max(progress.tail);
        self.reported.committed = self.reported.committed.max(progress.committed);
        while let Some((_, bytes)) = self.window.pop_front_if(|(end, _)| *end <= progress.tail) {
            self.window_bytes -= bytes;
        }
    }

    pub fn rewind(&mut self, from: Offset, pass: Pass) {
        if pass != self.pass {
            return;
        }
        self.pass += 1;
        self.sent = self.sent.min(from);
        while let Some((_, bytes)) = self.window.pop_back_if(|(end, _)| *end > from) {
            self.window_bytes -= bytes;
        }
    }

    /// Passes over the records that were committed without it. Returns whether there were any.
    pub fn skip_to(&mut self, committed: Offset) -> bool {
        let skipped = self.sent < committed;
        self.sent = self.sent.max(committed);
        skipped
    }

    /// The next batch, or else news of a commit, if the window has room.
    pub fn next_store(&mut self, batches: &VecDeque<Batch>, committed: Offset) -> Option<Store> {
        if self.down || self.window_bytes >= WINDOW_BYTES_MAX {
            return None;
        }
        let Some(batch) = batches.get(batches.partition_point(|it| it.end() <= self.sent)) else {
            return (self.announced < committed).then(|| self.notice(committed));
        };
        self.sent = batch.end();
        self.window.push_back((batch.end(), batch.bytes));
        self.window_bytes += batch.bytes;
        Some(Store { first: batch.first, records: batch.records.clone(), ..self.notice(committed) })
    }

    /// A probe travels behind all that was sent, so its answer tells a loss from a slow disk.
    pub fn probe_if_quiet(&mut self, tail: Offset, committed: Offset) -> Option<Store> {
        let quiet = !std::mem::take(&mut self.heard_since_probe_time);
        (quiet && self.lags(tail))
            .then(|| Store { probe: Some(self.pass), ..self.notice(committed) })
    }

    fn notice(&mut self, committed: Offset) -> Store {
        self.announced = committed;
        let Self { loglet, life, sent, .. } = *self;
        Store { loglet, life, first: sent, committed, records: Arc::default(), probe: None }
    }
}

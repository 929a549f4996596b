//! Gets each append into the log once and in order, and learns where it went.
//!
//! Nothing acknowledges an append. While any is pending, the appender reads the log and looks for
//! its own IDs. If it reaches the end of a segment first, the rest did not get in, and go to the
//! next segment. So a seal, whoever made it and whatever it caught, needs no case of its own.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use stratum_host::Counter;
use stratum_types::Position;
use tokio::sync::Notify;

use super::shared::{REREAD_PAUSE, Shared};
use crate::{AppendError, AppendId, Loglet, PAYLOAD_BYTES_MAX, Record, SegmentNumber};

/// Beyond the usual bound, so that urgent entries fit when that is reached.
const URGENT_BYTES_MAX: usize = 2 * PAYLOAD_BYTES_MAX;
const SCAN_BYTES_MAX: usize = 1 << 20;

type OnOutcome = Box<dyn FnOnce(Result<Position, AppendError>) + Send>;

pub(super) struct Appender {
    log: Arc<Shared>,
    writer: u64,
    pending_bytes_max: usize,
    queue: Mutex<Queue>,
    to_hand_over: Notify,
    to_resolve: Notify,
    committed: Counter,
    refused: Counter,
}

#[derive(Default)]
struct Queue {
    /// The appends that have no outcome yet, in call order.
    pending: VecDeque<(Record, OnOutcome)>,
    pending_bytes: usize,
    next_sequence: u64,
    /// There is one just while some of `pending` are with a loglet.
    attempt: Option<Attempt>,
}

/// One loglet's chance to take the pending appends. No other gets any until this is over.
struct Attempt {
    segment: SegmentNumber,
    loglet: Arc<dyn Loglet>,
    /// How many appends, from the front of the queue, the loglet was given.
    handed: usize,
    /// None of those is in the log before this.
    scanned: Position,
}

impl Appender {
    pub fn new(log: Arc<Shared>, pending_bytes_max: usize) -> Arc<Self> {
        Arc::new(Self {
            writer: log.host.random(),
            pending_bytes_max,
            queue: Mutex::default(),
            to_hand_over: Notify::new(),
            to_resolve: Notify::new(),
            committed: log.metrics.counter("log_appends", "Appends from this node that committed"),
            refused: log.metrics.counter("log_appends_refused", "Appends that this node refused"),
            log,
        })
    }

    pub fn append(&self, payload: Bytes, on_outcome: OnOutcome) {
        self.enqueue(payload, on_outcome, self.pending_bytes_max);
    }

    pub fn append_urgent(&self, payload: Bytes, on_outcome: OnOutcome) {
        self.enqueue(payload, on_outcome, self.pending_bytes_max + URGENT_BYTES_MAX);
    }

    pub fn has_pending(&self) -> bool {
        !self.queue.lock().pending.is_empty()
    }

    fn enqueue(&self, payload: Bytes, on_outcome: OnOutcome, pending_bytes_max: usize) {
        if payload.len() > PAYLOAD_BYTES_MAX {
            return self.refuse(on_outcome, AppendError::TooLarge(payload.len()));
        }
        if let Some(why) = self.log.outage() {
            return self.refuse(on_outcome, why.into());
        }
        let mut queue = self.queue.lock();
        if queue.pending_bytes >= pending_bytes_max {
            drop(queue);
            return self.refuse(on_outcome, AppendError::Overloaded);
        }
        let id = AppendId { writer: self.writer, sequence: queue.next_sequence };
        let record = Record { id, payload };
        queue.next_sequence += 1;
        queue.pending_bytes += record.weight();
        queue.pending.push_back((record, on_outcome));
        self.to_hand_over.notify_one();
    }

    fn refuse(&self, on_outcome: OnOutcome, error: AppendError) {
        self.refused.inc();
        on_outcome(Err(error));
    }

    /// Gives a loglet whatever is waiting, as one run.
    pub async fn hand_over(self: Arc<Self>) {
        loop {
            self.to_hand_over.notified().await;
            let Queue { pending, attempt, .. } = &mut *self.queue.lock();
            if pending.len() == attempt.as_ref().map_or(0, |attempt| attempt.handed) {
                continue;
            }
            let attempt = attempt.get_or_insert_with(|| self.begin_attempt());
            let waiting = pending.range(attempt.handed..).map(|(record, _)| record.clone());
            attempt.loglet.append(waiting.collect());
            attempt.handed = pending.len();
        }
    }

    fn begin_attempt(&self) -> Attempt {
        let (committed, view) = (self.log.committed(), self.log.view());
        let (segment, loglet) = view.live();
        self.to_resolve.notify_one();
        let scanned = committed.max(segment.start);
        Attempt { segment: segment.number, loglet: loglet.clone(), handed: 0, scanned }
    }

    /// Reads on while there is an attempt. Only this task ends one.
    pub async fn resolve(self: Arc<Self>) {
        loop {
            let attempt = self.queue.lock().attempt.as_ref().map(|it| (it.segment, it.scanned));
            let Some((segment, scanned)) = attempt else {
                self.to_resolve.notified().await;
                continue;
            };
            if !self.log.reach(scanned + 1, segment).await {
                self.log.host.mark("log.appends_sent_again");
                self.queue.lock().attempt = None;
                self.to_hand_over.notify_one();
                continue;
            }
            self.scan(segment, scanned).await;
            stratum_host::yield_now().await;
        }
    }

    /// Unlike a reader, this looks below the trim point too, for as long as the records are there.
    async fn scan(&self, segment: SegmentNumber, from: Position) {
        let (committed, view) = (self.log.committed(), self.log.view());
        let Some(segment) = view.chain.segment(segment) else { return self.give_up() };
        match view.read(segment, from, committed, SCAN_BYTES_MAX).await {
            Ok(records) => self.recognise(from, &records),
            Err(_) if from < view.chain.trimmed() => self.give_up(),
            Err(_) => self.log.host.sleep(REREAD_PAUSE).await,
        }
    }

    fn recognise(&self, first: Position, records: &[Record]) {
        let mut found = Vec::new();
        let mut queue = self.queue.lock();
        for (record, index) in records.iter().zip(0..) {
            let Some((oldest, _)) = queue.pending.front() else { break };
            if record.id == oldest.id {
                found.push((queue.take_oldest(), first + index));
            } else if record.id.writer == self.writer {
                // Only an append that was given up on may turn up out of turn.
                let (ours, expected) = (record.id.sequence, oldest.id.sequence);
                assert!(ours < expected, "a loglet took append {ours} before {expected}");
            }
        }
        if let Some(attempt) = &mut queue.attempt {
            attempt.scanned = first + records.len() as u64;
        }
        drop(queue);
        self.committed.inc_by(found.len() as u64);
        found.into_iter().for_each(|(on_outcome, position)| on_outcome(Ok(position)));
    }

    /// The part of the log that would tell is gone.
    fn give_up(&self) {
        self.log.host.mark("log.outcome_unknown");
        let mut unknown = Vec::new();
        let mut queue = self.queue.lock();
        while queue.attempt.is_some() {
            unknown.push(queue.take_oldest());
        }
        drop(queue);
        unknown.into_iter().for_each(|on_outcome| on_outcome(Err(AppendError::OutcomeUnknown)));
    }
}

impl Queue {
    /// Removes the oldest append, which a loglet was given.
    fn take_oldest(&mut self) -> OnOutcome {
        let attempt = self.attempt.as_mut().expect("an append in the log was handed over");
        attempt.handed -= 1;
        if attempt.handed == 0 {
            self.attempt = None;
        }
        let (record, on_outcome) = self.pending.pop_front().expect("a handed append is pending");
        self.pending_bytes -= record.weight();
        on_outcome
    }
}

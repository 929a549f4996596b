//! The replies that one stream is owed, and those that are ready to go.

use stratum_host::Counter;
use stratum_table_api::pb::reply::Response;
use stratum_table_api::pb::{Code, Failure};
use stratum_table_api::{Batch, BatchWriter};

/// For reads, and again for writes, so that neither crowds out the other.
const OWED_CALLS_MAX: usize = 32_768;
const OWED_BYTES_MAX: usize = 32 << 20;

/// Either is about a millisecond's work, after which other streams get their turn.
const BATCH_REPLIES_MAX: usize = 512;
const BATCH_BYTES_MAX: usize = 128 << 10;

pub(super) struct Outbox {
    batch: BatchWriter,
    replies: usize,
    reads: Debt,
    writes: Debt,
    failures: Counter,
}

#[derive(Default)]
struct Debt {
    calls: usize,
    bytes: usize,
}

/// A call that was let in. Replying uses this up, so no call is answered twice.
pub(super) struct Owed {
    tag: u64,
    bytes: usize,
    is_write: bool,
}

impl Outbox {
    pub fn new(failures: Counter) -> Self {
        let (batch, reads, writes) = Default::default();
        Self { batch, replies: 0, reads, writes, failures }
    }

    /// Lets in a call of this size, unless the stream is owed too much already.
    pub fn owe(&mut self, tag: u64, bytes: usize, is_write: bool) -> Result<Owed, Failure> {
        let debt = self.debt(is_write);
        if debt.calls >= OWED_CALLS_MAX || debt.bytes >= OWED_BYTES_MAX {
            let why = "this stream has too many calls in flight; back off, then retry";
            return Err(Code::Overloaded.because(why));
        }
        debt.calls += 1;
        debt.bytes += bytes;
        Ok(Owed { tag, bytes, is_write })
    }

    /// Answers a call that was not let in.
    pub fn turn_away(&mut self, tag: u64, failure: Failure) {
        self.failures.inc();
        self.replies += 1;
        self.batch.reply(tag, &Response::Failure(failure));
    }

    pub fn fail(&mut self, owed: Owed, failure: Failure) {
        self.reply(owed, &Response::Failure(failure));
    }

    pub fn reply(&mut self, owed: Owed, response: &Response) {
        if matches!(response, Response::Failure(_)) {
            self.failures.inc();
        }
        response.encode(self.begin(owed, response.encoded_len()));
    }

    /// Begins a reply, to which the caller adds a response field of `length` bytes.
    pub fn begin(&mut self, owed: Owed, length: usize) -> &mut Vec<u8> {
        let debt = self.debt(owed.is_write);
        debt.calls -= 1;
        debt.bytes -= owed.bytes;
        self.replies += 1;
        self.batch.begin(owed.tag, length)
    }

    pub fn is_empty(&self) -> bool {
        self.replies == 0
    }

    pub fn is_full(&self) -> bool {
        self.replies >= BATCH_REPLIES_MAX || self.batch.bytes() >= BATCH_BYTES_MAX
    }

    pub fn is_settled(&self) -> bool {
        self.replies + self.reads.calls + self.writes.calls == 0
    }

    pub fn take(&mut self) -> Option<Batch> {
        self.replies = 0;
        self.batch.take()
    }

    fn debt(&mut self, is_write: bool) -> &mut Debt {
        if is_write { &mut self.writes } else { &mut self.reads }
    }
}

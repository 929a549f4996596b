//! The replies that one stream is owed, and those that are ready to go.

use std::sync::{Arc, LazyLock};

use stratum_access::{Charge, SMALL_BYTES_MAX};
use stratum_stack::ClientId;
use stratum_table_api::pb::{Code, Failure};
use stratum_table_api::shallow::reply::Response;
use stratum_table_api::{Batch, BatchWriter};

use super::Frontend;

/// For reads, and again for writes, so that neither crowds out the other.
const OWED_BYTES_MAX: usize = 32 << 20;
/// What a call in flight takes besides its own bytes, roughly.
const CALL_OVERHEAD: usize = 512;

/// Either is about a millisecond's work, after which other streams get their turn.
const BATCH_REPLIES_MAX: usize = 512;
pub(super) const BATCH_BYTES_MAX: usize = 128 << 10;

/// It is short and encoded once, since a node may have to send millions a second.
static OVERLOADED: LazyLock<Vec<u8>> = LazyLock::new(|| {
    let mut encoded = Vec::new();
    Response::Failure(Code::Overloaded.because("overloaded; back off")).encode(&mut encoded);
    encoded
});

pub(super) struct Outbox {
    frontend: Arc<Frontend>,
    batch: BatchWriter,
    /// What the batch holds. A shed call is not among the others.
    replies: usize,
    failures: u64,
    shed: u64,
    /// The size of the calls that were let in and are not answered.
    owed_reads: usize,
    owed_writes: usize,
    charge: Charge,
}

/// A call that was let in. Replying uses this up, so no call is answered twice.
pub(super) struct Owed {
    /// Whose turn the call takes at a replica.
    pub client: ClientId,
    tag: u64,
    bytes: usize,
    is_write: bool,
}

impl Outbox {
    pub fn new(frontend: Arc<Frontend>, charge: Charge) -> Self {
        let batch = BatchWriter::default();
        Self {
            frontend,
            batch,
            replies: 0,
            failures: 0,
            shed: 0,
            owed_reads: 0,
            owed_writes: 0,
            charge,
        }
    }

    /// Lets in a call of this size, or sheds it if the stream or its client holds too much already.
    pub fn owe(
        &mut self,
        client: ClientId,
        tag: u64,
        bytes: usize,
        is_write: bool,
    ) -> Option<Owed> {
        let bytes = bytes + CALL_OVERHEAD;
        let debt = *self.debt(is_write) + bytes;
        // The other kind's debt must not make a small one large.
        let is_affordable = debt <= SMALL_BYTES_MAX
            || self.charge.allows(self.owed_reads + self.owed_writes + bytes);
        if debt > OWED_BYTES_MAX.max(bytes) || !is_affordable {
            self.shed(tag);
            return None;
        }
        *self.debt(is_write) = debt;
        Some(Owed { client, tag, bytes, is_write })
    }

    /// Charges the caller for the calls that are not answered.
    pub fn account(&mut self) {
        self.charge.set(self.owed_reads + self.owed_writes);
    }

    /// Refuses, as overloaded, a call that was not let in.
    pub fn shed(&mut self, tag: u64) {
        self.shed += 1;
        self.batch.begin(tag, OVERLOADED.len()).extend_from_slice(&OVERLOADED);
    }

    pub fn shed_owed(&mut self, owed: Owed) {
        *self.debt(owed.is_write) -= owed.bytes;
        self.shed(owed.tag);
    }

    /// Answers a call that was not let in.
    pub fn turn_away(&mut self, tag: u64, failure: Failure) {
        self.failures += 1;
        self.replies += 1;
        let response = Response::Failure(failure);
        response.encode(self.batch.begin(tag, response.encoded_len()));
    }

    pub fn fail(&mut self, owed: Owed, failure: Failure) {
        self.reply(owed, &Response::Failure(failure));
    }

    pub fn reply(&mut self, owed: Owed, response: &Response) {
        self.failures += u64::from(matches!(response, Response::Failure(_)));
        response.encode(self.begin(owed, response.encoded_len()));
    }

    /// Begins a reply, to which the caller adds a response field of `length` bytes.
    pub fn begin(&mut self, owed: Owed, length: usize) -> &mut Vec<u8> {
        *self.debt(owed.is_write) -= owed.bytes;
        self.replies += 1;
        self.batch.begin(owed.tag, length)
    }

    pub fn bytes(&self) -> usize {
        self.batch.bytes()
    }

    pub fn is_empty(&self) -> bool {
        self.bytes() == 0
    }

    pub fn is_full(&self) -> bool {
        self.replies >= BATCH_REPLIES_MAX || self.bytes() >= BATCH_BYTES_MAX
    }

    pub fn is_settled(&self) -> bool {
        self.bytes() + self.owed_reads + self.owed_writes == 0
    }

    pub fn take(&mut self) -> Option<Batch> {
        if self.failures + self.shed > 0 {
            self.frontend.failures.inc_by(self.failures + self.shed);
            self.frontend.shed.inc_by(self.shed);
        }
        (self.replies, self.failures, self.shed) = (0, 0, 0);
        self.batch.take()
    }

    fn debt(&mut self, is_write: bool) -> &mut usize {
        if is_write { &mut self.owed_writes } else { &mut self.owed_reads }
    }
}

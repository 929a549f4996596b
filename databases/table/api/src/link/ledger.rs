//! The calls of a link that await replies.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use tokio::sync::oneshot;
use tokio::time::Instant;

use super::Lost;
use crate::pb::call::Request;
use crate::pb::reply::Response;
use crate::{Batch, BatchWriter};

const BATCH_BYTES_MAX: usize = 256 << 10;
const UNSENT_BYTES_MAX: usize = 64 << 20;
const CALLS_MAX: usize = 1 << 18;
/// A call that asks for nothing, which a door refuses at once. No real call has its tag.
const PING: u64 = 0;

#[derive(Default)]
pub(super) struct Ledger {
    calls: BTreeMap<u64, Call>,
    last_tag: u64,
    /// Calls with later tags have not been given to the transport.
    last_sent: u64,
    /// Each with the last tag in it. The newest may still grow.
    unsent: VecDeque<(BatchWriter, u64)>,
    unsent_bytes: usize,
    /// How many streams have ended. An old one must not take calls from its successor.
    stream: u64,
    sender: Option<Waker>,
}

struct Call {
    reply_to: oneshot::Sender<Result<Response, Lost>>,
    deadline: Instant,
    is_hasty: bool,
}

impl Ledger {
    pub fn is_settled(&self) -> bool {
        self.calls.is_empty()
    }

    pub fn stream(&self) -> u64 {
        self.stream
    }

    pub fn add(
        &mut self,
        request: &Request,
        deadline: Instant,
        is_hasty: bool,
    ) -> oneshot::Receiver<Result<Response, Lost>> {
        let (reply_to, reply) = oneshot::channel();
        if self.calls.len() >= CALLS_MAX || self.unsent_bytes >= UNSENT_BYTES_MAX {
            let why = "too many calls are waiting for this node".into();
            let _ = reply_to.send(Err(Lost { may_have_arrived: false, why }));
        } else {
            self.last_tag += 1;
            let tag = self.last_tag;
            self.calls.insert(tag, Call { reply_to, deadline, is_hasty });
            self.queue(|batch| batch.call(tag, request));
        }
        reply
    }

    pub fn ping(&mut self) {
        self.queue(|batch| _ = batch.begin(PING, 0));
    }

    fn queue(&mut self, write: impl FnOnce(&mut BatchWriter)) {
        let open = self.unsent.pop_back_if(|(batch, _)| batch.bytes() < BATCH_BYTES_MAX);
        let (mut batch, _) = open.unwrap_or_default();
        let before = batch.bytes();
        write(&mut batch);
        self.unsent_bytes += batch.bytes() - before;
        self.unsent.push_back((batch, self.last_tag));
        self.wake_sender();
    }

    /// The next batch for the transport of `stream`, until that stream has ended.
    pub fn poll_batch(&mut self, stream: u64, context: &Context) -> Poll<Option<Batch>> {
        if stream != self.stream {
            return Poll::Ready(None);
        }
        let Some((mut batch, last_tag)) = self.unsent.pop_front() else {
            self.sender = Some(context.waker().clone());
            return Poll::Pending;
        };
        self.unsent_bytes -= batch.bytes();
        self.last_sent = last_tag;
        Poll::Ready(batch.take())
    }

    pub fn answer(&mut self, tag: u64, response: Response) {
        if let Some(call) = self.calls.remove(&tag) {
            let _ = call.reply_to.send(Ok(response));
        }
    }

    /// Loses the overdue calls, and the hasty ones if the node is quiet. One that is still queued
    /// will be sent all the same.
    pub fn expire(&mut self, now: Instant, is_quiet: bool) {
        let is_over =
            |_: &u64, call: &mut Call| call.deadline <= now || (is_quiet && call.is_hasty);
        for (_, call) in self.calls.extract_if(.., is_over) {
            let lost = Lost { may_have_arrived: true, why: "no reply came in time".into() };
            let _ = call.reply_to.send(Err(lost));
        }
    }

    /// Loses every call.
    pub fn end_stream(&mut self, why: Arc<str>) {
        for (tag, call) in std::mem::take(&mut self.calls) {
            let lost = Lost { may_have_arrived: tag <= self.last_sent, why: why.clone() };
            let _ = call.reply_to.send(Err(lost));
        }
        self.unsent.clear();
        self.unsent_bytes = 0;
        self.stream += 1;
        self.wake_sender();
    }

    fn wake_sender(&mut self) {
        if let Some(sender) = self.sender.take() {
            sender.wake();
        }
    }
}

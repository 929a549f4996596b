//! A stream of calls in, and a stream of replies out, in turns of bounded work.

use std::future::poll_fn;
use std::task::{Context, Poll};

use bytes::Bytes;
use futures::{Stream, StreamExt};
use prost::{DecodeError, Message};
use stratum_table_api::Batch;
use stratum_table_api::limits::WRITE_BYTES_MAX;
use stratum_table_api::pb::{Call, Code, Failure};
use tonic::{Status, Streaming};

use super::exchange::Exchange;

/// The calls taken in one turn share their barriers, whichever messages they came in.
const TURN_CALLS_MAX: usize = 1024;
const TURN_BYTES_MAX: usize = 1 << 20;
/// What a `Call` adds to its request: a tag, and a field's key and length.
const CALL_OVERHEAD_MAX: usize = 16;

pub(super) struct Pipeline {
    exchange: Exchange,
    input: Streaming<Batch>,
    /// What is left of the last message.
    unread: Batch,
    /// How the input ended. The output ends likewise, once every call has its reply.
    ended: Option<Result<(), Status>>,
    /// The last turn stopped at a limit, so other tasks go first.
    is_busy: bool,
}

/// A call's tag, for when the rest cannot be decoded or should not be.
#[derive(Message)]
struct TagOnly {
    #[prost(uint64, tag = "1")]
    tag: u64,
}

impl Pipeline {
    pub fn new(exchange: Exchange, input: Streaming<Batch>) -> Self {
        Self { exchange, input, unread: Batch::default(), ended: None, is_busy: false }
    }

    pub fn into_replies(self) -> impl Stream<Item = Result<Batch, Status>> {
        futures::stream::try_unfold(self, |mut pipeline| async move {
            Ok(pipeline.next_replies().await?.map(|replies| (replies, pipeline)))
        })
    }

    async fn next_replies(&mut self) -> Result<Option<Batch>, Status> {
        loop {
            if std::mem::take(&mut self.is_busy) {
                tokio::task::yield_now().await;
            }
            poll_fn(|context| self.poll_turn(context)).await;
            if let Some(replies) = self.exchange.outbox.take() {
                return Ok(Some(replies));
            }
            if let Some(ended) = self.ended.take_if(|_| self.exchange.outbox.is_settled()) {
                return ended.map(|()| None);
            }
        }
    }

    /// Pending only if there is nothing to send and nothing more to do.
    fn poll_turn(&mut self, context: &mut Context) -> Poll<()> {
        if self.ended.is_none()
            && self.exchange.wants_calls()
            && let Err(status) = self.take_calls(context)
        {
            self.ended = Some(Err(status));
        }
        self.exchange.advance(context);
        let outbox = &self.exchange.outbox;
        self.is_busy |= outbox.is_full();
        let is_over = self.ended.is_some() && outbox.is_settled();
        if self.is_busy || is_over || !outbox.is_empty() { Poll::Ready(()) } else { Poll::Pending }
    }

    fn take_calls(&mut self, context: &mut Context) -> Result<(), Status> {
        let mut bytes = 0;
        for _ in 0..TURN_CALLS_MAX {
            if let Some(call) = self.unread.next() {
                let admitted =
                    call.inspect(|call| bytes += call.len()).and_then(|it| self.admit(it));
                admitted.map_err(|error| Failure::malformed(&error))?;
            } else {
                match self.input.poll_next_unpin(context) {
                    Poll::Ready(Some(batch)) => self.unread = batch.map_err(explain_too_large)?,
                    Poll::Ready(None) => {
                        self.ended = Some(Ok(()));
                        return Ok(());
                    }
                    Poll::Pending => return Ok(()),
                }
            }
            if bytes >= TURN_BYTES_MAX {
                break;
            }
        }
        self.is_busy = true;
        Ok(())
    }

    /// Fails only if the call has not even a tag to answer.
    fn admit(&mut self, call: Bytes) -> Result<(), DecodeError> {
        let bytes = call.len();
        let failure = if bytes > WRITE_BYTES_MAX + CALL_OVERHEAD_MAX {
            Failure::oversized(bytes)
        } else {
            match Call::decode(call.clone()) {
                Ok(Call { tag, request: Some(request) }) => {
                    self.exchange.admit(tag, bytes, request);
                    return Ok(());
                }
                Ok(_) => Code::Invalid.because("the call is empty; set its get, scan or write"),
                Err(error) => Failure::malformed(&error),
            }
        };
        self.exchange.outbox.turn_away(TagOnly::decode(call)?.tag, failure);
        Ok(())
    }
}

/// Gives tonic's refusal of a huge message the contract's code.
pub(super) fn explain_too_large(status: Status) -> Status {
    match status.code() {
        tonic::Code::OutOfRange => {
            Status::invalid_argument(format!("{}; send less at a time", status.message()))
        }
        _ => status,
    }
}

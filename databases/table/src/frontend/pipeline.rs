//! A stream of calls in, and a stream of replies out, in turns of bounded work.

use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use futures::Stream;
use prost::{DecodeError, Message};
use stratum_frontend::{Requests, permit_of, requests_of};
use stratum_host::Instant;
use stratum_serving::{Backlog, Replies, Taken};
use stratum_table_api::Batch;
use stratum_table_api::limits::{MESSAGE_BYTES_MAX, WRITE_BYTES_MAX};
use stratum_table_api::pb::{Call, Code, Failure};
use tonic::{Status, Streaming};

use super::exchange::Exchange;
use super::{FIELD_TIME, Frontend, checks};

/// The calls taken in one turn share their barriers, whichever messages they came in.
const TURN_CALLS_MAX: usize = 1024;
const TURN_BYTES_MAX: usize = 1 << 20;
/// Refusing a call costs next to nothing, as long as it is not decoded.
const TURN_SHED_MAX: usize = 8 * TURN_CALLS_MAX;
/// What a `Call` adds to its request: a tag, and a field's key and length.
const CALL_OVERHEAD_MAX: usize = 16;

pub(super) struct Pipeline {
    backlog: Backlog<Requests, Batch, Status>,
    exchange: Exchange,
    /// The last turn stopped at a limit, so other tasks go first.
    is_busy: bool,
    /// A write that ended the last turn, with how long it will take to decode.
    wide_write: Option<(Bytes, Duration)>,
}

/// A call's tag, for when the rest cannot be decoded or should not be.
#[derive(Message)]
struct TagOnly {
    #[prost(uint64, tag = "1")]
    tag: u64,
}

impl Pipeline {
    pub fn new(frontend: Arc<Frontend>, request: tonic::Request<Streaming<Batch>>) -> Self {
        let permit = permit_of(&request);
        let backlog = Backlog::new(requests_of(&request, MESSAGE_BYTES_MAX), permit.account());
        let exchange = Exchange::new(frontend, permit.clone());
        Self { exchange, backlog, is_busy: false, wide_write: None }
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
            if let Some((call, work)) = self.wide_write.take() {
                self.exchange.served().clone().pace(work, call.len()).await;
                if let Err(error) = self.decode(call) {
                    self.backlog.end_with(Failure::malformed(&error).into());
                }
            }
            poll_fn(|context| self.poll_turn(context)).await;
            if let Some(replies) = self.exchange.outbox.take() {
                return Ok(Some(replies));
            }
            if let Some(ended) = self.ended() {
                return ended.clone().map(|()| None).map_err(explain_too_large);
            }
        }
    }

    /// The output ends as the input did, once every call has its reply.
    fn ended(&self) -> Option<&Result<(), Status>> {
        self.backlog.ended().filter(|_| self.exchange.is_settled() && self.wide_write.is_none())
    }

    /// Pending only if there is nothing to send and nothing more to do.
    fn poll_turn(&mut self, context: &mut Context) -> Poll<()> {
        let now = self.exchange.served().host().now();
        self.is_busy |= !self.backlog.fill(now, context);
        let wanted_calls = self.exchange.wants_calls();
        if wanted_calls && let Err(error) = self.take_calls(now) {
            self.backlog.end_with(Failure::malformed(&error).into());
        }
        self.backlog.account();
        self.is_busy |= !self.exchange.advance(context);
        self.is_busy |= !wanted_calls && self.exchange.wants_calls();
        let has_news = self.ended().is_some() || !self.exchange.outbox.is_empty();
        if self.is_busy || has_news { Poll::Ready(()) } else { Poll::Pending }
    }

    fn take_calls(&mut self, now: Instant) -> Result<(), DecodeError> {
        let is_frontend_overloaded = self.exchange.served().must_shed();
        let (mut served, mut bytes, mut shed) = (0, 0, 0);
        while served < TURN_CALLS_MAX && bytes < TURN_BYTES_MAX && shed < TURN_SHED_MAX {
            match self.backlog.take(now, is_frontend_overloaded) {
                Some(Taken::ToServe(call, arrived)) => {
                    self.exchange.arrived = arrived;
                    let call = call?;
                    (served, bytes) = (served + 1, bytes + call.len());
                    self.admit(call)?;
                    if self.wide_write.is_some() {
                        break;
                    }
                }
                Some(Taken::ToShed(call)) => {
                    shed += 1;
                    self.exchange.outbox.shed(TagOnly::decode(&call?[..])?.tag);
                }
                None => return Ok(()),
            }
        }
        self.is_busy = true;
        Ok(())
    }

    /// Fails only if the call has not even a tag to answer.
    fn admit(&mut self, call: Bytes) -> Result<(), DecodeError> {
        if call.len() > WRITE_BYTES_MAX + CALL_OVERHEAD_MAX {
            return self.turn_away(Failure::oversized(call.len()), call);
        }
        let work = match checks::encoded_write(&call, checks::IN_CALL) {
            Ok(fields) => FIELD_TIME * fields as u32,
            Err(failure) => return self.turn_away(failure, call),
        };
        if !self.exchange.served().is_paced(work) {
            return self.decode(call);
        }
        self.wide_write = Some((call, work));
        Ok(())
    }

    fn decode(&mut self, call: Bytes) -> Result<(), DecodeError> {
        let failure = match Call::decode(call.clone()) {
            Ok(Call { tag, request: Some(request) }) => {
                self.exchange.admit(tag, call.len(), request);
                return Ok(());
            }
            Ok(_) => Code::Invalid.because("the call is empty; set its get, scan or write"),
            Err(error) => Failure::malformed(&error),
        };
        self.turn_away(failure, call)
    }

    fn turn_away(&mut self, failure: Failure, call: Bytes) -> Result<(), DecodeError> {
        self.exchange.outbox.refuse(TagOnly::decode(call)?.tag, failure);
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

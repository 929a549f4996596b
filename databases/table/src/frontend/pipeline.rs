//! A stream of calls in, and a stream of replies out, in turns of bounded work.

use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::{Buf, Bytes};
use futures::{FutureExt, Stream};
use prost::{DecodeError, Message};
use stratum_frontend::{Requests, permit_of, requests_of, stopping};
use stratum_host::{Instant, UntilAsked};
use stratum_serving::{Backlog, Kind};
use stratum_table_api::Batch;
use stratum_table_api::limits::{MESSAGE_BYTES_MAX, WRITE_BYTES_MAX};
use stratum_table_api::pb::{Call, Code, Failure};
use tonic::{Status, Streaming};

use super::exchange::Exchange;
use super::kinds::kind_of;
use super::plain_get::PlainGet;
use super::plain_look_up::PlainLookUp;
use super::plain_put::PlainPut;
use super::{FIELD_TIME, Frontend, checks};

/// The calls taken in one turn share their barriers, whichever messages they came in.
const TURN_CALLS_MAX: usize = 1024;
/// Well under what the connection reads in a turn, or an overload would queue in the socket, where
/// nobody sees it and no call can overtake another.
const TURN_BYTES_MAX: usize = 48 << 10;
/// Refusing a call, or passing over it, costs next to nothing, as long as it is not decoded.
const TURN_SHED_MAX: usize = 8 * TURN_CALLS_MAX;
/// What a `Call` adds to its request: a tag, and a field's key and length.
const CALL_OVERHEAD_MAX: usize = 16;
/// A stream whose calls all wait, as for a failover, sends an empty message this often. A client that
/// took the node for dead would turn to any other, which in a large cluster must dial the shard for it.
const KEEP_ALIVE_AFTER: Duration = Duration::from_millis(100);
/// Only the room for gRPC's prefix.
const EMPTY_MESSAGE: [u8; 5] = [0; 5];

pub(super) struct Pipeline {
    backlog: Backlog<Requests, Status>,
    exchange: Exchange,
    /// From then on it refuses calls, and it ends once those that it has taken are answered.
    drain: UntilAsked,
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
        let exchange = Exchange::new(frontend, permit.clone());
        let messages = requests_of(&request, MESSAGE_BYTES_MAX);
        let backlog = Backlog::new(messages, sort_calls, exchange.served());
        let drain = permit.drain().until_asked();
        Self { exchange, backlog, drain, is_busy: false, wide_write: None }
    }

    /// Each is [framed](stratum_table_api::BatchWriter::take_framed).
    pub fn into_replies(self) -> impl Stream<Item = Result<Vec<u8>, Status>> {
        futures::stream::try_unfold(self, |mut pipeline| async move {
            Ok(pipeline.next_replies().await?.map(|replies| (replies, pipeline)))
        })
    }

    async fn next_replies(&mut self) -> Result<Option<Vec<u8>>, Status> {
        loop {
            if std::mem::take(&mut self.is_busy) {
                tokio::task::yield_now().await;
            }
            if let Some((call, work)) = self.wide_write.take() {
                self.exchange.served().clone().pace(work, call.len()).await;
                if let Err(error) = decode(&mut self.exchange, call) {
                    self.backlog.end_with(Failure::malformed(&error).into());
                }
            }
            if !self.until_turn_has_news().await {
                self.exchange.served().host().mark("table.kept_alive");
                return Ok(Some(EMPTY_MESSAGE.to_vec()));
            }
            if let Some(replies) = self.exchange.outbox.end_batch().take_framed() {
                return Ok(Some(replies));
            }
            if let Some(ended) = self.ended() {
                return ended.clone().map(|()| None).map_err(explain_too_large);
            }
        }
    }

    /// Gives `false` if it is time to show the client that this node is alive.
    async fn until_turn_has_news(&mut self) -> bool {
        let mut keep_alive = None;
        poll_fn(|context| {
            if self.poll_turn(context).is_ready() {
                return Poll::Ready(true);
            }
            let served = self.exchange.served();
            if self.exchange.is_settled() || !served.is_cluster_large() {
                return Poll::Pending;
            }
            let alarm = keep_alive.get_or_insert_with(|| served.host().sleep(KEEP_ALIVE_AFTER));
            alarm.poll_unpin(context).map(|()| false)
        })
        .await
    }

    /// The output ends as the input did, once every call has its reply.
    fn ended(&self) -> Option<&Result<(), Status>> {
        self.backlog.ended().filter(|_| self.exchange.is_settled() && self.wide_write.is_none())
    }

    /// Pending only if there is nothing to send and nothing more to do.
    fn poll_turn(&mut self, context: &mut Context) -> Poll<()> {
        let now = self.exchange.served().host().now();
        self.is_busy |= !self.backlog.fill(self.exchange.served(), now, context);
        let is_draining = self.drain.poll_unpin(context).is_ready();
        if is_draining && self.exchange.is_settled() && self.backlog.ended().is_none() {
            self.backlog.end_with(stopping());
        }
        let wanted_calls = self.exchange.wants_calls();
        if wanted_calls && let Err(error) = self.take_calls(now, is_draining) {
            self.backlog.end_with(Failure::malformed(&error).into());
        }
        self.backlog.account();
        self.is_busy |= !self.exchange.advance(context);
        self.is_busy |= !wanted_calls && self.exchange.wants_calls();
        let has_news = self.ended().is_some() || !self.exchange.outbox.is_empty();
        if self.is_busy || has_news { Poll::Ready(()) } else { Poll::Pending }
    }

    fn take_calls(&mut self, now: Instant, is_draining: bool) -> Result<(), DecodeError> {
        let Self { backlog, exchange, wide_write, is_busy, .. } = self;
        let (mut served, mut bytes, mut shed, mut is_full) = (0, 0, 0, false);
        while !is_full && let Some(message) = backlog.front(now) {
            exchange.arrived = message.arrived;
            let mut rest = &message.calls[..];
            while !is_full && let Some(call) = Batch::take_item(&mut rest)? {
                if message.kind.is_some_and(|kind| kind != kind_of(call)) {
                    shed += 1;
                } else if is_draining {
                    shed += 1;
                    turn_away(exchange, Code::Refused.because(stopping().message()), call)?;
                } else if message.is_shed {
                    shed += 1;
                    exchange.shed(TagOnly::decode(call)?.tag);
                } else {
                    (served, bytes) = (served + 1, bytes + call.len());
                    if !admit_in_place(exchange, call, &message.calls) {
                        *wide_write = admit(exchange, message.calls.slice_ref(call))?;
                    }
                }
                is_full = served == TURN_CALLS_MAX
                    || bytes >= TURN_BYTES_MAX
                    || shed == TURN_SHED_MAX
                    || wide_write.is_some();
            }
            message.calls.advance(message.calls.len() - rest.len());
        }
        *is_busy |= is_full;
        Ok(())
    }
}

/// A message with more calls than a turn may refuse is taken to have some of every kind.
fn sort_calls(mut message: &[u8], note: &mut dyn FnMut(Kind, usize)) {
    for _ in 0..TURN_SHED_MAX {
        let Ok(Some(call)) = Batch::take_item(&mut message) else { return };
        note(kind_of(call), call.len());
    }
    Kind::ALL.into_iter().for_each(|kind| note(kind, message.len()));
}

/// Says whether the call was of a kind that needs no decoding.
#[inline]
fn admit_in_place(exchange: &mut Exchange, call: &[u8], message: &Bytes) -> bool {
    if let Some(get) = PlainGet::parse(call) {
        exchange.admit_plain(&get, call.len())
    } else if let Some(put) = PlainPut::parse(call, message) {
        exchange.admit_plain_put(&put, call.len())
    } else {
        PlainLookUp::parse(call).is_some_and(|it| exchange.admit_plain_look_up(&it, call.len()))
    }
}

/// Gives back a write that must wait its turn to be decoded. Fails only if the call has not even a
/// tag to answer.
fn admit(exchange: &mut Exchange, call: Bytes) -> Result<Option<(Bytes, Duration)>, DecodeError> {
    let fields = match call.len() > WRITE_BYTES_MAX + CALL_OVERHEAD_MAX {
        true => Err(Failure::oversized(call.len())),
        false => checks::encoded_write(&call, checks::IN_CALL).and_then(|fields| {
            checks::encoded_look_up(&call)?;
            Ok(fields + checks::encoded_write(&call, checks::IN_CALL_TO_TRANSACT)?)
        }),
    };
    match fields.map(|fields| FIELD_TIME * fields as u32) {
        Ok(work) if exchange.served().is_paced(work) => return Ok(Some((call, work))),
        Ok(_) => decode(exchange, call)?,
        Err(failure) => turn_away(exchange, failure, &call)?,
    }
    Ok(None)
}

fn decode(exchange: &mut Exchange, call: Bytes) -> Result<(), DecodeError> {
    let failure = match Call::decode(call.clone()) {
        Ok(Call { tag, request: Some(request) }) => {
            exchange.admit(tag, call.len(), request);
            return Ok(());
        }
        // Clients ping so, and it counts as no error.
        Ok(Call { tag, request: None }) => {
            let why = "the call is empty; set its get, scan, write, transact or look_up";
            exchange.outbox.refuse(tag, Code::Invalid.because(why));
            return Ok(());
        }
        Err(error) => Failure::malformed(&error),
    };
    turn_away(exchange, failure, &call)
}

fn turn_away(exchange: &mut Exchange, failure: Failure, call: &[u8]) -> Result<(), DecodeError> {
    exchange.refuse(TagOnly::decode(call)?.tag, failure);
    Ok(())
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

//! One stream's calls that have come and are not begun. They are taken from HTTP/2 as early as
//! possible, since nobody could see how long they wait in its windows.

use std::collections::VecDeque;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use prost::DecodeError;
use stratum_access::Charge;
use stratum_frontend::Requests;
use stratum_host::{Congestion, Instant, Wait};
use stratum_table_api::Batch;
use tonic::Status;

const WAIT_TOLERATED: Duration = Duration::from_millis(10);
/// Enough that a full backlog is a late one, even of writes, which are quick to pass on.
const BYTES_MAX: usize = 16 << 20;
/// What a message counts for besides its bytes, so that empty ones have a limit too.
const MESSAGE_OVERHEAD: usize = 256;

pub(super) struct Backlog {
    input: Requests,
    ended: Option<Result<(), Status>>,
    messages: VecDeque<Message>,
    bytes: usize,
    charge: Charge,
    congestion: Congestion,
}

struct Message {
    calls: Batch,
    bytes: usize,
    arrived: Instant,
    /// Decided when its first call is taken.
    is_shed: Option<bool>,
}

pub(super) enum Taken {
    ToServe(Bytes),
    ToShed(Bytes),
}

impl Backlog {
    pub fn new(input: Requests, charge: Charge) -> Self {
        let (messages, congestion) = Default::default();
        Self { input, ended: None, messages, bytes: 0, charge, congestion }
    }

    /// Takes what has come, and says whether that was all. If so, the task is woken by more.
    pub fn fill(&mut self, now: Instant, context: &mut Context) -> bool {
        while self.ended.is_none() && self.bytes < BYTES_MAX && self.charge.allows(self.bytes) {
            match self.input.poll_next_unpin(context) {
                Poll::Ready(Some(Ok(calls))) => {
                    let (bytes, calls) = (calls.len() + MESSAGE_OVERHEAD, Batch::from(calls));
                    self.bytes += bytes;
                    self.messages.push_back(Message { calls, bytes, arrived: now, is_shed: None });
                }
                Poll::Ready(Some(Err(status))) => self.ended = Some(Err(status)),
                Poll::Ready(None) => self.ended = Some(Ok(())),
                Poll::Pending => return true,
            }
        }
        self.ended.is_some()
    }

    /// The oldest call. An error ends the stream.
    pub fn take(&mut self, now: Instant) -> Result<Option<Taken>, DecodeError> {
        while let Some(Message { calls, bytes, arrived, is_shed }) = self.messages.front_mut() {
            let wait = Wait { arrived: *arrived, now };
            let judge = || self.congestion.must_shed(wait, WAIT_TOLERATED);
            let is_shed = *is_shed.get_or_insert_with(judge);
            if let Some(call) = calls.next().transpose()? {
                return Ok(Some(if is_shed { Taken::ToShed(call) } else { Taken::ToServe(call) }));
            }
            self.bytes -= *bytes;
            self.messages.pop_front();
        }
        Ok(None)
    }

    /// Charges the caller for what this holds.
    pub fn account(&mut self) {
        self.charge.set(self.bytes);
    }

    pub fn end_with(&mut self, status: Status) {
        self.messages.clear();
        self.bytes = 0;
        self.ended = Some(Err(status));
    }

    /// How the input ended, once all of its calls are taken.
    pub fn ended(&self) -> Option<&Result<(), Status>> {
        self.ended.as_ref().filter(|_| self.messages.is_empty())
    }
}

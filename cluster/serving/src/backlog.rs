//! One stream's calls that have come and are not begun. They are taken from the connection as early
//! as possible, since nobody could see how long they wait in its buffers.
//!
//! A message that has to wait is sorted into a part for each [`Kind`] of call. So a kind that floods
//! the stream is refused, and the others overtake it.

use std::collections::VecDeque;
use std::sync::Arc;
use std::task::{Context, Poll};

use bytes::Bytes;
use futures::{Stream, StreamExt};
use stratum_access::Charge;
use stratum_host::{FairQueue, Flow, Instant, Offer, Spared, Timing};
use stratum_stack::Database;

use crate::limits::SMALL_BYTES_MAX;
use crate::{Kind, Served};

/// Enough that a full backlog is a late one, even of writes, which are quick to pass on.
const BYTES_MAX: usize = 16 << 20;
/// What a message counts for besides its bytes, so that empty ones have a limit too.
const MESSAGE_OVERHEAD: usize = 512;
/// A call costs as much again as a small read for each so many bytes.
const BYTES_PER_COST: usize = 1 << 10;
const SPARED: Spared = Spared { flow_cost: 64, queue_cost: 512 };

/// Gives the kind and the size of each call in a message, and stops at what it cannot parse.
pub type SortCalls = fn(&[u8], &mut dyn FnMut(Kind, usize));

/// It reads messages of many calls from a stream `S`, which may end with an error `E`.
pub struct Backlog<S, E> {
    input: S,
    sort: SortCalls,
    ended: Option<Result<(), E>>,
    /// Those that are shed, and the one whose turn it is.
    next: VecDeque<Part>,
    waiting: FairQueue<Part>,
    bytes: usize,
    charge: Charge,
}

/// Those calls of a message that are of one kind, or all of them.
pub struct Part {
    /// Take each call off the front as it is begun, or passed over.
    pub calls: Bytes,
    pub kind: Option<Kind>,
    pub arrived: Instant,
    /// Refuse its calls as overloaded, and decode no more of them than that takes.
    pub is_shed: bool,
    /// A message counts until the last of its parts is finished.
    message_bytes: Arc<usize>,
}

impl<S: Stream<Item = Result<Bytes, E>> + Unpin, E> Backlog<S, E> {
    pub fn new(input: S, sort: SortCalls, served: &Served<impl Database>) -> Self {
        let (next, waiting) = (VecDeque::new(), FairQueue::new(SPARED));
        Self { input, sort, ended: None, next, waiting, bytes: 0, charge: served.account.hold(0) }
    }

    /// Takes what has come, and says whether that was all. If so, the task is woken by more.
    pub fn fill(
        &mut self,
        served: &Served<impl Database>,
        now: Instant,
        context: &mut Context,
    ) -> bool {
        while self.ended.is_none() && self.bytes < BYTES_MAX && self.charge.allows(self.bytes) {
            match self.input.poll_next_unpin(context) {
                Poll::Ready(Some(Ok(calls))) => self.push(served, calls, now),
                Poll::Ready(Some(Err(error))) => self.ended = Some(Err(error)),
                Poll::Ready(None) => self.ended = Some(Ok(())),
                Poll::Pending => return true,
            }
        }
        self.ended.is_some()
    }

    fn push(&mut self, served: &Served<impl Database>, calls: Bytes, arrived: Instant) {
        let (is_next, message_bytes) = (self.bytes == 0, Arc::new(calls.len() + MESSAGE_OVERHEAD));
        self.bytes += *message_bytes;
        if is_next && calls.len() <= SMALL_BYTES_MAX && !served.is_overloaded(arrived) {
            let whole = Part { calls, kind: None, arrived, is_shed: false, message_bytes };
            return self.next.push_back(whole);
        }
        // There is always a part for small reads, so that whatever is malformed is met.
        let mut costs = Kind::ALL.map(|kind| usize::from(kind == Kind::Read));
        (self.sort)(&calls, &mut |kind, bytes| {
            costs[kind as usize] += kind.cost() + bytes / BYTES_PER_COST;
        });
        for (kind, cost) in Kind::ALL.into_iter().zip(costs).filter(|&(_, cost)| cost > 0) {
            let flow = Flow { kind: kind as u32, client: served.client };
            let offer = Offer { flow, cost, arrived };
            let is_shed = served.sheds(kind, cost, arrived) || !self.waiting.admits(offer, false);
            let (calls, message_bytes) = (calls.clone(), message_bytes.clone());
            let part = Part { calls, kind: Some(kind), arrived, is_shed, message_bytes };
            if is_shed { self.next.push_back(part) } else { self.waiting.push(offer, part) }
        }
    }

    /// The part whose calls are next. One that was let in is served whole.
    pub fn front(&mut self, now: Instant) -> Option<&mut Part> {
        self.drop_finished();
        while self.next.is_empty() {
            let stale = self.pop_stale(now).map(|part| Part { is_shed: true, ..part });
            self.next.push_back(stale.or_else(|| self.waiting.pop(now))?);
            self.drop_finished();
        }
        self.next.front_mut()
    }

    /// A client that holds much may have no room to bring in the rest of its queue, and then its
    /// backlog never looks overloaded.
    fn pop_stale(&mut self, now: Instant) -> Option<Part> {
        match !self.waiting.is_empty() && self.charge.account().client_holds_much() {
            true => self.waiting.pop_older_than(Timing::BURST_MAX, now),
            false => self.waiting.pop_stale(now),
        }
    }

    /// Charges the caller for what this holds. Call it once a turn.
    pub fn account(&mut self) {
        self.drop_finished();
        self.charge.set(self.bytes);
    }

    fn drop_finished(&mut self) {
        while let Some(done) = self.next.pop_front_if(|it| it.calls.is_empty()) {
            self.bytes -= Arc::into_inner(done.message_bytes).unwrap_or(0);
        }
    }

    pub fn end_with(&mut self, error: E) {
        (self.next, self.waiting, self.bytes) = (VecDeque::new(), FairQueue::new(SPARED), 0);
        self.ended = Some(Err(error));
    }

    /// How the input ended, once all of its calls are taken.
    pub fn ended(&self) -> Option<&Result<(), E>> {
        self.ended.as_ref().filter(|_| self.bytes == 0)
    }
}

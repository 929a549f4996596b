//! The calls that wait for a barrier, and then for room in a batch.
//!
//! They are served in the order of their batches for as long as the link keeps up. Those that it has no
//! room for wait by turns. A gateway's [windows](crate::frontend::gateway::Window) bound how many there are.

use std::collections::VecDeque;
use std::sync::Arc;
use std::task::Context;

use bytes::{Buf, Bytes};
use futures::FutureExt;
use futures::future::BoxFuture;
use stratum_host::Instant;
use stratum_serving::stream::{BATCH_BYTES, Broken, ByTurns, Lane, Record, records};

use super::Stream;
use crate::frontend::hub::Moment;
use crate::frontend::listings::Listings;
use crate::frontend::records::{Call, Caller, up};
use crate::protocol::looked_up;
use crate::tree::Node;

/// About half a millisecond's work.
const CALLS_PER_TURN_MAX: usize = 256;
/// About as many cache misses as a core can have under way.
const PREFETCHED_MAX: usize = 16;
/// What a call counts for whose answer is a delegate's, and so takes a turn of its own.
const DELEGATED_BYTES: usize = 256;

#[derive(Default)]
pub(super) struct Queue {
    /// The batches of this turn that have queued records.
    arrived: Vec<Bytes>,
    /// What is left of earlier ones, oldest first.
    batches: VecDeque<Queued>,
    /// Encoded [`Call`]s that are past their barriers, and older than all of those.
    waiting: ByTurns<Bytes>,
    waiting_bytes: usize,
    /// Of the replies that it has put in the next batch. Nothing else takes their room.
    reply_bytes: usize,
}

struct Queued {
    since: Instant,
    /// If that has yet to pass.
    barrier: Option<BoxFuture<'static, ()>>,
    batch: Bytes,
}

/// What some calls are served from.
struct Reading {
    moment: Moment,
    listings: Arc<Listings>,
    retirements: u64,
    lookups: usize,
}

impl Queue {
    pub fn add(&mut self, batch: Bytes) {
        self.arrived.push(batch);
    }

    pub fn has_batches(&self) -> bool {
        !(self.arrived.is_empty() && self.batches.is_empty())
    }

    pub fn is_empty(&self) -> bool {
        !self.has_batches() && self.waiting.is_empty()
    }

    /// Calls that wait for the link are left out, since no other replica would be quicker for them.
    pub fn since(&self) -> Option<Instant> {
        self.batches.front().map(|it| it.since)
    }

    pub fn forget(&mut self, channel: u64) {
        self.waiting_bytes -= self.waiting.remove(channel).map(|it| it.len()).sum::<usize>();
    }

    pub fn bytes(&self) -> usize {
        self.waiting_bytes + self.batches.iter().map(|it| it.batch.len()).sum::<usize>()
    }

    pub fn note_sealed(&mut self) {
        self.reply_bytes = 0;
    }

    fn has_room(&self) -> bool {
        self.reply_bytes < BATCH_BYTES
    }

    /// The oldest, if its barrier has passed.
    fn take_ready(&mut self, context: &mut Context) -> Option<Queued> {
        self.batches.pop_front_if(|Queued { barrier, .. }| {
            barrier.take_if(|barrier| barrier.poll_unpin(context).is_ready());
            barrier.is_none()
        })
    }
}

impl Stream {
    /// If it leaves any for want of room, the batch is large enough for another to follow.
    pub(super) fn serve_queue(
        &mut self,
        context: &mut Context,
        is_full: bool,
    ) -> Result<(), Broken> {
        let queue = &mut self.queue;
        if !queue.arrived.is_empty() {
            let mut barrier = self.frontend.backend.pinned.barrier().map(FutureExt::boxed);
            barrier.take_if(|barrier| barrier.poll_unpin(context).is_ready());
            let since = self.frontend.host().now();
            let queued = |batch| Queued { since, barrier: barrier.take(), batch };
            queue.batches.extend(queue.arrived.drain(..).map(queued));
        }
        let mut allowance = CALLS_PER_TURN_MAX;
        while let Some(mut ready) = self.queue.take_ready(context) {
            if self.queue.waiting.is_empty() && self.queue.has_room() {
                let served = self.serve_in_order(&ready.batch, &mut allowance)?;
                ready.batch.advance(served);
            }
            if !self.queue.waiting.is_empty() || (is_full && !self.queue.has_room()) {
                self.leave_to_turns(&ready.batch)?;
            } else if !ready.batch.is_empty() {
                self.queue.batches.push_front(ready);
                break;
            }
        }
        self.serve_by_turns(&mut allowance)?;
        if allowance == 0 {
            context.waker().wake_by_ref();
        }
        Ok(())
    }

    /// Returns how many bytes of the batch it has done with.
    fn serve_in_order(&mut self, batch: &[u8], allowance: &mut usize) -> Result<usize, Broken> {
        let (mut reading, mut rest, mut prefetched) = (self.begin_reading()?, batch, 0);
        while *allowance > 0 && self.queue.has_room() && !rest.is_empty() {
            if prefetched == 0 {
                let next = records(rest).take(PREFETCHED_MAX).filter(|it| it.kind == up::CALL);
                let paths = next.filter_map(|it| looked_up(Call::decode(it.body).ok()?.frame));
                Node::prefetch(&reading.moment.view, paths);
                prefetched = PREFETCHED_MAX;
            }
            (*allowance, prefetched) = (*allowance - 1, prefetched - 1);
            let record = Record::take(&mut rest).ok_or(Broken)?;
            if let Some(call) = self.call_to_serve(record)? {
                self.serve_call(&mut reading, record.channel, &call)?;
            }
        }
        self.frontend.backend.handle.count_reads(reading.lookups);
        Ok(batch.len() - rest.len())
    }

    fn leave_to_turns(&mut self, batch: &Bytes) -> Result<(), Broken> {
        for record in records(batch) {
            if let Some(call) = self.call_to_serve(record)? {
                let lane = Lane::new(Caller::decode(call.caller)?.client, record.channel);
                // A copy, since one call may wait far longer than the rest of its batch.
                self.queue.waiting.push(lane, Bytes::copy_from_slice(record.body));
                self.queue.waiting_bytes += record.body.len();
            }
        }
        Ok(())
    }

    fn serve_by_turns(&mut self, allowance: &mut usize) -> Result<(), Broken> {
        if self.queue.waiting.is_empty() || !self.queue.has_room() {
            return Ok(());
        }
        self.frontend.host().mark("namespace.calls_took_turns");
        let mut reading = self.begin_reading()?;
        while *allowance > 0
            && self.queue.has_room()
            && let Some((lane, body)) = self.queue.waiting.pop()
        {
            *allowance -= 1;
            self.queue.waiting_bytes -= body.len();
            let bytes = self.serve_call(&mut reading, lane.channel, &Call::decode(&body)?)?;
            self.queue.waiting.spend(lane, bytes);
        }
        self.frontend.backend.handle.count_reads(reading.lookups);
        Ok(())
    }

    /// For encoded calls that have left the queue, and have waited for their channel's write since.
    pub(super) fn serve_now(&mut self, channel: u64, calls: &[Vec<u8>]) -> Result<(), Broken> {
        if calls.is_empty() {
            return Ok(());
        }
        let mut reading = self.begin_reading()?;
        for call in calls {
            self.serve_call(&mut reading, channel, &Call::decode(call)?)?;
        }
        self.frontend.backend.handle.count_reads(reading.lookups);
        Ok(())
    }

    /// Any other record of a queued batch has been served as it came, or is served now.
    fn call_to_serve<'a>(&mut self, record: Record<'a>) -> Result<Option<Call<'a>>, Broken> {
        if record.kind == up::LEAVE {
            self.leave(record.channel);
        }
        let call = (record.kind == up::CALL).then(|| Call::decode(record.body)).transpose()?;
        Ok(call.filter(|it| it.is_queued))
    }

    fn begin_reading(&self) -> Result<Reading, Broken> {
        let retirements = self.outbox.lock().retirements;
        let (moment, listings) = self.frontend.hub.at_moment(|_, it| Ok(it.listings.clone()))?;
        Ok(Reading { moment, listings, retirements, lookups: 0 })
    }

    /// Gives the bytes that it counts for.
    fn serve_call(
        &mut self,
        reading: &mut Reading,
        channel: u64,
        call: &Call,
    ) -> Result<usize, Broken> {
        if self.try_read_behind_write(channel, call)? || self.pass_to_delegate(channel, call)? {
            return Ok(DELEGATED_BYTES);
        }
        // A delegate that has just retired may have shown its client a later state.
        let latest = self.outbox.lock().retirements;
        if std::mem::replace(&mut reading.retirements, latest) != latest {
            reading.moment = self.frontend.hub.moment()?;
        }
        match self.try_lookup((&mut reading.moment, &reading.listings), channel, call)? {
            Some(bytes) => {
                reading.lookups += 1;
                self.queue.reply_bytes += bytes;
                Ok(bytes)
            }
            None if self.try_lone_write(channel, call)? => Ok(DELEGATED_BYTES),
            None => self.delegate(channel, call).map(|()| DELEGATED_BYTES),
        }
    }
}

//! The calls of a link that await replies.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use tokio::sync::oneshot;
use tokio::time::Instant;

use super::{Lost, Patience};
use crate::pb::call::Request;
use crate::pb::{Code, Failure};
use crate::shallow::reply::Response;
use crate::{Batch, BatchWriter};

const BATCH_BYTES_MAX: usize = 256 << 10;
const UNSENT_BYTES_MAX: usize = 64 << 20;
/// While so much waits, and what leaves has waited so long, new calls are refused as overload. They
/// would otherwise time out in the queue, and join another node's.
const BACKLOG_BYTES_MIN: usize = 4 << 20;
const BACKLOG_WAIT_MIN: Duration = Duration::from_millis(100);
const LATELY: Duration = Duration::from_secs(1);
const CALLS_MAX: usize = 1 << 18;
/// A stream is clogged once it has brought mostly replies to lost calls for so long, and so much of
/// them. What gathers in a pause passes sooner, and the late failures of an outage are smaller.
const CLOGGED_TIME_MIN: Duration = Duration::from_secs(3);
const CLOGGED_BYTES_MIN: usize = 4 << 20;
/// An awaited reply makes up for this many times its bytes. To end a stream loses the patient calls
/// too, but if they are so few, they are served sooner by being sent again. Once new calls time out
/// behind them, they make up for nothing.
const AWAITED_WEIGHT: usize = 8;
/// A call that asks for nothing, which a frontend refuses at once. No real call has its tag.
const PING: u64 = 0;

#[derive(Default)]
pub(super) struct PendingCalls {
    calls: BTreeMap<u64, Call>,
    last_tag: u64,
    /// Calls with later tags have not been given to the transport.
    last_sent: u64,
    /// The newest may still grow.
    unsent: VecDeque<Unsent>,
    unsent_bytes: usize,
    /// How long the last batch to leave had waited. A node that stops reading does not raise this.
    last_wait: Duration,
    shed: Lately,
    wrote: Lately,
    unwanted: Option<Unwanted>,
    /// How many streams have ended. An old one must not take calls from its successor.
    stream: u64,
    sender: Option<Waker>,
}

/// Whether something has happened lately, found out without a look at the clock each time it does.
#[derive(Default)]
struct Lately {
    has_happened: bool,
    last_seen: Option<Instant>,
}

impl Lately {
    fn holds(&mut self, now: Instant) -> bool {
        if std::mem::take(&mut self.has_happened) {
            self.last_seen = Some(now);
        }
        self.last_seen.is_some_and(|then| now - then < LATELY)
    }
}

/// Replies to lost calls, since a new call was last answered.
struct Unwanted {
    first: Instant,
    last: Instant,
    bytes: usize,
    /// The same, less what the awaited ones between them have made up for.
    excess_bytes: usize,
    /// When that was last zero.
    excess_since: Instant,
    /// Calls with later tags were made after `first`. If one is answered in time, none is held up.
    last_tag: u64,
    has_lost_later_call: bool,
}

struct Unsent {
    batch: BatchWriter,
    last_tag: u64,
    opened: Instant,
}

struct Call {
    reply_to: oneshot::Sender<Result<Response, Lost>>,
    patience: Patience,
}

impl PendingCalls {
    pub fn is_settled(&self) -> bool {
        self.calls.is_empty()
    }

    pub fn stream(&self) -> u64 {
        self.stream
    }

    pub fn add(
        &mut self,
        request: &Request,
        patience: Patience,
    ) -> oneshot::Receiver<Result<Response, Lost>> {
        let (reply_to, reply) = oneshot::channel();
        if self.unsent_bytes >= BACKLOG_BYTES_MIN && self.last_wait >= BACKLOG_WAIT_MIN {
            self.shed.has_happened = true;
            let why = "calls are made faster than the connection to this node carries them";
            let _ = reply_to.send(Ok(Response::Failure(Code::Overloaded.because(why))));
        } else if self.calls.len() >= CALLS_MAX || self.unsent_bytes >= UNSENT_BYTES_MAX {
            let why = "too many calls are waiting for this node".into();
            let _ = reply_to.send(Err(Lost { may_have_arrived: false, why }));
        } else {
            self.last_tag += 1;
            let tag = self.last_tag;
            self.calls.insert(tag, Call { reply_to, patience });
            self.queue(|batch| batch.call(tag, request));
        }
        reply
    }

    pub fn ping(&mut self) {
        self.queue(|batch| _ = batch.begin(PING, 0));
    }

    fn queue(&mut self, write: impl FnOnce(&mut BatchWriter)) {
        let open = self.unsent.pop_back_if(|it| it.batch.bytes() < BATCH_BYTES_MAX);
        let (mut batch, opened) = open
            .map_or_else(|| (BatchWriter::default(), Instant::now()), |it| (it.batch, it.opened));
        let before = batch.bytes();
        write(&mut batch);
        self.unsent_bytes += batch.bytes() - before;
        self.unsent.push_back(Unsent { batch, last_tag: self.last_tag, opened });
        self.wake_sender();
    }

    /// The next batch for the transport of `stream`, until that stream has ended.
    pub fn poll_batch(&mut self, stream: u64, context: &Context) -> Poll<Option<Batch>> {
        if stream != self.stream {
            return Poll::Ready(None);
        }
        let Some(Unsent { mut batch, last_tag, opened }) = self.unsent.pop_front() else {
            self.sender = Some(context.waker().clone());
            return Poll::Pending;
        };
        self.unsent_bytes -= batch.bytes();
        (self.last_sent, self.last_wait) = (last_tag, opened.elapsed());
        Poll::Ready(batch.take())
    }

    /// Takes a reply of so many `bytes`.
    pub fn answer(&mut self, tag: u64, response: Response, bytes: usize) {
        match &response {
            Response::Write(_) => self.wrote.has_happened = true,
            Response::Failure(it) if it.code() == Code::Overloaded => self.shed.has_happened = true,
            _ => {}
        }
        if let Some(call) = self.calls.remove(&tag) {
            let _ = call.reply_to.send(Ok(response));
            self.unwanted.take_if(|run| {
                run.excess_bytes = run.excess_bytes.saturating_sub(AWAITED_WEIGHT * bytes);
                tag > run.last_tag
            });
        } else if tag != PING {
            let (now, last_tag) = (Instant::now(), self.last_tag);
            let run = self.unwanted.get_or_insert(Unwanted {
                first: now,
                last: now,
                bytes: 0,
                excess_bytes: 0,
                excess_since: now,
                last_tag,
                has_lost_later_call: false,
            });
            (run.last, run.bytes) = (now, run.bytes + bytes);
            if run.excess_bytes == 0 {
                run.excess_since = now;
            }
            run.excess_bytes += bytes;
        }
        if tag == self.last_tag {
            // The stream has caught up.
            self.unwanted = None;
        }
    }

    /// Whether the stream is better ended. A node cannot know that a call is lost, and serves a
    /// burst however long that takes. So a slow reader may be owed gigabytes, ahead of any new call.
    pub fn is_clogged(&self) -> bool {
        self.unwanted.as_ref().is_some_and(|run| {
            let (since, bytes) = match run.has_lost_later_call {
                true => (run.first, run.bytes),
                false => (run.excess_since, run.excess_bytes),
            };
            run.last - since >= CLOGGED_TIME_MIN && bytes >= CLOGGED_BYTES_MIN
        })
    }

    /// Loses the overdue calls, and the hasty ones if the node is quiet. One that is still queued
    /// is never sent.
    pub fn expire(&mut self, now: Instant, is_quiet: bool) {
        let is_overloaded = self.shed.holds(now) & self.wrote.holds(now);
        let is_over = |_: &u64, Call { patience, .. }: &mut Call| {
            let deadline =
                if is_overloaded { patience.deadline_in_overload } else { patience.deadline };
            deadline <= now || (is_quiet && patience.is_hasty)
        };
        let mut lost_unsent = Vec::new();
        for (tag, call) in self.calls.extract_if(.., is_over) {
            let may_have_arrived = tag <= self.last_sent;
            if !may_have_arrived {
                lost_unsent.push(tag);
            } else if let Some(run) = &mut self.unwanted {
                run.has_lost_later_call |= tag > run.last_tag;
            }
            let lost = Lost { may_have_arrived, why: "no reply came in time".into() };
            let _ = call.reply_to.send(Err(lost));
        }
        self.withdraw(&lost_unsent);
    }

    /// Takes calls out of the queue. Their `tags` are in order.
    fn withdraw(&mut self, mut tags: &[u64]) {
        self.unsent.retain_mut(|Unsent { batch, last_tag, .. }| {
            let own;
            (own, tags) = tags.split_at(tags.partition_point(|tag| tag <= last_tag));
            if !own.is_empty() {
                self.unsent_bytes -= batch.bytes();
                batch.retain(|tag| own.binary_search(&tag).is_err());
                self.unsent_bytes += batch.bytes();
            }
            batch.bytes() > 0
        });
    }

    /// For a stream that was turned away. A node does that only once it has answered all that it has read.
    pub fn fail_all(&mut self, failure: &Failure) {
        for call in std::mem::take(&mut self.calls).into_values() {
            let _ = call.reply_to.send(Ok(Response::Failure(failure.clone())));
        }
    }

    /// Loses every call.
    pub fn end_stream(&mut self, why: Arc<str>) {
        for (tag, call) in std::mem::take(&mut self.calls) {
            let lost = Lost { may_have_arrived: tag <= self.last_sent, why: why.clone() };
            let _ = call.reply_to.send(Err(lost));
        }
        self.unsent.clear();
        (self.unsent_bytes, self.last_wait, self.unwanted) = (0, Duration::ZERO, None);
        self.stream += 1;
        self.wake_sender();
    }

    fn wake_sender(&mut self) {
        if let Some(sender) = self.sender.take() {
            sender.wake();
        }
    }
}

#[cfg(test)]
mod tests {
    use prost::Message;

    use super::*;
    use crate::pb;

    /// Makes a call of 64 KB, and says whether it was refused as overload.
    fn is_shed(calls: &mut PendingCalls) -> bool {
        let get = pb::GetRequest { table: "t".repeat(64 << 10), key: None };
        let reply = calls.add(&Request::Get(get), Patience::until(Instant::now())).try_recv();
        matches!(reply, Ok(Ok(Response::Failure(failure))) if failure.code() == Code::Overloaded)
    }

    fn carry_batch(calls: &mut PendingCalls) {
        let _ = calls.poll_batch(0, &Context::from_waker(Waker::noop()));
    }

    #[tokio::test(start_paused = true)]
    async fn twice_what_the_connection_carries_is_halved_before_calls_time_out_in_the_queue() {
        let (mut calls, mut shed) = (PendingCalls::default(), 0);
        for _ in 0..1000 {
            shed += (0..8).filter(|_| is_shed(&mut calls)).count();
            carry_batch(&mut calls);
            assert!(calls.last_wait < Duration::from_millis(300) && !calls.unsent.is_empty());
            tokio::time::advance(Duration::from_millis(3)).await;
        }
        assert!((3500..=4000).contains(&shed), "{shed}");
    }

    #[tokio::test(start_paused = true)]
    async fn a_node_that_stops_reading_is_not_taken_for_overload() {
        let mut calls = PendingCalls::default();
        for _ in 0..200 {
            assert!(!is_shed(&mut calls));
            tokio::time::advance(Duration::from_millis(3)).await;
        }
    }

    #[test]
    fn a_call_that_is_lost_in_the_queue_is_refused_and_never_sent() {
        let (mut calls, get) = (PendingCalls::default(), Request::Get(Default::default()));
        let mut sent = add_get(&mut calls);
        carry_batch(&mut calls);
        let mut queued = add_get(&mut calls);
        calls.ping();
        let _patient = calls.add(&get, Patience::until(Instant::now() + Duration::from_hours(1)));
        (0..10).for_each(|_| assert!(!is_shed(&mut calls)));
        calls.expire(Instant::now(), false);
        assert!(matches!(sent.try_recv(), Ok(Err(Lost { may_have_arrived: true, .. }))));
        assert!(matches!(queued.try_recv(), Ok(Err(Lost { may_have_arrived: false, .. }))));

        let Poll::Ready(Some(batch)) = calls.poll_batch(0, &Context::from_waker(Waker::noop()))
        else {
            panic!("the patient call is gone too")
        };
        let left = Vec::from_iter(batch.map(|it| pb::Call::decode(it.unwrap()).unwrap()));
        assert_eq!(left, [pb::Call::default(), pb::Call { tag: 3, request: Some(get) }]);
        assert_eq!((calls.unsent.len(), calls.unsent_bytes), (0, 0));
    }

    /// Loses 100 calls, and then takes a reply of `bytes` after each `gap`, for the first `count`.
    async fn take_late_replies(count: u64, bytes: usize, gap: Duration) -> PendingCalls {
        let mut calls = PendingCalls::default();
        (0..100).for_each(|_| drop(add_get(&mut calls)));
        carry_batch(&mut calls);
        calls.expire(Instant::now(), false);
        for tag in 1..=count {
            tokio::time::advance(gap).await;
            calls.answer(PING, Response::Failure(Code::Invalid.because("empty")), 10);
            calls.answer(tag, Response::Get(Default::default()), bytes);
        }
        calls
    }

    fn add_get(calls: &mut PendingCalls) -> oneshot::Receiver<Result<Response, Lost>> {
        calls.add(&Request::Get(Default::default()), Patience::until(Instant::now()))
    }

    #[tokio::test(start_paused = true)]
    async fn a_stream_is_clogged_only_while_many_bytes_that_nobody_awaits_keep_coming() {
        let (slow, quick) = (Duration::from_millis(100), Duration::from_millis(1));
        let mut calls = take_late_replies(50, 1 << 20, slow).await;
        assert!(calls.is_clogged());
        let _reply = add_get(&mut calls);
        calls.answer(101, Response::Get(Default::default()), 10);
        assert!(!calls.is_clogged(), "it has brought an awaited reply");

        let mut calls = take_late_replies(50, 1 << 20, slow).await;
        calls.end_stream("clogged".into());
        assert!(!calls.is_clogged(), "it is a new stream");
        assert!(!take_late_replies(100, 1 << 20, slow).await.is_clogged(), "nothing is left");
        assert!(!take_late_replies(50, 100, slow).await.is_clogged(), "they are small");
        assert!(!take_late_replies(50, 1 << 20, quick).await.is_clogged(), "they pass quickly");
    }

    /// Whether a surge of large reads clogs its stream, if one in `patient_one_in` is still awaited.
    async fn clogs(patient_one_in: u64, are_new_calls_served: bool) -> bool {
        let (mut calls, get) = (PendingCalls::default(), Request::Get(Default::default()));
        for tag in 1..=200 {
            let hours = u64::from(tag % patient_one_in == 0);
            drop(calls.add(&get, Patience::until(Instant::now() + Duration::from_hours(hours))));
        }
        carry_batch(&mut calls);
        calls.expire(Instant::now(), false);
        let mut was_clogged = false;
        for tag in 1..200 {
            tokio::time::advance(Duration::from_millis(100)).await;
            calls.answer(tag, Response::Get(Default::default()), 1 << 20);
            was_clogged |= calls.is_clogged();
            if are_new_calls_served && tag % 10 == 0 {
                (0..2).for_each(|_| drop(add_get(&mut calls)));
                calls.answer(calls.last_tag - 1, Response::Get(Default::default()), 10);
            }
        }
        was_clogged
    }

    #[tokio::test(start_paused = true)]
    async fn a_few_awaited_replies_do_not_keep_a_stream_that_serves_no_new_call() {
        assert!(clogs(20, false).await);
        assert!(!clogs(20, true).await, "new calls overtake the surge");
        assert!(!clogs(8, false).await, "many are awaited");
    }

    #[test]
    fn a_write_waits_on_only_while_the_node_both_writes_and_sheds() {
        let (start, second) = (Instant::now(), Duration::from_secs(1));
        let patience =
            Patience { deadline_in_overload: start + 9 * second, ..Patience::until(start) };
        let wrote = Response::Write(Default::default());
        let shed = Response::Failure(Code::Overloaded.because("busy"));
        for replies in [vec![wrote.clone()], vec![shed.clone()], vec![wrote, shed]] {
            let (mut calls, does_both) = (PendingCalls::default(), replies.len() == 2);
            let _reply = calls.add(&Request::Write(Default::default()), patience);
            replies.into_iter().for_each(|reply| calls.answer(u64::MAX, reply, 0));
            calls.expire(start + second, false);
            assert_eq!(calls.is_settled(), !does_both);
            calls.expire(start + 3 * second, false);
            assert!(calls.is_settled());
        }
    }
}

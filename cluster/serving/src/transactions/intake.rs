//! The one task that coordinates a node's transactions, and the queue before it.
//!
//! A client that stops reading its replies holds up no part of that task. All that one of its turns sends to a
//! node goes in one batch, so a transaction costs less the more there are.

use std::future::poll_fn;
use std::pin::pin;
use std::task::{Context, Poll};
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use futures::task::AtomicWaker;
use parking_lot::Mutex;
use stratum_host::{FairQueue, Flow, FutureSet, Instant, Offer, Spared, Timing};
use stratum_stack::{Database, Failure};

use super::coordinator::Call;
use super::window::{Slot, Window};
use crate::Served;
use crate::limits::overloaded;

/// In parts.
const SPARED: Spared = Spared { flow_cost: 8, queue_cost: 512 };
/// About a millisecond's work.
const TURN_PARTS_MAX: usize = 256;

pub(super) struct Intake<D: Database> {
    waiting: Mutex<FairQueue<Call<D>>>,
    task: AtomicWaker,
}

#[derive(Default)]
struct UnderWay {
    calls: FutureSet<(Slot, Option<Duration>)>,
    window: Window,
    /// While the window is full: for when some of its slots will have lapsed.
    alarm: Option<BoxFuture<'static, ()>>,
}

/// A waiting call refers to the queue that it is in, so the queue is emptied when the task ends.
struct Coordinator<D: Database>(Served<D>);

impl<D: Database> Drop for Coordinator<D> {
    fn drop(&mut self) {
        let waiting = &self.0.shared.transactions.intake.waiting;
        let abandoned = std::mem::replace(&mut *waiting.lock(), FairQueue::new(SPARED));
        drop(abandoned);
    }
}

impl<D: Database> Default for Intake<D> {
    fn default() -> Self {
        Self { waiting: Mutex::new(FairQueue::new(SPARED)), task: AtomicWaker::new() }
    }
}

impl<D: Database> Intake<D> {
    pub fn push(&self, call: Call<D>) -> Result<(), Failure> {
        let flow = Flow { kind: 0, client: call.served.account.payer() };
        let offer = Offer { flow, cost: call.parts(), arrived: call.arrived };
        let mut waiting = self.waiting.lock();
        if !waiting.admits(offer, false) {
            call.served.host().mark("transaction.shed");
            return Err(overloaded());
        }
        waiting.push(offer, call);
        drop(waiting);
        self.task.wake();
        Ok(())
    }

    /// Refuses those that have waited too long, and gives the next if there `is_room`.
    fn pop(&self, is_room: bool, now: Instant) -> Option<Call<D>> {
        let mut waiting = self.waiting.lock();
        while let Some(late) =
            waiting.pop_stale(now).or_else(|| waiting.pop_older_than(Timing::QUEUE_WAIT_MAX, now))
        {
            late.refuse(overloaded());
        }
        is_room.then(|| waiting.pop(now))?
    }
}

impl<D: Database> Served<D> {
    pub(super) fn keep_coordinating(self) -> impl Future<Output = ()> {
        let (coordinator, mut under_way) = (Coordinator(self), UnderWay::default());
        // A turn has limits of its own. Under tokio's, most calls would be polled in vain.
        tokio::task::unconstrained(poll_fn(move |context| {
            let Coordinator(served) = &coordinator;
            served.coordinate_a_turn(&mut under_way, context);
            Poll::Pending
        }))
    }

    /// Those that hold partitions go first.
    fn coordinate_a_turn(&self, under_way: &mut UnderWay, context: &mut Context) {
        let (intake, now, mut parts) = (&self.shared.transactions.intake, self.host().now(), 0);
        intake.task.register(context.waker());
        under_way.advance(context);
        while parts < TURN_PARTS_MAX
            && let Some(call) = intake.pop(under_way.window.has_room(now), now)
        {
            parts += call.parts();
            let slot = under_way.window.take(call.parts());
            under_way.calls.push(call.coordinate().map(|took| (slot, took)));
        }
        if parts > 0 {
            under_way.advance(context);
        }
        if intake.waiting.lock().is_empty() {
            under_way.alarm = None;
        } else if under_way.window.has_room(now) {
            context.waker().wake_by_ref();
        } else {
            let sleep = || self.host().sleep_until(under_way.window.period_ends);
            if under_way.alarm.get_or_insert_with(sleep).poll_unpin(context).is_ready() {
                under_way.alarm = None;
                context.waker().wake_by_ref();
            }
        }
    }
}

impl UnderWay {
    fn advance(&mut self, context: &mut Context) {
        while let Poll::Ready(Some((slot, took))) = pin!(self.calls.next()).poll(context) {
            self.window.give_back(slot, took);
        }
    }
}

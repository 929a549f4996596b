//! The end where calls enter: it gathers jobs into batches, and hands out their outcomes.
//!
//! The first job for a node starts a task, which runs when a thread is free. All that a client has
//! queued by then, on any thread, is one batch. So a lone job waits for nothing, and batches grow
//! with the load. Clients take turns, and share no batch, since it is refused or evicted whole.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::OptionFuture;
use parking_lot::Mutex;
use stratum_access::{Account, Charge};
use stratum_host::{Counter, FairQueue, Flow, Host, Instant, Offer, Spared};
use stratum_net::{CallError, Handler, Health, Introduction, Peers};
use stratum_stack::{ClientId, Failure, FailureKind};
use stratum_types::NodeId;
use stratum_types::wire::{self, Wire};
use tokio::sync::{mpsc, oneshot};

use super::messages::{Batch, Jobs, Outcomes, lane};
use super::until_room;
use crate::limits::{
    CALL_OVERHEAD, PATIENCE, ROUND_TRIPS_A_CALL, TURN_BYTES_MAX, TURN_REPLIES_MAX, over_budget,
};

/// The receiver begins all of a batch in one turn, and each of these may read many rows at once.
const LARGE_JOBS_MAX: usize = 32;
/// Most batches are answered well within this, and so cost no ping.
const PROBE_PAUSE_MIN: Duration = Duration::from_millis(50);
const INTRODUCTION_TIME_MAX: Duration = Duration::from_millis(250);

/// A node, and whether the way is for large jobs.
type Way = (NodeId, bool);

/// For one type of job, whose output is `T`.
pub(crate) struct Sender<T> {
    host: Host,
    peers: Peers,
    is_for_writes: bool,
    /// A way is here exactly while a task is about to make its next batch. Callers' accounts pay
    /// for what is queued, and their deadlines end it.
    queues: Mutex<BTreeMap<Way, FairQueue<Queued<T>>>>,
    /// Where the outcomes of each batch in flight go.
    in_flight: Mutex<BTreeMap<u64, mpsc::UnboundedSender<Bytes>>>,
    last_batch: AtomicU64,
    batches: Counter,
}

struct Queued<T> {
    encoded: Bytes,
    deadline: Instant,
    caller: Caller<T>,
}

struct Caller<T> {
    account: Account,
    told: oneshot::Sender<Delivery<T>>,
}

pub(super) enum Delivery<T> {
    /// The charge lasts until the caller takes the outcome, which comes whether or not it is polled.
    Answered(Result<T, Failure>, #[expect(dead_code, reason = "it is only held")] Option<Charge>),
    /// It was certainly not done, and never will be.
    NotTaken,
    /// It may have been done, or may yet be.
    Lost,
}

impl<T: Wire> Sender<T> {
    pub(super) fn new(host: &Host, peers: &Peers, batches: Counter, is_for_writes: bool) -> Self {
        Self {
            batches,
            last_batch: AtomicU64::new(host.random() / 2),
            host: host.clone(),
            peers: peers.clone(),
            is_for_writes,
            queues: Mutex::default(),
            in_flight: Mutex::default(),
        }
    }

    pub(super) fn hear_outcomes<const IS_LARGE: bool>(self: &Arc<Self>) -> Handler {
        let sender = self.clone();
        self.peers.on(move |_, Outcomes::<IS_LARGE> { batch, encoded }| {
            if let Some(outcomes) = sender.in_flight.lock().get(&batch) {
                let _ = outcomes.send(encoded);
            }
        })
    }

    /// Queues a job now. It is not sent if the result is dropped before its batch is made.
    pub(super) fn send(
        self: &Arc<Self>,
        way: Way,
        encoded: Bytes,
        account: &Account,
        deadline: Instant,
    ) -> impl Future<Output = Delivery<T>> + use<T> {
        let (told, delivery) = oneshot::channel();
        let caller = Caller { account: account.clone(), told };
        let mut queues = self.queues.lock();
        let is_first = !queues.contains_key(&way);
        let flow = Flow { kind: 0, client: account.payer() };
        let offer = Offer { flow, cost: CALL_OVERHEAD + encoded.len(), arrived: self.host.now() };
        let queue = queues.entry(way).or_insert_with(|| FairQueue::new(Spared::ALL));
        queue.push(offer, Queued { encoded, deadline, caller });
        drop(queues);
        if is_first {
            self.start_turn(way);
        }
        async move { delivery.await.unwrap_or(Delivery::Lost) }
    }

    fn start_turn(self: &Arc<Self>, way: Way) {
        match way {
            (node, false) => self.host.spawn(self.clone().take_turn::<false>(node)).detach(),
            (node, true) => self.host.spawn(self.clone().take_turn::<true>(node)).detach(),
        }
    }

    async fn take_turn<const IS_LARGE: bool>(self: Arc<Self>, node: NodeId) {
        let patience = PATIENCE + self.peers.usual_round_trip() * ROUND_TRIPS_A_CALL;
        let Ok(Some(introduction)) = self.host.timeout(patience, self.open((node, IS_LARGE))).await
        else {
            let line = self.queues.lock().remove(&(node, IS_LARGE));
            let queued = line.into_iter().flat_map(|mut line| line.withdraw(|_| true));
            return turn_away(queued.map(|it| it.caller));
        };
        let mut batches = self.take_batches((node, IS_LARGE));
        let last = batches.pop().map(|batch| self.post::<IS_LARGE>(node, batch));
        for batch in batches {
            self.host.spawn(self.post::<IS_LARGE>(node, batch).map(drop)).detach();
        }
        self.pass_on((node, IS_LARGE));
        let mut last = pin!(OptionFuture::from(last));
        if introduction.is_of_stranger() {
            // A watch may wait for long, and must not keep this node from meeting others meanwhile.
            if let Ok(has_served) = self.host.timeout(INTRODUCTION_TIME_MAX, &mut last).await {
                return introduction.conclude(has_served == Some(true));
            }
            drop(introduction);
        }
        last.await;
    }

    /// Sends a batch now. The result hands out its outcomes, and says whether the node served any job.
    fn post<const IS_LARGE: bool>(
        self: &Arc<Self>,
        node: NodeId,
        queued: Vec<Queued<T>>,
    ) -> impl Future<Output = bool> + use<T, IS_LARGE> {
        let deadline = queued.iter().map(|it| it.deadline).max().expect("no batch is empty");
        let patience = deadline - self.host.now();
        let jobs = self.encode(&queued, patience);
        let callers = Vec::from_iter(queued.into_iter().map(|it| Some(it.caller)));
        let (batch, (heard, outcomes)) = (jobs.batch, mpsc::unbounded_channel());
        self.in_flight.lock().insert(batch, heard);
        self.batches.inc();
        let reply = self.peers.call_within(node, &Batch::<IS_LARGE>(jobs), patience);
        self.clone().collect((node, batch), callers, outcomes, reply)
    }

    async fn collect(
        self: Arc<Self>,
        (node, batch): (NodeId, u64),
        mut callers: Vec<Option<Caller<T>>>,
        mut outcomes: mpsc::UnboundedReceiver<Bytes>,
        reply: impl Future<Output = Result<Bytes, CallError>>,
    ) -> bool {
        let (mut reply, mut has_served) = (pin!(reply), false);
        let mut lost = pin!(self.until_lost(node));
        loop {
            tokio::select! {
                biased;
                Some(encoded) = outcomes.recv() => has_served |= self.hand_out(&encoded, &mut callers),
                reply = &mut reply => break match reply {
                    Ok(encoded) => has_served |= self.hand_out(&encoded, &mut callers),
                    // The node is starting, or its build does not have this type of job.
                    Err(CallError::Unhandled(_)) => turn_away(callers.drain(..).flatten()),
                    Err(_) => {}
                },
                _ = &mut lost => break,
            }
        }
        self.in_flight.lock().remove(&batch);
        // Some may have come on another thread, between the look at them and that at the reply.
        while let Ok(encoded) = outcomes.try_recv() {
            has_served |= self.hand_out(&encoded, &mut callers);
        }
        has_served
    }

    /// Waits to learn whether a node is up, and then for room. A write that is sent to a dead node
    /// has an unknown outcome, but one that is held back can go to the next.
    async fn open(&self, (node, is_large): Way) -> Option<Introduction<'_>> {
        let introduction = self.peers.introduce(node).await?;
        self.peers.until_health(node, |health| health != Health::Unknown).await;
        until_room(&self.peers, (node, lane(is_large)), TURN_BYTES_MAX).await;
        (!self.peers.health_if_watched(node).is_down()).then_some(introduction)
    }

    /// Has a node that owes a reply pinged, ever more seldom, until it is down.
    async fn until_lost(&self, node: NodeId) {
        let mut pause = PROBE_PAUSE_MIN;
        while self
            .host
            .timeout(pause, self.peers.until_health(node, Health::is_down))
            .await
            .is_err()
        {
            self.peers.probe(node);
            pause *= 2;
        }
    }

    /// Takes a turn's worth of the jobs that are still wanted, as a batch for each client.
    fn take_batches(&self, way @ (_, is_large): Way) -> Vec<Vec<Queued<T>>> {
        let jobs_max = if is_large { LARGE_JOBS_MAX } else { TURN_REPLIES_MAX };
        let (mut jobs, mut bytes, now, mut queues) = (0, 0, self.host.now(), self.queues.lock());
        let queue = queues.get_mut(&way).expect("only the task of a way removes it");
        let mut batches = BTreeMap::<ClientId, Vec<_>>::new();
        while jobs < jobs_max
            && bytes < TURN_BYTES_MAX
            && let Some(queued) = queue.pop(now)
        {
            if !queued.caller.told.is_closed() {
                (jobs, bytes) = (jobs + 1, bytes + queued.encoded.len());
                batches.entry(queued.caller.account.payer()).or_default().push(queued);
            }
        }
        batches.into_values().collect()
    }

    /// Has another task take what is left. That comes only after this one's batches are in the network's
    /// queue, so that two do not count on the same room.
    fn pass_on(self: &Arc<Self>, way: Way) {
        let mut queues = self.queues.lock();
        if queues[&way].is_empty() {
            queues.remove(&way);
        } else {
            drop(queues);
            self.start_turn(way);
        }
    }

    fn encode(&self, queued: &[Queued<T>], patience: Duration) -> Jobs {
        let encoded = match queued {
            [alone] => alone.encoded.clone(),
            _ => Vec::from_iter(queued.iter().map(|it| &it.encoded[..])).concat().into(),
        };
        let batch = self.last_batch.fetch_add(1, Relaxed);
        Jobs {
            batch,
            patience_ms: patience.as_millis() as u64,
            payer: queued[0].caller.account.client_name().into(),
            count: queued.len() as u32,
            encoded,
        }
    }

    /// A caller whose outcome does not decode is dropped with its batch, and finds it `Lost`.
    fn hand_out(&self, mut encoded: &[u8], callers: &mut [Option<Caller<T>>]) -> bool {
        let mut has_served = false;
        while !encoded.is_empty()
            && let Ok(((index, outcome), rest)) = wire::decode_message_prefix::<(u32, _)>(encoded)
        {
            let bytes = encoded.len() - rest.len();
            encoded = rest;
            has_served |= !matches!(outcome, Err(Failure { kind: FailureKind::Unavailable, .. }));
            let caller = callers.get_mut(index as usize).and_then(Option::take);
            let Some(Caller { account, told }) = caller else { continue };
            // What a write has done cannot be refused any more.
            let charge =
                if self.is_for_writes { Ok(account.hold(bytes)) } else { account.try_hold(bytes) };
            let _ = told.send(match charge {
                Ok(charge) => Delivery::Answered(outcome, Some(charge)),
                Err(why) => Delivery::Answered(Err(over_budget(why)), None),
            });
        }
        has_served
    }
}

fn turn_away<T>(callers: impl Iterator<Item = Caller<T>>) {
    callers.for_each(|caller| drop(caller.told.send(Delivery::NotTaken)));
}

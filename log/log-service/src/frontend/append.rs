//! One append stream: entries go into the log as they come, and outcomes go out in the same order.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use futures::future::{BoxFuture, Fuse};
use futures::stream::{self, BoxStream};
use futures::{FutureExt, Stream, StreamExt};
use parking_lot::Mutex;
use stratum_access::{Charge, Permit};
use stratum_host::{Host, Share, UntilAsked};
use stratum_log::{AppendError, VirtualLog};
use stratum_types::{ClientId, Position};
use tokio::sync::Notify;
use tonic::Status;
use tonic::metadata::MetadataValue;

use super::congestion::{InFlight, SharedWindow};
use super::{AdmitToDisk, outage};
use crate::pb::outcome;
use crate::{AppendRequest, BATCH_ENTRIES_MAX, UNTAKEN_KEY, failure, pb};

/// With this much unanswered, a stream is not read.
const UNANSWERED_BYTES_MAX: usize = 16 << 20;
/// About what an entry takes beside its payload, so that empty ones count too.
const ENTRY_OVERHEAD_BYTES: usize = 128;
/// An entry in flight counts for this much at least, since each node that it passes spends more on
/// an empty one than on that many bytes of a large one.
const ENTRY_WEIGHT_MIN: usize = 768;
/// A stream with nothing unanswered may send this much past a flood on other streams.
const LONE_BYTES_MAX: usize = 4 << 10;

type Requests = BoxStream<'static, Result<AppendRequest, Status>>;

pub(super) fn outcomes(
    host: Host,
    log: VirtualLog,
    admit_to_disk: AdmitToDisk,
    congestion: Arc<SharedWindow>,
    requests: Requests,
    permit: &Permit,
) -> impl Stream<Item = Result<pb::Outcomes, Status>> + use<> {
    let account = permit.account();
    let ((slots, oldest_decided, waiting, ending), charge) = (Default::default(), account.hold(0));
    let window = Arc::new(Window { slots, oldest_decided, charge: Mutex::new(charge) });
    let outage = outage::until_lasting(host.clone(), log.clone()).boxed().fuse();
    let appending = Appending {
        host,
        client: account.payer(),
        share: None,
        granted: Arc::default(),
        has_answered: false,
        log,
        outage,
        drain: permit.drain().until_asked(),
        admit_to_disk,
        congestion,
        requests,
        waiting,
        ending,
        window,
    };
    stream::try_unfold(appending, async |mut appending| {
        Ok(appending.next().await?.map(|outcomes| (outcomes, appending)))
    })
}

struct Appending {
    host: Host,
    client: ClientId,
    /// Of the node's window, while the next entries wait for it.
    share: Option<Share>,
    granted: Arc<Notify>,
    /// The server polls once more after an answer, and then not until the client reads. A share that
    /// was granted meanwhile would lie unused and hold others up, so none is kept over that poll.
    has_answered: bool,
    log: VirtualLog,
    outage: Fuse<BoxFuture<'static, Status>>,
    drain: UntilAsked,
    admit_to_disk: AdmitToDisk,
    congestion: Arc<SharedWindow>,
    requests: Requests,
    /// What is left of the last message, which is charged until the next is asked for.
    waiting: VecDeque<Bytes>,
    /// How the requests ended. The stream ends likewise, once all that came before is answered.
    ending: Option<Result<(), Status>>,
    window: Arc<Window>,
}

impl Appending {
    async fn next(&mut self) -> Result<Option<pb::Outcomes>, Status> {
        let congestion = self.congestion.clone();
        loop {
            // Before the window is looked at, so that no opening falls between the two.
            let opened = congestion.opened.notified();
            self.append_waiting();
            let (outcomes, unanswered_bytes) = self.window.take_decided();
            self.window.charge.lock().set(unanswered_bytes);
            if !outcomes.is_empty() {
                (self.share, self.has_answered) = (None, true);
                return Ok(Some(pb::Outcomes { outcomes }));
            }
            if self.share.is_some() && std::mem::take(&mut self.has_answered) {
                self.share = None;
                stratum_host::yield_now().await;
                continue;
            }
            if let Some(ending) = self.ending.take_if(|_| unanswered_bytes == 0) {
                return ending.map(|()| None);
            }
            let may_read = self.ending.is_none()
                && self.waiting.is_empty()
                && unanswered_bytes < UNANSWERED_BYTES_MAX
                && self.window.charge.lock().allows(unanswered_bytes + 1);
            tokio::select! {
                biased;
                why = &mut self.outage => self.give_up(why),
                () = &mut self.drain, if self.ending.is_none() => self.take_no_more(),
                () = self.window.oldest_decided.notified() => {}
                () = opened, if !self.waiting.is_empty() => {}
                _ = async { self.host.timeout(Share::CHECK, self.granted.notified()).await },
                    if self.share.is_some() => {}
                request = self.requests.next(), if may_read => self.receive(request),
            }
        }
    }

    /// What is under way cannot be taken back, and may commit once the outage is over.
    fn give_up(&mut self, why: Status) {
        self.waiting.clear();
        self.share = None;
        self.window.decide_all_as_unknown();
        self.ending.get_or_insert(Err(why));
    }

    fn take_no_more(&mut self) {
        let mut status = stratum_frontend::stopping();
        status.metadata_mut().insert(UNTAKEN_KEY, MetadataValue::from_static("true"));
        (self.waiting, self.share, self.ending) = (VecDeque::new(), None, Some(Err(status)));
    }

    fn receive(&mut self, request: Option<Result<AppendRequest, Status>>) {
        match request {
            Some(Ok(request)) if request.entries.len() > BATCH_ENTRIES_MAX => {
                let why = format!("a message may have {BATCH_ENTRIES_MAX} entries; split it");
                self.ending = Some(Err(Status::invalid_argument(why)));
            }
            Some(Ok(request)) => self.waiting = request.entries.into(),
            Some(Err(status)) => self.ending = Some(Err(status)),
            None => self.ending = Some(Ok(())),
        }
    }

    fn append_waiting(&mut self) {
        if self.waiting.is_empty() {
            return;
        }
        let free_bytes = if self.window.slots.lock().bytes == 0 { LONE_BYTES_MAX } else { 0 };
        if self.share.is_none()
            && let Some(own_bytes) = self.congestion.in_flight_if_open()
        {
            let bytes = self.waiting.iter().map(weight).sum();
            let ask = || self.host.ask_for_share(self.client, bytes, own_bytes, &self.granted);
            self.share = (bytes > free_bytes).then(ask);
        }
        let share = self.share.take_if(|share| share.is_granted());
        let (segment, weights) = (self.log.chain().live().number, self.waiting.iter().map(weight));
        let Some((count, flight)) = self.congestion.take(segment, weights, free_bytes, share)
        else {
            return;
        };
        let later = self.waiting.split_off(count);
        for entry in std::mem::replace(&mut self.waiting, later) {
            self.append(entry, flight.clone());
        }
        if self.waiting.is_empty() {
            self.share = None;
        }
    }

    fn append(&self, entry: Bytes, flight: Arc<InFlight>) {
        let (window, number) = (self.window.clone(), self.window.admit(weight(&entry)));
        let admitted = failure::check_size(&entry).and_then(|()| {
            self.log.check_room().map_err(AppendError::from)?;
            (self.admit_to_disk)(entry.len() + ENTRY_OVERHEAD_BYTES).map_err(pb::Failure::from)
        });
        match admitted {
            Ok(()) => self.log.append(entry, move |outcome| {
                if outcome.is_ok() {
                    flight.has_committed.store(true, Relaxed);
                }
                window.decide(number, outcome.map_err(pb::Failure::from));
            }),
            Err(refusal) => window.decide(number, Err(refusal)),
        }
    }
}

fn weight(entry: &Bytes) -> usize {
    (entry.len() + ENTRY_OVERHEAD_BYTES).max(ENTRY_WEIGHT_MIN)
}

/// The unanswered entries. A refusal is decided at once, and waits here for those before it.
struct Window {
    slots: Mutex<Slots>,
    oldest_decided: Notify,
    /// The log keeps the entries, and so this, also when their stream has gone.
    charge: Mutex<Charge>,
}

#[derive(Default)]
struct Slots {
    /// Each entry's weight, and its outcome if it has one.
    queue: VecDeque<(usize, Option<Result<Position, pb::Failure>>)>,
    /// The number of the first in the queue.
    oldest: u64,
    bytes: usize,
}

impl Window {
    fn admit(&self, weight: usize) -> u64 {
        let mut slots = self.slots.lock();
        slots.bytes += weight;
        slots.queue.push_back((weight, None));
        slots.oldest + slots.queue.len() as u64 - 1
    }

    fn decide(&self, number: u64, outcome: Result<Position, pb::Failure>) {
        let mut slots = self.slots.lock();
        // Its outcome may have been given as unknown.
        let Some(index) = number.checked_sub(slots.oldest) else { return };
        slots.queue[index as usize].1 = Some(outcome);
        if index == 0 {
            self.oldest_decided.notify_one();
        }
    }

    fn decide_all_as_unknown(&self) {
        for (_, outcome) in &mut self.slots.lock().queue {
            outcome.get_or_insert_with(|| Err(AppendError::OutcomeUnknown.into()));
        }
    }

    /// The outcomes whose turn it is, and the weight of the entries that are left.
    fn take_decided(&self) -> (Vec<pb::Outcome>, usize) {
        let (mut slots, mut outcomes) = (self.slots.lock(), Vec::new());
        while outcomes.len() < BATCH_ENTRIES_MAX
            && let Some((weight, Some(outcome))) = slots.queue.pop_front_if(|it| it.1.is_some())
        {
            slots.oldest += 1;
            slots.bytes -= weight;
            let result = match outcome {
                Ok(position) => outcome::Result::Position(position.0),
                Err(error) => outcome::Result::Failure(error),
            };
            outcomes.push(pb::Outcome { result: Some(result) });
        }
        (outcomes, slots.bytes)
    }
}

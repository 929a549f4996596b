//! The replica's end of the streams.

use std::collections::{BTreeMap, VecDeque};
use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::future::OptionFuture;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use stratum_access::Charge;
use stratum_host::{Connection, Host, Instant};
use stratum_net::Message;
use stratum_stack::{Database, Handle, Readiness};
use stratum_types::LogId;
use tokio::sync::mpsc;

use super::delay::{Delay, Motive, SAMPLE_INTERVAL, SAMPLE_WAIT_MAX, SLOW};
use super::offers::{Inquiry, IsFit, Offer, Rate};
use super::own_replica::Echo;
use super::payers::Payers;
use super::pipe::{BATCH_BYTES, Broken, Header, Parting, Pipe};
use super::records::records;
use super::window::RoundTrip;
use crate::{PATIENCE, Served};

/// A gateway beats ten times a second, so it is gone, or paused. In that case it opens a new stream.
const SILENCE_MAX: Duration = Duration::from_secs(30);
const FRAMES_PER_TURN_MAX: usize = 64;
/// Renewals that have not counted for this long are a reason to look for a better replica.
const UNCONFIRMED_MAX: Duration = Duration::from_millis(1000);
/// Or so many times as long as they usually take, if that is longer. One that has just missed a report
/// takes twice as long in any case.
const UNCONFIRMED_ROUND_TRIPS_MAX: u32 = 4;
/// A slow replica still works off so much for a gateway that is parting.
const BACKLOG_FINISHED_MAX: Duration = Duration::from_millis(100);
/// How long the link may take for the news that every client's next answer waits behind.
const NEWS_TIME_MAX: Duration = Duration::from_millis(400);
const BEATS_KEPT_MAX: usize = 1024;

/// What a protocol does at a replica for the gateways.
pub trait Upstream: Send + Sync + 'static {
    type Responder: Responder;

    fn payers(&self) -> &Payers;

    /// Whether it could tell a gateway that has heard up to `position` of all that came after.
    fn can_resume(&self, position: u64) -> bool;

    /// All renewals that it took before this instant have counted.
    fn confirmed(&self) -> Instant;

    /// Takes a stream's first batch. The replica has passed a barrier since that came.
    fn open(self: Arc<Self>, opening: &[u8]) -> Result<Self::Responder, Broken>;
}

/// Serves one stream. Every call must be brief.
pub trait Responder: Send + 'static {
    /// It must take the batch's renewals at once.
    fn take(&mut self, batch: Bytes) -> Result<(), Broken>;

    /// Adds the small answers that may pass all batches. The renewals that it took before `confirmed` have
    /// counted. It comes at each beat too.
    fn write_control(&mut self, control: &mut Vec<u8>, confirmed: Instant) -> Result<(), Broken>;

    /// Does what is due, and says whether there is news to send. The task is woken when more is. While
    /// the link `is_full` no batch can go, so what is left over should wait [by turns](super::ByTurns).
    fn work(&mut self, context: &mut Context, is_full: bool) -> Result<bool, Broken>;

    /// Follows [`work`](Self::work) while the link is full. News that takes no turns holds all clients up,
    /// so it must give up those for whom more than `bytes_max` of that waits. No gateway of 0.8.0 causes it.
    fn shed(&mut self, _bytes_max: usize) -> Result<(), Broken> {
        Ok(())
    }

    /// Puts the news in `batch`, which is empty. It may leave some for later if that gets [`BATCH_BYTES`].
    fn seal(&mut self, batch: &mut Vec<u8>) -> Result<(), Broken>;

    /// Whether each call that the gateway should not repeat has its answer, in a batch that has been sealed.
    fn is_settled(&self) -> bool;

    /// What it holds for the gateway as a whole, which no client is charged for here.
    fn held_bytes(&self) -> usize;

    /// The gateway is parting, and sends again whatever gets no answer. So only the calls that it could not
    /// repeat need be finished.
    fn wind_down(&mut self) {}

    /// When the oldest call came that waits in a queue of its own.
    fn queued_since(&self) -> Option<Instant> {
        None
    }
}

/// Opens a tunnel.
#[derive(Serialize, Deserialize)]
pub(super) struct OpenStream;

impl Message for OpenStream {
    const NAME: &'static str = "serving.open_stream";
}

/// Takes the streams of this node's own gateways, by shard.
pub(crate) type LocalStreams = Mutex<BTreeMap<LogId, mpsc::UnboundedSender<Box<dyn Connection>>>>;

struct Downlinks<D: Database, U> {
    host: Host,
    served: Served<D>,
    replica: Handle<D>,
    upstream: Arc<U>,
    rate: Mutex<Rate>,
    delay: Mutex<Delay>,
    /// What the upstream had confirmed at the last look, and how long that takes.
    confirmations: Mutex<(Instant, RoundTrip)>,
}

impl<D: Database> Served<D> {
    /// Serves gateways from this node's `replica`, until it is dropped.
    pub async fn serve_gateways(&self, replica: Handle<D>, upstream: Arc<impl Upstream>) {
        let (host, shard) = (self.host(), replica.replica().shard());
        let (rate, delay, confirmations) = Default::default();
        let served = self.clone();
        let all =
            Downlinks { host: host.clone(), served, replica, upstream, rate, delay, confirmations };
        let all = Arc::new(all);
        let (peers, (arrive, mut arrivals)) =
            (self.peers_for_streams(shard), mpsc::unbounded_channel());
        self.shared.local_streams.lock().insert(shard, arrive.clone());
        let _tunnels = peers.on_tunnel(move |_, OpenStream, stream, _| drop(arrive.send(stream)));
        let asked = all.clone();
        let _inquiries = peers.serve(move |_, inquiry: Inquiry, responder| {
            let all = asked.clone();
            asked.host.spawn(async move { responder.reply(&all.offer(inquiry).await) }).detach();
        });
        let asked = all.clone();
        let _checks = peers.serve(move |_, IsFit, responder| responder.reply(&asked.is_fit()));
        let _echoes = peers.serve(|_, Echo, responder| responder.reply(&()));
        let open = host.metrics().labelled("database", D::NAME).labelled("shard", shard);
        let open = open.gauge("gateway_streams", "Gateways that this replica serves");
        let (mut streams, mut sampling) = (FuturesUnordered::new(), None);
        loop {
            open.set(streams.len() as i64);
            if streams.is_empty() {
                sampling = None;
                all.delay.lock().forget_samples();
            } else if sampling.is_none() {
                sampling = Some(host.spawn(all.clone().keep_sampling_delay()));
            }
            tokio::select! {
                biased;
                Some(_) = streams.next() => all.delay.lock().note_departure(host.now()),
                Some(stream) = arrivals.recv() => streams.push(host.run(all.clone().serve(stream))),
            }
        }
    }
}

impl<D: Database, U: Upstream> Downlinks<D, U> {
    /// How soon gateways must leave, if they can.
    fn trouble(&self) -> Option<Parting> {
        let replica = self.replica.replica();
        let is_unfit =
            |it: &Readiness| it.new_clients.is_err() || it.calls.is_err() || it.writes.is_err();
        if replica.was_found(|it| it.reads.is_err()) {
            return Some(Parting::AtOnce);
        }
        (!self.is_confirming() || replica.was_found(is_unfit)).then_some(Parting::Needed)
    }

    fn is_fit(&self) -> bool {
        self.trouble().is_none()
    }

    fn is_confirming(&self) -> bool {
        let confirmed = self.upstream.confirmed();
        let (lag, (last, round_trip)) =
            (self.host.now() - confirmed, &mut *self.confirmations.lock());
        if std::mem::replace(last, confirmed) != confirmed && lag < self.served.patience() {
            round_trip.add_sample(lag);
        }
        let usual = round_trip.least().unwrap_or_default();
        lag < UNCONFIRMED_MAX.max(usual * UNCONFIRMED_ROUND_TRIPS_MAX)
    }

    async fn pass_barrier(&self) -> Option<()> {
        self.host.timeout(self.served.patience(), self.replica.read()).await.ok()?.ok().map(drop)
    }

    /// A sample is the wait for a core, and then for a barrier or for a turn to write.
    async fn keep_sampling_delay(self: Arc<Self>) {
        let (host, replica) = (&self.host, self.replica.replica());
        loop {
            let (due, reads) = (host.now() + SAMPLE_INTERVAL, replica.load().reads);
            host.sleep_until(due).await;
            let write_wait = replica.write_wait();
            // Only if there are reads, whose round it then shares, or calls that wait for one.
            let is_read = replica.load().reads != reads || self.delay.lock().has_queued();
            let barrier = OptionFuture::from(is_read.then(|| self.replica.read()));
            match host.timeout(SAMPLE_WAIT_MAX, barrier).await {
                // It is down, and will be as quick as ever once that is over.
                Ok(Some(Err(_))) => self.delay.lock().forget_samples(),
                _ => self.delay.lock().add_sample(write_wait.max(host.now() - due)),
            }
        }
    }

    async fn offer(&self, inquiry: Inquiry) -> Option<Offer> {
        let Inquiry { position, calls_per_second, motive, delay_bound } = inquiry;
        self.replica.replica().readiness().new_clients.ok()?;
        let is_quick =
            self.delay.lock().welcomes(motive, delay_bound, calls_per_second, self.host.now());
        (is_quick || motive == Motive::Need).then_some(())?;
        self.pass_barrier().await?;
        let has_room = self.is_fit() && self.rate.lock().reserve(calls_per_second, self.host.now());
        Some(Offer { can_resume: self.upstream.can_resume(position), has_room, is_quick })
    }

    async fn serve(self: Arc<Self>, stream: Box<dyn Connection>) -> Result<(), Broken> {
        let _guest = self.replica.replica().admit_guest();
        let mut pipe = Pipe::accept(&self.host, stream).await?;
        let opening = self.host.timeout(SILENCE_MAX, poll_fn(|context| pipe.poll_opening(context)));
        let opening = opening.await.map_err(|_| Broken)??;
        self.pass_barrier().await.ok_or(Broken)?;
        let (heard, beats, told, buffer) = Default::default();
        let (responder, all) = (self.upstream.clone().open(&opening)?, &*self);
        let charge = self.upstream.payers().open_shared_charge();
        let mut downlink =
            Downlink { all, responder, pipe, heard, beats, told, owes_batch: true, buffer, charge };
        drop(opening);
        loop {
            let beat = downlink.heard.beat;
            match self.host.timeout(SILENCE_MAX, poll_fn(|context| downlink.poll(context))).await {
                Ok(ended) => break ended?,
                Err(_) if downlink.heard.beat == beat => return Err(Broken),
                Err(_) => {}
            }
        }
        drop(downlink.responder);
        self.host.timeout(PATIENCE, downlink.pipe.close()).await.unwrap_or(Err(Broken))
    }
}

struct Downlink<'a, D: Database, U: Upstream> {
    all: &'a Downlinks<D, U>,
    responder: U::Responder,
    pipe: Pipe,
    heard: Header,
    /// Those that are not confirmed yet, each with when the renewals before it had been taken.
    beats: VecDeque<(u64, Instant)>,
    told: Header,
    owes_batch: bool,
    /// It is empty between turns.
    buffer: Vec<u8>,
    /// As of the last beat.
    charge: Charge,
}

impl<D: Database, U: Upstream> Downlink<'_, D, U> {
    /// Ends once a gateway that is parting has had all its answers.
    fn poll(&mut self, context: &mut Context) -> Poll<Result<(), Broken>> {
        self.receive(context)?;
        let confirmed = self.all.upstream.confirmed();
        while let Some((beat, _)) = self.beats.pop_front_if(|(_, taken)| *taken < confirmed) {
            self.told.beat = beat;
        }
        self.responder.write_control(&mut self.buffer, confirmed)?;
        self.pipe.push_control(self.told, &mut self.buffer);

        let is_full = !self.pipe.takes_batch();
        self.owes_batch |= self.responder.work(context, is_full)?;
        if is_full && let Some(bytes_max) = self.pipe.bytes_in(NEWS_TIME_MAX) {
            self.responder.shed(bytes_max)?;
        }
        if self.owes_batch && !is_full {
            self.responder.seal(&mut self.buffer)?;
            self.owes_batch = self.buffer.len() >= BATCH_BYTES;
            self.all.rate.lock().add_bytes(self.buffer.len());
            self.pipe.push_batch(&mut self.buffer, false);
        }
        let is_flushed = self.pipe.poll_flush(context)?;
        if self.owes_batch && self.pipe.takes_batch() {
            context.waker().wake_by_ref();
        }
        match is_flushed && self.is_parting() && self.responder.is_settled() {
            true => Poll::Ready(Ok(())),
            false => Poll::Pending,
        }
    }

    fn is_parting(&self) -> bool {
        self.heard.parting != Parting::No
    }

    fn receive(&mut self, context: &mut Context) -> Result<(), Broken> {
        let mut calls = 0;
        for count in 1..=FRAMES_PER_TURN_MAX {
            let Poll::Ready((header, batch)) = self.pipe.poll_frame(context)? else { break };
            (header.beat >= self.heard.beat).then_some(()).ok_or(Broken)?;
            if !batch.is_empty() {
                calls += records(&batch).count();
                self.all.rate.lock().add_bytes(batch.len());
                self.responder.take(batch)?;
            }
            if std::mem::replace(&mut self.heard, header).beat != header.beat {
                self.note_beat(header.beat);
            }
            if count == FRAMES_PER_TURN_MAX {
                context.waker().wake_by_ref();
            }
        }
        if calls > 0 {
            self.all.host.note_batch(calls);
            self.all.rate.lock().add(calls as u64);
        }
        Ok(())
    }

    fn note_beat(&mut self, beat: u64) {
        let (all, now) = (self.all, self.all.host.now());
        if self.beats.len() < BEATS_KEPT_MAX {
            self.beats.push_back((beat, now));
        }
        let shedding = || all.rate.lock().should_shed(now).then_some(Parting::Wanted);
        self.told.parting = all.trouble().or_else(shedding).unwrap_or(Parting::No);
        self.owes_batch = true;
        self.charge.set(self.pipe.held_bytes() + self.responder.held_bytes());
        let delay = &mut *all.delay.lock();
        let queued = now - self.responder.queued_since().unwrap_or(now);
        let backlog = queued.max(all.replica.replica().write_wait());
        delay.note_queued(queued);
        self.told.delay_millis = delay.median().as_millis().try_into().unwrap_or(u16::MAX);
        // The gateway would not wait for all of a backlog, and the writes then under way would be in doubt.
        if self.is_parting() && delay.median() >= SLOW && backlog >= BACKLOG_FINISHED_MAX {
            all.host.mark("serving.stream_wound_down");
            self.responder.wind_down();
        }
    }
}

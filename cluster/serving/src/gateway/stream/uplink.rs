//! The gateway's end: one stream, for as long as there are clients.
//!
//! It leaves a replica only for one that has just passed a barrier. If there is none, the shard is down
//! or overloaded, and moving would not help. A replica that still answers first finishes what it has
//! been sent, so that no write is left in doubt.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::task::{Context, Poll};
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, OptionFuture, join_all};
use futures::task::AtomicWaker;
use parking_lot::Mutex;
use stratum_host::{Connection, Counter, Host, Instant};
use stratum_net::{Health, Peers};
use stratum_stack::{Database, Handle};
use stratum_types::{LogId, NodeId};
use tokio::io::AsyncReadExt;
use tokio::sync::Notify;

use super::delay::{Motive, SLOW};
use super::downlink::OpenStream;
use super::offers::{Inquiry, Offer, Rate, best_offer};
use super::own_replica::{Carried, Preference, is_near};
use super::pipe::{Broken, Header, Pipe, records};
use crate::{PATIENCE, Served};

/// Silence is counted in ticks, so that a gateway which was itself paused does not blame its replica.
const TICK: Duration = Duration::from_millis(100);
/// A replica that has sent nothing in so many is left, if the [record of health](Peers::health)
/// agrees. If it does not, the stream alone may be blocked, which takes longer to be sure of.
const TICKS_TO_LEAVE: u32 = 2;
const TICKS_TO_LEAVE_BLOCKED: u32 = 10;
/// A new stream has a tick more for each so many bytes of its opening. The replica may have many to
/// take in at once, and the next would be no quicker.
const OPENING_BYTES_PER_TICK: usize = 64 << 10;
/// For a replica to answer what it was sent before the gateway said that it is going.
const TICKS_TO_PART: u32 = 10;
/// How often a gateway asks the replicas that it would prefer.
const TICKS_TO_RETURN: u32 = 100;
/// And how often any others, while its own is slow.
const TICKS_TO_LEAVE_SLOW: u32 = 5;
const TICKS_A_SECOND: u64 = 10;
const TICKS_TO_CLOSE_IDLE: u32 = 100;
/// The first for an offer. It doubles while there is none.
const OFFER_WAIT: Duration = Duration::from_millis(300);
const SEARCH_PAUSE: Duration = Duration::from_millis(40);
/// From so many records a second, those that can wait do so for this long.
const GATHERING_RATE_MIN: u64 = 200;
const GATHERING_TIME: Duration = Duration::from_millis(10);
const FRAMES_PER_TURN_MAX: usize = 16;
const LOCAL_BUFFER_BYTES: usize = 256 << 10;

/// Counts one gateway's streams, from one.
pub type StreamNumber = u64;

/// What a protocol does at a gateway. All calls come from one task, and must be brief.
pub trait Downstream: Sync {
    /// How far it has heard, in the protocol's own numbers. It is zero if it has nothing to resume.
    fn position(&self) -> u64;

    /// Writes the first batch of a new stream. No more of the last will come.
    fn write_opening(&self, batch: &mut Vec<u8>);

    /// The new stream takes calls. Those that have no answer must be sent again.
    fn resume(&self);

    fn take(&self, batch: &[u8]) -> Result<(), Broken>;

    /// Comes ten times a second, until it has said for a while that it has no clients.
    fn tick(&self) -> bool;
}

/// Somebody must [`run`](Self::run) it.
pub struct Uplink<D: Database> {
    served: Served<D>,
    shard: LogId,
    peers: Peers,
    outbox: Mutex<Outbox>,
    stream: AtomicU64,
    sender: AtomicWaker,
    opened: Notify,
    wanted: Notify,
    confirmed: Mutex<Confirmed>,
    rate: Mutex<Rate>,
    preference: Mutex<Preference>,
    moves: Counter,
}

#[derive(Default)]
struct Outbox {
    /// The stream that takes calls, if any does.
    open: Option<StreamNumber>,
    batch: Vec<u8>,
    is_urgent: bool,
}

#[derive(Default)]
struct Confirmed {
    latest: Instant,
    at_last_move: Instant,
    is_cut_off: bool,
}

impl<D: Database> Uplink<D> {
    pub fn new(served: Served<D>, shard: LogId) -> Self {
        let (outbox, stream, sender, opened, wanted, confirmed, rate) = Default::default();
        let metrics = served.host().metrics().labelled("database", D::NAME);
        let help = "Streams that this gateway has opened to replicas";
        let moves = metrics.labelled("shard", shard).counter("gateway_streams_opened", help);
        let peers = served.peers_for_streams(shard);
        Self {
            served,
            shard,
            peers,
            outbox,
            stream,
            sender,
            opened,
            wanted,
            confirmed,
            rate,
            preference: Mutex::default(),
            moves,
        }
    }

    pub fn node(&self) -> NodeId {
        self.peers.me()
    }

    /// The one on this node, in whatever condition.
    pub fn own_replica(&self) -> Option<Handle<D>> {
        self.served.shared.directory.replica(self.shard)
    }

    fn replicas_by_preference(&self) -> Vec<NodeId> {
        let mut nodes = self.served.replicas_by_preference(self.shard);
        if !self.preference.lock().would_share {
            nodes.sort_by_key(|&node| node != self.node());
        }
        nodes
    }

    /// The latest that has been opened. Nothing more comes down any earlier one.
    pub fn stream(&self) -> StreamNumber {
        self.stream.load(SeqCst)
    }

    /// Has `write` add records to the next batch, if `stream` still takes any.
    pub fn send(&self, stream: StreamNumber, write: impl FnOnce(&mut Vec<u8>)) -> bool {
        self.add(stream, true, write)
    }

    /// The same, for records that may wait some milliseconds for others, as renewals may.
    pub fn send_soon(&self, stream: StreamNumber, write: impl FnOnce(&mut Vec<u8>)) -> bool {
        self.add(stream, false, write)
    }

    fn add(&self, stream: StreamNumber, is_urgent: bool, write: impl FnOnce(&mut Vec<u8>)) -> bool {
        let mut outbox = self.outbox.lock();
        if outbox.open != Some(stream) {
            self.wanted.notify_one();
            return false;
        }
        let is_news = outbox.batch.is_empty() || (is_urgent && !outbox.is_urgent);
        write(&mut outbox.batch);
        outbox.is_urgent |= is_urgent;
        drop(outbox);
        if is_news {
            self.sender.wake();
        }
        true
    }

    pub async fn until_stream_after(&self, stream: StreamNumber) {
        loop {
            let opened = self.opened.notified();
            if self.stream() > stream {
                return;
            }
            opened.await;
        }
    }

    /// The renewals that were sent before this instant have counted, or were lost in a move.
    pub fn confirmed(&self) -> Instant {
        self.confirmed.lock().latest
    }

    /// Those from this instant until the last move may have been lost.
    pub fn confirmed_at_last_move(&self) -> Instant {
        self.confirmed.lock().at_last_move
    }

    /// Whether most replicas are silent, and no other answers. More likely than not they are well, and
    /// this node's clients would be served elsewhere.
    pub fn is_cut_off(&self) -> bool {
        self.confirmed.lock().is_cut_off
    }

    fn host(&self) -> &Host {
        self.served.host()
    }

    pub async fn run(&self, downstream: &impl Downstream) {
        loop {
            self.wanted.notified().await;
            tokio::select! {
                biased;
                () = self.keep_streaming(downstream) => {}
                () = self.tick_until_idle(downstream) => {}
            }
            *self.outbox.lock() = Outbox::default();
            // A call that came at the last moment is sent again.
            if downstream.tick() {
                self.wanted.notify_one();
            }
        }
    }

    async fn tick_until_idle(&self, downstream: &impl Downstream) {
        let (mut idle_ticks, mut was_cut_off) = (0, false);
        while idle_ticks < TICKS_TO_CLOSE_IDLE {
            self.host().tick(TICK).await;
            let is_unconfirmed = self.host().now() - self.confirmed() > TICK * TICKS_TO_PART;
            let is_cut_off = is_unconfirmed && self.are_most_silent();
            self.confirmed.lock().is_cut_off = is_cut_off && was_cut_off;
            was_cut_off = is_cut_off;
            idle_ticks = if downstream.tick() { 0 } else { idle_ticks + 1 };
        }
        self.confirmed.lock().is_cut_off = false;
    }

    /// Replicas that are gone are gone for every node, so they are no sign of a cut.
    fn are_most_silent(&self) -> bool {
        let all = self.served.replicas_by_preference(self.shard);
        all.iter().filter(|&&it| self.peers.health(it) == Health::Silent).count() > all.len() / 2
    }

    async fn keep_streaming(&self, downstream: &impl Downstream) {
        let mut next = None;
        loop {
            let (replica, pipe) = match next {
                Some(found) => found,
                None => self.find_any(downstream).await,
            };
            let mut stream = Stream::open(self, downstream, replica, pipe);
            poll_fn(|context| stream.poll(context)).await;
            *self.outbox.lock() = Outbox::default();
            next = stream.successor;
            if next.is_none() {
                self.host().mark("serving.stream_broke");
                self.host().sleep(SEARCH_PAUSE / 4).await;
            }
        }
    }

    async fn find_any(&self, downstream: &impl Downstream) -> (NodeId, Pipe) {
        let mut wait = OFFER_WAIT;
        loop {
            let inquiry = self.inquiry(downstream, Motive::Need, Duration::ZERO);
            let nodes = self.replicas_by_preference();
            if let Some(found) = self.find(inquiry, nodes, wait, |_| true).await {
                return found;
            }
            wait = (2 * wait).min(PATIENCE);
            self.host().sleep(self.host().jitter(SEARCH_PAUSE)).await;
        }
    }

    fn inquiry(&self, downstream: &impl Downstream, motive: Motive, delay: Duration) -> Inquiry {
        let calls_per_second = self.rate.lock().per_second(self.host().now());
        let (position, delay_bound) = (downstream.position(), motive.delay_bound(delay));
        Inquiry { position, calls_per_second, motive, delay_bound }
    }

    async fn find(
        &self,
        inquiry: Inquiry,
        nodes: Vec<NodeId>,
        wait: Duration,
        will_do: fn(Offer) -> bool,
    ) -> Option<(NodeId, Pipe)> {
        let (node, offer) = best_offer(&self.peers, nodes, inquiry, wait).await?;
        will_do(offer).then_some(())?;
        let stream = self.host().timeout(2 * wait, self.dial(node)).await.ok()??;
        Some((node, Pipe::new(stream)))
    }

    /// Like [`find`](Self::find), for a gateway that is well served by its own replica.
    async fn find_near(
        &self,
        inquiry: Inquiry,
        nodes: Vec<NodeId>,
        wait: Duration,
    ) -> Option<(NodeId, Pipe)> {
        let are_near = join_all(nodes.iter().map(|&node| is_near(&self.peers, node))).await;
        let near =
            nodes.into_iter().zip(are_near).filter_map(|(it, is_near)| is_near.then_some(it));
        self.find(inquiry, near.collect(), wait, |offer| offer == Offer::BEST).await
    }

    async fn dial(&self, node: NodeId) -> Option<Box<dyn Connection>> {
        let mut stream: Box<dyn Connection> = if node == self.node() {
            let (near, far) = tokio::io::duplex(LOCAL_BUFFER_BYTES);
            self.served.shared.local_streams.lock().get(&self.shard)?.send(Box::new(far)).ok()?;
            Box::new(near)
        } else {
            self.peers.open_tunnel(node, &OpenStream).await.ok()?.stream
        };
        stream.read_u8().await.ok().map(|_accepted| stream)
    }
}

struct Stream<'a, D: Database, P> {
    uplink: &'a Uplink<D>,
    downstream: &'a P,
    replica: NodeId,
    pipe: Pipe,
    next_tick: BoxFuture<'static, ()>,
    header: Header,
    owes_header: bool,
    /// Those that are not confirmed yet, each with when it was sent.
    beats: VecDeque<(u64, Instant)>,
    batch: Vec<u8>,
    gathering: Option<BoxFuture<'static, ()>>,
    /// Since the preference was last reviewed.
    carried: Carried,
    /// Since it last looked for a replica: for any reason but a delay, and at all.
    ticks: u32,
    ticks_unasked: u32,
    silent_ticks: u32,
    /// It is zero once the replica has been heard.
    opening_ticks: u32,
    is_asked_to_go: bool,
    /// As the replica last reported it.
    delay: Duration,
    search: Option<BoxFuture<'a, Option<(NodeId, Pipe)>>>,
    /// Where it is going, once this replica has answered the rest.
    successor: Option<(NodeId, Pipe)>,
    parting_ticks: u32,
}

impl<'a, D: Database, P: Downstream> Stream<'a, D, P> {
    fn open(uplink: &'a Uplink<D>, downstream: &'a P, replica: NodeId, mut pipe: Pipe) -> Self {
        let mut batch = Vec::new();
        downstream.write_opening(&mut batch);
        let opening_ticks = (batch.len() / OPENING_BYTES_PER_TICK) as u32;
        pipe.push(Header::default(), &mut batch);
        {
            let confirmed = &mut *uplink.confirmed.lock();
            confirmed.at_last_move = confirmed.latest;
        }
        if let Some(own) = uplink.own_replica() {
            uplink.preference.lock().reads = own.replica().load().reads;
        }
        let number = uplink.stream() + 1;
        uplink.outbox.lock().open = Some(number);
        uplink.stream.store(number, SeqCst);
        uplink.opened.notify_waiters();
        downstream.resume();
        uplink.moves.inc();
        tracing::debug!("the gateway of {} on {} calls {replica}", D::NAME, uplink.shard);
        Self {
            uplink,
            downstream,
            replica,
            pipe,
            next_tick: uplink.host().sleep(TICK),
            header: Header::default(),
            owes_header: false,
            beats: VecDeque::new(),
            batch,
            gathering: None,
            carried: Carried::default(),
            ticks: 0,
            ticks_unasked: 0,
            silent_ticks: 0,
            opening_ticks,
            is_asked_to_go: false,
            delay: Duration::ZERO,
            search: None,
            successor: None,
            parting_ticks: 0,
        }
    }

    /// Ends when the stream does.
    fn poll(&mut self, context: &mut Context) -> Poll<()> {
        match self.exchange(context) {
            Ok(()) => Poll::Pending,
            Err(Broken) => Poll::Ready(()),
        }
    }

    fn exchange(&mut self, context: &mut Context) -> Result<(), Broken> {
        self.receive(context)?;
        while self.next_tick.poll_unpin(context).is_ready() {
            self.next_tick = self.uplink.host().tick(TICK);
            self.tick();
        }
        let searching = OptionFuture::from(self.search.as_mut()).poll_unpin(context);
        if let Poll::Ready(Some(found)) = searching {
            (self.search, self.successor) = (None, found);
        }
        if self.successor.is_some() && (self.is_lost() || self.parting_ticks >= TICKS_TO_PART) {
            self.uplink.host().mark("serving.stream_abandoned");
            return Err(Broken);
        }
        self.send(context)
    }

    fn receive(&mut self, context: &mut Context) -> Result<(), Broken> {
        for _ in 0..FRAMES_PER_TURN_MAX {
            let Poll::Ready((header, batch)) = self.pipe.poll_frame(context)? else {
                return Ok(());
            };
            self.downstream.take(&batch)?;
            self.note_bytes(batch.len());
            while let Some((_, sent)) = self.beats.pop_front_if(|(it, _)| *it <= header.beat) {
                self.uplink.confirmed.lock().latest = sent;
            }
            (self.silent_ticks, self.opening_ticks) = (0, 0);
            self.is_asked_to_go |= header.is_parting;
            self.delay = Duration::from_millis(header.delay_millis.into());
        }
        context.waker().wake_by_ref();
        Ok(())
    }

    fn send(&mut self, context: &mut Context) -> Result<(), Broken> {
        self.uplink.sender.register(context.waker());
        if !self.pipe.poll_flush(context)? || self.is_gathering(context) {
            return Ok(());
        }
        let mut outbox = self.uplink.outbox.lock();
        (outbox.is_urgent, self.gathering) = (false, None);
        std::mem::swap(&mut outbox.batch, &mut self.batch);
        if self.successor.is_some() && outbox.open.take().is_some() {
            self.uplink.host().mark("serving.stream_parted");
            (self.header.is_parting, self.owes_header) = (true, true);
        }
        drop(outbox);
        if std::mem::take(&mut self.owes_header) || !self.batch.is_empty() {
            let calls = records(&self.batch).count() as u64;
            self.uplink.rate.lock().add(calls);
            self.carried.calls += calls;
            self.note_bytes(self.batch.len());
            self.pipe.push(self.header, &mut self.batch);
        }
        self.pipe.poll_flush(context).map(drop)
    }

    /// Whether the batch has only records that [can wait](Uplink::send_soon), and more are likely.
    fn is_gathering(&mut self, context: &mut Context) -> bool {
        let (uplink, outbox) = (self.uplink, self.uplink.outbox.lock());
        let can_wait = !(outbox.batch.is_empty() || outbox.is_urgent || self.owes_header);
        drop(outbox);
        can_wait
            && self.successor.is_none()
            && uplink.rate.lock().per_second(uplink.host().now()) >= GATHERING_RATE_MIN
            && (self.gathering.get_or_insert_with(|| uplink.host().sleep(GATHERING_TIME)))
                .poll_unpin(context)
                .is_pending()
    }

    fn note_bytes(&mut self, bytes: usize) {
        self.carried.bytes += bytes as u64;
        self.uplink.rate.lock().add_bytes(bytes);
    }

    fn is_lost(&self) -> bool {
        let peers = &self.uplink.peers;
        let is_missed = || peers.is_late(self.replica) || peers.health(self.replica).is_down();
        self.silent_ticks > TICKS_TO_LEAVE_BLOCKED * peers.slowdown() + self.opening_ticks
            || (self.silent_ticks > TICKS_TO_LEAVE * peers.slowdown() && is_missed())
    }

    fn tick(&mut self) {
        let uplink = self.uplink;
        self.header.beat += 1;
        self.beats.push_back((self.header.beat, uplink.host().now()));
        self.owes_header = true;
        (self.ticks, self.silent_ticks) = (self.ticks + 1, self.silent_ticks.saturating_add(1));
        self.ticks_unasked = self.ticks_unasked.saturating_add(1);
        self.parting_ticks += u32::from(self.successor.is_some());
        if self.silent_ticks > 1 && self.replica != uplink.node() {
            uplink.peers.probe(self.replica);
        }
        self.review_preference();
        if self.search.is_some() || self.successor.is_some() {
            return;
        }
        let is_unwanted = std::mem::take(&mut self.is_asked_to_go);
        let is_slow = self.delay >= SLOW && self.ticks_unasked >= TICKS_TO_LEAVE_SLOW;
        let (will_do, motive): (fn(Offer) -> bool, _) = match self.is_lost() {
            true => (|_| true, Motive::Need),
            false if is_unwanted => (|offer| offer.can_resume && offer.has_room, Motive::Need),
            false if self.ticks >= TICKS_TO_RETURN => (|it| it == Offer::BEST, Motive::Preference),
            false if is_slow => (|offer| offer == Offer::BEST, Motive::Delay),
            false => return,
        };
        self.ticks_unasked = 0;
        if motive != Motive::Delay {
            self.ticks = 0;
        }
        let is_returning = motive == Motive::Preference;
        let mut nodes = uplink.replicas_by_preference();
        if let Some(place) = nodes.iter().position(|&node| node == self.replica) {
            nodes.remove(place);
            if is_returning {
                nodes.truncate(place);
            } else if self.silent_ticks > TICKS_TO_LEAVE_BLOCKED {
                nodes.push(self.replica);
            }
        }
        let wait = OFFER_WAIT * uplink.peers.slowdown();
        let inquiry = uplink.inquiry(self.downstream, motive, self.delay);
        self.search = Some(match is_returning && self.replica == uplink.node() {
            true => uplink.find_near(inquiry, nodes, wait).boxed(),
            false => uplink.find(inquiry, nodes, wait, will_do).boxed(),
        });
    }

    fn review_preference(&mut self) {
        let uplink = self.uplink;
        if self.header.beat.is_multiple_of(TICKS_A_SECOND)
            && let Some(own) = uplink.own_replica()
        {
            let (carried, reads) = (std::mem::take(&mut self.carried), own.replica().load().reads);
            if uplink.preference.lock().review(carried, self.replica == uplink.node(), reads) {
                self.ticks = TICKS_TO_RETURN;
            }
        }
    }
}

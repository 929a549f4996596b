//! The gateway's end: one stream, for as long as there are clients. It moves the bytes between the
//! [`Outbox`], the [`Pipe`] and the protocol, and follows the stream's [`State`].

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::task::{Context, Poll};
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use futures::task::AtomicWaker;
use parking_lot::Mutex;
use stratum_host::{Counter, Host, Instant};
use stratum_net::{Health, Peers};
use stratum_stack::{Database, Handle};
use stratum_types::{LogId, NodeId};
use tokio::sync::Notify;

use super::offers::Rate;
use super::outbox::{Outbox, StreamNumber};
use super::own_replica::{Carried, Preference};
use super::pipe::{Broken, Header, Parting, Pipe};
use super::records::records;
use super::search::{Search, Successor};
use super::state::{Hints, Phase, Reason, State, TICK};
use crate::{PATIENCE, Served};

const TICKS_A_SECOND: u64 = 10;
const TICKS_TO_CLOSE_IDLE: u32 = 100;
/// A gateway that needs a replica is cut off if most are silent, and no beat was confirmed for this long.
const CUT_OFF_AFTER: Duration = Duration::from_secs(1);
/// On a busy node, peers take seconds to be found silent. So after these ticks with no confirmation it pings all
/// replicas, and after those it is also cut off if none has answered for [`CUT_OFF_AFTER`].
const TICKS_TO_PING_ALL: u32 = 4;
const TICKS_TO_CUT_OFF: u32 = 12;
/// A peer passes for silent until the first pong on a new connection, which takes so many round trips.
const ROUND_TRIPS_TO_FIRST_PONG: u32 = 5;
/// A gateway that has been idle does not know the round trip, and waits this long.
const FIRST_PONG_WAIT: Duration = PATIENCE;
/// A replica whose stream was blocked is taken only for want of another, for this long.
const SHUNNED_FOR: Duration = Duration::from_secs(60);
/// So that a replica that breaks each stream at once is not dialled without a pause.
const PAUSE_AFTER_BREAK: Duration = Duration::from_millis(10);
/// From so many records a second, those that can wait do so for this long.
const GATHERING_RATE_MIN: u64 = 200;
const GATHERING_TIME: Duration = Duration::from_millis(10);
const FRAMES_PER_TURN_MAX: usize = 32;

/// What a protocol does at a gateway. All calls come from one task, and must be brief.
pub trait Downstream: Sync {
    /// How far it has heard, in the protocol's own numbers. It is zero if it has nothing to resume.
    fn position(&self) -> u64;

    /// Writes the first batch of a new stream. No more of the last will come.
    fn write_opening(&self, batch: &mut Vec<u8>);

    /// The new stream takes calls. Those that have no answer must be sent again.
    fn resume(&self);

    /// Takes a batch, or some control.
    fn take(&self, batch: &[u8]) -> Result<(), Broken>;

    /// How many of its clients' calls await their answers. It is asked at every turn.
    fn unanswered_calls(&self) -> u64 {
        0
    }

    /// Comes ten times a second, until it has said for a while that it has no clients.
    fn tick(&self) -> bool;
}

/// Somebody must [`run`](Self::run) it.
pub struct Uplink<D: Database> {
    pub(super) served: Served<D>,
    pub(super) shard: LogId,
    pub(super) peers: Peers,
    outbox: Mutex<Outbox>,
    stream: AtomicU64,
    sender: AtomicWaker,
    opened: Notify,
    wanted: Notify,
    is_cut_off: AtomicBool,
    notes: Mutex<Notes>,
    moves: Counter,
}

/// What each stream leaves to the next.
#[derive(Default)]
struct Notes {
    rate: Rate,
    preference: Preference,
    round_trip: Duration,
    /// As of the last tick, it has a stream that it need not leave.
    is_served: bool,
    /// In that tick another node has sent it something.
    hears_another: bool,
    failed_openings: u32,
    shunned_until: BTreeMap<NodeId, Instant>,
}

impl<D: Database> Uplink<D> {
    pub fn new(served: Served<D>, shard: LogId) -> Self {
        let (outbox, stream, sender, opened, wanted, is_cut_off, notes) = Default::default();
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
            is_cut_off,
            notes,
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

    /// The latest that has been opened. Nothing more comes down any earlier one.
    pub fn stream(&self) -> StreamNumber {
        self.stream.load(SeqCst)
    }

    /// Sends what `write` puts in the outbox. If there is no stream to take it, one is opened.
    pub fn post<T>(&self, write: impl FnOnce(&mut Outbox) -> T) -> T {
        let mut outbox = self.outbox.lock();
        let news = |it: &Outbox| (it.has_control(), it.has_urgent_control(), it.has_batch());
        let (before, result) = (news(&outbox), write(&mut outbox));
        let (is_news, is_wanted) = (news(&outbox) != before, outbox.take_want_of_stream());
        drop(outbox);
        if is_news {
            self.sender.wake();
        }
        if is_wanted {
            self.wanted.notify_one();
        }
        result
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

    /// Every renewal that was [owed](Outbox::owe) before this instant has counted, or has lapsed.
    pub fn confirmed(&self) -> Instant {
        self.outbox.lock().confirmed()
    }

    /// To the replica, as the last stream has measured it.
    pub fn round_trip(&self) -> Duration {
        self.notes.lock().round_trip
    }

    /// See [`Peers::usual_round_trip`]. No queue of a stream raises it, and between near nodes it is zero.
    pub fn usual_round_trip(&self) -> Duration {
        self.peers.usual_round_trip()
    }

    /// Whether most replicas are silent, and no other answers. More likely than not they are well, and
    /// this node's clients would be served elsewhere.
    pub fn is_cut_off(&self) -> bool {
        self.is_cut_off.load(SeqCst)
    }

    pub(super) fn host(&self) -> &Host {
        self.served.host()
    }

    pub(super) fn replicas_by_preference(&self) -> Vec<NodeId> {
        let mut nodes = self.served.replicas_by_preference(self.shard);
        if !self.notes.lock().preference.would_share {
            nodes.sort_by_key(|&node| node != self.node());
        }
        nodes
    }

    pub(super) fn shuns(&self, node: NodeId) -> bool {
        self.notes.lock().shunned_until.get(&node).is_some_and(|&end| self.host().now() < end)
    }

    pub(super) fn calls_per_second(&self) -> u64 {
        self.notes.lock().rate.per_second(self.host().now())
    }

    pub async fn run(&self, downstream: &impl Downstream) {
        loop {
            self.wanted.notified().await;
            tokio::select! {
                biased;
                () = self.keep_streaming(downstream) => {}
                () = self.tick_until_idle(downstream) => {}
            }
            self.outbox.lock().close();
            self.notes.lock().is_served = false;
            // A call that came at the last moment is sent again.
            if downstream.tick() {
                self.wanted.notify_one();
            }
        }
    }

    async fn tick_until_idle(&self, downstream: &impl Downstream) {
        let (mut idle_ticks, mut was_cut_off) = (0, false);
        let mut doubted_from = self.host().now() + FIRST_PONG_WAIT;
        let (mut confirmed, mut unconfirmed_ticks) = (self.confirmed(), 0);
        while idle_ticks < TICKS_TO_CLOSE_IDLE {
            self.host().tick(TICK).await;
            let now = self.host().now();
            self.outbox.lock().forget_lapsed_debts(now);
            let Notes { is_served, hears_another, round_trip, .. } = *self.notes.lock();
            if is_served {
                doubted_from = now + round_trip * ROUND_TRIPS_TO_FIRST_PONG;
            }
            // Asking keeps the links open, which a far gateway would need several round trips for.
            let is_watching = !is_served || !self.usual_round_trip().is_zero();
            let is_cut_off = is_watching
                && self.are_most_silent()
                && !is_served
                && now >= doubted_from.max(self.confirmed() + CUT_OFF_AFTER);
            let has_news = std::mem::replace(&mut confirmed, self.confirmed()) != confirmed;
            unconfirmed_ticks = if has_news { 0 } else { unconfirmed_ticks + 1 };
            let is_deserted = unconfirmed_ticks >= TICKS_TO_PING_ALL
                && !(is_served && hears_another)
                && self.do_all_owe_pongs(unconfirmed_ticks, round_trip)
                && (is_served || now >= doubted_from);
            let is_cut_off = is_cut_off || is_deserted;
            self.is_cut_off.store(is_cut_off && was_cut_off, SeqCst);
            was_cut_off = is_cut_off;
            idle_ticks = if downstream.tick() { 0 } else { idle_ticks + 1 };
        }
        self.is_cut_off.store(false, SeqCst);
    }

    /// Replicas that are gone are gone for every node, so they are no sign of a cut.
    fn are_most_silent(&self) -> bool {
        let all = self.served.replicas_by_preference(self.shard);
        all.iter().filter(|&&it| self.peers.health(it) == Health::Silent).count() > all.len() / 2
    }

    /// Pings them once in each spell without a confirmation.
    fn do_all_owe_pongs(&self, unconfirmed_ticks: u32, round_trip: Duration) -> bool {
        let (peers, all) = (&self.peers, self.served.replicas_by_preference(self.shard));
        let may_answer = |it: &NodeId| *it != peers.me() && peers.health(*it) != Health::Gone;
        let others = Vec::from_iter(all.iter().copied().filter(may_answer));
        if unconfirmed_ticks == TICKS_TO_PING_ALL {
            others.iter().for_each(|&it| peers.probe(it));
        }
        let wait = CUT_OFF_AFTER + round_trip * ROUND_TRIPS_TO_FIRST_PONG;
        unconfirmed_ticks >= TICKS_TO_CUT_OFF
            && others.len() > all.len() / 2
            && others.iter().all(|&it| peers.pong_owed_for(it) >= Some(wait))
    }

    async fn keep_streaming(&self, downstream: &impl Downstream) {
        let mut next = None;
        loop {
            let Some(successor) = next else {
                let search =
                    Search { uplink: self, downstream, reason: Reason::Lost, present: None };
                next = search.run().await;
                continue;
            };
            let mut stream = Stream::open(self, downstream, successor);
            poll_fn(|context| stream.poll(context)).await;
            next = stream.end();
            if next.is_none() {
                self.host().mark("serving.stream_broke");
                self.host().sleep(PAUSE_AFTER_BREAK).await;
            }
        }
    }
}

struct Stream<'a, D: Database, P> {
    uplink: &'a Uplink<D>,
    downstream: &'a P,
    replica: NodeId,
    pipe: Pipe,
    state: State,
    next_tick: BoxFuture<'static, ()>,
    owes_beat: bool,
    gathering: Option<BoxFuture<'static, ()>>,
    /// They are empty between turns.
    control: Vec<u8>,
    batch: Vec<u8>,
    /// Since the preference was last reviewed.
    carried: Carried,
    /// There is one while it is [seeking](Phase::Seeking), and a successor after that.
    search: Option<(Reason, BoxFuture<'a, Option<Successor>>)>,
    successor: Option<Successor>,
}

impl<'a, D: Database, P: Downstream> Stream<'a, D, P> {
    fn open(uplink: &'a Uplink<D>, downstream: &'a P, (replica, mut pipe): Successor) -> Self {
        let mut opening = Vec::new();
        downstream.write_opening(&mut opening);
        pipe.push_opening(opening);
        let hints = Hints { is_missed: false, slowdown: 1, round_trip: pipe.round_trip() };
        let state = {
            let (own, notes) = (uplink.own_replica(), &mut *uplink.notes.lock());
            notes.preference.reads = own.map_or(0, |it| it.replica().load().reads);
            notes.round_trip = hints.round_trip;
            State::new(hints, notes.failed_openings)
        };
        let number = uplink.outbox.lock().open(uplink.host().now());
        uplink.stream.store(number, SeqCst);
        uplink.opened.notify_waiters();
        downstream.resume();
        uplink.moves.inc();
        tracing::debug!("the gateway of {} on {} calls {replica}", D::NAME, uplink.shard);
        let (gathering, control, batch, carried, search, successor) = Default::default();
        Self {
            uplink,
            downstream,
            replica,
            pipe,
            state,
            next_tick: uplink.host().sleep(TICK),
            owes_beat: true,
            gathering,
            control,
            batch,
            carried,
            search,
            successor,
        }
    }

    fn end(self) -> Option<Successor> {
        self.uplink.outbox.lock().close();
        let (now, notes) = (self.uplink.host().now(), &mut *self.uplink.notes.lock());
        (notes.is_served, notes.failed_openings) = (false, self.state.failed_openings());
        notes.shunned_until.retain(|_, end| now < *end);
        if self.successor.is_none() {
            notes.preference.stop_sharing();
        }
        if self.state.is_blocked() {
            notes.shunned_until.insert(self.replica, now + SHUNNED_FOR);
        }
        self.successor
    }

    /// Ends when the stream does.
    fn poll(&mut self, context: &mut Context) -> Poll<()> {
        match self.exchange(context) {
            Ok(()) => Poll::Pending,
            Err(Broken) => Poll::Ready(()),
        }
    }

    fn exchange(&mut self, context: &mut Context) -> Result<(), Broken> {
        let has_read_all = self.receive(context)?;
        if self.uplink.notes.lock().preference.note_unanswered(self.downstream.unanswered_calls()) {
            self.uplink.host().mark("serving.stopped_sharing");
            self.state.note_new_preference();
        }
        self.state.hear_signs(self.pipe.take_signs());
        while self.next_tick.poll_unpin(context).is_ready() {
            self.next_tick = self.uplink.host().tick(TICK);
            self.tick();
        }
        self.seek(context);
        if self.state.phase() == Phase::Abandoned {
            self.uplink.host().mark("serving.stream_abandoned");
            return Err(Broken);
        }
        // A replica that has closed may have left its last answers.
        self.send(context).or_else(|broken| if has_read_all { Err(broken) } else { Ok(()) })
    }

    /// Says whether it has taken all that has come. If not, it has woken the task.
    fn receive(&mut self, context: &mut Context) -> Result<bool, Broken> {
        for _ in 0..FRAMES_PER_TURN_MAX {
            let Poll::Ready((header, batch)) = self.pipe.poll_frame(context)? else {
                return Ok(true);
            };
            if !batch.is_empty() {
                self.downstream.take(&batch)?;
                self.note_carried(0, batch.len());
            }
            if header.beat != self.state.confirmed_beat() {
                self.uplink.outbox.lock().confirm(header.beat).ok_or(Broken)?;
            }
            self.state.hear_frame(header, !batch.is_empty());
        }
        context.waker().wake_by_ref();
        Ok(false)
    }

    fn tick(&mut self) {
        let (uplink, peers, replica) = (self.uplink, &self.uplink.peers, self.replica);
        let is_quiet = self.state.is_quiet() && replica != uplink.node();
        if is_quiet {
            peers.probe(replica);
        }
        let is_missed = is_quiet && (peers.is_late(replica) || peers.health(replica).is_down());
        let round_trip = self.pipe.round_trip();
        self.review_preference();
        self.state.tick(Hints { is_missed, slowdown: peers.slowdown(), round_trip });
        self.owes_beat = true;
        let notes = &mut *uplink.notes.lock();
        (notes.round_trip, notes.is_served) = (round_trip, self.state.need().is_none());
        notes.hears_another = !is_quiet && replica != uplink.node();
    }

    fn review_preference(&mut self) {
        let uplink = self.uplink;
        if self.pipe.header().beat.is_multiple_of(TICKS_A_SECOND)
            && let Some(own) = uplink.own_replica()
        {
            let (carried, reads) = (std::mem::take(&mut self.carried), own.replica().load().reads);
            let is_at_own = self.replica == uplink.node();
            if uplink.notes.lock().preference.review(carried, is_at_own, reads) {
                self.state.note_new_preference();
            }
        }
    }

    /// Keeps a search going for just the reason that the state has.
    fn seek(&mut self, context: &mut Context) {
        while let Phase::Seeking(reason) = self.state.phase() {
            self.search.take_if(|(former, _)| *former != reason);
            let (uplink, downstream) = (self.uplink, self.downstream);
            let present = Some((self.replica, self.state.delay()));
            let begin = || (reason, Search { uplink, downstream, reason, present }.run().boxed());
            let Poll::Ready(found) = self.search.get_or_insert_with(begin).1.poll_unpin(context)
            else {
                return;
            };
            self.state.end_search(found.is_some());
            (self.search, self.successor) = (None, found);
            if let Phase::Parting { .. } = self.state.phase() {
                uplink.host().mark("serving.stream_parted");
                uplink.outbox.lock().part();
            }
        }
        self.search = None;
    }

    fn send(&mut self, context: &mut Context) -> Result<(), Broken> {
        let uplink = self.uplink;
        uplink.sender.register(context.waker());
        let is_gathering = self.is_gathering(context);
        let (mut header, mut outbox) = (self.pipe.header(), uplink.outbox.lock());
        if !is_gathering {
            let beats_at = std::mem::take(&mut self.owes_beat).then(|| uplink.host().now());
            header.beat = outbox.take_control(&mut self.control, beats_at);
            self.gathering = None;
        }
        if self.pipe.takes_batch() {
            outbox.take_batch(&mut self.batch);
        }
        let has_more = outbox.has_batch();
        drop(outbox);

        let calls = records(&self.control).count() + records(&self.batch).count();
        self.note_carried(calls as u64, self.control.len() + self.batch.len());
        self.pipe.push_control(header, &mut self.control);
        if !self.batch.is_empty() {
            self.pipe.push_batch(&mut self.batch, false);
        }
        self.pipe.poll_flush(context)?;
        if has_more && self.pipe.takes_batch() {
            context.waker().wake_by_ref();
        } else if self.successor.is_some() && !has_more && !self.pipe.has_long_batch() {
            self.pipe
                .push_control(Header { parting: Parting::Wanted, ..header }, &mut self.control);
            self.pipe.poll_flush(context)?;
        }
        Ok(())
    }

    /// Whether there is only control that [can wait](Outbox::put_ping), and more is likely.
    fn is_gathering(&mut self, context: &mut Context) -> bool {
        let (uplink, outbox) = (self.uplink, self.uplink.outbox.lock());
        let can_wait = outbox.has_control() && !outbox.has_urgent_control() && !outbox.has_batch();
        drop(outbox);
        can_wait
            && !self.owes_beat
            && uplink.calls_per_second() >= GATHERING_RATE_MIN
            && (self.gathering.get_or_insert_with(|| uplink.host().sleep(GATHERING_TIME)))
                .poll_unpin(context)
                .is_pending()
    }

    fn note_carried(&mut self, calls: u64, bytes: usize) {
        self.carried.calls += calls;
        self.carried.bytes += bytes as u64;
        let rate = &mut self.uplink.notes.lock().rate;
        rate.add(calls);
        rate.add_bytes(bytes);
    }
}

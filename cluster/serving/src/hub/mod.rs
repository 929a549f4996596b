//! The subscriptions on one replica, for every kind of watch.
//!
//! The hub is the one reader of a database's feed. A [`Protocol`] turns each event into notices,
//! the `index` finds the [`Topic`]s that they concern, and `fan_out` posts them to the subscribers'
//! [`Mailbox`]es. A subscriber gets every notice of its topics in order, or else is told that it
//! has lapsed. The player never waits for any of this, and the hub never waits for a client.
//!
//! Most databases need only [`Served::watch`](crate::Served::watch), which is built on this. Use
//! the hub itself for a wire protocol that has its own rules for watches.

mod fan_out;
mod index;
mod mailbox;
mod subscriptions;
mod topic;

use std::time::Duration;

use futures::FutureExt;
use futures::future::OptionFuture;
use parking_lot::Mutex;
use stratum_access::Budget;
use stratum_host::{Host, Instant};
use stratum_stack::{Database, Failure, Feed, Handle, Played, Position, View};
use tokio::sync::Notify;

pub use self::fan_out::FanOut;
use self::fan_out::STEPS_MAX;
pub use self::mailbox::{Mail, Mailbox, Overflow};
pub use self::subscriptions::{Label, Subscriptions, Walk};
pub use self::topic::Topic;

/// The hub wakes this many, and then lets the threads run dry. So whoever else calls finds only these
/// ahead, and the requests that they answer with, and not a whole crowd.
const WAKES_PER_TURN: usize = 16;
/// Threads that have not run dry by then are busy with other work.
const DRY_WAIT_MAX: Duration = Duration::from_millis(2);
/// It then wakes one for each such time that it has waited, which leaves the crowd about half of a thread.
const BUSY_WAKE_INTERVAL: Duration = Duration::from_micros(25);
/// The same where each answers with a request.
const BUSY_WAKE_AND_READ_INTERVAL: Duration = Duration::from_micros(80);
/// A fan-out of more steps than this, which are about a millisecond, is followed by a rest.
const UNRESTED_STEPS_MAX: usize = STEPS_MAX / 16;
/// Twice what a step takes, so that the lock is free for most of the time.
const REST_PER_STEP: Duration = Duration::from_nanos(80);

/// One wire protocol's rules for watches. All of it runs under the hub's lock, so it must be brief.
pub trait Protocol: Send + Sized + 'static {
    type Database: Database;
    /// What subscribers are sent. It should be cheap to clone.
    type Notice: Clone + Send + Sync + 'static;
    /// What a subscriber is told when it has missed notices.
    type Lapse: Copy + Send + 'static;

    /// Whether a subscriber that lapses can read what it missed from a history, and go on. If so,
    /// it is made to whenever that spares the node: it pays in full for the notices that it shares
    /// with others, and [costly fan-outs](FanOut::publish) are cut short. The hub also
    /// [rests](Hub::until_rested) after those.
    const HAS_HISTORY: bool;

    /// Whether clients answer a notice with a request, so that each costs the node more.
    const READS_AFTER_NOTICE: bool = false;

    /// Publishes what one apply batch did.
    fn hear(&mut self, played: &PlayedBy<Self>, fan_out: &mut FanOut<Self>);

    /// Events are missing before `view`, as after a snapshot. Every subscriber lapses.
    fn gap(&mut self, view: &View) -> Self::Lapse;

    /// A subscriber has no room for `first_missed`, or for what follows it.
    fn overflow(first_missed: &Self::Notice, why: Overflow) -> Self::Lapse;

    /// About how many bytes a notice takes.
    fn weight(notice: &Self::Notice) -> usize;
}

pub type PlayedBy<P> = Played<<<P as Protocol>::Database as Database>::Event>;

/// Somebody must [`run`](Self::run) it.
pub struct Hub<P: Protocol> {
    /// A [mirror](Self::mirror) has none.
    source: Option<Source<P::Database>>,
    state: Mutex<State<P>>,
    /// There are subscribers to wake, or subscriptions to free.
    has_chores: Notify,
}

struct Source<D: Database> {
    handle: Handle<D>,
    feed: Feed<D::Event>,
}

struct State<P: Protocol> {
    protocol: P,
    subscriptions: Subscriptions<P>,
    /// How far the feed has been followed.
    position: Position,
    /// The feed is not followed before then.
    rests_until: Option<Instant>,
}

impl<P: Protocol> Hub<P> {
    /// `protocol` is made once the feed is open, so no event after a view that it takes is missed.
    pub fn new(handle: Handle<P::Database>, protocol: impl FnOnce() -> P) -> Self {
        let source = Source { feed: handle.feed(), handle };
        Self::of(Some(source), protocol())
    }

    /// A gateway's hub. It has no replica and no views, and [publishes](Self::publish) what another hub
    /// tells it. To that one it is a single subscriber, of all its [topics](Subscriptions::topics).
    pub fn mirror(protocol: P) -> Self {
        Self::of(None, protocol)
    }

    fn of(source: Option<Source<P::Database>>, protocol: P) -> Self {
        let mut subscriptions = Subscriptions::new();
        subscriptions.given_up = source.is_none().then(Default::default);
        let state = State { protocol, subscriptions, position: Position::ZERO, rests_until: None };
        Self { source, state: Mutex::new(state), has_chores: Notify::new() }
    }

    /// # Panics
    /// In a mirror.
    pub fn handle(&self) -> &Handle<P::Database> {
        &self.source.as_ref().expect("a mirror has no replica").handle
    }

    /// Posts notices that come from no feed.
    pub fn publish<T>(&self, work: impl FnOnce(&mut P, &mut FanOut<P>) -> T) -> T {
        self.with(|protocol, subscriptions| {
            let mut fan_out = FanOut::new(subscriptions);
            let result = work(protocol, &mut fan_out);
            fan_out.finish();
            result
        })
    }

    /// A hub with [a history](Protocol::HAS_HISTORY) rests after a long fan-out, since threads wait
    /// for its lock. Meanwhile [`with`](Self::with) and [`at_view`](Self::at_view) post nothing, and
    /// the notices come later. Once this has returned, `with` has posted all that came before it.
    pub async fn until_rested(&self) {
        let rests_until = self.state.lock().rests_until;
        if let Some(end) = rests_until {
            self.handle().host().sleep_until(end).await;
        }
    }

    /// Runs brief `work`, after posting the notices of all that this replica has shown to anyone.
    pub fn with<T>(&self, work: impl FnOnce(&mut P, &mut Subscriptions<P>) -> T) -> T {
        let state = &mut *self.state.lock();
        self.follow_feed(state);
        self.lend(state, work)
    }

    /// Like [`with`](Self::with), at the newest view that this replica has. Every notice up to that
    /// view is in its mailboxes, and no later one is. So a notice can precede whatever shows its
    /// change, and a subscription that `work` makes gets exactly the changes after the view.
    pub fn at_view<T>(
        &self,
        work: impl FnOnce(View, &mut P, &mut Subscriptions<P>) -> T,
    ) -> Result<T, Failure> {
        let state = &mut *self.state.lock();
        loop {
            let view = self.handle().read_stale()?;
            self.follow_feed(state);
            // The feed is ahead only if a player on another thread is about to show a newer view.
            if state.position <= view.position() {
                return Ok(self.lend(state, |protocol, all| work(view, protocol, all)));
            }
        }
    }

    /// Follows the feed when nobody else does, and wakes the subscribers that have news. An apply
    /// batch therefore costs the player one wake-up, however many watch it.
    ///
    /// Run it where the subscribers run. It has a client's share there, since clients can keep it
    /// busy without end.
    pub async fn run(&self, host: &Host) {
        let running = async {
            let mut wakes = WAKES_PER_TURN;
            let fed = || self.source.as_ref().map(|it| it.feed.ready());
            loop {
                tokio::select! {
                    biased;
                    Some(()) = self.until_rested().then(|()| OptionFuture::from(fed())) => {}
                    () = self.has_chores.notified() => {}
                }
                let (woken, has_more) = self.with(|_, all| (all.take_turn(wakes), all.has_line()));
                woken.iter().for_each(|mailbox| mailbox.announce());
                wakes = Self::rest_after_waking(host, has_more).await;
            }
        };
        Budget::default().open_account("hub").schedule(host, running).await
    }

    /// Returns how many to wake next.
    async fn rest_after_waking(host: &Host, has_more: bool) -> usize {
        let began = host.now();
        loop {
            stratum_host::yield_now().await;
            if !has_more || !host.have_clients_work() {
                return WAKES_PER_TURN;
            }
            let waited = host.now() - began;
            if waited >= DRY_WAIT_MAX {
                let interval = if P::READS_AFTER_NOTICE {
                    BUSY_WAKE_AND_READ_INTERVAL
                } else {
                    BUSY_WAKE_INTERVAL
                };
                return waited.div_duration_f32(interval) as usize;
            }
        }
    }

    fn lend<T>(
        &self,
        state: &mut State<P>,
        work: impl FnOnce(&mut P, &mut Subscriptions<P>) -> T,
    ) -> T {
        let result = work(&mut state.protocol, &mut state.subscriptions);
        if let Some(Source { feed, .. }) = &self.source {
            feed.set_awaited(!state.subscriptions.subscribers.is_empty());
        }
        if state.subscriptions.has_chores() {
            self.has_chores.notify_one();
        }
        result
    }

    fn follow_feed(&self, state: &mut State<P>) {
        let Some(Source { handle, feed }) = &self.source else { return };
        let (State { protocol, subscriptions, position, rests_until }, host) =
            (state, handle.host());
        rests_until.take_if(|end| *end <= host.now());
        if rests_until.is_some() {
            return;
        }
        // Taken first, so that a player which keeps ahead cannot keep the lock held.
        let batches = Vec::from_iter(std::iter::from_fn(|| feed.try_next()));
        let Some(last) = batches.last() else { return };
        let mut fan_out = FanOut::new(subscriptions);
        for played in &batches {
            if played.after_gap {
                fan_out.interrupt_all(protocol.gap(&played.view));
            }
            protocol.hear(played, &mut fan_out);
        }
        let steps = fan_out.finish();
        if P::HAS_HISTORY && steps > UNRESTED_STEPS_MAX {
            host.mark("serving.hub_rested");
            *rests_until = Some(host.now() + REST_PER_STEP * steps.min(2 * STEPS_MAX) as u32);
        }
        *position = last.view.position();
    }
}

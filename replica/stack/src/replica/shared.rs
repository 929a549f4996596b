//! What the player, the proposer, the layers and the frontends of one replica have in common.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use stratum_host::{Counter, Instant, Metrics, Rounds};
use stratum_net::Peers;
use stratum_store::{Store, StoreError};
use stratum_types::{LogId, NodeId, Position};
use tokio::sync::{Notify, watch};

use super::Levels;
use super::barriers::{Arrivals, Behind};
use super::format::Format;
use super::inbox::Inbox;
use super::lag::Lag;
use super::lag_reports::LagReports;
use super::lazy::Laziness;
use super::load::Counts;
use super::patience::Patience;
use super::shortcut::Shortcut;
use super::status::{Condition, Event, Status};
use super::stuck::Stuck;
use super::symptoms::Lookout;
use crate::held_view::HeldViews;
use crate::query::ReadTurns;
use crate::state::Leftovers;
use crate::{CostlyPace, DiskQuota, Failure, FailureKind, Fault, Log, Parts, View};

/// A read that this replica cannot catch up to by then is better off at another.
const CATCH_UP_WAIT_MAX: Duration = Duration::from_secs(2);

pub(crate) struct Shared {
    pub shard: LogId,
    pub log: Arc<dyn Log>,
    pub store: Arc<dyn Store>,
    pub peers: Peers,
    pub quota: DiskQuota,
    pub costly_pace: CostlyPace,
    pub metrics: Metrics,
    pub inbox: Inbox,
    pub newest_format: Mutex<Format>,
    /// By name, each with a replica whose build lacks it.
    pub(super) missing_databases: Mutex<BTreeMap<String, NodeId>>,
    /// Set when the replica starts.
    pub levels: OnceLock<Weak<Levels>>,
    pub status: watch::Sender<Status>,
    pub barriers: Rounds<Result<Position, Failure>>,
    pub(super) arrivals: Arrivals,
    pub(super) behind: Behind,
    pub readers: Patience,
    pub writers: Patience,
    pub nudged: Notify,
    pub lag: Mutex<Lag>,
    pub(super) lag_reports: Mutex<LagReports>,
    pub(super) laziness: Laziness,
    pub counts: Counts,
    pub postponed: Counter,
    pub work: Counter,
    pub read_turns: ReadTurns,
    pub held_views: HeldViews,
    pub(super) leftovers: Mutex<Leftovers>,
    pub(super) stuck: Mutex<Stuck>,
    pub(super) shortcut: Shortcut,
    pub pins: Mutex<Vec<Position>>,
    pub pins_due: Mutex<Option<Instant>>,
    pub left: Notify,
    /// Each receiver is a [guest](super::Replica::admit_guest).
    pub guests: watch::Sender<()>,
    pub(super) lookout: Lookout,
    /// Whether it has read entries from below the log's trim point since it started.
    pub(super) has_played_trimmed: AtomicBool,
    pub disk_failed: Notify,
    /// No other replica has a store to give.
    pub no_donor: Notify,
    /// When a store that had met damage was last tried again.
    pub store_retried: Mutex<Option<Instant>>,
    /// The status has a fault. Like `left`, it spares its waiter a wake-up for each apply batch.
    reported: Notify,
    /// Held by whoever gives the store other contents, or needs it to keep them.
    pub(super) replacing_store: tokio::sync::Mutex<()>,
}

impl Shared {
    pub fn new(Parts { shard, log, store, peers, quota, costly_pace }: Parts) -> Self {
        let metrics = peers.host().metrics().labelled("shard", shard);
        Self {
            postponed: metrics
                .counter("commands_postponed", "Commands sent again because they were much work"),
            work: metrics
                .counter("work", "What the meter counted in applying, in rough nanoseconds"),
            shard,
            quota,
            inbox: Inbox::new(peers.host().clone(), costly_pace.clone()),
            costly_pace,
            log,
            store,
            metrics,
            missing_databases: Mutex::default(),
            newest_format: Mutex::new(Format::NEWEST),
            levels: OnceLock::new(),
            peers: peers.about(shard),
            status: watch::Sender::default(),
            barriers: Rounds::default(),
            arrivals: Arrivals::default(),
            behind: Behind::default(),
            readers: Patience::default(),
            writers: Patience::default(),
            nudged: Notify::new(),
            lag: Mutex::default(),
            lag_reports: Mutex::default(),
            laziness: Laziness::default(),
            stuck: Mutex::default(),
            shortcut: Shortcut::default(),
            pins: Mutex::default(),
            pins_due: Mutex::default(),
            left: Notify::new(),
            guests: watch::Sender::new(()),
            lookout: Lookout::default(),
            has_played_trimmed: AtomicBool::new(false),
            disk_failed: Notify::new(),
            no_donor: Notify::new(),
            store_retried: Mutex::default(),
            reported: Notify::new(),
            replacing_store: Default::default(),
            counts: Counts::default(),
            read_turns: ReadTurns::default(),
            held_views: HeldViews::default(),
            leftovers: Mutex::default(),
        }
    }

    pub fn view(&self) -> Result<View, Failure> {
        self.status.borrow().served_view().cloned()
    }

    /// Fails while it is stepped down, or its store awaits an audit.
    pub fn check_in_service(&self) -> Result<(), Failure> {
        self.status.borrow().check_in_service()
    }

    pub fn is_unaudited(&self) -> bool {
        self.status.borrow().is_unaudited()
    }

    pub fn tell(&self, event: Event) {
        if self.status.send_if_modified(|status| status.handle(event)) {
            self.lookout.changed.notify_one();
        }
    }

    /// The newest view, for a read that was to have one at `position`.
    pub fn view_from(&self, position: Position) -> Result<View, Failure> {
        let rebuilt =
            || FailureKind::Unavailable.because("this replica is rebuilding; try another");
        Some(self.view()?).filter(|view| view.position() >= position).ok_or_else(rebuilt)
    }

    /// The view is held still meanwhile, so that it is the very one that is vouched for.
    pub fn view_if(&self, vouches: impl FnOnce() -> bool) -> Option<View> {
        self.status.borrow().served_view().ok().filter(|_| vouches()).cloned()
    }

    /// A view with everything that was committed before this call.
    pub async fn barrier(&self) -> Result<View, Failure> {
        let view = self.catch_up_to(self.checked_tail(self.log.barrier()).await?).await?;
        // The store may have met damage meanwhile, and been tried again.
        self.check_in_service().map(|()| view)
    }

    /// Awaits `tail`, which must not begin its search until it is polled.
    pub async fn checked_tail(
        &self,
        tail: impl Future<Output = Result<Position, Failure>>,
    ) -> Result<Position, Failure> {
        let mark = self.view()?.mark();
        let (applied, tail) = (mark.position, tail.await?);
        // The tail may come from a new chain that the player has yet to compare with its store.
        if self.is_mismatched(mark) {
            Condition::Mismatched(mark).view()?;
        }
        if tail < applied {
            let fault = Fault::Fatal(format!(
                "it has applied {applied} entries of a log that has only {tail}, so the log lost \
                 data or this store is another log's"
            ));
            self.report(fault.clone());
            return Err(fault.into());
        }
        Ok(tail)
    }

    /// Ends a [lazy](super::lazy) player's rest.
    pub(super) fn rouse_player(&self) {
        self.laziness.rouse(self.peers.host().now());
    }

    pub async fn catch_up_to(&self, tail: Position) -> Result<View, Failure> {
        self.rouse_player();
        let mut status = self.status.subscribe();
        let is_settled = |now: &Status| !matches!(now.condition(), Condition::Playing(view) if view.position() < tail);
        let catching_up =
            async { status.wait_for(is_settled).await.ok().map(|now| now.view().cloned()) };
        let caught_up = self.peers.host().timeout(CATCH_UP_WAIT_MAX, catching_up).await;
        caught_up.ok().flatten().unwrap_or_else(|| {
            Err(FailureKind::Unavailable.because("this replica is behind; try another node"))
        })
    }

    /// Stops reads at once, and the player after the apply batch that it is in.
    pub fn report(&self, fault: Fault) {
        if fault == Fault::OverBudget {
            return;
        }
        self.tell(Event::Faulted(fault));
        self.reported.notify_one();
    }

    pub(super) async fn until_reported(&self) -> Fault {
        loop {
            if let Some(fault) = self.status.borrow().fault() {
                return fault;
            }
            self.reported.notified().await;
        }
    }

    /// Shows a newer view, unless a fault was reported meanwhile. To readers its events come at
    /// the same instant: whoever sees the view finds them, and whoever sees them gets the view.
    pub(super) fn publish(&self, mut view: View, announce_events: impl FnOnce()) {
        // The old view is dropped afterwards. That may free much, and control work takes this lock.
        self.status.send_modify(|status| {
            if let Some(shown) = status.view_mut() {
                announce_events();
                std::mem::swap(shown, &mut view);
            }
        });
    }

    pub(super) fn stop(&self, event: Event) {
        self.tell(event);
        self.inbox.abandon_in_flight();
    }

    /// Empties the store of a replica that needs a snapshot, and stays so.
    pub async fn discard_store(&self) -> Result<(), Fault> {
        let (_alone, store) = (self.replacing_store.lock().await, self.store.clone());
        if self.status.borrow().needs_snapshot() {
            self.peers.host().unblock(move || store.clear()).await?;
        }
        Ok(())
    }

    /// Changes the store of a replica that needs a snapshot, and has it load that. Does nothing if
    /// it has been rescued already, since the player may be writing to the store.
    pub async fn rescue(
        &self,
        change: impl FnOnce() -> Result<(), StoreError> + Send + 'static,
    ) -> Result<(), Fault> {
        let _alone = self.replacing_store.lock().await;
        if self.status.borrow().needs_snapshot() {
            self.peers.host().unblock(change).await?;
            self.tell(Event::Rescued);
        }
        Ok(())
    }
}

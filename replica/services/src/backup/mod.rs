//! Keeps a copy of the shard outside the cluster, from which it can be rebuilt as of any mark.
//!
//! The leader ships the log as it grows (`shipper`), and now and then a *base*: all rows at one
//! position (`bases`). The archive is the only record of progress, so a new leader goes on from
//! what it finds there (`catalog`). It keeps looking that the present can be restored from that.
//! Every object names its marks, and only equal marks join (`run`), so no restore mixes two histories.
//! Two leaders at once do no harm, since an object's name decides its contents. `catalogs` finds what
//! a mark needs, and `restore` loads that base, and plays the log on top.

mod archive;
mod bases;
mod catalog;
mod catalogs;
pub mod legacy;
mod objects;
mod restore;
mod resuming;
mod run;
mod shipper;
mod vault;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use stratum_host::{Counter, Instant};
use stratum_net::Message;
use stratum_stack::{Context, Failure, Mark, Position, Rule, Service, WallTime};
use stratum_types::LogId;
use tokio::sync::{Notify, watch};

pub use self::archive::{Archive, MemoryArchive};
pub use self::catalogs::{Catalogs, delete_all, prune};
pub use self::objects::{End, Origin};
pub use self::restore::Recipe;
use self::resuming::just_before;
pub use self::vault::{BackupError, BackupId, Vault};
use crate::reclaim::LongViews;

/// How soon a replica notices that it has come to lead, or has ceased to.
const TICK: Duration = Duration::from_millis(250);
const RETRY_PAUSE: Duration = Duration::from_secs(2);
/// A round that ends this much later than two should take is overdue.
const ROUND_ALLOWANCE: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Schedule {
    /// How often the log is shipped, and so about how much is lost with the whole cluster.
    pub ship_every: Duration,
    /// A restore replays up to this much of the log.
    pub snapshot_every: Duration,
    /// Any point this far back stays restorable.
    pub keep: Duration,
}

/// What the shard's log began with, if that is known. It is asked once the replica plays.
pub type FindOrigin =
    Arc<dyn Fn() -> BoxFuture<'static, Result<Option<Origin>, Failure>> + Send + Sync>;

/// What to back up to. Every replica of the shard should be given the same.
#[derive(Clone)]
pub struct Job {
    pub shard: LogId,
    pub vault: Vault,
    pub schedule: Schedule,
    pub origin: FindOrigin,
    /// For as long as the backup is also to be restorable to any moment.
    pub dates: Option<legacy::Dates>,
}

/// The archive needs nothing before this position.
#[derive(Serialize, Deserialize)]
struct Shipped(Position);

impl Message for Shipped {
    const NAME: &'static str = "backup.shipped";
}

/// Asks the leader for a round of shipping at once.
#[derive(Serialize, Deserialize)]
struct ShipNow {
    /// Somebody waits for its [`End`], so that is written even if the shard is idle.
    is_awaited: bool,
}

impl Message for ShipNow {
    const NAME: &'static str = "backup.ship_now";
}

pub struct Backup {
    context: Context<Self>,
    job: watch::Sender<Option<Job>>,
    /// Up to where some leader has shipped this job's log, as this replica last heard since it
    /// started.
    heard_shipped: watch::Sender<Position>,
    /// While this replica leads: when the archive should next be up to date.
    due: Mutex<Option<Instant>>,
    /// Since when each other part that a restore needs has been failing.
    held_up: Mutex<BTreeMap<&'static str, Instant>>,
    /// Bases that are not whole, and from when their parts may be deleted.
    unfinished: Mutex<BTreeMap<objects::Base, Instant>>,
    /// From where the next try goes on, if this one fails.
    upload: Mutex<Option<bases::Upload>>,
    /// An upload's view is counted among these.
    long_views: Mutex<LongViews>,
    /// When the next restore point should be in the archive, if the backup takes them, and how late it is by then.
    points_due: Mutex<Option<(Instant, Duration)>>,
    hurried: Arc<Notify>,
    is_awaited: Arc<AtomicBool>,
}

impl Backup {
    pub fn new(context: Context<Self>) -> Self {
        let (due, held_up, unfinished, upload, points_due, hurried, is_awaited) =
            Default::default();
        let heard_shipped = watch::Sender::new(Position::ZERO);
        Self {
            context,
            job: watch::Sender::new(None),
            heard_shipped,
            due,
            held_up,
            unfinished,
            upload,
            long_views: Mutex::default(),
            points_due,
            hurried,
            is_awaited,
        }
    }

    /// How far the archive is behind its schedule. Only the replica that ships knows.
    pub fn delay(&self) -> Duration {
        let now = self.context.host().now();
        let Some(due) = *self.due.lock() else { return Duration::ZERO };
        let of_points =
            self.points_due.lock().map_or(Duration::ZERO, |(due, late)| late + (now - due));
        of_points.max(now - self.held_up.lock().values().copied().fold(due.min(now), Ord::min))
    }

    /// The time for which a `part` of the backup keeps failing counts as [delay](Self::delay).
    pub fn set_held_up(&self, part: &'static str, is_held_up: bool) {
        let mut held_up = self.held_up.lock();
        match is_held_up {
            true => _ = held_up.entry(part).or_insert(self.context.host().now()),
            false => _ = held_up.remove(part),
        }
    }

    /// A restore point is being taken. The last whole one is `late` by this much, and no word of the
    /// next `within` that time would be late too. Both count as [delay](Self::delay).
    pub fn note_point(&self, late: Duration, within: Duration) {
        let now = self.context.host().now();
        *self.points_due.lock() = Some((now + within, late));
    }

    /// Has the leader ship all that is committed, without waiting for its next round.
    pub fn ship_now(&self, is_awaited: bool) {
        self.context.peers().send(self.context.log().members().leader, &ShipNow { is_awaited });
    }

    fn stand_down(&self) {
        *self.due.lock() = None;
        self.context.set_pins_due(None);
        self.held_up.lock().clear();
        *self.upload.lock() = None;
    }

    fn expect_next_round(&self, job: &Job) {
        let patience = 2 * job.schedule.ship_every + ROUND_ALLOWANCE;
        self.context.set_pins_due(Some(self.context.host().now() + patience));
    }

    pub fn failures(&self) -> Counter {
        self.context.metrics().counter("backup_failures", "Backup steps that failed")
    }

    /// Those of this replica's [`Reclaim`](crate::reclaim::Reclaim).
    pub fn set_long_views(&self, long_views: LongViews) {
        *self.long_views.lock() = long_views;
    }

    /// Replaces the job. Without one, the service does nothing at all.
    pub fn assign(&self, job: Option<Job>) {
        let gist = |job: &Option<Job>| {
            job.as_ref().map(|it| (it.vault.clone(), it.schedule, it.dates.is_some()))
        };
        self.job.send_if_modified(|known| gist(&std::mem::replace(known, job)) != gist(known));
    }

    /// Every replica pins what is not shipped yet, so that a failover leaves no hole. The pin is a
    /// request: whoever trims gives up on one that does not move.
    ///
    /// Where the log is unsalted, one entry more is pinned, by which the next leader can
    /// [tell](Self::starting_point) that the archive has this log.
    async fn keep_pinning(&self) {
        let told = self.heard_shipped.clone();
        let _hearing = self.context.peers().on(move |_, Shipped(at)| _ = told.send_replace(at));
        loop {
            let shipped = *self.heard_shipped.borrow();
            let applied = self.context.view().ok().map(|view| view.position());
            let is_salted = self.context.log().mark_at(shipped).is_some_and(Mark::is_salted);
            let needed = if is_salted { shipped } else { just_before(shipped) };
            let _pin = applied.map(|_| self.context.pin(needed.max(self.context.log().trimmed())));
            // A child shard may be trimmed just after it begins to play, and needs its log from the start.
            let mut status = self.context.status();
            let begins_to_play = status.wait_for(|now| now.served_view().is_ok());
            match applied {
                Some(_) => self.context.host().sleep(TICK).await,
                None => {
                    _ = self
                        .context
                        .host()
                        .timeout(TICK, async { begins_to_play.await.is_ok() })
                        .await
                }
            }
        }
    }

    async fn ship_while_leading(&self, job: &Job) {
        let (host, mut complaint) = (self.context.host(), None);
        let failures = self.failures();
        let (hurried, awaited) = (self.hurried.clone(), self.is_awaited.clone());
        let _hearing = self.context.peers().on(move |_, ShipNow { is_awaited }| {
            awaited.fetch_or(is_awaited, Relaxed);
            hurried.notify_one();
        });
        loop {
            if self.context.log().members().leader != self.context.me() {
                self.stand_down();
                // Should the clocks come to disagree, the next leader counts on from a recent time.
                while host.timeout(job.schedule.ship_every, self.until_leading(true)).await.is_err()
                {
                    if let Some(dates) = &job.dates {
                        (dates.clock)().await;
                    }
                }
            }
            self.due.lock().get_or_insert(host.now() + job.schedule.ship_every);
            if self.context.pins_due().is_none() {
                self.expect_next_round(job);
            }
            let Err(why) = tokio::select! {
                biased;
                () = self.until_leading(false) => continue,
                failed = self.ship(job) => failed,
            };
            failures.inc();
            self.give_up_stalled_upload();
            if complaint.replace(why.clone()).as_ref() != Some(&why) {
                tracing::warn!("the backup of {} is held up: {why}", job.shard);
            }
            host.sleep(host.jitter(RETRY_PAUSE)).await;
        }
    }

    async fn until_leading(&self, leads: bool) {
        while (self.context.log().members().leader == self.context.me()) != leads {
            self.context.host().sleep(TICK).await;
        }
    }

    async fn now(&self, job: &Job) -> WallTime {
        match &job.dates {
            Some(dates) => dates.now(self).await,
            None => self.context.host().wall_time(),
        }
    }
}

impl Service for Backup {
    const NAME: &'static str = "backup";
    const RULES: &'static [Rule] = &[
        Rule::Needs("time", "an older backup is restored to a moment, by its entries' times"),
        Rule::Needs("points", "a restore point is cut by that layer's stamps"),
    ];

    async fn run(self: Arc<Self>) {
        let mut jobs = self.job.subscribe();
        loop {
            let job = jobs.borrow_and_update().clone();
            self.stand_down();
            self.heard_shipped.send_replace(Position::ZERO);
            let first_due =
                |job: &Job| (self.context.host().now() + job.schedule.ship_every, Duration::ZERO);
            *self.points_due.lock() = job.as_ref().filter(|job| job.dates.is_none()).map(first_due);
            let working = async {
                let Some(job) = &job else { return std::future::pending().await };
                futures::join!(self.keep_pinning(), self.ship_while_leading(job));
            };
            tokio::select! {
                biased;
                _ = jobs.changed() => {}
                () = working => {}
            }
        }
    }
}

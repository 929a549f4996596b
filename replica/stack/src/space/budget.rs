//! What one node's disk has left.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use stratum_host::{DiskDemand, DiskSpace, Host, Instant};
use stratum_net::{Message, Peers, Request};
use stratum_store::{COMPACTION_BYTES_MAX, Footprint, Store};
use tokio::sync::{Notify, watch};

use super::{Priority, mebibytes};

/// No disk is taken to fill faster. So a measurement holds for as long as its room would last.
const FILL_BYTES_PER_SECOND_MAX: f64 = 2e9;
const FRESH_FOR_MIN: Duration = Duration::from_millis(10);
const FRESH_FOR_MAX: Duration = Duration::from_secs(1);
/// How often the disk is measured when nobody asks, since other programs may fill it.
const IDLE_PAUSE: Duration = Duration::from_secs(2);
/// As a flush or a compaction ends, its files count twice for a moment. So coordination is only
/// slowed to a trickle until its room has been gone for this long.
const SETTLE_TIME: Duration = Duration::from_millis(500);
/// A disk that hangs is described by its last measurement.
pub(super) const MEASURE_WAIT: Duration = Duration::from_millis(100);
/// A node's stores share their compaction threads, so only so many compact at once.
const COMPACTIONS_MAX: usize = 4;
/// Nodes that share a disk keep room for all of their compactions at once, but for no more than one
/// part of it in this many, or one large compaction. Large stores seldom compact in step, and room for
/// that would leave a small disk none for rows.
const SHARED_COMPACTIONS_SHARE: u64 = 8;

/// What is free on a disk, less what its stores and claims will yet take with no further write.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Headroom {
    /// Beyond the reserve. It is negative once the reserve is in use.
    pub spare_bytes: i64,
    pub reserve_bytes: i64,
}

impl Headroom {
    /// Of a disk that has not been measured.
    pub const UNLIMITED: Self = Self { spare_bytes: i64::MAX / 2, reserve_bytes: 0 };

    /// How much commands of this priority may still take.
    pub fn room_for(self, priority: Priority) -> i64 {
        let quarters = match priority {
            Priority::Data => 0,
            Priority::Coordination => 2,
            Priority::Cleanup => 3,
        };
        self.spare_bytes.saturating_add(self.reserve_bytes / 4 * quarters)
    }

    /// Snapshots and compactions may take all of the reserve.
    pub fn room_for_repair(self) -> i64 {
        self.spare_bytes.saturating_add(self.reserve_bytes)
    }

    pub fn fits(self, bytes: u64, priority: Priority) -> bool {
        signed(bytes) < self.room_for(priority)
    }

    pub fn less(self, bytes: u64) -> Self {
        Self { spare_bytes: self.spare_bytes.saturating_sub(signed(bytes)), ..self }
    }

    /// Down, by a sixteenth at most.
    pub fn rounded(self) -> Self {
        let round = |bytes: i64| bytes & (-1 << (bytes.unsigned_abs() >> 4).max(1).ilog2());
        Self { spare_bytes: round(self.spare_bytes), reserve_bytes: round(self.reserve_bytes) }
    }

    /// What a store of this size takes from a disk's headroom.
    pub fn cost_of_store(bytes: u64) -> u64 {
        bytes.saturating_add(bytes.min(COMPACTION_BYTES_MAX))
    }

    /// If coordination has no room left, and had some at `last`: this, with a little for it.
    fn with_trickle_after(self, last: Self) -> Option<Self> {
        let [room, had] = [self, last].map(|it| it.room_for(Priority::Coordination));
        let spare_bytes = self.spare_bytes - room + self.reserve_bytes / 1024 + 1;
        (room <= 0 && had > 0).then_some(Self { spare_bytes, ..self })
    }

    /// How long it takes at least until some priority has used up its room.
    pub(super) fn fresh_for(rooms: [i64; 3]) -> Duration {
        let least = rooms.into_iter().filter(|&room| room > 0).min().unwrap_or(i64::MAX);
        Duration::from_secs_f64(least as f64 / FILL_BYTES_PER_SECOND_MAX)
            .clamp(FRESH_FOR_MIN, FRESH_FOR_MAX)
    }
}

#[derive(Serialize, Deserialize)]
pub(super) struct AskHeadroom;

impl Message for AskHeadroom {
    const NAME: &'static str = "disk.headroom";
    const IS_ROUTINE: bool = true;
}

impl Request for AskHeadroom {
    type Reply = HeadroomReply;
}

/// It begins as a [`Headroom`] does, which is all that a build before format 9 reads.
#[derive(Serialize, Deserialize)]
pub(super) struct HeadroomReply {
    pub spare_bytes: i64,
    pub reserve_bytes: i64,
    /// See [`guard`](super::guard).
    pub is_guarded: bool,
}

/// One for each node. Clones share it. It is unlimited until it is [run](Self::run).
#[derive(Clone)]
pub struct DiskBudget(Arc<Inner>);

struct Inner {
    host: Host,
    reserve_bytes: Option<u64>,
    stores: Mutex<Vec<Weak<dyn Store>>>,
    claimed_bytes: AtomicU64,
    /// The part of that which is for the compactions of stores that are arriving.
    claimed_compaction_bytes: AtomicU64,
    rewrites: AtomicU64,
    is_guarded: AtomicBool,
    measured: watch::Sender<Option<Measurement>>,
    wanted: Notify,
    is_short: watch::Sender<bool>,
}

#[derive(Clone, Copy)]
struct Measurement {
    space: DiskSpace,
    /// Claims are not counted in it, since they change between measurements.
    headroom: Headroom,
    /// Of the other nodes on this file system.
    neighbours: DiskDemand,
    began: Instant,
}

impl DiskBudget {
    /// With no `reserve_bytes`, the reserve follows from the size of the disk.
    pub fn new(host: Host, reserve_bytes: Option<u64>) -> Self {
        let (stores, claimed_bytes, measured, wanted, is_short) = Default::default();
        let (claimed_compaction_bytes, rewrites, is_guarded) = Default::default();
        Self(Arc::new(Inner {
            host,
            reserve_bytes,
            stores,
            claimed_bytes,
            claimed_compaction_bytes,
            rewrites,
            is_guarded,
            measured,
            wanted,
            is_short,
        }))
    }

    /// Measures the disk, and tells the peers that ask.
    pub async fn run(&self, peers: &Peers) {
        let budget = self.clone();
        let _serving = peers.serve(move |_, AskHeadroom, responder| {
            let asked = budget.clone();
            budget.0.host.spawn(async move { responder.reply(&asked.reply().await) }).detach();
        });
        let mut doubted_since = None;
        loop {
            let (budget, began) = (self.clone(), self.0.host.now());
            if let Some(mut new) = self.0.host.unblock(move || budget.measure(began)).await {
                let last = self.0.measured.borrow().map(|it| it.headroom);
                let held = last.and_then(|last| new.headroom.with_trickle_after(last));
                doubted_since = held.map(|_| doubted_since.unwrap_or(began));
                doubted_since.take_if(|since| began - *since >= SETTLE_TIME);
                new.headroom = doubted_since.and(held).unwrap_or(new.headroom);
                self.0.measured.send_replace(Some(new));
                let is_short = self.last_headroom().spare_bytes <= 0;
                self.0
                    .is_short
                    .send_if_modified(|was| std::mem::replace(was, is_short) != is_short);
            }
            let pause = if doubted_since.is_some() { SETTLE_TIME / 10 } else { IDLE_PAUSE };
            let _ = self
                .0
                .host
                .timeout_at(self.0.host.next_tick(pause), self.0.wanted.notified())
                .await;
        }
    }

    /// Counts what a store will yet take, for as long as it is open.
    pub(crate) fn track(&self, store: &Arc<dyn Store>) {
        let mut stores = self.0.stores.lock();
        stores.retain(|store| store.strong_count() > 0);
        stores.push(Arc::downgrade(store));
    }

    /// The disk as it was last measured.
    pub fn space(&self) -> Option<DiskSpace> {
        self.0.measured.borrow().map(|it| it.space)
    }

    pub fn last_headroom(&self) -> Headroom {
        let measured = self.0.measured.borrow().map_or(Headroom::UNLIMITED, |it| it.headroom);
        measured.less(self.0.claimed_bytes.load(Relaxed))
    }

    /// Measures again first, if the disk may have changed by enough to matter.
    pub async fn headroom(&self) -> Headroom {
        let (last, now) = (self.last_headroom(), self.0.host.now());
        let fresh_for = Headroom::fresh_for(Priority::ALL.map(|it| last.room_for(it)));
        let mut measured = self.0.measured.subscribe();
        if measured.borrow().is_none_or(|it| now - it.began > fresh_for / 2) {
            self.0.wanted.notify_one();
            let _ = self.0.host.timeout(MEASURE_WAIT, measured.changed()).await;
        }
        self.last_headroom()
    }

    pub(super) async fn reply(&self) -> HeadroomReply {
        let Headroom { spare_bytes, reserve_bytes } = self.headroom().await;
        let is_guarded = spare_bytes <= 0 && self.0.is_guarded.load(Relaxed);
        HeadroomReply { spare_bytes, reserve_bytes, is_guarded }
    }

    pub(super) fn set_guarded(&self, is_guarded: bool) {
        self.0.is_guarded.store(is_guarded, Relaxed);
    }

    /// Whether the reserve is in use.
    pub fn shortage(&self) -> watch::Receiver<bool> {
        self.0.is_short.subscribe()
    }

    /// Sets room aside, whether or not there is so much.
    pub fn claim(&self, bytes: u64) -> Claim {
        self.0.claimed_bytes.fetch_add(bytes, Relaxed);
        Claim { budget: self.clone(), bytes, compaction_bytes: 0 }
    }

    /// Sets room aside for a store that is about to arrive.
    pub async fn claim_store(&self, bytes: u64) -> Result<Claim, Shortfall> {
        let cost = Headroom::cost_of_store(bytes);
        match signed(cost).saturating_sub(self.headroom().await.room_for_repair()) {
            ..=0 => {
                let mut claim = self.claim(cost);
                claim.compaction_bytes = cost - bytes;
                self.0.claimed_compaction_bytes.fetch_add(claim.compaction_bytes, Relaxed);
                Ok(claim)
            }
            missing => Err(Shortfall(missing as u64)),
        }
    }

    /// For a store that would be rewritten only since the disk is short. Nodes that share the disk take
    /// turns, and none begins if the shortage will end with the others' compactions.
    pub async fn begin_rewrite(&self) -> Option<Rewrite> {
        self.0.rewrites.fetch_add(1, Relaxed);
        let rewrite = Rewrite(self.clone());
        if self.0.measured.borrow().is_none_or(|it| it.neighbours == DiskDemand::default()) {
            return Some(rewrite);
        }
        let (budget, now) = (self.clone(), self.0.host.now());
        let Measurement { headroom, neighbours, .. } =
            self.0.host.unblock(move || budget.measure(now)).await?;
        let lasts = headroom.spare_bytes + signed(neighbours.transient_bytes) <= 0;
        (lasts && neighbours.rewrites == 0).then_some(rewrite)
    }

    /// *Slow.* The stores are asked first, so that a flush in between counts twice, and not never.
    fn measure(&self, began: Instant) -> Option<Measurement> {
        let stores = Vec::from_iter(self.0.stores.lock().iter().filter_map(Weak::upgrade));
        let footprints = Vec::from_iter(stores.iter().map(|store| store.footprint()));
        let (disk, own) = (self.0.host.disk(), demand_of(footprints));
        let neighbours = disk.exchange_demand(self.with_claims(own));
        let space = disk.space().ok()?;
        tracing::trace!(?space, ?own, ?neighbours, "measured the disk");
        let owed = owed_by(own, neighbours, space.size_bytes);
        let reserve = self.0.reserve_bytes.unwrap_or_else(|| default_reserve(space.size_bytes));
        let spare_bytes = signed(space.free_bytes) - signed(owed) - signed(reserve);
        let headroom = Headroom { spare_bytes, reserve_bytes: signed(reserve) };
        Some(Measurement { space, headroom, neighbours, began })
    }

    fn with_claims(&self, stores: DiskDemand) -> DiskDemand {
        let for_compaction = self.0.claimed_compaction_bytes.load(Relaxed);
        let for_rows = self.0.claimed_bytes.load(Relaxed).saturating_sub(for_compaction);
        DiskDemand {
            owed_bytes: stores.owed_bytes + for_rows,
            compaction_bytes: stores.compaction_bytes + for_compaction,
            rewrites: self.0.rewrites.load(Relaxed),
            ..stores
        }
    }
}

/// A fifth of a small disk, for log files and for writes that are on their way. On a large one a
/// share like that would be wasted: 1 GiB, and 2 more for each TB.
fn default_reserve(disk_bytes: u64) -> u64 {
    (disk_bytes / 5).min(1 << 30) + disk_bytes / 512
}

/// What the stores will write in flushing, and in rewriting what they then have.
fn demand_of(mut stores: Vec<Footprint>) -> DiskDemand {
    let rewritten = |it: &Footprint| (it.live_bytes + it.unflushed_bytes).min(COMPACTION_BYTES_MAX);
    stores.sort_by_key(|it| std::cmp::Reverse(rewritten(it)));
    let compacting: u64 = stores.iter().take(COMPACTIONS_MAX).map(rewritten).sum();
    let transient_bytes = stores.iter().map(|it| it.transient_bytes).sum();
    DiskDemand {
        owed_bytes: stores.iter().map(|it| it.unflushed_bytes).sum(),
        compaction_bytes: compacting.saturating_sub(transient_bytes),
        transient_bytes,
        rewrites: 0,
    }
}

/// How much of a disk's free room is spoken for.
fn owed_by(own: DiskDemand, neighbours: DiskDemand, disk_bytes: u64) -> u64 {
    let shared_max = COMPACTION_BYTES_MAX.max(disk_bytes / SHARED_COMPACTIONS_SHARE);
    let left = shared_max.saturating_sub(own.compaction_bytes + own.transient_bytes);
    let compactions = own.compaction_bytes + neighbours.compaction_bytes.min(left);
    (own.owed_bytes + compactions).saturating_add(neighbours.owed_bytes)
}

/// Small enough that a few can be added up.
fn signed(bytes: u64) -> i64 {
    bytes.min(1 << 60) as i64
}

/// So many more bytes would have to be free.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("this node's disk is {} short of the room for it", mebibytes(*.0))]
pub struct Shortfall(pub u64);

/// Room that counts as used until this is dropped.
pub struct Claim {
    budget: DiskBudget,
    bytes: u64,
    compaction_bytes: u64,
}

impl Claim {
    /// Gives up a part, which has been written and so shows on the disk itself.
    pub fn release(&mut self, bytes: u64) {
        let bytes = bytes.min(self.bytes);
        self.bytes -= bytes;
        self.budget.0.claimed_bytes.fetch_sub(bytes, Relaxed);
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        self.release(self.bytes);
        self.budget.0.claimed_compaction_bytes.fetch_sub(self.compaction_bytes, Relaxed);
    }
}

/// This node's turn to rewrite stores, until it is dropped.
pub struct Rewrite(DiskBudget);

impl Drop for Rewrite {
    fn drop(&mut self) {
        self.0.0.rewrites.fetch_sub(1, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_reserve_suits_small_and_large_disks() {
        let reserves = [500 << 20, 250 << 30, 4 << 40].map(|disk| default_reserve(disk) >> 20);
        assert_eq!(reserves, [100, 1524, 9216]);
    }

    #[test]
    fn a_compaction_takes_no_more_headroom_once_it_runs() {
        let store =
            |transient_bytes| Footprint { live_bytes: 200, unflushed_bytes: 10, transient_bytes };
        let owed = |store| owed_by(demand_of(vec![store]), DiskDemand::default(), 1000);
        assert_eq!(owed(store(0)), 220);
        assert_eq!(owed(store(150)) + 150, 220);
    }

    #[test]
    fn neighbours_count_in_full_unless_their_compactions_would_take_much_of_the_disk() {
        let stores = |count: usize, mib: u64| {
            let (live_bytes, unflushed_bytes) = ((mib - 10) << 20, 10 << 20);
            demand_of(vec![Footprint { live_bytes, unflushed_bytes, transient_bytes: 0 }; count])
        };
        let owed =
            |mib, disk_gib: u64| owed_by(stores(1, mib), stores(2, mib), disk_gib << 30) >> 20;
        assert_eq!([owed(100, 2), owed(4096, 24), owed(4096, 500)], [330, 4126, 12_318]);
    }
}

//! Fills whatever holes a log server has, however it came by them: it was slow or away, its disk
//! is old or empty, a record went bad, or it has only just been added.

use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use stratum_host::{CatchUpBudget, Counter, Host, Instant};
use stratum_log::{Chain, LogletId, Offset, Record, Segment, SegmentNumber, Unavailable};
use stratum_types::LogId;
use tokio::sync::{Notify, oneshot};

use super::Copies;
use super::trims::Trims;
use super::wide_fetch::weight_of;
use crate::storage::Write;

const FETCH_BYTES_MAX: usize = 4 << 20;
const STEP_BYTES: usize = 1 << 20;
/// On a disk that is short of room. A stop would leave even small holes open for as long as that lasts.
const TRICKLE_BYTES_PER_SECOND: f64 = (1 << 20) as f64;
const RETRY_PAUSE: Duration = Duration::from_millis(500);

/// The state of the task that looks after this node's copies of one log.
#[derive(Default)]
pub(super) struct Keeper {
    hole: Notify,
    new_chain: Notify,
    stock: Mutex<Stock>,
    pub trims: Trims,
}

#[derive(Clone, Default)]
enum Stock {
    #[default]
    Unchecked,
    /// What is being fetched, or cannot be.
    Lacking(String),
    /// All that is kept by the chain that has this live segment was here, and durable.
    Complete(SegmentNumber),
    /// The log left this node after this segment. All that is kept up to there is durable here, or on
    /// most of the log's new servers.
    HandedOver(SegmentNumber),
}

impl Keeper {
    pub fn note_hole(&self) {
        self.hole.notify_one();
    }

    pub fn note_new_chain(&self) {
        self.new_chain.notify_one();
    }

    /// Returns whether nothing is missing.
    fn note_stock(&self, checked: Result<Stock, Unavailable>) -> bool {
        let is_whole = checked.is_ok();
        *self.stock.lock() = checked.unwrap_or_else(|why| Stock::Lacking(why.0));
        is_whole
    }

    /// Whether this node is to keep the log, and has all that came before `segment`.
    pub fn has_all_before(&self, segment: SegmentNumber) -> bool {
        matches!(*self.stock.lock(), Stock::Complete(live) if live >= segment)
    }
}

impl Copies {
    /// What this node lacks of a log that it is to keep, or has yet to hand over.
    pub fn backlog(&self, log: LogId) -> Option<String> {
        let chain = self.chain(log)?;
        let last_served = self.last_served(&chain)?;
        if let Some(failure) = &*self.storage.failure().borrow() {
            return Some(format!("on {}, {failure}", self.peers.me()));
        }
        match self.keeper(log)?.stock.lock().clone() {
            Stock::Complete(live) if live == chain.live().number => None,
            Stock::HandedOver(last) if last >= last_served => None,
            Stock::Lacking(what) => Some(format!("{} is backfilling: {what}", self.peers.me())),
            _ => Some(format!("{} is checking its copies", self.peers.me())),
        }
    }

    pub(super) fn is_keeper(&self, chain: &Chain) -> bool {
        chain.home().config.servers.contains(&self.peers.me())
    }

    pub(super) fn last_served(&self, chain: &Chain) -> Option<SegmentNumber> {
        let me = self.peers.me();
        chain.segments().iter().rfind(|it| it.config.servers.contains(&me)).map(|it| it.number)
    }

    pub(super) async fn keep(self: Arc<Self>, log: LogId, keeper: Arc<Keeper>) {
        loop {
            self.storage.until_working().await;
            tokio::select! {
                biased;
                _ = self.storage.until_failed() => *keeper.stock.lock() = Stock::Unchecked,
                () = self.follow_chain(log, &keeper) => return,
            }
        }
    }

    async fn follow_chain(&self, log: LogId, keeper: &Keeper) {
        let mut damage = self.storage.damage();
        while let Some(chain) = self.chain(log) {
            let keeping = self.is_keeper(&chain);
            let done = if keeping {
                let live = chain.live().number;
                let filled = self.backfill(log, &chain, live, keeper).await;
                keeper.note_stock(filled.map(|()| Stock::Complete(live)))
            } else {
                self.hand_over(log, &chain, keeper).await && self.release(log, &chain, keeper).await
            };
            tokio::select! {
                biased;
                () = keeper.new_chain.notified() => {}
                () = keeper.hole.notified(), if keeping && done => {}
                _ = damage.changed(), if keeping && done => {}
                () = async { self.host().sleep(RETRY_PAUSE).await }, if !done => {}
            }
        }
    }

    /// A log moves before its new servers hold anything. So until most of them have it, a former
    /// server goes on keeping its part. Returns whether it lacks nothing that it owes.
    async fn hand_over(&self, log: LogId, chain: &Chain, keeper: &Keeper) -> bool {
        let last_served = self.last_served(chain);
        if matches!(*keeper.stock.lock(), Stock::HandedOver(last) if Some(last) >= last_served) {
            return true;
        }
        *keeper.stock.lock() = Stock::Unchecked;
        let Some(last) = last_served else { return true };
        let most_have_it =
            async || self.count_stocked(log, chain).await > chain.home().config.servers.len() / 2;
        let until_most_have_it = async {
            while !most_have_it().await {
                self.host().sleep(RETRY_PAUSE).await;
            }
        };
        let kept = tokio::select! {
            biased;
            () = async {}, if self.storage.has_forgotten(LogletId { log, segment: last }) => Ok(()),
            filled = self.backfill(log, chain, last, keeper) => filled,
            () = until_most_have_it => Ok(()),
        };
        let kept = if kept.is_err() && most_have_it().await { Ok(()) } else { kept };
        keeper.note_stock(kept.map(|()| Stock::HandedOver(last)))
    }

    /// Goes over the chain once, from the segment `last` back, since readers want the newest first.
    async fn backfill(
        &self,
        log: LogId,
        chain: &Chain,
        last: SegmentNumber,
        keeper: &Keeper,
    ) -> Result<(), Unavailable> {
        let mut filled = Ok(());
        let segments = chain.segments().iter().rev().skip_while(|it| it.number > last);
        for segment in segments.filter(|it| !it.config.servers.is_empty()) {
            let loglet = LogletId { log, segment: segment.number };
            let mut kept = chain.kept(segment);
            if segment.number == chain.live().number {
                kept.end = self.of(loglet).committed().max(kept.start);
            }
            filled = self.fill(loglet, segment, kept, keeper).await.and(filled);
        }
        self.until_durable(LogletId { log, segment: last }).await.and(filled)
    }

    /// Storage counts a record as held from when it is queued. But other servers free their copies
    /// on this one's word, so that must wait for every write made so far.
    pub(super) async fn until_durable(&self, loglet: LogletId) -> Result<(), Unavailable> {
        let (first, committed) = (Offset::ZERO, Offset::ZERO);
        let nothing = Write::Records { loglet, first, committed, records: Vec::new() };
        let (tell, told) = oneshot::channel();
        self.storage.write(nothing, |outcome| _ = tell.send(outcome.is_ok()));
        match told.await {
            Ok(true) => Ok(()),
            _ => Err(Unavailable("the disk has failed".into())),
        }
    }

    async fn fill(
        &self,
        loglet: LogletId,
        segment: &Segment,
        mut range: Range<Offset>,
        keeper: &Keeper,
    ) -> Result<(), Unavailable> {
        let (mut fetched, mut _room_of_fetched) = ((range.start, Vec::new()), None);
        while let Some(hole) = self.storage.first_missing(loglet, range.clone()) {
            let lacking = format!("segment {} from record {}", segment.number, hole.start);
            *keeper.stock.lock() = Stock::Lacking(lacking);
            let holders = self.holders(loglet, &segment.config.servers);
            let room = self.host().catch_up_budget().try_reserve(FETCH_BYTES_MAX);
            let bytes_max =
                if room.is_some() { FETCH_BYTES_MAX } else { CatchUpBudget::SMALL_STEP_BYTES };
            let fetching = self.fetch_in_parts::<true>(loglet, holders, hole.clone(), bytes_max);
            let (stored, records) = futures::join!(self.store(loglet, fetched), fetching);
            (fetched, _room_of_fetched) = ((hole.start, stored.and(records)?), room);
            range.start = hole.start + fetched.1.len() as u64;
        }
        self.store(loglet, fetched).await
    }

    /// In steps, so that no append waits behind much of it.
    async fn store(
        &self,
        loglet: LogletId,
        (mut first, records): (Offset, Vec<Record>),
    ) -> Result<(), Unavailable> {
        let steps = weight_of(&records).div_ceil(STEP_BYTES).max(1);
        for step in records.chunks(records.len().div_ceil(steps).max(1)) {
            let (began, end) = (self.host().now(), first + step.len() as u64);
            if !self.of(loglet).copy_in(first, end, step.to_vec()).await {
                return Err(Unavailable("the disk has failed".into()));
            }
            self.host().mark("copies.backfilled");
            self.throttle.pay_for(self.host(), weight_of(step), began).await;
            first = end;
        }
        Ok(())
    }
}

/// Keeps backfill from crowding out appends. It leaves them half of the disk's time, unless that would
/// slow it to under a quarter of its limit. It leaves them the disk's reserve too: the others may keep
/// more of a log than fits here, until this node's replica has played it.
pub(crate) struct Throttle {
    pub is_short_of_room: OnceLock<Box<dyn Fn() -> BoxFuture<'static, bool> + Send + Sync>>,
    bytes_since_room_check: AtomicUsize,
    bytes_per_second: u64,
    paid_until: Mutex<Instant>,
    bytes: Counter,
}

impl Throttle {
    /// Credit that builds up while nothing is fetched, so that small holes cost no waiting.
    const CREDIT_MAX: Duration = Duration::from_millis(20);

    pub fn new(host: &Host, bytes_per_second: u64) -> Self {
        let bytes = host.metrics().counter("log_backfill_bytes", "Fetched to fill holes");
        let (is_short_of_room, bytes_since_room_check, paid_until) = Default::default();
        let bytes_per_second = bytes_per_second.max(1);
        Self { is_short_of_room, bytes_since_room_check, bytes_per_second, paid_until, bytes }
    }

    /// For a write that `began` then, and has just ended.
    async fn pay_for(&self, host: &Host, bytes: usize, began: Instant) {
        self.bytes.inc_by(bytes as u64);
        let least = Duration::from_secs_f64(bytes as f64 / self.bytes_per_second as f64);
        let time_price = (2 * (host.now() - began)).clamp(least, 4 * least);
        let price = time_price.max(self.price_of_room(bytes).await);
        let now = host.now();
        let debt = {
            let mut paid_until = self.paid_until.lock();
            *paid_until = began.max(*paid_until) + price;
            *paid_until - now
        };
        if debt > Self::CREDIT_MAX {
            host.sleep(debt - Self::CREDIT_MAX).await;
        }
    }

    /// Looks at the disk about once a step, since that may have to measure it.
    async fn price_of_room(&self, bytes: usize) -> Duration {
        if self.bytes_since_room_check.fetch_add(bytes, Relaxed) + bytes < STEP_BYTES {
            return Duration::ZERO;
        }
        let taken = self.bytes_since_room_check.swap(0, Relaxed);
        match self.is_short_of_room.get() {
            Some(is_short) if is_short().await => {
                Duration::from_secs_f64(taken as f64 / TRICKLE_BYTES_PER_SECOND)
            }
            _ => Duration::ZERO,
        }
    }
}

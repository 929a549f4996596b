//! This node's shares of the quotas, as calls meet them. The cluster says what the shares are.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use arc_swap::ArcSwap;
use parking_lot::Mutex;
use stratum_host::{Host, Instant};
use stratum_stack::{Failure, FailureKind};

use super::{Call, Effect};

/// Against a rate, a call counts once, and once more for each so many bytes of its request or its answer.
pub const CALL_UNIT_BYTES: usize = 4 << 10;
/// About what a row takes in a store besides the bytes that were sent.
const ROW_OVERHEAD_BYTES: usize = 64;

#[derive(Default)]
pub struct Limits {
    pub clients: BTreeMap<String, Arc<Limiter>>,
    /// By the database and then the table, as in a [`Collection`](super::Collection).
    pub collections: BTreeMap<String, BTreeMap<String, Arc<Limiter>>>,
}

#[derive(Default)]
pub(super) struct CurrentLimits {
    are_some: AtomicBool,
    limits: ArcSwap<Limits>,
}

impl CurrentLimits {
    pub fn set(&self, limits: Limits) {
        self.are_some.store(limits.clients.len() + limits.collections.len() > 0, Relaxed);
        self.limits.store(Arc::new(limits));
    }

    #[inline]
    pub fn are_none(&self) -> bool {
        !self.are_some.load(Relaxed)
    }

    /// The client's quota comes first, so that what it refuses takes nothing from the table's.
    pub fn check(
        &self,
        host: &Host,
        client: &str,
        database: &str,
        call: Call,
    ) -> Result<Payers, Failure> {
        if let Effect::Delete | Effect::Upkeep = call.effect {
            return Ok(Payers::NONE);
        }
        let limits = self.limits.load();
        let collection = limits.collections.get(database).and_then(|it| it.get(call.table));
        let limiters = [limits.clients.get(client), collection];
        limiters.iter().flatten().try_for_each(|limiter| limiter.admit(host, call))?;
        let is_read = call.effect == Effect::Read;
        Ok(Payers(limiters.map(|it| it.filter(|_| is_read).cloned())))
    }
}

/// The quotas that pay for a read's answer.
#[derive(Default)]
pub(super) struct Payers([Option<Arc<Limiter>>; 2]);

impl Payers {
    pub const NONE: Self = Self([None, None]);

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.0.iter().all(Option::is_none)
    }

    #[inline]
    pub fn charge(&self, bytes: usize) {
        if bytes >= CALL_UNIT_BYTES {
            self.0.iter().flatten().for_each(|it| it.charge((bytes / CALL_UNIT_BYTES) as u64));
        }
    }
}

/// One quota, on one node.
#[derive(Default)]
pub struct Limiter(Mutex<State>);

#[derive(Default)]
struct State {
    bucket: Option<TokenBucket>,
    allowance: Option<Allowance>,
    /// Of the write that used the allowance up. One more to it is let in, or a client that sets a key,
    /// and creates it if that fails, would never get to its second write.
    last_key: Option<Vec<u8>>,
    demand: Demand,
}

/// What may be written until the limiter is next set. The write that uses it up may be larger.
pub struct Allowance {
    pub bytes: u64,
    /// What the rest are told.
    pub refusal: Failure,
}

/// What has met a limiter.
#[derive(Default)]
pub struct Demand {
    /// In [units](CALL_UNIT_BYTES), let in or not.
    pub calls: u64,
    pub bytes_offered: u64,
    pub bytes_written: u64,
}

struct TokenBucket {
    tokens: f64,
    filled_at: Instant,
    rate: Rate,
}

pub struct Rate {
    pub calls_per_second: f64,
    /// So many may come at once, after a pause.
    pub burst: f64,
    /// What the rest are told.
    pub refusal: String,
}

impl Limiter {
    /// The tokens that it has are kept, and so is a debt of them.
    pub fn set(&self, now: Instant, rate: Option<Rate>, allowance: Option<Allowance>) {
        let mut state = self.0.lock();
        let tokens = state.bucket.as_mut().map_or(f64::MAX, |old| old.fill(now));
        state.bucket = rate.map(|rate| TokenBucket { tokens, filled_at: now, rate });
        (state.allowance, state.last_key) = (allowance, None);
    }

    /// Since it was last asked.
    pub fn take_demand(&self) -> Demand {
        std::mem::take(&mut self.0.lock().demand)
    }

    /// One token lets a call of any size in, so that none is refused for ever. The rest is owed.
    fn admit(&self, host: &Host, call: Call) -> Result<(), Failure> {
        let State { bucket, allowance, last_key, demand } = &mut *self.0.lock();
        let is_write = call.effect == Effect::Write;
        let added = ROW_OVERHEAD_BYTES + call.more_rows * (ROW_OVERHEAD_BYTES + call.key.len());
        let stored = if is_write { (call.bytes + added) as u64 } else { 0 };
        demand.bytes_offered += stored;
        if let Some(bucket) = bucket {
            let units = 1 + (call.bytes / CALL_UNIT_BYTES) as u64;
            demand.calls += units;
            if bucket.fill(host.now()) < 1.0 {
                return Err(FailureKind::Overloaded.because(&bucket.rate.refusal));
            }
            bucket.tokens -= units as f64;
        }
        if let (Some(Allowance { bytes: 0, refusal }), true) = (&allowance, is_write)
            && last_key.take_if(|it| it == call.key).is_none()
        {
            return Err(refusal.clone());
        }
        demand.bytes_written += stored;
        if let Some(Allowance { bytes: bytes @ 1.., .. }) = allowance {
            *bytes = bytes.saturating_sub(stored);
            *last_key = (*bytes == 0 && !call.key.is_empty()).then(|| call.key.into());
        }
        Ok(())
    }

    fn charge(&self, units: u64) {
        if let State { bucket: Some(bucket), demand, .. } = &mut *self.0.lock() {
            demand.calls += units;
            bucket.tokens -= units as f64;
        }
    }
}

impl TokenBucket {
    fn fill(&mut self, now: Instant) -> f64 {
        let elapsed = now - std::mem::replace(&mut self.filled_at, now);
        let earned = self.rate.calls_per_second * elapsed.as_secs_f64();
        self.tokens = self.rate.burst.min(self.tokens + earned);
        self.tokens
    }
}

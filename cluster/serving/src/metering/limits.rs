//! This node's shares of the quotas, as calls meet them. The cluster says what the shares are.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use arc_swap::ArcSwap;
use parking_lot::Mutex;
use stratum_host::{Host, Instant};
use stratum_stack::{Failure, FailureKind};

use super::{Call, Effect};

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
    ) -> Result<(), Failure> {
        if let Effect::Delete | Effect::Upkeep = call.effect {
            return Ok(());
        }
        let limits = self.limits.load();
        let collection = limits.collections.get(database).and_then(|it| it.get(call.table));
        let mut limiters = limits.clients.get(client).into_iter().chain(collection);
        limiters.try_for_each(|limiter| limiter.admit(host, call.effect))
    }
}

/// One quota, on one node.
#[derive(Default)]
pub struct Limiter(Mutex<State>);

#[derive(Default)]
struct State {
    bucket: Option<TokenBucket>,
    /// What writes are told, while the space is used up.
    full: Option<String>,
    /// The calls that have asked for a token since this was last taken.
    demand: u64,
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
    /// If it is `full`, writes are refused with those words. The tokens that it has are kept.
    pub fn set(&self, now: Instant, rate: Option<Rate>, full: Option<String>) {
        let mut state = self.0.lock();
        let tokens = state.bucket.as_mut().map_or(f64::MAX, |old| old.fill(now));
        state.bucket = rate.map(|rate| TokenBucket { tokens, filled_at: now, rate });
        state.full = full;
    }

    /// How many calls have met the limit of rate since it was last asked, let in or not.
    pub fn take_demand(&self) -> u64 {
        std::mem::take(&mut self.0.lock().demand)
    }

    fn admit(&self, host: &Host, effect: Effect) -> Result<(), Failure> {
        let State { bucket, full, demand } = &mut *self.0.lock();
        if let (Some(refusal), Effect::Write) = (full, effect) {
            return Err(FailureKind::OverQuota.because(&*refusal));
        }
        let Some(bucket) = bucket else { return Ok(()) };
        *demand += 1;
        if bucket.fill(host.now()) < 1.0 {
            return Err(FailureKind::Overloaded.because(&bucket.rate.refusal));
        }
        bucket.tokens -= 1.0;
        Ok(())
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

//! This node's shares of the quotas, as calls meet them. The cluster says what the shares are.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use arc_swap::ArcSwap;
use parking_lot::Mutex;
use stratum_host::Instant;
use stratum_stack::{Failure, FailureKind};

use super::{Call, Effect};

/// Against a rate, a call counts once, and once more for each so many bytes of its request or its answer.
pub const CALL_UNIT_BYTES: usize = 4 << 10;
/// About what a row takes in a store besides the bytes that were sent.
const ROW_OVERHEAD_BYTES: usize = 64;
/// Refused calls are told to come back one after another, for up to half of a client's usual deadline.
const LINE_MAX: Duration = Duration::from_secs(5);
/// What the rest are told.
const BEYOND_THE_LINE: Duration = Duration::from_secs(10);
/// An allowance is renewed this often.
const ALLOWANCE_TIME: Duration = Duration::from_secs(1);

/// A quota's refusal. It is `OverQuota` if a space is used up, and otherwise `Overloaded`.
#[derive(Debug)]
pub struct OverLimit {
    pub failure: Failure,
    /// When the call is worth sending again, if waiting can help.
    pub retry_after: Option<Duration>,
}

impl From<OverLimit> for Failure {
    fn from(over: OverLimit) -> Self {
        over.failure
    }
}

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
        now: Instant,
        client: &str,
        database: &str,
        call: Call,
    ) -> Result<Payers, OverLimit> {
        if let Effect::Delete | Effect::Upkeep = call.effect {
            return Ok(Payers::NONE);
        }
        let limits = self.limits.load();
        let limiters = [limits.clients.get(client), limits.of(database, call.table)];
        for limiter in limiters.iter().flatten() {
            match call.is_follow_up {
                true => limiter.charge(Cost::of([&call]).units),
                false => limiter.admit(now, Cost::of([&call]), call.key)?,
            }
        }
        let is_read = call.effect == Effect::Read;
        Ok(Payers(limiters.map(|it| it.filter(|_| is_read).cloned())))
    }

    /// Each quota is asked once, for all of its parts. Asked for one at a time, a small one might never
    /// have enough for the last. Deletions that come with nothing else are let in, as lone ones are.
    pub fn check_parts(
        &self,
        now: Instant,
        client: &str,
        database: &str,
        calls: &[Call],
    ) -> Result<Vec<Payers>, OverLimit> {
        if calls.iter().all(|it| it.effect == Effect::Delete) {
            return Ok(Vec::new());
        }
        let (limits, mut by_table) = (self.limits.load(), BTreeMap::<_, Vec<_>>::new());
        let counted = calls.iter().filter(|it| it.effect != Effect::Delete);
        counted.clone().for_each(|call| by_table.entry(call.table).or_default().push(call));
        let own = limits.clients.get(client);
        own.map_or(Ok(()), |it| it.admit(now, Cost::of(counted), calls[0].key))?;
        for (table, calls) in by_table {
            if let Some(limiter) = limits.of(database, table) {
                limiter.admit(now, Cost::of(calls.iter().copied()), calls[0].key)?;
            }
        }
        let payers = |call: &Call| Payers([own.cloned(), limits.of(database, call.table).cloned()]);
        Ok(calls.iter().map(payers).collect())
    }
}

impl Limits {
    fn of(&self, database: &str, table: &str) -> Option<&Arc<Limiter>> {
        self.collections.get(database)?.get(table)
    }
}

#[derive(Clone, Copy, Default)]
struct Cost {
    /// Against a rate.
    units: u64,
    /// Against a space.
    bytes: u64,
}

impl Cost {
    fn of<'a>(calls: impl IntoIterator<Item = &'a Call<'a>>) -> Self {
        calls.into_iter().fold(Self::default(), |sum, call| {
            let rows = ROW_OVERHEAD_BYTES + call.more_rows * (ROW_OVERHEAD_BYTES + call.key.len());
            let stored = if call.effect == Effect::Write { call.bytes + rows } else { 0 };
            let units = 1 + call.bytes / CALL_UNIT_BYTES;
            Self { units: sum.units + units as u64, bytes: sum.bytes + stored as u64 }
        })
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
    /// When the last refused call that was given a time will have been paid for.
    line_ends: Instant,
    rate: Rate,
}

pub struct Rate {
    pub calls_per_second: f64,
    /// What it will get at least, if its calls keep coming. Waits are reckoned by that.
    pub calls_per_second_due: f64,
    /// So many may come at once, after a pause.
    pub burst: f64,
    /// What the rest are told.
    pub refusal: String,
}

impl Limiter {
    /// The tokens that it has are kept, and so is a debt of them.
    pub fn set(&self, now: Instant, rate: Option<Rate>, allowance: Option<Allowance>) {
        let mut state = self.0.lock();
        let old = state.bucket.as_mut().map(|old| (old.fill(now), old.line_ends));
        let (tokens, line_ends) = old.unwrap_or((f64::MAX, now));
        state.bucket = rate.map(|rate| TokenBucket { tokens, filled_at: now, line_ends, rate });
        (state.allowance, state.last_key) = (allowance, None);
    }

    /// Since it was last asked.
    pub fn take_demand(&self) -> Demand {
        std::mem::take(&mut self.0.lock().demand)
    }

    /// One token lets a call of any size in, so that none is refused for ever. The rest is owed.
    fn admit(
        &self,
        now: Instant,
        Cost { units, bytes }: Cost,
        key: &[u8],
    ) -> Result<(), OverLimit> {
        let State { bucket, allowance, last_key, demand } = &mut *self.0.lock();
        demand.bytes_offered += bytes;
        if let Some(bucket) = bucket {
            demand.calls += units;
            if bucket.fill(now) < 1.0 {
                let failure = FailureKind::Overloaded.because(&bucket.rate.refusal);
                return Err(OverLimit { failure, retry_after: Some(bucket.join_line(now, units)) });
            }
            bucket.tokens -= units as f64;
        }
        if let (Some(Allowance { bytes: 0, refusal }), 1..) = (&allowance, bytes)
            && last_key.take_if(|it| it == key).is_none()
        {
            let retry_after = (refusal.kind == FailureKind::Overloaded).then_some(ALLOWANCE_TIME);
            return Err(OverLimit { failure: refusal.clone(), retry_after });
        }
        demand.bytes_written += bytes;
        if let Some(Allowance { bytes: left @ 1.., .. }) = allowance {
            *left = left.saturating_sub(bytes);
            *last_key = (*left == 0 && !key.is_empty()).then(|| key.into());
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
        // Another thread may have read the clock later, and taken the lock first.
        let now = now.max(self.filled_at);
        let elapsed = now - std::mem::replace(&mut self.filled_at, now);
        let earned = self.rate.calls_per_second * elapsed.as_secs_f64();
        self.tokens = self.rate.burst.min(self.tokens + earned);
        self.tokens
    }

    /// How long a refused call should wait. No more are asked back in a second than could be let in.
    fn join_line(&mut self, now: Instant, units: u64) -> Duration {
        let rate = self.rate.calls_per_second.max(self.rate.calls_per_second_due);
        let time_for = |tokens: f64| {
            Duration::try_from_secs_f64(tokens / rate)
                .map_or(BEYOND_THE_LINE, |it| it.min(BEYOND_THE_LINE))
        };
        let turn = self.line_ends.max(now + time_for(1.0 - self.tokens));
        if turn - now > LINE_MAX {
            return BEYOND_THE_LINE;
        }
        self.line_ends = turn + time_for(units as f64);
        turn - now
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn limited_to(calls_per_second: f64) -> CurrentLimits {
        let (limiter, limits) = (Arc::new(Limiter::default()), CurrentLimits::default());
        let (calls_per_second_due, burst, refusal) = (0.0, calls_per_second, String::new());
        let rate = Rate { calls_per_second, calls_per_second_due, burst, refusal };
        limiter.set(Instant::default(), Some(rate), None);
        limits.set(Limits { clients: [("app".into(), limiter)].into(), ..Limits::default() });
        limits
    }

    #[test]
    fn refused_calls_are_asked_back_no_faster_than_they_can_be_let_in() {
        let (limits, start) = (limited_to(4.0), Instant::default());
        let call = |at| limits.check(at, "app", "table", Effect::Read.on(b"")).err();
        let waits = Vec::from_iter((0..1000).filter_map(|_| call(start)?.retry_after));
        let (in_line, beyond) = waits.split_at(20);
        assert_eq!(beyond, [BEYOND_THE_LINE; 976]);
        assert!(in_line.iter().all(|&wait| wait <= LINE_MAX && call(start + wait).is_none()));
    }

    #[test]
    fn a_transaction_with_more_parts_than_the_rate_gets_in_and_is_paid_for() {
        let (limits, start) = (limited_to(4.0), Instant::default());
        let parts = [Effect::Write.on(b""); 100];
        let is_let_in = |seconds, parts: &[Call]| {
            limits.check_parts(start + Duration::from_secs(seconds), "app", "table", parts).is_ok()
        };
        assert!(is_let_in(0, &parts) && !is_let_in(24, &parts));
        assert!(is_let_in(24, &[Effect::Delete.on(b""); 2]));
        assert!(!is_let_in(24, &[Effect::Read.on(b""), Effect::Delete.on(b"")]));
        assert!(is_let_in(25, &parts));
    }
}

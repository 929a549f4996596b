//! Spares a shard that is down the retries of a whole cluster.
//!
//! Its clients try any node, and each call that is forwarded goes to every replica in turn. In a large
//! cluster that leaves the replicas no time to recover. So once all of them have failed a call, this
//! node sends them one call a second as a trial, and refuses the others itself.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use stratum_host::Instant;
use stratum_stack::Failure;
use stratum_types::LogId;

const TRIAL_GAP: Duration = Duration::from_secs(1);
/// A failover is over sooner, so the first trials follow each other by this part of the outage so far.
const EARLY_GAP_SHARE: u32 = 2;

pub(super) fn trial_gap(outage_so_far: Duration) -> Duration {
    TRIAL_GAP.min(outage_so_far / EARLY_GAP_SHARE)
}

#[derive(Default)]
pub(crate) struct Outages(Mutex<BTreeMap<LogId, Outage>>);

struct Outage {
    why: Failure,
    since: Instant,
    next_trial: Instant,
}

impl Outages {
    /// Returns whether the call is a trial. An outage that no call has met lately is forgotten.
    pub(super) fn admit(&self, shard: LogId, now: Instant) -> Result<bool, Failure> {
        let mut outages = self.0.lock();
        let Some(outage) = outages.get_mut(&shard) else { return Ok(false) };
        if now < outage.next_trial {
            return Err(outage.why.clone());
        } else if now > outage.next_trial + TRIAL_GAP {
            outages.remove(&shard);
            return Ok(false);
        }
        outage.next_trial = now + trial_gap(now - outage.since);
        Ok(true)
    }

    pub(super) fn note(&self, shard: LogId, why: &Failure, now: Instant) {
        let new = Outage { why: why.clone(), since: now, next_trial: now };
        self.0.lock().entry(shard).or_insert(new).why = why.clone();
    }

    pub(super) fn end(&self, shard: LogId) {
        self.0.lock().remove(&shard);
    }
}

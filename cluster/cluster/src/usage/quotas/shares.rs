//! Dividing each quota among the nodes.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use stratum_host::Instant;
use stratum_serving::{Collection, Limiter, Limits, Rate};
use stratum_types::LogId;

use super::{Quota, Subject};
use crate::Node;
use crate::usage::TICK;
use crate::usage::gather::{Merge, NodeQuery};

/// With no totals for so long, a node forgets the others' calls, so that a flood which has ended
/// does not keep its own clients out.
const TOTALS_LAST: Duration = Duration::from_secs(10);

/// What one subject uses in the whole cluster.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Used {
    /// Those that were refused too.
    pub calls_per_second: u64,
    /// There is none while some shard's rows have not been counted.
    pub bytes: Option<u64>,
}

/// Without the subjects of which there is nothing to say.
type Totals = BTreeMap<Subject, Used>;

/// This node's part in each quota.
#[derive(Default)]
pub(in crate::usage) struct Shares {
    by_subject: BTreeMap<Subject, Share>,
    renewed_at: Instant,
    told_at: Instant,
    /// Of the shards that this node leads.
    pub(super) counted: BTreeMap<(Collection, LogId), u64>,
}

#[derive(Default)]
struct Share {
    limiter: Arc<Limiter>,
    /// Calls a second: at this node, as it last reported that, and at all other nodes.
    own: u64,
    reported: u64,
    others: u64,
    /// The last that was known.
    bytes: u64,
}

impl Shares {
    /// Call it every second.
    pub fn renew(&mut self, quotas: &[Quota], now: Instant) -> Limits {
        let seconds = (now - std::mem::replace(&mut self.renewed_at, now)).max(TICK).as_secs_f64();
        let (mut before, mut limits) = (std::mem::take(&mut self.by_subject), Limits::default());
        for quota in quotas {
            let mut share = before.remove(&quota.subject).unwrap_or_default();
            share.own = (share.limiter.take_demand() as f64 / seconds).ceil() as u64;
            if now - self.told_at > TOTALS_LAST {
                share.others = 0;
            }
            share.enforce(quota, now);
            let limiter = share.limiter.clone();
            match quota.subject.clone() {
                Subject::Client(client) => limits.clients.insert(client, limiter),
                Subject::Collection(Collection { database, table }) => {
                    limits.collections.entry(database).or_default().insert(table, limiter)
                }
            };
            self.by_subject.insert(quota.subject.clone(), share);
        }
        limits
    }

    /// The last that was known.
    pub(super) fn bytes_of(&self, subject: &Subject) -> u64 {
        self.by_subject.get(subject).map_or(0, |share| share.bytes)
    }

    fn hear(&mut self, totals: &Totals, now: Instant) {
        self.told_at = now;
        for (subject, share) in &mut self.by_subject {
            let used = totals.get(subject).copied().unwrap_or_default();
            share.others = used.calls_per_second.saturating_sub(share.reported);
            (share.reported, share.bytes) = (share.own, used.bytes.unwrap_or(share.bytes));
        }
    }
}

impl Share {
    fn enforce(&self, Quota { subject, calls_per_second, bytes }: &Quota, now: Instant) {
        let rate = calls_per_second.map(|limit| {
            let refusal =
                format!("{subject} is over its quota of {limit} calls a second; slow down");
            let [limit, own, others] = [limit, self.own, self.others].map(|it| it as f64);
            // All that the others leave, or, when that is less, its part of the whole demand.
            let calls_per_second = (limit - others).max(limit * own / (own + others).max(1.0));
            Rate { calls_per_second, burst: limit, refusal }
        });
        let full = bytes.filter(|&limit| self.bytes >= limit).map(|limit| {
            format!(
                "{subject} is over its quota of space, with {} of {limit} bytes; delete some data, \
                 or raise it with `stratum quota set`",
                self.bytes
            )
        });
        self.limiter.set(now, rate, full);
    }
}

/// Asks what a node has seen. The leader's comes with the totals of its last.
#[derive(Clone, Serialize, Deserialize)]
pub(in crate::usage) struct AskUse {
    totals: Option<Arc<Totals>>,
}

#[derive(Default, Serialize, Deserialize)]
pub(in crate::usage) struct Seen {
    calls_per_second: BTreeMap<Subject, u64>,
    bytes: BTreeMap<(Collection, LogId), u64>,
}

impl Merge for Seen {
    fn absorb(&mut self, other: &Self) {
        self.calls_per_second.absorb(&other.calls_per_second);
        // Two nodes may both think that they lead a shard.
        self.bytes.extend(other.bytes.clone());
    }
}

impl NodeQuery for AskUse {
    const NAME: &'static str = "usage.quotas";
    type Answer = Seen;

    async fn answer(&self, node: &Node) -> Seen {
        let mut shares = node.usage().shares.lock();
        if let Some(totals) = &self.totals {
            shares.hear(totals, node.host().now());
        }
        let called = shares.by_subject.iter().filter(|(_, share)| share.own > 0);
        let calls_per_second =
            called.map(|(subject, share)| (subject.clone(), share.own)).collect();
        Seen { calls_per_second, bytes: shares.counted.clone() }
    }
}

impl Node {
    pub(in crate::usage) async fn keep_sharing_totals(&self) {
        let mut totals = None;
        loop {
            self.host().tick(TICK).await;
            let has_quotas = !self.map().quotas.is_empty();
            totals = match has_quotas && self.meta().status().leader == Some(self.id()) {
                true => Some(Arc::new(self.collect_use(totals).await)),
                false => None,
            };
        }
    }

    /// Tells every node the last `totals`, and makes new ones.
    pub(super) async fn collect_use(&self, totals: Option<Arc<Totals>>) -> Totals {
        let Seen { calls_per_second, bytes } = self.gather(&AskUse { totals }).await.sum;
        let bytes_of = |subject| {
            let parts = self.parts_charged_to(subject).into_iter();
            parts.map(|part| bytes.get(&(part.collection, part.shard))).sum()
        };
        let quotas = self.map().quotas.clone();
        let totals = quotas.iter().map(|Quota { subject, bytes: limit, .. }| {
            let calls_per_second = calls_per_second.get(subject).copied().unwrap_or(0);
            (
                subject.clone(),
                Used { calls_per_second, bytes: limit.and_then(|_| bytes_of(subject)) },
            )
        });
        totals.filter(|(_, used)| *used != Used::default()).collect()
    }
}

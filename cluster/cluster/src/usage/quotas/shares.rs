//! Dividing each quota among the nodes.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use stratum_host::Instant;
use stratum_serving::{Collection, Limiter, Limits, Rate};
use stratum_types::LogId;

use super::space::{Count, Space, Writes};
use super::{Quota, QuotaSubject};
use crate::Node;
use crate::map::Map;
use crate::usage::TICK;
use crate::usage::gather::{Merge, NodeQuery};

/// With no totals for so long, a node forgets the others' calls, so that a flood which has ended
/// does not keep its own clients out.
pub(super) const TOTALS_LAST: Duration = Duration::from_secs(10);

/// What one subject uses in the whole cluster.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Used {
    /// Those that were refused too.
    pub calls_per_second: u64,
    /// There is none while some shard's rows have not been counted.
    pub bytes: Option<u64>,
}

/// Without the subjects of which there is nothing to say.
pub(super) type Totals = BTreeMap<QuotaSubject, Total>;

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Total {
    pub used: Used,
    /// Of the shards that have been counted.
    pub bytes_at_least: u64,
    count_age: Duration,
    writes: Writes,
}

/// This node's part in each quota.
#[derive(Default)]
pub(in crate::usage) struct Shares {
    quotas: Arc<[Quota]>,
    by_subject: BTreeMap<QuotaSubject, Share>,
    renewed_at: Instant,
    told_at: Instant,
    /// Of the shards that this node leads.
    pub(super) counted: BTreeMap<(Collection, LogId), (u64, Instant)>,
}

#[derive(Default)]
struct Share {
    limiter: Arc<Limiter>,
    /// Calls a second: at this node, as it last reported that, and at all other nodes.
    own: u64,
    reported: u64,
    others: u64,
    /// If it has a quota of that.
    space: Option<Space>,
}

impl Shares {
    pub fn follows(&self, map: &Map) -> bool {
        Arc::ptr_eq(&self.quotas, &map.quotas) || self.quotas == map.quotas
    }

    /// Call it every second, and when it no longer follows the map.
    pub fn renew(&mut self, map: &Map, now: Instant) -> Limits {
        self.quotas = map.quotas.clone();
        let seconds = (now - std::mem::replace(&mut self.renewed_at, now)).max(TICK).as_secs_f64();
        let (mut before, mut limits) = (std::mem::take(&mut self.by_subject), Limits::default());
        for quota in map.quotas.iter() {
            let mut share = before.remove(&quota.subject).unwrap_or_default();
            let demand = share.limiter.take_demand();
            share.own = (demand.calls as f64 / seconds).ceil() as u64;
            if quota.bytes.is_some() {
                let stored = map.quota_counts.of(&quota.subject);
                share.space.get_or_insert_default().note(&demand, stored, now);
            }
            if now - self.told_at > TOTALS_LAST {
                share.others = 0;
            }
            share.enforce(quota, map.nodes.len(), now);
            let limiter = share.limiter.clone();
            match quota.subject.clone() {
                QuotaSubject::Client(client) => limits.clients.insert(client, limiter),
                QuotaSubject::Collection(Collection { database, table }) => {
                    limits.collections.entry(database).or_default().insert(table, limiter)
                }
            };
            self.by_subject.insert(quota.subject.clone(), share);
        }
        limits
    }

    pub(super) fn space_of(&self, subject: &QuotaSubject) -> Option<&Space> {
        self.by_subject.get(subject)?.space.as_ref()
    }

    fn hear(&mut self, totals: &Totals, now: Instant) {
        self.told_at = now;
        for (subject, share) in &mut self.by_subject {
            let Total { used, count_age: age, writes, .. } =
                totals.get(subject).copied().unwrap_or_default();
            share.others = used.calls_per_second.saturating_sub(share.reported);
            share.reported = share.own;
            if let Some(space) = &mut share.space {
                space.hear(used.bytes.map(|bytes| Count { bytes, age }), writes, now);
            }
        }
    }
}

impl Share {
    fn enforce(
        &self,
        Quota { subject, calls_per_second, bytes }: &Quota,
        nodes: usize,
        now: Instant,
    ) {
        let rate = calls_per_second.map(|limit| {
            let refusal =
                format!("{subject} is over its quota of {limit} calls a second; slow down");
            let [limit, own, others] = [limit, self.own, self.others].map(|it| it as f64);
            // All that the others leave, or, when that is less, its part of the whole demand.
            let calls_per_second = (limit - others).max(limit * own / (own + others).max(1.0));
            let calls_per_second_due = limit / nodes.max(1) as f64;
            Rate { calls_per_second, calls_per_second_due, burst: limit, refusal }
        });
        let space = self.space.as_ref().zip(*bytes);
        let allowance =
            space.and_then(|(space, limit)| space.allowance(subject, limit, nodes, now));
        self.limiter.set(now, rate, allowance);
    }
}

/// Asks what a node has seen. The leader's comes with the totals of its last.
#[derive(Clone, Serialize, Deserialize)]
pub(in crate::usage) struct AskUse {
    totals: Option<Arc<Totals>>,
}

#[derive(Default, Serialize, Deserialize)]
pub(in crate::usage) struct Seen {
    calls_per_second: BTreeMap<QuotaSubject, u64>,
    writes: BTreeMap<QuotaSubject, Writes>,
    counts: BTreeMap<(Collection, LogId), Count>,
}

impl Merge for Seen {
    fn absorb(&mut self, other: &Self) {
        self.calls_per_second.absorb(&other.calls_per_second);
        self.writes.absorb(&other.writes);
        // Two nodes may both think that they lead a shard.
        self.counts.extend(other.counts.clone());
    }
}

impl NodeQuery for AskUse {
    const NAME: &'static str = "usage.quotas";
    type Answer = Seen;

    async fn answer(&self, node: &Node) -> Seen {
        let (mut shares, now) = (node.usage().shares.lock(), node.host().now());
        if let Some(totals) = &self.totals {
            shares.hear(totals, now);
        }
        let called = shares.by_subject.iter().filter(|(_, share)| share.own > 0);
        let calls_per_second =
            called.map(|(subject, share)| (subject.clone(), share.own)).collect();
        let writes = shares.by_subject.iter().filter_map(|(subject, share)| {
            let own = share.space.as_ref()?.own();
            (own != Writes::default()).then(|| (subject.clone(), own))
        });
        let counts = shares
            .counted
            .iter()
            .map(|(part, &(bytes, as_of))| (part.clone(), Count { bytes, age: now - as_of }));
        Seen { calls_per_second, writes: writes.collect(), counts: counts.collect() }
    }
}

impl Node {
    pub(in crate::usage) async fn keep_sharing_totals(&self) {
        let mut totals = None;
        loop {
            self.host().tick(TICK).await;
            if self.meta().status().leader != Some(self.id()) {
                totals = None;
                continue;
            }
            let has_quotas = !self.map().quotas.is_empty();
            totals = match has_quotas {
                true => Some(Arc::new(self.collect_use(totals).await)),
                false => None,
            };
            self.store_counts(&totals.clone().unwrap_or_default()).await;
        }
    }

    /// Tells every node the last `totals`, and makes new ones.
    pub(super) async fn collect_use(&self, totals: Option<Arc<Totals>>) -> Totals {
        let seen = self.gather(&AskUse { totals }).await.sum;
        let count_of = |subject| {
            let (mut sum, mut is_whole) = (Count::default(), true);
            for part in self.parts_charged_to(subject) {
                match seen.counts.get(&(part.collection, part.shard)) {
                    Some(it) => {
                        sum = Count { bytes: sum.bytes + it.bytes, age: sum.age.max(it.age) }
                    }
                    None => is_whole = false,
                }
            }
            (sum, is_whole)
        };
        let quotas = self.map().quotas.clone();
        let totals = quotas.iter().map(|Quota { subject, bytes: limit, .. }| {
            let calls_per_second = seen.calls_per_second.get(subject).copied().unwrap_or(0);
            let (count, is_whole) = limit.map(|_| count_of(subject)).unwrap_or_default();
            let total = Total {
                used: Used { calls_per_second, bytes: is_whole.then_some(count.bytes) },
                bytes_at_least: count.bytes,
                count_age: count.age,
                writes: seen.writes.get(subject).copied().unwrap_or_default(),
            };
            (subject.clone(), total)
        });
        totals.filter(|(_, total)| *total != Total::default()).collect()
    }
}

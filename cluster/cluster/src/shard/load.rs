//! How large and how busy this node's replicas are.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use stratum_host::Instant;
use stratum_layers::split::Split;
use stratum_services::reclaim::Reclaim;
use stratum_stack::{Claim, Feature, Load, Replica};
use stratum_store::COMPACTION_BYTES_MAX;
use stratum_types::LogId;

use super::busyness::Busyness;
use super::hot_reads::Heat;
use crate::Node;
use crate::fleet::Report;

const TICK: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardLoad {
    pub bytes: u64,
    /// One replica's own. A shard's are the sum of these.
    pub reads_per_second: u64,
    pub writes_per_second: u64,
    /// `bytes` includes rows that a split has given to another shard, or that were dropped.
    pub is_sweeping: bool,
}

impl ShardLoad {
    /// The load of a shard, from the reports of its nodes.
    ///
    /// A replica that catches up applies more than clients send. So writes count where they are
    /// proposed, and before format 9 by the median replica.
    pub(crate) fn of_all<'a>(reports: impl Iterator<Item = &'a Report>) -> Self {
        let reports = Vec::from_iter(reports);
        let replicas = Vec::from_iter(reports.iter().filter_map(|it| it.playing.as_ref()));
        let bare_log_bytes = reports.iter().map(|it| it.bare_log_bytes).fold(0, Ord::max);
        let loads = || replicas.iter().map(|it| it.load);
        let proposed: Option<u64> = replicas.iter().map(|it| it.own_writes_per_second).sum();
        let median = || {
            let mut applied = Vec::from_iter(loads().map(|it| it.writes_per_second));
            applied.sort();
            applied[(applied.len() - 1) / 2]
        };
        Self {
            bytes: loads().map(|it| it.bytes).fold(bare_log_bytes, Ord::max),
            reads_per_second: loads().map(|it| it.reads_per_second).sum(),
            writes_per_second: proposed.unwrap_or_else(median),
            is_sweeping: loads().any(|it| it.is_sweeping),
        }
    }
}

struct Meter {
    counts: Load,
    read_at: Instant,
    heat: Heat,
    /// The room that the two halves of a split need, until each has rewritten its own rows.
    _sweep: Option<Claim>,
}

impl Meter {
    /// With the writes a second that the replica has proposed itself.
    fn read(&mut self, replica: &Replica, now: Instant) -> (ShardLoad, u64) {
        let before = std::mem::replace(&mut self.counts, replica.load());
        let seconds = (now - std::mem::replace(&mut self.read_at, now)).max(TICK).as_secs_f64();
        let rate = |now: u64, before| (now.saturating_sub(before) as f64 / seconds) as u64;
        let load = ShardLoad {
            bytes: self.counts.bytes,
            reads_per_second: rate(self.counts.reads, before.reads),
            writes_per_second: rate(self.counts.writes, before.writes),
            is_sweeping: replica.layer::<Split>().is_some_and(|split| split.is_sweeping())
                || replica.service::<Reclaim>().is_some_and(|reclaim| reclaim.is_at_work()),
        };
        (load, rate(self.counts.own_writes, before.own_writes))
    }
}

impl Node {
    pub(crate) async fn measure_loads(&self) {
        let mut meters = BTreeMap::<LogId, Meter>::new();
        let (busyness, _handler) = Busyness::serve(self);
        loop {
            self.host().tick(TICK).await;
            let (cores, mut led) = (Busyness::measure(&busyness, self.host()), Vec::new());
            let shards = Vec::from_iter(self.hosted().borrow().keys().copied());
            meters.retain(|shard, _| shards.contains(shard));
            for replica in shards.into_iter().filter_map(|shard| self.replica(shard)) {
                let (shard, now) = (replica.shard(), self.host().now());
                let first = || Meter {
                    counts: replica.load(),
                    read_at: now,
                    heat: Heat::at(now),
                    _sweep: None,
                };
                let meter = meters.entry(shard).or_insert_with(first);
                let (load, own_writes) = meter.read(&replica, now);
                let own_writes = self.format().has(Feature::LoadByProposers).then_some(own_writes);
                // As much as one compaction writes is counted for every store.
                let unswept = (load.bytes / 2).saturating_sub(COMPACTION_BYTES_MAX);
                meter._sweep = load.is_sweeping.then(|| self.disk_budget().claim(unswept));
                // Nobody who waits for a change to what is hosted cares about this one.
                self.hosted().send_if_modified(|hosted| {
                    hosted.entry(shard).and_modify(|hosted| {
                        (hosted.load, hosted.own_writes_per_second) = (load, own_writes);
                    });
                    false
                });
                if replica.members().leader == self.id() {
                    led.push((replica, load));
                }
            }
            let loads = led.iter().map(|(replica, load)| (replica.shard(), *load));
            if cores.is_crowded() && self.leave_crowd(loads).await {
                continue;
            }
            for (replica, load) in led {
                let Some(Meter { heat, .. }) = meters.get_mut(&replica.shard()) else { continue };
                self.spread_reads_if_hot(&replica, load, cores.is_saturated(), heat).await;
            }
        }
    }
}

//! Spreading the reads of a shard whose leader has too many.
//!
//! Reads are cheapest at the sequencer, so routes name it alone. A hot key cannot be split or moved
//! away from its load. So once the leader's cores are full, or past a set rate, it has routes name
//! every replica.

use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering::Relaxed};
use std::time::Duration;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use stratum_host::{Host, Instant};
use stratum_net::{Handler, Message, Request};
use stratum_stack::Replica;

use crate::map::Key;
use crate::placement::without;
use crate::{Node, ShardLoad};

/// A node is saturated once it has used so much of its cores in so many measurements running.
const SATURATED_PERCENT: u8 = 75;
/// It also is if so much of them is gone in all, with what the network, other programs and a
/// hypervisor take. That is higher, since spread reads add to all of those.
const SATURATED_PERCENT_IN_ALL: u8 = 95;
const SATURATED_TIMES: u32 = 2;
/// Spread reads cost more in all, so they help only if most other replicas' nodes use less than this.
const ROOMY_PERCENT: u8 = 60;
/// Fewer reads a second are not what keeps a node busy.
const READS_MIN: u64 = 2000;
/// Reads go back to the leader once they have been under half of what was too many for this long.
const COOLING_TIME: Duration = Duration::from_secs(10);
const ANSWER_WAIT: Duration = Duration::from_millis(200);
const UPDATE_WAIT: Duration = Duration::from_secs(1);

#[derive(Serialize, Deserialize)]
struct AskBusyPercent;

impl Message for AskBusyPercent {
    const NAME: &'static str = "cluster.busy_percent";
    const IS_ROUTINE: bool = true;
}

impl Request for AskBusyPercent {
    type Reply = u8;
}

/// How much of this node's cores is in use.
pub(super) struct Busyness {
    percent: Arc<AtomicU8>,
    last: Reading,
    times_saturated: u32,
}

#[derive(Clone, Copy, Default)]
struct Reading {
    at: Instant,
    used: Duration,
    idle: Option<Duration>,
}

impl Reading {
    fn of(host: &Host) -> Self {
        Self { at: host.now(), used: host.time_on_each_core(), idle: host.idle_time_of_each_core() }
    }
}

impl Busyness {
    pub fn serve(node: &Node) -> (Self, Handler) {
        let (last, percent) = (Reading::of(node.host()), Arc::<AtomicU8>::default());
        let busyness = Self { percent: percent.clone(), last, times_saturated: 0 };
        let peers = node.peers();
        (busyness, peers.serve(move |_, AskBusyPercent, it| it.reply(&percent.load(Relaxed))))
    }

    /// Says whether the node is saturated.
    pub fn measure(&mut self, host: &Host) -> bool {
        self.note(Reading::of(host))
    }

    fn note(&mut self, now: Reading) -> bool {
        let then = std::mem::replace(&mut self.last, now);
        let percent = |now_spent: Duration, then_spent| {
            (100.0 * now_spent.saturating_sub(then_spent).div_duration_f64(now.at - then.at)) as u8
        };
        let own = percent(now.used, then.used);
        let idle = now.idle.zip(then.idle).map_or(100, |(now, then)| percent(now, then));
        let in_all = 100u8.saturating_sub(idle);
        self.percent.store(own.max(in_all), Relaxed);
        let is_full = own >= SATURATED_PERCENT || in_all >= SATURATED_PERCENT_IN_ALL;
        self.times_saturated = if is_full { self.times_saturated + 1 } else { 0 };
        self.times_saturated >= SATURATED_TIMES
    }
}

/// What a leader knows of one shard's reads.
pub(super) struct Heat {
    hot_at: Instant,
    /// The rate that it was answering when it was found saturated.
    too_many: Option<u64>,
}

impl Heat {
    pub fn at(now: Instant) -> Self {
        Self { hot_at: now, too_many: None }
    }

    /// `reads` are those of all replicas, and `limit` is the set rate.
    fn is_hot(&mut self, reads: u64, limit: u64, was_hot: bool, now: Instant) -> bool {
        let limit = limit.min(self.too_many.unwrap_or(u64::MAX));
        if reads > limit / 2 {
            self.hot_at = now;
        }
        let is_hot = reads > limit || (was_hot && now - self.hot_at < COOLING_TIME);
        self.too_many = self.too_many.filter(|_| is_hot);
        is_hot
    }
}

impl Node {
    pub(super) async fn spread_reads_if_hot(
        &self,
        replica: &Replica,
        load: ShardLoad,
        is_saturated: bool,
        heat: &mut Heat,
    ) {
        let (shard, limit) = (replica.shard(), self.settings().spread_reads_above);
        let was_hot = self.map().hot.contains(&shard);
        let sharers = if was_hot { replica.members().replicas.len() as u64 } else { 1 };
        let reads = load.reads_per_second * sharers;
        let is_mostly_read = reads > READS_MIN.max(load.writes_per_second);
        if is_saturated && !was_hot && is_mostly_read && self.have_followers_room(replica).await {
            heat.too_many = Some(reads - 1);
        }
        let is_hot = heat.is_hot(reads, limit, was_hot, self.host().now());
        if is_hot != was_hot {
            let noting = self.update(Key::Hot(shard), |_| Some(is_hot));
            if let Ok(Ok(_)) = self.host().timeout(UPDATE_WAIT, noting).await {
                tracing::info!(is_hot, reads, "the reads of {shard} are to be routed anew");
            }
        }
    }

    async fn have_followers_room(&self, replica: &Replica) -> bool {
        let followers = without(&replica.members().replicas, &[self.id()]);
        let ask = |&node| self.peers().call(node, &AskBusyPercent, ANSWER_WAIT);
        let answers =
            Vec::from_iter(join_all(followers.iter().map(ask)).await.into_iter().flatten());
        2 * answers.iter().filter(|&&percent| percent < ROOMY_PERCENT).count() > answers.len()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_is_saturated_by_its_own_work_or_by_what_else_takes_its_cores() {
        let after_two_seconds = |used_ms, idle_ms| {
            let reading = |second: u64| Reading {
                at: Instant::default() + Duration::from_secs(second),
                used: Duration::from_millis(second * used_ms),
                idle: Some(Duration::from_millis(second * idle_ms)),
            };
            let mut it = Busyness { percent: Arc::default(), last: reading(0), times_saturated: 0 };
            assert!(!it.note(reading(1)));
            (it.note(reading(2)), it.percent.load(Relaxed))
        };
        assert_eq!(after_two_seconds(750, 250), (true, 75));
        assert_eq!(after_two_seconds(400, 125), (false, 88));
        assert_eq!(after_two_seconds(400, 0), (true, 100));
    }

    #[test]
    fn reads_stay_spread_until_they_are_under_half_of_what_saturated_the_leader() {
        let (mut now, mut is_hot) = (Instant::default(), false);
        let mut heat = Heat { too_many: Some(29_999), ..Heat::at(now) };
        let mut after = |seconds, reads| {
            for _ in 0..seconds {
                now = now + Duration::from_secs(1);
                is_hot = heat.is_hot(reads, 600_000, is_hot, now);
            }
            is_hot
        };
        assert!(after(1, 30_000) && after(60, 16_000) && after(9, 14_000));
        assert!(!after(1, 14_000));
        assert!(!after(60, 40_000), "that rate is forgotten, since other work may have caused it");
        assert!(after(1, 700_000));
    }
}

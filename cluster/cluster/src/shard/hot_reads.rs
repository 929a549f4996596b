//! Spreading the reads of a shard whose leader has too many.
//!
//! Reads are cheapest at the sequencer, so routes name it alone. A hot key cannot be split or moved
//! away from its load. So once the leader's cores are full, or past a set rate, it has routes name
//! every replica.

use std::time::Duration;

use stratum_host::Instant;
use stratum_stack::Replica;

use crate::map::Key;
use crate::{Node, ShardLoad};

/// Spread reads cost more in all, so they help only if most other replicas' nodes use less than this.
const ROOMY_PERCENT: u8 = 60;
/// Fewer reads a second are not what keeps a node busy.
const READS_MIN: u64 = 2000;
/// Reads go back to the leader once they have been under half of what was too many for this long.
const COOLING_TIME: Duration = Duration::from_secs(10);
const UPDATE_WAIT: Duration = Duration::from_secs(1);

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
        let answers = self.ask_busyness(&replica.members().replicas).await;
        2 * answers.iter().filter(|&&(percent, _)| percent < ROOMY_PERCENT).count() > answers.len()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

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

//! Followers tell their leader when they lag, so that a flood of writes waits before the log, and not
//! in front of their reads.
//!
//! The leader heeds only the lag that a majority has. So no minority that is slow, or is catching up,
//! can slow the shard.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use stratum_host::Instant;
use stratum_net::{Handler, Message};
use stratum_types::NodeId;

use super::Replica;
use super::batch_size::PLAYING_TIME;
use crate::Feature;

/// A follower may hear of this much at once, since news of commits can be late.
const REPORTED_LAG_MIN: Duration = PLAYING_TIME.saturating_mul(3);
const REPORT_INTERVAL: Duration = PLAYING_TIME.saturating_mul(3);
/// A follower that has caught up says nothing.
const REPORT_HOLDS_FOR: Duration = REPORT_INTERVAL.saturating_mul(4);
/// One that lags much is short of CPU, and so reports seldom. Its word holds for as long as its lag, up to this.
const REPORT_HOLDS_FOR_MAX: Duration = Duration::from_millis(250);

/// A player that is fully used lags this much, since its entries come in bursts. The leader proposes most
/// writes, and keeps it so. The others give way sooner, since they do not hear of the leader's lag.
const LEADERS_UNHEEDED_LAG: Duration = PLAYING_TIME.saturating_mul(5);

#[derive(Serialize, Deserialize)]
struct Lagging(Duration);

impl Message for Lagging {
    const NAME: &'static str = "stack.lagging";
    const IS_ROUTINE: bool = true;
}

#[derive(Default)]
pub(super) struct LagReports {
    /// Each with the time until which it holds.
    heard: BTreeMap<NodeId, (Duration, Instant)>,
    own_due: Instant,
    /// What this replica's proposer goes by: its own lag, or a majority's if that is longer.
    heeded: Duration,
}

impl LagReports {
    /// The lag that most of so many `replicas` have, at least.
    fn of_majority(&mut self, replicas: impl FnOnce() -> usize, now: Instant) -> Duration {
        self.heard.retain(|_, &mut (_, until)| now < until);
        if self.heard.is_empty() {
            return Duration::ZERO;
        }
        let mut lags = Vec::from_iter(self.heard.values().map(|&(lag, _)| lag));
        lags.sort_unstable();
        lags.into_iter().nth_back(replicas() / 2).unwrap_or_default()
    }
}

impl Replica {
    /// The player calls it after each apply batch.
    pub(super) fn heed_lag(&self, now: Instant) {
        let (shared, lag) = (&self.shared, self.shared.lag.lock().at(now));
        let mut reports = shared.lag_reports.lock();
        let mut heeded = lag.max(reports.of_majority(|| self.members().replicas.len(), now));
        if heeded > PLAYING_TIME && self.members().leader == self.node() {
            heeded = heeded.saturating_sub(LEADERS_UNHEEDED_LAG);
        }
        let is_news = std::mem::replace(&mut reports.heeded, heeded) != heeded;
        let must_report = lag >= REPORTED_LAG_MIN && now >= reports.own_due;
        if must_report {
            reports.own_due = now + REPORT_INTERVAL;
        }
        drop(reports);
        if is_news {
            shared.inbox.note_lag(heeded);
        }
        if must_report && shared.log.cluster_format().has(Feature::FollowersReportLag) {
            let leader = self.members().leader;
            if leader != self.node() {
                shared.peers.send(leader, &Lagging(lag));
            }
        }
    }

    pub(super) fn hear_lag_reports(&self) -> Handler {
        let shared = Arc::downgrade(&self.shared);
        self.shared.peers.on(move |from, Lagging(lag)| {
            if let Some(shared) = shared.upgrade() {
                let until =
                    shared.peers.host().now() + REPORT_HOLDS_FOR.max(lag.min(REPORT_HOLDS_FOR_MAX));
                shared.lag_reports.lock().heard.insert(from, (lag, until));
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_a_majority_has_lately_reported_counts() {
        let (mut reports, now) = (LagReports::default(), Instant::default());
        let heeded = [(1, 900), (2, 5000), (3, 30), (4, 40)].map(|(node, millis)| {
            let report = (Duration::from_millis(millis), now + REPORT_HOLDS_FOR);
            reports.heard.insert(NodeId(node), report);
            reports.of_majority(|| 5, now).as_millis()
        });
        assert_eq!(heeded, [0, 0, 30, 40]);
        assert_eq!(reports.of_majority(|| 5, now + REPORT_HOLDS_FOR), Duration::ZERO);
    }
}

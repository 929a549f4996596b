//! Slows a saturated shard for a replica that has fetched a checkpoint, and has yet to catch up from it.
//!
//! Such a shard writes as fast as a replica can follow, so the gap might never close. As in a virtual
//! machine's live migration, the writers are held back a little more each second until it does.

use std::collections::VecDeque;
use std::time::Duration;

use stratum_net::Handler;

use super::Snapshot;
use super::messages::Throttle;
use super::receiver::{LAG_CHECK, LAG_TOLERATED, REST_PER_FETCH};

/// Most catch up within this time, and cost their shard nothing.
const UNAIDED_TIME: Duration = Duration::from_secs(10);
/// Of a player's time. A shard that needs less than the least is never slowed.
const BUSY_PERCENT_FIRST: u8 = 90;
const BUSY_PERCENT_MIN: u8 = 25;
const BUSY_PERCENT_STEP: u8 = 5;
/// So a replica that has died slows nobody.
const HEEDED_FOR: Duration = LAG_CHECK.saturating_mul(3);
const THROTTLING_TIME_MAX: Duration = Duration::from_secs(90);
/// A new store plays slowly until its cache is warm.
const CALM_CHECKS: u32 = 5;
/// A replica that plays and has gained nothing in so many checks at the least share is beyond help.
const HOPELESS_CHECKS: usize = 10;

impl Snapshot {
    pub(super) fn heed_throttles(&self) -> Handler {
        let context = self.context.clone();
        self.context.peers().on(move |_, Throttle { busy_percent }| {
            let share = f64::from(busy_percent.max(BUSY_PERCENT_MIN)) / 100.0;
            context.throttle(share, HEEDED_FOR);
        })
    }

    pub(super) async fn throttle_after_checkpoints(&self) {
        let host = self.context.host();
        loop {
            self.checkpoint_arrived.notified().await;
            host.sleep(UNAIDED_TIME).await;
            loop {
                let began = host.now();
                if let Ok(true) = host.timeout(THROTTLING_TIME_MAX, self.throttle()).await {
                    break;
                }
                host.sleep((host.now() - began) * REST_PER_FETCH).await;
            }
        }
    }

    /// Says whether this replica has caught up.
    async fn throttle(&self) -> bool {
        let (context, mut gaps) = (&self.context, VecDeque::new());
        let (mut busy_percent, mut calm_checks) = (BUSY_PERCENT_FIRST, 0);
        while calm_checks < CALM_CHECKS {
            context.host().sleep(LAG_CHECK).await;
            let applied = self.applied().filter(|_| self.fetching.try_lock().is_ok());
            if applied.is_some() && context.lag() <= LAG_TOLERATED / 2 {
                calm_checks += 1;
                gaps.clear();
            } else {
                calm_checks = 0;
                busy_percent = BUSY_PERCENT_MIN.max(busy_percent - BUSY_PERCENT_STEP);
                let applied = applied.filter(|_| busy_percent == BUSY_PERCENT_MIN);
                gaps.extend(applied.map(|it| context.log().committed().max(it) - it));
                if gaps.len() > HOPELESS_CHECKS && gaps.pop_front() <= gaps.back().copied() {
                    return false;
                }
            }
            let replicas = context.log().members().replicas;
            for node in replicas.into_iter().filter(|_| busy_percent < BUSY_PERCENT_FIRST) {
                context.peers().send(node, &Throttle { busy_percent });
            }
        }
        true
    }
}

//! When the whole state is compared. The shard's state has the time at which that is next due, so neither a
//! restart nor a change of leader puts it off. It moves on only once a majority has finished its digest.

use std::time::Duration;

use stratum_host::WallTime;
use stratum_stack::Feature;

use super::{Checksum, Header, PROPOSAL_WAIT_MAX};

const CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// A replica that has just started has enough to do.
const FIRST_WAIT: Duration = Duration::from_secs(60);
/// One that failed is tried again after this fraction of the usual time.
const RETRIES_A_PERIOD: u32 = 24;
/// A time that is further ahead than a period and this was noted by a wrong clock, or this one is wrong.
const SKEW_MAX: Duration = Duration::from_secs(600);

impl Checksum {
    pub(super) async fn keep_verifying(&self) {
        let (context, period) = (&self.digests.context, self.settings.verify_every);
        let host = context.host();
        // It counts until the shard's state has one.
        let mut own_due = host.wall_time() + host.jitter(period);
        host.sleep(FIRST_WAIT.min(period / 2)).await;
        loop {
            host.tick(CHECK_INTERVAL).await;
            if context.log().members().leader != context.me() || context.view().is_err() {
                continue;
            }
            let (noted, now) = (self.digests.state.lock().audit_due, host.wall_time());
            let due = noted.unwrap_or(own_due);
            if due <= now || due > now + period + SKEW_MAX {
                let digests = self.verify().await.digests;
                if digests.values().flatten().count() > digests.len() / 2 {
                    own_due = now + host.jitter(period);
                    self.schedule(own_due).await;
                } else {
                    host.sleep(period / RETRIES_A_PERIOD).await;
                }
            } else if noted.is_none() {
                self.schedule(own_due).await;
            }
        }
    }

    async fn schedule(&self, due: WallTime) {
        let context = &self.digests.context;
        if context.log().cluster_format().has(Feature::AuditsAreScheduled) {
            let proposing = context.propose(&Header::Schedule(due));
            let _or_it_is_due_again = context.host().timeout(PROPOSAL_WAIT_MAX, proposing).await;
        }
    }
}

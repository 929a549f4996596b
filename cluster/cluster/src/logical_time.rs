//! Keeps every node's [logical time](stratum_host::Host::logical_time) up with that of every shard.
//!
//! A shard's time never goes back, so it stays ahead after most of its wall clocks have been. Any
//! node may issue a session for it, and one that bore the true time would look long forgotten.
//! While the wall clocks are right, nothing is written.

use std::time::Duration;

use stratum_host::WallTime;

use crate::Node;
use crate::map::Key;

const CHECK_INTERVAL: Duration = Duration::from_secs(5);
/// Far less than the time for which an idle session is kept.
const LAG_TOLERATED: Duration = Duration::from_secs(60);

impl Node {
    pub(crate) async fn share_logical_time(&self) {
        let (host, mut was_ahead) = (self.host(), false);
        loop {
            host.sleep(CHECK_INTERVAL).await;
            let now = host.logical_time();
            let lead = now - host.wall_time();
            let is_ahead = lead > LAG_TOLERATED;
            if is_ahead && !was_ahead {
                tracing::warn!(
                    "a shard's time is {} s ahead of this node's wall clock; see \
                     docs/runbook.md#a-wrong-wall-clock",
                    lead.as_secs()
                );
            }
            was_ahead = is_ahead;
            // With jitter, one node writes and the others hear of it in time.
            if is_ahead && now - self.map().logical_time > host.jitter(2 * LAG_TOLERATED) {
                let is_news =
                    |known: Option<WallTime>| now - known.unwrap_or_default() > LAG_TOLERATED;
                let sharing = self.update(Key::LogicalTime, |known| is_news(known).then_some(now));
                let _tried_again_soon = host.timeout(CHECK_INTERVAL, sharing).await;
            }
        }
    }
}

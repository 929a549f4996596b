//! Keeps every node's [logical time](stratum_host::Host::logical_time) up with that of every shard.
//!
//! A shard's time never goes back, so it stays ahead after most of its wall clocks have been. Any
//! node may issue a session for it, and one that bore the true time would look long forgotten.
//! While the wall clocks are right, nothing is written.
//!
//! A node with no replica hears of no shard's time, and its own wall clock may be behind. So each
//! node also compares that with a few others'.

use std::time::Duration;

use futures::future::join_all;
use stratum_host::WallTime;
use stratum_net::ReadNodeClock;
use stratum_types::NodeId;

use crate::Node;
use crate::fleet::relays_for;
use crate::map::Key;

const CHECK_INTERVAL: Duration = Duration::from_secs(5);
/// Far less than the time for which an idle session is kept.
const LAG_TOLERATED: Duration = Duration::from_secs(60);
const ANSWER_WAIT: Duration = Duration::from_secs(1);

impl Node {
    /// What one node learns here it passes to all, for good, so it takes most of the MetaStore's
    /// members. Its relays are asked first, so that a large cluster needs few further connections.
    async fn compare_wall_clocks(&self) {
        let is_ahead = |time: WallTime| time - self.host().wall_time() > LAG_TOLERATED;
        let relays = relays_for(self.id(), &self.map().nodes);
        let of_relays = self.wall_clocks(relays).await;
        if of_relays.first().is_some_and(|&latest| !is_ahead(latest)) {
            return;
        }
        let members = self.meta().status().members;
        // One clock alone is no more to be trusted than this node's own.
        let needed = (members.len() / 2 + 1).max(2);
        let times = self.wall_clocks(members).await;
        if let Some(&time) = times.get(needed - 1).filter(|&&time| is_ahead(time)) {
            self.host().advance_logical_time(time);
        }
    }

    /// The median of this node's and those of `nodes`, if most are near that. An empty node gives none.
    pub(crate) async fn agreed_wall_time(&self, nodes: Vec<NodeId>) -> Result<WallTime, String> {
        // Its own is read first, like the others, since a silent node is waited for.
        let mut times = vec![self.host().wall_time()];
        times.extend(self.wall_clocks(nodes).await);
        times.sort();
        let median = times[times.len() / 2];
        let near = times.iter().filter(|&&it| it.max(median) - it.min(median) <= LAG_TOLERATED);
        if near.count() * 2 > times.len() {
            return Ok(median);
        }
        Err(format!(
            "the wall clocks of the running nodes differ by {} s, and they order recoveries and \
             restores; set them right, and give this command again",
            (times[times.len() - 1] - times[0]).as_secs()
        ))
    }

    /// The times of those `nodes` that answer. The latest is first.
    async fn wall_clocks(&self, mut nodes: Vec<NodeId>) -> Vec<WallTime> {
        nodes.retain(|&node| node != self.id());
        let read = |node| self.peers().call(node, &ReadNodeClock, ANSWER_WAIT);
        let answers = join_all(nodes.into_iter().map(read)).await;
        let mut times = Vec::from_iter(answers.into_iter().flatten());
        times.sort_by(|a, b| b.cmp(a));
        times
    }

    pub(crate) async fn share_logical_time(&self) {
        let (host, mut was_ahead) = (self.host(), false);
        loop {
            host.tick(CHECK_INTERVAL).await;
            self.compare_wall_clocks().await;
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

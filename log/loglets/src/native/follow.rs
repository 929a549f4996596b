//! Keeps the commit point fresh on a node that the sequencer does not stream to.

use std::time::Duration;

use futures::FutureExt;
use futures::stream::{FuturesUnordered, StreamExt};
use stratum_types::NodeId;

use super::handle::Native;
use super::membership::Standing;
use super::messages::AwaitCommit;
use super::server::AWAIT_TIME_MAX;
use crate::copies::Phase;

const RETRY_PAUSE: Duration = Duration::from_millis(50);

impl Native {
    pub async fn follow_commits(&self) {
        let mut health = self.peers().health_changes();
        loop {
            health.mark_unchanged();
            let streamed = self.is_streamed_to();
            tokio::select! {
                biased;
                _ = health.changed() => {}
                () = self.copy.until(Phase::Sealed), if streamed => {}
                _ = self.copies.storage.until_failed(), if streamed => {}
                () = self.await_commit(), if !streamed => {}
            }
        }
    }

    fn is_streamed_to(&self) -> bool {
        self.membership.own_standing(self.peers()) == Standing::Trusted
            && self.copy.phase() == Phase::Open
            && !self.copies.storage.has_failed()
            && !self.is_down(self.membership.sequencer)
    }

    /// Asks the sequencer's node, which knows first, or failing that whoever can be reached and is
    /// no stranger.
    async fn await_commit(&self) {
        let is_known =
            |node, incarnation| self.membership.standing(node, incarnation) != Standing::Stranger;
        let mut sources: Vec<NodeId> = self.reachable_peers().collect();
        sources.retain(|&node| self.peers().incarnation(node).is_none_or(|it| is_known(node, it)));
        if sources.is_empty() {
            return std::future::pending().await;
        } else if sources.contains(&self.membership.sequencer) {
            sources = vec![self.membership.sequencer];
        }
        let request = AwaitCommit { loglet: self.copy.id, known: self.copy.committed() };
        let ask =
            |node| self.peers().call(node, &request, 2 * AWAIT_TIME_MAX).map(move |it| (node, it));
        let mut replies: FuturesUnordered<_> = sources.into_iter().map(ask).collect();
        while let Some((node, reply)) = replies.next().await {
            if let Ok((incarnation, committed)) = reply
                && is_known(node, incarnation)
            {
                self.host().mark("native.commit_polled");
                return self.copy.learn_committed(committed);
            }
        }
        self.host().sleep(RETRY_PAUSE).await;
    }
}

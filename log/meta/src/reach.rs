//! Calls that follow a node's health, so that nobody waits out a timeout on the dead.

use std::time::Duration;

use stratum_net::{CallError, Peers, Request};
use stratum_types::NodeId;

pub trait Reach {
    async fn until_down(&self, node: NodeId);

    async fn until_not_down(&self, node: NodeId);

    /// Fails as soon as `node` is down, and sends nothing if it already is.
    async fn call_unless_down<R: Request>(
        &self,
        node: NodeId,
        request: R,
        limit: Duration,
    ) -> Result<R::Reply, CallError>;
}

impl Reach for Peers {
    async fn until_down(&self, node: NodeId) {
        until(self, || self.health(node).is_down()).await;
    }

    async fn until_not_down(&self, node: NodeId) {
        until(self, || !self.health(node).is_down()).await;
    }

    async fn call_unless_down<R: Request>(
        &self,
        node: NodeId,
        request: R,
        limit: Duration,
    ) -> Result<R::Reply, CallError> {
        let calling = async move {
            // Until its first pong, a peer may still be replying into a connection to our last
            // boot.
            until(self, || self.health(node).is_up()).await;
            self.call(node, &request, limit).await
        };
        tokio::select! { biased;
            () = self.until_down(node) => Err(CallError::Unreachable(node)),
            reply = calling => reply,
        }
    }
}

/// `first`, doubled for each earlier try, up to `longest`.
pub fn backoff(first: Duration, tries: u32, longest: Duration) -> Duration {
    first.saturating_mul(1 << tries.min(16)).min(longest)
}

async fn until(peers: &Peers, holds: impl Fn() -> bool) {
    let mut changes = peers.health_changes();
    while !holds() {
        changes.changed().await.expect("`peers` holds the sender");
    }
}

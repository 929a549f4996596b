//! Feeds a node's watches, and its view, from one long poll to one member.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use stratum_net::CallError;
use stratum_types::NodeId;
use tokio::sync::watch;

use super::{Client, Watches};
use crate::member::Standing;
use crate::protocol::Poll;
use crate::reach::Reach;

/// A poll is renewed this often, in case its reply was lost.
const REMOTE_POLL_TIME: Duration = Duration::from_secs(2);
/// A node's messages to itself are not lost.
const LOCAL_POLL_TIME: Duration = Duration::from_secs(3600);

/// Polls this node's own member whenever that is current, and otherwise any member that is.
pub async fn keep_polling(
    client: Client,
    watches: Arc<Watches>,
    mut own: watch::Receiver<Standing>,
) {
    loop {
        let is_current = own.borrow_and_update().is_current();
        tokio::select! {
            biased;
            _ = own.wait_for(|own| own.is_current() != is_current) => {}
            () = poll_around(&client, &watches, is_current.then(|| client.peers.me())) => {}
        }
    }
}

async fn poll_around(client: &Client, watches: &Watches, first: Option<NodeId>) {
    let mut failed_rounds = 0;
    loop {
        for node in client.contacts(first) {
            if poll_while_fed(client, watches, node).await {
                failed_rounds = 0;
            }
        }
        if failed_rounds > 0 {
            watches.is_fed.store(false, Relaxed);
        }
        client.pause(failed_rounds).await;
        failed_rounds += 1;
    }
}

/// Polls `node` until it fails or falls behind. Returns whether it ever answered.
async fn poll_while_fed(client: &Client, watches: &Watches, node: NodeId) -> bool {
    let limit = if node == client.peers.me() { LOCAL_POLL_TIME } else { REMOTE_POLL_TIME };
    let mut has_answered = false;
    loop {
        let seen = watches.interests();
        let view = client.directory.view().recency();
        let poll = Poll { seen: seen.clone(), view, at_once: !has_answered };
        let reply = tokio::select! {
            biased;
            reply = client.peers.call_unless_down(node, poll, limit) => reply,
            () = watches.widened.notified() => continue,
        };
        match reply {
            Ok(reply) => {
                client.directory.learn(reply.view);
                let Some(changes) = reply.answer else { return has_answered };
                watches.absorb(&seen, changes);
                watches.is_fed.store(true, Relaxed);
                has_answered = true;
            }
            Err(CallError::TimedOut(_)) if has_answered => {}
            Err(_) => return has_answered,
        }
    }
}

//! Keeping apart nodes that agree in their cluster's name, and are not of one cluster.
//!
//! Nodes with different secrets or [`ClusterId`]s get no connection. A blank node has no such ID
//! yet, so it may be connected to several clusters. Until it joins one it takes only the messages
//! that [say so](crate::Message::REACHES_BLANK_NODES), and then it drops the other clusters.

use std::io;

use aws_lc_rs::hmac;
use stratum_types::{ClusterId, DataOwner, NodeId, wire};
use tokio::sync::watch;

use crate::{Identity, Peers};

/// Ends every refusal that is given here.
const ADVICE: &str = "see \"A node that does not belong\" in docs/runbook.md";

/// What a node must have in common with its peers, besides the cluster's name.
#[derive(Clone)]
pub struct Affiliation {
    owner: DataOwner,
    key: hmac::Key,
    /// The last caller who had the secret and this node's ID, and another cluster's, with its refusal.
    stranger: watch::Sender<(NodeId, String)>,
}

impl Affiliation {
    pub fn new(owner: DataOwner, secret: &[u8]) -> Self {
        Self {
            owner,
            key: hmac::Key::new(hmac::HMAC_SHA256, secret),
            stranger: watch::Sender::new((NodeId(0), String::new())),
        }
    }

    /// Shows that the caller has the secret, as a check of configs: it is TLS that keeps attackers
    /// out. The boot's random ID salts it.
    pub(crate) fn sign(&self, caller: &Identity) -> Vec<u8> {
        hmac::sign(&self.key, &signed(caller)).as_ref().into()
    }
}

/// The label keeps this use of the secret apart from the others.
fn signed(caller: &Identity) -> Vec<u8> {
    [b"stratum peer\0", &wire::encode(caller)[..]].concat()
}

impl Peers {
    pub fn owner(&self) -> &DataOwner {
        &self.affiliation().owner
    }

    /// Why `node` turned this one away as a stranger, if it did when it was last dialled.
    pub fn refusal_by(&self, node: NodeId) -> Option<String> {
        self.refusals().lock().get(&node).cloned()
    }

    /// Waits for a call that is meant for this node, and is refused only for its caller's
    /// [`ClusterId`]. Returns the caller and the refusal.
    pub async fn next_stranger(&self) -> (NodeId, String) {
        let mut strangers = self.affiliation().stranger.subscribe();
        strangers.changed().await.expect("`self` holds the sender");
        strangers.borrow().clone()
    }

    pub(crate) fn note_stranger(&self, caller: NodeId, refusal: &str) {
        self.affiliation().stranger.send_replace((caller, refusal.into()));
    }

    pub(crate) fn note_dial(&self, node: NodeId, error: Option<&io::Error>) {
        match error.map(ToString::to_string).filter(|why| why.ends_with(ADVICE)) {
            Some(why) => self.refusals().lock().insert(node, why),
            None => self.refusals().lock().remove(&node),
        };
    }

    pub(crate) fn check_secret(&self, caller: &Identity, signature: &[u8]) -> Result<(), String> {
        hmac::verify(&self.affiliation().key, &signed(caller), signature).map_err(|_| {
            let (caller, me) = (caller.node, self.me());
            format!("the configs of {caller} and {me} differ in their `secret`; {ADVICE}")
        })
    }

    pub(crate) fn check_cluster(
        &self,
        caller: NodeId,
        theirs: Option<ClusterId>,
    ) -> Result<(), String> {
        match (theirs, self.owner().cluster()) {
            (Some(theirs), Some(ours)) if theirs != ours => Err(format!(
                "{caller} has the data folder of cluster {theirs}, and {} that of cluster {ours}; \
                 {ADVICE}",
                self.me()
            )),
            _ => Ok(()),
        }
    }
}

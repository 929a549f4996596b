//! The writer of a register tells those who need it soonest, such as a log's servers of its next segment.
//!
//! In a large cluster their watches pass through a relay and a member. If either is lost with the
//! sequencer, as in the loss of a zone, it takes them over a second to find another.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use stratum_log::Versioned;
use stratum_net::{Handler, Message};
use stratum_types::NodeId;

use super::{Client, Watches};

/// The store has committed this, in the history of that generation.
#[derive(Serialize, Deserialize)]
struct Written {
    generation: usize,
    key: String,
    register: Versioned,
}

impl Message for Written {
    const NAME: &'static str = "meta.written";
    const IS_ROUTINE: bool = true;
}

impl Client {
    /// `generation` must be from before the write was asked for.
    pub fn tell(&self, nodes: &[NodeId], generation: usize, key: &str, register: &Versioned) {
        let written = Written { generation, key: key.to_owned(), register: register.clone() };
        for &node in nodes.iter().filter(|&&node| node != self.peers.me()) {
            self.peers.send(node, &written);
        }
    }

    /// Nodes whose histories diverge have no connection, so equal generations mean one history.
    pub fn hear_of_writes(&self, watches: Arc<Watches>) -> Handler {
        let (directory, host) = (self.directory.clone(), self.peers.host().clone());
        self.peers.on(move |_, Written { generation, key, register }| {
            if generation == directory.generation() {
                host.mark("meta.heard_from_writer");
                watches.learn(generation, &key, &register);
            }
        })
    }
}

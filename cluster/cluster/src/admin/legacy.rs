//! What only nodes of the previous release ask for. The next release deletes this module.

use serde::{Deserialize, Serialize};
use stratum_net::{Handler, Message, Request};

use crate::Node;

/// Such a node refuses `stratum resume` while a peer does not answer this.
#[derive(Serialize, Deserialize)]
struct CheckBuild;

impl Message for CheckBuild {
    const NAME: &'static str = "cluster.check_build";
    const REACHES_BLANK_NODES: bool = true;
}

impl Request for CheckBuild {
    type Reply = ();
}

impl Node {
    pub(super) fn serve_build_checks(&self) -> Handler {
        self.peers().serve(|_, CheckBuild, responder| responder.reply(&()))
    }
}

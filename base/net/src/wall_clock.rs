//! Lets nodes read each other's wall clocks.

use serde::{Deserialize, Serialize};
use stratum_host::WallTime;

use crate::{Handler, Message, Peers, Request};

/// Each node of a cluster answers this, whether it has a replica or not.
#[derive(Serialize, Deserialize)]
pub struct ReadNodeClock;

impl Message for ReadNodeClock {
    const NAME: &'static str = "cluster.read_wall_clock";
    const IS_ROUTINE: bool = true;
}

impl Request for ReadNodeClock {
    type Reply = WallTime;
}

impl Peers {
    pub fn serve_wall_clock(&self) -> Handler {
        let host = self.host().clone();
        self.serve(move |_, ReadNodeClock, responder| responder.reply(&host.wall_time()))
    }
}

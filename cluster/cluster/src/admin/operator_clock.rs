//! A second opinion on the time, for commands whose results are ordered by it.

use std::time::Duration;

use stratum_host::{Host, Instant, WallTime};
use stratum_types::NodeId;

use super::{AdminError, unavailable};
use crate::Node;

/// As far as the nodes' own clocks may differ.
const DIFFERENCE_MAX: Duration = Duration::from_secs(60);

/// The wall clock of the machine on which a command was given.
#[derive(Clone, Copy, Debug)]
pub struct OperatorClock {
    time: WallTime,
    received: Instant,
}

impl OperatorClock {
    /// For a command that has just reached `host`.
    pub fn showing(time: WallTime, host: &Host) -> Self {
        Self { time, received: host.now() }
    }
}

impl Node {
    pub(crate) async fn time_of_running_nodes(
        &self,
        witness: Option<OperatorClock>,
    ) -> Result<WallTime, AdminError> {
        let mut nodes = Vec::from_iter(self.map().nodes.keys().copied());
        nodes.retain(|&node| !self.peers().health(node).is_down());
        self.witnessed_time(nodes, witness).await
    }

    /// What most of these nodes' clocks show, or the `witness` if that is a little later. After a
    /// disaster, a minority of wrong clocks may be most of those that are left.
    pub(crate) async fn witnessed_time(
        &self,
        nodes: Vec<NodeId>,
        witness: Option<OperatorClock>,
    ) -> Result<WallTime, AdminError> {
        let agreed = self.agreed_wall_time(nodes).await.map_err(unavailable)?;
        let Some(OperatorClock { time, received }) = witness else { return Ok(agreed) };
        let witnessed = time + (self.host().now() - received);
        let difference = agreed.max(witnessed) - agreed.min(witnessed);
        if difference > DIFFERENCE_MAX {
            return Err(AdminError::Invalid(format!(
                "most running nodes' wall clocks are {} s {} that of the machine on which this \
                 command was given, and new fencing tokens are made from the time. Set the wrong \
                 ones right, and give it again. Or give --floor a number above any token that a \
                 client has seen",
                difference.as_secs(),
                if agreed < witnessed { "behind" } else { "ahead of" },
            )));
        }
        Ok(agreed.max(witnessed))
    }
}

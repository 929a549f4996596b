//! What an operator can ask of any node. It does the work itself, or has a node of the shard do it.

mod founding;
mod health;
mod leaving;
mod moves;
mod orders;
mod recovery;
mod status;

use serde::{Deserialize, Serialize};
use stratum_net::Handler;

pub use self::founding::Founding;
pub use self::orders::Verification;
pub(crate) use self::orders::{Order, Task};
pub use self::recovery::Recovered;
pub use self::status::{Overview, ReplicaStatus, ShardStatus};
use crate::Node;

/// Every command is safe to give again after an error.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum AdminError {
    #[error("{0}")]
    NotFound(String),
    #[error("{0}")]
    Invalid(String),
    #[error("{0}")]
    Unavailable(String),
}

pub(crate) fn unavailable(why: impl ToString) -> AdminError {
    AdminError::Unavailable(why.to_string())
}

impl Node {
    pub(crate) fn serve_peers(&self) -> [Handler; 4] {
        [self.serve_leavers(), self.serve_orders(), self.serve_reports(), self.speak_for_group()]
    }
}

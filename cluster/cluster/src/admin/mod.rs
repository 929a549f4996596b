//! What an operator can ask of any node. It does the work itself, or has a node of the shard do it.

mod filling;
mod founding;
mod gauges;
mod health;
mod inspection;
mod layers;
mod leaving;
mod legacy;
mod membership;
mod moves;
mod operator_clock;
mod orders;
mod removal;
mod resume;
mod room;
mod second_node;
mod skipping;
mod status;
mod switching;
mod tickets;
mod token_floor;
mod verification;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use stratum_net::Handler;

pub use self::founding::Founding;
pub use self::inspection::{LevelFigures, ReplicaFigures};
pub use self::membership::{Admission, Applicant, Member, MemberState};
pub(crate) use self::membership::{AreYouThere, PRESENCE_WAIT, members_of};
pub use self::operator_clock::OperatorClock;
pub(crate) use self::orders::{Done, Order, Task};
pub use self::resume::Resumed;
pub use self::skipping::SkipRequest;
pub use self::status::{NodeStatus, Overview, ReplicaStatus, ShardStatus};
pub use self::tickets::{Subject, Ticketed};
pub use self::token_floor::check_requested_floor;
pub use self::verification::Verification;
use crate::Node;
use crate::map::{Key, Map};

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
    pub(crate) fn serve_peers(&self) -> Vec<Handler> {
        vec![
            self.serve_orders(),
            self.serve_reports(),
            self.serve_build_checks(),
            self.speak_for_group(),
            self.serve_presence(),
            self.serve_second_nodes(),
            self.serve_fitness(),
            self.peers().serve_wall_clock(),
            self.serve_inspections(),
            self.serve_address_lists(),
            self.serve_disk_surveys(),
            self.serve_port_questions(),
            self.lend_map(),
            self.lend_routes(),
        ]
    }

    /// Swaps in what `amend` makes of a record, unless it refuses.
    pub(crate) async fn amend<R: Serialize + DeserializeOwned>(
        &self,
        key: Key<'_>,
        amend: impl Fn(&Map, Option<R>) -> Result<R, AdminError>,
    ) -> Result<(), AdminError> {
        let mut refusal = None;
        let change = |record| amend(&self.map(), record).map_err(|why| refusal = Some(why)).ok();
        self.update(key, change).await.map_err(unavailable)?;
        refusal.map_or(Ok(()), Err)
    }
}

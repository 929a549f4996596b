//! What a gateway and a replica tell each other. A record's *channel* is the number of a question.

use serde::{Deserialize, Serialize};
use stratum_serving::hub::Topic;

use crate::history::Revision;

/// From a gateway. Any other kind is that of a [question](super::questions), which follows its [`Payer`].
pub(super) mod up {
    /// Nobody waits for the answer any more.
    pub const WITHDRAW: u8 = 0;
    /// Topics that have no watcher left.
    pub const UNSUBSCRIBE: u8 = 1;
}

/// From a replica. A batch has its news first, and those reach the revisions of its answers. Control has
/// only answers.
pub(super) mod down {
    /// An event of some topic that the gateway subscribes to, as protobuf.
    pub const EVENT: u8 = 0;
    /// It ends the news. See [`Progress`](super::Progress).
    pub const PROGRESS: u8 = 1;
    /// How many bytes of a large answer are still to come, as eight, and then the first of those.
    pub const PART: u8 = 2;
    /// An [outcome](crate::frontend::questions::Outcome), or the rest of one.
    pub const ANSWER: u8 = 3;
}

/// The client that the replica charges. Its name is empty for the gateway's own questions.
#[derive(Serialize, Deserialize)]
pub(super) struct Payer {
    pub name: String,
    pub has_certificate: bool,
}

/// A stream's first batch.
#[derive(Serialize, Deserialize)]
pub(super) struct Opening {
    pub heard: Revision,
    pub topics: Vec<Topic>,
    /// Whether events are to have their previous values.
    pub wants_previous: bool,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Progress {
    /// The gateway has been told of all that it subscribes to up to here, but for gaps.
    pub revision: Revision,
    /// Events are missing since the last progress, so each watcher must ask for its own.
    pub has_gap: bool,
    pub member_id: u32,
}

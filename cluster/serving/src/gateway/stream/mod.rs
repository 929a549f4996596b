//! The one stream between a gateway and a replica, for any protocol.
//!
//! A gateway ends its clients' protocol, and passes on what they ask as [records](Record), in batches.
//! The replica answers in the same way. A batch arrives whole or not at all. The stream stands in for a
//! socket for each client, so it has TCP's duties, in both directions:
//!
//! - *Control* passes everything else. That is beats, renewals, credit and their answers.
//! - Frames are bounded, and little waits in the socket, where nothing could pass it.
//! - Clients take turns, and each of their channels keeps its order.
//!
//! ```text
//! uplink       the gateway's end: keeps a stream open, and does what its state says
//! state        when it leaves a replica, and how
//! outbox       what waits to go up, and the renewals that are owed
//! search       finds the next replica
//! offers       which one a gateway takes
//! delay        whether that is slow, and another quicker
//! own_replica  whether that is the one on its own node
//! downlink     the replica's end
//! payers       whom the replica charges
//! by_turns     the queue of either end
//! pipe         the frames
//! window       how many may be on their way
//! records      what is in them
//! ```
//!
//! A gateway sends a *beat* at each tick. The replica says up to which beat the renewals that it was sent
//! have counted. `testing/models/src/gateway_stream.rs` has the rules of that, and of parting.

mod by_turns;
mod delay;
mod downlink;
mod offers;
mod outbox;
mod own_replica;
mod payers;
mod pipe;
mod records;
mod search;
mod state;
mod uplink;
mod window;

pub use self::by_turns::{ByTurns, Lane};
pub(crate) use self::downlink::LocalStreams;
pub use self::downlink::{Responder, Upstream};
pub use self::outbox::{Outbox, StreamNumber};
pub use self::payers::Payers;
pub use self::pipe::{BATCH_BYTES, Broken};
pub use self::records::{Record, put_record, records};
pub use self::state::TICK;
pub use self::uplink::{Downstream, Uplink};

//! The one stream between a gateway and a replica, for any protocol.
//!
//! A gateway ends its clients' protocol, and passes on what they ask as [records](Record), in batches.
//! The replica answers in the same way. Each direction keeps its order, and a batch arrives whole or
//! not at all.
//!
//! ```text
//! uplink       the gateway's end: keeps a stream open, and moves it from replica to replica
//! downlink     the replica's end
//! offers       which replica a gateway takes
//! delay        whether that is slow, and another quicker
//! own_replica  whether that is the one on its own node
//! payers       whom the replica charges
//! pipe         the bytes
//! ```
//!
//! A gateway sends a *beat* at each tick. The replica says in each batch up to which beat the renewals
//! that it was sent have counted. `testing/models/src/gateway.rs` has the rules of a move.

mod delay;
mod downlink;
mod offers;
mod own_replica;
mod payers;
mod pipe;
mod uplink;

pub(crate) use self::downlink::LocalStreams;
pub use self::downlink::{Responder, Upstream};
pub use self::payers::Payers;
pub use self::pipe::{Broken, Record, put_record, records};
pub use self::uplink::{Downstream, StreamNumber, Uplink};

//! What can be sent.

use serde::{Deserialize, Serialize};
use stratum_types::wire::Wire;

/// Each lane to a node has connections of its own, so that none waits behind another.
/// `Control` and `Data` are read, written and handled by control tasks, and the rest by
/// [clients' tasks](stratum_host::Host::for_clients).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Lane {
    /// Small and urgent: heartbeats, acknowledgements, barriers, seals.
    Control,
    /// Entries on their way into a log.
    Data,
    /// Clients' calls that one node passes to another, and their replies.
    Forward,
    /// The same, for those that are large, so that small ones do not wait behind them.
    ForwardLarge,
    /// Large and patient: backfill and snapshots. Its calls are dealt out over several connections,
    /// and may overtake each other.
    Bulk,
}

pub trait Message: Wire {
    /// Tells this type from every other on the wire, so it never changes: `"native.store"`.
    const NAME: &'static str;
    const LANE: Lane = Lane::Control;
    /// Neither it nor a reply to it makes a link count as busy, which takes ten pings each way. It
    /// is for what no client waits for, or whose sender [probes](crate::Peers::probe) by itself.
    const IS_ROUTINE: bool = false;
    /// It belongs to a stream that makes up for its own losses. Like replies, such messages make a
    /// link count as busy only if they are frequent.
    const IS_STREAMED: bool = false;
    /// It answers one message of its receiver's, and so proves the link as the reply to a call does.
    const IS_REPLY: bool = false;
    /// It may do a client's work, whose rights only its sender has checked. See [`Distrust`](crate::Distrust).
    const IS_FOR_CLIENTS: bool = false;
    /// Whether a node that has joined no cluster takes this from one that has. Its handler must
    /// then keep nothing, or have the node join the sender's cluster first.
    const REACHES_BLANK_NODES: bool = false;
}

/// A message that is answered, on the same lane.
pub trait Request: Message {
    type Reply: Wire;
}

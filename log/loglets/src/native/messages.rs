//! All that the nodes of a native loglet say to each other, but for their [read rounds](super::read_rounds).

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stratum_log::{LogletId, Offset, Record, Segment};
use stratum_net::{Lane, Message, Request};
use stratum_types::{Incarnation, NodeId};

use super::membership::{Membership, Witness};
use crate::copies::Progress;

macro_rules! message {
    ($type:ty, $name:literal, $lane:ident, streamed) => {
        impl Message for $type {
            const NAME: &'static str = $name;
            const LANE: Lane = Lane::$lane;
            const IS_STREAMED: bool = true;
        }
    };
    ($type:ty, $name:literal, $lane:ident $(, replied with $reply:ty)?) => {
        impl Message for $type {
            const NAME: &'static str = $name;
            const LANE: Lane = Lane::$lane;
        }
        $(impl Request for $type {
            type Reply = $reply;
        })?
    };
}

impl Message for Forward {
    const NAME: &'static str = "native.forward";
    const LANE: Lane = Lane::Data;
    const IS_FOR_CLIENTS: bool = true;
}

impl Request for Forward {
    type Reply = Forwarded;
}

message!(Store, "native.store", Data, streamed);
message!(Relayed, "native.relayed", Data);
message!(Ack, "native.ack", Control, streamed);
message!(Hurry, "native.hurry", Control);
message!(AwaitCommit, "native.await_commit", Control, replied with (Incarnation, Offset));
message!(Survey, "native.survey", Control, replied with Outlook);
message!(Seal, "native.seal", Control, replied with (Witness, Progress));
message!(Repair, "native.repair", Data, replied with ());
message!(TryWay, "native.try_way", Control);
message!(Padding, "native.padding", Data, replied with ());
message!(Echo, "native.echo", Bulk, replied with ());
message!(Blocked, "native.blocked", Control);

/// Records on their way to the sequencer.
#[derive(Serialize, Deserialize)]
pub(super) struct Forward {
    pub loglet: LogletId,
    /// So that the sequencer can begin before the new chain reaches it.
    pub membership: Membership,
    /// Drawn at random by the handle that was given the records.
    pub handle: u64,
    /// How many records the handle was given before these.
    pub index: u64,
    #[serde(deserialize_with = "super::packed::deserialize")]
    pub records: Vec<Record>,
    /// Of a salted segment, until the sequencer has taken one of the handle's records.
    pub header: Option<Arc<Segment>>,
}

#[derive(Serialize, Deserialize)]
pub(super) enum Forwarded {
    /// How many of the handle's records the sequencer has now taken, in all.
    Taken(u64),
    Stopped,
}

/// From the sequencer to a log server. With no records, it only announces a commit point.
#[derive(Serialize, Deserialize)]
pub(super) struct Store {
    pub loglet: LogletId,
    /// The incarnation of the server that this is meant for.
    pub incarnation: Incarnation,
    pub first: Offset,
    pub committed: Offset,
    #[serde(deserialize_with = "super::packed::deserialize")]
    pub records: Arc<Vec<Record>>,
    /// Asks for an answer now, which says whether anything before `first` was lost.
    pub probe: Option<Pass>,
    /// Of a salted segment, until the server has acknowledged a record.
    pub header: Option<Arc<Segment>>,
}

/// A [`Store`] for each of some servers, to be passed on by whoever gets it.
#[derive(Serialize, Deserialize)]
pub(super) struct Relayed {
    pub sequencer: NodeId,
    pub to: Vec<Addressee>,
    pub loglet: LogletId,
    pub first: Offset,
    pub committed: Offset,
    #[serde(deserialize_with = "super::packed::deserialize")]
    pub records: Arc<Vec<Record>>,
    pub header: Option<Arc<Segment>>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Addressee {
    pub server: NodeId,
    pub incarnation: Incarnation,
    /// The records below this are on their way by other routes, and are worth waiting for.
    pub after: Offset,
}

/// Counts the times that a stream has gone back, so that it goes back once for each loss, however
/// many probes were on their way.
pub(super) type Pass = u64;

/// From a log server to the sequencer, when records are durable or it is probed.
#[derive(Serialize, Deserialize)]
pub(super) struct Ack {
    pub loglet: LogletId,
    pub verdict: AppendOutcome,
}

#[derive(Serialize, Deserialize)]
pub(super) enum AppendOutcome {
    Stored(Progress),
    /// Send everything from this offset again.
    Lost(Offset, Pass),
    /// It is sealed, has restarted or has lost its disk, so it will take no more.
    Closed,
}

/// From a log server to the sequencer: somebody on this node waits for news of commits.
#[derive(Serialize, Deserialize)]
pub(super) struct Hurry(pub LogletId);

/// Is answered when the commit point passes `known`.
#[derive(Serialize, Deserialize)]
pub(super) struct AwaitCommit {
    pub loglet: LogletId,
    pub known: Offset,
}

/// Asks which of these nodes a server can reach. One whose disk has failed does not answer.
#[derive(Serialize, Deserialize)]
pub(super) struct Survey(pub Vec<NodeId>);

#[derive(Serialize, Deserialize)]
pub(super) struct Outlook {
    /// It would rather not be a sequencer just now.
    pub is_busy: bool,
    /// Its disk may be about to count as bad.
    pub is_write_overdue: bool,
    pub witness: Witness,
    /// Those that it does not know to be down, with their incarnations if it knows them.
    pub reaches: Vec<(NodeId, Option<Incarnation>)>,
    /// Those of them whose disks hang or refuse writes.
    pub bad_disks: Vec<NodeId>,
}

/// Asks a server to find out whether its large packets get to this node, a sequencer.
#[derive(Serialize, Deserialize)]
pub(super) struct TryWay(pub NodeId);

#[derive(Serialize, Deserialize)]
pub(super) struct Padding(pub Bytes);

/// Tells that node that they do not.
#[derive(Serialize, Deserialize)]
pub(super) struct Blocked;

/// Like [`Padding`], on a connection that no record has blocked.
#[derive(Serialize, Deserialize)]
pub(super) struct Echo(pub Bytes);

/// Is in force when it arrives, and answered when it is durable.
#[derive(Serialize, Deserialize)]
pub(super) struct Seal(pub LogletId);

/// Seals a server and gives it records that it missed. It is answered when they are durable.
#[derive(Serialize, Deserialize)]
pub(super) struct Repair {
    pub loglet: LogletId,
    pub first: Offset,
    /// Never the end that the sender has in mind, which may not get into the chain.
    pub committed: Offset,
    pub records: Vec<Record>,
    /// Of a salted segment.
    pub header: Option<Arc<Segment>>,
}

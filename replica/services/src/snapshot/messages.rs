//! What a receiver asks of a donor. A refusal is a sentence for the receiver's log.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stratum_net::{Lane, Message, Request};
use stratum_stack::Position;

pub(super) const NO_ROOM: &str = "this node's disk has no room for it";
pub(super) const NO_STORE: &str = "it has no store to give";

/// Names one checkpoint at one donor.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct CheckpointHandleId(pub u64);

/// Asks for a fresh checkpoint that reaches this position at least, if it takes no more than this
/// much of a disk's headroom. One that is made in vain would hold the donor's disk space.
#[derive(Serialize, Deserialize)]
pub(super) struct Borrow(pub Position, pub u64);

#[derive(Serialize, Deserialize)]
pub(super) struct Manifest {
    pub checkpoint_handle: CheckpointHandleId,
    /// The checkpoint reaches at least this far.
    pub position: Position,
    /// Names and sizes.
    pub files: Vec<(String, u64)>,
}

impl Message for Borrow {
    const NAME: &'static str = "snapshot.borrow";
}

impl Request for Borrow {
    type Reply = Result<Manifest, String>;
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct ReadChunk {
    pub checkpoint_handle: CheckpointHandleId,
    pub file: String,
    pub offset: u64,
    pub length: u32,
}

impl Message for ReadChunk {
    const NAME: &'static str = "snapshot.read_chunk";
    const LANE: Lane = Lane::Bulk;
}

impl Request for ReadChunk {
    type Reply = Result<Bytes, String>;
}

/// Asks whether the donor has found its state fit to be copied. `false` means "not yet".
#[derive(Serialize, Deserialize)]
pub(super) struct IsSound(pub CheckpointHandleId);

impl Message for IsSound {
    const NAME: &'static str = "snapshot.is_sound";
}

impl Request for IsSound {
    type Reply = Result<bool, String>;
}

//! What a receiver asks of a donor. A refusal is a sentence for the receiver's log.

use std::time::Duration;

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

impl Manifest {
    pub fn bytes(&self) -> u64 {
        self.files.iter().map(|(_, size)| size).sum()
    }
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

/// Asks for what the donor has written since the last round. Those files take the last round's place under
/// the same handle, once the receiver begins to read them.
#[derive(Serialize, Deserialize)]
pub(super) struct BorrowIncrement {
    pub checkpoint_handle: CheckpointHandleId,
    /// How many increments the receiver was lent. Each is cut once, so that none can be missed.
    pub borrowed: u32,
}

impl Message for BorrowIncrement {
    const NAME: &'static str = "snapshot.borrow_increment";
}

impl Request for BorrowIncrement {
    type Reply = Result<Manifest, String>;
}

/// The receiver wants no more. If this is lost, the handle lapses.
#[derive(Serialize, Deserialize)]
pub(super) struct Release(pub CheckpointHandleId);

impl Message for Release {
    const NAME: &'static str = "snapshot.release";
}

/// It waits its turn among clients' work on both nodes, so it takes as long as a client's call would.
#[derive(Serialize, Deserialize)]
pub(super) struct Probe;

/// Both are totals since the donor's replica started.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct DonorLoad {
    pub bytes_played: u64,
    /// Spent in reading chunks, for any receiver.
    pub reading_time: Duration,
}

impl Message for Probe {
    const NAME: &'static str = "snapshot.probe";
}

impl Request for Probe {
    type Reply = DonorLoad;
}

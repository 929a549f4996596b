//! What the coordinator of a refounding asks of each node.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stratum_net::Lane;
use stratum_types::History;

use crate::protocol::request;
use crate::raft::{Ballot, LogId, MemberId, Membership, SnapshotMeta, Vote};
use crate::storage::{Contents, Founding};

/// The registers travel in pieces, since they may not fit in one message.
pub const PIECE_BYTES_MAX: usize = 4 << 20;

/// Changes nothing. A node that cannot write does not answer.
#[derive(Serialize, Deserialize)]
pub struct ReadState;
request!(ReadState, "meta.read_state", MemberState);

/// The default is the state of an empty node.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct MemberState {
    pub founding: Option<Founding>,
    pub id: Option<MemberId>,
    pub ballot: Option<Ballot>,
    pub last_log: Option<LogId>,
    /// The last in its log, committed or not.
    pub membership: Membership,
    pub is_rolled_back: bool,
    pub has_leader: bool,
    /// This node is coordinating an attempt.
    pub is_coordinating: bool,
    /// That of its log and its ID.
    pub history: History,
    /// The longest that the node knows to have had a leader. Even an empty node has one.
    pub adopted: History,
}

impl MemberState {
    pub fn of(contents: &Contents) -> Self {
        Self {
            founding: Some(contents.founding),
            id: Some(contents.me),
            ballot: contents.ballot(),
            last_log: contents.end(),
            membership: contents.membership(),
            // Empty disks are no sign that an operator has put the whole cluster back.
            is_rolled_back: contents.is_rolled_back && contents.end().is_some(),
            history: contents.history.clone(),
            ..Self::default()
        }
    }

    /// Whether its present ID votes in its own last membership.
    pub fn is_voter(&self) -> bool {
        self.membership.voter_ids().any(|id| Some(id) == self.id)
    }
}

/// Whether a node that is rolled back has an older copy of its disk, and not a partial one.
#[derive(Serialize, Deserialize)]
pub struct WasPutBack;
request!(WasPutBack, "meta.was_put_back", bool);

/// Has a node store `ballot` and take a new ID. It refuses unless `ballot` exceeds its vote.
#[derive(Serialize, Deserialize)]
pub struct Pledge {
    pub founding: Founding,
    pub ballot: Ballot,
}
request!(Pledge, "meta.pledge", MemberState);

/// Names one node's pledge. The node refuses each later step once its ID or its vote has changed.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pledged {
    pub id: MemberId,
    pub ballot: Ballot,
}

impl Pledged {
    pub fn vote(self) -> Vote {
        Vote::new(self.ballot.term, self.ballot.node_id)
    }

    pub fn holds_in(self, contents: &Contents) -> bool {
        contents.me == self.id && contents.vote == Some(self.vote())
    }
}

/// Reads the encoded registers that a pledged node's whole log gives. The last piece is short.
#[derive(Serialize, Deserialize)]
pub struct ReadPiece {
    pub pledged: Pledged,
    pub offset: usize,
}
request!(ReadPiece, "meta.read_seed_piece", Bytes, Lane::Data);

/// Sends some of the seed's encoded registers. The pieces come in order.
#[derive(Serialize, Deserialize)]
pub struct StagePiece {
    pub pledged: Pledged,
    pub offset: usize,
    pub bytes: Bytes,
}
request!(StagePiece, "meta.stage_seed_piece", (), Lane::Data);

/// Replaces a node's log with the seed, whose registers have been staged.
#[derive(Serialize, Deserialize)]
pub struct Install {
    pub pledged: Pledged,
    pub meta: SnapshotMeta,
    /// Of the encoded registers.
    pub digest: u64,
    pub history: History,
    /// The node's ID in the seed.
    pub id: MemberId,
}
request!(Install, "meta.install_seed", ());

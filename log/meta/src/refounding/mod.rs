//! Refounding restarts Raft when too few voters still have their IDs to elect a leader, as after a
//! loss of power. It loses nothing while at most a minority of the disks are empty or old.
//!
//! Any node may coordinate it:
//! 1. A [`survey`] changes nothing. It finds the best log, and whether all of that log's voters
//!    answer.
//! 2. Each voter **pledges** a ballot: it stores the ballot, takes a new ID, and reports its log.
//! 3. The coordinator **confirms** that each still has that ID.
//! 4. Each **installs** the *seed*: the best log as a snapshot, whose voters have the new IDs.
//!
//! [`attempt`] has steps 2 to 4, and [`coordinator`] decides when to take them. A model checks these
//! steps, and each small change that was tried there lost a write: see
//! `journal/decisions/log/a-voter-is-one-life.md`.

mod attempt;
mod coordinator;
mod messages;
mod past;
mod survey;

pub use attempt::Attempt;
pub use coordinator::{keep_refounding, resume};
pub use messages::{
    Install, MemberState, PIECE_BYTES_MAX, Pledge, Pledged, ReadPiece, ReadState, StagePiece,
    WasPutBack,
};
pub use past::Refoundings;
pub use survey::{Awaited, Mode, Nodes, SURVEY_TIME_MAX, Survey, Verdict};

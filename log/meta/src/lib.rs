//! The MetaStore: versioned registers, kept by Raft inside the node's own process.
//!
//! Every node runs a [`Meta`]. All are *clients*; up to five are also *members*.
//!
//! ```text
//! client     finds a member that can answer, and keeps this node's watches fed
//! recovery_survey  what is left of a store that cannot go on, and an operator's rebuilding of it
//! refounding restarts Raft when too few voters are left, as after a loss of power
//! member     what Raft leaves to us: founding, elections, a member's lives, the roster
//! growth     what keeps the first member of a store that grew from leading alone again
//! raft       openraft's hooks: its runtime, network, log store and state machine
//! registers  the replicated state
//! storage    the member's one file
//! ```
//!
//! Raft runs without timers here. [`Peers`](stratum_net::Peers) already knows who answers, so
//! elections follow its news, and an idle store sends almost nothing.

mod client;
mod errors;
mod growth;
mod growth_intent;
mod healing;
mod history_file;
mod member;
mod meta;
mod minor;
mod patience;
mod protocol;
mod raft;
mod reach;
mod recovery_survey;
mod refounding;
mod registers;
mod settings;
mod stalls;
mod status;
mod storage;
mod view;

pub use client::{PrefixWatch, Relays};
pub use errors::AdminError;
pub use growth::{KnownMembers, MembersFile, check_growth};
pub use growth_intent::GrowthIntent;
pub use meta::Meta;
pub use recovery_survey::RecoverySurvey;
pub use refounding::Awaited;
pub use settings::{MEMBERS_MAX, Settings};
pub use status::Status;
pub use storage::check_format;
pub use stratum_log::REGISTER_BYTES_MAX;

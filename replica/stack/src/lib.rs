//! The stack: what stands between a log and a database.
//!
//! A [`Database`] is a deterministic state machine. A [`Layer`] is a smaller one that wraps
//! entries on their way down to the log, and unwraps them on their way up. A [`Service`] works
//! beside them, and touches no entry. A [`Stack`] puts them together, and starting it gives a
//! [`Replica`], which a frontend uses through a [`Handle`].
//!
//! Read `database.rs` and `layer.rs` first. `state/` is what they read and write, and `replica/`
//! is the machinery that calls them.

mod attachments;
mod caller;
mod change_log;
mod configuration;
mod context;
mod database;
mod directory;
mod entry;
mod errors;
mod feature;
mod feed;
mod handle;
mod held_view;
mod holds;
mod job_rows;
mod keyspace;
mod layer;
mod log;
mod ownership;
mod proposal;
mod query;
mod readiness;
mod replica;
mod review;
mod roles;
mod rules;
mod service;
mod sharded;
mod skip;
mod space;
mod stack;
mod state;
pub mod testing;

pub use attachments::{Attachment, Attachments, DatasetWide};
pub use caller::Caller;
pub use change_log::{ChangeLog, LoggedWrite, Trimming};
pub use configuration::{Configurable, Configuration, DueConfiguration};
pub use context::{Context, TrimPin};
pub use database::{
    Abort, Answer, Database, Description, decode_answer, digest_of, is_acceptance, split_note,
    with_note,
};
pub use directory::{Dataset, DatasetId, DatasetState, HashRange, Notes, Operation};
pub use entry::{Addressed, Entry, Passage, Tag};
pub use errors::{Failure, FailureKind, Fault, Outcome};
pub use feature::Feature;
pub use feed::{Feed, Played};
pub use handle::{Gathered, Handle, Proposing};
pub use held_view::HeldView;
pub use holds::{Holds, RecordKey};
pub use job_rows::JobRows;
pub use keyspace::{Keyspace, Partition, RowKey};
pub use layer::{Applied, Layer};
pub use log::{Log, Members, Trimmed, Urgency};
pub use ownership::{Ownership, Place, Slice};
pub use proposal::{Proposal, ReplyTo};
pub use query::{BriefReader, Slow};
pub use readiness::{Ability, LogSymptoms, Readiness, ReplicaSymptoms, Symptoms};
pub use replica::{
    ByteCount, Condition, CostlyPace, Encoded, Format, Load, Offline, Rebuild, Replica,
    ReplicaState, SnapshotCause, Status, StoredState, StuckEntry, Sweep,
};
pub use review::Effect;
pub use roles::{Roles, TimeNeed};
pub use rules::{Rule, WrongStack};
pub use service::Service;
pub use sharded::{Sharded, Sharding};
pub use skip::Skip;
pub use space::{
    Claim, DiskBudget, DiskQuota, Freed, Headroom, Priority, QuotaGroups, Rewrite, Shortfall,
    mebibytes,
};
pub use stack::{Parts, Stack};
pub use state::{
    Dating, Era, Eras, LayerTxn, Read, ReadAhead, Savepoint, Tally, TokenFloor, Txn, Upcoming,
    View, Work, after_prefix,
};
pub use stratum_host::Turns;
pub use stratum_host::WallTime;
pub use stratum_store::{Direction, Lookup};
pub use stratum_types::{ClientId, Entries, Mark, Position};

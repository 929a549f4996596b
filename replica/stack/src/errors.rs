//! The two ways to go wrong besides a database's own rejections.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stratum_store::StoreError;
use stratum_types::wire::Malformed;

/// What a proposer gets back: an encoded answer, or why there is none.
pub type Outcome = Result<Bytes, Failure>;

/// A request that no database answered. It is the client's to handle.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{message}")]
pub struct Failure {
    pub kind: FailureKind,
    /// Says what happened and what to do, for a person.
    pub message: String,
}

/// Every kind but `OutcomeUnknown` promises that this attempt changed nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FailureKind {
    /// It may have taken effect, or may yet.
    OutcomeUnknown,
    /// It can never succeed.
    Invalid,
    /// Try again, here or elsewhere.
    Unavailable,
    /// Back off, and try again.
    Overloaded,
    /// What it was made under, such as its session, is over for good.
    Expired,
    /// A split has given its place to another shard, which the [`Ownership`](crate::Ownership)
    /// names, or its dataset has been dropped.
    Moved,
    /// A later holder of its lock has been here. It can never succeed.
    Superseded,
    /// The disks have no room for a command of its [`Priority`](crate::Priority). Try again once
    /// something has been deleted.
    DiskFull,
    /// It is more work than one request may be. It can succeed only in parts.
    OverBudget,
    /// It is more work than its entry had room for. Only layers see this: the stack sends it again.
    Postponed,
    /// A layer's policy forbids it. To send it again is no use.
    Denied,
    /// A layer holds that its sender has used up an allowance. The message says when that ends.
    OverQuota,
    /// Its dataset has been dropped, or never was.
    NoSuchDataset,
    /// A transaction holds its place. The serving path waits for that, and sends it again.
    Held,
    /// This attempt at a transaction must give up what it holds. The serving path begins another.
    Aborted,
    /// It was made for data or settings that have changed since. Its frontend may make it anew.
    Outdated,
}

impl FailureKind {
    /// Whether a layer has rejected the command in the database's place. As with the database's own
    /// rejections, the connection's later writes then go on.
    pub fn is_rejection(self) -> bool {
        matches!(self, Self::DiskFull | Self::Denied | Self::OverQuota)
    }

    pub fn because(self, message: impl Into<String>) -> Failure {
        Failure { kind: self, message: message.into() }
    }
}

/// Why reading or applying cannot go on. Pass it on with `?`: it never becomes an answer.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Fault {
    /// Its state could not be read, or made no sense. It stops, and takes another replica's. But one
    /// bad read or a database's bug looks the same, so if none has any, it tries its own again.
    #[error("{0}")]
    Damaged(String),
    /// A row was read whole, and is not of the type that was asked for. That fails a query, and nothing else.
    /// Anywhere else it counts as [damage](Self::Damaged).
    #[error("{0}")]
    Undecodable(String),
    /// Its state is known to differ from the other replicas'. It stops, and never uses that again.
    #[error("{0}")]
    Diverged(String),
    /// Its store cannot use the disk. It stops, and its node starts another once the disk works.
    #[error("{0}")]
    Disk(String),
    /// Rebuilding would not help. It stops until an operator has seen to it.
    #[error("{0}")]
    Fatal(String),
    /// Nothing is wrong with the replica. The stack has stopped a command or a read that does too
    /// much, and ignores whatever that returns.
    #[error("the request is over its budget")]
    OverBudget,
}

impl From<StoreError> for Fault {
    fn from(error: StoreError) -> Self {
        match error {
            StoreError::Damaged(_) => Self::Damaged(error.to_string()),
            StoreError::Slow | StoreError::Cold => Self::OverBudget,
            StoreError::Disk(_) => Self::Disk(format!(
                "{error}; it resumes by itself once the disk has room, and works"
            )),
        }
    }
}

/// A value in the store does not decode. One that a newer build wrote is no reason to rebuild, which
/// would throw a good store away, and then meet the same value again.
impl From<Malformed> for Fault {
    fn from(error: Malformed) -> Self {
        if error.is_newer() {
            return Self::Fatal(format!("a newer build wrote a row ({error}); upgrade this node"));
        }
        Self::Undecodable(error.to_string())
    }
}

/// A reader that met a fault should try another replica.
impl From<Fault> for Failure {
    fn from(fault: Fault) -> Self {
        FailureKind::Unavailable.because(format!("this replica is out of order: {fault}"))
    }
}

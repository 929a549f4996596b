//! How a call can fail, once retrying is over.

use crate::Unmet;

/// Every error but [`OutcomeUnknown`](Self::OutcomeUnknown) promises that nothing changed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum Error {
    /// The same request would fail again.
    #[error("{0}")]
    Invalid(String),
    #[error("{0}")]
    NoSuchTable(String),
    /// This client lacks a right.
    #[error("{0}")]
    Denied(String),
    /// An [`if_version`](crate::Mutation::if_version) did not hold.
    #[error("a row is not at the expected version, so nothing was written; read it again")]
    VersionDiffers,
    /// The write had [conditions](crate::Mutation::only_if), and one of them or an `if_version` did not hold.
    #[error("the conditions of mutation {} do not hold, so nothing was written", .0.mutation)]
    ConditionFailed(Box<Unmet>),
    /// The write would give two rows the same values in a [unique index](crate::Table::create_unique_index).
    #[error("{0}")]
    Duplicate(String),
    /// A later holder of the [lock](crate::Table::fenced) has written.
    #[error("the write was fenced off: {0}")]
    Fenced(String),
    /// The change feed no longer has all that followed a watch's cursor. Forget what was read, and
    /// watch again [with the rows](crate::Watch::with_rows).
    #[error("{0}")]
    CursorTooOld(String),
    /// No node served the call before its deadline. It is safe to make it again.
    #[error("no node served the request, and nothing changed: {0}")]
    Refused(String),
    /// The cluster is offered more than it can do, and so many of this client's calls are waiting
    /// to try again that this one did not. Offer less.
    #[error("the cluster is overloaded, and nothing changed; offer it less")]
    Overloaded,
    /// The write may have taken effect, or may yet. Read to find out.
    #[error("the write may or may not take effect: {0}")]
    OutcomeUnknown(String),
}

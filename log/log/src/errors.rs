//! Why a call on a log fails.

use stratum_types::Position;

use crate::{MetaError, PAYLOAD_BYTES_MAX};

/// Something that the call needs does not answer. The text says what, naming nodes.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct Unavailable(pub String);

impl From<MetaError> for Unavailable {
    fn from(error: MetaError) -> Self {
        Self(error.to_string())
    }
}

/// After any of these but the last, the entry is not in the log and never will be.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AppendError {
    #[error("an entry of {0} bytes is over the limit of {PAYLOAD_BYTES_MAX}; split it")]
    TooLarge(usize),
    #[error("too many appends are waiting; slow down and try again")]
    Overloaded,
    #[error("the log is unavailable: {0}")]
    Unavailable(#[from] Unavailable),
    #[error("the entry may or may not be in the log: this node was away when that was decided")]
    OutcomeUnknown,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the log is trimmed; it now starts at {first_kept}")]
pub struct Trimmed {
    pub first_kept: Position,
}

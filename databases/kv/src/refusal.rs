//! Why a request changed nothing. Clients know etcd's errors by their exact words.

use serde::{Deserialize, Serialize};
use stratum_stack::Abort;
use tonic::{Code, Status};

pub(crate) type Checked<T = ()> = Result<T, Abort<Refusal>>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Refusal {
    EmptyKey,
    KeyNotFound,
    ValueProvided,
    LeaseProvided,
    TooManyOps,
    DuplicateKey,
    InvalidSort,
    RequestTooLarge,
    Compacted,
    FutureRevision,
    LeaseNotFound,
    LeaseExists,
    TtlTooLarge,
    /// This and the next are our own.
    TooMuchWork,
    DeletionUnderWay,
    Denied,
    TooManyLeases,
    Importing,
    UnknownComparison,
}

impl From<Refusal> for Abort<Refusal> {
    fn from(refusal: Refusal) -> Self {
        Self::Rejected(refusal)
    }
}

impl From<Refusal> for Status {
    fn from(refusal: Refusal) -> Self {
        use Code::*;
        use Refusal::*;
        let (code, words) = match refusal {
            EmptyKey => (InvalidArgument, "key is not provided"),
            KeyNotFound => (InvalidArgument, "key not found"),
            ValueProvided => (InvalidArgument, "value is provided"),
            LeaseProvided => (InvalidArgument, "lease is provided"),
            TooManyOps => (InvalidArgument, "too many operations in txn request"),
            DuplicateKey => (InvalidArgument, "duplicate key given in txn request"),
            InvalidSort => (InvalidArgument, "invalid sort option"),
            UnknownComparison => (InvalidArgument, "unknown result or target of a comparison"),
            RequestTooLarge => (InvalidArgument, "request is too large"),
            Compacted => (OutOfRange, "mvcc: required revision has been compacted"),
            FutureRevision => (OutOfRange, "mvcc: required revision is a future revision"),
            LeaseNotFound => (NotFound, "requested lease not found"),
            LeaseExists => (FailedPrecondition, "lease already exists"),
            TtlTooLarge => (OutOfRange, "too large lease TTL"),
            TooMuchWork => {
                (ResourceExhausted, "the request is too much work; set a limit, or split it")
            }
            DeletionUnderWay => (ResourceExhausted, "too many requests"),
            Importing => (Unavailable, "an import is under way"),
            Denied => (PermissionDenied, "permission denied"),
            TooManyLeases => (
                ResourceExhausted,
                "too many leases; revoke some, or raise kv_leases_max under [tuning], of which one \
                 client may have a quarter",
            ),
        };
        Self::new(code, format!("etcdserver: {words}"))
    }
}

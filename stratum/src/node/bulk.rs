//! What the endpoints share through which a command copies data into the cluster.

use axum::Json;
use serde::de::DeserializeOwned;
use stratum_cluster::AdminError;
use stratum_stack::{Failure, FailureKind};
use stratum_types::wire;

use super::http::{Refusal, Reply};

/// Less than an entry of the log may have.
pub(super) const BODY_BYTES_MAX: usize = 6 << 20;

/// A request's body is in the wire encoding, since it is mostly users' bytes.
pub(super) fn decoded<T: DeserializeOwned>(body: &[u8]) -> Result<T, Refusal> {
    let why = "this node cannot read that request; use a command of its own build";
    wire::decode_message(body).map_err(|_| Refusal(AdminError::Invalid(why.into())))
}

/// The command tries again whatever is not invalid.
pub(super) fn reply<T>(result: Result<T, Failure>) -> Reply<T> {
    result.map(Json).map_err(|Failure { kind, message }| match kind {
        FailureKind::Invalid
        | FailureKind::OverBudget
        | FailureKind::OverQuota
        | FailureKind::DiskFull => Refusal(AdminError::Invalid(message)),
        _ => Refusal(AdminError::Unavailable(message)),
    })
}

//! Failures, and the gRPC statuses that stand for them.

use std::error::Error;

use tonic::{ConnectError, Status};

use crate::ClusterName;
use crate::limits::WRITE_BYTES_MAX;
use crate::pb::{Code, Failure};

/// gRPC's own trailer for when to try again.
const RETRY_AFTER: &str = "grpc-retry-pushback-ms";

const STATUSES: &[(Code, tonic::Code)] = &[
    (Code::OutcomeUnknown, tonic::Code::DeadlineExceeded),
    (Code::Invalid, tonic::Code::InvalidArgument),
    (Code::NoSuchTable, tonic::Code::NotFound),
    (Code::Refused, tonic::Code::Unavailable),
    (Code::Overloaded, tonic::Code::ResourceExhausted),
    (Code::SessionExpired, tonic::Code::FailedPrecondition),
    (Code::Fenced, tonic::Code::Aborted),
    (Code::Denied, tonic::Code::PermissionDenied),
    (Code::CursorTooOld, tonic::Code::OutOfRange),
];

impl Code {
    pub fn because(self, message: impl Into<String>) -> Failure {
        Failure { code: self.into(), message: message.into(), retry_after_ms: 0 }
    }

    pub fn standing_for(status: tonic::Code) -> Option<Self> {
        STATUSES.iter().find(|(_, it)| *it == status).map(|&(code, _)| code)
    }
}

impl Failure {
    /// Begins the message of a write that would repeat a value of a unique index. It has no code of its own, since
    /// a client that did not know that would take it for an unknown outcome.
    pub const DUPLICATE: &str = "duplicate value";

    pub fn is_duplicate(&self) -> bool {
        self.code() == Code::Invalid && self.message.starts_with(Self::DUPLICATE)
    }

    pub fn oversized(bytes: usize) -> Self {
        Code::Invalid.because(format!(
            "the request has {bytes} bytes, and may have {WRITE_BYTES_MAX}; split it into several"
        ))
    }

    /// It is 0 if the status does not say.
    pub fn retry_after_ms_in(status: &Status) -> u32 {
        status
            .metadata()
            .get(RETRY_AFTER)
            .and_then(|it| it.to_str().ok()?.parse().ok())
            .unwrap_or(0)
    }

    pub fn malformed(error: &prost::DecodeError) -> Self {
        Code::Invalid.because(format!("{error}; check the client against table.proto"))
    }
}

impl From<Failure> for Status {
    fn from(failure: Failure) -> Self {
        let found = STATUSES.iter().find(|(code, _)| *code == failure.code());
        let code = found.map_or(tonic::Code::Unknown, |&(_, status)| status);
        let mut status = Self::new(code, failure.message);
        if failure.retry_after_ms > 0 {
            status.metadata_mut().insert(RETRY_AFTER, failure.retry_after_ms.into());
        }
        status
    }
}

impl From<Status> for Failure {
    fn from(status: Status) -> Self {
        let code = match Code::standing_for(status.code()) {
            _ if causes(&status).any(<dyn Error>::is::<ConnectError>) => Code::Refused,
            _ if ClusterName::in_refusal(status.message()).is_some() => Code::Refused,
            // A transport that breaks says the same as a refusal, so that proves nothing.
            Some(Code::Refused) | None => Code::OutcomeUnknown,
            // The library makes this of a stream that was reset, too.
            Some(Code::Overloaded) if status.source().is_some() => Code::OutcomeUnknown,
            Some(code) => code,
        };
        Self {
            retry_after_ms: Self::retry_after_ms_in(&status),
            ..code.because(root_cause(&status))
        }
    }
}

fn causes<'a>(error: &'a (dyn Error + 'static)) -> impl Iterator<Item = &'a (dyn Error + 'static)> {
    std::iter::successors(Some(error), |&error| error.source())
}

/// Such as "connection refused", where the error itself only says "transport error".
pub(crate) fn root_cause(error: &(dyn Error + 'static)) -> String {
    let root = causes(error).last().unwrap_or(error);
    root.downcast_ref::<Status>().map_or_else(|| root.to_string(), |status| status.message().into())
}

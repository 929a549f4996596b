//! Failures, and the gRPC statuses that stand for them.

use tonic::Status;

use crate::limits::WRITE_BYTES_MAX;
use crate::pb::{Code, Failure};

const STATUSES: [(Code, tonic::Code); 6] = [
    (Code::OutcomeUnknown, tonic::Code::DeadlineExceeded),
    (Code::Invalid, tonic::Code::InvalidArgument),
    (Code::NoSuchTable, tonic::Code::NotFound),
    (Code::Refused, tonic::Code::Unavailable),
    (Code::Overloaded, tonic::Code::ResourceExhausted),
    (Code::SessionExpired, tonic::Code::FailedPrecondition),
];

impl Code {
    pub fn because(self, message: impl Into<String>) -> Failure {
        Failure { code: self.into(), message: message.into() }
    }
}

impl Failure {
    pub fn oversized(bytes: usize) -> Self {
        Code::Invalid.because(format!(
            "the request has {bytes} bytes, and may have {WRITE_BYTES_MAX}; split it into several"
        ))
    }

    pub fn malformed(error: &prost::DecodeError) -> Self {
        Code::Invalid.because(format!("{error}; check the client against table.proto"))
    }
}

impl From<Failure> for Status {
    fn from(failure: Failure) -> Self {
        let found = STATUSES.iter().find(|(code, _)| *code == failure.code());
        Self::new(found.map_or(tonic::Code::Unknown, |&(_, status)| status), failure.message)
    }
}

/// `UNAVAILABLE` may come from a broken transport, so it proves nothing about the outcome.
impl From<Status> for Failure {
    fn from(status: Status) -> Self {
        let found = STATUSES.iter().find(|(code, it)| *it == status.code() && *code != Code::Refused);
        found.map_or(Code::OutcomeUnknown, |&(code, _)| code).because(status.message())
    }
}

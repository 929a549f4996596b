//! A failure, as an HTTP status and `{"code": …, "error": …}`.

use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use serde_json::{Value as Json, json};
use stratum_table_api::pb::{Code, Failure};
use tonic::Status;

pub(super) struct Failed {
    pub status: StatusCode,
    pub code: &'static str,
    pub message: String,
    pub retry_after_ms: u32,
}

pub(super) fn invalid(message: impl Into<String>) -> Failed {
    Status::from(Code::Invalid.because(message)).into()
}

impl Failed {
    pub fn stopping() -> Self {
        Status::from(Code::OutcomeUnknown.because("the node is stopping; ask another")).into()
    }

    pub fn to_json(&self) -> Json {
        json!({ "code": self.code, "error": self.message })
    }
}

/// No transport lies between the service and here, so its UNAVAILABLE is a true refusal.
impl From<Status> for Failed {
    fn from(failure: Status) -> Self {
        let (status, code) = match Code::standing_for(failure.code()) {
            Some(Code::Invalid) if failure.message().starts_with(Failure::DUPLICATE) => {
                (StatusCode::CONFLICT, "duplicate")
            }
            Some(Code::Invalid) => (StatusCode::BAD_REQUEST, "invalid"),
            Some(Code::Denied) => (StatusCode::FORBIDDEN, "denied"),
            Some(Code::NoSuchTable) => (StatusCode::NOT_FOUND, "no_such_table"),
            Some(Code::Fenced) => (StatusCode::CONFLICT, "fenced"),
            Some(Code::SessionExpired) => (StatusCode::GONE, "session_expired"),
            Some(Code::CursorTooOld) => (StatusCode::GONE, "cursor_too_old"),
            Some(Code::Overloaded) => (StatusCode::TOO_MANY_REQUESTS, "overloaded"),
            Some(Code::Refused) => (StatusCode::SERVICE_UNAVAILABLE, "refused"),
            Some(Code::OutcomeUnknown) | None => (StatusCode::GATEWAY_TIMEOUT, "outcome_unknown"),
        };
        let retry_after_ms = Failure::retry_after_ms_in(&failure);
        Self { status, code, message: failure.message().into(), retry_after_ms }
    }
}

impl IntoResponse for Failed {
    fn into_response(self) -> Response {
        let seconds = self.retry_after_ms.div_ceil(1000);
        let retry_after = (seconds > 0).then_some([(header::RETRY_AFTER, seconds)]);
        (self.status, retry_after, super::reply(self.to_json())).into_response()
    }
}

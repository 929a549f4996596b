//! etcd's JSON gateway: the same methods over plain HTTP. A request is turned into protobuf, takes the
//! path of a gRPC call with all of its checks, and has its answers turned back.

mod encoded;
mod methods;

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::extract::{DefaultBodyLimit, Path, State};
use axum::http::{HeaderMap, StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::routing::post;
use axum::{Extension, Json, Router};
use bytes::Bytes;
use futures::{StreamExt, stream};
use http_body_util::{BodyExt, BodyStream};
use serde_json::json;
use stratum_access::{Permit, SMALL_BYTES_MAX};
use tonic::{Code, Status};

use self::methods::Method;
use super::auth::Metadata;
use super::grpc::{answer, not_served};
use super::source::Source;
use super::{Frontend, overloaded, probes};

/// About what a JSON value takes while it is turned into protobuf, besides its bytes.
const VALUE_BYTES: usize = 512;
/// About how many times longer an answer is as JSON than as protobuf.
pub(super) const ANSWER_COPIES: usize = 4;
/// As good as none, and far from overflowing a clock.
const TIMEOUT_MAX: Duration = Duration::from_hours(24 * 365);

impl Frontend {
    /// All that the port serves over plain HTTP, but for `/metrics`, which is the node's.
    pub fn http_routes(self: Arc<Self>) -> Router {
        let gateway =
            post(serve).layer(DefaultBodyLimit::max(2 * self.settings.requests.message_bytes()));
        let routes = probes::routes().route("/v3/{*path}", gateway.clone());
        routes.route("/v3beta/{*path}", gateway).with_state(self)
    }

    /// Runs a translation that needs so many `bytes`. A client's large ones leave the thread, and go
    /// one at a time.
    async fn transcode<T: Send + 'static>(
        &self,
        bytes: usize,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        if bytes <= SMALL_BYTES_MAX {
            return work();
        }
        let held = (self.served().take_turn_to_copy().await, self.account().hold(bytes));
        let working = move || {
            let _held = held;
            work()
        };
        self.host.unblock(working).await
    }

    async fn json_of(&self, method: &'static Method, frame: Bytes) -> Vec<Bytes> {
        let _waiting = self.account().hold(frame.len());
        self.transcode(ANSWER_COPIES * frame.len(), || method.json_of(frame)).await
    }
}

async fn serve(
    State(frontend): State<Arc<Frontend>>,
    Extension(permit): Extension<Permit>,
    Path(path): Path<String>,
    headers: HeaderMap,
    body: Bytes,
) -> Response {
    let frontend = frontend.for_client(permit.account().clone());
    let answering = async {
        let calling = call(frontend.clone(), &permit, &path, Metadata::of(&headers), body);
        let Some(given) = headers.get("grpc-timeout") else { return calling.await };
        let limit = given.to_str().ok().and_then(parse_timeout);
        let limit = limit.ok_or_else(|| Status::invalid_argument("invalid grpc-timeout"))?;
        let timed = frontend.host.timeout(limit, calling).await;
        timed.map_err(|_| Status::deadline_exceeded("context deadline exceeded"))?
    };
    match answering.await {
        Ok(body) => ([(header::CONTENT_TYPE, "application/json")], body).into_response(),
        Err(status) => {
            let (code, why) = (status.code(), status.message());
            (http_status(code), Json(json!({ "error": why, "code": code as i32, "message": why })))
                .into_response()
        }
    }
}

/// In gRPC's form: a number, and one letter for its unit.
fn parse_timeout(text: &str) -> Option<Duration> {
    let (count, unit) = text.split_at_checked(text.len().checked_sub(1)?)?;
    let of_count = match unit {
        "H" => Duration::from_hours,
        "M" => Duration::from_mins,
        "S" => Duration::from_secs,
        "m" => Duration::from_millis,
        "u" => Duration::from_micros,
        "n" => Duration::from_nanos,
        _ => return None,
    };
    Some(of_count(count.parse::<u32>().ok()?.into()).min(TIMEOUT_MAX))
}

async fn call(
    frontend: Arc<Frontend>,
    permit: &Permit,
    path: &str,
    metadata: Metadata,
    body: Bytes,
) -> Result<Body, Status> {
    let method = Method::at(path).ok_or_else(|| not_served(path))?;
    let values = body.iter().filter(|byte| b",{".contains(byte)).count();
    let bytes = body.len() + values * VALUE_BYTES;
    permit.account().check_room_for(bytes).map_err(|_| overloaded())?;
    let requests = frontend.transcode(bytes, move || method.requests_in(&body)).await?;
    let source =
        Source::Json { requests: requests.into_iter(), charge: permit.account().hold(bytes) };
    let replies = answer(&frontend, method.grpc_path, permit, metadata, source).await?.into_body();
    if !method.is_stream {
        let reply = replies.collect().await.map_err(|why| Status::internal(why.to_string()))?;
        let line = frontend.json_of(method, reply.to_bytes()).await.pop();
        return line.map(Body::from).ok_or_else(|| Status::internal("the method gave no answer"));
    }
    let lines = BodyStream::new(replies).filter_map(move |frame| {
        let frontend = frontend.clone();
        async move {
            let lines = match frame.ok()?.into_data() {
                Ok(messages) => frontend.json_of(method, messages).await,
                Err(end) => vec![last_line(&Status::from_header_map(end.trailers_ref()?)?)?],
            };
            let mut unsent = frontend.account().hold(lines.iter().map(Bytes::len).sum());
            Some(stream::iter(lines).inspect(move |line| unsent.set(unsent.bytes() - line.len())))
        }
    });
    // Each line is a chunk of its own, as in etcd. Some clients read a chunk as one answer.
    Ok(Body::from_stream(lines.flatten().map(Ok::<_, Infallible>)))
}

/// A stream that ends well has none.
fn last_line(status: &Status) -> Option<Bytes> {
    let (code, http) = (status.code(), http_status(status.code()));
    let error = json!({ "error": {
        "grpc_code": code as i32,
        "http_code": http.as_u16(),
        "http_status": http.canonical_reason(),
        "message": status.message(),
    }});
    (code != Code::Ok).then(|| format!("{error}\n").into())
}

fn http_status(code: Code) -> StatusCode {
    match code {
        Code::InvalidArgument | Code::OutOfRange | Code::FailedPrecondition => {
            StatusCode::BAD_REQUEST
        }
        Code::Unauthenticated => StatusCode::UNAUTHORIZED,
        Code::PermissionDenied => StatusCode::FORBIDDEN,
        Code::NotFound => StatusCode::NOT_FOUND,
        Code::AlreadyExists | Code::Aborted => StatusCode::CONFLICT,
        Code::ResourceExhausted => StatusCode::TOO_MANY_REQUESTS,
        Code::Unimplemented => StatusCode::NOT_IMPLEMENTED,
        Code::Unavailable => StatusCode::SERVICE_UNAVAILABLE,
        Code::DeadlineExceeded => StatusCode::GATEWAY_TIMEOUT,
        _ => StatusCode::INTERNAL_SERVER_ERROR,
    }
}

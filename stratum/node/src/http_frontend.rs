//! The simplest frontend for a database of your own: HTTP and JSON, on every node.
//!
//! A handler takes a [`Caller`], makes one call on it, and returns a [`Reply`].

use std::convert::Infallible;
use std::ops::Deref;
use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;

use axum::body::Body;
use axum::extract::{FromRequestParts, Query, Request, State};
use axum::http::request::Parts;
use axum::http::{StatusCode, header};
use axum::middleware::{Next, from_fn_with_state};
use axum::response::{IntoResponse, Response};
use axum::routing::post;
use axum::{Extension, Json, Router};
use futures::{Stream, StreamExt};
use serde::{Deserialize, Serialize};
use serde_json::json;
use stratum_access::Permit;
use stratum_cluster::Node;
use stratum_host::Host;
use stratum_layers::sessions::{SessionId, WriteId};
use stratum_serving::{Served, Transacted, Transacting};
use stratum_stack::{Answer, Database, Failure, FailureKind};

use super::config::{Config, Port};
use super::listen;

/// The way to a database that [`Extension::stack`](crate::Extension::stack) has added. Call it first
/// in [`Extension::serve`](crate::Extension::serve), and name each type of query to it. It tells
/// the other nodes that this one's frontend is on [`Port::Extension`].
pub fn serve_database<D: Database>(node: &Node, config: &Config) -> Served<D> {
    node.serve(&node.host().for_clients(), Some(config.address(Port::Extension)))
}

/// Serves `routes` on [`Port::Extension`], and `POST /sessions` for [`RequestId`]s. If the cluster
/// has TLS then so has the frontend, and it admits only administrators. For anything else, begin
/// with [`listen`].
pub async fn serve_http_frontend<D: Database>(
    node: &Node,
    config: &Config,
    database: Served<D>,
    routes: Router,
) -> anyhow::Result<()> {
    let (host, secret) = (database.host().clone(), Secret(config.secret.0.as_bytes().into()));
    let routes = routes.route("/sessions", post(open_session::<D>));
    let routes = routes.layer(Extension(database)).layer(Extension(secret));
    let routes = routes.layer(from_fn_with_state(host.clone(), contain_panic));
    let entrance = listen(node, config, Port::Extension).await?;
    match stratum_frontend::serve_http(host, entrance, routes).await {}
}

/// A handler's panic fails its request, and no other. It may have proposed something by then.
async fn contain_panic(State(host): State<Host>, request: Request, next: Next) -> Response {
    let mut handling = pin!(next.run(request));
    std::future::poll_fn(|context| {
        host.contain_panic(|| handling.as_mut().poll(context)).unwrap_or_else(|why| {
            let failure =
                FailureKind::OutcomeUnknown.because(format!("the handler panicked: {why}"));
            Poll::Ready(Failed(failure).into_response())
        })
    })
    .await
}

/// Signs sessions.
#[derive(Clone)]
struct Secret(Arc<[u8]>);

async fn open_session<D: Database>(
    caller: Caller<D>,
    Extension(permit): Extension<Permit>,
    Extension(Secret(secret)): Extension<Secret>,
) -> Json<String> {
    let (client, newest) = (caller.account().client_name(), caller.newest_dataset());
    let mut session = SessionId::issue_to(client, caller.host(), &secret, newest)
        .issued_in(caller.common_format(), &secret);
    if permit.has_certificate() {
        session = session.bound_to(client, &secret);
    }
    Json(hex::encode(session.to_bytes()))
}

/// The database, for the client that sent a request. It has every method of [`Served`].
pub struct Caller<D: Database>(Served<D>);

impl<D: Database> Caller<D> {
    /// Like [`Served::propose`]. But however often the request is sent again with the same `id`,
    /// through whichever nodes, it takes effect once and gets the first answer.
    pub async fn propose_once(
        &self,
        id: RequestId,
        command: D::Command,
    ) -> Result<Answer<D>, Failure> {
        match self.check(id, &command).await? {
            Some(id) => self.propose(command).with(id).await,
            None => self.propose(command).await,
        }
    }

    /// The same for [`Served::transact`]. Every try must have the commands in the same order.
    pub async fn transact_once(
        &self,
        id: RequestId,
        first: D::Command,
        others: impl IntoIterator<Item = D::Command>,
    ) -> Result<Transacted<D>, Failure> {
        let id = self.check(id, &first).await?;
        let transacting = others.into_iter().fold(self.transact(first), Transacting::and);
        id.into_iter().fold(transacting, Transacting::with).await
    }

    async fn check(
        &self,
        RequestId(id): RequestId,
        command: &D::Command,
    ) -> Result<Option<WriteId>, Failure> {
        let Some((id, permit)) = id else { return Ok(None) };
        id.session.check_bound_if(permit.has_certificate())?;
        if let Some(place) = D::SHARDING.place_of(command) {
            id.session.check_fit_for(&*self.find_by_id(place.dataset).await?)?;
        }
        Ok(Some(id))
    }
}

impl<D: Database> Deref for Caller<D> {
    type Target = Served<D>;

    fn deref(&self) -> &Served<D> {
        &self.0
    }
}

impl<D: Database, S: Sync> FromRequestParts<S> for Caller<D> {
    type Rejection = Failed;

    async fn from_request_parts(request: &mut Parts, _: &S) -> Result<Self, Failed> {
        let account = provided::<Permit>(request)?.account();
        Ok(Self(provided::<Served<D>>(request)?.by(account)))
    }
}

/// From `?session=…&request=…` in the URL. A request without them is not safe to send again.
///
/// A client numbers its requests upward, and sends one at a time. To have several in flight, it adds
/// `&settled_below=…`, the lowest number that it may still send again.
pub struct RequestId(Option<(WriteId, Permit)>);

impl<S: Sync> FromRequestParts<S> for RequestId {
    type Rejection = Failed;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Failed> {
        #[derive(Deserialize)]
        struct Given {
            session: Option<String>,
            request: Option<u64>,
            settled_below: Option<u64>,
        }
        let invalid = || {
            let why =
                "give `session` as `POST /sessions` did, and `request` as a number; or neither";
            FailureKind::Invalid.because(why)
        };
        match Query::try_from_uri(&parts.uri).map_err(|_| invalid())?.0 {
            Given { session: None, request: None, settled_below: None } => Ok(Self(None)),
            Given { session: Some(session), request: Some(request), settled_below } => {
                let session = hex::decode(session).map_err(|_| invalid())?;
                let permit = provided::<Permit>(parts)?;
                let sender = permit.account().client_name();
                let session = SessionId::parse(&session, &provided::<Secret>(parts)?.0, sender)?;
                let settled_below = settled_below.unwrap_or(request);
                Ok(Self(Some((WriteId { session, request, settled_below }, permit.clone()))))
            }
            _ => Err(invalid().into()),
        }
    }
}

fn provided<T: Send + Sync + 'static>(request: &Parts) -> Result<&T, Failure> {
    request.extensions.get().ok_or_else(|| {
        let why = "give this handler, and the database that it names, to `serve_http_frontend`";
        FailureKind::Invalid.because(why)
    })
}

/// What a handler returns. `?` turns a [`Failure`] into its error.
pub type Reply<T> = Result<Json<T>, Failed>;

/// A failure, as an HTTP status and `{"code": …, "error": …}`. Only 504 may have changed something.
pub struct Failed(pub Failure);

impl From<Failure> for Failed {
    fn from(failure: Failure) -> Self {
        Self(failure)
    }
}

impl Failed {
    fn describe(&self) -> (StatusCode, serde_json::Value) {
        use FailureKind::*;
        let (status, code) = match self.0.kind {
            Invalid | OverBudget => (StatusCode::BAD_REQUEST, "invalid"),
            Denied | OverQuota => (StatusCode::FORBIDDEN, "denied"),
            NoSuchDataset => (StatusCode::NOT_FOUND, "no_such_dataset"),
            Superseded => (StatusCode::CONFLICT, "fenced"),
            Expired => (StatusCode::GONE, "expired"),
            Overloaded | Postponed | Held | Aborted | Outdated => {
                (StatusCode::TOO_MANY_REQUESTS, "overloaded")
            }
            Unavailable | Moved | DiskFull => (StatusCode::SERVICE_UNAVAILABLE, "refused"),
            OutcomeUnknown => (StatusCode::GATEWAY_TIMEOUT, "outcome_unknown"),
        };
        (status, json!({ "code": code, "error": self.0.message }))
    }
}

impl IntoResponse for Failed {
    fn into_response(self) -> Response {
        let (status, body) = self.describe();
        (status, Json(body)).into_response()
    }
}

/// A response with one line of JSON for each item, as for a watch. The stream is read only as fast
/// as the client takes the lines. A failure is the last line.
pub fn json_lines<T: Serialize>(
    items: impl Stream<Item = Result<T, Failure>> + Send + 'static,
) -> Response {
    let lines = items.scan(false, |has_failed, item| {
        let not_json = |why| FailureKind::Invalid.because(format!("it is not JSON: {why}"));
        let line = item.and_then(|item| serde_json::to_string(&item).map_err(not_json));
        let is_past_end = std::mem::replace(has_failed, line.is_err());
        let line = line.unwrap_or_else(|failure| Failed(failure).describe().1.to_string());
        std::future::ready((!is_past_end).then(|| Ok::<_, Infallible>(line + "\n")))
    });
    ([(header::CONTENT_TYPE, "application/x-ndjson")], Body::from_stream(lines)).into_response()
}

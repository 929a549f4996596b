//! `/v1/import/{database}`, which `stratum import` calls. A request's body is in the wire encoding,
//! since it is mostly users' bytes. `?instance=NAME` aims it at a named instance.

use axum::body::Bytes;
use axum::extract::{DefaultBodyLimit, FromRequestParts, Query};
use axum::http::Uri;
use axum::http::request::Parts;
use axum::routing::post;
use axum::{Extension, Json, Router};
use serde::Deserialize;
use stratum_access::Permit;
use stratum_cluster::{AdminError, Node};
use stratum_import::{Importable, Importer, Page, RequestLimit, Status, Step};
use stratum_kv::Kv;
use stratum_namespace::Namespace;
use stratum_stack::{Failure, FailureKind};
use stratum_types::wire;

use super::config::Tuning;
use super::http::{Refusal, Reply};

/// Less than an entry of the log may have.
pub(super) const BODY_BYTES_MAX: usize = 6 << 20;

pub(super) fn routes(node: &Node, tuning: &Tuning) -> Router<Node> {
    let limit = |setting: &str, bytes| RequestLimit { bytes, setting: setting.into() };
    let namespace = limit("zookeeper_request_bytes_max", tuning.zookeeper_request_bytes_max);
    let kv = limit("kv_request_bytes_max", tuning.kv_request_bytes_max);
    routes_of::<Namespace>(node, namespace).merge(routes_of::<Kv>(node, kv))
}

fn routes_of<D: Importable>(node: &Node, limit: RequestLimit) -> Router<Node> {
    let path = |call| format!("/v1/import/{}/{call}", D::NAME);
    Router::new()
        .route(&path("status"), post(status::<D>).layer(Extension(limit)))
        .route(&path("step"), post(step::<D>))
        .route(&path("read-back"), post(read_back::<D>))
        .layer(DefaultBodyLimit::max(BODY_BYTES_MAX))
        .with_state((
            node.clone(),
            Importer::<D>::new(node.serve(&node.host().for_clients(), None)),
        ))
}

#[derive(Deserialize)]
struct Options {
    instance: Option<String>,
}

/// For the instance that a request names.
struct Aimed<D: Importable>(Importer<D>);

impl<D: Importable> FromRequestParts<(Node, Importer<D>)> for Aimed<D> {
    type Rejection = Refusal;

    async fn from_request_parts(
        parts: &mut Parts,
        (node, default): &(Node, Importer<D>),
    ) -> Result<Self, Refusal> {
        let Query(Options { instance }) = Query::try_from_uri(&parts.uri)
            .map_err(|why| Refusal(AdminError::Invalid(why.body_text())))?;
        let Some(name) = instance else { return Ok(Self(default.clone())) };
        // To the command, a 404 means a build that cannot import.
        let shard = node.find_instance(D::NAME, &name).await.map_err(|error| match error {
            AdminError::NotFound(why) => Refusal(AdminError::Invalid(why)),
            other => Refusal(other),
        })?;
        Ok(Self(Importer::new(node.serve(&node.host().for_clients(), None).on_shard(shard))))
    }
}

async fn status<D: Importable>(
    Aimed(importer): Aimed<D>,
    Extension(limit): Extension<RequestLimit>,
) -> Reply<Status> {
    reply(importer.status().await.map(|status| Status { request_limit: Some(limit), ..status }))
}

async fn step<D: Importable>(
    Aimed(importer): Aimed<D>,
    Extension(permit): Extension<Permit>,
    uri: Uri,
    body: Bytes,
) -> Reply<Status> {
    let step = wire::decode_message(&body).map_err(|_| {
        Refusal(AdminError::Invalid("that is no step of an import; use this node's build".into()))
    })?;
    let verb = match step {
        Step::Begin(_) => "begin",
        Step::Publish { .. } => "publish",
        Step::Discard(_) => "discard",
        Step::Stage { .. } | Step::Continue => return reply(importer.take(step).await),
    };
    reply(permit.audited(format!("{uri} {verb}"), importer.take(step)).await)
}

async fn read_back<D: Importable>(Aimed(importer): Aimed<D>, from: Bytes) -> Reply<Page> {
    reply(importer.read_back(from).await)
}

pub(super) fn reply<T>(result: Result<T, Failure>) -> Reply<T> {
    result.map(Json).map_err(|Failure { kind, message }| match kind {
        FailureKind::Invalid | FailureKind::OverBudget | FailureKind::DiskFull => {
            Refusal(AdminError::Invalid(message))
        }
        _ => Refusal(AdminError::Unavailable(message)),
    })
}

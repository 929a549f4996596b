//! The endpoints that `stratum table restore` calls.

use axum::body::Bytes;
use axum::extract::{DefaultBodyLimit, State};
use axum::routing::post;
use axum::{Extension, Router};
use stratum_access::Permit;
use stratum_cluster::Node;
use stratum_stack::{DatasetId, Failure, FailureKind};
use stratum_table::frontend::Restorer;

use super::bulk::{self, BODY_BYTES_MAX, decoded};
use super::http::Reply;

pub(super) fn routes(node: &Node) -> Router<Node> {
    Router::new()
        .route("/v1/restore/table/check", post(check))
        .route("/v1/restore/table/begin", post(begin))
        .route("/v1/restore/table/load", post(load))
        .route("/v1/restore/table/fence", post(fence))
        .route("/v1/restore/table/open", post(open))
        .layer(DefaultBodyLimit::max(BODY_BYTES_MAX))
        .with_state(Restorer::new(node.serve(&node.host().for_clients(), None)))
}

async fn check(State(restorer): State<Restorer>, body: Bytes) -> Reply {
    reply(restorer.check(&decoded::<String>(&body)?).await)
}

async fn begin(State(restorer): State<Restorer>, body: Bytes) -> Reply<DatasetId> {
    reply(restorer.begin(&decoded(&body)?).await)
}

async fn load(State(restorer): State<Restorer>, body: Bytes) -> Reply<u32> {
    let (table, rows) = decoded(&body)?;
    reply(restorer.load(table, rows).await)
}

async fn fence(State(restorer): State<Restorer>, body: Bytes) -> Reply {
    let (table, fences) = decoded(&body)?;
    reply(restorer.fence(table, fences).await)
}

async fn open(
    State(restorer): State<Restorer>,
    Extension(permit): Extension<Permit>,
    body: Bytes,
) -> Reply {
    let (name, table): (String, _) = decoded(&body)?;
    reply(permit.audited(format!("restore table {name}"), restorer.open(&name, table)).await)
}

fn reply<T>(result: Result<T, Failure>) -> Reply<T> {
    bulk::reply(result.map_err(|why| {
        match why.kind {
            FailureKind::NoSuchDataset => FailureKind::Invalid
                .because("the unfinished table was dropped, or another restore has taken its name"),
            _ => why,
        }
    }))
}

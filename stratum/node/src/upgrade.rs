//! The HTTP endpoints that hold an upgrade open, and finalize it.

use axum::Router;
use axum::extract::State;
use axum::routing::post;
use stratum_cluster::Node;

use super::http::reply;

pub(super) fn routes() -> Router<Node> {
    let hold = async |State(node): State<Node>| reply(node.hold_upgrade().await);
    let finalize = async |State(node): State<Node>| reply(node.finalize_upgrade().await);
    Router::new()
        .route("/v1/upgrade/hold", post(hold))
        .route("/v1/upgrade/finalize", post(finalize))
}

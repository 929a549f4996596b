//! The HTTP endpoints that hold an upgrade open, and finalize it.

use axum::Router;
use axum::extract::State;
use axum::routing::post;
use stratum_cluster::Node;
use stratum_stack::Format;

use super::http::reply;

/// It names the format, since a node of the last release would take the order for the upgrade before.
pub fn upgrade_path(order: &str) -> String {
    format!("/v1/upgrade/{}/{order}", Format::NEWEST.number())
}

pub(super) fn routes() -> Router<Node> {
    let hold = async |State(node): State<Node>| reply(node.hold_upgrade().await);
    let finalize = async |State(node): State<Node>| reply(node.finalize_upgrade().await);
    Router::new()
        .route(&upgrade_path("hold"), post(hold))
        .route(&upgrade_path("finalize"), post(finalize))
}

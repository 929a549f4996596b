//! The HTTP endpoints of named instances.

use axum::extract::State;
use axum::routing::post;
use axum::{Extension, Json, Router};
use serde::{Deserialize, Serialize};
use stratum_access::{Keys, Permit, Resource, Right};
use stratum_cluster::backup::InstanceRestoration;
use stratum_cluster::{AdminError, InstanceChange, InstanceStatus, NewInstance, Node};
use stratum_types::LogId;

use super::http::{Reply, reply};

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DropInstance {
    pub name: String,
    /// Spares a namesake that was made on another shard since the caller looked.
    #[serde(default)]
    pub shard: Option<LogId>,
}

/// Those that change something.
pub(super) fn routes() -> Router<Node> {
    Router::new()
        .route("/v1/instances/create", post(create))
        .route("/v1/instances/restore", post(restore))
        .route("/v1/instances/drop", post(drop_instance))
}

/// A caller who may not see the cluster's status sees only the instances that it has a right on.
pub(super) async fn list(
    State(node): State<Node>,
    Extension(permit): Extension<Permit>,
) -> Json<Vec<InstanceStatus>> {
    Json(node.instances(|instance| {
        let name = instance.qualified_name();
        permit.allows(Right::Read, Resource::CLUSTER)
            || permit.allows(Right::Read, Resource { keys: Keys::Any, ..Resource::all_of(&name) })
    }))
}

async fn create(State(node): State<Node>, Json(new): Json<NewInstance>) -> Reply<InstanceChange> {
    reply(node.create_instance(new).await)
}

async fn restore(
    State(node): State<Node>,
    Json(restoration): Json<InstanceRestoration>,
) -> Reply<InstanceChange> {
    reply(super::backups::of(&node).restore_instance(restoration).await)
}

/// Where clients have rights, a drop takes some away, and so succeeds only once every node has heard.
async fn drop_instance(
    State(node): State<Node>,
    Extension(permit): Extension<Permit>,
    Json(DropInstance { name, shard }): Json<DropInstance>,
) -> Reply<InstanceChange> {
    let has_rights = permit.has_certificate() || node.gate().are_users_enabled() != Some(false);
    match node.drop_instance(&name, shard).await {
        Ok(InstanceChange { unconfirmed, .. }) if has_rights && !unconfirmed.is_empty() => {
            let nodes = Vec::from_iter(unconfirmed.keys().map(ToString::to_string)).join(", ");
            reply(Err(AdminError::Unavailable(format!(
                "the drop of {name} is saved, but not confirmed by {nodes}, where its clients may \
                 still be served; bring those back, or drain them if they are gone"
            ))))
        }
        dropped => reply(dropped),
    }
}

//! The HTTP endpoints by which nodes join and leave, and by which a shard gets more or fewer.

use axum::extract::{Path, State};
use axum::routing::{get, post};
use axum::{Json, Router};
use serde::{Deserialize, Serialize};
use stratum_cluster::{Admission, Applicant, Member, Node};
use stratum_types::{LogId, NodeId};

use super::config::{Config, Secret, Tuning};
use super::http::{Reply, reply};

/// All of a new node's config that is not its own. Only one who may do anything anyway gets it.
#[derive(Serialize, Deserialize)]
pub struct Welcome {
    #[serde(flatten)]
    pub admission: Admission,
    pub secret: Secret,
    pub tuning: Tuning,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Drain {
    /// Answers once the node holds nothing.
    Wait,
    Begin,
    Cancel,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Replicas {
    /// Left out, it is the usual number.
    pub count: Option<usize>,
}

pub(super) fn routes(config: &Config) -> Router<Node> {
    let Config { secret, tuning, .. } = config.clone();
    let join = async move |State(node): State<Node>, Json(applicant): Json<Applicant>| {
        reply(node.admit(applicant).await.map(|admission| Welcome { admission, secret, tuning }))
    };
    Router::new()
        .route("/v1/nodes", get(list).post(join))
        .route("/v1/nodes/{id}/drain", post(drain))
        .route("/v1/nodes/{id}/remove", post(remove))
        .route("/v1/shards/{id}/replicas", post(set_replicas))
        .route("/v1/shards/{id}/unpin", post(unpin))
}

async fn list(State(node): State<Node>) -> Json<Vec<Member>> {
    Json(node.members())
}

async fn drain(State(node): State<Node>, Path(id): Path<NodeId>, Json(how): Json<Drain>) -> Reply {
    reply(match how {
        Drain::Wait => node.drain(id).await,
        Drain::Begin => node.begin_drain(id).await,
        Drain::Cancel => node.cancel_drain(id).await,
    })
}

async fn remove(State(node): State<Node>, Path(id): Path<NodeId>) -> Reply {
    reply(node.remove_node(id).await)
}

async fn set_replicas(
    State(node): State<Node>,
    Path(shard): Path<LogId>,
    Json(Replicas { count }): Json<Replicas>,
) -> Reply {
    reply(node.set_replicas(shard, count).await)
}

async fn unpin(State(node): State<Node>, Path(shard): Path<LogId>) -> Reply {
    reply(node.unpin_shard(shard).await)
}

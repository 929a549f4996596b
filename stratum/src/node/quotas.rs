//! The HTTP endpoints of quotas.

use axum::extract::State;
use axum::routing::{get, post};
use axum::{Json, Router};
use serde::{Deserialize, Serialize};
use stratum_cluster::{Node, Quota, Subject, Used};

use super::http::{Reply, reply};

#[derive(Serialize, Deserialize)]
pub struct QuotaInUse {
    pub quota: Quota,
    pub used: Used,
}

pub(super) fn routes() -> Router<Node> {
    Router::new().route("/v1/quotas", get(list).post(set)).route("/v1/quotas/remove", post(remove))
}

async fn list(State(node): State<Node>) -> Reply<Vec<QuotaInUse>> {
    let in_use = |(quota, used)| QuotaInUse { quota, used };
    reply(node.quotas().await.map(|all| all.into_iter().map(in_use).collect()))
}

async fn set(State(node): State<Node>, Json(quota): Json<Quota>) -> Reply<Quota> {
    reply(node.set_quota(quota).await)
}

async fn remove(State(node): State<Node>, Json(subject): Json<Subject>) -> Reply<bool> {
    reply(node.remove_quota(&subject).await)
}

//! The HTTP endpoints of quotas.

use std::net::SocketAddr;

use axum::extract::State;
use axum::routing::{get, post};
use axum::{Json, Router};
use serde::{Deserialize, Serialize};
use stratum_cluster::{AdminError, Node, Quota, QuotaSubject, Used};
use stratum_types::Principal;

use super::http::{Refusal, Reply, reply};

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
    if let QuotaSubject::Client(name) = &quota.subject
        && quota.bytes.is_none()
        && !may_call(&node, name).await?
    {
        return Err(Refusal(AdminError::Invalid(format!(
            "there is no {}; name a client that has a grant, a user, or an address as `stratum top` shows it",
            quota.subject
        ))));
    }
    reply(node.set_quota(quota).await)
}

/// Whether any call could be counted under this name.
async fn may_call(node: &Node, name: &str) -> Result<bool, Refusal> {
    let is_address = format!("{name}:1").parse::<SocketAddr>().is_ok();
    Ok(is_address
        || name == Principal::ROOT
        || node.grants().await.map_err(Refusal)?.get(name).is_some_and(|it| !it.is_empty())
        || node.users().await.map_err(super::grants::refusal)?.users.contains_key(name))
}

async fn remove(State(node): State<Node>, Json(subject): Json<QuotaSubject>) -> Reply<bool> {
    reply(node.remove_quota(&subject).await)
}

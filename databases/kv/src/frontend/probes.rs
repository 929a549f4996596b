//! What health checks ask of an etcd, over gRPC and over HTTP.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Query, State};
use axum::http::StatusCode;
use axum::routing::get;
use axum::{Json, Router};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tonic::Status;

use super::cluster::{ETCD_VERSION, IsOutOfSpace};
use super::local::{Local, ReadTotals};
use super::questions::{Numbered, Question};
use super::{Frontend, no_leader};

const CLUSTER_VERSION: &str = "3.5.0";
const READ_WAIT: Duration = Duration::from_secs(2);

pub(super) fn routes() -> Router<Arc<Frontend>> {
    let version =
        async || Json(json!({ "etcdserver": ETCD_VERSION, "etcdcluster": CLUSTER_VERSION }));
    Router::new()
        .route("/version", get(version))
        .route("/health", get(health))
        .route("/livez", get(async || "ok\n"))
        .route("/readyz", get(readiness))
}

/// Fails unless the replica can answer a linearizable read, and is not about to stop.
#[derive(Serialize, Deserialize)]
pub(super) struct CheckServing;

impl Question for CheckServing {
    type Answer = ();

    async fn answer(self, local: &Local) -> Result<(), Status> {
        let readiness = local.handle.replica().readiness();
        readiness.new_clients.and(readiness.reads).map_err(|_| no_leader())?;
        local.fresh_view().await.map(drop)
    }
}

impl Frontend {
    /// A node refuses calls until it has heard who the users are.
    pub(super) async fn is_serving(self: Arc<Self>) -> bool {
        self.settings.auth.as_ref().is_none_or(|it| it.gate.are_users_enabled().is_some())
            && self.probe(CheckServing).await.is_some()
    }

    async fn probe<Q: Numbered>(&self, question: Q) -> Option<Q::Answer> {
        self.host.timeout(READ_WAIT, self.ask(question)).await.ok()?.ok()
    }
}

async fn health(
    State(frontend): State<Arc<Frontend>>,
    Query(options): Query<Vec<(String, String)>>,
) -> (StatusCode, Json<Value>) {
    let has = |name: &str, value: &str| options.iter().any(|it| it.0 == name && it.1 == value);
    let reason = match frontend.probe(IsOutOfSpace).await {
        Some(true) if !has("exclude", "NOSPACE") => "ALARM NOSPACE",
        Some(_)
            if has("serializable", "true") && frontend.probe(ReadTotals::Stale).await.is_some()
                || frontend.is_serving().await =>
        {
            ""
        }
        _ => "RAFT NO LEADER",
    };
    let code = if reason.is_empty() { StatusCode::OK } else { StatusCode::SERVICE_UNAVAILABLE };
    (code, Json(json!({ "health": reason.is_empty().to_string(), "reason": reason })))
}

async fn readiness(State(frontend): State<Arc<Frontend>>) -> (StatusCode, &'static str) {
    match frontend.is_serving().await {
        true => (StatusCode::OK, "ok\n"),
        false => (StatusCode::SERVICE_UNAVAILABLE, "this node cannot answer a linearizable read\n"),
    }
}

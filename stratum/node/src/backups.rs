//! The HTTP endpoints of backups.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Query, State};
use axum::routing::post;
use axum::{Json, Router};
use serde::Deserialize;
use stratum_cluster::Node;
use stratum_cluster::backup::{
    BackupStatus, Backups, Fate, Named, Plan, Restoration, Restored, Waited,
};
use stratum_services::backup::BackupId;
use stratum_stack::WallTime;

use super::http::{Refusal, Reply, reply};

pub(super) fn of(node: &Node) -> Backups {
    Backups::new(node.clone(), Arc::new(crate::archive::open))
}

pub(super) fn routes(node: &Node) -> Router<Node> {
    Router::new()
        .route("/v1/backup/start", post(start))
        .route("/v1/backup/stop", post(stop))
        .route("/v1/backup/status", post(status))
        .route("/v1/backup/wait", post(wait))
        .route("/v1/backup/fate", post(fate))
        .route("/v1/restore", post(restore))
        .with_state(of(node))
}

#[derive(Deserialize)]
struct StartOptions {
    /// The plan's `keep` is only a default, which must not delete what the running plan keeps.
    #[serde(default)]
    keep_is_default: bool,
}

async fn start(
    State(backups): State<Backups>,
    Query(options): Query<StartOptions>,
    Json(mut plan): Json<Plan>,
) -> Reply {
    if options.keep_is_default
        && let Some(keep) = backups.keep().await.map_err(Refusal)?
    {
        plan.schedule.keep = plan.schedule.keep.max(keep);
    }
    reply(backups.start(plan).await)
}

async fn stop(State(backups): State<Backups>) -> Reply {
    reply(backups.stop().await)
}

#[derive(Deserialize)]
struct StatusOptions {
    restorable: Option<WallTime>,
}

async fn status(
    State(backups): State<Backups>,
    Query(options): Query<StatusOptions>,
) -> Reply<BackupStatus> {
    reply(backups.status(options.restorable).await)
}

#[derive(Deserialize)]
struct WaitOptions {
    timeout_ms: u32,
}

async fn wait(State(backups): State<Backups>, Query(options): Query<WaitOptions>) -> Reply<Waited> {
    reply(backups.wait(Duration::from_millis(options.timeout_ms.into())).await)
}

async fn fate(
    State(backups): State<Backups>,
    Json((backup, named)): Json<(BackupId, Named)>,
) -> Reply<Option<Fate>> {
    reply(backups.fate(backup, &named).await)
}

async fn restore(
    State(backups): State<Backups>,
    Json(restoration): Json<Restoration>,
) -> Reply<Restored> {
    reply(backups.restore(restoration).await)
}

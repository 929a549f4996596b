//! The HTTP endpoints. A failure is a status code and a sentence.

use axum::extract::{Path, State};
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Json, Router};
use serde::{Deserialize, Serialize};
use stratum_cluster::{
    AdminError, Founding, Node, Overview, Purpose, Recovered, ShardStatus, Verification,
};
use stratum_log::{Chain, Change};
use stratum_types::{LogId, NodeId};

use super::config::Config;

const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// All but those that `needs.rs` lists are for the cluster's administrators.
pub(super) fn routes(node: Node, config: &Config) -> Router {
    Router::new()
        .route("/healthz", get(health))
        .route("/metrics", get(metrics))
        .route("/v1/status", get(status))
        .route("/v1/init", post(init))
        .route("/v1/recover", post(recover))
        .route("/v1/losses", post(assess_losses))
        .route("/v1/verify", post(verify))
        .route("/v1/shards/{id}/chain", get(chain))
        .route("/v1/shards/{id}/seal", post(seal))
        .route("/v1/shards/{id}/split", post(split_shard))
        .route("/v1/shards/{id}/switch", post(switch_log))
        .route("/v1/shards/{id}/move", post(move_shard))
        .route("/v1/shards/{id}/layers/{layer}", post(switch_layer))
        .merge(super::grants::routes())
        .merge(super::backups::routes(&node))
        .merge(super::members::routes(config))
        .with_state(node)
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Status {
    /// Whose view this is.
    pub node: NodeId,
    pub meta_store: stratum_meta::Status,
    /// Why the MetaStore is down for everyone, if it is.
    pub meta_store_down: Option<String>,
    pub shards: Vec<Shard>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Shard {
    pub databases: Vec<String>,
    pub tables: Vec<String>,
    #[serde(flatten)]
    pub status: ShardStatus,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Verified {
    pub ok: bool,
    pub shards: Vec<Verification>,
}

/// The body of a seal, which may be left out.
#[derive(Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Seal {
    pub sequencer: Option<NodeId>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Move {
    pub nodes: Vec<NodeId>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LogSwitch {
    /// A kind of loglet.
    pub to: String,
    pub only_on: Option<NodeId>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Switch {
    pub on: bool,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Consent {
    pub accept_loss: bool,
}

pub(super) struct Refusal(pub AdminError);

pub(super) type Reply<T = ()> = Result<Json<T>, Refusal>;

impl IntoResponse for Refusal {
    fn into_response(self) -> Response {
        let code = match self.0 {
            AdminError::NotFound(_) => StatusCode::NOT_FOUND,
            AdminError::Invalid(_) => StatusCode::BAD_REQUEST,
            AdminError::Unavailable(_) => StatusCode::SERVICE_UNAVAILABLE,
        };
        (code, format!("{}\n", self.0)).into_response()
    }
}

pub(super) fn reply<T>(result: Result<T, AdminError>) -> Reply<T> {
    result.map(Json).map_err(Refusal)
}

async fn health(State(node): State<Node>) -> Result<&'static str, Refusal> {
    node.health().await.map(|()| "ok\n").map_err(|why| Refusal(AdminError::Unavailable(why)))
}

async fn metrics(State(node): State<Node>) -> impl IntoResponse {
    ([(header::CONTENT_TYPE, OPEN_METRICS)], node.host().metrics().render())
}

async fn status(State(node): State<Node>) -> Json<Status> {
    let describe = |status: ShardStatus| {
        let databases: &[&str] = match status.purpose {
            Purpose::HOME => &["table", "namespace", "kv"],
            Purpose::Databases(_) => &["table"],
            Purpose::Bare(_) => &[],
        };
        let tables = status.datasets.get("table").cloned().unwrap_or_default();
        Shard { databases: databases.iter().map(|&name| name.into()).collect(), tables, status }
    };
    let Overview { meta_store, meta_store_down, shards } = node.overview().await;
    let shards = shards.into_iter().map(describe).collect();
    Json(Status { node: node.id(), meta_store, meta_store_down, shards })
}

async fn assess_losses(State(node): State<Node>) -> Json<Overview> {
    Json(node.assess_losses().await)
}

async fn recover(State(node): State<Node>, Json(consent): Json<Consent>) -> Reply<Recovered> {
    if !consent.accept_loss {
        return Err(Refusal(AdminError::Invalid("`accept_loss` must be true".into())));
    }
    reply(node.recover().await)
}

async fn init(State(node): State<Node>, Json(founding): Json<Founding>) -> Reply {
    reply(node.found(founding).await)
}

async fn verify(State(node): State<Node>) -> Json<Verified> {
    let shards = node.verify().await;
    Json(Verified { ok: !shards.is_empty() && shards.iter().all(|shard| shard.ok), shards })
}

async fn chain(State(node): State<Node>, Path(shard): Path<LogId>) -> Reply<Chain> {
    reply(node.chain(shard).await)
}

async fn seal(
    State(node): State<Node>,
    Path(shard): Path<LogId>,
    body: Option<Json<Seal>>,
) -> Reply {
    let Json(Seal { sequencer }) = body.unwrap_or_default();
    reply(
        node.reconfigure(shard, Change { sequencer, ..Change::because("an operator asked") }).await,
    )
}

async fn split_shard(State(node): State<Node>, Path(shard): Path<LogId>) -> Reply<LogId> {
    reply(node.split_shard(shard).await)
}

async fn move_shard(
    State(node): State<Node>,
    Path(shard): Path<LogId>,
    Json(to): Json<Move>,
) -> Reply {
    reply(node.move_shard(shard, to.nodes).await)
}

async fn switch_log(
    State(node): State<Node>,
    Path(shard): Path<LogId>,
    Json(LogSwitch { to, only_on }): Json<LogSwitch>,
) -> Reply {
    reply(node.switch_log(shard, to, only_on).await)
}

async fn switch_layer(
    State(node): State<Node>,
    Path((shard, layer)): Path<(LogId, String)>,
    Json(Switch { on }): Json<Switch>,
) -> Reply {
    reply(node.switch_layer(shard, layer, on).await)
}

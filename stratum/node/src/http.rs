//! The HTTP endpoints. A failure is a status code and a sentence.

use std::collections::{BTreeMap, BTreeSet};

use axum::extract::{Path, Request, State};
use axum::http::{StatusCode, header};
use axum::middleware::{Next, from_fn, from_fn_with_state};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Json, Router};
use serde::{Deserialize, Serialize};
use stratum_cluster::{
    AdminError, Consent, Event, Founding, Node, NodeStatus, OperatorClock, Overview, Purpose,
    Recovered, ReplicaFigures, Resumed, ShardStatus, SkipRequest, Verification,
};
use stratum_host::{Host, WallTime};
use stratum_log::{Chain, Change};
use stratum_types::{LogId, NodeId};

use super::config::Config;
use super::findings::{self, Finding};
use super::shared_pages::shared;

pub(super) const PROMETHEUS_TEXT: &str = "text/plain; version=0.0.4; charset=utf-8";

/// All but those that `needs.rs` lists are for the cluster's administrators.
pub(super) fn routes(node: Node, config: &Config, threads: &Host) -> Router {
    Router::new()
        .route("/healthz", shared(threads, get(health)))
        .route("/readyz", shared(threads, get(readiness)))
        .route("/metrics", shared(threads, get(metrics)))
        .route("/v1/status", shared(threads, get(status)))
        .route("/v1/history", shared(threads, get(history)))
        .route("/v1/shards/{id}/chain", shared(threads, get(chain)))
        .route("/v1/shards/{id}/figures", shared(threads, get(figures)))
        .route("/v1/instances", get(super::instances::list))
        .merge(super::top::routes(&node, threads))
        .merge(super::tree::routes(&node))
        .merge(super::imports::routes(&node, &config.tuning))
        .merge(super::table_restores::routes(&node))
        .merge(super::console::routes())
        .merge(administration(&node, config))
        .with_state(node)
}

fn administration(node: &Node, config: &Config) -> Router<Node> {
    Router::new()
        .route("/v1/init", post(init))
        .route("/v1/allow-growth", post(allow_growth))
        .route("/v1/resume", post(resume))
        .route("/v1/recover", post(recover))
        .route("/v1/losses", post(assess_losses))
        .route("/v1/verify", post(verify))
        .route("/v1/shards/{id}/seal", post(seal))
        .route("/v1/shards/{id}/skip", post(skip_entry))
        .route("/v1/shards/{id}/split", post(split_shard))
        .route("/v1/shards/{id}/switch", post(switch_log))
        .route("/v1/shards/{id}/move", post(move_shard))
        .route("/v1/shards/{id}/layers/{layer}", post(switch_layer))
        .route("/v1/layers/{layer}", post(switch_layer_everywhere))
        .merge(super::grants::routes())
        .merge(super::quotas::routes())
        .merge(super::instances::routes())
        .merge(super::backups::routes(node))
        .merge(super::members::routes(config))
        .merge(super::upgrade::routes())
        .route_layer(from_fn_with_state(node.clone(), super::tickets::with_ticket))
        .route_layer(from_fn_with_state(node.host().clone(), on_control_thread))
        .route_layer(from_fn(super::audit::log_changes))
}

/// What changes the cluster runs where the protocols do, as it does in a simulation.
async fn on_control_thread(State(host): State<Host>, request: Request, next: Next) -> Response {
    host.run(next.run(request)).await
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Status {
    /// Whose view this is.
    pub node: NodeId,
    pub cluster: String,
    /// Of the process that answered.
    #[serde(default)]
    pub pid: u32,
    /// What is wrong or under way, worst first.
    pub findings: Vec<Finding>,
    pub meta_store: stratum_meta::Status,
    /// Why the MetaStore is down for everyone, if it is.
    pub meta_store_down: Option<String>,
    pub nodes: Vec<NodeStatus>,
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
pub struct Recover {
    pub accept_loss: bool,
    /// The node whose store each of these shards goes on from.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub from: BTreeMap<LogId, NodeId>,
    /// New tokens are above this too.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub floor: Option<u64>,
    /// What the caller's wall clock shows. It is needed unless there is a `floor`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub now: Option<WallTime>,
}

#[derive(Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Resume {
    pub without: BTreeSet<NodeId>,
}

pub(super) struct Refusal(pub AdminError);

pub(super) type Reply<T = ()> = Result<Json<T>, Refusal>;

impl IntoResponse for Refusal {
    fn into_response(self) -> Response {
        let code = match self.0 {
            AdminError::NotFound(_) => StatusCode::NOT_FOUND,
            AdminError::Invalid(_) => StatusCode::BAD_REQUEST,
            AdminError::Unavailable(_) | AdminError::NoRoom(_) => StatusCode::SERVICE_UNAVAILABLE,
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

async fn readiness(State(node): State<Node>) -> Result<&'static str, Refusal> {
    node.check_takes_clients().map(|()| "ok\n").map_err(|why| Refusal(AdminError::Unavailable(why)))
}

async fn metrics(State(node): State<Node>) -> impl IntoResponse {
    ([(header::CONTENT_TYPE, PROMETHEUS_TEXT)], metrics_page(&node).await)
}

pub(super) async fn metrics_page(node: &Node) -> String {
    node.set_gauges();
    let metrics = node.host().metrics().clone();
    let page = node.host().unblock(move || metrics.render() + &super::process_metrics::render());
    page.await + &node.usage_metrics().await
}

async fn status(State(node): State<Node>) -> Json<Status> {
    let overview = node.overview().await;
    let findings = findings::of(&overview);
    let Overview { meta_store, meta_store_down, nodes, shards, .. } = overview;
    let apart = node.databases_apart_from_home();
    let describe = |status: ShardStatus| {
        let tables = status.datasets.get("table").cloned().unwrap_or_default();
        let mut databases = databases_on(&status);
        databases.retain(|it| status.purpose != Purpose::HOME || !apart.contains(it));
        Shard { databases, tables, status }
    };
    let shards = shards.into_iter().map(describe).collect();
    let (node, cluster) = (node.id(), node.peers().identity().cluster.clone());
    let pid = std::process::id();
    Json(Status { node, cluster, pid, findings, meta_store, meta_store_down, nodes, shards })
}

/// Ours are named even while no replica answers. An extension's are known only from its replicas.
fn databases_on(shard: &ShardStatus) -> Vec<String> {
    let (ours, others): (&[&str], Vec<_>) = match shard.purpose {
        Purpose::HOME => (&["table", "namespace", "kv"], shard.stack_top.iter().collect()),
        Purpose::Databases(_) => (&["table"], shard.datasets.keys().collect()),
        Purpose::Bare(_) => (&[], Vec::new()),
        Purpose::Instance(ref instance) => return vec![instance.qualified_name()],
    };
    let others = others.into_iter().map(String::as_str).filter(|name| !ours.contains(name));
    ours.iter().copied().chain(others).map(String::from).collect()
}

async fn history(State(node): State<Node>) -> Json<Vec<Event>> {
    Json(node.history())
}

async fn figures(State(node): State<Node>, Path(shard): Path<LogId>) -> Reply<Vec<ReplicaFigures>> {
    reply(node.inspect(shard).await)
}

async fn resume(
    State(node): State<Node>,
    Json(Resume { without }): Json<Resume>,
) -> Reply<Resumed> {
    reply(node.resume(&without).await)
}

async fn assess_losses(State(node): State<Node>) -> Json<Overview> {
    Json(node.assess_losses().await)
}

async fn recover(State(node): State<Node>, Json(request): Json<Recover>) -> Reply<Recovered> {
    let Recover { accept_loss, from, floor, now } = request;
    if !accept_loss {
        return Err(Refusal(AdminError::Invalid("`accept_loss` must be true".into())));
    }
    if floor.is_none() && now.is_none() {
        let why = "the request has neither `floor` nor `now`, its sender's time in milliseconds \
                   since 1970; upgrade the program that gives this command";
        return Err(Refusal(AdminError::Invalid(why.into())));
    }
    let witness = now.filter(|_| floor.is_none()).map(|it| OperatorClock::showing(it, node.host()));
    reply(node.recover_with(Consent { from, floor: floor.unwrap_or(0), witness }).await)
}

async fn init(State(node): State<Node>, Json(founding): Json<Founding>) -> Reply {
    reply(node.found(founding).await)
}

async fn allow_growth(State(node): State<Node>) -> Reply {
    reply(node.allow_growth().await)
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

async fn skip_entry(
    State(node): State<Node>,
    Path(shard): Path<LogId>,
    Json(request): Json<SkipRequest>,
) -> Reply<Vec<NodeId>> {
    reply(node.skip_entry(shard, request).await)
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

async fn switch_layer_everywhere(
    State(node): State<Node>,
    Path(layer): Path<String>,
    Json(Switch { on }): Json<Switch>,
) -> Reply<Vec<LogId>> {
    reply(node.switch_layer_everywhere(layer, on).await.map(Vec::from_iter))
}

async fn switch_layer(
    State(node): State<Node>,
    Path((shard, layer)): Path<(LogId, String)>,
    Json(Switch { on }): Json<Switch>,
) -> Reply {
    reply(node.switch_layer(shard, layer, on).await)
}

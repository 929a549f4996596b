//! `/v1/restore/table`, which `stratum table restore` calls. A request's body is in the wire encoding,
//! since it is mostly users' bytes. Each may be repeated, at any node.

use axum::body::Bytes;
use axum::extract::{DefaultBodyLimit, State};
use axum::routing::post;
use axum::{Extension, Router};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use stratum_access::Permit;
use stratum_cluster::backup::Source;
use stratum_cluster::{AdminError, Node};
use stratum_serving::Served;
use stratum_stack::{DatasetId, Failure, FailureKind};
use stratum_table::frontend::Restorer;
use stratum_table::{SavedRow, Settings, Table};
use stratum_types::wire;

use super::http::Reply;
use super::imports::{BODY_BYTES_MAX, reply};

/// A name that no finished table has.
#[derive(Serialize, Deserialize)]
pub struct Vacancy {
    pub revision: u64,
    pub unfinished: Option<Unfinished>,
}

#[derive(Serialize, Deserialize)]
pub struct Unfinished {
    pub table: DatasetId,
    pub what: String,
    /// It has all of its rows, so it only remains to finish it.
    pub is_loaded: bool,
}

#[derive(Serialize, Deserialize)]
pub struct Beginning {
    pub name: String,
    /// That of the [`Vacancy`], so that a request that arrives late changes nothing.
    pub revision: u64,
    /// Zero for the cluster's usual number.
    pub shards: u32,
    /// Random, and the same in each repeat.
    pub operation: u64,
    pub what: String,
    pub source: Option<Source>,
}

#[derive(Clone)]
struct Restores {
    node: Node,
    served: Served<Table>,
    restorer: Restorer,
}

pub(super) fn routes(node: &Node) -> Router<Node> {
    let served = node.serve::<Table>(&node.host().for_clients(), None);
    Router::new()
        .route("/v1/restore/table/check", post(check))
        .route("/v1/restore/table/begin", post(begin))
        .route("/v1/restore/table/load", post(load))
        .route("/v1/restore/table/finish", post(finish))
        .route("/v1/restore/table/obstacles", post(obstacles))
        .route("/v1/restore/table/abandon", post(abandon))
        .layer(DefaultBodyLimit::max(BODY_BYTES_MAX))
        .with_state(Restores {
            node: node.clone(),
            restorer: Restorer::new(served.clone()),
            served,
        })
}

async fn check(State(restores): State<Restores>, body: Bytes) -> Reply<Vacancy> {
    reply(async { restores.check(&decode::<String>(&body)?).await }.await)
}

async fn begin(
    State(Restores { node, .. }): State<Restores>,
    Extension(permit): Extension<Permit>,
    body: Bytes,
) -> Reply<DatasetId> {
    let beginning = async {
        let Beginning { name, revision, shards, operation, what, source } = decode(&body)?;
        Restorer::check_name(&name)?;
        let action = format!("/v1/restore/table/begin {name:?} {what:?}");
        let making = async {
            if let Some(source) = source {
                node.raise_token_floor_above(source).await.map_err(|why| match why {
                    AdminError::Invalid(why) => FailureKind::Invalid.because(why),
                    why => FailureKind::Unavailable.because(why.to_string()),
                })?;
            }
            node.begin_dataset::<Table>((&name, revision), shards, operation, what).await
        };
        permit.audited(action, making).await
    };
    reply(beginning.await)
}

async fn load(State(restores): State<Restores>, body: Bytes) -> Reply {
    let loading = async {
        let (table, rows): (DatasetId, Vec<SavedRow>) = decode(&body)?;
        let polled = restores.node.poll_members_clocks().await;
        let now = polled.map_err(|why| FailureKind::Unavailable.because(why))?.earliest;
        restores.restorer.load(table, &rows, now).await
    };
    reply(loading.await.map_err(explain_drop))
}

/// Says whether the table is open. Until then it must be called again.
async fn finish(State(restores): State<Restores>, body: Bytes) -> Reply<bool> {
    let finishing = async {
        let (name, table, settings): (String, _, _) = decode(&body)?;
        restores.finish(&name, table, settings).await
    };
    reply(finishing.await.map_err(explain_drop))
}

async fn obstacles(State(restores): State<Restores>, body: Bytes) -> Reply<Vec<String>> {
    reply(async { restores.restorer.obstacles(&decode::<String>(&body)?).await }.await)
}

async fn abandon(
    State(restores): State<Restores>,
    Extension(permit): Extension<Permit>,
    body: Bytes,
) -> Reply {
    let abandoning = async {
        let (name, table): (String, _) = decode(&body)?;
        let action = format!("/v1/restore/table/abandon {name:?}");
        permit.audited(action, restores.served.drop_unfinished(&name, table)).await
    };
    reply(abandoning.await)
}

impl Restores {
    async fn check(&self, name: &str) -> Result<Vacancy, Failure> {
        Restorer::check_name(name)?;
        let revision = self.served.revision(name).await?;
        let found = self.served.find_latest(name).await?;
        self.node.check_has_operations().await?;
        let Some(table) = found else { return Ok(Vacancy { revision, unfinished: None }) };
        let taken = || format!("there is already a table {name:?}; name another with --to");
        let (notes, operation) = (&table.notes, table.notes.operation.as_ref());
        let operation = operation.ok_or_else(|| FailureKind::Invalid.because(taken()))?;
        let is_loaded = !(notes.is_loading()
            || notes.configuration.is_dropped
            || self.node.has_recovered_since(operation).await?);
        let unfinished = Unfinished { table: table.id, what: operation.what.clone(), is_loaded };
        Ok(Vacancy { revision, unfinished: Some(unfinished) })
    }

    async fn finish(&self, name: &str, id: DatasetId, saved: Settings) -> Result<bool, Failure> {
        let table = self.restorer.end_loading(name, id, saved).await?;
        let Some(operation) = &table.notes.operation else { return Ok(true) };
        let is_built = self.restorer.has_built_indexes(&table).await?;
        // Only now, since a shard that had lost rows could not have answered without a recovery.
        if self.node.has_recovered_since(operation).await? {
            let why = "the cluster was recovered or restored meanwhile, so the table may lack rows";
            return Err(FailureKind::Invalid.because(why));
        }
        Ok(is_built && self.served.open(name, &table).await?)
    }
}

fn decode<T: DeserializeOwned>(body: &[u8]) -> Result<T, Failure> {
    let why = "that is no step of a table's restore; use this node's build";
    wire::decode_message(body).map_err(|_| FailureKind::Invalid.because(why))
}

fn explain_drop(failure: Failure) -> Failure {
    let why = "the unfinished table was dropped meanwhile, or another restore took its name";
    match failure.kind {
        FailureKind::NoSuchDataset => FailureKind::Invalid.because(why),
        _ => failure,
    }
}

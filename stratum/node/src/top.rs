//! `GET /v1/top` and `GET /v1/traffic`: the cluster's busiest keys, tables and clients, and its last hour.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Path, State};
use axum::routing::get;
use axum::{Extension, Json, Router};
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use stratum_access::{Keys, Permit, Resource, Right};
use stratum_cluster::{Gathered, HotKey, Node, TOP_WINDOW, TRAFFIC_STEP, Tally, Top, TrafficPoint};
use stratum_host::{Host, Instant, WallTime};
use stratum_kv::Kv;
use stratum_namespace::Namespace;
use stratum_namespace::frontend::IsListed;
use stratum_serving::{CALL_UNIT_BYTES, Collection, SAMPLED_KEY_BYTES_MAX, Served};
use stratum_stack::Database;
use stratum_table_api::json::text_or_bytes;
use stratum_types::NodeId;
use tokio::sync::{Mutex, oneshot};

use super::shared_pages::shared;

/// Callers share one survey of the nodes for this long.
const FRESH_FOR: Duration = Duration::from_millis(500);
/// For learning who may see a key. If that takes longer, the key is hidden.
const RIGHTS_WAIT: Duration = Duration::from_secs(1);

/// Each list has the busiest first.
#[derive(Debug, Serialize, Deserialize)]
pub struct Busiest {
    /// Rates are averages over so many of the last seconds.
    pub seconds: u64,
    /// The nodes whose calls are left out.
    pub silent: BTreeSet<NodeId>,
    pub all: Rates,
    pub keys: Vec<BusyKey>,
    pub tables: Vec<BusyTable>,
    pub clients: Vec<BusyClient>,
}

/// Calls a second, and latencies in seconds. Reads and writes are those that were answered.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Rates {
    pub calls: f64,
    /// Of their requests and answers.
    pub bytes: f64,
    pub reads: f64,
    pub writes: f64,
    pub errors: f64,
    pub read_p99: Option<f64>,
    pub write_p99: Option<f64>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct BusyKey {
    #[serde(flatten)]
    pub collection: Collection,
    /// Text, or `{"hex": …}`. There is none if the caller may not see it.
    pub key: Option<Value>,
    /// It stands for all keys that begin so.
    pub is_cut: bool,
    /// The sort key that has most of a partition's calls, if one does.
    pub row: Option<Value>,
    /// Who calls it most, and what part of its calls those are.
    pub client: String,
    pub client_share: f64,
    #[serde(flatten)]
    pub rates: Rates,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct BusyTable {
    #[serde(flatten)]
    pub collection: Collection,
    /// Of one copy.
    pub disk_bytes: Option<u64>,
    #[serde(flatten)]
    pub rates: Rates,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct BusyClient {
    pub client: String,
    #[serde(flatten)]
    pub rates: Rates,
}

#[derive(Serialize)]
struct Traffic {
    step_seconds: u64,
    silent: BTreeSet<NodeId>,
    points: Vec<Point>,
}

#[derive(Serialize)]
struct Point {
    at: WallTime,
    #[serde(flatten)]
    rates: Rates,
}

struct Surveyor {
    node: Node,
    namespace: Served<Namespace>,
    threads: Host,
    last: Arc<Mutex<Arc<Survey>>>,
}

#[derive(Default)]
struct Survey {
    fresh_until: Instant,
    top: Gathered<Top>,
    /// For each key, whether an ACL or a password guards its name, besides the grants.
    guards: Vec<Guard>,
}

#[derive(Clone, Copy)]
enum Guard {
    None,
    /// A caller with no certificate would have to log in, which this port does not offer.
    Password,
    /// Only the cluster's administrators see it, who could read it in a backup too.
    Acl,
}

pub(super) fn routes(node: &Node, threads: &Host) -> Router<Node> {
    let namespace = node.serve::<Namespace>(node.host(), None).answering::<IsListed>();
    let surveyor =
        Surveyor { node: node.clone(), namespace, threads: threads.clone(), last: Arc::default() };
    Router::new()
        .route("/v1/top", get(top))
        .with_state(Arc::new(surveyor))
        .route("/v1/traffic", shared(threads, get(traffic)))
        .route("/v1/traffic/{database}", shared(threads, get(traffic)))
}

async fn traffic(State(node): State<Node>, database: Option<Path<String>>) -> Json<Traffic> {
    let Gathered { sum, silent } = node.traffic(database.map(|it| it.0)).await;
    let point =
        |it: &TrafficPoint| Point { at: it.from, rates: Rates::of(&it.tally, TRAFFIC_STEP) };
    let points = sum.iter().map(point).collect();
    Json(Traffic { step_seconds: TRAFFIC_STEP.as_secs(), silent, points })
}

async fn top(
    State(surveyor): State<Arc<Surveyor>>,
    Extension(permit): Extension<Permit>,
) -> Json<Busiest> {
    let Survey { top: Gathered { sum: top, silent }, guards, .. } = &*surveyor.survey().await;
    let keys = top.keys.iter().zip(guards).map(|(((collection, key), hot), &guard)| {
        busy_key(collection, key, hot, may_see(&permit, collection, key, guard))
    });
    let clients = top.clients.iter().map(|(client, tally)| BusyClient {
        client: client.clone(),
        rates: Rates::of(tally, TOP_WINDOW),
    });
    let collections = BTreeSet::from_iter(top.collections.keys().chain(top.disk_bytes.keys()));
    let mut tables = Vec::from_iter(collections.into_iter().map(|it| BusyTable {
        collection: it.clone(),
        disk_bytes: top.disk_bytes.get(it).copied(),
        rates: Rates::of(top.collections.get(it).unwrap_or(&Tally::default()), TOP_WINDOW),
    }));
    tables.sort_by_key(|it| Reverse(it.disk_bytes));
    Json(Busiest {
        seconds: TOP_WINDOW.as_secs(),
        silent: silent.clone(),
        all: Rates::of(&top.all, TOP_WINDOW),
        keys: busiest_first(keys.collect(), |it| it.rates),
        tables: busiest_first(tables, |it| it.rates),
        clients: busiest_first(clients.collect(), |it| it.rates),
    })
}

fn busiest_first<T>(mut all: Vec<T>, rates: impl Fn(&T) -> Rates) -> Vec<T> {
    let load = |it: &T| rates(it).calls + rates(it).bytes / CALL_UNIT_BYTES as f64;
    all.sort_by(|one, other| load(other).total_cmp(&load(one)));
    all.truncate(Top::NAMES_MAX);
    all
}

fn may_see(permit: &Permit, collection: &Collection, key: &[u8], guard: Guard) -> bool {
    let Collection { database, table } = collection;
    permit.allows(Right::Read, Resource { database, name: table, keys: Keys::One(key) })
        && match guard {
            Guard::None => true,
            Guard::Password => permit.has_certificate(),
            Guard::Acl => {
                permit.has_certificate() && permit.allows(Right::Admin, Resource::CLUSTER)
            }
        }
}

fn busy_key(collection: &Collection, key: &[u8], hot: &HotKey, is_shown: bool) -> BusyKey {
    fn largest<Name>(shares: &BTreeMap<Name, u64>, all: u64) -> Option<(&Name, f64)> {
        let (name, &calls) = shares.iter().max_by_key(|&(_, calls)| calls)?;
        Some((name, calls as f64 / all as f64))
    }
    let (client, client_share) = largest(&hot.clients, hot.tally.calls).unzip();
    let row = largest(&hot.rows, hot.tally.calls);
    let row = row.filter(|&(row, share)| is_shown && !row.is_empty() && share > 0.5);
    BusyKey {
        collection: collection.clone(),
        key: is_shown.then(|| text_or_bytes(key)),
        is_cut: is_shown && key.len() == SAMPLED_KEY_BYTES_MAX,
        row: row.map(|(row, _)| text_or_bytes(row)),
        client: client.cloned().unwrap_or_default(),
        client_share: client_share.unwrap_or_default(),
        rates: Rates::of(&hot.tally, TOP_WINDOW),
    }
}

impl Rates {
    fn of(Tally { calls, bytes, errors, reads, writes }: &Tally, time: Duration) -> Self {
        let (read_p99, write_p99) = (reads.p99(), writes.p99());
        let [calls, bytes, errors, reads, writes] =
            [*calls, *bytes, *errors, reads.count(), writes.count()]
                .map(|count| count as f64 / time.as_secs_f64());
        Self { calls, bytes, reads, writes, errors, read_p99, write_p99 }
    }
}

impl Surveyor {
    /// It runs in a task, so that callers who hang up cannot have the nodes asked again and again.
    async fn survey(self: Arc<Self>) -> Arc<Survey> {
        let (threads, mut last) = (self.threads.clone(), self.last.clone().lock_owned().await);
        if threads.now() < last.fresh_until {
            return last.clone();
        }
        let (done, surveyed) = oneshot::channel();
        let surveying = async move {
            let top = self.node.top().await;
            let guards = join_all(top.sum.keys.keys().map(|it| self.guard_of(it))).await;
            *last = Arc::new(Survey { fresh_until: self.threads.now() + FRESH_FOR, top, guards });
            let _ = done.send(last.clone());
        };
        threads.spawn(surveying).detach();
        surveyed.await.unwrap_or_default()
    }

    async fn guard_of(&self, (collection, key): &(Collection, Vec<u8>)) -> Guard {
        let host = self.node.host();
        match collection.database.split('/').next() {
            Some(Kv::NAME) => match host.timeout(RIGHTS_WAIT, self.node.gate().users()).await {
                Ok(users) if !users.is_enabled => Guard::None,
                _ => Guard::Password,
            },
            Some(Namespace::NAME) => match self.is_listed(collection, key).await {
                Some(true) => Guard::None,
                _ => Guard::Acl,
            },
            _ => Guard::None,
        }
    }

    async fn is_listed(&self, instance: &Collection, path: &[u8]) -> Option<bool> {
        let namespace = self.namespace.on_shard(self.node.shard_of_instance(&instance.database)?);
        let path = String::from_utf8_lossy(path).into_owned();
        namespace.within(RIGHTS_WAIT).read(IsListed { path }).await.ok()
    }
}

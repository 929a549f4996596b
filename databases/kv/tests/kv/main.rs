//! What a comparison with etcd cannot show: limits, compaction's work, slow watchers and late
//! calls. The rest is in `stratum/tests/processes/kv.rs` and `testing/sim/src/stack/kv`.

mod compaction;
mod crowds;
mod gateways;
mod imports;
mod large_deletions;
mod leases;
mod limits;
mod links;
mod listings;
mod locks;
mod probes;
mod slow_seeks;
mod watches;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use stratum_access::Budget;
use stratum_host::Task;
use stratum_host::sim::Sim;
use stratum_kv::frontend::{Auth, Frontend, Settings};
use stratum_kv::{Kv, pb};
use stratum_layers::batching::Batching;
use stratum_layers::jobs::Jobs;
use stratum_layers::liveness::Liveness;
use stratum_layers::quota::{DiskPressure, Quota};
use stratum_layers::sessions::Sessions;
use stratum_layers::time::Time;
use stratum_services::snapshot::Snapshot;
use stratum_serving::stream::Payers;
use stratum_serving::testing::serve_among;
use stratum_stack::testing::TestShard;
use stratum_stack::{Format, Stack};
use stratum_types::NodeId;

const HISTORY: Duration = Duration::from_secs(600);
const LEASES_MAX: u64 = 2000;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Route {
    Direct,
    /// The gateway is on the replica's own node, so that each fault befalls both.
    ByGateway,
}

struct Rig {
    route: Route,
    sim: Sim,
    shard: TestShard,
    frontend: Arc<Frontend>,
    open: Task,
    newest_format: Arc<Mutex<Format>>,
}

/// Runs a test against the frontend of one of three replicas, by each route.
fn simulate(test: impl AsyncFn(Rig)) {
    for route in [Route::Direct, Route::ByGateway] {
        simulate_by(route, Format::NEWEST, &test);
    }
}

/// By the direct route, with a build that has no later format. Tests that count all of a store's rows
/// use it too, since the sessions layer keeps some for a gateway's writes.
fn simulate_in(format: Format, test: impl AsyncFnOnce(Rig)) {
    simulate_by(Route::Direct, format, test);
}

fn simulate_by(route: Route, format: Format, test: impl AsyncFnOnce(Rig)) {
    println!("{route:?}");
    let sim = Sim::new(0);
    sim.set_time_limit(10 * HISTORY);
    sim.clone().run(async move {
        let newest_format = Arc::new(Mutex::new(format));
        let build = newest_format.clone();
        let stack = move |parts| {
            Stack::over(parts)
                .service(Snapshot::with(Default::default()))
                .layer(DiskPressure::new)
                .layer(Time::new)
                .layer(Jobs::new)
                .layer(Liveness::new)
                .layer(Batching::new)
                .layer(Sessions::new)
                .layer(Quota::new)
                .serve(Kv)
                .newest_format(*build.lock())
        };
        let shard = TestShard::start(&sim, 3, stack).await;
        let (frontend, open) = open_frontend(&shard, route, 2, None);
        test(Rig { route, sim, shard, frontend, open, newest_format }).await;
    });
}

impl Rig {
    async fn upgrade(&mut self) {
        *self.newest_format.lock() = Format::NEWEST;
        for node in 1..=3 {
            self.shard.restart(node).await;
        }
        (self.frontend, self.open) = self.open_frontend(2);
    }

    fn open_frontend(&self, node: u32) -> (Arc<Frontend>, Task) {
        open_frontend(&self.shard, self.route, node, None)
    }
}

fn open_frontend(
    shard: &TestShard,
    route: Route,
    node: u32,
    auth: Option<Auth>,
) -> (Arc<Frontend>, Task) {
    let (kv, hosts) = (shard.database::<Kv>(node), vec![NodeId(node)]);
    let host = kv.host().clone();
    let served = serve_among(&host, shard.peers(node), Some(kv.clone()), hosts, Budget::default());
    if route == Route::Direct {
        return Frontend::open(served, kv, settings(auth));
    }
    let (replica, replica_open) = Frontend::open(served.clone(), kv, settings(None));
    let (gateway, gateway_open) = Frontend::open_gateway(served, settings(auth));
    let serving = host.spawn(async move {
        let _open = (replica_open, gateway_open);
        replica.serve_gateways(Payers::default()).await;
    });
    (gateway, serving)
}

fn settings(auth: Option<Auth>) -> Settings {
    Settings {
        cluster_id: 1,
        history: HISTORY,
        leases_max: LEASES_MAX,
        requests: stratum_kv::frontend::RequestLimits::ETCD,
        url_of: Box::new(|_| None),
        is_out_of_space: Box::new(|| false),
        auth,
    }
}

fn put(key: impl Into<Bytes>, value: impl Into<Bytes>) -> pb::PutRequest {
    pb::PutRequest { key: key.into(), value: value.into(), ..Default::default() }
}

const ZERO: Bytes = Bytes::from_static(&[0]);

fn everything() -> pb::RangeRequest {
    pb::RangeRequest { key: ZERO, range_end: ZERO, ..Default::default() }
}

fn delete_everything() -> pb::DeleteRequest {
    pb::DeleteRequest { key: ZERO, range_end: ZERO, prev_kv: false }
}

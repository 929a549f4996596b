//! Three simulated nodes, each with a frontend.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use stratum_access::{Budget, Entrance, MemoryLimits};
use stratum_host::Task;
use stratum_host::sim::Sim;
use stratum_layers::batching::Batching;
use stratum_layers::jobs::Jobs;
use stratum_layers::lease::{self, Lease};
use stratum_layers::liveness::Liveness;
use stratum_layers::quota::Quota;
use stratum_layers::sessions::Sessions;
use stratum_layers::time::Time;
use stratum_namespace::{Namespace, frontend};
use stratum_services::snapshot::{self, Snapshot};
use stratum_serving::testing::serve_alone;
use stratum_stack::testing::TestShard;
use stratum_stack::{Applied, Entry, FailureKind, Layer, LayerTxn, Parts, Proposal, Stack};

use super::client::{Client, Refusal, Session, TIMEOUT};

pub const NODES: u32 = 3;
const SEEDS: u64 = 4;

pub fn stack(parts: Parts) -> Stack {
    Stack::over(parts)
        .service(Snapshot::with(snapshot::Settings::default()))
        .layer(Lease::with(lease::Settings::default()))
        .layer(Time::new)
        .layer(Jobs::new)
        .layer(Liveness::new)
        .layer(Batching::new)
        .layer(Sessions::new)
        .layer(Quota::new)
        .layer(|_| Saboteur::default())
        .serve(Namespace)
}

/// Fails chosen proposals on their way down.
#[derive(Default)]
pub struct Saboteur {
    seen: AtomicU32,
    plan: parking_lot::Mutex<Option<(u32, FailureKind)>>,
}

impl Saboteur {
    pub fn fail_every(&self, nth: u32, kind: FailureKind) {
        self.seen.store(0, Relaxed);
        *self.plan.lock() = Some((nth, kind));
    }
}

impl Layer for Saboteur {
    const NAME: &'static str = "saboteur";
    type Header = ();

    fn wrap(&self, proposals: &mut Vec<Proposal>) {
        let Some((nth, kind)) = *self.plan.lock() else { return };
        let is_chosen = |_: &mut _| (self.seen.fetch_add(1, Relaxed) + 1).is_multiple_of(nth);
        for proposal in proposals.extract_if(.., is_chosen) {
            proposal.into_reply_to().send(Err(kind.because("the test says so")));
        }
    }

    fn apply(&self, txn: &mut LayerTxn, (): (), rest: Entry) -> Applied {
        rest.apply(txn)
    }
}

pub struct Cluster {
    pub sim: Sim,
    pub shard: TestShard,
    pub budgets: Vec<Budget>,
    _frontends: Vec<Task>,
}

/// Runs a test on a new cluster for each of a few seeds.
pub fn simulate(test: impl AsyncFn(&Cluster)) {
    simulate_with(frontend::Settings::default(), test);
}

pub fn simulate_with(settings: frontend::Settings, test: impl AsyncFn(&Cluster)) {
    simulate_all(settings, MemoryLimits::default(), test);
}

/// All of a test's connections are one client's, since they come from one address.
pub fn simulate_within(client_bytes: usize, test: impl AsyncFn(&Cluster)) {
    let limits = MemoryLimits { client_bytes, ..Default::default() };
    simulate_all(frontend::Settings::default(), limits, test);
}

fn simulate_all(settings: frontend::Settings, limits: MemoryLimits, test: impl AsyncFn(&Cluster)) {
    for seed in 0..SEEDS {
        let sim = Sim::new(seed);
        sim.run(async { test(&Cluster::start(&sim, settings, limits).await).await });
    }
}

pub fn address(node: u32) -> String {
    format!("n{node}:2181")
}

impl Cluster {
    pub async fn start(sim: &Sim, settings: frontend::Settings, limits: MemoryLimits) -> Self {
        let (shard, mut frontends) = (TestShard::start(sim, NODES, stack).await, Vec::new());
        let mut budgets = Vec::new();
        for node in 1..=NODES {
            let handle = shard.database::<Namespace>(node);
            let host = handle.host().clone();
            let listener = host.network().listen(&address(node)).await.unwrap();
            let mut entrance = Entrance::from(listener);
            entrance.budget = Budget::new(limits);
            budgets.push(entrance.budget.clone());
            let served = serve_alone(&host, shard.peers(node), handle.clone());
            frontends.push(host.spawn(frontend::serve(served, handle, entrance, settings)));
        }
        // Until the nodes have compared their wall clocks, log time stands still.
        sim.sleep(Duration::from_secs(1)).await;
        Self { sim: sim.clone(), shard, budgets, _frontends: frontends }
    }

    pub async fn client(&self, node: u32) -> Client {
        self.connect(node, &Session::new(TIMEOUT)).await.expect("a new session")
    }

    pub async fn connect(&self, node: u32, session: &Session) -> Result<Client, Refusal> {
        Client::connect(&self.sim.host(), &address(node), session.clone()).await
    }

    pub fn saboteur(&self, node: u32) -> Arc<Saboteur> {
        self.shard.replica(node).layer().unwrap()
    }

    #[track_caller]
    pub fn assert_ran(&self, path: &str) {
        assert!(self.sim.marked(path) > 0, "{path} never ran");
    }
}

//! Three simulated nodes, each with a frontend, and a gateway that prefers it.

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
use stratum_net::{Identity, Peers};
use stratum_services::snapshot::{self, Snapshot};
use stratum_serving::testing::{serve_alone, serve_among};
use stratum_stack::testing::TestShard;
use stratum_stack::{Applied, Entry, FailureKind, Layer, LayerTxn, Parts, Proposal, Stack};
use stratum_types::{BootId, DiskId, Incarnation, NodeId};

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

/// What [`Cluster::connect`] calls.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Route {
    Direct,
    ByGateway,
    /// The gateway on the replica's own node.
    ByOwnGateway,
}

pub struct Cluster {
    pub sim: Sim,
    pub shard: TestShard,
    /// Of the nodes or gateways that clients call.
    pub budgets: Vec<Budget>,
    pub replicas_budgets: Vec<Budget>,
    route: Route,
    _frontends: Vec<Task>,
}

/// Runs a test on a new cluster for each of a few seeds, by each route.
pub fn simulate(test: impl AsyncFn(&Cluster)) {
    simulate_with(frontend::Settings::default(), test);
}

/// For a test of what differs between the routes.
pub fn simulate_only(route: Route, test: impl AsyncFn(&Cluster)) {
    simulate_all(&[route], Default::default(), Default::default(), test);
}

pub fn simulate_with(settings: frontend::Settings, test: impl AsyncFn(&Cluster)) {
    simulate_all(&[Route::Direct, Route::ByGateway], settings, Default::default(), test);
}

/// All of a test's connections are one client's, since they come from one address.
pub fn simulate_within(client_bytes: usize, test: impl AsyncFn(&Cluster)) {
    let limits = MemoryLimits { client_bytes, ..Default::default() };
    simulate_all(&[Route::Direct, Route::ByGateway], Default::default(), limits, test);
}

pub fn simulate_all(
    routes: &[Route],
    settings: frontend::Settings,
    limits: MemoryLimits,
    test: impl AsyncFn(&Cluster),
) {
    for &route in routes {
        for seed in 0..if route == routes[0] { SEEDS } else { SEEDS / 2 } {
            println!("seed {seed}, {:?}", route);
            let sim = Sim::new(seed);
            sim.run(async {
                test(&Cluster::start_with(&sim, route, settings, limits).await).await
            });
        }
    }
}

async fn start_gateway(sim: &Sim, node: u32, settings: frontend::Settings, budget: Budget) -> Task {
    let (host, address) = (sim.machine(&format!("g{node}")).boot(), format!("g{node}:7000"));
    let incarnation = Incarnation { disk: DiskId(0), boot: BootId(host.random()) };
    let identity = Identity {
        cluster: "test".into(),
        node: NodeId(10 + node),
        incarnation,
        address: address.clone(),
    };
    let peers = Peers::start(host.clone(), identity, &address).await.unwrap();
    let replicas = Vec::from_iter((0..NODES).map(|step| NodeId(1 + (node - 1 + step) % NODES)));
    replicas.iter().for_each(|&it| peers.set_address(it, format!("n{}:7000", it.0)));
    let served = serve_among(&host, &peers, None, replicas, budget.clone());
    let listener = host.network().listen(&format!("g{node}:2181")).await.unwrap();
    let mut entrance = Entrance::from(listener);
    entrance.budget = budget;
    host.spawn(frontend::serve_as_gateway(served, entrance, settings))
}

pub fn address(node: u32) -> String {
    format!("n{node}:2181")
}

impl Cluster {
    pub async fn start(sim: &Sim, settings: frontend::Settings, limits: MemoryLimits) -> Self {
        Self::start_with(sim, Route::Direct, settings, limits).await
    }

    async fn start_with(
        sim: &Sim,
        route: Route,
        settings: frontend::Settings,
        limits: MemoryLimits,
    ) -> Self {
        let (shard, mut frontends) = (TestShard::start(sim, NODES, stack).await, Vec::new());
        let (mut budgets, mut replicas_budgets) = (Vec::new(), Vec::new());
        for node in 1..=NODES {
            let handle = shard.database::<Namespace>(node);
            let host = handle.host().clone();
            let listener = host.network().listen(&address(node)).await.unwrap();
            let mut entrance = Entrance::from(listener);
            entrance.budget = Budget::new(limits);
            budgets.push(entrance.budget.clone());
            replicas_budgets.push(entrance.budget.clone());
            if route == Route::ByGateway {
                budgets[node as usize - 1] = Budget::new(limits);
                let budget = budgets[node as usize - 1].clone();
                frontends.push(start_gateway(sim, node, settings, budget).await);
            }
            let (own, all) = (Some(handle.clone()), Vec::from_iter((1..=NODES).map(NodeId)));
            let served = match route {
                Route::ByOwnGateway => {
                    let served = serve_among(&host, shard.peers(node), own, all, Budget::default());
                    let listener = host.network().listen(&format!("n{node}:2182")).await.unwrap();
                    let same = served.clone();
                    let gateway = frontend::serve_as_gateway(same, listener, settings);
                    frontends.push(host.spawn(gateway));
                    served
                }
                _ => serve_alone(&host, shard.peers(node), handle.clone()),
            };
            frontends.push(host.spawn(frontend::serve(served, handle, entrance, settings)));
        }
        // Until the nodes have compared their wall clocks, log time stands still.
        sim.sleep(Duration::from_secs(1)).await;
        Self { sim: sim.clone(), shard, budgets, replicas_budgets, route, _frontends: frontends }
    }

    pub async fn client(&self, node: u32) -> Client {
        self.connect(node, &Session::new(TIMEOUT)).await.expect("a new session")
    }

    pub async fn connect(&self, node: u32, session: &Session) -> Result<Client, Refusal> {
        Client::connect(&self.sim.host(), &self.address(node), session.clone()).await
    }

    pub fn address(&self, node: u32) -> String {
        match self.route {
            Route::Direct => address(node),
            Route::ByOwnGateway => format!("n{node}:2182"),
            Route::ByGateway => format!("g{node}:2181"),
        }
    }

    pub fn saboteur(&self, node: u32) -> Arc<Saboteur> {
        self.shard.replica(node).layer().unwrap()
    }

    #[track_caller]
    pub fn assert_ran(&self, path: &str) {
        assert!(self.sim.marked(path) > 0, "{path} never ran");
    }
}

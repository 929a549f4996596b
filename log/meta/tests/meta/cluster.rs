//! Simulated nodes that run a MetaStore and nothing else. Nodes are named by their numbers.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use parking_lot::Mutex;
use stratum_host::Host;
use stratum_host::sim::{Sim, SimMachine};
use stratum_log::{MetaError, MetaStore, Swap, Version, Versioned};
use stratum_meta::{AdminError, Meta, Settings, Status};
use stratum_net::{Identity, Peers};
use stratum_types::{BootId, ClusterId, DiskId, Incarnation, NodeId};
use tokio::sync::oneshot;

pub const fn millis(count: u64) -> Duration {
    Duration::from_millis(count)
}

pub fn ids(nodes: impl IntoIterator<Item = u32>) -> Vec<NodeId> {
    nodes.into_iter().map(NodeId).collect()
}

pub fn name(node: u32) -> String {
    NodeId(node).to_string()
}

pub fn identity(host: &Host, node: u32, address: String) -> Identity {
    let incarnation = Incarnation { disk: DiskId(0), boot: BootId(host.random()) };
    Identity { cluster: "test".into(), node: NodeId(node), incarnation, address }
}

/// Tells one story for each seed, on a new cluster of `size` empty nodes.
pub fn for_seeds(seeds: Range<u64>, size: u32, story: impl AsyncFn(Cluster)) {
    for_seeds_with(Settings::default(), seeds, size, story);
}

/// Tells a story in which the store waits for silent members, once with `resume_after` and once with
/// the default settings. See [`Cluster::end_wait`].
pub fn with_and_without_resume_after(seeds: Range<u64>, size: u32, story: impl AsyncFn(Cluster)) {
    for resume_after in [Some(millis(1_000)), None] {
        for_seeds_with(
            Settings { resume_after, ..Settings::default() },
            seeds.clone(),
            size,
            &story,
        );
    }
}

pub fn for_seeds_with(
    settings: Settings,
    seeds: Range<u64>,
    size: u32,
    story: impl AsyncFn(Cluster),
) {
    for seed in seeds {
        let sim = Sim::new(seed);
        let settings = Settings { entries_per_snapshot: 32, ..settings.clone() };
        sim.run(async { story(Cluster::start(&sim, size, settings).await).await });
    }
}

type Node = (Peers, Arc<Meta>);

#[derive(Clone)]
pub struct Cluster {
    pub sim: Sim,
    pub size: u32,
    pub settings: Settings,
    nodes: Arc<Mutex<BTreeMap<u32, Node>>>,
    /// The nodes that listen on another port from their next boot on. Nodes boot without knowing where those are.
    pub moved: Arc<Mutex<BTreeSet<u32>>>,
}

impl Cluster {
    pub async fn start(sim: &Sim, size: u32, settings: Settings) -> Self {
        let settings = Settings { seeds: ids(1..=size.min(7)), ..settings };
        let (nodes, moved) = Default::default();
        let cluster = Self { sim: sim.clone(), size, settings, nodes, moved };
        for node in 1..=size {
            cluster.boot(node).await;
        }
        cluster
    }

    /// Founds the store on the first `members` nodes, and returns its leader.
    pub async fn found(&self, members: u32) -> u32 {
        let founding = async move |meta: Arc<Meta>| meta.found(ids(1..=members), vec![]).await;
        self.on(1, founding).await.expect("founding");
        self.until_caught_up(1..=self.size).await;
        self.leader(1)
    }

    pub async fn boot(&self, node: u32) {
        self.boot_stamped(node, None).await;
    }

    /// A whole node learns its cluster from the stamp in its data folder.
    pub async fn boot_stamped(&self, node: u32, stamp: Option<ClusterId>) {
        let (host, size) = (self.machine(node).boot(), self.size);
        let (settings, address) = (self.settings.clone(), |node| format!("n{node}:1"));
        let moved = self.moved.lock().clone();
        let own = if moved.contains(&node) { format!("n{node}:2") } else { address(node) };
        let starting = run_on(host.clone(), async move {
            let identity = identity(&host, node, own.clone());
            let peers = Peers::start(host, identity, &own).await.unwrap();
            assert!(stamp.is_none_or(|cluster| peers.owner().join(cluster)));
            let seeds = (1..=size).filter(|other| !moved.contains(other));
            seeds.for_each(|other| peers.set_address(NodeId(other), address(other)));
            peers.set_address(NodeId(node), own);
            (peers.clone(), Meta::start(peers, settings).await.unwrap())
        });
        if let Some(started) = starting.await {
            self.nodes.lock().insert(node, started);
        }
    }

    pub fn machine(&self, node: u32) -> SimMachine {
        self.sim.machine(&name(node))
    }

    pub fn peers(&self, node: u32) -> Peers {
        self.nodes.lock()[&node].0.clone()
    }

    pub fn meta(&self, node: u32) -> Arc<Meta> {
        self.nodes.lock()[&node].1.clone()
    }

    pub fn status(&self, node: u32) -> Status {
        self.meta(node).status()
    }

    pub fn leader(&self, according_to: u32) -> u32 {
        self.status(according_to).leader.expect("a leader").0
    }

    /// The first five nodes, less `except`.
    pub fn others<const N: usize>(&self, except: &[u32]) -> [u32; N] {
        let mut others: Vec<_> = (1..=5).filter(|node| !except.contains(node)).collect();
        self.sim.shuffle(&mut others);
        others.try_into().unwrap()
    }

    pub fn cut_both_ways(&self, one: u32, other: u32) {
        self.sim.cut(&name(one), &name(other));
        self.sim.cut(&name(other), &name(one));
    }

    /// Runs `work` as a task of `node`'s. `None` if the node dies first.
    pub async fn try_on<F>(&self, node: u32, work: impl FnOnce(Arc<Meta>) -> F) -> Option<F::Output>
    where
        F: Future<Output: Send> + Send + 'static,
    {
        run_on(self.peers(node).host().clone(), work(self.meta(node))).await
    }

    pub async fn on<F>(&self, node: u32, work: impl FnOnce(Arc<Meta>) -> F) -> F::Output
    where
        F: Future<Output: Send> + Send + 'static,
    {
        self.try_on(node, work).await.expect("the node is running")
    }

    pub async fn read(&self, node: u32, key: &'static str) -> Result<Versioned, MetaError> {
        self.on(node, async move |meta| meta.read(key).await).await
    }

    pub async fn rebuild(&self, node: u32) -> Result<(), AdminError> {
        let host = self.peers(node).host().clone();
        self.on(node, async move |meta| {
            let recovery_survey = meta.recovery_survey(&[], millis(1_000)).await;
            recovery_survey.rebuild(recovery_survey.registers(), host.wall_time()).await
        })
        .await
    }

    pub async fn resume(&self, node: u32, without: &[u32]) -> Result<(), AdminError> {
        let without = ids(without.to_vec()).into_iter().collect();
        self.on(node, async move |meta| meta.resume(&without).await).await
    }

    /// With `resume_after` this does nothing. By default the store must wait, `member` must name the
    /// `silent` and the command, and that command must succeed.
    pub async fn end_wait(&self, member: u32, silent: &[u32]) {
        if self.settings.resume_after.is_none() {
            self.sim.sleep(millis(15_000)).await;
            self.read(member, "k").await.expect_err("the store waits");
            let Status { awaiting, awaited, .. } = self.status(member);
            assert_eq!(awaited.silent, ids(silent.to_vec()).into_iter().collect());
            let names = Vec::from_iter(awaited.silent.iter().map(NodeId::to_string)).join(",");
            let option = if silent.is_empty() { "" } else { " --without " };
            let (awaiting, command) =
                (awaiting.unwrap(), format!("`stratum resume{option}{names}`"));
            assert!(awaited.can_resume && awaiting.contains(&command), "{awaiting}");
            self.resume(member, silent).await.unwrap();
        }
    }

    /// Waits until all are caught up, and gives `resume` if all answer and a member asks for it.
    pub async fn until_whole(&self, may_resume: bool) {
        let asks = |node: &u32| {
            let awaited = self.status(*node).awaited;
            may_resume && awaited.can_resume && awaited.silent.is_empty()
        };
        let asker = || (1..=self.size).find(asks);
        let is_whole = || (1..=self.size).all(|node| self.status(node).caught_up);
        self.until("all are caught up", || is_whole() || asker().is_some()).await;
        if let Some(node) = asker() {
            self.resume(node, &[]).await.unwrap();
        }
        self.until_caught_up(1..=self.size).await;
    }

    /// Writes over whatever is there.
    pub async fn put(
        &self,
        node: u32,
        key: &str,
        value: impl Into<Bytes>,
    ) -> Result<(), MetaError> {
        let (key, value) = (key.to_owned(), value.into());
        self.on(node, async move |meta| {
            let version = meta.read(&key).await?.version;
            assert!(matches!(meta.swap(&key, version, value).await?, Swap::Done(_)));
            Ok(())
        })
        .await
    }

    /// Cuts the leader off, and has it append twenty entries that it cannot commit.
    pub async fn write_in_vain(&self, leader: u32) {
        self.sim.isolate(&name(leader));
        let swap = async |meta: Arc<Meta>| meta.swap("i", Version::ZERO, "v".into()).await;
        let outcomes = join_all((0..20).map(|_| self.on(leader, swap))).await;
        assert!(outcomes.iter().all(Result::is_err));
    }

    /// Waits until `holds`, and returns how long that took.
    pub async fn until(&self, what: &str, holds: impl Fn() -> bool) -> Duration {
        let start = self.sim.elapsed();
        while !holds() {
            if self.sim.elapsed() - start > millis(20_000) {
                let all = (1..=self.size).map(|node| format!("n{node}: {:?}\n", self.status(node)));
                panic!("waited in vain until {what}\n{}", all.collect::<String>());
            }
            self.sim.sleep(millis(1)).await;
        }
        self.sim.elapsed() - start
    }

    pub async fn until_caught_up(&self, nodes: impl IntoIterator<Item = u32> + Clone) -> Duration {
        let is_caught_up = |node| self.status(node).caught_up;
        self.until("all are caught up", || nodes.clone().into_iter().all(is_caught_up)).await
    }
}

async fn run_on<F>(host: Host, work: F) -> Option<F::Output>
where
    F: Future<Output: Send> + Send + 'static,
{
    let (done, outcome) = oneshot::channel();
    host.spawn(async move { drop(done.send(work.await)) }).detach();
    outcome.await.ok()
}

//! Seven whole nodes that serve the shelf, so that each shard is missing from two of them.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use futures::future::try_join_all;
use stratum_cluster::{Founding, Node, NodeRecord, Settings, standard_layers};
use stratum_host::sim::Sim;
use stratum_host::{Host, Task};
use stratum_loglets::storage;
use stratum_serving::Served;
use stratum_stack::{DatasetId, Failure, FailureKind};
use stratum_types::NodeId;

use super::shelf::{Command, Dials, DialsAt, Items, Shelf, TallyAt, hash_of};
use crate::meta::site::{Site, address};
use crate::processes::Processes;
use crate::stack::stores::MemoryStores;
use crate::{Cluster, System, ms};

/// The items that every dataset begins with. Each thirty-second part of the hashes has one.
pub const ITEMS: u32 = 32;

struct Nodes {
    site: Site,
    running: Processes<(Node, Served<Shelf>, Task)>,
}

#[derive(Clone)]
pub struct Rig {
    pub sim: Sim,
    pub cluster: Cluster,
    nodes: Arc<Nodes>,
}

impl Nodes {
    async fn start_node(
        self: Arc<Self>,
        id: NodeId,
        host: Host,
    ) -> io::Result<(Node, Served<Shelf>, Task)> {
        let (frontends, location) = Default::default();
        let machine = self.site.sim.machine(&id.to_string());
        let settings = Settings {
            has_tls: false,
            cluster: "sim".into(),
            secret: b"secret".into(),
            id,
            record: NodeRecord {
                peer_address: address(id),
                frontends,
                location,
                labels: Default::default(),
            }
            .of_this_build(),
            listen: address(id),
            seeds: self.site.settings.seeds.iter().map(|&node| (node, address(node))).collect(),
            storage: storage::Settings::tiny(),
            loglets: self.site.loglets(&Default::default()),
            meta: self.site.settings.clone(),
            controller: Default::default(),
            stores: Arc::new(MemoryStores::new(&host, machine, Arc::default())),
            leader_zone: None,
            spread_reads_above: u64::MAX,
            disk_reserve_bytes: None,
            stack: Arc::new(|parts| standard_layers(parts, Default::default()).serve(Shelf)),
        };
        let (node, running) = Node::start(host.clone(), settings).await?;
        let served = node
            .serve(&host, None)
            .answering::<DialsAt>()
            .answering::<TallyAt>()
            .answering_watches()
            .configuring();
        Ok((node, served.listing::<Items<true>>().listing::<Items<false>>(), running))
    }
}

impl System for Nodes {
    fn start(self: Arc<Self>, node: NodeId, host: Host) {
        self.running.launch(node, &host, self.clone().start_node(node, host.clone()));
    }

    fn awaited(&self, node: NodeId) -> Option<String> {
        self.running.get(node).is_none().then(|| "its start".into())
    }

    fn key_nodes(&self) -> Vec<NodeId> {
        Vec::new()
    }

    fn groups(&self) -> Vec<Vec<NodeId>> {
        Vec::new()
    }
}

impl Rig {
    pub async fn start(sim: &Sim) -> Self {
        let site = Site::draw(sim).grown_to(7);
        let nodes = Arc::new(Nodes { site, running: Processes::new(sim) });
        let cluster = Cluster::start(sim, &nodes.site.nodes, nodes.clone());
        let node = nodes.running.started(NodeId(1)).await.0.clone();
        let found = async || {
            node.found(Founding { nodes: 7, shards: 2 }).await.map_err(|why| why.to_string())
        };
        cluster.expect_success("the cluster is founded", found).await;
        Self { sim: sim.clone(), cluster, nodes }
    }

    pub fn any_node(&self) -> NodeId {
        *self.sim.pick(&self.cluster.nodes)
    }

    /// Makes a call on a task of a node, which is paused or killed with it.
    pub async fn call_at<T: Send + 'static, Calling>(
        &self,
        id: NodeId,
        call: impl FnOnce(Node, Served<Shelf>) -> Calling,
    ) -> Result<T, Failure>
    where
        Calling: Future<Output = Result<T, Failure>> + Send + 'static,
    {
        let (answer, answered) = tokio::sync::oneshot::channel();
        if let Some(process) = self.nodes.running.get(id) {
            let calling = call(process.0.clone(), process.1.clone());
            process.0.host().spawn(async move { drop(answer.send(calling.await)) }).detach();
        } else {
            drop(answer);
        }
        let answer = self.sim.host().timeout(ms(40_000), answered).await.ok().and_then(Result::ok);
        answer.unwrap_or_else(|| Err(FailureKind::OutcomeUnknown.because("it gave no answer")))
    }

    /// Tries any node, and then others, until one succeeds.
    pub async fn call<T: Send + 'static, Calling>(
        &self,
        call: impl Fn(Node, Served<Shelf>) -> Calling,
    ) -> T
    where
        Calling: Future<Output = Result<T, Failure>> + Send + 'static,
    {
        let deadline = self.sim.elapsed() + ms(120_000);
        loop {
            match self.call_at(self.any_node(), &call).await {
                Ok(answer) => return answer,
                Err(why) => assert!(self.sim.elapsed() < deadline, "Progress: {why}"),
            }
            self.sim.sleep(ms(100)).await;
        }
    }

    /// A new dataset with [`ITEMS`].
    pub async fn filled(&self, name: &'static str) -> DatasetId {
        self.call(|_, served| async move {
            let id = served.dataset(name).await?;
            try_join_all((0..ITEMS).map(|it| served.propose(Command::Put(id, it)).into_future()))
                .await?;
            Ok(id)
        })
        .await
    }

    /// The different settings that a dataset's shards have.
    pub async fn dials(&self, id: DatasetId) -> BTreeSet<Dials> {
        let read = async |served: Served<Shelf>, id| {
            try_join_all((0..ITEMS).map(|it| served.read(DialsAt(id, it)))).await
        };
        self.call(|_, served| read(served, id)).await.into_iter().collect()
    }

    /// Lists a dataset, each page through another node, and checks that no item is out of order or
    /// comes twice. It awaits `between` before each page.
    pub async fn list<const BY_HASH: bool, Between: Future<Output = ()>>(
        &self,
        name: &'static str,
        limit: usize,
        mut between: impl FnMut() -> Between,
    ) -> BTreeSet<u32> {
        let (mut numbers, mut next) = (Vec::new(), Some(bytes::Bytes::new()));
        while let Some(cursor) = next {
            between().await;
            let read = |_, served: Served<Shelf>| {
                let cursor = cursor.clone();
                async move {
                    served
                        .read_all(name, Items::<BY_HASH> { large_every: None }, &cursor, limit)
                        .await
                }
            };
            let page = self.call(read).await;
            assert!(page.items.len() <= limit);
            numbers.extend(page.items.into_iter().map(|(number, _)| number));
            next = page.next;
        }
        let rank = |&number: &u32| if BY_HASH { hash_of(number) } else { number.into() };
        assert!(numbers.iter().map(rank).is_sorted_by(|a, b| a < b), "ListedOnce: {numbers:?}");
        numbers.into_iter().collect()
    }

    /// Splits one of a dataset's shards through this node.
    pub async fn split_at(&self, id: NodeId, name: &'static str) -> Result<(), Failure> {
        let hash = self.sim.random();
        self.call_at(id, |node, served| async move {
            let shard = served.find_latest(name).await?.expect("it is there").shard_of(hash);
            node.split_shard(shard)
                .await
                .map(drop)
                .map_err(|why| FailureKind::Unavailable.because(why.to_string()))
        })
        .await
    }

    /// Moves one of a dataset's shards to any five nodes.
    pub async fn move_any(&self, name: &'static str) -> Result<(), Failure> {
        let (hash, mut to) = (self.sim.random(), self.cluster.nodes.to_vec());
        self.sim.shuffle(&mut to);
        self.call_at(self.any_node(), |node, served| async move {
            let shard = served.find_latest(name).await?.expect("it is there").shard_of(hash);
            node.move_shard(shard, to[..5].into())
                .await
                .map_err(|why| FailureKind::Unavailable.because(why.to_string()))
        })
        .await
    }

    /// Begins a split, and kills its driver at the fork. For some seconds no map has the child.
    pub async fn fork_without_rerouting(&self, name: &'static str) {
        let driver = self.any_node();
        let splitting = async {
            while self.split_at(driver, name).await.is_err() {
                self.sim.sleep(ms(200)).await;
            }
        };
        tokio::select! {
            biased;
            machine = self.sim.next_mark("split.forked") => machine.kill(),
            () = splitting => {}
        }
    }
}

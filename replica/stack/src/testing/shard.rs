//! Replicas of one stack, each on a simulated machine, over a [`FakeLog`].

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use stratum_host::Task;
use stratum_host::sim::{Sim, SimMachine};
use stratum_net::{Identity, Peers};
use stratum_store::{MemoryStore, Store};
use stratum_types::{BootId, DiskId, Incarnation, LogId, NodeId};

use super::FakeLog;
use crate::{Database, DiskQuota, Handle, Members, Parts, QuotaGroups, Replica, Stack};

/// Nodes are numbered from 1.
pub struct TestShard {
    pub log: FakeLog,
    sim: Sim,
    size: u32,
    build: Box<dyn Fn(Parts) -> Stack + Send + Sync>,
    replicas: BTreeMap<u32, (Replica, Task)>,
    /// Empty unless the disks are measured.
    measuring: BTreeMap<u32, Task>,
}

impl TestShard {
    pub async fn start(
        sim: &Sim,
        size: u32,
        build: impl Fn(Parts) -> Stack + Send + Sync + 'static,
    ) -> Self {
        let (log, build) = (FakeLog::new(size), Box::new(build));
        let (replicas, measuring) = Default::default();
        let mut shard = Self { log, sim: sim.clone(), size, build, replicas, measuring };
        for node in 1..=size {
            shard.restart(node).await;
        }
        shard
    }

    /// Kills a node if it runs, and starts it from what its store had flushed.
    pub async fn restart(&mut self, node: u32) {
        let peers = self.boot(node).await;
        let host = peers.host();
        let store = Arc::new(MemoryStore::open(host.disk(), "store").expect("a working disk"));
        let parts = Parts {
            shard: LogId(1),
            log: self.log.at(NodeId(node)),
            store,
            quota: DiskQuota::unlimited(peers.host()),
            costly_pace: Default::default(),
            peers,
        };
        self.replicas.insert(node, (self.build)(parts).start());
        if !self.measuring.is_empty() {
            self.measure_disk(node);
        }
    }

    /// Starts a node that knows the replicas' addresses, and has none itself.
    pub async fn boot(&self, node: u32) -> Peers {
        let host = self.machine(node).boot();
        let address = |node| format!("n{node}:7000");
        let identity = Identity {
            cluster: "test".into(),
            node: NodeId(node),
            incarnation: Incarnation { disk: DiskId(0), boot: BootId(host.random()) },
            address: address(node),
        };
        let peers = Peers::start(host, identity, &address(node)).await.expect("a free port");
        (1..=self.size).for_each(|other| peers.set_address(NodeId(other), address(other)));
        peers
    }

    /// From now on the nodes go by how full their disks are.
    pub fn measure_disks(&mut self) {
        (1..=self.size).for_each(|node| self.measure_disk(node));
    }

    fn measure_disk(&mut self, node: u32) {
        let replica = self.replica(node).clone();
        let host = replica.shared().peers.host().clone();
        let measuring = async move {
            let (quota, peers) = (&replica.shared().quota, &replica.shared().peers);
            let groups = || {
                let Members { replicas, quorum, .. } = replica.members();
                QuotaGroups { groups: vec![replicas], quorum }
            };
            futures::join!(quota.budget().run(peers), quota.run(peers, groups));
        };
        self.measuring.insert(node, host.spawn(measuring));
    }

    pub fn is_disk_full(&self, node: u32) -> bool {
        self.replica(node).shared().quota.refused().is_some()
    }

    pub fn machine(&self, node: u32) -> SimMachine {
        self.sim.machine(&format!("n{node}"))
    }

    /// Cuts a node off from its peers and from the log.
    pub fn isolate(&self, node: u32) {
        self.sim.isolate(&format!("n{node}"));
        self.log.set_cut_off(NodeId(node), true);
    }

    pub fn heal(&self) {
        self.sim.heal_all();
        (1..=self.size).for_each(|node| self.log.set_cut_off(NodeId(node), false));
    }

    pub fn replica(&self, node: u32) -> &Replica {
        &self.replicas[&node].0
    }

    pub fn peers(&self, node: u32) -> &Peers {
        &self.replica(node).shared().peers
    }

    pub fn database<D: Database>(&self, node: u32) -> Handle<D> {
        self.replica(node).database().expect("the stack serves that database")
    }

    /// For flushing it before a restart, or damaging it.
    pub fn store(&self, node: u32) -> &dyn Store {
        &*self.replica(node).shared().store
    }

    /// Compares two nodes' stores at one position. The log may grow meanwhile, as when a replica
    /// that is playing it again proposes a tick for an old timer.
    pub async fn assert_same_contents(&self, one: u32, other: u32) {
        loop {
            let tail = self.log.tail();
            let contents = (self.contents(one).await, self.contents(other).await);
            if self.log.tail() == tail {
                return assert!(contents.0 == contents.1, "n{one} and n{other} differ at {tail}");
            }
        }
    }

    /// Waits until a node has applied the whole log, and returns everything in its store.
    pub async fn contents(&self, node: u32) -> Vec<(Bytes, Bytes)> {
        let mut status = self.replica(node).status();
        let tail = self.log.tail();
        let playing = status.wait_for(|now| now.view().is_ok_and(|view| view.position() >= tail));
        let playing = playing.await.expect("the replica is kept");
        let view = playing.view().expect("it was just seen playing");
        view.everything().collect::<Result<_, _>>().expect("a store in memory")
    }
}

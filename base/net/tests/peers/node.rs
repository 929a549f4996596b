//! A node that echoes requests and keeps messages.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use stratum_host::Host;
use stratum_host::sim::Sim;
use stratum_net::{
    Affiliation, CallError, Handler, Health, Identity, Lane, Message, Peers, Request,
};
use stratum_types::{BootId, DataOwner, DiskId, Incarnation, NodeId};

pub const N1: NodeId = NodeId(1);
pub const N2: NodeId = NodeId(2);
pub const N3: NodeId = NodeId(3);

pub const fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

#[derive(Serialize, Deserialize)]
pub struct Echo(pub u64);

impl Message for Echo {
    const NAME: &'static str = "test.echo";
}

impl Request for Echo {
    type Reply = u64;
}

#[derive(Serialize, Deserialize)]
pub struct Parcel(pub u64, pub Bytes);

impl Parcel {
    pub fn new(number: u64, bytes: usize) -> Self {
        Self(number, vec![number as u8; bytes].into())
    }
}

impl Message for Parcel {
    const NAME: &'static str = "test.parcel";
    const LANE: Lane = Lane::Data;
}

pub struct Node {
    pub peers: Peers,
    /// The numbers of the parcels that arrived.
    pub parcels: Arc<Mutex<Vec<u64>>>,
    _handlers: [Handler; 2],
}

impl Node {
    pub async fn start(host: Host, cluster: &str, node: NodeId, address: &str) -> Self {
        Self::start_with(host, cluster, "secret", node, address).await
    }

    pub async fn start_with(
        host: Host,
        cluster: &str,
        secret: &str,
        node: NodeId,
        address: &str,
    ) -> Self {
        let affiliation = Affiliation::new(DataOwner::blank(node), secret.as_bytes());
        let incarnation = Incarnation { disk: DiskId(0), boot: BootId(host.random()) };
        let identity =
            Identity { cluster: cluster.into(), node, incarnation, address: address.into() };
        let peers = Peers::start_as(host, identity, affiliation, address).await.unwrap();
        let parcels = Arc::new(Mutex::new(Vec::new()));
        let arrived = parcels.clone();
        let echo = peers.serve(|_, Echo(number), responder| responder.reply(&number));
        let keep = peers.on(move |_, Parcel(number, bytes)| {
            assert!(bytes.iter().all(|&byte| byte == number as u8));
            arrived.lock().push(number);
        });
        Self { peers, parcels, _handlers: [echo, keep] }
    }

    /// Boots the machine named after `node`.
    pub async fn boot(sim: &Sim, node: NodeId) -> Self {
        let host = sim.machine(&node.to_string()).boot();
        let started = Self::start(host, "ours", node, &format!("{node}:7000")).await;
        for other in [N1, N2, N3] {
            started.peers.set_address(other, format!("{other}:7000"));
        }
        started
    }

    pub async fn echo(&self, to: NodeId) -> Result<(), CallError> {
        let number = self.peers.host().random();
        let reply = self.peers.call(to, &Echo(number), ms(10_000)).await?;
        assert_eq!(reply, number);
        Ok(())
    }

    /// Keeps sending to `to`, as a loaded log does.
    pub fn keep_busy(&self, to: NodeId) {
        let peers = self.peers.clone();
        let chatter = async move {
            loop {
                peers.send(to, &Parcel::new(0, 0));
                peers.host().sleep(ms(10)).await;
            }
        };
        self.peers.host().spawn(chatter).detach();
    }

    /// Waits until `node` is found to be `wanted`, and says how long that took.
    pub async fn until(&self, node: NodeId, wanted: Health) -> Duration {
        let (start, mut changes) = (self.peers.host().now(), self.peers.health_changes());
        while self.peers.health(node) != wanted {
            changes.changed().await.unwrap();
        }
        self.peers.host().now() - start
    }
}

/// Runs `story` for many seeds, with two nodes that have found each other up.
pub fn pair(story: impl AsyncFn(&Sim, Node, Node)) {
    pair_for(0..200, story);
}

pub fn pair_for(seeds: std::ops::Range<u64>, story: impl AsyncFn(&Sim, Node, Node)) {
    for sim in seeds.map(Sim::new) {
        sim.run(async {
            let (n1, n2) = (Node::boot(&sim, N1).await, Node::boot(&sim, N2).await);
            n1.until(N2, Health::Up).await;
            n2.until(N1, Health::Up).await;
            sim.sleep(sim.between(ms(0)..ms(4000))).await;
            story(&sim, n1, n2).await;
        });
    }
}

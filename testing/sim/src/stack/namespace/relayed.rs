//! A client that knows one node, which relays it to a replica that is then cut off from its shard.

use std::sync::Arc;
use std::time::Duration;

use stratum_host::sim::Sim;
use stratum_namespace::frontend::open_connections;
use stratum_namespace::testing::client::{Client, Refusal, Session};
use stratum_types::NodeId;

use super::{Entry, ZooKeeperClients, frontend_address};
use crate::meta::site::Site;
use crate::stack::StackSystem;
use crate::{Cluster, ms};

const RELAY: NodeId = NodeId(6);
/// The shortest that a node grants.
const TIMEOUT: Duration = ms(4000);
const RECONNECT_PAUSE: Duration = ms(300);

/// The replica hangs up in time for the client to move, so the relay must not take it back there.
pub fn a_relayed_session_moves_off_a_replica_that_is_cut_off(sim: &Sim) -> Result<(), String> {
    sim.try_run(async {
        let mut system = StackSystem::draw_on(Site::draw(sim).grown_to(RELAY.0));
        system.workloads = vec![ZooKeeperClients::by(&system.stage, Entry::ReplicasAndRelays)];
        system.has_leases = false;
        let (stage, system) = (system.stage.clone(), Arc::new(system));
        let cluster = Cluster::start(sim, &system.site.nodes, system.clone());
        system.found(&cluster).await;
        let (shard, replicas) = (stage.shards[0], Vec::from_iter((1..RELAY.0).map(NodeId)));
        let relay = stage.node(RELAY).expect("nothing is wrong yet");
        relay.move_shard(shard, replicas.clone()).await.expect("nothing is wrong yet");
        sim.sleep(TIMEOUT).await;

        let (host, address) = (sim.host(), frontend_address(RELAY));
        let connect = |session| Client::connect(&host, &address, session);
        let mut client = connect(Session::new(TIMEOUT)).await.expect("nothing is wrong yet");
        sim.sleep(sim.between(ms(0)..TIMEOUT / 3)).await;
        let has_client = |&node: &NodeId| {
            let namespace = stage.replica(node, shard).and_then(|it| it.database());
            namespace.is_some_and(|it| open_connections(&it) > 0)
        };
        let upstream = replicas.iter().copied().find(has_client).expect("it is connected");
        for other in replicas.iter().filter(|&&it| it != upstream) {
            sim.cut(&upstream.to_string(), &other.to_string());
            sim.cut(&other.to_string(), &upstream.to_string());
        }
        let mut is_open = true;
        while is_open {
            is_open =
                host.timeout(TIMEOUT / 3, client.next()).await.is_err() && client.ping().await;
        }
        sim.sleep(RECONNECT_PAUSE).await;
        let refusal: Option<Refusal> = connect(client.session.clone()).await.err();
        assert_eq!(refusal, None, "RelaysAvoidTheCutOff: the session's next connection failed");
    })
}

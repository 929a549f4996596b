//! A shard moves while one of its replicas is fetching a snapshot.

use std::sync::Arc;

use stratum_cluster::Node;
use stratum_host::sim::Sim;
use stratum_services::{snapshot, trim};
use stratum_types::{LogId, NodeId};

use super::{DirectClients, StackSystem, TableStore};
use crate::meta::site::Site;
use crate::{Cluster, ms};

const SHARD: LogId = LogId(1);
const RECEIVER: NodeId = NodeId(5);
const SPARE: NodeId = NodeId(6);

async fn move_off(through: &Node, left_out: NodeId) {
    let nodes = (1..=SPARE.0).map(NodeId).filter(|&node| node != left_out);
    through.move_shard(SHARD, nodes.collect()).await.unwrap();
}

async fn until_receiver_marks(sim: &Sim, mark: &'static str) {
    while sim.next_mark(mark).await.name() != RECEIVER.to_string() {}
}

/// Empties a node, which then begins a slow copy. `moves` gets a node to command, the emptied one,
/// and the donor. The copy must not start over.
fn move_during_a_copy(seed: u64, moves: impl AsyncFn(&Sim, &Node, &Node, NodeId)) {
    let sim = &Sim::new(seed);
    sim.run(async {
        let mut system = StackSystem::draw_on(Site::draw(sim).grown_to(SPARE.0));
        system.stage.shards = [SHARD].into();
        system.workloads =
            vec![TableStore::new(&system.stage), DirectClients::on(SHARD, &system.stage)];
        system.layers.snapshot = snapshot::Settings { chunk_bytes: 1, ..Default::default() };
        system.layers.trim = trim::Settings {
            flush_every: ms(400),
            absence_max: Some(ms(10_000)),
            ..Default::default()
        };
        let system = Arc::new(system);
        let cluster = Cluster::start(sim, &system.site.nodes, system.clone());
        system.found(&cluster).await;
        let spare = &system.stage.node(SPARE).unwrap();
        move_off(spare, SPARE).await;
        let _clients = system.start_clients();
        sim.sleep(ms(5000)).await;
        system.stage.stop_load();

        cluster.machine(RECEIVER).wipe();
        let donor: NodeId = sim.next_mark("snapshot.chunk_lent").await.name().parse().unwrap();
        let delay = |time| sim.delay(&donor.to_string(), &RECEIVER.to_string(), time);
        delay(ms(150));
        let moving = async {
            moves(sim, spare, &system.stage.node(RECEIVER).unwrap(), donor).await;
            sim.sleep(ms(3000)).await;
            delay(ms(0));
            cluster.expect_health("after the moves").await;
        };
        let restart = until_receiver_marks(sim, "snapshot.transfer_begun");
        tokio::select! {
            biased;
            () = restart => panic!("the copy started over"),
            () = moving => {}
        }
    });
}

#[test]
fn a_replica_whose_donor_is_moved_away_copies_once() {
    move_during_a_copy(0, async |_, node, _, donor| node.drain(donor).await.unwrap());
}

#[test]
fn a_replica_that_is_moved_away_and_straight_back_copies_once() {
    let moves = async |_: &Sim, node: &Node, receiver: &Node, _| {
        move_off(node, RECEIVER).await;
        // If it heard of both moves at once, it would never know that it had been away.
        while receiver.replica(SHARD).is_some() {
            receiver.host().sleep(ms(1)).await;
        }
        move_off(node, SPARE).await;
    };
    // Whether the log is trimmed while the replica is away depends on the timing.
    (0..16).for_each(|seed| move_during_a_copy(seed, moves));
}

#[test]
fn a_replica_whose_shard_stays_where_it_is_copies_once() {
    move_during_a_copy(0, async |_, _, _, _| {});
}

#[test]
fn a_store_that_arrives_after_its_shard_has_left_is_deleted() {
    move_during_a_copy(0, async |sim, node, _, donor| {
        move_off(node, RECEIVER).await;
        // By then the node has looked for a store to delete, and found none.
        sim.sleep(ms(4000)).await;
        sim.delay(&donor.to_string(), &RECEIVER.to_string(), ms(0));
        for mark in ["snapshot.installed", "cluster.store_discarded"] {
            let marking = sim.host().timeout(ms(30_000), until_receiver_marks(sim, mark)).await;
            marking.expect(mark);
        }
    });
}

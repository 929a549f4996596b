//! How soon `stratum top` finds a hot key, and how closely quotas hold.

use std::time::Duration;

use stratum_cluster::{Node, Quota, QuotaSubject};
use stratum_host::sim::Sim;
use stratum_serving::{CALL_UNIT_BYTES, Call, Collection, Effect, Served};
use stratum_stack::FailureKind;
use stratum_table::{Change, Command, Table};
use stratum_types::{NodeId, wire};

use super::status::{SHARD, Scene};
use super::table;
use crate::meta::site::GROUP;
use crate::ms;

/// For every node to go by a change of a quota, or of what its subject uses.
const SETTLING_TIME: Duration = ms(6000);
const FAILOVER_TIME: Duration = ms(10_000);

pub fn find_a_hot_key(sim: &Sim) -> Result<(), String> {
    Scene::play(sim, 35, async |scene| {
        scene.kill(NodeId(35));
        for round in 0..200_u32 {
            for node in running(&scene) {
                call(&node, "app", Effect::Read, &(round * 100 + node.id().0).to_be_bytes());
            }
            call(&scene.node(NodeId(32 + round % 3)), "greedy", Effect::Read, b"hot");
            sim.sleep(ms(10)).await;
        }
        let top = scene.node(NodeId(1)).top().await;
        let ((_, key), hot) =
            top.sum.keys.iter().max_by_key(|(_, it)| it.tally.calls).expect("some");
        assert_eq!(key, b"hot");
        assert!(hot.clients.keys().eq(["greedy"]) && hot.tally.calls >= 100, "{:?}", hot.clients);
        assert_eq!(top.silent, [NodeId(35)].into());
    })
}

pub fn flood_past_a_rate(sim: &Sim) -> Result<(), String> {
    Scene::play(sim, GROUP, async |scene| {
        for client in ["greedy", "polite"] {
            let subject = QuotaSubject::Client(client.into());
            let quota = Quota { subject, calls_per_second: Some(200), bytes: None };
            scene.node(NodeId(1)).set_quota(quota).await.expect("it is healthy");
        }
        // The flood is uneven, and the other client moves to another node every three seconds.
        let calls_a_second = async |time: Duration| {
            let mut admitted = 0;
            for round in 0..time.as_millis() as usize / 10 {
                let nodes = running(&scene);
                for node in &nodes {
                    let calls = (0..node.id().0).map(|_| call(node, "greedy", Effect::Write, b""));
                    admitted += calls.filter(|&it| it).count() as u64;
                    assert!(call(node, "greedy", Effect::Delete, b""));
                }
                assert!(call(&nodes[round / 300 % nodes.len()], "polite", Effect::Read, b""));
                sim.sleep(ms(10)).await;
            }
            admitted / time.as_secs()
        };
        let expect_the_limit_after = async |settling| {
            assert!(calls_a_second(settling).await <= 200 * (GROUP as u64 + 1));
            let rate = calls_a_second(ms(20_000)).await;
            assert!((190..=210).contains(&rate), "{rate} calls a second");
        };
        expect_the_limit_after(SETTLING_TIME).await;
        scene.kill(scene.node(NodeId(1)).meta().status().leader.expect("it is healthy"));
        expect_the_limit_after(FAILOVER_TIME).await;
        scene.cluster.release_all();
        scene.expect_return().await;
        expect_the_limit_after(SETTLING_TIME).await;
    })
}

pub fn fill_a_table(sim: &Sim) -> Result<(), String> {
    Scene::play(sim, GROUP, async |scene| {
        let node = scene.node(scene.servers[1]);
        let served = served_to(&node, "app");
        let put = async |partition: u32| {
            let answer = served.propose(table::ballast(partition.to_string())).await;
            answer.map(drop).map_err(|failure| failure.kind)
        };
        let limit_to = async |bytes| {
            let collection = Collection { database: "table".into(), table: table::NAME.into() };
            let quota = Quota {
                subject: QuotaSubject::Collection(collection),
                calls_per_second: None,
                bytes,
            };
            node.set_quota(quota).await.expect("it is healthy");
        };
        let settled_bytes = async || {
            sim.sleep(SETTLING_TIME).await;
            node.quotas().await.expect("it is healthy")[0].1.bytes
        };
        limit_to(Some(u64::MAX)).await;
        for partition in 0..8 {
            assert_eq!(put(partition).await, Ok(()));
        }
        let full = settled_bytes().await.expect("it is counted");
        limit_to(Some(full + 1)).await;
        assert_eq!((settled_bytes().await, put(8).await), (Some(full), Ok(())));
        let over = settled_bytes().await.expect("it is counted");

        node.split_shard(SHARD).await.expect("it is healthy");
        scene.kill(scene.servers[0]);
        for _ in 0..100 {
            assert_eq!(put(9).await, Err(FailureKind::OverQuota));
            sim.sleep(FAILOVER_TIME / 100).await;
        }
        // Each half has the table's head.
        assert!(settled_bytes().await.is_some_and(|it| (over..over + 200).contains(&it)));
        for partition in 0..4 {
            let mut command = table::ballast(partition.to_string());
            let Command::Write { mutations, .. } = &mut command else { unreachable!() };
            mutations.iter_mut().for_each(|it| it.change = Some(Change::Delete));
            served.propose(command).await.expect("it is let in").expect("it has no condition");
        }
        assert!(settled_bytes().await.is_some_and(|it| it < full));
        assert_eq!(put(9).await, Ok(()));
    })
}

/// Large calls at every node, with large answers or as writes, count by their size.
pub fn flood_with_large_calls(sim: &Sim) -> Result<(), String> {
    const BYTES: usize = 9 * CALL_UNIT_BYTES;
    Scene::play(sim, GROUP, async |scene| {
        let subject = QuotaSubject::Client("greedy".into());
        let quota = Quota { subject, calls_per_second: Some(1000), bytes: None };
        scene.node(NodeId(1)).set_quota(quota).await.expect("it is healthy");
        for (effect, bytes, answer_bytes) in [(Effect::Write, BYTES, 0), (Effect::Read, 0, BYTES)] {
            let mut admitted = 0;
            for round in 0..2000 {
                for node in running(&scene) {
                    let served = served_to(&node, "greedy");
                    let mut ticket = served.meter().ticket();
                    if served.meter().check(&mut ticket, Call { bytes, ..effect.on(b"") }).is_ok() {
                        ticket.count_answer(answer_bytes);
                        admitted += u32::from(round >= 1000);
                    }
                }
                sim.sleep(ms(10)).await;
            }
            assert!((900..=1100).contains(&admitted), "{admitted} of {effect:?} in ten seconds");
        }
    })
}

/// The writers could fill the quota several times over in a second.
pub fn outrun_the_count(sim: &Sim) -> Result<(), String> {
    Scene::play(sim, GROUP, async |scene| {
        let (node, mut rows) = (scene.node(NodeId(1)), 0..);
        let put = |row: u32| {
            let mut command = table::ballast(row.to_string());
            let Command::Write { mutations, .. } = &mut command else { unreachable!() };
            mutations.truncate(1);
            mutations[0].sort = vec![0; 500].into();
            command
        };
        let limit = 200 * wire::size(&put(0)) as u64;
        let collection = Collection { database: "table".into(), table: table::NAME.into() };
        let subject = QuotaSubject::Collection(collection);
        let quota = Quota { subject, calls_per_second: None, bytes: Some(limit) };
        node.set_quota(quota).await.expect("it is healthy");
        sim.sleep(SETTLING_TIME).await;
        let writers = Vec::from_iter(running(&scene).iter().map(|it| served_to(it, "app")));
        for _ in 0..400 {
            let turns = writers.iter().cycle().zip(rows.by_ref()).take(60);
            let puts = turns.map(|(served, row)| served.propose(put(row)).into_future());
            futures::future::join_all(puts).await;
            sim.sleep(ms(100)).await;
        }
        let bytes = node.quotas().await.expect("it is healthy")[0].1.bytes.expect("it is counted");
        assert!((limit..=limit * 6 / 5).contains(&bytes), "{bytes} of {limit} bytes");
    })
}

fn running(scene: &Scene) -> Vec<Node> {
    scene.cluster.nodes.iter().filter_map(|&id| scene.system.stage.node(id)).collect()
}

fn served_to(node: &Node, client: &str) -> Served<Table> {
    node.serve::<Table>(node.host(), None).by(&node.gate().budget().open_account(client))
}

/// Meters a call as a frontend does, and says whether it was let in.
fn call(node: &Node, client: &str, effect: Effect, key: &[u8]) -> bool {
    let served = served_to(node, client);
    let mut ticket = served.meter().ticket();
    let metered = served.meter().check(&mut ticket, Call { table: table::NAME, ..effect.on(key) });
    ticket.end_with(metered).is_ok()
}

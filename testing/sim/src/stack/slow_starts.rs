//! `resume` is given while a node listens, but has not yet started.

use stratum_host::sim::Sim;

use super::status::Scene;
use crate::faults::USUAL_LATENCY;
use crate::meta::site::GROUP;
use crate::ms;

/// Such a node serves few requests.
pub fn resume_waits_for_a_node_that_is_starting(sim: &Sim) -> Result<(), String> {
    Scene::play(sim, GROUP, async |scene| {
        let [through, slow, dead] = [0, 3, 4].map(|index| scene.servers[index]);
        scene.cluster.hold_down(dead, ms(600_000));
        scene.cluster.hold_down(slow, ms(5000));
        scene.servers.iter().for_each(|&node| scene.cluster.machine(node).lose_power());
        let disk = scene.cluster.machine(slow);
        disk.set_disk_latency(ms(200)..ms(300));
        sim.sleep(ms(5000)).await;
        let node = scene.node(through);
        while !node.peers().health(slow).is_up() {
            sim.sleep(ms(10)).await;
        }
        disk.set_disk_hung(true);
        let mending = async {
            sim.sleep(ms(3000)).await;
            disk.set_disk_latency(USUAL_LATENCY);
            disk.set_disk_hung(false);
        };
        let without = [dead].into();
        let (resumed, ()) = futures::join!(node.resume(&without), mending);
        assert!(resumed.expect("four run").waiting.is_empty());
        scene.cluster.release_all();
        scene.expect_return().await;
    })
}

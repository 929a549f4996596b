//! The disks of another cluster, which has the same name, secret, nodes and addresses.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use stratum_host::sim::{DiskCopy, Sim};
use stratum_log::Change;
use stratum_types::NodeId;

use super::StackSystem;
use crate::{Cluster, ms};

/// Enough to put its logs ahead of those of most runs.
const SEALS: usize = 20;

/// They are the same for every seed. The first call must be made outside any simulation. Making them
/// is a run like any other, so a bug can fail it.
pub fn disks() -> Result<&'static BTreeMap<NodeId, DiskCopy>, String> {
    static DISKS: OnceLock<Result<BTreeMap<NodeId, DiskCopy>, String>> = OnceLock::new();
    let made = DISKS.get_or_init(|| {
        let sim = Sim::new(u64::MAX);
        sim.try_run(run_under_load(&sim))
    });
    made.as_ref().map_err(|why| format!("{why}, in the run that makes another cluster's disks"))
}

async fn run_under_load(sim: &Sim) -> BTreeMap<NodeId, DiskCopy> {
    let mut system = StackSystem::draw(sim);
    system.layers.trim.flush_every = ms(2000);
    let system = Arc::new(system);
    let cluster = Cluster::start(sim, &system.site.nodes, system.clone());
    system.found(&cluster).await;
    let _clients =
        Vec::from_iter(system.workloads.iter().flat_map(|it| it.clone().start_clients()));
    let node = system.stage.nodes.started(NodeId(1)).await.node.clone();
    for _ in 0..SEALS {
        let sealed = node.reconfigure(system.stage.shards[0], Change::because("a test")).await;
        sealed.expect("nothing is wrong");
        sim.sleep(ms(500)).await;
    }
    cluster.nodes.iter().map(|&node| (node, cluster.machine(node).copy_disk())).collect()
}

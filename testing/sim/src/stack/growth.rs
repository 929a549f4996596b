//! A cluster that grows from one node, whose only seed is itself. That node then comes back on its
//! disk of before, on an empty one, or on that of another cluster of one.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use stratum_cluster::{Founding, Node};
use stratum_host::sim::{DiskCopy, Sim};
use stratum_meta::{Awaited, KnownMembers, MembersFile};
use stratum_types::NodeId;

use super::{Hazard, StackSystem};
use crate::cluster::RECOVERY_TIME_MAX;
use crate::faults::{Fault, HarmedDisks, Nemesis};
use crate::meta::site::{GROUP, Site};
use crate::{Cluster, ms};

const FIRST: NodeId = NodeId(1);

/// It is on another disk, which no fault strikes.
#[derive(Debug, Default)]
struct MemoryFile(Mutex<Option<KnownMembers>>);

impl MembersFile for MemoryFile {
    fn load(&self) -> io::Result<Option<KnownMembers>> {
        Ok(self.0.lock().clone())
    }

    fn save(&self, members: &KnownMembers) -> io::Result<()> {
        *self.0.lock() = Some(members.clone());
        Ok(())
    }
}

pub fn simulate_growth(sim: &Sim) -> Result<(), String> {
    grow(sim, &[])
}

/// The same, with faults while it grows. They lose nothing that was saved, which may have one copy.
pub fn simulate_troubled_growth(sim: &Sim) -> Result<(), String> {
    grow(sim, &Fault::without_amnesia())
}

fn grow(sim: &Sim, faults: &[Fault]) -> Result<(), String> {
    sim.try_run(async {
        let mut site = Site::draw(sim);
        site.settings.seeds = vec![FIRST];
        site.settings.members_file = Some(Arc::new(MemoryFile::default()));
        let system =
            Arc::new(StackSystem { hazard: Hazard::Amnesia, ..StackSystem::draw_on(site) });
        let cluster = Cluster::start(sim, &system.site.nodes, system.clone());
        let (first, others) = (cluster.machine(FIRST), &system.site.nodes[1..]);
        others.iter().for_each(|&node| cluster.hold_down(node, 10 * RECOVERY_TIME_MAX));

        system.found_alone(&cluster).await;
        let foreign = first.copy_disk();
        first.wipe();
        sim.sleep(ms(100)).await;
        system.found_alone(&cluster).await;
        for workload in &system.workloads {
            workload.prepare().await;
        }
        let _clients = system.start_clients();
        sim.sleep(sim.between(ms(0)..ms(2000))).await;
        let old = first.copy_disk();

        cluster.release_all();
        if !faults.is_empty() {
            Nemesis::new(&cluster, HarmedDisks::default()).run(faults, ms(4000)).await;
        }
        cluster.expect_success("the cluster grows", async || system.check_grown().await).await;
        cluster.expect_health("after growing").await;
        sim.sleep(sim.between(ms(0)..ms(2000))).await;

        if sim.chance(0.5) {
            sim.host().mark("growth.first_node_starts_first");
            for &node in others {
                cluster.hold_down(node, sim.between(ms(2000)..ms(4000)));
                cluster.machine(node).lose_power();
            }
        }
        let disks = [
            ("growth.old_disk", old),
            ("growth.empty_disk", DiskCopy::default()),
            ("growth.foreign_disk", foreign),
        ];
        let (fault, disk) = sim.pick(&disks);
        sim.host().mark(fault);
        first.restore_disk(disk);
        sim.sleep(sim.between(ms(50)..ms(1000))).await;
        system.check_one_cluster().await;
        sim.sleep(ms(4000)).await;
        if *fault == "growth.foreign_disk" {
            first.wipe();
        }

        system.stage.stop_load();
        system.check_ending(&cluster, &Nemesis::new(&cluster, HarmedDisks::default())).await;
    })
}

impl StackSystem {
    async fn init(&self, node: Node) -> Result<(), String> {
        let founding = Founding { nodes: 1, shards: self.stage.shards.len() as u32 };
        node.found(founding).await.map_err(|why| why.to_string())
    }

    async fn found_alone(&self, cluster: &Cluster) {
        let node = self.stage.nodes.started(FIRST).await.node.clone();
        node.allow_growth().await.expect("its disk is sound");
        cluster.expect_success("it is founded", async || self.init(node.clone()).await).await;
        cluster
            .expect_progress("it is healthy", || Vec::from_iter(cluster.system.awaited(FIRST)))
            .await;
    }

    async fn check_grown(&self) -> Result<(), String> {
        let first = self.stage.node(FIRST).ok_or("it is down")?;
        let overview = first.overview().await;
        // It has rebooted before it grew, and the operator knows that its disk is not an older one.
        if overview.meta_store.awaited == Awaited::OPERATOR {
            first.resume(&BTreeSet::new()).await.map_err(|why| why.to_string())?;
        }
        let mut shards = overview.shards.iter();
        let has_grown = overview.meta_store.members.len() == GROUP
            && shards.all(|shard| shard.log_servers.len() == GROUP && shard.moving.is_none());
        if has_grown { Ok(()) } else { Err(format!("{overview:?}")) }
    }

    /// The script that sets a machine up may well give `init` again.
    async fn check_one_cluster(&self) {
        let Some(node) = self.stage.node(FIRST) else { return };
        let _may_be_refused = self.site.sim.host().timeout(ms(500), self.init(node.clone())).await;
        let status = node.meta().status();
        assert!(
            status.members != [FIRST],
            "OneCluster: {FIRST} is a cluster by itself: {status:?}"
        );
    }
}

//! Nodes that stay up and make no progress, under load, one trouble at a time. With nothing else
//! wrong, more can be asked than in the other runs: who leads afterwards, and who is never sealed
//! out.

use std::time::Duration;

use clap::ValueEnum;
use stratum_host::sim::Sim;
use stratum_layers::lease::Lease;
use stratum_log::{Change, MetaStore};
use stratum_stack::{Fault, Replica};
use stratum_types::{LogId, NodeId};

use super::inspector::Inspector;
use super::{Hazard, StackSystem};
use crate::{Cluster, ms};

/// Several times what it takes to find a stall.
const LONG: Duration = ms(12_000);

/// Seeds take these in turn. Clap's derive is here only to list them.
#[derive(Clone, Copy, Debug, ValueEnum)]
enum Trouble {
    LeadersDiskHangs,
    FollowersDiskHangs,
    EveryDiskHangs,
    LeadersDiskIsSlow,
    LeadersApplyHangs,
    EveryApplyHangs,
    LeaderHalts,
    EveryReplicaHalts,
    SomeDisksFill,
    SomeSyncsFail,
    StartOnFullDisk,
}

pub fn simulate_stalls(sim: &Sim) -> Result<(), String> {
    let draw = |sim: &Sim| StackSystem { hazard: Hazard::Stall, ..StackSystem::draw(sim) };
    super::run(sim, draw)
}

impl StackSystem {
    pub(super) async fn stall(&self, cluster: &Cluster) {
        use Trouble::*;
        let (sim, all) = (&self.site.sim, Trouble::value_variants());
        let trouble = all[(sim.seed() % all.len() as u64) as usize];
        let group = self.gather_leads(cluster).await;
        let (leader, some) = (group[0], &group[..1 + sim.below(group.len() as u64) as usize]);
        let machines =
            |nodes: &[NodeId]| Vec::from_iter(nodes.iter().map(|&it| cluster.machine(it)));
        tracing::info!(?trouble, ?group, ?some);
        match trouble {
            LeadersDiskHangs | FollowersDiskHangs => {
                let victim = if let LeadersDiskHangs = trouble { leader } else { group[1] };
                cluster.machine(victim).set_disk_hung(true);
                self.expect_to_be_failed(cluster, victim).await;
                cluster.machine(victim).set_disk_hung(false);
            }
            EveryDiskHangs => {
                machines(&cluster.nodes).iter().for_each(|it| it.set_disk_hung(true));
                self.expect_no_change("every disk hangs").await;
                machines(&cluster.nodes).iter().for_each(|it| it.set_disk_hung(false));
            }
            LeadersDiskIsSlow => {
                cluster.machine(leader).set_disk_latency(ms(500)..ms(1200));
                self.expect_no_change("one disk is only slow").await;
                cluster.machine(leader).set_disk_latency(ms(1)..ms(2));
            }
            LeadersApplyHangs => {
                cluster.machine(leader).set_isolated_work_hung(true);
                self.expect_to_be_failed(cluster, leader).await;
                cluster.machine(leader).set_isolated_work_hung(false);
            }
            EveryApplyHangs => {
                machines(&cluster.nodes).iter().for_each(|it| it.set_isolated_work_hung(true));
                self.expect_no_change("every apply hangs").await;
                machines(&cluster.nodes).iter().for_each(|it| it.set_isolated_work_hung(false));
            }
            LeaderHalts => {
                self.halt(leader);
                self.expect_to_be_failed(cluster, leader).await;
                cluster.machine(leader).kill();
            }
            EveryReplicaHalts => {
                group.iter().for_each(|&node| self.halt(node));
                self.expect_no_change("every replica has halted").await;
                machines(&group).iter().for_each(|it| it.kill());
            }
            SomeDisksFill | SomeSyncsFail | StartOnFullDisk => {
                for machine in machines(some) {
                    machine.set_sync_failing(matches!(trouble, SomeSyncsFail));
                    machine.set_disk_full(!matches!(trouble, SomeSyncsFail));
                    matches!(trouble, StartOnFullDisk).then(|| machine.kill());
                }
                sim.sleep(LONG).await;
                if some.len() <= group.len() / 2 {
                    self.expect_service(cluster, &group[some.len()..]).await;
                }
                assert!(machines(some).iter().all(|it| it.is_up()), "Heals: a node has ended");
                machines(some).iter().for_each(|it| it.set_disk_full(false));
                machines(some).iter().for_each(|it| it.set_sync_failing(false));
            }
        }
        cluster.expect_health(&format!("by itself, after {trouble:?}")).await;
    }

    fn home(&self) -> LogId {
        self.stage.shards[0]
    }

    fn home_replica(&self, node: NodeId) -> Replica {
        self.stage.replica(node, self.home()).expect("nothing moves in these runs")
    }

    /// Returns the home shard's nodes. The first is its sequencer, and leads the MetaStore too.
    pub(super) async fn gather_leads(&self, cluster: &Cluster) -> Vec<NodeId> {
        let node = self.stage.nodes.started(NodeId(1)).await.node.clone();
        let mut group =
            node.chain(self.home()).await.expect("all is well").live().config.servers.clone();
        let members = node.meta().status().members;
        group.sort_by_key(|node| !members.contains(node));
        let change = Change { sequencer: Some(group[0]), ..Change::because("a test") };
        node.reconfigure(self.home(), change).await.expect("all is well");
        node.meta().hand_over_leadership(group[0]).await.expect("all is well");
        cluster.expect_health("before the stall").await;
        self.site.sim.sleep(ms(2000)).await;
        group
    }

    fn halt(&self, node: NodeId) {
        let inspector = self.home_replica(node).layer::<Inspector>().expect("every stack has it");
        inspector.context.report(Fault::Fatal("a test halted it".into()));
    }

    /// Nobody takes `victim` to lead anything, it refuses its clients, and the others serve theirs.
    async fn expect_to_be_failed(&self, cluster: &Cluster, victim: NodeId) {
        let others = Vec::from_iter(cluster.nodes.iter().copied().filter(|&it| it != victim));
        // An idle disk is found to hang only by a write.
        self.expect_service(cluster, &others).await;
        self.site.sim.sleep(LONG).await;
        for node in others.iter().filter_map(|&it| self.stage.node(it)) {
            assert_ne!(node.meta().leader(), Some(victim), "Failed: it leads the MetaStore");
            let Some(replica) = node.replica(self.home()) else { continue };
            let sequencer = node.log(self.home()).and_then(|log| log.status().sequencer);
            assert_ne!(sequencer, Some(victim), "Failed: it is the sequencer");
            assert_ne!(replica.members().leader, victim, "Failed: it leads the shard");
            let holder = replica.layer::<Lease>().and_then(|lease| lease.holder());
            assert_ne!(holder, Some(victim), "Failed: it holds the lease");
        }
        let replica = self.home_replica(victim);
        assert!(replica.check_writable().is_err(), "Failed: it takes writes");
        assert!(replica.catch_up().await.is_err(), "Failed: it takes reads");
        let verdict = self.stage.node(victim).expect("it runs").health().await;
        assert!(verdict.is_err(), "Failed: it calls itself healthy");
        self.expect_service(cluster, &others).await;
    }

    async fn expect_no_change(&self, why: &str) {
        let changes = || {
            ["log.failover", "stall.sequencer_handed_over", "stall.stepped_down"]
                .map(|path| self.site.sim.marked(path))
        };
        let terms = || self.stage.nodes.all().iter().map(|it| it.node.meta().status().term).max();
        let before = (changes(), terms());
        self.site.sim.sleep(LONG).await;
        assert_eq!((changes(), terms()), before, "NoStorm: leads changed hands while {why}");
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::sync::atomic::Ordering::Relaxed;

    use super::*;

    #[test]
    fn a_leader_whose_reads_hang_is_failed_and_comes_back_once_they_return() {
        let sim = &Sim::new(0);
        sim.run(async {
            let system = Arc::new(StackSystem { hazard: Hazard::Stall, ..StackSystem::draw(sim) });
            let cluster = Cluster::start(sim, &system.site.nodes, system.clone());
            system.found(&cluster).await;
            let leader = system.gather_leads(&cluster).await[0];
            system.read_hangs.lock()[&leader].store(true, Relaxed);
            system.expect_to_be_failed(&cluster, leader).await;
            system.read_hangs.lock()[&leader].store(false, Relaxed);
            cluster.expect_health("once reads return").await;
        });
    }

    /// As on a storage array that all share, with any delay from one node to the next.
    #[test]
    fn reads_that_hang_everywhere_never_step_every_replica_down() {
        for delay in [0, 400, 1100, 2900, 4000] {
            let sim = &Sim::new(0);
            sim.run(async {
                let system =
                    Arc::new(StackSystem { hazard: Hazard::Stall, ..StackSystem::draw(sim) });
                let cluster = Cluster::start(sim, &system.site.nodes, system.clone());
                system.found(&cluster).await;
                let replicas = system.home_replica(NodeId(1)).members().replicas;
                for node in &replicas {
                    system.read_hangs.lock()[node].store(true, Relaxed);
                    sim.sleep(Duration::from_millis(delay)).await;
                }
                sim.sleep(LONG).await;
                let serves = |&node| system.home_replica(node).check_in_service().is_ok();
                assert!(replicas.iter().any(serves), "with a delay of {delay} ms");
            });
        }
    }
}

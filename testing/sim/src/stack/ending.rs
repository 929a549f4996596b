//! What must hold once the faults have stopped. An operator helps only with `resume`.

use stratum_cluster::Verification;
use stratum_types::{LogId, NodeId};

use super::inspector::Inspector;
use super::{Hazard, StackSystem};
use crate::Cluster;
use crate::faults::Nemesis;
use crate::meta::site::GROUP;

impl StackSystem {
    pub(super) async fn check_ending(&self, cluster: &Cluster, nemesis: &Nemesis) {
        cluster.expect_health("after the faults").await;
        for workload in &self.workloads {
            cluster.expect_success("all settles", async || workload.check_settled().await).await;
        }
        self.expect_service(cluster, &cluster.nodes).await;
        cluster.expect_success("ReplicasAgree", async || self.verify().await).await;
        cluster.expect_health("after the audit").await;

        if self.restarts_one {
            self.restart_one(cluster).await;
        }

        let survivors = nemesis.leave_bare_majority(&self.site).await;
        self.expect_service(cluster, &survivors).await;
        nemesis.bring_back_minority(&survivors).await;

        cluster.cycle_power().await;
        for workload in &self.workloads {
            let finish = async || {
                let replicas = self.replicas_among(&cluster.nodes, workload.shard())?;
                workload.finish(*self.site.sim.pick(&replicas)).await
            };
            cluster.expect_success("what is left can be read", finish).await;
        }
        self.check_no_false_alarm(cluster);
    }

    /// This shows what a database keeps outside its store. The faults may not have: a replica that
    /// had flushed nothing plays the whole log again.
    async fn restart_one(&self, cluster: &Cluster) {
        let shard = self.workloads[0].shard();
        let flush = async || {
            let node = self.replicas_among(&cluster.nodes, shard)?[0];
            let replica = self.stage.replica(node, shard).ok_or("it has gone")?;
            replica.flush().await.map(|()| node).map_err(|why| why.to_string())
        };
        cluster.machine(cluster.expect_success("a store is flushed", flush).await).kill();
        cluster.expect_health("after one restart").await;
        self.expect_service(cluster, &cluster.nodes).await;
    }

    pub(super) async fn expect_service(&self, cluster: &Cluster, nodes: &[NodeId]) {
        for workload in &self.workloads {
            let serve = async || {
                for node in self.replicas_among(nodes, workload.shard())? {
                    workload.check_service(node).await.map_err(|why| format!("{node}: {why}"))?;
                }
                workload.check_every_part(nodes).await
            };
            cluster.expect_success("every replica serves", serve).await;
        }
    }

    fn replicas_among(&self, nodes: &[NodeId], shard: LogId) -> Result<Vec<NodeId>, String> {
        let mut nodes = nodes.to_vec();
        nodes.retain(|&node| self.stage.replica(node, shard).is_some());
        if nodes.is_empty() { Err(format!("{shard} has no replica")) } else { Ok(nodes) }
    }

    async fn verify(&self) -> Result<(), String> {
        let node =
            self.stage.node(*self.site.sim.pick(&self.site.nodes)).ok_or("a node is down")?;
        let failed =
            node.verify().await.into_iter().find(|it| !it.is_unanimous() && !self.is_tie(it));
        failed.map_or(Ok(()), |verification| Err(format!("{verification:?}")))
    }

    /// Snapshots copy a stray row that no audit has found yet. Once exactly half of the replicas
    /// have it, nothing tells which half is right, and all that they can do is say that they
    /// differ. This known limit is excused only if every replica answered, and that row alone
    /// divides them.
    fn is_tie(&self, Verification { id, digests, .. }: &Verification) -> bool {
        let (mut strayed, mut sound) = (Vec::new(), Vec::new());
        for &node in &self.site.nodes {
            let Some(replica) = self.stage.replica(node, *id) else { continue };
            let inspector = replica.layer::<Inspector>().expect("every stack has it");
            match (inspector.has_stray_row(), digests.get(&node)) {
                (Some(true), Some(digest)) => strayed.push(digest),
                (Some(false), Some(digest)) => sound.push(digest),
                _ => return false,
            }
        }
        let is_half = |side: &[&String]| {
            2 * side.len() == digests.len() && side.iter().all(|digest| *digest == side[0])
        };
        let is_tie = digests.len() > GROUP && is_half(&strayed) && is_half(&sound);
        if is_tie {
            self.site.sim.host().mark("fault.divergence_tied");
        }
        is_tie
    }

    fn check_no_false_alarm(&self, cluster: &Cluster) {
        for &node in &self.site.nodes {
            let machine = cluster.machine(node);
            // A store whose file has a flipped bit rightly raises one alarm each time it is opened.
            let rotten = machine.marked("fault.rotten_store_opened");
            for (alarm, true_ones) in [("checksum.diverged", 0), ("stack.damaged", rotten)] {
                let is_due = self.hazard == Hazard::Divergence
                    || (self.hazard, alarm) == (Hazard::Misread, "stack.damaged");
                assert!(
                    is_due || machine.marked(alarm) <= true_ones,
                    "NoFalseAlarm: {node} marked {alarm}, but was not tampered with"
                );
            }
        }
    }
}

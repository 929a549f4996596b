//! Shards with a replica on each of twenty nodes, most of which come to need a snapshot at once.

use std::collections::BTreeSet;

use futures::future::try_join_all;
use stratum_types::NodeId;

use super::inspector::Inspector;
use super::{Hazard, StackSystem};
use crate::cluster::RECOVERY_TIME_MAX;
use crate::faults::USUAL_LATENCY;
use crate::meta::site::GROUP;
use crate::{Cluster, ms};

pub const NODES: u32 = 20;

impl StackSystem {
    pub(super) async fn widen(&self, cluster: &Cluster) {
        let node = self.stage.node(NodeId(1)).expect("nothing is wrong yet");
        let widen = |shard| node.set_replicas(shard, Some(NODES as usize));
        let widening = try_join_all(self.stage.known_shards().into_iter().map(widen));
        let widened = self.site.sim.host().timeout(RECOVERY_TIME_MAX, widening).await;
        widened.expect("Progress: every node gets a replica").expect("nothing is wrong yet");
        cluster.expect_health("after widening").await;
    }

    /// Keeps all that are mere replicas away until the log is trimmed past them. They return
    /// together, to donors whose disks are slow enough for the audits to overlap.
    pub(super) async fn check_mass_catch_up(&self, cluster: &Cluster) {
        let (sim, shard) = (&self.site.sim, self.stage.shards[0]);
        self.stage.stop_splits();
        cluster.expect_health("after the faults").await;
        let node = self.stage.node(NodeId(1)).expect("it is healthy");
        let at_rest = async || {
            let overview = node.overview().await;
            match overview.shards.iter().find(|it| it.moving.is_some()) {
                Some(moving) => Err(format!("{moving:?}")),
                None => Ok(overview),
            }
        };
        let overview = cluster.expect_success("moves end", at_rest).await;
        let staying = Vec::from_iter(overview.shards.into_iter().flat_map(|it| it.log_servers));
        let members = staying[..GROUP].to_vec();
        let gather =
            async || node.meta().set_members(members.clone()).await.map_err(|why| why.to_string());
        cluster.expect_success("the MetaStore joins the log servers", gather).await;
        cluster.expect_health("once it has").await;
        let may_stray = self.hazard == Hazard::Divergence
            && !cluster.nodes.iter().any(|&node| self.has_stray_row(node));
        let away = Vec::from_iter(cluster.nodes.iter().filter(|node| !staying.contains(node)));
        tracing::info!("fault.mass_absence {away:?}");
        for &&node in &away {
            cluster.hold_down(node, 2 * RECOVERY_TIME_MAX);
            cluster.machine(node).kill();
        }

        let log = self.stage.node(staying[0]).and_then(|it| it.log(shard)).expect("it is healthy");
        let left_at = log.committed() + 1;
        let kept = || Vec::from_iter((log.trimmed() <= left_at).then(|| format!("{left_at}")));
        cluster.expect_progress("the log is trimmed past those who are away", kept).await;

        if may_stray {
            let donor = self.stage.replica(staying[0], shard).expect("it is healthy");
            donor.layer::<Inspector>().expect("every stack has it").plant_stray_row();
            sim.host().mark("wide.donor_strayed");
        }
        let counts = || ["snapshot.transfer_failed", "checksum.diverged"].map(|it| sim.marked(it));
        let strayed = BTreeSet::from_iter(staying.iter().filter(|&&it| self.has_stray_row(it)));
        let refusals = |&&donor| cluster.machine(donor).marked("checksum.copy_refused");
        let ([failed_before, diverged_before], refused_before) =
            (counts(), strayed.iter().map(refusals).sum::<u64>());
        staying.iter().for_each(|&it| cluster.machine(it).set_disk_latency(ms(50)..ms(150)));
        cluster.release_all();
        cluster.expect_health("after many returned at once").await;
        staying.iter().for_each(|&it| cluster.machine(it).set_disk_latency(USUAL_LATENCY));
        // The audits may find that a donor diverged earlier. Until a majority is back they cannot
        // outvote it, but it refuses its own snapshot, since no other replica has its digest.
        let refused = strayed.iter().map(refusals).sum::<u64>() - refused_before;
        let [failed, diverged] = counts();
        assert!(
            failed - failed_before <= refused || diverged > diverged_before,
            "OneTransferEach: {} failed, with no fault",
            failed - failed_before - refused
        );
        sim.host().mark("wide.caught_up");
    }

    fn has_stray_row(&self, node: NodeId) -> bool {
        let has_it = |shard| self.stage.replica(node, shard)?.layer::<Inspector>()?.has_stray_row();
        self.stage.known_shards().into_iter().any(|shard| has_it(shard) == Some(true))
    }
}

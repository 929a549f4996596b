//! A cluster that looks after itself: a controller so hasty that passing faults set off repairs, an
//! operator who drains nodes, and at the end the death for good of every node that it began on.

use std::collections::BTreeSet;
use std::sync::Arc;

use stratum_cluster::{AdminError, ControllerSettings, Location, MemberState, Node};
use stratum_host::sim::Sim;
use stratum_types::NodeId;

use super::StackSystem;
use super::node::SLOWEST_SNAPSHOTS;
use crate::cluster::RECOVERY_TIME_MAX;
use crate::meta::site::GROUP;
use crate::{Cluster, ms};

/// Enough to do without all of the seeds.
pub const NODES: u32 = 2 * GROUP as u32;

/// The controller's steps, at which it is struck.
pub const STEPS: [&str; 6] = [
    "controller.node_lost",
    "controller.meta_store_moved",
    "move.repair",
    "move.balance",
    "move.replicas_ready",
    "move.log_moved",
];

#[derive(Clone, Copy, Debug)]
pub struct Upkeep {
    pub controller: ControllerSettings,
    zones: u32,
}

impl Upkeep {
    pub fn draw(sim: &Sim) -> Self {
        let controller = ControllerSettings {
            replace_after: *sim.pick(&[ms(1000), ms(1000), ms(3000)]),
            balance_after: *sim.pick(&[ms(0), ms(2000)]),
            ..Default::default()
        };
        Self { controller, zones: *sim.pick(&[1, 1, 3, 5]) }
    }

    pub fn location(&self, node: NodeId) -> Location {
        Location { zone: format!("z{}", node.0 % self.zones), rack: String::new() }
    }
}

impl StackSystem {
    /// Dropping this abandons the commands that are under way.
    pub(super) async fn keep_draining(self: Arc<Self>) {
        let (sim, mut under_way) = (&self.site.sim, Vec::new());
        let gap_max = *sim.pick(&[ms(1000), ms(4000)]);
        loop {
            sim.sleep(sim.between(ms(0)..gap_max)).await;
            let Some(node) = self.stage.node(*sim.pick(&self.site.nodes)) else { continue };
            let (system, host) = (self.clone(), node.host().clone());
            under_way.push(host.spawn(async move {
                if let Ok(done) = system.resize(&node).await {
                    node.host().mark(done);
                }
            }));
        }
    }

    /// Returns the mark of what was done.
    async fn resize(&self, through: &Node) -> Result<&'static str, AdminError> {
        let sim = &self.site.sim;
        let (node, shard) = (*sim.pick(&self.site.nodes), *sim.pick(&self.stage.known_shards()));
        match sim.below(8) {
            0..4 => {
                tracing::info!("operator: {node} is to be drained");
                through.drain(node).await.map(|()| "operator.drained")
            }
            4 => through.cancel_drain(node).await.map(|()| "operator.undrained"),
            5 => through.unpin_shard(shard).await.map(|()| "operator.unpinned"),
            _ => {
                let count = *sim.pick(&[None, Some(3), Some(4), Some(7)]);
                tracing::info!("operator: {shard} is to have {count:?} replicas");
                through.set_replicas(shard, count).await.map(|()| "operator.resized")
            }
        }
    }

    /// Leaves every node running and in use, as it found them.
    pub(super) async fn check_upkeep(&self, cluster: &Cluster) {
        let (sim, mut alive) = (&self.site.sim, self.site.nodes.clone());
        // New shards would not have the number of replicas that is expected below.
        self.stage.stop_splits();
        cluster.expect_health("after the faults").await;
        self.expect_whole("drains end", &alive, None).await;
        let are_answered = async || match self.stage.open_split_orders() {
            0 => Ok(()),
            count => Err(format!("{count} are open")),
        };
        cluster.expect_success("orders to split are answered", are_answered).await;
        let replicas = *sim.pick(&[3, GROUP, GROUP]);
        cluster.expect_success("an operator is obeyed", async || self.reset(replicas).await).await;
        let expect_whole =
            async |goal, alive: &[NodeId]| self.expect_whole(goal, alive, Some(replicas)).await;
        expect_whole("all is in place", &alive).await;

        for seeds in self.site.nodes[..GROUP].chunks(2) {
            tracing::info!("fault.death {seeds:?}");
            for &node in seeds {
                cluster.hold_down(node, 20 * RECOVERY_TIME_MAX);
                cluster.machine(node).wipe();
            }
            alive.retain(|node| !seeds.contains(node));
            expect_whole("full redundancy returns unaided", &alive).await;
        }
        cluster.machine(*sim.pick(&alive)).wipe();
        expect_whole("an empty node whose seeds are all dead finds the cluster", &alive).await;
        sim.host().mark("upkeep.seeds_replaced");

        cluster.release_all();
        expect_whole("the dead come back empty", &self.site.nodes).await;

        // Only a write shows that a disk has failed.
        let has_log = |&id: &NodeId| self.stage.replica(id, self.stage.shards[0]).is_some();
        let victim = self.site.nodes.iter().copied().find(has_log).expect("all is whole");
        tracing::info!("fault.lasting_failed_disk {victim}");
        cluster.machine(victim).set_sync_failing(true);
        let others = Vec::from_iter(self.site.nodes.iter().copied().filter(|&it| it != victim));
        expect_whole("a node that runs on with a failed disk is replaced", &others).await;
        cluster.machine(victim).set_sync_failing(false);
        cluster.machine(victim).kill();
        expect_whole("it is used again once mended", &self.site.nodes).await;
        sim.host().mark("upkeep.bad_disk_replaced");
    }

    /// Within the usual time. But at the slowest rate of snapshots, the copying alone can take that
    /// long. It may then have as long again, if all else has taken under a quarter of the time,
    /// and no copy was begun in vain.
    async fn expect_whole(&self, goal: &str, alive: &[NodeId], replicas: Option<usize>) {
        let sim = &self.site.sim;
        let is_throttled = self.layers.snapshot.bytes_per_second_max == SLOWEST_SNAPSHOTS;
        let now = || (sim.elapsed(), sim.marked("snapshot.chunk_received"));
        let (began, mut last, mut not_copying) = (sim.elapsed(), now(), ms(0));
        let failures = sim.marked("snapshot.transfer_failed");
        while let Err(why) = self.check_whole(alive, replicas).await {
            let (at, chunks) = std::mem::replace(&mut last, now());
            if chunks == last.1 {
                not_copying += last.0 - at;
            }
            let is_only_slow = is_throttled
                && not_copying < RECOVERY_TIME_MAX / 4
                && sim.marked("snapshot.transfer_failed") == failures;
            let time_max = RECOVERY_TIME_MAX * if is_only_slow { 2 } else { 1 };
            assert!(last.0 - began < time_max, "Progress: {goal}: {why}");
            sim.sleep(ms(200)).await;
        }
    }

    pub(super) async fn reset(&self, replicas: usize) -> Result<(), String> {
        let node = self.stage.node(NodeId(NODES)).ok_or("a node is down")?;
        let resetting = async {
            for &other in &self.site.nodes {
                node.cancel_drain(other).await?;
            }
            for shard in self.stage.known_shards() {
                node.set_replicas(shard, Some(replicas)).await?;
            }
            Ok::<_, AdminError>(())
        };
        let done = self.site.sim.host().timeout(RECOVERY_TIME_MAX, resetting).await;
        done.map_err(|_| "it takes too long")?.map_err(|why| why.to_string())
    }

    /// Every log and the MetaStore have five members among `alive`, spread as well as they can be.
    /// Nothing moves or splits, no drained node holds anything, and no store is left behind.
    pub(super) async fn check_whole(
        &self,
        alive: &[NodeId],
        replicas: Option<usize>,
    ) -> Result<(), String> {
        let process = |&id: &NodeId| self.stage.nodes.get(id).ok_or(format!("{id} is down"));
        let node = process(self.site.sim.pick(alive))?.node.clone();
        let (overview, members) = (node.overview().await, node.members());
        let is_active =
            |id: &NodeId| members.iter().any(|it| it.id == *id && it.state == MemberState::Active);
        let usable = Vec::from_iter(self.site.nodes.iter().copied().filter(is_active));
        if replicas.is_some() && usable != alive {
            return Err(format!("the nodes are {members:?}"));
        }
        self.check_group("the MetaStore", &overview.meta_store.members, &usable)?;
        for shard in &overview.shards {
            let playing = Vec::from_iter(shard.replicas.iter().map(|replica| replica.node));
            if shard.moving.is_some()
                || shard.splitting.is_some()
                || !shard.problems.is_empty()
                || replicas.is_some_and(|count| count != playing.len())
                || !playing.iter().all(is_active)
            {
                return Err(format!("{shard:?}"));
            }
            self.check_group(&shard.id.to_string(), &shard.log_servers, &usable)?;
            for &other in alive.iter().filter(|other| !playing.contains(other)) {
                let (files, name) = (self.site.sim.machine(&other.to_string()).files(), shard.id);
                if files.iter().any(|(path, _)| path.ends_with(format!("store-{name}"))) {
                    return Err(format!("{other} still has a store of {name}"));
                }
            }
        }
        for id in alive {
            process(id)?.node.health().await.map_err(|why| format!("{id}: {why}"))?;
        }
        Ok(())
    }

    fn check_group(&self, what: &str, group: &[NodeId], usable: &[NodeId]) -> Result<(), String> {
        let upkeep = self.upkeep.expect("this is its check");
        let zone = |node: &NodeId| upkeep.location(*node).zone;
        let zones = BTreeSet::from_iter(usable.iter().map(zone));
        let minorities = |nodes: &[NodeId]| -> usize {
            let held = |name: &String| nodes.iter().filter(|node| zone(node) == *name).count();
            zones.iter().map(|name| held(name).min(GROUP / 2)).sum()
        };
        if group.len() != GROUP || !group.iter().all(|node| usable.contains(node)) {
            Err(format!("{what} is on {group:?}, and only {usable:?} may have it"))
        } else if minorities(usable) >= GROUP && minorities(group) < GROUP {
            Err(format!("one zone has a majority of {what}, on {group:?}"))
        } else {
            Ok(())
        }
    }
}

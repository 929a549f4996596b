//! What status, `/healthz`, the metrics, `recover` and `verify` say of a cluster with no clients.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::join_all;
use stratum_cluster::backup::{Backups, Destination, Plan};
use stratum_cluster::{LayerSettings, Node, Verification};
use stratum_host::Host;
use stratum_host::sim::{DiskCopy, Sim};
use stratum_log::{MetaStore, Version};
use stratum_services::backup::{Archive, MemoryArchive, Schedule};
use stratum_serving::Directory;
use stratum_stack::{Fault, Replica};
use stratum_table::Table;
use stratum_types::{LogId, NodeId, Position};

use super::inspector::Inspector;
use super::{Hazard, StackSystem, table};
use crate::meta::site::{GROUP, Site};
use crate::{Cluster, ms};

pub(super) const SHARD: LogId = LogId(1);
/// For a stall to show everywhere: the watchdog's time at one node, and then at those it alarms.
const NOTICE_TIME: Duration = ms(8000);
const TROUBLE_TIME: Duration = ms(40_000);

pub(super) struct Scene {
    pub system: Arc<StackSystem>,
    pub cluster: Cluster,
    /// The shard's, with its sequencer first.
    pub servers: Vec<NodeId>,
}

/// Also while a minority is dead, and however often anyone asks.
pub fn an_idle_shard_serves_with_no_entry(sim: &Sim) -> Result<(), String> {
    Scene::play(sim, GROUP, async |scene| {
        scene.servers[3..].iter().filter(|_| sim.chance(0.5)).for_each(|&node| scene.kill(node));
        let committed = || scene.node(scene.servers[0]).log(SHARD).expect("it is open").committed();
        let before = committed();
        for _ in 0..20 {
            sim.sleep(ms(1000)).await;
            scene.assert_serving(true).await;
        }
        assert_eq!(committed(), before);
    })
}

pub fn a_table_is_refused_before_a_split_could_not_list_them_all(sim: &Sim) -> Result<(), String> {
    Scene::play(sim, GROUP, async |scene| {
        let node = scene.node(scene.servers[0]);
        let create = async |name| Directory::<Table>::create(&node, name, 1, None).await;
        create("model").await.expect("there is room");
        let records = node.meta().list("map/").await.expect("it is up");
        let (key, model) = records.iter().find(|(key, _)| key.ends_with("/model")).expect("made");
        for hundred in 0..100 {
            let copy = async |index| {
                let key = format!("{key}-{hundred}-{index}");
                node.meta().swap(&key, Version::ZERO, model.value.clone()).await.expect("it is up")
            };
            join_all((0..100).map(copy)).await;
        }
        let refusal = create("another").await.expect_err("there are too many");
        assert!(refusal.message.contains("drop some"), "{refusal:?}");
        assert_eq!(create("model").await, Ok(false));
    })
}

pub fn a_shard_that_cannot_commit_is_down(sim: &Sim) -> Result<(), String> {
    Scene::play(sim, GROUP, async |scene| {
        let mut disks = Vec::from_iter(scene.servers.iter().map(|&it| scene.cluster.machine(it)));
        sim.shuffle(&mut disks);
        disks.truncate(3 + sim.below(3) as usize);
        disks.iter().for_each(|disk| disk.set_disk_latency(TROUBLE_TIME..TROUBLE_TIME + ms(1)));
        scene.write().await;
        scene.expect_outage().await;
        disks.iter().for_each(|disk| disk.set_disk_latency(ms(0)..ms(1)));
        scene.expect_return().await;
    })
}

pub fn a_shard_is_down_once_every_replica_is_stuck(sim: &Sim) -> Result<(), String> {
    Scene::play(sim, GROUP, async |scene| {
        for &node in scene.servers.iter().rev() {
            sim.sleep(NOTICE_TIME / 2).await;
            scene.assert_serving(true).await;
            let inspector = scene.replica(node).layer::<Inspector>().expect("every stack has it");
            *inspector.stuck_until.lock() = scene.node(node).host().now() + TROUBLE_TIME;
            scene.write().await;
        }
        scene.expect_outage().await;
        scene.expect_return().await;
    })
}

pub fn a_shard_is_down_once_every_replica_has_halted(sim: &Sim) -> Result<(), String> {
    Scene::play(sim, GROUP, async |scene| {
        for &node in &scene.servers {
            let table = scene.replica(node).database::<Table>().expect("it has the table");
            table.report(Fault::Fatal("a test says so".into()));
        }
        scene.expect_outage().await;
    })
}

/// The sequencer survives, and with nothing to commit it misses nobody.
pub fn recover_revives_an_idle_shard_that_lost_its_majority(sim: &Sim) -> Result<(), String> {
    Scene::play(sim, GROUP, async |scene| {
        scene.servers[2..].iter().for_each(|&node| scene.cluster.machine(node).wipe());
        scene.expect_outage().await;
        let node = scene.node(*sim.pick(&scene.servers));
        let recovered = node.recover().await.expect("every node runs");
        assert!(recovered.meta_store && recovered.shards.contains_key(&SHARD), "{recovered:?}");
        assert!(scene.write().await);
        scene.expect_return().await;
        // The lost disks may have given out further IDs, whose rows are still in the shards.
        Directory::<Table>::create(&node, "new", 1, None).await.expect("all is well again");
        assert!(Directory::<Table>::find(&node, "new").expect("it was made").id.0 > 100_000);
    })
}

/// Not even in the moment before its replicas have tried to read the log.
pub fn a_shard_whose_stores_are_all_behind_the_trim_point_never_serves(
    sim: &Sim,
) -> Result<(), String> {
    Scene::play(sim, GROUP, async |scene| {
        assert!(scene.write().await);
        sim.sleep(TROUBLE_TIME).await;
        assert!(scene.node(NodeId(1)).log(SHARD).expect("it is open").trimmed() > Position::ZERO);
        for machine in scene.servers.iter().map(|&node| scene.cluster.machine(node)) {
            let is_store = |path: &Path| path.to_string_lossy().ends_with("-s1");
            machine
                .restore_disk(&machine.copy_disk().with_files_of(&DiskCopy::default(), is_store));
        }
        sim.sleep(ms(1)).await;
        let (node, began) = (scene.system.stage.nodes.started(NodeId(1)).await, sim.elapsed());
        while sim.elapsed() - began < ms(2000) {
            let shards = node.node.overview().await.shards;
            let shard = shards.iter().find(|shard| shard.id == SHARD);
            assert!(shard.is_none_or(|shard| shard.down.is_some()), "TrueStatus: {shard:?}");
            sim.sleep(Duration::from_micros(100)).await;
        }
    })
}

pub fn a_replica_that_answers_and_does_not_play_is_a_problem(sim: &Sim) -> Result<(), String> {
    Scene::play(sim, GROUP, async |scene| {
        let (asked, idle) = (scene.servers[0], scene.servers[4]);
        scene.cluster.machine(idle).set_isolated_work_hung(true);
        scene.cluster.machine(idle).kill();
        sim.sleep(NOTICE_TIME).await;
        let shard = scene.node(asked).overview().await.shards.remove(0);
        assert!(shard.problems.contains_key(&idle), "TrueStatus: {shard:?}");
    })
}

pub fn a_confined_shard_refuses_more_replicas(sim: &Sim) -> Result<(), String> {
    Scene::play(sim, GROUP, async |scene| {
        let node = scene.node(scene.servers[0]);
        node.switch_log(SHARD, "local".into(), Some(node.id())).await.expect("all is well");
        let asking = sim.host().timeout(TROUBLE_TIME, node.set_replicas(SHARD, Some(3))).await;
        let why = asking.expect("it ends").expect_err("it stays on one node").to_string();
        assert!(why.contains("`stratum log switch s1 native`"), "{why}");
    })
}

/// The first node that is told to move the log is paused, and finds that order when it wakes.
pub fn a_move_that_is_taken_back_leaves_no_valid_order(sim: &Sim) -> Result<(), String> {
    Scene::play(sim, 2 * GROUP, async |scene| {
        scene.kill(NodeId(1));
        sim.sleep(ms(5000)).await;
        scene.cluster.release_all();
        sim.sleep(ms(5000)).await;
        let node = scene.node(NodeId(1));
        let home = Vec::from_iter((6..=10).map(NodeId));
        node.move_shard(SHARD, home.clone()).await.expect("all is well");
        // A log server would be sealed out, which voids its orders too.
        node.set_replicas(SHARD, Some(GROUP + 1)).await.expect("all is well");
        let extra = node.overview().await.shards.remove(0).replicas[0].node;
        let controller = node.meta().status().leader.expect("all is well");
        assert_ne!(controller, extra, "the controller would be paused");
        let newcomer = (1..=5).map(NodeId).find(|it| ![controller, extra].contains(it));
        let (node, sleeper) = (scene.node(home[0]), scene.cluster.machine(extra));
        let moving = node.move_shard(SHARD, [&home[1..], newcomer.as_slice()].concat());
        let (_, taken_back) = futures::join!(moving, async {
            sim.next_mark("move.replicas_ready").await;
            sleeper.pause();
            sim.sleep(ms(40)).await;
            node.move_shard(SHARD, home.clone()).await
        });
        taken_back.expect("four of them run");
        sleeper.resume();
        for _ in 0..1000 {
            let chain = scene.node(home[1]).log(SHARD).expect("it is open").chain();
            assert_eq!(chain.live().config.servers, home, "the log has left");
            sim.sleep(ms(5)).await;
        }
    })
}

pub fn asking_for_more_replicas_fails_if_it_is_overtaken(sim: &Sim) -> Result<(), String> {
    Scene::play(sim, GROUP + 1, async |scene| {
        let spare = scene.system.site.nodes.iter().find(|node| !scene.servers.contains(node));
        let spare = scene.cluster.machine(*spare.expect("one is spare"));
        spare.set_isolated_work_hung(true);
        let node = scene.node(scene.servers[0]);
        let asking = async {
            let outcome = node.set_replicas(SHARD, Some(GROUP + 1)).await;
            spare.set_isolated_work_hung(false);
            outcome
        };
        let (overtaken, rival) = futures::join!(asking, async {
            sim.sleep(ms(3000)).await;
            node.set_replicas(SHARD, Some(GROUP)).await
        });
        assert!(overtaken.is_err() && rival.is_ok(), "{overtaken:?}, {rival:?}");
    })
}

pub fn verify_tells_a_move_from_a_loss_and_from_divergence(sim: &Sim) -> Result<(), String> {
    Scene::play(sim, GROUP + 1, async |scene| {
        let ids = &scene.system.site.nodes;
        let new = *ids.iter().find(|node| !scene.servers.contains(node)).expect("one is spare");
        let (mover, to) = (scene.node(new), [&scene.servers[..GROUP - 1], &[new]].concat());
        scene.cluster.machine(new).set_isolated_work_hung(true);
        let _moving = sim.host().spawn(async move { drop(mover.move_shard(SHARD, to).await) });
        sim.sleep(ms(3000)).await;
        let verify =
            async |through: &[NodeId]| scene.node(*sim.pick(through)).verify().await.remove(0);
        let gist = |it: Verification| (it.ok, it.diverged, it.missing, it.moving);
        assert_eq!(gist(verify(ids).await), (true, false, vec![], vec![new]));

        let (rest, dead) = (&scene.servers[..2], scene.servers[2]);
        scene.kill(dead);
        assert_eq!(gist(verify(rest).await), (false, false, vec![dead], vec![new]));
        scene.replica(rest[1]).layer::<Inspector>().expect("every stack has it").plant_stray_row();
        assert_eq!(gist(verify(rest).await), (false, true, vec![dead], vec![new]));
    })
}

/// `backup wait` relies on this. With the old shards and a newer map, it would miss the split.
pub fn backup_status_has_every_shard_of_the_saved_map(sim: &Sim) -> Result<(), String> {
    Scene::play(sim, GROUP, async |scene| {
        let (node, archive) = (scene.node(NodeId(1)), Arc::new(MemoryArchive::default()));
        Directory::<Table>::create(&node, table::NAME, 1, None).await.expect("nothing has failed");
        let shard = Directory::<Table>::find(&node, table::NAME).expect("it was made").shard_of(0);
        let backups = |node: Node, delay| {
            let slow = Arc::new(SlowArchive(archive.clone(), node.host().clone(), delay));
            Backups::new(node, Arc::new(move |_| Ok(slow.clone())))
        };
        for &id in &scene.servers {
            let own = backups(scene.node(id), Duration::ZERO);
            scene.node(id).host().spawn(async move { own.run().await }).detach();
        }
        let destination = Destination { url: "memory".into(), endpoint: None, region: None };
        let schedule =
            Schedule { ship_every: ms(200), snapshot_every: TROUBLE_TIME, keep: TROUBLE_TIME };
        let plan = Plan { destination, schedule };
        backups(node.clone(), Duration::ZERO).start(plan).await.expect("the archive is empty");
        sim.sleep(NOTICE_TIME).await;

        let slow = backups(node.clone(), NOTICE_TIME);
        let (status, (child, split_ended)) = futures::join!(slow.status(None), async {
            sim.sleep(sim.between(ms(0)..NOTICE_TIME / 2)).await;
            (node.split_shard(shard).await.expect("nothing has failed"), node.host().logical_time())
        });
        let status = status.expect("the archive works");
        assert!(status.shards.contains_key(&child) || status.map < Some(split_ended), "{status:?}");
    })
}

/// The shard was idle, and its first new write is not shipped until it is on all new nodes.
pub fn backup_has_no_hole_after_a_move_while_the_archive_is_down(sim: &Sim) -> Result<(), String> {
    Scene::play(sim, 2 * GROUP, async |scene| {
        // Where the log is kept for the archive for less than it is down, a hole is due.
        if scene.system.layers.trim.catch_up_max < TROUBLE_TIME {
            return;
        }
        let (node, archive) = (scene.node(NodeId(1)), Arc::new(MemoryArchive::default()));
        let backups = |node: Node| {
            let archive = archive.clone();
            Backups::new(node, Arc::new(move |_| Ok(archive.clone())))
        };
        for &id in scene.cluster.nodes.iter() {
            let own = backups(scene.node(id));
            scene.node(id).host().spawn(async move { own.run().await }).detach();
        }
        let destination = Destination { url: "memory".into(), endpoint: None, region: None };
        let hour = ms(3_600_000);
        let schedule = Schedule { ship_every: ms(1000), snapshot_every: hour, keep: hour };
        backups(node.clone()).start(Plan { destination, schedule }).await.expect("it is empty");
        sim.sleep(TROUBLE_TIME).await;

        archive.is_down.store(true, Relaxed);
        assert!(scene.write().await);
        sim.sleep(ms(1000)).await;
        let moment = node.host().logical_time();
        sim.sleep(ms(1000)).await;
        let others = scene.cluster.nodes.iter().copied().filter(|it| !scene.servers.contains(it));
        node.move_shard(SHARD, others.collect()).await.expect("every node runs");
        sim.sleep(ms(2000)).await;
        archive.is_down.store(false, Relaxed);
        sim.sleep(NOTICE_TIME).await;
        backups(node).status(Some(moment)).await.expect("the moment can be restored");
    })
}

/// Lists a folder only after a delay.
struct SlowArchive(Arc<MemoryArchive>, Host, Duration);

#[async_trait]
impl Archive for SlowArchive {
    async fn put(&self, name: &str, bytes: Bytes) -> Result<(), String> {
        self.0.put(name, bytes).await
    }

    async fn get(&self, name: &str) -> Result<Option<Bytes>, String> {
        self.0.get(name).await
    }

    async fn list(&self, folder: &str) -> Result<Vec<String>, String> {
        self.1.sleep(self.2).await;
        self.0.list(folder).await
    }

    async fn delete(&self, name: &str) -> Result<(), String> {
        self.0.delete(name).await
    }
}

impl Scene {
    pub fn play(sim: &Sim, nodes: usize, story: impl AsyncFnOnce(Self)) -> Result<(), String> {
        Self::play_with(sim, nodes, |_| {}, story)
    }

    pub fn play_with(
        sim: &Sim,
        nodes: usize,
        tune: fn(&mut LayerSettings),
        story: impl AsyncFnOnce(Self),
    ) -> Result<(), String> {
        sim.try_run(async {
            let mut drawn = StackSystem::draw_on(Site::draw(sim).grown_to(nodes as u32));
            tune(&mut drawn.layers);
            let system = Arc::new(StackSystem { hazard: Hazard::Amnesia, ..drawn });
            let cluster = Cluster::start(sim, &system.site.nodes, system.clone());
            system.found(&cluster).await;
            let mut scene = Self { system, cluster, servers: Vec::new() };
            // Until the sessions that founding opened have expired.
            sim.sleep(TROUBLE_TIME).await;
            let shard = scene.node(NodeId(1)).overview().await.shards.remove(0);
            scene.servers = shard.log_servers;
            scene.servers.sort_by_key(|&node| Some(node) != shard.sequencer);
            story(scene).await;
        })
    }

    pub fn node(&self, id: NodeId) -> Node {
        self.system.stage.node(id).expect("it runs")
    }

    pub fn replica(&self, id: NodeId) -> Replica {
        self.node(id).replica(SHARD).expect("it has one")
    }

    pub fn kill(&self, id: NodeId) {
        self.cluster.hold_down(id, 10 * TROUBLE_TIME);
        self.cluster.machine(id).kill();
    }

    /// One attempt through any replica, by a client that soon gives up. Says whether it was
    /// answered.
    async fn write(&self) -> bool {
        let sim = &self.cluster.sim;
        let replica = self.replica(*sim.pick(&self.servers));
        let table = replica.database::<Table>().expect("it has the table");
        let writing = table.propose(&table::ballast("p".into())).into_future();
        matches!(sim.host().timeout(ms(2000), writing).await, Ok(Ok(_)))
    }

    /// By each node's status, and by the metrics as the alert reads them.
    async fn assert_serving(&self, is_serving: bool) {
        let mut is_vouched_for = false;
        for node in self.servers.iter().filter_map(|&id| self.system.stage.node(id)) {
            let shard = node.overview().await.shards.remove(0);
            assert_eq!(shard.down.is_none(), is_serving, "TrueStatus: {}: {shard:?}", node.id());
            node.set_gauges();
            let line = format!("stratum_shard_serving{{shard=\"{SHARD}\"}} 1");
            is_vouched_for |= node.host().metrics().render().contains(&line);
        }
        assert_eq!(is_vouched_for, is_serving, "TrueStatus: the metrics");
    }

    /// It must not flicker, either.
    async fn expect_outage(&self) {
        self.cluster.sim.sleep(NOTICE_TIME).await;
        for _ in 0..8 {
            self.assert_serving(false).await;
            self.cluster.sim.sleep(ms(300)).await;
        }
        for &id in &self.servers {
            assert!(self.node(id).health().await.is_err(), "TrueStatus: {id} is healthy");
        }
    }

    pub(super) async fn expect_return(&self) {
        self.cluster.expect_health("after the trouble").await;
        self.assert_serving(true).await;
    }
}

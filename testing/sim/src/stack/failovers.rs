//! How long a busy shard stands still when its leader is struck. Times here are simulated, so they
//! are exact. `RUST_LOG=info` with `--nocapture` shows each stall's timeline.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use stratum_host::sim::Sim;
use stratum_log::{Change, MetaStore};
use stratum_stack::Handle;
use stratum_table::Table;
use stratum_types::{LogId, NodeId};

use super::history::Write;
use super::table::{self, Get};
use super::{Hazard, StackSystem};
use crate::meta::site::{GROUP, Site};
use crate::{Cluster, ms};

const SEEDS: usize = 6;
const SHARD: LogId = LogId(1);
/// Between the calls that each node gets.
const CALL_GAP: Duration = ms(8);

struct Scene {
    sim: Sim,
    system: Arc<StackSystem>,
    cluster: Cluster,
    /// The sequencer comes first.
    group: Vec<NodeId>,
    /// When writes, and when reads, were answered.
    answers: [Mutex<Vec<Duration>>; 2],
}

impl Scene {
    /// Every node gets calls, as from ZooKeeper's clients.
    async fn keep_busy(self: Arc<Self>) {
        for (id, &node) in self.group.iter().cycle().enumerate() {
            self.sim.host().spawn(self.clone().write_and_read(node, id)).detach();
            self.sim.sleep(CALL_GAP / GROUP as u32).await;
        }
    }

    /// Only a node that the others route to counts, since that is where the tables' clients go.
    async fn write_and_read(self: Arc<Self>, node: NodeId, id: usize) {
        let (stage, command) = (&self.system.stage, table::command(b"p", id % 500, 0, Write::PUT));
        let note = |kind: usize, is_answered: bool| {
            if is_answered && self.sequencer() == node {
                self.answers[kind].lock().push(self.sim.elapsed());
            }
        };
        let propose = |handle: Handle<Table>| handle.propose(&command).into_future();
        futures::join!(
            async { note(0, stage.call_replica((node, SHARD), propose).await.is_ok()) },
            async { note(1, stage.read_replica((node, SHARD), Get("p".into(), 0)).await.is_ok()) },
        );
    }

    fn sequencer(&self) -> NodeId {
        let bystander = self.system.stage.node(self.group[GROUP - 1]).expect("it is never struck");
        bystander.log(SHARD).and_then(|log| log.status().sequencer).expect("the log is native")
    }

    fn longest_stall(&self) -> Duration {
        let longest = |answers: &Mutex<Vec<Duration>>| {
            let times = [&answers.lock()[..], &[self.sim.elapsed()]].concat();
            times.windows(2).map(|pair| pair[1] - pair[0]).max().expect("some call was answered")
        };
        self.answers.iter().map(longest).fold(Duration::ZERO, Duration::max)
    }
}

/// Plays `story` on a busy shard, whose sequencer leads the MetaStore too in every other run.
fn play(story: impl AsyncFn(&Scene)) {
    let draw = |seed| {
        let sim = Sim::new(seed);
        let system = StackSystem::draw_on(Site::draw(&sim).grown_to(GROUP as u32));
        let system = StackSystem { hazard: Hazard::Stall, has_leases: false, ..system };
        (*system.stage.shards == [SHARD]).then(|| (sim, Arc::new(system)))
    };
    for (run, (sim, system)) in (0..).filter_map(draw).take(SEEDS).enumerate() {
        sim.run(async {
            let cluster = Cluster::start(&sim, &system.site.nodes, system.clone());
            system.found(&cluster).await;
            let group = system.gather_leads(&cluster).await;
            let node = system.stage.node(group[0]).expect("it runs");
            node.meta().hand_over_leadership(group[run % 2]).await.expect("all is well");
            let answers = Default::default();
            let scene = Arc::new(Scene { sim: sim.clone(), system, cluster, group, answers });
            let _load = sim.host().spawn(scene.clone().keep_busy());
            sim.sleep(sim.between(ms(300)..ms(1300))).await;
            assert_eq!(node.meta().leader(), Some(scene.group[run % 2]));
            drop(node);
            tracing::info!("the story begins");
            story(&scene).await;
        });
    }
}

fn assert_stall_below(limit: Duration, strike: impl AsyncFn(&Scene, NodeId)) {
    play(async |scene| {
        scene.cluster.hold_down(scene.group[0], ms(1500));
        strike(scene, scene.group[0]).await;
        scene.sim.sleep(ms(4000)).await;
        let stall = scene.longest_stall();
        println!("seed {}: {stall:?}", scene.sim.seed());
        assert!(stall < limit, "the shard stood still for {stall:?}");
    });
}

#[test]
fn a_killed_leader_stalls_its_shard_for_under_50_ms() {
    assert_stall_below(ms(50), async |scene, leader| scene.cluster.machine(leader).kill());
}

#[test]
fn a_paused_leader_stalls_its_shard_for_under_300_ms() {
    assert_stall_below(ms(300), async |scene, leader| {
        scene.cluster.machine(leader).pause();
        scene.sim.sleep(ms(1000)).await;
        scene.cluster.machine(leader).resume();
    });
}

#[test]
fn a_leader_that_is_cut_off_stalls_its_shard_for_under_300_ms() {
    assert_stall_below(ms(300), async |scene, leader| scene.sim.isolate(&leader.to_string()));
}

#[test]
fn a_leader_whose_disk_hangs_stalls_its_shard_for_under_400_ms() {
    assert_stall_below(ms(400), async |scene, leader| {
        scene.cluster.machine(leader).set_disk_hung(true);
    });
}

#[test]
fn a_planned_seal_stalls_its_shard_for_under_50_ms() {
    assert_stall_below(ms(50), async |scene, leader| {
        let change = Change { sequencer: Some(scene.group[2]), ..Change::because("a test") };
        let node = scene.system.stage.node(leader).expect("it runs");
        node.reconfigure(SHARD, change).await.expect("all is well");
    });
}

#[test]
fn a_planned_restart_stalls_its_shard_for_under_50_ms() {
    assert_stall_below(ms(50), async |scene, leader| {
        let node = scene.system.stage.node(leader).expect("it runs");
        node.host().clone().run(async move { node.leave().await }).await;
        scene.cluster.machine(leader).kill();
    });
}

#[test]
fn a_node_learns_within_a_second_that_it_is_cut_off_and_its_peers_think_no_such_thing() {
    play(async |Scene { sim, system, group, .. }| {
        sim.isolate(&group[1].to_string());
        let learns = async |&node: &NodeId| {
            let replica = system.stage.replica(node, SHARD).expect("every node has one");
            sim.host().timeout(ms(1000), replica.until_cut_off()).await.is_ok()
        };
        let learnt = futures::future::join_all(group.iter().map(learns)).await;
        assert_eq!(learnt, [false, true, false, false, false]);
    });
}

/// As on a crowded machine: every node is held up again and again, and the leader for the longest.
#[test]
fn nodes_that_are_all_held_up_now_and_then_keep_their_leaders() {
    play(async |Scene { sim, cluster, group, .. }| {
        let changes = || {
            ["log.failover", "meta.stepped_aside", "net.leader_overdue"].map(|it| sim.marked(it))
        };
        let before = changes();
        let hold_up = async |&node: &NodeId| {
            for round in 0..40 {
                let longest = if node == group[0] && round > 10 { ms(400) } else { ms(150) };
                cluster.machine(node).pause();
                sim.sleep(sim.between(ms(0)..longest)).await;
                cluster.machine(node).resume();
                sim.sleep(sim.between(ms(0)..ms(200))).await;
            }
        };
        futures::future::join_all(group.iter().map(hold_up)).await;
        assert_eq!(changes(), before);
    });
}

#[test]
fn a_leader_that_alone_is_held_up_for_most_of_the_time_hands_over_within_3_s() {
    play(async |scene| {
        let (sim, leader) = (&scene.sim, scene.cluster.machine(scene.group[0]));
        // Its load is measured over whole seconds.
        sim.sleep(ms(2000)).await;
        for _ in 0..30 {
            leader.pause();
            sim.sleep(ms(70)).await;
            leader.resume();
            sim.sleep(ms(30)).await;
        }
        assert_ne!(scene.sequencer(), scene.group[0]);
    });
}

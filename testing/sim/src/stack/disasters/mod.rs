//! More disks are lost than the design rides out, in the middle of writes, seals, moves and splits.
//! `recover` is then cut short, paused, given twice at once and repeated, until it succeeds.
//!
//! ```text
//! observer  notes where each write took effect
//! disks     works out which writes the surviving disks hold
//! writes    the clients, and the checks of what they read back
//! ```

mod disks;
pub(super) mod late_sequencer;
mod observer;
mod writes;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use stratum_cluster::{AdminError, Consent, Node, Recovered};
use stratum_host::Task;
use stratum_host::sim::{DiskCopy, Sim};
use stratum_log::Change;
use stratum_table::Table;
use stratum_types::{LogId, NodeId, Position};
use tokio::sync::oneshot;

use self::disks::{Disk, Survivors};
use self::observer::{Observations, Observing};
use self::writes::{Writes, keep_writing, partitions};
use super::table::{self, Receipts, TableStore};
use super::workload::Stage;
use super::{Hazard, StackSystem};
use crate::meta::site::Site;
use crate::{Cluster, ms};

/// An attempt may be cut short soon after any of these.
const STEPS: [&str; 5] = [
    "recover.surveyed",
    "recover.played_out",
    "recover.child_replaced",
    "split.handed_over",
    "snapshot.chunk_received",
];
/// Undisturbed attempts, of which the last must succeed.
const ATTEMPTS_MAX: usize = 3;
const ATTEMPT_TIME_MAX: Duration = ms(400_000);
const FOR_GOOD: Duration = ms(100_000_000);

pub fn simulate_disasters(sim: &Sim) -> Result<(), String> {
    sim.try_run(async {
        let mut run = Run::start(sim).await;
        for _ in 0..=sim.below(2) {
            run.go_through_disaster().await;
        }
    })
}

struct Run {
    sim: Sim,
    cluster: Cluster,
    stage: Stage,
    seen: Arc<Mutex<Observations>>,
    writes: Arc<Mutex<Writes>>,
    /// These run, and have kept their disks.
    whole: Vec<NodeId>,
    /// An attempt may take these for absent.
    paused: Vec<NodeId>,
    /// These keep their disks, and stay down until the recovery is over.
    absent: Vec<NodeId>,
    /// The stores that the operator has had to choose.
    consent: Consent,
}

/// One `recover`, which ends with its node's process or when this is dropped.
struct Attempt {
    node: NodeId,
    outcome: oneshot::Receiver<Result<Recovered, AdminError>>,
    _task: Task,
}

impl Run {
    async fn start(sim: &Sim) -> Self {
        let drawn = StackSystem::draw_on(Site::draw(sim).grown_to(*sim.pick(&[5, 7, 10])));
        let (seen, stage) = (Arc::<Mutex<Observations>>::default(), drawn.stage.clone());
        let workloads = vec![Arc::new(Observing(seen.clone())), TableStore::new(&stage)];
        let system = Arc::new(StackSystem { workloads, hazard: Hazard::Loss, ..drawn });
        let cluster = Cluster::start(sim, &system.site.nodes, system.clone());
        system.found(&cluster).await;
        let (writes, whole, paused, absent, consent) = Default::default();
        Self { sim: sim.clone(), cluster, stage, seen, writes, whole, paused, absent, consent }
    }

    async fn go_through_disaster(&mut self) {
        let sim = &self.sim.clone();
        let clients = self.start_clients();
        let changing = sim.host().spawn(keep_changing(self.stage.clone()));
        sim.sleep(sim.between(ms(0)..ms(8000))).await;

        // Some nodes miss the last changes. One old disk is as many as can be told from a reboot.
        let old = *sim.pick(&self.cluster.nodes);
        let old = sim.chance(0.3).then(|| (old, self.cluster.machine(old).copy_disk()));
        let spared = *sim.pick(&self.any_node().await.meta().status().members);
        self.draw_nodes(sim.below(3), None).into_iter().for_each(|node| self.stop(node));
        sim.sleep(sim.between(ms(0)..ms(15_000))).await;
        if sim.chance(0.4) {
            self.until_soon_after(&["split.planned", "split.handed_over"], ms(10_000)).await;
        }
        drop(changing);

        (self.whole, self.paused) = (self.cluster.nodes.to_vec(), Vec::new());
        self.absent = self.draw_nodes(*sim.pick(&[0, 0, 1, 2]), Some(spared));
        let count = self.cluster.nodes.len() as u64;
        self.lose_disks(self.draw_nodes(3 + sim.below(count / 2), Some(spared)), old).await;
        let mut rivals = Vec::new();
        for _ in 0..sim.below(4) {
            rivals.extend(self.disturb_an_attempt(spared).await);
        }
        self.recover(rivals).await;
        sim.sleep(ms(3000)).await;
        drop(clients);
        self.check_ending().await;
    }

    fn start_clients(&self) -> Vec<Task> {
        let start =
            |it| self.sim.host().spawn(keep_writing(self.stage.clone(), self.writes.clone(), it));
        partitions().map(start).collect()
    }

    /// Empties the `lost` disks, puts the `old` one back, and starts all nodes but the absent.
    async fn lose_disks(&mut self, lost: Vec<NodeId>, old: Option<(NodeId, DiskCopy)>) {
        let (sim, cluster) = (&self.sim, &self.cluster);
        let old_node = old.as_ref().map(|it| it.0);
        tracing::info!("disaster: {lost:?} are lost, {old_node:?} old, {:?} absent", self.absent);
        let trim_points = self.trim_points();
        let share_rebooted = *sim.pick(&[0.0, 0.5, 1.0]);
        let rebooted = cluster.nodes.iter().filter(|_| sim.chance(share_rebooted));
        rebooted.for_each(|&node| cluster.machine(node).lose_power());
        old.iter().for_each(|(node, copy)| cluster.machine(*node).restore_disk(copy));
        lost.iter().for_each(|&node| cluster.machine(node).wipe());
        cluster.release_all();
        self.absent.iter().for_each(|&node| self.stop(node));
        self.examine_disks(&lost, trim_points).await;
        self.sim.sleep(self.sim.between(ms(3000)..ms(8000))).await;
    }

    /// From now on, only the writes that the running nodes' disks hold are owed.
    async fn examine_disks(&mut self, lost: &[NodeId], trim_points: BTreeMap<LogId, Position>) {
        let were_safe = self.writes.lock().begin_loss(&self.seen.lock());
        let missing = [lost, &self.absent, &self.paused].concat();
        let present = self.cluster.nodes.iter().filter(|it| !missing.contains(it));
        let copies = Vec::from_iter(present.map(|&it| (it, self.cluster.machine(it).copy_disk())));
        let mut survivors = Survivors { trim_points, disks: BTreeMap::new() };
        for (node, copy) in copies {
            survivors.disks.insert(node, Disk::read(&self.sim, node, &copy).await);
        }
        self.writes.lock().end_loss(&were_safe, &survivors, &self.seen.lock());
        self.whole.retain(|node| !missing.contains(node));
    }

    fn trim_points(&self) -> BTreeMap<LogId, Position> {
        let nodes = self.stage.nodes.all();
        let trimmed =
            |shard| nodes.iter().filter_map(|it| Some(it.node.log(shard)?.trimmed())).max();
        let seen = self.seen.lock();
        let shards = self.stage.shards.iter().chain(seen.starts.keys());
        shards.filter_map(|&shard| Some((shard, trimmed(shard)?))).collect()
    }

    /// Returns the attempt if it is still under way.
    async fn disturb_an_attempt(&mut self, spared: NodeId) -> Option<Attempt> {
        let (sim, attempt) = (&self.sim.clone(), self.begin_attempt().await);
        match sim.chance(0.7) {
            true => self.until_soon_after(&STEPS, ms(40_000)).await,
            false => sim.sleep(sim.between(ms(5000)..ms(30_000))).await,
        }
        let disturbance = *sim.pick(&Disturbance::ALL);
        tracing::info!("disaster: the attempt of {} meets {disturbance:?}", attempt.node);
        match disturbance {
            Disturbance::Rival => return Some(attempt),
            Disturbance::Pause => {
                let machine = self.cluster.machine(attempt.node);
                machine.pause();
                let pause = sim.sleep(sim.between(ms(0)..ms(40_000)));
                sim.host().spawn(pause.map(move |()| machine.resume())).detach();
                self.paused.push(attempt.node);
                self.examine_disks(&[], self.trim_points()).await;
                return Some(attempt);
            }
            Disturbance::Cancel => drop(attempt),
            Disturbance::Kill => self.cluster.machine(attempt.node).kill(),
            Disturbance::PowerLoss => {
                self.cluster.nodes.iter().for_each(|&it| self.cluster.machine(it).lose_power());
            }
            Disturbance::DiskLoss => {
                self.cluster.nodes.iter().for_each(|&it| self.cluster.machine(it).kill());
                self.lose_disks(self.draw_nodes(1, Some(spared)), None).await;
            }
        }
        sim.sleep(sim.between(ms(2000)..ms(6000))).await;
        None
    }

    /// Gives the command until it succeeds. An operator whom it has failed starts the absent nodes.
    async fn recover(&mut self, mut rivals: Vec<Attempt>) {
        if !rivals.is_empty() {
            rivals.push(self.begin_attempt().await);
        }
        for rival in rivals {
            let _any_may_fail = self.outcome_of(rival).await;
        }
        for attempt in 1.. {
            match self.outcome_of(self.begin_attempt().await).await {
                Ok(()) => break,
                Err(why) => {
                    assert!(attempt < ATTEMPTS_MAX, "Progress: recover fails: {why}");
                    self.choose_between_histories(&why);
                }
            }
            self.sim.host().mark("disaster.attempt_failed");
            self.absent.clear();
            self.cluster.release_all();
            self.sim.sleep(ms(5000)).await;
        }
        self.consent = Consent::default();
    }

    /// An attempt that went on without a paused node may have begun a history that knows nothing of
    /// that node's. Only then does the operator choose, and takes the one that went on.
    fn choose_between_histories(&mut self, refusal: &str) -> Option<()> {
        let (stores, _) = refusal.split_once("Its histories are of different recoveries")?;
        let shard: LogId = stores.split(':').next()?.parse().ok()?;
        let named = stores.split("that of ").skip(1);
        let named = named.filter_map(|it| it.split(' ').next()?.parse::<NodeId>().ok());
        let (passed_over, others): (Vec<_>, Vec<_>) =
            named.partition(|it| self.paused.contains(it));
        let chosen = others.last().filter(|_| !passed_over.is_empty())?;
        self.consent.from.insert(shard, *chosen);
        Some(())
    }

    /// An empty node may know of no MetaStore, so this prefers one that has kept its disk.
    async fn begin_attempt(&self) -> Attempt {
        let kept = Vec::from_iter(self.whole.iter().filter_map(|&it| self.stage.node(it)));
        let node =
            if kept.is_empty() { self.any_node().await } else { self.sim.pick(&kept).clone() };
        let ((tell, outcome), id, host) = (oneshot::channel(), node.id(), node.host().clone());
        tracing::info!("disaster: {id} is told to recover");
        let consent = self.consent.clone();
        let _task = host.spawn(async move { drop(tell.send(node.recover_with(consent).await)) });
        Attempt { node: id, outcome, _task }
    }

    async fn outcome_of(&self, mut attempt: Attempt) -> Result<(), String> {
        let outcome = self.sim.host().timeout(ATTEMPT_TIME_MAX, &mut attempt.outcome).await;
        let outcome = outcome.expect("Progress: recover does not end");
        tracing::info!("disaster: the attempt of {} ends with {outcome:?}", attempt.node);
        outcome.map_err(|_| "its node has died")?.map(drop).map_err(|why| why.to_string())
    }

    async fn check_ending(&mut self) {
        self.check_rows().await;
        self.absent.clear();
        self.cluster.release_all();
        self.cluster.expect_health("after the recovery").await;
        if self.sim.chance(0.3) {
            self.cluster.cycle_power().await;
        }
        self.check_rows().await;
        self.writes.lock().settle();
        let verify = async || {
            let mut shards = self.any_node().await.verify().await;
            assert!(shards.iter().all(|it| !it.diverged), "ReplicasAgree: {shards:?}");
            shards.retain(|it| !it.is_unanimous());
            shards.first().map_or(Ok(()), |it| Err(format!("{it:?}")))
        };
        self.cluster.expect_success("the replicas are compared", verify).await;
    }

    async fn check_rows(&self) {
        for partition in partitions() {
            let read = async || {
                let served = self.stage.served::<Table>(self.stage.any_node());
                let served = served.map_err(|why| why.message)?;
                served.read(Receipts(partition.clone())).await.map_err(|why| why.message)
            };
            let found = self.cluster.expect_success("the rows are read", read).await;
            if self.writes.lock().check(&partition, &found, &self.seen.lock()) {
                self.sim.host().mark("disaster.writes_lost");
            }
        }
    }

    /// Waits for one of `paths`, which is drawn at random.
    async fn until_soon_after(&self, paths: &[&'static str], patience: Duration) {
        let (sim, path) = (&self.sim, *self.sim.pick(paths));
        let _ = sim.host().timeout(patience, sim.next_mark(path)).await;
        sim.sleep(sim.between(ms(0)..*sim.pick(&[ms(10), ms(100), ms(4000)]))).await;
    }

    async fn any_node(&self) -> Node {
        let running = async || self.stage.node(self.stage.any_node()).ok_or("it is down".into());
        self.cluster.expect_success("some node runs", running).await
    }

    fn draw_nodes(&self, count: u64, except: Option<NodeId>) -> Vec<NodeId> {
        let mut nodes = self.cluster.nodes.to_vec();
        nodes.retain(|&node| Some(node) != except);
        self.sim.shuffle(&mut nodes);
        nodes.truncate(count as usize);
        nodes
    }

    fn stop(&self, node: NodeId) {
        self.cluster.hold_down(node, FOR_GOOD);
        self.cluster.machine(node).kill();
    }
}

#[derive(Clone, Copy, Debug)]
enum Disturbance {
    /// The command is given again meanwhile.
    Rival,
    /// Its node is paused, and goes on with the attempt when it wakes.
    Pause,
    /// The attempt ends, but its orders are still obeyed.
    Cancel,
    Kill,
    PowerLoss,
    /// Every node restarts, and one more disk is lost.
    DiskLoss,
}

impl Disturbance {
    const ALL: [Self; 6] =
        [Self::Rival, Self::Pause, Self::Cancel, Self::Kill, Self::PowerLoss, Self::DiskLoss];
}

/// An operator who seals, moves and splits the table's shards.
async fn keep_changing(stage: Stage) {
    let sim = &stage.sim;
    loop {
        sim.sleep(sim.between(ms(0)..ms(4000))).await;
        let (node, dataset) = (stage.node(stage.any_node()), stage.newest::<Table>(table::NAME));
        let Some((node, dataset)) = node.zip(dataset) else { continue };
        let (shard, mut to) = (sim.pick(&dataset.ranges).shard, stage.ids.to_vec());
        sim.shuffle(&mut to);
        let changing = async {
            match sim.below(3) {
                0 => _ = node.move_shard(shard, to[..5].into()).await,
                1 if dataset.ranges.len() < 5 => _ = node.split_shard(shard).await,
                _ => _ = node.reconfigure(shard, Change::because("a test says so")).await,
            }
        };
        let _ = sim.host().timeout(ms(5000), changing).await;
    }
}

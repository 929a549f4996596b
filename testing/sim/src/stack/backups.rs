//! A cluster is backed up through random faults, some beyond what it tolerates. Then moments that the
//! backup offers are restored, each in a world of its own, and compared with what clients were told.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use stratum_cluster::Node;
use stratum_cluster::backup::{Backups, Contents, Destination, MARGIN, Plan, Restoration};
use stratum_host::sim::{DiskCopy, Sim};
use stratum_host::{Host, Task, WallTime};
use stratum_services::backup::{Archive, MemoryArchive, Schedule, Vault};
use stratum_table::Table;
use stratum_types::{LogId, NodeId};
use tokio::sync::oneshot;

use super::history::{CallId, Write};
use super::table::{self, Receipts, TableStore};
use super::workload::{Stage, Workload};
use super::{Hazard, StackSystem};
use crate::meta::site::{GROUP, Site};
use crate::{Cluster, ms};

const PARTITIONS: usize = 6;
const STEPS: usize = 30;
const RESTORES: usize = 8;
/// How far a shard's time may be from the true one.
const CLOCK_ERROR: Duration = ms(100);
const CALL_WAIT: Duration = ms(3000);
const COMMAND_WAIT: Duration = ms(90_000);
const FOR_EVER: Duration = ms(36_000_000);

pub fn simulate_backups(sim: &Sim) -> Result<(), String> {
    let bucket = Bucket::default();
    let (model, moments) = sim.try_run(async {
        let nodes = *sim.pick(&[GROUP, GROUP, 7, 10]);
        Scene::start(sim, nodes, &bucket).play().await
    })?;
    *bucket.trouble.lock() = Trouble::default();
    for (index, moment) in moments.into_iter().enumerate() {
        let world = Sim::new(sim.seed() << 8 | index as u64);
        let restoring = async { Scene::start(&world, GROUP, &bucket).restore(moment).await };
        let state = world.try_run(restoring).map_err(|why| format!("at {moment:?}: {why}"))?;
        model.check(moment, &state)?;
    }
    Ok(())
}

/// The archive has the split's entry, and no map with its child.
pub fn a_lost_split_refuses_its_own_moments_and_no_later_one(sim: &Sim) -> Result<(), String> {
    Scene::quietly(sim, FOR_EVER, async |scene| {
        let (disks, archive) = (scene.copy_disks(), &scene.archiver.0.objects);
        archive.refuses_deletes.store(sim.seed().is_multiple_of(2), Relaxed);
        *archive.refused_prefix.lock() = Some("map");
        scene.split().await;
        let lost = scene.moment_amid(ms(3000)).await;
        for _ in 0..PARTITIONS {
            scene.write().await;
        }
        sim.sleep(ms(2000)).await;
        for (&node, disk) in scene.cluster.nodes.iter().zip(&disks) {
            scene.cluster.machine(node).lose_power();
            scene.cluster.machine(node).restore_disk(disk);
        }
        scene.cluster.expect_health("after all have gone back").await;
        *archive.refused_prefix.lock() = None;
        for _ in 0..100 {
            scene.write().await;
        }
        let later = scene.moment_amid(ms(10_000)).await;
        assert!(!scene.is_offered(lost).await, "it is offered with a map that lacks the child");
        let archiver = scene.archiver.clone();
        let asking = async move |node| Some(archiver.of(&node).status(Some(lost)).await.is_ok());
        assert_eq!(scene.call(CALL_WAIT, asking).await, Some(false), "`backup wait` may print it");
        assert!(scene.is_offered(later).await, "the lost split refuses every later moment");
    })
}

/// The shards are the same before and after it, so a waiter that missed the child sees no change.
pub fn no_moment_is_promised_between_a_lost_split_and_the_next_copy_of_the_map(
    sim: &Sim,
) -> Result<(), String> {
    Scene::quietly(sim, FOR_EVER, async |scene| {
        let (disks, archive) = (scene.copy_disks(), &scene.archiver.0.objects);
        scene.split().await;
        sim.sleep(ms(3000)).await;
        *archive.refused_prefix.lock() = Some("map");
        for (&node, disk) in scene.cluster.nodes.iter().zip(&disks) {
            scene.cluster.machine(node).lose_power();
            scene.cluster.machine(node).restore_disk(disk);
        }
        scene.cluster.expect_health("after all have gone back").await;
        for _ in 0..100 {
            scene.write().await;
        }
        let between = scene.moment_amid(ms(10_000)).await;
        *archive.refused_prefix.lock() = None;
        let later = scene.moment_amid(ms(5000)).await;
        for (moment, is_offered) in [(between, false), (later, true)] {
            assert_eq!(scene.is_offered(moment).await, is_offered);
            let archiver = scene.archiver.clone();
            let asking = async move |it| Some(archiver.of(&it).status(Some(moment)).await.is_ok());
            let is_printed = scene.call(CALL_WAIT, asking).await;
            assert_eq!(is_printed, Some(is_offered), "whether `backup wait` may print it");
        }
    })
}

/// The child is lost between its first snapshot and its first head.
pub fn a_lost_child_does_not_hide_the_latest_moment(sim: &Sim) -> Result<(), String> {
    Scene::quietly(sim, FOR_EVER, async |scene| {
        let (disks, archive) = (scene.copy_disks(), &scene.archiver.0.objects);
        let child = scene.split().await;
        sim.sleep(ms(5000)).await;
        for (&node, disk) in scene.cluster.nodes.iter().zip(&disks) {
            scene.cluster.machine(node).lose_power();
            scene.cluster.machine(node).restore_disk(disk);
        }
        scene.cluster.expect_health("after all have gone back").await;
        archive.objects.lock().remove(&format!("{child}/head")).expect("it was shipped");
        let later = scene.moment_amid(ms(10_000)).await;
        let latest = Contents::read(archive.clone()).await.expect("it is up").latest();
        assert!(latest.expect("no later moment needs that child") > later);
    })
}

/// It wakes with the listing that it had before the split.
pub fn a_former_leader_replaces_no_copy_of_the_map(sim: &Sim) -> Result<(), String> {
    Scene::quietly(sim, FOR_EVER, async |scene| {
        let leader = sim.next_mark("backups.map_listed").await;
        leader.pause();
        sim.sleep(ms(8000)).await;
        scene.split().await;
        let moment = scene.moment_amid(ms(10_000)).await;
        assert!(scene.is_offered(moment).await);
        leader.resume();
        sim.sleep(ms(5000)).await;
        assert!(scene.is_offered(moment).await, "it was offered before");
    })
}

pub fn a_former_leaders_copy_of_the_map_may_land_late(sim: &Sim) -> Result<(), String> {
    Scene::quietly(sim, FOR_EVER, async |scene| {
        let (leader, objects) =
            (sim.next_mark("backups.map_listed").await, &scene.archiver.0.objects.objects);
        let mut late = objects.lock().clone();
        late.retain(|name, _| name.starts_with("map/"));
        leader.lose_power();
        let moment = scene.moment_amid(ms(8000)).await;
        scene.split().await;
        sim.sleep(ms(3000)).await;
        assert!(scene.is_offered(moment).await);
        objects.lock().extend(late);
        assert!(scene.is_offered(moment).await, "it was offered before");
    })
}

pub fn a_former_leaders_note_of_a_split_refuses_no_more_moments(sim: &Sim) -> Result<(), String> {
    Scene::quietly(sim, FOR_EVER, async |scene| {
        let (last_look, moment) = (scene.now(), scene.moment_amid(ms(5000)).await);
        let child = scene.split().await;
        sim.sleep(ms(3000)).await;
        assert!(scene.is_offered(moment).await);
        let vault = Vault::find(scene.archiver.0.objects.clone()).await.expect("it is up");
        let note = Vault::name("s1/forks", &[child.0.into(), last_look.0]);
        vault.put(&note, &()).await.expect("it is up");
        assert!(scene.is_offered(moment).await, "it was offered before");
    })
}

pub fn a_moment_between_two_copies_of_the_map_is_kept_as_long_as_any(
    sim: &Sim,
) -> Result<(), String> {
    Scene::quietly(sim, ms(20_000), async |scene| {
        let archive = &scene.archiver.0.objects;
        *archive.refused_prefix.lock() = Some("map");
        scene.make_or_drop_table().await;
        sim.sleep(ms(12_000)).await;
        let moment = scene.moment_amid(ms(1000)).await;
        *archive.refused_prefix.lock() = None;
        sim.sleep(ms(3000)).await;
        assert!(scene.is_offered(moment).await);
        sim.sleep(ms(12_000)).await;
        assert!(scene.is_offered(moment).await, "it was offered before");
        sim.sleep(ms(12_000)).await;
        assert_eq!(archive.list("map").await.expect("it is up").len(), 1);
    })
}

/// The second comes 28 days after the first, and knows nothing of it.
pub fn a_backup_goes_on_after_two_recoveries_that_miss_each_other(sim: &Sim) -> Result<(), String> {
    Scene::quietly(sim, 1000 * FOR_EVER, async |scene| {
        let (cluster, nodes) = (&scene.cluster, &scene.cluster.nodes);
        let latest_after_going_on = async |through: NodeId, absent: &[NodeId]| {
            scene.system.digests.lock().clear();
            cluster.release_all();
            for &node in absent {
                cluster.hold_down(node, FOR_EVER);
                cluster.machine(node).kill();
            }
            cluster.machine(nodes[2]).wipe();
            sim.sleep(ms(5000)).await;
            let node = scene.stage().node(through).expect("it runs");
            node.recover().await.expect("three run");
            let recovered = node.host().wall_time();
            sim.sleep(ms(60_000)).await;
            let contents = Contents::read(scene.archiver.0.objects.clone()).await;
            contents.expect("it is up").latest().is_ok_and(|latest| latest > recovered)
        };
        assert!(latest_after_going_on(nodes[0], &nodes[3..]).await, "the first has stopped it");
        nodes.iter().for_each(|&it| cluster.machine(it).step_wall_clock(28 * 86_400_000));
        assert!(latest_after_going_on(nodes[3], &nodes[..2]).await, "it offers no new moment");
    })
}

#[derive(Clone, Default)]
struct Bucket {
    objects: Arc<MemoryArchive>,
    trouble: Arc<Mutex<Trouble>>,
}

#[derive(Clone, Copy, Debug, Default)]
struct Trouble {
    is_down: bool,
    is_full: bool,
    refuses_deletes: bool,
    /// The share of calls that fail, though a write may have landed.
    failures: f64,
    delay_max: Duration,
}

/// One node's way to the bucket. A write lands even if its sender is paused, or has died.
struct Access(Bucket, Sim, Host);

impl Access {
    async fn pass(&self) -> Result<(), String> {
        let trouble = *self.0.trouble.lock();
        self.2.sleep(self.1.between(ms(1)..ms(2) + trouble.delay_max)).await;
        match trouble.is_down || self.1.chance(trouble.failures) {
            true => Err("the archive fails".into()),
            false => Ok(()),
        }
    }
}

#[async_trait]
impl Archive for Access {
    async fn put(&self, name: &str, bytes: Bytes) -> Result<(), String> {
        self.pass().await?;
        let trouble = *self.0.trouble.lock();
        if trouble.is_full {
            return Err("the archive is full".into());
        }
        let (objects, name) = (self.0.objects.clone(), name.to_owned());
        let delay = self.1.between(ms(0)..ms(1) + trouble.delay_max);
        let (flight, (landed, landing)) = (self.1.sleep(delay), oneshot::channel());
        let writing = async move {
            flight.await;
            let _ = landed.send(objects.put(&name, bytes).await);
        };
        self.1.host().spawn(writing).detach();
        self.pass().await?;
        landing.await.expect("the test's machine never dies")
    }

    async fn get(&self, name: &str) -> Result<Option<Bytes>, String> {
        self.pass().await?;
        self.0.objects.get(name).await
    }

    async fn list(&self, folder: &str) -> Result<Vec<String>, String> {
        self.pass().await?;
        if folder == "map" {
            self.2.mark("backups.map_listed");
        }
        self.0.objects.list(folder).await
    }

    async fn delete(&self, name: &str) -> Result<(), String> {
        self.pass().await?;
        if self.0.trouble.lock().refuses_deletes {
            return Err("the archive refuses deletes".into());
        }
        self.0.objects.delete(name).await
    }
}

#[derive(Clone)]
struct Archiver(Bucket, Sim);

impl Archiver {
    fn of(&self, node: &Node) -> Backups {
        let access = Arc::new(Access(self.0.clone(), self.1.clone(), node.host().clone()));
        Backups::new(node.clone(), Arc::new(move |_| Ok(access.clone())))
    }
}

#[async_trait]
impl Workload for Archiver {
    fn shard(&self) -> LogId {
        LogId(1)
    }

    fn open_frontend(&self, node: &Node) -> Option<Task> {
        let backups = self.of(node);
        Some(node.host().spawn(async move { backups.run().await }))
    }
}

fn destination() -> Destination {
    Destination { url: "memory".into(), endpoint: None, region: None }
}

/// The writes that each partition has, and the tables.
#[derive(Clone, Debug, Default)]
struct State {
    rows: [BTreeSet<CallId>; PARTITIONS],
    tables: BTreeSet<String>,
}

#[derive(Clone, Copy, Debug)]
struct Call {
    history: usize,
    sent: WallTime,
    acknowledged: Option<WallTime>,
}

impl Call {
    fn may_be_in(self, moment: WallTime) -> bool {
        self.sent <= moment + CLOCK_ERROR
    }

    fn must_be_in(self, moment: WallTime) -> bool {
        self.acknowledged.is_some_and(|at| at + CLOCK_ERROR <= moment)
    }
}

/// From one loss to the next. They overlap while the cluster gets over it.
struct History {
    began: WallTime,
    ended: Option<WallTime>,
    /// What it began with.
    first: State,
}

#[derive(Default)]
struct Model {
    histories: Vec<History>,
    /// A write's ID is its index, and gives its partition.
    writes: Vec<Call>,
    /// The creation and the drop of each.
    tables: BTreeMap<String, (Call, Option<Call>)>,
    /// The moments that `backup wait` could have printed.
    promised: Vec<WallTime>,
    /// Those of them that it printed before the next loss.
    saved: Vec<WallTime>,
    /// The latest loss began at this time.
    loss: WallTime,
}

impl Model {
    fn check(&self, moment: WallTime, state: &State) -> Result<(), String> {
        // Writes that were lost before they were shipped leave no trace, so a moment may be given as a
        // later history has it. Not so one that was known to be saved.
        let is_saved = self.saved.contains(&moment);
        let is_alive = |(_, it): &(usize, &History)| {
            (!is_saved || it.began <= moment + CLOCK_ERROR)
                && it.ended.is_none_or(|at| moment <= at + CLOCK_ERROR)
        };
        let alive = Vec::from_iter(self.histories.iter().enumerate().filter(is_alive));
        // The cluster never came back.
        if self.histories.last().is_some_and(|it| it.ended.is_some_and(|at| moment >= at)) {
            return Ok(());
        }
        for (partition, rows) in state.rows.iter().enumerate() {
            let wrong = |&(number, history): &(usize, &History)| {
                let is_wrong = |&id: &CallId| {
                    let (call, is_first) =
                        (self.writes[id], history.first.rows[partition].contains(&id));
                    let is_own = call.history == number;
                    // One with no answer may have been on its way during a loss.
                    let may_land = is_own || call.acknowledged.is_none() && call.history < number;
                    match rows.contains(&id) {
                        true => !(call.may_be_in(moment) && (is_first || may_land)),
                        false => (is_first || is_own) && call.must_be_in(moment),
                    }
                };
                let ids = (partition..self.writes.len()).step_by(PARTITIONS);
                Vec::from_iter(
                    ids.filter(is_wrong).map(|id| (id, rows.contains(&id), self.writes[id])),
                )
            };
            let wrong = Vec::from_iter(alive.iter().map(wrong));
            if !wrong.iter().any(Vec::is_empty) {
                let wrong = Vec::from_iter(wrong.iter().map(|it| (it.len(), it[0])));
                return Err(format!("Exact: partition {partition} at {moment:?}: {wrong:?}"));
            }
        }
        let [(number, _)] = alive[..] else { return Ok(()) };
        if !is_saved && self.histories[number].ended.is_some() {
            return Ok(());
        }
        for (name, &(made, dropped)) in self.tables.iter().filter(|it| it.1.0.history == number) {
            let dropped = dropped.filter(|it| it.history == number);
            let is_wrong = match state.tables.contains(name) {
                true => !made.may_be_in(moment) || dropped.is_some_and(|it| it.must_be_in(moment)),
                false => made.must_be_in(moment) && !dropped.is_some_and(|it| it.may_be_in(moment)),
            };
            if is_wrong {
                return Err(format!("Tables: {name} at {moment:?}: {made:?}, {dropped:?}"));
            }
        }
        Ok(())
    }
}

#[derive(Clone)]
struct Scene {
    sim: Sim,
    system: Arc<StackSystem>,
    cluster: Cluster,
    archiver: Archiver,
    model: Arc<Mutex<Model>>,
}

impl Scene {
    fn start(sim: &Sim, nodes: usize, bucket: &Bucket) -> Self {
        let drawn = StackSystem::draw_on(Site::draw(sim).grown_to(nodes as u32));
        let archiver = Archiver(bucket.clone(), sim.clone());
        let workloads = vec![TableStore::new(&drawn.stage), Arc::new(archiver.clone()) as _];
        let system = Arc::new(StackSystem { workloads, hazard: Hazard::Loss, ..drawn });
        let cluster = Cluster::start(sim, &system.site.nodes, system.clone());
        Self { sim: sim.clone(), system, cluster, archiver, model: Arc::default() }
    }

    /// With a backup that has run for a while, and no fault but the `story`'s.
    fn quietly(sim: &Sim, keep: Duration, story: impl AsyncFnOnce(Self)) -> Result<(), String> {
        sim.try_run(async {
            let scene = Self::start(sim, GROUP, &Bucket::default());
            scene.found().await;
            scene.plan(Schedule { ship_every: ms(1000), snapshot_every: FOR_EVER, keep }).await;
            sim.sleep(ms(5000)).await;
            story(scene).await;
        })
    }

    async fn found(&self) {
        self.system.found(&self.cluster).await;
        let first = History { began: WallTime(0), ended: None, first: State::default() };
        self.model.lock().histories.push(first);
    }

    async fn split(&self) -> LogId {
        let splitting = async |node: Node| node.split_shard(LogId(1)).await.ok();
        let attempt = async || self.call(2 * CALL_WAIT, splitting).await.ok_or("it failed".into());
        self.cluster.expect_success("it splits", attempt).await
    }

    /// Lets this much time pass before it, and after.
    async fn moment_amid(&self, time: Duration) -> WallTime {
        let moment = self.now() + time;
        self.sim.sleep(2 * time).await;
        moment
    }

    async fn is_offered(&self, moment: WallTime) -> bool {
        let contents = Contents::read(self.archiver.0.objects.clone()).await.expect("it is up");
        contents.at(moment).await.is_ok()
    }

    fn stage(&self) -> &Stage {
        &self.system.stage
    }

    fn now(&self) -> WallTime {
        self.sim.host().wall_time()
    }

    /// Runs `work` on any node, if that is up and ends it in time.
    async fn call<T: Send + 'static, F: Future<Output = Option<T>> + Send + 'static>(
        &self,
        wait: Duration,
        work: impl FnOnce(Node) -> F,
    ) -> Option<T> {
        let (node, (done, outcome)) =
            (self.stage().node(self.stage().any_node())?, oneshot::channel());
        let (host, work) = (node.host().clone(), work(node));
        let _working = host.spawn(async move { _ = done.send(work.await) });
        self.sim.host().timeout(wait, outcome).await.ok()?.ok()?
    }

    fn begin_call(&self) -> Call {
        let history = self.model.lock().histories.len() - 1;
        Call { history, sent: self.now(), acknowledged: None }
    }

    async fn write(&self) {
        let call = self.begin_call();
        let id = {
            let writes = &mut self.model.lock().writes;
            writes.push(call);
            writes.len() - 1
        };
        let partition = format!("p{}", id % PARTITIONS);
        let command =
            table::command(partition.as_bytes(), id, 0, Write { deletes: false, needs: None });
        let writing = async move |node: Node| {
            node.serve::<Table>(node.host(), None).propose(command).await.ok()?.ok()
        };
        if self.call(CALL_WAIT, writing).await.is_some() {
            self.model.lock().writes[id].acknowledged = Some(self.now());
        }
    }

    async fn read(&self) -> Option<State> {
        let reading = async |node: Node| {
            let served = node.serve::<Table>(node.host(), None);
            let tables = served.list().await.ok()?.into_iter().map(|(name, _)| name).collect();
            let mut state = State { tables, ..State::default() };
            for (partition, rows) in state.rows.iter_mut().enumerate() {
                rows.extend(served.read(Receipts(format!("p{partition}").into())).await.ok()?);
            }
            Some(state)
        };
        for _ in 0..20 {
            if let Some(state) = self.call(CALL_WAIT, reading).await {
                return Some(state);
            }
            self.sim.sleep(ms(1000)).await;
        }
        None
    }

    async fn start_backup(&self, keep: Duration) {
        let ship_every = *self.sim.pick(&[ms(300), ms(1000), ms(3000)]);
        let snapshot_every = *self.sim.pick(&[ms(8000), ms(30_000), FOR_EVER, FOR_EVER]);
        self.plan(Schedule { ship_every, snapshot_every, keep }).await;
    }

    async fn plan(&self, schedule: Schedule) {
        let (plan, archiver) =
            (Plan { destination: destination(), schedule }, self.archiver.clone());
        self.call(CALL_WAIT, async move |node| archiver.of(&node).start(plan).await.ok()).await;
    }

    /// As `backup wait` does.
    async fn keep_waiting(self) {
        let status = async |moment| {
            let archiver = self.archiver.clone();
            let asking = async move |node| archiver.of(&node).status(moment).await.ok();
            self.call(COMMAND_WAIT, asking).await.filter(|it| it.plan.is_some())
        };
        let (mut shards, mut goal, mut has_met_a_goal) = (Vec::new(), None, false);
        loop {
            self.sim.sleep(ms(500)).await;
            let Some(now) = status(None).await else { continue };
            if !now.shards.keys().eq(&shards) {
                (shards, goal, has_met_a_goal) =
                    (now.shards.keys().copied().collect(), None, false);
            }
            let moment = *goal.get_or_insert(now.now + MARGIN + ms(100));
            let needed = if has_met_a_goal { moment + MARGIN } else { moment };
            if now.shards.values().chain([&now.map]).all(|&time| time >= Some(needed)) {
                if has_met_a_goal && status(Some(moment)).await.is_some() {
                    let model = &mut *self.model.lock();
                    model.promised.push(moment);
                    let before = model.histories.iter().rev().nth(1).and_then(|it| it.ended);
                    if before.unwrap_or_default() >= model.loss && before < Some(moment) {
                        model.saved.push(moment);
                    }
                }
                (goal, has_met_a_goal) = (None, !has_met_a_goal);
            }
        }
    }

    fn some_nodes(&self, count: usize) -> Vec<NodeId> {
        let mut nodes = self.cluster.nodes.to_vec();
        self.sim.shuffle(&mut nodes);
        nodes.split_off(nodes.len() - count)
    }

    fn some_shard(&self) -> LogId {
        *self.sim.pick(&[self.stage().known_shards(), vec![LogId(1)]].concat())
    }

    fn some_leader(&self) -> NodeId {
        let shard = self.some_shard();
        let replica = self.cluster.nodes.iter().find_map(|&it| self.stage().replica(it, shard));
        replica.map_or(NodeId(1), |it| it.members().leader)
    }

    fn copy_disks(&self) -> Vec<DiskCopy> {
        self.cluster.nodes.iter().map(|&it| self.cluster.machine(it).copy_disk()).collect()
    }

    async fn until_healthy(&self) -> bool {
        for _ in 0..200 {
            if self.cluster.awaited().is_empty() {
                return true;
            }
            self.sim.sleep(ms(100)).await;
        }
        false
    }

    /// Returns the model, and the moments to restore.
    async fn play(self) -> (Model, Vec<WallTime>) {
        let sim = &self.sim;
        self.found().await;
        let keep = *sim.pick(&[FOR_EVER, FOR_EVER, FOR_EVER, ms(40_000)]);
        let (may_lose, may_split) = (sim.chance(0.6), sim.chance(0.6));
        self.start_backup(keep).await;
        sim.sleep(ms(5000)).await;
        let (began, waiting) = (self.now(), sim.host().spawn(self.clone().keep_waiting()));
        let (mut disks, mut background, mut is_gentle) = (self.copy_disks(), Vec::new(), true);
        let (mut is_up, mut is_whole) = (true, true);
        // Some scenes have only a few kinds of step, and so those in every order.
        let share = *sim.pick(&[0.25, 0.5, 1.0]);
        let steps =
            Vec::from_iter((0..24).filter(|&step| step == 0 || step == 5 || sim.chance(share)));
        for _ in 0..STEPS {
            let (step, time) =
                (*sim.pick(&steps), sim.between(ms(100)..*sim.pick(&[ms(2000), ms(12_000)])));
            tracing::info!(step, ?time, now = ?self.now(), "scene");
            let scene = self.clone();
            let mut beside = |work: futures::future::BoxFuture<'static, ()>| {
                background.push(sim.host().spawn(work));
            };
            match step {
                0..=2 => {
                    for _ in 0..1 + sim.below(8) {
                        self.write().await;
                    }
                }
                3 | 4 => beside(Box::pin(async move {
                    for _ in 0..30 {
                        scene.write().await;
                        scene.sim.sleep(time / 20).await;
                    }
                })),
                5 | 6 => sim.sleep(time).await,
                7 | 8 => *self.archiver.0.trouble.lock() = self.draw_trouble(),
                9 => *self.archiver.0.trouble.lock() = Trouble::default(),
                10 => {
                    let leader = self.some_leader();
                    self.cluster.hold_down(leader, time);
                    self.cluster.machine(leader).lose_power();
                }
                11 => {
                    let machine = self.cluster.machine(self.some_leader());
                    machine.pause_after(sim.below(3000) as u32);
                    let waking = async move {
                        scene.sim.sleep(2 * time).await;
                        machine.resume();
                    };
                    sim.host().spawn(waking).detach();
                }
                12 => {
                    sim.isolate(&self.some_leader().to_string());
                    let healing = async move {
                        scene.sim.sleep(time).await;
                        scene.sim.heal_all();
                    };
                    sim.host().spawn(healing).detach();
                }
                13 => {
                    self.cluster.nodes.iter().for_each(|&it| self.cluster.machine(it).lose_power())
                }
                14 if self.until_healthy().await => {
                    self.cluster.machine(self.some_leader()).wipe();
                    sim.sleep(ms(500)).await;
                    self.until_healthy().await;
                }
                15 if may_split && self.stage().known_shards().len() < 5 => {
                    let shard = self.some_shard();
                    is_gentle = false;
                    let splitting = async move |node: Node| node.split_shard(shard).await.ok();
                    beside(Box::pin(async move { _ = scene.call(COMMAND_WAIT, splitting).await }));
                }
                16 => {
                    let (shard, to) = (self.some_shard(), self.some_nodes(GROUP));
                    let moving = async move |node: Node| node.move_shard(shard, to).await.ok();
                    beside(Box::pin(async move { _ = scene.call(COMMAND_WAIT, moving).await }));
                }
                17 => {
                    if sim.chance(0.3) {
                        let archiver = self.archiver.clone();
                        is_gentle = false;
                        self.call(CALL_WAIT, async move |it| archiver.of(&it).stop().await.ok())
                            .await;
                        self.write().await;
                        sim.sleep(time).await;
                    }
                    self.start_backup(keep).await;
                }
                18 => self.make_or_drop_table().await,
                19 => disks = self.copy_disks(),
                20 | 21 if may_lose => {
                    background.clear();
                    is_gentle = false;
                    is_up = self.lose_writes(&disks, time).await;
                    if !is_up {
                        sim.host().mark("backups.never_came_back");
                        break;
                    }
                }
                22 if sim.chance(0.3) => {
                    let objects = &mut *self.archiver.0.objects.objects.lock();
                    let doomed = sim.pick(&Vec::from_iter(objects.keys().cloned())).clone();
                    if doomed != "identity" {
                        tracing::info!("scene: {doomed} is lost");
                        objects.remove(&doomed);
                        (is_whole, is_gentle) = (false, false);
                    }
                }
                23 => {
                    let delay_max = sim.between(ms(0)..ms(300));
                    *self.archiver.0.trouble.lock() = Trouble { delay_max, ..Trouble::default() };
                }
                _ => {}
            }
            sim.sleep(sim.between(ms(0)..ms(1000))).await;
        }
        *self.archiver.0.trouble.lock() = Trouble::default();
        sim.sleep(ms(25_000)).await;
        drop((background, waiting));
        let ended = self.now();
        if is_up {
            self.start_backup(keep).await;
            sim.sleep(ms(15_000)).await;
        }
        self.cluster.nodes.iter().for_each(|&it| self.cluster.hold_down(it, FOR_EVER));
        self.cluster.nodes.iter().for_each(|&it| self.cluster.machine(it).kill());
        sim.sleep(ms(1000)).await;

        let contents = Contents::read(self.archiver.0.objects.clone()).await.expect("it is up");
        let windows = contents.windows();
        let is_offered = |moment: &WallTime| windows.iter().any(|it| it.contains(moment));
        let model = std::mem::take(&mut *self.model.lock());
        let is_kept = |&&moment: &&WallTime| is_whole && moment + keep > self.now();
        if let Some(moment) = model.promised.iter().filter(is_kept).find(|it| !is_offered(it)) {
            panic!("Promised: {moment:?} is not in {windows:?}");
        }
        if is_gentle && keep == FOR_EVER && self.system.layers.trim.catch_up_max > COMMAND_WAIT {
            let is_whole = windows.iter().any(|it| it.contains(&began) && it.contains(&ended));
            assert!(is_whole, "NoHole: from {began:?} to {ended:?}: {windows:?}");
        }
        assert!(
            !is_whole || !is_up || contents.latest().is_ok_and(|latest| latest >= ended),
            "Latest: {:?} of {windows:?}",
            contents.latest()
        );
        let mut moments = Vec::from_iter(windows.iter().flat_map(|it| [*it.start(), *it.end()]));
        let after_losses = model.histories.iter().filter_map(|it| it.ended);
        moments.extend(after_losses.map(|at| at + sim.between(ms(0)..ms(5000))));
        moments.extend((0..RESTORES).map(|_| began + sim.between(ms(0)..ended - began)));
        // The last before each loss.
        let last_before = |it: &History| model.promised.iter().rfind(|&&moment| moment < it.began);
        moments.extend(model.histories.iter().filter_map(last_before).chain(model.promised.last()));
        moments.retain(is_offered);
        sim.shuffle(&mut moments);
        moments.truncate(RESTORES);
        let mut sound = Vec::new();
        for moment in moments {
            match contents.at(moment).await.expect("Offered: it is refused").verify().await {
                Ok(()) => sound.push(moment),
                Err(why) => assert!(!is_whole, "Offered: {moment:?}: {why}"),
            }
        }
        (model, sound)
    }

    fn draw_trouble(&self) -> Trouble {
        let sim = &self.sim;
        Trouble {
            is_down: sim.chance(0.3),
            is_full: sim.chance(0.2),
            refuses_deletes: sim.chance(0.3),
            failures: *sim.pick(&[0.0, 0.0, 0.02, 0.1]),
            delay_max: *sim.pick(&[ms(0), ms(100), ms(1000)]),
        }
    }

    async fn make_or_drop_table(&self) {
        let (mut call, tables) = (self.begin_call(), self.model.lock().tables.clone());
        let doomed =
            tables.iter().find(|(_, (_, dropped))| dropped.is_none() && self.sim.chance(0.5));
        let name = doomed.map_or(format!("x{}", tables.len()), |(name, _)| name.clone());
        let (own, drops) = (name.clone(), doomed.is_some());
        let changing = async move |node: Node| {
            let served = node.serve::<Table>(node.host(), None);
            if drops { served.drop_dataset(&own, None).await } else { served.create(&own, 1).await }
                .ok()
        };
        call.acknowledged =
            (self.call(CALL_WAIT, changing).await == Some(true)).then(|| self.now());
        let calls = doomed.map_or((call, None), |(_, &(made, _))| (made, Some(call)));
        self.model.lock().tables.insert(name, calls);
    }

    /// Says whether the cluster serves again.
    async fn lose_writes(&self, disks: &[DiskCopy], time: Duration) -> bool {
        let (sim, cluster, began) = (&self.sim, &self.cluster, self.now());
        self.model.lock().loss = began;
        let goes_back = sim.chance(0.6);
        let away = self.some_nodes(*sim.pick(&[0, 0, 1, 2]));
        tracing::info!(goes_back, ?away, "scene: a loss");
        away.iter().for_each(|&it| cluster.hold_down(it, FOR_EVER));
        away.iter().for_each(|&it| cluster.machine(it).lose_power());
        if goes_back {
            for (&node, disk) in cluster.nodes.iter().zip(disks).filter(|it| !away.contains(it.0)) {
                cluster.hold_down(node, time);
                cluster.machine(node).lose_power();
                cluster.machine(node).restore_disk(disk);
            }
        } else {
            if sim.chance(0.5) {
                cluster.nodes.iter().for_each(|&it| cluster.machine(it).lose_power());
            }
            self.some_nodes(3).into_iter().for_each(|it| cluster.machine(it).wipe());
        }
        sim.sleep(time + ms(5000)).await;
        let mut first = if goes_back { self.read().await } else { None };
        for _ in 0..3 {
            if first.is_none() {
                sim.host().mark("backups.recover");
                self.call(COMMAND_WAIT, async |node: Node| node.recover().await.ok()).await;
                first = self.read().await;
            }
        }
        let Some(first) = first else {
            // What it has now is not known, and so neither is what a later moment should have.
            cluster.nodes.iter().for_each(|&it| cluster.hold_down(it, FOR_EVER));
            cluster.nodes.iter().for_each(|&it| cluster.machine(it).kill());
            self.model.lock().histories.last_mut().expect("there is a first").ended = Some(began);
            return false;
        };
        {
            let histories = &mut self.model.lock().histories;
            histories.last_mut().expect("there is a first").ended = Some(self.now());
            histories.push(History { began, ended: None, first });
        }
        // The new history may be shorter or longer than the lost one.
        for _ in 0..*sim.pick(&[0, 3, 60]) {
            self.write().await;
        }
        sim.sleep(time).await;
        // As the runbook says, if they have writes that were lost.
        away.iter().filter(|_| goes_back).for_each(|&it| cluster.machine(it).wipe());
        cluster.release_all();
        true
    }

    /// It may be cut short, and given again.
    async fn restore(self, time: WallTime) -> State {
        let sim = &self.sim;
        let node = async || self.stage().nodes.started(NodeId(1)).await.node.clone();
        let restoration = Restoration { source: destination(), time, nodes: GROUP, floor: None };
        let attempt = async |wait| {
            let (node, (done, outcome)) = (node().await, oneshot::channel());
            let (backups, restoration) = (self.archiver.of(&node), restoration.clone());
            let _restoring =
                node.host().spawn(async move { _ = done.send(backups.restore(restoration).await) });
            let outcome = sim.host().timeout(wait, outcome).await.ok().and_then(Result::ok);
            outcome.ok_or("it has not ended".to_owned())?.map_err(|why| why.to_string())
        };
        while sim.chance(0.3) {
            let _ = attempt(sim.between(ms(0)..ms(1500))).await;
            let victims = self.some_nodes(*sim.pick(&[1, 2, GROUP]));
            victims.into_iter().for_each(|it| self.cluster.machine(it).lose_power());
            sim.sleep(ms(100)).await;
        }
        self.cluster.expect_success("it is restored", async || attempt(COMMAND_WAIT).await).await;
        self.read().await.expect("Progress: the restored cluster serves")
    }
}

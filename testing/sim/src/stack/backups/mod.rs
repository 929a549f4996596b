//! A cluster is backed up through random faults, some beyond what it tolerates, and with clocks that are
//! hours apart. Then points that the backup offers are restored, each in a world of its own, and compared
//! with what clients were told. Some clusters begin in format 7, and so offer moments.

mod bucket;
pub mod legacy;
mod model;
mod play;
pub mod points;
pub mod transactions;

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use stratum_cluster::Node;
use stratum_cluster::backup::{Contents, Plan, Restoration, Waited, Wanted};
use stratum_host::WallTime;
use stratum_host::sim::{DiskCopy, Sim};
use stratum_services::backup::{BackupError, Schedule};
use stratum_stack::Format;
use stratum_table::Table;
use stratum_types::{LogId, NodeId};
use tokio::sync::oneshot;

use self::bucket::{Archiver, Bucket, Trouble, destination};
use self::model::{Call, History, Model, State, Target};
use super::history::Write;
use super::table::{self, Receipts, TableStore};
use super::workload::{Stage, Workload};
use super::{Hazard, StackSystem};
use crate::meta::site::{GROUP, Site};
use crate::{Cluster, ms};

const PARTITIONS: usize = 6;
const CALL_WAIT: Duration = ms(3000);
const COMMAND_WAIT: Duration = ms(90_000);
const FOR_EVER: Duration = ms(36_000_000);

pub fn simulate_backups(sim: &Sim) -> Result<(), String> {
    let bucket = Bucket::default();
    let (model, targets) = sim.try_run(async {
        let nodes = *sim.pick(&[GROUP, GROUP, 7, 10]);
        let format = *sim.pick(&[Format::Seventh, Format::NEWEST, Format::NEWEST]);
        Scene::start(sim, nodes, format, &bucket).play().await
    })?;
    check_restores(sim, &bucket, &model, targets)
}

fn check_restores(
    sim: &Sim,
    bucket: &Bucket,
    model: &Model,
    targets: Vec<Target>,
) -> Result<(), String> {
    *bucket.trouble.lock() = Trouble::default();
    for (index, target) in targets.into_iter().enumerate() {
        model.check(target, &restore(sim, index, bucket, target, false)?)?;
    }
    Ok(())
}

fn restore(
    sim: &Sim,
    index: usize,
    bucket: &Bucket,
    target: Target,
    allow_behind: bool,
) -> Result<State, String> {
    let world = Sim::new(sim.seed() << 8 | index as u64);
    let restoring = async {
        Scene::start(&world, GROUP, Format::NEWEST, bucket).restore(target, allow_behind).await
    };
    world.try_run(restoring).map_err(|why| format!("at {target:?}: {why}"))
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
    fn start(sim: &Sim, nodes: usize, format: Format, bucket: &Bucket) -> Self {
        let drawn = StackSystem::draw_on(Site::draw(sim).grown_to(nodes as u32));
        Self::start_with(drawn, None, format, bucket)
    }

    fn start_with(
        drawn: StackSystem,
        more: Option<Arc<dyn Workload>>,
        format: Format,
        bucket: &Bucket,
    ) -> Self {
        let sim = &drawn.site.sim.clone();
        let archiver = Archiver(bucket.clone(), sim.clone());
        let mut workloads = vec![TableStore::new(&drawn.stage), Arc::new(archiver.clone()) as _];
        workloads.extend(more);
        let system = Arc::new(StackSystem { workloads, hazard: Hazard::Loss, ..drawn });
        *system.announced_format.lock() = format;
        let cluster = Cluster::start(sim, &system.site.nodes, system.clone());
        Self { sim: sim.clone(), system, cluster, archiver, model: Arc::default() }
    }

    /// With a backup that has run for a while, and no fault but the `story`'s.
    fn quietly<T>(
        sim: &Sim,
        format: Format,
        keep: Duration,
        story: impl AsyncFnOnce(Self) -> T,
    ) -> Result<T, String> {
        sim.try_run(async {
            let scene = Self::start(sim, GROUP, format, &Bucket::default());
            scene.found().await;
            scene.plan(Schedule { ship_every: ms(1000), snapshot_every: FOR_EVER, keep }).await;
            sim.sleep(ms(5000)).await;
            story(scene).await
        })
    }

    async fn found(&self) {
        self.system.found(&self.cluster).await;
        let first = History { began: WallTime(0), ended: None, first: State::default() };
        self.model.lock().histories.push(first);
    }

    async fn split(&self) -> LogId {
        self.split_shard(LogId(1)).await
    }

    async fn split_shard(&self, shard: LogId) -> LogId {
        let splitting = async move |node: Node| node.split_shard(shard).await.ok();
        let attempt = async || self.call(2 * CALL_WAIT, splitting).await.ok_or("it failed".into());
        self.cluster.expect_success("it splits", attempt).await
    }

    /// Lets this much time pass before it, and after.
    async fn moment_amid(&self, time: Duration) -> WallTime {
        let moment = self.now() + time;
        self.sim.sleep(2 * time).await;
        moment
    }

    async fn contents(&self) -> Contents {
        Contents::read(self.archiver.0.objects.clone()).await.expect("it is up")
    }

    async fn is_offered(&self, moment: WallTime) -> bool {
        self.contents().await.choose(Wanted::At(moment)).await.is_ok()
    }

    async fn latest(&self) -> Result<WallTime, BackupError> {
        self.contents().await.choose(Wanted::Latest).await.map(|it| it.time)
    }

    /// As `backup wait` does in format 8.
    async fn wait_for_point(&self) -> Option<Target> {
        let (archiver, asked) = (self.archiver.clone(), self.now());
        let waiting = async move |node| archiver.of(&node).wait(COMMAND_WAIT / 3).await.ok();
        let Waited::Whole { number, label } = self.call(COMMAND_WAIT, waiting).await? else {
            return None;
        };
        self.model.lock().asked.insert(number, asked);
        Some(Target { time: label, point: Some(number) })
    }

    /// Each write begins as soon as the last has ended, and mostly on another shard.
    async fn write_in_turn(self, time: Duration) {
        let until = self.now() + time;
        while self.now() < until {
            self.write().await;
            self.sim.sleep(ms(1)).await;
        }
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

    async fn plan(&self, schedule: Schedule) {
        let (plan, archiver) =
            (Plan { destination: destination(), schedule }, self.archiver.clone());
        self.call(CALL_WAIT, async move |node| archiver.of(&node).start(plan).await.ok()).await;
    }

    fn some_nodes(&self, count: usize) -> Vec<NodeId> {
        let mut nodes = self.cluster.nodes.to_vec();
        self.sim.shuffle(&mut nodes);
        nodes.split_off(nodes.len() - count)
    }

    fn copy_disks(&self) -> Vec<DiskCopy> {
        self.cluster.nodes.iter().map(|&it| self.cluster.machine(it).copy_disk()).collect()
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

    /// It may be cut short, and given again.
    async fn restore(self, Target { time, point }: Target, allow_behind: bool) -> State {
        let sim = &self.sim;
        let node = async || self.stage().nodes.started(NodeId(1)).await.node.clone();
        let restoration = Restoration {
            source: destination(),
            time,
            point,
            allow_behind,
            nodes: GROUP,
            floor: None,
        };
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

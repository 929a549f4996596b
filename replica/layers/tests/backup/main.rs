//! A shard that is backed up, for the tests beside this file.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use stratum_host::sim::Sim;
use stratum_layers::checksum::Checksum;
use stratum_layers::points::Points;
use stratum_layers::split::{Fork, Split};
use stratum_layers::time::Time;
use stratum_services::backup::legacy::{Dates, Doubts, Timeline};
use stratum_services::backup::{
    Archive, Backup, BackupError, BackupId, Job, MemoryArchive, Schedule, Vault,
};
use stratum_services::reclaim::Reclaim;
use stratum_services::snapshot::Snapshot;
use stratum_services::trim::{self, Trim};
use stratum_stack::testing::TestShard;
use stratum_stack::{DatasetId, Parts, Position, Slice, Stack, Tag, Urgency, WallTime};
use stratum_types::{LogId, NodeId};

use self::LogKind::{Salted, Unsalted};
use self::common::{Bells, Command, assert_replicas_agree, rings, send};

#[allow(dead_code)]
#[path = "../common/mod.rs"]
mod common;

mod archive;
mod audits;
mod clocks;
mod histories;
mod shipping;
mod upgrades;

const SECOND: Duration = Duration::from_secs(1);
const CATCH_UP_MAX: Duration = Duration::from_secs(20);
const SHARD: LogId = LogId(1);

fn services(parts: Parts) -> Stack {
    let eager = trim::Settings {
        flush_every: SECOND,
        absence_max: Some(SECOND),
        catch_up_max: CATCH_UP_MAX,
    };
    Stack::over(parts)
        .layer(Points::new)
        .service(Snapshot::with(Default::default()))
        .service(Trim::with(eager))
        .service(Backup::new)
}

fn stack(parts: Parts) -> Stack {
    services(parts).layer(Time::new).serve(Bells)
}

fn audited_stack(parts: Parts) -> Stack {
    services(parts).layer(Checksum::new).layer(Time::new).serve(Bells)
}

#[derive(Clone, Copy, PartialEq)]
enum LogKind {
    Salted,
    /// As until every node has format 3.
    Unsalted,
}

fn on_both_logs(story: impl AsyncFn(&Sim, LogKind)) {
    for log in [Salted, Unsalted] {
        let sim = Sim::new(1);
        sim.run(story(&sim, log));
    }
}

/// A shard of three that is backed up, and when each of its entries was applied.
struct Rig {
    sim: Sim,
    shard: TestShard,
    stack: fn(Parts) -> Stack,
    archive: Arc<MemoryArchive>,
    vault: Vault,
    schedule: Schedule,
    rung: Vec<WallTime>,
    /// How many segments have had a salt, or `None` if the log is unsalted.
    salts: Option<u64>,
}

impl Rig {
    async fn start(sim: &Sim, snapshot_every: Duration, keep: Duration) -> Self {
        Self::start_with(sim, stack, snapshot_every, keep).await
    }

    async fn start_with(
        sim: &Sim,
        stack: fn(Parts) -> Stack,
        snapshot_every: Duration,
        keep: Duration,
    ) -> Self {
        Self::launch(sim, stack, snapshot_every, keep, Some(0)).await
    }

    async fn start_on(sim: &Sim, stack: fn(Parts) -> Stack, log: LogKind) -> Self {
        Self::launch(sim, stack, 3600 * SECOND, Duration::MAX, (log == Salted).then_some(0)).await
    }

    async fn launch(
        sim: &Sim,
        stack: fn(Parts) -> Stack,
        snapshot_every: Duration,
        keep: Duration,
        salts: Option<u64>,
    ) -> Self {
        let archive = Arc::<MemoryArchive>::default();
        let vault = Vault::new(archive.clone(), BackupId(7));
        vault.claim().await.unwrap();
        let (shard, sim) = (TestShard::start(sim, 3, stack).await, sim.clone());
        let schedule = Schedule { ship_every: SECOND, snapshot_every, keep };
        let mut rig = Self { sim, shard, stack, archive, vault, schedule, rung: Vec::new(), salts };
        rig.open_segment();
        (1..=3).for_each(|node| rig.assign(node));
        rig.sim.sleep(2 * SECOND).await;
        rig
    }

    fn open_segment(&mut self) {
        if let Some(count) = &mut self.salts {
            *count += 1;
            self.shard.log.seal(*count);
        }
    }

    /// Earlier releases keep no entry of an idle shard's log, though it is unsalted.
    async fn idle_as_before_an_upgrade(&mut self) {
        self.write_for(1, 5).await;
        self.sim.sleep(10 * SECOND).await;
        self.shard.log.trim(self.shard.log.tail());
    }

    fn assign(&self, node: u32) {
        let replica = self.shard.replica(node);
        let time = replica.layer::<Time>().unwrap();
        time.poll_before_every_write(true);
        let (vault, clock) =
            (self.vault.clone(), Arc::new(move || futures::FutureExt::boxed(time.clone().stamp())));
        let time = replica.layer::<Time>().unwrap();
        let latest_before = Arc::new(move |position| time.latest_before(position));
        let time = replica.layer::<Time>().unwrap();
        let lead = Arc::new(move || time.lead());
        let time = replica.layer::<Time>().unwrap();
        let doubts: Doubts = Arc::new(move || Box::pin(time.clone().doubts()));
        let dates = Some(Dates { clock, lead, doubts, latest_before });
        let origin = Arc::new(|| futures::FutureExt::boxed(async { Ok(None) }));
        let job = Job { shard: SHARD, vault, schedule: self.schedule, origin, dates };
        replica.service::<Backup>().unwrap().assign(Some(job));
    }

    async fn write_for(&mut self, node: u32, seconds: u64) {
        for _ in 0..seconds * 10 {
            self.rung.push(send(&self.shard, node, Command::Ring(0)).await);
            self.sim.sleep(SECOND / 10).await;
        }
    }

    fn delay(&self) -> Duration {
        self.shard.replica(1).service::<Backup>().unwrap().delay()
    }

    async fn catalog(&self) -> Timeline {
        Timeline::read(&self.vault, SHARD).await.unwrap()
    }

    async fn put_log_in_first_format(&self) {
        let names = Vec::from_iter(self.archive.objects.lock().keys().cloned());
        for name in names.iter().filter(|name| name.contains("/log/")) {
            let entries: Vec<Bytes> = self.vault.get(name).await.unwrap();
            self.vault.put(name, &entries).await.unwrap();
        }
    }

    /// Replaces the shard with one that is restored, and checks it to the millisecond.
    async fn check_restore(&mut self, time: WallTime) {
        self.restore(time).await;
        let expected = Vec::from_iter(self.rung.iter().copied().filter(|&rung| rung <= time));
        assert_eq!(rings(&self.shard, 3, 0), expected);
    }

    async fn restore(&mut self, time: WallTime) {
        let recipe = self.catalog().await.recipe(time).unwrap();
        recipe.verify(&self.vault).await.unwrap();
        (1..=3).for_each(|node| self.shard.machine(node).wipe());
        self.shard = TestShard::start(&self.sim, 3, self.stack).await;
        let (start, log) = (recipe.end() + 1, self.shard.log.at(NodeId(1)));
        (0..start.0).for_each(|_| log.append(Bytes::new(), Urgency::Normal, Box::new(drop)));
        self.shard.log.trim(start);
        for _twice in 0..2 {
            let (floor, datasets) = Default::default();
            recipe
                .restore(&self.vault, self.shard.replica(2), start, floor, datasets, Vec::new())
                .await
                .unwrap();
        }
        // The log grows until all have a store, if their snapshots are audited.
        futures::join!(self.shard.contents(1), self.shard.contents(3));
        assert_replicas_agree(&self.shard, 3).await;
    }
}

/// Takes a moment over each object that it is given, as a bucket does.
struct SlowArchive(Arc<MemoryArchive>, Sim);

#[async_trait]
impl Archive for SlowArchive {
    async fn put(&self, name: &str, bytes: Bytes) -> Result<(), String> {
        self.1.sleep(SECOND / 4).await;
        self.0.put(name, bytes).await
    }

    async fn get(&self, name: &str) -> Result<Option<Bytes>, String> {
        self.0.get(name).await
    }

    async fn list(&self, folder: &str) -> Result<Vec<String>, String> {
        self.0.list(folder).await
    }

    async fn delete(&self, name: &str) -> Result<(), String> {
        self.0.delete(name).await
    }
}

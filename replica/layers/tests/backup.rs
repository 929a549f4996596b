use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use stratum_host::sim::Sim;
use stratum_layers::checksum::Checksum;
use stratum_layers::split::{Fork, Split};
use stratum_layers::time::Time;
use stratum_services::backup::{
    Archive, Backup, BackupError, BackupId, Catalog, Doubts, Job, MemoryArchive, Schedule, Vault,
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
mod common;

const SECOND: Duration = Duration::from_secs(1);
const CATCH_UP_MAX: Duration = Duration::from_secs(20);
const SHARD: LogId = LogId(1);

fn services(parts: Parts) -> Stack {
    let eager =
        trim::Settings { flush_every: SECOND, absence_max: SECOND, catch_up_max: CATCH_UP_MAX };
    Stack::over(parts)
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
        let (vault, clock) =
            (self.vault.clone(), Arc::new(move || futures::FutureExt::boxed(time.clone().stamp())));
        let time = replica.layer::<Time>().unwrap();
        let latest_before = Arc::new(move |position| time.latest_before(position));
        let time = replica.layer::<Time>().unwrap();
        let lead = Arc::new(move || time.lead());
        let time = replica.layer::<Time>().unwrap();
        let doubts: Doubts = Arc::new(move || Box::pin(time.clone().doubts()));
        let job = Job {
            shard: SHARD,
            vault,
            schedule: self.schedule,
            clock,
            lead,
            doubts,
            latest_before,
        };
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

    async fn catalog(&self) -> Catalog {
        Catalog::read(&self.vault, SHARD).await.unwrap()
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
                .restore(&self.vault, self.shard.replica(2), start, floor, datasets)
                .await
                .unwrap();
        }
        // The log grows until all have a store, if their snapshots are audited.
        futures::join!(self.shard.contents(1), self.shard.contents(3));
        assert_replicas_agree(&self.shard, 3).await;
    }
}

#[test]
fn any_moment_is_restored_exactly_whatever_became_of_the_leaders() {
    for seed in 0..10 {
        let sim = Sim::new(seed);
        sim.clone().run(async move {
            let mut rig = Rig::start(&sim, 7 * SECOND, Duration::MAX).await;
            for round in 0..6 {
                let (old, new) = (round % 3 + 1, (round + 1) % 3 + 1);
                rig.archive.is_down.store(sim.below(2) == 0, Relaxed);
                rig.write_for(old, 1 + sim.below(4)).await;
                rig.shard.machine(old).lose_power();
                rig.shard.log.set_leader(NodeId(new));
                rig.write_for(new, 3).await;
                rig.archive.is_down.store(false, Relaxed);
                rig.shard.restart(old).await;
                rig.assign(old);
                rig.write_for(new, 4).await;
            }
            sim.sleep(3 * SECOND).await;
            assert!(rig.shard.log.trimmed() > Position::ZERO);
            for _ in 0..8 {
                let time = *sim.pick(&rig.rung);
                rig.check_restore(WallTime(time.0 - sim.below(2))).await;
            }
        });
    }
}

#[test]
fn an_archive_that_stays_down_holds_the_log_only_so_long_and_the_hole_is_refused() {
    let sim = Sim::new(1);
    sim.clone().run(async move {
        let mut rig = Rig::start(&sim, 3600 * SECOND, Duration::MAX).await;
        rig.write_for(1, 5).await;
        rig.archive.is_down.store(true, Relaxed);
        for _ in 0..10 {
            rig.write_for(1, 10).await;
            let kept = rig.shard.log.tail() - rig.shard.log.trimmed();
            assert!(kept < 10 * (2 * CATCH_UP_MAX.as_secs() + 5), "{kept} entries are kept");
        }
        rig.archive.is_down.store(false, Relaxed);
        rig.write_for(1, 10).await;

        let (before, within, after) = (rig.rung[20], rig.rung[500], rig.rung[1120]);
        assert!(matches!(rig.catalog().await.recipe(within), Err(BackupError::Incomplete(_))));
        assert!(!rig.catalog().await.windows().iter().any(|window| window.contains(&within)));
        rig.check_restore(after).await;
        rig.check_restore(before).await;
    });
}

#[test]
fn a_hole_costs_no_moment_at_which_the_shard_was_idle_before_it() {
    on_both_logs(async |sim, log| {
        let mut rig = Rig::start_on(sim, stack, log).await;
        rig.write_for(1, 5).await;
        sim.sleep(30 * SECOND).await;
        rig.archive.is_down.store(true, Relaxed);
        let offered = rig.rung[49] + 25 * SECOND;
        rig.write_for(1, 60).await;
        rig.archive.is_down.store(false, Relaxed);
        rig.write_for(1, 10).await;
        assert!(rig.catalog().await.recipe(rig.rung[100]).is_err());
        assert!(rig.catalog().await.windows()[0].contains(&offered));
        rig.check_restore(offered).await;
    });
}

/// A write gets in between the shipper's look at the clock and its barrier, and the archive then fails.
#[test]
fn an_idle_shard_loses_no_moment_to_an_entry_that_is_later_than_its_shipment() {
    on_both_logs(async |sim, log| {
        let mut rig = Rig::start_on(sim, stack, log).await;
        rig.shard.log.hold_barriers(true);
        rig.write_for(1, 2).await;
        *rig.archive.refused_prefix.lock() = Some("s1/head");
        rig.shard.log.hold_barriers(false);
        sim.sleep(10 * SECOND).await;
        *rig.archive.refused_prefix.lock() = None;
        rig.write_for(1, 5).await;
        assert_eq!(rig.catalog().await.windows().len(), 1);
        rig.check_restore(rig.rung[19]).await;
    });
}

#[test]
fn a_split_just_after_a_restart_is_in_no_moment_from_before_it() {
    let sim = Sim::new(1);
    sim.clone().run(async move {
        let stack = |parts| {
            services(parts).service(Reclaim::new).layer(Time::new).layer(Split::new).serve(Bells)
        };
        let mut rig = Rig::start_with(&sim, stack, 3600 * SECOND, Duration::MAX).await;
        rig.write_for(1, 5).await;
        sim.sleep(30 * SECOND).await;
        // It has its log, and cannot read the wall clocks yet.
        sim.isolate("n1");
        rig.shard.restart(1).await;
        rig.assign(1);
        let slices = vec![Slice { dataset: DatasetId(1), first_hash: 5, last_hash: 9 }];
        let fork = Fork { child: LogId(2), start: Position(1 << 40), slices, first_segment: None };
        let splits = [1, 2, 3].map(|node| rig.shard.replica(node).layer::<Split>().unwrap());
        let healing = async {
            sim.sleep(SECOND).await;
            sim.heal_all();
        };
        futures::join!(splits[0].fork(fork), healing).0.unwrap();
        for split in splits {
            split.go_on(split.until_forking().await.1);
        }
        sim.sleep(10 * SECOND).await;
        rig.check_restore(rig.rung[49] + 20 * SECOND).await;
        let view = rig.shard.database::<Bells>(3).read_stale().unwrap();
        assert!(view.ownership().children().is_empty());
    });
}

#[test]
fn a_backup_that_the_first_release_shipped_last_is_not_joined_to_another_history() {
    on_both_logs(async |sim, log| {
        let mut rig = Rig::start_on(sim, stack, log).await;
        let upgrading = async |rig: &mut Rig| {
            rig.shard.machine(3).wipe();
            rig.shard.restart(3).await;
            rig.put_log_in_first_format().await;
            rig.rung.push(send(&rig.shard, 1, Command::Ring(0)).await);
        };
        let moment = gone_back_without(&mut rig, 3, upgrading).await;
        assert!(rig.catalog().await.recipe(moment).is_err(), "it is given from the lost history");
    });
}

#[test]
fn a_head_that_lands_late_takes_no_moment_back() {
    let sim = Sim::new(1);
    sim.clone().run(async move {
        let mut rig = Rig::start(&sim, 3600 * SECOND, Duration::MAX).await;
        rig.write_for(1, 5).await;
        sim.sleep(3 * SECOND).await;
        let (late, moment) =
            (rig.archive.objects.lock()["s1/head"].clone(), rig.rung[49] + 8 * SECOND);
        rig.shard.log.set_leader(NodeId(2));
        sim.sleep(10 * SECOND).await;
        assert!(rig.catalog().await.recipe(moment).is_ok());
        (1..=3).for_each(|node| rig.shard.machine(node).kill());
        rig.archive.objects.lock().insert("s1/head".into(), late);
        assert!(rig.catalog().await.recipe(moment).is_ok(), "it was offered before");
    });
}

/// All that the former leader wrote lands again, and a hole follows.
#[test]
fn late_writes_before_a_hole_take_no_moment_back() {
    let sim = Sim::new(1);
    sim.clone().run(async move {
        let mut rig = Rig::start(&sim, 3600 * SECOND, Duration::MAX).await;
        rig.write_for(1, 5).await;
        sim.sleep(3 * SECOND).await;
        let late = rig.archive.objects.lock().clone();
        rig.shard.log.set_leader(NodeId(2));
        sim.sleep(10 * SECOND).await;
        rig.archive.is_down.store(true, Relaxed);
        rig.archive.objects.lock().extend(late);
        rig.write_for(1, 60).await;
        rig.archive.is_down.store(false, Relaxed);
        rig.write_for(1, 10).await;
        assert!(rig.catalog().await.recipe(rig.rung[100]).is_err());
        rig.check_restore(rig.rung[49] + 8 * SECOND).await;
    });
}

#[test]
fn copies_of_the_head_do_not_pile_up() {
    let sim = Sim::new(1);
    sim.clone().run(async move {
        let rig = Rig::start(&sim, 20 * SECOND, 5 * SECOND).await;
        let count = async || rig.archive.list("s1/heads").await.unwrap().len();
        rig.shard.log.set_leader(NodeId(2));
        sim.sleep(5 * SECOND).await;
        assert_eq!(count().await, 1);
        rig.archive.refuses_deletes.store(true, Relaxed);
        sim.sleep(5 * SECOND).await;
        assert!(
            count().await > 1 && rig.shard.replica(2).service::<Backup>().unwrap().delay() < SECOND
        );
        rig.archive.refuses_deletes.store(false, Relaxed);
        sim.sleep(20 * SECOND).await;
        assert_eq!(count().await, 1);
    });
}

#[test]
fn only_the_leader_tells_of_a_delay_and_only_while_it_lasts() {
    let sim = Sim::new(1);
    sim.clone().run(async move {
        let rig = Rig::start(&sim, 3600 * SECOND, Duration::MAX).await;
        let is_late =
            |node| rig.shard.replica(node).service::<Backup>().unwrap().delay() > 5 * SECOND;
        for (is_down, leader, expected) in [
            (false, 1, [false, false]),
            (true, 1, [true, false]),
            (true, 2, [false, true]),
            (false, 2, [false, false]),
        ] {
            rig.archive.is_down.store(is_down, Relaxed);
            rig.shard.log.set_leader(NodeId(leader));
            sim.sleep(10 * SECOND).await;
            assert_eq!([1, 2].map(is_late), expected);
        }
    });
}

#[test]
fn a_damaged_head_and_a_snapshot_that_is_removed_cost_no_moment() {
    let sim = Sim::new(1);
    sim.clone().run(async move {
        let mut rig = Rig::start(&sim, 5 * SECOND, Duration::MAX).await;
        rig.write_for(1, 20).await;
        (1..=3).for_each(|node| rig.shard.machine(node).kill());
        let first = rig.catalog().await.windows()[0].clone();
        let mut is_first = true;
        let is_kept = |name: &String, _: &mut Bytes| {
            !name.starts_with("s1/base/") || std::mem::take(&mut is_first)
        };
        rig.archive.objects.lock().retain(is_kept);
        rig.archive.objects.lock().insert("s1/head".into(), "rubbish".into());
        assert_eq!(rig.catalog().await.windows(), [first]);
        assert!(matches!(rig.catalog().await.check_end(), Err(BackupError::Damaged(_))));
        rig.check_restore(rig.rung[180]).await;
    });
}

#[test]
fn what_has_expired_is_deleted_and_nothing_else() {
    let sim = Sim::new(1);
    sim.clone().run(async move {
        let mut rig = Rig::start(&sim, 5 * SECOND, 20 * SECOND).await;
        rig.write_for(1, 100).await;
        assert!(rig.archive.objects.lock().len() < 50);
        assert!(rig.catalog().await.recipe(rig.rung[500]).is_err());
        rig.check_restore(rig.rung[800]).await;
    });
}

#[test]
fn the_loss_of_any_object_that_the_latest_moment_needs_is_noticed() {
    let sim = Sim::new(1);
    sim.clone().run(async move {
        let mut rig = Rig::start(&sim, 3600 * SECOND, Duration::MAX).await;
        rig.write_for(1, 5).await;
        sim.sleep(2 * SECOND).await;
        (1..=3).for_each(|node| rig.shard.machine(node).kill());
        let (whole, last) = (rig.archive.objects.lock().clone(), rig.rung[49]);
        let check = async || {
            let catalog = Catalog::read(&rig.vault, SHARD).await?;
            catalog.check_end()?;
            catalog.recipe(last)?.verify(&rig.vault).await
        };
        check().await.unwrap();
        let windows = rig.catalog().await.windows();
        for name in whole.keys().filter(|name| name.starts_with("s1/")) {
            rig.archive.objects.lock().clone_from(&whole);
            rig.archive.objects.lock().remove(name);
            // No moment needs the head's copy while the head is there.
            if name.starts_with("s1/heads/") {
                check().await.unwrap();
                assert_eq!(rig.catalog().await.windows(), windows);
                continue;
            }
            assert!(matches!(check().await, Err(BackupError::Incomplete(_))), "{name}");
        }
    });
}

#[test]
fn an_archive_that_is_emptied_shows_as_a_delay_and_is_filled_again_once_it_is_claimed() {
    for is_claimed_at_once in [false, true] {
        let sim = Sim::new(1);
        sim.clone().run(async move {
            let mut rig = Rig::start(&sim, 3600 * SECOND, Duration::MAX).await;
            rig.write_for(1, 5).await;
            rig.archive.objects.lock().clear();
            if !is_claimed_at_once {
                rig.write_for(1, 10).await;
                assert!(rig.delay() > 5 * SECOND);
                // The round that was under way may have added a segment and a head.
                assert!(rig.archive.objects.lock().len() <= 2);
            }
            rig.vault.claim().await.unwrap();
            rig.write_for(1, 10).await;
            assert!(rig.delay() < SECOND);
            rig.check_restore(rig.rung[rig.rung.len() - 20]).await;
        });
    }
}

#[test]
fn a_backup_that_loses_an_object_takes_a_new_snapshot() {
    for folder in ["s1/base/", "s1/rows/", "s1/log/"] {
        let sim = Sim::new(1);
        sim.clone().run(async move {
            let mut rig = Rig::start(&sim, 3600 * SECOND, Duration::MAX).await;
            rig.write_for(1, 5).await;
            rig.archive.objects.lock().retain(|name, _| !name.starts_with(folder));
            rig.write_for(1, 70).await;
            rig.check_restore(rig.rung[730]).await;
        });
    }
}

#[test]
fn snapshots_go_on_in_an_archive_that_refuses_deletes() {
    let sim = Sim::new(1);
    sim.clone().run(async move {
        let mut rig = Rig::start(&sim, 5 * SECOND, 10 * SECOND).await;
        rig.archive.refuses_deletes.store(true, Relaxed);
        rig.write_for(1, 60).await;
        assert!(*rig.catalog().await.windows().last().unwrap().start() > rig.rung[450]);
    });
}

#[test]
fn snapshots_that_keep_failing_show_as_a_delay() {
    let sim = Sim::new(1);
    sim.clone().run(async move {
        let mut rig = Rig::start(&sim, 5 * SECOND, Duration::MAX).await;
        *rig.archive.refused_prefix.lock() = Some("s1/base/");
        rig.write_for(1, 30).await;
        assert!(rig.delay() > 20 * SECOND, "{:?}", rig.delay());
        *rig.archive.refused_prefix.lock() = None;
        rig.write_for(1, 10).await;
        assert!(rig.delay() < SECOND);
    });
}

#[test]
fn a_shard_that_has_gone_back_is_never_joined_to_the_history_that_it_lost() {
    for (seed, log) in (0..10).flat_map(|seed| [(seed, Salted), (seed, Unsalted)]) {
        let sim = Sim::new(seed);
        sim.clone().run(async move {
            let mut rig = Rig::start_on(&sim, stack, log).await;
            rig.write_for(1, 10).await;
            sim.sleep(2 * SECOND).await;
            (1..=3).for_each(|node| rig.shard.machine(node).wipe());
            let lost = std::mem::take(&mut rig.rung);
            rig.shard = TestShard::start(&sim, 3, stack).await;
            rig.open_segment();
            (1..=3).for_each(|node| rig.assign(node));
            rig.write_for(1, 8).await;
            // An unsalted log starts afresh only once it is past all that the archive has.
            assert_eq!(rig.delay() > 5 * SECOND, log == Unsalted);
            assert_eq!(rig.catalog().await.recipe(rig.rung[40]).is_err(), log == Unsalted);

            rig.write_for(1, 10).await;
            rig.shard.log.set_leader(NodeId(2));
            rig.write_for(2, 5).await;
            assert_eq!(rig.catalog().await.recipe(rig.rung[40]).is_err(), log == Unsalted);
            if log == Salted {
                rig.check_restore(rig.rung[40]).await;
            }
            rig.check_restore(rig.rung[210]).await;
            rig.rung = lost;
            rig.check_restore(rig.rung[80]).await;
        });
    }
}

/// Another history takes the shard's place, and stops at the very position where the archive does.
async fn gone_back_and_trimmed_to_the_archives_end(sim: &Sim, log: LogKind) -> Rig {
    let mut rig = Rig::start_on(sim, stack, log).await;
    rig.write_for(1, 10).await;
    sim.sleep(2 * SECOND).await;
    let end = rig.shard.log.tail();
    (1..=3).for_each(|node| rig.shard.machine(node).wipe());
    rig.shard = TestShard::start(sim, 3, stack).await;
    rig.open_segment();
    rig.rung.clear();
    while rig.shard.log.tail() < end {
        rig.rung.push(send(&rig.shard, 1, Command::Ring(0)).await);
    }
    sim.sleep(5 * SECOND).await;
    assert_eq!(rig.shard.log.trimmed(), end);

    (1..=3).for_each(|node| rig.assign(node));
    rig.write_for(1, 10).await;
    rig
}

#[test]
fn a_shard_that_has_gone_back_and_is_trimmed_to_the_archives_very_end_is_restored_as_it_is() {
    on_both_logs(async |sim, log| {
        let mut rig = gone_back_and_trimmed_to_the_archives_end(sim, log).await;
        rig.check_restore(rig.rung[rig.rung.len() - 20]).await;
    });
}

#[test]
fn a_moment_between_such_a_rollback_and_the_next_snapshot_is_refused() {
    on_both_logs(async |sim, log| {
        let rig = gone_back_and_trimmed_to_the_archives_end(sim, log).await;
        let recipe = rig.catalog().await.recipe(rig.rung[50]);
        assert!(recipe.is_err(), "it is given from the lost history");
    });
}

/// The nodes that are `away` keep their stores, while the others begin another history, and
/// trim it at the archive's very end. It is written to again before the backup looks. Returns one of
/// that history's moments.
async fn gone_back_without(
    rig: &mut Rig,
    away: u32,
    before_the_look: impl AsyncFnOnce(&mut Rig),
) -> WallTime {
    gone_back_after(rig, away, async |_| {}, before_the_look).await
}

/// The same, where both histories have a `beginning`.
async fn gone_back_after(
    rig: &mut Rig,
    away: u32,
    beginning: impl AsyncFn(&Rig),
    before_the_look: impl AsyncFnOnce(&mut Rig),
) -> WallTime {
    beginning(rig).await;
    rig.write_for(1, 10).await;
    rig.sim.sleep(5 * SECOND).await;
    let (end, old) = (rig.shard.log.tail(), rig.shard.machine(away).copy_disk());
    (1..=3).for_each(|node| rig.shard.machine(node).wipe());
    rig.shard = TestShard::start(&rig.sim, 3, rig.stack).await;
    rig.open_segment();
    beginning(rig).await;
    rig.shard.machine(away).restore_disk(&old);
    rig.rung.clear();
    while rig.shard.log.tail() < end {
        rig.rung.push(send(&rig.shard, 1, Command::Ring(0)).await);
    }
    rig.sim.sleep(5 * SECOND).await;
    assert_eq!(rig.shard.log.trimmed(), end);
    before_the_look(rig).await;
    (1..=3).for_each(|node| rig.assign(node));
    rig.write_for(1, 10).await;
    rig.rung[50]
}

#[test]
fn a_replica_that_was_down_throughout_does_not_join_a_backup_to_the_history_that_it_has() {
    for leader in [1, 3] {
        on_both_logs(async |sim, log| {
            let mut rig = Rig::start_on(sim, audited_stack, log).await;
            let returning = async |rig: &mut Rig| {
                rig.shard.restart(3).await;
                rig.shard.log.set_leader(NodeId(leader));
            };
            let moment = gone_back_without(&mut rig, 3, returning).await;
            assert!(
                rig.catalog().await.recipe(moment).is_err(),
                "it is given from the lost history"
            );
            rig.write_for(1, 70).await;
            rig.check_restore(rig.rung[rig.rung.len() - 20]).await;
        });
    }
}

/// Its store is found out and replaced, and it loses power at any point of that.
#[test]
fn a_lost_store_joins_no_backup_however_its_replacement_is_cut_short() {
    for disk_calls in 0..16 {
        on_both_logs(async |sim, log| {
            let mut rig = Rig::start_on(sim, audited_stack, log).await;
            let returning = async |rig: &mut Rig| {
                // The log stays as it is trimmed, while no replica leads.
                rig.shard.log.set_leader(NodeId(4));
                rig.shard.restart(3).await;
                rig.shard.machine(3).lose_power_after_disk_calls(disk_calls);
                sim.sleep(10 * SECOND).await;
                rig.shard.machine(3).lose_power();
                rig.shard.restart(3).await;
                sim.sleep(10 * SECOND).await;
                assert_replicas_agree(&rig.shard, 3).await;
                rig.shard.log.set_leader(NodeId(1));
            };
            let moment = gone_back_without(&mut rig, 3, returning).await;
            assert!(
                rig.catalog().await.recipe(moment).is_err(),
                "it is given from the lost history"
            );
        });
    }
}

#[test]
fn a_lost_store_that_returns_for_a_moment_joins_no_backup() {
    on_both_logs(async |sim, log| {
        let mut rig = Rig::start_on(sim, audited_stack, log).await;
        let returning = async |rig: &mut Rig| {
            rig.shard.restart(3).await;
            sim.sleep(SECOND / 2).await;
            rig.assign(2);
            sim.sleep(SECOND).await;
            rig.shard.machine(3).wipe();
            rig.shard.restart(3).await;
        };
        let moment = gone_back_without(&mut rig, 3, returning).await;
        assert!(rig.catalog().await.recipe(moment).is_err(), "it is given from the lost history");
    });
}

#[test]
fn a_new_leader_of_an_idle_shard_takes_no_snapshot() {
    let sim = Sim::new(1);
    sim.clone().run(async move {
        let mut rig = Rig::start(&sim, 3600 * SECOND, Duration::MAX).await;
        rig.write_for(1, 5).await;
        sim.sleep(10 * SECOND).await;
        assert_eq!(rig.shard.log.trimmed(), rig.shard.log.tail());
        rig.shard.log.set_leader(NodeId(2));
        sim.sleep(10 * SECOND).await;
        assert_eq!(rig.catalog().await.windows().len(), 1);
    });
}

/// A restore leaves many positions with no digest too.
#[test]
fn an_idle_shard_loses_no_moment_however_long_ago_it_rolled_a_digest() {
    let sim = Sim::new(1);
    sim.clone().run(async move {
        let mut rig = Rig::start_with(&sim, audited_stack, 3600 * SECOND, Duration::MAX).await;
        rig.write_for(1, 1).await;
        rig.shard.replica(1).switch("checksum", false).await.unwrap();
        rig.write_for(1, 200).await;
        rig.shard.replica(1).switch("checksum", true).await.unwrap();
        sim.sleep(10 * SECOND).await;
        assert_eq!(rig.shard.log.trimmed(), rig.shard.log.tail());
        sim.set_latency(SECOND / 50..SECOND / 40);
        rig.shard.log.set_leader(NodeId(2));
        sim.sleep(90 * SECOND).await;
        assert_eq!(rig.catalog().await.windows().len(), 1);
    });
}

/// It has no digest that differs. Only those that it lacks tell it from the others.
#[test]
fn a_lost_store_that_rolled_no_digest_does_not_join_a_backup_to_its_history() {
    on_both_logs(async |sim, log| {
        let mut rig = Rig::start_on(sim, audited_stack, log).await;
        let first = rig.shard.replica(1).clone();
        first.switch("checksum", false).await.unwrap();
        let switching = async {
            sim.sleep(12 * SECOND).await;
            first.switch("checksum", true).await.unwrap();
        };
        let returning = async |rig: &mut Rig| {
            rig.shard.restart(3).await;
            rig.shard.log.set_leader(NodeId(3));
            rig.assign(3);
            sim.sleep(10 * SECOND).await;
        };
        let (moment, ()) = futures::join!(gone_back_without(&mut rig, 3, returning), switching);
        assert!(rig.catalog().await.recipe(moment).is_err(), "it is given from the lost history");
    });
}

/// Neither history has rolled a digest since they parted. It is left until the backup has gone on.
async fn returned_with_no_digests(
    sim: &Sim,
    log: LogKind,
    leader: u32,
    is_switched_on_again: bool,
) -> Rig {
    let mut rig = Rig::start_on(sim, audited_stack, log).await;
    let switching_off =
        async |rig: &Rig| rig.shard.replica(1).switch("checksum", false).await.unwrap();
    let returning = async |rig: &mut Rig| {
        rig.shard.restart(3).await;
        rig.shard.log.set_leader(NodeId(leader));
        if is_switched_on_again {
            // A replica whose mark is not on the chain takes no command.
            let node = if log == Salted { 1 } else { 3 };
            rig.shard.replica(node).switch("checksum", true).await.unwrap();
        }
        rig.assign(3);
        sim.sleep(SECOND).await;
    };
    let moment = gone_back_after(&mut rig, 3, switching_off, returning).await;
    rig.write_for(1, 80).await;
    assert!(rig.catalog().await.recipe(moment).is_err(), "it is given from the lost history");
    rig
}

#[test]
fn a_lost_store_does_not_join_a_backup_while_the_checksum_layer_is_off() {
    on_both_logs(async |sim, log| {
        let mut rig = returned_with_no_digests(sim, log, 1, false).await;
        rig.check_restore(rig.rung[rig.rung.len() - 20]).await;
    });
    on_both_logs(async |sim, log| _ = returned_with_no_digests(sim, log, 3, false).await);
}

#[test]
fn a_lost_store_is_not_put_in_a_backup_while_the_checksum_layer_is_off() {
    let_a_lost_store_lead(Salted);
}

/// See `journal/bugs/recovery/unsalted-store-of-a-lost-history.md`.
#[test]
#[should_panic = "rows of the lost history"] // known issue
fn an_unsalted_lost_store_is_not_put_in_a_backup_while_the_checksum_layer_is_off() {
    let_a_lost_store_lead(LogKind::Unsalted);
}

fn let_a_lost_store_lead(log: LogKind) {
    let sim = Sim::new(1);
    sim.clone().run(async move {
        let mut rig = returned_with_no_digests(&sim, log, 3, false).await;
        let first = rig.rung[0];
        rig.restore(rig.rung[rig.rung.len() - 20]).await;
        assert_eq!(rings(&rig.shard, 3, 0)[0], first, "the snapshot has rows of the lost history");
    });
}

#[test]
fn a_lost_store_does_not_join_a_backup_when_the_checksum_layer_was_off_in_both_histories() {
    for leader in [1, 3] {
        on_both_logs(async |sim, log| {
            let mut rig = returned_with_no_digests(sim, log, leader, true).await;
            rig.check_restore(rig.rung[rig.rung.len() - 20]).await;
        });
    }
}

#[test]
fn an_idle_shard_loses_no_moment_while_most_of_its_replicas_are_down() {
    let sim = Sim::new(1);
    sim.clone().run(async move {
        let mut rig = Rig::start_with(&sim, audited_stack, 3600 * SECOND, Duration::MAX).await;
        rig.write_for(1, 5).await;
        sim.sleep(10 * SECOND).await;
        [1, 3].into_iter().for_each(|node| rig.shard.machine(node).kill());
        rig.shard.log.set_leader(NodeId(2));
        sim.sleep(90 * SECOND).await;
        for node in [1, 3] {
            rig.shard.restart(node).await;
            rig.assign(node);
        }
        sim.sleep(60 * SECOND).await;
        let catalog = rig.catalog().await;
        assert!(catalog.recipe(rig.rung[49] + 150 * SECOND).is_ok());
        assert!(catalog.recipe(rig.rung[49] + 40 * SECOND).is_ok(), "there is a hole");
    });
}

/// No entry gets the wrong time, so the shard's own is true again at once.
async fn shipped_once_by_clocks_that_were_ahead(sim: &Sim) -> Rig {
    shipped_once_by_clocks_ahead_by(sim, 3_600_000).await
}

async fn shipped_once_by_clocks_ahead_by(sim: &Sim, error_ms: i64) -> Rig {
    let mut rig = Rig::start(sim, 3600 * SECOND, Duration::MAX).await;
    rig.write_for(1, 2).await;
    rig.archive.is_down.store(true, Relaxed);
    rig.write_for(1, 1).await;
    for step_ms in [error_ms, -error_ms] {
        for node in 1..=3 {
            rig.shard.machine(node).kill();
            rig.shard.machine(node).step_wall_clock(step_ms);
        }
        rig.archive.is_down.store(false, Relaxed);
        for node in 1..=3 {
            rig.shard.restart(node).await;
            rig.assign(node);
        }
        sim.sleep(5 * SECOND).await;
    }
    rig
}

#[test]
fn a_shipment_by_clocks_that_were_ahead_cuts_no_later_restore_short() {
    let sim = Sim::new(1);
    sim.clone().run(async move {
        let mut rig = shipped_once_by_clocks_that_were_ahead(&sim).await;
        rig.write_for(1, 10).await;
        sim.sleep(2 * SECOND).await;
        assert!(rig.rung[129] < rig.rung[0] + 60 * SECOND);
        let unshipped = rig.rung[129] + 60 * SECOND;
        assert!(rig.catalog().await.recipe(unshipped).is_err(), "no true shipment is as late");
        for time in [rig.rung[100], rig.rung[25]] {
            rig.check_restore(time).await;
        }
    });
}

/// So small an error does not show, and the shipment is believed.
#[test]
fn a_shipment_by_clocks_that_were_a_little_ahead_cuts_no_later_restore_short() {
    let sim = Sim::new(1);
    sim.clone().run(async move {
        let mut rig = shipped_once_by_clocks_ahead_by(&sim, 50_000).await;
        rig.write_for(1, 10).await;
        sim.sleep(2 * SECOND).await;
        // The last is later than every true shipment.
        for time in [rig.rung[100], rig.rung[25], rig.rung[129] + 10 * SECOND] {
            rig.check_restore(time).await;
        }
    });
}

#[test]
fn a_shipment_by_clocks_that_were_ahead_does_not_hide_a_later_hole() {
    let sim = Sim::new(1);
    sim.clone().run(async move {
        let mut rig = shipped_once_by_clocks_that_were_ahead(&sim).await;
        rig.archive.is_down.store(true, Relaxed);
        rig.write_for(1, 60).await;
        rig.archive.is_down.store(false, Relaxed);
        rig.write_for(1, 10).await;
        assert!(rig.catalog().await.recipe(rig.rung[100]).is_err());
        rig.check_restore(rig.rung[710]).await;
    });
}

/// The backup has a hole just when the time of that shipment comes true.
#[test]
fn a_shipment_by_clocks_that_were_ahead_does_not_fill_a_hole_at_its_time() {
    let sim = Sim::new(1);
    sim.set_time_limit(7200 * SECOND);
    sim.clone().run(async move {
        let mut rig = shipped_once_by_clocks_that_were_ahead(&sim).await;
        rig.write_for(1, 1).await;
        sim.sleep(3550 * SECOND).await;
        rig.archive.is_down.store(true, Relaxed);
        rig.write_for(1, 80).await;
        rig.archive.is_down.store(false, Relaxed);
        rig.write_for(1, 10).await;
        let (catalog, moment) = (rig.catalog().await, rig.rung[140]);
        assert!(catalog.recipe(moment).is_err(), "it is given without its last ten seconds");
        assert!(!catalog.windows().iter().any(|window| window.contains(&moment)));
        rig.check_restore(rig.rung[900]).await;
    });
}

#[test]
fn a_copy_of_the_head_does_not_hide_the_loss_of_a_later_segment() {
    let sim = Sim::new(1);
    sim.clone().run(async move {
        let mut rig = Rig::start(&sim, 3600 * SECOND, Duration::MAX).await;
        rig.write_for(1, 2).await;
        sim.sleep(3 * SECOND).await;
        let earlier = rig.archive.objects.lock().clone();
        // As an idle round leaves it, while the clocks are ahead.
        let (until, time) = (rig.shard.log.tail(), rig.rung[19] + 3600 * SECOND);
        rig.write_for(1, 2).await;
        (1..=3).for_each(|node| rig.shard.machine(node).kill());
        rig.vault.put(&Vault::name("s1/heads", &[100, until.0, time.0]), &()).await.unwrap();
        rig.catalog().await.check_end().unwrap();
        rig.archive
            .objects
            .lock()
            .retain(|it, _| !it.contains("/log/") || earlier.contains_key(it));
        assert!(rig.catalog().await.check_end().is_err(), "the loss is not noticed");
    });
}

/// No entry is left to compare, and the shard is written to before the new job has looked.
#[test]
fn an_idle_shard_loses_no_moment_to_a_restart_of_all_or_a_new_plan() {
    for restarts in [false, true] {
        let sim = Sim::new(1);
        sim.clone().run(async move {
            let mut rig = Rig::start(&sim, 3600 * SECOND, Duration::MAX).await;
            rig.write_for(1, 5).await;
            sim.sleep(10 * SECOND).await;
            assert_eq!(rig.shard.log.trimmed(), rig.shard.log.tail());
            rig.archive.is_down.store(true, Relaxed);
            if restarts {
                (1..=3).for_each(|node| rig.shard.machine(node).lose_power());
                for node in 1..=3 {
                    rig.shard.restart(node).await;
                }
            }
            rig.schedule.ship_every /= 2;
            (1..=3).for_each(|node| rig.assign(node));
            rig.write_for(1, 3).await;
            rig.archive.is_down.store(false, Relaxed);
            rig.write_for(1, 5).await;
            assert_eq!(rig.catalog().await.windows().len(), 1);
            rig.check_restore(rig.rung[55]).await;
        });
    }
}

/// Its first new writes are flushed and not shipped. Then all restart, and the leader may be one that
/// has lost its disk.
#[test]
fn an_idle_shard_loses_no_moment_to_a_restart_between_a_flush_and_its_shipment() {
    for is_emptied in [false, true] {
        let sim = Sim::new(1);
        sim.clone().run(async move {
            let mut rig = Rig::start(&sim, 3600 * SECOND, Duration::MAX).await;
            rig.write_for(1, 5).await;
            sim.sleep(10 * SECOND).await;
            assert_eq!(rig.shard.log.trimmed(), rig.shard.log.tail());
            rig.archive.is_down.store(true, Relaxed);
            rig.write_for(1, 3).await;
            (1..=3).for_each(|node| rig.shard.machine(node).lose_power());
            if is_emptied {
                rig.shard.machine(1).wipe();
            }
            for node in (1..=3).rev() {
                rig.shard.restart(node).await;
                rig.assign(node);
            }
            sim.sleep(5 * SECOND).await;
            rig.archive.is_down.store(false, Relaxed);
            rig.write_for(1, 5).await;
            rig.check_restore(rig.rung[65]).await;
        });
    }
}

/// Its first new writes are not shipped. Then each replica in turn makes way for one with an empty disk.
#[test]
fn an_idle_shard_loses_no_moment_to_a_change_of_all_its_replicas() {
    let sim = Sim::new(1);
    sim.clone().run(async move {
        let mut rig = Rig::start(&sim, 3600 * SECOND, Duration::MAX).await;
        rig.write_for(1, 5).await;
        sim.sleep(10 * SECOND).await;
        assert_eq!(rig.shard.log.trimmed(), rig.shard.log.tail());
        rig.archive.is_down.store(true, Relaxed);
        rig.write_for(1, 3).await;
        for node in 1..=3 {
            rig.shard.machine(node).wipe();
            rig.shard.restart(node).await;
            rig.assign(node);
            sim.sleep(2 * SECOND).await;
        }
        rig.archive.is_down.store(false, Relaxed);
        rig.write_for(1, 10).await;
        let catalog = rig.catalog().await;
        let refused = rig.rung[..160].iter().filter(|&&it| catalog.recipe(it).is_err()).count();
        for index in (0..160).step_by(5) {
            let time = rig.rung[index];
            if catalog.recipe(time).is_ok() {
                rig.check_restore(time).await;
            }
        }
        assert_eq!(refused, 0);
    });
}

/// Nothing shows that the archive has this history: see `journal/decisions/cluster/marks-in-backups.md`.
#[test]
#[should_panic = "the log of s1 from position"] // known issue
fn an_upgrade_of_all_at_once_leaves_no_hole() {
    let sim = Sim::new(1);
    sim.clone().run(async move {
        let mut rig = Rig::start_on(&sim, audited_stack, Unsalted).await;
        rig.idle_as_before_an_upgrade().await;
        rig.archive.is_down.store(true, Relaxed);
        rig.write_for(1, 3).await;
        (1..=3).for_each(|node| rig.shard.machine(node).lose_power());
        rig.archive.is_down.store(false, Relaxed);
        rig.put_log_in_first_format().await;
        for node in 1..=3 {
            rig.shard.restart(node).await;
            rig.assign(node);
        }
        rig.write_for(1, 5).await;
        rig.check_restore(rig.rung[65]).await;
    });
}

/// It is written to early in a round, and each replica has restarted before the next.
#[test]
#[should_panic = "there is a hole"] // known issue
fn a_quick_rolling_upgrade_leaves_no_hole() {
    let sim = Sim::new(1);
    sim.clone().run(async move {
        let mut rig = Rig::start_on(&sim, audited_stack, Unsalted).await;
        rig.idle_as_before_an_upgrade().await;
        rig.schedule.ship_every = 10 * SECOND;
        (1..=3).for_each(|node| rig.assign(node));
        sim.sleep(SECOND).await;
        // The new plan's audit has left an entry, which an earlier release would not have.
        rig.shard.log.trim(rig.shard.log.tail());
        rig.write_for(1, 2).await;
        for node in [3, 2, 1] {
            rig.shard.machine(node).lose_power();
            rig.shard.restart(node).await;
            rig.assign(node);
        }
        rig.write_for(1, 25).await;
        assert_eq!(rig.catalog().await.windows().len(), 1, "there is a hole");
        rig.check_restore(rig.rung[65]).await;
    });
}

/// It is looked at five or six seconds after its last shipment.
fn gone_back_amid_an_upgrade(stack: fn(Parts) -> Stack, ship_every: Duration) {
    let sim = Sim::new(1);
    sim.clone().run(async move {
        let mut rig = Rig::start_on(&sim, stack, Unsalted).await;
        rig.schedule.ship_every = ship_every;
        (1..=3).for_each(|node| rig.assign(node));
        let upgrading = async |rig: &mut Rig| {
            rig.shard.machine(3).wipe();
            rig.shard.restart(3).await;
            rig.rung.push(send(&rig.shard, 1, Command::Ring(0)).await);
        };
        let moment = gone_back_without(&mut rig, 3, upgrading).await;
        assert!(rig.catalog().await.recipe(moment).is_err(), "it is given from the lost history");
    });
}

#[test]
fn an_upgrade_does_not_join_a_backup_that_missed_a_round_to_another_history() {
    gone_back_amid_an_upgrade(stack, SECOND);
    gone_back_amid_an_upgrade(audited_stack, SECOND);
}

#[test]
fn an_upgrade_does_not_join_a_backup_to_a_history_that_began_within_a_round() {
    gone_back_amid_an_upgrade(stack, 7 * SECOND);
    gone_back_amid_an_upgrade(audited_stack, 7 * SECOND);
}

/// It is written to only once its replicas have started, and the archive is down until then.
#[test]
fn an_upgrade_of_all_at_once_leaves_no_hole_in_the_backup_of_an_idle_shard() {
    let sim = Sim::new(1);
    sim.clone().run(async move {
        let mut rig = Rig::start_on(&sim, audited_stack, Unsalted).await;
        rig.idle_as_before_an_upgrade().await;
        (1..=3).for_each(|node| rig.shard.machine(node).lose_power());
        rig.archive.is_down.store(true, Relaxed);
        for node in 1..=3 {
            rig.shard.restart(node).await;
            rig.assign(node);
        }
        sim.sleep(SECOND).await;
        rig.write_for(1, 3).await;
        rig.archive.is_down.store(false, Relaxed);
        rig.write_for(1, 5).await;
        rig.check_restore(rig.rung[65]).await;
    });
}

/// The leader dies with entries unshipped, and the log is down for longer than a pin is honoured.
#[test]
fn a_long_outage_of_the_log_leaves_no_hole() {
    on_both_logs(async |sim, log| {
        let mut rig = Rig::start_on(sim, stack, log).await;
        rig.write_for(1, 5).await;
        rig.archive.is_down.store(true, Relaxed);
        rig.write_for(1, 3).await;
        rig.shard.machine(1).lose_power();
        (2..=3).for_each(|node| rig.shard.log.set_cut_off(NodeId(node), true));
        sim.sleep(3 * CATCH_UP_MAX).await;
        (2..=3).for_each(|node| rig.shard.log.set_cut_off(NodeId(node), false));
        rig.shard.log.set_leader(NodeId(2));
        rig.write_for(2, 1).await;
        rig.archive.is_down.store(false, Relaxed);
        rig.write_for(2, 5).await;
        rig.check_restore(rig.rung[65]).await;
    });
}

/// All machines stand still for longer than a pin is honoured, with entries flushed and not shipped.
#[test]
fn a_long_pause_of_all_leaves_no_hole() {
    let sim = Sim::new(1);
    sim.clone().run(async move {
        let mut rig = Rig::start(&sim, 3600 * SECOND, Duration::MAX).await;
        rig.schedule.ship_every = 10 * SECOND;
        rig.vault =
            Vault::new(Arc::new(SlowArchive(rig.archive.clone(), sim.clone())), BackupId(7));
        (1..=3).for_each(|node| rig.assign(node));
        rig.write_for(1, 8).await;
        (1..=3).for_each(|node| rig.shard.machine(node).pause());
        sim.sleep(3 * CATCH_UP_MAX).await;
        (1..=3).for_each(|node| rig.shard.machine(node).resume());
        rig.write_for(1, 25).await;
        rig.check_restore(rig.rung[40]).await;
    });
}

/// The stores have flushed more than was shipped, so the log is trimmed as far as the backup lets it.
#[test]
fn a_busy_shard_loses_no_moment_to_a_restart_of_all() {
    on_both_logs(async |sim, log| {
        let mut rig = Rig::start_on(sim, stack, log).await;
        rig.write_for(1, 5).await;
        rig.archive.is_down.store(true, Relaxed);
        rig.write_for(1, 5).await;
        (1..=3).for_each(|node| rig.shard.machine(node).lose_power());
        rig.archive.is_down.store(false, Relaxed);
        for node in 1..=3 {
            rig.shard.restart(node).await;
            rig.assign(node);
        }
        rig.write_for(1, 5).await;
        rig.check_restore(rig.rung[80]).await;
    });
}

/// e51ed8b reads only format 3. It must refuse what it cannot restore, and still know the archive.
#[test]
fn rows_and_entries_of_a_raised_shard_are_in_a_format_that_the_first_build_refuses() {
    let sim = Sim::new(0);
    sim.clone().run(async move {
        let mut rig = Rig::start(&sim, 2 * SECOND, Duration::MAX).await;
        rig.write_for(1, 1).await;
        let earlier = rig.archive.objects.lock().clone();
        rig.write_for(1, 5).await;
        let objects = rig.archive.objects.lock().clone();
        let format = |name: &str| objects[name]["stratum backup\n".len() + 8];
        for folder in ["/rows/", "/log/"] {
            let is_new = |name: &&String| name.contains(folder) && !earlier.contains_key(*name);
            let formats = Vec::from_iter(objects.keys().filter(is_new).map(|name| format(name)));
            assert!(!formats.is_empty() && formats.iter().all(|&it| it > 3), "{formats:?}");
        }
        assert_eq!(format("identity"), 3);
        rig.check_restore(rig.rung[30]).await;
    });
}

#[test]
fn a_snapshot_goes_on_after_an_outage_of_the_archive() {
    let sim = Sim::new(0);
    sim.clone().run(async move {
        let mut rig = Rig::start(&sim, 10 * SECOND, Duration::MAX).await;
        let large = vec![0; 9 << 20];
        for bell in 1..4u64 {
            let key = [&Tag::of("bells").bytes()[..], &bell.to_be_bytes()].concat();
            rig.shard.store(1).write(&mut [(&key[..], Some(&large[..]))].into_iter()).unwrap();
        }
        rig.write_for(1, 2).await;
        let archive = rig.archive.clone();
        let parts = || {
            let objects = archive.objects.lock();
            Vec::from_iter(objects.keys().filter(|name| name.contains("/rows/")).cloned())
        };
        while parts().len() < 2 {
            sim.sleep(SECOND / 100).await;
        }
        archive.is_down.store(true, Relaxed);
        let begun = parts();
        sim.sleep(240 * SECOND).await;
        archive.is_down.store(false, Relaxed);
        sim.sleep(5 * SECOND).await;
        assert_eq!(rig.catalog().await.windows().len(), 2);
        assert!(parts().starts_with(&begun), "it started over");
        rig.write_for(1, 1).await;
        sim.sleep(3 * SECOND).await;
        rig.check_restore(rig.rung[25]).await;
    });
}

#[test]
fn a_row_that_only_the_leader_has_lost_is_not_lost_in_the_backup() {
    for seed in 0..10 {
        let sim = Sim::new(seed);
        sim.clone().run(async move {
            let mut rig = Rig::start_with(&sim, audited_stack, 10 * SECOND, Duration::MAX).await;
            let rung = send(&rig.shard, 1, Command::Ring(1)).await;
            let key = [&Tag::of("bells").bytes()[..], &1u64.to_be_bytes()].concat();
            rig.shard.store(1).write(&mut [(&key[..], None)].into_iter()).unwrap();
            rig.write_for(2, 30).await;
            sim.sleep(3 * SECOND).await;
            assert!(sim.marked("backup.base_shipped") > 1);
            for time in [rig.rung[290], rig.rung[150], rig.rung[100]] {
                rig.check_restore(time).await;
                assert_eq!(rings(&rig.shard, 3, 1), [rung]);
            }
        });
    }
}

#[test]
fn the_audit_of_a_snapshot_is_no_reason_for_another() {
    let sim = Sim::new(1);
    sim.clone().run(async move {
        let _rig = Rig::start_with(&sim, audited_stack, 10 * SECOND, Duration::MAX).await;
        sim.sleep(60 * SECOND).await;
        assert_eq!(sim.marked("backup.base_shipped"), 1);
    });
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

#[test]
fn the_log_is_shipped_while_the_leader_keeps_failing_its_audit() {
    let sim = Sim::new(1);
    sim.clone().run(async move {
        let mut rig = Rig::start_with(&sim, audited_stack, 10 * SECOND, Duration::MAX).await;
        let slow = Arc::new(SlowArchive(rig.archive.clone(), sim.clone()));
        rig.vault = Vault::new(slow, BackupId(7));
        (1..=3).for_each(|node| rig.assign(node));
        // No two replicas agree, so none is outvoted and rebuilds.
        let spoil = |rig: &Rig, node: u32, value: Option<&[u8]>| {
            let key = [&Tag::of("bells").bytes()[..], &u64::from(node).to_be_bytes()].concat();
            rig.shard.store(node).write(&mut [(&key[..], value)].into_iter()).unwrap();
        };
        [1, 2].into_iter().for_each(|node| spoil(&rig, node, Some(b"wrong")));
        rig.write_for(3, 100).await;
        sim.sleep(3 * SECOND).await;
        assert!(rig.catalog().await.recipe(*rig.rung.last().unwrap()).is_ok());
        assert_eq!(sim.marked("backup.base_shipped"), 1);
        assert!(rig.delay() > 60 * SECOND);
        // For each of these every replica has read its whole store.
        assert!((2..10).contains(&sim.marked("checksum.copy_refused")));

        [1, 2].into_iter().for_each(|node| spoil(&rig, node, None));
        rig.write_for(3, 100).await;
        assert!(sim.marked("backup.base_shipped") > 1 && rig.delay() < SECOND);
        rig.check_restore(rig.rung[500]).await;
    });
}

#[test]
fn one_snapshot_restores_every_moment_from_before_salts_and_through_many_seals() {
    let sim = Sim::new(1);
    sim.clone().run(async move {
        let mut rig = Rig::start_on(&sim, stack, Unsalted).await;
        rig.write_for(1, 3).await;
        rig.salts = Some(0);
        for index in 0..100 {
            if index % 3 == 0 {
                rig.open_segment();
            }
            rig.shard.log.set_leader(NodeId(index / 25 % 3 + 1));
            rig.rung.push(send(&rig.shard, 1, Command::Ring(0)).await);
            sim.sleep(SECOND / 10).await;
        }
        sim.sleep(3 * SECOND).await;
        assert_eq!(sim.marked("backup.base_shipped"), 1);
        for index in [10, 30, 31, 77, 129] {
            rig.check_restore(rig.rung[index]).await;
        }
    });
}

/// The new history stays at lower positions than the lost one's snapshots and shipments.
#[test]
fn a_lost_history_expires_in_its_turn_and_takes_nothing_of_the_new_one() {
    let sim = Sim::new(1);
    sim.clone().run(async move {
        let mut rig = Rig::start(&sim, 20 * SECOND, 100 * SECOND).await;
        rig.write_for(1, 300).await;
        (1..=3).for_each(|node| rig.shard.machine(node).wipe());
        let lost = std::mem::take(&mut rig.rung)[2950];
        rig.shard = TestShard::start(&sim, 3, stack).await;
        rig.open_segment();
        (1..=3).for_each(|node| rig.assign(node));
        rig.write_for(1, 90).await;
        let catalog = rig.catalog().await;
        catalog.check_end().unwrap();
        assert!(rig.rung[20..880].iter().chain([&lost]).all(|&it| catalog.recipe(it).is_ok()));

        rig.write_for(1, 80).await;
        assert!(rig.catalog().await.recipe(lost).is_err());
        assert!(rig.archive.list("s1/log").await.unwrap().len() < 145);
        rig.check_restore(rig.rung[750]).await;
    });
}

//! A scene of random steps.

use std::time::Duration;

use stratum_cluster::Node;
use stratum_cluster::backup::{MARGIN, Wanted};
use stratum_host::WallTime;
use stratum_host::sim::DiskCopy;
use stratum_services::backup::Schedule;
use stratum_stack::{Feature, Format};
use stratum_types::{LogId, NodeId};

use super::bucket::Trouble;
use super::model::{History, Model, Target};
use super::{CALL_WAIT, COMMAND_WAIT, FOR_EVER, Scene};
use crate::meta::site::GROUP;
use crate::ms;

const STEPS: usize = 30;
const RESTORES: usize = 8;
const HOUR_MS: i64 = 3_600_000;

impl Scene {
    /// Returns the model, and what to restore.
    pub(super) async fn play(self) -> (Model, Vec<Target>) {
        let sim = &self.sim;
        self.found().await;
        let keep = *sim.pick(&[FOR_EVER, FOR_EVER, FOR_EVER, ms(40_000)]);
        let (may_lose, may_split) = (sim.chance(0.6), sim.chance(0.6));
        let has_points = || self.system.announced_format.lock().has(Feature::RestorePoints);
        let began_with_points = has_points();
        // Histories are told apart by the time, and moments are by clocks.
        let has_wrong_clocks = has_points() && !may_lose && sim.chance(0.7);
        if has_wrong_clocks {
            self.set_clocks_apart();
        }
        if has_points() && sim.chance(0.7) {
            self.split().await;
        }
        self.start_backup(keep).await;
        sim.sleep(ms(5000)).await;
        let (began, waiting) = (self.now(), sim.host().spawn(self.clone().keep_waiting()));
        let (mut disks, mut background, mut is_gentle) = (self.copy_disks(), Vec::new(), true);
        let (mut is_up, mut is_whole, mut has_had_outage) = (true, true, false);
        // Some scenes have only a few kinds of step, and so those in every order.
        let share = *sim.pick(&[0.25, 0.5, 1.0]);
        let steps =
            Vec::from_iter((0..28).filter(|&step| step == 0 || step == 5 || sim.chance(share)));
        for _ in 0..STEPS {
            let (step, time) =
                (*sim.pick(&steps), sim.between(ms(100)..*sim.pick(&[ms(2000), ms(12_000)])));
            tracing::info!(step, ?time, now = ?self.now(), "scene");
            has_had_outage |= matches!(step, 7 | 8 | 10..=14);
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
                    is_gentle &= began_with_points;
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
                24 | 25 => (0..2).for_each(|_| {
                    beside(Box::pin(scene.clone().write_in_turn(time.min(ms(2500)))))
                }),
                26 if !has_points() && !may_lose => self.upgrade().await,
                27 if has_wrong_clocks => self.set_clocks_apart(),
                _ => {}
            }
            sim.sleep(sim.between(ms(0)..ms(1000))).await;
        }
        *self.archiver.0.trouble.lock() = Trouble::default();
        sim.sleep(ms(25_000)).await;
        drop((background, waiting));
        let ended = self.now();
        // After two recoveries that missed each other, a power cut leaves the MetaStore waiting for an operator.
        is_up &= !format!("{:?}", self.cluster.awaited()).contains("stratum resume");
        if is_up {
            self.start_backup(keep).await;
            sim.sleep(ms(15_000)).await;
        }
        self.cluster.nodes.iter().for_each(|&it| self.cluster.hold_down(it, FOR_EVER));
        self.cluster.nodes.iter().for_each(|&it| self.cluster.machine(it).kill());
        sim.sleep(ms(1000)).await;

        let model = std::mem::take(&mut *self.model.lock());
        let (contents, latest) = (self.contents().await, self.latest().await);
        let windows = contents.windows().await.expect("it is up");
        let is_offered = |moment: &WallTime| windows.iter().any(|it| it.contains(moment));
        let is_kept = |&&moment: &&WallTime| {
            is_whole && (keep == FOR_EVER || !has_wrong_clocks && moment + keep > self.now())
        };
        for &moment in model.promised.iter().filter(is_kept) {
            let chosen = contents.choose(Wanted::At(moment)).await.map(|it| it.time);
            assert!(
                chosen == Ok(moment) && is_offered(&moment),
                "Promised: {moment:?} gives {chosen:?} of {windows:?}"
            );
        }
        // No point is taken while the MetaStore or a shard is down, and so a long outage is a gap.
        let may_have_gap = has_points() && (has_wrong_clocks || has_had_outage);
        if is_gentle
            && !may_have_gap
            && keep == FOR_EVER
            && self.system.layers.trim.catch_up_max > COMMAND_WAIT
        {
            let is_whole = windows.iter().any(|it| it.contains(&began) && it.contains(&ended));
            assert!(is_whole, "NoHole: from {began:?} to {ended:?}: {windows:?}");
        }
        let is_recent = |latest: &WallTime| *latest >= ended || model.has_wrong_labels;
        assert!(
            !is_whole || !is_up || latest.as_ref().is_ok_and(is_recent),
            "Latest: {latest:?} of {windows:?}"
        );

        let mut moments = Vec::from_iter(windows.iter().flat_map(|it| [*it.start(), *it.end()]));
        let after_losses = model.histories.iter().filter_map(|it| it.ended);
        moments.extend(after_losses.map(|at| at + sim.between(ms(0)..ms(5000))));
        moments.extend((0..RESTORES).map(|_| began + sim.between(ms(0)..ended - began)));
        // The last before each loss.
        let last_before = |it: &History| model.promised.iter().rfind(|&&moment| moment < it.began);
        moments.extend(model.histories.iter().filter_map(last_before).chain(model.promised.last()));
        moments.retain(is_offered);
        let mut wanted = Vec::from_iter(moments.into_iter().map(Wanted::At));
        // Points that were taken while writes were on their way are the likeliest to be wrong.
        let points = contents.points().await.unwrap_or_default();
        let is_amid_writes = |label: WallTime| {
            model.writes.iter().any(|it| it.sent <= label && label - it.sent < ms(20))
        };
        let busy = points.iter().filter(|it| {
            it.behind().next().is_none() && (has_wrong_clocks || is_amid_writes(it.label))
        });
        let mut busy = Vec::from_iter(busy.map(|it| Wanted::Point(it.number)));
        for list in [&mut wanted, &mut busy] {
            sim.shuffle(list);
            list.truncate(RESTORES);
        }
        let mut sound = Vec::new();
        for wanted in wanted.into_iter().chain(busy) {
            let chosen = match (contents.choose(wanted).await, wanted) {
                (Ok(chosen), _) => chosen,
                (Err(why), Wanted::At(_)) if is_whole && !has_wrong_clocks => {
                    panic!("Offered: {wanted:?}: {why}")
                }
                (Err(_), _) => continue,
            };
            assert!(
                !matches!(wanted, Wanted::At(time) if time < chosen.time),
                "Offered: {wanted:?} is later"
            );
            match chosen.verify().await {
                Ok(()) => sound.push(Target::from(&chosen)),
                Err(why) => assert!(!is_whole, "Offered: {wanted:?}: {why}"),
            }
        }
        (model, sound)
    }

    /// Mostly those of two nodes, which the others outvote.
    fn set_clocks_apart(&self) {
        let is_majority = self.sim.chance(0.3);
        self.model.lock().has_wrong_labels |= is_majority;
        self.model.lock().has_wrong_clocks = true;
        let count = if is_majority { self.cluster.nodes.len() } else { 2 };
        for &node in &self.cluster.nodes[..count] {
            self.cluster.machine(node).step_wall_clock(HOUR_MS * (self.sim.below(7) as i64 - 3));
        }
    }

    /// One release, and one node, at a time.
    pub(super) async fn upgrade(&self) {
        let first = *self.system.announced_format.lock();
        for format in Format::ALL.into_iter().filter(|&it| it > first) {
            *self.system.announced_format.lock() = format;
            for &node in self.cluster.nodes.iter() {
                self.cluster.machine(node).kill();
                self.sim.sleep(ms(500)).await;
                self.until_healthy().await;
            }
        }
        self.sim.host().mark("backups.upgraded");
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

    async fn start_backup(&self, keep: Duration) {
        let ship_every = *self.sim.pick(&[ms(300), ms(1000), ms(3000)]);
        let snapshot_every = *self.sim.pick(&[ms(8000), ms(30_000), FOR_EVER, FOR_EVER]);
        self.plan(Schedule { ship_every, snapshot_every, keep }).await;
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
            if now.takes_points {
                if let Some(point) = self.wait_for_point().await {
                    self.note_printed(point.time);
                }
                self.sim.sleep(self.sim.between(ms(0)..ms(8000))).await;
                continue;
            }
            if !now.shards.keys().eq(&shards) {
                (shards, goal, has_met_a_goal) =
                    (now.shards.keys().copied().collect(), None, false);
            }
            let moment = *goal.get_or_insert(now.now + MARGIN + ms(100));
            let needed = if has_met_a_goal { moment + MARGIN } else { moment };
            if now.shards.values().chain([&now.map]).all(|&time| time >= Some(needed)) {
                if has_met_a_goal && status(Some(moment)).await.is_some() {
                    self.note_printed(moment);
                }
                (goal, has_met_a_goal) = (None, !has_met_a_goal);
            }
        }
    }

    fn note_printed(&self, moment: WallTime) {
        let model = &mut *self.model.lock();
        model.promised.push(moment);
        let before = model.histories.iter().rev().nth(1).and_then(|it| it.ended);
        if before.unwrap_or_default() >= model.loss && before < Some(moment) {
            model.saved.push(moment);
        }
    }

    fn some_shard(&self) -> LogId {
        *self.sim.pick(&[self.stage().known_shards(), vec![LogId(1)]].concat())
    }

    fn some_leader(&self) -> NodeId {
        let shard = self.some_shard();
        let replica = self.cluster.nodes.iter().find_map(|&it| self.stage().replica(it, shard));
        replica.map_or(NodeId(1), |it| it.members().leader)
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
}

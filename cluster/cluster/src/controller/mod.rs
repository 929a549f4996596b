//! Looks after the cluster: replaces the dead, empties the drained, and evens out the rest.
//!
//! The MetaStore's leader is the controller. What it intends is in the map, and it changes that
//! only by compare-and-swap, so it may die at any step, and two may act at once. No failover waits
//! for it.
//!
//! ```text
//! tally     who answers, and how large and busy each shard is
//! absences  who has been away long enough to be replaced
//! growth    which shards should split
//! splitting has them split
//! plan      which moves to begin, and how many at a time
//! mover     carries one out
//! leading   evens out the sequencers
//! legacy    takes away the replicas that the home shard had before format 8
//! ```

mod absences;
mod growth;
mod job;
mod leading;
mod legacy;
mod mover;
mod plan;
mod splitting;
mod tally;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use stratum_host::{Instant, Task};
use stratum_log::MetaStore;
use stratum_types::{LogId, NodeId};

use self::absences::Absences;
pub(crate) use self::absences::repair_delay;
use self::job::Job;
use self::mover::Progress;
use self::plan::{Planner, Shard, Step};
use self::tally::Tally;
use crate::Node;
use crate::map::{Key, Map, Roll, ShardRecord};
use crate::placement::{Layout, union};

const TICK: Duration = Duration::from_secs(1);
/// Changes to the map bring the next round forward, but to no sooner than this.
const ROUND_GAP_MIN: Duration = Duration::from_millis(50);
/// A node that is taking on a shard is busy, and may well seem down for a moment.
const NEWCOMER_SILENCE_MAX: Duration = Duration::from_secs(10);
/// Time to copy some hundreds of gigabytes. Newcomers that need longer are passed over as long.
const MOVE_TIME_MAX: Duration = Duration::from_secs(3600);
/// A node that has been relieved of a broken store looks sound, and idle. It is given nothing for
/// this many times `replace_after`, so that the other spares are tried before it.
const DISTRUST_PATIENCE: u32 = 10;
/// A shard must have been left alone for this many times `balance_after`, before its lead moves or
/// its load alone moves it.
const REST_PATIENCE: u32 = 4;

#[derive(Clone, Copy, Debug)]
pub struct ControllerSettings {
    /// How long a node may be down before others take its place.
    pub replace_after: Duration,
    /// How long no node must have joined or left, before shards move to even things out.
    pub balance_after: Duration,
    pub split_above_bytes: u64,
    /// In reads a second, where a write counts as five.
    pub split_above_load: u64,
}

impl Default for ControllerSettings {
    fn default() -> Self {
        Self {
            replace_after: Duration::from_secs(60),
            balance_after: Duration::from_secs(30),
            split_above_bytes: 32 << 30,
            split_above_load: 200_000,
        }
    }
}

/// All that it remembers only makes it wait longer, or spares it work, if forgotten.
struct Controller {
    node: Node,
    settings: ControllerSettings,
    tally: Tally,
    absences: Absences,
    /// How many nodes were staying, and since when.
    calm: (usize, Instant),
    movers: BTreeMap<LogId, Mover>,
    has_followed_moves: bool,
    /// Nodes that answer and yet could not take a shard, and when that was found.
    shunned: BTreeMap<NodeId, Instant>,
    /// When each node last had a store that was to be replaced.
    distrusted: BTreeMap<NodeId, Instant>,
    regrouping: Job,
    handing_over: Job,
    splitting: BTreeMap<LogId, Job>,
    surplus: Mutex<legacy::Surplus>,
}

struct Mover {
    move_id: u64,
    progress: Progress,
    _task: Task,
}

impl Node {
    pub(crate) async fn control_while_leading(&self) {
        let leads = || self.meta().leader() == Some(self.id());
        let mut changes = self.map_changes();
        loop {
            while !leads() {
                self.host().tick(TICK).await;
            }
            // This node may only think that it leads, and its map may be old.
            if self.refresh_map().await.is_err() {
                self.host().sleep(TICK).await;
                continue;
            }
            self.host().mark("controller.started");
            let (node, mut controller) = (self.clone(), Controller::new(self.clone()));
            let _task = self.host().spawn(async move { node.switch_leases_off_by_default().await });
            while leads() {
                changes.mark_unchanged();
                controller.run_round().await;
                self.host().sleep(ROUND_GAP_MIN).await;
                let _ = self.host().timeout(TICK, changes.changed()).await;
            }
        }
    }
}

impl Controller {
    fn new(node: Node) -> Self {
        let (settings, calm) = (node.settings().controller, (0, node.host().now()));
        let (tally, absences, movers, shunned, distrusted, regrouping, handing_over, splitting) =
            Default::default();
        Self {
            node,
            settings,
            tally,
            absences,
            calm,
            movers,
            has_followed_moves: false,
            shunned,
            distrusted,
            regrouping,
            handing_over,
            splitting,
            surplus: Default::default(),
        }
    }

    async fn run_round(&mut self) {
        if self.node.check_may_begin().is_err() {
            return;
        }
        self.follow_moves(self.node.host().now());
        self.tally.renew(&self.node).await;
        let now = self.node.host().now();
        self.call_roll(now).await;
        // Until there is a shard, nodes are still joining, and the founder awaits them.
        if !self.node.map().shards.is_empty() {
            let _ = self.node.raise_format().await;
        }

        let silence_max = NEWCOMER_SILENCE_MAX.min(self.settings.replace_after);
        let failed = self.absences.down_for(now, silence_max).chain(self.shunned.keys().copied());
        let failed = BTreeSet::from_iter(failed);
        let broken = self.tally.broken_for(now, self.settings.replace_after);
        let distrust_time = self.settings.replace_after * DISTRUST_PATIENCE;
        self.distrusted.retain(|_, since| now - *since < distrust_time);
        self.distrusted.extend(broken.iter().map(|&(_, node)| (node, now)));
        self.splitting.retain(|_, job| job.is_running());
        let is_calm = now - self.calm.1 >= self.settings.balance_after;
        let (layout, shards) = self.survey(&broken, is_calm);

        let mut planner = Planner::new(layout, &shards);
        planner.redirect(&failed);
        planner.mend();
        if is_calm {
            planner.improve();
        }
        self.regroup(planner.layout(), is_calm);
        if is_calm {
            planner.splits(&self.settings).into_iter().for_each(|shard| self.split(shard));
        }
        let steps = planner.finish();
        if is_calm {
            self.balance_leaders(&shards, &steps, now);
        }
        let begin = |step: Step| {
            let seen = shards.iter().find(|shard| shard.id == step.shard).expect("it was planned");
            self.begin(seen, step)
        };
        join_all(steps.into_iter().map(begin)).await;
    }

    /// Keeps one mover at work on each move that the map names.
    fn follow_moves(&mut self, now: Instant) {
        let map = self.node.map();
        let moving = |shard: &LogId| map.shards.get(shard)?.moving.as_ref();
        let were_moving = BTreeSet::from_iter(self.movers.keys().copied());
        let is_first_round = !std::mem::replace(&mut self.has_followed_moves, true);
        self.movers.retain(|shard, mover| moving(shard).is_some_and(|it| it.id == mover.move_id));
        self.shunned.retain(|_, since| now - *since < MOVE_TIME_MAX);
        for (&shard, moving) in map.shards.keys().filter_map(|id| Some((id, moving(id)?))) {
            let mover = self.movers.entry(shard).or_insert_with(|| {
                let progress = Progress::new(now);
                let must_seal = is_first_round || were_moving.contains(&shard);
                let work = self.node.clone().finish_move(
                    shard,
                    moving.clone(),
                    must_seal,
                    progress.unready(),
                );
                Mover { move_id: moving.id, progress, _task: self.node.host().spawn(work) }
            });
            let failed = mover.progress.overdue(now, self.tally.down_shards.contains(&shard));
            self.shunned.extend(failed.into_iter().map(|it| (it, now)));
        }
    }

    /// Puts the nodes that stay dead or are outdated on the map as lost, and takes off the rest.
    async fn call_roll(&mut self, now: Instant) {
        let (nodes, roll) = {
            let map = self.node.map();
            (map.nodes.len(), map.roll.clone())
        };
        self.absences.observe(now, &self.tally.down, nodes, &roll);
        let mut lost = self.absences.lost(now, self.settings.replace_after, &roll);
        lost.extend(self.node.map().outdated_nodes());
        let staying = nodes.saturating_sub(roll.draining.union(&lost).count());
        if staying != self.calm.0 || self.absences.is_outage() {
            self.calm = (staying, now);
        }
        if lost != roll.lost {
            for node in lost.difference(&roll.lost) {
                tracing::warn!(
                    "{node} has stayed down or is outdated, so others will take its place"
                );
                self.node.host().mark("controller.node_lost");
            }
            let record =
                |roll: Option<Roll>| Some(Roll { lost: lost.clone(), ..roll.unwrap_or_default() });
            let _ = self.node.update(Key::Roll, record).await;
        }
    }

    fn survey(&self, broken: &[(LogId, NodeId)], is_calm: bool) -> (Layout, Vec<Shard>) {
        let (meta_members, map) = (self.node.meta().status().members, self.node.map());
        let datasets = map.dataset_counts();
        // A recovery may copy from an old store of any ancestor.
        let recovering = map.shards.iter().filter(|(_, record)| record.is_recovering);
        let needed = BTreeSet::from_iter(recovering.flat_map(|(&id, _)| map.ancestors(id)));
        let missing = map.missing_databases();
        let describe = |(&id, record): (&LogId, &ShardRecord)| Shard {
            id,
            placement: record.placement(),
            moving: record.moving.clone(),
            replicas_wanted: self.replicas_wanted_now(&map, record, is_calm),
            bulk: self.tally.bulk_of(id),
            disk_bytes: record.purpose.cost_of_copy(self.tally.bulk_of(id).bytes),
            last_split: self.last_split(&map, id, record),
            has_datasets: datasets.contains_key(&id),
            is_pinned: record.is_pinned,
            // Moving an instance would make its clients reconnect.
            is_anchored: record.purpose.has_instance(),
            is_rested: self.tally.rested_for(id, self.node.host().now()) > self.rest(),
            is_sweeping: self.tally.is_sweeping(id),
            is_unmeasured: self.tally.is_unmeasured(id),
            is_splitting: record.lineage.split.is_some() || self.splitting.contains_key(&id),
            is_busy: record.is_recovering || needed.contains(&id) || is_confined(&map, record),
            has_strayed: has_strayed(&map, id, record),
            is_down: self.tally.down_shards.contains(&id),
            barred: missing.barred_from(record).into_keys().collect(),
            broken: broken.iter().filter(|(shard, _)| *shard == id).map(|&(_, it)| it).collect(),
        };
        let mut layout =
            map.layout(|node| self.tally.down.contains(&node) || self.shunned.contains_key(&node));
        map.dedicate_nodes(&mut layout, &meta_members);
        let awaited = self.absences.awaited(self.node.host().now(), self.settings.replace_after);
        let awaited = &BTreeSet::from_iter(awaited) - &map.roll.draining;
        layout.await_only(|node| awaited.contains(&node));
        self.distrusted.keys().for_each(|&node| layout.close(node));
        layout.set_headrooms(|node| self.tally.headroom_of(node));
        (layout, map.shards.iter().map(describe).collect())
    }

    fn rest(&self) -> Duration {
        self.settings.balance_after * REST_PATIENCE
    }

    /// Does nothing if the shard is no longer as it was seen. The next round will see what it is.
    async fn begin(&self, seen: &Shard, Step { shard, to, reason }: Step) {
        let id = self.node.host().random();
        let is_as_seen = |it: &ShardRecord| {
            it.moving == seen.moving
                && it.placement() == seen.placement
                && it.lineage.split.is_none()
                && !it.is_recovering
        };
        let send =
            |record: Option<ShardRecord>| Some(record.filter(is_as_seen)?.sent(id, &to, reason));
        if let Ok(true) = self.node.update(Key::Shard(shard), send).await {
            tracing::info!("{shard} is to move to {:?} ({reason})", to.nodes());
            self.node.host().mark(reason.mark());
        }
    }

    fn regroup(&mut self, layout: &Layout, is_calm: bool) {
        if self.regrouping.is_running() {
            return;
        }
        let now = self.node.meta().status().members;
        // Even in an outage. A member is cheap to copy, and beside two dead, one reboot stops the store.
        // But no more are replaced than can be without crowding a zone.
        let dead =
            self.absences.down_for(self.node.host().now(), self.settings.replace_after).collect();
        let Some(members) =
            plan::meta_members(layout, &now, &dead, is_calm).filter(|_| !now.is_empty())
        else {
            return;
        };
        let node = self.node.clone();
        let regrouping = async move {
            tracing::info!("the MetaStore is to move to {members:?}");
            node.host().mark("controller.meta_store_moved");
            if let Err(why) = node.meta().set_members(members).await {
                tracing::warn!("the MetaStore has not moved yet: {why}");
            }
        };
        self.regrouping = Job::start(self.node.host(), regrouping);
    }
}

/// An operator has pinned it on one node, so it gets no more copies unless that node is to go.
pub(crate) fn is_confined(map: &Map, record: &ShardRecord) -> bool {
    record.is_pinned
        && matches!(record.placement().nodes()[..], [only] if !map.roll.is_leaving(only))
}

/// A deposed controller's last order may arrive after its move was replaced by another.
fn has_strayed(map: &Map, shard: LogId, record: &ShardRecord) -> bool {
    let home = map.chains.get(&shard).map(|chain| &chain.home().config);
    home.is_some_and(|it| {
        !it.servers.is_empty() && union(&it.servers, &[]) != record.placement().servers
    })
}

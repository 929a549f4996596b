//! Runs the planner on seeded clusters whose zones go down in turn, and checks what it leaves.
//!
//! The checks count zones and bytes by themselves, and share no code with placement.

use std::time::Duration;

use stratum_host::Instant;
use stratum_host::sim::Sim;
use stratum_stack::Headroom;

use super::tests::shards;
use super::*;
use crate::controller::NEWCOMER_SILENCE_MAX;
use crate::controller::absences::Absences;
use crate::map::Roll;
use crate::placement::Presence;
use crate::placement::tests::{layout, most_in_one, place_many};

const SEEDS: u64 = 3000;
const REPLACE_AFTER: Duration = Duration::from_secs(60);
const ROUND: Duration = Duration::from_secs(5);
const ROUNDS_MAX: usize = 2000;
const RESERVE_BYTES: i64 = 40;
/// In seconds: too short to matter, past a newcomer's silence, past `replace_after`, and past an outage's patience.
const OUTAGES: [u64; 5] = [5, 20, 70, 600, 2000];

/// Something that the planner is not told.
#[derive(Clone, Copy, PartialEq)]
enum Planted {
    DisksAreUnknown,
    NobodyIsAwaited,
}

struct Machine {
    zone: u32,
    rack: u32,
    /// Beyond its reserve.
    disk_bytes: i64,
}

struct Cluster {
    dice: Sim,
    planted: Option<Planted>,
    machines: BTreeMap<NodeId, Machine>,
    shards: Vec<Shard>,
    meta_store: Vec<NodeId>,
    down: BTreeSet<NodeId>,
    roll: Roll,
    absences: Absences,
    now: Instant,
}

impl Cluster {
    fn new(seed: u64, planted: Option<Planted>) -> Self {
        let dice = Sim::new(seed);
        let (nodes, zones) = (5 + dice.below(20) as u32, *dice.pick(&[1, 2, 3, 3, 3, 3, 4]));
        let is_even = dice.chance(0.5);
        let machine = |number: u32| {
            let zone = if is_even { number % zones } else { dice.below(zones.into()) as u32 };
            let disk_bytes = *dice.pick(&[30, 150, 400, 5000, 5000]);
            (NodeId(number), Machine { zone, rack: dice.below(2) as u32, disk_bytes })
        };
        let machines = (1..=nodes).map(machine).collect();
        let (shards, down, roll, absences, now) = Default::default();
        let meta_store = Vec::from_iter((1..=5).map(NodeId));
        let mut cluster =
            Self { dice, planted, machines, shards, meta_store, down, roll, absences, now };
        cluster.add_shards();
        cluster
    }

    /// They are placed while they are empty, and then grow as far as their disks allow.
    fn add_shards(&mut self) {
        self.shards = shards(place_many(&mut self.layout(), 1 + self.dice.below(10) as usize));
        self.shards.iter_mut().for_each(|shard| shard.disk_bytes = 0);
        for index in 0..self.shards.len() {
            let rooms = self.shards[index].placement.nodes().into_iter().map(|it| self.spare(it));
            let bytes = self.dice.below(200).min(rooms.min().unwrap_or(0) as u64);
            let (shard, dice) = (&mut self.shards[index], &self.dice);
            (shard.disk_bytes, shard.bulk.bytes) = (bytes, bytes << 27);
            let is_bare_log = dice.chance(0.25);
            shard.has_datasets = !is_bare_log;
            shard.is_anchored = !is_bare_log && dice.chance(0.2);
            shard.is_pinned = dice.chance(0.1);
            shard.replicas_wanted = (!is_bare_log && dice.chance(0.2)).then(|| *dice.pick(&[3, 6]));
        }
    }

    /// A shard takes room at both ends of a move.
    fn spare(&self, node: NodeId) -> i64 {
        let is_here = |it: &&Shard| it.placement.contains(node) || it.destination().contains(node);
        let used: u64 = self.shards.iter().filter(is_here).map(|it| it.disk_bytes).sum();
        self.machines[&node].disk_bytes - used as i64
    }

    fn layout(&self) -> Layout {
        let place = |number| &self.machines[&NodeId(number)];
        let presence = |number| Presence {
            is_down: self.down.contains(&NodeId(number)),
            is_leaving: self.roll.is_leaving(NodeId(number)),
        };
        let mut layout =
            layout(self.machines.len() as u32, |it| (place(it).zone, place(it).rack), presence);
        let awaited = BTreeSet::from_iter(self.absences.awaited(self.now, REPLACE_AFTER));
        layout.await_only(|node| {
            awaited.contains(&node)
                && !self.roll.draining.contains(&node)
                && self.planted != Some(Planted::NobodyIsAwaited)
        });
        // A disk does not show the copies that are on their way.
        layout.set_headrooms(|node| {
            let here = self.shards.iter().filter(|it| it.placement.contains(node));
            let used: u64 = here.map(|it| it.disk_bytes).sum();
            let spare_bytes = self.machines[&node].disk_bytes - used as i64;
            let is_known =
                !self.down.contains(&node) && self.planted != Some(Planted::DisksAreUnknown);
            is_known.then_some(Headroom { spare_bytes, reserve_bytes: RESERVE_BYTES })
        });
        layout
    }

    /// Returns whether anything was begun, or is under way and can end.
    fn run_round(&mut self, is_calm: bool) -> bool {
        self.now = self.now + ROUND;
        self.absences.observe(self.now, &self.down, self.machines.len(), &self.roll);
        self.roll.lost = self.absences.lost(self.now, REPLACE_AFTER, &self.roll);
        let down_for = |time| BTreeSet::from_iter(self.absences.down_for(self.now, time));
        let mut planner = Planner::new(self.layout(), &self.shards);
        planner.redirect(&down_for(NEWCOMER_SILENCE_MAX));
        planner.mend();
        if is_calm {
            planner.improve();
        }
        let (layout, dead) = (planner.layout(), down_for(REPLACE_AFTER));
        let members = meta_members(layout, &self.meta_store, &dead, is_calm)
            .filter(|_| self.has_majority_up(&self.meta_store));
        let steps = planner.finish();
        let has_begun = members.is_some() || !steps.is_empty();
        self.meta_store = members.unwrap_or(self.meta_store.clone());
        self.begin(steps);
        self.finish_some_moves() || has_begun
    }

    fn begin(&mut self, steps: Vec<Step>) {
        let mut given = Vec::new();
        for Step { shard, to, reason } in steps {
            let shard = &mut self.shards[shard.0 as usize];
            assert!(to.servers.len() >= shard.placement.servers.len(), "{shard:?} shrinks");
            let fresh = without(
                &without(&to.nodes(), &shard.placement.nodes()),
                &shard.destination().nodes(),
            );
            given.extend(fresh);
            shard.moving = Some(Move { id: 0, from: shard.placement.clone(), to, reason });
        }
        for node in given {
            assert!(!self.down.contains(&node), "{node} is down, and was given a shard");
            assert!(self.spare(node) > -RESERVE_BYTES / 2, "{node} was given more than fits");
        }
    }

    /// Returns whether any could end.
    fn finish_some_moves(&mut self) -> bool {
        let can_end = |Move { from, to, .. }: &Move| {
            to.newcomers(from).iter().all(|node| !self.down.contains(node))
                && self.has_majority_up(&from.servers)
                && self.has_majority_up(&to.servers)
        };
        let ending = self.shards.iter().filter(|it| it.moving.as_ref().is_some_and(can_end));
        let ending = Vec::from_iter(ending.map(|it| it.id.0 as usize));
        for &index in ending.iter().filter(|_| self.dice.chance(0.3)) {
            let shard = &mut self.shards[index];
            shard.placement = shard.moving.take().expect("it is moving").to;
        }
        !ending.is_empty()
    }

    fn has_majority_up(&self, group: &[NodeId]) -> bool {
        2 * group.iter().filter(|node| !self.down.contains(node)).count() > group.len()
    }

    fn settle(&mut self, is_calm: bool) {
        let has_ended = (0..ROUNDS_MAX).any(|_| !self.run_round(is_calm));
        assert!(has_ended, "the moves never end");
    }

    /// Each group as it will be, with the room that a new member needs.
    fn groups(&self) -> Vec<(Vec<NodeId>, i64)> {
        let of_shard = |it: &Shard| (it.destination().servers.clone(), it.disk_bytes as i64);
        self.shards.iter().map(of_shard).chain([(self.meta_store.clone(), 0)]).collect()
    }

    fn outlives_any_zone(&self, group: &[NodeId]) -> bool {
        2 * most_in_one(group, |node| self.machines[&NodeId(node)].zone) < group.len()
    }

    fn check_no_zone_is_crowded_needlessly(&self) {
        assert!(self.shards.iter().all(|it| it.moving.is_none()), "a move never ends");
        for (group, bytes) in self.groups() {
            let mut by_zone = BTreeMap::<_, usize>::new();
            for (&node, machine) in &self.machines {
                let could_join = !self.roll.is_leaving(node) && self.spare(node) > bytes;
                if group.contains(&node) || could_join {
                    *by_zone.entry(machine.zone).or_default() += 1;
                }
            }
            let spread: usize = by_zone.values().map(|&it| it.min((group.len() - 1) / 2)).sum();
            let is_right = self.outlives_any_zone(&group) || spread < group.len();
            assert!(is_right, "{group:?} depends on one zone, and need not");
        }
    }

    /// Now and then a drain is under way as it begins, or an operator drains one of the dead.
    fn lose_zone(&mut self, zone: u32) {
        let nodes = Vec::from_iter(self.machines.keys().copied());
        if self.dice.chance(0.4) {
            self.roll.draining.insert(*self.dice.pick(&nodes));
            self.run_round(false);
        }
        self.down = nodes.into_iter().filter(|it| self.machines[it].zone == zone).collect();
        if self.dice.chance(0.2) {
            self.roll.draining.extend(self.down.first());
        }
        let seconds = *self.dice.pick(&OUTAGES);
        let is_plain = seconds < 1800 && self.roll.draining.is_empty();
        let were_safe =
            Vec::from_iter(self.groups().iter().map(|it| self.outlives_any_zone(&it.0)));
        let ends = self.now + Duration::from_secs(seconds);
        while self.now < ends {
            if !self.run_round(false) {
                self.now = self.now + (ends - self.now) / 4;
            }
            for ((group, _), was_safe) in self.groups().iter().zip(&were_safe) {
                let is_safe = self.outlives_any_zone(group);
                assert!(is_safe || !was_safe || !is_plain, "an outage has crowded {group:?}");
            }
        }
        self.down.clear();
    }
}

fn run(seed: u64, planted: Option<Planted>) {
    println!("seed {seed}");
    let mut cluster = Cluster::new(seed, planted);
    cluster.settle(true);
    cluster.check_no_zone_is_crowded_needlessly();
    for zone in 0..3 {
        cluster.lose_zone(zone);
        // The next zone may go long before the cluster is calm.
        cluster.settle(false);
        cluster.check_no_zone_is_crowded_needlessly();
        if cluster.dice.chance(0.5) {
            cluster.roll.draining.clear();
        }
        cluster.settle(true);
        cluster.check_no_zone_is_crowded_needlessly();
    }
}

#[test]
fn every_plan_ends_and_fits_and_outlives_a_zone_if_any_could() {
    (0..SEEDS).for_each(|seed| run(seed, None));
}

#[test]
#[should_panic = "was given more than fits"]
fn a_planner_that_knows_no_disks_is_found_out() {
    (0..SEEDS).for_each(|seed| run(seed, Some(Planted::DisksAreUnknown)));
}

#[test]
#[should_panic = "an outage has crowded"]
fn a_planner_that_awaits_no_zone_is_found_out() {
    (0..SEEDS).for_each(|seed| run(seed, Some(Planted::NobodyIsAwaited)));
}

//! Decides which moves to begin, and which to send elsewhere. It only decides.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use stratum_stack::Priority;
use stratum_types::{LogId, NodeId};

use super::ControllerSettings;
use super::growth::{LastSplit, shards_to_split};
use crate::map::{Move, Reason};
use crate::placement::{Bulk, COPIES, Layout, Placement, Weight, union, without};

/// A move has one node read a whole store and another write it, each beside its usual work.
const MOVES_PER_NODE_MAX: usize = 2;
/// There may be one repair under way for so many nodes, since the survivors have more to do already.
const NODES_PER_REPAIR: usize = 10;
/// Load alone begins a move only while there is less than one for so many nodes. Loads change, and
/// each move is a load too.
const NODES_PER_MOVE_FOR_LOAD: usize = 100;

#[derive(Clone, Debug)]
pub(super) struct Shard {
    pub id: LogId,
    /// Where it is, or was before the move that is under way.
    pub placement: Placement,
    pub moving: Option<Move>,
    /// If not one on each log server.
    pub replicas_wanted: Option<usize>,
    pub bulk: Bulk,
    /// What a copy of it takes of a disk.
    pub disk_bytes: u64,
    pub last_split: Option<LastSplit>,
    pub has_datasets: bool,
    /// An operator put it where it is, and so its children would stay there too.
    pub is_pinned: bool,
    /// Its size may include rows that it is about to delete.
    pub is_sweeping: bool,
    /// Its size and load may still be those from before a split.
    pub is_unmeasured: bool,
    pub is_splitting: bool,
    /// It is not moved merely to even things out.
    pub is_anchored: bool,
    /// It has long had about the same weight, and no seal, and so no move.
    pub is_rested: bool,
    /// Something else is being done to it, so it is not moved at all.
    pub is_busy: bool,
    /// Its log is not on the servers that its record names.
    pub has_strayed: bool,
    /// No node can serve it, so a move of it may wait for as long as that lasts.
    pub is_down: bool,
    /// The nodes that have long been unable to open their stores of it.
    pub broken: Vec<NodeId>,
    /// The nodes whose builds lack one of its databases.
    pub barred: BTreeSet<NodeId>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Step {
    pub shard: LogId,
    pub to: Placement,
    pub reason: Reason,
}

pub(super) struct Planner<'a> {
    /// It counts each shard where it is going.
    layout: Layout,
    shards: &'a [Shard],
    /// How many moves each node has a part in, and how many of those are repairs. A repair waits
    /// only for other repairs.
    moves: BTreeMap<NodeId, usize>,
    repairs: BTreeMap<NodeId, usize>,
    repairs_under_way: usize,
    steps: Vec<Step>,
    /// Some shard lacks something that it could have.
    is_mending: bool,
}

impl Shard {
    pub fn weight(&self) -> Weight {
        self.bulk.weight()
    }

    fn destination(&self) -> &Placement {
        self.moving.as_ref().map_or(&self.placement, |moving| &moving.to)
    }

    fn must_leave(&self, node: NodeId, layout: &Layout) -> bool {
        layout.presence(node).is_leaving || self.broken.contains(&node)
    }

    /// Where a repair would take it.
    fn mended(&self, layout: &Layout) -> Placement {
        let must_go = |node| self.must_leave(node, layout);
        let fits = |node| self.fits_on(node, layout, Reason::Repair);
        let kept = layout.members_to_keep(&self.placement.servers, &must_go, &fits);
        let is_unfit = |node| (must_go(node) && !kept.contains(&node)) || !fits(node);
        layout.mend(&self.placement, self.replicas_wanted, &is_unfit)
    }

    /// Whether `node` has it already, or has the build and the disk space for it. Repair may go into
    /// the reserve.
    fn fits_on(&self, node: NodeId, layout: &Layout, reason: Reason) -> bool {
        let priority =
            if reason == Reason::Repair { Priority::Coordination } else { Priority::Data };
        self.placement.contains(node)
            || self.destination().contains(node)
            || (layout.fits(node, self.disk_bytes, priority) && !self.barred.contains(&node))
    }
}

impl<'a> Planner<'a> {
    /// `layout` has the nodes, and no shards yet.
    pub fn new(mut layout: Layout, shards: &'a [Shard]) -> Self {
        shards.iter().for_each(|shard| layout.add(shard.destination(), shard.weight()));
        let (moves, repairs, repairs_under_way, steps, is_mending) = Default::default();
        let mut planner =
            Self { layout, shards, moves, repairs, repairs_under_way, steps, is_mending };
        planner.count_moves(|shard| !shard.is_down);
        planner
    }

    fn count_moves(&mut self, is_meant: impl Fn(&Shard) -> bool) {
        for shard in self.shards.iter().filter(|shard| is_meant(shard)) {
            // One that waits for a majority or a zone copies nothing, and must not hold the others up.
            if let Some(Move { from, to, reason, .. }) = &shard.moving
                && self.layout.has_majority_up(&to.servers)
                && !are_all(&to.newcomers(from), |node| self.layout.is_awaited(node))
            {
                self.engage(shard, to, *reason);
            }
        }
    }

    pub fn layout(&self) -> &Layout {
        &self.layout
    }

    /// The shards that should split, of those that are not about to move.
    pub fn splits(&self, settings: &ControllerSettings) -> Vec<LogId> {
        let mut due = shards_to_split(&self.layout, self.shards, settings);
        due.retain(|&shard| !self.has_step_for(shard));
        due
    }

    fn has_step_for(&self, shard: LogId) -> bool {
        self.steps.iter().any(|step| step.shard == shard)
    }

    pub fn finish(self) -> Vec<Step> {
        self.steps
    }

    /// Turns moves away from newcomers that have `failed` them, from any node that is leaving, and
    /// from a zone that they need no longer crowd.
    pub fn redirect(&mut self, failed: &BTreeSet<NodeId>) {
        for shard in self.shards {
            let Some(moving @ Move { from, to, reason, .. }) = &shard.moving else { continue };
            let (layout, newcomers) = (&self.layout, to.newcomers(from));
            let has_failed = |node| newcomers.contains(&node) && failed.contains(&node);
            let must_go = |node| shard.must_leave(node, layout) || has_failed(node);
            let fits = |node| shard.fits_on(node, layout, Reason::Repair);
            let kept = layout.members_to_keep(&to.servers, &must_go, &fits);
            // A move ends only with all of its newcomers, so it waits for none while it has other work.
            let may_wait = *reason == Reason::Repair
                && are_all(&newcomers, |node| kept.contains(&node) && layout.is_awaited(node))
                && !without(&to.nodes(), &kept).into_iter().any(must_go);
            let kept = if may_wait { kept } else { without(&kept, &newcomers) };
            let must_go = |node| (must_go(node) && !kept.contains(&node)) || !fits(node);
            let other = match to.nodes().into_iter().any(must_go) {
                true => layout.mend(to, shard.replicas_wanted, &must_go),
                false => to.clone(),
            };
            let is_doomed = |to: &Placement| to.newcomers(from).into_iter().any(must_go);
            let should_undo = is_doomed(&other) || (is_doomed(to) && *reason != Reason::Repair);
            if should_undo && layout.has_majority_up(&from.servers) {
                self.turn(shard, from.clone(), Reason::Undo);
            } else if other != *to {
                self.turn(shard, other, Reason::Repair);
            } else {
                self.turn_out_of_zone(shard, moving);
            }
        }
    }

    fn turn_out_of_zone(&mut self, shard: &Shard, Move { from, to, reason, .. }: &Move) {
        if matches!(reason, Reason::Operator | Reason::Undo) {
            return;
        }
        // A newcomer is the first to give way, so that one copy is made and not two.
        let mut servers = to.servers.clone();
        servers.sort_by_key(|&node| from.contains(node));
        let is_free = |node| self.moves.get(&node) < Some(&MOVES_PER_NODE_MAX);
        let fits = |node| shard.fits_on(node, &self.layout, *reason);
        let spread = self.layout.spread_over_zones(&servers, &|node| fits(node) && is_free(node));
        let Some(servers) = spread else { return };
        let other = self.layout.with_replicas(servers, to, shard.replicas_wanted, &|it| !fits(it));
        let reason = if other == *from { Reason::Undo } else { *reason };
        self.turn(shard, other, reason);
    }

    /// Sends a move that is under way elsewhere.
    fn turn(&mut self, shard: &Shard, to: Placement, reason: Reason) {
        let engaged = shard.destination().newcomers(&shard.placement);
        for node in without(&to.newcomers(&shard.placement), &engaged) {
            self.layout.take_headroom(node, shard.disk_bytes);
            *self.moves.entry(node).or_default() += 1;
        }
        self.commit(shard, to, reason);
    }

    /// Takes shards off the nodes that are leaving, and gives them the copies that they lack. Those
    /// with the fewest copies alive go first. Those that are down get only the slots that are left.
    /// Then it spreads those that depend on one zone, which cannot wait for calm either.
    pub fn mend(&mut self) {
        let (down, serving) = self.movable().into_iter().partition(|shard| shard.is_down);
        self.mend_each(serving);
        self.count_moves(|shard| shard.is_down);
        self.mend_each(down);
        if self.layout.can_outlive_any_zone(COPIES, |_| true) {
            self.movable().into_iter().for_each(|shard| self.spread_over_zones(shard));
        }
    }

    fn spread_over_zones(&mut self, shard: &Shard) {
        let fits = |node| shard.fits_on(node, &self.layout, Reason::Spread);
        if !self.has_step_for(shard.id)
            && let Some(servers) = self.layout.spread_over_zones(&shard.placement.servers, &fits)
        {
            self.is_mending = true;
            self.begin_on(shard, servers, Reason::Spread);
        }
    }

    fn mend_each(&mut self, mut shards: Vec<&Shard>) {
        let is_up = |node: &&NodeId| !self.layout.presence(**node).is_down;
        shards.sort_by_cached_key(|shard| shard.placement.servers.iter().filter(is_up).count());
        for shard in shards {
            let (layout, now) = (&self.layout, &shard.placement);
            let must_go = |node| shard.must_leave(node, layout);
            let is_whole = now.servers.len() >= COPIES
                && now.replicas.len() == shard.replicas_wanted.unwrap_or(now.servers.len())
                && !now.nodes().into_iter().any(must_go);
            if is_whole && !shard.has_strayed {
                continue;
            }
            if self.repairs_under_way >= (layout.size() / NODES_PER_REPAIR).max(MOVES_PER_NODE_MAX)
            {
                self.is_mending = true;
                return;
            }
            let to = shard.mended(layout);
            if to != *now || shard.has_strayed {
                self.is_mending = true;
                self.begin(shard, to, Reason::Repair);
            }
        }
    }

    /// Spreads shards over more failure domains, takes them off dedicated nodes, and then evens out
    /// the nodes' burdens, unless there is mending to do.
    pub fn improve(&mut self) {
        if self.is_mending {
            return;
        }
        let mut shards = self.movable();
        shards.retain(|it| it.placement.nodes().into_iter().all(|node| self.layout.is_open(node)));
        let least = self.layout.least_crowding(COPIES);
        for &shard in &shards {
            let (layout, servers) = (&self.layout, &shard.placement.servers);
            let may_take =
                |node| layout.is_open(node) && shard.fits_on(node, layout, Reason::Spread);
            if self.has_budget(shard)
                && least.is_some_and(|least| least < layout.crowding(servers))
                && let Some(servers) = layout.spread_group(servers, may_take)
            {
                self.begin_on(shard, servers, Reason::Spread);
            }
        }

        shards.retain(|it| !(it.is_anchored || it.is_pinned || it.is_sweeping));
        shards.iter().for_each(|shard| self.leave_dedicated_nodes(shard));

        let lightest_first = self.layout.by_burden();
        let mut replicas = Vec::new();
        for &shard in &shards {
            replicas.extend(shard.placement.servers.iter().map(|&node| (node, shard)));
        }
        let unweighed = nodes_in_flux(self.shards);
        replicas.retain(|(_, it)| !it.placement.servers.iter().any(|it| unweighed.contains(it)));
        replicas.sort_by_key(|&(node, shard)| Reverse((self.layout.burden(node), shard.weight())));
        let under_way = self.shards.iter().filter(|it| it.moving.is_some() && !it.is_down).count();
        let moves_for_load_max = self.layout.size().div_ceil(NODES_PER_MOVE_FOR_LOAD);
        let restless = self.shards.iter().filter(|it| !it.is_rested);
        let restless = BTreeSet::from_iter(restless.flat_map(|it| it.placement.nodes()));
        for (heavy, shard) in replicas {
            if !self.has_budget(shard) || self.has_step_for(shard.id) {
                continue;
            }
            self.layout.remove(&shard.placement, shard.weight());
            let idle = lightest_first.iter().copied().filter(|node| !self.moves.contains_key(node));
            let idle = idle.filter(|&node| shard.fits_on(node, &self.layout, Reason::Balance));
            let may_follow_load =
                !restless.contains(&heavy) && under_way + self.steps.len() < moves_for_load_max;
            let has_fewer = |node| self.layout.shard_count(node) < self.layout.shard_count(heavy);
            let idle = idle
                .filter(|&node| has_fewer(node) || may_follow_load && !restless.contains(&node));
            let servers = self.layout.relieve(heavy, (&shard.placement, shard.weight()), idle);
            self.layout.add(&shard.placement, shard.weight());
            if let Some(servers) = servers {
                self.begin_on(shard, servers, Reason::Balance);
            }
        }
    }

    fn leave_dedicated_nodes(&mut self, shard: &Shard) {
        let (layout, servers) = (&self.layout, &shard.placement.servers);
        let dedicated =
            Vec::from_iter(servers.iter().copied().filter(|&it| layout.is_dedicated(it)));
        let fits = |node| shard.fits_on(node, layout, Reason::Balance);
        if self.has_budget(shard)
            && !self.has_step_for(shard.id)
            && let Some(servers) = layout.vacate(servers, &dedicated, fits)
        {
            self.begin_on(shard, servers, Reason::Balance);
        }
    }

    fn movable(&self) -> Vec<&'a Shard> {
        let is_free = |it: &&Shard| it.moving.is_none() && !it.is_busy && !it.is_splitting;
        let works = |shard: &&Shard| self.layout.has_majority_up(&shard.placement.servers);
        self.shards.iter().filter(is_free).filter(works).collect()
    }

    /// Whether the nodes that a shard is on could take part in another move.
    fn has_budget(&self, shard: &Shard) -> bool {
        shard.placement.servers.iter().all(|it| self.moves.get(it) < Some(&MOVES_PER_NODE_MAX))
    }

    fn begin_on(&mut self, shard: &Shard, servers: Vec<NodeId>, reason: Reason) {
        let (now, wanted) = (&shard.placement, shard.replicas_wanted);
        let is_unfit = |node| !shard.fits_on(node, &self.layout, reason);
        self.begin(shard, self.layout.with_replicas(servers, now, wanted, &is_unfit), reason);
    }

    /// A move whose nodes are busy waits its turn, and does not settle for a worse place.
    fn begin(&mut self, shard: &Shard, to: Placement, reason: Reason) {
        let rivals = if reason == Reason::Repair { &self.repairs } else { &self.moves };
        let is_busy = |node: &NodeId| rivals.get(node) >= Some(&MOVES_PER_NODE_MAX);
        let fits = to.nodes().into_iter().all(|node| shard.fits_on(node, &self.layout, reason));
        if fits && !self.parties(shard, &to).iter().any(is_busy) {
            self.engage(shard, &to, reason);
            self.commit(shard, to, reason);
        }
    }

    fn parties(&self, shard: &Shard, to: &Placement) -> Vec<NodeId> {
        let mut parties = union(&shard.placement.servers, &to.newcomers(&shard.placement));
        parties.retain(|&node| !self.layout.presence(node).is_down);
        parties
    }

    fn engage(&mut self, shard: &Shard, to: &Placement, reason: Reason) {
        let repairs = usize::from(reason == Reason::Repair);
        self.repairs_under_way += repairs;
        for node in to.newcomers(&shard.placement) {
            self.layout.take_headroom(node, shard.disk_bytes);
        }
        for node in self.parties(shard, to) {
            *self.moves.entry(node).or_default() += 1;
            *self.repairs.entry(node).or_default() += repairs;
        }
    }

    fn commit(&mut self, shard: &Shard, to: Placement, reason: Reason) {
        self.layout.remove(shard.destination(), shard.weight());
        self.layout.add(&to, shard.weight());
        self.steps.push(Step { shard: shard.id, to, reason });
    }
}

/// Whether there are any, and all are so.
fn are_all(nodes: &[NodeId], is_so: impl Fn(NodeId) -> bool) -> bool {
    !nodes.is_empty() && nodes.iter().copied().all(is_so)
}

/// The nodes whose burdens a split is changing. Nothing is decided by those until they are known.
pub(super) fn nodes_in_flux(shards: &[Shard]) -> BTreeSet<NodeId> {
    let changing = shards.iter().filter(|it| (it.is_splitting || it.is_unmeasured) && !it.is_down);
    changing.flat_map(|shard| shard.placement.nodes()).collect()
}

/// The members that the MetaStore should have, if not these.
pub(super) fn meta_members(
    layout: &Layout,
    now: &[NodeId],
    dead: &BTreeSet<NodeId>,
    may_improve: bool,
) -> Option<Vec<NodeId>> {
    let must_go = |node| layout.presence(node).is_leaving || dead.contains(&node);
    let fits = |node| now.contains(&node) || layout.fits(node, 0, Priority::Coordination);
    let kept = layout.members_to_keep(now, &must_go, &fits);
    let mended = layout.mend_group(now, &|it| (must_go(it) && !kept.contains(&it)) || !fits(it));
    if mended != now {
        return Some(mended);
    } else if let Some(spread) = layout.spread_over_zones(now, &fits) {
        return Some(spread);
    }
    let spread = || layout.spread_group(now, |node| layout.is_open(node) && fits(node));
    let is_sound = now.iter().all(|&node| layout.is_open(node));
    // It makes way for an instance, since it has no clients that would have to reconnect.
    let make_way = || {
        let mut contested = now.iter().filter(|&&node| layout.is_contested(node));
        contested.find_map(|&member| layout.vacate(now, &[member], fits))
    };
    (may_improve && is_sound).then(|| spread().or_else(make_way))?
}

#[cfg(test)]
mod properties;
#[cfg(test)]
pub(super) mod tests;

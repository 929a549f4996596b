//! Decides a recovery from the map and a survey. Nothing here does I/O or reads a clock.
//!
//! ```text
//! links     extends a chain by the segments whose headers the servers have
//! splits    finds the splits that the map lacks, or has only in part
//! histories finds the stores that come from a history which the shard has left
//! ```
//!
//! Each range of hashes goes on from its shard's furthest sound store. Failing that, it goes on from a
//! *stand-in*: a copy of the nearest ancestor's store that still owns the range.

mod histories;
mod links;
mod splits;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use stratum_log::{Chain, Salt, SegmentNumber};
use stratum_loglets::local;
use stratum_stack::{Eras, StoredState, TokenFloor};
use stratum_types::{LogId, NodeId, Position};

pub(super) use self::splits::FoundSplit;
use super::survey::Survey;
use super::{GAP, list_nodes};
use crate::Purpose;
use crate::map::{Map, ShardRecord};
use crate::placement::union;

/// More entries than a log can take while it is sealed once more.
pub(super) const REPEAT_GAP: u64 = GAP / 1000;

/// Some of one shard's stores, each with its node.
type Stores<'a> = Vec<(NodeId, &'a StoredState)>;

#[derive(Default)]
pub(super) struct Plan {
    pub shards: BTreeMap<LogId, ShardPlan>,
    /// The shards that need an operator's choice first, each with the reason.
    pub refusals: BTreeMap<LogId, String>,
    /// To be recorded in this order. Their children are in the next plan.
    pub splits: Vec<FoundSplit>,
    /// The highest of any store.
    pub token_floor: TokenFloor,
    pub caveats: Vec<String>,
}

pub(super) struct ShardPlan {
    /// With every segment that could be linked.
    pub chain: Chain,
    /// How many positions to skip after it.
    pub gap: u64,
    /// No disk has heard of a later one.
    pub highest_segment: SegmentNumber,
    /// Whether its local log must become a native one, since another node has a part in it.
    pub becomes_native: bool,
    /// The nodes that must be replicas while it is recovered.
    pub replicas: Vec<NodeId>,
    /// Those that its next era must know: the map's, its stores' and its sources'.
    pub eras: Vec<Eras>,
    /// The nodes whose stores must not be chosen.
    pub passed_over: Vec<NodeId>,
    /// Its ancestors that are down too, nearest first, if it has no store of its own or one of theirs
    /// could stand in for it.
    pub awaits: Vec<LogId>,
    /// The stores that a stand-in can be copied from, furthest first.
    pub sources: Vec<Source>,
    /// The stores of ancestors that serve, which have its rows. Each must have a replica meanwhile.
    pub old_stores: Vec<(LogId, NodeId)>,
}

#[derive(Clone, Copy)]
pub(super) struct Source {
    pub ancestor: LogId,
    pub node: NodeId,
    pub position: Position,
}

impl Plan {
    /// `played` are the shards whose replicas had played out before the survey. `salt` is for the log
    /// of a child of which no header is left.
    pub fn new(
        map: &Map,
        survey: &Survey,
        down: &BTreeSet<LogId>,
        played: &BTreeSet<LogId>,
        salt: Salt,
    ) -> Self {
        let stores = survey.values().flat_map(|disk| disk.stores.values().flatten());
        let token_floor = stores.map(|it| it.token_floor).max().unwrap_or_default();
        let mut plan = Self { token_floor, ..Self::default() };
        plan.caveats.extend(unsurveyed_nodes(map, survey, down));
        let mut finder = splits::Finder::new(map, survey, down, salt);
        for &shard in down {
            let planned =
                ShardPlan::new(map, survey, down, shard, &mut plan.caveats).and_then(|own| {
                    Ok((finder.next_splits(shard, &own.chain, played.contains(&shard))?, own))
                });
            match planned {
                Ok((splits, own)) => {
                    plan.splits.extend(splits);
                    plan.shards.insert(shard, own);
                }
                Err(why) => _ = plan.refusals.insert(shard, why),
            }
        }
        plan
    }

    /// The shards that must be restarted together, each group with its ancestors first.
    pub fn groups(&self) -> Vec<Vec<LogId>> {
        // Each shard's topmost ancestor in its group, and how many lie above it there.
        let mut places = BTreeMap::from_iter(self.shards.keys().map(|&it| (it, (it, 0))));
        for (shard, plan) in &self.shards {
            let Some(&top) = plan.awaits.last() else { continue };
            let line = plan.awaits.iter().rev().chain([shard]);
            places.extend(line.enumerate().map(|(depth, &it)| (it, (top, depth))));
        }
        let mut shards = Vec::from_iter(places.keys().copied());
        shards.sort_by_key(|shard| places[shard]);
        shards.chunk_by(|a, b| places[a].0 == places[b].0).map(Vec::from).collect()
    }
}

impl ShardPlan {
    fn new(
        map: &Map,
        survey: &Survey,
        down: &BTreeSet<LogId>,
        shard: LogId,
        caveats: &mut Vec<String>,
    ) -> Result<Self, String> {
        let (record, known) = (&map.shards[&shard], &map.chains[&shard]);
        let (mut chain, stores) = (known.clone(), stores_of(survey, shard));
        if record.may_be_stale {
            let foreign = histories::unlinkable(map, shard, &stores)?;
            chain = links::link(shard, Some(known), survey, &foreign, caveats)?.unwrap_or(chain);
        }
        let given_up = histories::given_up(map, shard, &chain, stores.clone())?;
        caveats.extend(given_up.iter().map(|(node, store)| {
            format!(
                "{shard} does not go on from the store of {node}, at {}. That is of a history which the \
                 shard has left. If its replica has stopped, move stores/{shard} away there",
                store.position
            )
        }));
        let furthest = stores.iter().map(|it| it.1.position).max().unwrap_or_default();
        let written = survey.values().filter_map(|disk| Some(disk.logs.get(&shard)?.last_written));
        let numbers = written.chain(stores.iter().map(|it| it.1.segment.number));

        // A child's positions begin past those of every store that owned its range before it. So a
        // stand-in, which keeps its source's position, is the only store that a source can beat.
        let ancestors = Vec::from_iter(map.ancestors(shard).filter(|it| down.contains(it)));
        let has_unusable =
            survey.values().any(|disk| matches!(disk.stores.get(&shard), Some(None)));
        let has_better =
            |it| sources_for(map, survey, shard, &[it]).iter().any(|it| it.position > furthest);
        let searched = map.ancestors(shard).filter(|&it| down.contains(&it) || has_better(it));
        let mut sources = sources_for(map, survey, shard, &Vec::from_iter(searched));
        let is_storeless = has_unusable && stores.is_empty()
            || furthest <= sources.first().map(|it| it.position).unwrap_or_default();
        // Its own store may be the only one, and be lost before it is copied. The sources must outlast that.
        let awaits = if is_storeless || !sources.is_empty() { ancestors } else { Vec::new() };
        sources.retain(|it| it.position > furthest && !has_unusable);

        let mut replicas = holders_of(survey, shard);
        if chain.live() != known.live() {
            replicas = union(&replicas, &chain.home().config.servers);
        }
        // A fork needs a replica of both shards on one node.
        replicas = union(&replicas, &Vec::from_iter(sources.iter().map(|it| it.node)));
        let mut old_stores = Vec::from_iter(sources.iter().map(|it| (it.ancestor, it.node)));
        for ancestor in map.ancestors(shard).filter(|_| stores.is_empty()) {
            let mut holding = eligible_stores(map, survey, ancestor);
            holding.retain(|(_, store)| map.holds_rows_of(ancestor, store, shard));
            old_stores.extend(holding.iter().map(|&(node, _)| (ancestor, node)));
        }
        replicas = union(&replicas, &Vec::from_iter(old_stores.iter().map(|it| it.1)));
        old_stores.retain(|(ancestor, _)| !down.contains(ancestor));
        if let Some(&parent) = awaits.first().filter(|_| is_storeless) {
            replicas = union(
                &union(&replicas, &map.shards[&parent].replicas),
                &holders_of(survey, parent),
            );
        }
        let live = &chain.live().config;
        let becomes_native =
            live.kind == local::KIND && replicas.iter().any(|it| !live.servers.contains(it));
        if becomes_native {
            caveats.push(format!(
                "{shard} goes on with a native log, since other nodes have stores of it and cannot play \
                 a local one. `stratum log switch` makes it local again"
            ));
        }
        let copied = sources.iter().filter_map(|it| survey[&it.node].stores[&it.ancestor].as_ref());
        let eras = stores.iter().map(|it| it.1).chain(copied).map(|it| it.eras.clone());
        Ok(Self {
            eras: eras.chain([record.eras.clone()]).collect(),
            becomes_native,
            gap: gap_after(record, &chain, furthest),
            highest_segment: numbers.max().unwrap_or_default(),
            chain,
            replicas,
            passed_over: given_up.iter().map(|it| it.0).collect(),
            awaits,
            sources,
            old_stores,
        })
    }
}

/// The shards of the map that are `down` or flagged, and the other half of any unfinished split of theirs.
pub(super) fn affected_shards(map: &Map, mut down: BTreeSet<LogId>) -> BTreeSet<LogId> {
    down.extend(map.shards.keys().filter(|&&shard| map.is_recovering(shard)));
    for split in map.shards.values().filter_map(|record| record.lineage.split.as_ref()) {
        let halves = [split.parent, split.fork.child];
        if halves.iter().any(|half| down.contains(half)) {
            down.extend(halves);
        }
    }
    down.retain(|shard| map.shards.contains_key(shard) && map.chains.contains_key(shard));
    down
}

/// A bare log gets no gap, since it has no store that could skip one.
pub(super) fn full_gap(record: &ShardRecord) -> u64 {
    if matches!(record.purpose, Purpose::Bare(_)) { 0 } else { GAP }
}

/// The log goes on a whole gap past its `furthest` store too.
fn gap_after(record: &ShardRecord, chain: &Chain, furthest: Position) -> u64 {
    let start = chain.live().start;
    // An attempt that was cut short has left a gap, and nothing has served since. But that attempt's
    // order to skip may yet be obeyed.
    if !record.may_be_stale && chain.trimmed().max(furthest) + GAP <= start {
        return full_gap(record).min(REPEAT_GAP);
    }
    full_gap(record) + (furthest.max(start) - start)
}

/// Those that are not empty and can be used, by segment and then by position, with the furthest last.
fn stores_of(survey: &Survey, shard: LogId) -> Stores<'_> {
    let all =
        survey.iter().filter_map(|(&node, disk)| Some((node, disk.stores.get(&shard)?.as_ref()?)));
    let mut stores = Vec::from_iter(all.filter(|(_, store)| store.position > Position::ZERO));
    stores.sort_by_key(|(_, store)| (store.segment.number, store.position));
    stores
}

/// Like [`stores_of`], without the stores of a history that the shard has left.
fn eligible_stores<'a>(map: &Map, survey: &'a Survey, shard: LogId) -> Stores<'a> {
    let mut stores = stores_of(survey, shard);
    let given_up = histories::given_up(map, shard, &map.chains[&shard], stores.clone());
    stores
        .retain(|(node, _)| given_up.as_ref().is_ok_and(|all| all.iter().all(|it| it.0 != *node)));
    stores
}

fn holders_of(survey: &Survey, shard: LogId) -> Vec<NodeId> {
    survey
        .iter()
        .filter(|(_, disk)| disk.stores.contains_key(&shard))
        .map(|(&node, _)| node)
        .collect()
}

/// The stores that still own the range of `shard`, of the nearest of `ancestors` that has any.
fn sources_for(map: &Map, survey: &Survey, shard: LogId, ancestors: &[LogId]) -> Vec<Source> {
    for &ancestor in ancestors {
        let mut stores = eligible_stores(map, survey, ancestor);
        stores.retain(|(_, store)| map.can_stand_in(ancestor, store, shard));
        stores.sort_by_key(|(_, store)| Reverse(store.position));
        if !stores.is_empty() {
            return stores
                .iter()
                .map(|&(node, it)| Source { ancestor, node, position: it.position })
                .collect();
        }
    }
    Vec::new()
}

fn unsurveyed_nodes(map: &Map, survey: &Survey, down: &BTreeSet<LogId>) -> Option<String> {
    let is_missed = |node: &&NodeId| !survey.contains_key(node) && !map.roll.is_leaving(**node);
    let missed = list_nodes(map.nodes.keys().filter(is_missed));
    let is_being_linked = |shard| map.shards[shard].may_be_stale && map.chains[shard].is_doubted();
    (!missed.is_empty() && down.iter().any(is_being_linked)).then(|| {
        format!(
            "{missed} did not run when the logs were searched. If no map had a log's last seal, the \
             later entries that only they hold are left out, even if they have started since"
        )
    })
}

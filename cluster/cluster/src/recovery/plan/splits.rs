//! Finds the splits of a shard that the map does not show as finished.
//!
//! Three things can tell of one: a plan in either half's record, the parent's store, which says what it
//! gave away, and the child's store, which says what it was given. A child that only its own store
//! tells of is an *orphan*.

use std::collections::BTreeSet;

use stratum_layers::split::Fork;
use stratum_log::{Chain, Salt};
use stratum_loglets::native;
use stratum_stack::{Slice, StoredState};
use stratum_types::LogId;

use super::{eligible_stores, holders_of, links};
use crate::map::{Map, ShardRecord, SplitPlan};
use crate::placement::union;
use crate::recovery::survey::Survey;
use crate::split::{child_start, start_of_log_at};

pub(in crate::recovery) struct FoundSplit {
    pub plan: SplitPlan,
    /// The child's first record and its chain, unless it is on the map.
    pub new_child: Option<(ShardRecord, Chain)>,
}

pub(super) struct Finder<'a> {
    map: &'a Map,
    survey: &'a Survey,
    down: &'a BTreeSet<LogId>,
    salt: Salt,
    /// No shard that any map or disk knows of has a higher ID.
    last_id: u32,
}

impl<'a> Finder<'a> {
    pub fn new(map: &'a Map, survey: &'a Survey, down: &'a BTreeSet<LogId>, salt: Salt) -> Self {
        let held = survey.values().flat_map(|disk| disk.stores.keys().chain(disk.logs.keys()));
        Self {
            map,
            survey,
            down,
            salt,
            last_id: held.map(|id| id.0).fold(map.last_shard_id(), Ord::max),
        }
    }

    /// The splits of `parent` to record next, oldest first. Orphans wait until its replicas have
    /// played out, since those may yet come to the fork of an elder child.
    pub fn next_splits(
        &mut self,
        parent: LogId,
        chain: &Chain,
        has_played: bool,
    ) -> Result<Vec<FoundSplit>, String> {
        let mut forks = self.unfinished(parent);
        if forks.is_empty() {
            forks = self.ceded_by(parent);
        }
        if forks.is_empty() && has_played {
            forks = self.eldest_orphan(parent);
        }
        forks.into_iter().map(|fork| self.with_child(SplitPlan { parent, fork }, chain)).collect()
    }

    fn unfinished(&self, parent: LogId) -> Vec<Fork> {
        let mut plans = self.map.shards.values().filter_map(|record| record.lineage.split.as_ref());
        Vec::from_iter(plans.find(|plan| plan.parent == parent).map(|plan| plan.fork.clone()))
    }

    fn ceded_by(&self, parent: LogId) -> Vec<Fork> {
        let Some(store) = self.furthest_store(parent) else { return Vec::new() };
        let mut ceded = store.ownership.ceded();
        ceded.retain(|(child, _)| !self.map.shards.contains_key(child));
        let start = child_start(store.position);
        ceded
            .into_iter()
            .map(|(child, slices)| Fork { child, start, slices, first_segment: None })
            .collect()
    }

    /// A shard gives away the top of its range first. So if it still has hashes above the orphan's, it
    /// gave those to an elder child of which nothing is left. A new child then takes them.
    fn eldest_orphan(&mut self, parent: LogId) -> Vec<Fork> {
        let mut line = [parent]
            .into_iter()
            .chain(self.map.ancestors(parent))
            .filter(|it| self.down.contains(it));
        let own = line.find_map(|shard| self.furthest_store(shard));
        let stores = self.survey.values().flat_map(|disk| &disk.stores);
        let orphans = stores.filter(|(child, _)| !self.map.shards.contains_key(child));
        let orphans = orphans.filter_map(|(&child, store)| {
            // In another era, an earlier recovery went on without that child, and the parent has
            // served its rows since.
            let store = store
                .as_ref()
                .filter(|it| own.is_none_or(|own| own.eras.current == it.eras.current))?;
            Some((child, store, left_above(self.map, parent, store.ownership.inherited())?))
        });
        // IDs rise, so a child comes before its own children, and before the parent's next.
        let Some((child, store, above)) = orphans.min_by_key(|it| it.0) else { return Vec::new() };
        let (start, mut forks) = (start_of_log_at(store.position), Vec::new());
        if !above.is_empty() {
            self.last_id += 1;
            forks.push(Fork {
                child: LogId(self.last_id),
                start,
                slices: above,
                first_segment: None,
            });
        }
        forks.push(Fork {
            child,
            start,
            slices: store.ownership.inherited().to_vec(),
            first_segment: None,
        });
        forks
    }

    fn furthest_store(&self, shard: LogId) -> Option<&'a StoredState> {
        eligible_stores(self.map, self.survey, shard).pop().map(|(_, store)| store)
    }

    fn with_child(&self, plan: SplitPlan, parents: &Chain) -> Result<FoundSplit, String> {
        let (parent, Fork { child, start, .. }) = (&self.map.shards[&plan.parent], &plan.fork);
        if self.map.shards.contains_key(child) {
            return Ok(FoundSplit { plan, new_child: None });
        }
        // The next plan links it again, and gives the caveats.
        let linked =
            links::link(*child, self.map.chains.get(child), self.survey, &[], &mut Vec::new());
        let chain =
            linked.map_err(|why| format!("its child {child}: {why}"))?.unwrap_or_else(|| {
                let servers = parents.home().config.servers.clone();
                let servers = if servers.is_empty() { parent.placement().servers } else { servers };
                Chain::starting_at(*start, native::founding(servers.clone(), servers[0]), self.salt)
            });
        let record = ShardRecord {
            replicas: union(&parent.replicas, &holders_of(self.survey, plan.parent)),
            servers: parent.placement().servers,
            moving: None,
            is_recovering: true,
            may_be_stale: true,
            ..parent.child_record(plan.parent, *child, Some(plan.clone()))
        };
        Ok(FoundSplit { plan, new_child: Some((record, chain)) })
    }
}

/// What `parent` has above `slices`. `None` unless they lie in its range of each dataset that is left.
fn left_above(map: &Map, parent: LogId, slices: &[Slice]) -> Option<Vec<Slice>> {
    let mut above = None;
    for dataset in map.datasets.values().flat_map(|by_name| by_name.values()) {
        let Some(slice) = slices.iter().find(|it| it.dataset == dataset.id) else { continue };
        let (range, above) =
            (dataset.range_of(slice.last_hash), above.get_or_insert_with(Vec::new));
        if range.shard != parent || range.first_hash >= slice.first_hash {
            return None;
        }
        if range.last_hash > slice.last_hash {
            let (first_hash, last_hash) = (slice.last_hash + 1, range.last_hash);
            above.push(Slice { dataset: dataset.id, first_hash, last_hash });
        }
    }
    above
}

//! Works out which writes the surviving disks still hold, from copies of those disks. It shares no
//! code with `recover`.

use std::collections::{BTreeMap, BTreeSet};

use stratum_cluster::Stores;
use stratum_host::sim::{DiskCopy, Sim};
use stratum_loglets::storage::{Settings, Storage};
use stratum_stack::{Place, StoredState};
use stratum_types::{DataOwner, LogId, NodeId, Position, SegmentId};

use super::observer::Observations;
use crate::stack::history::CallId;
use crate::stack::stores::MemoryStores;

#[derive(Default)]
pub struct Disk {
    stores: BTreeMap<LogId, StoredState>,
    records: BTreeSet<(LogId, SegmentId, Position)>,
}

impl Disk {
    /// Opens `copy` on a machine that is no part of the cluster.
    pub async fn read(sim: &Sim, node: NodeId, copy: &DiskCopy) -> Self {
        let machine = sim.machine("examiner");
        machine.lose_power();
        machine.restore_disk(copy);
        let (host, mut disk) = (machine.boot(), Self::default());
        let stores = MemoryStores::new(&host, machine.clone(), Default::default());
        let read_stores = move || {
            let state = |shard| StoredState::of(&*stores.open(shard).expect("it is sound"));
            let shards = stores.list().expect("it is sound").into_iter();
            shards.map(|shard| (shard, state(shard).expect("it is sound"))).collect()
        };
        disk.stores = host.unblock(read_stores).await;
        let storage = Storage::open_as(host, DataOwner::blank(node), Settings::tiny()).await;
        let storage = storage.expect("it is sound");
        for (loglet, header) in storage.headers() {
            let summary = storage.summary(loglet);
            // The tail may lie beyond a recovery's gap, so holes are passed over whole.
            let mut rest = summary.trimmed..summary.tail;
            while !rest.is_empty() {
                let hole =
                    storage.first_missing(loglet, rest.clone()).unwrap_or(rest.end..rest.end);
                let held = (rest.start.0..hole.start.0).map(|offset| header.start + offset);
                disk.records.extend(held.map(|position| (loglet.log, header.id(), position)));
                rest.start = hole.end;
            }
            tracing::info!("{node} has {loglet:?} from {}: {summary:?}", header.starting_mark());
        }
        disk.stores.iter().for_each(|(id, it)| tracing::info!("{node} has {id} at {}", it.mark()));
        machine.lose_power();
        disk
    }
}

/// The disks that a recovery can use.
pub struct Survivors {
    pub disks: BTreeMap<NodeId, Disk>,
    pub trim_points: BTreeMap<LogId, Position>,
}

impl Survivors {
    /// The writes that some store has, or comes to by playing an unbroken run of surviving entries.
    pub fn recoverable(
        &self,
        seen: &Observations,
        place_of: impl Fn(CallId) -> Place,
    ) -> BTreeSet<CallId> {
        let mut recoverable = BTreeSet::new();
        for disk in self.disks.values() {
            for (&own_shard, store) in &disk.stores {
                // A child that an earlier recovery left empty has inherited nothing.
                let has_rows_of = |shard| {
                    shard == own_shard
                        || !store.ownership.inherited().is_empty()
                            && seen.descends_from(own_shard, shard)
                };
                let mut starts = vec![(own_shard, store.position)];
                while let Some((shard, from)) = starts.pop() {
                    let end = self.end_of_run(seen, disk, shard, from);
                    // A child's positions begin past its parent's, so its store has those writes too.
                    let is_reached = |&(applied_by, at): &(LogId, Position)| {
                        at < store.position && has_rows_of(applied_by)
                            || applied_by == shard && at < end
                    };
                    let reached = seen.writes.iter().filter(|it| is_reached(it.1)).map(|it| *it.0);
                    recoverable.extend(reached.filter(|&id| store.ownership.owns(place_of(id))));

                    let forks = seen.forks.iter();
                    let passed =
                        forks.filter(|(_, it)| it.0 == shard && from < it.1 && it.1 <= end);
                    starts.extend(passed.filter_map(|(&it, _)| Some((it, *seen.starts.get(&it)?))));
                }
            }
        }
        recoverable
    }

    /// Below the trim point a store plays only from its `own` disk.
    fn end_of_run(
        &self,
        seen: &Observations,
        own: &Disk,
        shard: LogId,
        from: Position,
    ) -> Position {
        let trimmed = self.trim_points.get(&shard).copied().unwrap_or_default();
        let is_held = |position| {
            let Some(segment) = seen.segment_of(shard, position) else { return false };
            let has_it = |disk: &Disk| disk.records.contains(&(shard, segment, position));
            has_it(own) || position >= trimmed && self.disks.values().any(has_it)
        };
        (from.0..).map(Position).find(|&it| !is_held(it)).expect("every log ends")
    }
}

//! Fails a node that answers pings but makes no progress: its disk hangs, or a replica is halted or
//! stuck. Only the node itself can tell, so it is the one that acts.
//!
//! It first asks its peers how [fit](fitness) they are. If one is doing better, the replica *steps
//! down*: it refuses its clients, and the shard no longer takes it for the leader, which moves the
//! lease, expiry, trimming and the backup. The node also [hands over](handover) its sequencers and
//! the MetaStore. If none is doing better then nothing changes, since no change could help.

mod fitness;
mod handover;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::join_all;
use stratum_host::{DiskPace, Instant};
use stratum_stack::Condition;
use stratum_types::{LogId, NodeId, Position};
use tokio::sync::Notify;

use self::fitness::Fitness;
use crate::Node;
use crate::shard::Hosted;

/// A stall is counted in ticks, so that a node that was itself paused does not see one.
const TICK: Duration = Duration::from_millis(500);
const TICKS_TO_STALL: u32 = 6;
/// Well below that, so that replicas which are equally stuck never look fit to each other.
const TICKS_TO_DOUBT: u32 = 2;
/// A replica waits for its disk if it lags this much while a write has taken twice as long. That is
/// cause only to hand over its sequencer, which costs clients next to nothing if it was needless.
const DISK_WAIT: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(crate) struct Stalls {
    /// Of each replica that the map puts here: what it has applied, and for how many ticks it has
    /// needed to get further, or waited for one read.
    progress: BTreeMap<LogId, (Option<Position>, u32)>,
    /// This node's own shards.
    stepped_down: BTreeSet<LogId>,
    /// Its disk hangs, or it has stepped down for worse than needing a store. It should lead
    /// nothing.
    has_failed: bool,
    /// Peers that have stepped down, and until when that is believed.
    passed_over: BTreeMap<(LogId, NodeId), Instant>,
    /// When it last gave a lead away because other work had taken its cores.
    crowded_at: Option<Instant>,
}

impl Stalls {
    fn ticks(&self, shard: LogId) -> u32 {
        self.progress.get(&shard).map_or(0, |(_, ticks)| *ticks)
    }

    pub fn has_failed(&self) -> bool {
        self.has_failed
    }
}

impl Node {
    /// It is a hint, which others hear of within a second.
    pub(crate) fn has_stepped_down(&self, shard: LogId, node: NodeId) -> bool {
        let stalls = self.stalls().lock();
        match node == self.id() {
            true => stalls.stepped_down.contains(&shard),
            false => stalls.passed_over.contains_key(&(shard, node)),
        }
    }

    /// Why this node cannot write its log, if it cannot.
    pub(crate) fn disk_failure(&self) -> Option<String> {
        let hung = "its disk hangs; check the disk, and the node will resume by itself";
        let failure = self.storage().failure().borrow().as_ref().map(ToString::to_string);
        failure.or_else(|| self.is_disk_hung().then(|| hung.into()))
    }

    fn is_disk_hung(&self) -> bool {
        self.host().disk_pace() == DiskPace::Hung
    }

    pub(crate) async fn watch_for_stalls(&self) {
        let stalled = Notify::new();
        let watching = async {
            loop {
                self.host().tick(TICK).await;
                if self.look_for_stalls().await {
                    stalled.notify_one();
                }
            }
        };
        let watching_disk = async {
            loop {
                self.host().until_write_takes(2 * DISK_WAIT).await;
                let shards = Vec::from_iter(self.hosted().borrow().keys().copied());
                if shards.into_iter().any(|shard| self.waits_for_disk(shard)) {
                    stalled.notify_one();
                }
                self.host().sleep(DISK_WAIT / 2).await;
            }
        };
        futures::join!(watching, watching_disk, self.hand_over_when(&stalled));
    }

    fn waits_for_disk(&self, shard: LogId) -> bool {
        self.host().write_wait() >= 2 * DISK_WAIT
            && self.replica(shard).is_some_and(|it| it.lag() >= DISK_WAIT)
    }

    /// Returns whether there may be something to hand over.
    async fn look_for_stalls(&self) -> bool {
        let (hosted, is_hung) = (self.hosted().borrow().clone(), self.is_disk_hung());
        let stalled = self.note_progress(&hosted, is_hung);
        let stepped_down = join_all(stalled.into_iter().map(|shard| self.consult_replicas(shard)));
        let stepped_down = BTreeSet::from_iter(stepped_down.await.into_iter().flatten());

        let (mut has_failed, mut is_far_behind) = (is_hung, false);
        for (shard, hosted) in &hosted {
            let Ok(Some(replica)) = &hosted.replica else { continue };
            let status = replica.status();
            // Such a replica refuses its clients already, and the log must be kept for it.
            let awaits_store = matches!(
                status.borrow().condition(),
                Condition::NeedsSnapshot { .. } | Condition::Loading | Condition::Mismatched(_)
            );
            let is_stuck = stepped_down.contains(shard) && !awaits_store;
            replica.set_stepped_down(is_stuck && status.borrow().view().is_ok());
            has_failed |= is_stuck;
            is_far_behind |= replica.is_far_behind();
        }
        let stalls = &mut *self.stalls().lock();
        for shard in stepped_down.difference(&stalls.stepped_down) {
            tracing::warn!(
                "this replica of {shard} makes no progress, and leaves it to the others"
            );
            self.host().mark("stall.stepped_down");
        }
        (stalls.stepped_down, stalls.has_failed) = (stepped_down, has_failed);
        has_failed || is_far_behind || !stalls.stepped_down.is_empty()
    }

    /// Returns the shards whose replicas here are stalled.
    fn note_progress(&self, hosted: &BTreeMap<LogId, Hosted>, is_hung: bool) -> Vec<LogId> {
        let mut progress = BTreeMap::new();
        for (&shard, hosted) in hosted.iter().filter(|(shard, _)| self.is_replica_of(**shard)) {
            let replica = hosted.replica.as_ref().ok().and_then(Option::as_ref);
            let applied = replica.and_then(|it| Some(it.status().borrow().view().ok()?.position()));
            let has_work = applied.is_none() || replica.is_some_and(|it| !it.lag().is_zero());
            let before = self.stalls().lock().progress.get(&shard).copied();
            // A disk may hang for reads alone, and then entries are still applied.
            let read_hangs = replica.is_some_and(|it| it.is_read_overdue());
            let stuck = before.filter(|(earlier, _)| read_hangs || has_work && applied <= *earlier);
            progress
                .insert(shard, (applied, stuck.map_or(0, |(_, ticks)| ticks.saturating_add(1))));
        }
        let (now, stalls) = (self.host().now(), &mut *self.stalls().lock());
        stalls.passed_over.retain(|_, until| now < *until);
        stalls.progress = progress;
        let shards = stalls.progress.keys().copied();
        shards.filter(|&shard| is_hung || stalls.ticks(shard) >= TICKS_TO_STALL).collect()
    }

    /// Returns `shard` if its stalled replica here is to be stepped down. It stays so until it
    /// moves.
    async fn consult_replicas(&self, shard: LogId) -> Option<LogId> {
        let replicas = self.placed_replicas(shard);
        let answers = self.ask_fitness(&replicas, Some(shard)).await;
        let has_better = answers.values().any(|fitness| *fitness >= Fitness::FailedElsewhere);
        (has_better || self.has_stepped_down(shard, self.id())).then_some(shard)
    }

    /// A bare log has none.
    pub(crate) fn placed_replicas(&self, shard: LogId) -> Vec<NodeId> {
        let record = self.map().shards.get(&shard).map(|record| record.replicas.clone());
        record.filter(|_| self.runs_stack(shard)).unwrap_or_default()
    }

    fn is_replica_of(&self, shard: LogId) -> bool {
        self.placed_replicas(shard).contains(&self.id())
    }
}

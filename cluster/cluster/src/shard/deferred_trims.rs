//! When a node may drop records of a shard's log from its disk.
//!
//! Its own store may lack those entries, and the stores that a trim relied on may have been lost before
//! this node heard of it. So a replica drops no record that its own flushed store lacks. A store that
//! cannot come that far keeps its records until it has since been seen that another past the trim is left.

use std::time::Duration;

use stratum_log::Chain;
use stratum_loglets::{TrimDeferral, native};
use stratum_services::trim::Trim;
use stratum_stack::{Priority, ReplicaState};
use stratum_types::{LogId, Position};

use super::log::is_before_gap;
use crate::Node;
use crate::placement::majority;

const FLUSH_WAIT: Duration = Duration::from_millis(500);
const RECHECK_PAUSE: Duration = Duration::from_millis(500);
const SURVEY_WAIT: Duration = Duration::from_millis(500);
const SWEEP_PAUSE: Duration = Duration::from_secs(2);

impl Node {
    /// It must run on after the log has left this node, since the store may stay longer.
    pub(super) async fn keep_approving_trims(self, shard: LogId, deferral: TrimDeferral) {
        loop {
            deferral.approve_after(self.until_records_may_go(shard)).await;
        }
    }

    /// Carries out the trims of the logs that left this node while it was away, and so are never opened here.
    pub(crate) async fn drop_records_left_behind(&self) {
        let mut changes = self.map_changes();
        loop {
            let logs = Vec::from_iter(self.map().chains.keys().copied());
            let stale = Vec::from_iter(logs.into_iter().filter_map(|it| self.left_behind(it)));
            if stale.is_empty() {
                let _ = changes.changed().await;
            }
            for (shard, chain) in stale {
                // A store goes first, once every replica has one that is up to date.
                if !self.may_have_store(shard).await {
                    self.loglets().drop_trimmed_segments(shard, &chain);
                }
            }
            self.host().sleep(SWEEP_PAUSE).await;
        }
    }

    fn left_behind(&self, shard: LogId) -> Option<(LogId, Chain)> {
        let map = self.map();
        let chain = map.chains.get(&shard).filter(|chain| {
            self.loglets().holds_trimmed_segments(shard, chain)
                && !map.puts_log_on(shard, self.id())
        });
        let chain = chain?.clone();
        drop(map);
        (!self.is_recovering(shard, &chain) && !self.is_quarantined(shard))
            .then_some((shard, chain))
    }

    async fn until_records_may_go(&self, shard: LogId) {
        let mut trimmed = None;
        while (self.is_listed_as_replica(shard) || self.may_have_store(shard).await)
            && !self.needs_the_room(shard).await
            && !self.is_trim_backed(shard, &mut trimmed).await
        {
            self.host().mark("cluster.trim_deferred");
            self.host().sleep(RECHECK_PAUSE).await;
        }
    }

    /// A disk that is short of room keeps nothing, since the log may be down for want of that room. But
    /// no room brings back a log whose servers are mostly gone.
    async fn needs_the_room(&self, shard: LogId) -> bool {
        if self.disk_budget().last_headroom().fits(0, Priority::Data) {
            return false;
        }
        let Some(chain) = self.log(shard).map(|log| log.chain()) else { return true };
        let (live, peers) = (&chain.live().config, self.peers());
        let is_down = |node| peers.health(node).is_down();
        let loglets = vec![(shard, live.clone())];
        let mut waits = native::waits(peers, loglets, |it| !is_down(it), SURVEY_WAIT).await;
        let lost = waits.remove(&shard).unwrap_or_default().lost;
        let gone = live.servers.iter().filter(|&it| is_down(*it) || lost.contains(it)).count();
        gone < majority(live.servers.len()) && !self.is_recovering(shard, &chain)
    }

    fn is_listed_as_replica(&self, shard: LogId) -> bool {
        self.map().shards.get(&shard).is_some_and(|it| it.replicas.contains(&self.id()))
    }

    async fn may_have_store(&self, shard: LogId) -> bool {
        self.replica(shard).is_some()
            || self.list_stores().await.ok().is_none_or(|stores| stores.contains(&shard))
    }

    /// An ordinary trim relies on most replicas' stores, and a log that answers a barrier outside a
    /// recovery has most of its disks. A recovery's trim relies on one store, so only a copy here will do.
    ///
    /// `trimmed` keeps the trim point as it was first seen, or a slow replica might never reach it.
    async fn is_trim_backed(&self, shard: LogId, trimmed: &mut Option<Position>) -> bool {
        let Some(barrier) = self.log(shard).map(|log| log.barrier()) else { return false };
        let Ok(tail) = barrier.await else { return false };
        let Some(chain) = self.log(shard).map(|log| log.chain()) else { return false };
        if self.is_recovering(shard, &chain) {
            return false;
        }
        let Some(replica) = self.replica(shard) else {
            return !self.is_listed_as_replica(shard);
        };
        // The records may be what keeps its snapshot from fitting.
        if replica.status().borrow().state() == ReplicaState::NeedsRoom {
            return !replica.stored_state().await.is_ok_and(|it| is_before_gap(it.position, tail));
        }
        self.has_flushed(shard, *trimmed.get_or_insert(chain.trimmed())).await
    }

    /// Whether this node's replica durably has all entries below `trimmed`. It waits a moment for a flush.
    pub(crate) async fn has_flushed(&self, shard: LogId, trimmed: Position) -> bool {
        let Some(replica) = self.replica(shard) else { return false };
        let Some(trim) = replica.service::<Trim>() else { return true };
        self.host().timeout(FLUSH_WAIT, trim.until_flushed(trimmed)).await.is_ok()
    }
}

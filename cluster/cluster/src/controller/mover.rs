//! Carries out the move that a shard's record names.
//!
//! The shard grows before it shrinks, and every step may be taken again, so any controller can go
//! on from wherever another stopped. Only the last step gives a copy up, and it is a swap that
//! fails unless the record still names this very move.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use stratum_host::Instant;
use stratum_log::{Chain, Change, MetaStore, SegmentNumber, chain_key};
use stratum_loglets::{local, native};
use stratum_types::{LogId, NodeId};

use super::MOVE_TIME_MAX;
use crate::admin::unavailable;
use crate::map::{Key, Move, Reason, ShardRecord};
use crate::placement::majority;
use crate::{AdminError, Node};

const CHECK_PAUSE_MIN: Duration = Duration::from_millis(20);
const CHECK_PAUSE_MAX: Duration = Duration::from_secs(1);
const RETRY_PAUSE: Duration = Duration::from_millis(500);
/// A node whose disk hangs never answers, and must not keep the others from being asked again. One
/// that is only slow gets twice as long each time.
const ANSWER_WAIT_MIN: Duration = Duration::from_secs(5);
const ANSWER_WAIT_MAX: Duration = Duration::from_secs(600);

/// The newcomers that a move is waiting for.
type Unready = Mutex<Vec<NodeId>>;

pub(super) struct Progress {
    /// When the move began, or its shard was last down, which is no fault of the newcomers.
    since: Instant,
    unready: Arc<Unready>,
}

impl Progress {
    pub fn new(now: Instant) -> Self {
        Self { since: now, unready: Arc::default() }
    }

    pub fn unready(&self) -> Arc<Unready> {
        self.unready.clone()
    }

    /// The newcomers that have held the move up for too long. Their time then starts over.
    pub fn overdue(&mut self, now: Instant, is_shard_down: bool) -> Vec<NodeId> {
        let is_late = !is_shard_down && now - self.since > MOVE_TIME_MAX;
        if is_shard_down || is_late {
            self.since = now;
        }
        if is_late { self.unready.lock().clone() } else { Vec::new() }
    }
}

impl Node {
    /// Tries until the move is over. If it cannot be, the planner puts another in its place.
    ///
    /// A mover that follows another `must_seal` the log even where it is, which voids that one's orders.
    pub(super) async fn finish_move(
        self,
        shard: LogId,
        moving: Move,
        must_seal: bool,
        unready: Arc<Unready>,
    ) {
        while let Err(why) = self.try_moving(shard, &moving, must_seal, &unready).await {
            tracing::warn!("cannot move {shard} yet: {why}");
            self.host().sleep(self.host().jitter(RETRY_PAUSE)).await;
        }
    }

    async fn try_moving(
        &self,
        shard: LogId,
        moving: &Move,
        must_seal: bool,
        unready: &Unready,
    ) -> Result<(), AdminError> {
        let Move { to, reason, .. } = moving;
        let is_current = |record: &ShardRecord| record.moving.as_ref() == Some(moving);
        // Only its owner can follow a local loglet, so there the log goes first.
        let live = self.read_chain(shard).await?.live().config.clone();
        if live.kind != local::KIND {
            self.until_ready(shard, moving, &to.replicas, SegmentNumber::ZERO, unready).await;
            self.host().mark("move.replicas_ready");
        }

        // A controller that was paused must not send the log back to where it once was going.
        let mut chain = self.read_chain(shard).await?;
        if !self.read_shard(shard).await.map_err(unavailable)?.is_some_and(|it| is_current(&it)) {
            return Ok(());
        }
        if let Some(change) = self.log_change(&chain, moving, must_seal) {
            self.replace_segment(shard, chain.live().number, change).await?;
            self.host().mark("move.log_moved");
            chain = self.read_chain(shard).await?;
        }
        // A mere log server never opens a log that is all on an outside engine.
        let is_outside = chain.home().config.servers.is_empty();
        let holders = if is_outside { to.replicas.clone() } else { to.nodes() };
        self.until_ready(shard, moving, &holders, chain.live().number, unready).await;

        if !has_servers(&self.read_chain(shard).await?, moving) {
            return Err(unavailable("its log was sent elsewhere meanwhile"));
        }
        let arrive = |record: Option<ShardRecord>| Some(record.filter(is_current)?.arrived());
        if self.update(Key::Shard(shard), arrive).await.map_err(unavailable)? {
            tracing::info!("{shard} is now on {:?} ({reason})", to.nodes());
            self.host().mark("move.finished");
            self.host().metrics().counter("shard_moves", "Moves that this node finished").inc();
        }
        Ok(())
    }

    pub(crate) async fn read_chain(&self, shard: LogId) -> Result<Chain, AdminError> {
        let register = self.meta().read(&chain_key(shard)).await.map_err(unavailable)?;
        Chain::decode(&register.value).map_err(unavailable)
    }

    fn log_change(&self, chain: &Chain, moving: &Move, must_seal: bool) -> Option<Change> {
        let (Move { to, reason, .. }, live) = (moving, &chain.live().config);
        // Clients and the lease follow the sequencer, so it had better have a replica.
        let is_fit = |node: &NodeId| {
            to.servers.contains(node)
                && to.replicas.contains(node)
                && !self.peers().health(*node).is_down()
        };
        let needs_telling = live.kind == native::KIND && to.replicas.len() < to.servers.len();
        let sequencer = live.sequencer.iter().chain(&to.replicas).copied().find(is_fit);
        let sequencer = sequencer.filter(|_| needs_telling);
        let is_met =
            has_servers(chain, moving) && (sequencer.is_none() || sequencer == live.sequencer);
        let change = Change::because(format!("the shard was moved ({reason})"));
        let is_due = !is_met || (must_seal && !live.servers.is_empty());
        is_due.then(|| Change { servers: Some(to.servers.clone()), sequencer, ..change })
    }

    /// Waits until those of `nodes` that are new to the shard, and a majority of its log servers
    /// and of its replicas, hold all that they should. The rest are no worse off than they were.
    /// An operator has named every node, and so every one that is up is waited for.
    async fn until_ready(
        &self,
        shard: LogId,
        moving: &Move,
        nodes: &[NodeId],
        since: SegmentNumber,
        unready: &Unready,
    ) {
        let Move { from, to, reason, .. } = moving;
        let (newcomers, quorum) = (to.newcomers(from), majority(to.servers.len()));
        let is_down = |node| self.peers().health(node).is_down();
        let (mut ready, mut pause, mut wait) = (BTreeMap::new(), CHECK_PAUSE_MIN, ANSWER_WAIT_MIN);
        loop {
            // What a node said in an earlier incarnation may be about a disk that is gone.
            ready.retain(|&node, incarnation| {
                !is_down(node) && self.peers().incarnation(node) == *incarnation
            });
            let is_awaited = |&node: &NodeId| {
                let is_needed =
                    newcomers.contains(&node) || (*reason == Reason::Operator && !is_down(node));
                is_needed && !ready.contains_key(&node)
            };
            *unready.lock() = newcomers
                .iter()
                .copied()
                .filter(|it| nodes.contains(it) && is_awaited(it))
                .collect();
            let has_quorum = |group: &[NodeId]| {
                let asked = group.iter().filter(|node| nodes.contains(node));
                asked.clone().filter(|node| ready.contains_key(node)).count()
                    >= quorum.min(asked.count())
            };
            if !nodes.iter().any(is_awaited) && has_quorum(&to.servers) && has_quorum(&to.replicas)
            {
                return;
            }
            let unasked =
                nodes.iter().filter(|&&node| !ready.contains_key(&node) && !is_down(node));
            let asking = unasked.map(async |&node| {
                let incarnation = self.peers().incarnation(node);
                let settling = self.settle(shard, node, to.replicas.contains(&node), since);
                let answer = self.host().timeout(wait, settling).await;
                answer.map(|settled| settled.is_ok().then_some((node, incarnation)))
            });
            let answers = join_all(asking).await;
            if answers.iter().any(Result::is_err) {
                wait = (wait * 2).min(ANSWER_WAIT_MAX);
            }
            let settled = Vec::from_iter(answers.into_iter().flatten().flatten());
            if settled.is_empty() {
                self.host().sleep(pause).await;
                pause = (pause + pause / 4).min(CHECK_PAUSE_MAX);
            }
            ready.extend(settled);
        }
    }
}

/// A log on an outside engine has no servers to move, once all from before the switch is trimmed.
fn has_servers(chain: &Chain, Move { to, .. }: &Move) -> bool {
    let mut servers = chain.home().config.servers.clone();
    servers.sort();
    servers == to.servers || servers.is_empty()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stuck_move_blames_only_the_newcomers_that_it_awaited_while_its_shard_served() {
        let after = |hours| Instant::default() + (MOVE_TIME_MAX + RETRY_PAUSE) * hours;
        let mut progress = Progress::new(after(0));
        assert_eq!(progress.overdue(after(1), false), []);
        progress.unready().lock().push(NodeId(7));
        assert_eq!(progress.overdue(after(2), true), []);
        assert_eq!(progress.overdue(after(2) + RETRY_PAUSE, false), []);
        assert_eq!(progress.overdue(after(3), false), [NodeId(7)]);
    }
}

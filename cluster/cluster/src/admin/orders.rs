//! What only a node of the shard can do, and getting one to do it.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use stratum_layers::checksum::Checksum;
use stratum_log::{Change, SegmentNumber};
use stratum_net::{Handler, Message, Request};
use stratum_stack::{DatasetId, DatasetState, FailureKind, StuckEntry};
use stratum_types::{LogId, NodeId, Position};

use super::{AdminError, unavailable};
use crate::Node;
use crate::recovery::{PROBE_WAIT, RecoveryStep};
use crate::split::SplitStep;

/// Long enough to digest a large store. A node that dies is given up on much sooner.
const ORDER_WAIT: Duration = Duration::from_secs(600);
/// How often a change is ordered while other seals keep coming first.
const RACES_MAX: usize = 8;

#[derive(Serialize, Deserialize)]
pub(crate) struct Order(pub LogId, pub Task);

#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Task {
    Reconfigure(Change),
    Switch {
        layer: String,
        on: bool,
        /// From [`Task::NextTurn`], or 0 before format 4.
        turn: u64,
    },
    Verify,
    /// Succeeds once the node holds all of the log, and a durable store that is up to date.
    Settle {
        is_replica: bool,
        /// Its word counts only if it has heard of this segment.
        since: SegmentNumber,
    },
    /// Succeeds if the node could answer a linearizable read, and its replica has taken a write.
    Probe,
    /// Never sent. These two keep the later variants at the numbers that format 2 gives them.
    Retired5,
    Retired6,
    Split(SplitStep),
    /// Of the database with this name.
    DescribeDatasets(String, Vec<DatasetId>),
    /// Asks which entry has halted the node's replica, if any.
    Stuck,
    Recovery(RecoveryStep),
    /// Asks for the turn of the next switch of this layer.
    NextTurn(String),
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Done {
    Plainly,
    /// Each replica's digest at that position, if it gave one.
    Verified(Position, BTreeMap<NodeId, Option<String>>),
    At(Position),
    Datasets(Vec<DatasetState>),
    Stuck {
        entry: Option<StuckEntry>,
        applied: Position,
    },
    /// Where a store stands, and whether it awaits an audit there.
    Played {
        position: Position,
        is_suspect: bool,
    },
    Turn(u64),
}

impl Message for Order {
    const NAME: &'static str = "cluster.order";
}

impl Request for Order {
    type Reply = Result<Done, AdminError>;
}

impl Node {
    /// Seals a shard's live segment and opens the next. Returns once appends flow again.
    pub async fn reconfigure(&self, shard: LogId, change: Change) -> Result<(), AdminError> {
        self.reconfigure_by(shard, || std::future::ready(Ok(change.clone()))).await
    }

    /// `plan` is asked anew for each segment that is to be sealed, so its change is no older than that.
    pub(super) async fn reconfigure_by<F: Future<Output = Result<Change, AdminError>>>(
        &self,
        shard: LogId,
        plan: impl Fn() -> F,
    ) -> Result<(), AdminError> {
        self.replicas_of(shard).await?;
        let (mut live, mut races) = (self.read_chain(shard).await?.live().number, 0);
        while let Err(why) = self.replace_segment(shard, live, plan().await?).await {
            races += 1;
            match self.read_chain(shard).await.map(|chain| chain.live().number) {
                Ok(now) if now != live && races < RACES_MAX => live = now,
                _ => return Err(why),
            }
        }
        Ok(())
    }

    /// A node that was given up on may find the order long afterwards. It is void by then.
    pub(crate) async fn replace_segment(
        &self,
        shard: LogId,
        live: SegmentNumber,
        change: Change,
    ) -> Result<(), AdminError> {
        self.check_ticket().await.map_err(unavailable)?;
        let change = Change { replaces: Some(live), ..change };
        self.delegate(shard, Task::Reconfigure(change)).await.map(drop)
    }

    pub async fn switch_layer(
        &self,
        shard: LogId,
        layer: String,
        on: bool,
    ) -> Result<(), AdminError> {
        let turn = self.next_turn(shard, &layer).await?;
        self.check_ticket().await.map_err(unavailable)?;
        self.delegate(shard, Task::Switch { layer, on, turn }).await.map(drop)
    }

    async fn next_turn(&self, shard: LogId, layer: &str) -> Result<u64, AdminError> {
        match self.delegate(shard, Task::NextTurn(layer.into())).await? {
            Done::Turn(turn) => Ok(turn),
            _ => Err(unavailable("a node gave an answer of the wrong kind")),
        }
    }

    /// Tries the shard's nodes in turn, this one first, until one is able to answer.
    pub(crate) async fn delegate(&self, shard: LogId, task: Task) -> Result<Done, AdminError> {
        let mut nodes = self.replicas_of(shard).await?;
        nodes.retain(|&node| !self.peers().health_if_watched(node).is_down());
        nodes.sort_by_key(|&node| node != self.id());
        let mut first_error = None;
        for node in nodes {
            match self.order(node, Order(shard, task.clone())).await {
                Err(error @ AdminError::Unavailable(_)) => _ = first_error.get_or_insert(error),
                answer => return answer,
            }
        }
        Err(first_error.unwrap_or_else(|| unavailable(format!("no node of {shard} answers"))))
    }

    pub(crate) async fn replicas_of(&self, shard: LogId) -> Result<Vec<NodeId>, AdminError> {
        if !self.map().shards.contains_key(&shard) {
            self.refresh_own_map().await?;
        }
        let replicas = self.map().shards.get(&shard).map(|record| record.replicas.clone());
        replicas.ok_or_else(|| {
            AdminError::NotFound(format!("there is no shard {shard}; see /v1/status"))
        })
    }

    pub(crate) async fn order(&self, node: NodeId, order: Order) -> <Order as Request>::Reply {
        self.peers().call(node, &order, ORDER_WAIT).await.map_err(unavailable)?
    }

    pub(crate) fn serve_orders(&self) -> Handler {
        let node = self.clone();
        self.peers().serve(move |_, order: Order, responder| {
            let obeying = node.clone();
            node.host().spawn(async move { responder.reply(&obeying.obey(order).await) }).detach();
        })
    }

    async fn obey(&self, Order(shard, task): Order) -> Result<Done, AdminError> {
        let not_here = |what| match self.is_quarantined(shard) {
            false => unavailable(format!("{} has no {what} of {shard}", self.id())),
            true => unavailable(format!(
                "{} has no replica of {shard}, but keeps its store as the record of lost entries. Stop \
                 that node and copy its data folder, as \"Lost entries\" in docs/runbook.md says. Then \
                 give this command again",
                self.id()
            )),
        };
        let replica = || self.replica(shard).ok_or_else(|| not_here("replica"));
        let log = || self.log(shard).ok_or_else(|| not_here("log"));
        match task {
            Task::Reconfigure(change) => log()?.reconfigure(change).await.map_err(unavailable)?,
            Task::NextTurn(layer) => {
                return replica()?.next_turn(&layer).await.map(Done::Turn).map_err(unavailable);
            }
            Task::Switch { layer, on, turn } => {
                let switched = replica()?.switch_in_turn(&layer, on, turn).await;
                switched.map_err(|failure| match failure.kind {
                    FailureKind::Invalid => AdminError::Invalid(failure.message),
                    _ => unavailable(failure),
                })?;
            }
            Task::Verify => {
                // One that is still being filled leaves it to the next.
                replica()?.catch_up().await.map_err(unavailable)?;
                let checksum =
                    replica()?.layer::<Checksum>().ok_or_else(|| not_here("checksum layer"))?;
                let verdict = checksum.verify().await;
                return Ok(Done::Verified(verdict.position, verdict.digests));
            }
            Task::Settle { is_replica, since } => {
                if log()?.chain().live().number < since {
                    return Err(not_here("news"));
                }
                self.check_shard(shard, is_replica).await.map_err(unavailable)?;
                if is_replica {
                    replica()?.flush().await.map_err(unavailable)?;
                }
                self.save_map().await?;
            }
            Task::Probe => {
                let hosted = self.hosted_shard(shard).ok_or_else(|| not_here("log"))?;
                let writer = self.runs_stack(shard).then(replica).transpose()?;
                let probed = self.host().timeout(PROBE_WAIT, hosted.probe(writer.as_ref())).await;
                let late =
                    |_| Err(hosted.readiness().outage().unwrap_or("a probe gets no answer".into()));
                probed.unwrap_or_else(late).map_err(unavailable)?;
            }
            Task::Retired5 | Task::Retired6 => {
                return Err(unavailable("give `stratum recover` to a node that has been upgraded"));
            }
            Task::Split(split_step) => self.run_split_step(shard, split_step).await?,
            Task::DescribeDatasets(database, datasets) => {
                let states = replica()?.dataset_states(&database, datasets).await;
                return states.map(Done::Datasets).map_err(unavailable);
            }
            Task::Stuck => {
                let replica = replica()?;
                let (entry, applied) = (replica.stuck_entry(), replica.furthest_applied().await);
                return Ok(Done::Stuck { entry, applied });
            }
            Task::Recovery(step) => return self.run_recovery_step(log()?, replica()?, step).await,
        }
        Ok(Done::Plainly)
    }
}

//! What a stalled, crowded or stopping node asks its peers. Nothing is sent while all is well.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use stratum_host::DiskPace;
use stratum_net::{Handler, Message, Request};
use stratum_types::{LogId, NodeId};

use super::{DISK_WAIT, TICKS_TO_DOUBT};
use crate::Node;

const ANSWER_WAIT: Duration = Duration::from_millis(300);
/// A replica that has stepped down says so at each tick, and is passed over for this long after.
const PASSED_OVER_FOR: Duration = Duration::from_secs(2);
/// A node that has given a lead away for want of cores asks for none for this long.
const CROWDED_FOR: Duration = Duration::from_secs(120);

#[derive(Serialize, Deserialize)]
struct AskFitness {
    /// `None` for the MetaStore.
    shard: Option<LogId>,
    /// The sender has stepped down from that shard.
    has_stepped_down: bool,
}

impl Message for AskFitness {
    const NAME: &'static str = "cluster.fitness";
    const IS_ROUTINE: bool = true;
}

impl Request for AskFitness {
    type Reply = Fitness;
}

/// How well a node could lead one shard, from worst to best.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Fitness {
    /// Its disk is slow or has failed, it has quarantined a log, or it is stopping.
    Unfit,
    /// It can store the log, but has no replica that makes progress.
    LogOnly,
    /// Its replica of this shard makes progress, and one of another does not. Or that replica lags, or the node was lately crowded.
    FailedElsewhere,
    Fit,
}

impl Node {
    /// The answers of those of `nodes` that give one, other than this node.
    pub(super) async fn ask_fitness(
        &self,
        nodes: &[NodeId],
        shard: Option<LogId>,
    ) -> BTreeMap<NodeId, Fitness> {
        let has_stepped_down = shard.is_some_and(|shard| self.has_stepped_down(shard, self.id()));
        let request = AskFitness { shard, has_stepped_down };
        let ask = async |&node: &NodeId| {
            Some((node, self.peers().call(node, &request, ANSWER_WAIT).await.ok()?))
        };
        let is_asked = |&&node: &&NodeId| node != self.id() && !self.peers().health(node).is_down();
        join_all(nodes.iter().filter(is_asked).map(ask)).await.into_iter().flatten().collect()
    }

    /// Whether `node` says that it could lead the shard as well as any.
    pub(crate) async fn is_fit_to_lead(&self, node: NodeId, shard: LogId) -> bool {
        let request = AskFitness { shard: Some(shard), has_stepped_down: false };
        self.peers().call(node, &request, ANSWER_WAIT).await == Ok(Fitness::Fit)
    }

    pub(crate) fn note_crowded(&self) {
        self.stalls().lock().crowded_at = Some(self.host().now());
    }

    fn was_lately_crowded(&self) -> bool {
        self.stalls().lock().crowded_at.is_some_and(|then| self.host().now() - then < CROWDED_FOR)
    }

    pub(crate) fn serve_fitness(&self) -> Handler {
        let node = self.clone();
        self.peers().serve(move |asker, AskFitness { shard, has_stepped_down }, responder| {
            if let Some(shard) = shard.filter(|_| has_stepped_down) {
                let until = node.host().now() + PASSED_OVER_FOR;
                node.stalls().lock().passed_over.insert((shard, asker), until);
            }
            responder.reply(&node.fitness(shard));
        })
    }

    fn fitness(&self, shard: Option<LogId>) -> Fitness {
        let is_prompt = self.host().disk_pace() == DiskPace::Prompt;
        let makes_progress = |shard| {
            let plays = self.replica(shard).is_some_and(|it| it.status().borrow().view().is_ok());
            plays
                && self.host().write_wait() < DISK_WAIT
                && self.stalls().lock().ticks(shard) < TICKS_TO_DOUBT
        };
        let lags = |shard| self.replica(shard).is_some_and(|it| it.is_passed_by());
        let has_lost = !self.loglets().losses().borrow().is_empty();
        if !is_prompt || self.storage().has_failed() || has_lost || self.is_leaving() {
            Fitness::Unfit
        } else if shard.is_some_and(|shard| self.runs_stack(shard) && !makes_progress(shard)) {
            Fitness::LogOnly
        } else if shard.is_some_and(lags)
            || self.was_lately_crowded()
            || self.stalls().lock().has_failed
        {
            Fitness::FailedElsewhere
        } else {
            Fitness::Fit
        }
    }
}

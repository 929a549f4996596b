//! A close look at one shard's replicas. The figures are running totals, so a rate takes two looks.

use std::time::Duration;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use stratum_layers::observe::{Observe, Timings};
use stratum_net::{Handler, Message, Request};
use stratum_types::{LogId, NodeId, Position};

use super::AdminError;
use crate::Node;

const ANSWER_WAIT: Duration = Duration::from_millis(500);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReplicaFigures {
    pub node: NodeId,
    pub applied: Position,
    /// As this replica has heard.
    pub committed: Position,
    pub lag_seconds: f64,
    pub reads_per_second: u64,
    /// From appending an entry here to its answer.
    pub answer_times: Timings,
    /// Bottom up.
    pub levels: Vec<LevelFigures>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LevelFigures {
    pub name: String,
    pub is_database: bool,
    pub is_on: bool,
    pub applied: u64,
    /// Of a sample, here and in all that is above.
    pub apply_times: Timings,
}

#[derive(Serialize, Deserialize)]
struct Inspect(LogId);

impl Message for Inspect {
    const NAME: &'static str = "cluster.inspect";
    const IS_ROUTINE: bool = true;
}

impl Request for Inspect {
    type Reply = Option<ReplicaFigures>;
}

impl Node {
    /// Of the replicas that are playing, and answer soon.
    pub async fn inspect(&self, shard: LogId) -> Result<Vec<ReplicaFigures>, AdminError> {
        let (replicas, question) = (self.replicas_of(shard).await?, Inspect(shard));
        let calls = replicas.iter().map(|&node| self.peers().call(node, &question, ANSWER_WAIT));
        Ok(join_all(calls).await.into_iter().flatten().flatten().collect())
    }

    pub(super) fn serve_inspections(&self) -> Handler {
        let node = self.clone();
        self.peers()
            .serve(move |_, Inspect(shard), responder| responder.reply(&node.figures(shard)))
    }

    fn figures(&self, shard: LogId) -> Option<ReplicaFigures> {
        let hosted = self.hosted_shard(shard)?;
        let replica = hosted.replica.ok()??;
        let applied = replica.status().borrow().view().ok()?.position();
        let observer = replica.layer::<Observe>();
        let describe = |name: &str, is_database, is_on| {
            let work = observer.as_ref().and_then(|it| it.work_of(name));
            let (applied, apply_times) = work.unwrap_or_default();
            LevelFigures { name: name.into(), is_database, is_on, applied, apply_times }
        };
        let layers = replica.layer_names().map(|(name, is_on)| describe(name, false, is_on));
        let databases = replica.database_names().map(|name| describe(name, true, true));
        Some(ReplicaFigures {
            node: self.id(),
            applied,
            committed: hosted.log.status().committed.max(applied),
            lag_seconds: replica.lag().as_secs_f64(),
            reads_per_second: hosted.load.reads_per_second,
            answer_times: observer.as_ref().map(|it| it.answer_times()).unwrap_or_default(),
            levels: layers.chain(databases).collect(),
        })
    }
}

//! The virtual log, as a stack sees it.

use async_trait::async_trait;
use bytes::Bytes;
use stratum_log::{AppendError, Unavailable, VirtualLog};
use stratum_stack::{Failure, FailureKind, Log, Members, Trimmed, Urgency};
use stratum_types::{NodeId, Position};
use tokio::sync::watch;

pub(super) struct ShardLog {
    pub log: VirtualLog,
    pub replicas: watch::Receiver<Vec<NodeId>>,
}

#[async_trait]
impl Log for ShardLog {
    fn append(&self, entry: Bytes, urgency: Urgency, failed: Box<dyn FnOnce(Failure) + Send>) {
        let on_outcome = |outcome: Result<Position, AppendError>| {
            if let Err(error) = outcome {
                failed(append_failure(error));
            }
        };
        match urgency {
            Urgency::Normal => self.log.append(entry, on_outcome),
            Urgency::Urgent => self.log.append_urgent(entry, on_outcome),
        }
    }

    async fn read(&self, from: Position, bytes_max: usize) -> Result<Vec<Bytes>, Trimmed> {
        self.log.read(from, bytes_max).await.map_err(|_| Trimmed)
    }

    fn committed(&self) -> Position {
        self.log.committed()
    }

    async fn barrier(&self) -> Result<Position, Failure> {
        self.log.barrier().await.map_err(unavailable)
    }

    fn check(&self) -> Result<(), Failure> {
        self.log.outage().map_or(Ok(()), |why| Err(unavailable(why)))
    }

    async fn trim(&self, before: Position) -> Result<(), Failure> {
        self.log.trim(before).await.map_err(unavailable)
    }

    fn trimmed(&self) -> Position {
        self.log.trimmed()
    }

    fn members(&self) -> Members {
        let (chain, replicas) = (self.log.chain(), self.replicas.borrow().clone());
        let live = &chain.live().config;
        let sequencer = live.sequencer.filter(|sequencer| replicas.contains(sequencer));
        let leader = sequencer.or(replicas.first().copied()).unwrap_or(NodeId(0));
        Members { leader, quorum: live.servers.len() / 2 + 1, replicas }
    }
}

fn append_failure(error: AppendError) -> Failure {
    let kind = match error {
        AppendError::TooLarge(_) => FailureKind::Invalid,
        AppendError::Overloaded => FailureKind::Overloaded,
        AppendError::Unavailable(_) => FailureKind::Unavailable,
        AppendError::OutcomeUnknown => FailureKind::OutcomeUnknown,
    };
    kind.because(error.to_string())
}

fn unavailable(why: Unavailable) -> Failure {
    append_failure(why.into())
}

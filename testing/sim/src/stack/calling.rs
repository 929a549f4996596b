//! How clients that stand in for a frontend call on nodes, and try again.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use stratum_host::Host;
use stratum_host::sim::Sim;
use stratum_layers::sessions::{SessionId, WriteId};
use stratum_stack::{Failure, FailureKind};
use stratum_types::{LogId, NodeId};
use tokio::sync::oneshot;

use super::history::CallId;
use super::workload::Stage;
use crate::ms;

/// Marked just as a node takes a read of either kind.
pub const LEASE_READ: &str = "client.lease_read";
pub const BARRIER_READ: &str = "client.barrier_read";

/// Longer than any pause, since it is the late answers that are stale.
pub const PATIENCE_MAX: Duration = ms(10_000);
const ATTEMPTS_MAX: usize = 8;

pub struct Session {
    id: SessionId,
    /// Calls number their own requests, so these have gaps.
    unsettled: Mutex<BTreeSet<CallId>>,
}

/// How a write's attempts ended.
pub enum Ending {
    /// By the last of them, just now.
    Answered,
    /// Every one was said to have changed nothing.
    Refused,
    Unknown,
}

impl Session {
    pub fn open(sim: &Sim) -> Arc<Self> {
        Arc::new(Self { id: SessionId::issue(&sim.host(), b"secret"), unsettled: Mutex::default() })
    }

    pub fn begin(&self, id: CallId) {
        self.unsettled.lock().insert(id);
    }

    fn write_id(&self, id: CallId) -> WriteId {
        let lowest = self.unsettled.lock().first().copied().unwrap_or(id);
        WriteId { session: self.id, request: id as u64, settled_below: lowest as u64 }
    }
}

impl Stage {
    /// Often whoever some replica takes to lead, which may be a paused or deposed leaseholder.
    pub fn choose_node(&self, shard: LogId) -> NodeId {
        let any = self.any_node();
        let asked = self.replica(any, shard).filter(|_| self.sim.chance(0.6));
        asked.map_or(any, |replica| replica.members().leader)
    }

    /// With a session, a write may be sent again and again: two ways at once, and after its answer.
    pub async fn persist<F: Future<Output = Result<(), Failure>>>(
        &self,
        session: Option<&Session>,
        id: CallId,
        attempt: impl Fn(Option<WriteId>) -> F,
    ) -> Ending {
        let (sim, mut ending) = (&self.sim, Ending::Refused);
        for _ in 0..if session.is_some() { ATTEMPTS_MAX } else { 1 } {
            let once = session.map(|session| session.write_id(id));
            let ways = if once.is_some() && sim.chance(0.15) { 2 } else { 1 };
            let outcomes = join_all((0..ways).map(|_| attempt(once))).await;
            let changed_nothing = |it: &Result<(), Failure>| {
                it.as_ref().is_err_and(|it| it.kind != FailureKind::OutcomeUnknown)
            };
            if !outcomes.iter().all(changed_nothing) {
                ending = Ending::Unknown;
            }
            if outcomes.contains(&Ok(())) && sim.chance(0.9) {
                ending = Ending::Answered;
                break;
            }
            sim.sleep(sim.between(ms(0)..ms(400))).await;
            if !self.is_under_load() {
                break;
            }
        }
        if let Ending::Refused = ending {
            sim.host().mark("client.write_refused");
        }
        session.iter().for_each(|session| _ = session.unsettled.lock().remove(&id));
        ending
    }

    /// Starts `work` on a node, to be paused or killed with it. It goes on if the client gives up.
    pub fn start_on<T: Send + 'static, Work: Future<Output = T> + Send + 'static>(
        &self,
        node: &Host,
        patience: Duration,
        work: Work,
    ) -> impl Future<Output = Option<T>> + use<T, Work> {
        let ((answer, answered), client) = (oneshot::channel(), self.sim.host());
        node.spawn(async move { drop(answer.send(work.await)) }).detach();
        async move { client.timeout(patience, answered).await.ok()?.ok() }
    }

    pub async fn run_on<T: Send + 'static>(
        &self,
        node: &Host,
        patience: Duration,
        work: impl Future<Output = Result<T, Failure>> + Send + 'static,
    ) -> Result<T, Failure> {
        let answer = self.start_on(node, patience, work).await;
        answer.unwrap_or_else(|| Err(FailureKind::OutcomeUnknown.because("it gave no answer")))
    }
}

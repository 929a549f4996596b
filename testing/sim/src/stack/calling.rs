//! How clients call on a node's serving path, and try again. Each call runs on a task of that node,
//! as a frontend's would, and so is paused or killed with it.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use stratum_host::sim::Sim;
use stratum_host::{Host, yield_now};
use stratum_layers::sessions::{SessionId, WriteId};
use stratum_serving::{Query, Served};
use stratum_stack::{Database, Failure, FailureKind, Handle};
use stratum_types::{LogId, NodeId};
use tokio::sync::oneshot;

use super::history::CallId;
use super::workload::Stage;
use crate::ms;

/// Marked just as a node takes a read of either kind.
pub const LEASE_READ: &str = "client.lease_read";
pub const BARRIER_READ: &str = "client.barrier_read";
/// Marked when a node that has no replica of a shard has answered for it.
pub const FORWARDED: &str = "client.forwarded";

/// The names that calls are made under, until the faults end.
pub const CLIENTS: [&str; 2] = ["ada", "grace"];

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

    /// Has `node` do `work`, which is for `shard` as far as the client knows.
    pub async fn call<D: Database, T: Send + 'static, F>(
        &self,
        (node, shard): (NodeId, LogId),
        patience: Duration,
        work: impl FnOnce(Served<D>) -> F,
    ) -> Result<T, Failure>
    where
        F: Future<Output = Result<T, Failure>> + Send + 'static,
    {
        let served = self.served::<D>(node)?;
        // Sometimes the node gives up before the client does, and must say what it then knows.
        let is_hasty = self.is_under_load() && self.sim.chance(0.2);
        let served = served.within(if is_hasty { ms(250) } else { PATIENCE_MAX });
        let served = match self.node(node).filter(|_| self.is_under_load()) {
            Some(node) => {
                served.by(&node.gate().budget().open_account(self.sim.pick::<&str>(&CLIENTS)))
            }
            None => served,
        };
        let had_replica = self.replica(node, shard).is_some();
        let answer = self.start_on(&served.host().clone(), patience, work(served));
        let answer = answer.await.unwrap_or_else(|| Err(no_answer()));
        let has_moved = answer.as_ref().is_err_and(|why| why.kind == FailureKind::Moved);
        assert!(!has_moved, "Routed: a client was told that its place had moved");
        if answer.is_ok() && !had_replica {
            self.sim.host().mark(FORWARDED);
        }
        answer
    }

    pub async fn read<Q: Query>(
        &self,
        at: (NodeId, LogId),
        query: Q,
    ) -> Result<Q::Answer, Failure> {
        self.call_to_read(at, async move |served| served.read(query).await).await
    }

    pub async fn call_to_read<D: Database, T: Send + 'static, F>(
        &self,
        (node, shard): (NodeId, LogId),
        read: impl FnOnce(Served<D>) -> F,
    ) -> Result<T, Failure>
    where
        F: Future<Output = Result<T, Failure>> + Send + 'static,
    {
        let replica = self.handle::<D>(node, shard).ok();
        let reading = |served| {
            let reading = read(served);
            async move {
                if let Some(replica) = replica {
                    let has_lease = replica.try_read().is_some();
                    replica.host().mark(if has_lease { LEASE_READ } else { BARRIER_READ });
                    // The node can be paused here, with its lease still good.
                    yield_now().await;
                }
                reading.await
            }
        };
        self.call((node, shard), PATIENCE_MAX, reading).await
    }

    /// Goes round the serving path, which would hide a replica that does not work by passing it by.
    pub async fn call_replica<D: Database, T: Send + 'static, F>(
        &self,
        (node, shard): (NodeId, LogId),
        work: impl FnOnce(Handle<D>) -> F,
    ) -> Result<T, Failure>
    where
        F: Future<Output = Result<T, Failure>> + Send + 'static,
    {
        let handle = self.handle::<D>(node, shard)?;
        let answer = self.start_on(&handle.host().clone(), PATIENCE_MAX, work(handle));
        answer.await.unwrap_or_else(|| Err(no_answer()))
    }

    pub async fn read_replica<Q: Query>(
        &self,
        replica: (NodeId, LogId),
        query: Q,
    ) -> Result<Q::Answer, Failure> {
        let reading = async move |handle: Handle<Q::Database>| {
            let view = handle.read().await?;
            if query.place().is_some_and(|place| !view.ownership().owns(place)) {
                return Err(FailureKind::Unavailable.because("it has split"));
            }
            Ok(query.read(&view)?)
        };
        self.call_replica(replica, reading).await
    }

    pub fn served<D: Database>(&self, node: NodeId) -> Result<Served<D>, Failure> {
        let served = self.nodes.get(node).map(|process| process.serving.of());
        served.ok_or_else(|| FailureKind::Unavailable.because("it is down"))
    }

    fn handle<D: Database>(&self, node: NodeId, shard: LogId) -> Result<Handle<D>, Failure> {
        let handle = self.replica(node, shard).and_then(|replica| replica.database());
        handle.ok_or_else(|| FailureKind::Unavailable.because("it has no replica"))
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
}

fn no_answer() -> Failure {
    FailureKind::OutcomeUnknown.because("it gave no answer")
}

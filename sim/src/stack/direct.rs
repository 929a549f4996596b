//! Clients that stand in for a door: each call runs on a task of the node that it is sent to, and
//! so is paused or killed with it. They pipeline, and retry through other nodes.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use futures::future::join_all;
use parking_lot::Mutex;
use stratum_host::{Task, yield_now};
use stratum_layers::sessions::{SessionId, WriteId};
use stratum_stack::{Database, Failure, FailureKind, Fault, Handle, Stack, View};
use stratum_types::{LogId, NodeId, wire};
use tokio::sync::oneshot;

use super::history::{Call, CallId, Event, History, KEYS, Key, Seen, Write};
use super::workload::{Stage, Workload};
use crate::ms;

/// Marked just as a node takes a read of either kind.
pub const LEASE_READ: &str = "client.lease_read";
pub const BARRIER_READ: &str = "client.barrier_read";

const WRITERS: usize = 2;
const ATTEMPTS_MAX: usize = 8;
/// Longer than any pause, since it is the late answers that are stale.
const PATIENCE_MAX: Duration = ms(10_000);
const WRITES: [Write; 5] =
    [Write::PUT, Write::PUT, Write::PUT, Write::CREATE, Write { deletes: true, needs: None }];

/// All that a database needs in order to be put through the simulation.
pub trait Registers: Database {
    /// Makes the write, with `id` as its value, and leaves a receipt. If not, it is rejected.
    fn command(id: CallId, key: Key, write: Write) -> Self::Command;

    fn get(view: &View, key: Key) -> Result<Option<CallId>, Fault>;

    /// Each write as often as it took effect, in order.
    fn receipts(view: &View) -> Result<Vec<CallId>, Fault>;
}

pub struct DirectClients<D> {
    stage: Stage,
    shard: LogId,
    history: History,
    database: fn() -> D,
}

struct Session {
    id: SessionId,
    /// Calls number their own requests, so these have gaps.
    unsettled: Mutex<BTreeSet<CallId>>,
}

impl<D: Registers> DirectClients<D> {
    pub fn new(database: fn() -> D, stage: &Stage, shard: LogId) -> Arc<Self> {
        let history = History::new(&stage.sim, format!("the {} on {shard}", D::NAME));
        Arc::new(Self { stage: stage.clone(), shard, history, database })
    }

    /// Reads come in bursts, as it takes a few to make a lease worth having.
    async fn keep_reading(self: Arc<Self>) {
        let sim = &self.stage.sim;
        while self.stage.is_under_load() {
            let node = self.choose_node();
            for _ in 0..=sim.below(4) {
                self.start_read(node, sim.below(KEYS));
            }
            sim.sleep(self.stage.gap() / 3).await;
        }
    }

    async fn keep_writing(self: Arc<Self>) {
        let (sim, mut session) = (&self.stage.sim, self.open_session());
        while self.stage.is_under_load() {
            if sim.chance(0.03) {
                session = self.open_session();
            }
            for _ in 0..=sim.below(3) {
                let (key, write) = (sim.below(KEYS), *sim.pick(&WRITES));
                let id = self.history.begin(Call::of(key, Some(write)));
                let session = sim.chance(0.85).then(|| session.clone());
                session.iter().for_each(|session| _ = session.unsettled.lock().insert(id));
                sim.host().spawn(self.clone().write(session, id, key, write)).detach();
            }
            sim.sleep(self.stage.gap() * 2).await;
        }
    }

    fn open_session(&self) -> Arc<Session> {
        let id = SessionId::issue(&self.stage.sim.host(), b"secret");
        Arc::new(Session { id, unsettled: Mutex::default() })
    }

    /// Often whoever some replica takes to lead, which may be a paused or deposed leaseholder.
    fn choose_node(&self) -> NodeId {
        let (sim, any) = (&self.stage.sim, *self.stage.sim.pick(&self.stage.ids));
        let asked = self.stage.replica(any, self.shard).filter(|_| sim.chance(0.6));
        asked.map_or(any, |replica| replica.members().leader)
    }

    fn start_read(self: &Arc<Self>, node: NodeId, key: Key) {
        let this = self.clone();
        self.stage.sim.host().spawn(async move { drop(this.read(node, key).await) }).detach();
    }

    async fn read(&self, node: NodeId, key: Key) -> Result<(), Failure> {
        let id = self.history.begin(Call::of(key, None));
        let reading = async move |handle: Handle<D>| {
            handle.host().mark(if handle.try_read().is_some() { LEASE_READ } else { BARRIER_READ });
            // Each yield is a point at which the node can be paused.
            yield_now().await;
            let view = handle.read().await?;
            yield_now().await;
            D::get(&view, key).map_err(|fault| handle.report(fault))
        };
        let value = self.call(node, PATIENCE_MAX, reading).await?;
        self.history.record(id, Event::Saw(value.map_or(Seen::Absent, Seen::Value)));
        Ok(())
    }

    /// With a session it may be sent again and again: two ways at once, and after its answer too.
    async fn write(
        self: Arc<Self>,
        session: Option<Arc<Session>>,
        id: CallId,
        key: Key,
        write: Write,
    ) {
        let (sim, mut is_refused) = (&self.stage.sim, true);
        for _ in 0..if session.is_some() { ATTEMPTS_MAX } else { 1 } {
            let once = session.as_ref().map(|session| session.write_id(id));
            let ways = if once.is_some() && sim.chance(0.15) { 2 } else { 1 };
            let attempt = |_| self.attempt(self.choose_node(), once, id, key, write);
            let failures: Vec<_> =
                join_all((0..ways).map(attempt)).await.into_iter().map(Result::err).collect();
            let changed_nothing = |it: &Option<Failure>| {
                it.as_ref().is_some_and(|it| it.kind != FailureKind::OutcomeUnknown)
            };
            is_refused &= failures.iter().all(changed_nothing);
            if failures.contains(&None) && sim.chance(0.9) {
                // A stale read is likeliest on the heels of a write.
                self.start_read(self.choose_node(), key);
                break;
            }
            sim.sleep(sim.between(ms(0)..ms(400))).await;
            if !self.stage.is_under_load() {
                break;
            }
        }
        if is_refused {
            sim.host().mark("client.write_refused");
            self.history.record(id, Event::Refused);
        }
        session.iter().for_each(|session| _ = session.unsettled.lock().remove(&id));
    }

    async fn attempt(
        &self,
        node: NodeId,
        once: Option<WriteId>,
        id: CallId,
        key: Key,
        write: Write,
    ) -> Result<(), Failure> {
        let proposing = async move |handle: Handle<D>| {
            let proposing = handle.propose(&D::command(id, key, write));
            once.into_iter()
                .fold(proposing, |proposing, once| proposing.with(once))
                .into_future()
                .await
        };
        let sim = &self.stage.sim;
        let patience = *sim.pick(&[ms(300), ms(1500), PATIENCE_MAX]);
        let answer = self.call(node, patience, proposing).await.inspect_err(|failure| {
            let was_dropped =
                failure.kind == FailureKind::Expired && sim.marked("sessions.forgot") == 0;
            assert!(!was_dropped, "FirstAnswer: call {id} was not settled, but got: {failure}");
        })?;
        let event = match answer {
            Ok(reply) => Event::Applied(wire::encode(&reply).into()),
            Err(_) => Event::Saw(write.obstacle()),
        };
        self.history.record(id, event);
        Ok(())
    }

    /// Runs `work` on the node. It goes on there if the client gives up.
    async fn call<T: Send + 'static, F: Future<Output = Result<T, Failure>> + Send + 'static>(
        &self,
        node: NodeId,
        patience: Duration,
        work: impl FnOnce(Handle<D>) -> F,
    ) -> Result<T, Failure> {
        let handle = self.stage.replica(node, self.shard).and_then(|replica| replica.database());
        let handle = handle.ok_or_else(|| FailureKind::Unavailable.because("it has no replica"))?;
        let ((answer, answered), host) = (oneshot::channel(), handle.host().clone());
        let working = work(handle);
        host.spawn(async move { drop(answer.send(working.await)) }).detach();
        match self.stage.sim.host().timeout(patience, answered).await {
            Ok(Ok(result)) => result,
            _ => Err(FailureKind::OutcomeUnknown.because("it gave no answer")),
        }
    }
}

impl Session {
    fn write_id(&self, id: CallId) -> WriteId {
        let lowest = self.unsettled.lock().first().copied().unwrap_or(id);
        WriteId { session: self.id, request: id as u64, settled_below: lowest as u64 }
    }
}

#[async_trait]
impl<D: Registers> Workload for DirectClients<D> {
    fn shard(&self) -> LogId {
        self.shard
    }

    fn serve(&self, layers: Stack) -> Stack {
        layers.serve((self.database)())
    }

    fn start_clients(self: Arc<Self>) -> Vec<Task> {
        let host = self.stage.sim.host();
        let writers = (0..WRITERS).map(|_| host.spawn(self.clone().keep_writing()));
        writers.chain([host.spawn(self.clone().keep_reading())]).collect()
    }

    async fn check_service(&self, node: NodeId) -> Result<(), String> {
        let id = self.history.begin(Call::of(0, Some(Write::PUT)));
        self.attempt(node, None, id, 0, Write::PUT).await.map_err(|why| why.message)?;
        self.read(node, self.stage.sim.below(KEYS)).await.map_err(|why| why.message)
    }

    async fn finish(&self, node: NodeId) -> Result<(), String> {
        for key in 0..KEYS {
            self.read(node, key).await.map_err(|why| why.message)?;
        }
        let reading = async |handle: Handle<D>| Ok(D::receipts(&handle.read().await?)?);
        let order = self.call(node, PATIENCE_MAX, reading).await.map_err(|why| why.message)?;
        self.history.finish(&order);
        Ok(())
    }
}

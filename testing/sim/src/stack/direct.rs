//! Clients that stand in for a frontend: each call runs on a task of the node that it is sent to,
//! and so is paused or killed with it. They pipeline, and retry through other nodes.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use parking_lot::Mutex;
use stratum_host::{Task, yield_now};
use stratum_layers::sessions::WriteId;
use stratum_serving::Directory;
use stratum_stack::{Database, Failure, FailureKind, Fault, Handle, Place, Stack, View};
use stratum_types::{LogId, NodeId, wire};

use super::calling::{BARRIER_READ, Ending, LEASE_READ, PATIENCE_MAX, Session};
use super::history::{Call, CallId, Event, History, KEYS, Key, Seen, Write};
use super::workload::{Stage, Workload};
use crate::ms;

const WRITERS: usize = 2;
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

/// One set of [`Registers`].
#[expect(clippy::type_complexity, reason = "they are that trait's functions")]
pub struct Layout<D: Database> {
    /// In which dataset they are, if they are found by hash and so can move to another shard.
    pub place: Option<(&'static str, Place)>,
    pub command: Box<dyn Fn(CallId, Key, Write) -> D::Command + Send + Sync>,
    pub get: Box<dyn Fn(&View, Key) -> Result<Option<CallId>, Fault> + Send + Sync>,
    pub receipts: Box<dyn Fn(&View) -> Result<Vec<CallId>, Fault> + Send + Sync>,
}

pub struct DirectClients<D: Database> {
    stage: Stage,
    /// Where the registers have been known to be, in order.
    shards: Mutex<Vec<LogId>>,
    history: History,
    database: Option<fn() -> D>,
    layout: Arc<Layout<D>>,
}

impl<D: Registers> DirectClients<D> {
    pub fn new(database: fn() -> D, stage: &Stage, shard: LogId) -> Arc<Self> {
        let history = History::new(&stage.sim, format!("the {} on {shard}", D::NAME));
        let (command, get) = (Box::new(D::command), Box::new(D::get));
        let layout = Layout { place: None, command, get, receipts: Box::new(D::receipts) }.into();
        let (stage, shards) = (stage.clone(), vec![shard].into());
        Arc::new(Self { stage, shards, history, database: Some(database), layout })
    }

    /// Clients that follow their registers from shard to shard, often by an old route.
    pub fn following(layout: Layout<D>, stage: &Stage) -> Arc<Self> {
        let (_, place) = layout.place.expect("only what has a place moves");
        let history = History::new(&stage.sim, format!("the {} at {:x}", D::NAME, place.hash));
        // They are found on the map, once their dataset has been made.
        let (stage, shards) = (stage.clone(), Mutex::default());
        Arc::new(Self { stage, shards, history, database: None, layout: layout.into() })
    }

    fn route(&self) -> LogId {
        let latest = self.shard();
        let shards = self.shards.lock();
        let is_stale = shards.len() > 1 && self.stage.is_under_load() && self.stage.sim.chance(0.3);
        if is_stale { *self.stage.sim.pick(&shards) } else { latest }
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
        let (sim, mut session) = (&self.stage.sim, Session::open(&self.stage.sim));
        while self.stage.is_under_load() {
            if sim.chance(0.03) {
                session = Session::open(sim);
            }
            for _ in 0..=sim.below(3) {
                let (key, write) = (sim.below(KEYS), *sim.pick(&WRITES));
                let id = self.history.begin(Call::of(key, Some(write)));
                let session = sim.chance(0.85).then(|| session.clone());
                session.iter().for_each(|session| session.begin(id));
                sim.host().spawn(self.clone().write(session, id, key, write)).detach();
            }
            sim.sleep(self.stage.gap() * 2).await;
        }
    }

    fn choose_node(&self) -> NodeId {
        self.stage.choose_node(self.shard())
    }

    fn start_read(self: &Arc<Self>, node: NodeId, key: Key) {
        let this = self.clone();
        self.stage.sim.host().spawn(async move { drop(this.read(node, key).await) }).detach();
    }

    async fn read(&self, node: NodeId, key: Key) -> Result<(), Failure> {
        let id = self.history.begin(Call::of(key, None));
        let layout = self.layout.clone();
        let reading = move |handle: Handle<D>| async move {
            handle.host().mark(if handle.try_read().is_some() { LEASE_READ } else { BARRIER_READ });
            // Each yield is a point at which the node can be paused.
            yield_now().await;
            let view = handle.read().await?;
            yield_now().await;
            layout.check_owner(&view)?;
            (layout.get)(&view, key).map_err(|fault| handle.report(fault))
        };
        let value = self.call(node, PATIENCE_MAX, reading).await?;
        self.history.record(id, Event::Saw(value.map_or(Seen::Absent, Seen::Value)));
        Ok(())
    }

    async fn write(
        self: Arc<Self>,
        session: Option<Arc<Session>>,
        id: CallId,
        key: Key,
        write: Write,
    ) {
        let attempt = |once| self.attempt(self.choose_node(), once, id, key, write);
        match self.stage.persist(session.as_deref(), id, attempt).await {
            // A stale read is likeliest on the heels of a write.
            Ending::Answered => self.start_read(self.choose_node(), key),
            Ending::Refused => self.history.record(id, Event::Refused),
            Ending::Unknown => {}
        }
    }

    async fn attempt(
        &self,
        node: NodeId,
        once: Option<WriteId>,
        id: CallId,
        key: Key,
        write: Write,
    ) -> Result<(), Failure> {
        let layout = self.layout.clone();
        let proposing = move |handle: Handle<D>| async move {
            let proposing = handle.propose(&(layout.command)(id, key, write));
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

    /// Runs `work` on the node, and again at each child shard that it is sent to.
    async fn call<T: Send + 'static, F: Future<Output = Result<T, Failure>> + Send + 'static>(
        &self,
        node: NodeId,
        patience: Duration,
        work: impl FnOnce(Handle<D>) -> F + Clone + Send + 'static,
    ) -> Result<T, Failure> {
        let found = self
            .stage
            .node(node)
            .and_then(|node| Some((node.replica(self.route())?.database()?, node)));
        let (mut handle, node): (Handle<D>, _) =
            found.ok_or_else(|| FailureKind::Unavailable.because("it has no replica"))?;
        let (host, place) = (handle.host().clone(), self.layout.place);
        let working = async move {
            loop {
                let shard = handle.replica().shard();
                match (work.clone()(handle).await, place) {
                    (Err(why), Some((_, place))) if why.kind == FailureKind::Moved => {
                        node.host().mark("client.rerouted");
                        handle = node.child(shard, place).await?;
                    }
                    (result, _) => return result,
                }
            }
        };
        self.stage.run_on(&host, patience, working).await
    }
}

impl<D: Database> Layout<D> {
    fn check_owner(&self, view: &View) -> Result<(), Failure> {
        let is_owner = self.place.is_none_or(|(_, place)| view.ownership().owns(place));
        if is_owner { Ok(()) } else { Err(FailureKind::Moved.because("it has split")) }
    }
}

#[async_trait]
impl<D: Registers> Workload for DirectClients<D> {
    fn shard(&self) -> LogId {
        let mut shards = self.shards.lock();
        if let Some((name, place)) = self.layout.place {
            let nodes = self.stage.nodes.all();
            let maps = nodes.iter().filter_map(|it| Directory::<D>::find(&it.node, name));
            let newest = maps.max_by_key(|dataset| dataset.ranges.len());
            let news = newest.map(|it| it.shard_of(place.hash)).filter(|it| !shards.contains(it));
            shards.extend(news);
        }
        *shards.last().expect("their dataset is made before they start")
    }

    fn serve(&self, layers: Stack) -> Stack {
        self.database.into_iter().fold(layers, |layers, database| layers.serve(database()))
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
        let layout = self.layout.clone();
        let reading = move |handle: Handle<D>| async move {
            let view = handle.read().await?;
            layout.check_owner(&view)?;
            Ok((layout.receipts)(&view)?)
        };
        let order = self.call(node, PATIENCE_MAX, reading).await.map_err(|why| why.message)?;
        self.history.finish(&order);
        Ok(())
    }
}

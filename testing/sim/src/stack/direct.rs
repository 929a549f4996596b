//! Clients of the registers in one partition. They call on the serving path of any node, pipeline,
//! and retry through other nodes.

use std::collections::BTreeMap;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use futures::FutureExt;
use parking_lot::Mutex;
use stratum_host::Task;
use stratum_layers::sessions::WriteId;
use stratum_serving::Served;
use stratum_stack::{Answer, Attachments, Dataset, Failure, FailureKind, Handle};
use stratum_table::Table;
use stratum_types::{LogId, NodeId, wire};

use super::calling::{Ending, PATIENCE_MAX, Session};
use super::history::{Call, CallId, Event, History, KEYS, Key, Seen, Write};
use super::stream::Stream;
use super::table::{self, Get, NAME, Receipts, TABLE};
use super::workload::{Stage, Workload};
use crate::ms;

const WRITERS: usize = 2;
const WRITES: [Write; 5] =
    [Write::PUT, Write::PUT, Write::PUT, Write::CREATE, Write { deletes: true, needs: None }];

pub struct DirectClients {
    stage: Stage,
    partition: Bytes,
    /// Where the partition was last known to be.
    shard: Mutex<LogId>,
    history: History,
    streams: Mutex<BTreeMap<NodeId, Stream>>,
}

impl DirectClients {
    pub fn of(partition: String, stage: &Stage) -> Arc<dyn Workload> {
        let history = History::new(&stage.sim, format!("the partition {partition}"));
        let (partition, shard) = (partition.into(), stage.shards[0].into());
        Arc::new(Self {
            stage: stage.clone(),
            partition,
            shard,
            history,
            streams: Mutex::default(),
        })
    }

    /// Of a partition that begins on this one of the stage's shards, in a small cluster.
    pub fn on(shard: LogId, stage: &Stage) -> Arc<dyn Workload> {
        let table = Dataset::spread(TABLE, &stage.shards);
        let is_on_it = |name: &String| table.shard_of(table::place_of(name.as_ref()).hash) == shard;
        let partition = (0..).map(|number| format!("p{number}")).find(is_on_it);
        Self::of(partition.expect("hashes are even"), stage)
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
        let get = Get(self.partition.clone(), key);
        let reading = |served: Served<Table>| match self.maybe_stream(node, &served) {
            Some(stream) => stream.read(get).boxed(),
            None => async move { served.read(get).await }.boxed(),
        };
        self.saw(id, self.stage.call_to_read((node, self.shard()), reading).await?);
        Ok(())
    }

    /// Half of all calls take the stream to their node.
    fn maybe_stream(&self, node: NodeId, served: &Served<Table>) -> Option<Stream> {
        let mut streams = self.streams.lock();
        streams.retain(|_, stream| stream.is_open());
        // A stream keeps the deadline that it was opened with.
        let open = || Stream::open(served.within(*self.stage.sim.pick(&[ms(1000), PATIENCE_MAX])));
        self.stage.sim.chance(0.5).then(|| streams.entry(node).or_insert_with(open).clone())
    }

    fn saw(&self, id: CallId, value: Option<CallId>) {
        self.history.record(id, Event::Saw(value.map_or(Seen::Absent, Seen::Value)));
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
        let command = table::command(&self.partition, id, key, write);
        let proposing = |served: Served<Table>| match self.maybe_stream(node, &served) {
            Some(stream) => {
                let mut attachments = Attachments::default();
                once.into_iter().for_each(|once| attachments.attach(once));
                stream.write(command, attachments).boxed()
            }
            None => Box::pin(async move {
                once.into_iter().fold(served.propose(command), |it, once| it.with(once)).await
            }),
        };
        let sim = &self.stage.sim;
        let patience = *sim.pick(&[ms(300), ms(1500), PATIENCE_MAX]);
        let answer = self.stage.call((node, self.shard()), patience, proposing).await;
        let answer = answer.inspect_err(|failure| {
            let was_dropped =
                failure.kind == FailureKind::Expired && sim.marked("sessions.forgot") == 0;
            assert!(!was_dropped, "FirstAnswer: call {id} was not settled, but got: {failure}");
        })?;
        self.answered(id, write, answer);
        Ok(())
    }

    fn answered(&self, id: CallId, write: Write, answer: Answer<Table>) {
        let event = match answer {
            Ok(reply) => Event::Applied(wire::encode(&reply).into()),
            Err(_) => Event::Saw(write.obstacle()),
        };
        self.history.record(id, event);
    }

    async fn check_replica(&self, replica: (NodeId, LogId)) -> Result<(), Failure> {
        let id = self.history.begin(Call::of(0, Some(Write::PUT)));
        let command = table::command(&self.partition, id, 0, Write::PUT);
        let proposing = |handle: Handle<Table>| handle.propose(&command).into_future();
        self.answered(id, Write::PUT, self.stage.call_replica(replica, proposing).await?);

        let key = self.stage.sim.below(KEYS);
        let id = self.history.begin(Call::of(key, None));
        self.saw(id, self.stage.read_replica(replica, Get(self.partition.clone(), key)).await?);
        Ok(())
    }
}

#[async_trait]
impl Workload for DirectClients {
    fn shard(&self) -> LogId {
        let mut shard = self.shard.lock();
        if let Some(table) = self.stage.newest::<Table>(NAME) {
            *shard = table.shard_of(table::place_of(&self.partition).hash);
        }
        *shard
    }

    fn start_clients(self: Arc<Self>) -> Vec<Task> {
        let host = self.stage.sim.host();
        let writers = (0..WRITERS).map(|_| host.spawn(self.clone().keep_writing()));
        writers.chain([host.spawn(self.clone().keep_reading())]).collect()
    }

    async fn check_service(&self, node: NodeId) -> Result<(), String> {
        self.check_replica((node, self.shard())).await.map_err(|why| why.message)
    }

    async fn check_every_part(&self, nodes: &[NodeId]) -> Result<(), String> {
        for &node in nodes {
            let id = self.history.begin(Call::of(0, Some(Write::PUT)));
            let failed = |why| format!("{node}: {why}");
            self.attempt(node, None, id, 0, Write::PUT).await.map_err(failed)?;
            self.read(node, 0).await.map_err(failed)?;
        }
        Ok(())
    }

    async fn finish(&self, node: NodeId) -> Result<(), String> {
        for key in 0..KEYS {
            self.read(node, key).await.map_err(|why| why.message)?;
        }
        let order = self.stage.read((node, self.shard()), Receipts(self.partition.clone())).await;
        self.history.finish(&order.map_err(|why| why.message)?);
        Ok(())
    }
}

//! Clients that send generated commands through any node, retry them, and read.

use std::collections::VecDeque;
use std::fmt::Debug;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use stratum_host::Task;
use stratum_layers::sessions::WriteId;
use stratum_serving::Served;
use stratum_stack::{
    Answer, Database, Dataset, Failure, FailureKind, Handle, HashRange, Place, Stack,
};
use stratum_types::{LogId, NodeId, wire};

use super::reads::{Glance, Probe};
use super::recorder::{Record, Recorder, Witnessed};
use super::watches::Watcher;
use super::{DATASET, DATASETS, Kit};
use crate::ms;
use crate::stack::calling::{Ending, PATIENCE_MAX, Session};
use crate::stack::history::CallId;
use crate::stack::serving::Serving;
use crate::stack::workload::{Stage, Workload};

pub const ACCEPTED: &str = "kit.accepted";

const WRITERS: usize = 3;
const REPLIES_KEPT: usize = 16;

pub struct Clients<D: Database> {
    pub stage: Stage,
    pub record: Arc<Record>,
    pub kit: Arc<Kit<D>>,
    replies: Mutex<VecDeque<D::Reply>>,
}

/// A command, encoded since it need not be `Clone`.
struct Call {
    id: CallId,
    command: Bytes,
    place: Option<Place>,
    /// Where the client takes it to belong.
    shard: LogId,
}

/// Where things are.
impl<D: Database> Clients<D> {
    /// Both datasets are divided alike. This is what some node knows of that, or the first layout.
    pub fn layout(&self) -> Arc<Dataset> {
        let first = || Dataset::spread(DATASET, &self.stage.shards).into();
        self.stage.newest::<D>(DATASETS[0].1).unwrap_or_else(first)
    }

    /// As far as any node knows. `source` is what gave the place.
    pub fn shard_of(&self, place: Option<Place>, source: &str) -> LogId {
        let Some(Place { dataset, hash }) = place else { return self.stage.shards[0] };
        assert!(D::SHARDING.is_sharded(), "Placement: {source} gives a place, so set `SHARDING`");
        assert!(
            DATASETS.iter().any(|(id, _)| *id == dataset),
            "Placement: {source} names dataset {}, which is not `kit::DATASET`",
            dataset.0
        );
        self.layout().shard_of(hash)
    }

    /// Before any split.
    pub fn first_shard_of(&self, place: Option<Place>) -> LogId {
        Dataset::spread(DATASET, &self.stage.shards).shard_of(place.map_or(0, |it| it.hash))
    }

    /// One for each shard that the database is on.
    fn places(&self) -> Vec<(LogId, Option<Place>)> {
        let first_of = |&HashRange { first_hash, shard, .. }| {
            (shard, Some(Place { dataset: DATASET, hash: first_hash }))
        };
        match D::SHARDING.is_sharded() {
            true => self.layout().ranges.iter().map(first_of).collect(),
            false => vec![(self.stage.shards[0], None)],
        }
    }
}

impl<D: Database<Command: Debug>> Clients<D> {
    pub fn new(kit: Arc<Kit<D>>, stage: &Stage) -> Arc<Self> {
        let watchers = kit.watching.iter().flat_map(|it| it.draw_watchers(&stage.sim)).collect();
        let (record, replies) = (Record { watchers, ..Record::default() }.into(), Mutex::default());
        Arc::new(Self { stage: stage.clone(), record, kit, replies })
    }

    fn next_call(&self) -> Call {
        let command = (self.kit.generate)(&self.stage.sim, self.replies.lock().make_contiguous());
        let place = D::SHARDING.place_of(&command);
        let shard = self.shard_of(place, &format!("`place_of` {command:?}"));
        Call { id: self.record.journal.begin(), command: wire::encode(&command), place, shard }
    }

    async fn keep_writing(self: Arc<Self>) {
        let (sim, session) = (&self.stage.sim, Session::open(&self.stage.sim));
        while self.stage.is_under_load() {
            for _ in 0..=sim.below(3) {
                let (call, session) = (self.next_call(), sim.chance(0.85).then(|| session.clone()));
                session.iter().for_each(|session| session.begin(call.id));
                sim.host().spawn(self.clone().write(session, call)).detach();
            }
            sim.sleep(self.stage.gap()).await;
        }
    }

    async fn write(self: Arc<Self>, session: Option<Arc<Session>>, call: Call) {
        let choose_node = || self.stage.choose_node(call.shard);
        let attempt = |once| self.attempt(choose_node(), once, &call);
        match self.stage.persist(session.as_deref(), call.id, attempt).await {
            // A stale read is likeliest on the heels of a write.
            Ending::Answered => drop(self.glance(choose_node(), call.place).await),
            Ending::Refused => self.record.journal.refused(call.id),
            Ending::Unknown => {}
        }
    }

    async fn attempt(
        &self,
        node: NodeId,
        once: Option<WriteId>,
        call: &Call,
    ) -> Result<(), Failure> {
        let (command, witnessed) = (Self::command_of(call), Witnessed(call.id));
        let proposing = async move |served: Served<D>| {
            let proposing = served.propose(command).with(witnessed);
            once.into_iter().fold(proposing, |it, once| it.with(once)).await
        };
        let patience = *self.stage.sim.pick(&[ms(300), ms(1500), PATIENCE_MAX]);
        self.answered(call, self.stage.call((node, call.shard), patience, proposing).await)
    }

    fn command_of(call: &Call) -> D::Command {
        wire::decode(&call.command).expect("a command must decode as it was encoded")
    }

    fn answered(&self, call: &Call, answer: Result<Answer<D>, Failure>) -> Result<(), Failure> {
        let host = self.stage.sim.host();
        let answer = match answer {
            Err(why) if matches!(why.kind, FailureKind::Denied | FailureKind::OverQuota) => {
                host.mark("kit.rejected_by_layer");
                // Afterwards the only question is whether the node serves, and it does.
                return if self.stage.is_under_load() { Err(why) } else { Ok(()) };
            }
            answer => answer?,
        };
        self.record.journal.answered(call.id, wire::encode(&answer));
        if let Ok(reply) = answer {
            host.mark(ACCEPTED);
            let mut replies = self.replies.lock();
            replies.push_back(reply);
            if replies.len() > REPLIES_KEPT {
                replies.pop_front();
            }
        }
        Ok(())
    }

    /// Reads come in bursts, as it takes a few to make a lease worth having.
    async fn keep_reading(self: Arc<Self>) {
        let sim = &self.stage.sim;
        while self.stage.is_under_load() {
            let (shard, place) = *sim.pick(&self.places());
            let node = self.stage.choose_node(shard);
            for _ in 0..=sim.below(4) {
                let (this, kind) = (self.clone(), sim.below(self.kit.readers.len() as u64 + 1));
                let reading = async move {
                    let read = match this.kit.readers.get(kind as usize) {
                        Some(reader) => reader.read(&this, node).await,
                        None => this.glance(node, place).await,
                    };
                    read.unwrap_or_else(|failure| this.expect_possible(&failure));
                };
                sim.host().spawn(reading).detach();
            }
            sim.sleep(self.stage.gap() / 3).await;
        }
    }

    async fn keep_configuring(self: Arc<Self>) {
        while let Some(settings) = self.kit.settings.as_ref().filter(|_| self.stage.is_under_load())
        {
            let _may_fail = settings.change(&self.stage, self.stage.sim.pick(&DATASETS).1).await;
            self.stage.sim.sleep(self.stage.gap() * 4).await;
        }
    }

    /// Every replica that the node has must work.
    async fn check_replicas(&self, node: NodeId) -> Result<(), Failure> {
        let (call, has) = (self.next_call(), |shard| self.stage.replica(node, shard).is_some());
        if has(call.shard) {
            let proposing = |handle: Handle<D>| {
                handle.propose(&Self::command_of(&call)).with(Witnessed(call.id)).into_future()
            };
            let answer = self.stage.call_replica((node, call.shard), proposing).await;
            self.answered(&call, answer)?;
        }
        for (_, place) in self.places().into_iter().filter(|(shard, _)| has(*shard)) {
            self.glance_here(node, place).await?;
        }
        Ok(())
    }

    async fn check_serving(&self, node: NodeId) -> Result<(), Failure> {
        self.attempt(node, None, &self.next_call()).await?;
        for (_, place) in self.places() {
            self.glance(node, place).await?;
        }
        for reader in &self.kit.readers {
            reader.read(self, node).await?;
        }
        Ok(())
    }

    fn check_rows(&self) -> Result<(), String> {
        self.record.watchers.iter().try_for_each(Watcher::check_caught_up)?;
        let (layout, nodes) = (self.layout(), self.stage.nodes.all());
        for shard in self.stage.known_shards() {
            let is_own =
                |place: Option<Place>| layout.shard_of(place.map_or(0, |it| it.hash)) == shard;
            for node in nodes.iter().map(|process| &process.node) {
                if node.is_splitting(shard) {
                    return Err(format!("{shard} is splitting"));
                }
                let Some(handle) = node.replica(shard).and_then(|it| it.database::<D>()) else {
                    continue;
                };
                let view = handle.read_stale().map_err(|why| why.message);
                view.and_then(|view| self.record.rows.check::<D>(&view, is_own))
                    .map_err(|why| format!("{why}, in {shard} on {}", node.id()))?;
            }
        }
        Ok(())
    }
}

#[async_trait]
impl<D: Database<Command: Debug>> Workload for Clients<D> {
    fn shard(&self) -> LogId {
        self.stage.shards[0]
    }

    fn serve(&self, layers: Stack) -> Stack {
        Recorder::serve((self.kit.add_layers)(layers), self.kit.database, self.record.clone())
    }

    fn answer(&self, serving: &Serving) {
        let served = serving.of::<D>().answering::<Probe<Glance<D>>>();
        let served = self.kit.readers.iter().fold(served, |served, reader| reader.register(served));
        let served = self.kit.watching.iter().fold(served, |served, it| (it.register)(served));
        self.kit.settings.iter().fold(served, |served, settings| settings.register(served));
    }

    /// A database that is not sharded gets them too, since only a shard with a dataset can split.
    async fn prepare(&self) {
        for (id, name) in DATASETS {
            assert_eq!(self.stage.create::<D>(name).await.id, id);
            if let Some(settings) = &self.kit.settings {
                settings.change(&self.stage, name).await.expect("nothing is wrong yet");
            }
        }
    }

    fn start_clients(self: Arc<Self>) -> Vec<Task> {
        let host = self.stage.sim.host();
        let mut tasks =
            Vec::from_iter((0..WRITERS).map(|_| host.spawn(self.clone().keep_writing())));
        tasks.push(host.spawn(self.clone().keep_reading()));
        tasks.push(host.spawn(self.clone().keep_configuring()));
        tasks.push(host.spawn(self.stage.clone().keep_splitting::<D>()));
        let watchers = 0..self.record.watchers.len();
        tasks.extend(watchers.map(|index| host.spawn(self.clone().keep_watching(index))));
        tasks
    }

    async fn check_settled(&self) -> Result<(), String> {
        if D::SHARDING.is_sharded() {
            self.record.placement.finish();
        }
        self.check_rows()
    }

    async fn check_service(&self, node: NodeId) -> Result<(), String> {
        self.check_replicas(node).await.map_err(|why| why.message)
    }

    async fn check_every_part(&self, nodes: &[NodeId]) -> Result<(), String> {
        for &node in nodes {
            self.check_serving(node).await.map_err(|why| format!("{node}: {why}"))?;
        }
        Ok(())
    }

    async fn finish(&self, node: NodeId) -> Result<(), String> {
        for (_, place) in self.places() {
            self.glance(node, place).await.map_err(|why| why.message)?;
        }
        self.check_rows()
    }
}

//! Clients that send generated commands through any node, retry them, and read the whole state.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use stratum_host::{Task, yield_now};
use stratum_layers::sessions::WriteId;
use stratum_stack::{Answer, Database, Failure, FailureKind, Handle, Stack, Tag};
use stratum_types::{LogId, NodeId, wire};

use super::Generator;
use super::journal::Journal;
use super::recorder::{Recorder, Witnessed};
use crate::ms;
use crate::stack::calling::{BARRIER_READ, Ending, LEASE_READ, PATIENCE_MAX, Session};
use crate::stack::history::CallId;
use crate::stack::workload::{Stage, Workload};

pub const ACCEPTED: &str = "kit.accepted";

const WRITERS: usize = 3;
const REPLIES_KEPT: usize = 16;

pub struct Clients<D: Database> {
    stage: Stage,
    database: fn() -> D,
    generate: Generator<D>,
    journal: Arc<Journal>,
    replies: Mutex<VecDeque<D::Reply>>,
}

impl<D: Database> Clients<D> {
    const TAG: Tag = Tag::of(D::NAME);

    pub fn new(database: fn() -> D, generate: Generator<D>, stage: &Stage) -> Arc<Self> {
        let (journal, replies) = Default::default();
        Arc::new(Self { stage: stage.clone(), database, generate, journal, replies })
    }

    /// Encoded, since a command need not be `Clone`.
    fn next_command(&self) -> Bytes {
        wire::encode(&(self.generate)(&self.stage.sim, self.replies.lock().make_contiguous()))
    }

    async fn keep_writing(self: Arc<Self>) {
        let (sim, session) = (&self.stage.sim, Session::open(&self.stage.sim));
        while self.stage.is_under_load() {
            for _ in 0..=sim.below(3) {
                let (id, session) =
                    (self.journal.begin(), sim.chance(0.85).then(|| session.clone()));
                session.iter().for_each(|session| session.begin(id));
                sim.host().spawn(self.clone().write(session, id, self.next_command())).detach();
            }
            sim.sleep(self.stage.gap()).await;
        }
    }

    async fn keep_reading(self: Arc<Self>) {
        let sim = &self.stage.sim;
        while self.stage.is_under_load() {
            let node = self.stage.choose_node(self.shard());
            (0..=sim.below(4)).for_each(|_| self.start_read(node));
            sim.sleep(self.stage.gap() / 3).await;
        }
    }

    async fn write(self: Arc<Self>, session: Option<Arc<Session>>, id: CallId, command: Bytes) {
        let choose_node = || self.stage.choose_node(self.shard());
        let attempt = |once| self.attempt(choose_node(), once, id, &command);
        match self.stage.persist(session.as_deref(), id, attempt).await {
            Ending::Answered => self.start_read(choose_node()),
            Ending::Refused => self.journal.refused(id),
            Ending::Unknown => {}
        }
    }

    async fn attempt(
        &self,
        node: NodeId,
        once: Option<WriteId>,
        id: CallId,
        command: &[u8],
    ) -> Result<(), Failure> {
        let command = wire::decode(command).expect("a command must decode as it was encoded");
        let proposing = move |handle: Handle<D>| async move {
            let proposing = handle.propose(&{ command }).with(Witnessed(id));
            once.into_iter().fold(proposing, |it, once| it.with(once)).into_future().await
        };
        let patience = *self.stage.sim.pick(&[ms(300), ms(1500), PATIENCE_MAX]);
        let answer: Answer<D> = self.call(node, patience, proposing).await?;
        self.journal.answered(id, wire::encode(&answer));
        if let Ok(reply) = answer {
            self.stage.sim.host().mark(ACCEPTED);
            let mut replies = self.replies.lock();
            replies.push_back(reply);
            if replies.len() > REPLIES_KEPT {
                replies.pop_front();
            }
        }
        Ok(())
    }

    fn start_read(self: &Arc<Self>, node: NodeId) {
        let this = self.clone();
        self.stage.sim.host().spawn(async move { drop(this.read(node).await) }).detach();
    }

    async fn read(&self, node: NodeId) -> Result<(), Failure> {
        let id = self.journal.begin();
        let reading = async |handle: Handle<D>| {
            handle.host().mark(if handle.try_read().is_some() { LEASE_READ } else { BARRIER_READ });
            yield_now().await;
            let view = handle.read().await?;
            yield_now().await;
            Ok((view.position(), Recorder::turn_of(&view), Recorder::digest_of(Self::TAG, &view)))
        };
        let (position, turn, state) = self.call(node, PATIENCE_MAX, reading).await?;
        self.journal.reached(node, position, state);
        self.journal.saw(id, turn);
        Ok(())
    }

    async fn call<T: Send + 'static, F: Future<Output = Result<T, Failure>> + Send + 'static>(
        &self,
        node: NodeId,
        patience: Duration,
        work: impl FnOnce(Handle<D>) -> F,
    ) -> Result<T, Failure> {
        let handle = self.stage.replica(node, self.shard()).and_then(|it| it.database::<D>());
        let handle = handle.ok_or_else(|| FailureKind::Unavailable.because("it has no replica"))?;
        self.stage.run_on(&handle.host().clone(), patience, work(handle)).await
    }
}

#[async_trait]
impl<D: Database> Workload for Clients<D> {
    fn shard(&self) -> LogId {
        self.stage.shards[0]
    }

    fn serve(&self, layers: Stack) -> Stack {
        let (database, journal) = (Self::TAG, self.journal.clone());
        layers
            .layer(|context| Recorder { node: context.me(), database, journal })
            .serve((self.database)())
    }

    fn start_clients(self: Arc<Self>) -> Vec<Task> {
        let host = self.stage.sim.host();
        let writers = (0..WRITERS).map(|_| host.spawn(self.clone().keep_writing()));
        writers.chain([host.spawn(self.clone().keep_reading())]).collect()
    }

    async fn check_service(&self, node: NodeId) -> Result<(), String> {
        let (id, command) = (self.journal.begin(), self.next_command());
        self.attempt(node, None, id, &command).await.map_err(|why| why.message)?;
        self.finish(node).await
    }

    async fn finish(&self, node: NodeId) -> Result<(), String> {
        self.read(node).await.map_err(|why| why.message)
    }
}

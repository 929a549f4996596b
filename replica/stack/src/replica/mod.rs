//! A running stack. `proposer` is the way down, and `player` the way up.

mod answers;
mod apply_pace;
mod barriers;
mod batch_size;
mod costly;
mod credit;
mod fetch_ahead;
mod fork;
mod format;
mod inbox;
mod lag;
mod lag_reports;
mod lane;
mod lazy;
mod leaving;
mod levels;
mod load;
mod mismatch;
mod new_databases;
mod offline;
mod patience;
mod player;
mod progress;
mod proposer;
mod read_ahead;
mod read_pace;
mod rebuild;
mod recovery;
mod salvage;
mod scheduler;
mod served;
mod shared;
mod shortcut;
mod sizes;
mod status;
mod step_down;
mod stuck;
mod sweep;
mod switches;
mod symptoms;
mod trimmed;
mod unpolled;

use std::sync::Arc;
use std::time::Duration;

use stratum_host::Task;
use stratum_types::{LogId, NodeId};
use tokio::sync::{oneshot, watch};

pub use self::costly::CostlyPace;
pub use self::format::Format;
pub(crate) use self::inbox::Ticket;
pub(crate) use self::levels::{AsService, Levels, Machine};
pub use self::load::Load;
pub use self::offline::Offline;
pub(crate) use self::proposer::READY_CHECK;
pub use self::rebuild::Rebuild;
pub use self::salvage::StoredState;
pub use self::served::Encoded;
pub(crate) use self::served::Served;
pub(crate) use self::shared::Shared;
pub use self::sizes::ByteCount;
pub(crate) use self::status::Event;
pub use self::status::{Condition, ReplicaState, SnapshotCause, Status};
pub use self::stuck::StuckEntry;
pub(crate) use self::sweep::Finding;
pub use self::sweep::Sweep;
pub(crate) use self::switches::Switches;
use crate::rules::Kind;
use crate::{
    Database, Failure, Fault, Handle, Layer, Members, Position, Proposal, ReplyTo, Service,
};

/// One node's copy of one shard. Clones share it.
#[derive(Clone)]
pub struct Replica {
    shared: Arc<Shared>,
    levels: Arc<Levels>,
}

impl Replica {
    fn assemble(shared: Arc<Shared>, levels: Levels) -> Self {
        let replica = Self { shared, levels: Arc::new(levels) };
        replica.shared.levels.get_or_init(|| Arc::downgrade(&replica.levels));
        replica
    }

    pub(crate) fn start(shared: Arc<Shared>, levels: Levels) -> (Self, Task) {
        let replica = Self::assemble(shared, levels);
        let host = replica.shared.peers.host();
        let loaded = replica.load_if_matched();
        if let Ok(view) = &loaded {
            replica.shared.tell(Event::Loaded(view.clone()));
        }
        let mut tasks = vec![
            host.spawn(replica.clone().keep_playing(loaded)),
            host.spawn(replica.clone().keep_proposing_urgent()),
            host.for_clients().spawn(replica.clone().keep_proposing_commands()),
            host.for_clients().spawn(replica.clone().keep_polling_for_commands()),
            host.for_clients().spawn(replica.clone().keep_answering()),
            host.spawn(replica.clone().keep_passing_barriers()),
            host.spawn(replica.clone().note_tail_at_start()),
            host.spawn(replica.clone().keep_looking_out()),
        ];
        tasks.extend((0..replica.levels.hooks.run.len()).map(|index| {
            let levels = replica.levels.clone();
            host.spawn(async move { levels.run(index).await })
        }));
        let serving = (replica.serve_layer_checks(), replica.hear_lag_reports());
        let shared = replica.shared.clone();
        let running = Task::stopped_by(move || {
            drop((tasks, serving));
            shared.stop(Event::Halted("it was shut down".into()));
            shared.barriers.abandon();
            shared.stuck.lock().clear();
            shared.inbox.close();
        });
        (replica, running)
    }

    /// The way to a database, if this stack serves it.
    pub fn database<D: Database>(&self) -> Option<Handle<D>> {
        let feeds = self.levels.get::<Served<D>>()?.feeds.clone();
        Some(Handle { replica: self.clone(), feeds })
    }

    pub fn layer<L: Layer>(&self) -> Option<Arc<L>> {
        self.levels.get()
    }

    pub fn service<S: Service>(&self) -> Option<Arc<S>> {
        Some(self.levels.get::<AsService<S>>()?.0.clone())
    }

    /// The names of its layers, bottom up, and whether each is on.
    pub fn layer_names(&self) -> impl Iterator<Item = (&'static str, bool)> {
        self.levels.iter().filter(|it| it.kind == Kind::Layer).map(|it| (it.name, it.is_on()))
    }

    pub fn database_names(&self) -> impl Iterator<Item = &'static str> {
        self.levels.iter().filter(|it| it.is_database).map(|it| it.name)
    }

    /// Waits until this replica has applied all that was committed before the call.
    pub async fn catch_up(&self) -> Result<Position, Failure> {
        Ok(self.shared.barrier().await?.position())
    }

    /// Sends an empty command the way that every command goes, and waits until it is applied here.
    pub async fn probe(&self) -> Result<(), Failure> {
        let (outcome, told) = oneshot::channel();
        let mut proposal = Proposal::joining(std::iter::empty());
        proposal.redirect(|_| ReplyTo::new(move |result| drop(outcome.send(result))));
        self.shared.inbox.push(proposal, false, self.shared.peers.host().now());
        told.await.expect("a proposer is always told").map(drop)
    }

    /// Whether any command that was proposed here has yet to be answered.
    pub fn has_commands(&self) -> bool {
        self.shared.inbox.has_commands()
    }

    /// Makes all that this replica has applied durable in its store.
    pub async fn flush(&self) -> Result<(), Fault> {
        let store = self.shared.store.clone();
        Ok(self.shared.peers.host().unblock(move || store.flush()).await?)
    }

    /// Changes with every apply batch that is played, and when the replica stops or resumes.
    pub fn status(&self) -> watch::Receiver<Status> {
        self.shared.status.subscribe()
    }

    /// Says why a write would be refused just now, if it would.
    pub fn check_writable(&self) -> Result<(), Failure> {
        self.shared.status.borrow().check()?;
        self.shared.check_in_service()?;
        self.shared.log.check()
    }

    /// About how long committed entries are waiting for the player, unless a layer holds it back.
    pub fn lag(&self) -> Duration {
        self.shared.lag.lock().at(self.shared.peers.host().now())
    }

    /// How long the small command whose turn is next has waited to go to the log.
    pub fn write_wait(&self) -> Duration {
        self.shared.inbox.common_wait()
    }

    /// How far this node knows the log to be committed.
    pub fn committed(&self) -> Position {
        self.shared.log.committed()
    }

    pub fn shard(&self) -> LogId {
        self.shared.shard
    }

    pub fn node(&self) -> NodeId {
        self.shared.peers.me()
    }

    /// How many of the shard's replicas are on nodes that answer, this one included.
    pub fn replicas_up(&self) -> usize {
        let peers = &self.shared.peers;
        let is_up = |node: &NodeId| *node != peers.me() && !peers.health(*node).is_down();
        1 + self.members().replicas.into_iter().filter(is_up).count()
    }

    pub fn members(&self) -> Members {
        self.shared.log.members()
    }

    /// Whether a layer vouches that a read here needs no barrier just now.
    pub(crate) fn is_current(&self) -> bool {
        self.levels.switched_on(&self.levels.hooks.is_current).any(|is_current| is_current())
    }

    /// A layer's barrier if one has a quicker, or else the log's.
    pub(crate) async fn barrier(&self) -> Result<Position, Failure> {
        for barrier in self.levels.switched_on(&self.levels.hooks.barrier) {
            if let Some(position) = barrier().await {
                self.shared.log.hurry();
                return Ok(position);
            }
        }
        self.shared.log.barrier().await
    }

    pub(crate) fn shared(&self) -> &Shared {
        &self.shared
    }
}

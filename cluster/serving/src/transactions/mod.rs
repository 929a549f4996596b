//! Commands for several partitions that take effect together. The [layer](Transactions) keeps the state
//! and has the rules. This sends the messages.
//!
//! ```text
//! coordinator  one call's attempts, at the leader of its first part
//! steps        the jobs that those give other shards
//! waiting      what a write or a read does when it meets an intent
//! queues       whose turn it is when an intent has ended
//! heat         which part should be the first
//! resolver     ends what a coordinator has left
//! ```

mod coordinator;
mod heat;
mod queues;
mod resolver;
mod steps;
mod waiting;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use futures::future::BoxFuture;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use stratum_layers::transactions::{AttemptId, Transactions};
use stratum_stack::{
    Attachment, Attachments, Database, Failure, FailureKind, Feature, Handle, Place,
};
use stratum_types::LogId;

use self::coordinator::Transact;
use self::heat::Heat;
use self::queues::Queues;
use self::steps::{Finish, Prepare, Resolve};
use self::waiting::HeldWrite;
use crate::job::{Job, Target};
use crate::limits::overloaded;
use crate::run_queue::RunQueue;
use crate::{Kind, Served};

pub const PARTS_MAX: usize = 100;

/// How a transaction ended. Only the first has changed anything.
#[derive(Debug, Serialize, Deserialize)]
#[serde(bound = "", rename_all = "snake_case")]
pub enum Transacted<D: Database> {
    /// With each part's reply. All but the first are from when their parts were tried, so a version or
    /// a time in them is not the one that was stored.
    Applied(Vec<D::Reply>),
    Rejected {
        part: usize,
        rejection: D::Rejection,
    },
    /// Only if it [may be reordered](Transacting::may_reorder): send it again with this part first.
    Reorder {
        part: usize,
    },
}

/// A transaction that has not been sent yet.
#[must_use = "nothing is sent until this is awaited"]
pub struct Transacting<'a, D: Database> {
    served: &'a Served<D>,
    job: Transact<D>,
    may_reorder: bool,
    refusal: Option<Failure>,
}

/// What all of a node's transactions in one database share.
#[derive(Default)]
pub(crate) struct Coordination {
    is_started: AtomicBool,
    /// The attempts that this node coordinates.
    attempts: Mutex<BTreeSet<AttemptId>>,
    /// Those whose parts have all been finished, by the shard with their record.
    finished: Mutex<BTreeMap<LogId, Vec<AttemptId>>>,
    queues: Queues,
    heat: Heat,
    /// Each step waits for its client's turn on a thread, and partitions are held meanwhile.
    turns: RunQueue,
}

impl<D: Database> Served<D> {
    /// Has this node take part in [transactions](Self::transact). Every node must call this as it starts.
    ///
    /// The database promises that whether it accepts a command follows from that command's partition and
    /// the dataset's settings alone. Its work that names no place must pass over a partition that
    /// [is held](stratum_stack::Txn::is_held).
    #[must_use]
    pub fn transacting(self) -> Self {
        self.accept::<Transact<D>>();
        self.accept::<Prepare<D>>();
        self.accept::<Finish>();
        self.accept::<Resolve>();
        self.accept::<HeldWrite<D>>();
        if !self.shared.transactions.is_started.swap(true, Relaxed) {
            self.host().spawn(self.for_node().keep_resolving()).detach();
        }
        self
    }

    /// Prepares commands for different partitions, which take effect at one instant or not at all. Add the
    /// others with [`and`](Transacting::and), and await the result. The other parts' partitions are held
    /// for three commits and the first's is not, so put the busiest first.
    pub fn transact(&self, first: D::Command) -> Transacting<'_, D> {
        let first = self.write(first, Attachments::default());
        Transacting {
            served: self,
            job: Transact { first, others: Vec::new(), guards: Attachments::default() },
            may_reorder: false,
            refusal: None,
        }
    }

    /// For work that no client pays for, or can hold up.
    fn for_node(&self) -> Self {
        self.by(&stratum_access::Account::UNLIMITED).within(crate::PATIENCE)
    }

    /// In a task of its own, so that a client which stops reading its replies holds up no other.
    async fn perform_aside<J: Job<D>>(&self, place: Place, job: J) -> Result<J::Output, Failure> {
        let (served, queued) = (self.clone(), self.host().now());
        let performing = async move {
            if served.shared.transactions.turns.refuses(queued, served.host().now()) {
                return Err(overloaded());
            }
            served.perform_at_leader(place, &job).await
        };
        self.host().run(self.account.schedule(self.host(), performing)).await
    }

    /// Like [`perform`](Self::perform), for a write, but at the shard's leader if that will have it.
    async fn perform_at_leader<J: Job<D>>(
        &self,
        place: Place,
        job: &J,
    ) -> Result<J::Output, Failure> {
        let (place, deadline) = (Some(place), self.host().now() + self.patience);
        let Some(shard) = self.known_shard_of(place) else {
            return self.or_reroute(None, place, job, deadline).await;
        };
        let (target, mut first) = (Target { shard, place }, None);
        if self.fit_replica(shard).is_some_and(|replica| !leads(&replica)) {
            first = Some(self.forward(&self.detour(shard), target, job, deadline).await);
            first.take_if(|it| it.as_ref().is_err_and(|why| why.kind == FailureKind::Unavailable));
        }
        if first.is_none() {
            first = Some(self.perform_at(target, job, deadline).await);
        }
        self.or_reroute(first, place, job, deadline).await
    }
}

impl<D: Database> Transacting<'_, D> {
    pub fn and(mut self, command: D::Command) -> Self {
        self.job.others.push(Arc::new(command));
        self
    }

    /// Adds something for a layer to the first part, such as a request's ID. The first part's shard
    /// keeps the answer, so every try with one ID must have its parts in the same order.
    pub fn with(mut self, attachment: impl Attachment) -> Self {
        self.job.first.attachments.attach(attachment);
        self
    }

    /// The same, for all that a frontend has gathered.
    pub fn with_all(mut self, mut attachments: Attachments) -> Self {
        attachments.set_sender(self.job.first.attachments.sender());
        self.job.first.attachments = attachments;
        self
    }

    /// Adds something for a layer to each other part in the first part's dataset, such as a fence that its
    /// shard must check too.
    pub fn guarding_others(mut self, attachment: impl Attachment) -> Self {
        self.job.guards.attach(attachment);
        self
    }

    /// Lets it end as [`Transacted::Reorder`]. That is only for a first try, since an earlier one may yet take
    /// effect in the old order.
    pub fn may_reorder(self, may_reorder: bool) -> Self {
        Self { may_reorder, ..self }
    }

    /// For one that its frontend has metered. If a quota has refused it, it changes nothing, but a retry
    /// still gets its first answer.
    pub fn unless_refused(self, refusal: Option<Failure>) -> Self {
        Self { refusal, ..self }
    }

    async fn meter_and_send(self) -> Result<Transacted<D>, Failure> {
        let others = self.job.others.iter().map(|it| &**it);
        match self.served.meter_writes([&self.job.first.command].into_iter().chain(others)) {
            Ok(tickets) => tickets.end_with(self.send().await),
            Err(over) => Box::pin(self.unless_refused(Some(over.failure)).send()).await,
        }
    }

    async fn send(self) -> Result<Transacted<D>, Failure> {
        let Self { served, mut job, may_reorder, refusal } = self;
        served.channel::<Transact<D>>().map_err(|_| {
            FailureKind::Invalid.because("call `Served::transacting` as the node starts")
        })?;
        if !served.common_format().has(Feature::Transactions) {
            let why = "transactions need format 8; upgrade every node, and finalize the upgrade";
            return Err(FailureKind::Unavailable.because(why));
        }
        let places = job.places()?;
        served.admit(Kind::Transaction)?;
        served.shared.counters.calls.inc();
        if let Some(refusal) = refusal {
            let explain = job.first.refuse(refusal)?;
            return Box::pin(served.perform_aside(places[0], job)).await.map_err(explain);
        }
        if may_reorder && let Some(part) = served.hotter_part(&places) {
            served.host().mark("transaction.reordered");
            return Ok(Transacted::Reorder { part });
        }
        if !served.awaits_delivery(&job.first) {
            return served.perform_aside(places[0], job).await;
        }
        let explain = Box::pin(served.deliver_for(&mut job.first)).await?;
        served.perform_aside(places[0], job).await.map_err(explain)
    }
}

impl<'a, D: Database> IntoFuture for Transacting<'a, D> {
    type Output = Result<Transacted<D>, Failure>;
    type IntoFuture = BoxFuture<'a, Self::Output>;

    fn into_future(self) -> Self::IntoFuture {
        Box::pin(self.meter_and_send())
    }
}

fn leads<D: Database>(replica: &Handle<D>) -> bool {
    replica.replica().members().leader == replica.replica().node()
}

fn layer_of<D: Database>(replica: &Handle<D>) -> Result<Arc<Transactions>, Failure> {
    let lacks = || FailureKind::Invalid.because("this shard's stack lacks the transactions layer");
    replica.layer().ok_or_else(lacks)
}

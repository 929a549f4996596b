//! Commands for several partitions that take effect together. The [layer](Transactions) keeps the state
//! and has the rules. This sends the messages.
//!
//! ```text
//! intake       the queue at the leader of a first part, and the task that takes calls from it
//! window       how many of those may be under way
//! coordinator  one call's attempts
//! steps        the jobs that those give other shards
//! waiting      what a write does when it meets an intent
//! reads        what a read does
//! queues       whose turn it is when an intent has ended
//! heat         which part should be the first
//! resolver     ends what a coordinator has left
//! ```

mod coordinator;
mod few;
mod heat;
mod intake;
mod queues;
mod reads;
mod resolver;
mod steps;
mod waiting;
mod window;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use futures::future::BoxFuture;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use stratum_layers::transactions::{AttemptId, Transactions};
use stratum_stack::{
    Attachment, Attachments, Database, Failure, FailureKind, Feature, Handle, Place, digest_of,
};
use stratum_types::{LogId, wire};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use self::coordinator::{Parts, Transact};
use self::heat::Heat;
use self::intake::Intake;
use self::queues::Queues;
use self::reads::HasRecord;
use self::steps::{Finish, Prepare, Resolve};
use self::waiting::HeldWrite;
use crate::job::{Job, Target};
use crate::limits::{ROUND_TRIPS_A_CALL, ROUND_TRIPS_A_TRANSACTION};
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
    job: Parts<D>,
    may_reorder: bool,
    has_digest: bool,
    refusal: Option<Failure>,
}

/// What all of a node's transactions in one database share.
pub(crate) struct Coordination<D: Database> {
    is_started: AtomicBool,
    /// The attempts that this node coordinates.
    attempts: Mutex<BTreeSet<AttemptId>>,
    /// Those whose parts have all been finished, by the shard with their record.
    finished: Mutex<BTreeMap<LogId, Vec<AttemptId>>>,
    queues: Queues,
    heat: Heat,
    intake: Intake<D>,
}

impl<D: Database> Default for Coordination<D> {
    fn default() -> Self {
        let (is_started, attempts, finished, queues, heat, intake) = Default::default();
        Self { is_started, attempts, finished, queues, heat, intake }
    }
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
        self.accept::<HasRecord>();
        self.accept::<HeldWrite<D>>();
        if !self.shared.transactions.is_started.swap(true, Relaxed) {
            self.host().spawn(self.for_node().keep_resolving()).detach();
            self.host().spawn(self.for_node().keep_coordinating()).detach();
        }
        self
    }

    /// Prepares commands for different partitions, which take effect at one instant or not at all. Add the
    /// others with [`and`](Transacting::and), and await the result. The other parts' partitions are held
    /// for three commits and the first's is not, so put the busiest first.
    pub fn transact(&self, first: D::Command) -> Transacting<'_, D> {
        let first = self.write(first, Attachments::default());
        let (others, guards, places, digest) = Default::default();
        let job = Parts { first, others, guards, places, digest };
        Transacting { served: self, job, may_reorder: false, has_digest: false, refusal: None }
    }

    /// For work that no client pays for, or can hold up.
    fn for_node(&self) -> Self {
        let (work_time, round_trips) = (crate::PATIENCE, ROUND_TRIPS_A_CALL);
        Self { work_time, round_trips, ..self.by(&stratum_access::Account::UNLIMITED) }
    }

    async fn coordinate(&self, parts: Parts<D>) -> Result<Transacted<D>, Failure> {
        let served = Self { round_trips: ROUND_TRIPS_A_TRANSACTION, ..self.clone() };
        served.perform_at_leader(parts.places[0], &Transact(Arc::new(parts))).await
    }

    /// In a task of its own, so that a client which stops reading its replies holds up no other.
    async fn perform_aside<J: Job<D>>(&self, place: Place, job: J) -> Result<J::Output, Failure> {
        let served = self.clone();
        let performing = async move { served.perform_at_leader(place, &job).await };
        self.host().run(self.account.schedule(self.host(), performing)).await
    }

    /// Like [`perform`](Self::perform), for a write, but at the shard's leader if that will have it.
    async fn perform_at_leader<J: Job<D>>(
        &self,
        place: Place,
        job: &J,
    ) -> Result<J::Output, Failure> {
        let (place, deadline) = (Some(place), self.host().now() + self.patience());
        let mut first = None;
        if let Some(shard) = self.known_shard_of(place) {
            let (target, replica) = (Target { shard, place }, self.fit_replica(shard));
            if !replica.as_ref().is_some_and(leads) {
                first = Some(self.forward(&self.detour(shard), target, job, deadline).await);
            }
            let is_unavailable = |why: &Failure| why.kind == FailureKind::Unavailable;
            if let Some(replica) = replica
                && first.as_ref().is_none_or(|it| it.as_ref().is_err_and(is_unavailable))
            {
                first = Some(self.perform_until(&replica, place, job, deadline).await);
            }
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

    /// For a request whose parts differ from try to try, since some are derived from the data. A retry is then
    /// known by `others`, its parts after the first as the client gave them, and by the first's
    /// [description](stratum_stack::Description::digest). With none, another try may be a plain write.
    pub fn in_place_of(mut self, others: &[D::Command]) -> Self {
        self.job.digest = digest_of_parts::<D>(&self.job.first.command, others);
        Self { has_digest: true, ..self }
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
        let Self { served, mut job, may_reorder, has_digest, refusal } = self;
        served.channel::<Transact<D>>().map_err(|_| {
            FailureKind::Invalid.because("call `Served::transacting` as the node starts")
        })?;
        if !served.common_format().has(Feature::Transactions) {
            let why = "transactions need format 8; upgrade every node, and finalize the upgrade";
            return Err(FailureKind::Unavailable.because(why));
        }
        job.places = places_of(&job)?;
        served.admit(Kind::Transaction)?;
        served.shared.counters.calls.inc();
        if !has_digest && job.first.attachments.has_headers() {
            job.digest = digest_of_parts::<D>(&job.first.command, &job.others);
        }
        if let Some(refusal) = refusal {
            let explain = job.first.refuse(refusal)?;
            return Box::pin(served.coordinate(job)).await.map_err(explain);
        }
        if may_reorder && let Some(part) = served.hotter_part(&job.places) {
            served.host().mark("transaction.reordered");
            return Ok(Transacted::Reorder { part });
        }
        if !served.awaits_delivery(&job.first) {
            return served.coordinate(job).await;
        }
        let explain = Box::pin(served.deliver_for(&mut job.first)).await?;
        served.coordinate(job).await.map_err(explain)
    }
}

impl<'a, D: Database> IntoFuture for Transacting<'a, D> {
    type Output = Result<Transacted<D>, Failure>;
    type IntoFuture = BoxFuture<'a, Self::Output>;

    fn into_future(self) -> Self::IntoFuture {
        Box::pin(self.meter_and_send())
    }
}

/// With one part, it is the same request as that plain write.
fn digest_of_parts<D: Database>(first: &D::Command, others: &[impl Serialize]) -> Option<u64> {
    let of_first = || D::describe(first).digest.unwrap_or_else(|| digest_of::<D>(first));
    (!others.is_empty()).then(|| xxh3_64_with_seed(&wire::encode(&others), of_first()))
}

fn places_of<D: Database>(Parts { first, others, .. }: &Parts<D>) -> Result<Vec<Place>, Failure> {
    let invalid = |why: &str| FailureKind::Invalid.because(why);
    if others.len() >= PARTS_MAX {
        return Err(invalid(&format!("a transaction may have {PARTS_MAX} parts; split it")));
    }
    let mut places = Vec::with_capacity(1 + others.len());
    for command in [&first.command].into_iter().chain(others.iter().map(Arc::as_ref)) {
        match D::SHARDING.place_of(command) {
            None => return Err(invalid("each part must name a partition")),
            Some(place) if places.contains(&place) => {
                return Err(invalid("two parts are for one partition; join them"));
            }
            Some(place) => places.push(place),
        }
    }
    Ok(places)
}

pub(crate) fn leads<D: Database>(replica: &Handle<D>) -> bool {
    replica.replica().members().leader == replica.replica().node()
}

fn layer_of<D: Database>(replica: &Handle<D>) -> Result<Arc<Transactions>, Failure> {
    let lacks = || FailureKind::Invalid.because("this shard's stack lacks the transactions layer");
    replica.layer().ok_or_else(lacks)
}

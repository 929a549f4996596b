//! What a write, a Prepare or a Decide does when it meets an intent.

use std::time::Duration;

use futures::future::OptionFuture;
use serde::{Deserialize, Serialize};
use stratum_host::Instant;
use stratum_layers::transactions::{Age, Transactions};
use stratum_stack::{Answer, Database, Failure, FailureKind, Handle, Place, View};

use super::layer_of;
use super::queues::{Rank, Ticket};
use crate::Served;
use crate::job::Job;
use crate::propose::Write;

/// How soon a waiter notices that one before it is past its deadline, and has not left.
const LOOK_INTERVAL: Duration = Duration::from_millis(100);
/// Each takes two commits. One more would wait until its client sends it again.
const PREPARES_AHEAD_MAX: usize = 32;

/// Something that is to be sent to a place once that is free.
pub(super) struct Turn<'a> {
    place: Place,
    rank: Rank,
    holding: Option<Holding<'a>>,
    deadline: Instant,
    pub has_waited: bool,
    /// It was sent in its turn, and met an intent all the same. So the log's order is not that of sending.
    was_overtaken: bool,
}

/// An attempt that holds other places. So that none deadlocks, it gives way to an older holder, and fails as
/// `Aborted`. But a partition with a queue always has an older holder, so it first waits for a while.
pub(super) struct Holding<'a> {
    pub age: Age,
    pub patient_until: Instant,
    /// Those that it is known to hold. A holder that decides at one of them waits for it, so patience is of no use.
    pub places: &'a [Place],
}

impl<'a> Turn<'a> {
    pub fn new(place: Place, rank: Rank, holding: Option<Holding<'a>>, deadline: Instant) -> Self {
        Self { place, rank, holding, deadline, has_waited: false, was_overtaken: false }
    }

    /// There is no result while it must wait for the place.
    fn look(
        &self,
        layer: &Transactions,
        ticket: &Ticket,
        view: &View,
        is_patient: bool,
    ) -> Option<Result<(), Failure>> {
        let is_ending = |intent| !self.was_overtaken && ticket.follows_finish_of(intent);
        if view.held_since(self.place).is_none_or(is_ending) {
            return Some(Ok(()));
        }
        let (own, holder) = (self.holding.as_ref()?, layer.holder_of(self.place, view)?);
        let gives_way =
            holder.age < own.age && (!is_patient || own.places.contains(&holder.decider));
        let why = "an older transaction holds a partition";
        gives_way.then(|| Err(FailureKind::Aborted.because(why)))
    }
}

/// A write that has met an intent, on its way to the leader's queue.
#[derive(Serialize, Deserialize)]
#[serde(bound = "")]
pub(super) struct HeldWrite<D: Database>(Write<D>);

impl<D: Database> Job<D> for HeldWrite<D> {
    const NAME: &'static str = "serving.held_write";
    const IS_WRITE: bool = true;
    type Output = Answer<D>;

    async fn run(&self, served: &Served<D>, replica: &Handle<D>) -> Result<Answer<D>, Failure> {
        served.write_in_turn(replica, &self.0).await
    }
}

impl<D: Database> Served<D> {
    /// A wait ends by then, so that its caller can still be told that nothing has changed.
    pub(super) fn wait_deadline(&self) -> Instant {
        self.wait_deadline_from(self.host().now())
    }

    pub(super) fn wait_deadline_from(&self, arrived: Instant) -> Instant {
        arrived + self.patience() * 3 / 4
    }

    /// For a write that has met an intent.
    pub(crate) async fn write_at_leader(
        self,
        write: Write<D>,
        deadline: Instant,
    ) -> Result<Answer<D>, Failure> {
        let (place, now) = (place_of(&write), self.host().now());
        self.with_time_left(deadline.max(now) - now).perform_aside(place, HeldWrite(write)).await
    }

    /// The same, in this node's queue.
    pub(crate) async fn write_in_turn(
        &self,
        replica: &Handle<D>,
        write: &Write<D>,
    ) -> Result<Answer<D>, Failure> {
        self.host().mark("transaction.write_waited");
        let mut turn = Turn::new(place_of(write), Rank::Write, None, self.wait_deadline());
        self.in_turn(replica, &mut turn, || write.send(self, replica)).await
    }

    /// Calls `send` when the place is free and its turn has come, until it meets no intent. That must put its
    /// command in the replica's queue at once.
    pub(super) async fn in_turn<T, F: Future<Output = Result<T, Failure>>>(
        &self,
        replica: &Handle<D>,
        turn: &mut Turn<'_>,
        send: impl Fn() -> F,
    ) -> Result<T, Failure> {
        let (queues, mut kept) = (&self.shared.transactions.queues, None);
        loop {
            let mut ticket =
                kept.take().unwrap_or_else(|| queues.join(turn.place, turn.rank, turn.deadline));
            let is_free = replica.read_stale()?.held_since(turn.place).is_none();
            if !(is_free && ticket.take_turn(self.host().now())) {
                turn.has_waited = true;
                Box::pin(self.until_turn(replica, turn, &mut ticket)).await?;
            }
            let sending = send();
            // The next Prepare may follow a write into the log, unless it has been seen to overtake.
            kept = (turn.rank != Rank::Write || turn.was_overtaken).then_some(ticket);
            match sending.await {
                Err(Failure { kind: FailureKind::Held, .. }) => turn.was_overtaken = true,
                outcome => return outcome,
            }
            kept.iter_mut().for_each(Ticket::give_turn_back);
        }
    }

    async fn until_turn(
        &self,
        replica: &Handle<D>,
        turn: &Turn<'_>,
        ticket: &mut Ticket<'_>,
    ) -> Result<(), Failure> {
        if ticket.has_prepares_ahead(PREPARES_AHEAD_MAX) {
            self.host().mark("transaction.queue_full");
            return Err(FailureKind::Overloaded.because(
                "too many transactions wait for one partition; name it first, or back off",
            ));
        }
        let (host, layer) = (self.host(), layer_of(replica)?);
        let waiting = async {
            loop {
                let mut changed = std::pin::pin!(ticket.changed());
                let patience = turn
                    .holding
                    .as_ref()
                    .map(|it| it.patient_until)
                    .filter(|&end| host.now() < end);
                let look = |view: &View| turn.look(&layer, ticket, view, patience.is_some());
                tokio::select! {
                    biased;
                    found = layer.until(turn.place, look) => found??,
                    () = &mut changed => continue,
                    Some(()) = OptionFuture::from(patience.map(|end| host.sleep_until(end))) => continue,
                }
                if ticket.take_turn(host.now()) {
                    return Ok(());
                }
                let _ = host.timeout(LOOK_INTERVAL, changed).await;
            }
        };
        self.until(turn.deadline, waiting).await.unwrap_or_else(|| Err(still_held()))
    }
}

fn place_of<D: Database>(write: &Write<D>) -> Place {
    D::SHARDING.place_of(&write.command).expect("only a place can be held")
}

pub(super) fn still_held() -> Failure {
    FailureKind::Unavailable.because(
        "a transaction still holds the partition, since it is very busy or another shard is down; try again",
    )
}

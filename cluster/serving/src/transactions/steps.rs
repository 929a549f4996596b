//! What a coordinator or a resolver has a shard apply. Each goes to that shard's leader.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use serde::{Deserialize, Serialize};
use stratum_host::Instant;
use stratum_layers::transactions::{
    Attempt, AttemptId, Ending, Header, Prepared, Transactions, Vote,
};
use stratum_stack::{
    Attachments, Caller, Database, Failure, FailureKind, Handle, Outcome, Proposing,
};
use stratum_types::{LogId, wire};
use xxhash_rust::xxh3::xxh3_64;

use super::few::Few;
use super::queues::Rank;
use super::waiting::{Holding, Turn};
use crate::Served;
use crate::job::Job;
use crate::limits::SMALL_BYTES_MAX;

/// About two commits, which is one hold.
const PREPARE_PATIENCE: Duration = Duration::from_millis(12);
const COORDINATOR_CHECK: Duration = Duration::from_millis(25);

#[derive(Serialize, Deserialize)]
#[serde(bound = "")]
pub(super) struct Prepare<D: Database> {
    pub attempt: Attempt,
    pub command: Arc<D::Command>,
    pub attachments: Attachments,
    /// The attempt holds nothing else, so it can wait for any other with no deadlock.
    pub is_alone: bool,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Voted {
    pub prepared: Prepared,
    /// For another transaction, so its time says nothing of the cluster's load.
    pub has_waited: bool,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Finish {
    pub attempt: AttemptId,
    pub ending: Ending,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Resolve {
    pub attempt: Attempt,
    pub vote: Vote,
}

/// Sends a client's command inside a header. It is withdrawn if the result is dropped before its turn.
pub(super) fn send_inside<D: Database>(
    served: &Served<D>,
    proposing: Proposing<D>,
    header: &Header,
    command: &D::Command,
) -> impl Future<Output = Outcome> + use<D> {
    let (now, caller) = (served.host().now(), Caller::default());
    let proposing = proposing.inside::<Transactions>(header);
    let proposing = proposing.by(served.client).between(now, now + served.patience());
    let proposing = proposing.of_kind(D::describe(command).kind).giving_way_above(SMALL_BYTES_MAX);
    proposing.wanted_by(&caller).outcome().inspect(|_| drop(caller))
}

/// Sends a header that ends something, ahead of all commands.
pub(super) fn send_first<D: Database>(
    replica: &Handle<D>,
    header: &Header,
) -> impl Future<Output = Outcome> + use<D> {
    let needs_clock_poll = matches!(header, Header::Finish { ending: Ending::Commit(vote), .. } if vote.needs_clock_poll);
    replica.propose_header(needs_clock_poll).inside::<Transactions>(header).first().outcome()
}

fn decode<T: wire::Wire>(outcome: Outcome) -> Result<T, Failure> {
    wire::decode_message(&outcome?)
        .map_err(|why| FailureKind::OutcomeUnknown.because(why.to_string()))
}

impl<D: Database> Job<D> for Prepare<D> {
    const NAME: &'static str = "serving.prepare";
    const IS_WRITE: bool = true;
    type Output = Voted;

    async fn run(&self, served: &Served<D>, replica: &Handle<D>) -> Result<Voted, Failure> {
        let Self { attempt, ref command, ref attachments, is_alone } = *self;
        let place = D::SHARDING.place_of(command).expect("its coordinator has checked that");
        let (client, needs_clock_poll) =
            (xxh3_64(attachments.sender().as_bytes()), D::describe(command).needs_clock_poll);
        let header = Header::Prepare { attempt, place, client, needs_clock_poll };
        let send = || {
            send_inside(served, replica.propose(command).with_all(attachments), &header, command)
        };
        let (age, patient_until) = (attempt.age, served.host().now() + PREPARE_PATIENCE);
        let holding = (!is_alone).then_some(Holding { age, patient_until, places: &[] });
        let mut turn = Turn::new(place, Rank::Prepare(age), holding, served.wait_deadline());
        let prepared = decode(served.in_turn(replica, &mut turn, send).await)?;
        Ok(Voted { prepared, has_waited: turn.has_waited })
    }
}

/// It may be done any number of times, but goes where writes go.
impl<D: Database> Job<D> for Finish {
    const NAME: &'static str = "serving.finish";
    const IS_WRITE: bool = true;
    const IS_NEVER_SHED: bool = true;
    const OWES_ANSWER: bool = false;
    type Output = ();

    async fn run(&self, served: &Served<D>, replica: &Handle<D>) -> Result<(), Failure> {
        let Self { attempt, ending } = *self;
        let sending = send_first(replica, &Header::Finish { attempt, ending });
        let (queues, place) = (&served.shared.transactions.queues, ending.place());
        let _ticket = match ending {
            Ending::Commit(Vote { position, needs_clock_poll: false, .. })
            | Ending::Abort(_, Some(position)) => {
                Some(queues.join(place, Rank::Finish(position), Instant::default()))
            }
            // The one waits for the clocks, and the other may be for no intent.
            Ending::Commit(_) | Ending::Abort(_, None) => None,
        };
        sending.await.map(drop)
    }
}

impl<D: Database> Job<D> for Resolve {
    const NAME: &'static str = "serving.resolve";
    const IS_WRITE: bool = true;
    const OWES_ANSWER: bool = false;
    /// There is none if the coordinator was still at work. It has most likely ended the intent since.
    type Output = Option<Ending>;

    async fn run(
        &self,
        served: &Served<D>,
        replica: &Handle<D>,
    ) -> Result<Option<Ending>, Failure> {
        let Self { attempt, vote } = *self;
        let is_coordinated = || served.shared.transactions.attempts.lock().contains(&attempt.id);
        let (host, deadline) = (served.host(), served.wait_deadline());
        while is_coordinated() && host.now() < deadline {
            host.sleep(COORDINATOR_CHECK).await;
            if !is_coordinated() {
                return Ok(None);
            }
        }
        decode(send_first(replica, &Header::Resolve { attempt, vote }).await).map(Some)
    }
}

impl<D: Database> Served<D> {
    /// Says whether the intent has surely ended. A dataset is dropped only once all of its have.
    pub(super) async fn finish(self, attempt: AttemptId, ending: Ending) -> bool {
        let finished = self.perform_at_leader(ending.place(), &Finish { attempt, ending }).await;
        finished.err().is_none_or(|why| why.kind == FailureKind::NoSuchDataset)
    }

    /// For an attempt that has a record on `shard`. That may be forgotten once every part has answered.
    pub(super) async fn commit_parts(&self, attempt: AttemptId, votes: Vec<Vote>, shard: LogId) {
        let mut finishing = Few::default();
        votes
            .into_iter()
            .for_each(|it| finishing.push(self.clone().finish(attempt, Ending::Commit(it))));
        let mut are_all_finished = true;
        while let Some(is_finished) = finishing.next().await {
            are_all_finished &= is_finished;
        }
        if are_all_finished {
            self.shared.transactions.finished.lock().entry(shard).or_default().push(attempt);
        }
    }
}

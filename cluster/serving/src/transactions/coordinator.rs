//! One call's attempts. Each prepares the other parts, has the first decide, and answers. The other
//! parts are finished afterwards.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stratum_host::{FutureSet, Instant};
use stratum_layers::transactions::{
    Age, Attempt, AttemptId, Decision, Ending, Header, Prepared, Tally, Transactions, Verdict, Vote,
};
use stratum_stack::FailureKind::{
    Aborted, Held, Invalid, Moved, OutcomeUnknown, OverBudget, Overloaded, Unavailable,
};
use stratum_stack::{Attachments, Database, Failure, Handle, Place, Tag, decode_answer};
use stratum_types::{LogId, Position, wire};
use xxhash_rust::xxh3::xxh3_64;

use super::queues::Rank;
use super::steps::{Prepare, send_inside};
use super::{PARTS_MAX, Transacted, layer_of};
use crate::Served;
use crate::job::Job;
use crate::propose::Write;

/// For the answers of all parts but the first, which go into the log with that one.
const ANSWERS_BYTES_MAX: usize = 3 << 20;
/// Before the second attempt: about the time for which another holds a partition. It then doubles.
const PAUSE_MIN: Duration = Duration::from_millis(6);
const PAUSE_MAX: Duration = Duration::from_millis(100);

#[derive(Serialize, Deserialize)]
#[serde(bound = "")]
pub(super) struct Transact<D: Database> {
    pub first: Write<D>,
    pub others: Vec<Arc<D::Command>>,
    /// For those of the others that are in the first's dataset.
    pub guards: Attachments,
    /// In place of that of `others`.
    pub digest: Option<u64>,
}

/// An attempt under way. While it lasts, this node resolves none of its intents.
struct Coordinating<D: Database> {
    served: Served<D>,
    attempt: Attempt,
    /// The Prepares that have not been answered, each with its part's number.
    preparing: FutureSet<(usize, Place, Result<Prepared, Failure>)>,
    /// Where it may have an intent, of those that have.
    taken: Vec<Place>,
}

impl<D: Database> Transact<D> {
    pub fn places(&self) -> Result<Vec<Place>, Failure> {
        if self.others.len() >= PARTS_MAX {
            return Err(
                Invalid.because(format!("a transaction may have {PARTS_MAX} parts; split it"))
            );
        }
        let commands = [&self.first.command].into_iter().chain(self.others.iter().map(|it| &**it));
        let places: Option<Vec<_>> = commands.map(|it| D::SHARDING.place_of(it)).collect();
        let places = places.ok_or_else(|| Invalid.because("each part must name a partition"))?;
        if BTreeSet::from_iter(&places).len() < places.len() {
            return Err(Invalid.because("two parts are for one partition; join them"));
        }
        Ok(places)
    }

    async fn attempt(
        &self,
        served: &Served<D>,
        replica: &Handle<D>,
        (places, digest, age): (&[Place], u64, Age),
        deadline: Instant,
    ) -> Result<Decision, Failure> {
        let layer = layer_of(replica)?;
        let mut coordinating = Coordinating::begin(served, replica, &layer, places[0], age)?;
        let attempt = coordinating.attempt;
        let tally = coordinating.prepare(self, places, deadline).await;
        let Tally::Accepted { votes, .. } = &tally else {
            coordinating.abort();
            return match tally {
                Tally::Failed(why) if matches!(why.kind, Aborted | Overloaded | Unavailable) => {
                    Err(why)
                }
                // Every answer comes through Decide, so that a retry gets the first.
                tally => {
                    self.decide(served, replica, &Header::Decide { attempt, digest, tally }).await
                }
            };
        };
        let (votes, header) = (votes.clone(), Header::Decide { attempt, digest, tally });
        served.host().mark("transaction.prepared");
        let decide = || self.decide(served, replica, &header);
        let mut decided = decide().await;
        if decided.as_ref().is_err_and(|why| why.kind == Held) {
            let holding = (!votes.is_empty()).then_some(age);
            let turn = (places[0], Rank::Write, holding);
            decided = Box::pin(served.in_turn(&layer, turn, deadline, decide)).await;
        }
        match &decided {
            Ok(Decision { attempt: first, verdict: Verdict::Committed(_), .. })
                if *first == attempt.id =>
            {
                served.host().mark("transaction.decided");
                coordinating.commit(votes, replica.replica().shard());
            }
            // It may yet take effect, so the intents are left to be resolved.
            Err(Failure { kind: OutcomeUnknown, .. }) => served.host().mark("transaction.in_doubt"),
            _ => coordinating.abort(),
        }
        decided
    }

    async fn decide(
        &self,
        served: &Served<D>,
        replica: &Handle<D>,
        header: &Header,
    ) -> Result<Decision, Failure> {
        let Write { command, attachments } = &self.first;
        let outcome = send_inside(served, replica, header, command, attachments).await?;
        Ok(Decision::decode(&outcome)?.unwrap_or_else(|| of_plain_write(outcome)))
    }
}

impl<D: Database> Job<D> for Transact<D> {
    const NAME: &'static str = "serving.transact";
    const IS_WRITE: bool = true;
    type Output = Transacted<D>;

    async fn run(&self, served: &Served<D>, replica: &Handle<D>) -> Result<Transacted<D>, Failure> {
        let (host, places, digest) =
            (served.host(), self.places()?, self.digest.unwrap_or_else(|| digest_of(&self.others)));
        let (age, deadline) =
            (Age { began: host.wall_time(), random: host.random() }, served.wait_deadline());
        let mut pause = PAUSE_MIN;
        let decision = loop {
            match self.attempt(served, replica, (&places, digest, age), deadline).await {
                Err(why) if why.kind == Aborted && host.now() + 2 * pause >= deadline => {
                    return Err(Overloaded.because(format!("{why}; try again")));
                }
                Err(why) if why.kind == Aborted => host.mark("transaction.began_again"),
                decided => break decided?,
            }
            host.sleep(host.jitter(pause)).await;
            pause = PAUSE_MAX.min(2 * pause);
        };
        if decision.digest != digest {
            return Err(reused_id());
        }
        let (first, answers) = match decision.verdict {
            Verdict::Committed(answers) => (0, answers),
            Verdict::Rejected { part, answer } => (part as usize, vec![answer]),
        };
        let mut replies = Vec::with_capacity(answers.len());
        for (part, answer) in (first..).zip(answers) {
            match decode_answer::<D>(&answer)? {
                Ok(reply) => replies.push(reply),
                Err(rejection) => return Ok(Transacted::Rejected { part, rejection }),
            }
        }
        Ok(Transacted::Applied(replies))
    }
}

impl<D: Database> Coordinating<D> {
    fn begin(
        served: &Served<D>,
        replica: &Handle<D>,
        layer: &Transactions,
        decider: Place,
        age: Age,
    ) -> Result<Self, Failure> {
        let (era, view) = (layer.era(), replica.read_stale()?);
        // After a split, this shard's positions say nothing of the child's.
        if !view.ownership().owns(decider) {
            return Err(Moved.because("the shard no longer has this partition"));
        }
        let id = AttemptId { since: view.position(), random: served.host().random() };
        served.shared.transactions.attempts.lock().insert(id);
        let attempt = Attempt { id, age, database: Tag::of(D::NAME), decider, era };
        Ok(Self {
            served: served.clone(),
            attempt,
            preparing: FutureSet::default(),
            taken: Vec::new(),
        })
    }

    /// It ends at the first part that is not accepted.
    async fn prepare(&mut self, job: &Transact<D>, places: &[Place], deadline: Instant) -> Tally {
        let count = job.others.len();
        let patience = deadline.max(self.served.host().now()) - self.served.host().now();
        for (part, command) in (1..).zip(&job.others) {
            let (served, place) = (self.served.within(patience), places[part]);
            let is_guarded = place.dataset == places[0].dataset;
            let mut attachments =
                if is_guarded { job.guards.clone() } else { Attachments::default() };
            attachments.set_sender(job.first.attachments.sender());
            let prepare = Prepare::<D> {
                attempt: self.attempt,
                command: command.clone(),
                attachments,
                is_alone: count == 1,
            };
            self.preparing.push(async move {
                (part, place, served.perform_at_leader(place, &prepare).await)
            });
        }
        let (mut accepted, mut bytes) = (Vec::<(usize, Vote, Bytes)>::with_capacity(count), 0);
        while let Some((part, prepared)) = self.next_prepared().await {
            match prepared {
                Ok(Prepared::Accepted { vote, answer }) => {
                    bytes += answer.len();
                    accepted.push((part, vote, answer));
                }
                Ok(Prepared::Rejected { answer }) => {
                    return Tally::Rejected { part: part as u32, answer };
                }
                Err(Failure { kind: OutcomeUnknown, .. }) => {
                    let why = format!("the shard of part {part} did not answer in time; try again");
                    return Tally::Failed(Unavailable.because(why));
                }
                Err(why) => return Tally::Failed(why),
            }
            if bytes > ANSWERS_BYTES_MAX {
                let why = format!("the parts return over {ANSWERS_BYTES_MAX} bytes; ask for less");
                return Tally::Failed(OverBudget.because(why));
            }
        }
        accepted.sort_by_key(|(part, ..)| *part);
        let (votes, answers) = accepted.into_iter().map(|(_, vote, answer)| (vote, answer)).unzip();
        Tally::Accepted { votes, answers }
    }

    async fn next_prepared(&mut self) -> Option<(usize, Result<Prepared, Failure>)> {
        let (part, place, prepared) = self.preparing.next().await?;
        if let Ok(Prepared::Accepted { .. }) | Err(Failure { kind: OutcomeUnknown, .. }) = prepared
        {
            self.taken.push(place);
        }
        Some((part, prepared))
    }

    fn commit(self, votes: Vec<Vote>, shard: LogId) {
        if votes.is_empty() {
            return;
        }
        let (served, host) = (self.served.for_node(), self.served.host().clone());
        let finishing = async move {
            served.commit_parts(self.attempt.id, votes, shard).await;
            drop(self);
        };
        host.spawn(finishing).detach();
    }

    /// Only for an attempt whose Decide can no longer be accepted.
    fn abort(mut self) {
        let (served, attempt) = (self.served.for_node(), self.attempt.id);
        let host = served.host().clone();
        let abort = move |place| served.clone().finish(attempt, Ending::Abort(place, None));
        let aborting = async move {
            let mut finishing = FutureSet::default();
            loop {
                self.taken.drain(..).for_each(|place| finishing.push(abort(place)));
                tokio::select! {
                    biased;
                    Some(_otherwise_it_is_resolved) = finishing.next() => {}
                    Some(_) = self.next_prepared() => {}
                    else => return,
                }
            }
        };
        host.spawn(aborting).detach();
    }
}

impl<D: Database> Drop for Coordinating<D> {
    fn drop(&mut self) {
        self.served.shared.transactions.attempts.lock().remove(&self.attempt.id);
    }
}

pub(super) fn digest_of(others: &[impl Serialize]) -> u64 {
    xxh3_64(&wire::encode(&others))
}

/// A plain write's answer, as that of another attempt with no other parts. It may yet prove to be a rejection.
fn of_plain_write(answer: Bytes) -> Decision {
    let attempt = AttemptId { since: Position::default(), random: 0 };
    Decision { attempt, digest: digest_of(&[(); 0]), verdict: Verdict::Committed(vec![answer]) }
}

fn reused_id() -> Failure {
    Invalid.because("another write had this session and request number; use each once")
}

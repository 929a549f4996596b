//! One call's attempts. Each prepares the other parts, has the first decide, and answers. The other
//! parts are finished afterwards.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stratum_host::Instant;
use stratum_layers::transactions::{
    Age, Attempt, AttemptId, Decision, Ending, Header, Prepared, Tally, Verdict, Vote,
};
use stratum_stack::FailureKind::{
    Aborted, Held, Moved, OutcomeUnknown, OverBudget, Overloaded, Unavailable,
};
use stratum_stack::{
    Attachments, Database, Failure, Feature, Handle, Outcome, Place, Priority, Tag, decode_answer,
};
use tokio::sync::oneshot;

use super::few::Few;
use super::queues::Rank;
use super::steps::{Prepare, Voted, send_inside};
use super::waiting::{Holding, Turn};
use super::{Transacted, layer_of};
use crate::Served;
use crate::job::Job;
use crate::limits::unconfirmed;
use crate::propose::Write;

/// For the answers of all parts but the first, which go into the log with that one.
const ANSWERS_BYTES_MAX: usize = 3 << 20;
/// The same, for a session on full disks to keep, unless they are what deletes return.
const KEPT_ON_FULL_DISKS_BYTES_MAX: usize = 1 << 10;
/// Before the second attempt: about the time for which another holds a partition. It then doubles.
const PAUSE_MIN: Duration = Duration::from_millis(6);
const PAUSE_MAX: Duration = Duration::from_millis(100);
/// A Decide's patience is five times what its Prepares took, within these. Its holder may be waiting to decide too.
const PATIENCE_MIN: Duration = Duration::from_millis(25);
const PATIENCE_MAX: Duration = Duration::from_millis(100);

#[derive(Serialize, Deserialize)]
#[serde(bound = "")]
pub(super) struct Transact<D: Database>(pub Arc<Parts<D>>);

#[derive(Serialize, Deserialize)]
#[serde(bound = "")]
pub(super) struct Parts<D: Database> {
    pub first: Write<D>,
    pub others: Vec<Arc<D::Command>>,
    /// For those of the others that are in the first's dataset.
    pub guards: Attachments,
    /// Of all parts. They differ.
    pub places: Vec<Place>,
    /// What a session knows the request by, unless that is the first part alone.
    pub digest: Option<u64>,
}

/// A transaction at its coordinator.
pub(super) struct Call<D: Database> {
    parts: Arc<Parts<D>>,
    pub served: Served<D>,
    replica: Handle<D>,
    pub arrived: Instant,
    told: Option<oneshot::Sender<Result<Transacted<D>, Failure>>>,
    /// For another transaction.
    has_waited: bool,
}

/// An attempt under way. While it lasts, this node resolves none of its intents.
struct Coordinating<D: Database> {
    served: Served<D>,
    attempt: Attempt,
    /// The Prepares that have not been answered, each with its part's number.
    preparing: Few<(usize, Place, Result<Voted, Failure>)>,
    /// Where it may have an intent, of those that have.
    taken: Vec<Place>,
    has_waited: bool,
}

/// An attempt that has taken effect, and whose other parts have yet to hear so.
type Committed<D> = (Coordinating<D>, Vec<Vote>);
/// A command, with the number of the part whose place it is for.
type Numbered<D> = (usize, Arc<<D as Database>::Command>);
/// See [`Decision::split_from`].
type Decided = (Option<Decision>, Bytes);

impl<D: Database> Job<D> for Transact<D> {
    const NAME: &'static str = "serving.transact";
    const IS_WRITE: bool = true;
    type Output = Transacted<D>;

    async fn run(&self, served: &Served<D>, replica: &Handle<D>) -> Result<Transacted<D>, Failure> {
        let (told, answer) = oneshot::channel();
        served.shared.transactions.intake.push(Call {
            parts: self.0.clone(),
            served: served.clone(),
            replica: replica.clone(),
            arrived: served.host().now(),
            told: Some(told),
            has_waited: false,
        })?;
        answer.await.map_err(|_| unconfirmed())?
    }
}

impl<D: Database> Call<D> {
    pub fn parts(&self) -> usize {
        self.parts.places.len()
    }

    pub fn refuse(mut self, why: Failure) {
        drop(self.told.take().map(|told| told.send(Err(why))));
    }

    /// Gives the time that the answer took, if that was two commits and no more.
    pub async fn coordinate(mut self) -> Option<Duration> {
        let (mut told, began) = (self.told.take()?, self.served.host().now());
        let decided = tokio::select! {
            biased;
            () = told.closed() => return None,
            decided = self.decide_by_attempts() => decided,
        };
        let (decision, committed) = match decided {
            Ok((decision, committed)) => (Ok(decision), committed),
            Err(why) => (Err(why), None),
        };
        let took = (decision.is_ok() && self.parts() > 1 && !self.has_waited)
            .then(|| self.served.host().now() - began);
        // Before the answer, with which the node may stop. Parts that are left would hold their partitions.
        let _guard = committed.is_some().then(|| self.served.shared.shutdown.hold());
        drop(told.send(decision.and_then(transacted)));
        let Self { parts, served, replica, .. } = self;
        drop(parts);
        if let Some((coordinating, votes)) = committed {
            let (attempt, shard) = (coordinating.attempt.id, replica.replica().shard());
            served.for_node().commit_parts(attempt, votes, shard).await;
        }
        took
    }

    async fn decide_by_attempts(&mut self) -> Result<(Decided, Option<Committed<D>>), Failure> {
        let host = self.served.host().clone();
        let age = Age { began: host.wall_time(), random: host.random() };
        let (deadline, mut pause) = (self.served.wait_deadline_from(self.arrived), PAUSE_MIN);
        loop {
            match self.attempt(age, deadline).await {
                Err(why) if why.kind == Aborted && host.now() + 2 * pause >= deadline => {
                    return Err(Overloaded.because(format!("{why}; try again")));
                }
                Err(why) if why.kind == Aborted => host.mark("transaction.began_again"),
                decided => return decided,
            }
            self.has_waited = true;
            host.sleep(host.jitter(pause)).await;
            pause = PAUSE_MAX.min(2 * pause);
        }
    }

    async fn attempt(
        &mut self,
        age: Age,
        deadline: Instant,
    ) -> Result<(Decided, Option<Committed<D>>), Failure> {
        let (decider, began) = (self.parts.places[0], self.served.host().now());
        let mut coordinating = Coordinating::begin(&self.served, &self.replica, decider, age)?;
        let attempt = coordinating.attempt;
        let others = (1..self.parts()).zip(self.parts.others.iter().cloned());
        let tally = coordinating.prepare(&self.parts, others, deadline).await;
        self.has_waited |= coordinating.has_waited;
        let Tally::Accepted { votes, .. } = &tally else {
            coordinating.abort();
            let (attempt, tally) = match self.premises_of_rejection(&tally) {
                Some((part, premises)) => {
                    Box::pin(self.confirm(part, premises, age, deadline)).await?
                }
                None => (attempt, tally),
            };
            return match tally {
                Tally::Failed(why) if matches!(why.kind, Aborted | Overloaded | Unavailable) => {
                    Err(why)
                }
                // Every answer comes through Decide, so that a retry gets the first.
                tally => {
                    let outcome = self.decide(&Header::Decide { attempt, tally }).await?;
                    Ok((Decision::split_from(&outcome)?, None))
                }
            };
        };
        let (votes, header) = (votes.clone(), Header::Decide { attempt, tally });
        self.served.host().mark("transaction.prepared");
        let (now, places) = (self.served.host().now(), &self.parts.places[1..]);
        let patient_until = now + (5 * (now - began)).clamp(PATIENCE_MIN, PATIENCE_MAX);
        let holding = (!places.is_empty()).then_some(Holding { age, patient_until, places });
        let mut turn = Turn::new(decider, Rank::Write, holding, deadline);
        let outcome = self.decide_in_turn(&header, &mut turn).await;
        self.has_waited |= turn.has_waited;
        let (decided, host) =
            (outcome.and_then(|it| Decision::split_from(&it)), self.served.host());
        match &decided {
            Ok((Some(Decision { attempt: first, verdict: Verdict::Committed(_) }), _))
                if *first == attempt.id =>
            {
                host.mark("transaction.decided");
                return Ok((decided?, (!votes.is_empty()).then_some((coordinating, votes))));
            }
            // It may yet take effect, so the intents are left to be resolved.
            Err(Failure { kind: OutcomeUnknown, .. }) => host.mark("transaction.in_doubt"),
            _ => coordinating.abort(),
        }
        Ok((decided?, None))
    }

    /// The part that was rejected, and the [premises](Database::premise_of) of the others, if any have yet to be seen
    /// to hold at that instant.
    fn premises_of_rejection(&self, tally: &Tally) -> Option<(usize, Vec<Numbered<D>>)> {
        let Tally::Rejected { part, .. } = tally else { return None };
        let (rejected, Parts { first, others, .. }) = (*part as usize, &*self.parts);
        if !self.served.common_format().has(Feature::RejectionsAreConfirmed) {
            return None;
        }
        let commands = [&first.command].into_iter().chain(others.iter().map(Arc::as_ref));
        let premises = commands.enumerate().filter(|&(part, _)| part != rejected);
        let premises = premises.filter_map(|(part, it)| Some((part, Arc::new(D::premise_of(it)?))));
        Some((rejected, Vec::from_iter(premises))).filter(|(_, all)| !all.is_empty())
    }

    /// An attempt that changes nothing. It holds the premises, and only then tries the rejected part again.
    async fn confirm(
        &mut self,
        rejected: usize,
        premises: Vec<Numbered<D>>,
        age: Age,
        deadline: Instant,
    ) -> Result<(Attempt, Tally), Failure> {
        self.served.host().mark("transaction.rejection_tried_again");
        self.has_waited = true;
        let parts = &self.parts;
        let mut holding = Coordinating::begin(&self.served, &self.replica, parts.places[0], age)?;
        let mut tally = holding.prepare(parts, premises.into_iter(), deadline).await;
        if let Tally::Accepted { .. } = tally {
            let again = (rejected, parts.others[rejected - 1].clone());
            tally = match holding.prepare(parts, [again].into_iter(), deadline).await {
                Tally::Accepted { .. } => Tally::Failed(Aborted.because("its rows keep changing")),
                Tally::Rejected { part, answer, .. } => {
                    Tally::Rejected { part, answer, rests_on_intents: true }
                }
                failed @ Tally::Failed(_) => failed,
            };
        }
        let attempt = holding.attempt;
        holding.abort();
        Ok((attempt, tally))
    }

    /// It joins the queue only if the place is held, and then sends nothing in vain.
    async fn decide_in_turn(&self, header: &Header, turn: &mut Turn<'_>) -> Outcome {
        if self.replica.read_stale()?.held_since(self.parts.places[0]).is_none() {
            match self.decide(header).await {
                Err(Failure { kind: Held, .. }) => {
                    self.served.host().mark("transaction.decide_held")
                }
                outcome => return outcome,
            }
        }
        turn.has_waited = true;
        Box::pin(self.served.in_turn(&self.replica, turn, || self.decide(header))).await
    }

    fn decide(&self, header: &Header) -> impl Future<Output = Outcome> + use<D> {
        let Parts { first: Write { command, attachments }, others, digest, .. } = &*self.parts;
        let mut proposing = self.replica.propose(command).with_all(attachments);
        if let Some(digest) = *digest {
            proposing = proposing.known_by(digest);
        }
        // A session would keep what they return.
        if attachments.has_headers() && returns_data::<D>(command, others, header) {
            proposing = proposing.of_priority(Priority::Data);
        }
        send_inside(&self.served, proposing, header, command)
    }
}

impl<D: Database> Coordinating<D> {
    fn begin(
        served: &Served<D>,
        replica: &Handle<D>,
        decider: Place,
        age: Age,
    ) -> Result<Self, Failure> {
        let (era, view) = (layer_of(replica)?.era(), replica.read_stale()?);
        // After a split, this shard's positions say nothing of the child's.
        if !view.ownership().owns(decider) {
            return Err(Moved.because("the shard no longer has this partition"));
        }
        let id = AttemptId { since: view.position(), random: served.host().random() };
        served.shared.transactions.attempts.lock().insert(id);
        let attempt = Attempt { id, age, database: Tag::of(D::NAME), decider, era };
        let (preparing, taken, has_waited) = Default::default();
        Ok(Self { served: served.clone(), attempt, preparing, taken, has_waited })
    }

    /// It ends at the first part that is not accepted.
    async fn prepare(
        &mut self,
        parts: &Parts<D>,
        commands: impl ExactSizeIterator<Item = Numbered<D>>,
        deadline: Instant,
    ) -> Tally {
        let (count, now) = (commands.len(), self.served.host().now());
        for (part, command) in commands {
            let (served, place) =
                (self.served.with_time_left(deadline.max(now) - now), parts.places[part]);
            let is_guarded = place.dataset == parts.places[0].dataset;
            let mut attachments =
                if is_guarded { parts.guards.clone() } else { Attachments::default() };
            attachments.set_sender(parts.first.attachments.sender());
            let prepare = Prepare::<D> {
                attempt: self.attempt,
                command,
                attachments,
                is_alone: count == 1 && self.taken.is_empty(),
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
                    return Tally::Rejected { part: part as u32, answer, rests_on_intents: false };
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
        let (part, place, voted) = self.preparing.next().await?;
        self.has_waited |= voted.as_ref().is_ok_and(|it| it.has_waited);
        let prepared = voted.map(|it| it.prepared);
        if let Ok(Prepared::Accepted { .. }) | Err(Failure { kind: OutcomeUnknown, .. }) = prepared
        {
            self.taken.push(place);
        }
        Some((part, prepared))
    }

    /// Only for an attempt whose Decide can no longer be accepted.
    fn abort(mut self) {
        let (served, attempt) = (self.served.for_node(), self.attempt.id);
        let (host, guard) = (served.host().clone(), served.shared.shutdown.hold());
        let abort = move |place| served.clone().finish(attempt, Ending::Abort(place, None));
        let aborting = async move {
            let (_guard, mut finishing) = (guard, Few::default());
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

/// Any part may return a row, if it adds to one or its condition fails. Its own shard may have room for that.
fn returns_data<D: Database>(
    first: &D::Command,
    others: &[Arc<D::Command>],
    header: &Header,
) -> bool {
    let others = || others.iter().map(|it| D::describe(it));
    let bytes = match header {
        Header::Decide { tally: Tally::Rejected { answer, .. }, .. } => answer.len(),
        Header::Decide { tally: Tally::Accepted { answers, .. }, .. } => {
            let adding = others().zip(answers).filter(|(it, _)| it.priority != Priority::Cleanup);
            adding.map(|(_, answer)| answer.len()).sum()
        }
        _ => 0,
    };
    bytes > KEPT_ON_FULL_DISKS_BYTES_MAX
        || D::describe(first).returns_data
        || others().any(|it| it.returns_data)
}

fn transacted<D: Database>((decision, answer): Decided) -> Result<Transacted<D>, Failure> {
    let (first, others) = match decision.map(|it| it.verdict) {
        None => (0, Vec::new()),
        Some(Verdict::Committed(others)) => (0, others),
        Some(Verdict::Rejected { part }) => (part as usize, Vec::new()),
    };
    let mut replies = Vec::with_capacity(1 + others.len());
    for (part, answer) in (first..).zip([answer].into_iter().chain(others)) {
        match decode_answer::<D>(&answer)? {
            Ok(reply) => replies.push(reply),
            Err(rejection) => return Ok(Transacted::Rejected { part, rejection }),
        }
    }
    Ok(Transacted::Applied(replies))
}

//! Commands for several partitions that take effect together, on any shards.
//!
//! **Hold all parts but the first. Then apply that one as an ordinary write, and let it decide.** This
//! layer keeps the state, and the serving path sends the messages.
//!
//! ```text
//! Prepare  tries a part and takes it back. If it was accepted, its command holds the place as an intent.
//! Decide   applies the first part. If that is accepted, a record of the votes says so.
//! Finish   drops an intent, and for a commit applies its command.
//! Resolve  tells an intent's shard which it is. With no record, it first makes sure that none can come.
//! Forget   drops records whose parts have all been finished.
//! ```
//! No holder aborts by itself, so timers decide only when. `testing/models/src/transactions` checks these
//! rules, and shows what breaks without each.

mod header;
mod rows;

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use stratum_stack::FailureKind::{Aborted, Moved, Overloaded};
use stratum_stack::{
    Addressed, Applied, Context, DatasetId, Entry, Era, Failure, Fault, Layer, LayerTxn, Place,
    Roles, Rule, Tag, View, is_acceptance, with_note,
};
use stratum_types::wire;
use tokio::sync::Notify;

pub use self::header::{
    Age, Attempt, AttemptId, Decision, Ending, Header, Prepared, Tally, Verdict, Vote,
};
use self::rows::{Intent, Kept, Rows};
pub use self::rows::{Pending, Record};
use crate::time::Time;

/// Those who wait for a place are woken by its hash, with one bit for each stripe.
const STRIPES: usize = u64::BITS as usize;
/// A split, a snapshot or a fault wakes nobody, so they also look this often.
const LOOK_INTERVAL: Duration = Duration::from_millis(100);

pub struct Transactions {
    context: Context<Self>,
    rows: Mutex<Rows>,
    /// The stripes in which the apply batch has ended an intent.
    released: AtomicU64,
    waiters: [Notify; STRIPES],
}

/// What a database may [ask](stratum_stack::Txn::ask) about a place that is held, from format 9 on: to apply
/// `command` as that hold ends, since the next may follow at once. A hold takes only so many, so the database
/// must also try again by itself.
pub struct AfterHold {
    pub place: Place,
    pub command: Addressed,
}

/// What one database has left unfinished on a shard for too long.
#[derive(Default)]
pub struct Overdue {
    pub intents: Vec<(Attempt, Vote)>,
    pub records: Vec<Record>,
    /// Some are another shard's since a split, and a Forget would drop them.
    pub has_foreign: bool,
}

impl Transactions {
    pub fn new(context: Context<Self>) -> Self {
        Self {
            context,
            rows: Mutex::default(),
            released: AtomicU64::new(0),
            waiters: [const { Notify::const_new() }; STRIPES],
        }
    }

    /// For an attempt that this shard is to decide.
    pub fn era(&self) -> Era {
        self.rows.lock().era
    }

    /// The attempt that holds a place in a view. There is none if its intent has ended since.
    pub fn holder_of(&self, place: Place, view: &View) -> Option<Attempt> {
        let (since, rows) = (view.held_since(place)?, self.rows.lock());
        let intent = &rows.intents.get(&place)?.row;
        (intent.vote.position == since).then_some(intent.attempt)
    }

    /// How long this replica has known the oldest intent of those in its own places.
    pub fn longest_hold(&self) -> Duration {
        self.longest_hold_where(|_| true)
    }

    pub fn longest_hold_in(&self, dataset: DatasetId) -> Duration {
        self.longest_hold_where(|place| place.dataset == dataset)
    }

    fn longest_hold_where(&self, is_meant: impl Fn(Place) -> bool) -> Duration {
        let (view, rows) = (self.context.view(), self.rows.lock());
        let is_own =
            |place| is_meant(place) && view.as_ref().is_ok_and(|it| it.ownership().owns(place));
        let noted = rows.intents.iter().filter(|it| is_own(*it.0)).map(|(_, it)| it.noted);
        noted.min().map_or(Duration::ZERO, |oldest| self.context.host().now() - oldest)
    }

    /// Waits until `look` finds something in the newest view. It is asked again when an intent at this
    /// place has ended. Set a deadline.
    pub async fn until<T>(
        &self,
        place: Place,
        look: impl Fn(&View) -> Option<T>,
    ) -> Result<T, Failure> {
        loop {
            let released = self.waiters[stripe_of(place)].notified();
            if let Some(found) = look(&self.context.view()?) {
                return Ok(found);
            }
            let _ = self.context.host().timeout(LOOK_INTERVAL, released).await;
        }
    }

    /// The intents that this replica has known for one time, and the records for another.
    pub fn overdue(&self, database: Tag, [intent_age, record_age]: [Duration; 2]) -> Overdue {
        let (Ok(view), mut overdue) = (self.context.view(), Overdue::default()) else {
            return Overdue::default();
        };
        let (rows, now) = (self.rows.lock(), self.context.host().now());
        let mut is_own = |attempt: &Attempt, place| {
            overdue.has_foreign |= !view.ownership().owns(place);
            attempt.database == database && view.ownership().owns(place)
        };
        for Kept { row: intent, noted, .. } in rows.intents.values() {
            if is_own(&intent.attempt, intent.vote.place) && now - *noted >= intent_age {
                overdue.intents.push((intent.attempt, intent.vote));
            }
        }
        for Kept { row: record, noted, .. } in rows.records.values() {
            // An entry that is not shown yet may still be skipped.
            let is_shown = record.position < view.position();
            if is_own(&record.attempt, record.attempt.decider)
                && now - *noted >= record_age
                && is_shown
            {
                overdue.records.push(record.clone());
            }
        }
        overdue
    }

    fn prepare(&self, txn: &mut LayerTxn, mut intent: Intent, rest: Entry) -> Applied {
        if txn.is_closed(intent.vote.place.dataset)? {
            return rest.reject(txn, closed());
        }
        if !self.rows.lock().has_room(intent.client, intent.command.size()) {
            let why = "the shard holds too many unfinished transactions of this client; back off";
            return rest.reject(txn, Overloaded.because(why));
        }
        let work_before = txn.entry_work();
        let prepared = match txn.as_part_of(intent.attempt.id.random, |txn| rest.try_out(txn))? {
            Ok(answer) if is_acceptance(&answer) => {
                let vote = intent.vote;
                intent.work = txn.entry_work() - work_before;
                self.rows.lock().add_intent(txn, intent, self.context.host().now());
                Prepared::Accepted { vote, answer }
            }
            Ok(answer) => Prepared::Rejected { answer },
            refusal => return Ok(refusal),
        };
        Ok(Ok(wire::encode(&prepared)))
    }

    fn decide(&self, txn: &mut LayerTxn, attempt: Attempt, tally: Tally, rest: Entry) -> Applied {
        let noted =
            |verdict, answer: Bytes| with_note(&Decision { attempt: attempt.id, verdict }, &answer);
        // A recovery may have lost the entry that raised the floor.
        let is_late = {
            let rows = self.rows.lock();
            attempt.id.since < rows.floor || attempt.era != rows.era
        };
        let (votes, answers) = match tally {
            Tally::Accepted { votes, answers } => (votes, answers),
            Tally::Rejected { rests_on_intents: true, .. } if is_late => {
                return rest.reject(txn, late());
            }
            Tally::Rejected { part, answer, .. } => {
                let admitted = check_admitted(txn, rest)?;
                return Ok(admitted.map(|()| noted(Verdict::Rejected { part }, answer)));
            }
            Tally::Failed(failure) => return Ok(check_admitted(txn, rest)?.and(Err(failure))),
        };
        let outcome = match () {
            () if is_late => rest.reject(txn, late())?,
            () if txn.is_closed(attempt.decider.dataset)? => rest.reject(txn, closed())?,
            () => txn.as_part_of(attempt.id.random, |txn| rest.apply(txn))?,
        };
        Ok(outcome.map(|answer| {
            if !is_acceptance(&answer) {
                return noted(Verdict::Rejected { part: 0 }, answer);
            }
            if !votes.is_empty() {
                let record = Record { attempt, votes, position: txn.position() };
                self.rows.lock().add_record(txn, record, self.context.host().now());
            }
            noted(Verdict::Committed(answers), answer)
        }))
    }

    fn finish(
        &self,
        txn: &mut LayerTxn,
        attempt: AttemptId,
        ending: Ending,
        rest: Entry,
    ) -> Applied {
        let (place, commits) = (ending.place(), matches!(ending, Ending::Commit(_)));
        if !txn.ownership().is_last_owner(place) {
            return Ok(Err(moved()));
        }
        let mut rows = self.rows.lock();
        let is_meant = |it: &&Intent| it.attempt.id == attempt && ending.is_for(it.vote);
        let Some(intent) = rows.intents.get(&place).map(|it| &it.row).filter(is_meant) else {
            return Ok(Ok(Bytes::new()));
        };
        if commits && let Err(postponed) = txn.admit_work(intent.work) {
            return Ok(Err(postponed));
        }
        let intent = rows.remove_intent(txn, place);
        drop(rows);
        self.released.fetch_or(1 << stripe_of(place), Relaxed);
        if let Some(Intent { command, reviewers, afterwards, .. }) = intent {
            if commits {
                txn.as_part_of(attempt.random, |txn| rest.keep_promise(txn, &reviewers, &command))?;
            }
            for command in &afterwards {
                let _nobody_awaits_it = rest.revive(command).apply(txn)?;
            }
        }
        Ok(Ok(Bytes::new()))
    }

    fn serve_asks(&self, txn: &mut LayerTxn) -> Result<(), Fault> {
        let mut by_place = BTreeMap::<_, Vec<_>>::new();
        for (_, AfterHold { place, command }) in txn.take_asks() {
            by_place.entry(place).or_default().push(command);
        }
        for (place, commands) in by_place {
            self.rows.lock().add_afterwards(txn, place, commands);
        }
        Ok(())
    }

    fn resolve(&self, txn: &mut LayerTxn, attempt: Attempt, vote: Vote) -> Result<Ending, Failure> {
        // A drop waits for the other shards' intents, and those wait for this answer.
        if !txn.ownership().is_last_owner(attempt.decider) {
            return Err(moved());
        }
        let mut rows = self.rows.lock();
        match rows.records.get(&attempt.id) {
            Some(record) if record.row.votes.contains(&vote) => return Ok(Ending::Commit(vote)),
            Some(_) => {}
            // Only an attempt from before a recovery or a restore can have begun further on.
            None => rows.raise_floor(txn, attempt.id.since.min(txn.position()) + 1),
        }
        Ok(Ending::Abort(vote.place, Some(vote.position)))
    }

    fn forget(&self, txn: &mut LayerTxn, mut attempts: Vec<AttemptId>) {
        let (mut rows, ownership) = (self.rows.lock(), txn.ownership());
        let mut foreign = Vec::new();
        if !ownership.is_undivided() {
            foreign.extend(rows.intents.keys().filter(|&&place| !ownership.owns(place)));
            let all = rows.records.values().map(|record| record.row.attempt);
            attempts.extend(all.filter(|it| !ownership.owns(it.decider)).map(|it| it.id));
        }
        foreign.into_iter().for_each(|place| drop(rows.remove_intent(txn, place)));
        attempts.into_iter().for_each(|attempt| rows.remove_record(txn, attempt));
    }

    fn wake_waiters(&self, _: &View) {
        let mut released = self.released.swap(0, Relaxed);
        while released != 0 {
            self.waiters[released.trailing_zeros() as usize].notify_waiters();
            released &= released - 1;
        }
    }
}

impl Layer for Transactions {
    const NAME: &'static str = "transactions";
    const RULES: &'static [Rule] =
        &[Rule::Needs(Time::NAME, "a change of settings keeps transactions out only for a time")];

    /// It goes [inside](stratum_stack::Proposing::inside) all others, wherever this layer is.
    type Header = Header;

    fn apply(&self, txn: &mut LayerTxn, header: Header, rest: Entry) -> Applied {
        match header {
            Header::Prepare { attempt, place, client, needs_clock_poll } => {
                let vote = Vote { place, position: txn.position(), needs_clock_poll };
                let (command, reviewers) = (rest.to_addressed(), rest.reviewers(txn));
                let (work, afterwards) = (0, Vec::new());
                let intent = Intent { attempt, vote, client, work, command, reviewers, afterwards };
                self.prepare(txn, intent, rest)
            }
            Header::Decide { attempt, tally } => self.decide(txn, attempt, tally, rest),
            Header::Finish { attempt, ending } => self.finish(txn, attempt, ending, rest),
            Header::Resolve { attempt, vote } => {
                Ok(self.resolve(txn, attempt, vote).map(|ending| wire::encode(&ending)))
            }
            Header::Forget { attempts } => {
                self.forget(txn, attempts);
                Ok(Ok(Bytes::new()))
            }
        }
    }

    fn load(&self, view: &View) -> Result<(), Fault> {
        wire::declare_stored::<Decision>();
        let rows = Rows::load(view, self.context.host().now())?;
        *self.rows.lock() = rows;
        Ok(())
    }

    fn roles(roles: &mut Roles<Self>) {
        roles.holds_places(|layer| layer.rows.lock().holds()).follows_apply(Self::wake_waiters);
        roles.takes_asks(Self::serve_asks);
    }
}

/// Fails as the command would before it reached its database: if it has moved, or a fence is too old.
fn check_admitted(txn: &mut LayerTxn, command: Entry) -> Result<Result<(), Failure>, Fault> {
    let reached = Aborted.because("");
    Ok(command
        .reject(txn, reached.clone())?
        .err()
        .filter(|why| *why != reached)
        .map_or(Ok(()), Err))
}

fn stripe_of(place: Place) -> usize {
    place.hash as usize % STRIPES
}

fn late() -> Failure {
    Aborted.because("the transaction took too long")
}

fn closed() -> Failure {
    Aborted.because("a change of settings, or a drop, is waiting for earlier transactions")
}

fn moved() -> Failure {
    Moved.because("this shard no longer has that partition")
}

//! Many calls of one client at once, for a frontend whose protocol has streams of them.
//!
//! It does what [`Served::read`] and [`Served::propose`] do, at less cost. The reads of one turn
//! share a barrier for each shard, the writes share one timer, and a call that a local replica
//! answers from memory needs no future. What is rare takes the ordinary path.
//!
//! It has no task of its own: whoever wants the replies polls it, so a client that stops reading
//! stops its own work and nobody else's.

mod debts;
mod elsewhere;
mod later_reads;
mod writes;

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use futures::FutureExt;
use stratum_host::{FutureSet, Instant};
use stratum_stack::{
    Answer, Attachments, Database, Dataset, Failure, Gathered, Handle, Place, View,
};
use stratum_types::{LogId, Position};

pub use self::debts::Owed;
use self::debts::{Debts, Payer};
use self::elsewhere::{Path, ReadsElsewhere, Waiting};
use self::later_reads::LaterReads;
pub use self::later_reads::TurnNumber;
use self::writes::{InFlight, Writes};
use crate::executor::{Back, Executor, Outlet, Read, Source};
use crate::forward::Detour;
use crate::limits::{is_turn_full, late};
use crate::propose::Write;
use crate::read::Reading;
use crate::{Query, Served};

/// No more room than this is made for the reads of a turn before they come.
const USUAL_READS_MAX: usize = 64;

type Command<Q> = <<Q as Query>::Database as Database>::Command;

/// Where [`Calls`] puts replies. Each call gets exactly one, under the tag that it came with.
pub trait Replies {
    type Query: Query;

    fn answer(&mut self, tag: u64, query: &Self::Query, answer: <Self::Query as Query>::Answer);
    /// Replies straight from one small row that the view [lends](View::lend), and says whether it
    /// did. If not, the query is run.
    fn answer_in_place(&mut self, _tag: u64, _query: &Self::Query, _view: &View) -> bool {
        false
    }
    fn written(&mut self, tag: u64, answer: Answer<<Self::Query as Query>::Database>);
    fn fail(&mut self, tag: u64, failure: &Failure);
    /// Refuses a call as overloaded. It should cost next to nothing, since there may be millions.
    fn shed(&mut self, tag: u64);
    /// How many replies wait to be sent, and their bytes. A turn ends when either is large.
    fn waiting(&self) -> (usize, usize);
}

/// The calls of one stream, from admission to reply. They are answered in any order.
pub struct Calls<Q: Query> {
    served: Served<Q::Database>,
    debts: Debts,
    turn: Option<Turn<Q>>,
    turn_number: TurnNumber,
    /// From the first call that may read twice on.
    later_reads: Option<Box<LaterReads<Q>>>,
    /// About how many have lately shared a barrier.
    usual_reads: usize,
    waits: FutureSet<Resumed<Q>>,
    reads_elsewhere: ReadsElsewhere<Q>,
    executor: Executor<Q::Database, Q>,
    writes: Writes<Q::Database>,
}

/// What the calls since the last [`advance`](Calls::advance) share.
struct Turn<Q: Query> {
    began: Instant,
    deadline: Instant,
    calls: u64,
    last_dataset: Option<Arc<Dataset>>,
    destinations: BTreeMap<LogId, Destination<Q>>,
}

enum Destination<Q: Query> {
    Here(Local<Q>),
    Elsewhere(Arc<Detour>),
}

struct Local<Q: Query> {
    replica: Handle<Q::Database>,
    /// They will share a barrier.
    reads: Vec<Read<Q>>,
    writes: Gathered,
}

/// What a wait ended with.
enum Resumed<Q: Query> {
    Barrier(Handle<Q::Database>, TurnNumber, Vec<Read<Q>>, Result<Position, Failure>),
    Aside(Back<Q::Database, Q>),
    Read(Read<Q>, Result<Q::Answer, Failure>),
    Written(Owed, Result<Answer<Q::Database>, Failure>),
}

impl<D: Database> Served<D> {
    /// For one stream of calls whose reads are of type `Q`, which this must be
    /// [answering](Self::answering).
    pub fn calls<Q: Query<Database = D>>(self) -> Calls<Q> {
        Calls {
            debts: Debts::charging(&self.account),
            writes: Writes::default(),
            turn: None,
            turn_number: TurnNumber::default(),
            later_reads: None,
            usual_reads: 1,
            waits: FutureSet::default(),
            reads_elsewhere: ReadsElsewhere::default(),
            executor: Executor::default(),
            served: self,
        }
    }
}

impl<Q: Query> Calls<Q> {
    pub fn served(&self) -> &Served<Q::Database> {
        &self.served
    }

    /// False while there are reads that only wait for the client to take more replies, or very
    /// many that wait for the disk.
    pub fn wants_more(&self) -> bool {
        self.executor.has_room()
    }

    /// Whether every call that was let in has had its reply.
    pub fn is_settled(&self) -> bool {
        self.debts.is_empty()
    }

    /// Lets in a call that takes about `bytes` of memory, unless the stream or its client holds too
    /// much already. Then shed it. Give the result to `read`, `propose` or `withdraw`.
    pub fn admit(&mut self, tag: u64, bytes: usize, is_write: bool) -> Option<Owed> {
        self.debts.owe(tag, bytes, is_write, self.served.meter().ticket())
    }

    /// For a call that proves to need more. If this says no, shed it.
    pub fn admit_more(&mut self, owed: &mut Owed, bytes: usize) -> bool {
        self.debts.add_to(owed, bytes)
    }

    /// For a call that the frontend answers itself after all. It gives back the tag.
    pub fn withdraw(&mut self, owed: Owed) -> u64 {
        self.debts.settle(owed)
    }

    pub fn read(&mut self, owed: Owed, query: Q) {
        let turn = self.turn.get_or_insert_with(|| Turn::begin(&self.served));
        let (arrived, place, read) = (turn.began, query.place(), Read { owed, work: query });
        match turn.route(&self.served, place) {
            Ok(local) => {
                if local.reads.is_empty() {
                    local.reads.reserve_exact(self.usual_reads);
                }
                local.reads.push(read);
            }
            Err(path) => self.reads_elsewhere.push(Waiting { read, path, arrived }),
        }
    }

    /// For a call that has come, and may need to [read again](Self::read_again) when it has an answer.
    pub fn expect_second_read(&mut self) -> TurnNumber {
        self.later_reads.get_or_insert_default();
        self.turn_number
    }

    /// It is linearizable within its call, but may show an earlier state than the first read did.
    pub fn read_again(&mut self, owed: Owed, query: Q, came: TurnNumber) {
        let turn = self.turn.get_or_insert_with(|| Turn::begin(&self.served));
        let (arrived, place, read) = (turn.began, query.place(), Read { owed, work: query });
        match (turn.route(&self.served, place), self.later_reads.get_or_insert_default()) {
            (Ok(Local { replica, reads, .. }), later) => {
                reads.extend(later.join(replica.replica().shard(), came, read));
            }
            (Err(path), _) => self.reads_elsewhere.push(Waiting { read, path, arrived }),
        }
    }

    pub fn propose(&mut self, owed: Owed, command: Command<Q>, attachments: Attachments) {
        let turn = self.turn.get_or_insert_with(|| Turn::begin(&self.served));
        let (made, deadline, place) =
            (turn.began, turn.deadline, Q::Database::SHARDING.place_of(&command));
        let write = self.served.write(command, attachments);
        match turn.route(&self.served, place) {
            _ if self.served.awaits_delivery(&write) => self.write_after_delivery(owed, write),
            Ok(Local { replica, writes, .. }) => {
                self.writes.propose(&self.served, (replica, writes), owed, write, made)
            }
            Err(path) => self.write_elsewhere(owed, write, path, deadline),
        }
    }

    /// In place of `propose`, for a write that a quota has refused. A retry still gets its first answer.
    pub fn recall(
        &mut self,
        owed: Owed,
        command: Command<Q>,
        attachments: Attachments,
        why: Failure,
    ) {
        let (served, write) = (self.served.clone(), self.served.write(command, attachments));
        self.waits.push(async move { Resumed::Written(owed, served.recall(write, why).await) });
    }

    /// Does a turn's work, and says whether that was all that can be done now. If so, the task is
    /// woken when there is more. If not, send the replies, let other tasks run, and call it again.
    pub fn advance(
        &mut self,
        context: &mut Context,
        replies: &mut impl Replies<Query = Q>,
    ) -> bool {
        self.end_turn();
        self.read_elsewhere(replies);
        while !is_turn_full(replies.waiting())
            && let Poll::Ready(Some(resumed)) = self.poll_waits(context)
        {
            self.resume(resumed, replies);
        }
        let payer = &mut Payer { debts: &mut self.debts, replies };
        self.writes.collect(self.served.host(), payer, context);
        self.executor.answer_small(payer, self.served.host());
        self.executor.answer_large(payer, self.served.host());
        if self.follow_splits()
            | self.queue_held()
            | self.read_elsewhere(replies)
            | self.start_aside()
        {
            context.waker().wake_by_ref();
        }
        self.debts.account(self.waits.bytes());
        self.executor.is_idle() && !is_turn_full(replies.waiting())
    }

    fn poll_waits(&mut self, context: &mut Context) -> Poll<Option<Resumed<Q>>> {
        // A turn has limits of its own. Under tokio's, every wait past the limit would be polled in
        // vain, in every turn.
        pin!(tokio::task::unconstrained(self.waits.next())).poll(context)
    }

    /// Sends each shard's writes together, and its reads to one barrier.
    fn end_turn(&mut self) {
        let Some(Turn { deadline, calls, destinations, .. }) = self.turn.take() else { return };
        self.served.shared.counters.calls.inc_by(calls);
        for destination in destinations.into_values() {
            let Destination::Here(Local { replica, reads, writes }) = destination else { continue };
            replica.send_all(writes);
            if let Some(later) = &mut self.later_reads
                && let Some((from, ready)) = later.take_ready(replica.replica().shard())
            {
                self.execute(replica.clone(), from, ready);
            }
            if !reads.is_empty() {
                self.usual_reads = (2 * reads.len() - 1).min(USUAL_READS_MAX);
                self.pass_barrier(replica, reads, deadline);
            }
        }
        self.turn_number.0 += 1;
    }

    fn pass_barrier(&mut self, replica: Handle<Q::Database>, reads: Vec<Read<Q>>, by: Instant) {
        if let Some(view) = replica.try_read() {
            return self.execute(replica, view.position(), reads);
        }
        let (served, turn) = (self.served.clone(), self.turn_number);
        if let Some(later) = &mut self.later_reads {
            later.begin(replica.replica().shard(), turn);
        }
        self.waits.push(async move {
            let view = served.until(by, replica.read()).await.unwrap_or_else(|| Err(late()));
            Resumed::Barrier(replica, turn, reads, view.map(|view| view.position()))
        });
    }

    fn execute(&mut self, replica: Handle<Q::Database>, from: Position, reads: Vec<Read<Q>>) {
        replica.count_reads(reads.len());
        self.executor.add(replica, Source::From(from), reads);
    }

    fn resume(&mut self, resumed: Resumed<Q>, replies: &mut impl Replies<Query = Q>) {
        let payer = &mut Payer { debts: &mut self.debts, replies };
        match resumed {
            Resumed::Barrier(replica, turn, mut reads, passed) => {
                if let Some(later) = &mut self.later_reads {
                    reads.append(&mut later.end(
                        replica.replica().shard(),
                        turn,
                        passed.as_ref().ok().copied(),
                    ));
                }
                match passed {
                    Ok(from) => self.execute(replica, from, reads),
                    Err(why) => reads.into_iter().for_each(|read| payer.fail(read.owed, &why)),
                }
            }
            Resumed::Aside(back) => self.executor.resume(back, payer, self.served.host()),
            Resumed::Read(read, answer) => {
                self.reads_elsewhere.end();
                payer.answer(read, answer);
            }
            Resumed::Written(owed, answer) => payer.written(owed, answer),
        }
    }

    /// Begins those that there is room for, and says whether there were any.
    fn read_elsewhere(&mut self, replies: &mut impl Replies<Query = Q>) -> bool {
        if self.reads_elsewhere.is_empty() {
            return false;
        }
        let (payer, now) =
            (&mut Payer { debts: &mut self.debts, replies }, self.served.host().now());
        let mut is_any = false;
        while let Some(Waiting { read, path, arrived }) = self.reads_elsewhere.begin(payer, now) {
            let (served, Read { owed, work: query }) = (self.served.clone(), read);
            let (place, job) = (query.place(), Reading(query));
            self.waits.push(async move {
                let answer = path.take(&served, place, &job, arrived + served.patience()).await;
                Resumed::Read(Read { owed, work: job.0 }, answer)
            });
            is_any = true;
        }
        is_any
    }

    fn write_after_delivery(&mut self, owed: Owed, job: Write<Q::Database>) {
        let served = self.served.clone();
        let writing = async move { served.write_after_delivery(job).await };
        self.waits.push(writing.map(|answer| Resumed::Written(owed, answer)));
    }

    fn write_elsewhere(&mut self, owed: Owed, job: Write<Q::Database>, path: Path, by: Instant) {
        let (served, place) = (self.served.clone(), Q::Database::SHARDING.place_of(&job.command));
        self.waits
            .push(async move { Resumed::Written(owed, path.take(&served, place, &job, by).await) });
    }

    /// Sends on the calls that a split has overtaken, and says whether there were any.
    fn follow_splits(&mut self) -> bool {
        if self.executor.moved.is_empty() && self.writes.moved.is_empty() {
            return false;
        }
        let arrived = self.served.host().now();
        for (shard, read) in std::mem::take(&mut self.executor.moved) {
            self.reads_elsewhere.push(Waiting { read, path: Path::Follow(shard), arrived });
        }
        for write in std::mem::take(&mut self.writes.moved) {
            self.write_elsewhere(write.owed, write.job, Path::Follow(write.shard), write.deadline);
        }
        true
    }

    /// Says whether there were any.
    fn queue_held(&mut self) -> bool {
        let is_any = !self.writes.held.is_empty();
        for InFlight { owed, deadline, job, .. } in self.writes.held.drain(..) {
            let writing = self.served.clone().write_at_leader(job, deadline);
            self.waits.push(writing.map(|answer| Resumed::Written(owed, answer)));
        }
        is_any
    }

    /// Starts what needs another thread, and says whether there was any.
    fn start_aside(&mut self) -> bool {
        let is_any = !self.executor.aside.is_empty();
        for aside in std::mem::take(&mut self.executor.aside) {
            let deadline = self.served.host().now() + self.served.patience();
            self.waits.push(aside.start(self.served.clone(), Some(deadline)).map(Resumed::Aside));
        }
        is_any
    }
}

impl<Q: Query> Turn<Q> {
    fn begin(served: &Served<Q::Database>) -> Self {
        let began = served.host().now();
        let deadline = began + served.patience();
        Self { began, deadline, calls: 0, last_dataset: None, destinations: BTreeMap::new() }
    }

    /// The replica here that is to do a call, or else the call's own path.
    fn route(
        &mut self,
        served: &Served<Q::Database>,
        place: Option<Place>,
    ) -> Result<&mut Local<Q>, Path> {
        self.calls += 1;
        let shard = self.shard_of(served, place).ok_or(Path::Refresh)?;
        let find = || match served.fit_replica(shard) {
            Some(replica) => {
                Destination::Here(Local { replica, reads: Vec::new(), writes: Gathered::default() })
            }
            None => Destination::Elsewhere(Arc::new(served.detour(shard))),
        };
        match self.destinations.entry(shard).or_insert_with(find) {
            Destination::Here(local) => Ok(local),
            Destination::Elsewhere(detour) => Err(Path::Forward(detour.clone(), shard)),
        }
    }

    fn shard_of(&mut self, served: &Served<Q::Database>, place: Option<Place>) -> Option<LogId> {
        let Some(Place { dataset, hash }) = place else { return served.known_shard_of(None) };
        if self.last_dataset.as_ref().is_none_or(|last| last.id != dataset) {
            self.last_dataset = served.known_by_id(dataset);
        }
        Some(self.last_dataset.as_ref()?.shard_of(hash))
    }
}

//! What only a few layers and services do. The stack keeps one list for each role, so a role costs
//! nothing to those that do not have it.

use std::any::Any;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::BoxFuture;
use stratum_host::Instant;
use stratum_types::{Position, wire};

use crate::{Fault, Holds, JobRows, Layer, LayerTxn, Proposal, View};

/// Takes a method for each role that a layer or a service opts into:
///
/// ```text
/// roles.switchable().runs(Self::run).holds_apply(Self::hold);
/// ```
pub struct Roles<'a, T> {
    pub(crate) owner: Arc<T>,
    pub(crate) level: usize,
    pub(crate) hooks: &'a mut Hooks,
}

/// Bottom up, each with the index of its level.
type List<F> = Vec<(usize, Box<F>)>;
type Write = dyn Fn(&mut LayerTxn) -> Result<(), Fault> + Send + Sync;
type Lengths = dyn Fn(&[u8]) -> Option<Vec<usize>> + Send + Sync;
type ReadJobRows = dyn Fn(&[u8]) -> Option<JobRows> + Send + Sync;
type ReadTime = dyn Fn(TimeNeed) -> BoxFuture<'static, Result<(), String>> + Send + Sync;
/// Puts one layer's header in front.
pub(crate) type Stamp = Box<dyn Fn(&mut Proposal) + Send>;
type AskForStamp = dyn Fn() -> Option<BoxFuture<'static, Option<Stamp>>> + Send + Sync;
type Start<T> = dyn Fn() -> BoxFuture<'static, T> + Send + Sync;

/// The roles of all of a stack's layers and services.
#[derive(Default)]
pub(crate) struct Hooks {
    /// With whether each starts on.
    pub switchable: Vec<(usize, bool)>,
    pub run: List<Start<()>>,
    pub take_asks: List<Write>,
    pub on_fork: List<Write>,
    pub holds: Option<Box<dyn Fn() -> Holds + Send + Sync>>,
    pub lengths: List<Lengths>,
    pub job_rows: List<ReadJobRows>,
    pub played: List<dyn Fn(&View) + Send + Sync>,
    pub hold: List<dyn Fn(Position) -> Option<Instant> + Send + Sync>,
    pub is_current: List<dyn Fn() -> bool + Send + Sync>,
    pub barrier: List<Start<Option<Position>>>,
    pub check_ready: List<dyn Fn() -> Result<(), String> + Send + Sync>,
    pub read_time: List<ReadTime>,
    pub stamp: List<AskForStamp>,
    pub examine: List<Start<Result<(), String>>>,
    pub examine_writes: List<Start<Result<(), String>>>,
}

/// For layers and services. None of these can change what an entry does.
impl<T: Send + Sync + 'static> Roles<'_, T> {
    /// Is told when an apply batch is in the store and readers can see it.
    pub fn follows_apply(&mut self, played: fn(&T, &View)) -> &mut Self {
        let owner = self.owner.clone();
        self.hooks.played.push((self.level, Box::new(move |view| played(&owner, view))));
        self
    }

    /// `Some(t)` pauses apply before that position. The player asks again at `t`, or on
    /// [`Context::nudge`](crate::Context::nudge).
    pub fn holds_apply(&mut self, hold: fn(&T, Position) -> Option<Instant>) -> &mut Self {
        let owner = self.owner.clone();
        self.hooks.hold.push((self.level, Box::new(move |position| hold(&owner, position))));
        self
    }

    /// Gets each request of one type that was [asked](crate::Txn::ask), and writes nothing for it.
    pub fn hears<Ask: Any>(&mut self, hear: fn(&T, Ask)) -> &mut Self {
        let owner = self.owner.clone();
        let take = move |txn: &mut LayerTxn| {
            txn.take_asks().into_iter().for_each(|(_, request)| hear(&owner, request));
            Ok(())
        };
        self.hooks.take_asks.push((self.level, Box::new(take)));
        self
    }

    fn starter<F: Future + Send + 'static>(&self, work: fn(Arc<T>) -> F) -> Box<Start<F::Output>> {
        let owner = self.owner.clone();
        Box::new(move || work(owner.clone()).boxed())
    }

    pub(crate) fn add_run<F: Future<Output = ()> + Send + 'static>(
        &mut self,
        run: fn(Arc<T>) -> F,
    ) {
        self.hooks.run.push((self.level, self.starter(run)));
    }
}

/// For layers.
impl<L: Layer> Roles<'_, L> {
    /// An operator may switch it off. It then wraps nothing, runs nothing, and is not asked to vouch,
    /// delay or examine. It still applies the entries that it wrapped before.
    pub fn switchable(&mut self) -> &mut Self {
        self.hooks.switchable.push((self.level, true));
        self
    }

    /// Like [`switchable`](Self::switchable), for a layer that is new to a running cluster: no replica
    /// meets its header until all are upgraded. A layer never changes from one of the two to the other.
    pub fn starts_off(&mut self) -> &mut Self {
        self.hooks.switchable.push((self.level, false));
        self
    }

    /// Has work of its own on each node: timers, messages, proposals. It may be stopped at any await.
    pub fn runs<F: Future<Output = ()> + Send + 'static>(
        &mut self,
        run: fn(Arc<L>) -> F,
    ) -> &mut Self {
        self.add_run(run);
        self
    }

    /// [Takes](LayerTxn::take_asks) what was asked of it, at the end of an entry that left requests.
    /// The entry need not have passed through the layer: a timer below may have begun it.
    pub fn takes_asks(&mut self, take: fn(&L, &mut LayerTxn) -> Result<(), Fault>) -> &mut Self {
        let owner = self.owner.clone();
        self.hooks.take_asks.push((self.level, Box::new(move |txn| take(&owner, txn))));
        self
    }

    /// Has the `rows` of a job's step in its header. The stack then fetches the cold ones before apply.
    pub fn names_job_rows(&mut self, rows: fn(L::Header) -> JobRows) -> &mut Self {
        let read = move |entry: &[u8]| Some(rows(wire::decode_prefix(entry).ok()?.0));
        self.hooks.job_rows.push((self.level, Box::new(read)));
        self
    }

    /// Puts several entries end to end behind its header, which gives their `lengths`. The stack can
    /// then [look ahead](crate::Database::look_ahead) at each.
    pub fn joins_entries(&mut self, lengths: fn(L::Header) -> Vec<usize>) -> &mut Self {
        let read = move |entry: &[u8]| Some(lengths(wire::decode_prefix(entry).ok()?.0));
        self.hooks.lengths.push((self.level, Box::new(read)));
        self
    }

    /// Makes its keyspace fit for a child shard, which starts as a copy of this one. The writes go
    /// only to the copy. Without this role, both halves of a split have all of the layer's keys.
    pub fn on_fork(&mut self, adapt: fn(&L, &mut LayerTxn) -> Result<(), Fault>) -> &mut Self {
        let owner = self.owner.clone();
        self.hooks.on_fork.push((self.level, Box::new(move |txn| adapt(&owner, txn))));
        self
    }

    /// Keeps commands and reads off some places. It says which once it has loaded, and then
    /// [edits](LayerTxn::edit_holds) them as it applies. Only one layer of a stack may.
    pub fn holds_places(&mut self, loaded: fn(&L) -> Holds) -> &mut Self {
        let owner = self.owner.clone();
        let other = self.hooks.holds.replace(Box::new(move || loaded(&owner)));
        assert!(other.is_none(), "{} is the second layer that holds places", L::NAME);
        self
    }

    /// Shortens reads. `is_current` says that no replica has applied more than this one, so that a
    /// read needs no barrier. `barrier` is a quicker way than the log's, if there is one just now, to
    /// a position past all that any replica had applied at the call.
    pub fn vouches_for_reads<F: Future<Output = Option<Position>> + Send + 'static>(
        &mut self,
        is_current: fn(&L) -> bool,
        barrier: fn(Arc<L>) -> F,
    ) -> &mut Self {
        let owner = self.owner.clone();
        self.hooks.is_current.push((self.level, Box::new(move || is_current(&owner))));
        self.hooks.barrier.push((self.level, self.starter(barrier)));
        self
    }

    /// Keeps a replica that has just started from sending commands down, and says why. It is asked
    /// while some wait, until every layer agrees. Layers' own entries go all the same.
    pub fn delays_start(&mut self, check_ready: fn(&L) -> Result<(), String>) -> &mut Self {
        let owner = self.owner.clone();
        self.hooks.check_ready.push((self.level, Box::new(move || check_ready(&owner))));
        self
    }

    /// Is awaited before proposals pass the layer. An error says why it has no time for them.
    pub fn reads_time<F: Future<Output = Result<(), String>> + Send + 'static>(
        &mut self,
        read: fn(Arc<L>, TimeNeed) -> F,
    ) -> &mut Self {
        let owner = self.owner.clone();
        self.hooks
            .read_time
            .push((self.level, Box::new(move |it| read(owner.clone(), it).boxed())));
        self
    }

    /// Chooses one header for all entries that are about to pass the layer, if it wants any. It is called
    /// after they were made, and they wait for its future, so that must end soon.
    pub fn stamps<F>(&mut self, ask: fn(&L) -> Option<F>) -> &mut Self
    where
        F: Future<Output = Option<L::Header>> + Send + 'static,
        L::Header: Send,
    {
        let owner = self.owner.clone();
        let with = |header| Box::new(move |it: &mut Proposal| it.wrap::<L>(&header)) as Stamp;
        let ask = move || Some(ask(&owner)?.map(move |header| header.map(with)).boxed());
        self.hooks.stamp.push((self.level, Box::new(ask)));
        self
    }

    /// Says why this replica's state should not be copied to another, or be served after
    /// [damage](crate::Context::is_unaudited), if it should not. It may take long.
    pub fn examines<F: Future<Output = Result<(), String>> + Send + 'static>(
        &mut self,
        examine: fn(Arc<L>) -> F,
    ) -> &mut Self {
        self.hooks.examine.push((self.level, self.starter(examine)));
        self
    }

    /// Like [`examines`](Self::examines), for only what this replica has written since that passed. It
    /// should be quick.
    pub fn examines_writes<F: Future<Output = Result<(), String>> + Send + 'static>(
        &mut self,
        examine: fn(Arc<L>) -> F,
    ) -> &mut Self {
        self.hooks.examine_writes.push((self.level, self.starter(examine)));
        self
    }
}

/// What some proposals need of the layer that [reads the time](Roles::reads_time).
#[derive(Clone, Copy, Debug, Default)]
pub struct TimeNeed {
    /// When the last command among them was made, [in order](stratum_host::Host::in_order). Without it the time is read anew.
    pub since: Option<Instant>,
    /// Whether they [need a poll](crate::Description::needs_clock_poll) that began after that.
    pub needs_poll: bool,
}

//! The layers and databases of one stack, with their types erased.

use std::any::Any;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use bytes::Bytes;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use stratum_host::Instant;
use stratum_types::{Position, wire};
use tokio::sync::Notify;

use super::progress::Progress;
use super::sweep::Finding;
use super::switches::Switches;
use crate::change_log::{self, CHANGE_LOGS};
use crate::configuration::Configurations;
use crate::database::Response;
use crate::entry::unreadable;
use crate::feed::Feeds;
use crate::state::{Overrun, work};
use crate::testing::{Observed, Observer};
use crate::{
    Abort, Database, DatasetId, Entry, FailureKind, Fault, Layer, Outcome, Ownership, Proposal,
    Read, Tag, Txn, View, Work,
};

pub(crate) struct Levels {
    /// Bottom up: the switches, the configurations, the layers, the databases.
    all: Vec<Level>,
    pub progress: Progress,
}

pub(crate) struct Level {
    pub name: &'static str,
    pub tag: Tag,
    pub optional: bool,
    pub starts_on: bool,
    pub is_database: bool,
    pub machine: Arc<dyn Machine>,
    on: AtomicBool,
    switched: Notify,
}

impl Levels {
    pub fn new() -> Self {
        let mut levels = Self { all: Vec::new(), progress: Progress::default() };
        levels.add_layer(Switches);
        levels.add_layer(Configurations);
        levels
    }

    pub fn add_layer<L: Layer>(&mut self, layer: L) {
        const { assert!(L::STARTS_ON || L::OPTIONAL, "a layer that starts off must be optional") };
        self.add(L::NAME, L::OPTIONAL, L::STARTS_ON, false, Arc::new(layer));
    }

    pub fn add_database<D: Database>(&mut self, database: D, observer: Option<Observer<D>>) {
        let ((events, logged_keys), feeds) = (Default::default(), Arc::new(Feeds::new()));
        let served = Served { database, observer, events, logged_keys, feeds };
        self.add(D::NAME, false, true, true, Arc::new(served));
    }

    fn add(
        &mut self,
        name: &'static str,
        optional: bool,
        starts_on: bool,
        is_database: bool,
        machine: Arc<dyn Machine>,
    ) {
        let tag = Tag::of(name);
        assert_ne!(tag, CHANGE_LOGS, "{name:?} has the tag of the change logs; rename it");
        if let Ok((_, other)) = self.find(tag) {
            panic!("{name:?} and {:?} have the same tag; rename the newer one", other.name);
        }
        let (on, switched) = (AtomicBool::new(starts_on), Notify::new());
        self.all.push(Level { name, tag, optional, starts_on, is_database, machine, on, switched });
    }

    pub fn find(&self, tag: Tag) -> Result<(usize, &Level), Fault> {
        let found = self.iter().enumerate().find(|(_, level)| level.tag == tag);
        found.ok_or_else(|| unreadable("it is for a layer or database that this build lacks"))
    }

    pub fn get<M: Machine>(&self) -> Option<Arc<M>> {
        self.iter()
            .find_map(|level| (level.machine.clone() as Arc<dyn Any + Send + Sync>).downcast().ok())
    }

    pub fn flip_only(&self, flipped: &BTreeSet<Tag>) {
        for level in self.iter() {
            level.on.store(level.starts_on != flipped.contains(&level.tag), Relaxed);
            level.switched.notify_one();
        }
    }
}

impl std::ops::Deref for Levels {
    type Target = [Level];

    fn deref(&self) -> &[Level] {
        &self.all
    }
}

impl Level {
    pub fn is_on(&self) -> bool {
        self.on.load(Relaxed)
    }

    /// Does the layer's own work whenever it is switched on.
    pub async fn run(&self) {
        loop {
            self.until_switched(true).await;
            let working = async {
                self.machine.clone().run().await;
                std::future::pending().await
            };
            tokio::select! {
                biased;
                () = self.until_switched(false) => {}
                () = working => {}
            }
        }
    }

    async fn until_switched(&self, on: bool) {
        while self.is_on() != on {
            self.switched.notified().await;
        }
    }
}

/// [`Layer`], in a form that fits in a list. A database is one that passes nothing on.
#[allow(unused_variables)]
pub(crate) trait Machine: Any + Send + Sync {
    fn apply(&self, txn: &mut Txn, entry: Entry) -> Result<Outcome, Fault>;
    fn load(&self, view: &View) -> Result<(), Fault>;
    /// An apply batch is in the store, and is about to be shown.
    fn announce(&self, view: &View) {}
    fn check_ready(&self) -> Result<(), String> {
        Ok(())
    }
    fn wrap(&self, proposals: &mut Vec<Proposal>) {}
    fn serve_asks(&self, txn: &mut Txn) -> Result<(), Fault> {
        Ok(())
    }
    fn save(&self, txn: &mut Txn) {}
    fn played(&self, view: &View) {}
    fn on_fork(&self, txn: &mut Txn) -> Result<(), Fault> {
        Ok(())
    }
    fn is_database(&self) -> bool {
        false
    }
    fn admits(&self, ownership: &Ownership, entry: Entry) -> Result<bool, Fault> {
        Ok(true)
    }
    fn judge_key(&self, ownership: &Ownership, key: &[u8]) -> Finding {
        Finding::Own
    }
    fn is_untouched(&self, view: &View, dataset: DatasetId) -> Result<bool, Fault> {
        Ok(false)
    }
    fn hold(&self, position: Position) -> Option<Instant> {
        None
    }
    fn is_current(&self) -> bool {
        false
    }
    fn barrier(&self) -> BoxFuture<'_, Option<Position>> {
        Box::pin(async { None })
    }
    fn examine(&self) -> BoxFuture<'_, Result<(), String>> {
        Box::pin(async { Ok(()) })
    }
    fn run(self: Arc<Self>) -> BoxFuture<'static, ()> {
        Box::pin(async {})
    }
}

impl<L: Layer> Machine for L {
    fn apply(&self, txn: &mut Txn, mut entry: Entry) -> Result<Outcome, Fault> {
        Layer::apply(self, txn, entry.take()?, entry)
    }
    fn load(&self, view: &View) -> Result<(), Fault> {
        Layer::load(self, view)
    }
    fn check_ready(&self) -> Result<(), String> {
        Layer::check_ready(self)
    }
    fn wrap(&self, proposals: &mut Vec<Proposal>) {
        Layer::wrap(self, proposals);
    }
    fn serve_asks(&self, txn: &mut Txn) -> Result<(), Fault> {
        Layer::serve_asks(self, txn)
    }
    fn save(&self, txn: &mut Txn) {
        Layer::save(self, txn);
    }
    fn played(&self, view: &View) {
        Layer::played(self, view);
    }
    fn on_fork(&self, txn: &mut Txn) -> Result<(), Fault> {
        Layer::on_fork(self, txn)
    }
    fn hold(&self, position: Position) -> Option<Instant> {
        Layer::hold(self, position)
    }
    fn is_current(&self) -> bool {
        Layer::is_current(self)
    }
    fn barrier(&self) -> BoxFuture<'_, Option<Position>> {
        Box::pin(Layer::barrier(self))
    }
    fn examine(&self) -> BoxFuture<'_, Result<(), String>> {
        Box::pin(Layer::examine(self))
    }
    fn run(self: Arc<Self>) -> BoxFuture<'static, ()> {
        Box::pin(Layer::run(self))
    }
}

pub(crate) struct Served<D: Database> {
    database: D,
    observer: Option<Observer<D>>,
    /// Those of the apply batch being applied.
    events: Mutex<Vec<D::Event>>,
    logged_keys: Mutex<Vec<Bytes>>,
    pub feeds: Arc<Feeds<D::Event>>,
}

type ResponseOf<D> = Response<<D as Database>::Reply, <D as Database>::Rejection>;

impl<D: Database> Served<D> {
    fn respond(
        &self,
        txn: &mut Txn,
        command: D::Command,
        has_proposer: bool,
        events: &mut Vec<D::Event>,
    ) -> Result<ResponseOf<D>, Fault> {
        let (mark, earlier_events) = (txn.mark(), events.len());
        // One that has no budget at all is not begun.
        let applied = match txn.spend(1) {
            Ok(()) => self.database.apply(txn, command, events),
            Err(fault) => Err(fault.into()),
        };
        let applied = applied.and_then(|reply| {
            change_log::capture::<D>(txn, mark, !has_proposer)?;
            Ok(reply)
        });
        let _ = txn.spend(work::EVENT * events.len().saturating_sub(earlier_events) as Work);
        match applied {
            Ok(reply) => Ok(Response::Replied(reply)),
            Err(Abort::Rejected(rejection)) => Ok(Response::Rejected(rejection)),
            Err(Abort::Fault(Fault::OverBudget)) => Ok(Response::OverBudget),
            Err(Abort::Fault(fault)) => Err(fault),
        }
    }
}

impl<D: Database> Machine for Served<D> {
    fn apply(&self, txn: &mut Txn, entry: Entry) -> Result<Outcome, Fault> {
        let (command_bytes, has_proposer) = (entry.len(), entry.has_proposer);
        let (encoded, index) = entry.as_command();
        let command = entry.take_last()?;
        if !txn.ownership().admits::<D>(&command) {
            let why = "this shard no longer has this, after a split or a drop; send it again";
            return Ok(Err(FailureKind::Moved.because(why)));
        }
        let mut events = self.events.lock();
        let (mark, earlier_events) = (txn.mark(), events.len());
        txn.meter.begin_command(command_bytes, has_proposer);
        let response = self.respond(txn, command, has_proposer, &mut events)?;
        let response_bytes = wire::size(&response);
        let _ = txn.spend(work::of_bytes(command_bytes + response_bytes));
        let overrun = txn.meter.end_command().err();
        if overrun.is_some() || !matches!(response, Response::Replied(_)) {
            txn.roll_back(mark);
            events.truncate(earlier_events);
            txn.logged_keys.clear();
        } else if !txn.logged_keys.is_empty() {
            self.logged_keys.lock().append(&mut txn.logged_keys);
        }
        let outcome = match (overrun, response) {
            (Some(Overrun::Postponed), _) => Err(FailureKind::Postponed.because("")),
            (Some(Overrun::Rejected), _) => Ok(wire::encode(&ResponseOf::<D>::OverBudget)),
            (None, response) => Ok(wire::encode(&response)),
        };
        if let Some(observe) = &self.observer {
            let (outcome, events) = (&outcome, &events[earlier_events..]);
            observe(&Observed { command: encoded, index, outcome, events, txn, began: mark });
        }
        Ok(outcome)
    }

    fn load(&self, view: &View) -> Result<(), Fault> {
        self.events.lock().clear();
        self.logged_keys.lock().clear();
        self.feeds.publish(view, Arc::default(), Arc::default(), true);
        Ok(())
    }

    fn is_database(&self) -> bool {
        true
    }

    fn admits(&self, ownership: &Ownership, entry: Entry) -> Result<bool, Fault> {
        Ok(ownership.admits::<D>(&entry.take_last()?))
    }

    fn judge_key(&self, ownership: &Ownership, key: &[u8]) -> Finding {
        Finding::of::<D>(ownership, key)
    }

    fn is_untouched(&self, view: &View, dataset: DatasetId) -> Result<bool, Fault> {
        D::is_untouched(view, dataset)
    }

    fn announce(&self, view: &View) {
        let (mut events, mut keys) = (self.events.lock(), self.logged_keys.lock());
        if !events.is_empty() || !keys.is_empty() {
            self.feeds.publish(view, events.drain(..).collect(), keys.drain(..).collect(), false);
        }
    }
}

//! The layers, databases and services of one stack, with their types erased.

use std::any::Any;
use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use stratum_types::wire;
use tokio::sync::Notify;

use super::progress::Progress;
use super::sweep::Finding;
use crate::entry::unreadable;
use crate::job_rows::JobFilter;
use crate::roles::{Hooks, Stamp};
use crate::rules::{Declared, Kind};
use crate::state::WantedRows;
use crate::{
    Applied, DatasetId, Entry, Fault, Layer, LayerTxn, Ownership, Proposal, Roles, Service, Tag,
    TimeNeed, View,
};

pub(crate) struct Levels {
    /// Bottom up: the switches, the configurations, the layers, the databases. The services come last.
    all: Vec<Level>,
    pub hooks: Hooks,
    pub progress: Progress,
}

pub(crate) struct Level {
    pub name: &'static str,
    pub tag: Tag,
    pub kind: Kind,
    pub optional: bool,
    pub starts_on: bool,
    pub is_database: bool,
    pub machine: Arc<dyn Machine>,
    on: AtomicBool,
    switched: Notify,
}

impl Levels {
    pub fn new(members: impl Iterator<Item = (Declared, Arc<dyn Machine>)>) -> Self {
        let (mut all, mut hooks) = (Vec::new(), Hooks::default());
        for (index, (Declared { name, kind, .. }, machine)) in members.enumerate() {
            machine.clone().add_roles(index, &mut hooks);
            let switch = hooks.switchable.iter().find(|(level, _)| *level == index);
            let starts_on = switch.is_none_or(|&(_, starts_on)| starts_on);
            all.push(Level {
                name,
                tag: Tag::of(name),
                kind,
                optional: switch.is_some(),
                starts_on,
                is_database: kind == Kind::Database,
                machine,
                on: AtomicBool::new(starts_on),
                switched: Notify::new(),
            });
        }
        hooks.take_asks.sort_by_key(|&(level, _)| (all[level].kind, Reverse(level)));
        Self { all, hooks, progress: Progress::default() }
    }

    /// Those of one role's hooks whose levels are on.
    pub fn switched_on<'a, F>(&'a self, hooks: &'a [(usize, F)]) -> impl Iterator<Item = &'a F> {
        hooks.iter().filter(|(level, _)| self[*level].is_on()).map(|(_, hook)| hook)
    }

    pub async fn read_time(&self, need: TimeNeed) -> Result<(), String> {
        for (level, read) in &self.hooks.read_time {
            if self[*level].is_on() {
                read(need).await?;
            }
        }
        Ok(())
    }

    pub fn is_time_read_below(&self, depth: usize) -> bool {
        self.hooks.read_time.iter().any(|(level, _)| *level < depth)
    }

    /// The headers that layers [choose](Roles::stamps) for what is sent next, each with its level.
    pub async fn stamps(&self) -> Vec<(usize, Stamp)> {
        let mut stamps = Vec::new();
        for (level, ask) in self.hooks.stamp.iter().filter(|(level, _)| self[*level].is_on()) {
            if let Some(asking) = ask() {
                stamps.extend(asking.await.map(|stamp| (*level, stamp)));
            }
        }
        stamps
    }

    pub fn check_ready(&self) -> Result<(), String> {
        self.switched_on(&self.hooks.check_ready).try_for_each(|check| check())
    }

    /// Does the background work at this index of the hooks whenever its level is switched on.
    pub async fn run(&self, index: usize) {
        let (level, run) = &self.hooks.run[index];
        loop {
            self[*level].until_switched(true).await;
            let working = async {
                run().await;
                std::future::pending().await
            };
            tokio::select! {
                biased;
                () = self[*level].until_switched(false) => {}
                () = working => {}
            }
        }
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

    async fn until_switched(&self, on: bool) {
        while self.is_on() != on {
            self.switched.notified().await;
        }
    }
}

/// [`Layer`], in a form that fits in a list. A database is one that passes nothing on.
#[allow(unused_variables)]
pub(crate) trait Machine: Any + Send + Sync {
    fn apply(&self, txn: &mut LayerTxn, entry: Entry) -> Applied;
    fn load(&self, view: &View) -> Result<(), Fault>;
    fn job_filter(&self, step: &[u8]) -> Result<JobFilter, Fault> {
        Ok(Box::new(|_, _| true))
    }
    /// A layer gives what follows its header, and a database names what its command will read.
    fn look_ahead<'a>(&self, entry: &'a [u8], wanted: &mut WantedRows) -> Option<&'a [u8]> {
        None
    }
    /// What follows a layer's header.
    fn after_header<'a>(&self, entry: &'a [u8]) -> Option<&'a [u8]> {
        None
    }
    /// Whether it has anything to [`announce`](Self::announce) to watchers.
    fn has_events(&self) -> bool {
        false
    }
    /// An apply batch is in the store, and is about to be shown.
    fn announce(&self, view: &View) {}
    /// While muted it drops its events.
    fn set_muted(&self, is_muted: bool) {}
    fn announce_gap(&self, view: &View) {}
    fn wrap(&self, proposals: &mut Vec<Proposal>) {}
    fn save(&self, txn: &mut LayerTxn) {}
    fn add_roles(self: Arc<Self>, level: usize, hooks: &mut Hooks) {}
    fn is_database(&self) -> bool {
        false
    }
    fn judge_key(&self, ownership: &Ownership, key: &[u8]) -> Finding {
        Finding::Own
    }
    fn data_prefixes(&self, dataset: Option<DatasetId>) -> Vec<Vec<u8>> {
        Vec::new()
    }
    fn bytes_held(&self, view: &View) -> Result<Option<u64>, Fault> {
        Ok(None)
    }
    fn is_untouched(&self, view: &View, dataset: DatasetId) -> Result<bool, Fault> {
        Ok(false)
    }
    fn on_loss(&self, txn: &mut LayerTxn, floor: u64, datasets: &[DatasetId]) -> Result<(), Fault> {
        Ok(())
    }
}

impl<L: Layer> Machine for L {
    fn apply(&self, txn: &mut LayerTxn, mut entry: Entry) -> Applied {
        Layer::apply(self, txn, entry.take()?, entry)
    }
    fn load(&self, view: &View) -> Result<(), Fault> {
        wire::declare_stored::<L::Header>();
        Layer::load(self, view)
    }
    fn look_ahead<'a>(&self, entry: &'a [u8], _: &mut WantedRows) -> Option<&'a [u8]> {
        self.after_header(entry)
    }
    fn after_header<'a>(&self, entry: &'a [u8]) -> Option<&'a [u8]> {
        wire::decode_prefix::<L::Header>(entry).ok().map(|(_, rest)| rest)
    }
    fn wrap(&self, proposals: &mut Vec<Proposal>) {
        Layer::wrap(self, proposals);
    }
    fn save(&self, txn: &mut LayerTxn) {
        Layer::save(self, txn);
    }
    fn add_roles(self: Arc<Self>, level: usize, hooks: &mut Hooks) {
        L::roles(&mut Roles { owner: self, level, hooks });
    }
}

pub(crate) struct AsService<S>(pub Arc<S>);

impl<S: Service> Machine for AsService<S> {
    fn apply(&self, _: &mut LayerTxn, _: Entry) -> Applied {
        Err(unreadable("it is for a layer or database that this build lacks"))
    }
    fn load(&self, view: &View) -> Result<(), Fault> {
        self.0.loaded(view.position());
        Ok(())
    }
    fn add_roles(self: Arc<Self>, level: usize, hooks: &mut Hooks) {
        let mut roles = Roles { owner: self.0.clone(), level, hooks };
        roles.add_run(S::run);
        S::roles(&mut roles);
    }
}

//! Putting layers, databases and services together.

use std::sync::Arc;

use stratum_host::Task;
use stratum_net::Peers;
use stratum_store::Store;
use stratum_types::LogId;

use crate::configuration::Configurations;
use crate::replica::{AsService, Levels, Machine, Served, Shared, Switches};
use crate::rules::{self, Declared, Kind};
use crate::testing::Observer;
use crate::{
    Context, CostlyPace, Database, DiskQuota, Format, Layer, Log, Offline, Replica, Rule, Service,
    WrongStack,
};

/// What one replica stands on.
pub struct Parts {
    pub shard: LogId,
    pub log: Arc<dyn Log>,
    pub store: Arc<dyn Store>,
    pub peers: Peers,
    pub quota: DiskQuota,
    pub costly_pace: CostlyPace,
}

/// A replica in the making, written bottom up:
///
/// ```text
/// Stack::over(parts).layer(Time::new).layer(Batching::new).serve(Queue).start()
/// ```
pub struct Stack {
    /// An outline has neither this nor any machine.
    shared: Option<Arc<Shared>>,
    members: Vec<(Declared, Option<Arc<dyn Machine>>)>,
    /// What went wrong while it was put together.
    problems: Vec<String>,
}

impl Stack {
    /// Over `None` it is only an outline, which makes none of its layers and cannot start. That lets a
    /// node [check](Self::check) its stack before it has a shard.
    pub fn over(parts: impl Into<Option<Parts>>) -> Self {
        let shared = parts.into().map(|parts| {
            parts.quota.budget().track(&parts.store);
            Arc::new(Shared::new(parts))
        });
        Self { shared, members: Vec::new(), problems: Vec::new() }
            .layer(|_| Switches)
            .layer(|_| Configurations)
    }

    /// Adds a layer above all that were added so far.
    pub fn layer<L: Layer>(self, make: impl FnOnce(Context<L>) -> L) -> Self {
        let top = self.members.len();
        self.layer_at(top, make)
    }

    /// Adds a layer just above the one that has this name.
    pub fn layer_above<L: Layer>(
        mut self,
        other: &str,
        make: impl FnOnce(Context<L>) -> L,
    ) -> Self {
        let index = self.index_of_layer(other, L::NAME).map_or(self.members.len(), |at| at + 1);
        self.layer_at(index, make)
    }

    /// Adds a layer just below the one that has this name.
    pub fn layer_below<L: Layer>(
        mut self,
        other: &str,
        make: impl FnOnce(Context<L>) -> L,
    ) -> Self {
        // The switches stay lowest, so that no layer can keep itself from being switched off.
        let index = self.index_of_layer(other, L::NAME).map_or(self.members.len(), |at| at.max(1));
        self.layer_at(index, make)
    }

    /// Adds a database, above all layers. A stack's databases share its log and its layers.
    pub fn serve<D: Database>(self, database: D) -> Self {
        self.add_database(Served::new(database, None))
    }

    /// As [`serve`](Self::serve), for a test that wants to see each command and what it did.
    pub fn serve_observed<D: Database>(self, database: D, observer: Observer<D>) -> Self {
        self.add_database(Served::new(database, Some(observer)))
    }

    fn add_database<D: Database>(mut self, served: Served<D>) -> Self {
        let rules = D::NEEDS.iter().map(|name| Rule::Needs(name, "it lists that in `NEEDS`"));
        let declared = Declared { name: D::NAME, kind: Kind::Database, rules: rules.collect() };
        self.members.push((declared, Some(Arc::new(served))));
        self
    }

    /// Adds a service. Their order does not matter.
    pub fn service<S: Service>(mut self, make: impl FnOnce(Context<S>) -> S) -> Self {
        let declared = Declared { name: S::NAME, kind: Kind::Service, rules: S::RULES.into() };
        let service = self.context(S::NAME).map(|context| AsService(Arc::new(make(context))));
        self.members.push((declared, service.map(|it| Arc::new(it) as _)));
        self
    }

    /// For tests: the replica acts as a build that has no later format.
    pub fn newest_format(self, format: Format) -> Self {
        self.shared.iter().for_each(|shared| *shared.newest_format.lock() = format);
        self
    }

    pub fn database_names(&self) -> impl Iterator<Item = &'static str> {
        self.members.iter().filter(|(it, _)| it.kind == Kind::Database).map(|(it, _)| it.name)
    }

    /// Says what is wrong with this stack, if anything is: a broken [`Rule`], or a name used twice.
    pub fn check(&self) -> Result<(), WrongStack> {
        let declared = Vec::from_iter(self.members.iter().map(|(declared, _)| declared));
        let problems = [self.problems.clone(), rules::problems(&declared)].concat();
        if problems.is_empty() { Ok(()) } else { Err(WrongStack(problems)) }
    }

    /// Loads the store and plays on from where it left off, for as long as the task is kept.
    ///
    /// It panics if the stack fails its [check](Self::check), which a node makes before it joins.
    pub fn start(self) -> (Replica, Task) {
        let (shared, levels) = self.into_levels();
        Replica::start(shared, levels)
    }

    /// For [such parts](Parts::offline). It panics as [`start`](Self::start) does.
    pub fn offline(self) -> Offline {
        let (shared, levels) = self.into_levels();
        Offline::new(shared, levels)
    }

    fn into_levels(mut self) -> (Arc<Shared>, Levels) {
        self.check().unwrap_or_else(|wrong| panic!("{wrong}"));
        let shared = self.shared.expect("an outline cannot start");
        self.members.sort_by_key(|(declared, _)| declared.kind);
        let made = self.members.into_iter().filter_map(|(it, machine)| Some((it, machine?)));
        (shared, Levels::new(made))
    }

    fn layer_at<L: Layer>(mut self, index: usize, make: impl FnOnce(Context<L>) -> L) -> Self {
        let declared = Declared { name: L::NAME, kind: Kind::Layer, rules: L::RULES.into() };
        let layer = self.context(L::NAME).map(|context| Arc::new(make(context)) as _);
        self.members.insert(index, (declared, layer));
        self
    }

    fn index_of_layer(&mut self, name: &str, neighbour: &str) -> Option<usize> {
        let index =
            self.members.iter().position(|(it, _)| it.kind == Kind::Layer && it.name == name);
        if index.is_none() {
            self.problems.push(format!(
                "the layer `{neighbour}` is to go next to `{name}`, which is no layer of this \
                 stack, so add that first or name another"
            ));
        }
        index
    }

    fn context<T>(&self, name: &str) -> Option<Context<T>> {
        Some(Context::new(self.shared.clone()?, name))
    }
}

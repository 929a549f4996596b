//! The test kit: one call puts any database through all of the simulation's faults.
//!
//! ```
//! use stratum_sim::kit::{Kit, Sim};
//! use stratum_stack::testing::{Add, Counters};
//!
//! Kit::new(|| Counters, |sim: &Sim, _| Add { counter: sim.below(3), amount: 1 }).check(0..1);
//! ```
//!
//! Each seed runs a cluster whose shards split and move, while clients call on the serving path of
//! every node, with replicas or without. It needs no model of the database. A [`recorder`] on each
//! replica notes the order in which commands were applied and what each did, and that is held
//! against the other replicas and against all that the [`clients`] are told:
//! - **ReplicasAgree**: each command gives the same answer and writes on every replica, and again
//!   when it is replayed after a crash. So the database is deterministic.
//! - **Linearizable**: every answer and every read fits that one order, at a point between its
//!   request and its reply. So nothing acknowledged is lost.
//! - **AtMostOnce**: a retried command is applied once, and a refused one never.
//! - **Placement**: `place_of`, `hash_in_key` and each query's `place` name the partition that is
//!   really used. **RowsKept**: after the splits, each shard has its own rows and no others.
//! - **ListedOnce**: a listing has each key once, in order, and all that were there throughout.
//! - **NoGap**, **NoRepeat**: a watch is sent the keys, and then each change once and in order,
//!   wherever it goes on. **CursorsLast**: for as long as the database says.
//! - **Progress**: every node serves again once the faults end. A panic in `apply` fails the run.
//!
//! Whether the answers are the ones that you meant is for the database's own tests.

mod clients;
mod journal;
mod listings;
mod placement;
mod reads;
mod recorder;
mod rows;
mod settings;
mod watches;

use std::fmt::Debug;
use std::ops::Range;
use std::sync::Arc;

pub use stratum_host::sim::Sim;
use stratum_serving::{Listing, Query, Watchable};
use stratum_stack::{Configurable, Database, DatasetId, Stack};

use self::clients::{ACCEPTED, Clients};
use self::listings::Listings;
use self::reads::{Queries, Reader};
use self::settings::{Configurer, Generated};
use self::watches::{RESUMED, Watching};
use super::StackSystem;
pub use super::calling::CLIENTS;
use super::calling::FORWARDED;
use super::workload::Workload;
use crate::meta::site::{GROUP, Site};
use crate::runner::{self, Report};

/// The ID of a dataset that the kit has made, for the commands and queries of a sharded database.
pub const DATASET: DatasetId = DatasetId(1);
/// Another, on the same shards.
pub const OTHER_DATASET: DatasetId = DatasetId(2);
const DATASETS: [(DatasetId, &str); 2] = [(DATASET, "first"), (OTHER_DATASET, "second")];

const THREADS: usize = 4;
/// Fewer seeds than this may well miss a rare path.
const SEEDS_FOR_RARE_PATHS: usize = 16;

/// Makes a command, with randomness from the [`Sim`] alone. It is also given the last few replies,
/// oldest first, so that it can name sessions, jobs or whatever else the database hands out.
///
/// Keep to a few partitions, six say, so that commands and reads meet each other's rows.
pub type Generator<D> = fn(&Sim, &[<D as Database>::Reply]) -> <D as Database>::Command;

/// A database, and what its clients are to do.
#[must_use = "nothing runs until `check`"]
pub struct Kit<D: Database> {
    database: fn() -> D,
    generate: Generator<D>,
    readers: Vec<Box<dyn Reader<D>>>,
    watching: Option<Watching<D>>,
    settings: Option<Box<dyn Configurer<D>>>,
    add_layers: fn(Stack) -> Stack,
}

impl<D: Database<Command: Debug>> Kit<D> {
    pub fn new(database: fn() -> D, generate: Generator<D>) -> Self {
        let (readers, watching, settings) = Default::default();
        Self { database, generate, readers, watching, settings, add_layers: |stack| stack }
    }

    /// Has clients also read with such queries. Call it once for each type of query.
    pub fn reading<Q: Query<Database = D> + Debug>(mut self, generate: fn(&Sim) -> Q) -> Self {
        self.readers.push(Box::new(Queries(generate)));
        self
    }

    /// Has clients also read all of a dataset with such listings. Call it once for each type.
    pub fn listing<L: Listing<Database = D> + Debug>(mut self, generate: fn(&Sim) -> L) -> Self {
        self.readers.push(Box::new(Listings(generate)));
        self
    }

    /// Has clients also watch the keys with such prefixes, and go on at other nodes.
    pub fn watching(self, generate_prefix: fn(&Sim) -> Vec<u8>) -> Self
    where
        D: Watchable,
    {
        Self { watching: Some(Watching::new(generate_prefix)), ..self }
    }

    /// Gives the datasets such settings, at the start and then again and again.
    pub fn configuring(self, generate: fn(&Sim) -> D::Settings) -> Self
    where
        D: Configurable,
    {
        Self { settings: Some(Box::new(Generated::<D>(generate))), ..self }
    }

    /// Has `add_layers` put layers of your own anywhere among the standard ones, on every replica.
    pub fn with_layers(self, add_layers: fn(Stack) -> Stack) -> Self {
        Self { add_layers, ..self }
    }

    /// Runs a cluster for each seed, and panics if any breaks a promise. Given 16 seeds or more, it
    /// also insists that the rare things happened, such as a split.
    #[track_caller]
    pub fn check(self, seeds: Range<u64>) {
        let mut paths = vec![
            ("split.swept", "split a shard"),
            ("operator.moved", "moved a shard"),
            (FORWARDED, "had a call answered by a node without a replica"),
        ];
        if D::SHARDING.is_sharded() {
            paths
                .push(("serving.followed_split", "had a call follow a split; use more partitions"));
        }
        paths.extend(self.readers.iter().flat_map(|reader| reader.rare_paths()));
        if self.watching.is_some() {
            paths.push((RESUMED, "had a watch go on at another node; watch keys that are written"));
            paths.extend(
                D::SHARDING.is_sharded().then_some((
                    "watch.followed_split",
                    "split a watch; watch a whole dataset too",
                )),
            );
        }

        let Report { failures, marks, fingerprints, .. } = self.run(seeds);
        if let Some((seed, why)) = failures.first_key_value() {
            let (failed, next) = (failures.len(), seed + 1);
            panic!(
                "{why}\n{failed} seeds failed. To watch that one, run {seed}..{next} with \
                 RUST_LOG=info"
            );
        }
        assert!(marks.contains_key(ACCEPTED), "the database rejected every command");
        for (mark, what) in paths {
            let may_miss = fingerprints.len() < SEEDS_FOR_RARE_PATHS;
            assert!(may_miss || marks.contains_key(mark), "no seed {what}");
        }
    }

    /// As [`check`](Self::check), but it only reports.
    pub fn run(self, seeds: Range<u64>) -> Report {
        let kit = Arc::new(self);
        let draw = |sim: &Sim| {
            // One or two more nodes than a shard has replicas.
            let site = Site::draw(sim).grown_to(GROUP as u32 + 1 + sim.below(2) as u32);
            let system = StackSystem::draw_on(site);
            let clients: Arc<dyn Workload> = Clients::new(kit.clone(), &system.stage);
            StackSystem { workloads: vec![clients], has_splits: true, restarts_one: true, ..system }
        };
        runner::run(|sim: &Sim| super::run(sim, draw), seeds, THREADS, |_, _| {})
    }
}

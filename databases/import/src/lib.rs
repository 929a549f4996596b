//! Moves another system's records into an empty database, all at once or not at all.
//!
//! Records are staged in the rows that they will keep, while the database refuses its clients. One
//! command then publishes them, or another discards them.
//!
//! ```text
//!           Begin            Publish
//! (open) ---------> Staging ---------> Opening ------> (open, with every record)
//!                      |     Discard
//!                      +-------------> Discarding ---> (open, as it was)
//! ```
//!
//! A database says what its records are by [`Importable`], and how it keeps them by [`Rows`].
//! `machine` takes each [`Step`], and `service` is what an importer calls. The rows of an import
//! itself begin with `i`, so the database's own must not.

mod machine;
mod service;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stratum_stack::{Abort, Database, Fault, Feature, Read, Txn};
use stratum_types::wire::{self, Wire};
use xxhash_rust::xxh3::xxh3_64;

pub use self::machine::{Deferred, Phase, Progress, Step, apply};
pub use self::service::{Importer, Page, RequestLimit, Status};

/// A database that can be filled by an import.
pub trait Importable: Database + Clone + Default {
    type Record: Wire + Clone + Sync;

    fn command_for(step: Step<Self::Record>) -> Self::Command;

    /// For a message, such as `the key "a"`.
    fn name_of(record: &Self::Record) -> String;

    /// Says why the database could not hold this record, in words that follow its name.
    fn check(record: &Self::Record) -> Result<(), &'static str>;

    /// The same, before the record is sent. No replica runs this, so any release may tighten it.
    fn check_in_importer(record: &Self::Record) -> Result<(), &'static str> {
        Self::check(record)
    }

    /// The least that a request must carry to write this record again.
    fn request_bytes(record: &Self::Record) -> usize;

    /// What every node must have before the record goes into the log.
    fn feature_for(_: &Self::Record) -> Option<Feature> {
        None
    }

    /// The highest zxid or revision in a record.
    fn token_of(record: &Self::Record) -> u64;

    /// Why an import cannot begin, if the database is not empty.
    fn obstacle(state: &impl Read) -> Result<Option<String>, Fault>;

    /// The staged records as their rows have them, each with a cursor that begins at it. The empty
    /// cursor begins at the first.
    fn staged(
        state: &impl Read,
        from: &[u8],
    ) -> impl Iterator<Item = Result<(Bytes, Self::Record), Fault>>;
}

/// One of a database's commands under way.
pub trait Rows {
    type Database: Importable;

    fn txn(&mut self) -> &mut Txn;

    /// The database must refuse its clients while it has a phase.
    fn enter(&mut self, phase: Option<Phase>) -> Result<(), Fault>;

    /// `serial` counts the records before this one. A rejection must come before any write.
    fn stage(
        &mut self,
        serial: u32,
        record: RecordOf<Self>,
    ) -> Result<Option<Deferred>, Abort<String>>;

    fn unstage(&mut self, record: RecordOf<Self>) -> Result<(), Fault>;

    /// Every later zxid or revision must be above `token`, and above the database's own so far. So many
    /// `records` were staged.
    fn go_on_after(&mut self, token: u64, records: u64) -> Result<(), Fault>;
}

pub type RecordOf<R> = <<R as Rows>::Database as Importable>::Record;

/// Stands for a set of records, in any order. An import is known by that of its source.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    pub records: u64,
    pub digest: u64,
}

impl Summary {
    pub fn add(&mut self, record: &impl Serialize) {
        self.merge(Self { records: 1, digest: xxh3_64(&wire::encode(record)) });
    }

    pub fn merge(&mut self, other: Self) {
        self.records += other.records;
        self.digest = self.digest.wrapping_add(other.digest);
    }
}

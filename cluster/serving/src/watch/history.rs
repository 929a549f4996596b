//! What a watch needs of a database.

use std::ops::{ControlFlow, RangeInclusive};
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stratum_stack::{
    Abort, ChangeLog, Database, DatasetId, Direction, Failure, FailureKind, Fault, LoggedWrite,
    Place, Read, View,
};

/// A database whose keys can be [watched](crate::Served::watch).
///
/// Most need only an empty `impl`, and a [`Database::retention_of`] that names those keys. The stack
/// then keeps their history. A database that has a history of its own overrides these methods.
pub trait Watchable: Database + Sized {
    /// The versions after which the history has every write, ending with the last that `view`
    /// shows. A rejection says why these keys cannot be watched, and goes to the client.
    fn versions(view: &View, scope: &Scope) -> Result<RangeInclusive<u64>, Abort<Failure>> {
        let why = "these keys cannot be watched; the database's `retention_of` must name them";
        Self::retention_of(&scope.prefix)
            .ok_or_else(|| Abort::Rejected(FailureKind::Invalid.because(why)))?;
        Ok(ChangeLog::of::<Self>(scope.dataset).versions(view)?)
    }

    /// How long the history keeps a write, if that is a fixed time.
    fn retention(_view: &View, scope: &Scope) -> Result<Option<Duration>, Fault> {
        Ok(Self::retention_of(&scope.prefix))
    }

    /// Shows `visit` each write to the scope's hashes after a version, in order, until it breaks
    /// off. Keys without the scope's prefix need not be left out.
    fn writes_after(
        view: &View,
        scope: &Scope,
        version: u64,
        visit: impl FnMut(u64, LoggedWrite) -> ControlFlow<()>,
    ) -> Result<(), Fault> {
        ChangeLog::of::<Self>(scope.dataset).read(view, &scope.hashes, version, visit)
    }

    /// Shows `visit` the keys with `from <= key < until` and their values, in order, until it
    /// breaks off.
    fn list(
        view: &View,
        from: &[u8],
        until: Option<&[u8]>,
        mut visit: impl FnMut(Bytes, Bytes) -> ControlFlow<()>,
    ) -> Result<(), Fault> {
        for row in view.range(from, until, Direction::Forward) {
            let (key, value) = row?;
            if visit(key, value).is_break() {
                break;
            }
        }
        Ok(())
    }

    /// The key whose watchers an event should wake. Those of a key in a [`ChangeLog`] are woken
    /// anyway. A watcher that is not woken finds the change within two seconds.
    fn changed_key(_event: &Self::Event) -> Option<&[u8]> {
        None
    }
}

/// The keys that have a prefix, in some of a dataset's hashes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Scope {
    pub dataset: DatasetId,
    pub hashes: RangeInclusive<u64>,
    pub prefix: Bytes,
    /// Where the hash lies in those keys, unless the database is not sharded.
    pub(super) hash_offset: Option<usize>,
}

impl Scope {
    /// With every hash that a key with this prefix can have.
    pub(super) fn of<D: Database>(prefix: Bytes) -> Result<Self, Failure> {
        if !D::SHARDING.is_sharded() {
            let Place { dataset, hash } = Place::UNSHARDED;
            return Ok(Self { dataset, hashes: hash..=hash, prefix, hash_offset: None });
        }
        let padded = |byte| [&prefix[..], &[byte; size_of::<u64>()]].concat();
        let why = "a watch's prefix must have all that comes before the hash in a key";
        let (dataset, offset) = D::SHARDING
            .hash_in_key(&padded(0))
            .filter(|&(_, offset)| offset <= prefix.len())
            .ok_or_else(|| FailureKind::Invalid.because(why))?;
        let [first, last] = [0, 0xff].map(|byte| {
            u64::from_be_bytes(*padded(byte)[offset..].first_chunk().expect("it was padded"))
        });
        Ok(Self { dataset, hashes: first..=last, prefix, hash_offset: Some(offset) })
    }

    /// Its first key, and the first key after it if there is one.
    pub fn bounds(&self) -> (Vec<u8>, Option<Vec<u8>>) {
        let [first, last] = [self.hashes.start(), self.hashes.end()].map(|hash| {
            match self.hash_offset.filter(|offset| self.prefix.len() < offset + size_of::<u64>()) {
                Some(offset) => [&self.prefix[..offset], &hash.to_be_bytes()].concat(),
                None => self.prefix.to_vec(),
            }
        });
        let raised = last.iter().rposition(|&byte| byte != 0xff);
        (first, raised.map(|index| [&last[..index], &[last[index] + 1]].concat()))
    }
}

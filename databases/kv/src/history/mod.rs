//! Every key's versions, as the store has them.
//!
//! ```text
//! t              Totals
//! k key          Version   what a key is now; the past costs a scan of these nothing
//! p key stamp    Version   what it was until that change
//! c stamp        Change    every change in order, for watches and for compaction
//! v stamp        bytes     the value that this change put, written once
//! d              Deletion  one of very many keys, whose changes are not all recorded yet
//! g revision     Revision  where the leap to that revision began
//! l id           Lease
//! e id           Deletion  the same, by that lease's end; empty before format 4
//! a id key                 a key that is attached to that lease
//! n              u64       how many leases count against a quota
//! o client       u64       how many of those are that client's
//! i ...                    an import's progress
//! ```

mod deletion;
mod key_order;
mod leaps;
mod lease;
mod scan;
mod span;
mod staged;
mod watchable;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stratum_import::Phase;
use stratum_stack::{Direction, Fault, Read, Txn};
use stratum_types::wire;

pub use self::deletion::Deletion;
pub use self::key_order::KeyOrder;
pub use self::lease::{Lease, LeaseId};
pub use self::scan::{in_order, rows_scanned, scan, stamps_in};
pub use self::span::Span;
pub use self::staged::Staged;
use crate::pb;

/// A store keeps the first key of each of its blocks in memory. etcd has no such limit.
pub const KEY_BYTES_MAX: usize = 32 << 10;
pub const TTL_SECONDS_MAX: i64 = 9_000_000_000;

const TOTALS: &[u8] = b"t";
const CURRENT: u8 = b'k';
const PAST: u8 = b'p';
const CHANGE: u8 = b'c';
const VALUE: u8 = b'v';

/// What a row counts for in memory, given the bytes in it.
pub fn weight(bytes: usize) -> usize {
    bytes + 128
}

/// Counts the commands that changed a key. The empty store is at 1.
pub type Revision = i64;

/// One change's place among all.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Stamp {
    pub revision: Revision,
    pub index: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Totals {
    pub revision: Revision,
    /// The history before this is swept away, or will be.
    pub compacted: Revision,
    /// The first change whose rows may still be there.
    pub swept: Stamp,
    /// The changes before this may have lost their previous values.
    pub stripped: Stamp,
    /// Of the keys and values of all versions that are kept.
    pub bytes: u64,
    /// Where a recovery or a restore last took the revision, past some that were lost.
    pub leapt_to: Option<Revision>,
    /// Every leap from this revision on has a row. Releases before format 3 wrote none.
    pub leaps_known_from: Option<Revision>,
    /// Clients are refused while there is one.
    pub import: Option<Phase>,
    /// By all imports that were published in format 4 or later.
    pub records_imported: u64,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Version {
    pub created: Revision,
    pub modified: Stamp,
    /// How many puts there have been since the key was created.
    pub number: i64,
    pub lease: LeaseId,
    pub value_bytes: usize,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Change {
    pub stamp: Stamp,
    pub key: Bytes,
    pub before: Option<Version>,
    pub after: Option<Version>,
}

impl Stamp {
    const BYTES: usize = 12;

    pub fn first_of(revision: Revision) -> Self {
        Self { revision, index: 0 }
    }

    /// A [`Deletion`] records a key out of turn if a command is about to change it. From format 4
    /// on its changes are numbered from here, so that watchers know to put them in order.
    pub fn first_unsorted_of(revision: Revision) -> Self {
        Self { revision, index: 1 << 30 }
    }

    pub fn is_unsorted(self) -> bool {
        self >= Self::first_unsorted_of(self.revision)
    }

    fn after(self, prefix: &[u8]) -> Vec<u8> {
        [prefix, &self.revision.to_be_bytes(), &self.index.to_be_bytes()].concat()
    }
}

impl Totals {
    pub fn load(state: &impl Read) -> Result<Self, Fault> {
        let (swept, stripped, leapt_to, leaps_known_from) = Default::default();
        let empty = Self {
            revision: 1,
            compacted: -1,
            swept,
            stripped,
            bytes: 0,
            leapt_to,
            leaps_known_from,
            import: None,
            records_imported: 0,
        };
        Ok(state.get_value(TOTALS)?.unwrap_or(empty))
    }

    pub fn save(&self, txn: &mut Txn) {
        txn.put_value(TOTALS, self);
    }
}

impl Version {
    pub fn current(state: &impl Read, key: &[u8]) -> Result<Option<Self>, Fault> {
        let Some(version) = Self::stored(state, key)? else { return Ok(None) };
        let is_hidden = Deletion::hiding(state, key, &version)?.is_some();
        Ok((!is_hidden).then_some(version))
    }

    /// What the key's row has, even if a [`Deletion`] hides that.
    pub fn stored(state: &impl Read, key: &[u8]) -> Result<Option<Self>, Fault> {
        state.get_value(&current_row(key))
    }

    /// The same for the keys of a span, in order. They are [skimmed](Read::skim).
    pub fn all_stored<'a, R: Read>(
        state: &'a R,
        span: &Span,
    ) -> impl Iterator<Item = Result<(Bytes, Self), Fault>> + use<'a, R> {
        let (from, until) = current_rows(span);
        state.skim(&from, Some(&until)).map(|row| Self::from_row(row?))
    }

    /// A key and its version, from that key's row.
    pub fn from_row((row, version): (Bytes, Bytes)) -> Result<(Bytes, Self), Fault> {
        Ok((row.slice(1..), wire::decode(&version)?))
    }

    /// There is none once the version has been swept away.
    pub fn value_if_kept(&self, state: &impl Read) -> Result<Option<Bytes>, Fault> {
        state.get(&self.modified.after(&[VALUE]))
    }

    pub fn value(&self, state: &impl Read) -> Result<Bytes, Fault> {
        self.value_if_kept(state)?.ok_or_else(|| Fault::Damaged("a key has lost its value".into()))
    }

    pub fn to_message(self, key: Bytes, value: Bytes) -> pb::KeyValue {
        let Self { created: create_revision, number: version, lease, .. } = self;
        let mod_revision = self.modified.revision;
        pb::KeyValue { key, create_revision, mod_revision, version, value, lease }
    }
}

impl Change {
    pub fn since(state: &impl Read, first: Stamp) -> impl Iterator<Item = Result<Self, Fault>> {
        let rows = state.range(&first.after(&[CHANGE]), Some(&[CHANGE + 1]), Direction::Forward);
        rows.map(|row| Ok(wire::decode(&row?.1)?))
    }

    /// One that a version says was made, and that is not compacted.
    pub fn at(state: &impl Read, stamp: Stamp) -> Result<Self, Fault> {
        let change = state.get_value(&stamp.after(&[CHANGE]))?;
        change.ok_or_else(|| Fault::Damaged("a version has lost its change".into()))
    }

    /// From the newest to those of `revision`.
    pub fn back_to(
        state: &impl Read,
        revision: Revision,
    ) -> impl Iterator<Item = Result<Self, Fault>> {
        let first = Stamp::first_of(revision).after(&[CHANGE]);
        let rows = state.range(&first, Some(&[CHANGE + 1]), Direction::Backward);
        rows.map(|row| Ok(wire::decode(&row?.1)?))
    }

    /// The key as of the revision before this one, even if this revision changed it twice.
    pub fn previous(&self, state: &impl Read) -> Result<Option<Version>, Fault> {
        match self.before.filter(|it| it.modified.revision == self.stamp.revision) {
            Some(put) => Ok(state
                .get_value::<Self>(&put.modified.after(&[CHANGE]))?
                .and_then(|it| it.before)),
            None => Ok(self.before),
        }
    }

    pub fn record(&self, txn: &mut Txn, totals: &mut Totals, value: Bytes) {
        txn.put_value(&self.stamp.after(&[CHANGE]), self);
        if let Some(before) = &self.before {
            txn.put_value(&past_row(&self.key, self.stamp), before);
        }
        let Some(after) = &self.after else { return txn.delete(&current_row(&self.key)) };
        totals.bytes += (self.key.len() + value.len()) as u64;
        txn.put_value(&current_row(&self.key), after);
        txn.put(&self.stamp.after(&[VALUE]), value);
    }

    /// Removes only the value that this change replaced, if an earlier revision put it.
    pub fn strip(mut self, txn: &mut Txn, totals: &mut Totals) {
        let revision = self.stamp.revision;
        let Some(before) = self.before.as_mut().filter(|it| it.modified.revision < revision) else {
            return;
        };
        if txn.is_disk_full() {
            // There is no room to write the change again, so its value counts until it is forgotten.
            txn.delete(&before.modified.after(&[VALUE]));
        } else if before.value_bytes > 0 {
            txn.delete(&before.modified.after(&[VALUE]));
            totals.bytes -= std::mem::take(&mut before.value_bytes) as u64;
            txn.put_value(&self.stamp.after(&[CHANGE]), &self);
        }
    }

    /// Removes the record of this change, and the version that it ended.
    pub fn forget(&self, txn: &mut Txn, totals: &mut Totals) {
        txn.delete(&self.stamp.after(&[CHANGE]));
        if let Some(before) = self.before {
            totals.bytes -= (self.key.len() + before.value_bytes) as u64;
            txn.delete(&past_row(&self.key, self.stamp));
            txn.delete(&before.modified.after(&[VALUE]));
        }
    }
}

pub(crate) fn current_row(key: &[u8]) -> Vec<u8> {
    [&[CURRENT], key].concat()
}

pub(crate) fn current_rows(span: &Span) -> (Vec<u8>, Vec<u8>) {
    (current_row(&span.from), span.until.as_deref().map_or(vec![CURRENT + 1], current_row))
}

/// Sorts by key and then by stamp: a key's zero is written as 0 1, and its end as 0 0.
fn past_row(key: &[u8], ended: Stamp) -> Vec<u8> {
    let mut row = vec![PAST];
    for part in key.split_inclusive(|&byte| byte == 0) {
        row.extend_from_slice(part);
        row.extend(part.ends_with(&[0]).then_some(1));
    }
    row.extend([0, 0]);
    ended.after(&row)
}

fn parse_past_row(row: &[u8]) -> Result<(Bytes, Stamp), Fault> {
    let short = || Fault::Damaged("the key of a past version is cut short".into());
    let (escaped, [0, 0, revision @ .., a, b, c, d]) =
        row.split_last_chunk::<{ Stamp::BYTES + 2 }>().ok_or_else(short)?
    else {
        return Err(short());
    };
    let key = escaped.windows(2).filter(|pair| pair[0] != 0).map(|pair| pair[1]).collect();
    let index = u32::from_be_bytes([*a, *b, *c, *d]);
    Ok((key, Stamp { revision: Revision::from_be_bytes(*revision), index }))
}

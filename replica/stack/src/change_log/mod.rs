//! What each write changed, kept for a while, so that a watcher can go on from where it was.
//!
//! Each dataset has a change log on each of its shards, which numbers its writes with versions. A
//! split copies the log along with its last version. So "these hashes, after this version" means
//! the same on whichever shard has those hashes by then, and that is all that a cursor need say.
//!
//! Most databases never see this module: they name their keys in [`Database::retention_of`], and
//! `capture` does the rest. The logs have a keyspace of their own:
//!
//! ```text
//! log 0                the log's head
//! log 1 version        when a write was made, and to which hash
//! log 2 hash version   what that write changed
//!
//! log = database is_sharded dataset
//! ```
//! Changes are kept by hash, so that the watcher of one partition reads no other's.

mod capture;
mod legacy;
mod reading;

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stratum_types::wire;

pub(crate) use self::capture::capture;
use crate::replica::Finding;
use crate::{Database, DatasetId, Fault, Ownership, Place, Read, Tag, Txn, WallTime};

pub(crate) const CHANGE_LOGS: Tag = Tag::of("change logs");

const NAME_BYTES: usize = 7;
const HEAD: u8 = 0;
const ORDER: u8 = 1;
const CHANGES: u8 = 2;

/// One dataset's change log. Write to it only if [`Database::retention_of`] will not do, as when
/// each dataset has a retention of its own. The database must then [`trim`](Self::trim) it too.
#[derive(Clone, Copy, Debug)]
pub struct ChangeLog([u8; NAME_BYTES]);

/// What one command did to one partition.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LoggedWrite {
    pub time: WallTime,
    /// A timer or an expiry made it, and no client.
    pub is_by_timer: bool,
    /// Each key once, with the value that it was left with, or with none if it was deleted.
    pub changes: Vec<(Bytes, Option<Bytes>)>,
    /// See [`Txn::transaction`].
    pub transaction: Option<u64>,
}

/// `trimmed <= floor <= last`, and there is a [`Slot`] at `trimmed + 1` unless that is past `last`.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
struct Head {
    /// Nothing is left of the versions up to this one.
    trimmed: u64,
    /// Every write after this version is here.
    floor: u64,
    last: u64,
    /// For writes of format 7: those up to this version had been made by `bound`, whatever their slots allow.
    bounded: u64,
    bound: WallTime,
}

#[derive(Serialize, Deserialize)]
enum Slot {
    Write {
        time: WallTime,
        hash: u64,
        bytes: u64,
        /// In format 7: how much later than `time` it may have been made.
        doubt_ms: u64,
    },
    /// The versions from here to `last` were never recorded.
    Skipped { last: u64 },
}

/// What came of one step of trimming.
pub struct Trimming {
    pub bytes_freed: u64,
    /// When the oldest write that is left was made, as far as is known. Trim again a retention later.
    pub oldest: Option<WallTime>,
}

impl ChangeLog {
    /// A database that is not sharded has one log, at [`Place::UNSHARDED`].
    pub fn of<D: Database>(dataset: DatasetId) -> Self {
        let ([first, second], [a, b, c, d]) = (Tag::of(D::NAME).bytes(), dataset.0.to_be_bytes());
        Self([first, second, D::SHARDING.is_sharded().into(), a, b, c, d])
    }

    /// Adds a write to the partition with this hash, and returns its version, which is the next.
    pub fn record(self, txn: &mut Txn, hash: u64, write: &LoggedWrite) -> Result<u64, Fault> {
        self.edit(txn, |txn, head| Ok(self.append(txn, head, hash, write)))
    }

    /// Says that the writes up to `version` were made, though some may not have been recorded. A
    /// cursor from before any that was not is too old from now on.
    pub fn skip_to(self, txn: &mut Txn, version: u64) -> Result<(), Fault> {
        self.edit(txn, |txn, head| {
            if version > head.last {
                txn.put_value(&self.key(ORDER, &[head.last + 1]), &Slot::Skipped { last: version });
                (head.floor, head.last) = (version, version);
            }
            Ok(())
        })
    }

    /// Deletes the writes that are older than `retention`, but no more than `writes_max` of them.
    pub fn trim(
        self,
        txn: &mut Txn,
        retention: Duration,
        writes_max: usize,
    ) -> Result<Trimming, Fault> {
        self.edit(txn, |txn, head| self.trim_from(txn, head, retention, writes_max))
    }

    /// A log that was never written to has no head, and gets none from being trimmed. A dropped
    /// dataset's loses its head with its last write.
    fn edit<T>(
        self,
        txn: &mut Txn,
        change: impl FnOnce(&mut Txn, &mut Head) -> Result<T, Fault>,
    ) -> Result<T, Fault> {
        txn.as_owner(CHANGE_LOGS, |txn| {
            let mut head = self.head(txn)?;
            let before = head;
            let result = change(txn, &mut head)?;
            let Head { trimmed, floor, last, .. } = head;
            assert!(trimmed <= floor && floor <= last, "{self:?}: {trimmed}, {floor}, {last}");
            if trimmed == last && last > 0 && txn.ownership().has_dropped(self.dataset()) {
                txn.delete(&self.key(HEAD, &[]));
            } else if head != before {
                txn.put_value(&self.key(HEAD, &[]), &head);
            }
            Ok(result)
        })
    }

    fn append(self, txn: &mut Txn, head: &mut Head, hash: u64, write: &LoggedWrite) -> u64 {
        head.last += 1;
        let (time, stored) = (write.time, wire::encode(write));
        let doubt_ms = legacy::doubt_ms(txn);
        txn.ask_for_date();
        let slot = Slot::Write { time, hash, bytes: stored.len() as u64, doubt_ms };
        txn.put_value(&self.key(ORDER, &[head.last]), &slot);
        txn.put(&self.key(CHANGES, &[hash, head.last]), stored);
        txn.logged_keys.extend(write.changes.iter().map(|(key, _)| key.clone()));
        head.last
    }

    /// It looks each slot up by its key, since opening a range costs more than a few of those.
    fn trim_from(
        self,
        txn: &mut Txn,
        head: &mut Head,
        retention: Duration,
        mut writes_max: usize,
    ) -> Result<Trimming, Fault> {
        let (mut bytes_freed, now) = (0, txn.now());
        let is_kept = |made: WallTime| made + retention > now;
        // A split's sweep may have taken the head, and not yet the slots.
        while head.trimmed < head.last {
            let key = self.key(ORDER, &[head.trimmed + 1]);
            head.trimmed = match txn.get_value(&key)? {
                None => break,
                Some(Slot::Skipped { last }) => last,
                Some(Slot::Write { time, .. }) if writes_max == 0 || is_kept(time) => {
                    return Ok(Trimming { bytes_freed, oldest: Some(time) });
                }
                Some(Slot::Write { time, hash, bytes, doubt_ms }) => {
                    if !retention.is_zero() {
                        let Some(date) = txn.made_by(time) else {
                            return Ok(Trimming { bytes_freed, oldest: Some(now) });
                        };
                        let latest = legacy::made_by(txn, head, time, doubt_ms, is_kept).max(date);
                        if is_kept(latest) {
                            return Ok(Trimming { bytes_freed, oldest: Some(latest.min(now)) });
                        }
                    }
                    txn.delete(&self.key(CHANGES, &[hash, head.trimmed + 1]));
                    (bytes_freed, writes_max) = (bytes_freed + bytes, writes_max - 1);
                    head.trimmed + 1
                }
            };
            txn.delete(&key);
            head.floor = head.floor.max(head.trimmed);
        }
        Ok(Trimming { bytes_freed, oldest: None })
    }

    fn dataset(self) -> DatasetId {
        let [_, _, _, dataset @ ..] = self.0;
        DatasetId(u32::from_be_bytes(dataset))
    }

    fn head(self, state: &impl Read) -> Result<Head, Fault> {
        Ok(state.get_value(&self.key(HEAD, &[]))?.unwrap_or_default())
    }

    fn key(self, space: u8, numbers: &[u64]) -> smallvec::SmallVec<[u8; 24]> {
        let numbers = numbers.iter().flat_map(|number| number.to_be_bytes());
        self.0.into_iter().chain([space]).chain(numbers).collect()
    }

    /// For the sweep after a split. A shard keeps the order of all writes to a dataset of which it
    /// has a part, and trims that as usual.
    pub(crate) fn judge_key(ownership: &Ownership, key: &[u8]) -> Finding {
        let Some((&name, rest)) = key.split_first_chunk() else { return Finding::Own };
        let (log, [_, _, is_sharded, ..]) = (Self(name), name);
        let owned = ownership.hashes(log.dataset());
        let hash = rest.strip_prefix(&[CHANGES]).and_then(<[u8]>::first_chunk).copied();
        let own_until = |key: &[u8]| Finding::OwnUntil(Bytes::copy_from_slice(key));
        match hash.map(u64::from_be_bytes) {
            _ if is_sharded == 0 && ownership.is_child() => Finding::Foreign,
            _ if is_sharded == 0 => own_until(&log.key(CHANGES + 1, &[])),
            _ if owned.is_empty() => Finding::Foreign,
            None => own_until(&log.key(CHANGES, &[])),
            Some(hash) if !owned.contains(&hash) => Finding::Foreign,
            Some(_) => own_until(&log.key(CHANGES, &[*owned.end(), u64::MAX])),
        }
    }
}

impl Place {
    /// Where every key of a database that is not sharded is taken to be.
    pub const UNSHARDED: Self = Self { dataset: DatasetId(0), hash: 0 };

    /// The partition that a key belongs to, if it belongs to one.
    pub fn of_key<D: Database>(key: &[u8]) -> Option<Self> {
        if !D::SHARDING.is_sharded() {
            return Some(Self::UNSHARDED);
        }
        let (dataset, offset) = D::SHARDING.hash_in_key(key)?;
        Some(Self { dataset, hash: u64::from_be_bytes(*key.get(offset..)?.first_chunk()?) })
    }
}

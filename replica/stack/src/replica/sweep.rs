//! Deleting the keys that a split has left on the wrong side.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::Levels;
use crate::change_log::CHANGE_LOGS;
use crate::{ChangeLog, Database, Direction, Fault, LayerTxn, Ownership, Read, Tag, Txn};

/// What one entry may read, so that the commands behind it wait a millisecond or two.
const KEYS_MAX: usize = 1024;
const BYTES_MAX: usize = 512 << 10;
/// Passing over a range costs a seek, which is as dear as so many keys in a row.
const SEEK_COST: usize = 16;

/// How far a sweep of every database's keys has come.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Sweep(Option<(Tag, Bytes)>);

/// What to do at a key.
pub(crate) enum Finding {
    Foreign,
    Own,
    /// It is this shard's, and so is all before this other key.
    OwnUntil(Bytes),
    /// The database is not sharded, and lives here.
    AllOwn,
}

impl Levels {
    pub fn sweep(&self, txn: &mut LayerTxn, Sweep(from): Sweep) -> Result<Option<Sweep>, Fault> {
        let (first, key) = from.unwrap_or((Tag([0; 2]), Bytes::new()));
        let databases = self.iter().filter(|it| it.machine.is_database());
        let mut keyspaces = Vec::from_iter(databases.map(|level| (level.tag, Some(level))));
        keyspaces.push((CHANGE_LOGS, None));
        keyspaces.retain(|(tag, _)| *tag >= first);
        // By tag, since the order of a stack may differ between builds.
        keyspaces.sort_by_key(|(tag, _)| *tag);
        for (tag, database) in keyspaces {
            let judge = |ownership: &Ownership, key: &[u8]| match database {
                Some(level) => level.machine.judge_key(ownership, key),
                None => ChangeLog::judge_key(ownership, key),
            };
            let from = if tag == first { key.clone() } else { Bytes::new() };
            if let Some(next) = txn.as_owner(tag, |txn| sweep_keyspace(txn, from, judge))? {
                return Ok(Some(Sweep(Some((tag, next)))));
            }
        }
        Ok(None)
    }
}

/// Returns where to go on from, unless it came to the end.
fn sweep_keyspace(
    txn: &mut Txn,
    from: Bytes,
    judge: impl Fn(&Ownership, &[u8]) -> Finding,
) -> Result<Option<Bytes>, Fault> {
    let (mut next, mut foreign, mut keys, mut bytes) = (Some(from), Vec::new(), 0, 0);
    while let Some(from) = next.take_if(|_| keys < KEYS_MAX && bytes < BYTES_MAX) {
        keys += SEEK_COST;
        for row in txn.range(&from, None, Direction::Forward) {
            let (key, value) = row?;
            if keys >= KEYS_MAX + SEEK_COST || bytes >= BYTES_MAX {
                next = Some(key);
                break;
            }
            (keys, bytes) = (keys + 1, bytes + value.len());
            match judge(txn.ownership(), &key) {
                Finding::Foreign => foreign.push(key),
                Finding::Own => {}
                Finding::AllOwn => break,
                Finding::OwnUntil(later) => {
                    next = Some(later);
                    break;
                }
            }
        }
    }
    foreign.iter().for_each(|key| txn.delete(key));
    Ok(next)
}

impl Finding {
    pub fn of<D: Database>(ownership: &Ownership, key: &[u8]) -> Self {
        if !D::SHARDING.is_sharded() {
            return if ownership.hosts::<D>() { Self::AllOwn } else { Self::Foreign };
        }
        let placed = D::SHARDING.hash_in_key(key).and_then(|(dataset, offset)| {
            let (before, rest) = key.split_at_checked(offset)?;
            Some((ownership.hashes(dataset), before, u64::from_be_bytes(*rest.first_chunk()?)))
        });
        match placed {
            Some((owned, _, hash)) if !owned.contains(&hash) => Self::Foreign,
            Some((owned, before, hash)) if hash < *owned.end() => {
                Self::OwnUntil([before, &owned.end().to_be_bytes()].concat().into())
            }
            _ => Self::Own,
        }
    }
}

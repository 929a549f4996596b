//! Rows with a time to live. One is there, for reads and writes alike, until an entry of the log
//! deletes it: no reader's clock has a say.
//!
//! A plain put or a delete does not read the row that it replaces, so it leaves that row's entry
//! here. An entry therefore counts only if the row still names its time.

use std::time::Duration;

use bytes::Bytes;
use stratum_stack::{Abort, DatasetId, Fault, Format, Read, Txn, WallTime};
use stratum_table_api::partition_hash;

use super::chores::{self, Chores, Share};
use super::features::Followers;
use super::head::Head;
use super::keys::{Address, Key, PREFIX_BYTES, Space, split_number};
use super::{Partition, StoredRow};

/// These decide what an entry of the log does, so changing one needs a new format.
const LEFT_ONE_IN: u64 = 64;
/// An expiry adds its key to the store several times, and frees nothing until a compaction.
const KEY_BYTES_PER_MS_ON_FULL_DISKS: usize = 128;
const PAUSE_ON_FULL_DISKS: Duration = Duration::from_millis(250);

fn entry(table: DatasetId, at: WallTime, address: &[u8]) -> Key {
    Space::Expiry.key(table, &[&at.0.to_be_bytes(), address])
}

fn parse(entry: &[u8]) -> Result<(WallTime, &[u8]), Fault> {
    split_number(&entry[PREFIX_BYTES..]).map(|(at, address)| (WallTime(at), address))
}

pub(super) fn reschedule(
    txn: &mut Txn,
    table: DatasetId,
    row_key: &[u8],
    old: Option<WallTime>,
    new: Option<WallTime>,
) -> Result<(), Fault> {
    let address = &row_key[PREFIX_BYTES..];
    if let Some(old) = old.map(|old| entry(table, old, address))
        && !is_left_behind(txn, &old)
    {
        txn.delete(&old);
    }
    let Some(new) = new else { return Ok(()) };
    txn.put(&entry(table, new, address), Bytes::new());
    chores::wake_by(txn, table, new)
}

/// Whether an entry that no longer counts stays until its time. A chore passes deleted entries on
/// its way to the next one, and nothing can meter that. Those that stay break such runs up, and are
/// metered. The choice rests on the log's clock too, so that a writer cannot steer around it.
fn is_left_behind(txn: &Txn, entry: &[u8]) -> bool {
    let mut seed = Key::from_slice(entry);
    seed.extend([txn.now().0, txn.position().0].into_iter().flat_map(u64::to_be_bytes));
    txn.format() >= Format::Second && partition_hash(&seed).is_multiple_of(LEFT_ONE_IN)
}

/// Deletes some rows that are due, and says when the next one is.
pub(super) fn expire_some(
    txn: &mut Txn,
    table: DatasetId,
    chores: &mut Chores,
) -> Result<Option<WallTime>, Fault> {
    let (now, owned) = (txn.now(), txn.ownership().hashes(table));
    let is_paced = txn.is_disk_full() && txn.format() >= Format::Fifth;
    if is_paced && now < chores.expiry_paused_until {
        return Ok(Some(chores.expiry_paused_until));
    }
    let (from, until) = (entry(table, chores.expired_before, &[]), Space::Expiry.end(table));
    let is_due = |(key, _): &(Bytes, Bytes)| parse(key).is_ok_and(|(at, _)| at <= now);
    let Share { rows, mut next } = Share::while_holds(txn, &from, &until, is_due)?;
    let mut key_bytes = 0;
    let pause_after =
        |bytes| Duration::from_millis((bytes / KEY_BYTES_PER_MS_ON_FULL_DISKS) as u64);
    for (key, _) in rows {
        if txn.is_step_over() || (is_paced && pause_after(key_bytes) >= PAUSE_ON_FULL_DISKS) {
            next = Some(key);
            break;
        }
        key_bytes += key.len();
        txn.delete(&key);
        let (at, address) = parse(&key)?;
        let row = txn.get(&Space::Rows.key(table, &[address]))?.map(StoredRow);
        let address = Address::parse(address)?;
        if let Some(row) =
            row.filter(|row| row.expiry() == Some(at) && owned.contains(&address.hash))
        {
            expire(txn, table, &address, row)?;
        }
    }
    let next = next.map(|key| parse(&key).map(|(at, _)| at)).transpose()?;
    chores.expired_before = next.map_or(now, |next| next.min(now));
    if is_paced {
        chores.expiry_paused_until = now + pause_after(key_bytes);
        return Ok(next.map(|next| next.max(chores.expiry_paused_until)));
    }
    Ok(next)
}

/// It is a write like any other: it takes a version, and indexes and the feed follow it.
fn expire(txn: &mut Txn, table: DatasetId, address: &Address, row: StoredRow) -> Result<(), Fault> {
    let (mut head, partition) = (Head::read(txn, table)?, Partition::new(table, address.partition));
    let version = head.next_version(txn, table);
    txn.delete(&partition.key(address.sort));
    let Some(mut followers) = Followers::of(txn, table, &head)? else { return Ok(()) };
    followers.is_expiry = true;
    followers.touch(address.sort, Some(row));
    match followers.follow(txn, &partition, version) {
        Err(Abort::Fault(fault)) => Err(fault),
        // One key is never too large for the feed.
        Ok(()) | Err(Abort::Rejected(_)) => Ok(()),
    }
}

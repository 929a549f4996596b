//! Rows with a time to live. One is there, for reads and writes alike, until an entry of the log
//! deletes it: no reader's clock has a say.
//!
//! A plain put or a delete does not read the row that it replaces, so it leaves that row's entry
//! here. An entry therefore counts only if the row still names its time.
//!
//! A row names the latest end that its life can have, and has an entry there. If the time of its write was
//! in doubt, that may be far too late. So it has a second entry, at the earliest end, which is put off until
//! the life is surely over. Both have a [`Doubt`]. A row from before format 7 names the earliest end, and has only
//! that entry.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stratum_layers::time::Added;
use stratum_stack::{Abort, DatasetId, Fault, Feature, Read, Txn, WallTime};
use stratum_table_api::partition_hash;
use stratum_types::wire;

use super::chores::{self, Chores, Share};
use super::features::Followers;
use super::head::Head;
use super::keys::{Address, EXPIRY_PACE, Key, PREFIX_BYTES, Space, split_number};
use super::{Partition, StoredRow};

/// These decide what an entry of the log does, so changing one needs a new format.
const LEFT_ONE_IN: u64 = 64;
/// An expiry adds its key to the store several times, and frees nothing until a compaction.
const KEY_BYTES_PER_MS_ON_FULL_DISKS: usize = 128;
const PAUSE_ON_FULL_DISKS: Duration = Duration::from_millis(250);
/// A table's turn while others are pausing.
const TURN_KEY_BYTES_MIN: usize = 2000;
/// [`Txn::doubt_ended`] says nothing of a doubt up to this.
const DOUBT_UNNOTED_MAX: Duration = Duration::from_secs(1);
const LOOK_PAUSE_MIN: Duration = Duration::from_secs(1);

#[derive(Serialize, Deserialize)]
struct Doubt {
    /// What the row says.
    named: WallTime,
    /// By then it has surely had its `life`.
    end: WallTime,
    life: Duration,
    /// The earliest end, unless the row names that.
    earliest: Option<WallTime>,
    /// How long it was last put off. The log's time may leap, so that says nothing of how long a doubt has lasted.
    pause_ms: u64,
}

impl Doubt {
    fn of(value: &[u8]) -> Result<Option<Self>, Fault> {
        Ok((!value.is_empty()).then(|| wire::decode(value)).transpose()?)
    }

    /// When to look again, unless the row's life is over. The pauses double while the doubt lasts.
    fn put_off(&mut self, txn: &Txn) -> Option<WallTime> {
        let (now, earliest) = (txn.now(), self.earliest.unwrap_or(self.named));
        if let Some(ended) = txn.doubt_ended() {
            self.end = self.end.min((ended + self.life).max(earliest + DOUBT_UNNOTED_MAX));
        }
        let mut pause = (now - earliest).max(LOOK_PAUSE_MIN);
        if txn.has(Feature::RowsNameLatestEnd) {
            pause = pause.min(Duration::from_millis(self.pause_ms) * 2).max(LOOK_PAUSE_MIN);
            self.pause_ms = pause.as_millis() as u64;
        }
        (now < self.end).then(|| self.end.min(now + pause))
    }

    /// Whether the entry at the named time is of the same write. A later one may have named that time too.
    fn shares_write_with(&self, txn: &Txn, named_entry: &[u8]) -> Result<bool, Fault> {
        let other = Self::of(&txn.get(named_entry)?.unwrap_or_default())?;
        Ok(other.is_some_and(|it| (it.earliest, it.life) == (self.earliest, self.life)))
    }
}

fn entry(table: DatasetId, at: WallTime, address: &[u8]) -> Key {
    Space::Expiry.key(table, &[&at.0.to_be_bytes(), address])
}

fn parse(entry: &[u8]) -> Result<(WallTime, &[u8]), Fault> {
    split_number(&entry[PREFIX_BYTES..]).map(|(at, address)| (WallTime(at), address))
}

/// Returns the end that the row is to name.
pub(super) fn reschedule(
    txn: &mut Txn,
    table: DatasetId,
    row_key: &[u8],
    old: Option<WallTime>,
    life: Option<Duration>,
) -> Result<Option<WallTime>, Fault> {
    let address = &row_key[PREFIX_BYTES..];
    if let Some(old) = old.map(|old| entry(table, old, address))
        && !is_left_behind(txn, &old)
    {
        txn.delete(&old);
    }
    let Some(life) = life else { return Ok(None) };
    let (earliest, end) = (txn.now() + life, txn.now_at_most() + life);
    let names_latest = txn.has(Feature::RowsNameLatestEnd);
    if end == earliest || (names_latest && end - earliest <= DOUBT_UNNOTED_MAX) {
        txn.put(&entry(table, end, address), Bytes::new());
        return chores::wake_by(txn, table, end).map(|()| Some(end));
    }
    let mut doubt = Doubt { named: earliest, end, life, earliest: None, pause_ms: 0 };
    if names_latest {
        (doubt.named, doubt.earliest) = (end, Some(earliest));
        txn.put_value(&entry(table, end, address), &doubt);
    }
    txn.put_value(&entry(table, earliest, address), &doubt);
    chores::wake_by(txn, table, earliest).map(|()| Some(doubt.named))
}

/// Whether an entry that no longer counts stays until its time. A chore passes deleted entries on
/// its way to the next one, and nothing can meter that. Those that stay break such runs up, and are
/// metered. The choice rests on the log's clock too, so that a writer cannot steer around it.
fn is_left_behind(txn: &Txn, entry: &[u8]) -> bool {
    let mut seed = Key::from_slice(entry);
    seed.extend([txn.now().0, txn.position().0].into_iter().flat_map(u64::to_be_bytes));
    txn.has(Feature::ExpiryLeavesEntries) && partition_hash(&seed).is_multiple_of(LEFT_ONE_IN)
}

/// Deletes some rows that are due, and says when the next one is.
pub(super) fn expire_some(
    txn: &mut Txn,
    table: DatasetId,
    chores: &mut Chores,
) -> Result<Option<WallTime>, Fault> {
    let (now, owned) = (txn.now(), txn.ownership().hashes(table));
    let is_paced = txn.is_disk_full() && txn.has(Feature::ExpiryIsPaced);
    if is_paced && now < chores.expiry_paused_until {
        return Ok(Some(chores.expiry_paused_until));
    }
    // A table's pause begins when those of the shard's other tables have ended, so that all keep one pace.
    let is_shared = is_paced && txn.has(Feature::TablesShareExpiryPace);
    let others_end = if is_shared { txn.get_value(EXPIRY_PACE)? } else { None };
    let pause_from = now.max(others_end.unwrap_or_default());
    let pause_max = PAUSE_ON_FULL_DISKS.saturating_sub(pause_from - now);
    let (from, until) = (entry(table, chores.expired_before, &[]), Space::Expiry.end(table));
    let is_due = |(key, _): &(Bytes, Bytes)| parse(key).is_ok_and(|(at, _)| at <= now);
    let Share { rows, mut next } = Share::while_holds(txn, &from, &until, is_due)?;
    let (mut key_bytes, mut put_off) = (0, Vec::new());
    let pause_after =
        |bytes| Duration::from_millis((bytes / KEY_BYTES_PER_MS_ON_FULL_DISKS) as u64);
    for (key, doubt) in rows {
        if txn.is_step_over()
            || (is_paced && key_bytes >= TURN_KEY_BYTES_MIN && pause_after(key_bytes) >= pause_max)
        {
            next = Some(key);
            break;
        }
        key_bytes += key.len();
        txn.delete(&key);
        let (at, address) = parse(&key)?;
        let row = txn.get(&Space::Rows.key(table, &[address]))?.map(StoredRow);
        let mut doubt = Doubt::of(&doubt)?;
        let (named, parsed) = (doubt.as_ref().map_or(at, |it| it.named), Address::parse(address)?);
        let counts = |row: &StoredRow| row.expiry() == Some(named) && owned.contains(&parsed.hash);
        let row = row.filter(counts);
        if let Some(doubt) = &mut doubt {
            let named_entry = entry(table, named, address);
            if at < named && !doubt.shares_write_with(txn, &named_entry)? {
                continue;
            }
            if let Some(at) = doubt.put_off(txn).filter(|_| row.is_some()) {
                txn.put_value(&entry(table, at, address), doubt);
                put_off.push(at);
                continue;
            }
            if at < named && !is_left_behind(txn, &named_entry) {
                txn.delete(&named_entry);
            }
        }
        if let Some(row) = row {
            expire(txn, table, &parsed, row)?;
        }
    }
    let next = next.map(|key| parse(&key).map(|(at, _)| at)).transpose()?;
    let next = put_off.into_iter().chain(next).min();
    chores.expired_before = next.map_or(now, |next| next.min(now));
    if is_paced {
        chores.expiry_paused_until = pause_from + pause_after(key_bytes);
        if is_shared && key_bytes > 0 {
            txn.put_value(EXPIRY_PACE, &chores.expiry_paused_until);
            txn.ask(Added { bytes: key_bytes });
        }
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

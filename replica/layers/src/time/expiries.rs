//! Times to live for more rows than memory holds. Each [`Timer`](super::Timer) is kept in memory, and these
//! are an index in the database's own keyspace, so they split and go with its other keys.
//!
//! ```text
//! prefix time key    the row with that key may expire then
//! ```
//! A row *names* the latest end that its time to live can have, and has an entry there. A write need not
//! read the row that it replaces, so an entry counts only if the row still names its time. If the clocks
//! disagreed, that may be far too late. The row then has a second entry, which is put off from the earliest
//! end until the time is surely over. Both hold a [`Deadline`].

use std::time::Duration;

use bytes::Bytes;
use smallvec::SmallVec;
use stratum_stack::{Direction, Fault, Feature, Read, Txn, WallTime, after_prefix};
use stratum_types::wire;
use xxhash_rust::xxh3::xxh3_64;

use super::deadline::Deadline;
use super::{Added, HELD_PAUSE, UNCERTAINTY_NEGLIGIBLE, legacy};

/// These decide what an entry of the log does, so changing one needs a new format.
const STEP_ENTRIES_MAX: usize = 500;
const STEP_BYTES_MAX: usize = 1 << 20;
const LEFT_ONE_IN: u64 = 64;
/// An expiry adds its key to the store several times, and frees nothing until a compaction.
const KEY_BYTES_PER_MS_ON_FULL_DISKS: usize = 128;
const PAUSE_ON_FULL_DISKS: Duration = Duration::from_millis(250);
/// One index's turn while others are pausing.
const TURN_KEY_BYTES_MIN: usize = 2000;

type Key = SmallVec<[u8; 64]>;

/// One index of rows by their ends. Its database keeps a timer that calls [`expire_some`](Self::expire_some).
#[derive(Clone, Copy)]
pub struct Expiries<'a> {
    /// Of all its keys. Eight bytes follow, and then the row's key.
    pub prefix: &'a [u8],
    /// Where all of a database's indexes keep their common pace on full disks.
    pub pace_key: &'a [u8],
}

/// What the database must do for a new time to live.
pub struct Expiry {
    /// The row is to keep this, and may show it to clients. It may go sooner, though never early.
    pub end: WallTime,
    /// The timer is to fire by then.
    pub wake_by: WallTime,
}

/// How far an index has come. The database stores it, and it starts at its default.
#[derive(Clone, Copy, Default)]
pub struct ExpiryProgress {
    /// No row expires before this.
    pub expired_before: WallTime,
    /// Nor does one until this, while the disks are full.
    pub paused_until: WallTime,
}

/// The rows that an index is for.
pub trait ExpiringRows {
    type Row;

    /// The row with this key, if it still has that [`end`](Expiry::end).
    fn find(&self, txn: &Txn, key: &[u8], end: WallTime) -> Result<Option<Self::Row>, Fault>;

    /// Whether a transaction [holds](Txn::is_held) its partition. It then expires later.
    fn is_held(&self, _txn: &Txn, _key: &[u8]) -> bool {
        false
    }

    /// For such a row, whose time is surely over. It should ask for a command [after the
    /// hold](crate::transactions::AfterHold), which expires the row if that still has this `end`.
    fn expire_after_hold(&self, _txn: &mut Txn, _key: &[u8], _end: WallTime) -> Result<(), Fault> {
        Ok(())
    }

    fn expire(&self, txn: &mut Txn, key: &[u8], row: Self::Row) -> Result<(), Fault>;
}

impl Expiries<'_> {
    /// Gives a row a time to live. The command must [need a poll](stratum_stack::Description::needs_clock_poll).
    pub fn start(self, txn: &mut Txn, key: &[u8], ttl: Duration) -> Expiry {
        if !txn.has(Feature::RowsNameLatestEnd) && txn.now_at_most() + ttl > txn.now() + ttl {
            let deadline = legacy::naming_earliest_end(txn, ttl);
            txn.put_value(&self.entry(deadline.named, key), &deadline);
            return Expiry { end: deadline.named, wake_by: deadline.named };
        }
        let (earliest, end) = (txn.now() + ttl, txn.now_at_most() + ttl);
        if end - earliest <= UNCERTAINTY_NEGLIGIBLE {
            txn.put(&self.entry(end, key), Bytes::new());
            return Expiry { end, wake_by: end };
        }
        let deadline = Deadline::after(txn, ttl, txn.now_at_most());
        txn.put_value(&self.entry(end, key), &deadline);
        txn.put_value(&self.entry(earliest, key), &deadline);
        Expiry { end, wake_by: earliest }
    }

    /// For a row that no longer has this `end`. It only saves space.
    pub fn cancel(self, txn: &mut Txn, key: &[u8], end: WallTime) {
        let entry = self.entry(end, key);
        if !is_left_behind(txn, &entry) {
            txn.delete(&entry);
        }
    }

    /// Expires some rows that are due, and says when to call it again.
    pub fn expire_some(
        self,
        txn: &mut Txn,
        progress: &mut ExpiryProgress,
        rows: &impl ExpiringRows,
    ) -> Result<Option<WallTime>, Fault> {
        let now = txn.now();
        let is_paced = txn.is_disk_full() && txn.has(Feature::ExpiryIsPaced);
        if is_paced && now < progress.paused_until {
            return Ok(Some(progress.paused_until));
        }
        // A pause begins when those of the other indexes have ended, so that all keep one pace.
        let is_shared = is_paced && txn.has(Feature::TablesShareExpiryPace);
        let others_end = if is_shared { txn.get_value(self.pace_key)? } else { None };
        let pause_from = now.max(others_end.unwrap_or_default());
        let pause_max = PAUSE_ON_FULL_DISKS.saturating_sub(pause_from - now);
        let pause_after =
            |bytes| Duration::from_millis((bytes / KEY_BYTES_PER_MS_ON_FULL_DISKS) as u64);

        let Due { entries, mut next } = self.due(txn, progress.expired_before)?;
        let (mut key_bytes, mut put_off) = (0, Vec::new());
        for (entry, value) in entries {
            let is_turn_over =
                key_bytes >= TURN_KEY_BYTES_MIN && pause_after(key_bytes) >= pause_max;
            if txn.is_step_over() || (is_paced && is_turn_over) {
                next = Some(self.parse(&entry)?.0);
                break;
            }
            key_bytes += entry.len();
            put_off.extend(self.look_at(txn, &entry, &value, rows)?);
        }
        let next = put_off.into_iter().chain(next).min();
        progress.expired_before = next.map_or(now, |next| next.min(now));
        if !is_paced {
            return Ok(next);
        }
        progress.paused_until = pause_from + pause_after(key_bytes);
        if is_shared && key_bytes > 0 {
            txn.put_value(self.pace_key, &progress.paused_until);
            txn.ask(Added { bytes: key_bytes });
        }
        Ok(next.map(|next| next.max(progress.paused_until)))
    }

    fn due(self, txn: &Txn, from: WallTime) -> Result<Due, Fault> {
        let (mut entries, mut bytes, until) = (Vec::new(), 0, after_prefix(self.prefix));
        for entry in txn.range(&self.entry(from, &[]), until.as_deref(), Direction::Forward) {
            let (entry, value) = entry?;
            let (at, _) = self.parse(&entry)?;
            if entries.len() == STEP_ENTRIES_MAX || bytes >= STEP_BYTES_MAX || at > txn.now() {
                return Ok(Due { entries, next: Some(at) });
            }
            bytes += entry.len() + value.len();
            entries.push((entry, value));
        }
        Ok(Due { entries, next: None })
    }

    /// Removes an entry that is due. It expires the row, or says to when it has put the entry off.
    fn look_at(
        self,
        txn: &mut Txn,
        entry: &[u8],
        value: &[u8],
        rows: &impl ExpiringRows,
    ) -> Result<Option<WallTime>, Fault> {
        txn.delete(entry);
        let ((at, key), mut deadline) = (self.parse(entry)?, deadline_in(value)?);
        let named = deadline.as_ref().map_or(at, |it| it.named);
        let row = rows.find(txn, key, named)?;
        if let Some(deadline) = &mut deadline {
            if at < named && !self.is_last_to_name(txn, key, deadline)? {
                return Ok(None);
            }
            if let Some(at) = deadline.put_off(txn).filter(|_| row.is_some()) {
                txn.put_value(&self.entry(at, key), deadline);
                return Ok(Some(at));
            }
        }
        if row.is_some() && rows.is_held(txn, key) {
            // Before the named end, a later write could name it too. On full disks expiry is paced.
            if txn.has(Feature::HoldsEndWithExpiries) && named <= txn.now() && !txn.is_disk_full() {
                rows.expire_after_hold(txn, key, named)?;
            }
            let later = txn.now() + HELD_PAUSE;
            txn.put_value(&self.entry(later, key), &deadline.unwrap_or(Deadline::passed(named)));
            return Ok(Some(later));
        }
        if at < named {
            self.cancel(txn, key, named);
        }
        row.map_or(Ok(()), |row| rows.expire(txn, key, row)).map(|()| None)
    }

    /// Whether the entry at the named end is of the same write. A later one may have named that end too.
    fn is_last_to_name(self, txn: &Txn, key: &[u8], deadline: &Deadline) -> Result<bool, Fault> {
        let named = deadline_in(&txn.get(&self.entry(deadline.named, key))?.unwrap_or_default())?;
        Ok(named.is_some_and(|it| (it.earliest, it.ttl) == (deadline.earliest, deadline.ttl)))
    }

    fn entry(self, at: WallTime, key: &[u8]) -> Key {
        let mut entry = Key::from_slice(self.prefix);
        entry.extend_from_slice(&at.0.to_be_bytes());
        entry.extend_from_slice(key);
        entry
    }

    fn parse(self, entry: &[u8]) -> Result<(WallTime, &[u8]), Fault> {
        let parts = entry[self.prefix.len()..].split_first_chunk();
        let (at, key) =
            parts.ok_or_else(|| Fault::Damaged("an entry of expiry has no time".into()))?;
        Ok((WallTime(u64::from_be_bytes(*at)), key))
    }
}

/// The entries for one step, and the time of the first that is not among them.
struct Due {
    entries: Vec<(Bytes, Bytes)>,
    next: Option<WallTime>,
}

fn deadline_in(value: &[u8]) -> Result<Option<Deadline>, Fault> {
    wire::declare_stored::<Deadline>();
    Ok((!value.is_empty()).then(|| wire::decode(value)).transpose()?)
}

/// Whether an entry that no longer counts stays until its time. A step passes deleted entries on its way to
/// the next one, and nothing can meter that. Those that stay break such runs up, and are metered. The choice
/// rests on the log's time too, so that a writer cannot steer around it.
fn is_left_behind(txn: &Txn, entry: &[u8]) -> bool {
    let mut seed = Key::from_slice(entry);
    seed.extend([txn.now().0, txn.position().0].into_iter().flat_map(u64::to_be_bytes));
    txn.has(Feature::ExpiryLeavesEntries) && xxh3_64(&seed).is_multiple_of(LEFT_ONE_IN)
}

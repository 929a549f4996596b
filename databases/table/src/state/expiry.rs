//! Rows with a time to live. One is there, for reads and writes alike, until an entry of the log
//! deletes it: no reader's clock has a say. Each table has an index of [`Expiries`], by address.

use std::time::Duration;

use bytes::Bytes;
use stratum_layers::time::{Expiries, ExpiringRows, ExpiryProgress};
use stratum_layers::transactions::AfterHold;
use stratum_stack::{Abort, Addressed, DatasetId, Fault, Place, Read, Txn, WallTime};

use super::chores::{self, Chores};
use super::features::Followers;
use super::head::Head;
use super::keys::{Address, EXPIRY_PACE, PREFIX_BYTES, Space};
use super::{Command, Partition, StoredRow, Table};

/// Returns the end that the row is to name.
pub(super) fn reschedule(
    txn: &mut Txn,
    table: DatasetId,
    row_key: &[u8],
    old: Option<WallTime>,
    ttl: Option<Duration>,
) -> Result<Option<WallTime>, Fault> {
    let (prefix, address) = (&Space::Expiry.of(table), &row_key[PREFIX_BYTES..]);
    let expiries = Expiries { prefix, pace_key: EXPIRY_PACE };
    if let Some(old) = old {
        expiries.cancel(txn, address, old);
    }
    let Some(ttl) = ttl else { return Ok(None) };
    let expiry = expiries.start(txn, address, ttl);
    chores::wake_by(txn, table, expiry.wake_by).map(|()| Some(expiry.end))
}

/// Deletes some rows that are due, and says when the next one is.
pub(super) fn expire_some(
    txn: &mut Txn,
    table: DatasetId,
    chores: &mut Chores,
) -> Result<Option<WallTime>, Fault> {
    let expiries = Expiries { prefix: &Space::Expiry.of(table), pace_key: EXPIRY_PACE };
    let (expired_before, paused_until) = (chores.expired_before, chores.expiry_paused_until);
    let mut progress = ExpiryProgress { expired_before, paused_until };
    let next = expiries.expire_some(txn, &mut progress, &RowsOf(table))?;
    chores.expired_before = progress.expired_before;
    chores.expiry_paused_until = progress.paused_until;
    Ok(next)
}

/// Its entry in the index stays until the chores come to it.
pub(super) fn expire_one(
    txn: &mut Txn,
    table: DatasetId,
    address: &[u8],
    end: WallTime,
) -> Result<(), Fault> {
    let rows = RowsOf(table);
    match rows.find(txn, address, end)? {
        Some(row) if !rows.is_held(txn, address) => rows.expire(txn, address, row),
        _ => Ok(()),
    }
}

struct RowsOf(DatasetId);

impl ExpiringRows for RowsOf {
    type Row = StoredRow;

    fn find(&self, txn: &Txn, address: &[u8], end: WallTime) -> Result<Option<StoredRow>, Fault> {
        let row = txn.get(&Space::Rows.key(self.0, &[address]))?.map(StoredRow);
        let is_owned = txn.ownership().hashes(self.0).contains(&Address::parse(address)?.hash);
        Ok(row.filter(|row| is_owned && row.expiry() == Some(end)))
    }

    fn is_held(&self, txn: &Txn, address: &[u8]) -> bool {
        Address::parse(address)
            .is_ok_and(|it| txn.is_held(Place { dataset: self.0, hash: it.hash }))
    }

    fn expire_after_hold(&self, txn: &mut Txn, address: &[u8], end: WallTime) -> Result<(), Fault> {
        let place = Place { dataset: self.0, hash: Address::parse(address)?.hash };
        let expire =
            Command::Expire { table: self.0, address: Bytes::copy_from_slice(address), end };
        txn.ask(AfterHold { place, command: Addressed::to::<Table>(&expire) });
        Ok(())
    }

    /// It is a write like any other: it takes a version, and indexes and the feed follow it.
    fn expire(&self, txn: &mut Txn, address: &[u8], row: StoredRow) -> Result<(), Fault> {
        let (table, address) = (self.0, Address::parse(address)?);
        let (mut head, partition) =
            (Head::read(txn, table)?, Partition::new(table, address.partition));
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
}

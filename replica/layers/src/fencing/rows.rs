//! A lock's row has its highest token. Any key may be a lock's, so the row of the empty name also has
//! the bytes of the locks that were new on full disks.

use stratum_stack::{Fault, Feature, Read, Txn};
use stratum_types::wire::Appended;

/// Enough for clients to delete under their locks. To change these needs a new format.
const BYTES_ON_FULL_DISKS_MAX: usize = 64 << 10;
const BYTES_BESIDES_NAME: usize = 32;

type Row = (u64, Appended<usize>);

fn load(rows: &impl Read, lock: &[u8]) -> Result<Row, Fault> {
    Ok(rows.get_value(lock)?.unwrap_or_default())
}

pub(super) fn highest(txn: &Txn, lock: &[u8]) -> Result<u64, Fault> {
    Ok(load(txn, lock)?.0)
}

pub(super) fn set_highest(txn: &mut Txn, lock: &[u8], token: u64) -> Result<(), Fault> {
    let bytes = if lock.is_empty() { load(txn, lock)?.1 } else { Appended(0) };
    txn.put_value(lock, &(token, bytes));
    Ok(())
}

pub(super) fn bytes_on_full_disks(rows: &impl Read) -> Result<usize, Fault> {
    Ok(load(rows, &[])?.1.0)
}

/// Says whether a new lock may be kept. The count begins anew unless the disks are full.
pub(super) fn find_room(txn: &mut Txn, lock: &[u8]) -> Result<bool, Fault> {
    if !txn.has(Feature::FullDisksTakeLocks) {
        return Ok(!txn.is_disk_full());
    }
    let (token, Appended(before)) = load(txn, &[])?;
    let after = match txn.is_disk_full() {
        true if before >= BYTES_ON_FULL_DISKS_MAX => return Ok(false),
        true => before + lock.len() + BYTES_BESIDES_NAME,
        false => 0,
    };
    if after != before {
        txn.put_value(&[], &(token, Appended(after)));
    }
    Ok(true)
}

//! The rows of imported keys. They have no changes, since the history begins after them.

use bytes::Bytes;
use stratum_stack::{Direction, Fault, Feature, Format, Read, Txn};
use stratum_types::wire;

use super::lease::LEASE;
use super::{CURRENT, Lease, LeaseId, Revision, Stamp, Totals, VALUE, Version, current_row};

/// No command makes so many changes. Before format 4, every import counted its indexes from here.
const FIRST_SHARED_INDEX: u32 = 2 << 30;
/// The indexes from here on are a ring, in which each import goes on from the last. An import
/// compacts the history, so a version is swept long before its index comes round.
const FIRST_OWN_INDEX: u32 = 3 << 30;

impl Stamp {
    /// It names the value's row, so it must differ from that of every version that is not yet swept.
    pub fn imported(revision: Revision, serial: u32, totals: &Totals, format: Format) -> Self {
        let index = match format.has(Feature::ImportsHaveOwnRows) {
            true => FIRST_OWN_INDEX | (totals.records_imported as u32).wrapping_add(serial),
            false => FIRST_SHARED_INDEX + serial,
        };
        Self { revision, index }
    }

    pub fn may_be_shared(self) -> bool {
        (FIRST_SHARED_INDEX..FIRST_OWN_INDEX).contains(&self.index)
    }
}

pub enum Staged {
    Key(Bytes, Version),
    Lease(LeaseId, Lease),
}

impl Staged {
    /// Each comes with its row's key, which is what `from` takes.
    pub fn all<'a, R: Read>(
        state: &'a R,
        from: &[u8],
    ) -> impl Iterator<Item = Result<(Bytes, Self), Fault>> + use<'a, R> {
        const { assert!(LEASE == CURRENT + 1, "one range has both kinds, and no other") };
        state.range(from.max(&[CURRENT]), Some(&[LEASE + 1]), Direction::Forward).map(|row| {
            let (row, value) = row?;
            let staged = match row.split_first_chunk() {
                Some(([LEASE], id)) => {
                    let id =
                        id.try_into().map_err(|_| Fault::Damaged("a lease has no ID".into()))?;
                    Self::Lease(LeaseId::from_be_bytes(id), wire::decode(&value)?)
                }
                _ => Self::Key(row.slice(1..), wire::decode(&value)?),
            };
            Ok((row, staged))
        })
    }
}

impl Version {
    pub fn stage(&self, txn: &mut Txn, totals: &mut Totals, key: &[u8], value: Bytes) {
        totals.bytes += (key.len() + value.len()) as u64;
        txn.put_value(&current_row(key), self);
        txn.put(&self.modified.after(&[VALUE]), value);
        Lease::move_key(txn, key, 0, self.lease);
    }

    pub fn unstage(&self, txn: &mut Txn, totals: &mut Totals, key: &[u8]) {
        totals.bytes -= (key.len() + self.value_bytes) as u64;
        txn.delete(&current_row(key));
        txn.delete(&self.modified.after(&[VALUE]));
        Lease::move_key(txn, key, self.lease, 0);
    }
}

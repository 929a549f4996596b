//! Rows on their way from a backup into an unfinished table.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stratum_stack::{DatasetId, Direction, Fault, Read, View, WallTime};

use super::keys::{self, Address, Hashes, PREFIX_BYTES};
use super::{Change, Columns, Mutation, StoredRow};

/// It gets a new version.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SavedRow {
    pub(crate) partition: Bytes,
    pub(crate) sort: Bytes,
    columns: Columns,
    expires_at_ms: Option<u64>,
}

impl SavedRow {
    /// Hands over those with these hashes, in their order.
    pub fn read_all<E: From<Fault>>(
        view: &View,
        table: DatasetId,
        hashes: &Hashes,
        mut take: impl FnMut(Self) -> Result<(), E>,
    ) -> Result<(), E> {
        let (first, end) = keys::rows_of(table, hashes);
        for found in view.range(&first, Some(&end), Direction::Forward) {
            let (key, row) = found.map(|(key, value)| (key, StoredRow(value)))?;
            let Address { partition, sort, .. } = Address::parse(&key[PREFIX_BYTES..])?;
            take(Self {
                partition: key.slice_ref(partition),
                sort: key.slice_ref(sort),
                columns: row.columns()?,
                expires_at_ms: row.expiry().map(|end| end.0),
            })?;
        }
        Ok(())
    }

    pub fn bytes(&self) -> usize {
        self.partition.len() + self.sort.len() + self.columns.bytes()
    }

    /// With its partition. The shard's time may be ahead, so a row also brings what it has left by `now`.
    pub(crate) fn to_put(&self, now: WallTime) -> (Bytes, Mutation) {
        let columns = self.columns.clone();
        let change = Some(match self.expires_at_ms {
            Some(expires_at_ms) => {
                let ttl_ms = expires_at_ms.saturating_sub(now.0);
                Change::PutUntil { columns, expires_at_ms, ttl_ms }
            }
            None => Change::Put(columns),
        });
        (self.partition.clone(), Mutation { sort: self.sort.clone(), if_version: None, change })
    }
}

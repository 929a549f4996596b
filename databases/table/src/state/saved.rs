//! Rows on their way from a backup into a table that is being restored.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stratum_serving::ShardQuery;
use stratum_stack::{DatasetId, Direction, Fault, Read, Slice, Txn, View};
use stratum_table_api::limits::{KEY_BYTES_MAX, ROW_BYTES_MAX};
use stratum_table_api::partition_hash;

use super::features::Features;
use super::head::Head;
use super::keys::{self, Address, PREFIX_BYTES};
use super::row::FrontRoom;
use super::{Partition, StoredRow, Table, expiry, index};

/// It keeps its version, and the time at which it expires.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SavedRow {
    partition: Bytes,
    sort: Bytes,
    row: StoredRow,
}

impl SavedRow {
    /// In the order of their hashes.
    pub fn all(view: &View, slice: Slice) -> impl Iterator<Item = Result<Self, Fault>> {
        let (from, until) = keys::rows_of(slice.dataset, &(slice.first_hash..=slice.last_hash));
        view.range(&from, Some(&until), Direction::Forward).map(|row| {
            let (key, row) = row?;
            let Address { partition, sort, .. } = Address::parse(&key[PREFIX_BYTES..])?;
            let [partition, sort] = [partition, sort].map(|part| key.slice_ref(part));
            Ok(Self { partition, sort, row: StoredRow(row) })
        })
    }

    pub fn hash(&self) -> u64 {
        partition_hash(&self.partition)
    }

    /// Whether a table whose new versions are above `floor` can hold it.
    pub(crate) fn fits_below(&self, floor: u64) -> bool {
        self.partition.len().max(self.sort.len()) <= KEY_BYTES_MAX
            && self.row.bytes() <= ROW_BYTES_MAX + size_of::<FrontRoom>()
            && self.row.version().is_ok_and(|version| (1..=floor).contains(&version))
    }
}

/// The last version that a shard has given out for a table, or has leapt to.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct LastVersion;

impl ShardQuery for LastVersion {
    type Database = Table;
    const NAME: &'static str = "table.last_version";
    type Answer = u64;

    fn read(&self, view: &View, slice: Slice) -> Result<u64, Fault> {
        Ok(Head::read(view, slice.dataset)?.last_version)
    }
}

/// Returns how many it took. To take one again changes nothing, and none goes into the feed.
pub(super) fn load(txn: &mut Txn, table: DatasetId, rows: Vec<SavedRow>) -> Result<u32, Fault> {
    if !txn.configuration(table)?.is_closed {
        return Ok(0);
    }
    let (indexes, owned) = (Features::read(txn, table)?.indexes, txn.ownership().hashes(table));
    let mut taken = 0;
    for saved in rows {
        if !owned.contains(&saved.hash()) || taken > 0 && txn.is_step_over() {
            break;
        }
        taken += 1;
        let expiry = saved.row.expiry();
        // The chores never look at a time that has passed.
        if expiry.is_some_and(|at| at <= txn.now()) {
            continue;
        }
        let key = Partition::new(table, &saved.partition).key(&saved.sort);
        expiry::reschedule(txn, table, &key, None, expiry)?;
        txn.put(&key, saved.row.0.clone());
        index::update(txn, table, &indexes, &key[PREFIX_BYTES..], &None, &Some(saved.row));
    }
    Ok(taken)
}

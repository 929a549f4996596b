//! Scanning a whole table.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stratum_serving::{KeyRange, Listing};
use stratum_stack::{Abort, DatasetId, Failure, Fault, View};

use super::keys::{Address, PREFIX_BYTES, Space};
use super::{StoredRow, Table};

/// Every row as a `Row` message, in the order of their partitions' hashes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AllRows;

impl Listing for AllRows {
    type Database = Table;
    const NAME: &'static str = "all_rows";
    const IS_IN_HASH_ORDER: bool = true;
    type Item = Bytes;

    fn keys(&self, _: &View, table: DatasetId) -> Result<KeyRange, Abort<Failure>> {
        Ok(KeyRange::with_prefix(Space::Rows.of(table).to_vec()))
    }

    fn item(&self, _: &View, key: &[u8], row: Bytes) -> Result<Option<Bytes>, Fault> {
        let Address { partition, sort, .. } = Address::parse(&key[PREFIX_BYTES..])?;
        Ok(Some(StoredRow(row).to_message(partition, sort)))
    }
}

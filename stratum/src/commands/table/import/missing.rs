//! `--if-absent`. Most rows are usually there, and a read shows that for far less than a write that fails.

use std::sync::atomic::AtomicU64;

use stratum_client::{Error, Key, Table};

use super::chunk::Write;
use super::write_in_pieces;

/// So that the rows which are there need not all be in memory at once.
const GETS_AT_ONCE: usize = 64;

/// Writes the rows that the table lacks, each on the condition that it still does.
pub async fn add(
    table: &Table,
    Write { partition, mutations, sorts, .. }: Write,
    progress: &AtomicU64,
    added: &AtomicU64,
) -> Result<(), Error> {
    let (mut puts, mut missing) = (mutations.into_iter(), Vec::new());
    for sorts in sorts.chunks(GETS_AT_ONCE) {
        let keys =
            sorts.iter().map(|sort| Key { partition: partition.clone(), sort: sort.clone() });
        let rows = futures::future::try_join_all(keys.map(|key| table.get(key))).await?;
        let absent = rows.into_iter().zip(&mut puts).filter(|(row, _)| row.is_none());
        missing.extend(absent.map(|(_, put)| put.if_absent()));
    }
    write_in_pieces(table, partition, &missing, progress, Some(added)).await
}

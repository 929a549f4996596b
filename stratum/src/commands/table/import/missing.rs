//! `--if-absent`. Most rows are usually there, and a read shows that for far less than a write that fails.

use std::sync::atomic::AtomicU64;
use std::time::UNIX_EPOCH;

use stratum_client::{Error, Key, Table};

use super::chunk::Write;
use super::write_in_pieces;

/// So that the rows which are there need not all be in memory at once.
const GETS_AT_ONCE: usize = 64;

/// Writes the rows that the table lacks, each on the condition that it still does. Returns one that the
/// table has now, with its end, and a version that it is not below.
pub async fn add(
    table: &Table,
    Write { partition, mutations, sorts, lasting, .. }: Write,
    progress: &AtomicU64,
    added: &AtomicU64,
) -> Result<((Key, Option<u64>), u64), Error> {
    let (mut puts, mut missing, mut found) = (mutations.into_iter(), Vec::new(), None);
    for sorts in sorts.chunks(GETS_AT_ONCE) {
        let keys =
            sorts.iter().map(|sort| Key { partition: partition.clone(), sort: sort.clone() });
        let rows = futures::future::try_join_all(keys.map(|key| table.get(key))).await?;
        for (row, put) in rows.into_iter().zip(&mut puts) {
            match row {
                Some(row) if row.key == lasting.0 => found = Some(row),
                Some(_) => {}
                None => missing.push(put.if_absent()),
            }
        }
    }
    let version = write_in_pieces(table, partition, &missing, progress, Some(added)).await?;
    let Some(row) = found else { return Ok((lasting, version)) };
    let end = row.expires_at.and_then(|at| at.duration_since(UNIX_EPOCH).ok());
    Ok(((row.key, end.map(|it| it.as_millis() as u64)), row.version))
}

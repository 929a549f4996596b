//! The Watch call: a watch of the keys of a table's rows, or of one partition's.

use futures::{Stream, StreamExt, TryStreamExt, stream};
use stratum_serving::{Batch, Cause, Change, WatchOptions};
use stratum_stack::{FailureKind, Fault};
use stratum_table_api::pb::{self, Code, Failure};
use stratum_table_api::shallow::{RowChange, WatchResponse, row_change::Kind};

use super::{Tables, checks, no_such_table, translate};
use crate::state::keys::{Address, PREFIX_BYTES, Space};
use crate::state::page_rows;
use crate::{Partition, StoredRow};

impl Tables {
    /// The stream ends only with a failure.
    pub async fn watch(
        &self,
        request: &pb::WatchRequest,
    ) -> Result<impl Stream<Item = Result<WatchResponse, Failure>> + use<>, Failure> {
        let pb::WatchRequest { table: name, partition, cursor, with_rows, limit } = request;
        checks::table_name(name)?;
        if !partition.is_empty() {
            checks::partition(partition)?;
        }
        let options = WatchOptions { lists: *with_rows, batch_size: page_rows(*limit as usize) };
        let batches = loop {
            let table = self.0.find(name).await.map_err(translate)?;
            let table = table.ok_or_else(|| no_such_table(name))?.id;
            let prefix = match partition.is_empty() {
                true => Space::Rows.of(table),
                false => Partition::new(table, partition).key(&[]),
            };
            match self.0.watch_with(prefix.to_vec(), cursor, options).into_future().await {
                // It has been dropped, and another may have its name.
                (Some(Err(why)), _) if why.kind == FailureKind::NoSuchDataset => {}
                (Some(Err(why)), _) => return Err(failed(name, why)),
                (first, rest) => break stream::iter(first).chain(rest),
            }
        };
        let name = name.clone();
        let responses = batches.map(|batch| Ok(response(batch?)?));
        Ok(responses.map_err(move |why| failed(&name, why)))
    }
}

fn failed(name: &str, why: stratum_stack::Failure) -> Failure {
    match why.kind {
        FailureKind::Expired => Code::CursorTooOld.because(why.message),
        FailureKind::NoSuchDataset => no_such_table(name),
        _ => translate(why),
    }
}

fn response(Batch { changes, cursor, is_synced }: Batch) -> Result<WatchResponse, Fault> {
    let changes = changes.into_iter().map(row_change).collect::<Result<_, _>>()?;
    Ok(WatchResponse { changes, cursor, synced: is_synced })
}

fn row_change(change: Change) -> Result<RowChange, Fault> {
    let Change { key, value, cause, version, time, transaction } = change;
    let kind = match (cause, &value) {
        (Cause::Listed, _) => Kind::Existing,
        (_, Some(_)) => Kind::Written,
        (Cause::Command, None) => Kind::Deleted,
        (Cause::Timer, None) => Kind::Expired,
    };
    let Address { partition, sort, .. } = Address::parse(&key[PREFIX_BYTES..])?;
    let row = value.map_or_else(|| StoredRow::removed_at(version), StoredRow);
    let (row, transaction) = (row.to_message(partition, sort), transaction.unwrap_or(0));
    Ok(RowChange { kind: kind.into(), row, time_ms: time.0, transaction })
}

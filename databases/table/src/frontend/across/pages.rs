//! Pages of a whole table, and of an index.

use bytes::Bytes;
use stratum_table_api::limits::{PAGE_BYTES_MAX, ROW_BYTES_MAX};
use stratum_table_api::pb::{self, Code, Failure, Value, value::Kind};
use stratum_table_api::shallow::RowsPage;

use super::jobs::{Done, Job};
use super::{Across, Found, Stop, garbled, share_bytes};
use crate::frontend::checks;
use crate::state::index::Bounds;
use crate::state::keys::split_number;
use crate::state::listing::{Listing, Room};
use crate::state::page_rows;

impl Across {
    pub async fn scan_table(&self, scan: &pb::ScanTableRequest) -> Result<RowsPage, Failure> {
        checks::page(&scan.page)?;
        let first_hash = match &scan.page[..] {
            [] => 0,
            page => split_number(page).map_err(|_| checks::not_a_page())?.0,
        };
        let room = Room { rows: page_rows(scan.limit as usize), bytes: PAGE_BYTES_MAX };
        let job = Job::Scan { from: scan.page.clone(), room };
        self.with_table(&scan.table, |table| self.first_rows(table, first_hash, &job)).await
    }

    /// From the first shard that has any.
    async fn first_rows(&self, table: Found, mut first: u64, job: &Job) -> Result<RowsPage, Stop> {
        loop {
            let (last, done) = self.ask(&table, first..=u64::MAX, job.clone()).await?;
            let Listing { rows, next } = listing(done)?;
            if rows.is_empty() && last < u64::MAX {
                first = last + 1;
                continue;
            }
            let next_shard = || Some(Bytes::copy_from_slice(&last.checked_add(1)?.to_be_bytes()));
            return Ok(page(Listing { rows, next: next.or_else(next_shard) }));
        }
    }

    pub async fn query_index(&self, query: &pb::QueryIndexRequest) -> Result<RowsPage, Failure> {
        checks::page(&query.page)?;
        checks::indexed_column(&query.column)?;
        let (bounds, rows) = (&bounds(query)?, page_rows(query.limit as usize));
        let ask = |table: Found| async move {
            let room = Room { rows, bytes: share_bytes(table.dataset.ranges.len()) };
            // Each shard's job is copied, for its attempt and for the thread or node that runs it.
            let _charge = self.hold(3 * bounds.bytes() * table.dataset.ranges.len())?;
            let (column, bounds, from) = (query.column.clone(), bounds.clone(), query.page.clone());
            self.ask_all(&table, &Job::Query { column, bounds, from, room }).await
        };
        let shares = self.with_table(&query.table, ask).await?.into_iter().map(listing);
        let merged = merge(shares.collect::<Result<_, _>>()?, Room { rows, bytes: PAGE_BYTES_MAX });
        self.hold(merged.bytes())?;
        Ok(page(merged))
    }
}

fn bounds(query: &pb::QueryIndexRequest) -> Result<Bounds, Failure> {
    fn kind(bound: &Option<Value>) -> Option<&Kind> {
        bound.as_ref()?.kind.as_ref()
    }
    let bounds = [&query.equals, &query.from, &query.to];
    let bytes = bounds.into_iter().flatten().map(prost::Message::encoded_len).max().unwrap_or(0);
    if bytes > ROW_BYTES_MAX {
        return Err(Code::Invalid.because("a value is larger than a row may be; shorten it"));
    }
    let is_whole = bounds.iter().all(|bound| bound.is_some() == kind(bound).is_some());
    let bounds = match bounds.map(kind) {
        [Some(value), None, None] => Some(Bounds::equal_to(value)),
        [None, from, to] => Bounds::between(from, to),
        _ => None,
    };
    let why = "give a value for `equals`, or else values of one kind for `from` and `to`";
    bounds.filter(|_| is_whole).ok_or_else(|| Code::Invalid.because(why))
}

/// The rows in order, as far as every shard has looked.
fn merge(shares: Vec<Listing>, mut room: Room) -> Listing {
    let next = shares.iter().filter_map(|share| share.next.clone()).min();
    let mut rows = Vec::from_iter(shares.into_iter().flat_map(|share| share.rows));
    rows.retain(|(place, _)| next.as_ref().is_none_or(|next| place < next));
    rows.sort();
    let mut merged = Listing { rows: Vec::new(), next };
    for (place, row) in rows {
        if !room.is_left() {
            merged.next = Some(place);
            break;
        }
        room.take(row.len());
        merged.rows.push((place, row));
    }
    merged
}

fn listing(done: Done) -> Result<Listing, Failure> {
    match done {
        Done::Rows(listing) => Ok(listing),
        _ => Err(garbled("rows were asked for")),
    }
}

fn page(Listing { rows, next }: Listing) -> RowsPage {
    RowsPage { rows: rows.into_iter().map(|(_, row)| row).collect(), next }
}

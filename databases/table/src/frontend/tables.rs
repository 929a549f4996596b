//! The calls that concern a whole table. Each is checked, and becomes one call on the serving path.

use bytes::Bytes;
use stratum_access::Account;
use stratum_serving::{Listing, Page, Served};
use stratum_stack::{Dataset, DatasetId, FailureKind};
use stratum_table_api::limits::{INDEXES_MAX, ROW_BYTES_MAX};
use stratum_table_api::pb::{self, Code, Failure, Value, value::Kind};
use stratum_table_api::shallow::RowsPage;

use super::{checks, no_such_table, translate};
use crate::state::all_rows::AllRows;
use crate::state::global::build::{Survey, Unfilled};
use crate::state::global::entries::Claim;
use crate::state::global::moves::Forecast;
use crate::state::index::{Bounds, IndexedRows, ReadyIndexes};
use crate::state::page_rows;
use crate::{Settings, Table};

/// It has no sockets of its own, so that it runs in simulations too.
#[derive(Clone)]
pub struct Tables(pub(super) Served<Table>);

impl Tables {
    /// Every node must call this as it starts, since it also does its part of other nodes' calls.
    pub fn new(served: Served<Table>) -> Self {
        let served = served.listing::<AllRows>().listing::<IndexedRows>();
        let served = served.answering::<Forecast>().answering::<Claim>().answering::<Unfilled>();
        let served = served.answering_each::<Survey>();
        Self(served.answering_each::<ReadyIndexes>().answering_watches().configuring())
    }

    /// The same, for the calls of one client.
    pub(super) fn by(&self, account: &Account) -> Self {
        Self(self.0.by(account))
    }

    /// Makes a change unless `if_revision` forbids it. Returns what it said and 0, or else the
    /// revision that the name has.
    pub(super) async fn change_at<T: Default, Changing: Future<Output = Result<T, Failure>>>(
        &self,
        name: &str,
        if_revision: Option<u64>,
        change: impl FnOnce(Self) -> Changing,
    ) -> Result<(T, u64), Failure> {
        match change(Self(self.0.if_revision(if_revision))).await {
            Err(why) if why.code() == Code::Fenced => {}
            said => return Ok((said?, 0)),
        }
        let revision = self.0.revision(name).await.map_err(failed)?;
        Ok((T::default(), revision))
    }

    pub async fn create_table(&self, name: &str, shards: u32) -> Result<bool, Failure> {
        checks::table_name(name)?;
        self.0.create(name, shards).await.map_err(failed)
    }

    pub async fn list_tables(&self) -> Result<Vec<String>, Failure> {
        Ok(self.0.list().await.map_err(failed)?.into_iter().map(|(name, _)| name).collect())
    }

    pub async fn describe_table(&self, name: &str) -> Result<pb::DescribeTableResponse, Failure> {
        checks::table_name(name)?;
        let table = self.0.find_latest(name).await.map_err(failed)?;
        let table = table.ok_or_else(|| no_such_table(name))?;
        self.describe(&table).await.map_err(failed)
    }

    pub(super) async fn describe(
        &self,
        table: &Dataset,
    ) -> Result<pb::DescribeTableResponse, stratum_stack::Failure> {
        let Settings { indexes, feed_retention_ms, global_indexes } = table.settings::<Table>()?;
        let shards = match indexes.is_empty() {
            true => Vec::new(),
            false => self.0.read_each(table, ReadyIndexes).await?,
        };
        let index =
            |column| pb::Index { ready: shards.iter().all(|it| it.contains(&column)), column };
        Ok(pb::DescribeTableResponse {
            id: table.id.0,
            shards: table.ranges.len() as u32,
            indexes: indexes.into_iter().map(index).collect(),
            feed_retention_ms,
            takes_row_ends: true,
            global_indexes: self.describe_global_indexes(table, global_indexes).await?,
            unfinished: table.operation().map(|it| it.what.clone()).unwrap_or_default(),
            history: self.0.cluster().map_or(0, |it| it.0 ^ self.0.last_recovery()),
        })
    }

    pub async fn drop_table(&self, name: &str, if_id: Option<u32>) -> Result<bool, Failure> {
        checks::table_name(name)?;
        self.0.drop_dataset(name, if_id.map(DatasetId)).await.map_err(failed)
    }

    pub async fn create_index(&self, name: &str, column: &str) -> Result<bool, Failure> {
        checks::table_name(name)?;
        checks::indexed_column(column)?;
        let add = |settings: &mut Settings| {
            let is_new = settings.indexes.insert(column.into());
            if settings.indexes.len() > INDEXES_MAX {
                let why = format!("the table has {INDEXES_MAX} indexes already; drop one first");
                return Err(FailureKind::Invalid.because(why));
            }
            Ok(is_new)
        };
        self.0.configure(name, add).await.map_err(failed)
    }

    pub async fn drop_index(&self, name: &str, column: &str) -> Result<bool, Failure> {
        checks::table_name(name)?;
        let remove = |settings: &mut Settings| Ok(settings.indexes.remove(column));
        self.0.configure(name, remove).await.map_err(failed)
    }

    pub async fn configure_feed(&self, name: &str, retention_ms: u64) -> Result<(), Failure> {
        checks::table_name(name)?;
        let set = |settings: &mut Settings| {
            settings.feed_retention_ms = retention_ms;
            Ok(())
        };
        self.0.configure(name, set).await.map_err(failed)
    }

    pub async fn scan_table(&self, scan: &pb::ScanTableRequest) -> Result<RowsPage, Failure> {
        self.page(&scan.table, AllRows, &scan.page, scan.limit).await
    }

    pub async fn query_index(&self, query: &pb::QueryIndexRequest) -> Result<RowsPage, Failure> {
        checks::indexed_column(&query.column)?;
        let rows = IndexedRows { column: query.column.clone(), bounds: bounds(query)? };
        self.page(&query.table, rows, &query.page, query.limit).await
    }

    async fn page(
        &self,
        name: &str,
        rows: impl Listing<Database = Table, Item = Bytes>,
        page: &[u8],
        limit: u32,
    ) -> Result<RowsPage, Failure> {
        checks::page(page)?;
        checks::table_name(name)?;
        let reading = self.0.read_all(name, rows, page, page_rows(limit as usize));
        let Page { items, next } = reading.await.map_err(failed)?;
        Ok(RowsPage { rows: items, next })
    }
}

/// These calls name their table, so a dataset that is not there is a table that is not.
pub(super) fn failed(why: stratum_stack::Failure) -> Failure {
    match why.kind {
        FailureKind::NoSuchDataset => Code::NoSuchTable.because(why.message),
        _ => translate(why),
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
    let why = "give a value for `equals`, or else values of one kind, not NaN, for `from` and `to`";
    bounds.filter(|_| is_whole).ok_or_else(|| Code::Invalid.because(why))
}

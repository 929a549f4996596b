//! Reading a whole table, or an index.

use bytes::Bytes;
use futures::{Stream, TryStreamExt, stream};
use stratum_table_api::pb;

use crate::table::rows;
use crate::{Error, Page, Row, Table, Value};

/// Which rows to find by an index. They come in the order of their values.
#[derive(Clone, Debug)]
#[must_use]
pub struct Query(pb::QueryIndexRequest);

impl Query {
    /// Every row that has this column, which must have an [index](Table::create_index).
    pub fn by(column: impl Into<String>) -> Self {
        Self(pb::QueryIndexRequest { column: column.into(), ..Default::default() })
    }

    pub fn equal_to(self, value: impl Into<Value>) -> Self {
        Self(pb::QueryIndexRequest { equals: Some(value.into().into_message()), ..self.0 })
    }

    /// This value, and greater ones of its kind.
    pub fn from(self, value: impl Into<Value>) -> Self {
        Self(pb::QueryIndexRequest { from: Some(value.into().into_message()), ..self.0 })
    }

    /// Lesser values of this one's kind.
    pub fn before(self, value: impl Into<Value>) -> Self {
        Self(pb::QueryIndexRequest { to: Some(value.into().into_message()), ..self.0 })
    }

    /// Puts at most so many rows in a page. The server has limits of its own.
    pub fn page_rows(self, limit: u32) -> Self {
        Self(pb::QueryIndexRequest { limit, ..self.0 })
    }
}

impl Table {
    /// Every row, in no useful order. One that is there throughout comes exactly once.
    pub fn scan_all(&self) -> impl Stream<Item = Result<Row, Error>> {
        rows_of_pages(move |page| self.page_of_all(page, 0))
    }

    /// `page` is the last one's `next`, or empty for the first. A `limit` of zero is the server's.
    pub async fn page_of_all(&self, page: Bytes, limit: u32) -> Result<Page, Error> {
        let request = &pb::ScanTableRequest { table: self.name(), page, limit };
        let retry = self.retry_anywhere(self.deadline);
        let answer =
            self.client.ask(retry, self.client.settings().patience, |mut stub| async move {
                stub.scan_table(request.clone()).await
            });
        answer.await.map(page_from)
    }

    /// A row whose value changes meanwhile may come twice, or not at all.
    pub fn query(&self, query: Query) -> impl Stream<Item = Result<Row, Error>> {
        rows_of_pages(move |page| self.page_of_query(query.clone(), page))
    }

    /// `page` is the last one's `next`, or empty for the first.
    pub async fn page_of_query(&self, Query(query): Query, page: Bytes) -> Result<Page, Error> {
        let request = &pb::QueryIndexRequest { table: self.name(), page, ..query };
        let retry = self.retry_anywhere(self.deadline);
        let answer =
            self.client.ask(retry, self.client.settings().patience, |mut stub| async move {
                stub.query_index(request.clone()).await
            });
        answer.await.map(page_from)
    }
}

pub(crate) fn page_from(page: pb::RowsPage) -> Page {
    Page { rows: rows(page.rows), next: page.next }
}

pub(crate) fn rows_of_pages<Reading: Future<Output = Result<Page, Error>>>(
    read: impl Fn(Bytes) -> Reading,
) -> impl Stream<Item = Result<Row, Error>> {
    let pages = stream::try_unfold(Some(Bytes::new()), move |page| {
        let reading = page.map(&read);
        async move {
            let Some(reading) = reading else { return Ok(None) };
            let Page { rows, next } = reading.await?;
            Ok(Some((stream::iter(rows.into_iter().map(Ok)), next)))
        }
    });
    pages.try_flatten()
}

//! Global indexes: making them, and finding rows by them.

use std::collections::BTreeMap;

use bytes::Bytes;
use futures::Stream;
use stratum_table_api::pb::call::Request;
use stratum_table_api::pb::reply::Response;
use stratum_table_api::{Stub, pb};

use crate::admin::{BUILD_CHECK_PAUSE, PATIENCE};
use crate::pages::{page_from, rows_of_pages};
use crate::table::WRONG_KIND;
use crate::{Error, Page, Row, Table, Value};

/// An index that is sharded by value, so that a [look-up](Table::look_up) need not ask every shard.
#[derive(Clone, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct GlobalIndex {
    /// In the order of their names.
    pub columns: Vec<String>,
    pub is_unique: bool,
    /// If not, it is still being built.
    pub is_ready: bool,
    /// What its build waits for a person to mend, such as two rows with the same value.
    pub obstacle: Option<String>,
}

impl GlobalIndex {
    pub(crate) fn from_message(message: pb::GlobalIndex) -> Self {
        let pb::GlobalIndex { columns, unique: is_unique, ready: is_ready, obstacle } = message;
        Self { columns, is_unique, is_ready, obstacle: Some(obstacle).filter(|it| !it.is_empty()) }
    }
}

/// The rows that have a value in each column of a global index.
#[derive(Clone, Debug)]
#[must_use]
pub struct LookUp {
    values: BTreeMap<String, pb::Value>,
    limit: u32,
}

impl LookUp {
    pub fn of(values: impl IntoIterator<Item = (impl Into<String>, impl Into<Value>)>) -> Self {
        let values = values.into_iter().map(|(name, it)| (name.into(), it.into().into_message()));
        Self { values: values.collect(), limit: 0 }
    }

    /// Puts at most so many rows in a page. The server has limits of its own.
    pub fn page_rows(self, limit: u32) -> Self {
        Self { limit, ..self }
    }
}

impl Table {
    /// Starts to index the rows that have all of these columns, while writes go on. Returns false if that was
    /// done already, which may be the work of an attempt whose answer was lost.
    pub async fn create_global_index(&self, columns: &[impl AsRef<str>]) -> Result<bool, Error> {
        self.create(names(columns), false).await
    }

    /// The same, and a write that would give two rows the same values fails as [`Error::Duplicate`].
    pub async fn create_unique_index(&self, columns: &[impl AsRef<str>]) -> Result<bool, Error> {
        self.create(names(columns), true).await
    }

    async fn create(&self, columns: Vec<String>, unique: bool) -> Result<bool, Error> {
        let change = |mut stub: Stub, if_revision| {
            let (table, columns) = (self.name(), columns.clone());
            let request = pb::CreateGlobalIndexRequest { table, columns, unique, if_revision };
            async move { stub.create_global_index(request).await }
        };
        let answer = self.client.change(self.deadline, PATIENCE, change, |it| it.other_revision);
        Ok(answer.await?.created)
    }

    /// Waits until one is built, however long that takes. It fails as [`Error::Invalid`] if the build meets an
    /// [obstacle](GlobalIndex::obstacle), which then goes on once that is mended.
    pub async fn await_global_index(&self, columns: &[impl AsRef<str>]) -> Result<(), Error> {
        let columns = names(columns);
        let why = loop {
            match self.describe().await?.global_indexes.into_iter().find(|it| it.columns == columns)
            {
                Some(GlobalIndex { is_ready: true, .. }) => return Ok(()),
                Some(GlobalIndex { obstacle: Some(why), .. }) => {
                    break format!(
                        "the index waits, since {why}. It goes on then, unless you drop it"
                    );
                }
                Some(_) => tokio::time::sleep(BUILD_CHECK_PAUSE).await,
                None => break format!("the table has no global index on {columns:?}"),
            }
        };
        Err(Error::Invalid(why))
    }

    /// Returns false if there was none, which may be the work of an attempt whose answer was lost.
    pub async fn drop_global_index(&self, columns: &[impl AsRef<str>]) -> Result<bool, Error> {
        let columns = names(columns);
        let change = |mut stub: Stub, if_revision| {
            let (table, columns) = (self.name(), columns.clone());
            let request = pb::DropGlobalIndexRequest { table, columns, if_revision };
            async move { stub.drop_global_index(request).await }
        };
        let answer = self.client.change(self.deadline, PATIENCE, change, |it| it.other_revision);
        Ok(answer.await?.dropped)
    }

    /// In no useful order. In a unique index it is linearizable. In another, a row that has the values throughout
    /// comes exactly once.
    pub fn look_up(&self, look_up: LookUp) -> impl Stream<Item = Result<Row, Error>> {
        rows_of_pages(move |page| self.page_of_look_up(look_up.clone(), page))
    }

    /// The row that has these values in a unique index, or any that has them in another.
    pub async fn look_up_one(
        &self,
        values: impl IntoIterator<Item = (impl Into<String>, impl Into<Value>)>,
    ) -> Result<Option<Row>, Error> {
        Ok(self.page_of_look_up(LookUp::of(values).page_rows(1), Bytes::new()).await?.rows.pop())
    }

    /// `page` is the last one's `next`, or empty for the first.
    pub async fn page_of_look_up(&self, look_up: LookUp, page: Bytes) -> Result<Page, Error> {
        let LookUp { values, limit } = look_up;
        let request = pb::LookUpRequest { table: self.name(), values, page, limit };
        match self.read(Request::LookUp(request)).await? {
            Response::LookUp(page) => Ok(page_from(page)),
            _ => Err(Error::Refused(WRONG_KIND.into())),
        }
    }
}

fn names(columns: &[impl AsRef<str>]) -> Vec<String> {
    let mut names = Vec::from_iter(columns.iter().map(|name| name.as_ref().to_owned()));
    names.sort();
    names
}

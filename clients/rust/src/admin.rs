//! Listing, describing, changing and dropping tables.

use std::time::Duration;

use stratum_table_api::{Stub, pb};

use crate::retry::{Effect, Retry};
use crate::row::milliseconds;
use crate::{Client, Error, GlobalIndex, Table};

/// These wait for every shard, and a node knows better when to give up.
pub(crate) const PATIENCE: Duration = Duration::from_secs(4);
pub(crate) const BUILD_CHECK_PAUSE: Duration = Duration::from_millis(100);

#[derive(Clone, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct Description {
    /// Differs from that of any earlier table of this name.
    pub id: u32,
    pub shards: u32,
    pub indexes: Vec<Index>,
    pub global_indexes: Vec<GlobalIndex>,
    /// How long its change feed keeps a change, if it has one.
    pub feed_retention: Option<Duration>,
    /// What is still filling it, such as a restore. It serves no rows meanwhile.
    pub unfinished: Option<String>,
    /// Differs between clusters, and after a restore or a recovery, which may take rows back. Nodes of 0.8.0 give none.
    pub history: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Index {
    pub column: String,
    /// If not, it is still being built.
    pub is_ready: bool,
}

impl Client {
    /// Their names, in order.
    pub async fn list_tables(&self) -> Result<Vec<String>, Error> {
        let retry = Retry::within(self.settings().deadline, Effect::Reads);
        let answer = self.ask(retry, PATIENCE, |mut stub| async move {
            stub.list_tables(pb::ListTablesRequest {}).await
        });
        Ok(answer.await?.tables)
    }

    /// Deletes a table with all of its rows, and frees its name. Returns false if there was none.
    pub async fn drop_table(&self, name: &str) -> Result<bool, Error> {
        // With its ID, a retry cannot drop a newer table of the same name.
        let if_id = match self.table(name).describe().await {
            Err(Error::NoSuchTable(_)) => return Ok(false),
            described => Some(described?.id),
        };
        let retry = Retry::within(self.settings().deadline, Effect::Changes);
        let answer = self.ask(retry, PATIENCE, |mut stub| async move {
            stub.drop_table(pb::DropTableRequest { table: name.into(), if_id }).await
        });
        answer.await.map(|_| true)
    }

    /// Sends a change with the revision of its table, so that an attempt that arrives late is void.
    pub(crate) async fn change<T, Asking>(
        &self,
        deadline: Duration,
        patience: Duration,
        ask: impl Fn(Stub, Option<u64>) -> Asking,
        other_revision: fn(&T) -> u64,
    ) -> Result<T, Error>
    where
        Asking: Future<Output = Result<tonic::Response<T>, tonic::Status>>,
    {
        let (mut retry, mut revision) = (Retry::within(deadline, Effect::Changes), 0);
        loop {
            let answer = self.ask(&mut retry, patience, |stub| ask(stub, Some(revision))).await?;
            match other_revision(&answer) {
                0 => return Ok(answer),
                _ if revision != 0 && retry.may_have_changed() => {
                    let why = "an attempt got no answer, and the table has changed since";
                    return Err(Error::OutcomeUnknown(why.into()));
                }
                other => (retry, revision) = (Retry::until(retry.deadline, Effect::Changes), other),
            }
        }
    }
}

impl Table {
    pub async fn describe(&self) -> Result<Description, Error> {
        let pb::DescribeTableResponse {
            id,
            shards,
            indexes,
            global_indexes,
            feed_retention_ms,
            unfinished,
            history,
            ..
        } = self.ask_for_description().await?;
        let index = |pb::Index { column, ready }| Index { column, is_ready: ready };
        Ok(Description {
            id,
            shards,
            indexes: indexes.into_iter().map(index).collect(),
            global_indexes: global_indexes.into_iter().map(GlobalIndex::from_message).collect(),
            feed_retention: (feed_retention_ms > 0)
                .then(|| Duration::from_millis(feed_retention_ms)),
            unfinished: Some(unfinished).filter(|what| !what.is_empty()),
            history: Some(history).filter(|&it| it > 0),
        })
    }

    /// Whether a put may [name its row's end](crate::Mutation::expires_at_ms).
    #[doc(hidden)]
    pub async fn takes_row_ends(&self) -> Result<bool, Error> {
        Ok(self.ask_for_description().await?.takes_row_ends)
    }

    async fn ask_for_description(&self) -> Result<pb::DescribeTableResponse, Error> {
        let retry = self.retry_anywhere(self.deadline);
        let answer = self.client.ask(retry, PATIENCE, |mut stub| async move {
            stub.describe_table(pb::DescribeTableRequest { table: self.name() }).await
        });
        answer.await
    }

    /// Starts to build an index, while writes go on. Returns false if it was there already, which
    /// may be the work of an attempt whose answer was lost.
    pub async fn create_index(&self, column: &str) -> Result<bool, Error> {
        let change = |mut stub: Stub, if_revision| async move {
            let request =
                pb::CreateIndexRequest { table: self.name(), column: column.into(), if_revision };
            stub.create_index(request).await
        };
        let answer = self.client.change(self.deadline, PATIENCE, change, |it| it.other_revision);
        Ok(answer.await?.created)
    }

    /// Waits until an index is built, however long that takes.
    pub async fn await_index(&self, column: &str) -> Result<(), Error> {
        loop {
            match self.describe().await?.indexes.iter().find(|index| index.column == column) {
                Some(index) if index.is_ready => return Ok(()),
                Some(_) => tokio::time::sleep(BUILD_CHECK_PAUSE).await,
                None => {
                    return Err(Error::Invalid(format!("the table has no index on {column:?}")));
                }
            }
        }
    }

    /// Returns false if there was none, which may be the work of an attempt whose answer was lost.
    pub async fn drop_index(&self, column: &str) -> Result<bool, Error> {
        let change = |mut stub: Stub, if_revision| async move {
            let request =
                pb::DropIndexRequest { table: self.name(), column: column.into(), if_revision };
            stub.drop_index(request).await
        };
        let answer = self.client.change(self.deadline, PATIENCE, change, |it| it.other_revision);
        Ok(answer.await?.dropped)
    }

    /// Gives the table a change feed that keeps each change this long, or takes it away. It must
    /// have one to be [watched](Self::watch). Each write then stores a second copy of its rows.
    pub async fn configure_feed(
        &self,
        retention: impl Into<Option<Duration>>,
    ) -> Result<(), Error> {
        let retention_ms = retention.into().map_or(0, milliseconds);
        let change = |mut stub: Stub, if_revision| async move {
            let request =
                pb::ConfigureFeedRequest { table: self.name(), retention_ms, if_revision };
            stub.configure_feed(request).await
        };
        let answer = self.client.change(self.deadline, PATIENCE, change, |it| it.other_revision);
        answer.await.map(drop)
    }
}

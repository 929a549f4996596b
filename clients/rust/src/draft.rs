//! Transactions that read first, and run again if what they read has changed.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::{Instant, sleep};

use crate::{Client, Error, IntoBytes, Key, Mutation, Row, Table, Transaction, Unmet};

const PAUSE_MIN: Duration = Duration::from_millis(4);
const PAUSE_MAX: Duration = Duration::from_millis(250);

/// One run of a [transaction](Client::transaction)'s body.
#[derive(Default)]
pub struct Draft {
    read: BTreeMap<(String, Key), Option<Row>>,
    /// That each row is still as it was read.
    checks: Transaction,
    writes: Transaction,
}

impl Draft {
    /// It does not show this run's own writes. Rows may be from different instants, but then the run does not count.
    pub async fn get(&mut self, table: &Table, key: impl Into<Key>) -> Result<Option<Row>, Error> {
        let name = (table.name(), key.into());
        if let Some(row) = self.read.get(&name) {
            return Ok(row.clone());
        }
        let (row, Key { partition, sort }) = (table.get(name.1.clone()).await?, name.1.clone());
        let check = Mutation::check(sort, row.as_ref().map_or(0, |row| row.version));
        self.checks = std::mem::take(&mut self.checks).write(table, partition, [check]);
        self.read.insert(name, row.clone());
        Ok(row)
    }

    /// It is sent once the body has returned.
    pub fn write(
        &mut self,
        table: &Table,
        partition: impl IntoBytes,
        mutations: impl IntoIterator<Item = Mutation>,
    ) {
        self.writes = std::mem::take(&mut self.writes).write(table, partition, mutations);
    }
}

impl Client {
    /// Runs `body`, and makes its writes if all that it read is still so. Otherwise it runs it again, until the
    /// client's deadline. An error of the body's is returned only if it too rests on rows of one instant.
    ///
    /// ```no_run
    /// # use stratum_client::{Client, Error, Mutation, Table};
    /// # async fn rename(client: Client, names: Table) -> Result<bool, Error> {
    /// client.transaction(async |t| {
    ///     let Some(row) = t.get(&names, ("old", "")).await? else { return Ok(false) };
    ///     t.write(&names, "old", [Mutation::delete("")]);
    ///     t.write(&names, "new", [Mutation::put("", row.columns).if_absent()]);
    ///     Ok(true)
    /// }).await
    /// # }
    /// ```
    pub async fn transaction<T, E: From<Error>>(
        &self,
        mut body: impl AsyncFnMut(&mut Draft) -> Result<T, E>,
    ) -> Result<T, E> {
        let (began, mut pause) = (Instant::now(), PAUSE_MIN);
        loop {
            let mut draft = Draft::default();
            let returned = body(&mut draft).await;
            let Draft { checks, writes, .. } = draft;
            if self
                .commit(checks, if returned.is_ok() { writes } else { Transaction::new() })
                .await?
            {
                return returned;
            }
            if began.elapsed() + pause >= self.settings().deadline {
                return Err(Error::Refused("the transaction's rows kept changing".into()).into());
            }
            sleep(rand::random_range(Duration::ZERO..=pause)).await;
            pause = PAUSE_MAX.min(2 * pause);
        }
    }

    /// Gives false if a check has failed.
    async fn commit(&self, checks: Transaction, writes: Transaction) -> Result<bool, Error> {
        let count = checks.mutation_count();
        if writes.mutation_count() == 0 {
            return self.still_holds(checks).await;
        }
        match self.transact(checks.clone().followed_by(writes)).await {
            Err(Error::ConditionFailed(unmet)) if unmet.mutation < count => Ok(false),
            // The body's own condition may come from a row that has changed too.
            Err(Error::ConditionFailed(unmet)) => match self.any_has_changed(checks).await? {
                true => Ok(false),
                false => Err(Error::ConditionFailed(Box::new(Unmet {
                    mutation: unmet.mutation - count,
                    ..*unmet
                }))),
            },
            outcome => outcome.map(|_| true),
        }
    }

    /// One get is from one instant by itself.
    async fn still_holds(&self, checks: Transaction) -> Result<bool, Error> {
        Ok(checks.mutation_count() < 2 || !self.any_has_changed(checks).await?)
    }

    async fn any_has_changed(&self, checks: Transaction) -> Result<bool, Error> {
        match self.transact(checks).await {
            Err(Error::ConditionFailed(_)) => Ok(true),
            outcome => outcome.map(|_| false),
        }
    }
}

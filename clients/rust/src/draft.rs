//! Transactions that read first, and run again if what they read has changed.

use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, resume_unwind};
use std::time::Duration;

use futures::FutureExt;
use tokio::time::{Instant, sleep};

use crate::{Client, Error, IntoBytes, Key, Mutation, Row, Table, Transaction, Unmet};

const PAUSE_MIN: Duration = Duration::from_millis(4);
const PAUSE_MAX: Duration = Duration::from_millis(250);

/// A table, a key, and the lock and token that it was read under.
type RowName = (String, Key, Option<(String, u64)>);

/// One run of a [transaction](Client::transaction)'s body.
pub struct Draft {
    client: Client,
    /// A get under another fence is made anew, since it is the check that bears the fence.
    read: BTreeMap<RowName, Option<Row>>,
    /// That each row is still as it was read.
    checks: Transaction,
    writes: Transaction,
    /// A get has failed, as for a missing table. The body has seen that, too.
    has_failed_get: bool,
}

impl Draft {
    /// It does not show this run's own writes. Rows may be from different instants, but then the run does not count.
    pub async fn get(&mut self, table: &Table, key: impl Into<Key>) -> Result<Option<Row>, Error> {
        self.client.check_owns(table)?;
        let fence = table.fence.as_ref().map(|it| (it.lock.clone(), it.token));
        let name = (table.name(), key.into(), fence);
        if let Some(row) = self.read.get(&name) {
            return Ok(row.clone());
        }
        let row = table.get(name.1.clone()).await.inspect_err(|_| self.has_failed_get = true)?;
        let Key { partition, sort } = name.1.clone();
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

    fn new(client: Client) -> Self {
        let (read, checks, writes, has_failed_get) = Default::default();
        Self { client, read, checks, writes, has_failed_get }
    }

    /// Gives false if the run does not count.
    async fn commit(mut self) -> Result<bool, Error> {
        let (writes, count) = (std::mem::take(&mut self.writes), self.checks.count());
        if writes.count() == 0 {
            return self.saw_one_instant().await;
        }
        let whole = self.checks.clone().followed_by(writes.clone());
        let failure = match self.client.transact(whole).await {
            Ok(_) => return Ok(true),
            Err(Error::ConditionFailed(unmet)) => match unmet.mutation.checked_sub(count) {
                Some(mutation)
                    if unmet.row.is_some()
                        && self.read.values().any(Option::is_none)
                        && let Some((table, key)) = writes.checked_for_absence(mutation) =>
                {
                    return self.fail_if_present(mutation, &table, key).await;
                }
                Some(mutation) => Error::ConditionFailed(Box::new(Unmet { mutation, ..*unmet })),
                None => return Ok(false),
            },
            Err(
                no_verdict @ (Error::OutcomeUnknown(_) | Error::Refused(_) | Error::Overloaded),
            ) => {
                return Err(no_verdict);
            }
            Err(verdict) => verdict,
        };
        // The writes may have been made from a row that had changed by then.
        if self.still_holds().await? { Err(failure) } else { Ok(false) }
    }

    /// A node takes the body's own check of absence for that of a read, and may name either if both fail. So this
    /// reads that row at an instant at which all reads hold.
    async fn fail_if_present(
        self,
        mutation: usize,
        table: &Table,
        key: Key,
    ) -> Result<bool, Error> {
        match self.client.transact(self.checks.get(table, key)).await.map(|mut it| it.found.pop()) {
            Ok(Some(row @ Some(_))) => {
                Err(Error::ConditionFailed(Box::new(Unmet { mutation, row })))
            }
            Ok(_) | Err(Error::ConditionFailed(_) | Error::NoSuchTable(_)) => Ok(false),
            Err(why) => Err(why),
        }
    }

    /// One get is so by itself.
    async fn saw_one_instant(self) -> Result<bool, Error> {
        Ok(self.checks.count() + usize::from(self.has_failed_get) < 2 || self.still_holds().await?)
    }

    async fn still_holds(self) -> Result<bool, Error> {
        match self.client.transact(self.checks).await {
            Err(Error::ConditionFailed(_) | Error::NoSuchTable(_)) => Ok(false),
            outcome => outcome.map(|_| true),
        }
    }
}

impl Client {
    /// Runs `body`, and makes its writes if all that it read is still so. Otherwise it runs it again, until the
    /// client's deadline. A failure of the writes, or an error or a panic of the body's, counts only if it too rests on
    /// rows of one instant.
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
            let mut draft = Draft::new(self.clone());
            let ended = AssertUnwindSafe(body(&mut draft)).catch_unwind().await;
            let counts = match ended {
                Ok(Ok(_)) => draft.commit().await?,
                Ok(Err(_)) => draft.saw_one_instant().await?,
                Err(_) => draft.saw_one_instant().await.unwrap_or(true),
            };
            if counts {
                return ended.unwrap_or_else(|panic| resume_unwind(panic));
            }
            if began.elapsed() + pause >= self.settings().deadline {
                return Err(Error::Refused("the transaction's rows kept changing".into()).into());
            }
            sleep(rand::random_range(Duration::ZERO..=pause)).await;
            pause = PAUSE_MAX.min(2 * pause);
        }
    }
}

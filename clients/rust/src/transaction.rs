//! Reads and writes of several partitions at one instant.

use bytes::Bytes;
use stratum_table_api::pb::call::Request;
use stratum_table_api::pb::reply::Response;
use stratum_table_api::pb::{self, TransactResponse};

use crate::table::{WRONG_KIND, rows};
use crate::{Client, Error, IntoBytes, Key, Mutation, Row, Table, Unmet};

/// Mutations and gets in up to 100 partitions of any tables of one cluster, for [`Client::transact`].
#[derive(Clone, Default)]
#[must_use]
pub struct Transaction {
    /// In the order in which they were added.
    steps: Vec<(Table, Step)>,
    id: Option<pb::WriteId>,
}

#[derive(Clone)]
enum Step {
    Write(Bytes, pb::Mutation),
    Get(pb::Key),
}

/// A transaction as it is sent.
#[derive(Default)]
struct Parts {
    parts: Vec<Part>,
    fence: Option<pb::Fence>,
    id: Option<pb::WriteId>,
    mutations: usize,
    gets: usize,
}

/// All that is for one partition, each with its number in the whole.
struct Part {
    table: Table,
    partition: Bytes,
    mutations: Vec<(usize, pb::Mutation)>,
    gets: Vec<(usize, pb::Key)>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Committed {
    /// What each get found, in order, before any change.
    pub found: Vec<Option<Row>>,
    /// The row that each add produced, in order. Its version is zero, since most are given later.
    pub added: Vec<Row>,
}

impl Transaction {
    pub fn new() -> Self {
        Self::default()
    }

    /// All conditions are checked before any change. A failure counts the mutations from the first that was added.
    /// If the table is [fenced](Table::fenced), so is the transaction.
    pub fn write(
        mut self,
        table: &Table,
        partition: impl IntoBytes,
        mutations: impl IntoIterator<Item = Mutation>,
    ) -> Self {
        let partition = partition.into_bytes();
        let step =
            |it: Mutation| Step::Write(partition.clone(), it.into_message(partition.clone()));
        self.steps.extend(mutations.into_iter().map(|it| (table.clone(), step(it))));
        self
    }

    pub fn get(mut self, table: &Table, key: impl Into<Key>) -> Self {
        let Key { partition, sort } = key.into();
        self.steps.push((table.clone(), Step::Get(pb::Key { partition, sort })));
        self
    }

    /// Gives it an ID of the caller's own: a [session](Client::new_session), and a number from 1. Any process may
    /// then send the same transaction again, as after a crash. It takes effect once, and gets the first
    /// answer. An error other than [`Error::ConditionFailed`] says nothing of the earlier calls.
    ///
    /// Its partitions keep the order of the first try, so name the busiest first.
    pub fn once(self, session: impl IntoBytes, request: u64) -> Self {
        let id = pb::WriteId { session: session.into_bytes(), request, ..Default::default() };
        Self { id: Some(id), ..self }
    }

    /// Of its mutations and gets.
    pub(crate) fn count(&self) -> usize {
        self.steps.len()
    }

    /// The row of the mutation with this number, if that only checks that it is absent.
    pub(crate) fn checked_for_absence(&self, mutation: usize) -> Option<(Table, Key)> {
        let (table, Step::Write(_, it)) = self.steps.get(mutation)? else { return None };
        let pb::Key { partition, sort } = it.key.clone()?;
        (it.change.is_none() && it.if_version == Some(0))
            .then(|| (table.clone(), Key { partition, sort }))
    }

    /// Adds the other's mutations after these.
    pub(crate) fn followed_by(mut self, other: Self) -> Self {
        self.steps.extend(other.steps);
        self
    }

    /// They are in the order in which they were first named. But a fence is checked with the first part, so that
    /// changes places with the one that was first given a fence.
    fn into_parts(self, client: &Client) -> Result<Parts, Error> {
        let mut all = Parts { id: self.id, ..Parts::default() };
        for (table, step) in self.steps {
            client.check_owns(&table)?;
            let part = all.part_for(table, &step)?;
            match step {
                Step::Write(_, mutation) => {
                    all.parts[part].mutations.push((all.mutations, mutation));
                    all.mutations += 1;
                }
                Step::Get(key) => {
                    all.parts[part].gets.push((all.gets, key));
                    all.gets += 1;
                }
            }
        }
        Ok(all)
    }
}

impl Parts {
    fn part_for(&mut self, table: Table, step: &Step) -> Result<usize, Error> {
        let (Step::Write(partition, _) | Step::Get(pb::Key { partition, .. })) = step;
        let is_it = |part: &Part| part.partition == partition && part.table.is_named_as(&table);
        let index = self.parts.iter().position(is_it).unwrap_or_else(|| {
            let (table, partition) = (table.clone(), partition.clone());
            self.parts.push(Part { table, partition, mutations: Vec::new(), gets: Vec::new() });
            self.parts.len() - 1
        });
        match (&self.fence, &table.fence) {
            (_, None) => Ok(index),
            (None, Some(_)) => {
                (self.fence, self.parts[index].table) = (table.fence.clone(), table);
                self.parts.swap(0, index);
                Ok(0)
            }
            (first, next) if first == next && self.parts[0].table.is_named_as(&table) => Ok(index),
            _ => Err(Error::Invalid("a transaction can have one fence, in one table".into())),
        }
    }

    async fn send(&self, may_reorder: bool) -> Result<TransactResponse, Error> {
        let (table, parts) =
            (&self.parts[0].table, Vec::from_iter(self.parts.iter().map(Part::to_message)));
        let is_read = self.fence.is_none() && !parts.iter().any(pb::Part::has_changes);
        let (id, fence) = (self.id.clone(), self.fence.clone());
        let request = Request::Transact(pb::TransactRequest { id, parts, may_reorder, fence });
        let response = match self.id {
            Some(_) => table.write_as_numbered(request).await?,
            None if is_read => table.read(request).await?,
            None => table.write_once(request).await?,
        };
        match response {
            Response::Transact(response) => Ok(response),
            _ => Err(Error::OutcomeUnknown(WRONG_KIND.into())),
        }
    }

    /// `None` if the response does not fit.
    fn outcome(&self, response: TransactResponse) -> Option<Result<Committed, Error>> {
        if let Some(unmet) = response.unmet.map(Unmet::from) {
            let &(mutation, _) =
                self.parts.get(response.failed_part as usize)?.mutations.get(unmet.mutation)?;
            return Some(Err(Error::ConditionFailed(Box::new(Unmet { mutation, ..unmet }))));
        }
        let (mut found, mut added) = (vec![None; self.gets], Vec::new());
        (response.applied && response.results.len() == self.parts.len()).then_some(())?;
        for (part, result) in self.parts.iter().zip(response.results) {
            for (&(number, _), get) in part.gets.iter().zip(result.gets) {
                found[number] = get.row.map(Row::from_message);
            }
            let adds = part
                .mutations
                .iter()
                .filter(|it| matches!(it.1.change, Some(pb::mutation::Change::Add(_))));
            added.extend(adds.map(|(number, _)| number).zip(rows(result.rows)));
        }
        added.sort_by_key(|(number, _)| **number);
        let added = added.into_iter().map(|(_, row)| Row { version: 0, ..row }).collect();
        Some(Ok(Committed { found, added }))
    }
}

impl Part {
    fn to_message(&self) -> pb::Part {
        pb::Part {
            table: self.table.name(),
            mutations: self.mutations.iter().map(|(_, mutation)| mutation.clone()).collect(),
            gets: self.gets.iter().map(|(_, key)| key.clone()).collect(),
        }
    }
}

impl Client {
    /// Does all of it at one instant, or changes nothing. It takes effect at most once, however often it is
    /// retried. If this is dropped, it may still take effect.
    pub async fn transact(&self, transaction: Transaction) -> Result<Committed, Error> {
        let mut transaction = transaction.into_parts(self)?;
        if transaction.parts.is_empty() {
            return Ok(Committed { found: Vec::new(), added: Vec::new() });
        }
        let mut response = transaction.send(transaction.id.is_none()).await?;
        if let Some(busiest) =
            response.reorder.filter(|&it| (it as usize) < transaction.parts.len())
        {
            transaction.parts.swap(0, busiest as usize);
            response = transaction.send(false).await?;
        }
        transaction
            .outcome(response)
            .unwrap_or_else(|| Err(Error::OutcomeUnknown(WRONG_KIND.into())))
    }
}

//! Reads and writes of several partitions at one instant.

use bytes::Bytes;
use stratum_table_api::pb::call::Request;
use stratum_table_api::pb::reply::Response;
use stratum_table_api::pb::{self, TransactResponse};

use crate::table::{WRONG_KIND, rows};
use crate::{Client, Error, IntoBytes, Key, Mutation, Row, Table, Unmet};

/// Mutations and gets in up to 100 partitions of any tables, for [`Client::transact`].
#[derive(Clone, Default)]
#[must_use]
pub struct Transaction {
    parts: Vec<Part>,
    mutations: usize,
    gets: usize,
    id: Option<pb::WriteId>,
}

/// All that is for one partition, each with its number in the whole.
#[derive(Clone)]
struct Part {
    table: Table,
    partition: Bytes,
    mutations: Vec<(usize, pb::Mutation)>,
    gets: Vec<(usize, Bytes)>,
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
        for mutation in mutations {
            let numbered = (self.mutations, mutation.into_message(partition.clone()));
            self.part(table, &partition).mutations.push(numbered);
            self.mutations += 1;
        }
        self
    }

    pub fn get(mut self, table: &Table, key: impl Into<Key>) -> Self {
        let (Key { partition, sort }, number) = (key.into(), self.gets);
        self.part(table, &partition).gets.push((number, sort));
        self.gets += 1;
        self
    }

    /// Gives it an ID of the caller's own: a [session](Client::new_session), and a number from 1. Any process may
    /// then send the very same transaction again, as after a crash. It takes effect once, and gets the first
    /// answer. An error other than [`Error::ConditionFailed`] says nothing of the earlier calls.
    ///
    /// Its partitions keep their order, so name the busiest first.
    pub fn once(self, session: impl IntoBytes, request: u64) -> Self {
        let id = pb::WriteId { session: session.into_bytes(), request, settled_below: 0 };
        Self { id: Some(id), ..self }
    }

    pub(crate) fn mutation_count(&self) -> usize {
        self.mutations
    }

    /// Adds the other's mutations after these.
    pub(crate) fn followed_by(mut self, other: Self) -> Self {
        let earlier = self.mutations;
        for Part { table, partition, mutations, .. } in other.parts {
            let later = mutations.into_iter().map(|(number, it)| (earlier + number, it));
            self.part(&table, &partition).mutations.extend(later);
        }
        Self { mutations: earlier + other.mutations, ..self }
    }

    fn part(&mut self, table: &Table, partition: &Bytes) -> &mut Part {
        let is_it = |part: &Part| part.partition == partition && part.table.is_named_as(table);
        let index = self.parts.iter().position(is_it).unwrap_or_else(|| {
            let (table, partition) = (table.clone(), partition.clone());
            self.parts.push(Part { table, partition, mutations: Vec::new(), gets: Vec::new() });
            self.parts.len() - 1
        });
        if table.fence.is_some() {
            self.parts[index].table = table.clone();
        }
        &mut self.parts[index]
    }

    /// A fence is checked with the first part.
    fn put_fenced_part_first(&mut self) -> Result<(), Error> {
        let Some(first) = self.parts.iter().position(|it| it.table.fence.is_some()) else {
            return Ok(());
        };
        self.parts.swap(0, first);
        let first = &self.parts[0].table;
        let is_covered =
            |it: &Table| it.fence.is_none() || (it.fence == first.fence && it.is_named_as(first));
        match self.parts.iter().all(|part| is_covered(&part.table)) {
            true => Ok(()),
            false => Err(Error::Invalid("a transaction can have one fence, in one table".into())),
        }
    }

    async fn send(&self, may_reorder: bool) -> Result<TransactResponse, Error> {
        let (table, parts) =
            (&self.parts[0].table, Vec::from_iter(self.parts.iter().map(Part::to_message)));
        let is_read = table.fence.is_none() && !parts.iter().any(pb::Part::has_changes);
        let (id, fence) = (self.id.clone(), table.fence.clone());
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
        let key = |(_, sort): &(usize, Bytes)| pb::Key {
            partition: self.partition.clone(),
            sort: sort.clone(),
        };
        pb::Part {
            table: self.table.name(),
            mutations: self.mutations.iter().map(|(_, mutation)| mutation.clone()).collect(),
            gets: self.gets.iter().map(key).collect(),
        }
    }
}

impl Client {
    /// Does all of it at one instant, or changes nothing. It takes effect at most once, however often it is
    /// retried. If this is dropped, it may still take effect.
    pub async fn transact(&self, mut transaction: Transaction) -> Result<Committed, Error> {
        if transaction.parts.is_empty() {
            return Ok(Committed { found: Vec::new(), added: Vec::new() });
        }
        transaction.put_fenced_part_first()?;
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

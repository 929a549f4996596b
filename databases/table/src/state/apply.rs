//! Applying a write.

use std::convert::Infallible;

use stratum_stack::{Abort, Database, DatasetId, Fault, Place, Read, Txn};
use stratum_table_api::limits::{ROW_BYTES_MAX, WRITE_ANSWER_BYTES_MAX, WRITE_READ_BYTES_MAX};
use stratum_table_api::partition_hash;
use stratum_table_api::pb::{Value, value::Kind};

use super::partition::{hash_in_key, last_version_key};
use super::{Change, Columns, Command, Mutation, Partition, Rejection, StoredRow, Written};

/// The parts of any number of tables that live on one shard.
pub struct Table;

impl Database for Table {
    const NAME: &'static str = "table";
    const IS_SHARDED: bool = true;

    type Command = Command;
    type Reply = Written;
    type Rejection = Rejection;
    type Event = Infallible;

    fn apply(
        &self,
        txn: &mut Txn,
        Command::Write { table, partition, mutations }: Command,
        _: &mut Vec<Infallible>,
    ) -> Result<Written, Abort<Rejection>> {
        let mut write = Write {
            partition: Partition::new(table, &partition),
            txn,
            written: Written::default(),
            bytes_read: 0,
            bytes_returned: 0,
        };
        mutations.iter().try_for_each(|mutation| write.check(mutation))?;
        if mutations.iter().any(|mutation| mutation.change.is_some()) {
            write.written.version = next_version(write.txn, table)?;
        }
        for (index, mutation) in mutations.iter().enumerate() {
            write.change(index, mutation)?;
        }
        Ok(write.written)
    }

    fn place_of(Command::Write { table, partition, .. }: &Command) -> Option<Place> {
        Some(Place { dataset: *table, hash: partition_hash(partition) })
    }

    fn hash_in_key(key: &[u8]) -> Option<(DatasetId, usize)> {
        hash_in_key(key)
    }
}

/// Versions come from a count that outlives every row, so a deleted row's is never given out again.
fn next_version(txn: &mut Txn, table: DatasetId) -> Result<u64, Fault> {
    let key = last_version_key(table);
    let version = txn.get_value::<u64>(&key)?.unwrap_or(0) + 1;
    txn.put_value(&key, &version);
    Ok(version)
}

struct Write<'a> {
    txn: &'a mut Txn,
    partition: Partition<'a>,
    written: Written,
    bytes_read: usize,
    bytes_returned: usize,
}

type Step<T = ()> = Result<T, Abort<Rejection>>;

impl From<Rejection> for Abort<Rejection> {
    fn from(rejection: Rejection) -> Self {
        Self::Rejected(rejection)
    }
}

impl Write<'_> {
    fn check(&mut self, mutation: &Mutation) -> Step {
        let Some(expected) = mutation.if_version else { return Ok(()) };
        let found = self.read(&mutation.sort)?.map_or(Ok(0), |row| row.version())?;
        if found == expected { Ok(()) } else { Err(Rejection::VersionDiffers.into()) }
    }

    fn change(&mut self, index: usize, Mutation { sort, change, .. }: &Mutation) -> Step {
        match change {
            Some(Change::Put(columns)) => drop(self.put(index, sort, columns)?),
            Some(Change::Add { column, amount }) => self.add(index, sort, column, *amount)?,
            Some(Change::Delete) => self.txn.delete(&self.partition.key(sort)),
            None => {}
        }
        Ok(())
    }

    fn put(&mut self, mutation: usize, sort: &[u8], columns: &Columns) -> Step<StoredRow> {
        if columns.bytes() > ROW_BYTES_MAX {
            return Err(Rejection::RowTooLarge { mutation }.into());
        }
        let row = StoredRow::new(self.written.version, columns);
        self.txn.put(&self.partition.key(sort), row.0.clone());
        Ok(row)
    }

    fn add(&mut self, mutation: usize, sort: &[u8], column: &str, amount: i64) -> Step {
        let mut columns = match self.read(sort)? {
            Some(row) => row.columns().ok_or(Rejection::RowMalformed { mutation })?,
            None => Default::default(),
        };
        let cell = columns.entry(column.into()).or_insert(Value { kind: Some(Kind::Integer(0)) });
        let Some(Kind::Integer(value)) = &mut cell.kind else {
            return Err(Rejection::NotAnInteger { mutation }.into());
        };
        *value =
            value.checked_add(amount).ok_or(Rejection::Overflow { mutation, value: *value })?;

        let row = self.put(mutation, sort, &Columns::encode(columns))?;
        let message = row.to_message(self.partition.name, sort);
        self.bytes_returned += message.len();
        if self.bytes_returned > WRITE_ANSWER_BYTES_MAX {
            return Err(Rejection::AnswerTooLarge.into());
        }
        self.written.rows.push(message);
        Ok(())
    }

    fn read(&mut self, sort: &[u8]) -> Step<Option<StoredRow>> {
        let row = self.partition.get(self.txn, sort)?;
        self.bytes_read += row.as_ref().map_or(0, |row| row.0.len());
        if self.bytes_read > WRITE_READ_BYTES_MAX {
            return Err(Rejection::ReadsTooMuch.into());
        }
        Ok(row)
    }
}

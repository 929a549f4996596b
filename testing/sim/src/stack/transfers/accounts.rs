//! Accounts as partitions of the first table. Each write also leaves a receipt, which tells afterwards
//! which calls took effect there, and in which order.

use bytes::Bytes;
use prost::Message;
use serde::{Deserialize, Serialize};
use stratum_serving::Query;
use stratum_stack::{DatasetId, Fault, Place, View};
use stratum_table::{Change, Columns, Command, Conditions, Mutation, Partition, Table};
use stratum_table_api::pb::{Condition, Row, Value, condition::Test, value::Kind};

use super::checker::{Account, CallId, OPENING_BALANCE, Seen};
use crate::stack::table::{self, TABLE};

const BALANCE: &str = "balance";
const WRITES: &str = "writes";
/// A row that soon expires. A part that needs it must not lose it between its trial and its end.
const PERMIT: &str = "permit";

pub fn name(account: Account) -> Bytes {
    format!("account-{account}").into()
}

fn mutation(sort: impl ToString, change: Option<Change>) -> Mutation {
    Mutation { sort: sort.to_string().into(), if_version: None, change }
}

fn add(sort: impl ToString, column: &str, amount: i64) -> Mutation {
    mutation(sort, Some(Change::Add { column: column.into(), amount }))
}

fn at_least(column: &str, least: i64) -> Conditions {
    let value = Some(Value { kind: Some(Kind::Integer(least)) });
    [Condition { column: column.into(), test: Test::AtLeast.into(), value }].into_iter().collect()
}

fn command(account: Account, mutations: Vec<Mutation>, conditions: Vec<Conditions>) -> Command {
    Command::WriteIf {
        table: TABLE,
        partition: name(account),
        mutations,
        conditions,
        gets: vec![BALANCE.into()],
    }
}

pub fn open(account: Account) -> Command {
    command(
        account,
        vec![add(BALANCE, BALANCE, OPENING_BALANCE), add(BALANCE, WRITES, 0)],
        Vec::new(),
    )
}

pub fn look(account: Account) -> Command {
    command(account, Vec::new(), Vec::new())
}

/// Its first mutation is rejected if it would overdraw the account.
pub fn pay(account: Account, id: CallId, amount: i64, needs_permit: bool) -> Command {
    let receipt = add(format!("{}{id}", table::RECEIPT), table::COLUMN, 1);
    let mut mutations = vec![add(BALANCE, BALANCE, amount), add(BALANCE, WRITES, 1), receipt];
    let mut conditions =
        vec![at_least(BALANCE, -amount), Conditions::default(), Conditions::default()];
    if needs_permit {
        mutations.push(mutation(PERMIT, None));
        conditions.push(at_least(PERMIT, 1));
    }
    command(account, mutations, conditions)
}

pub fn permit(account: Account, ttl_ms: u64) -> Command {
    let columns = Columns::encode([(PERMIT.into(), Value { kind: Some(Kind::Integer(1)) })].into());
    command(account, vec![mutation(PERMIT, Some(Change::PutFor { columns, ttl_ms }))], Vec::new())
}

/// A part in some other table.
pub fn note(table: DatasetId, id: CallId) -> Command {
    Command::Write { table, partition: id.to_string().into(), mutations: vec![add("", WRITES, 1)] }
}

/// `None` for any row but an account's balance.
pub fn seen_in(row: Bytes) -> Option<(Account, Seen)> {
    let row = Row::decode(row).expect("a row");
    let number = |column| match row.columns.get(column)?.kind {
        Some(Kind::Integer(number)) => Some(number),
        _ => None,
    };
    let seen = Seen { balance: number(BALANCE)?, writes: number(WRITES)? as usize };
    let account =
        str::from_utf8(&row.key?.partition).ok()?.strip_prefix("account-")?.parse().ok()?;
    Some((account, seen))
}

/// An account's balance as a `Row`, and whether it has a permit.
#[derive(Clone, Serialize, Deserialize)]
pub struct Balance(pub Account);

impl Query for Balance {
    type Database = Table;
    const NAME: &'static str = "sim.balance";
    type Answer = (Bytes, bool);

    fn place(&self) -> Option<Place> {
        Some(table::place_of(&name(self.0)))
    }

    fn read(&self, view: &View) -> Result<(Bytes, bool), Fault> {
        let name = name(self.0);
        let get = |sort: &str| Partition::new(TABLE, &name).get(view, sort.as_bytes());
        let row = get(BALANCE)?.map(|row| row.to_message(&name, BALANCE.as_bytes()));
        Ok((row.unwrap_or_default(), get(PERMIT)?.is_some()))
    }
}

//! What a write does to a table's global indexes: foreseen from a view, and checked as it is applied.
//!
//! Only the check decides. A forecast that is out of date makes the write fail as `Outdated`, and nothing worse.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use prost::Message;
use serde::{Deserialize, Serialize};
use stratum_serving::{PARTS_MAX, Query};
use stratum_stack::{FailureKind, Fault, Place, Txn, View};
use stratum_table_api::partition_hash;
use stratum_table_api::pb::{Value, value::Kind};
use stratum_types::wire;

use super::entries::{ValueId, join};
use super::{GlobalIndex, GlobalIndexId, ShardIndex};
use crate::state::apply::{ROW_ALLOWANCE, Step};
use crate::state::cells::Cells;
use crate::state::features::Features;
use crate::state::keys::PREFIX_BYTES;
use crate::{Change, Command, Mutation, Partition, Rejection, StoredRow, Table};

/// One row's change of value in one index.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Move {
    pub index: GlobalIndexId,
    pub is_unique: bool,
    pub address: Bytes,
    pub from: Option<ValueId>,
    pub to: Option<ValueId>,
}

/// Goes with a write whose transaction has the edits for its moves.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Plan {
    /// The digest of the write as its client gave it.
    pub(crate) request: u64,
    /// That of its moves.
    pub(crate) moves: u64,
    /// Why the transaction must fail. That comes through the first part, so that its session keeps the answer.
    pub(crate) obstacle: Option<Obstacle>,
    /// It has moves, and the transaction's first part is in another table.
    pub(crate) has_foreign_decider: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Obstacle {
    /// In the unique index on these columns.
    Duplicate(Vec<String>),
    TooManyEntries,
}

impl Move {
    fn between(index: &GlobalIndex, address: &[u8], values: [Option<Vec<u8>>; 2]) -> Option<Self> {
        (values[0] != values[1]).then(|| {
            let [from, to] = values.map(|joined| joined.as_deref().map(ValueId::of));
            let address = Bytes::copy_from_slice(address);
            Self { index: index.id, is_unique: index.is_unique, address, from, to }
        })
    }
}

pub(crate) fn digest_of_moves(moves: &[Move]) -> u64 {
    partition_hash(&wire::encode(&moves))
}

impl GlobalIndex {
    /// A row's values in this index, [joined](join). It takes a stored row or a `Row` message.
    pub(crate) fn values_in(&self, row: Option<&StoredRow>) -> Option<Vec<u8>> {
        join(self.pick(StoredRow::cells(row)))
    }

    fn pick<'a>(&self, cells: Cells<'a>) -> impl Iterator<Item = Option<&'a [u8]>> {
        cells.pick_encoded(self.columns.iter().map(String::as_str))
    }

    /// Whether a change could give any row another value here.
    pub(crate) fn minds(&self, change: &Change) -> bool {
        let names_any = |names: &[u8]| self.pick(Cells::of(names)).any(|it| it.is_some());
        match change {
            Change::Add { column, .. } => self.columns.contains(column),
            Change::Update { columns, remove, .. } => {
                names_any(&columns.0) || names_any(&remove.0.0)
            }
            _ => true,
        }
    }

    /// What [`values_in`](Self::values_in) will give, unless the write is rejected.
    fn values_after(&self, row: Option<&StoredRow>, changes: &[&Change]) -> Option<Vec<u8>> {
        let all_of = |cells| Vec::from_iter(self.pick(cells).map(|it| it.map(Cow::Borrowed)));
        let mut values = all_of(StoredRow::cells(row));
        for change in changes {
            match change {
                Change::Put(columns)
                | Change::PutFor { columns, .. }
                | Change::PutUntil { columns, .. } => values = all_of(Cells::of(&columns.0)),
                Change::Delete => values.fill(None),
                Change::Update { columns, remove, .. } => {
                    let given =
                        self.pick(Cells::of(&columns.0)).zip(self.pick(Cells::of(&remove.0.0)));
                    for (value, (new, removed)) in values.iter_mut().zip(given) {
                        if new.or(removed).is_some() {
                            *value = new.map(Cow::Borrowed);
                        }
                    }
                }
                Change::Add { column, amount } => {
                    if let Ok(at) = self.columns.binary_search(column) {
                        values[at] = Some(sum(values[at].as_deref(), *amount)?.into());
                    }
                }
            }
        }
        join(values.into_iter())
    }
}

fn sum(value: Option<&[u8]>, amount: i64) -> Option<Vec<u8>> {
    let sum = match value.map(|it| Value::decode(it).ok()?.kind) {
        None => amount,
        Some(Some(Kind::Integer(integer))) => integer.checked_add(amount)?,
        Some(_) => return None,
    };
    Some(Value { kind: Some(Kind::Integer(sum)) }.encode_to_vec())
}

/// Foresees a write's moves, as of one instant.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Forecast(pub Arc<Command>);

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Foreseen {
    /// It ends once there are more than any transaction can make.
    pub moves: Vec<Move>,
    pub indexes: Vec<GlobalIndex>,
}

impl Query for Forecast {
    type Database = Table;
    const NAME: &'static str = "forecast";
    type Answer = Foreseen;

    fn place(&self) -> Option<Place> {
        self.0.place()
    }

    fn read(&self, view: &View) -> Result<Foreseen, Fault> {
        let (Command::Write { table, partition, mutations }
        | Command::WriteIf { table, partition, mutations, .. }) = &*self.0
        else {
            return Ok(Foreseen::default());
        };
        let indexes = Features::read(view, *table)?.global.into_iter().map(|it| it.definition);
        let (indexes, partition) = (Vec::from_iter(indexes), Partition::new(*table, partition));
        let (mut by_row, mut moves) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
        for Mutation { sort, change, .. } in mutations {
            if let Some(change) = change.as_ref().filter(|it| indexes.iter().any(|ix| ix.minds(it)))
            {
                by_row.entry(sort).or_default().push(change);
            }
        }
        for (sort, changes) in by_row {
            if moves.len() >= PARTS_MAX {
                break;
            }
            let (row, address) = (partition.get(view, sort)?, &partition.key(sort)[PREFIX_BYTES..]);
            moves.extend(indexes.iter().filter_map(|index| {
                let row = row.as_ref();
                Move::between(
                    index,
                    address,
                    [index.values_in(row), index.values_after(row, &changes)],
                )
            }));
        }
        Ok(Foreseen { moves, indexes })
    }
}

/// The rows that a write is about to change, as they were, if its table has a global index.
#[derive(Default)]
pub(crate) struct OldRows<'a>(BTreeMap<&'a [u8], Option<StoredRow>>);

impl<'a> OldRows<'a> {
    pub fn read(
        txn: &mut Txn,
        indexes: &[ShardIndex],
        partition: &Partition,
        mutations: &'a [Mutation<impl AsRef<[u8]>>],
    ) -> Result<Self, Fault> {
        let mut rows = BTreeMap::new();
        // A promised write was checked when it was tried.
        if !indexes.is_empty() && !txn.is_promised() {
            for sort in mutations.iter().filter(|it| it.change.is_some()).map(|it| it.sort.as_ref())
            {
                txn.begin_part(ROW_ALLOWANCE);
                rows.insert(sort, partition.get(txn, sort)?);
            }
        }
        Ok(Self(rows))
    }

    /// Comes after the write's last change.
    pub fn check(
        self,
        txn: &mut Txn,
        indexes: &[ShardIndex],
        partition: &Partition,
        plan: Option<&Plan>,
    ) -> Step {
        let obstacle = plan.and_then(|plan| plan.obstacle.as_ref());
        if let Some(Obstacle::TooManyEntries) = obstacle {
            return Err(Rejection::TooManyEntries.into());
        }
        let moves = self.moves(txn, indexes, partition)?;
        let is_planned =
            plan.map_or(moves.is_empty(), |plan| plan.moves == digest_of_moves(&moves));
        if !is_planned && !txn.is_promised() {
            let why = "the write changes a global index in a way that was not foreseen; try again";
            return Err(txn.refuse(FailureKind::Outdated.because(why)).into());
        }
        match obstacle {
            Some(Obstacle::Duplicate(columns)) => Err(Rejection::Duplicate(columns.clone()).into()),
            _ => Ok(()),
        }
    }

    fn moves(
        self,
        txn: &mut Txn,
        indexes: &[ShardIndex],
        partition: &Partition,
    ) -> Step<Vec<Move>> {
        let mut moves = Vec::new();
        for (sort, old) in self.0 {
            txn.begin_part(ROW_ALLOWANCE);
            let (new, address) = (partition.get(txn, sort)?, &partition.key(sort)[PREFIX_BYTES..]);
            for index in indexes {
                let values = [&old, &new].map(|row| index.definition.values_in(row.as_ref()));
                if values[1].is_some() && new.as_ref().and_then(StoredRow::expiry).is_some() {
                    return Err(Rejection::IndexedRowExpires.into());
                }
                let Some(made) = Move::between(&index.definition, address, values) else {
                    continue;
                };
                if made.to.is_some() && !index.takes_new_values() {
                    let why = format!(
                        "the unique index on {:?} is being built again after a loss of writes, and \
                         takes no new value until then; see `stratum table describe`",
                        index.definition.columns
                    );
                    return Err(txn.refuse(FailureKind::Unavailable.because(why)).into());
                }
                moves.push(made);
            }
        }
        Ok(moves)
    }
}

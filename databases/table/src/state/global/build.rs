//! A shard's part in giving a new global index the rows that were there first.
//!
//! Writes keep the index from the moment that their shard hears of it. Its leader goes through the older rows,
//! and adds each one's entry in a transaction that [confirms](confirm) the row.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stratum_serving::{Query, ShardQuery};
use stratum_stack::{DatasetId, Direction, Fault, Place, Read, Slice, Txn, View};

use super::entries::ValueId;
use super::{GlobalIndexId, ShardIndex, has_foreign_deciders, last_loss};
use crate::state::apply::Step;
use crate::state::features::Features;
use crate::state::keys::{self, PREFIX_BYTES, Space};
use crate::{Rejection, StoredRow, Table};

/// So many transactions are under way at once.
const PAGE_ROWS_MAX: usize = 128;
const PAGE_BYTES_MAX: usize = 1 << 20;

/// The next rows that may lack their entries, at the shard with this place.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Unfilled {
    pub place: Place,
    pub index: GlobalIndexId,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct UnfilledPage {
    /// Those that have the index's columns.
    pub rows: Vec<UnfilledRow>,
    pub next: Option<Bytes>,
    pub obstacle: String,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct UnfilledRow {
    pub address: Bytes,
    pub value: ValueId,
    pub expires: bool,
}

impl Query for Unfilled {
    type Database = Table;
    const NAME: &'static str = "unfilled";
    /// There is none if the shard is done, or lacks the index.
    type Answer = Option<UnfilledPage>;

    fn place(&self) -> Option<Place> {
        Some(self.place)
    }

    fn is_large(&self) -> bool {
        true
    }

    fn read(&self, view: &View) -> Result<Option<UnfilledPage>, Fault> {
        let (table, features) = (self.place.dataset, Features::read(view, self.place.dataset)?);
        let Some(ShardIndex { definition, unfilled: Some(address), obstacle, .. }) =
            features.global_index(self.index)
        else {
            return Ok(None);
        };
        let (first, until) = keys::rows_of(table, &view.ownership().hashes(table));
        let from = first.max(Space::Rows.key(table, &[address])).min(until.clone());
        let rows_max = if obstacle.is_empty() { PAGE_ROWS_MAX } else { 1 };
        let mut page = UnfilledPage { rows: Vec::new(), next: None, obstacle: obstacle.clone() };
        let mut bytes = 0;
        for (count, row) in view.range(&from, Some(&until), Direction::Forward).enumerate() {
            let (key, row) = row?;
            let (address, row) = (key.slice(PREFIX_BYTES..), StoredRow(row));
            if count == rows_max || bytes >= PAGE_BYTES_MAX {
                page.next = Some(address);
                break;
            }
            bytes += key.len() + row.bytes();
            if let Some(values) = definition.values_in(Some(&row)) {
                let (value, expires) = (ValueId::of(&values), row.expiry().is_some());
                page.rows.push(UnfilledRow { address, value, expires });
            }
        }
        Ok(Some(page))
    }
}

/// If the row no longer has this value, the write that changed it has made its entry.
pub(crate) fn confirm(
    txn: &Txn,
    table: DatasetId,
    index: GlobalIndexId,
    (address, value): (&[u8], ValueId),
) -> Step {
    let (features, row) =
        (Features::read(txn, table)?, txn.get(&Space::Rows.key(table, &[address]))?);
    let index = features.global_index(index).map(|it| &it.definition);
    match index.and_then(|index| index.values_in(row.map(StoredRow).as_ref())) {
        Some(values) if ValueId::of(&values) == value => Ok(()),
        _ => Err(Rejection::VersionDiffers.into()),
    }
}

/// All rows before `next` have their entries. A report that comes late changes nothing.
pub(crate) fn note_filled(
    txn: &mut Txn,
    table: DatasetId,
    index: GlobalIndexId,
    (next, obstacle): (Option<Bytes>, String),
) -> Result<(), Fault> {
    let mut features = Features::read(txn, table)?;
    if let Some(index) = features.global.iter_mut().find(|it| it.definition.id == index)
        && index.unfilled.as_ref().is_some_and(|old| next.as_ref().is_none_or(|new| new >= old))
    {
        (index.unfilled, index.obstacle) = (next, obstacle);
        features.write(txn, table);
    }
    Ok(())
}

/// Asks what each shard has made of a table's global indexes.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Survey;

#[derive(Serialize, Deserialize)]
pub(crate) struct Surveyed {
    indexes: Vec<ShardIndex>,
    pub last_loss: u64,
    pub has_foreign_deciders: bool,
}

impl Surveyed {
    pub fn index(&self, id: GlobalIndexId) -> Option<&ShardIndex> {
        self.indexes.iter().find(|index| index.definition.id == id)
    }
}

impl ShardQuery for Survey {
    type Database = Table;
    const NAME: &'static str = "global_indexes";
    type Answer = Surveyed;

    fn read(&self, view: &View, slice: Slice) -> Result<Surveyed, Fault> {
        Ok(Surveyed {
            indexes: Features::read(view, slice.dataset)?.global,
            last_loss: last_loss(view)?,
            has_foreign_deciders: has_foreign_deciders(view, slice.dataset)?,
        })
    }
}

//! Global indexes. An entry lives where its *value* hashes to, so a look-up asks one shard for it.
//!
//! A write that changes indexed values makes [`moves`], and is refused unless it comes with a plan for just
//! those. The frontend then sends it in one transaction with the edits of their [`entries`]. So no write goes
//! around an index. A new index is given the older rows by a [`build`]. `testing/models/src/global_index`
//! checks these rules, and shows what breaks without each.

pub(crate) mod build;
pub(crate) mod entries;
pub(crate) mod moves;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stratum_stack::{DatasetId, Fault, Read, Txn};

use super::chores::Chores;
use super::features::Features;
use super::head::Head;
use super::keys::{self, Space};

/// It is random, so that none is used twice even if the map goes back.
pub type GlobalIndexId = u64;

/// As a table's settings have it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GlobalIndex {
    pub id: GlobalIndexId,
    /// In the order of their names. They tell it from the table's others.
    pub columns: Vec<String>,
    pub is_unique: bool,
    pub stage: Stage,
    /// It is known to be sound in spite of every [loss](last_loss) up to this one.
    pub last_loss: u64,
}

/// Writes keep an index at every stage.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stage {
    Building,
    /// In place of one that was ready before a loss or a restore.
    Rebuilding,
    /// Every shard has given it all of its rows. Only now does it answer look-ups.
    Ready,
    /// No shard may stop keeping it while another still answers from it.
    Dropping,
}

impl Stage {
    pub(crate) fn is_building(self) -> bool {
        matches!(self, Self::Building | Self::Rebuilding)
    }

    /// That of an index which takes the place of one at this stage.
    pub(crate) fn begun_anew(self) -> Self {
        if self == Self::Ready { Self::Rebuilding } else { self }
    }
}

/// What one shard has made of a [`GlobalIndex`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ShardIndex {
    pub definition: GlobalIndex,
    /// The address of the first of this shard's rows that may lack an entry.
    pub unfilled: Option<Bytes>,
    /// Why the build cannot pass that row, if it cannot.
    pub obstacle: String,
    /// The shard has lost writes since the index was defined, so that must be built anew.
    pub is_suspect: bool,
}

impl ShardIndex {
    /// A unique index that was ready must not let in a value that it cannot check.
    fn takes_new_values(&self) -> bool {
        !self.definition.is_unique || !self.is_suspect && self.definition.stage != Stage::Rebuilding
    }

    pub(crate) fn is_ready(&self) -> bool {
        self.definition.stage == Stage::Ready && !self.is_suspect
    }
}

impl Features {
    pub(crate) fn global_index(&self, id: GlobalIndexId) -> Option<&ShardIndex> {
        self.global.iter().find(|index| index.definition.id == id)
    }
}

pub(super) fn configure(
    txn: &Txn,
    (table, head): (DatasetId, &Head),
    (features, chores): (&mut Features, &mut Chores),
    wanted: Vec<GlobalIndex>,
) -> Result<(), Fault> {
    let mut old = std::mem::take(&mut features.global);
    for definition in wanted {
        let kept = old.extract_if(.., |it| it.definition.id == definition.id).next();
        features.global.push(match kept {
            Some(kept) => ShardIndex { definition, ..kept },
            None => ShardIndex {
                unfilled: (!head.is_unwritten()).then(Bytes::new),
                obstacle: String::new(),
                // The loss may have taken the shard back to before the index, with its entries.
                is_suspect: last_loss(txn)? > definition.last_loss
                    || definition.stage == Stage::Ready,
                definition,
            },
        });
    }
    for dropped in old {
        let entries = entries::prefix(table, dropped.definition.id);
        chores.sweep(&entries, &keys::after(&entries));
    }
    Ok(())
}

/// The token floor of the last loss that left this shard behind others, or zero. A later loss has a higher one.
pub(crate) fn last_loss(state: &impl Read) -> Result<u64, Fault> {
    Ok(state.get_value(keys::LAST_LOSS)?.unwrap_or(0))
}

/// A loss on a shard of the deciding table can leave such a change half done, though this table has lost nothing.
/// A half that is done has left this note.
pub(super) fn note_foreign_decider(txn: &mut Txn, table: DatasetId) -> Result<(), Fault> {
    if !has_foreign_deciders(txn, table)? {
        txn.put(&Space::ForeignDeciders.of(table), Bytes::new());
    }
    Ok(())
}

fn has_foreign_deciders(state: &impl Read, table: DatasetId) -> Result<bool, Fault> {
    Ok(state.get(&Space::ForeignDeciders.of(table))?.is_some())
}

/// Rows here may lack their entries elsewhere, and entries here their rows.
pub(super) fn note_loss(txn: &mut Txn, floor: u64, tables: &[DatasetId]) -> Result<(), Fault> {
    txn.put_value(keys::LAST_LOSS, &floor);
    for &table in tables {
        let mut features = Features::read(txn, table)?;
        if !features.global.is_empty() && !txn.ownership().has_dropped(table) {
            features.global.iter_mut().for_each(|index| index.is_suspect = true);
            features.write(txn, table);
        }
    }
    Ok(())
}

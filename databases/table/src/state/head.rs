//! The one record that every write reads. It says whether any other need be read.

use serde::{Deserialize, Serialize};
use stratum_stack::{DatasetId, Fault, Read, Txn};

use super::keys::Space;

#[derive(Default, Serialize, Deserialize)]
pub struct Head {
    /// It outlives every row, so a deleted row's version is never given out again.
    pub last_version: u64,
    pub mode: Mode,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Mode {
    #[default]
    Plain,
    /// It has an index or a feed.
    Followed,
}

impl Head {
    pub fn read(state: &impl Read, table: DatasetId) -> Result<Self, Fault> {
        Ok(state.get_value(&Space::Head.of(table))?.unwrap_or_default())
    }

    pub(super) fn write(&self, txn: &mut Txn, table: DatasetId) {
        txn.put_value(&Space::Head.of(table), self);
    }

    pub(super) fn next_version(&mut self, txn: &mut Txn, table: DatasetId) -> u64 {
        self.last_version += 1;
        self.write(txn, table);
        self.last_version
    }
}

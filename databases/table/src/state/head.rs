//! The one record that every write reads. It says whether any other need be read.

use serde::{Deserialize, Serialize};
use stratum_stack::{DatasetId, Fault, Read, Txn};
use stratum_types::wire;

use super::keys::Space;

#[derive(Default)]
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
        let Some(stored) = state.get(&Space::Head.of(table))? else { return Ok(Self::default()) };
        let (last_version, rest) = wire::decode_prefix(&stored)?;
        let mode = if rest.is_empty() { Mode::Plain } else { wire::decode(rest)? };
        Ok(Self { last_version, mode })
    }

    pub(super) fn write(&self, txn: &mut Txn, table: DatasetId) {
        txn.put_value(&Space::Head.of(table), &(self.last_version, self.mode));
    }

    pub(super) fn next_version(&mut self, txn: &mut Txn, table: DatasetId) -> u64 {
        self.last_version += 1;
        self.write(txn, table);
        self.last_version
    }
}

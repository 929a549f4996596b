//! One member's store, as it would be if all of its log were committed.

use std::collections::BTreeMap;

use openraft::EntryPayload;
use serde::{Deserialize, Serialize};
use stratum_log::Versioned;
use stratum_types::wire;

use crate::raft::{LogId, MemberId};
use crate::registers::{Keys, Registers, Revision};
use crate::storage::{Contents, Founding};

#[derive(Serialize, Deserialize)]
pub struct SurvivingState {
    pub founding: Founding,
    pub last_log: LogId,
    pub voters: Vec<MemberId>,
    pub registers: Registers,
    pub is_rolled_back: bool,
}

impl SurvivingState {
    /// `None` unless the store had opened.
    pub fn of(contents: Contents) -> Option<Self> {
        let (mut registers, mut voters, mut last_log) = (Registers::default(), Vec::new(), None);
        if let Some(snapshot) = contents.snapshot {
            registers = wire::decode(&snapshot.registers).ok()?;
            voters = snapshot.meta.last_membership.voter_ids().collect();
            last_log = snapshot.meta.last_log_id;
        }
        for entry in contents.entries.into_values() {
            if Some(entry.log_id) <= last_log {
                continue;
            }
            last_log = Some(entry.log_id);
            match entry.payload {
                EntryPayload::Blank => {}
                EntryPayload::Membership(membership) => voters = membership.voter_ids().collect(),
                EntryPayload::Normal(command) => _ = registers.apply(command),
            }
        }
        let Contents { founding, is_rolled_back, .. } = contents;
        let surviving_state =
            Self { founding, last_log: last_log?, voters, registers, is_rolled_back };
        surviving_state.registers.is_open.then_some(surviving_state)
    }

    pub fn has_voter(&self, id: MemberId) -> bool {
        self.voters.contains(&id)
    }

    pub fn values(&self) -> BTreeMap<String, Versioned> {
        self.registers.changed(&Keys::Prefix(String::new()), Revision::ZERO).collect()
    }
}

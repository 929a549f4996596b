//! Where each refounding cut the log, so that a member can tell whether a state comes from its own.
//!
//! A refounding begins with a snapshot, so Raft compares no entry from before it. If more disks had
//! gone back than is tolerated, that snapshot would replace the last copy of committed entries.

use serde::{Deserialize, Serialize};
use stratum_types::wire::{self, Malformed};

use crate::raft::{Ballot, LogId};
use crate::registers::Registers;

/// It is an ordinary register, since a142a9c6 could not read a snapshot with a new field.
const KEY: &str = "meta/refoundings";
/// A member that has missed more than these cannot be compared.
const KEPT_MAX: usize = 256;

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Refounding {
    /// How many came before it.
    number: u64,
    ballot: Ballot,
    /// The end of the log that it went on from.
    best_log: LogId,
}

/// The last refoundings that led to a state, oldest first.
#[derive(Default, Serialize, Deserialize)]
pub struct Refoundings(Vec<Refounding>);

impl Refoundings {
    /// Of a snapshot's encoded registers.
    pub fn of(encoded: &[u8]) -> Result<Self, Malformed> {
        Self::read(&wire::decode(encoded)?)
    }

    fn read(registers: &Registers) -> Result<Self, Malformed> {
        registers.value(KEY).map_or(Ok(Self::default()), |it| wire::decode(it))
    }

    /// Adds the one that makes a seed of `registers`.
    pub fn record(
        registers: &mut Registers,
        ballot: Ballot,
        best_log: LogId,
    ) -> Result<(), Malformed> {
        let mut all = Self::read(registers)?;
        all.0.push(Refounding { number: all.count(), ballot, best_log });
        all.0.drain(..all.0.len().saturating_sub(KEPT_MAX));
        registers.overwrite(KEY, wire::encode(&all));
        Ok(())
    }

    fn count(&self) -> u64 {
        self.0.last().map_or(0, |it| it.number + 1)
    }

    fn get(&self, number: u64) -> Option<&Refounding> {
        self.0.iter().find(|it| it.number == number)
    }

    /// Whether a later state with these refoundings must lack `committed`, an entry of a state with `own`.
    pub fn leave_out(&self, own: &Self, committed: LogId) -> bool {
        // A seed is not committed until a leader's entry after it is.
        let settled = own.0.iter().filter(|it| it.ballot <= committed.leader_id).count();
        let count = own.count() - (own.0.len() - settled) as u64;
        if let Some(last) = own.0[..settled].last() {
            // Earlier releases stored a seed's end as committed.
            if committed.leader_id == last.ballot {
                return false;
            }
            if self.count() < count || self.get(last.number).is_some_and(|it| it != last) {
                return true;
            }
        }
        self.get(count).is_some_and(|next| next.best_log < committed)
    }
}

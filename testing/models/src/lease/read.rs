//! A read under the lease. One is enough, since it could see nothing that is not already shown.

use super::state::{Replica, State};
use super::{Lease, Weakening::*};
use crate::require;
use crate::set::Set;

pub const ACTIONS: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Arrive,
    ReadClock,
    CheckLease,
    ReadStore,
}

impl Lease {
    pub(super) fn read_order(&self) -> [Action; ACTIONS] {
        use Action::*;
        match self.weakening {
            Some(ClockBeforeArrival) => [ReadClock, Arrive, CheckLease, ReadStore],
            Some(StoreBeforeLease) => [Arrive, ReadStore, ReadClock, CheckLease],
            _ => [Arrive, ReadClock, CheckLease, ReadStore],
        }
    }

    pub(super) fn read(&self, state: &mut State, replica: usize, action: Action) -> Option<()> {
        let Replica { applied, lease, own, read, .. } = state.replicas[replica];
        let may_begin = own != Set::default() && state.reads().next().is_none();
        require(read.is_some() || may_begin)?;
        let mut read = read.unwrap_or_default();
        require(self.read_order().get(usize::from(read.actions_done)) == Some(&action))?;
        match action {
            Action::Arrive => read.needed = state.shown,
            Action::ReadClock => {
                for claim in state.claims().filter(|&claim| own.contains(claim)) {
                    if self.has_lapsed(state, replica, claim) {
                        read.lapsed.insert(claim);
                    }
                }
            }
            Action::CheckLease => {
                require(!read.lapsed.contains(lease?))?;
                read.lapsed = Set::default();
            }
            Action::ReadStore => read.seen = state.writes_before(applied),
        }
        read.actions_done += 1;
        state.replicas[replica].read = Some(read);
        Some(())
    }
}

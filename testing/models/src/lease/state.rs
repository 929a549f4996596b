//! What the log and the replicas hold.
//!
//! Whose a claim is, and how old it is on each clock, is kept with the replicas, so sorting them
//! removes all symmetry.

use stateright::Representative;

use super::Bounds;
use super::read::ACTIONS;
use crate::set::Set;

pub type Position = u8;
pub type Ticks = u8;

const ENTRIES_MAX: usize = 6;
const REPLICAS_MAX: usize = 3;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    pub log: [Option<Entry>; ENTRIES_MAX],
    pub replicas: [Replica; REPLICAS_MAX],
    /// Some replica has announced applying everything before this.
    pub announced: Position,
    /// The most writes that any replica has applied, and so may have shown.
    pub shown: u8,
    pub has_drifted: bool,
    /// The restarts still to come.
    pub restarts: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Entry {
    Claim,
    Release,
    Write,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Replica {
    /// Its store holds everything before this.
    pub applied: Position,
    /// The claim that its reads rely on. It follows the store, after a pause of any length.
    pub lease: Option<Position>,
    /// The claims made by this boot.
    pub own: Set,
    /// How long ago each claim was made, by this replica's clock.
    pub ages: [Ticks; ENTRIES_MAX],
    pub read: Option<Read>,
}

/// A read under the lease, which may pause between any two of its actions.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Read {
    pub actions_done: u8,
    /// The writes shown before it arrived, which the replica cannot see.
    pub needed: u8,
    /// Its clock reading, as the claims that had run out by then.
    pub lapsed: Set,
    /// The writes that it found in the store.
    pub seen: u8,
}

impl State {
    pub fn new(Bounds { replicas, entries, restarts }: Bounds) -> Self {
        assert!(replicas <= REPLICAS_MAX, "the model holds at most {REPLICAS_MAX} replicas");
        assert!(usize::from(entries) <= ENTRIES_MAX, "the model holds {ENTRIES_MAX} entries");
        Self { restarts, ..Self::default() }
    }

    pub fn tail(&self) -> Position {
        self.log.iter().flatten().count() as Position
    }

    pub fn is(&self, position: Position, entry: Entry) -> bool {
        self.log[usize::from(position)] == Some(entry)
    }

    pub fn claims(&self) -> impl Iterator<Item = Position> {
        (0..self.tail()).filter(|&position| self.is(position, Entry::Claim))
    }

    pub fn writes_before(&self, limit: Position) -> u8 {
        (0..limit).filter(|&position| self.is(position, Entry::Write)).count() as u8
    }

    /// The claim in force once everything before `limit` is applied.
    pub fn claim_before(&self, limit: Position) -> Option<Position> {
        let latest = (0..limit).rfind(|&position| !self.is(position, Entry::Write));
        latest.filter(|&position| self.is(position, Entry::Claim))
    }

    /// The claim that a replica's store says is its own and in force.
    pub fn lease_due(&self, replica: usize) -> Option<Position> {
        let Replica { applied, own, .. } = self.replicas[replica];
        self.claim_before(applied).filter(|&claim| own.contains(claim))
    }

    pub fn reads(&self) -> impl Iterator<Item = Read> {
        self.replicas.iter().filter_map(|replica| replica.read)
    }

    pub fn answers(&self) -> impl Iterator<Item = Read> {
        self.reads().filter(|read| usize::from(read.actions_done) == ACTIONS)
    }
}

impl Representative for State {
    fn representative(&self) -> Self {
        let mut sorted = *self;
        sorted.replicas.sort_unstable();
        sorted
    }
}

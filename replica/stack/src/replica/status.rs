//! Whether a replica may serve, and if not, why. Only [`Status::handle`] changes that.

use std::fmt;
use std::mem::replace;

use serde::{Deserialize, Serialize};
use stratum_types::{Mark, Position};

use crate::{Failure, FailureKind, Fault, View};

#[derive(Default)]
pub struct Status {
    condition: Condition,
    is_unaudited: bool,
    is_stepped_down: bool,
    is_leaving: bool,
    /// It counts only while the player is at that position.
    waits_at_fork: Option<Position>,
    /// Found outside the player, which stops for it after its apply batch.
    fault: Option<Fault>,
}

/// What the player is doing.
#[derive(Clone, Default)]
pub enum Condition {
    /// It has applied this much, and goes on.
    Playing(View),
    /// It is about to play from a new store.
    #[default]
    Loading,
    /// Its store has this mark, which the log's chain lacks. It waits to learn which of the two is
    /// out of date.
    Mismatched(Mark),
    /// It needs another replica's state.
    NeedsSnapshot { cause: SnapshotCause, lacks_room: bool },
    /// It needs an operator, for this reason.
    Halted(String),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum SnapshotCause {
    /// Nothing is wrong with its store.
    Trimmed,
    /// Its store is damaged, has diverged or is of another history, as this says.
    BadStore(String),
}

/// A [`Status`] as other nodes hear of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReplicaState {
    Serving,
    SteppedDown,
    AwaitsAudit,
    Loading,
    Mismatched,
    NeedsSnapshot,
    /// It needs a snapshot that its disk has no room for.
    NeedsRoom,
    Halted,
}

pub(crate) enum Event {
    /// The layers have loaded this view, and the player goes on from it.
    Loaded(View),
    Faulted(Fault),
    /// The player has stopped, and will load the store again.
    Unloaded,
    Mismatched(Mark),
    StoreGivenUp(SnapshotCause),
    LacksRoom(bool),
    /// A store that was given up has other contents, or is to be tried again.
    Rescued,
    Halted(String),
    Unaudited(bool),
    SteppedDown(bool),
    WaitsAtFork(Option<Position>),
    Leaving(bool),
}

impl Status {
    /// What operators are told of a store that [is unaudited](Self::is_unaudited).
    pub const AWAITS_AUDIT: &str = "this replica has met damage, and serves once another replica \
                                    is seen to have the same rows; try another node";

    /// Says whether anything changed.
    pub(crate) fn handle(&mut self, event: Event) -> bool {
        use Condition::{Halted, Loading, Mismatched, NeedsSnapshot, Playing};
        self.condition = match (event, &mut self.condition) {
            (Event::Loaded(view), _) => {
                self.fault = None;
                Playing(view)
            }
            (Event::Faulted(fault), Playing(_)) => {
                self.fault = Some(fault);
                Loading
            }
            (Event::Unloaded, _) | (Event::Rescued, NeedsSnapshot { .. }) => Loading,
            (Event::Mismatched(mark), _) => Mismatched(mark),
            (Event::StoreGivenUp(cause), _) => NeedsSnapshot { cause, lacks_room: false },
            (Event::Halted(why), _) => Halted(why),
            (Event::LacksRoom(now), NeedsSnapshot { lacks_room, .. }) => {
                return replace(lacks_room, now) != now;
            }
            (Event::Unaudited(now), _) => return replace(&mut self.is_unaudited, now) != now,
            (Event::SteppedDown(now), _) => return replace(&mut self.is_stepped_down, now) != now,
            (Event::WaitsAtFork(now), _) => return replace(&mut self.waits_at_fork, now) != now,
            (Event::Leaving(now), _) => return replace(&mut self.is_leaving, now) != now,
            // These are about a store that the replica has since left, or taken up.
            (Event::Faulted(_) | Event::LacksRoom(_) | Event::Rescued, _) => return false,
        };
        true
    }

    pub fn condition(&self) -> &Condition {
        &self.condition
    }

    pub fn state(&self) -> ReplicaState {
        match self.condition {
            Condition::Playing(_) if self.is_unaudited => ReplicaState::AwaitsAudit,
            Condition::Playing(_) if self.is_stepped_down => ReplicaState::SteppedDown,
            Condition::Playing(_) => ReplicaState::Serving,
            Condition::Loading => ReplicaState::Loading,
            Condition::Mismatched(_) => ReplicaState::Mismatched,
            Condition::NeedsSnapshot { lacks_room: false, .. } => ReplicaState::NeedsSnapshot,
            Condition::NeedsSnapshot { lacks_room: true, .. } => ReplicaState::NeedsRoom,
            Condition::Halted(_) => ReplicaState::Halted,
        }
    }

    /// Whether or not it has room for one.
    pub fn needs_snapshot(&self) -> bool {
        matches!(self.condition, Condition::NeedsSnapshot { .. })
    }

    /// Whether its store met damage that may have left wrong rows, and was tried again. It then plays, and
    /// serves nobody, until the layers have [examined](crate::Roles::examines) it.
    pub fn is_unaudited(&self) -> bool {
        self.is_unaudited
    }

    /// See [`Replica::set_stepped_down`](crate::Replica::set_stepped_down).
    pub fn is_stepped_down(&self) -> bool {
        self.is_stepped_down
    }

    pub(super) fn is_leaving(&self) -> bool {
        self.is_leaving
    }

    pub(super) fn fault(&self) -> Option<Fault> {
        self.fault.clone()
    }

    /// What it has applied, even if it may not serve that.
    pub fn view(&self) -> Result<&View, Failure> {
        self.condition.view()
    }

    pub(super) fn view_mut(&mut self) -> Option<&mut View> {
        if let Condition::Playing(view) = &mut self.condition { Some(view) } else { None }
    }

    /// What it has applied, if it is [serving](ReplicaState::Serving).
    pub fn served_view(&self) -> Result<&View, Failure> {
        self.check_in_service().and_then(|()| self.view())
    }

    pub(crate) fn check_in_service(&self) -> Result<(), Failure> {
        let why = match self {
            Self { is_unaudited: true, .. } => Self::AWAITS_AUDIT,
            Self { is_stepped_down: true, .. } => {
                "this replica is stuck, or its disk hangs; try another node"
            }
            Self { waits_at_fork: Some(fork), condition: Condition::Playing(view), .. }
                if view.position() == *fork =>
            {
                "this replica keeps the rows of a shard that is down; try another node"
            }
            _ => return Ok(()),
        };
        Err(FailureKind::Unavailable.because(why))
    }

    pub(super) fn check(&self) -> Result<(), Failure> {
        self.view().map(drop)
    }
}

impl Condition {
    /// The name of the service that gives a replica the snapshot that it needs.
    pub const SNAPSHOT_SERVICE: &str = "snapshot";

    pub fn view(&self) -> Result<&View, Failure> {
        let state = match self {
            Self::Playing(view) => return Ok(view),
            Self::Loading => "is loading its store".to_owned(),
            Self::Mismatched(mark) => format!("has a store at {mark}, which its log does not show"),
            Self::NeedsSnapshot { cause, .. } => {
                format!("is waiting for a snapshot, since {cause}")
            }
            Self::Halted(why) => format!("has stopped: {why}"),
        };
        Err(FailureKind::Unavailable.because(format!("this replica {state}; try another node")))
    }
}

impl fmt::Display for SnapshotCause {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Trimmed => f.write_str("the log was trimmed past it"),
            Self::BadStore(why) => f.write_str(why),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::Event::{Faulted, Halted, LacksRoom, Rescued, StoreGivenUp};
    use super::*;

    fn state_after<const N: usize>(events: [Event; N]) -> ReplicaState {
        let mut status = Status::default();
        for event in events {
            status.handle(event);
        }
        status.state()
    }

    #[test]
    fn a_lack_of_room_lasts_no_longer_than_the_need_for_that_snapshot() {
        let trimmed = || StoreGivenUp(SnapshotCause::Trimmed);
        assert_eq!(state_after([trimmed(), LacksRoom(true)]), ReplicaState::NeedsRoom);
        let again = [trimmed(), LacksRoom(true), Rescued, LacksRoom(true), trimmed()];
        assert_eq!(state_after(again), ReplicaState::NeedsSnapshot);
    }

    #[test]
    fn late_news_of_its_store_does_not_revive_a_replica_that_has_halted() {
        let damaged = Faulted(Fault::Damaged("a bad block".into()));
        let events =
            [StoreGivenUp(SnapshotCause::Trimmed), Halted("shut down".into()), Rescued, damaged];
        assert_eq!(state_after(events), ReplicaState::Halted);
    }
}

//! What becomes of restore points in the archive: labels, a split, a drop, and pruning.
//!
//! A point is taken to be what [`points`](crate::points) shows: the logs at one instant. There is a
//! parent shard and its child, which may be dropped as an instance is. A poll of the clocks gives bounds
//! around the true time, each of which may be off by any amount in its own direction. Pruning acts on
//! a floor that it worked out at any earlier time.

use stateright::{Model, Property, Representative};

use crate::require;

pub const NO_LATER_WRITE: &str = "a point is labelled no earlier than its instant";
pub const ONE_OWNER: &str = "a point has the child exactly if its parent has forked";
pub const NO_GAP: &str = "a kept point can be restored once its logs are shipped";
pub const KEPT: &str = "a point is deleted only once it is as old as it is to be kept";
pub const LAST_STAYS: &str = "once a point has been whole, one always is";
pub const DROP_IS_SAVED: &str =
    "a whole point has all that a shard had when its drop was asked for";

const PARENT: usize = 0;
const CHILD: usize = 1;
/// The length of each log.
const ENTRIES_MAX: [u8; 2] = [2, 1];
const KEEP: u8 = 1;

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Bounds {
    /// How often the true time moves on.
    #[arg(long, default_value_t = 1)]
    pub ticks: u8,
    #[arg(long, default_value_t = 2)]
    pub points: usize,
    /// Whether the child is made, and can be dropped.
    #[arg(long)]
    pub splits: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Weakening {
    LabelIsEarliest,
    ExpiresByLatest,
    LastWholeExpires,
    /// The floor is the newest point's.
    KeepsOnlyNewestSnapshot,
    /// A parent is pruned with no thought of a child that has no snapshot.
    ForgetsTheFork,
    /// A point has the child if the map lists it.
    ChildByTheMap,
    ChildNeedsSnapshot,
    DropsAtOnce,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Tick,
    Write {
        shard: usize,
    },
    MapChild,
    Fork,
    Ship {
        shard: usize,
    },
    Snapshot {
        shard: usize,
    },
    /// The poll's bounds are this far out.
    TakePoint {
        error: u8,
    },
    Expire {
        point: usize,
        error: u8,
    },
    FindFloors,
    Prune {
        shard: usize,
    },
    AskForDrop,
    Drop,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Shard {
    length: u8,
    /// The archive has the log from `pruned` to `shipped`.
    pruned: u8,
    shipped: u8,
    /// A bit for each position.
    snapshots: u8,
    /// What the pruner has found that it must keep.
    floor: Option<u8>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Point {
    instant: u8,
    label: u8,
    marks: [Option<u8>; 2],
    was_whole: bool,
    deleted_at: Option<u8>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    now: u8,
    shards: [Shard; 2],
    is_child_mapped: bool,
    /// The parent's length after that entry.
    fork: Option<u8>,
    /// The child's length when its drop was asked for.
    doomed_at: Option<u8>,
    is_dropped: bool,
    points: Vec<Point>,
}

impl Representative for State {
    fn representative(&self) -> Self {
        self.clone()
    }
}

impl Shard {
    fn snapshot_for(self, mark: u8) -> Option<u8> {
        (0..=mark).rfind(|at| self.snapshots >> at & 1 == 1)
    }
}

pub struct Archive {
    pub bounds: Bounds,
    pub weakening: Option<Weakening>,
}

impl Archive {
    fn is(&self, weakening: Weakening) -> bool {
        self.weakening == Some(weakening)
    }

    /// With no snapshot, the parent begins empty and the child from the fork.
    fn can_build(&self, state: &State, index: usize, mark: u8) -> bool {
        let shard = state.shards[index];
        let has_start = shard.snapshot_for(mark).is_some()
            || index == PARENT
            || !self.is(Weakening::ChildNeedsSnapshot)
                && state.fork.is_some_and(|fork| self.can_build(state, PARENT, fork));
        has_start && shard.pruned <= shard.snapshot_for(mark).unwrap_or(0) && mark <= shard.shipped
    }

    fn is_whole(&self, state: &State, point: &Point) -> bool {
        let can_build =
            |shard: usize| point.marks[shard].is_none_or(|mark| self.can_build(state, shard, mark));
        point.deleted_at.is_none() && can_build(PARENT) && can_build(CHILD)
    }

    fn take_point(&self, state: &mut State, error: u8) -> Option<()> {
        require(state.points.len() < self.bounds.points)?;
        let label = match self.weakening {
            Some(Weakening::LabelIsEarliest) => state.now.checked_sub(error)?,
            _ => state.now + error,
        };
        let has_child =
            state.fork.is_some() || self.is(Weakening::ChildByTheMap) && state.is_child_mapped;
        let [parent, child] = state.shards.map(|shard| Some(shard.length));
        let marks = [parent, child.filter(|_| has_child && !state.is_dropped)];
        state.points.push(Point {
            instant: state.now,
            label,
            marks,
            was_whole: false,
            deleted_at: None,
        });
        Some(())
    }

    /// Only the oldest, and only if a later one is whole.
    fn expire(&self, state: &mut State, index: usize, error: u8) -> Option<()> {
        require(state.points.iter().position(|it| it.deleted_at.is_none()) == Some(index))?;
        let now = match self.is(Weakening::ExpiresByLatest) {
            true => state.now + error,
            false => state.now.checked_sub(error)?,
        };
        let has_successor = state.points[index + 1..].iter().any(|it| self.is_whole(state, it));
        require(state.points[index].label + KEEP <= now)?;
        require(has_successor || self.is(Weakening::LastWholeExpires))?;
        state.points[index].deleted_at = Some(state.now);
        Some(())
    }

    fn find_floors(&self, state: &mut State) -> Option<()> {
        let mut kept = state.points.iter().filter(|it| it.deleted_at.is_none());
        let oldest = if self.is(Weakening::KeepsOnlyNewestSnapshot) {
            kept.next_back()
        } else {
            kept.next()
        };
        let [mut parent, child] = oldest?.marks;
        let needs_fork = child.is_some_and(|mark| state.shards[CHILD].snapshot_for(mark).is_none());
        if needs_fork && !self.is(Weakening::ForgetsTheFork) {
            parent = parent.min(state.fork);
        }
        (state.shards[PARENT].floor, state.shards[CHILD].floor) = (parent, child);
        Some(())
    }

    fn has_saved_doomed(&self, state: &State) -> bool {
        let has_all = |it: &&Point| it.marks[CHILD] >= state.doomed_at;
        state.points.iter().filter(has_all).any(|it| it.was_whole || self.is_whole(state, it))
    }

    fn take(&self, state: &mut State, step: Step) -> Option<()> {
        let runs = |shard| shard == PARENT || state.fork.is_some() && !state.is_dropped;
        match step {
            Step::Tick => {
                require(state.now < self.bounds.ticks)?;
                state.now += 1;
            }
            Step::Write { shard } => {
                require(runs(shard) && state.shards[shard].length < ENTRIES_MAX[shard])?;
                state.shards[shard].length += 1;
            }
            Step::MapChild => state.is_child_mapped = self.bounds.splits,
            Step::Fork => {
                require(state.is_child_mapped && state.fork.is_none())?;
                self.take(state, Step::Write { shard: PARENT })?;
                state.fork = Some(state.shards[PARENT].length);
            }
            Step::Ship { shard } => {
                require(runs(shard))?;
                state.shards[shard].shipped = state.shards[shard].length;
            }
            Step::Snapshot { shard } => {
                self.take(state, Step::Ship { shard })?;
                state.shards[shard].snapshots |= 1 << state.shards[shard].length;
            }
            Step::TakePoint { error } => self.take_point(state, error)?,
            Step::Expire { point, error } => self.expire(state, point, error)?,
            Step::FindFloors => self.find_floors(state)?,
            Step::Prune { shard } => {
                let shard = &mut state.shards[shard];
                shard.pruned = shard.snapshot_for(shard.floor.take()?)?;
                shard.snapshots &= u8::MAX << shard.pruned;
            }
            Step::AskForDrop => {
                require(runs(CHILD) && state.doomed_at.is_none())?;
                state.doomed_at = Some(state.shards[CHILD].length);
            }
            Step::Drop => {
                require(state.doomed_at.is_some())?;
                require(self.is(Weakening::DropsAtOnce) || self.has_saved_doomed(state))?;
                state.is_dropped = true;
            }
        }
        Some(())
    }

    fn has_no_gap(&self, state: &State) -> bool {
        let is_shipped = |it: &&Point| {
            it.marks.iter().zip(state.shards).all(|(&mark, shard)| mark <= Some(shard.shipped))
        };
        let mut kept = state.points.iter().filter(|it| it.deleted_at.is_none()).filter(is_shipped);
        kept.all(|it| self.is_whole(state, it))
    }
}

impl Model for Archive {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        steps.extend([
            Step::Tick,
            Step::MapChild,
            Step::Fork,
            Step::FindFloors,
            Step::AskForDrop,
            Step::Drop,
        ]);
        for shard in [PARENT, CHILD] {
            steps.extend([Step::Write { shard }, Step::Ship { shard }]);
            steps.extend([Step::Snapshot { shard }, Step::Prune { shard }]);
        }
        for error in 0..=1 {
            steps.push(Step::TakePoint { error });
            steps.extend((0..state.points.len()).map(|point| Step::Expire { point, error }));
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        self.take(&mut next, step)?;
        for index in 0..next.points.len() {
            next.points[index].was_whole |= self.is_whole(&next, &next.points[index]);
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NO_LATER_WRITE, |_, it: &State| {
                it.points.iter().all(|point| point.instant <= point.label)
            }),
            Property::always(ONE_OWNER, |_, it: &State| {
                let has_forked =
                    |point: &Point| it.fork.is_some() && it.fork <= point.marks[PARENT];
                let is_right = |point: &Point| match point.marks[CHILD] {
                    Some(_) => has_forked(point),
                    None => !has_forked(point) || it.is_dropped,
                };
                it.points.iter().all(is_right)
            }),
            Property::always(NO_GAP, Self::has_no_gap),
            Property::always(KEPT, |_, it: &State| {
                it.points
                    .iter()
                    .all(|point| point.deleted_at.is_none_or(|at| point.instant + KEEP <= at))
            }),
            Property::always(LAST_STAYS, |model: &Self, it: &State| {
                it.points.iter().all(|point| !point.was_whole)
                    || it.points.iter().any(|point| model.is_whole(it, point))
            }),
            Property::always(DROP_IS_SAVED, |model: &Self, it: &State| {
                !it.is_dropped || model.has_saved_doomed(it)
            }),
            Property::sometimes("a log is pruned after a point has expired", |_, it: &State| {
                it.shards[PARENT].pruned > 0
                    && it.points.iter().any(|point| point.deleted_at.is_some())
            }),
            Property::sometimes(
                "the child is dropped, if there is one",
                |model: &Self, it: &State| it.is_dropped == model.bounds.splits,
            ),
        ]
    }
}

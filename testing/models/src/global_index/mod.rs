//! A unique global index: writes from stale plans, its build, look-ups, expiry, drops, a split and a loss.
//!
//! There are two rows and two values. Shard `n` has row `n`, and the claim on value `n`. A transaction
//! is one step, as [`transactions`](crate::transactions) shows that it may be. A whole restore is a state
//! that the cluster once had, with no call under way. One that is behind is a loss, as a recovery is.

mod state;
mod steps;

use stateright::{Model, Property};

pub use self::state::State;
use self::state::{IDS, SHARDS, WRITERS};

pub const EXACT: &str = "a ready index has a claim for each row, and no other";
pub const UNIQUE: &str =
    "no write repeats a value from when the index is ready until it is dropped";
pub const TRUE_DUPLICATE: &str = "a write is refused as a duplicate only if it is one";
pub const TRUE_LOOK_UP: &str = "a look-up's answer was true at some moment of it";
pub const NO_GARBAGE: &str = "a shard keeps no claim of an index that it lacks";

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Bounds {
    #[arg(long, default_value_t = 3)]
    pub writes: u8,
    #[arg(long, default_value_t = 0)]
    pub look_ups: u8,
    #[arg(long, default_value_t = 0)]
    pub drops: u8,
    #[arg(long, default_value_t = 0)]
    pub losses: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Weakening {
    /// A row's shard does not compare a write's moves with its plan. So an import can go around the index.
    TrustsPlan,
    /// A claim is changed even if it is no longer as it was read.
    TrustsClaim,
    /// A write that finds no claim of its old value leaves that place out of its transaction.
    SkipsMissingClaim,
    /// A duplicate is reported from the claim as it was read.
    DuplicateUnconfirmed,
    /// The builder adds a claim without confirming the row.
    BuilderTrustsScan,
    /// An indexed row may have a time to live.
    AllowsTtl,
    /// The builder passes over a row that has one.
    BuilderPassesTtl,
    /// The child of a split counts as built.
    ChildIsBuilt,
    /// A look-up whose row no longer has the value answers that none has.
    LookUpGivesUp,
    /// A drop takes an index away while some shard still answers look-ups from it.
    DropsAtOnce,
    /// A shard that has heard of a drop goes on keeping its claims, though rows may no longer.
    DroppingKeepsClaims,
    /// A shard takes claims of an index that it lacks.
    TakesAnyClaim,
    /// A loss leaves the shard's indexes as they were.
    IgnoresLoss,
    /// An index that a shard hears of after a loss is trusted, though it is from before.
    TrustsLateIndex,
    /// An index that is built again takes new values meanwhile.
    RebuildTakesValues,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    /// With no plan: an import, an old client or a node with an old map.
    Write {
        row: usize,
        value: Option<usize>,
        has_ttl: bool,
    },
    Plan {
        writer: usize,
        row: usize,
        value: Option<usize>,
    },
    ReadClaims {
        writer: usize,
    },
    Commit {
        writer: usize,
    },
    /// One transaction gives this row's value to the other row.
    HandOver {
        row: usize,
    },
    Expire {
        row: usize,
    },
    Create,
    BeginDrop,
    Drop,
    Deliver {
        shard: usize,
    },
    Scan {
        row: usize,
    },
    Fill,
    NoteFilled,
    SeeFilled {
        shard: usize,
    },
    MakeReady,
    Split,
    Save {
        shard: usize,
    },
    Lose,
    Rebuild {
        shard: usize,
    },
    ReadEntry {
        value: usize,
    },
    ReadRow,
}

pub struct GlobalIndex {
    pub bounds: Bounds,
    pub weakening: Option<Weakening>,
}

impl Model for GlobalIndex {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::new(self.bounds)]
    }

    fn actions(&self, _: &State, steps: &mut Vec<Step>) {
        use Step::*;
        steps.extend([Create, BeginDrop, Drop, Fill, NoteFilled, MakeReady, Split, Lose, ReadRow]);
        for shard in 0..SHARDS {
            let (row, value) = (shard, shard);
            steps.extend([Deliver { shard }, SeeFilled { shard }, Save { shard }]);
            steps.extend([Rebuild { shard }, HandOver { row }, Expire { row }, Scan { row }]);
            steps.extend([ReadEntry { value }, Write { row, value: Some(0), has_ttl: true }]);
            for value in [None, Some(0), Some(1)] {
                steps.push(Write { row, value, has_ttl: false });
                steps.extend((0..WRITERS).map(|writer| Plan { writer, row, value }));
            }
        }
        steps.extend((0..WRITERS).flat_map(|writer| [ReadClaims { writer }, Commit { writer }]));
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = *state;
        self.take(&mut next, step)?;
        self.forget_dropping_claims(&mut next);
        next.show_truth_to_look_up();
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(EXACT, |_, it: &State| it.settled().is_none_or(|id| it.is_exact(id))),
            Property::always(UNIQUE, |_, it: &State| it.broken != Some(UNIQUE)),
            Property::always(TRUE_DUPLICATE, |_, it: &State| it.broken != Some(TRUE_DUPLICATE)),
            Property::always(TRUE_LOOK_UP, |_, it: &State| it.broken != Some(TRUE_LOOK_UP)),
            Property::always(NO_GARBAGE, |_, it: &State| {
                it.shards.iter().all(|shard| {
                    let own = shard.index.map(|index| index.definition.id);
                    (0..IDS).all(|id| Some(id) == own || shard.claims[id].is_none())
                })
            }),
            Property::sometimes(
                "the last index is ready, and has a row",
                |model: &Self, it: &State| {
                    let last = usize::from(model.bounds.drops + model.bounds.losses);
                    it.settled() == Some(last)
                        && it.shards.iter().any(|shard| shard.value.is_some())
                },
            ),
        ]
    }
}

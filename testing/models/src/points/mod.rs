//! How a restore point is taken: alert, stamp, strike and cut.
//!
//! There are two shards, and a child once shard 0 has forked. The map is one more log, whose changes
//! bear no stamp. An entry may take any time to commit. Its node may at any time have restarted, given
//! up waiting, or know only of an earlier point, so it may bear any stamp that the rules allow. A
//! shard's low position may be of any age, and a shard may never answer.
//!
//! A write depends on every write that was committed when it was made, since a client may have seen
//! that. The point must hold all that its writes depend on, except on shards that it marks as behind.
//! [`archive`](crate::archive) has what becomes of a point afterwards.

mod state;
mod steps;

use stateright::{Model, Property};

use self::state::{MAP, NODES, Stamp, State};

pub const NO_INVERSION: &str = "a point with a write has all that ended before that began";
pub const HAS_THE_PAST: &str = "a point has all that ended before it was asked for";
pub const WHOLE_WHEN_CALM: &str = "no shard is behind unless something fails";

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Bounds {
    #[arg(long, default_value = "two-shards")]
    pub scene: Scene,
    /// Earlier points are there only to leave stamps and messages behind.
    #[arg(long, default_value_t = 1)]
    pub points: u8,
    /// Nothing fails, and the taker waits for every node.
    #[arg(long)]
    pub is_calm: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Scene {
    TwoShards,
    /// The same, with one more write.
    LongerLogs,
    ChangeOfTheMap,
    /// Its first write forks shard 0.
    Split,
}

impl Scene {
    /// The log of each write. They are made in this order, and commit in any.
    fn writes(self) -> &'static [usize] {
        match self {
            Self::TwoShards => &[0, 1, 0],
            Self::LongerLogs => &[0, 1, 0, 0],
            Self::ChangeOfTheMap => &[0, MAP, 1],
            Self::Split => &[0, state::CHILD, MAP, 1],
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Weakening {
    CutAtLow,
    CutAtHigh,
    /// One "not yet" serves the entries that are made after it too.
    AnswerServesLaterEntries,
    UnstampedCountsAsBefore,
    UnstampedCountsAsAfter,
    StampNamesNoPoint,
    HighWithoutBarrier,
    LowAfterTheInstant,
    /// The cut goes past other entries, to the last that is stamped as before.
    CutAtLastBefore,
    NotYetWhileMapIsRead,
    StruckBeforeMapIsRead,
    /// A node answers the alert while its unstamped entries are still on their way.
    ReportsAtOnce,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Make { write: usize, node: usize },
    Send { write: usize, stamp: Stamp },
    Commit { write: usize },
    Open,
    Alert { node: usize },
    Report { node: usize },
    RaiseLow { shard: usize },
    HoldReplies,
    ReadMap,
    Strike,
    Cut { shard: usize, high: usize },
    GiveUpOn { shard: usize },
}

pub struct Points {
    pub bounds: Bounds,
    pub weakening: Option<Weakening>,
}

impl Model for Points {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        let nodes = 0..if self.bounds.is_calm { NODES } else { 1 };
        for write in 0..self.bounds.scene.writes().len() {
            steps.extend(nodes.clone().map(|node| Step::Make { write, node }));
            steps.extend(
                self.stamps(state, write).into_iter().map(|stamp| Step::Send { write, stamp }),
            );
            steps.push(Step::Commit { write });
        }
        steps.extend(nodes.flat_map(|node| [Step::Alert { node }, Step::Report { node }]));
        steps.extend([Step::Open, Step::HoldReplies, Step::ReadMap, Step::Strike]);
        for shard in 0..MAP {
            steps.extend([Step::RaiseLow { shard }, Step::GiveUpOn { shard }]);
            steps.extend((0..=state.logs[shard].len()).map(|high| Step::Cut { shard, high }));
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        self.take(&mut next, step).map(|()| next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NO_INVERSION, |_, it: &State| it.needed() & it.lacked() == 0),
            Property::always(HAS_THE_PAST, |_, it: &State| it.promised & it.lacked() == 0),
            Property::always(WHOLE_WHEN_CALM, |model: &Self, it: &State| {
                !(model.bounds.is_calm && it.has_shard_behind())
            }),
            Property::sometimes(
                "a shard is behind, if anything may fail",
                |model: &Self, it: &State| model.bounds.is_calm || it.has_shard_behind(),
            ),
            Property::sometimes("a point has some writes and lacks others", |_, it: &State| {
                it.held() != 0 && it.lacked() != 0
            }),
        ]
    }
}

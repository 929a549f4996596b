//! Transactions across shards: Prepare, Decide, Finish, Resolve and Forget, with a split and a restore point.
//!
//! A shard is a state machine that takes one entry at a time. A message may come at any time or never, so a
//! coordinator may die at any step. Finish, Resolve and Forget may come any number of times.
//!
//! In every state the cluster is also crashed and tidied up, and its rows must then be those of a serial
//! history. The same goes for a restore of the point, against the calls before its instant.

mod apply;
mod judge;
mod state;
mod steps;

use std::sync::OnceLock;

use stateright::{Model, Property};

use self::judge::{Judge, PARTITIONS, Transaction, Values, written};
use self::state::{CHILD, Entry, Shards, State, owner};
use self::steps::Step;

pub const SERIALIZABLE: &str =
    "every answer fits a serial order that keeps real time, and a retry gets the first";
pub const WHOLE_AFTER_CRASH: &str = "after a crash, the rows are those of a serial history";
pub const WHOLE_AFTER_RESTORE: &str =
    "restored rows are those of a serial history of the calls before the instant";

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Bounds {
    #[arg(long, default_value = "retry")]
    pub scene: Scene,
    /// How many more times a Prepare or a Decide may be applied.
    #[arg(long, default_value_t = 1)]
    pub repeats: u8,
    #[arg(long, default_value_t = 1)]
    pub plain_writes: u8,
    /// The partition that a split gives away: 0 or 1.
    #[arg(long)]
    pub split: Option<usize>,
    #[arg(long)]
    pub has_waiting_reads: bool,
    #[arg(long)]
    pub has_point: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Scene {
    /// Two attempts at one transaction of two parts. Attempts may overlap.
    Retry,
    ConditionalRetry,
    /// Each decides where the other holds.
    Crossed,
    RetryAgainstRival,
    RetryOfThreeParts,
    ThreePartsAgainstTwo,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Weakening {
    ReadIgnoresIntent,
    /// It finds no record, and answers from its first view.
    ReadTrustsNoRecord,
    WriteIgnoresIntent,
    DecideIgnoresIntent,
    ResolveRaisesNoFloor,
    HolderAbortsOnTimeout,
    RejectionBypassesSession,
    RetryCommitsOnFirstAnswer,
    AbortAfterUnansweredDecide,
    CommitNamesNoPosition,
    ForgetBeforeFinishes,
    ParentAnswersForChild,
    ChildStartsWithNoFloor,
    ShardsCutAtWill,
}

pub struct Transactions {
    pub bounds: Bounds,
    pub weakening: Option<Weakening>,
}

impl Scene {
    const COUNT: usize = Self::ThreePartsAgainstTwo as usize + 1;

    fn transactions(self) -> &'static [Transaction] {
        const fn on(parts: &'static [usize], if_unwritten: Option<usize>) -> Transaction {
            Transaction { parts, if_unwritten }
        }
        match self {
            Self::Retry => const { &[on(&[0, 1], None)] },
            Self::ConditionalRetry => const { &[on(&[0, 1], Some(1))] },
            Self::Crossed => const { &[on(&[0, 1], None), on(&[1, 0], None)] },
            Self::RetryAgainstRival => const { &[on(&[0, 1], Some(1)), on(&[1, 0], Some(1))] },
            Self::RetryOfThreeParts => const { &[on(&[0, 1, 2], Some(2))] },
            Self::ThreePartsAgainstTwo => const { &[on(&[0, 1, 2], None), on(&[2, 1], None)] },
        }
    }

    /// The transaction of each.
    fn attempts(self) -> &'static [usize] {
        match self {
            Self::Retry | Self::ConditionalRetry | Self::RetryOfThreeParts => &[0, 0],
            Self::Crossed | Self::ThreePartsAgainstTwo => &[0, 1],
            Self::RetryAgainstRival => &[0, 0, 1],
        }
    }
}

impl Transactions {
    /// It only remembers what it has worked out, so all searches of a scene share one.
    fn judge(&self) -> &'static Judge {
        static JUDGES: [OnceLock<Judge>; Scene::COUNT] = [const { OnceLock::new() }; Scene::COUNT];
        JUDGES[self.bounds.scene as usize]
            .get_or_init(|| Judge::new(self.bounds.scene.transactions()))
    }

    /// Every process dies, every message is lost, and each intent is then resolved.
    fn tidied(&self, shards: &Shards) -> Option<Values> {
        let mut values = [0; PARTITIONS];
        for (partition, value) in values.iter_mut().enumerate() {
            let shard = shards[owner(shards, partition)?];
            *value = shard.value;
            let Some((attempt, position)) = shard.intent else { continue };
            let (id, transaction) = self.of(attempt);
            let record = shards[owner(shards, transaction.parts[0])?].records[attempt as usize];
            if record.is_some_and(|it| it[partition] == position) {
                *value = written(*value, id);
            }
        }
        Some(values)
    }

    fn is_restore_whole(&self, state: &State) -> bool {
        let Some((point, shards)) = state.point.as_ref().zip(state.restored()) else { return true };
        self.tidied(&shards).is_some_and(|values| {
            // The weakened cut has no instant, so it gets the benefit of every later call too.
            let is_excused =
                self.is(Weakening::ShardsCutAtWill) && self.judge().allows(state.past, values);
            is_excused || self.judge().allows(point.past, values)
        })
    }
}

impl Model for Transactions {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let Bounds { repeats, plain_writes, split, .. } = self.bounds;
        let mut state = State { repeats, plain_writes, ..State::default() };
        for (partition, shard) in state.shards[..PARTITIONS].iter_mut().enumerate() {
            (shard.partition, shard.owns) = (Some(partition as u8), true);
        }
        split.inspect(|_| state.send(Entry::Fork));
        vec![state]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        if !state.was_answered_wrongly {
            self.offer(state, steps);
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        self.take(&mut next, step).filter(|()| next != *state).map(|()| next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SERIALIZABLE, |_, it: &State| !it.was_answered_wrongly),
            Property::always(WHOLE_AFTER_CRASH, |model: &Self, it: &State| {
                model.tidied(&it.shards).is_some_and(|values| model.judge().allows(it.past, values))
            }),
            Property::always(WHOLE_AFTER_RESTORE, Self::is_restore_whole),
            Property::sometimes("a part is left to be finished", |model: &Self, it: &State| {
                let shards = it.restored().unwrap_or(it.shards);
                let is_behind = |values: Values| shards[1].owns && values[1] > shards[1].value;
                it.point.is_some() == model.bounds.has_point
                    && model.tidied(&shards).is_some_and(is_behind)
            }),
            Property::sometimes(
                "a child shard has an intent or a record",
                |model: &Self, it: &State| {
                    let child = it.shards[CHILD];
                    model.bounds.split.is_none()
                        || child.intent.is_some()
                        || child.records.iter().any(Option::is_some)
                },
            ),
        ]
    }
}

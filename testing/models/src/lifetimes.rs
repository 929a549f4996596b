//! Times to live, which count from a poll of the wall clocks and end by the log's time.
//!
//! The vote is taken as proved (`time/vote.rs`): a poll's earliest is at most what most clocks show, and its
//! latest at least that. But a poll may be of any age when its entry lands, and entries land in any order.
//!
//! - A lifetime counts from the latest bound of a poll that began after its command was made. That is the
//!   command's own poll, or any later one that began after its entry.
//! - The log's time follows the earliest bounds through a *lead*: a line from one wall time and one log time,
//!   which rises more slowly than the clocks until they have caught up.
//! - Any node may pause the log's time, with no proof. A poll that began after the pause draws a new line,
//!   from the latest bound of all entries since. Earlier polls' earliest bounds are void from then on.
//! - Under a lead, a node that sees the clocks step forward must ask for a pause.

use stateright::{Model, Property, Representative};

use crate::require;

pub const NEVER_EARLY: &str = "no time to live, of any length, ends early";
pub const NEVER_AHEAD: &str = "the log's time is not ahead, unless most clocks were";

const START: u8 = 4;
/// Of most clocks, while they are wrong.
const ERROR: i8 = 3;

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Bounds {
    #[arg(long, value_enum, default_value_t = Clocks::Right)]
    pub clocks: Clocks,
    /// How many steps the true time takes.
    #[arg(long, default_value_t = 3)]
    pub steps: u8,
}

/// What most of the wall clocks do. They end up right.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Clocks {
    Right,
    StartAhead,
    StartBehind,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Weakening {
    /// A command counts from a poll that began before it was made.
    CommandUsesAnOldPoll,
    /// A lifetime counts from the earliest bound.
    CountsFromEarliest,
    /// An entry with no poll is dated by a poll that began before it.
    AnyPollDates,
    /// A poll that began before the pause may end it.
    OldPollEndsPause,
    /// The new line starts at that poll's latest bound, whatever came during the pause.
    PauseForgetsEntries,
    /// A poll from before the new line moves the time along it.
    OldPollCountsAfterPause,
    /// A step of the clocks under a lead counts as time that has passed.
    StepCountsAsTime,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    TimePasses,
    ClocksAreCorrected,
    Poll { node: usize, early_by: u8, late_by: u8, lags: bool },
    MakeCommand,
    LandCommandWithoutPoll,
    LandCommand { node: usize },
    LandTick { node: usize },
    LandPause { node: usize },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
struct Poll {
    earliest: u8,
    latest: u8,
    error: i8,
    /// Whether it began after the command was made, or has landed if it has.
    is_after_command: bool,
    /// Whether its node had applied the last start or end of a pause, when it began.
    is_after_change: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Lead {
    wall: u8,
    time: u8,
    is_paused: bool,
    /// Of the clocks that drew the line. A node knows a change of it by its steady clock.
    error: i8,
}

impl Lead {
    /// It shrinks by half of the time that passes, where the real one takes a sixteenth.
    fn time_at(self, wall: u8) -> u8 {
        let passed = if self.is_paused { 0 } else { wall.saturating_sub(self.wall) };
        wall.max(self.time + passed / 2)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Lifetime {
    #[default]
    Unmade,
    Made,
    Undated,
    CountsFrom(u8),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    truth: u8,
    error: i8,
    polls: [Option<Poll>; 2],
    now: u8,
    lead: Lead,
    lifetime: Lifetime,
    made: u8,
}

impl State {
    fn change_lead(&mut self, lead: Lead) {
        self.lead = lead;
        self.polls.iter_mut().flatten().for_each(|poll| poll.is_after_change = false);
    }

    fn set_lifetime(&mut self, lifetime: Lifetime) {
        self.lifetime = lifetime;
        self.polls.iter_mut().flatten().for_each(|poll| poll.is_after_command = false);
    }

    /// No promise is made while a poll of clocks that were ahead may still move the time.
    fn is_covered(&self) -> bool {
        let may_count = |poll: &Poll| poll.error > 0 && poll.is_after_change;
        self.error == 0 && !self.polls.iter().flatten().any(may_count)
    }
}

impl Representative for State {
    fn representative(&self) -> Self {
        let mut state = *self;
        state.polls.sort();
        state
    }
}

pub struct Lifetimes {
    pub bounds: Bounds,
    pub weakening: Option<Weakening>,
}

impl Lifetimes {
    fn is(&self, weakening: Weakening) -> bool {
        self.weakening == Some(weakening)
    }

    /// Applies an entry's header, and returns the latest that its poll can have begun, in the log's time.
    fn land(&self, state: &mut State, poll: Poll, asks_for_pause: bool) -> u8 {
        let Lead { wall, is_paused, error, .. } = state.lead;
        let is_under_lead = state.lead.time_at(poll.earliest) > poll.earliest;
        let has_stepped = is_under_lead && poll.error > error;
        if is_paused {
            let wall = match self.is(Weakening::PauseForgetsEntries) {
                true => poll.latest,
                false => wall.max(poll.latest),
            };
            state.lead.wall = wall;
            if poll.is_after_change || self.is(Weakening::OldPollEndsPause) {
                state.change_lead(Lead { is_paused: false, error: poll.error, ..state.lead });
            }
        } else if poll.is_after_change || self.is(Weakening::OldPollCountsAfterPause) {
            if asks_for_pause || (has_stepped && !self.is(Weakening::StepCountsAsTime)) {
                let (wall, time) = (poll.latest, state.now);
                state.change_lead(Lead { wall, time, is_paused: true, error: 0 });
            } else {
                state.now = state.now.max(state.lead.time_at(poll.earliest));
            }
        }
        let is_weak = self.is(Weakening::CountsFromEarliest);
        let latest =
            state.now.max(state.lead.time_at(if is_weak { poll.earliest } else { poll.latest }));
        let dates = poll.is_after_command || self.is(Weakening::AnyPollDates);
        state.lifetime = match state.lifetime {
            Lifetime::Undated if dates => Lifetime::CountsFrom(latest),
            Lifetime::CountsFrom(start) if poll.is_after_command => {
                Lifetime::CountsFrom(start.min(latest))
            }
            other => other,
        };
        latest
    }
}

impl Model for Lifetimes {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let error = match self.bounds.clocks {
            Clocks::Right => 0,
            Clocks::StartAhead => ERROR,
            Clocks::StartBehind => -ERROR,
        };
        vec![State { truth: START, now: START, error, ..State::default() }]
    }

    fn actions(&self, _: &State, steps: &mut Vec<Step>) {
        steps.extend([Step::TimePasses, Step::ClocksAreCorrected]);
        steps.extend([Step::MakeCommand, Step::LandCommandWithoutPoll]);
        for node in 0..2 {
            let polls = [(0, 0, false), (1, 0, false), (0, 1, false), (0, 0, true)];
            steps.extend(polls.map(|(early_by, late_by, lags)| Step::Poll {
                node,
                early_by,
                late_by,
                lags,
            }));
            steps.extend([Step::LandCommand { node }, Step::LandTick { node }]);
            steps.push(Step::LandPause { node });
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut state = *state;
        match step {
            Step::TimePasses => {
                require(state.truth < START + self.bounds.steps)?;
                state.truth += 1;
            }
            Step::ClocksAreCorrected => {
                require(state.error != 0)?;
                state.error = 0;
            }
            Step::Poll { node, early_by, late_by, lags } => {
                let shown = state.truth.saturating_add_signed(state.error);
                state.polls[node] = Some(Poll {
                    earliest: shown - early_by,
                    latest: shown + late_by,
                    error: state.error,
                    is_after_command: true,
                    is_after_change: !lags,
                });
            }
            Step::MakeCommand => {
                require(state.lifetime == Lifetime::Unmade && state.is_covered())?;
                state.made = state.truth;
                state.set_lifetime(Lifetime::Made);
            }
            Step::LandCommandWithoutPoll => {
                require(state.lifetime == Lifetime::Made)?;
                state.set_lifetime(Lifetime::Undated);
            }
            Step::LandCommand { node } => {
                let poll = state.polls[node]?;
                require(state.lifetime == Lifetime::Made)?;
                require(poll.is_after_command || self.is(Weakening::CommandUsesAnOldPoll))?;
                let start = self.land(&mut state, poll, false);
                state.set_lifetime(Lifetime::CountsFrom(start));
            }
            Step::LandTick { node } | Step::LandPause { node } => {
                let poll = state.polls[node]?;
                self.land(&mut state, poll, step == Step::LandPause { node });
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NEVER_EARLY, |_, state: &State| match state.lifetime {
                Lifetime::CountsFrom(start) => {
                    state.now.saturating_sub(start) <= state.truth - state.made
                }
                _ => true,
            }),
            Property::always(NEVER_AHEAD, |model: &Self, state: &State| {
                model.bounds.clocks == Clocks::StartAhead || state.now <= state.truth
            }),
            Property::sometimes(
                "a lifetime runs, under a lead if there can be one",
                |model: &Self, state: &State| {
                    let runs =
                        matches!(state.lifetime, Lifetime::CountsFrom(start) if state.now > start);
                    runs && (model.bounds.clocks != Clocks::StartAhead || state.now > state.truth)
                },
            ),
            Property::sometimes("any lead has shrunk", |model: &Self, state: &State| {
                let Lead { wall, time, is_paused, .. } = state.lead;
                let shown = state.truth.saturating_add_signed(state.error);
                let has_shrunk = state.now > time && state.now + wall < time + shown;
                model.bounds.clocks == Clocks::Right || (time > wall && !is_paused && has_shrunk)
            }),
        ]
    }
}

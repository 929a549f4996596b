//! The lease: reads from the holder's own store, while any replica appends and any shows writes.
//!
//! The latest `Claim` in the log holds the lease. Nobody else applies an entry after a claim until
//! some replica has announced applying that entry, or the claim has been waited out.
//!
//! A replica is taken to show an entry the moment it applies it: by a reply, a watch event or a
//! read. Every store is a prefix of one log, so reads are linearizable exactly when each sees all
//! the writes that anyone had shown before it arrived.

mod apply;
mod clock;
mod read;
mod state;

use stateright::{Model, Property};

use state::{Position, Read, State};

pub const LINEARIZABLE: &str = "a read sees every write shown before it arrived";

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Bounds {
    #[arg(long, default_value_t = 3)]
    pub replicas: usize,
    #[arg(long, default_value_t = 3)]
    pub entries: u8,
    #[arg(long, default_value_t = 1)]
    pub restarts: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Weakening {
    /// Replicas apply whatever is committed.
    FollowersDoNotWait,
    /// A replica applies a claim and the entry after it together, with no wait between.
    RunCrossesClaim,
    /// A restarted replica takes the claims that it replays to be long over.
    RestartSkipsWait,
    /// The holder times its lease from when it applied the claim.
    TimedFromApply,
    /// The holder times its lease from its latest proposal, whichever claim it has applied.
    TimedFromLatestProposal,
    /// Replicas wait exactly as long as the lease lasts.
    NoMargin,
    /// A claim counts once it is committed.
    ClaimCountsBeforeApply,
    /// A replica announces an entry that it is about to apply.
    AnnounceBeforeApply,
    /// The holder announces a rival's claim or a release, and drops its lease afterwards.
    AnnounceBeforeDrop,
    /// A read uses a clock reading from before it arrived.
    ClockBeforeArrival,
    /// A read looks at the store first, and at the lease afterwards.
    StoreBeforeLease,
    /// A read that has checked the lease goes on after the replica reloads an older store.
    ReadOutlivesStore,
    /// A claim names a node, not a boot.
    LeaseSurvivesRestart,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Claim { replica: usize },
    Release,
    Write,
    Apply { replica: usize },
    InstallSnapshot { replica: usize, position: Position },
    UpdateLease { replica: usize },
    Announce { replica: usize },
    Restart { replica: usize, position: Position },
    Tick,
    ClockGains { replica: usize },
    Read { replica: usize, action: read::Action },
}

pub struct Lease {
    pub bounds: Bounds,
    pub weakening: Option<Weakening>,
}

impl Lease {
    fn has(&self, weakening: Weakening) -> bool {
        self.weakening == Some(weakening)
    }
}

impl Model for Lease {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::new(self.bounds)]
    }

    fn actions(&self, _: &State, steps: &mut Vec<Step>) {
        steps.extend([Step::Release, Step::Write, Step::Tick]);
        for replica in 0..self.bounds.replicas {
            steps.extend([
                Step::Claim { replica },
                Step::Apply { replica },
                Step::UpdateLease { replica },
                Step::Announce { replica },
                Step::ClockGains { replica },
            ]);
            for position in 0..=self.bounds.entries {
                steps.push(Step::InstallSnapshot { replica, position });
                steps.push(Step::Restart { replica, position });
            }
            steps.extend(self.read_order().map(|action| Step::Read { replica, action }));
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = *state;
        let state = &mut next;
        match step {
            Step::Claim { replica } => self.claim(state, replica),
            Step::Release => self.append(state, state::Entry::Release),
            Step::Write => self.append(state, state::Entry::Write),
            Step::Apply { replica } => self.apply(state, replica),
            Step::InstallSnapshot { replica, position } => self.install(state, replica, position),
            Step::UpdateLease { replica } => self.update_lease(state, replica),
            Step::Announce { replica } => self.announce(state, replica),
            Step::Restart { replica, position } => self.restart(state, replica, position),
            Step::Tick => self.tick(state),
            Step::ClockGains { replica } => self.gain(state, replica),
            Step::Read { replica, action } => self.read(state, replica, action),
        }?;
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(LINEARIZABLE, |_, state: &State| {
                state.answers().all(|Read { needed, seen, .. }| seen >= needed)
            }),
            Property::sometimes("the holder reads a write", |_, state: &State| {
                state.answers().any(|read| read.needed > 0)
            }),
        ]
    }
}

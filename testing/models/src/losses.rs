//! Which disks a refounding of the MetaStore counts as lost, however many are harmed.
//!
//! [`lives`](crate::lives) shows that nothing is lost while only a minority has forgotten. Here any
//! number may, and each is noticed. The store must then wait, unless every disk was put back.

use stateright::{Model, Property, Representative};

use crate::quorum::{MAJORITY, SERVERS};
use crate::set::Set;
use crate::{require, spend};

pub const NO_UNASKED_LOSS: &str = "a write is given up only if every disk was put back";

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Bounds {
    /// Restarts on an old or an empty disk.
    #[arg(long, default_value_t = 6)]
    pub harms: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Weakening {
    /// An emptied member counts as sound once it has the start of the log.
    PartialIsSound,
    /// It counts as one that was put back.
    PartialIsPutBack,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Wipe { member: usize },
    PutBack { member: usize },
    CopyStart { member: usize },
    CatchUp { member: usize },
    Refound { silent: Set },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Disk {
    HasWrite,
    Behind,
    Empty,
    Partial,
    PutBack,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct State {
    disks: [Disk; SERVERS],
    /// Whether the seed has the write, once there is one.
    seed_has_write: Option<bool>,
    harms: u8,
}

impl Representative for State {
    fn representative(&self) -> Self {
        let mut sorted = *self;
        sorted.disks.sort();
        sorted
    }
}

pub struct Losses {
    pub bounds: Bounds,
    pub weakening: Option<Weakening>,
}

impl Losses {
    fn as_surveyed(&self, disk: Disk) -> Disk {
        match (disk, self.weakening) {
            (Disk::Partial, Some(Weakening::PartialIsSound)) => Disk::Behind,
            (Disk::Partial, Some(Weakening::PartialIsPutBack)) => Disk::PutBack,
            _ => disk,
        }
    }

    /// By the rule of `resume`, which allows all that happens unasked.
    fn refound(&self, state: &State, silent: Set) -> Option<bool> {
        let answering = (0..SERVERS).filter(|&member| !silent.contains(member as u8));
        let disks = Vec::from_iter(answering.map(|member| self.as_surveyed(state.disks[member])));
        let sound = disks.iter().filter(|it| matches!(it, Disk::HasWrite | Disk::Behind)).count();
        require(sound >= MAJORITY || disks == [Disk::PutBack; SERVERS])?;
        Some(disks.contains(&Disk::HasWrite))
    }
}

impl Model for Losses {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let mut disks = [Disk::Behind; SERVERS];
        disks[..MAJORITY].fill(Disk::HasWrite);
        vec![State { disks, seed_has_write: None, harms: self.bounds.harms }]
    }

    fn actions(&self, _: &State, steps: &mut Vec<Step>) {
        for member in 0..SERVERS {
            steps.extend([Step::Wipe { member }, Step::PutBack { member }]);
            steps.extend([Step::CopyStart { member }, Step::CatchUp { member }]);
        }
        steps.extend(Set::subsets(SERVERS).map(|silent| Step::Refound { silent }));
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        require(state.seed_has_write.is_none())?;
        let mut next = *state;
        match step {
            Step::Wipe { member } => {
                spend(&mut next.harms)?;
                next.disks[member] = Disk::Empty;
            }
            Step::PutBack { member } => {
                spend(&mut next.harms)?;
                next.disks[member] = Disk::PutBack;
            }
            Step::CopyStart { member } => {
                require(next.disks[member] == Disk::Empty)?;
                next.disks[member] = Disk::Partial;
            }
            Step::CatchUp { member } => {
                require(next.disks.contains(&Disk::HasWrite))?;
                next.disks[member] = Disk::HasWrite;
            }
            Step::Refound { silent } => next.seed_has_write = Some(self.refound(state, silent)?),
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NO_UNASKED_LOSS, |_, it: &State| {
                it.seed_has_write != Some(false) || it.disks == [Disk::PutBack; SERVERS]
            }),
            Property::sometimes("a store that was put back goes on", |_, it: &State| {
                it.seed_has_write == Some(false)
            }),
        ]
    }
}

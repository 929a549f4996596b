//! The shards, the messages on their way, and what clients have been told.

use stateright::Representative;

use super::judge::{Answer, PARTITIONS, Past, TRANSACTIONS, Value, Values};

/// Partition `p` begins on shard `p`, and this one is the child of a split.
pub const CHILD: usize = PARTITIONS;
pub const ATTEMPTS: usize = 3;

/// Where each part's intent was prepared. Only equality matters, so it is 1, 2, ... in an attempt.
pub type Positions = [u8; PARTITIONS];
pub type Shards = [Shard; CHILD + 1];

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub struct Shard {
    /// The one partition that it has rows of, and whether it still owns that.
    pub partition: Option<u8>,
    pub owns: bool,
    pub value: Value,
    /// The attempt and the position.
    pub intent: Option<(u8, u8)>,
    pub records: [Option<Positions>; ATTEMPTS],
    /// A bit for each attempt that is under the floor.
    pub floor: u8,
    /// The sessions layer: each transaction's first answer, and whose attempt that was.
    pub answers: [Option<(Answer, u8)>; TRANSACTIONS],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Entry {
    Prepare {
        attempt: u8,
        part: u8,
    },
    /// `None` carries a part's rejection.
    Decide {
        attempt: u8,
        votes: Option<(Positions, Values)>,
    },
    /// Position 0 stands for any.
    Finish {
        attempt: u8,
        part: u8,
        position: u8,
        commits: bool,
    },
    Resolve {
        attempt: u8,
        part: u8,
        position: u8,
    },
    Forget {
        attempt: u8,
    },
    Fork,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub enum Coordinator {
    #[default]
    Unborn,
    Preparing(Positions, Values),
    Deciding(Option<Positions>),
    Gone,
}

#[derive(Clone, Debug, Hash, PartialEq)]
pub struct Point {
    pub past: Past,
    /// Each shard as the point has it, once its log has passed the cut.
    pub shards: [Option<Shard>; CHILD + 1],
}

#[derive(Clone, Debug, Default, Hash, PartialEq)]
pub struct State {
    pub(super) shards: Shards,
    /// Each with whether it was made before the point's instant.
    pub(super) sent: Vec<(Entry, bool)>,
    pub(super) coordinators: [Coordinator; ATTEMPTS],
    pub(super) prepared: [u8; ATTEMPTS],
    /// Parts that have answered a commit's Finish, a bit each.
    pub(super) finished: [u8; ATTEMPTS],
    /// Attempts with a Decide that has had no answer, beside the one that will be answered.
    pub(super) unanswered: u8,
    pub(super) answers: [Option<Answer>; TRANSACTIONS],
    pub(super) repeats: u8,
    pub(super) plain_writes: u8,
    /// A read's partition, the intent that it met, and whether it has since found no record of that.
    pub(super) reader: Option<(u8, (u8, u8), bool)>,
    /// Only a weakening keeps what that read saw first.
    pub(super) first_seen: Value,
    pub(super) point: Option<Point>,
    pub(super) past: Past,
    /// An answer has fitted no serial history, or has differed from the first.
    pub(super) was_answered_wrongly: bool,
}

impl Entry {
    /// The others may come any number of times, and no coordinator waits for their answers.
    pub fn is_write(self) -> bool {
        matches!(self, Self::Prepare { .. } | Self::Decide { .. })
    }
}

impl State {
    pub(super) fn send(&mut self, entry: Entry) {
        if let Err(at) = self.sent.binary_search_by_key(&entry, |it| it.0) {
            self.sent.insert(at, (entry, self.point.is_none()));
        }
    }

    pub(super) fn restored(&self) -> Option<Shards> {
        let point = self.point.as_ref()?;
        Some(std::array::from_fn(|at| point.shards[at].unwrap_or(self.shards[at])))
    }
}

pub fn owner(shards: &Shards, partition: usize) -> Option<usize> {
    shards.iter().position(|it| it.owns && it.partition == Some(partition as u8))
}

impl Representative for State {
    fn representative(&self) -> Self {
        self.clone()
    }
}

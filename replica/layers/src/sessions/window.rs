//! The answers that one session may still ask for again.
//!
//! A window is stored as one row. If it has many answers from before, then a fold adds a row with
//! only the new ones, and the rows are made one again once half of what they hold is waste.

use bytes::Bytes;
use serde::{Deserialize, Serialize, Serializer};
use smallvec::SmallVec;

use super::by_request::ByRequest;
use super::id::Once;

/// What keeping an answer costs besides its own bytes.
const ANSWER_OVERHEAD: usize = 64;
/// To write this much again costs about what a further row does.
const ROW_OVERHEAD: usize = 4 << 10;

/// A copy of an answer. Most fit inline, which costs less than sharing the original would.
#[derive(Deserialize)]
#[serde(from = "Bytes")]
pub(super) struct Kept(SmallVec<[u8; 16]>);

impl<T: AsRef<[u8]>> From<T> for Kept {
    fn from(answer: T) -> Self {
        Self(SmallVec::from_slice(answer.as_ref()))
    }
}

impl Serialize for Kept {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.serialize_bytes(&self.0)
    }
}

/// What tells a retry from another write under the same ID. Zero is unknown, and matches any.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Digests {
    pub(super) command: u64,
    pub(super) sender: u64,
}

pub(super) fn differ(one: u64, other: u64) -> bool {
    one != other && one != 0 && other != 0
}

pub(super) struct Answer {
    /// The digest of what it answers.
    pub command: u64,
    kept: Kept,
    is_in_row: bool,
}

impl Answer {
    pub fn bytes(&self) -> &[u8] {
        &self.kept.0
    }

    fn weight(&self) -> usize {
        self.bytes().len() + ANSWER_OVERHEAD
    }
}

#[derive(Default)]
pub(super) struct Window {
    /// Requests below this may have been applied, and their answers are gone.
    pub closed_below: u64,
    /// A number from `closed_below` up that is not here was never applied.
    answers: ByRequest<Answer>,
    pub weight: usize,
    /// The digest of the first that was known.
    pub sender: u64,
    /// How many it has in the store, and their weight with their overhead.
    pub rows: u32,
    rows_weight: usize,
}

/// A window or an addition to one, as the store has it.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Row {
    closed_below: u64,
    answers: Vec<(u64, Kept)>,
    weight: usize,
    /// One for each answer, or none if all are unknown.
    commands: Vec<u64>,
    sender: u64,
}

impl Window {
    pub fn answer(&self, request: u64) -> Option<&Answer> {
        self.answers.get(request)
    }

    /// Its answers, and itself.
    pub fn items(&self) -> usize {
        self.answers.len() + 1
    }

    pub fn has_answer_below(&self, request: u64) -> bool {
        self.answers.lowest().is_some_and(|lowest| lowest < request)
    }

    /// Keeps an answer, then drops the settled ones, and the lowest of the rest down to `room`.
    pub fn keep(&mut self, once: Once, digests: Digests, kept: Kept, room: usize) {
        if self.sender == 0 {
            self.sender = digests.sender;
        }
        self.insert(once.request, Answer { command: digests.command, kept, is_in_row: false });
        self.close(once.settled_below, room);
    }

    fn insert(&mut self, request: u64, answer: Answer) {
        self.weight += answer.weight();
        self.answers.insert(request, answer);
    }

    fn close(&mut self, below: u64, room: usize) {
        self.closed_below = self.closed_below.max(below);
        while let Some(lowest) = self.answers.lowest()
            && (lowest < self.closed_below || self.weight > room)
            && let Some(answer) = self.answers.pop_lowest()
        {
            self.closed_below = self.closed_below.max(lowest + 1);
            self.weight -= answer.weight();
        }
    }

    /// Whether to write it whole is hardly more than to write its new answers.
    pub fn is_mostly_new(&mut self) -> bool {
        let mut old = self.answers.iter_mut().filter(|(_, answer)| answer.is_in_row);
        old.try_fold(ROW_OVERHEAD, |room, (_, answer)| room.checked_sub(answer.weight())).is_some()
    }

    /// What its rows hold that they would not if they were written again.
    pub fn waste(&self) -> usize {
        self.rows_weight.saturating_sub(self.weight + ROW_OVERHEAD)
    }

    /// Its rows are about to be deleted. Gives their number.
    pub fn forget_rows(&mut self) -> u32 {
        self.answers.iter_mut().for_each(|(_, answer)| answer.is_in_row = false);
        self.rows_weight = 0;
        std::mem::take(&mut self.rows)
    }

    fn count(&mut self, row: &Row) {
        self.rows += 1;
        self.rows_weight += row.weight + ROW_OVERHEAD;
    }

    /// Has whatever is in no row yet, and must be stored.
    pub fn next_row(&mut self) -> Row {
        let mut row =
            Row { closed_below: self.closed_below, sender: self.sender, ..Row::default() };
        for (request, answer) in self.answers.iter_mut().filter(|(_, answer)| !answer.is_in_row) {
            answer.is_in_row = true;
            row.answers.push((request, answer.bytes().into()));
            row.commands.push(answer.command);
            row.weight += answer.weight();
        }
        if row.commands.iter().all(|&command| command == 0) {
            row.commands.clear();
        }
        self.count(&row);
        row
    }

    pub fn absorb(&mut self, row: Row) {
        self.count(&row);
        let commands = row.commands.into_iter().chain(std::iter::repeat(0));
        for ((request, kept), command) in row.answers.into_iter().zip(commands) {
            self.insert(request, Answer { command, kept, is_in_row: true });
        }
        self.sender = row.sender;
        self.close(row.closed_below, usize::MAX);
    }
}

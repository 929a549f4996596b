//! The answers that one session may still ask for again.

use std::collections::VecDeque;

use bytes::Bytes;
use serde::{Deserialize, Serialize, Serializer};
use smallvec::SmallVec;

/// What keeping an answer costs besides its own bytes.
const ANSWER_OVERHEAD: usize = 64;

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

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Window {
    /// Requests below this may have been applied, and their answers are gone.
    pub closed_below: u64,
    /// By request number. A number from `closed_below` up that is not here was never applied.
    answers: VecDeque<(u64, Kept)>,
    pub weight: usize,
}

impl Window {
    pub fn answer(&self, request: u64) -> Option<&[u8]> {
        self.find(request).ok().map(|index| &self.answers[index].1.0[..])
    }

    /// Keeps an answer, then drops the settled ones, and the lowest of the rest down to `room`.
    pub fn keep(&mut self, request: u64, answer: Kept, settled_below: u64, room: usize) {
        self.weight += answer.0.len() + ANSWER_OVERHEAD;
        match self.find(request) {
            Err(index) if index == self.answers.len() => self.answers.push_back((request, answer)),
            Ok(index) | Err(index) => self.answers.insert(index, (request, answer)),
        }
        self.closed_below = self.closed_below.max(settled_below);
        while let Some((lowest, answer)) = self.answers.front()
            && (*lowest < self.closed_below || self.weight > room)
        {
            self.closed_below = self.closed_below.max(lowest + 1);
            self.weight -= answer.0.len() + ANSWER_OVERHEAD;
            self.answers.pop_front();
        }
        if self.answers.capacity() > 8 * self.answers.len().max(8) {
            self.answers.shrink_to_fit();
        }
    }

    fn find(&self, request: u64) -> Result<usize, usize> {
        match self.answers.back() {
            Some((highest, _)) if *highest < request => Err(self.answers.len()),
            _ => self.answers.binary_search_by_key(&request, |(number, _)| *number),
        }
    }
}

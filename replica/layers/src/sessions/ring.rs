//! A map by number, for numbers that mostly come in order and leave lowest first.

use std::collections::{BTreeMap, VecDeque};

/// An insertion moves no more of the ring than this.
const MOVED_MAX: usize = 64;
/// After so many guesses a search goes on by halves.
const GUESSES_MAX: usize = 5;

#[derive(Default)]
pub(super) struct Ring<T> {
    ring: VecDeque<(u64, T)>,
    /// Those that belong far from both ends of the ring.
    late: BTreeMap<u64, T>,
}

impl<T: Default> Ring<T> {
    pub fn get(&self, number: u64) -> Option<&T> {
        self.find(number).map_or_else(|_| self.late.get(&number), |at| Some(&self.ring[at].1))
    }

    pub fn get_or_default(&mut self, number: u64) -> &mut T {
        let is_near_end = |at: usize| at.min(self.ring.len() - at) <= MOVED_MAX;
        match self.find(number) {
            Ok(at) => &mut self.ring[at].1,
            Err(at) if is_near_end(at) && !self.late.contains_key(&number) => {
                self.ring.insert(at, (number, T::default()));
                &mut self.ring[at].1
            }
            Err(_) => self.late.entry(number).or_default(),
        }
    }

    pub fn lowest(&self) -> Option<(u64, &T)> {
        let first = self.ring.front().map(|(number, value)| (number, value));
        let firsts = first.into_iter().chain(self.late.first_key_value());
        firsts.map(|(&number, value)| (number, value)).min_by_key(|&(number, _)| number)
    }

    pub fn remove_lowest(&mut self) {
        let lowest = self.lowest().map(|(number, _)| number);
        if self.ring.pop_front_if(|(number, _)| Some(*number) == lowest).is_none() {
            self.late.pop_first();
        }
        if self.ring.capacity() > 8 * self.ring.len().max(8) {
            self.ring.shrink_to_fit();
        }
    }

    /// All of them, in order.
    pub fn iter_mut(&mut self) -> impl Iterator<Item = (u64, &mut T)> {
        if !self.late.is_empty() {
            self.ring.extend(std::mem::take(&mut self.late));
            self.ring.make_contiguous().sort_by_key(|(number, _)| *number);
        }
        self.ring.iter_mut().map(|(number, value)| (*number, value))
    }

    /// Numbers are spread about evenly, so it guesses each place from the numbers on both sides. A long
    /// ring is not in the processor's cache, and little of it is then touched.
    fn find(&self, number: u64) -> Result<usize, usize> {
        let number_at = |place: usize| self.ring[place].0;
        let last = self.ring.len().checked_sub(1).filter(|&last| number <= number_at(last));
        let (mut low, mut high, mut guesses) = (0, last.ok_or(self.ring.len())?, 0);
        if number <= number_at(low) {
            high = low;
        }
        while high - low > 1 && number_at(high) != number {
            let (behind, span) = (number_at(high) - number, number_at(high) - number_at(low));
            let part = if guesses < GUESSES_MAX { behind as f64 / span as f64 } else { 0.5 };
            let guess =
                high - ((part * (high - low) as f64 + 0.5) as usize).clamp(1, high - low - 1);
            *(if number_at(guess) < number { &mut low } else { &mut high }) = guess;
            guesses += 1;
        }
        if number_at(high) == number { Ok(high) } else { Err(high) }
    }
}

#[cfg(test)]
impl<T> Ring<T> {
    pub fn late_len(&self) -> usize {
        self.late.len()
    }
}

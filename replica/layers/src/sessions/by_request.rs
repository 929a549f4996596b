//! A map by request number, for numbers that mostly come in order and leave lowest first.

use std::collections::{BTreeMap, VecDeque};

/// An insertion moves no more of the ring than this.
const MOVED_MAX: usize = 64;
/// After so many guesses a search goes on by halves.
const GUESSES_MAX: usize = 5;

pub(super) struct ByRequest<T> {
    ring: VecDeque<(u64, T)>,
    /// Those that belong far from both ends of the ring, as retries do in an overload.
    late: BTreeMap<u64, T>,
}

impl<T> Default for ByRequest<T> {
    fn default() -> Self {
        Self { ring: VecDeque::new(), late: BTreeMap::new() }
    }
}

impl<T> ByRequest<T> {
    pub fn len(&self) -> usize {
        self.ring.len() + self.late.len()
    }

    pub fn get(&self, request: u64) -> Option<&T> {
        self.find(request).map_or_else(|_| self.late.get(&request), |at| Some(&self.ring[at].1))
    }

    /// It must not have this request yet.
    pub fn insert(&mut self, request: u64, value: T) {
        let (Ok(at) | Err(at)) = self.find(request);
        match at.min(self.ring.len() - at) <= MOVED_MAX {
            true => self.ring.insert(at, (request, value)),
            false => drop(self.late.insert(request, value)),
        }
    }

    pub fn lowest(&self) -> Option<u64> {
        let firsts = [self.ring.front().map(|(request, _)| request), self.late.keys().next()];
        firsts.into_iter().flatten().min().copied()
    }

    pub fn pop_lowest(&mut self) -> Option<T> {
        let lowest = self.lowest()?;
        let (_, value) = self
            .ring
            .pop_front_if(|(request, _)| *request == lowest)
            .or_else(|| self.late.pop_first())?;
        if self.ring.capacity() > 8 * self.ring.len().max(8) {
            self.ring.shrink_to_fit();
        }
        Some(value)
    }

    /// All of them, in order.
    pub fn iter_mut(&mut self) -> impl Iterator<Item = (u64, &mut T)> {
        if !self.late.is_empty() {
            self.ring.extend(std::mem::take(&mut self.late));
            self.ring.make_contiguous().sort_by_key(|(request, _)| *request);
        }
        self.ring.iter_mut().map(|(request, value)| (*request, value))
    }

    /// Numbers are spread about evenly, so it guesses each place from the numbers on both sides. A long
    /// ring is not in the processor's cache, and little of it is then touched.
    fn find(&self, request: u64) -> Result<usize, usize> {
        let number_at = |place: usize| self.ring[place].0;
        let last = self.ring.len().checked_sub(1).filter(|&last| request <= number_at(last));
        let (mut low, mut high, mut guesses) = (0, last.ok_or(self.ring.len())?, 0);
        if request <= number_at(low) {
            high = low;
        }
        while high - low > 1 && number_at(high) != request {
            let (behind, span) = (number_at(high) - request, number_at(high) - number_at(low));
            let part = if guesses < GUESSES_MAX { behind as f64 / span as f64 } else { 0.5 };
            let guess =
                high - ((part * (high - low) as f64 + 0.5) as usize).clamp(1, high - low - 1);
            *(if number_at(guess) < request { &mut low } else { &mut high }) = guess;
            guesses += 1;
        }
        if number_at(high) == request { Ok(high) } else { Err(high) }
    }
}

#[cfg(test)]
mod tests {
    use xxhash_rust::xxh3::xxh3_64;

    use super::*;

    #[test]
    fn it_agrees_with_a_plain_map_however_late_requests_come() {
        let mut draws = (0u64..).map(|n| xxh3_64(&n.to_le_bytes()));
        let mut below = |bound: u64| draws.next().unwrap() % bound;
        let (mut map, mut plain, mut most_late) = (ByRequest::default(), BTreeMap::new(), 0);
        for step in 0..100_000 {
            let lateness = [1, 8, 2000][below(3) as usize];
            let request = step + 2000 - below(lateness);
            assert_eq!(map.get(request), plain.get(&request));
            assert_eq!(map.get(u64::MAX), None);
            plain.entry(request).or_insert_with(|| {
                map.insert(request, step);
                step
            });
            for _ in 0..if below(500) == 0 { below(800) } else { 0 } {
                assert_eq!(map.pop_lowest(), plain.pop_first().map(|(_, value)| value));
            }
            assert_eq!((map.len(), map.lowest()), (plain.len(), plain.keys().next().copied()));
            most_late = most_late.max(map.late.len());
            if below(3000) == 0 {
                assert!(map.iter_mut().eq(plain.iter_mut().map(|(request, it)| (*request, it))));
            }
        }
        assert!(most_late > MOVED_MAX, "{most_late}");
    }
}

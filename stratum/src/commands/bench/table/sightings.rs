//! One word for each key, in a table that may have billions of which a run touches few.

use std::collections::HashMap;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use parking_lot::Mutex;

/// Keys are numbered from the hottest, and so many of them get a word from the start.
const HOT_MAX: u64 = 1 << 22;
/// Enough that growing one of them does not show in a latency.
const MAPS: u64 = 4096;

pub struct Sightings {
    hot: Vec<AtomicU64>,
    cold: Vec<Mutex<HashMap<u64, u64>>>,
}

impl Sightings {
    pub fn new(keys: u64) -> Self {
        Self {
            hot: (0..keys.min(HOT_MAX)).map(|_| AtomicU64::new(0)).collect(),
            cold: (0..MAPS).map(|_| Mutex::default()).collect(),
        }
    }

    /// Zero until it is raised.
    pub fn get(&self, key: u64) -> u64 {
        match self.hot.get(key as usize) {
            Some(word) => word.load(SeqCst),
            None => self.map_of(key).lock().get(&key).copied().unwrap_or(0),
        }
    }

    /// Keeps the greater, and returns what was there.
    pub fn raise(&self, key: u64, sighting: u64) -> u64 {
        if let Some(word) = self.hot.get(key as usize) {
            return word.fetch_max(sighting, SeqCst);
        }
        let mut map = self.map_of(key).lock();
        let word = map.entry(key).or_default();
        std::mem::replace(word, sighting.max(*word))
    }

    fn map_of(&self, key: u64) -> &Mutex<HashMap<u64, u64>> {
        &self.cold[(key % MAPS) as usize]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cold_key_is_remembered_as_a_hot_one_is() {
        let sightings = Sightings::new(1);
        for key in [0, 1, 1 + MAPS] {
            assert_eq!([7, 5, 9].map(|sighting| sightings.raise(key, sighting)), [0, 7, 7]);
            assert_eq!(sightings.get(key), 9);
        }
    }
}

//! Which of a transaction's partitions is the busiest. That one should decide, since a partition that is
//! held takes only one transaction in two commits.

use parking_lot::Mutex;
use stratum_stack::{Database, Place};

use crate::Served;

const SLOTS: usize = 8192;
/// Counts are halved after so many sightings, so that they follow a change.
const SIGHTINGS_TO_HALVE: usize = 8 * SLOTS;
/// Fewer may be chance.
const SIGHTINGS_MIN: u32 = 3;

/// Counts frequent keys almost exactly, and the others as about zero.
#[derive(Default)]
pub(super) struct Heat(Mutex<Counts>);

#[derive(Default)]
struct Counts {
    /// A key keeps its slot for as long as it is seen more than all others of that slot together.
    slots: Vec<(u64, u32)>,
    sightings: usize,
}

impl Counts {
    fn note(&mut self, key: u64) -> u32 {
        self.slots.resize(SLOTS, (0, 0));
        self.sightings += 1;
        if self.sightings.is_multiple_of(SIGHTINGS_TO_HALVE) {
            self.slots.iter_mut().for_each(|(_, count)| *count /= 2);
        }
        let slot = &mut self.slots[key as usize % SLOTS];
        *slot = match *slot {
            (_, 0) => (key, 1),
            (kept, count) if kept == key => (key, count + 1),
            (kept, count) => (kept, count - 1),
        };
        self.count(key)
    }

    fn count(&self, key: u64) -> u32 {
        self.slots.get(key as usize % SLOTS).filter(|it| it.0 == key).map_or(0, |it| it.1)
    }
}

impl Heat {
    /// A shard sees every transaction that begins with one of its partitions. It sees a partition among the
    /// other parts only in one of `shards` of the rest, so those are counted apart.
    fn hotter_part(&self, shard: u64, shards: u32, places: &[Place]) -> Option<usize> {
        let key = |place: Place, is_first: bool| {
            let salt = u64::from(place.dataset.0) << 32 | shard << 1 | u64::from(is_first);
            xxhash_rust::xxh3::xxh3_64_with_seed(&place.hash.to_le_bytes(), salt)
        };
        let mut counts = self.0.lock();
        let heats = places.iter().enumerate().map(|(part, &place)| {
            counts.note(key(place, part == 0));
            let [first, other] = [true, false].map(|is_first| counts.count(key(place, is_first)));
            (u64::from(first) + u64::from(other) * u64::from(shards), other, part)
        });
        let heats = Vec::from_iter(heats);
        let &(heat, _, part) = heats[1..].iter().filter(|it| it.1 >= SIGHTINGS_MIN).max()?;
        (heat > heats[0].0).then_some(part)
    }
}

impl<D: Database> Served<D> {
    /// Counts a first try, and says which part is busier than its first, if any is.
    pub(super) fn hotter_part(&self, places: &[Place]) -> Option<usize> {
        let dataset = self.known_by_id(places[0].dataset)?;
        let (shard, shards) = (dataset.shard_of(places[0].hash), dataset.ranges.len() as u32);
        self.shared.transactions.heat.hotter_part(shard.0.into(), shards, places)
    }
}

#[cfg(test)]
mod tests {
    use stratum_stack::DatasetId;

    use super::*;

    fn reorders(parts: impl Fn(u64) -> [u64; 2]) -> usize {
        let heat = Heat::default();
        let places = |round| parts(round).map(|hash| Place { dataset: DatasetId(1), hash });
        (0..100_000).filter(|&round| heat.hotter_part(1, 8, &places(round)).is_some()).count()
    }

    #[test]
    fn only_a_part_that_is_busier_than_the_first_is_asked_for() {
        assert!(reorders(|round| [round + 1, 0]) > 99_990);
        assert_eq!(reorders(|round| [2 * round, 2 * round + 1]), 0);
        assert_eq!(reorders(|round| [0, 1 + round % 100]), 0);
    }
}

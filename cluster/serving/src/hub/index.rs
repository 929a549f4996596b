//! Finds the subscriptions that a key concerns, without looking at the others.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use foldhash::HashMap;

use super::topic::KeyRange;
use super::{Label, Topic};

/// Hashing or comparing this much of a key counts as a step.
const STEP_BYTES: usize = 256;

/// A mailbox's number, and the label that its subscriber gave to the subscription.
pub(super) type Holder = (u64, Label);

/// Nothing here may be iterated in a hash table's order, which a simulation cannot replay.
#[derive(Default)]
pub(super) struct Index {
    prefixes: HashMap<Bytes, Shared>,
    keys: HashMap<Bytes, Shared>,
    keys_once: HashMap<Bytes, Shared>,
    /// By stem.
    ranges: HashMap<Bytes, BTreeMap<Arc<KeyRange>, Shared>>,
    stems: Stems,
}

/// Counts the prefixes and the ranges' stems. Only the starts of a key that are like one of these
/// are hashed: for paths, those that end in a separator.
struct Stems {
    by_length_and_ending: BTreeMap<(usize, Option<u8>), usize>,
    by_ending: [usize; 256],
}

/// Names the list that a topic's notices last went to. A fan-out sets it, and no list has zero.
pub(super) type Serial = u64;

#[derive(Default)]
struct Shared {
    holders: BTreeSet<Holder>,
    list: Serial,
}

/// A topic that a key concerns. Describing it takes time, so that is left to whoever needs it.
pub(super) struct Match<'a> {
    pub list: &'a mut Serial,
    pub describe: &'a dyn Fn() -> (Topic, Vec<Holder>),
}

impl Index {
    pub fn is_empty(&self) -> bool {
        self.stems.longest().is_none() && self.keys.is_empty() && self.keys_once.is_empty()
    }

    /// Ranges with one stem count as one.
    pub fn topics(&self) -> usize {
        self.prefixes.len() + self.keys.len() + self.keys_once.len() + self.ranges.len()
    }

    pub fn has(&self, topic: &Topic) -> bool {
        match topic {
            Topic::Prefix(key) => self.prefixes.contains_key(key),
            Topic::Key(key) => self.keys.contains_key(key),
            Topic::KeyOnce(key) => self.keys_once.contains_key(key),
            Topic::Range(it) => self.ranges.get(&it.stem()).is_some_and(|all| all.contains_key(it)),
        }
    }

    pub fn holders(&self, topic: &Topic) -> Vec<Holder> {
        let shared = match topic {
            Topic::Prefix(key) => self.prefixes.get(key),
            Topic::Key(key) => self.keys.get(key),
            Topic::KeyOnce(key) => self.keys_once.get(key),
            Topic::Range(it) => self.ranges.get(&it.stem()).and_then(|all| all.get(it)),
        };
        shared.map_or(Vec::new(), |it| it.holders.iter().copied().collect())
    }

    pub fn sorted_topics(&self) -> Vec<Topic> {
        let mut all = Vec::from_iter(self.prefixes.keys().cloned().map(Topic::Prefix));
        all.extend(self.keys.keys().cloned().map(Topic::Key));
        all.extend(self.keys_once.keys().cloned().map(Topic::KeyOnce));
        all.extend(self.ranges.values().flat_map(BTreeMap::keys).cloned().map(Topic::Range));
        all.sort_unstable();
        all
    }

    pub fn sorted_prefixes(&self, count_max: usize) -> Option<Vec<Topic>> {
        (self.prefixes.len() <= count_max).then_some(())?;
        let mut all = Vec::from_iter(self.prefixes.keys().cloned().map(Topic::Prefix));
        all.sort_unstable();
        Some(all)
    }

    pub fn has_prefix_of(&self, key: &[u8]) -> bool {
        let is_held = |stem| self.stems.has_one_like(stem) && self.prefixes.contains_key(stem);
        self.stems.candidates(key).any(is_held)
    }

    /// For a subscription that is not here. The topic then shares its key with any that is equal.
    pub fn add(&mut self, holder: Holder, topic: &mut Topic) {
        if let Some(stem) = stem_of(topic) {
            self.stems.add(&stem);
        }
        let (table, key) = match topic {
            Topic::Prefix(key) => (&mut self.prefixes, key),
            Topic::Key(key) => (&mut self.keys, key),
            Topic::KeyOnce(key) => (&mut self.keys_once, key),
            Topic::Range(range) => {
                let entry = self.ranges.entry(range.stem()).or_default().entry(range.clone());
                *range = entry.key().clone();
                entry.or_default().holders.insert(holder);
                return;
            }
        };
        let entry = table.entry(key.clone());
        *key = entry.key().clone();
        entry.or_default().holders.insert(holder);
    }

    /// For a subscription that is here, unless it was for one notice and has had it.
    pub fn remove(&mut self, holder: Holder, topic: &Topic) {
        if let Some(stem) = stem_of(topic) {
            self.stems.remove(&stem);
        }
        let (table, key) = match topic {
            Topic::Prefix(key) => (&mut self.prefixes, key),
            Topic::Key(key) => (&mut self.keys, key),
            Topic::KeyOnce(key) => (&mut self.keys_once, key),
            Topic::Range(range) => {
                let stem = range.stem();
                let ranges = self.ranges.get_mut(&stem).expect("a held range is in the index");
                if ranges.get_mut(range).is_some_and(|it| it.remove_holder(holder)) {
                    ranges.remove(range);
                }
                if ranges.is_empty() {
                    self.ranges.remove(&stem);
                }
                return;
            }
        };
        if table.get_mut(key).is_some_and(|it| it.remove_holder(holder)) {
            table.remove(key);
        }
    }

    /// Shows `found` each topic that has this key, and removes those that are for one notice. It
    /// returns about how many steps that took, with those that `found` says it took. Once those are
    /// over `steps_max`, it may pass over prefixes and ranges.
    pub fn fire(
        &mut self,
        key: &[u8],
        steps_max: usize,
        mut found: impl FnMut(Match) -> usize,
    ) -> usize {
        let mut steps = 1 + key.len() / STEP_BYTES;
        if let Some((key, mut shared)) = self.keys_once.remove_entry(key) {
            steps += shared.show(&|| Topic::KeyOnce(key.clone()), &mut found);
        }
        if let Some(shared) = self.keys.get_mut(key) {
            steps += shared.show(&|| Topic::Key(Bytes::copy_from_slice(key)), &mut found);
        }
        for stem in self.stems.candidates(key) {
            steps += 1;
            if steps > steps_max || !self.stems.has_one_like(stem) {
                continue;
            }
            steps += stem.len() / STEP_BYTES;
            if let Some(shared) = self.prefixes.get_mut(stem) {
                steps += shared.show(&|| Topic::Prefix(Bytes::copy_from_slice(stem)), &mut found);
            }
            for (range, shared) in self.ranges.get_mut(stem).into_iter().flatten() {
                steps += 1 + range.from.len().min(key.len()) / STEP_BYTES;
                if steps > steps_max {
                    break;
                } else if range.contains(key) {
                    steps += shared.show(&|| Topic::Range(range.clone()), &mut found);
                }
            }
        }
        steps
    }
}

impl Default for Stems {
    fn default() -> Self {
        Self { by_length_and_ending: BTreeMap::new(), by_ending: [0; 256] }
    }
}

impl Stems {
    fn add(&mut self, stem: &[u8]) {
        *self.by_length_and_ending.entry(shape(stem)).or_default() += 1;
        stem.last().into_iter().for_each(|&last| self.by_ending[usize::from(last)] += 1);
    }

    fn remove(&mut self, stem: &[u8]) {
        let count = self.by_length_and_ending.get_mut(&shape(stem)).expect("a held one is counted");
        *count -= 1;
        if *count == 0 {
            self.by_length_and_ending.remove(&shape(stem));
        }
        stem.last().into_iter().for_each(|&last| self.by_ending[usize::from(last)] -= 1);
    }

    fn longest(&self) -> Option<usize> {
        self.by_length_and_ending.last_key_value().map(|(&(length, _), _)| length)
    }

    /// The empty start of `key`, and those that end as some stem does. The work depends on the key,
    /// and not on how many stems there are.
    fn candidates<'k>(&self, key: &'k [u8]) -> impl Iterator<Item = &'k [u8]> {
        let lengths = 0..self.longest().map_or(0, |longest| longest.min(key.len()) + 1);
        let may_end = |last: &u8| self.by_ending[usize::from(*last)] > 0;
        lengths.map(|length| &key[..length]).filter(move |start| start.last().is_none_or(may_end))
    }

    fn has_one_like(&self, start: &[u8]) -> bool {
        self.by_length_and_ending.contains_key(&shape(start))
    }
}

impl Shared {
    fn show(&mut self, topic: &dyn Fn() -> Topic, found: &mut impl FnMut(Match) -> usize) -> usize {
        let describe = &|| (topic(), self.holders.iter().copied().collect());
        found(Match { list: &mut self.list, describe })
    }

    /// Removes a holder, and says whether it was the last.
    fn remove_holder(&mut self, holder: Holder) -> bool {
        self.holders.remove(&holder) && self.holders.is_empty()
    }
}

fn shape(stem: &[u8]) -> (usize, Option<u8>) {
    (stem.len(), stem.last().copied())
}

fn stem_of(topic: &Topic) -> Option<Bytes> {
    match topic {
        Topic::Prefix(prefix) => Some(prefix.clone()),
        Topic::Range(range) => Some(range.stem()),
        Topic::Key(_) | Topic::KeyOnce(_) => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn prefixes_of_many_lengths_cost_nothing_to_a_path_that_has_few_separators() {
        let (mut index, path) = (Index::default(), |length| format!("/{}/", "x".repeat(length)));
        for length in 1..=2000 {
            index.add((0, 0), &mut Topic::Prefix(path(length).into()));
        }
        let mut matches = 0;
        let steps = index.fire(path(2000).as_bytes(), usize::MAX, |_| (matches += 1, 0).1);
        assert!(matches == 1 && steps < 50, "{matches} matches in {steps} steps");
    }
}

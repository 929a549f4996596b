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
    ranges: HashMap<Bytes, BTreeMap<(Holder, Arc<KeyRange>), Serial>>,
    /// How many prefixes and stems there are, by length and then by last byte. Only the starts of
    /// a key that are like one of these are hashed: for paths, those that end in a separator.
    stems: BTreeMap<usize, BTreeMap<Option<u8>, usize>>,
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
        self.stems.is_empty() && self.keys.is_empty() && self.keys_once.is_empty()
    }

    /// For a subscription that is not here. The topic then shares its key with any that is equal.
    pub fn add(&mut self, holder: Holder, topic: &mut Topic) {
        if let Some(stem) = stem_of(topic) {
            *self.stems.entry(stem.len()).or_default().entry(stem.last().copied()).or_default() +=
                1;
        }
        let (table, key) = match topic {
            Topic::Prefix(key) => (&mut self.prefixes, key),
            Topic::Key(key) => (&mut self.keys, key),
            Topic::KeyOnce(key) => (&mut self.keys_once, key),
            Topic::Range(range) => {
                self.ranges.entry(range.stem()).or_default().insert((holder, range.clone()), 0);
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
            self.uncount(&stem);
        }
        let (table, key) = match topic {
            Topic::Prefix(key) => (&mut self.prefixes, key),
            Topic::Key(key) => (&mut self.keys, key),
            Topic::KeyOnce(key) => (&mut self.keys_once, key),
            Topic::Range(range) => {
                let stem = range.stem();
                let ranges = self.ranges.get_mut(&stem).expect("a held range is in the index");
                if ranges.remove(&(holder, range.clone())).is_some() && ranges.is_empty() {
                    self.ranges.remove(&stem);
                }
                return;
            }
        };
        if table.get_mut(key).is_some_and(|it| it.holders.remove(&holder) && it.holders.is_empty())
        {
            table.remove(key);
        }
    }

    fn uncount(&mut self, stem: &[u8]) {
        let counted = "a held prefix or stem is counted";
        let (endings, ending) =
            (self.stems.get_mut(&stem.len()).expect(counted), stem.last().copied());
        let count = endings.get_mut(&ending).expect(counted);
        *count -= 1;
        if *count == 0 && endings.remove(&ending).is_some() && endings.is_empty() {
            self.stems.remove(&stem.len());
        }
    }

    /// Shows `found` each topic that has this key, and removes those that are for one notice. It
    /// returns about how many steps that took.
    pub fn fire(&mut self, key: &[u8], mut found: impl FnMut(Match)) -> usize {
        let mut steps = 1 + key.len() / STEP_BYTES;
        if let Some((key, mut shared)) = self.keys_once.remove_entry(key) {
            shared.show(&|| Topic::KeyOnce(key.clone()), &mut found);
        }
        if let Some(shared) = self.keys.get_mut(key) {
            shared.show(&|| Topic::Key(Bytes::copy_from_slice(key)), &mut found);
        }
        for (&length, endings) in self.stems.range(..=key.len()) {
            let stem = &key[..length];
            steps += 1;
            if !endings.contains_key(&stem.last().copied()) {
                continue;
            }
            steps += length / STEP_BYTES;
            if let Some(shared) = self.prefixes.get_mut(stem) {
                shared.show(&|| Topic::Prefix(Bytes::copy_from_slice(stem)), &mut found);
            }
            for ((holder, range), list) in self.ranges.get_mut(stem).into_iter().flatten() {
                steps += 1 + range.from.len().min(key.len()) / STEP_BYTES;
                if range.contains(key) {
                    let describe = &|| (Topic::Range(range.clone()), vec![*holder]);
                    found(Match { list, describe });
                }
            }
        }
        steps
    }
}

impl Shared {
    fn show(&mut self, topic: &dyn Fn() -> Topic, found: &mut impl FnMut(Match)) {
        let describe = &|| (topic(), self.holders.iter().copied().collect());
        found(Match { list: &mut self.list, describe });
    }
}

fn stem_of(topic: &Topic) -> Option<Bytes> {
    match topic {
        Topic::Prefix(prefix) => Some(prefix.clone()),
        Topic::Range(range) => Some(range.stem()),
        Topic::Key(_) | Topic::KeyOnce(_) => None,
    }
}

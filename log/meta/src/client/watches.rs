//! The newest value that this node has heard of for each register, and who on this node wants it.
//!
//! A rebuilt store may lack registers that this node has heard of. So whatever is heard comes with
//! the [generation](stratum_types::History::generation) of its history. An earlier generation is
//! ignored, and a later one replaces each register whatever its version, or takes it back to zero.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use stratum_log::Versioned;
use tokio::sync::{Notify, watch};

use super::Relays;
use crate::minor::is_minor;
use crate::protocol::{Changes, PAGE_BYTES_MAX, weight};
use crate::registers::{Keys, Revision};

#[derive(Default)]
pub struct Watches {
    state: Mutex<State>,
    /// Something is watched that the poll in flight does not ask for.
    pub(super) widened: Notify,
    /// Whether a member that is up to date is feeding these watches.
    pub is_fed: AtomicBool,
    /// Follows each answer to a poll.
    pub(super) fed: Notify,
    pub relays: watch::Sender<Relays>,
    /// What this node had heard before it last started. Only a recovery survey is told of it.
    pub remembered: Mutex<BTreeMap<String, Versioned>>,
}

#[derive(Default)]
struct State {
    generation: usize,
    /// The registers in `known` that are from an earlier generation.
    outdated: BTreeSet<String>,
    known: BTreeMap<String, watch::Sender<Versioned>>,
    /// What is watched, and the revision that `known` is complete up to for it.
    seen: BTreeMap<Keys, Revision>,
    prefixes: Vec<(Keys, Weak<Unread>)>,
    /// The revision of the answer that last brought each register. It was written no later.
    heard_at: BTreeMap<String, Revision>,
    /// The same, in the order of revisions.
    news: BTreeSet<(Revision, String)>,
    /// The answers since this revision have brought only [minor](crate::minor) changes.
    last_major: Revision,
    /// The registers with other changes that no answer has brought yet, since they were heard of otherwise.
    undated_major: BTreeSet<String>,
}

#[derive(Default)]
struct Unread {
    registers: Mutex<BTreeMap<String, Versioned>>,
    filled: Notify,
}

/// Follows every register under a prefix. Like a single watch, it may lag and skip versions, and
/// goes back only when a rebuilding of the store has lost a register.
pub struct PrefixWatch(Arc<Unread>);

impl PrefixWatch {
    /// Waits for registers that have changed since the last call, and returns their newest values.
    /// To begin with, all count as changed. Nothing is lost if the future is dropped.
    pub async fn changed(&mut self) -> BTreeMap<String, Versioned> {
        loop {
            let registers = self.take();
            if !registers.is_empty() {
                return registers;
            }
            self.until_changed().await;
        }
    }

    /// For one task at a time.
    pub async fn until_changed(&self) {
        while self.0.registers.lock().is_empty() {
            self.0.filled.notified().await;
        }
    }

    /// Like [`changed`](Self::changed), without waiting.
    pub fn take(&self) -> BTreeMap<String, Versioned> {
        std::mem::take(&mut *self.0.registers.lock())
    }
}

impl Watches {
    pub fn key(&self, key: &str) -> watch::Receiver<Versioned> {
        let state = &mut *self.state.lock();
        self.widen(state, Keys::One(key.to_owned()));
        state.known.entry(key.to_owned()).or_default().subscribe()
    }

    pub fn prefix(&self, prefix: &str) -> PrefixWatch {
        let (state, keys) = (&mut *self.state.lock(), Keys::Prefix(prefix.to_owned()));
        let known = keys.among(&state.known).map(|(key, it)| (key.clone(), it.borrow().clone()));
        let written = known.filter(|(_, value)| *value != Versioned::default()).collect();
        let unread = Arc::new(Unread { registers: Mutex::new(written), filled: Notify::new() });
        state.prefixes.push((keys.clone(), Arc::downgrade(&unread)));
        self.widen(state, keys);
        PrefixWatch(unread)
    }

    pub fn learn(&self, generation: usize, key: &str, heard: &Versioned) {
        let mut state = self.state.lock();
        if state.enter(generation) {
            state.learn(key, heard);
        }
    }

    /// The newest value heard of, for each register that was ever written.
    pub fn known(&self) -> BTreeMap<String, Versioned> {
        let state = self.state.lock();
        let known = state.known.iter().filter(|(key, _)| !state.outdated.contains(*key));
        let known = known.map(|(key, it)| (key.clone(), it.borrow().clone()));
        known.filter(|(_, value)| *value != Versioned::default()).collect()
    }

    /// What to poll for. Forgets the watches that nobody holds any more.
    pub(super) fn interests(&self, generation: usize) -> Vec<(Keys, Revision)> {
        let mut state = self.state.lock();
        state.enter(generation);
        let State { known, seen, prefixes, .. } = &mut *state;
        prefixes.retain(|(_, unread)| unread.strong_count() > 0);
        seen.retain(|keys, _| match keys {
            Keys::One(key) => known.get(key).is_some_and(|it| it.receiver_count() > 0),
            Keys::Prefix(_) => prefixes.iter().any(|(watched, _)| watched == keys),
        });
        seen.iter().map(|(keys, revision)| (keys.clone(), *revision)).collect()
    }

    /// Takes in the answer to a poll for `asked`.
    pub fn absorb(&self, generation: usize, asked: &[(Keys, Revision)], changes: Changes) {
        let mut state = self.state.lock();
        if !state.enter(generation) {
            return;
        }
        for (key, heard) in changes.registers {
            state.learn(&key, &heard);
            state.date(key, changes.revision);
        }
        for (keys, since) in asked {
            if *since == Revision::ZERO && changes.revision > Revision::ZERO {
                state.forget_outdated(keys);
            }
            // A watch that was dropped and begun again meanwhile has seen less than was claimed.
            if let Some(seen) = state.seen.get_mut(keys).filter(|seen| **seen >= *since) {
                *seen = changes.revision.max(*seen);
            }
        }
    }

    /// The revision up to which every change to `keys` has been heard.
    pub fn complete_to(&self, generation: usize, keys: &Keys) -> Revision {
        let state = self.state.lock();
        state.complete_to(keys).filter(|_| state.generation == generation).unwrap_or_default()
    }

    pub(super) fn last_major(&self) -> Revision {
        self.state.lock().last_major
    }

    /// Answers another node's poll from what this one has heard, unless that asks for more than is
    /// watched here, or than fits in a message: only a member can cut that into pages. The answer may
    /// repeat what the other has seen, and may be behind it.
    pub(super) fn changes(&self, generation: usize, asked: &[(Keys, Revision)]) -> Option<Changes> {
        let state = Some(self.state.lock()).filter(|it| it.generation == generation)?;
        let mut revision = None;
        for (keys, _) in asked {
            let complete = state.complete_to(keys)?;
            revision = Some(revision.map_or(complete, |least: Revision| least.min(complete)));
        }
        let oldest = asked.iter().map(|(_, seen)| *seen).min().unwrap_or_default();
        let is_wanted = |(heard_at, key): &&(Revision, String)| {
            asked.iter().any(|(keys, seen)| heard_at > seen && keys.contains(key))
        };
        let news = state.news.range((oldest + 1, String::new())..).filter(is_wanted);
        let registers = news.map(|(_, key)| (key.clone(), state.known[key].borrow().clone()));
        let (registers, revision) = (BTreeMap::from_iter(registers), revision.unwrap_or_default());
        let bytes: usize = registers.iter().map(|(key, register)| weight(key, register)).sum();
        (bytes <= PAGE_BYTES_MAX).then_some(Changes { registers, revision, has_more: false })
    }

    /// Watches a register by name that is watched under a prefix, and so misses nothing by beginning there.
    pub(super) fn single_out(&self, key: &str) -> Option<watch::Receiver<Versioned>> {
        let (state, keys) = (&mut *self.state.lock(), Keys::One(key.to_owned()));
        let complete = state.complete_to(&keys)?;
        state.seen.entry(keys).or_insert_with(|| {
            self.widened.notify_one();
            complete
        });
        Some(state.known.entry(key.to_owned()).or_default().subscribe())
    }

    fn widen(&self, state: &mut State, keys: Keys) {
        state.seen.entry(keys).or_insert_with(|| {
            self.widened.notify_one();
            Revision::ZERO
        });
    }
}

impl State {
    /// Moves on to `generation` if that is later. Returns whether it is the present one.
    fn enter(&mut self, generation: usize) -> bool {
        if generation > self.generation {
            self.generation = generation;
            self.outdated = self.known.keys().cloned().collect();
            self.seen.values_mut().for_each(|seen| *seen = Revision::ZERO);
            (self.heard_at, self.news, self.last_major) = Default::default();
        }
        generation == self.generation
    }

    /// All of `keys` have been read afresh, so those that are still outdated do not exist.
    fn forget_outdated(&mut self, keys: &Keys) {
        let lost = Vec::from_iter(self.outdated.iter().filter(|key| keys.contains(key)).cloned());
        lost.iter().for_each(|key| self.learn(key, &Versioned::default()));
    }

    fn complete_to(&self, keys: &Keys) -> Option<Revision> {
        self.seen.iter().filter(|(watched, _)| watched.covers(keys)).map(|(_, &seen)| seen).max()
    }

    fn date(&mut self, key: String, revision: Revision) {
        if self.undated_major.remove(&key) {
            self.last_major = self.last_major.max(revision);
        }
        let heard_at = self.heard_at.entry(key.clone()).or_default();
        if *heard_at < revision {
            self.news.remove(&(std::mem::replace(heard_at, revision), key.clone()));
            self.news.insert((revision, key));
        }
    }

    fn learn(&mut self, key: &str, heard: &Versioned) {
        let known = self.known.entry(key.to_owned()).or_default();
        if !self.outdated.remove(key) && heard.version <= known.borrow().version {
            return;
        }
        let before = known.send_replace(heard.clone());
        if !is_minor(key, &before.value, &heard.value) {
            self.undated_major.insert(key.to_owned());
        }
        let watching = self.prefixes.iter().filter(|(keys, _)| keys.contains(key));
        for unread in watching.filter_map(|(_, unread)| unread.upgrade()) {
            unread.registers.lock().insert(key.to_owned(), heard.clone());
            unread.filled.notify_one();
        }
    }
}

//! The newest value that this node has heard of for each register, and who on this node wants it.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use stratum_log::Versioned;
use tokio::sync::{Notify, watch};

use crate::protocol::Changes;
use crate::registers::{Keys, Revision};

#[derive(Default)]
pub struct Watches {
    state: Mutex<State>,
    /// Something is watched that the poll in flight does not ask for.
    pub(super) widened: Notify,
    /// Whether a member that is up to date is feeding these watches.
    pub is_fed: AtomicBool,
}

#[derive(Default)]
struct State {
    known: BTreeMap<String, watch::Sender<Versioned>>,
    /// What is watched, and the revision that `known` is complete up to for it.
    seen: BTreeMap<Keys, Revision>,
    prefixes: Vec<(Keys, Weak<Unread>)>,
}

#[derive(Default)]
struct Unread {
    registers: Mutex<BTreeMap<String, Versioned>>,
    filled: Notify,
}

/// Follows every register under a prefix. Like a single watch, it may lag and skip versions, and
/// never goes back.
pub struct PrefixWatch(Arc<Unread>);

impl PrefixWatch {
    /// Waits for registers that have changed since the last call, and returns their newest values.
    /// To begin with, all count as changed. Nothing is lost if the future is dropped.
    pub async fn changed(&mut self) -> BTreeMap<String, Versioned> {
        loop {
            let registers = std::mem::take(&mut *self.0.registers.lock());
            if !registers.is_empty() {
                return registers;
            }
            self.0.filled.notified().await;
        }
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

    pub fn learn(&self, key: &str, heard: &Versioned) {
        self.state.lock().learn(key, heard);
    }

    /// The newest value heard of, for each register that was ever written.
    pub fn known(&self) -> BTreeMap<String, Versioned> {
        let state = self.state.lock();
        let known = state.known.iter().map(|(key, it)| (key.clone(), it.borrow().clone()));
        known.filter(|(_, value)| *value != Versioned::default()).collect()
    }

    /// What to poll for. Forgets the watches that nobody holds any more.
    pub(super) fn interests(&self) -> Vec<(Keys, Revision)> {
        let State { known, seen, prefixes } = &mut *self.state.lock();
        prefixes.retain(|(_, unread)| unread.strong_count() > 0);
        seen.retain(|keys, _| match keys {
            Keys::One(key) => known.get(key).is_some_and(|it| it.receiver_count() > 0),
            Keys::Prefix(_) => prefixes.iter().any(|(watched, _)| watched == keys),
        });
        seen.iter().map(|(keys, revision)| (keys.clone(), *revision)).collect()
    }

    /// Takes in the answer to a poll for `asked`.
    pub(super) fn absorb(&self, asked: &[(Keys, Revision)], changes: Changes) {
        let mut state = self.state.lock();
        changes.registers.iter().for_each(|(key, heard)| state.learn(key, heard));
        for (keys, _) in asked {
            if let Some(seen) = state.seen.get_mut(keys) {
                *seen = changes.revision.max(*seen);
            }
        }
    }

    fn widen(&self, state: &mut State, keys: Keys) {
        state.seen.entry(keys).or_insert_with(|| {
            self.widened.notify_one();
            Revision::ZERO
        });
    }
}

impl State {
    fn learn(&mut self, key: &str, heard: &Versioned) {
        let known = self.known.entry(key.to_owned()).or_default();
        if heard.version <= known.borrow().version {
            return;
        }
        known.send_replace(heard.clone());
        let watching = self.prefixes.iter().filter(|(keys, _)| keys.contains(key));
        for unread in watching.filter_map(|(_, unread)| unread.upgrade()) {
            unread.registers.lock().insert(key.to_owned(), heard.clone());
            unread.filled.notify_one();
        }
    }
}

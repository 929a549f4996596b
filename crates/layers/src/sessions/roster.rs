//! Sessions of one kind, in memory, with the order in which to forget them.

use std::collections::BTreeSet;
use std::hash::Hash;

use foldhash::HashMap;
use stratum_stack::{Fault, Read, Txn, View, WallTime};
use stratum_types::wire::{self, Wire};

/// Uses are noted to this many milliseconds, so that a busy session seldom moves in the order.
const USE_GRAIN: u64 = 60_000;

pub(super) struct Roster<K, V> {
    /// With when each was last used, and whether it is in `changed`.
    sessions: HashMap<K, (WallTime, V, bool)>,
    by_use: BTreeSet<(WallTime, K)>,
    /// Those whose rows are out of date.
    pub changed: Vec<K>,
}

impl<K, V> Default for Roster<K, V> {
    fn default() -> Self {
        Self { sessions: HashMap::default(), by_use: BTreeSet::new(), changed: Vec::new() }
    }
}

impl<K: Wire + Copy + Ord + Hash, V: Wire + Default> Roster<K, V> {
    pub fn len(&self) -> usize {
        self.sessions.len()
    }

    pub fn get(&self, key: K) -> Option<&V> {
        self.sessions.get(&key).map(|(_, session, _)| session)
    }

    /// The longest unused, and a time no earlier than its last use.
    pub fn stalest(&self) -> Option<(WallTime, K)> {
        self.by_use.first().copied()
    }

    /// A session to change, which is made if need be.
    pub fn touch(&mut self, key: K, now: WallTime) -> &mut V {
        let (used, session, changed) = self.sessions.entry(key).or_default();
        if now >= *used {
            self.by_use.remove(&(*used, key));
            *used = WallTime(now.0.saturating_add(USE_GRAIN));
            self.by_use.insert((*used, key));
        }
        if !std::mem::replace(changed, true) {
            self.changed.push(key);
        }
        session
    }

    pub fn remove(&mut self, key: K) -> V {
        let (used, session, _) = self.sessions.remove(&key).unwrap_or_default();
        self.by_use.remove(&(used, key));
        self.changed.push(key);
        session
    }

    pub fn write_rows(&mut self, txn: &mut Txn, prefix: u8) {
        for key in self.changed.drain(..) {
            let row = wire::encode(&(prefix, key));
            match self.sessions.get_mut(&key) {
                Some((used, session, changed)) => {
                    txn.put_value(&row, &(*used, &*session));
                    *changed = false;
                }
                None => txn.delete(&row),
            }
        }
    }

    pub fn read_rows(view: &View, prefix: u8) -> Result<Self, Fault> {
        let mut roster = Self::default();
        for row in view.with_prefix(&[prefix]) {
            let (key, value) = row?;
            let (key, (used, session)) = (wire::decode(&key[1..])?, wire::decode(&value)?);
            roster.sessions.insert(key, (used, session, false));
            roster.by_use.insert((used, key));
        }
        Ok(roster)
    }
}

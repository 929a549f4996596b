//! Sessions of one kind, in memory, with the order in which to forget them.

use std::collections::BTreeSet;
use std::hash::Hash;

use foldhash::HashMap;
use stratum_stack::{Fault, Read, Txn, View, WallTime};
use stratum_types::wire::{self, Wire};

use super::id::{Name, Owner};

pub(super) trait Key: Wire + Copy + Ord + Hash + Default {
    fn owner(self) -> Owner;
}

impl Key for Name {
    fn owner(self) -> Owner {
        Name::owner(self)
    }
}

/// An ordered session.
impl Key for u64 {
    fn owner(self) -> Owner {
        Owner::default()
    }
}

pub(super) struct EvictionOrder<K, V> {
    sessions: HashMap<K, Slot<V>>,
    /// Each session once, under its `queued`. That differs between replicas, so it decides nothing.
    by_use: BTreeSet<(Owner, WallTime, K)>,
    /// Those whose rows are out of date.
    pub changed: Vec<K>,
}

struct Slot<V> {
    session: V,
    used: WallTime,
    /// Never after `used`. It is brought up to date only when the session seems to be the stalest,
    /// so that using one costs no reordering.
    queued: WallTime,
    is_changed: bool,
}

impl<K, V> Default for EvictionOrder<K, V> {
    fn default() -> Self {
        Self { sessions: HashMap::default(), by_use: BTreeSet::new(), changed: Vec::new() }
    }
}

impl<K: Key, V: Wire + Default> EvictionOrder<K, V> {
    pub fn len(&self) -> usize {
        self.sessions.len()
    }

    pub fn get(&self, key: K) -> Option<&V> {
        self.sessions.get(&key).map(|slot| &slot.session)
    }

    /// The first owner with any session, from this one on and then round again.
    pub fn next_owner(&self, from: Owner) -> Option<Owner> {
        self.first_from(from).or(self.by_use.first().copied()).map(|(owner, ..)| owner)
    }

    /// An owner's least recently used session, unless that was used after `used_by`.
    pub fn stalest(&mut self, owner: Owner, used_by: WallTime) -> Option<K> {
        loop {
            let (_, queued, key) = self
                .first_from(owner)
                .filter(|&(it, queued, _)| it == owner && queued <= used_by)?;
            let slot = self.sessions.get_mut(&key).expect("whatever is queued has a slot");
            if slot.used == queued {
                return Some(key);
            }
            slot.queued = slot.used;
            self.by_use.remove(&(owner, queued, key));
            self.by_use.insert((owner, slot.queued, key));
        }
    }

    fn first_from(&self, owner: Owner) -> Option<(Owner, WallTime, K)> {
        self.by_use.range((owner, WallTime(0), K::default())..).next().copied()
    }

    /// A session to change, which is made if need be.
    pub fn touch(&mut self, key: K, now: WallTime) -> &mut V {
        let slot = self.sessions.entry(key).or_insert_with(|| {
            self.by_use.insert((key.owner(), now, key));
            Slot { session: V::default(), used: now, queued: now, is_changed: false }
        });
        slot.used = slot.used.max(now);
        if !std::mem::replace(&mut slot.is_changed, true) {
            self.changed.push(key);
        }
        &mut slot.session
    }

    pub fn remove(&mut self, key: K) -> V {
        self.changed.push(key);
        let Some(slot) = self.sessions.remove(&key) else { return V::default() };
        self.by_use.remove(&(key.owner(), slot.queued, key));
        slot.session
    }

    pub fn write_rows(&mut self, txn: &mut Txn, prefix: u8) {
        for key in self.changed.drain(..) {
            let row = wire::encode(&(prefix, key));
            match self.sessions.get_mut(&key) {
                Some(slot) => {
                    txn.put_value(&row, &(slot.used, &slot.session));
                    slot.is_changed = false;
                }
                None => txn.delete(&row),
            }
        }
    }

    pub fn read_rows(view: &View, prefix: u8) -> Result<Self, Fault> {
        wire::declare_stored::<K>();
        wire::declare_stored::<(WallTime, V)>();
        let mut roster = Self::default();
        for row in view.with_prefix(&[prefix]) {
            let (key, value) = row?;
            let (key, (used, session)): (K, _) = (wire::decode(&key[1..])?, wire::decode(&value)?);
            roster.sessions.insert(key, Slot { session, used, queued: used, is_changed: false });
            roster.by_use.insert((key.owner(), used, key));
        }
        Ok(roster)
    }
}

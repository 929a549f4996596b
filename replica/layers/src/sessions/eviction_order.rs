//! Sessions of one kind, in memory, with the order in which to forget them.

use std::collections::BTreeSet;
use std::hash::Hash;

use foldhash::HashMap;
use stratum_stack::WallTime;

use super::id::{Name, Owner};

pub(super) trait Key: Copy + Ord + Hash + Default {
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

impl<K: Key, V: Default> EvictionOrder<K, V> {
    pub fn len(&self) -> usize {
        self.sessions.len()
    }

    pub fn get(&self, key: K) -> Option<&V> {
        self.sessions.get(&key).map(|slot| &slot.session)
    }

    /// In no order that replicas share.
    pub fn iter(&self) -> impl Iterator<Item = (K, &V)> {
        self.sessions.iter().map(|(&key, slot)| (key, &slot.session))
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

    /// Those whose rows are out of date, in the order of their first change. Each must be written.
    pub fn take_changed(&mut self) -> Vec<K> {
        for key in &self.changed {
            self.sessions.get_mut(key).into_iter().for_each(|slot| slot.is_changed = false);
        }
        std::mem::take(&mut self.changed)
    }

    /// A session, and when it was last used. This does not count as a change.
    pub fn with_use(&mut self, key: K) -> Option<(WallTime, &mut V)> {
        self.sessions.get_mut(&key).map(|slot| (slot.used, &mut slot.session))
    }
}

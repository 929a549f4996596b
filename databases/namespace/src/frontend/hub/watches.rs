//! Who watches what.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use foldhash::HashMap;
use stratum_access::Charge;

use crate::model::ConnectionEpoch;

/// Roughly what a watch takes in the two indexes, if no other is on its path.
pub(super) fn watch_bytes(path: &str) -> usize {
    448 + path.len()
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(in crate::frontend) enum Mode {
    /// Fires once, when the node comes, changes or goes.
    Data,
    /// Fires once, when a child comes or goes, or the node does.
    Children,
    /// A persistent watch is these two, and ZooKeeper 3.8 can remove either alone.
    LastingData,
    LastingChildren,
    /// Like `LastingData`, for the node and everything below it.
    Recursive,
}

impl Mode {
    pub const OF_DATA: &[Self] = &[Self::Data, Self::LastingData, Self::Recursive];
    pub const OF_CHILDREN: &[Self] = &[Self::Children, Self::LastingChildren];
    pub const ALL: &[Self] =
        &[Self::Data, Self::Children, Self::LastingData, Self::LastingChildren, Self::Recursive];

    pub fn fires_once(self) -> bool {
        matches!(self, Self::Data | Self::Children)
    }
}

pub(super) type Watch = (Mode, Arc<str>);
type Held = BTreeSet<Watch>;

/// They belong to a connection, and not to its session.
#[derive(Default)]
pub(in crate::frontend) struct Watches {
    /// One for each mode, so that a change looks only at watches that it fires.
    by_path: [HashMap<Arc<str>, BTreeSet<ConnectionEpoch>>; Mode::ALL.len()],
    by_holder: BTreeMap<ConnectionEpoch, Held>,
    /// Of connections that have ended. They are still in `by_path`, and still charged.
    abandoned: Vec<(ConnectionEpoch, Held, Charge)>,
    /// Of those in `by_holder`.
    count: usize,
}

impl Watches {
    pub fn count(&self) -> usize {
        self.count
    }

    /// Says whether the watch is new.
    pub fn add(&mut self, holder: ConnectionEpoch, mode: Mode, path: &str) -> bool {
        let table = &mut self.by_path[mode as usize];
        let path = table.get_key_value(path).map_or_else(|| path.into(), |(path, _)| path.clone());
        let is_new = table.entry(path.clone()).or_default().insert(holder);
        if is_new {
            self.by_holder.entry(holder).or_default().insert((mode, path));
            self.count += 1;
        }
        is_new
    }

    pub fn has(&self, holder: ConnectionEpoch, mode: Mode, path: &str) -> bool {
        self.by_path[mode as usize].get(path).is_some_and(|holders| holders.contains(&holder))
    }

    /// Says whether there was such a watch.
    pub fn remove(&mut self, holder: ConnectionEpoch, mode: Mode, path: &str) -> bool {
        let was_there = self.unlist(holder, mode, path);
        if was_there {
            self.release(holder, [&(mode, path.into())]);
        }
        was_there
    }

    /// A connection may have too many to free in one turn. Until they are freed, they may fire.
    pub fn abandon(&mut self, holder: ConnectionEpoch, charge: Charge) {
        if let Some(held) = self.by_holder.remove(&holder) {
            self.count -= held.len();
            self.abandoned.push((holder, held, charge));
        }
    }

    pub fn has_abandoned(&self) -> bool {
        !self.abandoned.is_empty()
    }

    pub fn free_abandoned(&mut self, count: usize) {
        for _ in 0..count {
            let Some(&mut (holder, ref mut held, _)) = self.abandoned.last_mut() else { return };
            match held.pop_last() {
                Some((mode, path)) => _ = self.unlist(holder, mode, &path),
                None => _ = self.abandoned.pop(),
            }
        }
    }

    /// Who has this watch. One that fires once is used up, and each holder's must be
    /// [released](Self::release).
    pub(super) fn fire(&mut self, mode: Mode, path: &str) -> Option<(Watch, Vec<ConnectionEpoch>)> {
        let table = &mut self.by_path[mode as usize];
        let (shared, holders) = table.get_key_value(path)?;
        let fired = ((mode, shared.clone()), holders.iter().copied().collect());
        if mode.fires_once() {
            table.remove(path);
        }
        Some(fired)
    }

    pub fn has_any(&self, mode: Mode) -> bool {
        !self.by_path[mode as usize].is_empty()
    }

    /// Accounts for watches that have left `by_path`, and says how many bytes they took.
    pub(super) fn release<'a>(
        &mut self,
        holder: ConnectionEpoch,
        watches: impl IntoIterator<Item = &'a Watch>,
    ) -> usize {
        let Some(held) = self.by_holder.get_mut(&holder) else { return 0 };
        let released = watches.into_iter().filter(|watch| held.remove(watch));
        released.inspect(|_| self.count -= 1).map(|(_, path)| watch_bytes(path)).sum()
    }

    /// Takes a watch out of `by_path`, and says whether it was there.
    fn unlist(&mut self, holder: ConnectionEpoch, mode: Mode, path: &str) -> bool {
        let table = &mut self.by_path[mode as usize];
        let Some(holders) = table.get_mut(path) else { return false };
        let was_there = holders.remove(&holder);
        if holders.is_empty() {
            table.remove(path);
        }
        was_there
    }
}

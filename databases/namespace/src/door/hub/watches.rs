//! Who watches what.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use foldhash::HashMap;

use crate::model::{Change, SessionId, path};

/// Roughly what a watch takes in the two indexes, besides its path.
const WATCH_BYTES: usize = 200;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(in crate::door) enum Mode {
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
}

#[derive(Default)]
pub(in crate::door) struct Watches {
    /// One for each mode, so that a change looks only at watches that it fires.
    by_path: [HashMap<Arc<str>, BTreeSet<SessionId>>; Mode::ALL.len()],
    by_session: BTreeMap<SessionId, Held>,
    count: usize,
}

#[derive(Default)]
struct Held {
    watches: BTreeSet<(Mode, Arc<str>)>,
    bytes: usize,
}

impl Watches {
    pub fn count(&self) -> usize {
        self.count
    }

    /// Says how much memory the session's watches now take.
    pub fn add(&mut self, session: SessionId, mode: Mode, path: &str) -> usize {
        let table = &mut self.by_path[mode as usize];
        let path = table.get_key_value(path).map_or_else(|| path.into(), |(path, _)| path.clone());
        let held = self.by_session.entry(session).or_default();
        if table.entry(path.clone()).or_default().insert(session) {
            held.bytes += WATCH_BYTES + path.len();
            held.watches.insert((mode, path));
            self.count += 1;
        }
        held.bytes
    }

    pub fn has(&self, session: SessionId, mode: Mode, path: &str) -> bool {
        self.by_path[mode as usize].get(path).is_some_and(|sessions| sessions.contains(&session))
    }

    pub fn remove(&mut self, session: SessionId, mode: Mode, path: &str) {
        let table = &mut self.by_path[mode as usize];
        let Some(sessions) = table.get_mut(path) else { return };
        if sessions.remove(&session) {
            if sessions.is_empty() {
                table.remove(path);
            }
            self.release(session, &(mode, path.into()));
        }
    }

    pub fn remove_all(&mut self, session: SessionId) {
        for (mode, path) in self.by_session.remove(&session).unwrap_or_default().watches {
            self.remove(session, mode, &path);
        }
    }

    /// Who is to hear of a change, each once. It uses up their one-time watches.
    pub fn fire(&mut self, change: Change, path: &str) -> Vec<SessionId> {
        let modes = match change {
            Change::Created | Change::Data => Mode::OF_DATA,
            Change::Children => Mode::OF_CHILDREN,
            Change::Deleted => Mode::ALL,
        };
        let mut hearers = Vec::new();
        for &mode in modes {
            let table = &mut self.by_path[mode as usize];
            match mode {
                _ if table.is_empty() => {}
                Mode::Data | Mode::Children => {
                    let Some((path, sessions)) = table.remove_entry(path) else { continue };
                    let watch = (mode, path);
                    sessions.iter().for_each(|&session| self.release(session, &watch));
                    hearers.extend(sessions);
                }
                Mode::LastingData | Mode::LastingChildren => {
                    hearers.extend(table.get(path).into_iter().flatten());
                }
                Mode::Recursive => {
                    hearers
                        .extend(path::lineage(path).filter_map(|path| table.get(path)).flatten());
                }
            }
        }
        hearers.sort_unstable();
        hearers.dedup();
        hearers
    }

    /// Accounts for a watch that has left `by_path`.
    fn release(&mut self, session: SessionId, watch: &(Mode, Arc<str>)) {
        self.count -= 1;
        if let Some(held) = self.by_session.get_mut(&session) {
            held.watches.remove(watch);
            held.bytes -= WATCH_BYTES + watch.1.len();
        }
    }
}

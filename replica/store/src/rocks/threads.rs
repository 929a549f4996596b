//! The threads that use a store's databases in the background.
//!
//! A process that exits destroys RocksDB's static objects, and a thread that is still in RocksDB then
//! crashes. So a store waits for these when it is dropped, and starts no more afterwards.

use std::sync::Arc;

use parking_lot::{Condvar, Mutex};

#[derive(Default)]
pub(super) struct Threads {
    state: Mutex<State>,
    ended: Condvar,
}

#[derive(Default)]
struct State {
    running: usize,
    is_closed: bool,
}

/// Counts as a running thread until it is dropped.
struct Running(Arc<Threads>);

impl Threads {
    /// Does `work` on another thread, or on this one once they are [joined](Self::join). It is only
    /// dropped if no thread is to be had.
    pub fn spawn(self: &Arc<Self>, work: impl FnOnce() + Send + 'static) {
        let mut state = self.state.lock();
        if state.is_closed {
            drop(state);
            return work();
        }
        state.running += 1;
        drop(state);
        let running = Running(self.clone());
        drop(std::thread::Builder::new().name("store".into()).spawn(move || {
            work();
            drop(running);
        }));
    }

    /// *Slow.*
    pub fn join(&self) {
        let mut state = self.state.lock();
        state.is_closed = true;
        self.ended.wait_while(&mut state, |state| state.running > 0);
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        self.0.state.lock().running -= 1;
        self.0.ended.notify_all();
    }
}

#[cfg(test)]
mod tests {
    use crate::{Direction, RocksEngine, RocksStore, Store};

    #[test]
    fn no_database_is_open_once_a_store_and_its_snapshots_are_dropped() {
        let (folder, engine) = (tempfile::tempdir().unwrap(), RocksEngine::new(1 << 20));
        let root = folder.path().canonicalize().unwrap().join("s1");
        let has_open_database = || {
            let open = std::fs::read_dir("/proc/self/fd").unwrap().flatten();
            let mut open = open.filter_map(|it| std::fs::read_link(it.path()).ok());
            open.any(|it| it.starts_with(&root) && it.to_string_lossy().contains("/LOCK"))
        };
        for round in 0..20 {
            let store = RocksStore::open(&engine, &root).unwrap();
            let outliving = (round % 2 == 0).then(|| store.snapshot());
            store.clear().unwrap();
            assert_eq!(store.snapshot().range(b"a", b"z", Direction::Forward).count(), 0);
            assert!(has_open_database());
            drop(store);
            drop(outliving);
            assert!(!has_open_database());
        }
    }
}

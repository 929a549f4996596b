//! Fails each system call of the real store in turn, and checks that it opens again with all that it
//! had flushed.

mod injection;

use std::path::Path;

use injection::Fault;
use rustix::io::Errno;
use stratum_store::{
    Checkpoint, Direction, END_OF_KEYS, Incoming, RocksEngine, RocksStore, Store, StoreError,
};

/// So many threads share the calls of one operation, for each kind of fault.
const LANES: u32 = 3;

/// One try of an operation on the store `s1`. A store's contents are shown as its keys, a letter each.
struct Trial {
    engine: RocksEngine,
    folder: tempfile::TempDir,
    fault: Fault,
    /// What `s1` may hold: a change that failed may have happened.
    allowed: Vec<String>,
}

impl Trial {
    fn open(&self, name: &str) -> Result<RocksStore, StoreError> {
        let store = RocksStore::open(&self.engine, &self.folder.path().join(name))?;
        store.enable_row_checksums();
        Ok(store)
    }

    fn store_with(&self, name: &str, key: &str) -> RocksStore {
        let store = self.open(name).unwrap();
        put(&store, key).unwrap();
        store
    }

    fn used_store(&mut self) -> RocksStore {
        self.allowed = vec!["a".into()];
        self.store_with("s1", "a")
    }

    fn put(&mut self, store: &RocksStore, key: &str) {
        let longer = self.allowed.iter().map(|keys| format!("{keys}{key}")).collect();
        self.note(put(store, key), longer);
    }

    fn note(&mut self, outcome: Result<(), StoreError>, changed: Vec<String>) {
        if outcome.is_ok() {
            self.allowed.clear();
        }
        self.allowed.extend(changed);
    }

    fn check(&self) {
        let fault = self.fault;
        let store = self.open("s1").unwrap_or_else(|why| panic!("{fault:?}: {why}"));
        let snapshot = store.snapshot();
        let rows = snapshot.range(b"a", END_OF_KEYS, Direction::Forward);
        let keys: Result<String, _> = rows.map(|row| row.map(|it| char::from(it.0[0]))).collect();
        assert!(keys.as_ref().is_ok_and(|it| self.allowed.contains(it)), "{fault:?}: {keys:?}");
        assert_eq!(put(&store, "z"), Ok(()), "{fault:?}");
    }
}

fn put(store: &RocksStore, key: &str) -> Result<(), StoreError> {
    store.write(&mut [(key.as_bytes(), Some(&b"value"[..]))].into_iter())?;
    store.flush()
}

fn copy(checkpoint: &dyn Checkpoint, incoming: &mut dyn Incoming) -> Result<(), StoreError> {
    for file in checkpoint.files() {
        incoming.append(&file.name, &checkpoint.read(&file.name, 0, file.size as usize)?)?;
    }
    incoming.absorb()
}

/// `operation` arms the fault once it has set the scene.
fn fail_each_call(operation: fn(&mut Trial)) {
    let errors = [(Errno::IO, 1), (Errno::NOSPC, 1), (Errno::MFILE, 1), (Errno::IO, u32::MAX)];
    std::thread::scope(|scope| {
        for (error, count) in errors {
            for takes_effect in [false, true] {
                for first in 0..LANES {
                    let fault = Fault { first, count, error, takes_effect };
                    scope.spawn(move || fail_each_call_with(fault, operation));
                }
            }
        }
    });
}

fn fail_each_call_with(fault: Fault, operation: fn(&mut Trial)) {
    let engine = RocksEngine::new(1 << 20);
    for first in (fault.first..).step_by(LANES as usize) {
        // In memory, since there are a hundred thousand syncs.
        let folder = tempfile::tempdir_in(Path::new("/dev/shm")).unwrap();
        let fault = Fault { first, ..fault };
        let mut trial = Trial { engine: engine.clone(), folder, fault, allowed: vec!["".into()] };
        operation(&mut trial);
        let calls = injection::disarm(trial.folder.path());
        trial.check();
        if calls <= first {
            assert!(calls > 10, "only {calls} calls were seen");
            break;
        }
    }
}

fn open_and_write(trial: &mut Trial) {
    trial.fault.arm(trial.folder.path());
    if let Ok(store) = trial.open("s1") {
        trial.put(&store, "b");
    }
}

#[test]
fn making_a_store() {
    fail_each_call(open_and_write);
}

#[test]
fn an_open() {
    fail_each_call(|trial| {
        drop(trial.used_store());
        open_and_write(trial);
    });
}

#[test]
fn a_flush_and_a_compaction() {
    fail_each_call(|trial| {
        let store = trial.used_store();
        trial.fault.arm(trial.folder.path());
        trial.put(&store, "b");
        store.reclaim().unwrap();
        trial.put(&store, "c");
    });
}

#[test]
fn a_fork() {
    fail_each_call(|trial| {
        let (store, origin) = (trial.open("s1").unwrap(), trial.store_with("s2", "b"));
        trial.fault.arm(trial.folder.path());
        let forked = store.fork_from(&origin, &mut [(&b"c"[..], Some(&[][..]))].into_iter());
        trial.allowed.push("b".into());
        trial.note(forked, vec!["bc".into()]);
        trial.put(&store, "d");
    });
}

#[test]
fn a_snapshot() {
    fail_each_call(|trial| {
        let (store, donor) = (trial.used_store(), trial.store_with("s2", "b"));
        // Each has several files, which are checked side by side.
        put(&donor, "c").unwrap();
        let checkpoint = donor.checkpoint().unwrap();
        ["d", "e"].iter().for_each(|key| put(&donor, key).unwrap());
        let increment = checkpoint.increment().unwrap();
        trial.fault.arm(&trial.folder.path().join("s1"));
        let installed = store.receive().and_then(|mut incoming| {
            copy(&*checkpoint, &mut *incoming)?;
            copy(&*increment, &mut *incoming)?;
            incoming.install()
        });
        trial.note(installed, vec!["bcde".into()]);
        trial.put(&store, "f");
    });
}

#[test]
fn a_donors_checkpoint() {
    fail_each_call(|trial| {
        let store = trial.used_store();
        trial.fault.arm(trial.folder.path());
        let checkpoint = store.checkpoint();
        trial.put(&store, "b");
        // An increment that lacked a file would give its receiver a store with a hole.
        if let Ok(increment) = checkpoint.and_then(|it| it.increment()) {
            assert!(increment.files().len() == 1 || trial.allowed.contains(&"a".into()));
        }
    });
}

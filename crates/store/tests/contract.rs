//! One suite for every store.

use std::fs;

use bytes::Bytes;
use stratum_host::sim::Sim;
use stratum_store::{Direction, MemoryStore, RocksEngine, RocksStore, Snapshot, Store, StoreError};

/// Runs `test` with a way to open a store by name, once for each kind of store.
fn with_each_store(test: impl Fn(&dyn Fn(&str) -> Box<dyn Store>)) {
    let sim = Sim::new(1);
    let disk = sim.machine("n1").boot().disk();
    test(&|name| Box::new(MemoryStore::open(disk.clone(), name).unwrap()));

    let (folder, engine) = (tempfile::tempdir().unwrap(), RocksEngine::new(64 << 20));
    test(&|name| Box::new(RocksStore::open(&engine, &folder.path().join(name)).unwrap()));
}

fn write(store: &dyn Store, changes: &[(&str, Option<&'static str>)]) {
    let changes: Vec<_> =
        changes.iter().map(|(key, value)| (key, value.map(Bytes::from))).collect();
    store.write(&mut changes.iter().map(|(key, value)| (key.as_bytes(), value.as_ref()))).unwrap();
}

fn list(snapshot: &dyn Snapshot, from: &str, until: &str, direction: Direction) -> String {
    let rows = snapshot.range(from.as_bytes(), until.as_bytes(), direction).map(Result::unwrap);
    String::from_utf8(rows.flat_map(|(key, value)| [key, value]).flatten().collect()).unwrap()
}

fn all(store: &dyn Store) -> String {
    list(&*store.snapshot(), "a", "z", Direction::Forward)
}

fn transfer(from: &dyn Store, to: &dyn Store, spoil: fn(&mut [u8])) -> Result<(), StoreError> {
    let (checkpoint, mut incoming) = (from.checkpoint()?, to.receive()?);
    write(from, &[("y", Some("too late"))]);
    for file in checkpoint.files() {
        let mut bytes = checkpoint.read(&file.name, 0, file.size as usize)?.to_vec();
        if file.name == "image" || file.name.ends_with(".sst") {
            spoil(&mut bytes);
        }
        incoming.append(&file.name, &bytes)?;
    }
    incoming.install()
}

#[test]
fn a_snapshot_shows_one_instant_in_either_direction() {
    with_each_store(|open| {
        let store = open("a");
        write(&*store, &[("a", Some("1")), ("b", Some("2")), ("c", Some("3")), ("d", Some("4"))]);
        let before = store.snapshot();
        write(&*store, &[("b", None), ("c", Some("9"))]);
        assert_eq!(all(&*store), "a1c9d4");
        store.clear().unwrap();
        assert_eq!(all(&*store), "");
        assert_eq!(before.get(b"b"), Ok(Some("2".into())));
        assert_eq!(list(&*before, "b", "d", Direction::Forward), "b2c3");
        assert_eq!(list(&*before, "b", "d", Direction::Backward), "c3b2");
        assert_eq!(list(&*before, "d", "b", Direction::Backward), "");
    });
}

#[test]
fn an_installed_checkpoint_replaces_everything_and_is_durable() {
    with_each_store(|open| {
        let (donor, receiver) = (open("donor"), open("receiver"));
        write(&*donor, &[("a", Some("1"))]);
        write(&*receiver, &[("b", Some("2"))]);
        transfer(&*donor, &*receiver, |_| {}).unwrap();
        assert_eq!(all(&*receiver), "a1");
        drop(receiver);
        assert_eq!(all(&*open("receiver")), "a1");
    });
}

#[test]
fn a_spoilt_checkpoint_is_refused_and_the_old_contents_stay() {
    with_each_store(|open| {
        let (donor, receiver) = (open("donor"), open("receiver"));
        write(&*donor, &[("a", Some("1"))]);
        write(&*receiver, &[("b", Some("2"))]);
        let refused = transfer(&*donor, &*receiver, |bytes| bytes[3] ^= 1);
        assert!(matches!(refused, Err(StoreError::Damaged(_))), "{refused:?}");
        assert_eq!(all(&*receiver), "b2");
    });
}

#[test]
fn a_rocks_store_that_cannot_be_opened_is_set_aside() {
    let (folder, engine) = (tempfile::tempdir().unwrap(), RocksEngine::new(64 << 20));
    let root = folder.path().join("s1");
    write(&RocksStore::open(&engine, &root).unwrap(), &[("a", Some("1"))]);
    fs::write(root.join("generation-1/CURRENT"), "nonsense").unwrap();
    assert_eq!(all(&RocksStore::open(&engine, &root).unwrap()), "");
    assert!(folder.path().join("s1.damaged/generation-1").exists());
}

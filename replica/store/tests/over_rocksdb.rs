//! Buffered stores over RocksDB, on real threads. Readers take their own snapshots while one thread
//! writes, deletes runs of keys and forks, and another flushes and compacts.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use bytes::Bytes;
use parking_lot::RwLock;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use stratum_store::{
    BufferPool, Buffered, ColdRows, Direction, Lookup, RocksEngine, RocksStore, Snapshot, Store,
    StoreError,
};

const KEYS: u16 = 900;
const WRITES: usize = 400;
/// Each write puts its number there, so that a reader knows what its snapshot must show.
const NUMBER: &[u8] = &[0xfe];

type State = BTreeMap<Bytes, Bytes>;
/// What a store held after each write, to either store.
type History = RwLock<Vec<Arc<State>>>;

fn key(number: u16) -> Bytes {
    [&number.to_be_bytes()[..], &[7; 20]].concat().into()
}

fn write(store: &dyn Store, state: &mut State, history: &History, random: &mut StdRng) {
    let (first, mut changes) = (random.random_range(0..KEYS), BTreeMap::new());
    match random.random_range(0..10) {
        // Longer than a brief range will pass.
        0 => changes.extend((first..first + 200).map(|number| (key(number), None))),
        1 | 2 => changes.extend((first..first + 200).map(|it| (key(it), Some(key(first))))),
        _ => {}
    }
    for _ in 0..10 {
        let value = random.random::<u64>().to_le_bytes().repeat(random.random_range(0..30));
        let value = random.random_bool(0.8).then(|| value.into());
        changes.insert(key(random.random_range(0..KEYS)), value);
    }
    let number = history.read().len().to_be_bytes();
    changes.insert(NUMBER.into(), Some(Bytes::copy_from_slice(&number)));
    for (key, value) in changes.clone() {
        match value {
            Some(value) => state.insert(key, value),
            None => state.remove(&key),
        };
    }
    history.write().push(Arc::new(state.clone()));
    store.write(&mut changes.iter().map(|(key, value)| (&key[..], value.as_deref()))).unwrap();
}

fn compare(snapshot: &dyn Snapshot, history: &History, random: &mut StdRng) {
    let number = snapshot.get(NUMBER).unwrap().unwrap();
    let state = history.read()[usize::from_be_bytes(number[..].try_into().unwrap())].clone();
    for _ in 0..5 {
        let [one, other] = [(); 2].map(|()| key(random.random_range(0..KEYS)));
        let [near, far] = [(); 2].map(|()| key(random.random_range(0..KEYS)));
        snapshot.fetch(&[&near, &far]).unwrap();
        assert_eq!(snapshot.get(&one).unwrap().as_ref(), state.get(&one));
        if let Lookup::Known(value) = snapshot.get_at_once(&other).unwrap() {
            assert_eq!(value.as_ref(), state.get(&other));
        }
    }
    let first = random.random_range(0..KEYS);
    let (from, until) = (key(first), key(first + [3, 30, 400][random.random_range(0..3)]));
    let rows = state.range(from.clone()..until.clone());
    let mut expected = Vec::from_iter(rows.map(|(key, value)| Ok((key.clone(), value.clone()))));
    let direction = [Direction::Forward, Direction::Backward][random.random_range(0..2)];
    if direction == Direction::Backward {
        expected.reverse();
    }
    let count = [1, 10, 1000][random.random_range(0..3)];
    expected.truncate(count);
    let cold = [ColdRows::GiveUp, ColdRows::Fetch][random.random_range(0..2)];
    let mut brief =
        Vec::from_iter(snapshot.range_briefly(&from, &until, direction, cold).take(count));
    match brief.pop_if(|row| matches!(row, Err(StoreError::Cold | StoreError::Slow))) {
        Some(_) => assert!(expected.starts_with(&brief)),
        None => assert!(brief == expected),
    }
    // Whatever that gave up on must not have been noted as absent.
    assert!(snapshot.range(&from, &until, direction).take(count).eq(expected));
}

/// Ends the other threads even if this one panics.
struct Ends<'a>(&'a AtomicBool);

impl Drop for Ends<'_> {
    fn drop(&mut self) {
        self.0.store(true, SeqCst);
    }
}

#[test]
fn snapshots_agree_with_their_write_through_deleted_runs_forks_flushes_and_compactions() {
    let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
    let _entered = runtime.enter();
    let folder = tempfile::tempdir().unwrap();
    let host = stratum_host::real::host(folder.path(), None).unwrap();
    for (seed, cache_bytes) in (0..).zip([0, 60 << 10, 16 << 20]) {
        let random = &mut StdRng::seed_from_u64(seed);
        let (engine, pool) = (RocksEngine::new(64 << 10), BufferPool::new(200 << 10, cache_bytes));
        let stores = &["origin", "child"].map(|name| {
            let below = RocksStore::open(&engine, &folder.path().join(format!("{name}-{seed}")));
            Buffered::sharing(host.clone(), below.unwrap(), &pool)
        });
        let (history, is_over) = (&History::default(), &AtomicBool::new(false));
        let mut states = [State::new(), State::new()];
        (0..2).for_each(|which| write(&stores[which], &mut states[which], history, random));
        std::thread::scope(|scope| {
            for mut random in [(); 3].map(|()| StdRng::from_rng(random)) {
                scope.spawn(move || {
                    let mut old = stores[0].snapshot();
                    while !is_over.load(SeqCst) {
                        let new = stores[random.random_range(0..2)].snapshot();
                        [&new, &old]
                            .into_iter()
                            .for_each(|it| compare(&**it, history, &mut random));
                        if random.random_ratio(1, 100) {
                            old = new;
                        }
                    }
                });
            }
            scope.spawn(move || {
                while !is_over.load(SeqCst) {
                    stores[0].reclaim().unwrap();
                    std::thread::sleep(std::time::Duration::from_millis(50));
                }
            });
            let _ends = Ends(is_over);
            for step in 1..=WRITES {
                let which = random.random_range(0..2);
                write(&stores[which], &mut states[which], history, random);
                if step.is_multiple_of(100) {
                    stores[1].fork_from(&stores[0], &mut std::iter::empty()).unwrap();
                    states[1] = states[0].clone();
                }
            }
        });
        for (store, state) in stores.iter().zip(states) {
            store.flush().unwrap();
            let snapshot = store.snapshot();
            let rows = snapshot.range(&[], stratum_store::END_OF_KEYS, Direction::Forward);
            assert!(rows.map(Result::unwrap).eq(state));
        }
    }
}

/// A brief range gives up at a run of tombstones, so it shows whether a range would pass one.
#[test]
fn a_range_passes_no_run_of_tombstones_though_the_index_knew_nothing_of_those_rows() {
    let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
    let (_entered, folder) = (runtime.enter(), tempfile::tempdir().unwrap());
    let host = stratum_host::real::host(folder.path(), None).unwrap();
    let write = |store: &dyn Store, numbers: std::ops::Range<u16>, value| {
        let keys = Vec::from_iter(numbers.map(key));
        store.write(&mut keys.iter().map(|key| (&key[..], value))).and(store.flush()).unwrap();
    };
    for (index, direction) in [Direction::Forward, Direction::Backward].into_iter().enumerate() {
        let path = folder.path().join(index.to_string());
        let below = RocksStore::open(&RocksEngine::new(1 << 20), &path).unwrap();
        write(&below, 0..30_000, Some(&b"value"[..]));
        let store = Buffered::sharing(host.clone(), below, &BufferPool::new(64 << 20, 1 << 20));
        write(&store, 100..10_000, None);
        write(&store, 10_100..29_900, None);
        let now = store.snapshot();
        let rows = now.range_briefly(&key(0), &key(30_000), direction, ColdRows::Fetch);
        let mut keys = Vec::from_iter(rows.map(|row| row.unwrap().0));
        if direction == Direction::Backward {
            keys.reverse();
        }
        assert!(keys.into_iter().eq((0..100).chain(10_000..10_100).chain(29_900..30_000).map(key)));
    }
}

#[test]
fn a_reader_that_outlives_its_store_does_not_keep_that_from_being_opened_again() {
    let (folder, engine) = (tempfile::tempdir().unwrap(), RocksEngine::new(1 << 20));
    let open = || RocksStore::open(&engine, &folder.path().join("s1")).unwrap();
    let put = |store: &RocksStore, key: &[u8]| {
        store.write(&mut [(key, Some(&b"value"[..]))].into_iter()).unwrap();
    };
    let has = |it: &dyn Snapshot| [b"a", b"b", b"c"].map(|key| it.get(key).unwrap().is_some());
    let store = open();
    store.enable_row_checksums();
    put(&store, b"a");
    let reader = store.snapshot();
    put(&store, b"b");
    drop(store);

    let store = open();
    put(&store, b"c");
    store.reclaim().unwrap();
    assert_eq!((has(&*reader), has(&*store.snapshot())), ([true, false, false], [true; 3]));
    drop((reader, store));
    assert_eq!(has(&*open().snapshot()), [true; 3]);
}

#[test]
fn a_store_that_is_closed_opens_again_whoever_holds_it_and_takes_no_more_changes() {
    let (folder, engine) = (tempfile::tempdir().unwrap(), RocksEngine::new(1 << 20));
    let open = || RocksStore::open(&engine, &folder.path().join("s1"));
    let put = |store: &RocksStore, key: &[u8]| store.write(&mut [(key, Some(&[][..]))].into_iter());
    let old = open().unwrap();
    put(&old, b"a").unwrap();
    let arriving = old.receive().unwrap();
    old.close();
    assert!(open().is_err(), "files that arrive could still be installed");
    drop(arriving);

    let new = open().unwrap();
    put(&new, b"b").unwrap();
    assert!(put(&old, b"c").is_err() && old.clear().is_err() && old.receive().is_err());
    drop((old, new));
    let rows = open().unwrap().snapshot();
    assert_eq!([b"a", b"b", b"c"].map(|key| rows.get(key).unwrap().is_some()), [true, true, false]);
}

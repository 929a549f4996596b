//! One suite for every store.

use std::collections::BTreeMap;
use std::fs;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU32};
use std::time::Duration;

use bytes::Bytes;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use stratum_store::{
    BufferPool, Buffered, Checkpoint, ColdRows, Direction, Incoming, MemoryStore, RocksEngine,
    RocksStore, Snapshot, Store, StoreError,
};

/// Runs `test` with a way to open a store by name, once for each kind of store.
fn with_each_store(test: impl Fn(&dyn Fn(&str) -> Box<dyn Store>)) {
    let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
    let _entered = runtime.enter();
    let folder = tempfile::tempdir().unwrap();
    let host = stratum_host::real::host(folder.path(), None).unwrap();
    let (engine, pool) = (RocksEngine::new(1 << 20), BufferPool::new(20 << 10, 64 << 10));
    let memory = |name: String| MemoryStore::open(host.disk(), name).unwrap();
    let rocks = |name: String| RocksStore::open(&engine, &folder.path().join(name)).unwrap();

    test(&|name| Box::new(memory(format!("memory-{name}"))));
    test(&|name| Box::new(rocks(format!("rocks-{name}"))));
    test(&|name| Box::new(Buffered::sharing(host.clone(), memory(format!("over-{name}")), &pool)));
    test(&|name| Box::new(Buffered::sharing(host.clone(), rocks(format!("both-{name}")), &pool)));
}

fn write(store: &dyn Store, changes: &[(&str, Option<&'static str>)]) {
    let changes: Vec<_> =
        changes.iter().map(|(key, value)| (key, value.map(Bytes::from))).collect();
    store
        .write(&mut changes.iter().map(|(key, value)| (key.as_bytes(), value.as_deref())))
        .unwrap();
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
    copy_files(&*checkpoint, &mut *incoming, spoil)?;
    incoming.install()
}

fn copy_files(
    checkpoint: &dyn Checkpoint,
    incoming: &mut dyn Incoming,
    spoil: fn(&mut [u8]),
) -> Result<(), StoreError> {
    for file in checkpoint.files() {
        let mut bytes = checkpoint.read(&file.name, 0, file.size as usize)?.to_vec();
        if file.name.starts_with("image") || file.name.ends_with(".sst") {
            spoil(&mut bytes);
        }
        incoming.append(&file.name, &bytes)?;
    }
    Ok(())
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
        receiver.flush().unwrap();
        transfer(&*donor, &*receiver, |_| {}).unwrap();
        assert_eq!(all(&*receiver), "a1");
        assert_eq!(receiver.snapshot().get(b"b"), Ok(None));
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
fn increments_bring_a_checkpoint_up_to_date_and_one_that_is_not_absorbed_is_left_out() {
    with_each_store(|open| {
        let (donor, receiver) = (open("donor"), open("receiver"));
        let flush = |changes: &[(&str, Option<&'static str>)]| {
            write(&*donor, changes);
            donor.flush().unwrap();
        };
        flush(&[("a", Some("1")), ("b", Some("1"))]);
        let (mut files, mut incoming) = (donor.checkpoint().unwrap(), receiver.receive().unwrap());
        let mut next_round = || {
            copy_files(&*files, &mut *incoming, |_| {}).unwrap();
            incoming.absorb().unwrap();
            files = files.increment().unwrap();
            list(&*incoming.absorbed().unwrap(), "a", "z", Direction::Forward)
        };
        donor.enable_row_checksums();
        // More files than may go unmerged, and of which only the order tells the last.
        (0..30).for_each(|_| flush(&[("a", None), ("c", Some("2"))]));
        flush(&[("c", Some("3"))]);
        donor.reclaim().unwrap();
        assert_eq!(next_round(), "a1b1");
        assert_eq!(next_round(), "b1c3");
        flush(&[("d", Some("4"))]);
        assert_eq!(next_round(), "b1c3");
        copy_files(&*files, &mut *incoming, |_| {}).unwrap();
        incoming.install().unwrap();
        write(&*receiver, &[("e", Some("5"))]);
        receiver.flush().unwrap();
        drop(receiver);
        assert_eq!(all(&*open("receiver")), "b1c3e5");
    });
}

#[test]
fn a_spoilt_increment_is_refused() {
    with_each_store(|open| {
        let (donor, receiver) = (open("donor"), open("receiver"));
        let (checkpoint, mut incoming) = (donor.checkpoint().unwrap(), receiver.receive().unwrap());
        copy_files(&*checkpoint, &mut *incoming, |_| {}).and_then(|()| incoming.absorb()).unwrap();
        write(&*donor, &[("a", Some("1"))]);
        donor.flush().unwrap();
        copy_files(&*checkpoint.increment().unwrap(), &mut *incoming, |it| it[3] ^= 1).unwrap();
        let refused = incoming.absorb();
        assert!(matches!(refused, Err(StoreError::Damaged(_))), "{refused:?}");
    });
}

/// They are checked side by side, and each has rows that no other has.
#[test]
fn a_flipped_bit_is_found_in_whichever_of_many_files_it_is() {
    let (folder, engine) = (tempfile::tempdir().unwrap(), RocksEngine::new(1 << 20));
    let open = |name| RocksStore::open(&engine, &folder.path().join(name)).unwrap();
    let (donor, receiver) = (open("donor"), open("receiver"));
    let write_file = |number: u8| {
        let keys = Vec::from_iter((0..100).map(|row| [number, row]));
        donor.write(&mut keys.iter().map(|key| (&key[..], Some(&[7; 1000][..])))).unwrap();
    };
    donor.enable_row_checksums();
    (0..4).for_each(write_file);
    let checkpoint = donor.checkpoint().unwrap();
    (4..10).for_each(write_file);
    let rounds = [checkpoint.increment().unwrap(), checkpoint];
    let receive = |spoilt: &str, byte: usize| {
        let mut incoming = receiver.receive()?;
        rounds.iter().rev().try_for_each(|round| {
            for file in round.files() {
                let mut bytes = round.read(&file.name, 0, file.size as usize)?.to_vec();
                bytes
                    .get_mut(byte)
                    .filter(|_| file.name == spoilt)
                    .into_iter()
                    .for_each(|it| *it ^= 1);
                incoming.append(&file.name, &bytes)?;
            }
            incoming.absorb()
        })
    };
    assert_eq!(receive("", 0), Ok(()));
    let files = rounds.iter().flat_map(|round| round.files());
    let with_rows = Vec::from_iter(files.filter(|file| file.size > 100_000));
    assert_eq!(with_rows.len(), 10);
    for (file, byte) in with_rows.iter().flat_map(|it| [500, 50_000, 99_000].map(|at| (it, at))) {
        let refused = receive(&file.name, byte);
        assert!(matches!(refused, Err(StoreError::Damaged(_))), "{}: {refused:?}", file.name);
    }
}

#[test]
fn a_rocks_store_that_has_had_other_contents_gives_no_increment() {
    let (folder, engine) = (tempfile::tempdir().unwrap(), RocksEngine::new(1 << 20));
    let store = RocksStore::open(&engine, &folder.path().join("s1")).unwrap();
    let checkpoint = store.checkpoint().unwrap();
    store.clear().unwrap();
    assert!(checkpoint.increment().is_err());
}

#[test]
fn a_rocks_store_that_cannot_be_opened_stays_until_it_is_replaced() {
    let (folder, engine) = (tempfile::tempdir().unwrap(), RocksEngine::new(64 << 20));
    let root = folder.path().join("s1");
    write(&RocksStore::open(&engine, &root).unwrap(), &[("a", Some("1"))]);
    fs::write(root.join("generation-1/CURRENT"), "nonsense").unwrap();
    let store = RocksStore::open(&engine, &root).unwrap();
    assert_unreadable(&store);
    drop(store.receive().unwrap());
    assert!(root.join("generation-1").exists());

    let donor = RocksStore::open(&engine, &folder.path().join("s2")).unwrap();
    write(&donor, &[("b", Some("2"))]);
    store.fork_from(&donor, &mut std::iter::empty()).unwrap();
    assert!(!root.join("generation-1").exists());
    drop(store);
    assert_eq!(all(&RocksStore::open(&engine, &root).unwrap()), "b2");
}

fn assert_unreadable(store: &RocksStore) {
    assert!(matches!(store.snapshot().get(b"a"), Err(StoreError::Damaged(_))));
    assert!(store.write(&mut [(&b"a"[..], None)].into_iter()).is_err());
    assert!(store.flush().is_err() && store.checkpoint().is_err());
}

#[test]
fn a_pending_file_stands_in_only_for_itself() {
    let (folder, engine) = (tempfile::tempdir().unwrap(), RocksEngine::new(64 << 20));
    let [own, other] = [("s1", "1"), ("s2", "2")].map(|(name, value)| {
        let root = folder.path().join(name);
        write(&RocksStore::open(&engine, &root).unwrap(), &[("a", Some(value))]);
        let files = fs::read_dir(root.join("generation-1")).unwrap().map(|it| it.unwrap().path());
        let file = files.into_iter().find(|it| it.extension().is_some_and(|it| it == "sst"));
        fs::rename(file.unwrap(), root.with_extension("taken")).unwrap();
        root.with_extension("taken")
    });
    let root = folder.path().join("s1");
    fs::rename(other, root.join("generation-1/pending")).unwrap();
    assert_unreadable(&RocksStore::open(&engine, &root).unwrap());
    fs::rename(own, root.join("generation-1/pending")).unwrap();
    assert_eq!(all(&RocksStore::open(&engine, &root).unwrap()), "a1");
}

#[test]
fn snapshots_of_every_age_match_a_plain_map() {
    with_each_store(|open| {
        let (store, mut random) = (open("random"), StdRng::seed_from_u64(1));
        let (mut model, mut kept) = (BTreeMap::new(), Vec::new());
        for step in 0..300_u32 {
            let mut change = |_| {
                let value = random.random_bool(0.8).then(|| Bytes::from(step.to_string()));
                ([random.random_range(0..200_u8)], value)
            };
            let changes: BTreeMap<_, _> = (0..step % 20).map(&mut change).collect();
            store
                .write(&mut changes.iter().map(|(key, value)| (&key[..], value.as_deref())))
                .unwrap();
            model.extend(changes);
            if random.random_bool(0.03) {
                store.flush().unwrap();
            }
            kept.retain(|_| random.random_bool(0.8));
            kept.push((store.snapshot(), model.clone()));
            for (snapshot, model) in &kept {
                let (from, until) =
                    ([random.random_range(0..100)], [random.random_range(100..=200)]);
                compare(&**snapshot, model, from, until);
            }
        }
    });
}

fn compare(
    snapshot: &dyn Snapshot,
    model: &BTreeMap<[u8; 1], Option<Bytes>>,
    from: [u8; 1],
    until: [u8; 1],
) {
    let row =
        |(key, value): (&[u8; 1], &Option<Bytes>)| Some(Ok((key.to_vec().into(), value.clone()?)));
    let expected = || model.range(from..until).filter_map(row);
    assert!(snapshot.range(&from, &until, Direction::Forward).eq(expected()));
    assert!(snapshot.range(&from, &until, Direction::Backward).eq(expected().rev()));
    for key in from[0]..until[0] {
        assert_eq!(snapshot.get(&[key]), Ok(model.get(&[key]).cloned().flatten()));
    }
}

#[test]
fn readers_and_flushes_on_other_threads_never_see_half_a_write() {
    with_each_store(|open| {
        let (store, done) = (open("raced"), AtomicBool::new(false));
        let read = || {
            while !done.load(Relaxed) {
                let snapshot = store.snapshot();
                let first = snapshot.get(&[0]).unwrap();
                assert!((1..100).all(|key| snapshot.get(&[key]).unwrap() == first));
                let mut rows = snapshot.range(&[0], &[100], Direction::Forward);
                assert!(rows.all(|row| Some(row.unwrap().1) == first));
            }
        };
        std::thread::scope(|scope| {
            scope.spawn(read);
            scope.spawn(read);
            for count in 0..100_u32 {
                let (keys, value) = (Vec::from_iter(0..100), Bytes::from(vec![count as u8; 500]));
                store.write(&mut keys.chunks(1).map(|key| (key, Some(&value[..])))).unwrap();
                if count % 10 == 0 {
                    scope.spawn(|| store.flush().unwrap());
                }
            }
            done.store(true, Relaxed);
        });
    });
}

const RING: u32 = 199;
const CURSOR: [u8; 1] = [200];

/// What write number `count` does to the key `count % RING`.
fn ring_value(count: u32) -> Option<Bytes> {
    (!count.is_multiple_of(5)).then(|| count.to_le_bytes().repeat(100).into())
}

/// Says after which write the snapshot was taken, and insists that all of it is from then.
fn ring_cursor(snapshot: &dyn Snapshot) -> u32 {
    let cursor = snapshot.get(&CURSOR).unwrap();
    let cursor = cursor.map_or(0, |bytes| u32::from_le_bytes(bytes[..].try_into().unwrap()));
    let writes = cursor.saturating_sub(RING)..=cursor;
    let model = writes.map(|count| ([(count % RING) as u8], ring_value(count))).collect();
    compare(snapshot, &model, [0], CURSOR);
    cursor
}

/// Each write changes another key, so a read goes through every buffer, the cache and the disk.
#[test]
fn snapshots_and_checkpoints_on_other_threads_have_every_earlier_write_and_no_later() {
    with_each_store(|open| {
        let (store, copy) = (open("ring"), open("copy"));
        let (written, copies) = (AtomicU32::new(0), AtomicU32::new(0));
        let goes_on = || copies.load(SeqCst) < 10;
        std::thread::scope(|scope| {
            let read = || {
                while goes_on() {
                    let before = written.load(SeqCst);
                    assert!(ring_cursor(&*store.snapshot()) >= before);
                }
            };
            let flush = || {
                while goes_on() {
                    store.flush().unwrap();
                    std::thread::sleep(Duration::from_millis(5));
                }
            };
            let lend = || {
                while copies.fetch_add(1, SeqCst) < 10 {
                    let before = written.load(SeqCst);
                    let (checkpoint, mut incoming) =
                        (store.checkpoint().unwrap(), copy.receive().unwrap());
                    copy_files(&*checkpoint, &mut *incoming, |_| {}).unwrap();
                    incoming.absorb().unwrap();
                    assert!(ring_cursor(&*incoming.absorbed().unwrap()) >= before);
                    let before = written.load(SeqCst);
                    store.flush().unwrap();
                    copy_files(&*checkpoint.increment().unwrap(), &mut *incoming, |_| {}).unwrap();
                    incoming.absorb().unwrap();
                    incoming.install().unwrap();
                    assert!(ring_cursor(&*copy.snapshot()) >= before);
                }
            };
            let others =
                [scope.spawn(read), scope.spawn(read), scope.spawn(flush), scope.spawn(lend)];
            for count in (1..).take_while(|_| others.iter().all(|other| !other.is_finished())) {
                let (key, value) = ([(count % RING) as u8], ring_value(count));
                let cursor = Bytes::copy_from_slice(&count.to_le_bytes());
                let changes = [(&key[..], value.as_deref()), (&CURSOR[..], Some(&cursor[..]))];
                store.write(&mut changes.into_iter()).unwrap();
                written.store(count, SeqCst);
            }
            copies.store(10, SeqCst);
        });
    });
}

#[test]
fn a_fork_has_its_origin_as_it_was_and_then_each_goes_its_own_way() {
    with_each_store(|open| {
        let (origin, child) = (open("origin"), open("child"));
        write(&*child, &[("x", Some("gone"))]);
        write(&*origin, &[("a", Some("1")), ("b", Some("2")), ("c", Some("3"))]);
        origin.flush().unwrap();
        write(&*origin, &[("b", None), ("d", Some("4"))]);
        let changed = Bytes::from("5");
        child.fork_from(&*origin, &mut [(&b"c"[..], Some(&changed[..]))].into_iter()).unwrap();
        write(&*origin, &[("a", None), ("d", Some("6"))]);
        assert_eq!([all(&*origin), all(&*child)], ["c3d6", "a1c5d4"]);

        // The origin cannot get past the fork on disk and leave the child with nothing.
        origin.flush().unwrap();
        origin.clear().unwrap();
        drop(child);
        assert_eq!(all(&*open("child")), "a1c5d4");
    });
}

#[test]
fn a_range_that_must_not_wait_gives_up_at_cold_rows_and_passes_over_none() {
    let folder = tempfile::tempdir().unwrap();
    let engine = RocksEngine::new(64 << 20);
    for (name, direction) in [("a", Direction::Forward), ("b", Direction::Backward)] {
        let store = RocksStore::open(&engine, &folder.path().join(name)).unwrap();
        let keys = Vec::from_iter((1000..2000).map(|n| format!("k{n}")));
        let value: &str = "v".repeat(200).leak();
        write(&store, &Vec::from_iter(keys.iter().map(|key| (&**key, Some(value)))));
        store.flush().unwrap();
        write(&store, &[("k1500", Some("in memory"))]);
        let snapshot = store.snapshot();
        let rows = |cold| snapshot.range_briefly(b"k", b"l", direction, cold);
        let all_at_once = || rows(ColdRows::GiveUp).collect::<Result<Vec<_>, _>>();
        assert_eq!(all_at_once(), Err(StoreError::Cold));
        assert_eq!(rows(ColdRows::Fetch).take(100).flatten().count(), 100);
        assert!(rows(ColdRows::GiveUp).take(100).eq(rows(ColdRows::Fetch).take(100)));
        assert_eq!(all_at_once(), Err(StoreError::Cold));
        assert_eq!(rows(ColdRows::Fetch).flatten().count(), 1000);
        assert_eq!(all_at_once().unwrap().len(), 1000);
    }
}

#[test]
fn a_range_that_must_not_wait_gives_up_at_many_tombstones() {
    let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
    let _entered = runtime.enter();
    let folder = tempfile::tempdir().unwrap();
    let host = stratum_host::real::host(folder.path(), None).unwrap();
    let rocks = RocksStore::open(&RocksEngine::new(1 << 20), &folder.path().join("a")).unwrap();
    let store = Buffered::new(host, rocks, 1 << 20);
    let keys = Vec::from_iter((1000..2000).map(|n| format!("k{n}")));
    write(&store, &Vec::from_iter(keys.iter().map(|key| (&**key, Some("")))));
    store.flush().unwrap();
    write(&store, &Vec::from_iter(keys[1..999].iter().map(|key| (&**key, None))));
    for _buffered_and_then_flushed in 0..2 {
        let snapshot = store.snapshot();
        for direction in [Direction::Forward, Direction::Backward] {
            let mut rows = snapshot.range_briefly(b"k", b"l", direction, ColdRows::Fetch);
            assert!(rows.next().unwrap().is_ok());
            assert_eq!(rows.next(), Some(Err(StoreError::Slow)));
        }
        assert_eq!(
            snapshot
                .range_briefly(b"k", b"k1050", Direction::Forward, ColdRows::Fetch)
                .flatten()
                .count(),
            1
        );
        assert_eq!(all(&store), "k1000k1999");
        store.flush().unwrap();
    }
}

#[test]
fn a_store_that_cannot_be_opened_is_whole_once_the_cause_has_passed() {
    let (folder, engine) = (tempfile::tempdir().unwrap(), RocksEngine::new(64 << 20));
    let root = folder.path().join("s1");
    write(&RocksStore::open(&engine, &root).unwrap(), &[("a", Some("1"))]);
    fs::write(root.join("current"), "?").unwrap();
    assert_unreadable(&RocksStore::open(&engine, &root).unwrap());
    fs::remove_file(root.join("current")).unwrap();
    assert_unreadable(&RocksStore::open(&engine, &root).unwrap());
    fs::write(root.join("current"), "1").unwrap();
    assert_eq!(all(&RocksStore::open(&engine, &root).unwrap()), "a1");
}

#[test]
fn a_store_that_is_misread_twice_as_it_opens_is_readable() {
    let (folder, engine) = (tempfile::tempdir().unwrap(), RocksEngine::new(64 << 20));
    let root = folder.path().join("s1");
    write(&RocksStore::open(&engine, &root).unwrap(), &[("a", Some("1"))]);
    // The file is a pipe for two reads. Each puts the next file in place before it gives its rubbish.
    let [current, pipe, sound] = ["current", "pipe", "sound"].map(|name| root.join(name));
    fs::rename(&current, &sound).unwrap();
    let pipes = std::process::Command::new("mkfifo").args([&current, &pipe]).status();
    assert!(pipes.unwrap().success());
    std::thread::spawn(move || {
        for next in [pipe, sound] {
            let mut reader = fs::OpenOptions::new().write(true).open(&current).unwrap();
            fs::rename(next, &current).unwrap();
            std::io::Write::write_all(&mut reader, b"?").unwrap();
        }
    });
    assert_eq!(all(&RocksStore::open(&engine, &root).unwrap()), "a1");
}

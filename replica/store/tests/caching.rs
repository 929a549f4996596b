//! What a buffered store keeps in memory, and how much.

use std::collections::BTreeSet;
use std::time::Duration;

use stratum_host::Host;
use stratum_host::sim::Sim;
use stratum_store::{
    BufferPool, Buffered, ColdRows, Direction, Lookup, MemoryStore, Store, StoreError,
};

const BUFFER_BYTES: usize = 64 << 10;
const CACHE_BYTES: usize = 1 << 20;

fn with_pool(test: impl AsyncFnOnce(Host, BufferPool) + 'static) {
    let sim = Sim::new(0);
    sim.clone().run(async move {
        test(sim.machine("n1").boot(), BufferPool::new(BUFFER_BYTES, CACHE_BYTES)).await;
    });
}

fn cold_store(host: &Host, name: &str) -> MemoryStore {
    let store = MemoryStore::open(host.disk(), name).unwrap();
    store.make_cold();
    store
}

fn write(store: &dyn Store, keys: impl IntoIterator<Item = u32>, value: Option<&[u8]>) {
    for key in keys {
        store.write(&mut [(&key.to_be_bytes()[..], value)].into_iter()).unwrap();
    }
}

fn get_at_once(store: &Buffered, key: u32) -> Lookup<bytes::Bytes> {
    store.snapshot().get_at_once(&key.to_be_bytes()).unwrap()
}

fn count(store: &Buffered, keys: [u32; 2], cold: ColdRows) -> Result<usize, StoreError> {
    let (snapshot, [from, until]) = (store.snapshot(), keys.map(u32::to_be_bytes));
    snapshot.range_briefly(&from, &until, Direction::Forward, cold).map(|it| it.map(|_| 1)).sum()
}

#[test]
fn a_store_that_began_empty_needs_no_disk_for_ranges_or_absent_keys() {
    with_pool(async |host, pool| {
        let store = Buffered::sharing(host.clone(), cold_store(&host, "a"), &pool);
        write(&store, (0..2000).step_by(2), Some(b"value"));
        store.flush().unwrap();
        assert_eq!(get_at_once(&store, 101), Lookup::Known(None));
        assert_eq!(count(&store, [100, 1100], ColdRows::GiveUp), Ok(500));
        // The first was cached as absent.
        write(&store, [101, 103], Some(b"value"));
        write(&store, [102], None);
        for _buffered_and_then_flushed in 0..2 {
            assert_eq!(count(&store, [100, 1100], ColdRows::GiveUp), Ok(501));
            store.flush().unwrap();
        }
    });
}

#[test]
fn after_a_restart_a_range_needs_the_disk_once() {
    with_pool(async |host, pool| {
        let below = cold_store(&host, "a");
        write(&below, (0..2000).step_by(2), Some(b"value"));
        let store = Buffered::sharing(host, below, &pool);
        assert_eq!(count(&store, [100, 120], ColdRows::GiveUp), Err(StoreError::Cold));
        assert_eq!(count(&store, [100, 120], ColdRows::Fetch), Ok(10));
        assert_eq!(get_at_once(&store, 119), Lookup::Known(None));
        assert_eq!(get_at_once(&store, 121), Lookup::Cold);
        write(&store, [101], Some(b"value"));
        store.flush().unwrap();
        assert_eq!(count(&store, [100, 120], ColdRows::GiveUp), Ok(11));
    });
}

#[test]
fn a_busy_store_evicts_the_unused_rows_of_a_quiet_one_and_an_old_snapshot_keeps_few() {
    with_pool(async |host, pool| {
        let [quiet, busy] =
            ["a", "b"].map(|name| Buffered::sharing(host.clone(), cold_store(&host, name), &pool));
        write(&quiet, 0..1000, Some(&[1; 500]));
        quiet.flush().unwrap();
        write(&busy, 0..50, Some(b"old"));
        let old = busy.snapshot();
        for step in 0..1000 {
            write(&busy, (0..20).map(|it| (20 * step + it) % 8000), Some(&[2; 500]));
            host.sleep(Duration::from_millis(10)).await;
            assert!(matches!(get_at_once(&quiet, 7), Lookup::Known(Some(_))));
            assert!(pool.bytes() < (CACHE_BYTES + 2 * BUFFER_BYTES) * 21 / 20, "{}", pool.bytes());
        }
        assert!((0..1000).filter(|&key| get_at_once(&quiet, key) == Lookup::Cold).count() > 950);
        assert!((0..50_u32).all(|key| old.get(&key.to_be_bytes()) == Ok(Some("old".into()))));
    });
}

#[test]
fn a_key_that_is_written_again_and_again_takes_little_room() {
    with_pool(async |host, pool| {
        let store = Buffered::sharing(host.clone(), cold_store(&host, "a"), &pool);
        write(&store, [7; 1000], Some(&[0; 9000]));
        assert!(pool.bytes() < 3 * 9000, "{}", pool.bytes());
        assert!(store.footprint().unflushed_bytes < 2 * 9000);
    });
}

#[test]
fn the_index_has_room_for_the_keys_of_far_more_rows_than_the_cache_holds() {
    with_pool(async |host, pool| {
        let store = Buffered::sharing(host.clone(), cold_store(&host, "a"), &pool);
        let key = |partition: u32, sort: u8| {
            let hash = partition.wrapping_mul(0x9e37_79b9).to_be_bytes();
            [&[1; 7][..], &hash, &[2; 20], &[sort]].concat()
        };
        for partition in 0..500 {
            let keys = Vec::from_iter((0..15).map(|sort| key(partition, sort)));
            store.write(&mut keys.iter().map(|key| (&key[..], Some(&[0; 300][..])))).unwrap();
        }
        store.flush().unwrap();
        let now = store.snapshot();
        assert!((0..500).filter(|&partition| now.is_cold(&key(partition, 0))).count() > 200);
        assert!(!(0..500).any(|partition| now.is_cold(&key(partition, 15))));
    });
}

#[test]
fn a_range_finds_each_new_key_once_before_and_after_another_thread_has_put_it_in_order() {
    let sim = Sim::new(0);
    sim.run(async {
        let host = sim.machine("n1").boot();
        let below = MemoryStore::open(host.disk(), "store").unwrap();
        let (store, mut all) = (Buffered::new(host, below, 1 << 30), BTreeSet::new());
        for step in (1..=12).rev() {
            let keys = Vec::from_iter((0..6000_u32).step_by(step).map(u32::to_be_bytes));
            // Keys that are deleted and put again are in two writes' lists.
            for value in [Some(&b"old"[..]), None, Some(b"new")] {
                store.write(&mut keys.iter().map(|key| (&key[..], value))).unwrap();
            }
            all.extend(keys);
            let [from, until] = [12_u32, 5904].map(u32::to_be_bytes);
            let snapshot = store.snapshot();
            let found = |direction| {
                snapshot.range(&from, &until, direction).map(|row| row.unwrap().0.to_vec())
            };
            assert!(found(Direction::Forward).eq(all.range(from..until)));
            assert!(found(Direction::Backward).eq(all.range(from..until).rev()));
            if step == 5 {
                sim.sleep(Duration::from_secs(1)).await;
            }
        }
        assert_eq!(sim.marked("store.keys_ordered_aside"), 2);
    });
}

/// The part of the gets of `wanted` that needed the disk, while each came with one of `others`.
fn missed_among(
    store: &Buffered,
    wanted: std::ops::Range<u32>,
    others: impl Iterator<Item = u32>,
) -> f64 {
    let misses = |key: u32| {
        let is_cold = get_at_once(store, key) == Lookup::Cold;
        // As the executor does.
        if is_cold {
            store.snapshot().get(&key.to_be_bytes()).unwrap();
            get_at_once(store, key);
        }
        is_cold
    };
    wanted.clone().chain(wanted.clone()).for_each(|key| _ = misses(key));
    let missed = Vec::from_iter(others.zip(wanted.cycle()).map(|(other, key)| {
        misses(other);
        misses(key)
    }));
    missed.iter().filter(|&&it| it).count() as f64 / missed.len() as f64
}

#[test]
fn rows_that_are_read_once_do_not_evict_those_that_are_read_often() {
    with_pool(async |host, pool| {
        let below = cold_store(&host, "a");
        write(&below, 0..21_000, Some(&[1; 500]));
        // The cache holds 1,600 of them.
        let missed = missed_among(&Buffered::sharing(host, below, &pool), 0..1000, 1000..21_000);
        assert!(missed < 0.05, "{missed}");
    });
}

/// As a node's audits do, when they wait for each other during a flood.
#[test]
fn the_pool_keeps_to_its_bytes_however_many_old_snapshots_are_held() {
    let sim = Sim::new(0);
    sim.clone().run(async move {
        // A node's proportions.
        let (host, buffer_bytes, budget) = (sim.machine("n1").boot(), 512 << 10, 4 << 20);
        let pool = BufferPool::new(buffer_bytes, budget - 2 * buffer_bytes);
        let store = Buffered::sharing(host.clone(), cold_store(&host, "a"), &pool);
        let (mut held, mut most) = (Vec::new(), 0);
        for step in 0..2000_u32 {
            let value = [step.to_be_bytes(); 150].concat();
            write(&store, (0..20).map(|it| (20 * step + it) % 10_000), Some(&value));
            most = most.max(pool.bytes());
            if step >= 500 && step % 97 == 0 {
                held.push((store.snapshot(), 20 * step % 10_000, value));
            }
        }
        assert!(most < budget * 21 / 20, "{most} bytes");
        for (snapshot, key, value) in held {
            assert_eq!(snapshot.get(&key.to_be_bytes()), Ok(Some(value.into())));
        }
    });
}

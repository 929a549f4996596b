//! The write buffers of a node's stores, taken together.

use std::time::Duration;

use stratum_host::sim::Sim;
use stratum_store::{BufferPool, Buffered, MemoryStore, Store};

const BUFFER_BYTES: usize = 256 << 10;

/// Writes four buffers' worth to each store, and gives the most that all have held at once. Nothing
/// is awaited, so no buffer drains until a writer needs its room.
fn fill(stores: &[(Buffered, MemoryStore)]) -> usize {
    let held = |(store, below): &(Buffered, MemoryStore)| {
        (store.footprint().unflushed_bytes - below.footprint().unflushed_bytes) as usize
    };
    let mut most = 0;
    for key in 0..1024_u32 {
        for (store, _) in stores {
            store.write(&mut [(&key.to_be_bytes()[..], Some(&[0; 1024][..]))].into_iter()).unwrap();
        }
        most = most.max(stores.iter().map(held).sum());
    }
    most
}

#[test]
fn many_busy_stores_hold_no_more_than_twice_what_one_does() {
    let sim = Sim::new(0);
    sim.clone().run(async move {
        let (host, pool) = (sim.machine("n1").boot(), BufferPool::new(BUFFER_BYTES, 0));
        let below = |number| MemoryStore::open(host.disk(), format!("s{number}")).unwrap();
        let stores = Vec::from_iter(
            (0..16).map(below).map(|it| (Buffered::sharing(host.clone(), it.clone(), &pool), it)),
        );
        let of_one = fill(&stores[..1]);
        assert!(of_one > BUFFER_BYTES * 15 / 8, "idle stores cost a busy one room: {of_one}");
        let of_all = fill(&stores);
        assert!(of_all <= 2 * of_one, "{of_all} bytes, and {of_one} for one");
        assert!(stores.iter().all(|(it, _)| it.snapshot().get(&[0; 4]).unwrap().is_some()));
    });
}

#[test]
fn a_write_of_many_buffers_worth_is_passed_on_though_no_other_follows() {
    let sim = Sim::new(0);
    sim.clone().run(async move {
        let host = sim.machine("n1").boot();
        let below = MemoryStore::open(host.disk(), "store").unwrap();
        let store = Buffered::new(host, below.clone(), BUFFER_BYTES);
        // The second comes while the first is still to be drained.
        for key in [b"a", b"b"] {
            let large = vec![0; 4 * BUFFER_BYTES];
            store.write(&mut [(&key[..], Some(&large[..]))].into_iter()).unwrap();
        }
        sim.sleep(Duration::from_secs(1)).await;
        assert_eq!(store.footprint().unflushed_bytes, below.footprint().unflushed_bytes);
    });
}

#[test]
fn a_buffer_drains_early_once_it_has_many_deletions() {
    let sim = Sim::new(0);
    sim.clone().run(async move {
        let host = sim.machine("n1").boot();
        let below = MemoryStore::open(host.disk(), "store").unwrap();
        let store = Buffered::new(host, below.clone(), 256 << 20);
        store.write(&mut [(&b"first"[..], Some(&b""[..]))].into_iter()).unwrap();
        for prefix in [0, 1] {
            let key = |number: u32| [&[prefix][..], &number.to_be_bytes()].concat();
            for keys in Vec::from_iter((0..70_000).map(key)).chunks(1000) {
                store.write(&mut keys.iter().map(|key| (&key[..], None))).unwrap();
            }
            sim.sleep(std::time::Duration::from_secs(1)).await;
            assert_eq!(below.snapshot().get(b"first").unwrap().is_some(), prefix == 1);
        }
    });
}

#[test]
fn a_flush_of_what_has_drained_leaves_the_buffer_alone_and_says_what_a_crash_would_leave() {
    let sim = Sim::new(0);
    sim.clone().run(async move {
        let machine = sim.machine("n1");
        let host = machine.boot();
        let below = MemoryStore::open(host.disk(), "store").unwrap();
        let store = Buffered::new(host, below, BUFFER_BYTES);
        for (key, bytes) in [(b"a", BUFFER_BYTES), (b"b", 1)] {
            store.write(&mut [(&key[..], Some(&vec![0; bytes][..]))].into_iter()).unwrap();
            sim.sleep(Duration::from_secs(1)).await;
        }
        let drained = store.flush_drained().unwrap();
        machine.lose_power();
        let left = MemoryStore::open(machine.boot().disk(), "store").unwrap().snapshot();
        for snapshot in [drained, left] {
            assert_eq!([b"a", b"b"].map(|key| snapshot.get(key).unwrap().is_some()), [true, false]);
        }
    });
}

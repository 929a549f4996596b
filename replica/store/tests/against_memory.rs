//! Random writes, drains and reads, on a buffered store and on a `MemoryStore` beside it. The pools
//! are of sizes at which nothing, some or nearly everything is evicted.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use stratum_host::Host;
use stratum_host::sim::Sim;
use stratum_store::{
    BufferPool, Buffered, Change, ColdRows, Direction, END_OF_KEYS, Lookup, MemoryStore, Snapshot,
    Store, StoreError, WriteBatch,
};

const CACHE_BYTES: [usize; 4] = [0, 20 << 10, 100 << 10, 16 << 20];

/// Some are prefixes of others, and a few are too long for a page of the index.
fn key(random: &mut StdRng) -> Vec<u8> {
    let number = random.random_range(0..300_u16).min(random.random_range(0..300));
    let zeros = match number {
        50 | 147 => 9000,
        244 => 70_000,
        _ => [0, 1, 2, 45][random.random_range(0..4)],
    };
    [&number.to_be_bytes()[..], &vec![0; zeros]].concat()
}

struct Pair {
    tested: Buffered,
    model: MemoryStore,
}

#[derive(Clone)]
struct Snapshots {
    tested: Arc<dyn Snapshot>,
    model: Arc<dyn Snapshot>,
}

struct Batch(BTreeMap<Vec<u8>, Option<Vec<u8>>>);

impl WriteBatch for Batch {
    fn get(&self, key: &[u8]) -> Option<Option<&[u8]>> {
        self.0.get(key).map(Option::as_deref)
    }

    fn changes_from(&self, key: &[u8]) -> Box<dyn Iterator<Item = Change<'_>> + '_> {
        Box::new(self.0.range(key.to_vec()..).map(|(key, value)| (&key[..], value.as_deref())))
    }
}

/// Half of the writes are left behind.
fn write(stores: [&dyn Store; 2], random: &mut StdRng) {
    let deleted = [0.05, 0.3, 0.9][random.random_range(0..3)];
    let changes = BTreeMap::from_iter((0..random.random_range(0..30)).map(|_| {
        let words = [0, 1, 1, 2, 2, 40, 41, 600][random.random_range(0..8)];
        let value = random.random::<u64>().to_le_bytes().repeat(words);
        (key(random), (!random.random_bool(deleted)).then_some(value))
    }));
    let batch = Arc::new(Batch(changes));
    for store in stores {
        match batch.0.len() % 2 {
            0 => store.write(&mut batch.changes_from(&[])).unwrap(),
            _ => store.write_behind(batch.clone()).unwrap(),
        }
    }
}

impl Pair {
    /// Half of them begin with rows that the buffered store has not seen, as after a restart.
    fn new(host: &Host, pool: &BufferPool, random: &mut StdRng) -> Self {
        let mut open = || MemoryStore::open(host.disk(), random.random::<u64>().to_string());
        let (below, model) = (open().unwrap(), open().unwrap());
        (0..30 * random.random_range(0..2)).for_each(|_| write([&below, &model], random));
        below.make_cold();
        Self { tested: Buffered::sharing(host.clone(), below, pool), model }
    }

    fn write(&self, random: &mut StdRng) {
        write([&self.tested, &self.model], random);
    }

    fn snapshots(&self) -> Snapshots {
        Snapshots { tested: self.tested.snapshot(), model: self.model.snapshot() }
    }
}

impl Snapshots {
    /// `meanwhile` is called in the middle of a range.
    fn compare(&self, random: &mut StdRng, meanwhile: impl FnOnce(&mut StdRng)) {
        let Self { tested, model } = self;
        for _ in 0..5 {
            let (one, other) = (key(random), key(random));
            tested.prefetch(&[&one, &other]);
            assert_eq!(tested.get(&one), model.get(&one));
            let (third, mut lent) = ([&other[..], &[0]].concat(), None);
            let is_known = tested.lend(&third, &mut |it| lent = Some(it.map(<[u8]>::to_vec)));
            let expected = model.get(&third).unwrap().map(Vec::from);
            assert_eq!(lent, is_known.unwrap().then_some(expected));
            if let Lookup::Known(value) = tested.get_at_once(&other).unwrap() {
                assert_eq!(Ok(value), model.get(&other));
            }
        }
        let (from, direction) = (key(random), random.random_range(0..2));
        let direction = [Direction::Forward, Direction::Backward][direction];
        let until = match random.random_range(0..10) {
            0 => END_OF_KEYS.to_vec(),
            1..5 => key(random),
            _ => vec![from[0], from[1].saturating_add(3)],
        };
        let count = [1, 3, 20, 200][random.random_range(0..4)];
        let expected = Vec::from_iter(model.range(&from, &until, direction).take(count));

        let brief = tested.range_briefly(&from, &until, direction, ColdRows::GiveUp);
        let mut brief = Vec::from_iter(brief.take(count));
        match brief.pop_if(|row| matches!(row, Err(StoreError::Cold | StoreError::Slow))) {
            Some(_) => assert!(expected.starts_with(&brief)),
            None => assert!(brief == expected),
        }
        let mut rows = tested.range(&from, &until, direction).take(count);
        let first = rows.next();
        meanwhile(random);
        assert!(first.into_iter().chain(rows).eq(expected));
    }
}

#[test]
fn snapshots_of_every_age_agree_through_drains_evictions_and_forks() {
    for (seed, cache_bytes) in (0..16).zip(CACHE_BYTES.into_iter().cycle()) {
        let sim = Sim::new(seed);
        sim.clone().run(async move {
            let (host, pool) = (sim.machine("n1").boot(), BufferPool::new(40 << 10, cache_bytes));
            let random = &mut StdRng::seed_from_u64(seed);
            let (pairs, mut kept) = ([(); 2].map(|()| Pair::new(&host, &pool, random)), Vec::new());
            for _ in 0..600 {
                let which = random.random_range(0..2);
                let (pair, other) = (&pairs[which], &pairs[1 - which]);
                match random.random_range(0..300) {
                    0 => pair.tested.clear().and(pair.model.clear()).unwrap(),
                    1 => {
                        pair.tested.fork_from(&other.tested, &mut std::iter::empty()).unwrap();
                        pair.model.fork_from(&other.model, &mut std::iter::empty()).unwrap();
                    }
                    2..12 => pair.tested.flush().unwrap(),
                    12..60 => sim.sleep(std::time::Duration::from_secs(1)).await,
                    _ => pair.write(random),
                }
                kept.push((pair.snapshots(), [0.3, 0.8, 0.98][random.random_range(0..9) / 4]));
                kept.retain(|(snapshots, survival)| {
                    snapshots.compare(random, |random| {
                        if random.random_ratio(1, 20) {
                            pair.write(random);
                        }
                    });
                    random.random_bool(*survival)
                });
            }
            drop((pairs, kept));
            sim.sleep(std::time::Duration::from_secs(10)).await;
            assert_eq!(pool.bytes(), 0);
        });
    }
}

#[test]
fn readers_on_real_threads_agree_while_they_cache_and_evict_and_others_write_and_drain() {
    let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
    let _entered = runtime.enter();
    let folder = tempfile::tempdir().unwrap();
    let host = stratum_host::real::host(folder.path(), None).unwrap();
    for (seed, cache_bytes) in (0..8).zip(CACHE_BYTES.into_iter().cycle()) {
        let random = &mut StdRng::seed_from_u64(seed);
        let pair = Pair::new(&host, &BufferPool::new(40 << 10, cache_bytes), random);
        let latest = &Mutex::new(pair.snapshots());
        let read = |mut random: StdRng| {
            let mut old = latest.lock().clone();
            for _ in 0..1500 {
                let new = latest.lock().clone();
                [&new, &old].into_iter().for_each(|it| it.compare(&mut random, |_| {}));
                if random.random_ratio(1, 50) {
                    old = new;
                }
            }
        };
        std::thread::scope(|scope| {
            let seeds = [(); 3].map(|()| StdRng::from_rng(random));
            let readers = seeds.map(|random| scope.spawn(move || read(random)));
            while !readers.iter().all(|reader| reader.is_finished()) {
                pair.write(random);
                *latest.lock() = pair.snapshots();
            }
        });
        pair.tested.flush().unwrap();
        let Snapshots { tested, model } = pair.snapshots();
        let [found, expected] =
            [&tested, &model].map(|it| it.range(&[], END_OF_KEYS, Direction::Forward));
        assert!(found.eq(expected));
    }
}

#[test]
fn a_flush_has_the_write_that_was_still_behind() {
    let sim = Sim::new(0);
    let host = sim.machine("n1").boot();
    let open = || MemoryStore::open(host.disk(), "store").unwrap();
    let store = Buffered::new(host.clone(), open(), 1 << 20);
    // The simulation is not running, so no other thread inserts it.
    store.write_behind(Arc::new(Batch([(b"key".into(), Some(b"value".into()))].into()))).unwrap();
    store.flush().unwrap();
    assert_eq!(open().snapshot().get(b"key"), Ok(Some("value".into())));
}

//! Fills the cache of a store that has just been opened or installed, while the pool has room.
//!
//! Few read from a follower, so it would stay cold until a failover gave it all of a shard's reads.

use std::sync::Arc;

use super::Buffered;
use super::key_list::successor;
use super::snapshot::Strata;
use crate::{Direction, END_OF_KEYS, Key};

/// The clients of a smaller store warm it in a moment.
const STORE_BYTES_MIN: u64 = 32 << 20;
const STEP_BYTES: usize = 1 << 20;
const KEYS_A_PAGE: usize = 64;

impl Buffered {
    /// *Slow.*
    pub(super) fn begin_to_warm_up(&self) {
        if self.0.below.size() < STORE_BYTES_MIN {
            return;
        }
        let (host, store) = (self.0.host.clone(), Arc::downgrade(&self.0));
        let sharers = self.0.share.pool.join_warm_up();
        let warming = async move {
            let mut next = Some(Key::new());
            while let Some(from) = next {
                let (store, began) = (store.clone(), host.now());
                next = host.unblock(move || Self(store.upgrade()?).strata().warm_up(from)).await;
                // All stores together take less than one core, or one disk.
                host.sleep((host.now() - began) * (Arc::strong_count(&sharers) as u32 - 1)).await;
            }
        };
        self.0.host.spawn(warming).detach();
    }
}

impl Strata {
    /// Returns where to go on. Damage is left to those readers who can report it.
    fn warm_up(&self, mut from: Key) -> Option<Key> {
        let base = &self.base;
        if !base.table.pool.has_room_to_cache() || base.below.is_slow_to_seek() {
            return None;
        }
        let (mut keys, mut bytes) = (Vec::new(), 0);
        for row in base.below.range(&from.clone(), END_OF_KEYS, Direction::Forward) {
            let (key, value) = row.ok()?;
            if !self.is_in_table(&key) {
                self.cache((&key, Some(&value)));
            }
            keys.push(Key::from_slice(&key));
            bytes += key.len() + value.len();
            if keys.len() == KEYS_A_PAGE || bytes >= STEP_BYTES {
                let until = successor(&key);
                base.index.add((&from, &until), &std::mem::take(&mut keys));
                from = until;
            }
            if bytes >= STEP_BYTES {
                return Some(from);
            }
        }
        base.index.add((&from, END_OF_KEYS), &keys);
        None
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;
    use std::time::Duration;

    use bytes::Bytes;
    use stratum_host::sim::Sim;

    use super::*;
    use crate::{BufferPool, ColdRows, MemoryStore, Store};

    const ROWS: u32 = 4000;
    const ROW_BYTES: usize = 10_000;

    /// Opens a cold store, and changes rows ahead of its warming and behind it.
    fn warm_among_writes(pool: &BufferPool, check: impl FnOnce(&Buffered, Vec<(Bytes, Bytes)>)) {
        let sim = Sim::new(0);
        sim.run(async {
            let host = sim.machine("n1").boot();
            let below = MemoryStore::open(host.disk(), "store").unwrap();
            let mut rows = BTreeMap::new();
            let mut write = |store: &dyn Store, key: u32, value: Option<Bytes>| {
                let key = Bytes::copy_from_slice(&key.to_be_bytes());
                store.write(&mut [(&key[..], value.as_deref())].into_iter()).unwrap();
                rows.insert(key, value);
            };
            (0..ROWS).for_each(|row| write(&below, 2 * row, Some(vec![0; ROW_BYTES].into())));
            below.make_cold();
            let store = Buffered::sharing(host, below.clone(), pool);
            for change in 0..500 {
                let value = (change % 3 > 0).then(|| format!("{change}").into());
                write(&store, change * 997 % (2 * ROWS), value);
                sim.sleep(Duration::from_micros(50)).await;
            }
            sim.sleep(Duration::from_secs(5)).await;
            below.make_cold();
            check(&store, rows.into_iter().filter_map(|(key, it)| Some((key, it?))).collect());
        });
    }

    #[test]
    fn a_store_that_is_opened_warms_itself_and_undoes_no_write() {
        warm_among_writes(&BufferPool::new(4 << 10, 64 << 20), |store, rows| {
            let now = store.snapshot();
            assert!(!rows.iter().any(|(key, _)| now.is_cold(key)));
            let read = now.range_briefly(&[], &[1], Direction::Forward, ColdRows::Fetch);
            assert!(read.map(Result::unwrap).eq(rows));
        });
    }

    #[test]
    fn warming_ends_when_the_cache_is_full() {
        let pool = &BufferPool::new(64 << 20, 8 << 20);
        warm_among_writes(pool, |_, _| assert!((7 << 20..10 << 20).contains(&pool.bytes())));
    }
}

Replaced in part by [one table of rows](one-table-of-rows.md). The store still buffers its writes.

# Buffering the store's writes, and caching hot rows

## The problem
The first version used RocksDB plainly: one write batch a run, and a get for every read. Offered
112,500 ops/s of `kestrel.json` it collapsed, with a p50 of 1.2 s and the leaseholder's thread at 100%.
The top of the profile was the kernel clearing fresh pages (17%), the memtable's skip list (10%) and
LZ4 (6%). With reads alone at Zipf 0.99, RocksDB took 63% of the leaseholder's time and the frontend 11%.

Five replicas each paid the skip list for every write, though most writes were to keys that would be
written again before the next flush. Scans then stepped over those dead versions.

## Options
1. **Tune RocksDB** (a larger block cache, hash indexes). It leaves the skip list on every write. Not tried.
2. **A row cache alone.** It helps reads only, and each write would pay for both.
3. **Keep writes in memory, and give RocksDB only sorted files.** The store was always allowed to
   forget what is not flushed, so nothing above it changes. With a row cache under the buffer, a
   write touches one hash table, and the cache is updated by the background thread.

We built the third, as two wrappers that are each a `Store`: `Buffered` and `Cached`. RocksDB's
memtables are unused; each batch is ingested as one file. Rows are cached as the table stores them,
which is their wire form.

| | RocksDB's own caches (`v0.1.0`) | buffer and row cache (`6238f12`) |
| --- | --- | --- |
| offered | 112,500 ops/s, one shard | 337,500 ops/s, five shards |
| served, server cores | 112,500 with 1.7 million retries, 3.7 | 324,000, 3.75 |
| RocksDB in the profile's top 20 | 7 entries | none |

These are single runs on a machine at load 50, and the shards differ, so they show only the direction.
`docs/benchmarks.md` has the two versions timed alternately. We did not measure the cache apart from
the buffer.

## What it costs
- Memory: up to two buffers of 256 MiB a busy shard, and the cache. Buffers are not yet bounded for
  a node as a whole.
- A snapshot needs old values, so the buffer keeps each replaced value until its last reader goes.
- Ranges are not cached, and a get that misses reads the disk on the thread that asked.
- We turned compression off, since it was 6% of the profile on rows that do not compress. Rows that
  do will take more disk.

## What went wrong
- **Checking a received snapshot could be fooled by the block cache.** Blocks are cached by their
  file's own ID, so a spoilt copy passed if a good one had been read on that node. A contract test
  failed as soon as files were ingested. The check now opens the files apart from the cache.
- We expected the persistent map of the in-memory store to serve as the buffer. A snapshot after
  every run would make each write copy a path of nodes, so we did not try it.

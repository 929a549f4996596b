# Large values stay with their keys

*2027-01-08.* The design that lost is ae79007d. It has only the options, and not the counting of space.

## The problem
A compaction rewrites a row of 1 MB as often as any other. RocksDB can keep large values in blob files, and rewrite only their keys.

## The trial
One store, with its flushes, files and levels at an eighth of their size, so that 2 GB stand for 16. It had 200,000 rows of 600 B, and 12,000 of 64 KB or 900 KB.
3.8 GB of large rows were then overwritten at random, and 0.9 GB of small ones. Bytes are compaction's, for each byte that was flushed. One run each, with the throttle's sleeps taken out.

| | large: written | read | CPU, s | most disk, GB | small: written | read |
| --- | --- | --- | --- | --- | --- | --- |
| **as it is** | 4.4 | 9.8 | 42 | 2.6 | 1.8 | 4.4 |
| blob files, with little collection of garbage | 1.7 | 8.7 | 51 | 4.0 | 0.7 | 8.5 |
| the same, without our throttle | 1.7 | 2.1 | 23 | 4.0 | 0.7 | 1.8 |
| a third of them collected, at an eighth of garbage | 2.9 | 9.8 | 62 | 2.8 | 1.1 | 9.0 |
| the same, without our throttle | 2.9 | 3.2 | 34 | 2.8 | 1.1 | 2.3 |

With 1,000 large rows, which is one level, blob files wrote more: 1.1 against 0.7.

## Why not
- **Our throttle is a compaction filter, and RocksDB reads every blob to show it to a filter.** Its C interface cannot turn that off. Levels are sized by their keys alone, so
  each compaction would read all of a store's large values. RocksDB's own limiter [cannot follow a backlog](beats-and-gentle-compaction.md).
- At nearly equal space the gain is a third of the writes. The larger gain takes twice the live data in disk.
- One compaction could rewrite any amount of blobs before it frees one, where the reserve of a full disk counts on 4 GiB.

So large rows are still rewritten, about four times in a large store. Look again if the throttle can leave the filter.

## Small calls beside large ones
`large-among-small.json` at 120,000 ops/s, on ten cores for 10 s, had a p99 of 4.8 ms for reads and 11.4 for writes, in one run. That is within even the main job's limits.
Apply has since come to copy a large row once less, which was not timed.

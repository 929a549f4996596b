# Cold rows of writes, scans among inserts, and runs of tombstones

*2027-01-08.* Code: `replica/stack/src/replica/fetch_ahead.rs`, `replica/store/src/buffered/{range,key_index,packed_keys}.rs`, `replica/store/src/rocks/engine.rs`.

## The problem
`other-mixes.json` has three million rows, of which memory holds about 70%.
- Their keys outgrew the [index](one-table-of-rows.md), so an insert asked RocksDB whether its key was there, in apply.
- A scan that lacked one row opened two iterators over a dozen files: one to learn that it was cold, and one to fetch it.
- Apply read each cold row in turn, on the loop.

## The design
- **The index packs its keys**, each without the start that it shares with the last. In partitions of 15 rows that is about 11 bytes a key, not 50.
- **A scan gets the rows that it lacks by their keys**, up to 17 at once, so filters spare it most files. It learns that it is cold without asking RocksDB. Past 32 rows it uses an iterator.
  Many gets now end a store's wait for more files, as one range does. (No longer, since [filters are pinned](../speed/stores-beyond-memory.md).)
- **The player fetches an entry's cold rows before it applies it**, on up to 16 threads. It passes each layer's header, and a database names the keys that a command will get.
  That decodes commands twice, so it is done only for 30 s after a cold row. The batch that meets the first one thus still waits, as does any row that no database named.
- **A drain adds a page to the index for each run of tombstones** that it leaves where the index has a gap. A range goes from RocksDB back to the index at such a page.
  Every buffer drains at 131,072 deletions, which replaces the list of prefixes that drained at 65,536.
- **A store of a million short keys has index parts of 4 KiB**, not 128, and all blocks have 8 KiB, not 16.

## Numbers
Five nodes on ten cores of a busy machine, at about half of the workload's rates, one run each. **The noise is as large as the gains**, and no build met the limits.

| cores; p99 of reads and of writes, ms | 151918b8 | the index, gets and fetching ahead | and gets in batches |
| --- | --- | --- | --- |
| scans among inserts, 60,000 | 6.2; 243, 74 | 5.2; 68, 20 | 5.7; 253, 139 |
| conditional writes, 50,000 | 5.6; 40, 74 | 6.1; 34, 41 | 7.1; 33, 56 |
| cold gets, 80,000 | 6.4; 24, 25 | 4.1; 6, 9 | 3.4; 5, 8 |

The first column's last phase had a compaction at full speed. In the first phase, the leader's loops and readers took 3.5, 2.6 and 2.8 cores.
**Fetching ahead saves no CPU while the files are in memory.** A follower took 0.54 cores before, and then 0.35 on its loop and 0.37 beside it. It should pay on a disk, where we did not time it.
With 64 MiB for 180,000 rows, b7cf87f9 passed the first two phases at a quarter of their rates, with a p99 of 5.5 and 12.7 ms. Its replicas were then alike.

| a cold get, among six million rows of 100 B with 8 MiB for blocks | KB read, in five files | once merged |
| --- | --- | --- |
| parts of 128 KiB | 50.6 | 40.2 |
| of 16 KiB | 28.4 | 22.9 |
| of 4 KiB | 21.6 | 18.4 |
| and blocks of 8 KiB | 14.8 | 11.0 |

The smaller blocks cost a compaction up to 15% more CPU. They also let `one_bad_read_ends_lone_store` set its scene again, which two rows in one block had prevented.

Four million real rows were deleted, and an index was made, by a build whose index still ranged in apply. A bystander waited:

| | s |
| --- | --- |
| 151918b8 | 1.65 |
| now | 0.22 |
| with a restart after the deletion | 0.18 |
| with a restart before it | 0.12, and **4.0** beside three such runs on a starved machine |

We take it that drains fell behind in that last run, so that buffers held millions of deletions, but did not check. So it is still no hard bound. To hold deleters to the
drain's pace would make one, but would hold up their whole shard. A range over 2,250,000 deleted etcd keys took 0.05 s at most.

## What lost
| option | why |
| --- | --- |
| RocksDB's lock-free cache (5b6c5958) | On four threads a get took 28 µs, not 33, and five neighbours 65, not 118. But it keeps an entry that is larger than itself, which the test of long keys' memory caught. |
| Pinning the lists of index parts | It gained as much, and has no bound among long keys. |
| Caching only one get's block in 16; more restart points in indexes | No gain. |
| Parts of 4 KiB in every store | The first file of long keys would have a list of parts several times as large. |
| Finding cold rows by a trial apply | Not built. It needs nothing of a database, but a command that hangs would do so on many threads. |

## What is left
- A cold get takes 15 to 25 µs in a tight loop, and 40 to 90 in a node, most of it in cache misses for each file, and in the hand-off.
- The pace of writes does not count the time spent fetching ahead. Only the congestion window sees that.
- A leader that served cold reads grew to 3.5 GB, with `store_memory_mib` at 2,048, and to 3.7 before. In one store alone, 16 reading threads added 0.5 GB to the two allocators.

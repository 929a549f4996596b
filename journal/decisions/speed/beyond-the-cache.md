# Traffic beyond the cache

*2027-01-08.* Code: `replica/store/src/rocks/{pinning,throttle,merging}.rs`, `replica/store/src/buffered/{stripe,table,abbreviated}.rs`, `stratum/src/node/free_memory.rs`.
It follows [cold rows and scans](cold-rows-and-scans.md). [Each workload's result](../../runs/other-traffic.md) is apart.

## The problem
`other-mixes.json` overloaded a3b352b3 on an idle machine, with a p99 of seconds. With `store_memory_mib` at 8,192, so that all rows fit, its phases took
4.0, 5.2, 2.8 and 2.6 cores, where the default took 8.3, 9.6, 10.9 and 7.4, and all but its first second met the limits. So scans, inserts and conditional writes were not
the cause. Cold rows were, in three ways.

- **A cold get took 37 µs on ten cores, and about 100 on nineteen.** Its top functions were the lookups and locks of RocksDB's cache: two for each file's filter, and three more for the row.
- **Cold gets hurried compaction.** They lower the number of files that start one from about twelve to six. The pace grew by a half for each file beyond that number, so it
  leapt elevenfold just as the readers came. Compaction then took up to 3.5 cores, and the log's syncs waited behind it.
- **A node with full caches was always over the size up to which it [keeps its free memory](memory-kept-ready.md).** It has 2.5 GiB or more, which was that size. So it purged every second, and
  on a machine whose memory was fresh its loops spent up to 0.6 cores in page faults.

## Each change
| change | its own gain |
| --- | --- |
| A store of short keys pins its new files' indexes and filters, while the node's all fit in half of the cache of blocks. Only one get in 16 then caches its block. | A get among ten files takes 9 to 13 µs, not 13 to 21. See below. |
| The clock's hand takes four passes to evict a row of up to 2 KiB, and one for a larger row. | Uniform gets of 1,500 rows of 500 B and 100 of 10 KB, with room for three fifths, miss 23% of the time, not 43%. |
| An evicted row's room is used for the next row. A get that misses the table asks the index of keys once less. | Not measured apart. With the two above, a node's reading threads took 8.7 µs for each call of the uniform phase, not 12.3. |
| A drained file that will be pinned has its filter in one piece. | Finding a filter's part had been a sixth of those threads' samples. Not timed apart. |
| B-trees of keys compare their first 16 bytes as a number, and keep the rest outside their nodes. | An insert among cold nodes took 0.8 to 1.1 µs, not 1.6, in a small program. Those trees were 7% of the phase with inserts. |
| Readers start a compaction sooner, but no longer hurry it, unless the disk is short of room. | Not timed apart from the next. |
| Once a sync of the log has waited 8 ms, compaction goes at an eighth of its pace for 2 s. Five more files make up for that. | Not shown: no later run met a slow disk. |
| Once rows fill three quarters of `store_memory_mib`, a node keeps its free memory up to 3.4 GiB, not 2.5. | Its loops' faults took under 0.1 core on fresh memory. A follower has 2.8 to 3.2 GiB, where it had 2.4 to 2.9. |

## A cold get, by itself
Two million rows of 520 B in ten files, on one thread of a busy machine. Each cell has the range of single gets' CPU, in µs, over one to three runs.

| | |
| --- | --- |
| as it was | 13 to 21 |
| no get caches its block | 14 to 15 |
| the lists of parts pinned | 14 to 16 |
| whole filters, pinned | 11 to 16 |
| indexes pinned too | 12 to 14 |
| **and no get caches its block** | **9 to 13** |
| and no checksums of cached rows, which we kept, since trailers cover neither deletions nor old rows | 9 to 10 |

One thread cannot show the locks. To get 8 or 32 rows together gained less than the noise, so the executor still warms one at a time.

Pinning [lost before](cold-rows-and-scans.md#what-lost) since it has no bound among long keys. The bound is now checked before each file is ingested, from that file's own index.
Files that a store had when it was opened are not pinned until they are compacted.

## What lost, or was not built
| option | why |
| --- | --- |
| A default `store_memory_mib` that follows the machine's memory | It would pass this file by making its rows fit, and do nothing for a shard of 22 GB. An operator who has the memory should still give it: it halved the CPU. |
| Each row's place in its file, in the index of keys, for one `pread` with no hand-off | Perhaps 3 µs a get. But compaction moves every row, and that index holds only a few million keys. |
| Letting a node's size for keeping memory follow its size after a purge (9901de9c) | A leader still purged hundreds of megabytes once or twice as it grew. |
| Letting it follow the limit of the control group (1abd4819) | A flood of garbage could then take a node with empty caches to 3.7 GiB. |
| Four passes for every new row | The hand went round four times for nothing as the cache first filled, and a small pool overshot by over 5%. New rows now differ. |
| Looking ahead in every batch, to prefetch the rows of conditional writes | Their cache misses are 2 to 3% of the loops' time, and to look ahead took about 2%. |

## What is left
- **A node takes about 1 GiB more than its rows and blocks.** We suspect the allocator's half-empty pages, but did not count them.
- **Fresh memory stalls a small node.** Below 512 MiB it has no reserve. In a virtual machine whose host must first supply each huge page, loops of `brownout` and `deploy` spent
  a second in all in faults, mostly for buffers of frames and replies in sizes that they had not used yet. A second run on the same machine has few.
- Where ranges need the disk and writes are many, a store now has about four more unmerged files, and nine on a disk whose syncs are slow. We did not time those ranges.

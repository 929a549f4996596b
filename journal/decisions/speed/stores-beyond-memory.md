# Stores beyond memory

*2027-01-10.* Code: `replica/store/src/rocks/{indexes,throttle,engine}.rs`, `replica/store/src/buffered/credit.rs`, `replica/services/src/flush_timing.rs`,
`replica/stack/src/replica/fetch_ahead.rs`, `stratum/node/src/store_memory.rs`. It follows [cold rows and scans](cold-rows-and-scans.md), and takes much from ec261224.

## The problem
Every headline had rows that fit in memory. One of Kestrel's shards has 22 GB. A **model shard** has a sixteenth of that: 2.3 million rows, 128 MiB, and levels and files to match.
At a real shard's 28,125 calls a second, 97c10ed1 showed this:

- The shard added 24 µs of CPU to a call, and 29% of calls read a file. A cold get made 1.3 reads of 8 KB, and looked two to four parts up in the cache for each file.
- It wrote 7.5 bytes for each byte put. Flushes went by the clock, so each was small, and every 6 to 13 of them rewrote a level of 2 GiB.
- A node with `store_memory_mib = 512` took 1,489 MiB. RocksDB's cache of 128 MiB took 719, scattered over the C library's arenas.

## The design
- **Indexes and filters are pinned** while keys are short and the node's all fit in half of the cache of blocks. A drained file's filter is then in one piece, and only one get in 16 caches its block.
  RocksDB pins a file only as it opens it, so a large store is opened twice: once to measure, and once to pin. ec261224 left a restarted store unpinned until it was compacted.
- **A row earns its place in the cache by a second use.** Before, a row that was fetched and read once survived three passes of the clock's hand, and the hottest four.
- **A busy store of over 1 GiB is flushed when its buffer is full.** The trim service reads the cursor of what has drained, and makes no small file of its own.
  It waits four minutes at most, since the log is kept for a replica for five. Each node's buffers are up to an eighth smaller, at random, so replicas drift apart.
- **Gets no longer start a compaction sooner**, since they only ask filters. Ranges do, but no longer hurry it.
- **Compaction's pace is at least five times the inflow.** Before, a flood had to pile up about seven more files to reach the pace that it needs (*by arithmetic*).
- **The first level is eight buffers**, from 128 MiB to 2 GiB, and a file a 32nd of that. So a small budget makes a true model.
- **Of a backlog, only the first 128 KiB wait for their cold rows.** The rest are fetched beside apply. Before, a read of 4 MiB had only its first 4,096 keys fetched at all.
- **The default budget is half of the machine or control group.** Nodes need not find each other, which containers cannot: beyond an assured part, a cache grows only while three eighths of the machine are available.
- **The monthly rewrite is off.** RocksDB turns it on for any compaction filter, and ours is only the throttle. It would have rewritten 22 GB on all five replicas at once, and audits read those files anyway.

## Each change
One model store on one core of a machine at a load of 60 to 180, with files in memory, and puts at about Zipf 1. One run each, so **trust the bytes more than the microseconds**.

| | bytes written for each put | µs a put, in the background | a cold get | space |
| --- | --- | --- | --- | --- |
| 97c10ed1, measured earlier | 7.5 | 23 to 26, with the writer's | 35 to 40 µs, 8 KB, 1.3 reads | |
| flushes at a full buffer, and pinned indexes | 2.0 | 6.1 | 18.8 µs, 7.6 KB, 1.00 | 1.22 |
| **and blocks of 4 KiB** | **2.0** | **6.0** | **15.4 µs, 3.8 KB, 1.00** | **1.22** |
| the same, over 4 million puts and not 1.4 | 2.2 | 11.1, on a busier machine | | 1.23 |
| the same, without `paranoid_file_checks` | 2.0 | 4.4 | 15.6 µs | 1.22 |
| blocks of 8 KiB, and levels that grow twentyfold | 2.3 | 5.8 | 19.0 µs | 1.13 |

**`paranoid_file_checks` costs 1.6 µs a put on each replica**, or a quarter of the background's CPU, and reads each compaction's output once more. It stays.

The clock's rule was chosen in a simulation of 115,000 slots and 2.3 million keys. It gave the old rule the 29% of misses that nodes had.

| credit at first; for a use; at most | misses at Zipf 0.99 | at 0.79 | in the million gets after all hot keys change | slots passed for a miss |
| --- | --- | --- | --- | --- |
| 2; 1; 3, as it was | 29.2% | 62.3% | 31.3% | 3.5 |
| 0; 1; 3 | 26.4% | 58.2% | 32.9% | 1.4 |
| **0; 3; 15** (we took 12) | **24.8%** | **54.7%** | **34.6%** | **1.9** |
| 0; 16; 255 | 24.3% | 53.1% | 38.1% | 3.5 |

One node with a budget of 512 MiB, after a fill of 3 million rows and 30 s of cold gets among puts:

| | MiB | of that, RocksDB's |
| --- | --- | --- |
| 97c10ed1, measured earlier | 1,489 | 719 |
| pinned indexes, and a cache of blocks of 32 MiB beyond them | 1,102 | 219 |
| and two arenas, 128 MiB of the budget left for overhead, and evicted rows' memory used again | 815 | 95 |

A node that was restarted, and had only gets, took 609 MiB, where it had taken 1,240.

## In a cluster
One 32-core machine ran all of these, up to four at a time on separate cores. "Before" is 59003223, with its levels scaled alike. The drivers are in 528778df's `bench/`. No answer was wrong.

Five nodes of a model shard, at 28,125 calls a second for 100 s, once the fill's compactions had ended. With 50,000 rows, three controls took 40.9, 41.4 and 46.8 µs a call.

| | µs a call | over the control of 41.4 | the leader's reading threads | the leader's MiB |
| --- | --- | --- | --- | --- |
| before, files in memory | 66.2, 61.4 | 25, 20 | 16.2, 13.9 | 928, 894 |
| now, files in memory | 59.4, 56.5 | 18, 15 | 10.4, 9.8 | 555, 479 |
| now, with the leader's files dropped from the page cache each second | 70.8 | 29 | 20.0 | 537 |

**The floor of 16 µs is met in one run of two from memory, and missed from the disk.** Neither build merged into its last level in these runs, which would add about 3 µs now (*estimated* from the single store).
And the earlier build flushed every 9 s, where a true model would every 2. So these runs show the gain in reads, and not that in writes.

| | before | now |
| --- | --- | --- |
| a node with 512 MiB, after the fill and cold gets above; its peak | 1,437 MiB; 1,447 | 711; 843 |
| `other-mixes.json` with 2,048 MiB: its worst phase's p99 of reads and of writes, one run | 26.2 and 49.7 ms, which fails | 9.2 and 18.6, which passes narrowly |
| its phases' cores | 7.8, 13.4, 8.3, 4.2 | **9.3**, 12.1, 5.5, 4.6 |

We did not trace why its first phase took more. The fill's compactions may have been under way. It was not run at higher rates.

**The largest shard that the disk allowed** had 11.2 million rows (7.3 GB, a third of Kestrel's), on three nodes with 4,096 MiB each. The leader's files left the page cache each second, and the disk was shared.
It took 28,125 calls a second for seven minutes, none of them refused. A tenth read the disk. Each minute's p99 of reads was 4.7 to 8.2 ms, so **it missed the limit of 5 in six of seven**.
Nodes took 4,750 to 4,820 MiB, and 5,200 in the fill. No replica was rebuilt.

That run found a bug. The leader's store kept 10.3 GB, and a follower's 7.4. RocksDB deletes replaced files only as a compaction ends, so those that a get is reading just then stay until the next one ends, which is now many minutes later.
A test with four readers shows that, and we take it to be the cause. The store now deletes them when it is next measured. That also keeps the paced deleter's hold on a compaction that outlasts the last flush by a minute.

## What lost, or was not built
| option | why |
| --- | --- |
| One arena | In two runs each of a flood, gets took 30.5 µs and not 27.1, and puts were a tenth slower. Two arenas were not timed. |
| mimalloc for RocksDB too | Gets took 24.3 µs and not 27.1, but the process had 55 MiB more. |
| Evicting rows until the process fits its budget | Random evictions free no page, so it would evict them all, and gain nothing. |
| Counting the nodes of a machine, by lock files | Nodes in containers would each count one. |
| Blocks aligned to pages | An unaligned block is two pages of the disk. But rows of 2 or 4 KiB would waste half of their files. |
| io_uring | RocksDB uses it only within one `MultiGet`, and a turn brings about three cold gets. It needs another feature of the crate, and a library at run time. Not tried. |
| Slowing compaction while the log's syncs wait, as ec261224 did | No run had shown a gain. |

## Wrong guesses
- We took the memory beyond the budget for free pages that the allocator keeps. A forced purge gave back nothing, and one of small pages 46 MiB. A walk of the heap showed 130 MiB of rows' blocks beyond what the table held,
  which we take to be freed on other threads than their pages', and 110 to 210 MiB of large pages that are reserved for each size of buffer and mostly empty.
- We expected smaller blocks to cost compaction more, as they once did. They did not, perhaps since the cache that it reads back through is smaller.

## What is left
- A cold get takes 15 µs in a loop and 30 to 40 in a node. The profile is flat, and looks like cache misses in RocksDB.
  From a virtual disk it took 45 µs on one machine and 80 on another, and 130 where few came together. That needs reads that put no thread to sleep.
- A model store took a flood of 230,000 uniform puts a second on three busy cores, at 1.7 times its size, with no throttle. The pace by inflow was not timed apart, nor was fetching beside apply.
- The pace of 40 MB/s does not scale with the budget, and a bulk load leaves compactions that take minutes at that pace.
- A store's threads for cold reads go by wall time, so on a node that is short of cores they take that for a disk, and grow to 32.

# Memory in a flood

Code: `replica/store/src/buffered/pool.rs`, `stratum/node/src/{store_memory,free_memory}.rs` and `stratum/src/allocator.rs`. It follows [stores beyond memory](stores-beyond-memory.md).

## The problem
With `store_memory_mib = 2048`, a node took 2,650 MiB in a flood of puts, and 4,240 when audits overlapped. Nothing bounded the second.

We stopped one node after a flood, and walked mimalloc's pages through `/proc`. It had two million rows of 600 B, and five cores.

| MiB | resident | in use |
| --- | --- | --- |
| rows | 1,507 | 1,465 |
| **blocks of 80 to 512 KiB**, which are messages and entries | **311** | **32** |
| the C library's heap, for RocksDB | 175 | 145 |
| larger blocks, nearly all the table's slots | 143 | 143 |
| free pages, just after a purge | 86 | |
| all other sizes | 93 | 34 |

The log's cache has 16 MiB, and clients' calls held under 25. Neither was the cause.

## The causes, and what changed
| cause | change | its own gain |
| --- | --- | --- |
| An audit's view keeps up to two write buffers, eight audits may wait, and all that came on top of the cache | Cached rows give way. A new buffer has at most a quarter of what old snapshots leave of six, so the sum converges | In the test, 16 snapshots took a pool to 3.3 times its budget, and now to under 1.05. In a node with 1,002 MiB pinned, rows stayed at 1,463 |
| mimalloc gives each thread a page of 4 MiB for each of eleven sizes | Such blocks are rounded up to one of three sizes, or to a page of their own | Those pages had 130 MiB, not 311 |
| The budget left 128 MiB for all overhead | It leaves a write buffer's worth more | 256 MiB, and as much less cache |
| A large node kept free memory up to 1.25 times its budget | 1.125 times | RSS had swung between 2,335 and 2,550 |

| the nodes' peaks in MiB, with a budget of 2,048; one run each | before | without the rounding | now |
| --- | --- | --- | --- |
| one node on five busy cores | 2,631 and 2,651 | | 2,426 |
| three on twelve busy cores, with audits one after another | 2,641 to 2,676 | | 2,362 to 2,453 |
| five on 32 idle cores, through a catch-up | 2,610 to 2,954 | 2,383 to 2,676 | |
| the same, overloaded with puts and gets | | 2,544 to 2,953 | |
| three with ten million rows, and a donor that is killed | 3,149 to 4,239 | 2,781 to 3,095 | |
| one on five busy cores, with 16 million rows of 16 B | 1.4 times, with empty rows | | 2,505 |
| the same with a budget of 512, and three million rows of 600 B | 1,030 | | 975 |

So the stores keep to their budget, but **the process has no hard bound**. On 32 cores it passed the documented 2,458 before the rounding, and was not measured after it.

## Options not taken
- *Drop waiting audits when memory is short.* It mends one holder of snapshots, and fails verifications under load.
- *Digest the buffered rows first, and then keep only their keys.* That holds a twentieth, but needs a second kind of view.
- *Build mimalloc without large pages.* It is the right fix, but the crate has no feature for it, and `CFLAGS` would not reach `cargo install`.
- *Leave those sizes to the C library.* Loops would share its two arenas' locks with compactions.
- *Evict until the process fits.* Random evictions free no page. Evicting by address would, if the rooms of those rows were not used again. That is the way to a hard bound.

## Wrong guesses
- That huge pages were the waste. Without them the node took as much.
- That the audits were all of it. They were only the part without a bound.

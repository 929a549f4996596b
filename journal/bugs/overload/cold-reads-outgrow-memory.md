# Cold reads take a node past its stated memory

Found by its author, [as 3.5 GB with the default setting](../../decisions/speed/cold-rows-and-scans.md#what-is-left). It is mended. A second reader (a model) wrote the script.

## How it shows
One restarted node at c6f276d1, on three cores, served 40,000 random gets a second for 23 s. The rows had 600 bytes. One run each:

| `store_memory_mib` | rows | MiB resident |
| --- | --- | --- |
| 256 | 700,000 | 680 |
| 512 | 1,400,000 | 1,240 |
| 1,024 | 2,800,000 | 1,670, and still rising |

The first two had stopped growing. With 512, and nearly all gets for a few rows, the node took 459 MiB.

## Cause
We guessed at free memory in the reading threads' allocators. It was mostly RocksDB's cache of blocks, scattered over the C library's arenas.
[Stores beyond memory](../../decisions/speed/stores-beyond-memory.md) has the figures, and the cure.

## Tests
`cold_reads_outgrow_memory` allows what the limits name: the setting and 400 MiB, or 912. While the bug was open it allowed 1,050.

# Memory that is kept ready

*2027-01-08.* Code: `stratum/node/src/{free_memory,reserve}.rs`.

## The problem
At 200,000 ops/s of `kestrel.json`, with half of the cores idle, reads had a p99 of 12 ms. Page faults were only 1% of the CPU. But in a profile with stacks,
a loop was in one fault, or in `madvise`, for 4 to 14 ms on end, 43 times in 16 s. Each second the allocator gave back all free memory, on whichever thread
freed a page. And to clear a fresh huge page takes milliseconds where the host must first supply it. Earlier trials of never purging had looked only at CPU.

## The design
From 512 MiB on, a node stops the allocator's own purging. Another thread touches the next three free chunks of 32 MiB, and purges every quarter of an hour.
A smaller node is as it was, and so is one that outgrows 1.25 times `store_memory_mib`. In a small program whose three threads grew by 900 MB,
each took 270 faults without the reserve and 10 with it, for 150 MB more.

## Runs
Five nodes at 200,000 ops/s for 20 s, one run each. A stall is two or more samples in a row, 2 ms apart, of one loop in a fault or in `madvise`.

| | stalls in 16 s | read p99, ms | a node's memory |
| --- | --- | --- | --- |
| before | 43 | 12.5 | 1.45 GB |
| never purging, and no reserve | 15 | 5.1 | |
| a reserve, with large messages still setting off purges | 15 | 9.8 | |
| the same, with 1 GiB of slack for those | 1 | 29.4 | 1.7 GB |

**The stalls are gone, but we did not show a better p99.** Other work had the machine at a load of 60 to 185, and its host paused cores for 20 to 40 ms.
Two later pairs, before and after, gave 138 and 12.5 ms, and 16.3 and 13.0. With the day's other changes, 300,000 ops/s for 55 s had 2 stalls and a p99 of 5.1 ms.
A like run just before had 145 ms, while the referee itself ran 80 ms late; we have no profile of that one.

## What went wrong
- **Any purge leaves holes that no reserve covers**, since the allocator fills them first. Loading a table has large messages, which purged.
- **A slack of 1 GiB** was reached by the store's own growth, in mid-run. Counting growth as needed mended that (90d6106c), but under an overload of `flood.json`
  nodes then took 3.3 GB. One ceiling replaced both rules. That last form was not timed.
- Touching all of the allocator's address space would cover holes too, but needs `unsafe`. Not built.

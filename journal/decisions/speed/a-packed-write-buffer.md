Replaced by [one table of rows](one-table-of-rows.md).

# A packed write buffer

*2027-01-01.* Code: `replica/store/src/buffered/{buffer,stripe,chunks}.rs`.

## The problem
Applying a write took each of five replicas 7 µs. In a follower's profile at 600,000 ops/s, two fifths of that was the allocator, reference
counts and the buffer's indexes. Each value had two allocations, which lived for seconds and were freed in any order, often by another thread.
That also scattered the free lists from which apply took its short-lived memory. And the writer held the buffer's one lock for a whole batch,
while every get waited.

## The options
| option | |
| --- | --- |
| one lock for each of 32 stripes | Built first, and kept. We did not measure it apart. |
| one frozen allocation for each batch, which readers slice | Not built. A kept slice would pin 100 KB, and replaced values could not be freed. By our arithmetic that doubles the flushes and compactions. |
| **versions packed in chunks, copied in and out, with free lists by size** | A follower's apply fell from 0.56 to 0.41 of a core, in one run of each. Runs on that machine differ by a tenth. |
| putting keys in order only when a range asks | Not built. It would save a seventh of a follower's apply, but the first range after a silence would stall. |

A value over 4 KiB is still shared. The row cache now keeps a value beside its count of owners, which saves a miss on each hit.
The docs' `write-heavy` workload, which overloaded 8a05cc4, is now served, though at a write p99 of 121 ms.

## What it costs
- A get copies its value, and the row cache needs a copy of its own. So a drain does more: about 1.0 core for five nodes, against 0.8.
- Rooms are used again only at their own size, so values that keep growing fill the buffer sooner.
- A store's `Change` lends a slice, and no longer `Bytes`. Its keys must now really come in order.

## What went wrong
- **Fresh memory is slow in a virtual machine**: 0.5 s a gigabyte, and up to 6 ms for one huge page. A jump to 650,000 ops/s, just as five nodes
  drained after a bulk load, left the cluster seconds behind, which the earlier buffer did not. A drained buffer now leaves its chunks to the
  next. That cannot help a node that is still growing, and the first second after such a jump still has a read p99 of 40 to 100 ms.
- **The stripe was chosen by a secret hash**, so a buffer filled at another moment in each process, and seeds did not replay. The test of replay
  runs both in one process, and could not see it.

# A get or a scan waited for ever on a disk that hangs

## How it showed
It was a known limit for scans. On one node, with reads of the store's files made to hang, two scans got no answer, and a gRPC client's connection no longer answered pings.
Each took one of the threads that all clients share. A replica [steps down](../replica/d12-hung-reads.md) for such reads, but only if a peer is doing better, and that frees no thread.

## Cause
There were two.
- A stream's scan read cold rows [on its own thread](../../decisions/speed/the-tail-at-half-a-million.md), if such reads had lately been quick. Nothing can end a read that hangs there.
- Any other cold get or scan of a stream is [warmed on another thread](../../decisions/speed/cold-reads.md). The wait for that thread had a limit, and the wait for the read had none.

## Fix
A cold range always leaves the thread, and the code that timed the disk is gone. A read that is not warm after 3 s fails as unavailable, so its client tries another node.

## Test
`a_get_or_a_scan_whose_read_hangs_is_failed_though_the_disk_has_been_quick` has a real read hang. It was seen to fail with neither part, and with only the second.
Under four cores no scan was read in place, so there it shows only the second part.

## Cost
A scan that misses the cache of blocks runs three times again, on two threads. At 500,000 ops/s of the main job that [took 0.9 core in place of 0.5](../../decisions/speed/the-tail-at-half-a-million.md), and scans set the reads' p99.
That was not measured again. At 10,000 ops/s on a busy machine, two runs of each build showed no difference. A cold read that takes over 3 s is failed, where it was answered late. No format or message changes.

## Attacked
One real node had 120 to 240 MB of rows and `store_memory_mib=64`. Bursts of up to 4,000 gets or scans went to it on up to six streams, with each read of the disk delayed by 0 to 500 ms.
The client sent again what had failed. This build and 6a16fc57 took turns on the same files. Every call was served in the end, by the fourth try at the latest, and no burst took much longer than before. The fix was left as it was.

- Eight cold reads share a thread and its 3 s. So at 40 ms a read, most scans of 100 rows failed once, and at 500 ms eight gets failed twice. 6a16fc57 answered those after 4 to 8 s.
  The warming goes on after the failure, so a later try is served. A client that does not try again sees the failure.
- On a quick disk, 12,000 scans at once had up to a third of a stream's calls shed once, where 6a16fc57 shed none. Both took 5 s for all of them.

The test's scene was at fault, though. About a second after a start the node had all of its 2.4 MB of rows in memory, unasked, and then "no scan came to the disk".
That happened in 14 runs of 14 that shared one core. Now the rows outgrow the cache. Its checks are as they were.
Another reviewer accepted that as no less strict. With the new scene, 6a16fc57 failed in three runs of three, and a debugger showed a scan that hung on a client's thread, which is the first cause. This build passed 20 runs of 20, on one to six cores.

## Two more such reads
A row that had left the caches between its warming and its answer was read again on a client's thread. Now that read leaves the thread, as a long one does, and has its deadline.
So a burst that outgrows the cache of rows is served one read at a time on each stream. That was not measured. The test is `a_get_that_is_cold_again_after_its_warming_leaves_the_shared_thread`.

The task that settles datasets read each shard's era on a client's thread, where a debugger had shown it hanging. It now reads on another thread if the row is cold. That has no test.

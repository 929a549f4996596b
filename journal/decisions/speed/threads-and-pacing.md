Replaced by [one loop](one-loop.md) and [the write round](the-write-round.md).

# Threads, pacing and follower reads

## The problem
With the store fixed, a quiet machine still showed 5.3 server cores at only 50,000 ops/s, and the
highest rate within the limits was 97,000: 16,700 a core. Each node's thread was always busy, at any
rate, because "batch whatever is waiting" makes rounds as small as the machine allows. A round of the
log costs some twenty messages and five syncs, whether it holds one write or five hundred.

Our busy development machine had hidden this. There the threads were starved, so batches were large,
and the same code seemed to give 86,000 a core. We stopped trusting figures from it.

## What we tried
`referee seek` on `kestrel.json`, five nodes on one 32-core AMD EPYC virtual machine. Each row is one
run, and the host stole up to 75 s of CPU in some, so differences under a third in the highest rate
may be noise. The cores at a fixed 100,000 ops/s are steadier. Each row changes one thing in the first.

| | cores at 100,000/s | highest rate | ops/s a core |
| --- | --- | --- | --- |
| **kept:** 1 ms pace, gRPC on its own threads, followers ask the holder | 3.6–3.9 | 194,000 | 41,500 |
| no pace | 4.8–5.1 | 181,000 | 30,000 |
| 3 ms pace (write p50 goes from 4.5 to 9 ms) | 3.2–3.3 | 125,000 | 33,800 |
| followers read by the log's barrier | 4.6–4.7 | 125,000 | 25,400 |
| one thread a node, table reads spread over all five | 3.9–4.0 | 106,000 | 23,600 |
| the ZooKeeper frontend on a thread of its own | 4.6 | 188,000 | 32,300 |
| the whole node on a work-stealing runtime of 4 threads | 5.3–5.7 | 88,000 | 16,000 |

The work-stealing run was the one that the host disturbed most, but an earlier pair, before pacing,
pointed the same way: with five shards, 5.3 cores at 50,000/s on one thread a node, and 7.2 on two
work-stealing ones. Both losing thread designs are in `908bb81`, and `c672536` removed them.

## What we chose
- **One thread runs every protocol.** A round then never passes from core to core.
- **gRPC connections are dealt out to further threads**, each with its own event loop. They read
  under the lease with no hand-off, and a slow scan cannot hold up a heartbeat.
- **Busy rounds are 1 ms apart**, at the proposer and at the sequencer. This departs from the design's
  "never wait on a timer to fill a batch". A round waits only if the last was shared or is still in
  flight, so a lone client is never delayed. It adds about 1 ms to a write under load.
- **A follower asks the leaseholder how far it has applied**, in place of a barrier. A tenth of the
  reads are ZooKeeper's and land on any node, so their latency is the p99.

## Wrong guesses
- That five shards, each led by another node, would be the cheap way to use five threads. It gave
  five times the rounds.
- That spreading reads over all replicas would be free once barriers were running anyway. It made
  every read wait for two hops through busy threads.
- That 194,000 ops/s would repeat. Three later runs on the same kind of machine, after overload control
  had landed and with the search starting lower, gave 95,000 to 125,000. We have not found which of the
  machine, the search and the code made the difference.

## What is left
The profile is now flat, and mostly cache misses. At 175,000 ops/s the four followers' threads take
2.2 cores, the leader's 0.85, gRPC 1.1 and the disks' threads 0.5; by extrapolation, about 2.6 of those
cores do not depend on the rate. Not yet tried: link-time optimisation, caching ranges, prefetching a batch's rows.

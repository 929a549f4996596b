# The wake-ups of a thousand nodes

*2027-01-08.* Code: `base/net/src/pings.rs`. Of the changes below, only the second was taken from ec261224 with this entry; that commit has the others.
 The goal is 2 cores idle, and 12 under `kestrel-small.json` and `failover.json`
within their limits. **Both are missed.**

## Where it goes
A wake-up costs 100 to 135 µs, whatever it is for: 60% is in user space, spread flat, as on cold caches. So only their number matters. For each node and second,
with 60 nodes at 10 ops/s each, of 244 wake-ups: 60 messages of read rounds, 45 of appends, 15 syncs, 15 ticks of the pinger, 11 pings with their pongs,
7 messages about checksums, and 5 about disk space. The referee's own checks add half as much load again at that size.

## The changes (53b550d3)
- **The loops keep their own timers**, in an ordered map behind a `timerfd`. Tokio's wheel woke an idle node nine times a second for three timers.
  They still end on whole milliseconds, but no longer up to one later on an idle node, so a barrier now hedges after 1.5 ms.
- **A thin stream brings no pings.** Appends, acknowledgements and replies make a link busy only above twenty a second, with four replies counting as one.
  Ticks fell from 15 to 10 a second, and pings from 11 to 9. A paused leader of so quiet a shard is found when a client turns to a follower, or by the idle ping.
  That was already so unless the pause began within 100 ms of a write.
- **The idle probe of the disk keeps its file for ten writes**, and three more periodic looks share the tick.

## Runs
1,000 nodes of `stratum up` on an idle machine of 32 cores, one run each. The host withheld 45 to 480 CPU-seconds in every run, so small differences mean nothing.

| | a142a9c6 | a3b352b3 | 27e9f207 |
| --- | --- | --- | --- |
| idle: cores; wake-ups a node | 3.3; 50 | 3.5; 32 | 2.4; 24 |
| idle: the disk's writes and flushes a second | 3,900; 940 | 4,100; 800 | 3,200; 990 |
| `kestrel-small`, data in memory: cores; reads' p99 | | 20.2; 94 ms, and 21.6; a third failed | 19.8; 36 ms |
| the same on the one disk | unfinished after a minute | unfinished | unfinished |
| `failover` | unfinished | unfinished | unfinished |

In every build the idle cluster's status was clean, in 0.05 to 0.33 s. `table create --shards 200` took 0.1 and 0.4 s at a3b352b3.

## What is left
A read with no clock wakes three nodes four or five times, and a write takes about twenty wake-ups. That alone is 7 cores at 10,000 ops/s, and 14 at `failover.json`'s rate.
The disk did no more than 1,000 flushes a second, which the idle probes already ask of it. The load asks for 5,000 syncs.

Not built: comparing checksums with one replica instead of all; taking disk space from the census; probing a disk that many nodes share more seldom.

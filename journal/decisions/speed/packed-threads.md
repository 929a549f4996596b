Replaced in part by [one loop](one-loop.md). Control work is still kept apart, but has no thread of its own.

# Control apart from clients, and clients on few threads

*2027-01-01.* Code: `base/host/src/control.rs`, `base/host/src/real/workers.rs`.

## The problem
The protocols' thread still accepted clients, wrapped commands, answered proposers, loaded layers and read rows. And
[isolation had cost](what-isolation-cost.md) half as much CPU again: a follower's four ZooKeeper threads woke 12,000 times a second,
for about 4,400 requests.

## The rule
The control thread is marked. The disk, the store's reads, apply, `wrap`, accepting and a client's run queue all check that they are not
on it. In tests a breach kills the node. Elsewhere it is logged once, since it is only slow, and every replica would die of the same one.
Reading and the check found the lease's renewal reading its own row, the backup reading the skips, a fork, a halt, and a bare log's followers.

The log stays on that thread, since seals and renewals go through it. So it still copies and checksums entries, a bounded batch at a time.

## What we measured
The referee's `kestrel.json` for 20 s, five nodes on a quiet 32-core EPYC virtual machine. One run each, but for the first row. Rows from
different trials ran on different machines, and the fifth onward also have the serving path. The switches were never committed.

| 200,000 ops/s | cores | read p99, ms | write p99, ms | wake-ups a second, control and clients |
| --- | --- | --- | --- | --- |
| 8a05cc4, before isolation | 4.23, 4.35 | 3.6, 3.2 | 18, 15 | 16,000 |
| **one queue for all clients, with workers that come and go** | 5.63 | 3.8 | 17 | 27,000 |
| connections pinned to threads, and moved as the load changes (4c382fc) | 5.48 | 3.9 | 18 | 27,000 |
| one queue, with apply on its workers too | 5.73 | 4.3 | 17 | 27,000 |
| one queue, and barriers asked and answered by the workers (009d141) | 5.41 | 4.6 | 19 | 26,000 |
| that, with both kinds of thread polling every 0.8 ms, not 0.4 | 4.66 | 5.6 | 18 | 15,000 |
| that, with the workers at 0.8 ms and control woken for each message | 5.49 | 4.4 | 16 | 27,000 |

| | cores | read p99, ms |
| --- | --- | --- |
| 280,000 ops/s: 8a05cc4 | 4.96 | 6.5 |
| barriers on the control thread, **as kept** | 7.06 | 4.7 |
| barriers on the workers | 7.09 | 5.2 |
| and a second worker after 0.1 ms of backlog, not 0.4 | 8.12 | 5.2 |
| 500,000 ops/s: 8a05cc4; one queue; pinned | 7.8; 10.7; 9.6 | 15; 9.7; 41 |

One `seek` each gave 285,000 ops/s at **38,500 a core**, against 261,000 at **49,600** for 8a05cc4. So the rate is back, and the CPU is not.

## What we chose
- **One queue.** Pinning took 3 to 10% less CPU, but its tail was four times as long at 500,000, in that one run. And a task that holds
  a pinned thread holds up every connection there, where the queue gets another worker within a millisecond or two under load.
- **A connection's tasks never run at once.** Budgets look for room and then charge it, which pinning had made safe.
- **Apply keeps its own threads**, and now also shows the batch and answers its proposers. Sharing the workers saved nothing.
- **Barriers stay on the control thread**, which is never held up. It does wake each reader that waited, at the cost of a push.
- **Polls stay 0.4 ms apart.** Longer ones win back most of the CPU, and then miss the limit on reads.

With one shard's apply stalled on all three replicas, the other shard's p99 over those 5 s was 1.7 to 1.9 ms for writes and 0.42 to 0.47 for
reads, against 1.7 to 1.8 and 0.44 to 0.55 before, in three runs at 1,000 calls a second. Nothing failed over. To repeat it:
`cargo test --release -p faulty-database --test isolation -- --nocapture`.

## The writes' tail
We could not make it come back on a quiet disk: at 200,000 ops/s both builds gave 15 to 21 ms, and 12 or 13 with their files in memory. A
separate process that synced 4 KB beside them stalled in the same runs in which writes were slowest, under either build. So the 55 ms was
probably that day's disk. We did not time that build again, which would have proved it.

## Wrong guesses
- That packing would win it all back. It removed most of the new wake-ups, and only a third of the new CPU.
- That files written without `fallocate` had lengthened the syncs. With it the p99 was 16 ms, against 17.
- That taking barriers off the control thread would save hops. They then queued behind the leaseholder's own clients.

## What is left
Each hop between two polling threads costs either wake-ups or waiting, and a follower now has three threads where it had one. What would
remove hops: reads with no round trip at followers, and the log's traffic on the workers, so that control can sleep. A task that holds
the only worker of a quiet node is noticed only when control next wakes, which may take a second.

[The next step](the-tail-at-half-a-million.md) doubled the rate, and has workers join later.

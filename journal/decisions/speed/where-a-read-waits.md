# Where a read waits, and why woken loops lose

*2027-01-08.* Code: `base/host/src/real/loops`. It follows [loops on demand](loops-on-demand.md), which saved a fifth of the CPU and added 2 ms to a read, for no known reason.

**Only the standby thread's alarm was kept.**

## How we measured
ef07224a records every poll, with when it was queued, and the stages of a read. Its `scripts/trial` switches settings in one running cluster of five nodes, for 1 to 2 s each,
in random order. Every answer was checked, but most runs left out the closing `/v1/verify`, and had 30 to 40% of Kestrel's rows. "Waiting" is how many loops and
apply threads were runnable and on no core, on average, from `schedstat`.

- **The shared machine** gave the servers ten cores and the referee four, while its other 18 compiled.
- **The idle machine** gave the servers 19 and the referee 13. Two trials there showed nothing, since the host withheld 59 to 306 CPU-seconds from each run.

## The stages today
Kestrel at 300,000 on the shared machine, at the sequencer. The median read took 3.0 ms. The stages' medians do not add up exactly.

| stage | p50, ms | p99 |
| --- | --- | --- |
| from joining the replica's round until the reader runs again | 1.7 | 5.7 |
| of that, from the replica's asking until it has the tail | 1.4 | 3.8 |
| of that, the round trip, which waits for a turn at each end. The rest is the gap between rounds. | 0.9 | 2.7 |
| waiting for apply | 0.0 | 1.3 |

So a rule that spares the sequencer its wait for apply would not move the median, and we did not model one.
The sequencer's 2.4 cores were spread over eight threads: gRPC 1.1, ZooKeeper 0.5, control 0.45, apply 0.26. A follower's 0.85 were over four: ZooKeeper 0.33,
control 0.23, apply 0.19. **The namespace's tenth of the load is a third of the CPU.**

## One wait for a read (caa0d5fa)
Peers' sockets get an `epoll` of their own, and a message on one wakes the loop at once. Clients' sockets are read once in a turn of 1 ms, which all nodes begin together
by the wall clock. Control tasks that clients wake wait until the turn's requests are in. Helpers are woken for a predicted backlog, and apply batches of over 0.25 ms have their own thread.

On the shared machine the round trip fell to 0.28 ms. In single runs at 300,000:

| design | cores | reads' p50; p99, ms |
| --- | --- | --- |
| 151918b8 | 5.95 | 2.6; 5.6 |
| turns of 1 ms, not aligned | 4.60 | 2.5; 5.1 |
| that, with apply on the loop | 3.96 | 2.8; 5.8 |
| turns of 0.6 ms, not aligned | 4.02 | 2.0; 3.5 |
| turns of 1 ms, aligned | 4.03 | 2.3; 4.8 |
| turns of 1.5 ms, aligned | 3.88 | 2.4; 4.5 |

When that machine was busier the gain was a tenth, with a median 0.5 ms longer. **On the idle machine it lost.** Three runs each, in turn:

| load | design | cores | reads' p50, ms | p99 | waiting |
| --- | --- | --- | --- | --- | --- |
| Kestrel, 500,000 | 151918b8, six phases | 8.4 to 9.0, 11.3, 14.0 | 2.6 to 3.9 | 4.5 to 5.0, 16, 25 | 0.2 to 0.4, 0.8, 1.9 |
| | aligned turns | 8.3, 8.6, 8.3 | 3.9, 4.2, 4.1 | 13.8, 8.3, 9.5 | 2.7 |
| | of 0.6 ms | 9.0, 9.8, 7.9 | 4.0, 4.6, 3.3 | 8.4, 34, 6.5 | 1.7 to 3.2 |
| | a helper for half the backlog | 10.6, 9.7, 9.6 | 5.1, 4.3, 4.6 | 18, 9.0, 10.8 | 4.5 |
| | apply on the loop | 8.0, 8.0, 7.6 | 4.9, 5.2, 4.6 | 11.6, 10.9, 9.9 | 2.2 |
| Kestrel, 700,000 | 151918b8 | 15.0, 13.9, 14.2 | 6.2, 3.8, 3.9 | 28, 9.3, 13 | 2.0 to 5.4 |
| | aligned turns | 11.5, 10.8, 10.7 | 5.0, 4.8, 4.4 | 52, 9.9, 8.4 | 3.0 to 3.8 |
| many clients, 90,000 | 151918b8 | 9.7, 9.6, 9.3 | 2.3, 2.2, 2.3 | 11.9, 8.6, 13.1 | 0.8 to 1.7 |
| | aligned turns | 9.6, 9.6, 8.3 | 3.8, 3.8, 3.4 | 12.6, 15.9, 9.2 | 4.9 to 6.1 |

## The cause: the kernel packs woken threads
Three threads waited for a core while half of the cores were idle. A program of two threads shows why. One wakes the other, by a futex or a socket, and works on for 0.5 ms.

| | the woken thread ran on the waker's core | its delay |
| --- | --- | --- |
| the idle machine | 70 to 100% of the time | 200 to 270 µs |
| the shared machine | never | 33 to 75 µs |

The shared machine's kernel is started with `sched_vcpu_pack=15`, and the idle one has the same image. We infer that it avoids waking a halted virtual core while the machine
is lightly loaded. A woken helper then adds no core, the backlog stays, and more helpers are woken. Today's loops nap by the clock, and so stay where the balancer has put them.
That fits loops on demand too, where joining sooner made things worse, though we did not trace that build. It also leaves the sockets unwatched during a lone loop's apply batch.

| remedy (19632353), on the idle machine | waiting, Kestrel at 500,000 |
| --- | --- |
| none | 2.4, 2.8, 5.4 |
| napping in `poll`, whose wake-up carries no hint to share the core | 2.7 to 3.1 |
| the watcher naps for 0.1 ms by the clock | 2.4 to 3.0 |
| each thread is pinned to its last core while it sleeps | 2.3 to 3.6 |
| the waker bars a helper from the cores of the node's running loops | 2.7 to 3.2 |

Only a cap helped. With two loops at most, many clients at 90,000 had 0.4 to 0.8 waiting and not 6.5. The median was 2.7 to 3.6 ms on 8.4 to 9.4 cores, but the p99 was 19 to 27.

## The same turns, on loops that nap (e6ef06e2)
Turns are 0.8 ms, and apply is on the loop. No busy loop is woken: they look at the peers' sockets every 0.15 ms, and there is one for each 0.65 cores of their CPU time.
It ran three times on the idle machine with all of Kestrel's rows, in turn with a build of the same hour that had today's loops without the alarm. The two were not of
exactly one commit. Each cell is the median and range of all phases.

| load | loops | cores | reads' p50, ms | p99 |
| --- | --- | --- | --- | --- |
| Kestrel, 500,000 | today's | 8.5 (8.1 to 11.2) | 2.7 | 4.9 (4.2 to 34) |
| | these | 8.7 (8.1 to 9.4) | 2.9 | 5.0 (4.5 to 6.7) |
| Kestrel, 650,000 | today's | 10.1 (9.5 to 11.8) | 2.9 | 5.3 (4.5 to 7.9) |
| | these | 10.9 (10.7 to 11.4) | 3.2 | 6.1 (5.1 to 6.8) |
| many clients, 60,000 | today's | 7.4 (6.9 to 7.7) | 2.1 | 6.7 (5.6 to 6.9) |
| | these | 7.6 (6.9 to 7.7) | 2.2 | 6.0 (5.2 to 7.1) |
| many clients, 90,000 | today's | 9.7 (9.2 to 9.9) | 2.3 | 11.3 (9.6 to 17.8) |
| | these | 9.5 (9.3 to 9.5) | 2.4 | 7.9 (6.7 to 8.0) |

Waiting fell to 0.2 to 0.7, and the extra latency went with it, which supports the cause above. **But so did the saving of CPU**, and we did not keep it.
That saving probably came from the packing itself: few cores, with warm caches. Counting loops by their CPU time may be worth trying alone, for many clients' tail.
Giving each sleeping thread a core of its own (cd890dcf) had only runs that the host spoiled.

## Wrong guesses
- That the fifth of the CPU could be had without the 2 ms.
- That ten quiet cores of a busy machine stand for an idle one. The kernel places threads differently on the two.
- That a node should add loops far more slowly while they get under three quarters of a core each (6cadf59a). While the host withheld CPU, many clients' median was 11 to 17 ms with that rule, and 4 to 12 with a mild one.
- That loops may stay for as long as they are busy by the wall clock (cd890dcf). While the host withheld CPU, 20 to 40 threads waited.

## Not done
Five shards, and the cost of each ZooKeeper call. Aligned turns should merge the shards' read rounds, but were not timed with five.

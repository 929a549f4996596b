# Counting loops by their CPU time

*2027-01-08.* Code: `base/host/src/real/loops/demand.rs`. It follows [where a read waits](where-a-read-waits.md). The loops nap and poll as before; only their number changed.

## The profile
Shares of five nodes' CPU at a3b352b3, with loops that joined late and left early, on ten cores of a busy machine and with data in memory.

| part | `kestrel.json`, 350,000 | `many-clients.json`, 70,000 |
| --- | --- | --- |
| ZooKeeper: `send`, which on loopback also receives and wakes the client | 13% | 32% |
| ZooKeeper: `recv` | 3% | 5% |
| ZooKeeper: all else of a connection | 7% | 13% |
| table calls, with `h2` and their sockets | 15% | |
| control: rounds of reads and of writes, a third of it in sockets | 18% | 19% |
| apply, on five replicas | 17% | 13% |
| looking at sockets, and naps | 3% | 4% |
| the log's files, flushes and compaction, just after the preload | 16% | 6% |

Below those, no function of ours has 3%. A ZooKeeper exchange takes about 20 µs in the kernel here, where the roofline has 13. We listed a dozen cures of 0.4 to 2% each, and built none:
prefetching a woken task and its mailbox, a barrier with no allocation, a put that is read in place, and one round of the replica for each of the log, where there are now three to five.

## The problem
A loop joined after 2 ms of backlog, and left when the loops slept more than they worked. On an idle machine, a node with 1.8 cores of work had five to thirteen. Each loop
makes the others' work dearer, and time that is spent waiting for a lock or a core counted as work. So more loops made a longer backlog.

We found that by a wrong guess: that each loop which left caused a 2 ms backlog, and so the p99. With 60 ms of slack before one left, both workloads ran away, to 15 cores and 15 to 30
threads waiting for one. That also spoiled nine other settings of the same trial. The one setting with fewer loops took 7.3 to 8.9 cores for 90,000 of `many-clients.json`, against 8.8 to 10.2.

## The rule
The loops add up their threads' CPU time. A loop leaves when the others would be at most 85% busy, by an average over 30 ms. While there are that many, a backlog must last 8 ms to get another.

Alone, that was slow in a surge. After a step from 40,000 to 300,000, the next 0.3 s had a read p99 of 6.9 ms, against 4.6 before. Those are medians of eight steps, on the busy machine.
So while an average over 5 ms is 1.3 times the long one, the bound is 55%.

That alone (d158f275) gained nothing: 6.9 ms against 4.3. The surge ended while the long average had three quarters of the load, and loops left that were needed.
The long average now takes the short one's value in a surge. **That last change has a unit test, and was not timed.** Two others were, in five steps each, where the plain rule had 6.5 ms:

| other cure | p99, ms | why not |
| --- | --- | --- |
| any backlog of 2 ms gets a loop | 5.2 | loops are then woken all the time, which [lost on an idle machine](loops-on-demand.md#taken-back) |
| a quarter of a core to spare | 4.7 | 5.4 cores against 4.4 |

## Settings
8369117e has them behind switches, which one running cluster took in random order, for 2 s each. The machine was idle, the referee had 13 of its 32 cores, data was on disk, and every answer was right.
Kestrel had 600,000 rows. Its first two runs had stalls, and the host withheld 3 and 21 CPU-seconds, so believe the third.

| Kestrel, 650,000 | cores | reads' p99, ms |
| --- | --- | --- |
| the old rule, on another such machine, with timers on every poll | 11.3, 11.3, 11.0 | 373, 6.6, 5.8 |
| 60% busy | 12.1, 11.9, 10.1 | 11.0, 7.5, 4.4 |
| 70% | 10.3, 11.6, 9.0 | 8.1, 46, 4.3 |
| 90%, and half a core to spare | 10.3, 10.8, 9.3 | 6.5, 5.9, 4.5 |
| **85%** | 9.8, 9.9, 8.6 | 12.0, 5.6, 4.2 |
| 85%, turns of 0.2 ms, read rounds 1 ms apart | 10.2, 10.5, 9.9 | 5.2, 5.3, 4.4 |
| 85%, turns of 0.12 ms, peers' messages and apply first, rounds 0.9 ms apart | 10.7, 12.9, 10.4 | 9.2, 9.9, 4.4 |
| that at 70% | 13.2, 12.6, 10.9 | 17, 5.2, 4.0 |
| that, with apply batches half as large | 13.1, 13.6, 12.6 | 5.8, 11.1, 4.1 |

The shortest turns halved the round trip, to 0.4 ms, and took only 0.3 ms off the p99, for a fifth more CPU. The other way, polls at least 0.35 ms apart saved 9% on the busy machine, and added
0.5 ms to the median. Neither was kept, since the limit of 5 ms leaves no such room.

## Renewals in parts
With 15,000 sessions, the expiry leader took five reports every 200 ms, at 0.7 to 1 ms each, and all read rounds waited meanwhile. It now takes 128 renewals in a turn.
At 90,000 the reads' p99 was 4.8, 4.5 and 4.0 ms, against 4.9, 5.0 and 5.0.

Those are of a phase's second second. **The referee arms 10,000 watchers as each phase begins**, and the first second's p99 is 9 to 33 ms with any setting. Earlier figures of
8 to 13 ms for that workload came from phases of 1 to 2 s, and so were mostly of that.

## Against the floors
d158f275, which also has the changes to [rounds of writes](writes-that-reads-wait-for.md), with no profile-guided optimisation, on the idle machine. Each is one run of
`referee seek WORKLOAD --up 5 --own-cores 13`, and every answer was right.

| workload | ops/s | cores | a core | floor |
| --- | --- | --- | --- | --- |
| `kestrel.json` | 514,340 | 8.48 | 60,700 | 78,000 a core: **missed** |
| `many-clients.json` | 100,683 | 7.31 | 13,800 | 90,000 ops/s: met. 14,600 a core: **missed** |
| `kestrel.json --protocol zookeeper` | 14,967 | 3.57 | 4,200 | 12,000 a core: **missed** |

Kestrel's steps of 10 s at 358,000 to 482,000 met the limits at 66,000 to 68,000 a core. Its last two steps took 1 to 2 cores more, probably for compaction.
Its steps of 3 s, which each begin from rest, missed the limit from 348,000 on. That is the fault in surges above.

| Kestrel with 200,000 rows, at 650,000 for 3 s, in turn | cores | of which loops | reads' p99, ms |
| --- | --- | --- | --- |
| a3b352b3; the host spoiled its first run | 11.8, 10.3 | 10.4, 9.3 | 11.1, 5.3 |
| d158f275 | 10.8, 9.9, 9.8 | 9.6, 9.1, 8.9 | 8.0, 6.2, 5.7 |

- **Five shards for 15% more than one is missed.** At 300,000 on the busy machine, their loops took 7.0 to 7.4 cores, against 5.3 to 5.5. Table calls and their sockets had a half greater share, since
  the same calls reach five nodes in five times as many messages. Only sequencers on one node would spare that.
- **The whole stack at 90% of batching's writes** was neither worked on nor timed. [It was 72 to 74%](apply-without-allocation.md). In Kestrel's profile the sessions layer has under 3%.

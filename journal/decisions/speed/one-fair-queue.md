# One fair queue

Every figure is from one run. "Idle" is a machine of 32 cores that ran nothing else. "Shared" is 14 cores of a machine whose load average was 50 to 180:
it shows collapses and rates, and no p99. Before is 151918b8, and after is 47d05ee7, which also has cheaper scans and cold rows. The referee checked every
answer and read everything back, but its closing `/v1/verify` was left out. It found no wrong answer.

## The problem
- A refused ZooKeeper write was proposed again every 20 ms, and once 64 clients waited nobody was spared.
- With 2,048 scans or cold gets waiting, a stream took no more calls of any kind, and then shed whole messages.
- In a flood of one kind of write, 13 to 81% of some other kinds failed.
- Eight entries of 4 ms each could wait for the player, and every read waited for those.
- Writes were sent long after their callers had left.

## The decision
`FairQueue` holds a replica's lanes, a stream's backlog, its large reads, its forwarded reads, the node's cold reads, and the jobs for another node.

- **Order.** Kinds share equally by cost, and then a kind's clients do. One flat queue does both, since an item's virtual cost is multiplied by the number of flows of its kind.
  The old lane went by start times, and forgot a client with its last command. By reading, a crowd with one command each could then stop its clock. This one goes by finish times.
- **Overload.** The queue compares what it is offered with what it serves, in periods of 25 ms that only service can end, so a stall is one period.
  After four that did not drain it, it keeps its server's swing plus 5 ms of work, and refuses newcomers of the flows that are over their share.
- **Callers.** A command carries its deadline and its caller. At five sixths of its time it is refused, so its client learns that it changed nothing.
- **Apply.** Batches are spaced to nine tenths of the proposing player's time.
- **Cold reads** get three threads while they prove to need no disk, and 32 otherwise. Its own gain was not measured.

## Wrong guesses
- **"Overloaded" first meant growing.** A client with a limit on its calls in flight makes a long queue that does not grow. It now means not draining.
- **The limit first shrank while the excess drained.** A server that works in clumps then did 94% of what it could, and its test failed.
- **Nothing that was let in would ever be refused.** At several times capacity, what gathers before the overload is found keeps newer calls out for most of a second, and
  `a_stream_sheds_the_reads_that_it_cannot_forward_in_time` failed. A stream's calls that are 250 ms old in an overload are now refused.
- **Batches were first in fair order.** That swapped commands with no backlog at all. A batch is now in the order of arrival.
- **A stream's backlog was taken to see its queue.** A connection read 64 KB in a turn, and its stream took up to 1 MB. So a flood of puts stood in the socket.
  One node on two shared cores was offered 300,000 puts a second:

  | read, and taken, in a turn | done a second | 2 s afterwards |
  | --- | --- | --- |
  | before: 64 KB and 1 MB | 5,300 | still failing |
  | 64 KB and 24 KB | 14,000; 38,800 | still failing |
  | 512 KB of long frames and 48 KB, and a client that holds much is shed after 100 ms | 119,500 | p99 of 2 and 6 ms |

  A stream can refuse only as many times its capacity as it reads faster than it serves.
- **A turn of large reads was 128 KB.** It now also ends after 0.2 ms. On the same node, gets beside a flood of scans went from a p50 of 23 ms to 12, though the second flood was a quarter smaller.
- **`Pacer` as a lock that paced steps queue for** (in 5dfa609f) was no shorter, and failed a test of its refunds. `Pacer` and `Turns` stay: they limit a rate and a count, and detect no overload.
- **The first floods measured the referee.** A phase of ZooKeeper writes gives most of its cores to the namespace in every phase, and one of its loops cannot send 150,000 puts a second.
  Flood the two databases in separate runs, and read `referee late`.

## Floods
`scripts/floods` offers one kind beside 26,000 other calls a second, all from one address. Pairs are p50/p99 in ms.

| flood a second | where | done | refused in | plain gets | others that failed | p99s 2 s later |
| --- | --- | --- | --- | --- | --- | --- |
| 200,000 ZooKeeper sets, before | idle, 5 nodes on 19 cores | 167,000 | | 138/225 | 14% of puts, 17% of ZooKeeper gets | 2, 7 |
| the same, with the queue and the pace alone | | 125,000 | | 7/24 | 37% of ZooKeeper gets | 2, 6 |
| 400,000 scans | idle, 1 node on 4 cores | 125,000 | 14/21 | 15/24 | none | 2, 9 |
| 2,400,000 gets | the same | 1,589,000 | 27/122 | puts: 47/110 | the gets of a third of the swaps | 1, 6 |
| 600,000 ZooKeeper gets | idle, 1 node on 2 cores | 523,000 | | 758/1,589 | 13% of ZooKeeper sets | 1, 6 |
| 350,000 puts, before kinds of write were told apart in the backlog | shared, 5 nodes on 8 cores | 188,000 | 8/84 | 38/83 | 1% of transactions | 2, 7 |
| 180,000 transactions, with turns of 24 KB | the same | 74,000 | 2/20 | 38/71 | none | 3, 7 |
| 40,000 puts, a tenth of them 200 KB | idle, 5 nodes on 19 cores | 17,600 | 1,073/3,260 | 2,867/4,358 | half | still failing |

The referee itself drops ZooKeeper calls when it has too many in flight. In the last row it ran 1.4 s late, and so it did in every flood of conditional writes, so those show little.
But half that flood of large rows, on the shared cores, **also outlasted its cause**: 827 calls were refused, and 36,000 timed out and were sent again.
An idle run of puts, transactions and swaps is left out, since its host withheld 87 s of CPU. Cold gets were not flooded. No kind's capacity was measured apart, so "90% of it" is shown only in
`cluster/serving/tests/floods.rs`.

**The pace by itself is unproven.** With it and without, on the idle machine, 181,000 and 156,000 puts were done, and 137,000 and 151,000 transactions. ZooKeeper reads took 4/44 and 6/48 ms,
and 7/177 and 7/169. The referee was the limit in all four. The flood of sets lost a quarter of its rate, probably to the pace, and its bystanders gained most of the above.

## New mixes
Each was written and run before any tuning, and none was tuned to. These are the worst phase's p99 of reads and writes, in ms. Twice the limits is 10 and 40.

| | before, shared | before, idle | after, idle |
| --- | --- | --- | --- |
| `deploy` | 54, 80 | **32, 45** | (160, 179) |
| `contended-locks` | 35, 78 | 6, 37 | (5, 47) |
| `brownout` | 31, 44 | 5, 11 | (13, 18) |
| `push-of-configuration` | 5, 8 | | 4, 9 |
| `megabyte-rows` | 4, 8 | | 9, 15 |
| `large-among-small`, at 180,000 | 30, 44 | | 5, 14 |
| `contended-counters`, at 180,000 | 6, 11 | | 3, 9 |
| `uniform-keys`, at 180,000 | | | 4, 15 |
| `many-clients` | | | 6, 16 |

In brackets is a run whose host withheld 55 s of CPU. The other idle runs after had phases of 1 to 5 s. `write-heavy` ran only on the shared cores: 57 and 77 before, 35 and 61 after.
So did `moving-hot-set` (5 and 13 after), and `bursts-after-silence` (28 and 52 after).
`deploy` misses, and was not mended. On the shared cores its reads' worst p99 was 54 and 252 ms before, and 171, 187 and 268 after.
Its profile is flat, and it takes 8 cores. `other-mixes` with phases of 6 s still overloaded ten shared cores, with waits of over a second, while the referee ran up to a second late on its four.

## A surge of large reads was no longer shed
`overload_is_shed_and_costs_no_session_no_failover_and_no_answer` failed once, with timeouts and no refusal. Its surge of gets of 30 KB was then run by hand, on shared cores.
These are the surges in which anything was shed:

| | 151918b8 | 6c36c60d |
| --- | --- | --- |
| two cores | 5 of 5, and no call failed | 0 of 5, and 5,000 to 56,000 calls failed in each |
| six cores | | 2 of 5 |
| at a load average of 200 | 4 of 4 | 0 of 4 |
| a client with a tenth of a core, as in that failure | 0 of 4 | 0 of 4 |

So starvation explains that one failure, but there was a regression too. By reading, a client at its limit of calls in flight refills the queue in clumps,
and any period without a clump begins the count of four anew. `a_long_queue_that_is_refilled_in_clumps_is_shed_unless_it_drains` shows that.

A stream's queues now also have the earlier rule, at 250 ms: eight stale arrivals in a row, whose wait is not shrinking, are an overload.
All of nine surges were then shed, on two cores and on six, and no call failed. On two cores the reads' p99 is 6 to 10 s, against 4 to 7 s at 151918b8, which was a more optimised build.
The first try, 0a14a7df, took a burst's wait from when it went stale, and so shed a queue that was draining. Two detectors remain where one should do.

## Not solved
- **Other kinds are served in a flood that fills the cores, but not within twice their limits.** Each of a call's two or three steps waits for a turn of every busy connection.
- **One client's ZooKeeper sessions and its streams take turns by connection**, so 500 busy sessions starve three streams. A share of the loops for each port should mend that. It was not tried.
- **Nothing paces writes by the followers.** In the flood of puts, ZooKeeper reads had a p99 of 1.4 s, and of 3 s where the followers had half the leader's cores. Their lag is the likely cause.
- **A flood of large rows** [was later traced to the client](../../bugs/overload/large-rows-outlast-their-flood.md). Our guess was that once its client's budget is full, a large message waits for room, on a timer, and holds up its stream where it should be refused.
  With three nodes on one core, `large_rows_outlast_flood` failed 3 times of 3 at both 151918b8 and 6c36c60d. On six cores it failed 0 and 1 times of 4.
- The run queue still has a probe of its own, since its tasks are in no `FairQueue`.
- The clients are unchanged. Those in Rust and Go let 1,024 calls back off at once, and Python's has one call for each thread.

# The namespace in a surge of reconnections

## The problem
When about ten thousand sessions reconnect at once, while many list folders and make ephemeral nodes, 0.8.0's reads had a p99 of a second, and 0.7.0's a tenth of that. If the leader died too, tens of thousands of calls were given up.
We did not have that workload. [`surge.json`](../../../testing/referee/workloads/surge.json) is ours:

```sh
testing/referee/run load testing/referee/workloads/surge.json --up 5 --own-cores 13
```

**It took four tries to write.** On eight cores, or at rates that filled sixteen, both releases were equally bad. It shows only where cores are to spare, and one node cannot use them.

## The cause
Each node's metrics were read four times a second. All five gateways [shared the leader's replica](connections-in-batches.md#when-a-gateway-shares), which served the table too.
That node took six cores and the others 1.5 each, while 20,000 calls waited for it. Writes hardly waited for apply. The first gateway left after 1.3 s, since a replica's delay is a median over 0.7 s, and gateways leave one a second.

After the leader's death they all went to the next one. We believe that the backlog also feeds itself: the longer writes take, the more have another call behind them, and each of those needed a delegate.

## The options
The reads' p99 in ms, in the surge and in the one with the leader's death. The runs had 24 cores of a machine whose others were compiling, and the referee had eight or nine. Each pair is one run.

| | surge | with the leader's death | |
| --- | --- | --- | --- |
| 0.7.0, on 32 quiet cores | 82 | 123 | On the 24 it dropped 54,000 calls, while the machine was at its busiest |
| 0.8.0 | 213 | 43,000 calls dropped | |
| e864ecb3 | 528, 307, 442 | 954, 457, 766 | |
| **[Three reads may wait behind a lone write](../../../databases/namespace/src/frontend/upstream/lone_writes.rs), and a write behind a read may be lone** | no gain that shows: all runs had a second or so, on a host that withheld CPU | | kept, since it spares most delegates of sessions with two calls under way |
| and **[a gateway whose calls pile up goes back to its own replica](../../../cluster/serving/src/gateway/stream/own_replica.rs)** | 158 | 103 | chosen. All five were back within 0.3 s |
| Never sharing | not run | | it costs `many-clients.json` a sixth more cores |
| Counting a write as several calls when a replica offers room | not built | | rates are counted by the second, and the surge is over by then |
| Accepting 64 connections in a turn, or all, in place of 16 | 246, 264 and 245, 169, against 151, 179, in a smaller surge | | no gain. `deploy.json` showed no difference either |

Calls have piled up when 512 await their answers, and more than come in 25 ms. The gateway then shares no replica for 30 s, and the same after it has lost a shared one. Those numbers are reasoned, and not tuned.

**The wrong guesses** were the pace of accepting, whose 250 ms looked just like the tail, and apply, which takes 18 µs for each create or delete. Apply is only the second limit.

## What it costs
A stall of 50 ms, or one client's pipeline of 512 calls, ends a gateway's sharing for 30 s. Meanwhile lone calls take up to a sixth more CPU.

## What is left
- The surge's first second still has a p99 of about 200 ms. The referee dials 8,000 connections then, and is itself 10 to 16 ms late.
- After the leader's death one gateway had twice the sessions, and its writes waited for apply for half a second while the others' did not. A proposer is allowed the share of its player's time that it has had lately, so one with a backlog gains slowly.
- etcd's gateways do not count their unanswered calls, and stop sharing only when the replica is slow or lost.

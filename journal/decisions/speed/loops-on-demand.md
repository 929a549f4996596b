Replaced in part by [fewer loops](fewer-loops-and-honest-gaps.md). The one run queue stays.

# One run queue, and loops that come when they are needed

*2027-01-08.* Code: `base/host/src/real/loops`. It follows [the first loop](one-loop.md).

**The one run queue stays. The loops on demand, and the standby thread's alarm with them, were [taken back](#taken-back) in 46372e59**, since they doubled the reads' latency.

## The problem
- Each client's task passed two schedulers, `base/access/src/budget/run_queue.rs` and the loops', with about ten locks and clock readings a poll.
  Those and tokio's entry were 8% of the servers' CPU in `kestrel.json` and 12% in `many-clients.json`.
- A loop joined after a backlog of 2 ms, and then napped and polled until the loops had 4 ms of slack. At 300,000 operations a second
  five nodes had 25 threads that each did a real share of 5.5 cores' work.
- Each lone call woke the standby thread for three sleeps. With 200 nodes on five cores that was 20,000 to 28,000 sleeps a second.

## The shape
| option | verdict |
| --- | --- |
| Loops that own connections, each with its own sockets and queue | Reasoned only. Each hop between a connection's loop and control's would wait for a nap, and [pinning had four times the tail](packed-threads.md). Waiting for the shared lock was 0.2 to 0.3% of the CPU. |
| A reactor of our own in place of tokio's | Reasoned only. The profile put its gain at 1 to 2%, for some 300 lines. |
| An estimate of each task's next poll | `async-task` gives no way to a task's data once it has run. One moving average serves. |
| **One queue with fairness in it. A loop is woken for a predicted backlog, and sleeps when the queue is empty.** | Chosen. |

Of the loops with nothing to do, one naps or waits in the reactor. A wake-up reads no clock, and a poll reads it once. The standby thread sleeps
on a `timerfd` that the loops put off. Only connections with a task that is ready have a place in the queue, so an idle one costs it nothing.

## How we measured
Five nodes on ten EPYC cores and the referee on four, with data in memory. Most runs, on both sides, had the allocator's purging off.
The trials found every answer right. The whole runs were checked too, but we kept only their figures. **The other 18 cores were compiling, at a
load average of 50 to 140.** One setting's cores varied by a third, and its p99 tenfold. So believe differences in cores of a tenth or more, and
medians of latency. No p99 here says where `seek` will end, and we did not run it.

3a4d47da has the settings behind switches, which a running cluster reads from the file that `KNOBS` names. Its trials are phases of 1 s in random
order, 6 to 14 for each setting. "After" is that build with the settings that were kept. It has none of that day's other work on speed.

## The result
Whole runs of 3 to 5 s, in turn with 4c38d4ea.

| load, a second | before: cores | reads' p50; p99, ms | after: cores | reads' p50; p99, ms |
| --- | --- | --- | --- | --- |
| `kestrel.json`, 300,000 | 7.18, 7.29 | 2.7; 50, 57 | 5.60, 5.45 | 3.1; 55, 26 |
| `many-clients.json`, 50,000 | 5.20, 6.22, 4.96 | 1.5 to 1.7; 6.7, 10.5, 4.6 | 4.59, 4.12, 4.55 | 1.8 to 2.0; 9 to 10, 6.7, 12 |
| 2,000 puts (a142a9c6: 1.06, 0.94) | 0.75, 0.89 | | 0.75, 0.80 | |
| 100 lone reads and writes | 0.40, 0.40 | 0.7; 1.4 | 0.35, 0.36 | 0.6; 1.3 |

**The median read is 0.4 ms slower under load**, since fewer loops look at the sockets. With 200 nodes the standby threads now sleep 100 times a
second. That scene took 4.0 cores with a p99 of 16 ms, against 4.2 and 48 to 1,242 ms. a142a9c6 took 3.2 cores. Those are single runs.

## On a quiet machine, these settings lost
Three runs of cab6eb2d, with a backlog of 1.2 ms and the 2 ms rule, took 6.6 to 7.5 cores for 400,000 of `kestrel.json`, against 10 for a142a9c6.
**But the median read took 3.9 to 4.8 ms and the p99 9.5 to 13**, where the first loop had met 5 ms. That build has other changes too, but the late
loops are the likely cause. The crowded trials below could show CPU and not the tail, and so chose for CPU. Their bold rows are what they
chose, and the code has today's values.

## Each change by itself
The one queue alone (deea3390) showed no gain: 6.04 and 6.24 cores against 6.15 and 6.05, at 50,000 of `many-clients.json`.
With all of it, the executor's share of that workload's profile fell from 12% to 8%. Much of the rest is the first touch of a cold task.

Each group of rows is one trial. In the first, dividing by the referee's own cores shrinks the second row's gain to 6%. The first row of each is what the others vary.

| trial | setting | cores | reads' p50, ms | median p99 |
| --- | --- | --- | --- | --- |
| kestrel, 230,000 | a loop for 0.6 ms of backlog | 4.74 | 2.5 | 5.8 |
| | **for 1.2 ms** | 3.80 | 2.5 | 5.4 |
| | that, not counting apply batches | 4.11 | 2.6 | 5.6 |
| | 1.2 ms, with peers' messages and apply first, and clients' head start 0.7 ms | 4.28 | 2.7 | 6.8 |
| | that, with turns of 0.7 ms | 3.31 | 3.4 | 6.1 |
| | that, with turns of 0.25 ms | 4.25 | 2.3 | 4.4 |
| kestrel, 330,000 | also a loop after 2 ms of unbroken work | 5.65 | 3.4 | 9.7 |
| | **after 20 ms** | 5.11 | 3.1 | 8.2 |
| | that, with 0.7 ms of backlog | 5.70 | 3.2 | 8.3 |
| | 20 ms, with turns of 0.6 ms | 4.94 | 3.8 | 9.6 |
| kestrel, 260,000 | **as kept** | 4.79 | 3.2 | 6.2 |
| | turns of 0.25 ms | 5.25 | 2.8 | 7.9 |
| | peers' messages first | 5.18 | 3.0 | 6.7 |
| | that, with apply first too and turns of 0.3 ms | 5.09 | 2.8 | 6.3 |
| many clients, 60,000 | a loop for 1.2 ms of backlog | 5.29 | 2.3 | |
| | a loop stays 5 ms once it has joined | 5.72 | 2.2 | |

## Waking for each message, or by the clock
| load | napping when busy: cores; p50, ms | never napping | napping from 2 commands in a batch |
| --- | --- | --- | --- |
| kestrel, 230,000 | 4.20; 2.8 (p99 5.2) | 4.87; 1.9 (p99 4.8) | |
| many clients, 60,000 | 5.29; 2.3 | 5.50; 1.4 | |
| 2,000 puts | 1.00; 2.1 | 0.90; 1.9 | 1.03; 2.6. With turns of 0.7 ms, 0.86; 3.5 |

So naps stay for load, where they save up to 14% and cost the p99 far less than the median. A lower threshold buys nothing at 2,000 puts a
second, whose cost is the log's rounds. These trials came before rounds were paced, which should make waking cheaper. Repeat them.

## The tail when the cores run out
The likely cause is that more loops make each operation dearer, and that a backlog then brings still more. At 400,000 the nodes took 6.95 cores
with a median read of 7.4 ms. With at most three loops each they took 6.29 for 4.7 ms, and with two the sequencer fell behind (23 ms). The 20 ms
rule gave 6.51 and 5.1. We did not repeat the old run at 500,000, so its 102 ms is not proved to be this.

## Wrong guesses
- That the shared lock and the second queue were the cost. The number of loops was.
- That a loop which joins sooner does nothing for the tail, since it did nothing on crowded cores.
- That sleeps cost 35 µs each. The loops' naps and the standby's were under 2% of the CPU.
- That charging memory by the turn would show. All of the budget's code is 0.6 to 1.1%, and most of that is polling for an eviction.

## Checks that changed
The run queue's four tests are now four of `ClientQueue` and one on real threads. `a_clients_streams_take_turns_with_another_clients` runs on
loops, since a plain tokio host and the simulator no longer share by client. Its limit is the same. A model that had not written them found them as strict.

The simulator's new order of tasks showed two things.
- A ZooKeeper session sent all its writes again after each overload. With 37 in flight, a test that refuses every 37th refused the first for ever.
  A retry that follows one with no progress now sends only the first. The test is unchanged.
- Seed 30 of `disasters` lost a write needlessly at deea3390. By its trace it is
  [the kind of seed 440001759](../../bugs/recovery/former-replica-dropped-the-last-entries.md), which was mended later. The seed cannot be replayed on that fix.

## What is left
- Nothing stops a node from adding loops when the machine has no core to spare.
- Control tasks that never let up can keep an apply batch waiting for 20 ms, until another loop joins.
- Each wake-up of a connection polls for two evictions and a lost grant, which is about 2% of `many-clients.json`.
- No test fails if the standby thread wakes too often, since a count of sleeps needs a quiet machine.

## Taken back
The trials above ran on crowded cores, whose noise hid the tail. On an idle machine of 32 cores, of which the referee kept 13, cab6eb2d did 400,000 of
`kestrel.json` on 6.6 to 7.5 cores, against a142a9c6's 9.8 to 11.0. But its reads' median was 3.9 to 4.8 ms and their p99 9.5 to 13, so `seek` would have fallen.

**The wrong guess was that the loops joined too late.** db9e042a switches 18 settings in one running cluster, in random order, for 2 s each. None came near 5 ms.
Each cell has two runs at 400,000. Unless a row says otherwise, a loop joins for 0.3 ms of backlog or after 1 ms of unbroken work. "Gap" is that between read rounds, by default 0.8 ms.

| setting | cores | reads' p50, ms | p99 |
| --- | --- | --- | --- |
| as landed: 1.2 ms, or 20 ms unbroken | 6.0, 5.5 | 4.4, 4.1 | 12.7, 9.3 |
| that, never napping | 6.2, 6.7 | 3.2, 4.8 | 11.2, 12.2 |
| 0.6 ms, or 2 ms unbroken | 5.7, 7.5 | 4.2, 6.0 | 8.8, 14.0 |
| that, never napping, with a gap of 0.3 ms | 6.0, 7.0 | 3.2, 4.8 | 8.3, 10.4 |
| 0.3 ms | 6.4, 7.0 | 4.6, 5.6 | 9.2, 11.0 |
| 0.12 ms, or 0.5 ms unbroken | 9.0, 7.8 | 5.8, 6.4 | 19.1, 12.7 |
| a gap of 0.3 ms | 6.3, 7.2 | 4.3, 5.8 | 9.2, 12.7 |
| that, with turns of 0.2 ms | 7.0, 8.2 | 4.1, 5.8 | 9.1, 12.1 |
| that gap, and a loop stays 5 ms | 7.3, 7.6 | 4.2, 5.0 | 8.1, 10.1 |
| that gap, and no head start for clients | 6.6, 7.6 | 4.0, 4.9 | 10.2, 10.1 |
| that gap, and write rounds not stretched | 6.3, 7.7 | 4.3, 6.1 | 8.8, 12.0 |
| that gap, short turns, staying and a short head start together | 8.0, 9.3 | 3.5, 4.4 | 8.1, 9.8 |

At 540,000 all had medians of 4.3 to 10 ms, on 7.4 to 11.4 cores. At 70,000 of `many-clients.json` they had 4.2 to 9.0 ms.

So we took back one suspect at a time (22dcf229), and ran each build in turn at 400,000 for 5 s:

| build | cores | reads' p50, ms | p99 |
| --- | --- | --- | --- |
| all of the day's work | 8.7, 6.9, 6.6 | 5.7, 4.6, 4.6 | 33, 11.6, 13.1 |
| without gathering a turn's HTTP/2 frames | 6.8, 6.8 | 4.5, 4.7 | 10.8, 13.2 |
| **without loops on demand** | 8.2, 8.6, 8.4 | 2.5, 2.6, 2.6 | 4.8, 4.9, 6.0 |
| 5344b8a7, before that work | 10.8, 10.6 | 3.3, 2.4 | 73, 5.7 |

Which part of 3a4d47da costs the 2 ms is not known. Since joining sooner made it worse, it may be a fault in how sockets or control tasks are attended to, and not a trade.
Finding it is worth a fifth of the CPU. The standby thread again wakes for each lone call, so 200 nodes on five cores again cost more than a142a9c6's did, and
`collapse_after_client_cut` will probably still not set its scene. The alarm should be brought back by itself. [It was, and a likely cause was found.](where-a-read-waits.md)

**Judge any change to the loops on an idle machine before it lands.**

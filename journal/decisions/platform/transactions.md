# Transactions across shards

## The problem
A new user could not build a control plane on the tables. After ten kills of its client, 107 of 400 workloads were on two hosts.
The cure had to be one layer, for every sharded database, and cost nothing while unused.

## The choice
**Hold all parts but one. Then write that one as an ordinary write, and let it decide.**

| option | why not |
| --- | --- |
| one commit, as in Sinfonia or parallel commits | It holds every part, the hottest too, and a held partition takes about 75 transactions a second. |
| one orderer, as in Calvin or FoundationDB | All writes would pass it. |
| timestamps, as in Spanner | No answer here depends on a clock. |

[The model](../../../testing/models/src/transactions/mod.rs) checks the rules, and each of 14 weakenings breaks it.

## Where the code differs from the design, or adds to it
- **The header goes inside all others.** An attachment is not weighed when a batch is made, and a Decide may carry 3 MiB of answers.
- **A database opts in by `Served::transacting`**, and not by a constant, since it must also accept the jobs.
- **An attempt names its shard's era, so `recover` need not raise the floor.** A recovery may lose the very entry that raised it.
- **`since` comes only from a view that owns the decider.** After a split, a parent's positions say nothing of its child's.
- **A read waits for an intent that is older than its barrier,** and [meanwhile asks the decider](#reads-that-ask).
- **A lone Prepare may wait for an older attempt**, since it holds nothing.
- **A coordinator has its own task, and a place in a queue lapses.** Otherwise a client that stops reading its replies would hold partitions.
- **A promised part skips the limits on sizes** that a later, longer version number could pass.
- **A session knows a transaction by a digest of all its parts,** and one of a single part is the same request as that plain write. The decision is a note in front of the answer, so either can read the other's.
- **A row may be changed twice only by adds to different columns.** An add has one column, and to refuse those would forbid debiting cores and memory together.
- **A drop waits for records too**, so "no such table" is a safe answer to both Finish and Resolve.
- **Heat counts first parts as well.** Otherwise the hottest partition, once it is first, looks cold, and is moved away again.

## What was checked
- The simulation `transactions` passed 297 of 300 seeds, with no wrong answer. The other three ran for 240 to 400 s of repairs, while their clients grew the stores to a size
  that a snapshot of 15 KB a second could not send in time. Clients now slow down after twice the faults' time.
- With reads that ignore intents, three of nine seeds failed the checker.
- A checker that knows nothing of Stratum, which [the witness has replaced](../../replaced-checks/recorders-that-the-witness-covers.md), judges what HTTP clients were told, through an upgrade, kills, pauses, cuts, splits and moves. It catches three planted faults.
- `restored-transactions` passed 60 seeds. [A script](../../../testing/promises/transactions.py) does the same on processes, and also loses a decider's shard.

## Figures
Five nodes with eight shards, and the client, on a quiet machine of 32 cores with a disk. Three runs of each build in turn, 5 s each, by `scripts/benchmark transfers`.

| offered | 753d9c29 | 30d1e988 |
| --- | --- | --- |
| 30,000 a second, no skew | all; p99 19 to 21 ms; 13.5 to 15.4 cores | all; p99 19 to 20 ms; 11.8 to 12.3 cores |
| 80,000 | 40,900 to 47,700; p50 320 to 390 ms | 57,100 to 58,100; p50 57 to 82 ms |
| 160,000 | not run | 45,400 to 51,000 |
| 5,000 at Zipf 0.99, beside 200,000 plain calls | all; p99 33, 34 and 228 ms; gets 10.6, 10.9 and 186 | all; p99 25 to 28 ms; gets 10.1 to 10.8 |
| 60,000 at Zipf 0.99 | not run | 7,800 to 9,000 |
| 40,000 debits of one row | not run | all; p99 11 to 12 ms; 1.4 cores |
| 300,000 plain calls, and no transaction | 2.46 to 2.57 cores | 2.48 to 2.67 cores |

The first figures, 4,940 a second and a p99 of 78 ms, were those of a crowded machine: **753d9c29 already met the floor of 30,000.** In an overload the client takes much of the machine too.
The last row cannot show 2%, and both builds have the layer. The changes were timed together, so what each gains alone is from profiles, or is not known.

## The roofline
Two parts are three commands, each applied by five replicas, and two forwarded jobs in four cases of five. Rows are changed three times on each replica, since a part is tried first.
Rounds are shared: eight logs make 2,000 to 2,900 a second at any rate from 3,000 transfers up. The answer takes two commits, and a plain put's median was 6 ms in these runs, so **12 ms is the limit, and is reached**.
Only fewer commits, or rounds that are closer and cost more, would lower it.

A transfer takes 400 µs of CPU. Of the main job's 2.5 cores, all but a little is for 33,000 puts a second, so a put takes 75 µs at most, and three would take 225. So this is about twice the limit.

| share of the CPU, on a crowded machine | at first | with one task, in an overload |
| --- | --- | --- |
| clients' tasks: decoding, coordinating, forwarding | 39% | 31%, of which the coordinator is 7 |
| applying | 21% | 22% |
| the store, and its flushes | 12% | 20% |
| the log and the sockets | 20% | 19% |

No function had over 5%, and the allocator and `memmove` together had 12%.

## What was changed for speed
- **One task coordinates all of a node's transactions.** Each had two tasks, and the one that sent its Finish ran at once, so a forwarded batch had 1.5 jobs. In an overload it now has 4 to 5.
- **Intents and records take the lowest free slot as their key.** They were half of the store's new keys, and each left a tombstone. The profile put that at about a tenth of the CPU.
- **Waiters follow a Finish into the log**, and no longer wait until it is applied. A queue then moves once in two commits, where it took three, or four with a write in it.

## Overload
It fed itself. Slower commits made holds longer, from 100 ms on each intent also cost a Resolve, and from a second on clients sent again.

| option | outcome |
| --- | --- |
| refusing while tasks wait long for a thread | It was on or off, and saw no other node or disk. It is deleted. |
| beginning so many in each turn of the loop | Not built. A client's tasks get 0.25 ms of each turn, so the Prepares that other nodes send would starve behind it. |
| a fixed number under way | Not built. What 80,000 a second need is a queue of 200 ms on four cores. |
| **a window that follows the answers' time** | Offered 2.8 times its best, the cluster does 78 to 88% of that. |

A slot lapses after 100 to 200 ms, and an answer that waited for another transaction does not count, so a busy partition or a shard that is down closes no window.
On a machine whose scheduler alone made commits take 30 ms, the window left 40% of the CPU unused. It cannot tell that from a queue of its own.

**That did not cure an overload with skew**, which I had expected it to. Three Decides were sent for each transaction that was done. A partition with a queue is always held, by one that has waited and is therefore older,
so by T8 all that it decides gave way and began again, each time holding another partition.

So **T8 was changed: a Decide gave way to an older holder only after as long again as its attempt had taken**, and 100 ms at most. A deadlock still ends by the younger's abort. T1 to T7 allow an abort at any time or none.
The design's simulation of contention, with a patience of three commits, gave these p99s and aborts for each transaction:

| at Zipf 0.99 | at once | with patience |
| --- | --- | --- |
| two parts, 25,000 a second | 41 ms, 0.09 | 27 ms, 0.02 |
| the same with commits of 12 ms | 596 ms, 1.02 | 371 ms, 0.45 |
| four parts, 5,000 a second | 71 ms, 0.34 | 52 ms, 0.15 |
| two parts, 2,000 a second, and **any part first** | 157 ms, 0.62 | **406 ms, 1.47** |

The last is the price: real deadlocks last longer, for callers who name busy partitions in both orders. On ten cores of a crowded machine, offered 16,000 at Zipf 0.99, it did 8,500 and 10,800 a second against 6,000 and 6,400.

## Overload with skew, again
The shared machine could not tell a closed window from wasted work. So [the real code ran in simulated time](../../../cluster/serving/tests/transactions.rs), with commits of 5 ms, no limit on CPU, and clients that back off.
**Contention alone caused no collapse**: offered 60,000 a second at Zipf 1, it did 59,000. But it sent half as many Decides again as it needed, and a real cluster pays for those in CPU. Each row is two seconds.

| two parts, 60,000 a second | done | Decides sent | began again |
| --- | --- | --- | --- |
| as it was | 111,600 | 168,400 | 25,000 |
| no Decide is sent to a partition that is seen to be held | 111,000 | 113,000 | **64,800** |
| and it waits for 25 ms before it gives way | 112,600 | 113,800 | 231 |
| and for 100 ms | 112,400 | 113,500 | 69 |

The first change alone made things worse, since the wasted commit had been most of the patience. A holder of a busy partition is itself waiting to decide at a busier one, so a hold there lasts four to six commits.

Long patience had been ruled out because real deadlocks then last. But nearly all of those are between two attempts, and an intent names its decider. **So a Decide gives way at once to an older holder that decides at one of its own places**,
and to any other after five times what its Prepares took, from 25 to 100 ms. With any part first, at 2,000 a second, the p99 fell from 238 ms to 64.

With more parts the waste is in Prepares, which gave way at once. They now wait for 12 ms first.

| | began again: as it was | with Decides' patience | and Prepares' | and the contested part alone first |
| --- | --- | --- | --- | --- |
| three parts, 3,000 a second | 540 | 435 | 42 | 39 |
| four parts, 2,000 | 816 | 934 | 195 | 63 |
| four parts, 5,000 | 15,600 | 16,100 | 7,500 | 5,100 |
| its p99, and its rate | 830 ms; 4,930 | 865; 4,820 | 449; 4,820 | 1,119; 4,340 |
| four parts, 15,000 | 111,600 | 114,200 | 76,300 | 13,700 |
| its rate | 11,990 | 12,430 | 12,080 | 11,630 |

**The last column was not kept** (5fce2913, `K_EARLY`). A retry there queues for the part that stopped it while it holds nothing, and then prepares the rest. That halves the Prepares in the worst overload, but a busy
partition is then held for one commit more, so fewer get done at every rate. To do so only from the second or third retry on gave figures in between.

With commits that grow so that at most 16,700 a second can be done, and 60,000 offered, the simulation did 16,100 with skew. So those that wait do not close the window.

## Reads that ask
At 5,000 a second and Zipf 0.99, a hold of 12 ms meets about 2.4% of plain reads, by arithmetic. So the p99 was that of the reads that waited, and was the length of a hold.

| option | outcome |
| --- | --- |
| to hold rows, and not partitions | Not built. The benchmark reads another row than it transfers, so it would have passed, and readers of a busy balance would have gained nothing. |
| rounds that are closer | They cost every workload CPU. |
| to skip the second barrier when no Forget can have passed | Not built. It is a new rule, and saves a round trip of the two. |
| **to ask the decider, and pass a second barrier** | It was in the model already. The read goes on at the release, if that comes first. |

A view now has the IDs of its shard's records, where it had their count. The layer's own list may be ahead of the view, and may have dropped a record for a split that the view does not show yet.
Scans of a table and look-ups still only wait, since they may meet many intents.

## On a quiet machine
The same machine and loads as in [the first figures](#figures), on another day, and so not in turn. Other changes to the serving path came between the two builds as well.

| offered | 30d1e988 | 882d1703 |
| --- | --- | --- |
| 5,000 at Zipf 0.99, beside 200,000 plain calls: the gets' p99 | 10.1 to 10.8 ms | 9.8, 7.8, 7.9 |
| 60,000 at Zipf 0.99 | 7,800 to 9,000 | 22,600, 23,100, 22,700 |
| 80,000 with no skew | 57,100 to 58,100 | 68,200, in one run |

**The simulation promised more than the processes kept.** With skew an overload takes 1,050 µs for each transaction that is done, against 350 without, so something that the simulation does not charge for still costs.
It was not found. No function has over 4% of a profile on a crowded machine. The suspects are the refusals and reorderings, and that each change of a queue wakes all of its waiters, who each set a timer.

Under `kestrel.json` the functions of transactions, conditions and global indexes had 91, 71 and 64 of about 210,000 samples. No build without the layer was timed, since runs differ by more than the 2% that it should show.

## What is left
- Transactions of four or more parts that are offered three times too fast send three Prepares for each that counts.
- 80,000 a second would take 32 cores for the servers alone. A repeat prepares before its session answers. Read-only transactions go through the log.
- The command line takes no ID of the caller's own. Transactions across databases.

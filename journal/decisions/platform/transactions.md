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
- **A read waits for an intent that is older than its barrier.** The model also checks asking the decider, which is not built.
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

So **T8 has changed: a Decide gives way to an older holder only after as long again as its attempt has taken**, and 100 ms at most. A deadlock still ends by the younger's abort. T1 to T7 allow an abort at any time or none.
The design's simulation of contention, with a patience of three commits, gave these p99s and aborts for each transaction:

| at Zipf 0.99 | at once | with patience |
| --- | --- | --- |
| two parts, 25,000 a second | 41 ms, 0.09 | 27 ms, 0.02 |
| the same with commits of 12 ms | 596 ms, 1.02 | 371 ms, 0.45 |
| four parts, 5,000 a second | 71 ms, 0.34 | 52 ms, 0.15 |
| two parts, 2,000 a second, and **any part first** | 157 ms, 0.62 | **406 ms, 1.47** |

The last is the price: real deadlocks last longer, for callers who name busy partitions in both orders. On ten cores of a crowded machine, offered 16,000 at Zipf 0.99, it did 8,500 and 10,800 a second against 6,000 and 6,400.
It has not been timed on a quiet one.

## What is left
- An overload with skew still wastes about half of its Decides. Those that are refused as held could close the window, or wait before they prepare.
- Plain reads' p99 beside skewed transactions is just over 10 ms. About 1% meet an intent, and wait for up to two commits. Reads that ask the decider are modelled, and not built.
- 80,000 a second would take 32 cores for the servers alone. A repeat prepares before its session answers. Read-only transactions go through the log.
- The command line takes no ID of the caller's own. Transactions across databases, and a Java client.

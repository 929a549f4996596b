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
- **The session keeps a digest of the other parts.** It compares only the first, and would give one transaction another's answer.
- **A drop waits for records too**, so "no such table" is a safe answer to both Finish and Resolve.
- **Heat counts first parts as well.** Otherwise the hottest partition, once it is first, looks cold, and is moved away again.

## What was checked
- The simulation `transactions` passed 297 of 300 seeds, with no wrong answer. The other three ran for 240 to 400 s of repairs, while their clients grew the stores to a size
  that a snapshot of 15 KB a second could not send in time. Clients now slow down after twice the faults' time.
- With reads that ignore intents, three of nine seeds failed the checker.
- `restored-transactions` passed 60 seeds. [A script](../../../testing/promises/transactions.py) does the same on processes, and also loses a decider's shard.

## Figures
Five nodes with eight shards, and the client, all on three cores of a machine that was busy with other work. Runs differed by a factor of two, so these are the better ones.
`cargo run --release --example transfers` offers the load.

| offered | done | p50, p99 |
| --- | --- | --- |
| 5,000 transfers a second, no skew | 4,940, at 0.56 ms of the servers' CPU each | 34 ms, 88 ms |
| 2,000 at Zipf 0.99, and 2,000 gets | 1,985 | 21 ms, 78 ms; gets 6 ms, 29 ms |
| 10,000, no skew | 1,800 to 3,500 | seconds |
| 3,000 at Zipf 0.99, and 3,000 gets | 600 to 1,000 | seconds |

The goals, 30,000 with no skew and 5,000 at Zipf 0.99 within 40 ms, have not been shown. With none in use, three runs of the main job did 9,500 to 10,400 calls a core, against 8,300 to 11,400 before.
That cannot show a difference of 2%.

**Overload feeds itself.** Slower commits make holds longer. From 100 ms on each intent also costs a Resolve, and from a second on clients send again, and each repeat prepares before its session answers.
A node now refuses new transactions while their tasks wait long for a thread, and never sheds a Finish. That helped in some runs, and has not cured it.

## What is left
- The goals' figures, on a quiet machine. Three quarters of the CPU is in the serving path, where a forwarded batch had only two jobs.
- A repeat that finds its answer in the session before it prepares.
- A feed does not give a transaction's ID. Read-only transactions go through the log. The command line takes no ID of the caller's own.
- Transactions across databases, global indexes, a Java client, and the control plane as an example.

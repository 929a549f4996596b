# A returning node made itself and the others take gigabytes

Found by the customer's list. An independent tester (a model) then found the same of a restore, and of any node with many busy shards.

## How it showed
Three nodes had a table on 64 shards, and one returned after 30 s. The healthy ones passed 3 GB, and the returning one 1 GB where 720 MiB were allowed.
A restore of 16 shards took 1.5 GB, and so did one node that had merely written to 96 shards.

## Causes
1. **Every limit was for one shard.** Each player read 12 MiB ahead, each backfill 8, each snapshot 12 and each restore 64. A holder began a read for every fetch, even if its caller had gone.
2. **Threads multiplied the rest.** A busy store keeps a thread or two, and mimalloc gives each thread pages of its own for every size. Those become resident
   by huge pages, by being taken while still dirty, and by blocks that other threads free. With 80 shards a node had 200 threads, and this was the larger cause.

## Fix
- One [budget of 64 MiB](../../../base/host/src/catch_up_budget.rs) for the node. Followers that are far behind, and restores, take turns at it. Leaders, backfill and snapshots only try, and else go on in small steps.
- A [reply](../../../base/net/src/reply_room.rs) gets its room before it is read, and keeps it until it is written. A peer has 8 MiB on a lane, and one reply there needs no budget. So two nodes that fetch from each other cannot deadlock.
- The log's storage runs 4 to 16 loads at once, on as few threads as will do. Stores share one limit for their spare rows.
- A node with [many stores](../../../stratum/node/src/store_memory.rs) for its budget has no huge pages. Once it is larger than that budget it [gives pages back at once](../../../stratum/node/src/free_memory.rs), and a thread gives up its empty ones after long work.

## What each step gained
The returning node's peak in MiB, with 64 shards, rows of 20 kB and a `store_memory_mib` of 64. One to three runs each, on four cores of a machine with a load average of 100.

| build | MiB | seconds of CPU |
| --- | --- | --- |
| the budget, with no turns and no huge pages | 950 to 1,090 | 18 |
| and a purge delay of 10 ms | 960 | 17 |
| a delay of 0 instead | 680 | 21 |
| turns, and that delay | 770 | 12 |
| and full pages shared among threads | 590 | 13 |
| and empty pages given up after long work | 380 and 430 | not taken |

With 80 shards and 30 s of 15,000 rows of 600 B a second, on that machine, in runs that took turns:

| | 0.8.0 | now |
| --- | --- | --- |
| healthy nodes before the return, in MiB | 1,140 to 1,660 | 390 to 440 |
| their peaks | 1,930 to 3,020 | 420 to 450 |
| the returning node's peak | 1,190 and 1,390 | 600 and 735 |
| seconds until it is healthy | 17 and 22 | 5.9 and 8.3 |
| the same with one shard | 5.4 and 6.0 | 5.6 and 6.2 |
| the writes' median in ms, before the return | 146 and 148 | 211 and 212 |
| the healthy nodes' seconds of CPU for those writes | 56 and 62 | 52 and 55 |

With 20 s of 5,000 rows a second, the healthy nodes' peaks were 2,240 to 3,960 MiB, and are 290. The returning node's were 690 and 940, and are 350. The restore takes 549.

## Cost
Writes to a node with many stores were slower, as above, on saturated cores. At 5,000 a second they took 14% more CPU in both of two pairs of runs, with medians of 16 and 44 ms
against 5 and 55. It was not measured on an idle machine.
A node that restores many shards has eight objects on their way, where it had eight for each shard.

## Wrong guesses
- That the budget would be enough. Alone, it left the healthy nodes at 2.4 GB.
- That nobody should ever wait for it. Then all shards play at once in small reads, and each read makes a small file.
- That huge pages were no waste, as [an earlier entry](../../decisions/speed/memory-in-a-flood.md#wrong-guesses) found. That holds for one shard.

## What is left
- **A node still grows by a few MB for each busy shard**, and a replica that has caught up keeps about 2 MB more. That was not traced. Threads for drains have no limit for the node.
- **The log's index grows with the log that is kept.** Each busy log has an entry for each 256 KiB of the shared files, so by arithmetic 80 take 4 to 5% of it.
  After a backlog of 3 million rows the healthy nodes had 730 MiB and the returning one 850, before the last step above.
- A read of one of many logs still parses the others' commits, and so reads up to 30 times what it returns. To join no such extents would take an entry of the index for each chunk.
  Rewriting a kept log so that each shard's records lie together would mend both.

## Tests
The scripts `returning_node_swells_healthy_ones`, `returning_node_outgrows_memory`, `restore_outgrows_memory` and `many_shards_outgrow_memory`.
`base/net/tests/peers/large_replies.rs`, and `a_node_whose_budget_is_spent_still_catches_up_by_the_log_or_by_a_snapshot`.

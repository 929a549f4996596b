# Herds and floods

It follows [one fair queue](one-fair-queue.md#not-solved). Before is 59003223. 68e8b483 has a switch for each piece, and times each wait.

**All figures are from three cores of a machine whose other cores were compiling, and each is one run.** So the workloads ran at a fifth of their rates on one node, or at a third
on three, and **none has run at its full size**. Pairs are p50/p99 in ms. The referee checked every answer, and found none wrong.

## Four new workloads
Each was run before anything was changed for it.

| workload | how it ran | reads' p99 before | after |
| --- | --- | --- | --- |
| `herd-on-one-node` | one node on two cores, 1,600 watchers | 28 (4.2 with no watchers) | 3.9, 5.5, 6.2, 8.6 |
| the same, while others took those cores too | | 51, 70, 86 | 18, 37, 32 |
| `manifests-among-rows` | one node; then at four times that rate, on a full core | 3.0; 7.4 | 3.7; 10.2 |
| `morning-after-idle` | one node; three nodes on two cores | 1.4 to 4.1; 5.6 to 22 | 2.1 to 3.2; 4.7 to 6.1 |
| `inserts-and-scans` | three nodes on one core, refusals not retried | 360, of gets that were done | 330 |

Large rows and bursts did not show the reported 30 and 20 ms at this size, except in runs whose noise was as large. Nothing was changed for them.

## A crowd is told as the threads run dry
The hub woke 128 watchers a turn, and more if turns were long. It [held each one's requests](../databases/storms-and-herds.md) until all had been told. Both hurt.
The hub has a client's share of its own, so it got a turn after each quarter of a millisecond, and the whole crowd was soon in the queue. And a held session's other reads waited for the crowd too.

| | table reads' p99 | the namespace's | watches |
| --- | --- | --- | --- |
| before | 21, 28 | 27, 31 | 29/65, 37/68 |
| ports take turns (below) | 4.7 | 30 | 35/59 |
| and no hold, 128 a turn | 4.9 | 19 | 28/40 |
| and 8 a turn | 4.0, 4.7, 2.4, 10.6 | 6.9, 9.4, 3.9, 21 | 23/66 |
| that without the ports' turns | 5.3 | 6.0 | 23/52 |
| a hold, and 16 a turn | 5.5 | 23 | 35/67 |
| **no hold; 16, and then wait until no client's task is ready** | 3.8, 5.3, 5.8, 7.5 | 5.3, 7.6, 11, 14 | 24/66 |

Eight a turn did as well here, but only because eight notices and their reads fit in one slice. Waiting for the threads to run dry needs no such luck. If they do not within 2 ms, the crowd
gets about half of a thread. The price is that the last of a very large crowd is told later, since the first ones' reads now come before it. That was not timed with 60,000.

## From ec261224
| piece | without | with |
| --- | --- | --- |
| **Ports and instances take turns**, before their clients do. `zk_reads_starve_table_gets` | gets took up to 5,616 | 18 |
| the same: table gets beside 100,000 ZooKeeper gets a second, on one core | 24/48 | 6/22 |
| **Followers report their lag**, and the leader heeds a majority's. `puts_delay_zk_reads` | reads took 1,600 to 1,800, at 101,000 puts a second | under 1,000, at 51,000 |
| **A proposer heeds its own lag.** Gets beside a flood of transactions; of puts | 44/150; 31/81 | 40/109; 35/81 |
| **Large retries count by their bytes**, and a call that is lost in the client's queue is not sent. `large_rows_outlast_flood` | writes took 10,543 | 11 |

The last two changes were not timed apart. Judging a queue's waits by kind has its test, and showed no gain of its own. ec261224 let lag stretch the gaps fourfold at most, and its tail stayed at seconds.
The limit is now sixteen, the first 4 ms of lag are free, and a report holds for longer if its sender is far behind.

**The ports' turns have a price.** A port that needs over half of a thread now queues behind another's flood. With ZooKeeper at about that, its gets went from 18/55 to 111/268 while tables were flooded.

## What lost
- **Refusing whatever has waited 10 ms in an overloaded stream** (68e8b483). In `inserts-and-scans` the gets that were done took 100/270 in place of 234/399. But beside a flood of puts it refused 13% of the gets, which nothing had refused before.
- **Smaller batches, a tighter pace, or half of the player's time.** Beside puts, gets took 27 to 38 at the median whatever was set, and the puts that were done fell by 12 to 25%. Even a quarter of the player's time left the core full. We take it that reading and refusing the other puts fills it.

## What is left
**The aim for floods is missed**: other kinds should stay within 10 and 40 ms. On one core:

| flood | done a second | gets | puts | ZooKeeper gets | p99 of reads and writes 2 s later |
| --- | --- | --- | --- | --- | --- |
| 70,000 scans | 26,000 | 9/25 | 15/38 | 4/15 | 3, 7 |
| 90,000 puts | 44,500 | 35/81 | | 28/61 | 5, 10 |
| 50,000 transactions | 26,000 | 40/109 | 53/122 | 24/71 | 5, 8 |

No kind's capacity was measured apart, so the aim of 85% is not shown either. In the flood of puts a get waits 1 ms in its stream's backlog, and 15/50 for its barrier: an apply batch of 1.5 ms takes up to 25, since the kernel shares the core.
Next we would refuse a write in the stream's backlog while its lane is refusing, before it is decoded, and keep a tenth of the cores idle in an overload.

**"Every call waits for over a second" was the referee, in our runs.** It drops what is a second late, and one loop of it cannot check so many scans. Each such run had a lateness of about 1 s.
With a referee that kept up, calls took 200/400 on a third of a core, and the excess was refused. With retries on, a refused scan or insert does take seconds to succeed.

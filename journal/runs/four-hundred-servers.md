# Kestrel's whole load on 400 servers

*2027-01-08.* These builds branched from a3b352b3, and ec261224 has their code and `scripts/kestrel`. The changes to fetches came with this entry, and those to placement and hedging did not.

## The question
**Do 400 servers carry 2,000,000 reads and 250,000 writes a second at Zipf 0.99, a tenth of it through 60,000 ZooKeeper sessions,
with the shipped client, and through the loss of 5% of them and of a zone?**

One machine cannot say. Its 32 cores hold a quarter of that rate on five nodes, and far less on 400, and it has no network between them.
The plan is 60 servers first, on six machines of eight cores with ten servers each. That shows how many machines the whole needs.

## The method
`scripts/kestrel` runs each machine's part. The machines are virtual, with AMD EPYC cores, and their traffic goes through tunnels. An idle round trip is 2 ms.
It grows with the packets that a machine handles: an echo took 3 ms at 5,000 a second, and 18 ms where servers had 21,000 and clients 57,000. Their hosts withheld
up to half of some machines' CPU. So **latencies here are largely the machines'**, and every row is one run.

- Tables get `stratum bench` with the shipped Rust client: gets and puts of 600 B, 89% reads, Zipf 0.99 over all rows, on 80 shards.
  It checks each answer against what its own machine has seen. Each of its threads sends once in a *tick*, and that wait counts in the latency, of the echo too.
- Sessions get the referee, which calls the namespace's 40 replicas. Each referee has a tree of its own, so the namespace has as many hottest keys as there are referees.
- A shard's figure is the median of its clients'. A call that is *shed* was refused for overload, and one that *failed* ran out of time. The replicas' digests were not compared.

## 60 servers on six machines, at a3b352b3
They carried their share of Kestrel's load, and twice it, with 22 timeouts in the namespace. But the median shard's reads took 22/53 ms (p50/p99), and the echo 3/10.

- **Six of twelve leaders were in one rack**, and those shards were the slowest. d2570205 spreads them.
- **Every read round asked all four servers**, since it gave a bare majority 1 ms. It now has three times the shortest recent round (82716764).
  A rule that followed the usual round lost on paper: a server that slows down gradually would drag it along. So one round in 64 waits only 1 ms, and only such a round may raise the estimate.
  In the simulator, 100 rounds over 3 ms then ask a further server at most four times. Its gain on real machines was not measured alone.

## 400 servers on 40 machines of eight cores, at d2570205
100 million rows loaded in 111 s. After a kill of all, every server was healthy within 3 s of its start.

| | tables: done of 2,025,000 | median shard's reads, ms | worst shard's p99 | namespace: done of 225,000 |
| --- | --- | --- | --- | --- |
| echo, 12 clients, tick 2 ms | 2,023,025 | 18/88 | 122 | |
| defaults | 1,986,273, and 90,969 calls failed | 735/3,846 | 9,015 | 180,344 |
| echo beside the namespace's load, 20 clients, tick 5 ms | 2,021,262 | 21/196 | 1,110 | 219,976 |
| the same with tables, and no balancing | 2,006,532, and 4,103 failed | 53/211 | 1,296 | 220,728 |

- **The controller began 99 moves in four minutes**, five of them of one shard within 31 s. Founding had left 30 nodes empty, since it used up two zones first. The bulk load then made
  every weight swing. Now founding prefers the lightest zone and rack. Only a difference in counts, which cannot swing, moves shards at once. Load alone moves one for each 100 nodes (6104c689).
- **One machine sent 250 MB/s of the namespace's log.** A further replica chose its log server by its ID modulo five, and the same place in each rack of ten gives the same one. It now goes by a hash (e5137754).
- At half the load, two machines lost power, and no table call failed. A zone followed 23 s later, before any repair, and nine shards had then lost three of five servers. That was the test's mistake.

## 400 servers on 100 machines of four cores, at 937da13e
250 million rows (161 GiB, in five copies) loaded in 239 s, with no move. Disks were then two fifths full, and a move or a compaction needs much of the rest. There were 14 machines of table clients and 24 of sessions.

In the first run one thread of each client could not send 145,000 calls a second, so its latencies mean nothing. It did show the controller driving eight shards off the namespace's nodes
when its load began, and drawing three back soon after it ended. A load must now have been steady for four times `balance_after`. From the third row on, balancing was off. The tick was 10 ms.

| | tables: done a second | shed; failed | median shard's reads, ms | worst shard's p99: reads; writes | namespace: done of offered |
| --- | --- | --- | --- | --- | --- |
| the namespace alone | | | | | 224,999 of 225,000, reads in 60/258 ms |
| tables alone | 2,018,061 | 0; 0 | 26/67 | 322; 391 | |
| echo | 2,022,697 | | 21/45 | 65; 65 | 221,781 of 225,000 |
| Kestrel's load | 2,018,990 | 1,171; 0 | 41/120 | 470; 1,297 | **157,562** of 225,000 |
| 1.5 times | 3,018,895 | 141,690; 124 | 67/262 | 1,137; 2,442 | 131,919 of 337,488 |
| twice | 3,639,750 | 2,743,995; 152 | 311/1,221 | 1,927; 6,709 | 102,739 of 450,000 |
| 5% cut off, for 50 s | 2,022,949 | 27,598; 0 | 29/103 | 1,397; 2,416 | 69,089 of 112,512 |
| their repair, for 100 s | 2,016,093 | 157,090; 0 | 38/156 | 1,018; 2,754 | 75,519 of 112,512 |
| then a zone without power, for 20 s | 1,893,310 | 2,432,340; 15,320 | 59/612 | 3,115; 8,929 | **509** of 112,512 |

The longest stall of a table's shard was 3.0 s for the 5%, and 5.4 s for the zone. With no fault it was up to 2.7 s. No answer was wrong.

**The namespace broke first, and stayed broken under load.** Its log grows by 10 MB/s, and four log servers send that to 35 further replicas: 85 to 110 MB/s from each of three of them.
Their machines had under half a core idle. Replicas lagged, took snapshots, and closed their sessions' connections while they loaded those. The sessions then crowded the others, until one ran out of files.
In the run with 5% cut off, six of 24 referees got no answer for 30 s when they read everything back, and called that a violation. Their data was **not** read back later.

A fetch that took over 100 ms was also sent to a second holder, so congestion doubled its own cause. A holder now has four times as long as the last one took.

## 400 servers on 200 machines of four cores, at c344557a
The question that is left: was that collapse for want of CPU, with four servers and a tunnel on four cores, or does the namespace fail at this load anywhere?

All settings were the defaults, and the tick was 10 ms. 100 million rows loaded in 130 s. The controller began no move. The servers took about 140 cores, and their hosts withheld about 100.

| | tables: done of 2,025,000 | shed; failed | median shard's reads, ms | worst shard's p99: reads; writes | longest stall | namespace: done of 225,000; reads' p50 |
| --- | --- | --- | --- | --- | --- | --- |
| echo, for 20 s | 2,022,230 | | 19/81 | 114; 115 | 427 | 224,344; 131 |
| Kestrel's load, for 45 s | 2,018,482 | 0; 0 | 32/130 | 421; 399 | 612 | 221,883; 166 |
| again, for 12 s | 2,024,918 | 0; 0 | 42/129 | 336; 333 | 462 | 212,704; 513 |
| a zone without power, for 20 s | 2,021,876 | 0; 0 | 40/248 | 1,585; 1,892 | 2,243 | 134,629; 3,932 |
| the next 25 s | 2,018,957 | 0; 0 | 37/126 | 554; 712 | 886 | 120,331; 6,128 |

Every table call was done: the rates are below the offer since a run's time includes its last answers. No answer was wrong, no referee saw a session expire, and all read everything back.
The first run's sessions were ending while the second's joined. The 5% were not lost again.

**The tables carry their load, and the namespace does not.** The worst shard's p99 is 3.7 times the echo's, against a goal of 2.5, and the median shard's is 1.6 times.
The namespace failed 1.5% of its calls with no fault, and nearly half without a zone. Its replicas still fell behind and took 70 snapshots. Twice the machines, fewer rows and the
longer patience of fetches came together, so we cannot say what each gave.

## What to try next
- Stream the log to further replicas, and let them pass it on. Today each asks for the commit point and then fetches, one call at a time.
- Let a replica keep its connections while it loads a snapshot.
- Find why a namespace write takes some 350 bytes of log.
- Give the namespace's log servers no tables, or divide its load among several instances.

# More polls, sliced apply, and a pace that knows its rate

*2027-01-10.* Code: `base/host/src/real/loops/turn.rs`, and `player.rs` and `read_pace.rs` in `replica/stack/src/replica`. It follows [fewer loops](fewer-loops-and-honest-gaps.md), which left the reads' p99 just over 5 ms.
199afb7f has the switches and the timers, and `scripts/trials scripts/turn1` there repeats the figures.

## Where a read's time went
Five nodes of a plain build had 19 of 32 EPYC cores. Settings took turns in one cluster, for three phases of 1.5 or 2 s each. Pairs are mean/p99 in ms.

| | `kestrel.json`, 200,000 | `many-clients.json`, 50,000 |
| --- | --- | --- |
| the gap between read rounds | 1.31/1.9 | 1.44/2.0 |
| the round | 0.74/1.9 | 0.74/2.2 |
| waiting for apply | 0.00/0.1 | 0.01/0.1 |
| between two polls, at the leader | 0.19/0.4 | 0.25/0.5 |
| the same at a follower | 0.41/1.7 | 0.37/1.3 |
| a follower's apply batch | 0.71/2.8 | 1.27/2.8 |

- **Followers ran no read rounds**, since their gateways use the leader. So they applied lazily, in batches that held their only loop. Their sessions' calls waited behind those twice, and the leader's rounds once.
- **The gap was 1.3 ms where the rule says 0.9.** The pace averaged each round's time for each read. Reads are counted in clumps, and the rounds with few of them made the rate seem a fifth of what it was.
- **A lone loop polled half as often as a leader's three.**

## Each setting
Pairs are p50/p99 in ms. One setting's cores varied by a fifth, so the cores show no difference.

| | 200,000: cores | reads | `many-clients.json`: cores | reads |
| --- | --- | --- | --- | --- |
| before | 4.44 | 2.72/4.80 | 4.01 | 3.04/5.86 |
| a loop with a backlog polls every 0.15 ms | 4.25 | 2.54/4.45 | 3.97 | 2.94/5.57 |
| a turn is 0.2 ms, and 0.15 more for each other loop | 4.22 | 2.56/4.45 | 3.77 | 2.56/5.44 |
| gaps of about 1 ms | 4.86 | 2.45/5.54 | 3.63 | 2.51/5.12 |
| about those three, and shorter gaps between write rounds | 4.85 | 2.27/6.11 | 4.26 | 2.38/5.12 |
| a head start of 0.05 ms for clients | 4.60 | 2.85/5.60 | | |
| a loop joins after 2 ms even if the loops are enough | | | 3.65 | 2.88/6.01 |

The same trial at 450,000 showed nothing: the host took 263 CPU-seconds from it.

## What was built
- A busy node polls every 0.2 ms. Each loop naps for that times their number, up to 0.5 ms.
- A player that keeps up ends an apply batch after 0.2 ms, so that the loop polls between two. One that is behind takes whole batches, as before. **This was not timed by itself.**
- The pace divides a sum of time by a sum of reads. A round is worth 30 ms of waiting again, so 45,000 reads a second get 1.15 ms.

On a crowded machine the three together took 3% more CPU, in the mean of nine pairs of runs.

## 650,000
In 20 phases of 2 s the reads' p99 was 5.2 to 10 ms in twelve, and 14 to 39 in five. Those five had syncs of 10 ms and more, on the one disk that all five logs share. One stall of the machine, which held the referee too, spoiled three.
The leader's apply batches took 1.1/3.1 ms, and reads waited 0.66/3.3 for them. So the next bottleneck is the leader's one apply thread, and then the disk.

## Floods
Five nodes had ten cores, and the referee 22. It ran at most 3 ms late. Each row is one run of 3 s, in this order, and the rate may have risen just with time.

| offered a second | setting | done | other gets, p50/p99 | ZooKeeper's gets |
| --- | --- | --- | --- | --- |
| 300,000 puts | as it is | 153,000 | 30/69 | 16/49 |
| | batches of 1.5 ms, not 4 | 137,000 | 25/57 | 12/39 |
| | 60% of the player's time, not 90% | 144,000 | 12/45 | 8/47 |
| | three entries in flight, not eight | 200,000 | 12/24 | 7/21 |
| | three loops at most | 223,000 | 25/65 | 11/47 |
| | short batches, 70%, short queues and turns, and three loops | 159,000 | 20/30 | 3/8 |
| 500,000 scans | as it is | 247,000 | 14/34 | 5/23 |
| | a queue's target of 1 ms, not 5 | 260,000 | 15/35 | 6/26 |

All was normal 2 s after each. **No setting kept the other gets within 10 ms, and none was kept.** Three entries in flight would bound a shard whose disks or zones are far apart.
Three only while the player lags took the gets' median from 39 to 32 ms, in three pairs on a crowded machine, which is not worth a rule.

The servers' cores are 90% busy in a flood, so a read round takes 6 to 8 ms, and the loops' probe of their own queue sees none of that. The only row that kept ZooKeeper's gets within the limit left a third of the cores idle.
We would next admit the flooding kind by the time of the node's read rounds.

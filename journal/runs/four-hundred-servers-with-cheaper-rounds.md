# 400 servers with cheaper rounds

*2027-01-10.* This follows [400 servers with gateways](four-hundred-servers-with-gateways.md), whose last run was of 882d1703.
Since then the gateways' stream was rebuilt, a node has one budget for fetches, no zone gets a majority while that can be avoided, and rounds, apply and catching up have been made cheaper.

## The question
1. **Does a server core now do more than 13,100 calls a second under Kestrel's whole load, and is the p99 within twice the echo's?** The aim is 26,000.
2. **Do the servers carry that load through two zones' outages in turn?** No shard may stall for 2 s, no disk may fill, no session may expire whose client reaches a live node, and with no fault no call may fail.

One machine cannot say. Its packets cost a fraction of a network's, its shards are all in memory, and 400 processes there do a hundredth of the load.
Nor can a smaller cluster: the hottest key's load, the namespace's, and the number of shards that fail over at once all grow with the size.

## The answer, at bdce6c25
**1. A core does 14,600, so the aim is missed.** That is 1.11 times the last run's, on other machines, which is within what runs have differed by. The median shard's p99 was 2.0 times the echo's, and the worst shard's 2.7 and 2.8 times.

**2. Nearly: no shard stopped in either zone's outage, and none split. But three stalled for over 2 s in each, and disks filled during the loading.**
No answer was wrong, no session expired, every row was read back, and all 79 shards' replicas agreed.

| goal | 882d1703 | now | |
| --- | --- | --- | --- |
| 26,000 calls a core | 13,100 | 14,600, and 23,200 at twice the load | **missed** |
| with no fault, no call fails | 41 ZooKeeper calls | 22 of 6.7 million, all of one referee whose machine was 29% withheld | **missed** |
| a zone is lost: no stall of 2 s | 1.5 s | 2.5 s, and 24 table calls failed | **missed** |
| it returns | not recorded | 5.3 s on one shard | **missed** |
| a second zone is lost | one shard stopped, and 3% of calls | 5.2 s, and no table call failed or was shed | **missed** |
| no disk fills | 8 shards refused writes in the loading | 24 did, and four replicas met a full disk. None did under the load. | **missed** |

## The method
It is [that of the last run](four-hundred-servers-with-gateways.md#the-third-answer), with one run of each row, 500 million rows and the same layout. The program was a plain build, c98b09a3 by SHA-256.
The machines were held for 19 minutes, which is 258 core-hours. Their traffic goes through a tunnel on their own cores, and their speeds vary by up to twofold. The hypervisor withheld 10%, where it had withheld 7%.

**The cut of 21 servers was badly chosen.** We took the same places in each zone's list, and those machines hold three of five copies of three shards. Those shards waited for the whole 25 s, as they must. So that row does not compare with earlier ones.

## Where the time goes
The shares are of all 156 machines of servers, up to the 90%. *Sending* is the servers' system calls, and then interrupts and the tunnel. Limits are counted [as before](where-the-time-goes-on-400-servers.md#where-the-time-goes).

| phase | half | 90% | last | the limit | computing | sending | on disk | withheld | idle | why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| start: 400 servers healthy, s | 3.6 | 3.7 | 4.0 | 2.0, when `init` was given | 1% | 1 + 7% | 0% | 8% | 82% | All waited for `init`, and then for their log's first seal. |
| loading: 78 shards filled, s | 144 | 186 | 256 | 39, by the network | 19% | 16 + 15% | 6% | 7% | 36% | Shards were out of disk, while followers fetched 70 snapshots. |
| steady: reads' p50 by shard, ms | 35 | 48 | 195 | 17, 21 and 43 for an echo | 15% | 10 + 26% | 2% | 10% | 38% | The last was led by a gateway, whose machine was 8% idle and 28% withheld. |
| the same: reads' p99 | 75 | 231 | 452 | 37, 59 and 169 | | | | | | The same. |
| the same: writes' p50 | 38 | 51 | 177 | 17, 21 and 43, and a sync of 2 | | | | | | |
| the same: writes' p99 | 75 | 194 | 493 | 36, 61 and 174 | | | | | | |
| 21 servers cut off: writes' longest stall by shard, s | 0.4 | 1.0 | 25 | about 0.3 | 15% | 10 + 25% | 2% | 11% | 37% | Three had no majority. The next took 3.1 s. With no fault it was 0.3, 0.4 and 0.7. |
| a zone of 135 is lost: the same | 0.5 | 1.0 | 2.5 | about 0.3 | 13% | 8 + 22% | 1% | 7% | 50% | In the shards that we read, seals began within a second. Their median clients took 1.0 to 1.7 s. |
| it returns: its servers healthy, s | 3.8 | 7.3 | 13.5 | 0.6, for the log that a machine had missed | 18% | 13 + 26% | 2% | 7% | 34% | They were playing the log. Two of the three last were the namespace's. |
| the same: writes' longest stall by shard, s | 0.9 | 1.7 | 5.3 | a seal of three round trips | 17% | 12 + 25% | 2% | 8% | 36% | Not traced. That shard's servers are all gateways. |
| another zone is lost: the same | 0.8 | 1.3 | 5.2 | about 0.3 | 15% | 10 + 21% | 2% | 6% | 46% | Not traced. |
| reading back: 78 shards, s | 63 | 83 | 109 | 30, by the clients' network | 18% | 8 + 12% | 2% | 5% | 55% | Not looked into. |
| comparing replicas, s | | | 66 | 6, by the disks | | | | | | Not looked into. |

| | tables done, of 2,025,000 a second | shed; failed | servers' cores | median shard's reads, p50/p99 in ms | namespace done, of 225,000 | failed | its reads; writes |
| --- | --- | --- | --- | --- | --- | --- | --- |
| echo | all | 0; 0 | 35 | 17/37 | | | |
| just after loading, 20 s | all | 0; 0 | 158 | 39/90 | 224,988 | 74 | 21/995; 30/1,557 |
| **steady**, 30 s | all | 0; 0 | 154 | 35/75 | 224,991 | 22 | 19/616; 27/791 |
| 21 cut off, 25 s | 1,964,000 | 0; 999,957 | 159 | 40/90 | all | 5 | 21/662; 29/868 |
| they return, 20 s | all | 0; 4,498 | 149 | 29/69 | 224,988 | 72 | 16/651; 23/850 |
| **a zone lost**, 35 s | all | 0; 24 | 132 | 39/123 | 220,607 | 153,462 | 24/failed; 33/failed |
| it returns, 45 s | all | 0; 0 | 181 | 33/94 | all | 0 | 21/242; 29/335 |
| steady again, 16 s | all | 0; 0 | 180 | 35/75 | all | 0 | 26/171; 36/257 |
| **another zone lost**, 25 s | all | **0; 0** | 157 | 38/178 | 208,339 | 416,328 | 31/failed; 43/failed |
| it returns, 30 s | all | 0; 0 | 170 | 39/121 | 224,969 | 690 | 37/288; 51/481 |
| twice the load, 20 s | 4,014,000 of 4,050,000 | 552; 188,491, and 59,705 were not sent | 191 | 57/186 | 401,489 of 450,000 | 970,221 | 133/failed; 185/failed |
| once again, 15 s | all but the failed | 0; 1,968 | 160 | 31/69 | 224,962 | 452 | 27/1,030; 40/1,647 |

The second steady phase took 180 cores, or 12,500 calls a core, since compactions and moves were under way.

## What stands in the way
1. **Fewer write rounds did not make fewer packets.** A leader made 190 entries a second, where it made 350, and syncs fell from 18% of the servers' CPU to 14%. But it still ran about 580 read rounds, and its machine sent 15,800 packets, as before.
   Loops have 58% of the CPU, and cold reads 15%. Each of the 32 clients calls each shard 200 times a second with about four calls, so we guess that those packets are now the fixed cost.
2. **The idle third is still on the wrong machines.** Those with no leader were 54% idle. Those with one were 23% idle, and 4.3 threads waited for a core.
3. **One full gateway sets the namespace's p99**, which was 616 ms where it had been 83. Its calls took 238 ms on average, a second one's 91, and the other 22 gateways' 7 to 33. Both also led a table's shard, and the first had 28% of its CPU withheld.
   Founding had put four shards wholly on gateways, so their leaders had nowhere better to go. We did not run 0.8.0 on these machines, so we cannot rule out a regression.
4. **The loading went worse.** Followers fetched 70 snapshots in it, where the last run looked for 30 in all. Nodes that share a disk now refuse rows sooner, by design, and keep more log for a follower that lags. The run cannot tell those from the machines.
5. **Sessions at lost gateways fail until their clients notice**, and twice the load is still too much for the namespace.
6. **A plain partition is still logged as a fault of the MTU**, 1,375 times.

# 400 servers with gateways

*2027-01-10.* This follows [Where the time goes on 400 servers](where-the-time-goes-on-400-servers.md), which missed the goals for latency, stalls and failures.
Gateways, node-wide read rounds, the stores' budget, even placement and the new rule for spreading reads have come since, and none has run at this size.

## The question
**Do 400 servers now carry 2,000,000 reads and 250,000 writes a second at Zipf 0.99, a tenth of it through 60,000 ZooKeeper sessions at gateways,
while 5% of them and then a zone are lost and return? Where does their time go, and what breaks on the way to twice that load?**

One machine cannot say. On its 32 cores, 400 processes do about 20,000 calls a second, and it has no network, no disks of their own and no zones.
Nor can a smaller cluster: the hottest key's load, the namespace's, and the number of shards that fail over at once all grow with the size.

## The answer, at 753d9c29
**Yes, but for the loss of a zone, and with no wrong answer.** With no fault, and with 21 servers cut off, all calls were done and none failed. At twice the load 99% were done.
Without a zone, 0.7% of the tables' calls were shed, and shards stalled for up to 4.3 s, against goals of 0.1% and 2 s. No session expired.
**The goal for latency is missed for writes**: the worst shard's p99 was 1.7 times the echo's for reads and 4.2 times for writes, against 2.5. The median shard's was 2.8 and 3.1 times.

## The method
It is [that of the last run](where-the-time-goes-on-400-servers.md#the-method), with the same 500 million rows, the same kind of machines and one run of each row. The program was a plain release build, 8b4f7620 by SHA-256.

- 122 machines of four cores had three servers each. 24 had one, which was a gateway and also had its share of the table. The namespace had five of eight cores, and the MetaStore five of two.
- The namespace had its whole load throughout. Last time it had half during the faults.
- The lost zone had the MetaStore's leader, two of the namespace's replicas and eight gateways. It was cut off, killed 14 s later, and started again after 35 s.
- The machines were held for 24 minutes, which is 330 core-hours.

## Where the time goes
The shares are of all 156 machines of servers, up to the 90%. *Sending* is the servers' system calls, and then interrupts and the tunnel. Limits are counted as last time.

| phase | half | 90% | last | the limit | computing | sending | on disk | withheld | idle | why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| start: 400 servers healthy, s | 3.7 | 3.8 | 4.0 | 2.0, when `init` was given | 1% | 1 + 4% | 0% | 5% | 89% | All waited for `init`, and then for their log's first seal. |
| loading: 78 shards filled, s | 119 | 172 | 214 | 39, by the network | 20% | 19 + 18% | 2% | 5% | 36% | The three last were also the slowest afterwards. Their leaders' machines were 6 to 10% idle then. |
| steady: reads' p50 by shard, ms | 30 | 65 | 191 | 11, 14 and 27 for an echo | 16% | 11 + 26% | 2% | 9% | 36% | The same three. |
| the same: reads' p99 | 80 | 280 | 577 | 29, 73 and 345 | | | | | | Their leaders' machines were full. The hypervisor withheld 57% of the last one. |
| the same: writes' p50 | 31 | 66 | 209 | 11, 14 and 27, and a sync of 2 | | | | | | |
| the same: writes' p99 | 84 | 273 | 1,417 | 27, 69 and 340 | | | | | | |
| 21 servers cut off: writes' longest stall by shard, s | 0.8 | 1.1 | 1.3 | about 0.3 | 15% | 10 + 25% | 2% | 9% | 40% | Every shard had such a stall, so it was some client's own. With no fault it was 0.4, 0.5 and 1.1. |
| they return: the same | 0.2 | 0.3 | 0.7 | a seal of three round trips | 14% | 10 + 25% | 2% | 9% | 40% | Full machines. |
| a zone of 132 is lost: the same | 0.4 | 2.7 | 4.3 | about 0.3 | 12% | 8 + 20% | 1% | 7% | 52% | Seals began within 0.3 s of the first miss. Their clients came late, and to full machines: see below. |
| it returns: its servers healthy, s | 3.5 | 6.4 | 17 | 0.6, for the log that a machine had missed | 17% | 13 + 26% | 1% | 10% | 32% | A replica of the namespace, which replays on one core at about three times the live rate. |
| all 400 are killed and started under load: healthy, s | 3.0 | 4.3 | 25 | 1.5 | 22% | 14 + 20% | 1% | 10% | 32% | Two replicas on one machine were catching up. Writes stalled for 6.3, 7.5 and 11 s, of which the kill and the start took 4. |
| reading back: 78 shards, s | 50 | 60 | 95 | 30, by the clients' network | 26% | 12 + 14% | 1% | 6% | 41% | The hottest key's shard, which had split and was short of disk. |
| comparing replicas, s | | | 44 | 6, by the disks | | | | | | Not looked into. |

The last three rows had reads spread everywhere, as below.

| | tables done, of 2,025,000 a second | shed; failed | servers' cores | median shard's reads, p50/p99 in ms | namespace done, of 225,000 | failed | its reads; writes |
| --- | --- | --- | --- | --- | --- | --- | --- |
| echo | all | 0; 0 | 19 | 11/29 | | | |
| just after loading, 20 s | all | 3,717; 3 | 184 | 35/84 | all | 0 | 16/82; 26/133 |
| **steady**, 30 s | all | 1; 0 | 171 | 30/80 | all | 0 | 18/143; 28/202 |
| 5% cut off, 25 s | all | 0; 0 | 158 | 30/65 | all | 0 | 17/72; 26/112 |
| they return, 20 s | all | 0; 0 | 154 | 29/68 | all | 0 | 15/62; 23/97 |
| a zone lost, 35 s | 2,009,000 | 499,031; 257 | 127 | 39/280 | 220,339 | 162,866 | 23/failed; 41/failed |
| it returns, 45 s | all | 0; 0 | 171 | 41/135 | 224,911 | 3,635 | 27/2,499; 45/3,572 |
| steady again, 16 s | all | 0; 0 | 154 | 39/99 | all | 0 | 17/120; 26/164 |
| 1.5 times, 20 s | 3,031,000 of 3,038,000 | 8,168; 0 | 171 | 50/151 | all 337,500 | 29 | 24/125; 38/218 |
| twice, 20 s | 4,003,000 of 4,050,000 | 744,087; 169 | 184 | 62/169 | 449,637 of 450,000 | 7,260 | 36/1,643; 66/4,686 |
| once again, 20 s | all | 848; 0 | 150 | 35/93 | all | 0 | 16/153; 23/405 |
| reads spread everywhere, 25 s | all | 0; 266 | 257 | 137/561 | 224,983 | 237 | 26/1,063; 39/1,413 |
| the same, another zone lost, 25 s | 2,003,000 | 516,889; 119,310 | 197 | 99/438 | 220,797 | 104,871 | 42/failed; 64/failed |

The whole load is **13,200 to 15,000 calls a second for each server core**, and twice the load 24,300. Every row was read back.
79 of the 80 shards' replicas agreed. Of the other's five, four agreed and one was still waiting for a snapshot.

### What they waited for
| machines that lead | how many | idle | threads that wait for a core | table calls a second |
| --- | --- | --- | --- | --- |
| no shard | 77 | 54% | 0.7 | 1,200 |
| one | 77 | 19% | 8 | 24,000 |
| two | 2 | 7% | 14 | 36,000 |

An entry took 12 ms, of which a sync is 2. Each second a leader made 350 entries, 470 read rounds and 15,600 packets, and 11% of its calls were cold gets.
Of the servers' CPU, loops had 55%, syncs and other blocking work 27%, and cold reads 14%. The blocking work halved in the next three minutes, so some of it was left from the loading.
The tunnel and interrupts took as much again as the servers themselves. The namespace's replicas used 6.5 cores, and a gateway about 0.4 for 9,400 calls a second.

### What broke
1. **Clients were slow to leave lost leaders.** The zone took 22 leaders at once, and a client might dial only eight other replicas, and then one a second. For the rest it waited for new routes.
2. **New leaders landed on machines that already had one**, twelve of them, and stayed. Those were 7 to 9% idle and shed calls, while their followers' machines were over half idle.
   Reads were spread only from 95% busy, which six shards reached.
3. **Spreading all reads is no cure.** With `spread_reads_above = 4000`, each client sends five times as many packets, and five replicas run read rounds. It took half as many cores again, and four times as long.
4. **Sessions at the lost gateways failed until their clients noticed**, which takes two thirds of a session's timeout. That is the protocol's. But **our own script made it worse**: it listed the gateways by zone,
   and a session tries the next in the list. So they tried each dead one in turn, and then 12,600 shared the first live one, whose tunnel was full. That is the p99 of 2.5 s. ZooKeeper's clients shuffle the list, and now the script does.
5. **Followers took snapshots during the loading**, 36 times, since they did not gain on the log. With three stores on a disk, seven shards then refused writes for a while, and the controller began two repairs.
6. **The hottest key's shard split after the restart**, when retries had raised its load. Its disks had no room for that and for a lost zone's log too, so its writes stalled for 14 and 17 s.
7. **At twice the load the servers used 1.2 times the cores**, so most of their cost is still fixed. The shards whose leaders' machines were full shed the rest.

## The second question, at 3b4fd97f
[Leaders now leave crowded machines, and clients leave lost leaders](../decisions/cluster/leaders-leave-crowded-machines.md). Stores and rounds have changed too.
**Does a zone's loss now stall no shard for 2 s, and fail under 0.1% of the tables' calls? Do the handovers shorten the tail, and come to rest?**
One machine cannot say, since all of its nodes share their cores, so that no follower ever has more room than its leader.

## The second answer
**No. Without a zone 0.7% of the tables' calls were still shed, and the worst stall was 4.0 s.** No answer was wrong, no session expired, every row was read back, and all 80 shards' replicas agreed.
**These machines were slower**: the hypervisor withheld 17% of the servers' time, where it had withheld 9%, and the echo took twice as long. So the two runs do not show what the new build gains or loses in speed.
With no fault, 0.05% of the tables' calls were shed, and 0.04% of the namespace's timed out. The median shard's p99 was 1.3 times the echo's, and the worst 4.8 times for reads and 13 for writes. **All of the goals are missed in this run.**

The method is the same, but that each referee shuffled its gateways, and reads were never spread by a setting. The program was a plain build, 6c05e40a by SHA-256. It took 23 minutes, and 317 core-hours.

| phase | half | 90% | last | the limit | computing | sending | on disk | withheld | idle | why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| start: 400 servers healthy, s | 4.4 | 4.5 | 4.8 | 2.0, when `init` was given | 1% | 1 + 6% | 0% | 8% | 84% | All waited for `init`, and then for their log's first seal. |
| loading: 78 shards filled, s | 150 | 193 | 224 | 39, by the network | 21% | 18 + 15% | 3% | 12% | 31% | Not looked into. Sixteen shards were out of disk for a while. |
| steady: reads' p50 by shard, ms | 44 | 108 | 260 | 22, 38 and 52 for an echo | 15% | 11 + 24% | 2% | 17% | 31% | Two of the three last were led from one machine, 41% of which was withheld. |
| the same: reads' p99 | 102 | 494 | 1,276 | 76, 145 and 268 | | | | | | The two last had no follower with room. |
| the same: writes' p50 | 45 | 105 | 435 | 22, 37 and 51, and a sync of 2 | | | | | | As for reads' p50. |
| the same: writes' p99 | 98 | 525 | 3,655 | 76, 143 and 272 | | | | | | The same. |
| 21 servers cut off: writes' longest stall by shard, s | 0.5 | 0.8 | 2.5 | about 0.3 | 15% | 11 + 23% | 2% | 16% | 33% | Not looked into. With no fault it was 0.5, 0.8 and 2.0. |
| they return: the same | 0.5 | 0.8 | 1.5 | a seal of three round trips | 15% | 11 + 23% | 2% | 18% | 31% | |
| a zone of 132 is lost: the same | 0.6 | 2.4 | 4.0 | about 0.3 | 13% | 8 + 19% | 1% | 12% | 46% | All seals waited for the MetaStore's election, so no client was back under 0.7 s. A few clients then took far longer than the rest. |
| it returns: its servers healthy, s | 5.1 | 11 | 27 | 0.6, for the log that a machine had missed | 17% | 14 + 23% | 2% | 17% | 27% | They were fetching the log. |
| all 400 are killed and started under load: healthy, s | 3.3 | 5.1 | 9.2 | 1.5 | 24% | 14 + 18% | 2% | 13% | 29% | They were catching up. Writes stalled for 6.9, 8.2 and 9.4 s, of which the kill and the start took 3. |
| reading back: 78 shards, s | 82 | 109 | 148 | 30, by the clients' network | 18% | 9 + 10% | 1% | 10% | 52% | Not looked into. |
| comparing replicas, s | | | 103 | 6, by the disks | | | | | | Not looked into. |

| | tables done, of 2,025,000 a second | shed; failed | servers' cores | median shard's reads, p50/p99 in ms | namespace done, of 225,000 | failed | its reads; writes |
| --- | --- | --- | --- | --- | --- | --- | --- |
| echo | all | 0; 0 | 19 | 22/76 | | | |
| just after loading, 20 s | 2,015,000 | 359,095; 13 | 153 | 52/229 | 224,971 | 425 | 42/273; 73/521 |
| **steady**, 30 s | all but the shed | 27,489; 0 | 163 | 44/102 | 224,911 | 2,443 | 41/1,983; 73/4,227 |
| 5% cut off, 25 s | 2,023,000 | 8,162; 0 | 162 | 52/130 | 224,989 | 70 | 35/194; 54/396 |
| they return, 20 s | all | 0; 0 | 160 | 52/148 | 224,985 | 146 | 38/192; 60/352 |
| a zone lost, 35 s | 2,006,000 | 521,087; 80 | 133 | 58/210 | 220,370 | 161,768 | 46/failed; 81/failed |
| it returns, 45 s | all but the shed | 174,480; 0 | 178 | 50/197 | 224,944 | 2,140 | 48/1,073; 86/2,671 |
| steady again, 16 s | all but the shed | 61; 0 | 162 | 47/102 | 224,978 | 220 | 31/211; 49/333 |
| 1.5 times, 20 s | 3,027,000 of 3,038,000 | 99,956; 0 | 178 | 57/142 | 337,130 of 337,500 | 7,484 | 50/2,843; 119/15,598 |
| twice, 20 s | 4,022,000 of 4,050,000 | 419,923; 0 | 185 | 83/216 | 349,467 of 450,000 | 2,010,658 | 778/failed; 2,474/failed |
| once again, 20 s | all but the shed | 406; 0 | 157 | 43/99 | 224,514 | 9,552 | 41/4,506; 71/8,552 |
| all are killed and started, 30 s | 1,836,000 | 5,508,520; 96,868 | 185 | 87/6,085 | 146,440 | 2,356,571 | 1,622/failed; 2,351/failed |

The whole load is **13,900 calls a second for each server core**. An entry took 14 ms. A leader made 320 entries, 330 read rounds and 13,100 packets a second, and six threads waited for a core on its machine.
Loops had 59% of the servers' CPU, and syncs and cold reads 19% each. [What each mend did](../decisions/cluster/leaders-leave-crowded-machines.md#on-400-servers) is with its decision.

### What stands in the way
1. **Without a zone, 78 leaders share 98 machines, and one leader takes four fifths of a machine.** Ten machines then had two. Their shards shed, and had nowhere to go.
   Two fifths of a leader's machine is the tunnel and what is withheld. Of the rest most is paid by the packet and the round: twice the load takes 1.1 times the cores.
2. **Sessions at the lost gateways fail until their clients notice.** That was 2% of the namespace's calls in those 35 s, in both runs, and the shuffle did not change it. Clients that use their own zone's gateways would have been lost with them.
3. **The namespace waited for apply, and its gateways stay with a slow replica.** In the steady phase one replica had 47% of its machine withheld, and held its writes back for 65% of the time.
   Its eight gateways stayed, while two replicas had none. At twice the load all three held theirs back for 46 to 92%, where in the first run one did. We cannot tell whether that is the machines or the build.
4. **Three stores on a disk of 24 GB are too many for a bulk load.** Followers took 48 snapshots, and replicas stopped for want of room 16 times. All went on by themselves.
   The hottest key's shard again split after the restart, and was out of disk for a while.

## The third question, at 882d1703
A lost zone's shards now go to [planned successors](../decisions/cluster/planned-successors.md), the MetaStore's election comes sooner, clients save up retries, and gateways leave a slow replica.
**Does a zone's loss now stall no shard for 2 s, and shed under 0.1% of the tables' calls? Does the namespace now fail no call while there is no fault?**
On 32 cores, 400 processes stall for 0.6 s and shed nothing, but at a 400th of the load, and with no machine that two leaders can fill. A smaller cluster has no hottest key of this size, and fewer shards that fail over together.

## The third answer
**For the tables, yes: the first zone's loss shed nothing, failed nothing, and stalled no shard for over 1.5 s. But a second zone, lost a minute after the first had returned, stopped one shard until it came back, and cost 3% of the calls.**
No answer was wrong, every referee passed, every row was read back, and all 80 shards' replicas agreed.

| goal | measured | |
| --- | --- | --- |
| With no fault, the worst shard's p99 is within 2.5 times the echo's | 2.4 times for reads and for writes, and the same at the median shard. Just after loading, writes were 6.8 times. | met, narrowly |
| With no fault, no call fails | No table call did. 41 of 6.7 million ZooKeeper calls timed out, all of the one referee whose machine was half withheld. | **missed** |
| 5% are lost, and return: no stall of 2 s, and under 0.1% fail | 1.4 s, and 63 ZooKeeper calls | met |
| A zone is lost, and returns: the same | 1.5 s, and six table calls. Sessions at the lost gateways failed 156,000 calls, which is 2% of the namespace's, and 0.2% of all. | met for tables, **missed** in all |
| Another zone is lost soon after | 25 s, and 3% | **missed** |

The method is the same, with one run of each row. The program was a plain build, 348d6356 by SHA-256. The second zone was cut off for 24 s, and not killed. All 400 were not restarted.
It took 21 minutes, and 288 core-hours. **The hypervisor withheld 7%, where it had withheld 9% and 17%, so some of the gain is the machines'.** The echo's median was as slow as in the second run, and its p99 between the two.

| phase | half | 90% | last | the limit | computing | sending | on disk | withheld | idle | why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| start: 400 servers healthy, s | 4.7 | 4.8 | 5.1 | 2.0, when `init` was given | 1% | 1 + 4% | 0% | 2% | 93% | All waited for `init`, and then for their log's first seal. |
| loading: 78 shards filled, s | 143 | 195 | 232 | 39, by the network | 20% | 18 + 17% | 4% | 4% | 36% | Not looked into. Eight shards were out of disk for a while. In the whole run, followers looked for 30 snapshots. |
| steady: reads' p50 by shard, ms | 50 | 71 | 117 | 22, 26 and 44 for an echo | 16% | 12 + 28% | 2% | 7% | 36% | Not looked into. Leaders' machines were 25% idle, and 5.6 threads waited for a core there. |
| the same: reads' p99 | 106 | 207 | 381 | 44, 59 and 156 | | | | | | |
| the same: writes' p50 | 49 | 68 | 95 | 21, 25 and 43, and a sync of 2 | | | | | | |
| the same: writes' p99 | 100 | 194 | 385 | 42, 58 and 162 | | | | | | |
| 21 servers cut off: writes' longest stall by shard, s | 0.4 | 0.5 | 1.2 | about 0.3 | 15% | 11 + 27% | 2% | 6% | 39% | Not looked into. With no fault it was 0.5, 0.7 and 1.0. |
| they return: the same | 0.6 | 0.8 | 1.4 | a seal of three round trips | 15% | 11 + 28% | 2% | 6% | 39% | |
| a zone of 132 is lost: the same | 0.4 | 1.1 | 1.5 | about 0.3 | 13% | 9 + 23% | 1% | 5% | 49% | The slowest clients of lost leaders. Their median clients took 0.5 to 0.8 s. |
| it returns: its servers healthy, s | 4.3 | 7.1 | 52 | 0.6, for the log that a machine had missed | 18% | 16 + 29% | 2% | 6% | 30% | Two waited for the repair that is told of below. The next was the namespace's, at 21 s. |
| another zone is lost: writes' longest stall by shard, s | 0.8 | 3.5 | 23 | about 0.3 | 15% | 11 + 22% | 1% | 6% | 45% | See below. |
| reading back: 78 shards, s | 69 | 85 | 107 | 30, by the clients' network | 19% | 10 + 14% | 2% | 2% | 54% | Not looked into. |
| comparing replicas, s | | | 68 | 6, by the disks | | | | | | Not looked into. |

| | tables done, of 2,025,000 a second | shed; failed | servers' cores | median shard's reads, p50/p99 in ms | namespace done, of 225,000 | failed | its reads; writes |
| --- | --- | --- | --- | --- | --- | --- | --- |
| echo | all | 0; 0 | 22 | 22/44 | | | |
| just after loading, 20 s | all | 0; 0 | 182 | 61/126 | 224,975 | 342 | 26/385; 36/1,307 |
| **steady**, 30 s | all | 0; 0 | 171 | 50/106 | 224,991 | 41 | 24/83; 33/139 |
| 5% cut off, 25 s | all | 0; 0 | 162 | 46/91 | 224,992 | 12 | 23/142; 33/213 |
| they return, 20 s | all | 0; 0 | 159 | 43/85 | 224,989 | 51 | 23/71; 31/128 |
| **a zone lost**, 35 s | all | **0; 0** | 138 | 53/131 | 220,536 | 155,948 | 24/failed; 34/failed |
| it returns, 45 s | all | 0; 6 | 183 | 48/112 | all | 0 | 24/100; 34/165 |
| steady again, 16 s | all | 0; 0 | 176 | 47/101 | 224,991 | 19 | 24/92; 33/157 |
| another zone lost, 25 s | 1,953,000 | 1,353,150; 250,564 | 162 | 72/292 | 205,423 | 489,215 | 44/failed; 67/failed |
| it returns, 30 s | 2,024,000 | 232,269; 22,597 | 178 | 57/183 | 224,988 | 130 | 28/719; 40/1,045 |
| twice the load, 20 s | 4,005,000 of 4,050,000 | 21; 99,586, and 176,416 were not sent | 198 | 88/271 | 405,805 of 450,000 | 883,900 | 235/failed; 456/failed |
| once again, 15 s | all but the failed | 5; 14,660 | 170 | 49/105 | 224,991 | 19 | 28/1,151; 41/1,888 |

The whole load is **13,100 calls a second for each server core**, and twice the load 22,000. An entry took 12 ms. Loops had 55% of the servers' CPU, syncs 18% and cold reads 15%.

### What the changes did
| the first zone's loss | 3b4fd97f | 882d1703 |
| --- | --- | --- |
| from the first miss to a new MetaStore leader, s | 0.49 | 0.10 |
| machines with two leaders while it was away | 10 | 2 |
| the lost shards' stall of writes at the median client, s | 0.8 to 2.0 | 0.5 to 0.8 |
| table calls shed | 521,000 | 0 |

The run cannot say how much of the last row is owed to successors, to saved retries and to the machines.

### What stands in the way now
1. **A repair crowded a zone, and that zone was lost next.** One shard had been under repair since the loading, towards a node of the first zone. When that had been silent for 10 s, the controller chose another, which was the shard's third in the second zone.
   The move ended 51 s after the first zone's return, and 10 s before the second was cut off. So the shard had two of five, and waited. The controller spread it again once all had been calm for 30 s.
   Five copies come first by design. But the move could have been turned back once a better node answered again. **That is not built**, and is a known issue. The shard's clients also went to other nodes meanwhile, which forwarded 27,000 calls a second.
2. **The hottest key's shard split after a zone's return, as it did after the restart in both earlier runs.** Both halves then had the same five nodes, and their disks had no room for the sweep and a lost zone's log too.
   It lacked a million calls, most of those shed in the second loss, and was the slowest shard from then on. We did not find which rule split it. A split does nothing for one hot key.
3. **The second loss left ten machines with two leaders.** It took 32 leaders, where the first took 26, and we did not look into why they paired. Some clients then stalled for 3 to 4 s on shards whose median client took 1.
4. **Sessions at lost gateways fail until their clients notice**, as before.
5. **Twice the load is too much for the namespace.** Its replicas held writes back for apply, and a tenth of its calls were dropped.
6. **A plain partition is logged as "answers pings but takes no data; check the MTU"**, 539 times here and 337 in the second run. That is misleading, and was not traced.

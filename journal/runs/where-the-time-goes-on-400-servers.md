# Where the time goes on 400 servers

*2027-01-10.* This follows [Kestrel's whole load on 400 servers](four-hundred-servers.md), whose namespace had 40 replicas. It now has five, on nodes of their own.

## The question
**Do 400 servers carry 2,000,000 reads and 250,000 writes a second at Zipf 0.99, a tenth of it through 60,000 ZooKeeper sessions, while 5% of them and then a zone
are lost and return? Where does their time go, and what breaks on the way to twice that load?**

One machine cannot say. On its 32 cores, 400 processes do about 20,000 calls a second, and it has no network, no disks of their own and no zones.
A first, small cluster has 55 servers, with the namespace at its full size. It shows whether five machines can take 60,000 sessions' packets, and how fast rows load.

## The answer, at 59003223
**Nearly, and with no wrong answer.** With no fault the tables did 93 to 99% of their load, and shed most of the rest. The namespace did its whole load, with a p99 of 2 s.
Without a zone, 9% of the tables' calls were not done. Every row was read back, and all 80 shards' replicas agreed. **The goals for latency, for stalls and for failures are all missed.**

## The method
`scripts/kestrel` ran each machine's part, and made the figures below. Every row is one run, with default settings and no TLS.

- **Machines.** They are virtual, with AMD EPYC cores and 4 GiB a core. 130 of four cores had three servers each, which shared a disk with 24 GB free. The namespace had five
  of eight cores, and the MetaStore five of two. 32 machines called the tables, and 16 held the sessions. An idle round trip is 2 ms.
- **The network is a tunnel, which one thread of each machine carries.** That thread is full at about 80,000 packets a second each way, and no machine sent over 329 MB/s.
  So latencies here are largely the machines'. Table clients sent once in 5 ms, to spare it, and that wait counts.
- **Rows.** 500 million of 600 B, a sixth of Kestrel's: 4.3 GB on each of 78 shards. A machine had 13 GB of them, and 16 GiB for its three servers and its page cache. 13% of gets missed the servers' own caches.
- **Checks.** `stratum bench` checks each answer against what its own machine has seen, and reads back all that it wrote. Sixteen referees check the sessions, each on a tree of its own.
- **Shares of time** are from `/proc/stat` and each process, every 2 s. A shard's latency is the median of its clients', and its stall is that of its worst client.
  Those stalls include the clients' own: the echo had 0.3 to 0.5 s.
- The namespace had half of its load during the faults, since three replicas' tunnels cannot carry more. The limit on open files was 20,000, and could not be raised.

## Where the time goes
The shares are of the table servers' machines, up to the 90%. *Sending* is the servers' system calls, which include files, and then interrupts and the tunnel.
*Withheld* is time that the hypervisor took.

| phase | half | 90% | last | the limit, and how it is counted | computing | sending | on disk | withheld | idle | why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| start: 400 servers healthy, s | 3.2 | 3.3 | 3.5 | 2.0, when `init` was given | 1% | 1 + 6% | 0% | 4% | 87% | All waited for `init`, and then for their log's first seal. |
| loading: 78 shards filled, s | 147 | 199 | 239 | 39, for 12.8 GB into each machine at 329 MB/s. Its disk needs 17, to write that twice at the 1.5 GB/s of `dd`. | 23% | 20 + 17% | 3% | 7% | 29% | The last ran out of disk. The third last had its leader beside another. |
| steady: reads' p50 by shard, ms | 53 | 125 | 233 | 14, 22 and 36 for an echo server with the same traffic | 17% | 12 + 22% | 1% | 14% | 34% | The two last had their leaders on one machine, 35% of which was withheld. The third had the hottest key. |
| the same: reads' p99 | 192 | 643 | 2,584 | 35, 63 and 133 | | | | | | The two last were led from machines with two leaders. |
| the same: writes' p50 | 62 | 152 | 1,119 | 14, 22 and 36, and a sync of 3 | | | | | | As for reads' p50. |
| the same: writes' p99 | 289 | 3,192 | 7,592 | 34, 63 and 131 | | | | | | The hottest key. |
| 21 servers cut off: writes' longest stall by shard, s | 0.4 | 0.9 | 2.7 | about 0.3: 0.2 to miss a leader, and six round trips | 17% | 12 + 22% | 1% | 11% | 36% | The hottest key. It was no worse than with no fault. |
| they return: the same | 0.6 | 0.9 | 2.6 | a seal of three round trips | 18% | 12 + 23% | 1% | 12% | 35% | The same. |
| a zone of 136 is lost: the same | 1.1 | 4.7 | 28 | about 0.3. The cut itself took up to 2.8 to reach all machines. | 14% | 9 + 20% | 1% | 8% | 48% | The last had one of its three disks full. Reads stalled 12.5 s where the new leader's machine was full, and its cache cold. |
| it returns after 35 s: its servers healthy, s | 4.7 | 17 | 408 | 0.6, for the 195 MB of log that a machine had missed | 19% | 15 + 25% | 2% | 10% | 30% | The last had needed snapshots since the loading, and had no room. Three more are left out, since they were still not healthy at the next restart. |
| all 400 are killed and started under load: healthy, s | 3.1 | 5.3 | 65 | 1.5, as at the start | 14% | 10 + 27% | 1% | 8% | 39% | Snapshots again, and one that is left out. Writes stalled for 4.7, 6.6 and 8.6 s. |
| reading back: 78 shards, s | 70 | 99 | 133 | 30, for 9.8 GB into each client at 329 MB/s | 18% | 9 + 12% | 1% | 7% | 52% | Only leaders read. The last one's machine had two, and a third of it was withheld. |
| comparing replicas, s | | | 87 | 6, to read 13 GB at the 2.2 GB/s of `dd` | | | | | | A first try was ended after 150 s. Most machines were done in 30, and a few went on reading. |

| | tables done, of 2,025,000 a second | shed; failed | servers' cores | namespace done, of offered | failed | its reads; writes, p50/p99 in ms |
| --- | --- | --- | --- | --- | --- | --- |
| echo | all | 0; 0 | 18 | | | |
| just after loading, 25 s | 1,888,000 | 3,723,000; 28,855 | 169 | 112,496 of 112,496 | 0 | 16/54; 27/113 |
| **the whole load**, 30 s | 1,967,000 | 1,881,000; 11,354 | 162 + 11 | 224,969 of 224,992 | 690 | 39/2,011; 65/2,351 |
| steady, 20 s | 1,994,000 | 674,000; 1,350 | 151 + 8 | 112,496 of 112,496 | 0 | 27/120; 49/240 |
| 5% cut off, 35 s | 2,009,000 | 575,000; 7,600 | 152 + 9 | all of that | 0 | 18/168; 31/266 |
| a zone lost, 35 s | 1,840,000 | 6,313,000; 178,475 | 123 + 6 | 108,432 | 142,246 | 338/failed; 487/failed |
| it returns, 40 s | 1,896,000 | 4,976,000; 110,073 | 171 + 8 | 112,287 | 8,345 | 40/3,793; 68/6,554 |
| 1.5 times, 20 s | 2,679,000 of 3,038,000 | 7,438,000; 63,890 | 157 + 13 | 304,067 of 337,504 | 668,738 | 885/failed |
| twice, 20 s | 3,142,000 of 4,050,000 | 18,030,000; 107,785 | 164 + 13 | 346,947 of 450,000 | 2,061,059 | 1,352/failed |
| once again, 20 s | 1,973,000 | 1,323,000; 15,555 | 152 + 11 | 221,670 of 224,992 | 66,447 | 292/4,063 |

Two sessions expired, both at 1.5 times the load. The whole load is **12,700 calls a second for each server core**.

### What they waited for
**The idle third is on the wrong machines.** In the steady phase:

| machines that lead | how many | idle | threads that wait for a core | table calls a second |
| --- | --- | --- | --- | --- |
| no shard | 65 | 53% | 1 | 2,500 |
| one | 52 | 15% | 11 | 27,000 |
| two | 13 | 7% | 29 | 38,000 |

An entry took 23 ms from its append to its answer, of which a sync is 3 and an echo's round trip, less the clients' wait, about 11. A read of the disk took 0.3 ms, and disks were 26% busy.
At any instant 31 of the 78 logs held writes back to make a batch, 6 for their window of entries, and under 1 for apply. In the loading it was 7, 17 and 9, and 10 for the log itself.
A shard made 370 read rounds, 120 entries and 470 syncs a second.

A profile of 16 machines, just after the loading, divides the servers' CPU:

| threads | share | of which in the kernel |
| --- | --- | --- |
| loops | 43% | a third |
| cold reads: about 160 µs each, and 30 KB for each read of the disk | 27% | half |
| apply | 18% | two fifths |
| compaction | 11% | two fifths |

### What broke
1. **Disks filled in the loading, with 13 GB of rows on 24.** Founding had left 20 nodes empty and 15 with two shards, since it used up two zones first. The balancer then moved shards
   while they grew: 32 moves in all, and 20 repairs. Replicas that fell behind fetched snapshots beside their old stores and untrimmed logs. 36 shards refused writes for a while, and some replicas waited
   for room for a quarter of an hour. Three servers on one disk made it worse, since each counts all of its free space.
2. **Leaders' machines were full, and no reads were spread.** That waits until a node itself uses three quarters of its cores, and these got two fifths.
3. **Cold reads crowd out the loops.** Nothing bounds their threads by the cores.
4. **The namespace is bound by packets**, with a connection for each session. Its five replicas used only 11 cores. The small cluster showed the tunnels' threads full at that load.
   Three replicas may hold 53,157 connections, so without a zone about 7,000 sessions had no place.
5. **At twice the load the tables did 1.6 times as much on 1.1 times the cores.** So most of their cost is fixed. The hottest shards shed the rest, and the namespace did not shed: its calls waited for seconds.

## A second run, at efc66ce0, did not get past the loading
It was to show the gateways, the new rounds and stores, and [the changes to placement](../decisions/cluster/placement-and-restarts-at-full-size.md). Twelve servers had machines of their own, as gateways.
Founding now gave every table server one shard.

**Within a minute of the first write, 219 servers had fallen silent**, and 63 shards were down. No fault had been made. In the one whose stacks we read, no thread was blocked or at work,
and its HTTP port still answered. The same hang had just been seen on one machine. So there are no figures for that build.
Its cause was [a miscompiled flag](../bugs/testing/miscompiled-flag-silenced-nodes.md), which is mended.

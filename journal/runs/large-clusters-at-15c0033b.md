# The floors of large clusters, at 15c0033b

*2027-01-10.* A plain release build, 4044e867 by SHA-256, on a quiet machine of 32 EPYC cores. It has [planned successors](../decisions/cluster/planned-successors.md). The host withheld 17 CPU-seconds from the first round, and under 2 from each other.
The commands are in [the benchmarks](../../docs/benchmarks.md#large-clusters). The referee checked every answer. **Every floor on 32 cores is met in three runs of three. That on eight cores is met in four of six.**

| 1,000 nodes | cores | reads' p50/p99, ms | writes' | longest stall, ms |
| --- | --- | --- | --- | --- |
| `kestrel-small` | 8.41, 8.28, 7.95 | 1.4/3.7, 1.3/3.5, 1.3/3.4 | 2.5/7.4, 2.3/7.2, 2.3/6.7 | 15, 15, 14 |
| `failover` | 12.20, 11.69, 11.11 | 1.9/5.3, 1.9/5.3, 1.8/5.5 | 2.9/10.4, 2.7/10.3, 2.6/9.7 | 156, 113, 170 |
| 200 shards, 10,000 a second, and a leader's death. No call failed. | 13.65, 12.07, 12.58 | 1.4/16.2, 1.3/6.3, 1.3/6.2 | 2.2/16.9, 1.9/6.9, 2.0/7.5 | 109, 90, 107 |

The aims, of eight cores and of 30,000 calls a second, were not tried.

| 400 nodes, 80 shards | longest stall, ms | healthy after their start, s | connections by then | failed calls |
| --- | --- | --- | --- | --- |
| 5,000 a second: 134 freeze, and return | 659, 618, 645 | 3.8, 3.7, 3.7 | 20,500, 20,400, 20,500 | 483, 443, 464 |
| 5,000 a second: all restart | 2,430, 1,975, 2,490 | 3.0, 2.6, 2.7 | 26,800, 23,000, 23,500 | 6, 5, 3 |
| eight cores, 1,000 a second: 134 freeze, and return | 795, 1,102; **2,887, 2,908**; 673, 794 | 5.6, 6.1; 7.0, 6.9; 5.6, 5.7 | 15,400, 17,800; 21,900, 21,900; 15,200, 14,900 | 81 to 98 |

All failures were ZooKeeper calls that lost their connections. 97c10ed1 took 33 s and 277,000 connections for the restart, and stalled for 11 s on eight cores.
The freeze's stall is the same as before the election came sooner, which the shipped client does gain by. So we infer that this one is the referee's own way of leaving dead nodes. The aim of 300 ms is missed.

## Too few cores
The runs on eight cores went two at a time, beside the two below, so that all cores were in use. Both misses were in one round, so they may share a cause in the machine. They ended by themselves, under load.

**The collapse is still there when cores are shorter.** 200 nodes of 882d1703 got about 1.5 cores of an overloaded machine, which is little more than 1,000 calls a second take. In both of two runs, a zone's freeze stalled them until the load ended.
The referee meanwhile retried 26,000 and 44,000 calls that had timed out, of 22,000 that it was to send. [No rule of forwarding can end that](../decisions/cluster/placement-and-restarts-at-full-size.md#a-zones-return-on-eight-cores-is-not-mended), as we infer.

## Two hundred lightly loaded nodes
They [were suspected](../decisions/speed/loops-on-demand.md#taken-back) of taking more CPU than at a142a9c6. `scripts/benchmark light_clients` gives them five cores, and 4,800 calls a second from 80 clients, nearly all reads.

| | cores | reads' p50/p99, ms |
| --- | --- | --- |
| a142a9c6, which had leases on | 2.94, 2.87, 2.82 | 0.4/3.0, 0.4/2.8, 0.4/2.6 |
| 15c0033b, side by side with it | 3.65, 3.53, 3.64 | 0.8/10.7, 0.8/9.0, 0.8/9.5 |
| 882d1703, on a busy machine | 3.01, 3.08, 3.13 | 1.2/41, 2.6/27, 2.5/20 |
| the same cluster with leases on, in turn | 2.19, 2.43, 2.30 | 0.5/9, 1.1/15, 0.5/7 |

**They do take a quarter more, and that is the price of reads that trust no clock.** Leases take a quarter off again. So it is no fault of the loops, and is off the known issues.

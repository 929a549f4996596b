# Benchmarks of builds before e705ede9

These were in the manual, and were not taken again.

## A running backup

`kestrel.json` at 225,000 operations a second for 25 s, on five nodes of one 32-core machine. The data and the archive were in memory, and no snapshot was taken meanwhile. The runs took turns.

| | reads' p99, ms | writes' p99, ms |
| --- | --- | --- |
| no backup | 4.32, 4.25, 4.05 | 12.29, 12.29, 12.10 |
| with one | 4.38, 4.67, 4.80 | 11.97, 12.99, 12.93 |

In one run each on that machine, a whole [restore point](../../docs/backup.md) came every second on 81 shards with 40,000 puts a second, and on 1,000 nodes with 2,000 calls a second.

## Read rounds and leases

By default a read takes a round trip to a majority, and trusts no clock. [Leases](../../docs/guarantees.md) spare it that. Each cell is three runs of 4 s, in turn, over 100,000 rows in memory.
The five nodes had six cores of a busy machine, so believe the ratios. [The journal](../decisions/speed/read-rounds-of-the-node.md) has each change's gain.

| | reads by | server cores | median read, ms |
| --- | --- | --- | --- |
| `one-shard.json`, 28,125 a second | rounds | 0.81, 0.77, 0.76 | 3.7, 2.3, 2.0 |
| | leases | 0.70, 0.71, 0.67 | 0.6, 0.7, 0.6 |
| `kestrel.json`, 150,000 | rounds | 3.56, 3.49, 3.67 | 8.9, 5.4, 3.1 |
| | leases | 3.37, 3.43, 3.30 | 2.6, 2.0, 2.5 |

```sh
scripts/benchmark leases one-shard 28125   # both, with all of the workload's rows, for 20 s
```

## Catching up, and a shard of 24 GB

On the same kind of machine, with rows of 600 B. Each figure is **one run**, and no answer was wrong. Those of `catch_up` are of [a trial, b8b49bbb](../decisions/replica/what-bounds-a-flood.md), which paced
its followers more loosely and had the allocator's own sizes. [The others](../decisions/replica/catching-up-measured.md) are of 4f5a5b8a, or of 753d9c29 where they have a star.

| `scripts/benchmark` | goal | measured |
| --- | --- | --- |
| `catch_up`: five nodes with data in memory | the shard takes 250,000 puts a second (150 MB/s) | **missed** narrowly: 231,000, and 244,000 while a follower was down |
| | a follower that was down for 20 s is healthy in 30 s | **missed** narrowly: 31 s |
| | the shard keeps 90% meanwhile | **missed**: 197,000, or 81% |
| | a node with `store_memory_mib = 2048` stays under 2,458 MiB | **missed**: 2,383 to 2,676, and up to 3,095 in the next row or an overload. On fewer cores, [a later build](../decisions/speed/memory-in-a-flood.md) took 2,362 to 2,453 |
| `catch_up rows=10000000 count=3 patience=120 donor=dies by=bench` | 80%, and 120 s | **missed**: 192,000 of 249,000, or 77%. The copy was installed after 110 s, and not healthy by 120 |
| `replay` | 300,000 puts a second | met: 335,000; 381,000\*, 405,000\* and 359,000\* |
| `scenario other-mixes` | passes; aims at 1.5 times its rates | passes\*, but not at 1.5 times\* |
| `full_shard`: 37 million rows, 28,125 calls a second | a p99 of 5 ms for reads and 20 for writes | **missed** narrowly: reads 4.0 to 5.4 ms, and over 5 in two tenths of the run; writes 7.5 to 8.4 |
| | twice those during a rebuild | **missed**: up to 18 and 44 ms. The replica was healthy after 83 s |
| | cold rows add 16 µs of CPU to a call | **missed**: 36 µs in the median tenth, and 23 in the last |
| | `/v1/verify` runs at the disk's speed | 26 s for 25 GB |

`full_shard` held its load for four minutes, and not ten. It had three nodes with `store_memory_mib = 4096`, which peaked at 5,357 MiB in the fill.
The logs and the leader's store were on the disk, whose files left the page cache each second, so 6,600 gets a second were cold. The followers' stores were in memory, but for the one that was rebuilt.

## Sessions

Five replicas, twelve gateways and the clients on one machine of 32 cores, in [one run each](../runs/sessions-at-e7ad1221.md) at e7ad1221. Each command follows `scripts/benchmark`.

| goal | command | result |
| --- | --- | --- |
| Two replicas die at 100,000 calls a second: under 2,000 fail, and no stall of 1 s | `sessions 15000 100000 fault=zone others=12` | 10 failed; 56 ms |
| The same if they freeze | the same with `fault=freeze` | 41 failed; 401 ms |
| 150,000 sessions join in 10 s, and hear of a change in 0.5 s | `crowd 150000 12` | 5.0 s; 0.44 to 0.50 s |
| 225,000 calls a second from 60,000 sessions, at a p99 of 10 and 40 ms | `sessions 60000 225000 others=12` | None failed. At 150 and 170 ms on a full machine, latency is **missed**. |

## The etcd port

Five replicas and two gateways, or five of etcd 3.7.5 with `GOMAXPROCS=4 GOGC=400`, on 16 cores, with their data in memory. etcd's Go client has 16 more. Values have 1,000 bytes.
These are the ranges of three runs of 5 s at 40755bea, by `scripts/etcd-speed replicas,gateways,etcd`. Times are p99, and CPU is all servers' for each call.

| job | at replicas | through gateways | etcd |
| --- | --- | --- | --- |
| 2,000 puts a second under 30 watchers of everything; the goal is 20 ms | 8.2 to 8.4 ms | 9.5 to 9.9 ms | 2.8 to 3.0 ms |
| the same under 100 | 8.7 to 9.1 ms | 8.7 to 9.8 ms | 15 to 18 ms |
| from a put to its events, under 100 | 8.8 to 9.2 ms | 13.2 to 13.7 ms | 21 to 32 ms |
| puts a second by 256 callers | 31,200 to 36,300, at 148 to 159 µs | 30,200 to 30,900, at 149 to 154 µs | 36,400 to 39,000, at 364 to 390 µs |
| gets a second by 256 callers | 87,600 to 97,500, at 40 to 47 µs | 58,900 to 62,600, at 45 to 54 µs | 73,600 to 77,900, at 155 to 164 µs |
| the median list of 20,000 keys | 76 to 97 ms | 138 to 161 ms | 121 to 133 ms |

With 30 watchers, and the gateways' replica killed (`watchers:30:2000@KILL`), the slowest put took 51 to 66 ms. With it frozen, that was 309 to 320 ms. No put failed or took effect twice, and no stream ended.

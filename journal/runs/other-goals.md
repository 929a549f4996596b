# The other goals

These were not measured on 0.8.0, or since. The last column links to the latest run, of an earlier build. Those of 0.2.0 and before had leases on.
A command that names no program follows `scripts/benchmark`.

| goal | command | when last run |
| --- | --- | --- |
| 650,000 calls a second for 60 s, within the limits | `hold 650000` | [**missed**](../decisions/speed/polls-slices-and-the-pace.md#650000) |
| `many-clients.json` holds 100,000 a second for 60 s | `scenario many-clients` | not measured |
| At 455,000, a killed leader stalls its shard for 100 ms, and a paused one for 400 | `fault kill 455000`, `fault pause 455000` | [met](floors-at-afa70e52.md) |
| In a flood of one kind of call, the others stay within twice their limits | `scripts/floods table_put:300000` | [**missed**](../decisions/speed/polls-slices-and-the-pace.md#floods) |
| The main job with TLS | `scripts/tls-cost` | not measured |
| The cost of a running backup | | [measured](benchmarks-before-e705ede9.md#a-running-backup) |
| Read rounds beside leases | `leases one-shard 28125` | [measured](benchmarks-before-e705ede9.md#read-rounds-and-leases) |
| With 10 million rows and a donor that dies, a shard keeps 80%, and is healthy in 120 s | `catch_up rows=10000000 count=3 patience=120 donor=dies by=bench` | [**missed**](../decisions/replica/what-bounds-a-flood.md) |
| Replay, and a shard of 24 GB | `replay`, `full_shard` | [met, and **missed**](benchmarks-before-e705ede9.md#catching-up-and-a-shard-of-24-gb) |
| Sessions ride out two lost replicas, and 150,000 join in 10 s | `sessions 15000 100000 fault=zone others=12`, `crowd 150000 12` | [met](benchmarks-before-e705ede9.md#sessions) |
| 60,000 sessions make 225,000 calls a second, at a p99 of 10 and 40 ms | `sessions 60000 225000 others=12` | [**missed**](../decisions/speed/the-namespace-at-its-floor.md) |
| The etcd port takes 2,000 puts a second under 30 watchers, at a p99 of 20 ms | `scripts/etcd-speed replicas,gateways,etcd` | [met](benchmarks-before-e705ede9.md#the-etcd-port) |
| A lone read takes 0.25 ms, and a lone write 1 ms | `lone` | [**missed**](benchmarks-up-to-a142a9c6.md#the-main-figure) |
| An idle cluster takes under 0.05 core | `lone` | [met](benchmarks-up-to-a142a9c6.md#older-figures) |
| A hot key serves 1,000,000 reads a second | `hot_key` | [met](benchmarks-up-to-a142a9c6.md#older-figures) |
| The namespace serves 300,000 reads and 50,000 writes a second | `namespace` | [**missed**](benchmarks-up-to-a142a9c6.md#older-figures) |
| A killed leader stalls its shard for 250 ms at most | `fault kill 112000` | [met](benchmarks-up-to-a142a9c6.md#what-the-last-rounds-fixes-cost) |
| A paused or cut-off leader stalls it for 1 s at most | `fault pause 112000`, `fault cut 112000` | [met](benchmarks-up-to-a142a9c6.md#older-figures) |
| Latency is normal 2 s after that | the same | [**missed**](benchmarks-up-to-a142a9c6.md#older-figures) |
| A slow follower does not move the p99 | `slow_follower 77000` | [**moved**, within the limits](benchmarks-up-to-a142a9c6.md#older-figures) |
| Barrier rounds do not grow with reads | `barriers 30000 300000` | [**missed**](benchmarks-up-to-a142a9c6.md#older-figures) |
| A bare log takes 250,000 appends a second at a p99 of 20 ms | `log` | [met](benchmarks-up-to-a142a9c6.md#older-figures) |
| A planned seal stalls 50,000 writes a second for 50 ms at most | `stratum-lab chaos seals-under-fire` | [met](benchmarks-up-to-a142a9c6.md#older-figures) |
| A layer costs 200 ns a command | `cargo bench -p stratum-layers` | [**missed** by sessions](benchmarks-up-to-a142a9c6.md#older-figures) |
| Offered twice its highest rate, it does 80% of that rate | `scripts/overload 400000 --threads 20` | [met](benchmarks-up-to-a142a9c6.md#overload) |
| [Other traffic](../../testing/referee/workloads) has a p99 of 10 ms for reads | `scenario uniform-keys`, and others | [met but for `deploy`](floors-at-afa70e52.md#the-referees-other-workloads) |
| 10,000 of 60,000 sessions hear of a change in 100 ms | `make up`, then `stratum-lab sessions` | [met](benchmarks-up-to-a142a9c6.md#the-namespace) |
| A session takes 20 KB over all five nodes | the same | [**missed**](benchmarks-up-to-a142a9c6.md#the-namespace) |
| 1,000 nodes on one machine start in 60 s, and repair 100 deaths | `stratum-lab fleet --seconds 5 --rate 4000` | [met, but latency **missed**](benchmarks-up-to-a142a9c6.md#a-thousand-nodes-on-one-machine) |

These need several machines. The links have their commands, and [capacity](../../docs/capacity.md) says what follows from them.

| goal | when last run |
| --- | --- |
| 2,250,000 operations a second on 400 servers, at a p99 of 15 and 40 ms | [**missed**](four-hundred-servers-with-gateways.md#the-third-answer), by `scripts/kestrel` |
| 300,000 sessions, of which a third reconnect at once | [**missed**: some expired](benchmarks-up-to-a142a9c6.md#300000-sessions) |
| One shard takes 150 MB/s while a replica catches up | [nearly met for rows of 16 KiB, **missed** for 600 B](benchmarks-up-to-a142a9c6.md#one-shard-at-150-mbs) |
| No promise breaks in thirty minutes of random faults | [met](benchmarks-up-to-a142a9c6.md#thirty-minutes-of-random-faults) |

# The main job and a thousand nodes at 64851bdd

The machine was an otherwise idle virtual one: 32 AMD EPYC cores, 125 GiB, Linux 6.18, one ext4 disk, and a limit of 20,000 files a process.
Settings were the defaults, and data was on the disk. There were three rounds, with no warm-up. Each ran the main job on 97c10ed1, and then all three workloads on 64851bdd.
The referee was that of 64851bdd throughout. These are all the runs. Each passed, and no answer was wrong.

```sh
CARGO_INCREMENTAL=0 cargo build --release --locked --workspace --bin stratum   # at each commit
export STRATUM=path/to/stratum
testing/referee/run load testing/referee/workloads/kestrel.json --up 5 --own-cores 13 --rate 200000 --seconds 30
scripts/benchmark scenario kestrel-small 1000
scripts/benchmark scenario failover 1000
```

We ran these through a wrapper of `scripts/benchmark` that also printed the stalls and failed calls in the referee's report. It set the main job's rate and length in a copy of the workload.

| commit | the program's SHA-256 |
| --- | --- |
| 97c10ed1 | `3628059ae9762f50ce04c302d0912da113603301433091ff9ffa885e0b00261a` |
| 64851bdd | `ed0fd23a0b20050411a12d4538dc0761235863f45f16f4feccd1e777f6506b87` |

## The main job

`kestrel.json` on five nodes, at 200,000 calls a second for 30 s. Each number is one round, and no call failed.

| | 97c10ed1 | 64851bdd |
| --- | --- | --- |
| server cores | 4.39, 4.43, 4.77 | 4.64, 4.50, 4.60 |
| median read, ms | 2.1, 2.2, 2.3 | 2.3, 2.2, 2.3 |
| p99 of reads, ms | 3.6, 3.5, 3.6 | 3.6, 3.6, 3.7 |
| median write, ms | 6.5, 6.6, 6.9 | 6.0, 5.9, 6.0 |
| p99 of writes, ms | 15.5, 14.7, 15.2 | 13.1, 13.0, 13.3 |
| longest stall of reads, ms | 24, 38, 15 | 4, 11, 6 |
| longest stall of writes, ms | 40, 13, 10 | 9, 9, 14 |

Writes were faster in every round. The median of the cores is 4% higher, which is within the range of 97c10ed1's runs. The highest rate was not sought.

## A thousand nodes

97c10ed1 was not run at this size.

| | `kestrel-small`, 10,000 calls a second for 10 s | `failover`, 20,000 for 15 s |
| --- | --- | --- |
| server cores | 8.40, 8.23, 8.55 | 11.53, 11.38, 11.84 |
| median read, ms | 1.1, 1.1, 1.1 | 1.2, 1.2, 1.2 |
| p99 of reads, ms | 3.1, 2.9, 2.9 | 4.4, 3.9, 4.7 |
| median write, ms | 2.5, 2.4, 2.5 | 2.9, 2.8, 2.9 |
| p99 of writes, ms | 7.2, 8.8, 7.3 | 8.3, 7.8, 10.0 |
| longest stall of reads, ms | 11, 11, 7 | 58, 60, 76 |
| longest stall of writes, ms | 19, 16, 12 | 92, 141, 90 |
| failed calls | 0, 0, 0 | 0, 0, 3 |

- The three failed calls, of 299,999, were ZooKeeper writes that lost their connections. The referee killed n8, a sequencer, in each round.
- The stall of 141 ms is longer than any of [the earlier runs](../decisions/cluster/five-replicas.md#a-thousand-nodes). The limit is 500 ms.
- The host withheld 11.0, 8.4 and 4.4 CPU-seconds over the three workloads of 64851bdd's rounds, and 0.2, 0.1 and 0.3 from 97c10ed1's.

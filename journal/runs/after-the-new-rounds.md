# Calls a core after the new rounds, at 9a4144ca

In turn with 97c10ed1, both plain release builds. Only `one-shard.json` reaches its floor.
No run hung, no call failed, and no answer was wrong.

| calls a second for each server core, median of three | 97c10ed1 | 9a4144ca | ratio | ratio of the best runs | floor |
| --- | --- | --- | --- | --- | --- |
| `kestrel.json` at 450,000 | 43,013 | 49,386 | 1.15 | 1.06 | 1.4: missed |
| `many-clients.json` at 50,000 | 8,105 | 8,807 | 1.09 | 1.38 | 1.7: missed |
| `one-shard.json` at 28,125 | 14,537 | 30,855 | 2.12 | 2.37 | 1.6: reached |

On the first two the builds' ranges overlap, so these runs do not establish a gain there.
The floors also ask that a run keep within its limits. In the measured phase, 9a4144ca did so in one run of three on `kestrel.json` (97c10ed1 in none), in none on `many-clients.json` (97c10ed1 in one), and in all on `one-shard.json` (as did 97c10ed1).
On the last two, its reads are slower than 97c10ed1's: the median rose from 1.88 to 2.59 ms, and from 1.05 to 1.63.

## Method

The machine was a virtual one that ran nothing else: 32 AMD EPYC cores, 128 GiB, Linux 6.18, ext4, and a limit of 20,000 files a process.
There were five nodes with default settings, and every answer was checked. The referee and the workloads were those of 9a4144ca throughout.
There were three rounds, and these are all the runs. Each round ran the three workloads on 97c10ed1, and then on 9a4144ca, each on a new cluster.

A copy of each workload had its phase twice, at the rate above: for 1 s to settle, and then for 10 s (`kestrel.json`) or 6 s (the others). The figures are the second phase's.

```sh
CARGO_INCREMENTAL=0 cargo build --release --locked --bin stratum   # at each commit
export STRATUM=path/to/stratum
timeout 50 testing/referee/run load COPY.json --up 5 --own-cores 13 --json report.json   # 35 and 28 s for the others
```

| commit | the program's SHA-256 |
| --- | --- |
| 97c10ed1 | `b93eed3c17a3387de3f9e9898f35d53b337fe98d792ed0b1927c0d5c2edd0f4e` |
| 9a4144ca | `0272d4fe0e5e5dc42111bbe2f05292c6ea21ee91ebae7be380a19a63cbb35703` |

The machine's host had other tenants, and was noisy. In each build's turn of 55 to 76 s, the virtual cores together waited this long for real ones:

| | round 1 | round 2 | round 3 |
| --- | --- | --- | --- |
| 97c10ed1, s | 7.0 | 1.2 | 30.5 |
| 9a4144ca, s | 0.9 | 24.7 | 0.5 |

Each build's best figures for calls a core come from its quietest turn.

## Every run

Times are in ms. Each run achieved its rate. The limits are a p99 of 5 for reads, 20 for writes and 100 for watches, and figures over them are bold.
The last column has the limits missed in the second of settling, which the referee counts too. With those, 9a4144ca passed two runs of nine, and 97c10ed1 four.

### `kestrel.json` at 450,000

| commit | round | cores | calls a core | reads: p50, p99 | writes: p50, p99 | watches: p99 | longest stall: reads, writes | p99 missed while settling |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 97c10ed1 | 1 | 10.46 | 43,013 | 3.23, **15.94** | 9.02, **30.59** | 15.1 | 16, 22 | reads 27.4, writes 38.7 |
| 97c10ed1 | 2 | 8.66 | 51,992 | 2.59, **5.31** | 7.62, 16.89 | 7.9 | 8, 15 | reads 6.4 |
| 97c10ed1 | 3 | 11.11 | 40,495 | 4.25, **17.28** | 11.46, **36.86** | 17.0 | 11, 25 | reads 16.9, writes 37.9 |
| 9a4144ca | 1 | 9.11 | 49,386 | 2.90, **5.47** | 5.76, 13.50 | 6.9 | 12, 11 | reads 12.5 |
| 9a4144ca | 2 | 9.93 | 45,318 | 3.46, **23.68** | 7.29, **35.33** | 15.5 | 13, 15 | reads 6.8 |
| 9a4144ca | 3 | 8.20 | 54,884 | 2.72, 4.51 | 5.38, 12.41 | 6.0 | 7, 16 | reads 6.1 |

In round 2 of 9a4144ca, and in no other measured phase, the referee reported itself `generator-bound`.

### `many-clients.json` at 50,000

| commit | round | cores | calls a core | reads: p50, p99 | writes: p50, p99 | watches: p99 | longest stall: reads, writes | p99 missed while settling |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 97c10ed1 | 1 | 7.46 | 6,705 | 2.22, **8.70** | 6.50, 19.71 | 6.7 | 22, 29 | reads 6.5 |
| 97c10ed1 | 2 | 5.94 | 8,412 | 1.79, 4.67 | 5.50, 14.08 | 4.3 | 13, 17 | |
| 97c10ed1 | 3 | 6.17 | 8,105 | 1.88, **5.09** | 5.76, 15.10 | 4.2 | 18, 21 | |
| 9a4144ca | 1 | 5.68 | 8,807 | 2.59, **7.46** | 5.73, 15.68 | 6.2 | 21, 25 | reads 6.5 |
| 9a4144ca | 2 | 7.24 | 6,906 | 2.78, **9.09** | 6.01, 17.92 | 7.7 | 21, 24 | reads 8.0 |
| 9a4144ca | 3 | 4.29 | 11,648 | 2.46, **5.50** | 5.54, 14.21 | 5.4 | 16, 18 | reads 5.7 |

### `one-shard.json` at 28,125

| commit | round | cores | calls a core | reads: p50, p99 | writes: p50, p99 | longest stall: reads, writes | p99 missed while settling |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 97c10ed1 | 1 | 2.40 | 11,736 | 1.25, 2.48 | 5.05, 9.09 | 5, 9 | |
| 97c10ed1 | 2 | 1.86 | 15,122 | 0.98, 1.97 | 4.35, 7.87 | 4, 8 | |
| 97c10ed1 | 3 | 1.93 | 14,537 | 1.05, 2.14 | 4.48, 7.78 | 3, 8 | |
| 9a4144ca | 1 | 0.91 | 30,855 | 1.63, 3.20 | 4.61, 8.10 | 5, 9 | reads 7.0 |
| 9a4144ca | 2 | 1.24 | 22,746 | 1.90, 3.58 | 5.12, 8.77 | 4, 10 | |
| 9a4144ca | 3 | 0.78 | 35,906 | 1.53, 2.65 | 4.42, 7.68 | 3, 9 | |

## Not measured

The profile-guided build, runs of 60 s (which the main job's floor asks for, and which meet rarer compactions), the highest rates, the medians at 200,000, nodes 2 ms apart, and faults.

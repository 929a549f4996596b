# The floors of speed at bdce6c25

*2027-01-10.* Five nodes with default settings, on a virtual machine of 32 EPYC cores, in turn with 0.8.0 (06c95cc3). No answer was wrong. **The floor for tails is met, and many clients cost what they did. The other six are missed.**
Cells list the runs in order. A star marks a round in which the host withheld CPU, which is counted for the round and not for each workload.

## Guided builds
```sh
export STRATUM=$(scripts/build-guided | tail -n 1)
load() { testing/referee/run load testing/referee/workloads/$1.json --up 5 --own-cores 13 "${@:2}"; }
load kestrel --rate 450000 --seconds 40; load one-shard; load many-clients --rate 50000 --seconds 20
```
Both were built and trained at the same time. Only bdce6c25 has the flag that turns off a faulty compiler pass.

| | 0.8.0 | bdce6c25 | floor |
| --- | --- | --- | --- |
| CPU-seconds withheld | 0, 1, 265* | 1, 74*, 266* | |
| `kestrel.json`: calls a core | 85,700, 76,900, 74,400 | 77,600, 83,500, 63,200 | 1.15 times: **missed**, at 1.01 by the medians |
| p99 of reads; of writes, ms | 4.0, 4.4, failed; 10.8, 11.2, failed | 4.4, 4.1, 56; 11.2, 10.3, 76 | |
| `one-shard.json`: calls a core | 33,100, 36,100, 33,500 | 40,800, 37,000, 31,300 | 1.25 times: **missed**, at 1.10 |
| p99 of reads; of writes | 2.6, 2.5, 2.5; 7.6, 7.4, 7.7 | 3.6, 3.6, 5.8; 12.9, 13.0, 15.0 | |
| `many-clients.json`: calls a core | 13,100, 14,300, 10,700 | 13,400, 10,400, 13,400 | no less: level, but the limits are **missed** in one run of each |
| p99 of reads; of writes | 4.8, 4.2, 23; 13.8, 13.2, 38 | 4.3, 21, 4.3; 13.5, 40, 13.5 | |

In its third run of `kestrel.json`, 0.8.0 failed 1,097,672 calls, with the referee 1.07 s late. No other call failed.

## Plain builds
```sh
load kestrel --rate 650000 --seconds 60; TMPDIR=/dev/shm scripts/benchmark catch_up patience=36
```
This was another such machine. **bdce6c25 has only two runs**, for lack of time.

| | 0.8.0 | bdce6c25 | floor |
| --- | --- | --- | --- |
| CPU-seconds withheld | 61*, 4, 7 | 5, 18* | |
| 650,000: cores | 11.2, 10.1, 10.3 | 10.2, 10.1 | |
| p99 of reads; of writes | 15.8, 5.9, 6.6; 28, 14, 15 | 6.9, 18.6; 15, 245 | 5; 20: **missed** |
| the flood: thousands of puts a second before the fault | 181, 243, 250 | 251, 249 | |
| while the follower was down | 202, 252, 245 | 250, 250 | |
| while it returned | 196, 210, 206 | 232, 228 | 250: **missed** |
| over the whole run | 198, 231, 231 | 244, 240 | |
| healthy after, s | over 36, 30.3, 21.0 | 27.5, over 36 | 30: **missed** in one of two |
| the longest stall, ms | 1,138, 1,061, 1,130 | 1,029, 1,037 | 250: **missed** |
| the largest node's peak, MiB | 2,641, 2,619, 2,554 | 2,696, 2,694 | |

## Tails
[The customer's stand-in for a shared host](../decisions/speed/loops-on-a-shared-host.md) ran plain builds of 0.7.0 and of 24aa2268 in turn, on eight cores of an idle machine. Cells are the reads' p99 in ms.

| scene | 0.7.0 | 24aa2268 | |
| --- | --- | --- | --- |
| quiet | 4, 5.2, 4.3 | 3.4, 4.1, 3.6 | |
| random freezes, and late wakes | 20, 28, 25 | 27, 23, 18 | no clear gain |
| each loop is capped at half a core | 8.1, 7.5, 7.3 | 4.1, 4.6, 3.9 | **0.54**: the floor of 1.0 is met, and the aim of 0.5 nearly |

An incremental build had given 0.90. A series of b0b8f245 gave 5.3, with the referee up to 34 ms late, at a time when compilers were seen on its cores.

## Not run on this build
| | earlier, incremental builds | floor |
| --- | --- | --- |
| [Ten million rows, and a donor that dies](../decisions/speed/the-cheaper-way-back.md) | One run, without its closing checks: healthy in 73 s, at 64% of the puts | 120 s: met. 80%: **missed** |
| [60,000 sessions at 225,000](../decisions/speed/what-a-zookeeper-call-costs.md#renewals-held-up-the-barriers) | 16, 14 and 32 ms, with six gateways and CPU withheld | 10 ms: **missed** |

## What stands in the way
- **`kestrel.json`:** its rounds are as far apart as the limits allow, and [wider gaps broke them](../decisions/speed/patient-rounds.md#what-failed). Most of its packets are ZooKeeper's exchanges.
- **`one-shard.json`:** [the leader has 60% of what is left](../decisions/speed/patient-rounds.md#what-stands-in-the-way-of-twice), mostly in code that runs cold. The gain so far costs each write 3 ms.
- **650,000:** [none of seven tries](../decisions/speed/loops-on-a-shared-host.md#650000-calls-a-second) brought reads under 5 ms. The writes' 245 ms are not traced. The referee was only 0.8 ms late in that run, so they are the servers' or their shared disk's.
- **The flood:** five nodes and the referee [fill the machine, and refusals cost retries](../decisions/speed/the-cheaper-way-back.md#what-stands-in-the-way). The referee was 1,008 ms late in both runs, which it counts as a stall, and dropped 449,000 and 712,000 calls.
  In the slower run the snapshot was installed after 21 s, and playing the log took the rest. With ten million rows, compaction needs 19 cores.
- **Sessions:** the cause is not shown, since the referees were late in every run.

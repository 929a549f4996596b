# The floors of speed at afa70e52, plain and guided

In turn with 97c10ed1. **The guided build does 1.5 times its calls a core on the main job, but no run of any build kept the reads' p99 within 5 ms there, so that floor is not met.** No answer was wrong.

| | 97c10ed1 | plain | guided | floor | guided, against it |
| --- | --- | --- | --- | --- | --- |
| `kestrel.json` at 450,000: calls a core, median of three | 53,700 | 63,500 (1.18) | 78,800 (1.47) | 1.4 times | the ratio, **but not within the limits** |
| 650,000 for 60 s, one run | | | 86,800 a core; p99 13.3 and 108 | within the limits | **missed** |
| `many-clients.json` at 50,000: calls a core, mean of two | 6,800 | 9,900 (1.47) | 12,800 (1.88) | 1.7 times | the ratio, **but not within the limits** |
| `one-shard.json`: the same | 11,900 | 32,100 (2.7) | 37,800 (3.2) | 1.6 times | met, as is the aim of 2.5 |
| median read and write at 200,000, ms, median of three | 2.1; 6.7 | 2.4; 4.3 | 2.4; 4.4 | 2.0; 4.0 | **missed** |
| p99 at 50,000 with 2 ms between nodes, ms | 6.3, 7.1; 25, 26 | 5.5, 6.1; 15, 16 | 5.05, 4.86; 15, 15 | 5; 20 | writes met; reads in one run of two |
| longest stall at 455,000, ms: a killed leader; a paused one | | | 91, 89; 287 | 100; 400 | met, in two runs and one |

## Method
An idle virtual machine with 32 EPYC cores, of which the referee kept 13. Five nodes had default settings, and data on ext4. Each run had a new cluster. `scripts/floors` in 16419861 has every command, and that commit's product code is afa70e52's.
The guided build came from `scripts/build-guided`, in 10 minutes beside the other two builds. It has 3.7 MB of hot code. A proxy on one core delayed the peers' TCP, and that workload had 200,000 rows.

| build | SHA-256 |
| --- | --- |
| 97c10ed1 | `347fc8fde911e01c2ff8e07d3cd929b9aaf770ff88f17411113db9801fe7af75` |
| plain | `7dd3cc736d2e3f513314be2bbacfdfaf7be1e5203db19e60393d75a1a86a8ffa` |
| guided | `a2eaeae05f8ec2c65775098429b2d05e63dc133201466c3a1407a5490e50da6f` |

## Every run
Pairs are p50/p99 in ms. "Withheld" is the CPU-seconds that the host took from the machine in that run. **It was large in most runs of the main job**, and at most 5 in all the short ones.

`kestrel.json` ran at 200,000 for 2 s to settle and then 4 s, and at 450,000 for 60 s. These are in the order that they ran.

| build | withheld | 200,000: cores | reads | writes | 450,000: cores | reads | writes | longest stall | calls that failed |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 97c10ed1 | 26 | 6.31 | 2.53/5.76 | 7.93/17.5 | 8.04 | 2.53/6.53 | 7.39/19.5 | 174 | 0 |
| plain | 68 | 4.61 | 2.42/11.6 | 4.25/18.3 | 7.53 | 3.29/128 | 6.30/145 | 129 | 0 |
| guided | 144 | 2.97 | 2.24/3.89 | 3.87/9.02 | 5.65 | 2.91/failed | 5.38/failed | 1,243 | 288,949 |
| 97c10ed1 | 7 | 4.62 | 2.14/4.13 | 6.62/16.0 | 8.38 | 2.65/5.70 | 7.74/17.4 | 18 | 0 |
| plain | 58 | 4.17 | 2.40/4.13 | 4.32/10.3 | 7.09 | 3.06/676 | 5.76/684 | 636 | 8,362 |
| guided | 710 | 3.75 | 4.48/46.9 | 9.66/60.2 | 6.10 | 918/failed | 926/failed | 1,397 | 2,420,876 |
| 97c10ed1 | 484 | 4.54 | 2.14/3.54 | 6.72/15.2 | 9.47 | 11.5/479 | 25.7/541 | 527 | 0 |
| plain | 38 | 5.14 | 3.04/6.11 | 5.92/14.1 | 6.83 | 3.02/21.9 | 5.76/29.2 | 21 | 0 |
| guided | 5 | 3.76 | 2.43/4.45 | 4.35/10.5 | 5.56 | 2.77/5.31 | 5.09/12.1 | 10 | 0 |

The two quiet runs are the fourth and the last: 53,700 against 80,900 a core, or 1.51 times. The referee itself ran late in the second, third, fifth, sixth and seventh, and drops a call that it is a second late for. We did not keep the reasons for the failures.

**Three runs of the new builds failed calls, and none of 97c10ed1's did, though one of those lost 484 s.** So the new code may bear a starved machine worse. It runs fewer loops, and ZooKeeper's gateways now send their calls to the leader too. These runs cannot tell that from the host's noise. [A repeatable stand-in](../decisions/speed/a-starved-host.md) later found no regression.

At 650,000 the guided build took 7.49 cores, with reads at 3.02/13.3 and writes at 6.21/108. No call failed, the longest stall was 73 ms, and the host withheld 10 s.

The short runs lasted 4 or 5 s, after 1 s to settle, or 3 s for `many-clients.json`. Its watchers arm again as the measured phase begins, which is in its p99.

| workload | build | cores | reads | writes |
| --- | --- | --- | --- | --- |
| 2 ms apart | 97c10ed1 | 3.05, 3.33 | 4.16/6.27, 4.25/7.10 | 10.4/25.3, 10.8/26.1 |
| | plain | 2.95, 3.29 | 3.69/5.47, 3.94/6.08 | 5.66/15.0, 6.14/16.3 |
| | guided | 2.60, 2.72 | 3.60/5.05, 3.57/4.86 | 5.54/15.0, 5.50/14.7 |
| `many-clients.json` | 97c10ed1 | 7.69, 7.10 | 2.30/7.90, 2.14/5.95 | 6.85/20.4, 6.24/16.3 |
| | plain | 5.07, 4.99 | 3.09/13.6, 3.10/10.2 | 7.01/22.3, 6.97/19.1 |
| | guided | 4.00, 3.84 | 2.96/6.72, 2.93/6.78 | 6.46/16.3, 6.46/16.6 |
| `one-shard.json` | 97c10ed1 | 2.41, 2.30 | 1.14/2.45, 1.05/2.48 | 4.86/8.32, 4.67/8.57 |
| | plain | 0.98, 0.79 | 1.62/2.85, 1.51/2.58 | 4.64/9.34, 4.45/8.10 |
| | guided | 0.74, 0.75 | 1.50/2.64, 1.50/2.59 | 4.45/7.81, 4.48/8.00 |

Light loads' reads are still slower than 97c10ed1's, by 0.4 and 0.7 ms. In the two kills 136 and 88 calls failed, and in the pause 21. On a smaller run such failures were all ZooKeeper writes whose connections were lost.

## The referee's other workloads
Each ran once at its own rates, at b3eefb41 with every switch off, which is about 753d9c29. They were not run again on this build.

| outcome | workloads, with the reads' p99 in ms. The limit is 10. |
| --- | --- |
| passed | `brownout` 4.7, `bursts-after-silence` 4.9, `contended-counters` 4.4, `contended-locks` 6.1, `herd-on-one-node` 9.7, `large-among-small` 6.8, `manifests-among-rows` 6.5, `megabyte-rows` 8.0, `morning-after-idle` 6.7, `push-of-configuration` 5.1, `uniform-keys` 4.2, `write-heavy` 8.4 |
| has no limits | `inserts-and-scans` 7.4 |
| **missed** | `deploy` 30, and 45 for writes, while sessions reconnect |

## What stands between this and the roofline
The guided build takes 12.4 µs a call at 450,000. The roofline is about 5.5, with no flushes. We have no profile of this build, so these are from [the one before it](../decisions/speed/fewer-loops-and-honest-gaps.md#where-the-cpu-goes), which had 15.6.

| | µs | the roofline's | why |
| --- | --- | --- | --- |
| rounds, loops and the log's files | 4.9 | 2.4 | All their code runs cold after each nap. Fewer rounds cost latency, and the p99 has no room. |
| ZooKeeper's exchanges | 3.4 | 2.0 | The kernel alone takes the 2.0. |
| table calls and their sockets | 3.5 | 1.0 | Each row is copied three times, and checked once. |
| apply on five replicas, proposing and flushes | 3.8 | 0.2 | The roofline has one lookup. Every replica decodes, runs the layers and keeps the session's answer. |

The aim of 2.2 times is 8.5 µs. We think that it needs followers that keep the log but do not apply it, or reads with no round.

## Not measured
Third runs of the short workloads, more of the peak, rates above it, floods of one kind, bursts with the new rule for loops, and TLS. The time ran out.

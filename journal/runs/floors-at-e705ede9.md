# The floors of speed at e705ede9

In turn with 97c10ed1, by [the same method](floors-at-afa70e52.md#method). `scripts/floors` in 51b8fd62 has every command. We touched 80 GB of the machine's memory first, so that its host would not supply pages during a run.

**In the first round, which was quiet, the guided build met three floors: 1.47 times the calls a core on the main job, 1.71 on many clients, both within the limits, and the medians at 200,000. The other two rounds did not repeat that.**
By the medians of three it did 1.10 and 1.75 times, outside the limits. No call failed, and no answer was wrong.

| load | build | CPU-seconds withheld | cores | reads' p50/p99, ms | writes' |
| --- | --- | --- | --- | --- | --- |
| `kestrel.json`, 450,000 | 97c10ed1 | 0, 0, 272 | 7.28, 7.82, 10.95 | 2.37/3.87, 2.46/4.19, 6.69/54.8 | 7.01/16.0, 7.26/15.7, 15.9/84.0 |
| | plain, for 30 s | 0, 39, 44 | 6.74, 8.32, 9.04 | 2.43/4.22, 3.13/59.7, 3.94/58.1 | 4.96/10.6, 6.75/66.1, 8.57/62.7 |
| | guided | 3, 121, 8 | 4.94, 7.10, 7.29 | 2.25/3.79, 3.90/54.0, 2.94/53.5 | 4.38/9.60, 8.38/68.6, 6.24/58.1 |
| the same runs, 200,000 | 97c10ed1 | | 5.11, 5.49, 8.02 | 2.14/3.49, 2.24/3.92, 3.07/7.29 | 6.75/15.1, 7.13/15.4, 9.79/21.5 |
| | plain | | 4.16, 4.43, 6.02 | 2.03/3.09, 2.14/3.41, 2.81/5.86 | 4.01/9.02, 4.32/9.47, 6.53/15.0 |
| | guided | | 3.35, 3.54, 4.08 | 1.85/2.93, 1.96/3.17, 2.11/3.55 | 3.66/8.51, 4.06/9.98, 4.45/9.79 |
| `many-clients.json`, 50,000 | 97c10ed1 | 1, 52, 29 | 6.10, 8.35, 8.03 | 1.90/4.64, 2.54/29.2, 2.48/10.6 | 5.70/14.5, 7.58/67.6, 7.55/26.1 |
| | plain, for 10 s | 0, 19, 1 | 4.09, 6.65, 5.69 | 2.27/4.86, 3.25/12.0, 2.69/6.24 | 5.95/14.1, 7.93/23.3, 6.85/17.4 |
| | guided | 0, 5, 6 | 3.56, 4.59, 5.51 | 2.13/4.29, 2.45/10.6, 2.72/6.94 | 5.63/13.3, 6.46/20.6, 6.97/17.5 |
| `one-shard.json` | 97c10ed1 | 0, 1 | 3.83, 3.73 | 1.55/3.71, 1.81/4.70 | 6.37/12.2, 7.13/17.7 |
| | plain | 0, 2 | 1.54, 1.63 | 1.94/4.16, 2.06/4.58 | 5.44/11.6, 5.57/10.8 |
| | guided | 0, 0 | 1.10, 0.89 | 1.70/3.33, 1.51/43.0 | 4.96/8.32, 4.64/45.1 |
| 2 ms apart, 50,000 | 97c10ed1 | 0, 0 | 4.08, 3.59 | 4.51/7.23, 4.32/13.3 | 11.7/28.3, 11.0/36.4 |
| | guided | 0 | 3.37 | 3.38/19.8 | 5.44/31.6 |

The machine slowed as it went: 97c10ed1's own cores rose by half, and a run of `one-shard.json` took 17 to 26 s for 4 s of load. In all five slow runs of the main job the referee was the bound too.
**But withheld CPU does not explain every miss.** The guided build's last run of the main job lost only 8 s, and its two short runs with long tails lost none. We did not trace those.

The time ran out before the peak, failovers, floods, TLS, the real ZooKeeper and etcd, sessions, catching up and the other workloads.

## Three more rounds
The main job alone, for 60 s, on another machine of that kind. The guided build was of 2244821d, whose product code is the release's. Its memory was not touched first.

| build, in turn | CPU-seconds withheld | calls a core | reads' p50/p99, ms | writes' | failed |
| --- | --- | --- | --- | --- | --- |
| 97c10ed1 | 0 | 59,600 | 2.43/4.99 | 7.26/16.1 | 0 |
| guided | 3 | 80,200 | 2.40/5.60 | 4.86/11.7 | 0 |
| 97c10ed1 | 357 | 43,500 | 5.12/17.5 | 13.0/35.6 | 0 |
| guided | 498 | 71,100 | 15.0/301 | 23.3/240 | 4,927 |
| 97c10ed1 | 389 | 42,200 | 5.66/18.6 | 14.1/36.9 | 0 |
| guided | 388 | 68,900 | 5.66/113 | 12.1/132 | 0 |

The quiet round gave 1.35 times, outside the read limit. In the other two the referee was at its limit too, and the failures were its drops of calls.

**So the new code does seem to bear a starved host worse.** In the last round both builds lost the same CPU, and its read p99 was six times as long. Our stand-in for such a host had shown no clear difference,
but its mildest scene had pointed the same way. We guess that with fewer loops each one that is stopped holds up more calls. That was not tried.

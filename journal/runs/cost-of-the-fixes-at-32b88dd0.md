# What the fixes of 0.9.0 cost, at 32b88dd0

Plain builds of 06c95cc3 and of 32b88dd0 ran in turn, three times each, on one virtual machine of 32 cores. Its host was not quiet.
**No answer was wrong, no call failed, and all six backups verified. The CPU is the same. Every run of both builds missed the reads' limit of 5 ms.**

Five nodes on 19 cores had a backup running, and the referee had the other 13. Then a second cluster, with no backup, had the second load.

```sh
testing/referee/run load testing/referee/workloads/kestrel.json --cluster DIR/cluster.json --rate 450000 --seconds 40
testing/referee/run load testing/referee/workloads/many-clients.json --up 5 --own-cores 13 --rate 50000 --seconds 20
```

| build, in turn | CPU-seconds withheld | main job: cores | reads' p50/p99, ms | writes' | many clients: cores | reads' | writes' |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 06c95cc3 | 23 | 8.52 | 3.1/14.3 | 6.6/24.6 | 4.59 | 2.5/5.4 | 6.4/15.6 |
| 32b88dd0 | 169 | 7.95 | 3.3/153 | 7.7/185 | 6.34 | 5.7/42.2 | 11.9/66.0 |
| 06c95cc3 | 116 | 8.16 | 4.9/81.4 | 11.3/88.6 | 4.65 | 2.5/5.6 | 6.5/16.0 |
| 32b88dd0 | 10 | 8.01 | 3.0/7.4 | 6.3/14.8 | 4.50 | 2.4/44.3 | 6.2/56.6 |
| 06c95cc3 | 91 | 7.98 | 3.8/42.5 | 8.7/52.0 | 5.17 | 2.6/5.8 | 6.7/16.6 |
| 32b88dd0 | 10 | 7.96 | 3.0/10.0 | 6.7/32.4 | 4.46 | 2.4/5.4 | 6.3/15.4 |

The main job's tails follow the CPU that was withheld, so they do not compare.

**The fourth row may be a regression.** With many clients, the new build's read p99 was 44 ms on a quiet host, where the old one's never passed 5.8. No timeline was kept, so we cannot tell a stall of the host or the disk from one of the new stream.

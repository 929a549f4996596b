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

## It did not repeat
On a quiet host, e864ecb3 and 06c95cc3 ran that second load in turn, six times each. **So the new stream costs 2%, and 0.2 ms at the p99.** We take the 44 ms for a stall of that host.

| build | cores | reads' p99, ms | longest read, ms |
| --- | --- | --- | --- |
| 06c95cc3 | 4.52, 4.24, 4.32, 4.19, 4.23, 4.38 | 5.8, 4.9, 4.9, 4.8, 5.0, 5.1 | 54, 12, 12, 11, 14, 17 |
| e864ecb3 | 4.45, 4.38, 4.36, 4.22, 4.46, 4.61 | 5.1, 5.1, 5.1, 4.9, 5.3, 5.4 | 12, 12, 13, 16, 16, 16 |

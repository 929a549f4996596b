# The main figure at c344557a

*2027-01-08.* The method was [as before](main-figure-at-7116dfb4.md), with three builds in turn. The first version's search began at 30,000. Every answer was right.
One product change came later: e26df656 sets the loops' alarm differently.

| build | a second | cores | a core |
| --- | --- | --- | --- |
| a142a9c6 | 382,701 | 8.51 | 44,948 |
| e05a1f4 | 45,303 | 3.75 | 12,075 |
| c344557a | 417,546 | 7.37 | 56,637 |
| a142a9c6 | 417,339 | 9.10 | 45,850 |
| e05a1f4 | 43,418 | 4.08 | 10,645 |
| c344557a | 465,882 | 7.16 | 65,037 |
| a142a9c6 | cut off after 170 s, while the host withheld 550 CPU-seconds | | |
| e05a1f4 | 36,849 | 3.77 | 9,778 |
| c344557a | 463,586 | 7.74 | 59,900 |

Against a142a9c6 that is 1.16 times the rate, and 1.32 times for each core, by medians. The floors are 1.5 and 2. Against e05a1f4 it is 10.7 and 5.6 times.

**The search finds a sixth less than [at 91d6ee70](main-figure-at-91d6ee70.md)**, on a machine where a142a9c6 found more. So it is probably a regression, though those two builds did not run in turn.
Yet this build held 500,000 for 60 s, once, with a p99 of 4.8 ms for reads and 14.5 for writes. We suspect [counting loops by their CPU time](../decisions/speed/loops-by-cpu-time.md),
whose trials handled a step in the load worse. That was not traced.

It gained where nothing is batched. Each is one search, with no run of a142a9c6 beside it:

| workload | a second | cores | a core |
| --- | --- | --- | --- |
| `many-clients.json`, from 80,000 | 113,751 | 7.69 | 14,797 |
| `kestrel.json --protocol zookeeper`, from 20,000, while the host withheld 83 CPU-seconds | 58,427 | 4.61 | 12,667 |

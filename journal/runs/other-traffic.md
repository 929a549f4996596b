# Other traffic

*2027-01-08.* Each workload of `testing/referee/workloads` that has no faults, against twice the main job's limits: a p99 of 10 ms for reads and 40 for writes, in every phase.
Five nodes had 19 cores and one ext4 disk of an idle virtual machine. Files written for 225,000 ops/s ran at 195,000, which is half of peak, and the rest at their own rates.
The referee checked every answer and found none wrong, but its closing read-back and comparison of replicas were left out.

A cell is **one run**, with the worst phase's p99 of reads and of writes, in ms. Misses are bold. A star marks a run in which the host first had to supply the memory.
29b9ea26 has [the changes for cold rows](../decisions/speed/beyond-the-cache.md) and the new queues, but not the later changes to loops and timers.

| | a3b352b3 | 29b9ea26 |
| --- | --- | --- |
| `other-mixes` | see below | **112, 236**\* |
| `deploy` | **25**, 36 | **12.4**, 25 |
| `write-heavy` | 9.2, 21\*; 6.0, 18 | **10.5**, 24 |
| `contended-locks` | | 6.5, **41** |
| `bursts-after-silence` | | 5.3, 14 |
| `brownout` | **24, 46**\* | 7.1, 15 |
| `push-of-configuration` | | 4.8, 10 |
| `contended-counters` | | 3.7, 9 |
| `moving-hot-set` | | 3.9, 12 |
| `large-among-small` | | 6.4, 13 |
| `megabyte-rows` | | 7.2, 12 |
| `uniform-keys` | | 4.0, 13 |
| `moving-contention`, new | **11.1**, 31 | 7.0, 26 |
| `push-of-large-rows`, new | 7.5, 13 | 7.9, 13 |
| `rebuild`, new, at 1.2 times its rates | 6.0, 14 | 6.2, 14, at a2a6e156 |

The three new files were tried before any tuning, and nothing was changed for them. `rebuild` ran faster so that the referee took a second loop: one could not check its scans in time.
`deploy` misses only in the second in which 2,000 sessions reconnect. `write-heavy` missed in its first second, and we did not find out whether that is a regression or noise.
`many-clients`, `flood` and `overload` were not run.

## `other-mixes` still misses
Each cell has the two p99s, and then server cores.

| build, and seconds a phase | scans among inserts | conditional writes | cold gets | watchers |
| --- | --- | --- | --- | --- |
| a3b352b3, 5\* | 224, 109; 11.9 | 565, 71; 13.7 | 25, 27; 11.3 | 15, 21; 8.5 |
| a3b352b3, 5 | 32, 250; 8.3 | 438, 4,358; 9.6 | 520, 2,007; 10.9 | 21, 26; 7.4 |
| a2a6e156, before compaction gave way, 7\* | 11, 23; 7.9 | 85, 196; 9.5 | 7.4, 15; 5.9 | 34, 40; 7.0 |
| a2a6e156, 7 | 11, 58; 6.5 | calls failed; 7.7 | 1,376, 1,311; 6.1 | 17, 303; 7.2 |
| 29b9ea26, 15\* | 13, 33; 7.9 | 112, 236; 10.8 | 14, 18; 6.1 | 5.7, 11; 4.4 |
| a3b352b3 with 8 GiB for its stores, 5 | 5.8, 100; 4.0 | 7.1, 23; 5.2 | 3.4, 15; 2.8 | 3.5, 8; 2.6 |

- In the second and fourth rows, writes were slow while most cores were idle. We take it that the disk had slowed, which is why compaction now gives way. No later run met such a disk, so that gain is not shown.
- At 29b9ea26 the second phase refused calls for three seconds, and then recovered by itself to a read p99 of 9 to 31 ms. The five nodes wrote 530 to 760 MB/s to their one disk then,
  of which compaction had 130 to 290. They had 2.9 to 3.4 GiB each, so the largest may have begun to purge again.
- Next we would try: fetching the next batch's cold rows while this one is applied, and letting the trim service count the drains that a full buffer makes, since it now flushes a small file after each.

## Expiry and the sweeps stay off the jobs layer
a142a9c6's logs have entries that expire rows, and that sweep a split or a dataset's locks, by ranges. Those must replay as they did. A job would thus come beside each, and delete no code.

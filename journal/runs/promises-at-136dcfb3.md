# The promises under load, at c0048f6c and 136dcfb3

*2027-01-10.* An independent tester (a model) recorded clients of all three databases while nodes failed, beside `stratum bench` and a running backup.
**No acknowledged write was lost, and no wrong answer was given.** Six runs were at c0048f6c. The repetition at 136dcfb3 was only two runs of 45 s, side by side on eight cores.

## The runs
Each ended with a read of everything, `/v1/verify`, restores that were compared with the record, and the check of the record.
Rates are `bench`'s answered calls a second, 89% of them reads, averaged over the outages too. Other work crowded the machine, so **no run held 200,000**. Data was in memory file systems.

| build | arguments | offered | mean | median | recorded calls | faults | restores |
| --- | --- | --- | --- | --- | --- | --- | --- |
| c0048f6c | `501 5 90` | 200,000 | 120,000 | 102,000 | 73,595 | 11 | 3 |
| c0048f6c | `502 5 120 tls` | 200,000 | 65,000 | 53,000 | 79,232 | 17 | 5 |
| 97c10ed1 to c0048f6c | `503 5 150 upgrade` | 200,000 | 110,000 | 56,000 | 111,033 | 19 | 6 |
| c0048f6c | `504 5 120 small`, `BULK=1` | 200,000 | 11,000 | 10,000 | 26,720 | 3 | 5 |
| c0048f6c | `505 7 120 disks aimed` | 200,000 | 171,000 | 166,000 | 71,955 | 10 | 6 |
| 97c10ed1 to c0048f6c | `506 5 70 upgrade calm whole` | 100,000 | 100,000 | 100,000 | 87,022 | 0 | 5 |
| 136dcfb3 | `507 5 45 aimed` | 200,000 | 173,000 | 176,000 | 35,484 | 4 | 2 |
| 136dcfb3 | `508 5 45 tls` | 50,000 | 47,000 | 50,000 | 30,355 | 6 | 2 |

The first six had 60 faults: 14 pauses, 11 reboots, 10 cuts, 10 kills, 7 empty disks, 5 old disks and 3 SIGTERMs. Beside them were 28 splits, 39 seals and 5 moves, and `bench` checked 70 million answers.
The last two had 10: 3 old disks, 2 pauses, 2 cuts, a kill, a reboot and an empty disk, with 11 splits, 4 seals and 12 million answers of `bench`.

`small` is 240 MB of rows with `store_memory_mib = 32`. `disks` gives each node an ext4, which a reboot shuts down unflushed; that run drew one such reboot. `calm whole` has no faults and no splits.

## The verdicts
"Held" means in these runs. The upgrade, moves, rows beyond memory and the power cut were checked only at c0048f6c.

| promise | verdict |
| --- | --- |
| 1. An acknowledged write is saved, and a refused one never shows | held |
| 2. Reads are linearizable, and a transaction is seen whole | held for each partition, each znode and the key-value store. Order between them is not judged |
| 3. Every replica applies the same entries | held, by `/v1/verify` and the nodes' logs |
| 4. A retry takes effect at most once | held |
| 5. Without a majority, writes are refused and nothing is lost | nothing was lost. The refusal itself is not judged |
| 6. An old or empty disk catches up before it votes or answers | held, as far as clients can see |
| 7. Trouble stays where it starts | not judged, but that all nodes were healthy again within 100 s whenever that was awaited |
| Watches and feeds have no gap or repeat, and indexes miss no row | held |
| No TTL, lease or session ends early | held, with right clocks |
| A session's requests keep their order, and it ends whole | held |
| A lock has one holder, and no lower fencing token writes after a higher | held |
| A restore point has every write that was acknowledged before one of its own was sent, and is at most 2 s before its label | held. `bench`'s table was not compared |
| Versions go on growing after a restore | held for tables |
| A rolling upgrade leaves no hole in a backup | held in the calm run. The other had holes of 15 and 31 s around splits before format 8, which the guide admits |
| A shard moves while it serves | held |
| Wrong clocks, read leases, damaged data, full or hung disks, failed syncs, `resume`, `recover`, relayed logs, rights, S3, and the brief's rates and sizes | not judged |

With rows beyond memory and `bench` overloading the cluster, the wait for health after two old disks took about 75 s, during six splits. A node there took up to 2.1 GB. Both are like [known issues](../../docs/known-issues.md).

## The commands
The recorder is the witness that checked 97c10ed1. It is not in this repository. It was given TLS, `bench`, and restore points.
A point is held to one instant between the sending of its last write and its label, where a moment was held to 10 ms. The checker caught 24 of 24 forgeries of the first record. The rule for points has no forgery of its own, and no second reader.

```sh
LOCKS=1 RATE=200000 trial.py SEED NODES SECONDS MODES only=kill,term,pause,cut,reboot,wipe,old_disk
stratum bench --rate $RATE --keys 100000 --value-bytes 200    # which it runs; with `small`, --keys 400000 --zipf 0.5
```

Seeds 505, 507 and 508 left out `term`. Seed 505 added `hang` and `resume`, and drew neither.

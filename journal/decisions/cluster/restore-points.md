# Restore points in place of moments

**The problem.** A restore cut each shard at a time, by the stamps of its entries. Four rounds of fixes each added a kind of note to the archive
(`forks/`, `leads/`, `doubts/`, `heads/`, `looks/`, `moments/`, `ends/`), and five known bugs were still of that one kind. Two gave wrong answers. Each write also had to wait for a poll of
the clocks, only so that a backup could trust its stamp.

**The choice.** A point is what a power cut at one instant could have left. [The architecture](../../../docs/architecture.md#restore-points) has the four steps. No other design was built.

| option | why not |
| --- | --- |
| markers in each log (Chandy and Lamport) | Clients talk outside the cluster, so a write after one shard's marker can cause a write before another's. The model's `CutAtHigh` is that. |
| stopping all writes for the instant | It is right, and the slowest node's silence becomes everybody's. Asking costs a round trip, and a node gives up after 0.1 s. |
| hybrid logical clocks | Clients would have to carry them, and ZooKeeper's and etcd's do not. They were the fallback if points had cost too much. |

## The models
`testing/models/src/points` checks the four steps, in five scenes of 19,000 to 1,000,000 states, and each of 12 weakenings breaks a promise. `archive.rs` checks labels, a split, a drop and
pruning, in 116,000 and 729,000 states, with 8 weakenings. Neither has two takers, `--allow-behind`, or a recovery. The first gap is where the simulation found a bug.

## What it costs
On one quiet machine of 32 cores, with nodes as processes, and data and the archive in memory. The first three rows are one run each.

| | points | writes had to ask for | goal |
| --- | --- | --- | --- |
| 25 nodes, 81 shards, 40,000 puts a second | 40 of 40 whole, a second apart | 8.9 ms | 90% whole |
| 1,000 nodes, 201 shards, 2,000 calls a second | 50 of 50 whole, a second apart | 12 ms | one in 10 s |
| the first, at a tenth of the rate, on eight cores of an overloaded machine | 24 of 24 whole in 40 s, at most 3.8 s apart | 78 ms | |
| five nodes, `kestrel.json` at 225,000 a second, three runs | 75 of 75 whole | 5.7 to 6.5 ms | |

| `kestrel.json` for 25 s, in turn | reads' p99, ms | writes' p99, ms | servers' cores |
| --- | --- | --- | --- |
| no backup | 4.32, 4.25, 4.05 | 12.29, 12.29, 12.10 | 4.2, 4.2, 4.1 |
| with a backup | 4.38, 4.67, 4.80 | 11.97, 12.99, 12.93 | 4.3, 4.5, 4.7 |

The goal was under a tenth more. By the medians, writes have 5% more and reads 9.9%, so that is met with nothing to spare, and the worst pair has 19%. I did not find how much of it is
points and how much is shipping the log. Reads never ask, so I suspect the shipping. No snapshot was taken during those runs.

So points are taken each second, and rest for twenty times as long as writes had to ask, up to 4 s. No other rate was tried.

## What differs from the first design, and why
- **The layer is the lowest, and not beside `time`.** A cut reads stamps from the log, and a user's layer below it could have compressed them away. So leases' entries ask too, and the rule has no exception.
- **Points are stored in batches, one for each round of shipping.** One object a point is 600,000 names a week, which S3 lists in 600 calls. The map is stored only when it changes.
  The price is that a taker which dies loses up to a round's points.
- **The reader decides what is whole.** I first had shards confirm their shipments to the taker. That needed a deadline, and a slow archive would have lost points that were whole a minute later.
  `end` is all that is left of it: it tells a lost shipment from a late one.
- **An idle cluster is still alerted each second.** Else its first write would have no point for ten. If no position has moved, the taker reads no map and has nothing cut.
- **The taker finishes or leaves out a split,** so that a restore knows its shards before it builds any. For that, a fork leaves a row with its position, which a child also inherits, and ships as its `origin`.
- **A new shard is shipped from its first entry,** so a new table or instance needs no snapshot. At first every untrimmed log was. Then the first `backup wait` returned before any snapshot, and shipped an old log for nothing.
- **The taker prunes, and not each shard,** since a parent must keep its fork for a child with no snapshot.

## Wrong guesses
- **I numbered points when they were stored.** A former taker's points then landed late with higher numbers than its successor's, and "the latest" would have been an old one. One seed in about 100 showed it, as a time that the clocks had passed twice.
  Numbers are now reserved before a point, and kept only if no other node has reserved any by its end.
- **`backup list` joined batches by their names alone,** and so promised times between two whole points that were too far apart. It now trusts names only where they prove it.
- **I meant to make an earlier release refuse the whole archive,** since it would take the last moment for the latest. That broke the promise that it restores what it saved. Now only one shard's head is in the new format.
- **I forgot the earlier release's `backup wait` against an upgraded cluster.** It prints a time of its own choice, and the restore then asked. `upgraded_backup` found that. Such a time is now noted as a name of its point.
- **I let drops within a second share one point,** since each stores the whole map. A tester lost a row that way. Now that is so only past 1,000 tables.
- **A child is shipped at once, and its parent was only at the next round.** With the parent lost in between, `verify --allow-behind` called a point sound that could not be restored. It is refused now, and a new shard brings the round forward.
- **A moment's restore reads one shipment more than it needs.** After the change to points, that could hold later writes with earlier times. It no longer goes past the last dated round.

## What is worse than before
- `--at` is right to a second, where it was right to a millisecond.
- An outage of the MetaStore or of any shard that outlasts the gap's bound has no whole point. Moments of an outage could be restored once it had ended.
- One unusable archive setting on the MetaStore's leader stops all points, where it stopped one shard.
- The old writers stay for this release, so there is more code.

# Catching up without a throttle

It goes on from [catching up as a pipeline](catching-up-as-a-pipeline.md). The throttle is deleted. **The floors are not shown:** the one session on an idle machine [gave no figures](#the-idle-machine).

Code: `replica/layers/src/checksum/{whole,pace}.rs`, `replica/services/src/snapshot/transfer.rs`, `replica/store/src/rocks/verify.rs` and `replica/store/src/buffered/created.rs`.
The figures are from `scripts/benchmark catch_up`, `replay` and `verify`.

## The problem
A follower that returned to 250,000 puts a second of 600 B had its shard throttled. Without that, and with ten million rows and a donor that died, it was not healthy in 120 s.
The floors were 90% of the rate and 30 s with two million rows, 80% and 120 s with ten million, and a replay of 300,000 puts a second.

## Where the time goes
All runs here had three nodes on 13 cores that other work shared, with data in memory. The machine's load average was 45 to 155, and the shard took 90,000 to 195,000 puts a second. Each is one run.

| seconds, for two million rows at 190,000 a second, with the new digest and no throttle | | the limit |
| --- | --- | --- |
| start, play its own trimmed records, and wait for the donor's checkpoint | 3.2 | 1 |
| copy and check 2.9 GB, beside the audit | 8.7 | 3, at the pace's 1,000 MiB/s |
| seven rounds, of 938 to 41 MB | 7.6 | 2 |
| load, and play the rest | 6.1 | 2 |
| in all, while the shard kept 84% of what it took before | 25.6 | 8 |

- **The copy** runs at the pace's floor, four times the log's growth, whenever the machines are short of cores.
- **The audit** costs 1.5 µs a row on a quiet store, and about 4 µs under a flood, whose unmerged files hold old versions. Its profile is flat: hashing is a quarter, and the look into the write buffer a sixth.
- **Each round was 0.6 to 0.8 of the one before**, after the first two. Probably the donor's flush is the largest part: a drain takes about 0.4 of the time in which its rows were written.
- **A new store plays more slowly than a warm one**, just when it must be faster. Every key is new to its buffer, and to order those was a tenth of apply. Looking for cold rows decodes each command twice.

## What changed

| change | its own gain |
| --- | --- |
| The digest is a sum over rows, made on half of the cores, up to eight | verifying 1.3 GB took 1.7 s on 13 cores, where it took 3.7 to 4.2 s on four. That is one core for each replica before, and about two after. It costs a tenth more CPU |
| A digest does not rest while the log outruns half of its speed | **not measured.** Its view makes compactions keep each replaced row, for two minutes on a leader with ten million rows (*arithmetic*) |
| The donor flushes the next round while the last is fetched and checked | rounds of 271, 149, 85, 75 and 33 MB took 3.1 s. The machine was too busy for a comparison |
| An increment is checked by ranges of keys, on up to eight threads | **not measured** by itself; 271 MB took 0.4 s |
| Another thread orders a large write's new keys | the tree left apply's profile; the rate was **not measured** |
| Rounds that wait for the audit are spaced by bytes | **not measured.** On 400 servers they were 2 s and 2 MB each, and twenty of them were followed by a round of 39 s |

With the last build that was timed, a million rows were healthy after 17.0 and 22.9 s. The shard kept 82% and 49% of its rate, but the second stayed as slow afterwards, so other work decided it.
Before any change, two million rows were not healthy in 45 s, in a run that filled its 24 GB. With only the first row above they took 41.2 and 25.6 s. None of these is a fair comparison.

`full_disk_in_catch_up.py` passes: the receiver's disk and the donor's each fill in the first copy and in a later round, and no write is lost.

## The idle machine
A release build of 73cbc103 ran on 32 idle cores, and **every cluster stopped serving or failed its load under a flood of puts**. One had no fault at all, and failed while it was filled.
`catch_up_at_saturation` had 73 s without a commit, and no majority of the MetaStore. No node's log was kept, which was the driver's mistake.
[The write round's benchmark](../speed/the-write-round.md) on that machine failed in its preload too, on a build that had none of these changes. The cause was [a miscompiled flag](../../bugs/testing/miscompiled-flag-silenced-nodes.md).

## Options not taken
- *Divide the digest at the store's files, and keep one hash in order.* It needs no new format, but each reader would hold its rows until its turn.
- *Divide at files' first keys.* A store that was just filled has only unmerged files, which all begin alike. Halving between the next key and the last needs only one backward seek.
- *Lend rows to the digest without a copy.* The profile allows a fifth at most.
- *Play the log as soon as rounds shrink slowly.* It is about as quick while the player has half of its time to spare, but on a saturated shard it ends in a second snapshot.
- *Fetch while the replica plays its own trimmed records.* It would save about 2 s, but the replica cannot tell whether those records reach the trim point.

## Wrong guesses
- That the audit's 36 s for 1.2 GB was still so. Since it stopped resting on a quiet shard, it took 4 s.
- That loading a new store was slow, since it took 1.4 s. Its profile had under 0.3 s of work, and the rest was the busy machine.

## What is left
- The floors, on an idle machine. `catch_up_at_saturation` stays open until it has passed there.
- A replica that fetches because it does not gain gives that transfer up if the log is trimmed past it meanwhile, and begins again.
- On 400 servers one store stayed locked for nine minutes after a full disk, until its node restarted. About sixty such failures on three nodes did not repeat it.
- **Splitting by ranges is not built.** `delete_file_in_range` and compaction filters ignore RocksDB's snapshots, which audits and backups hold, so it needs range tombstones in the write buffer too.

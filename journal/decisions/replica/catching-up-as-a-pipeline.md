Replaced in part by [catching up without a throttle](catching-up-without-a-throttle.md).

# Catching up as a pipeline

It goes on from [catching up in rounds](catching-up-in-rounds.md). It did not meet its aim, and [a later entry](catching-up-without-a-throttle.md) deletes the throttle.

Code: `replica/services/src/snapshot/transfer.rs`, `replica/store/src/rocks/verify.rs`, `replica/stack/src/replica/read_ahead.rs`, and `wide_fetch.rs` and `backfill.rs` in `log/loglets/src/copies`.

## The problem
Neither way back outran 150 MB/s. A transfer's copy, audit, checks and ingestion took turns, at 160 to 220 MB/s in all. The log was played from peers at 190,000 puts a second,
and a shard took 56 to 62% of its rate meanwhile. The aim was 90% and 30 s with two million rows, 80% and 120 s with ten million and a donor that dies, and a replay of 300,000 a second.

## Playing the log
Three nodes, a million rows of 600 B, and a follower that has missed two million puts. One run each, on eight cores of a busy machine. Each row adds to the one before.

| change | thousands applied a second | puts a second, until it is healthy |
| --- | --- | --- |
| 97c10ed1, three runs on another day | | 187,000 to 190,000 |
| the player reads ahead, 1 MiB at a time | 167 to 250 | 183,000 |
| and 4 MiB at a time, in parts that are fetched at once | 243 to 362 | 189,000 |
| and backfill fetches while it stores, at up to 512 MiB/s | 50 to 301, on a busier machine | 218,000 |

A node is healthy only once it has its copies of the log. So the second change showed nothing until the third: 128 MiB/s is 194,000 puts a second.

With all three, on 32 cores of its own (16f1bcb3): **231,000, 294,000 and 381,000** a second. The host withheld CPU during the first two benchmarks, and none during the third.
Apply is now the limit, at 2.7 µs a put on the busy machine. There, clearing fresh pages was 13 to 28% of the node's time.

## The transfer
The gain of each of these was **not measured** by itself.

- Rounds go on during the donor's audit, two seconds apart. Nothing is installed before the audit has passed.
- Files are checked on up to four threads: a checkpoint by ranges of keys, and an increment by files. Every check stays. An increment's rows are now all read, even those that a later file replaces.
- A compaction has four threads. In an earlier trial, with one more background job, that took a flooded store from 147,000 or 215,000 puts a second to 299,000.
- The last rounds wait up to 10 s for the new store to have at most 20 unmerged files, since a store in use stops at 24.
- Rounds end at 150 ms, and not at 300. A simulated replica that is slow for good was left 0.45 to 0.59 s behind, where its test wants 0.5.

Not built: checking each file as it lands, which saves only a round's last file once the checks run side by side; and a donor that pushes its files, which needs a new format.

## Without the throttle
It was deleted in a37a218e, and put back. Three nodes on 32 cores, with data in memory, ten million rows, and 250,000 uniform puts a second offered. A follower was down for 20 s.
Its donor was killed half-way through the first copy, and started again 3 s later. The build was 16f1bcb3, and 9669e467 has the driver.

| puts a second while it was down | while it returned | the second copy, of 11 GB | healthy |
| --- | --- | --- | --- |
| 204,000 | 174,000 (85%) | from 27 s to about 66 s | **not in 120 s** |
| 220,000 | 204,000 (93%) | from 13 s to about 35 s | **not in 120 s** |

In both, the shard took under 30,000 a second for some seconds, when 80 of the 95 GB may have been in use. That was not looked into.

- The first increment did not come within 5 s, which ended the rounds. The donor's flush probably waited for a compaction. It now gets 60 s, as a checkpoint does. That was not run at this size.
- The receiver then waited for the audit until the end. A digest reads 200,000 to 300,000 rows a second on one thread, so it takes 35 to 50 s here at best, and the second donor's
  waits for the first's. The other opinion had to come from the node that had just restarted. These causes are inferred, and not shown.

The case of two million rows was to run beside these, but its driver had a wrong path. **It has not been run at its full size.**

At a small size the builds ran in turn, twice each: three nodes on eight busy cores, a million rows, and 50,000 puts a second, which all four runs kept. That is too few to show a gain in the first column.

| build | healthy after, with a snapshot of 1.3 to 1.4 GiB | comparing the replicas afterwards |
| --- | --- | --- |
| 97c10ed1 | 15.7 and 26.0 s | 9.2 and 12.7 s |
| this one, without the throttle | 16.6 and 9.7 s | 4.2 and 3.2 s |

## A digest on an idle shard
It rested for two thirds of its time, though there were no clients to leave that to. It now rests only after a part during which its replica served a call.
A million rows are compared in 3.2 to 5.2 s. That is still one core's speed, and not the disk's. An idle shard's audit now takes a whole core, for a third as long.

## Wrong guesses
- That a returning replica is slow since its cache is cold. A put reads nothing.
- That the audit would end about when the copy does. With small rows it takes twice as long.

## What is left
The audit is the bottleneck. It needs to read ranges on several threads, and to be dropped or shared when its donor dies. Then the throttle can be tried again.

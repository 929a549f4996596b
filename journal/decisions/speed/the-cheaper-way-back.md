# The cheaper way back into a flood

*2027-01-10.* Code: `replica/services/src/{trim.rs,snapshot}`, `replica/layers/src/checksum/local_digests.rs` and `replica/stack/src/replica/fetch_ahead.rs`.
It follows [what bounds a flood](../replica/what-bounds-a-flood.md). ecee5cda has a switch for each piece, and those that lost.

## The problem
A follower that returns after 20 s to 250,000 puts a second was healthy after 36 s, with a stall of 1.2 s. With ten million rows and a donor that dies, it was not healthy in 120 s.
All figures here are from `scripts/benchmark catch_up`, with five nodes, data in memory and the referee's load. **Each is one run.**

## Where the seconds went
The first column is e864ecb3 on 24 cores. The last has these changes and the cheaper apply of da6e16e5, on 32 idle cores, so it shows neither's own gain.

| two million rows | before | the limit (*arithmetic*) | after |
| --- | --- | --- | --- |
| start, play its own trimmed records, and wait for the donor's flush | 2.6 | 1 | 2.9 |
| copy and check the checkpoint, beside the audit | 13.2, for 4.3 GB | 1.4, for the live rows at 1 GB/s | 7.3, for 2.8 GB |
| rounds | 10.4 | 0.5 | 5.2 |
| load, and play the rest | 5.0 | 1 | 1.3 |
| in all | 31.2 | 4 | 16.7 |

- **The copy and the large rounds ran at the pace's floor**, four times the log's growth, which was 400 MB/s. A full machine always fails the probe.
- **A new store played 255,000 to 290,000 puts a second**, against 390,000 on an idle machine. Two cold rows made it decode every command twice for 30 s, and it found no other.
- Half to two thirds of a checkpoint are rows that have been replaced.

With ten million rows, e864ecb3 on 32 cores took 135,000 to 185,000 puts a second before the follower returned. The host withheld two cores, and its memory was fresh.
The first copy was lost with its donor, after about 15 s. The second donor's audit and flushes came on top of its compactions: it waited for its drains for 20 to 50% of the time, and fell about 10 s behind.
The snapshot was installed after about 95 s. Which node was the donor is inferred from its load, since the logs were lost. Only 3.7 GB of log had been missed, but that was over a quarter of the store, and had been trimmed.

## The stall is the referee's
No second passed without commits. The referee times a stall from when a call was due, and drops a call that it is a second late for. So **a referee that falls a second behind reports a stall of 1.0 to 1.2 s**.
It does when the shard refuses writes for some seconds, since its loops then handle the retries too. Stalls of 1,118 and 1,031 ms came with a lateness of 1,020 and 1,012 ms at p99, and no call failed for any other reason.
The benchmark now prints both. The cause is still that the shard takes fewer than are offered.

## What changed
| change | its own gain |
| --- | --- |
| The log is kept for an absent replica up to two thirds of a store, and not a quarter. With its checks, a snapshot of 24.5 GB came at 300 MB/s, and the log plays at 260 to 370 | Ten million rows go by the log, for which one follower is as good as another: see below |
| A replica that plays reckons that a snapshot takes three times as long as its quickest copy | **Not measured.** It also applies to followers in a bulk load |
| A transfer's floor is eight times the log's growth | From the copy's start to the install took 7.4 s against 10.2, with 1.5 million rows and 110,000 puts a second on twelve cores. The checkpoints had 1.7 and 2.0 GB |
| A replica stops looking for cold rows after 16 MiB of entries that have none | Replay took 543,000 and 562,000 puts a second, against 440,000 |
| An audit by a pair ends once its donor has stopped asking. The next donor's audit waited behind it | **Not measured** |
| A transfer goes on if the log is trimmed past the replica that fetches it. It began again | **Not measured** |

On 32 idle cores, with the cheaper apply and the second thread of a drain (below):

| | healthy after | thousands of puts a second: before; while it was down; while it returned |
| --- | --- | --- |
| two million rows, with the floor, the log and the look-ahead as before | 19.2 s | 249; 250; 216 |
| two million rows | 16.7 s | 235; 255; 207 |
| ten million rows | 72.6 s | 217; 247; 159 |

Only the second went on to the closing checks of answers and replicas, which passed.
In the last, the replica at first played no faster than the log grew, and so began a snapshot. Its donor was killed, and it went on by the log.

## What it costs
- An absent replica can keep 15 GB of log on each disk of a shard of 22 GB, where it kept 5.5. The limits of an hour and of half the free room still hold. A node that restarts meanwhile reads it all, at about 1 GB/s.
- A transfer takes twice as much of both nodes while the log grows by over 12 MB/s. In the pair above, the shard's lowest rate was 166,000 against 196,000. That run had been slower before the fault too.

## What lost
The first two ran on one node with three million rows and a budget of 600 MiB, so that its levels were those of ten million. It was offered 320,000 puts a second, on a noisy machine.

| try | result |
| --- | --- |
| Compactions side by side at all times (cd9f16ba). RocksDB runs only one until it owes 4 GB | 236,000 to 307,000 in five runs, against 275,000 and 303,000. Both had a second of under 10,000, which we take for the limit of 24 unmerged files |
| Eight threads for compactions | 236,000, at 32 µs a put against 22 to 30 |
| A second thread saves and checks a drain's file while it is written (af7f337e) | Replay took 543,000 and 562,000 against 514,000 and 483,000 on idle cores, and was slower on busy ones. It is worth its code only once the drain is the limit |
| Reads ahead of 1 MiB | 332,000 against 338,000 |

Not built:
- *A copy that survives its donor.* No two stores have the same files, or the same tag in their rows' trailers. Rows from a view that several replicas hold would do, and would leave the dead ones behind. But no rounds can follow them.
- *Fetching while the replica plays its own trimmed records.* It would save 1 to 2 s. Those records may be the last copy of a split, so the copy would have to wait for them in any case.
- *Not counting the lag of a replica that is far behind.* It is one of the three reports that slow a leader of five, where one that is down is not. The switch was never timed.

## Wrong guesses
- That a seal or a drain caused the stall.
- That the limit of 24 unmerged files is met because compactions take turns.

## What stands in the way
**The shard does not take all puts while a replica returns.** Five nodes and the referee fill the machine, and each refusal then costs a retry.

- **Compaction costs each node about 15 µs a put with ten million rows**, since it rewrites each row four or five times. Five nodes need 19 cores for that alone. A flood's first 30 s only look better, while unmerged files gather.
- **A sixth of that or more is waiting for locks**, in the small model above: at least 548 of 3,289 samples were in the block cache's and in `malloc`'s. RocksDB reads each file back through that cache, and no option stops it. That cache had two shards, and a full one has eight.
- At 24 unmerged files a drain waits, and its writer is paced to a buffer in 20 s. That is 14,000 puts a second (*arithmetic*), which fits the 11,000 that a leader once took for 8 s.
- A rebuild's effect on the writes' p99, and a bulk load, were not measured on separate machines.

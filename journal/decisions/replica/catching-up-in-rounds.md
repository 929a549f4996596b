Replaced in part by [a pipeline](catching-up-as-a-pipeline.md). That changes when rounds run and end.

# Catching up in rounds

Code: `replica/services/src/snapshot`, `replica/store/src/rocks/increments.rs` and `replica/stack/src/replica/shortcut.rs`.

## The problem
A replica fetched one checkpoint at 200 MiB/s, and then had to play the log faster than it grew. Near a shard's full rate it cannot, so
[the shard halved its rate for it](../../bugs/overload/d2-catch-up-at-saturation.md). [A move wasted the copy](../../bugs/cluster/move-wastes-a-snapshot.md), too.

## The options
Only the last was built. The others were reasoned.

| option | |
| --- | --- |
| checkpoint again, and fetch the files that are new | compaction makes new files several times as fast as the log grows, so the rounds would not shrink |
| rows from a view that all replicas hold at one position | any donor could take over, and dead rows would stay behind; but each replica holds a second store's worth, and a142a9c6 needs the files' protocol as well |
| install the checkpoint, play, and add later files to the store in use | each addition stops the player and drops its cache, and what it played is wasted |
| **fetch the files that the donor's drains have ingested since** | no larger than the rows written, and the receiver neither applies nor sorts them |

## How it works
- The donor keeps a hard link to each file that it ingests after a checkpoint, unless those come to half of its free room. Each round flushes, and lends those.
- The audit covers only the checkpoint. So before each round the donor has a second replica confirm its rolling digest.
- The receiver checks and opens the checkpoint beside its old store, and ingests each round. That is a whole store each time, so if the donor is lost then, it installs what it has.
- Rounds end when one takes 300 ms, when three have not shrunk, or when the files would take over half of the time that they cover. The log is played from there.
- A replica that plays but does not gain does the same, and plays on meanwhile. If it stopped first, a majority that lagged could leave no donor. It changes stores only for one that is further on.
  That made slack needless, and it is deleted.
- The limit is now 1,000 MiB/s. A probe waits among the clients' work of both nodes. While that is 5 ms slower than its best, or the transfer has half of either disk's time, the rate falls,
  to no less than 100 MB/s or four times the log's growth. That logic has unit tests. Its effect on a p99 was not measured.
- A replica that a move drops is hidden from clients, but runs on while it lends, and for 10 s while it fetches. To the log it is a node with a stale map, which was safe already.

## Figures
Five processes on one machine, data in memory, uniform puts, and a follower down for 20 s. Each row is one run. Before is 151918b8, and after is c5f4e40a, or 6a9fde89 in the second row.

On 14 cores of a busy machine, with the generator on the same cores:

| rows, and what was offered | build | healthy after | taken meanwhile |
| --- | --- | --- | --- |
| 200,000 of 4 KiB, 74 MB/s | before | 17.7 s | 100% |
| 200,000 of 4 KiB, 150 MB/s | after | 13.7 s | 105%, with an earlier backlog |
| 150,000 of 4 KiB, 150 MB/s; wiped, and its donor killed after 2 s | after | 24.3 s | 100% |
| a million of 600 B, 120 MB/s, which fills those cores | before | over 40 s | 59% |
| the same | after | 41.6 s, with two snapshots | 61% |
| 500,000 of 1 KiB, 150 MB/s, of which 92% was taken while it was down | 9601ac44 | 17.9 s; it then lagged again, and fetched a second | 78% |

In the second, the rounds were 2,491, 909, 338, 162, 103 and 69 MB. In the third, writes' p99 was 0.3 to 1.2 s for the first 11 s. Both had spells as bad with no transfer, so this does not show the cause.

On 32 cores of their own, with two million rows of 600 B, and 250,000 writes a second offered. Neither build takes that many, and **no replica was healthy within the 36 s that were watched**.

| build | writes a second while it was down | while it returned | |
| --- | --- | --- | --- |
| before | 193,700 | 152,900 (79%) | asked for slack at 27 s |
| before | 189,600 | 160,700 (85%) | the same; the host withheld some CPU |
| after | 200,700 | 183,000 (91%) | in its last rounds at 35 s |
| after | 203,700 | 191,600 (94%) | installed at 32 s, did not gain, and began again |
| after | 131,600 | 80,100 (61%) | the host withheld 7 to 10 cores; a third run of the old build timed out so |

In two of those a round waited about 3 s for the arriving store's first compaction. It now waits only at 48 unmerged files, and not at 24. That is in 9601ac44, and its own gain was not measured.

## At a smaller scale
`catch_up_at_saturation` was run on four busy cores, with data in 9 GB of memory, soon after e48733ea. The replica always caught up, so nothing was changed.

| nodes | rows | offered, a second | taken | healthy after |
| --- | --- | --- | --- | --- |
| five, sharing the cores | 300,000 of 600 B | 80,000 | about 38,000 | 11 s |
| three, on a core each | two million of 100 B | 250,000 | 30,000 to 120,000 | 23 and 18 s |
| the same | a million of 100 B | 250,000 | 30,000 to 140,000 | 19 s |

Three more runs with larger stores filled the 9 GB, and show nothing. None of this comes near 150 MB/s, so the script stays open until it is run at its full size.

## Wrong guesses
- Rounds first went on by time alone. Donors with slow disks then gave 62 transfers for 19 idle replicas. Now none begins with under 100 entries left.
- To overlap the rounds' work seemed needless. A checkpoint of 3.7 GB for 1.3 GB of rows takes 12 s to fetch and read through, and each later round is a share of that.

## What is left
- A new store has a cold cache and a compaction to finish, which is probably why it does not close the last second on a saturated shard. `catch_up_at_saturation` was not run.
  The shard is [now throttled for it](../../bugs/overload/snapshots-never-closed-the-gap.md).
- If the donor dies before the checkpoint is whole, that starts over, since no two stores have the same files.
- A replica that is slow for good fetches a snapshot for a fifth of the time, and each has every replica read its store.

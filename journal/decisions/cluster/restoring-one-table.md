# Restoring one table into the running cluster

**The problem.** Rows that someone had deleted could be had back only by restoring a whole second cluster, scanning it, and importing the scan, which
overwrote every newer row and lost the indexes. ec261224 had a first `table restore`, from before restore points, transactions and global indexes. It was never landed.
Only the chosen design was built: the others fell on paper.

## Where the shards are replayed

A backup has each shard as rows and a log, so one table's rows exist only once that log has been applied, with every other table's.

| option | |
| --- | --- |
| As new shards of the cluster, like an instance | Keys begin with the table's ID, which shards remember as dropped. The other tables' rows would stay for good. |
| As scratch shards on the nodes | It takes a serving node's disk, cache and cores, and that node's death ends the restore. |
| Only that table's rows and commands | An entry's metered work depends on all of its commands, so one could be postponed in the replay that was not in life. |
| **Whole, in the command** | As in ec261224, but a shard at a time, so it needs room for two and not for all. |

## Transactions

A point can fall after a Decide and before the Finish of the other parts. A restored cluster's resolver ends those, and a replay has none.
So the command applies each intent of the table whose decider's shard has a record with that vote. That is right because a point is causally closed:
a Decide in it has all of its Prepares in it, and a Forget all of its Finishes. The decider may be in another table, on a shard that this one lacks.
That shard is then replayed only for its records. A shard of the table may so be replayed twice, which was chosen over keeping them all.

With a trap in place of that step, the test of transfers crashed in three runs of three. So its points do have such intents.

## How the rows get in

| option | |
| --- | --- |
| The importer's writes, to a hidden name, and then a rename | A rename is two registers, and a split changes the record by name in between. |
| The importer's writes, under an alias of the closed table | Each client call, right and metric would have to know of aliases. |
| **`Command::Load`, by the table's ID** | It is a loop over the ordinary put. One is under way at a time, which is all the pacing that there is. |

My first `Load` took rows for as long as its shard owned their hashes, and so lost 35 of 3,001 at the first try. A shard that has never split believes that it owns
all hashes: only the map says which part it was given. The node now cuts each load at the map's ranges, and the shard at its splits.

Indexes are built afterwards, by the builders that exist. So `Load` needs no plan for global indexes, and a unique index that had met a duplicate meets it again,
and does not stop the load. Versions are new. To keep them would take a floor for each restore, which is what made instances' restores run out.

## How it stays hidden, and ends once

The table's record is made with an `Operation` in its notes. Lookups by name refuse it, and lookups by ID do not, so splits, moves, backups and builders need no change.

- **Shards keep no flag.** ec261224 had `is_closed` on each. Here a shard takes a `Load` only until the table's first settings, which every restore sends before it opens. So a late copy cannot undo a client's write.
  At first I took the mere row of the table's features for that. A tester found that the chore which expires a row writes it too, so a table with an expired row could not be restored.
- **The operation is in the notes, and not beside them.** My first draft had it in a field of its own. A command that had seen the table unfinished, froze, and woke
  would then have dropped it after another had opened it, since a drop swaps only on the notes.
- **A late `begin`** brings the name's revision, as a late `create` does.
- **A recovery** may lose loads that were acknowledged. The operation notes the last attempt at one, and does not open after another. ec261224 looked for a leap of
  10<sup>12</sup> in the versions, but a floor that follows the clock leaps by less.

## The point before a drop

A tester dropped a table and restored it at once. It came back from an older point, without its last writes and without a warning. The drop's point was only in the taker's memory until
the next `--ship-every`, and was lost for good if that node died. A drop now has its point stored, as `backup wait` does, and the command no longer settles for an earlier point unasked.
A drop still goes on after a second without one, since an archive that is down must not keep a full disk from being freed.
That lost writes, so the restore now [goes on to the drop itself](restoring-after-a-drop.md).

## Measured

`scripts/benchmark table_restore` restores 1.7 million rows of 600 B, with one index, beside `kestrel.json`. Each cell is the median, and then the worst, of the seconds' p99, in ms.

| one run of each | the restore took | reads before | reads during | writes before | writes during |
| --- | --- | --- | --- | --- | --- |
| 882d1703, three nodes, 100,000 calls a second, data in memory, on 16 cores of a machine with a load of about 100 | 90 s | 14.1, 21 | 16.1, 66 | 19.6, 27 | 21.5, 79 |

That machine missed the limits with no restore, so the run does not show that twice the limits hold. In its fifteen quiet seconds, all within the restore, the p99 were 3 to 5 ms and 7 to 8 ms.
With five nodes the 24 GB of that file system filled up. The restore then said so, and dropped its table. The command's memory peaked at 940 MiB in one such run.

## Instances

The plan was to move instances' restores onto the same `Operation`, and so to mend two known issues. Neither turned out to need it.

- **A woken restore revived a dropped instance.** An instance's record cannot hold an operation early enough, since its log's start comes from the backup. A register in which each maker
  supersedes the last would let two makers both lose: one by that, and one by the higher shard ID. So only a drop writes. It notes the ticket that it spent under the instance's name,
  and a maker reads that after it has recorded its shard. Either the drop sees the record, or the maker the note.
- **Restores ran out**, since each added 10<sup>12</sup> to a floor that was ahead of the clock. That step guards against a floor of which all trace is lost. A running cluster has lost none,
  so its floor now keeps its lead. It stays below what a recovery would take from the floor before.

Layer switches keep their turns.

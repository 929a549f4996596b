Replaced by [restore points](restore-points.md). It still holds for archives from before format 8.

# Restoring tables from their shards

2027-01-01

**The problem.** A shard is restored to the millisecond, but the list of tables came from copies of the map, 10 s apart.
If the later copy "only added" to the earlier, it stood for the whole time between. Independent checks broke that twice:
a table that was made and dropped between two looks was missing, and a table that was made and then given an index
claimed the index at a moment when it had none. Both restores succeeded.

**Options**, settled by argument:

| | why not |
| --- | --- |
| Look more often | It narrows the gap, and does not close it. |
| Refuse every gap in which a register changed | True, but the seconds before a mistaken drop are the ones that people want. |
| Keep a timed history of the map | It trusts the clock of whichever node made a change. A change also reaches the shards after the map, so there is no one time for it. |
| Keep names and ranges in the shards | Making a table would need every shard up, and each sharded database would write this again. |

**The choice.** The copies give only candidates, and the restored shards decide. `Database::dataset_state` says whether
a dataset is dropped on one shard, and which notes go with its state there. The greatest wins, as it does among a
table's settings. Of datasets that had one name in turn, the first that some shard has not dropped gets it. The notes
are marked as unsettled, so the table's usual background work finishes a change that the moment cut in two.

A dataset that lived wholly between two looks is in neither copy. So removing one first adds it to a register of recent
drops, of about 100 KB, which counts them all. If more were dropped between two looks than it holds, those moments are
refused. It is outside the map's prefix, so no node is sent it.

Shards cannot tell a table that is empty from one that was not made yet. Only for that is a clock used: the dataset's
`created_at`. A wrong clock can add or omit an empty table within one gap, and never a row.

Since then the stack keeps this state for every database, and the serving path finishes the change: see
[on every shard](../databases/on-every-shard.md).

**A sibling.** `stratum recover` could take a shard back to before an index that the map still listed, and it was never
ready again. We thought of running the same procedure there, but it would race with changes under way, and could put the
map behind its shards. Instead the leader of a shard that has gone back compares its settings with the map's, and has
the newer ones settled. If only the MetaStore went back, nothing compares them, and the next change mends it.

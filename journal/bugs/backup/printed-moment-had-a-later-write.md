# A moment that `backup wait` printed had a later write

Found by an independent tester (a model): `moment_of_backup_wait_has_later_write`.

## How it showed
A quiet cluster restarted with two of five nodes down and one slow clock. A row was overwritten. The restore of a moment from before the restart had the new value.

## Cause
In doubt, an entry is stamped just after the shard's last one, which may be long before the moment. Other moments in such a spell are refused. A printed one is not, since it was promised.

## Fix
The archive keeps, in `ends/`, where each shard's log ended when the moment was printed. Its restore uses no snapshot or shipment past that.
Our first try bounded only the plan of the restore, and failed: the node that builds a shard reads the archive for itself.

## Options not taken
- *Check printed moments against doubts.* That refuses what was promised, and all that a wait prints during a doubt.
- *Put the moment in every shard's log.* An idle shard would grow, and take a new snapshot each time.

## Cost
One more small object for each `backup wait`, and one read for each restore. A moment that an earlier release printed has no such object, and is restored as before.
A write in doubt that is made during the wait can still be in the moment.

## What a tester found beside it
An independent tester (a model) showed that maps and snapshots are still dated by the earliest time. Both are open. They came too late for a fix to be tried.

| script | cause | a fix to try |
| --- | --- | --- |
| `split_in_doubt_enters_printed_moment` | A fork in doubt is dated before the moment, so the later map is chosen, and the child has no recorded end. A table that is dropped in doubt is missing likewise, which has no script. | Record the map's copy with the ends. |
| `pruning_after_doubt_drops_printed_moment` | A snapshot in doubt is dated before the moment and lies past its end, so pruning deletes the one that the moment needs. | Take no snapshot in doubt, or count it from the doubt's end. |

# A dropped table lacked its last writes in another cluster

Found by the author of [the restore after a drop](../../decisions/cluster/restoring-after-a-drop.md), who listed it as a known issue.

## How it showed
A table was dropped while clients wrote to it, and was restored into another cluster at once. The command did not ask, and the last rows were missing.

## Cause
Only the backup's own cluster could tell of a drop that was in no point yet. To any other, the table seemed to live on.

## Fix
Before a drop is made, its node puts an empty object into the archive: a notice. A restore that has no cluster to ask goes by that, and so waits for the drop's points, or asks.

| option | why not |
| --- | --- |
| Every restore into another cluster asks. | It is five lines, and leaves nothing open. But a script that restores a lost cluster's table, as 0.8.0's guide says, would fail. |
| The drop waits until a point shows it. | With over 1,000 tables, drops [share their points](many-drops-stopped-points.md), so each would take a second. And it would have to give up in the end. |
| A drop is refused while the archive is down. | A full disk could then not be freed, and that outage is [what fills it](kept-log-filled-the-disks.md). |
| **A notice.** | |

## Cost
One read and one write of the archive for each drop, beside the point that it waits for anyway. If a drop fails after its notice, or `recover` undoes it, other clusters' restores ask until the notice is pruned.

## What is left
If the archive is down, the drop goes on after a second, and its node keeps trying for ten minutes. Until the notice lands, no restore can know:
- *Run A.* The cluster is lost after its last point. The table must be restored as of that, unasked.
- *Run B.* The archive goes out of reach after that point. The table is written to and dropped.

The archive has the same bytes in both. Only the first and the third option above tell them apart, each by giving up one run.

## Tests
`drop_restored_elsewhere_lacks_last_writes`. `drop_that_archive_never_heard_of` is expected to fail.

## A gap in the fix
An independent tester (a model) made a dropped table again while no points were taken, wrote to it and dropped it. Another cluster restored the earlier table unasked, since it looked only for that one's notice.
A notice for an ID that the newest map does not know now makes it ask. A notice has no name, so it also asks after such a drop of another table. `remade_table_restored_elsewhere_as_its_namesake` shows it.
At first it looked for those only if it knew of the earlier table's drop, which a second tester hid too: `remade_table_hidden_by_unnoticed_drop`.

# A lost child came back empty, though its parent's store had its rows

## How it showed
In [random scenes that wipe whole disks](attacking-the-meta-store.md#what-recover-lost). Two replicas miss a split, and the other three lose their disks. The map knows that the split is finished.
`recover` took the parent back to before the split, and brought the child up with no rows. So half of each table was gone, however old, though two running nodes held it. No line began with `!`.

## Cause
A child with no store was recovered like any shard with none. Only the child of an unfinished split got its rows from its parent.

## What was changed
`recover` now names a child that comes back empty, in a line that begins with `!`. That is no fix, and the bug is open.

## A mend that was built and left out
If no store of the child was left, and the parent's furthest store still owned its hashes, `recover` recorded the split as unfinished again. The parent was then to fork into the child as it skipped the gap, as it does in mid-split.
It passed on none of 24 seeds:
- Where the child's log had been trimmed, the fork did nothing, since a child takes one only at its trim point. The split then ended, which has the parent sweep the last copy of those rows. That is worse than the bug.
- Elsewhere the child's first position came to have another state than before, and the simulation's check of replicas ended the run.

To fork at the child's trim point may mend the first. That was not tried. The child's surviving entries must then not be played on rows that lack the ones before.

Nor could it have helped if the parent's furthest store is from after the split, and only an older one has the rows. That older one is replaced, at once if the parent serves.
A replica forks only as it plays, or into a store that no replica has open, so this takes another order between nodes.

## Tests
`recover_forks_a_lost_child_again_from_a_parent_that_goes_back` and `recover_takes_a_lost_childs_rows_from_an_older_store_of_its_parent` are expected to fail. The second first demands the line that begins with `!`.

# A child shard was restored from the wrong history of its parent

Found by `stratum-sim backups --seed 710282` at 3c680dcc, one of 300 new seeds.

## How it showed
A point that the backup offered could not be restored: `s2 did not fork at 41`. The point was from just after a split, before the child's first snapshot. Later all disks had gone back in time.

## Cause
Such a child is built from its parent, played up to the fork. Its origin named only the fork's position. The parent's archive had two histories that passed it, and the later was taken.
The replay noticed, unless that history had forked a child of the same ID at the same position.

## Fix
An origin names the parent's mark, which has the segment and its salt. So a fork is a goal like any other, and `Goal` is deleted.
The child's leader asks the parent's log on its own node. If that cannot tell, the child has no origin, and no point is whole until its first snapshot.

## Options not taken
- *The mark in the fork's row.* Apply does not know an entry's segment until it has ended, and a restore's replay never does.
- *The span of the parent's archive.* The parent's leader may begin a new one after the child has asked.

## Tests
`a_child_is_built_from_the_history_in_which_it_forked` failed in the same way without the fix.

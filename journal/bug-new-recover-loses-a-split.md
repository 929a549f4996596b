# `recover` left out the child of a split that no node had saved

## How it showed
Two members missed a split, and the disaster befell e51ed8b, which saves no map. After the upgrade `recover` exited with 0, and 16 of 20 rows
could not be read. If the parent's stores were from before the fork, `recover` did not end.

## Cause
The map lacked the child. The parent refused its rows, or stood at the fork and waited for it.

## Fix
While a shard is played out, `recover` asks the furthest of its stores what it has ceded. A child that the map lacks gets its chain, record and
ranges back, as an unfinished split if it was not released. It is then recovered like any shard, and so are its own children. The map is
mended before the parent serves, so a `recover` that is cut short can be given again.

It needs a store or a log of the parent that has the fork. If none is left, the parent serves the rows as they were before it, and the
child's stores stay on their disks unused.

## Tests
`recover_finds_the_splits_that_no_map_knows_of` and `recover_finishes_a_split_that_no_map_knows_of` failed without the fix on each of four
seeds, and pass on 32. The case on real processes, from folders of e51ed8b, passes.

## Cost
A new request between nodes, sent only by `recover`. A node of e51ed8b fails it, and so its stores show no split.

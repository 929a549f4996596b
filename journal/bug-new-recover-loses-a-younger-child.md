# `recover` left out a child whose elder was lost

## How it showed
By reading, and then in the simulator. A shard split twice, no node had saved that, and all that was left of the parent was from before. The first child had lost
every store. The second had all five, yet its rows were served from the parent's old store, and `recover` said nothing.

## Cause
A shard owns one range of each dataset, and gives away only its top. So [an orphan](bug-new-recover-loses-a-split.md) was taken only if it was at the top.

## Fix
What lies above the orphan goes to a new child, which the parent forks as it skips its gap. That one has the lost child's rows as they were before the splits. If the
map has the elder's split as unfinished, that split's routes are written first (this case was not run).

**Still open:** a parent has one unfinished split at a time, so one lost child is made up for. A second takes four splits that no node saved, and two more shards that
lose every store. `recover` then names the child that it left out. To fork twice, the parent would have to serve that child's rows in between. And if the new child took
them and forked in its turn, it would be in a new era, where it cannot tell that orphan from one that an earlier recovery left behind. Neither was built.

## Tests
`recover_finds_a_child_whose_elder_is_lost` failed without the fix on each of four seeds. `recover_finds_two_children_whose_elders_are_lost` is expected to fail.

## Cost
The new child has another ID than the lost one. No format changed.

# `recover` emptied a shard whose move no node had saved

## How it showed
As `recover_map_before_move`, but the disaster befell e51ed8b, and the nodes were upgraded before `recover`. All 20 rows were lost, and the five
stores that had them were deleted.

## Cause
[A7's fix](bug-a7-recover-on-an-old-map.md) rests on `data/map`, which those folders lack. Nobody looked at the stores themselves.

## Fix
`recover` asks every node which stores it has, and makes those of a shard that is down its replicas. The best store wins as usual, and the
controller then takes the extra replicas off.

**Still open, when no node has saved the change.** After a split that the members missed, the child's stores are kept, but the map lacks the
child, so its rows cannot be read, and `recover` does not say so (run). The entries of a bare log that moved are lost (by reading). So are
those that no store had flushed.

## Tests
`recover_finds_the_stores_that_no_map_knows_of` failed without the fix on each of four seeds. The case on real processes passes.

## Cost
A new request between nodes, sent only by `recover`. A node of e51ed8b fails it, and so its stores are not found.

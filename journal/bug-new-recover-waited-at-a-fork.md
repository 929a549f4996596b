# `recover` waited for a stray store that stood at a fork

## How it showed
In 5 of 600 random scenes, `recover` had not ended after 165 s, and the shard stayed down. The shard had moved, and had then split just before the disaster. So the saved maps had the split as
unfinished, and two nodes still had stores from before the move.

## Cause
`recover` makes [such nodes replicas](bug-new-recover-deletes-stray-stores.md) of the parent, and waits until every replica has played all that it can. But while a split is unfinished,
a replica passes the fork only with one of the child's beside it, and these had none.

## Fix
Before a parent with an unfinished split is played out, its replicas become the child's too. The controller takes the extra ones off afterwards.

## Tests
`recover_does_not_wait_for_a_stray_store_that_stands_at_a_fork` failed without the fix on each of four seeds, and passes on 12. The five random scenes now end.

## Cost
For a while the child has as many replicas as its parent.

## Attacked
By nobody but its author, who ran [the same random scenes](bug-new-recover-loses-a-moved-log.md#attacked) again.

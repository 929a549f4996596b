# A replica went past a fork, and swept out the last rows of a lost grandchild

Found by an independent tester (a model).

## How it showed
A node misses two splits, and the grandchild loses all its disks. The node returns, and `recover` brings the grandchild up empty: 29 rows of 100 were gone.

## Cause
At a fork only the child was asked for a store. And `recover` could not copy from a store that had played the fork's entry, since that has ceded the range.

## Fix
The rule for replacing or deleting an old store now holds at a fork too: every shard that has a part of the ceded range must show a store.
A copy in the child's store on the same node will do, since the same rule guards that. A child's store names its own children, so a stale map hides none.

A store at a fork has swept nothing yet. `recover` gives the lost shard a replica beside each such store, and the waiting replica makes the stand-in itself.

The first version failed one seed in 40. A replica whose log is trimmed while it waits stops playing, and made no stand-in, so `recover` refused. It now makes that copy itself.

## Options not taken
- *Stop before the fork's entry.* The player does not know an entry's kind until it applies it.
- *Let the plan name that store as a source.* A survey cannot tell a store at the fork from one that has begun to sweep, without a new message.

## Cost
A replica that missed a split stays behind while every replica of any such descendant is down. It asks only once the split is finished, so a split takes no longer.
`recover` names the store that the shard goes on from, but prints no `!` line for a stand-in that was made at a fork.

## Tests
`fork_sweeps_lost_grandchild`, which failed before. `recover_takes_a_lost_grandchilds_rows_from_a_replica_at_the_fork` adds a trim, a restart and the loss of the grandparent's other disks.

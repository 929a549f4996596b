# A serving parent's old store was replaced, though it had the last rows of a lost child

Found by the customer's list.

## How it showed
A node misses a split. The child moves to other nodes, which all lose their disks. The node returns, and `recover` brings the child up empty.

## Cause
The parent still served, so its returning replica caught up before any operator could act. There were three ways, and the first test showed only one:
a snapshot replaced the store, the store was deleted because the parent had moved, or the replica played past the fork and swept the rows out.
Besides, `recover` looked only at the ancestors that were down.

## Fix
[One rule](../../../cluster/cluster/src/split/old_stores.rs) for all three: a node gives up a descendant's rows only once some replica of that descendant says that it has a store.
`recover` surveys every ancestor. It gives a serving one a replica on the old store's node, and copies from there as it does from one that is down.
The parent gets no gap, and serves throughout.

## Options not taken
- *Recover the parent too.* Its watches would end and its tokens leap, though it lost nothing.
- *Wait until the child serves.* Full disks or a failover of the child would then hold the parent's replica back.

## Cost
A replica that missed a split stays behind while every replica of that child is down. The controller does not move a shard while a descendant is being recovered.
There is no new message: the question is that of a recovery's survey.

## Tests
`recover_takes_a_lost_childs_rows_from_a_serving_parents_old_store`, and the two scenes after it.

## Attacked
An independent tester (a model) found three faults.
- `woken_node_replaces_childs_last_copy`. A paused node's map knew of no split. It now reads the shard's record first, [or asks the donor](../replica/trimmed-replica-waited-for-the-meta-store.md).
- [A grandchild's rows were swept out at the fork](fork-swept-a-lost-grandchild.md).
- [A replica that waited at a fork failed its clients](../replica/replica-at-a-fork-failed-its-clients.md). This fix caused that.

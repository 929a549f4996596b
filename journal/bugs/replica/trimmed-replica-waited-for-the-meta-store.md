# A replica behind a trim took no snapshot while the MetaStore was down

Found by an independent tester (a model). [The rule that keeps old stores](../recovery/serving-parent-destroyed-a-childs-last-rows.md) caused it.

## How it showed
`trimmed_replica_waits_for_meta_store`, which is its test. The replica stayed at position 2, beside four peers at 303.

## Cause
It read the shard's record first, to learn of any split that it had missed.

## Fix
If that read fails it asks the donor, whose store names its children. If they are those of its own store, and all are released, the snapshot takes no rows away.

## Cost
A replica that did miss a split still waits for the MetaStore, which alone says where the descendants are.

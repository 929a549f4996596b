# Pruning deleted an instance that `recover` had brought back

From the customer's list. Every point from the recovery on was gone one `--keep` after the drop.

## Cause
Pruning deleted the folder of each shard that the oldest point's map called dropped. That map was of the history which the recovery had lost.

## Fix
A folder goes only if neither the cluster's map nor any map left in the archive has the shard. Those maps are read only while such a folder has objects.

The same mistake was beside it: moments were deleted once any point had expired, though a recovery can make them younger than points. They now wait until the last has expired. That has no test of its own.

## Test
`pruning_deletes_revived_instance`.

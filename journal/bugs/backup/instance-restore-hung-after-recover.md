# `instance restore` hung after `recover`

Found by its author, in [an earlier fix](../recovery/recover-emptied-a-restoring-instance.md).

## How it showed
Three of five disks were lost during the restore. `recover` brought the cluster back, and the command went on waiting.

## Cause
`recover` passes over an unfinished shard. The restore waits an hour for that shard's replicas, which are up but have no log.

## Fix
A restore fails, and drops its shard, once a recovery begins. Only the restore can open that shard, so its drop is safe where `recover`'s would not be.

## Cost
A restore that would have succeeded must be given again too.

## Test
`recover_empties_instance_restore` now also demands that the command ends.

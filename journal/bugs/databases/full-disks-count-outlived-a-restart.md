# The count of locks that full disks had taken outlived a restart

Found by an independent tester (a model).

## How it showed
Full disks took 64 KiB of new locks. The nodes were stopped, and given room. When the disks next filled, the first delete under a new lock was refused.

## Cause
Only a node that remembered full disks had the count begin anew.

## Fix
The leader goes by the count's row. That costs one read a second, on a shard that has applied something since the last.

## Tests
`full_spell_after_restart_refuses_first_lock`.

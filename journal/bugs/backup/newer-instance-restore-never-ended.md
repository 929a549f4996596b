# The restore of an instance in a newer format never ended

Found by an independent tester (a model).

## How it showed
A cluster with one node of the last release was given an instance from the backup of an upgraded one. That node's replica stopped, and the command waited for it.

## Cause
Nothing compared the backup's format with the cluster's.

## Fix
`instance restore` reads the format of the last object that it needs, and is refused before it changes anything. A whole restore is refused if one of its nodes is too old.

## Cost
One more object is read.

## Test
`newer_instance_restore_never_ends`, which needs an earlier release. The refusal of a whole restore has no test.

# `recover` emptied an instance that was being restored

**Found by** an independent tester (a model), on e48733ea. a3b352b3 has it too.

Three of five disks were lost during a slow `instance restore`, and the operator ran `recover`. The restore then said "Restored", and opened the instance with none of its 50 keys.

## Cause
`recover` finds shards that are down in two ways. Status leaves unfinished instances out. The second search, for when the MetaStore is rebuilt, did not.
So the instance was started empty. A restore takes any store that plays for one that an earlier attempt built.
When we mended this for whole restores, we looked for other commands that could meet a restore, and not for other restores that could meet `recover`.

## Fix
Both searches take only open shards. A restore whose log has lost its majority then waits, until it is given again or its instance is dropped.

To drop unfinished instances in `recover` was weighed. But its map may be old, and an instance that has opened since would be erased.

## Test
`recover_empties_instance_restore`.

# An unfinished restore took changes that spoilt it

**Found by** an independent tester (a model), on e48733ea.

## How it showed
- `access grant` succeeded, and the client then lacked all its saved rights.
- `instance drop` succeeded, and the restore could never end.
- The etcd and ZooKeeper ports acknowledged writes, which are lost if the restore is given up.
- `recover` was refused, but only after it had rebuilt the MetaStore and flagged every shard. Each of the two commands then asked for the other.

## Cause
A restore writes each register only if nobody has, so that a repeat undoes nothing. That is sound only while it is the one writer.
We had guarded the commands one at a time, as testers found them: tables, instances, splits, bare logs, `recover`. The guard of `recover` was itself in the wrong place.

## Fix
Until the restore has ended, nothing else reads or changes what it brings back, and no instance's port opens. Both go by `Map::restoring_to`.
The restore then returns only once each node that answers has opened its ports, or a script's next call could be refused.
`recover` makes its check on the surveyed registers, before it writes any.

Our first fix forgot the tables, which we took to be guarded: only a look-up that missed was. A second tester wrote to one, and `unfinished_restore_serves_tables` now does.

To merge a new grant with the saved ones was weighed, and dropped: a repeat could not tell a revocation from a grant that was still to come.

## Cost
The namespace and kv serve when the whole restore ends, and no longer when their own shard does.

## Tests
`unfinished_restore_takes_changes` and `refused_recover_wedges_restore`. The tester cut the restore short by a race. These hold it with a file in a store's place.

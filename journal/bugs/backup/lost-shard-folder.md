# A backup that had lost a young shard was restored to before that shard

Found by an independent tester (a model).

## How it showed
The archive lacked the whole folder of a split's child. `verify` called it sound, and a restore with no `--at` took every shard back to before the split.

## Cause
A shard with no head and no snapshot passed for one that has yet to ship, however long the map had had it.

## Fix
It counts as missing if `backup wait` has printed a moment at which it was on the map, or if it was there for over a minute.
To refuse at any age would be simpler, but `verify` would then fail after each split of a running cluster.

## Cost
While a new shard's first snapshot takes over a minute, `verify` and `restore` need `--at`. The loss of a younger shard's folder can still cost that minute.

## Test
`lost_shard_folder_restores_old_moment`.

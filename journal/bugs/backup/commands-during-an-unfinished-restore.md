# `recover` emptied a restore that had not ended, and a new log blocked one

Found by an independent tester (a model): `recover_empties_unfinished_restore` and `bare_log_blocks_unfinished_restore`, which are the tests.

We had closed such a cluster to new tables, instances and backups, and missed the other ways in which a shard begins.
- Status said that a shard with no store yet was down, and `recover --accept-loss` started it empty. The repeated restore took that for a built store, and succeeded with 0 of 60 keys.
- `log create` took the ID of a shard that the restore had yet to make.

Both now refuse until the restore has ended, and so does a split, which has no test. The backup is intact, so there is nothing to recover: at worst, restore onto empty nodes.

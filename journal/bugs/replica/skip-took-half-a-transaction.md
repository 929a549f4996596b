# A skip took half of a transaction that had been answered

Found by an independent tester (a model). Tested by `skip_takes_half_of_answered_transaction`.

A transfer was answered "applied". Its second part met a bug in its Finish, and halted the shard. Status said "Nothing is lost", and `shard skip` dropped the credit.
The skip asked only whether a replica of this shard had applied the entry. But a Finish's client is answered by another shard.

The apply thread now notes that it is in a promised part. The stuck entry says so, status warns, and the skip needs `--accept-loss`.
A skip of a whole entry needs none: the intent stays, and a later Finish applies it.

Cost: a node of 0.8.0 cannot read the new field, so nobody sends it before format 9. Until then the command cannot tell, and asks for `--accept-loss` at any database's command.

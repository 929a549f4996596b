# Calls that changed nothing kept a real change of a table out

Found by an independent tester (a model): `no_op_changes_starve_a_real_one`, which is the test. It was never released.

[Our fix for late retries](late-retry-undid-a-tables-settings.md) caused it. Sixteen clients kept making sure of an index, each call rewrote the table's record,
and so an operator's revision was always stale.

We had thought that this rewrite is what voids a late try. It is not needed for that: if a retry finds nothing to do at the first try's revision, so does the first try.
It is needed just after `recover`, when the map may be behind its shards. So such a call now rewrites the record at most once a second, and still waits for every shard.

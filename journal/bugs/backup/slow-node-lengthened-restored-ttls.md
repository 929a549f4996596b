# One slow node lengthened restored rows' TTLs

Found by an independent tester (a model), in [the fix for a shard whose time is ahead](restored-tables-repeated-old-bugs.md). No release had it. Rows that had expired came back for an hour.

## Cause
What a row had left was reckoned by the wall clock of the one node that the command called. I had thought of that, and took it for harmless since it ends nothing early.

## Fix
The node polls the MetaStore's members, and takes the time that most of their clocks have reached. That is one round trip for each megabyte that is loaded.

## Test
`slow_node_lengthens_restored_ttls`.

# A bare log weighed nothing, and its repair filled one disk after another

Found by the customer's list. One death among ten nodes left all three shards out of disk space.

## Cause
A shard's size was that of its largest store, and a bare log has none. So it fitted everywhere. Each disk that it filled then counted as lost, and sent two logs on.

## Fix
The log's index sums its live bytes by log, and from format 9 a node reports that for bare logs. A copy costs that much, with no room for compaction.
We did not add the kept log to a store's size. It swings with each trim, and would make splits and repairs go by the moment.

## What is left
A backfill on a short disk still trickles on. It is no longer sent where it cannot fit, but the log may grow meanwhile.

## Test
`repair_of_bare_log_fills_all_disks`.

Replaced by [lifetimes with no poll before a write](../../decisions/replica/lifetimes.md). What is called open below was so at the time: [the known issues](../../../docs/known-issues.md) have what is open today.

# In a log that was ahead, another node's count ended rows early

Found by an independent tester (a model): `lagging_count_ends_rows_early`.

## How it showed
Most wall clocks had been ahead, and were corrected. After 3 s of quiet, a row with 3 s to live was gone in 0.07 s.

## Cause
Each node counts on from the log's time, but only from its own first poll after the correction. One that had not polled stamped the old time, with no doubt.
Another's stamp was on its way, and was later by the whole quiet spell.

## Fix
In a log that is ahead, the latest time allows for any node's count: the last stamp, the half second by which a count may stray, and the time since this node applied that stamp.
Once the wall clocks have reached the log's time, no node can see that it was ahead. So a count that is further ahead is then forgotten.

## Cost
In such a log, lives are longer by half a second, or up to two after a quiet spell. On an idle shard, one that outlasts the error is late by the error, and not by a sixteenth.

## What is left
A node that has restarted does not know for how long the shard was quiet. A lead of under half a second is not allowed for either. Both take more than a minority of wrong clocks.

| option, not built | why not |
| --- | --- |
| assume a very long quiet after a restart | Rows would name ends that are far too late, and a database of one's own would keep such deadlines. |
| let a count's leap apply only if no entry came between | Under load none would apply, and a backup could be given a time that the log never took. |
| tick all the time while the log is ahead | Each idle shard would write for sixteen times the error. |

## Tests
The script, and `another_nodes_count_ends_no_row_early_in_a_log_that_was_ahead`. `another_nodes_count_ends_no_row_early_after_a_restart` is expected to fail.

# A seal below the trim point ended the node

Found by the customer's list: `old_disk_of_local_log_ends_node`, which is its test.

## How it showed
The only server of a bare log came back on a disk from before the log's trim point. It panicked, and so left all its other shards too.

## Cause
It sealed the log where its old disk ended. The new segment then began below the trim point, which no chain allows.

## Fix
Such a seal proves that entries are lost, so it is refused, with the advice to bring the disk back or run `stratum recover`.
A seal that accepts the loss ends at the trim point, so that no position below it is used twice.

## Cost
That log waits for an operator.

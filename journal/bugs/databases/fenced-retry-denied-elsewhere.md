# A fenced write that took effect was told "this changed nothing"

Found by the customer's list: `fenced_retry_denied_elsewhere`, which is the test.

## Cause
A node sends a token round a table's shards before the first write that bears it. If that was refused, by full disks or because fencing was off, the refusal was the answer.
The write might be a retry through another node, and its session was never asked.

## Fix
The write goes to its shard all the same, marked as refused. The quota layer already sends such commands on without their bodies, so a retry gets its first answer, and any other gets the refusal.
The mark is an attachment for a layer that does not exist, so a node of the last release refuses the write too, and no format is needed.

We first made it an attachment of the quota layer, which the serving crate cannot name. To answer "unknown" would have been true, but would hide a full disk from every first try.

## Left
While another shard of the table is down, such a retry is told to try again.

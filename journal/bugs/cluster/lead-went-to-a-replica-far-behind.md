# The lead went to a replica that was far behind

Found by the customer's list. After a failover, 18 of 63 calls failed in 20 s, beside three replicas that were up to date.

## Cause
A failover passed over only a replica with no store, and a handover took any that moved. That was enough while a returning replica took a snapshot, and not once it played the kept log.

## Fix
Both now go by the two thresholds of `Readiness`. A replica that calls pass by ranks below the others, and a leader that is too far behind to serve reads hands over to one that keeps up.
It is only a rank, so if all lag one still leads.

## What is left
A failover's survey names no log, so a node that lags in any shard ranks low for all. If every node does, the handover mends the choice after five seconds.

## Test
`lead_goes_to_replica_far_behind`.

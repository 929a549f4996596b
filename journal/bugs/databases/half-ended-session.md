# A session had ended, and some of its nodes were still read

Found by the customer's list: `half_ended_lease_and_session`.

## How it showed
While a session of 20,000 ephemeral nodes was closed, readers counted 894, 2,231, 3,521 and so on.

## Cause
Each step deletes about 1,400 nodes, and every step's state was shown.

## Fix
The session ends at its first step. Each frontend learns from events which sessions still own nodes, and a read waits until they own none at or below its paths.
It needs no format, since nothing stored changes.

## Options not taken
- *Hide the nodes, as leases do.* Each parent's count of children, `cversion` and `pzxid` would have to change too.
- *One command, and a limit on a session's nodes.* A parent's ACL can grow later, so no limit at creation bounds the work.
- *Every read waits.* One client could then stall all others.

## What is left
Writes are decided in the log, and still meet the nodes that are left: to create one fails with `NodeExists`. The status page's browser shows them too.
To refuse such a write would let later writes of its session pass it.

## Cost
While a large session ends, other reads leave the quick path, and take one more seek for each such session.

## Tests
`half_ended_lease_and_session`, and `an_expiry_deletes_very_many_nodes_in_steps`. `a_write_meets_no_node_of_a_session_that_has_ended` is expected to fail.

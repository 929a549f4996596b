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

## What it missed
[Writes](write-met-a-half-ended-session.md) and [the status page's browser](namespace-fixes-dropped-bystanders.md) still met the nodes. Both were mended later.

## Cost
While a large session ends, other reads leave the quick path, and take one more seek for each such session.

## Tests
`half_ended_lease_and_session`, and `an_expiry_deletes_very_many_nodes_in_steps`.

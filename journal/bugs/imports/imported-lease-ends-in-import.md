# An imported lease ended before anyone could renew it

Found by the customer's list: `imported_lease_ends_in_import`.

## How it showed
Among 300,000 leases, a key with one of 3 s was gone at the store's first answer.

## Cause
Leases are started 2,048 to a step, which took 4.7 s, and renewals are refused until the last step.

## Fix
From format 4 on, the import asks the liveness layer for `SuspendAll` as it begins to open, and for `RestartAll` at its end. One row for each database says where
that was, and an expiry that was judged before it does nothing.

## Cost
One more read for each expiry. The last step renews every deadline in memory.

## Tests
The script, and `a_watch_that_was_suspended_has_its_whole_timeout_from_the_restart`.

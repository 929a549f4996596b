# The lease that `Lock` granted had no owner

Found by an independent tester (a model), by reading.

## How it showed
`Lock` or `Campaign` with no lease grants one of 60 s. Any client that could write any key could renew it, and so keep a dead holder's lock under another prefix.

## Cause
It was granted with the frontend's own rights, and any writer may use a lease that has no owner.

## Fix
It is granted to the caller, as `LeaseGrant` does. That was the only such grant. It costs nothing.

## Test
`the_lease_that_a_lock_grants_is_its_callers`. Without the fix the stranger renewed the lease.

# A writer of one prefix kept another's lease alive, pinned it or revoked it

Found by the customer's list: `kv_lease_of_another_prefix`.

## How it showed
A client that could read a dead client's lock renewed the lease that it showed. It also revoked an empty lease, and attached a key to another so that its owner could not revoke it.

## Cause
Renewing and attaching took only the right to write some key.

## Fix
From format 4 a lease records who asked for it. Another client needs the right to write all of its keys, and there must be one. So a sidecar with the same prefix goes on working.
A lease of root's, or from before, has no owner, and goes by its keys alone. The frontend checks, since renewals do not pass through the log.

## Options not taken
- *The owner alone.* It would break programs that hand a lease on.
- *The quota's client as the owner.* For a caller with a token, that is its address.

## Cost
A client with a prefix pays a local read for each renewal, and for each write with a lease. If it is not the owner, a read barrier too.

## Tests
The script, and `a_lease_is_renewed_by_its_owner_and_by_who_may_write_all_its_keys`.

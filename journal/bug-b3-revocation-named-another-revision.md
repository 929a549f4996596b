# B3: `LeaseRevoke` named another write's revision

## How it showed
`etcd_revoke_wrong_revision`: among other writes, nearly half of the answers had a later revision than that of the deletion.

## Cause
Since large leases end in steps, the frontend waits for a view in which the lease has no keys. It answered with that view's revision.

## Fix
It answers with the revision that took the lease's last key. That is the command's own, unless the history after it has a change to a key
that was attached before. So `apply` and its reply stay as they were.

## Tests
`a_revocation_is_answered_with_the_revision_that_deleted_its_last_key`, for one step and for several. It was seen to fail without the fix.

## Cost
A revocation reads the changes that were made between it and its answer. This was not measured.

# A compaction ended the watchers that a large deletion was holding up

Found by an independent tester (a model).

## How it showed
100,000 keys were deleted, and the next revision was compacted at once. Watchers in that range, which were up to date, were cancelled as compacted.

## Cause
They wait until the deletion is recorded, and a watcher was cancelled as soon as its next revision was compacted. The changes were all still there, since the sweep waits too.

## Fix
A watcher that began before a compaction reads on until its next changes are swept away. From format 6, the sweep waits for 3 s after the end of a deletion that it has overtaken.
An import compacts the history in order to make watchers list again, so that still ends them at once.

To have `Compact` wait for the deletion would time its callers out, just when they need room.

## Cost
That room comes back 3 s later. A watcher that takes longer to begin on the deletion is still cancelled.

## Test
`etcd_compaction_after_deletion_ends_prompt_watchers`.

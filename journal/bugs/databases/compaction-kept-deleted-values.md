# A compaction kept the values that its own revision had deleted

Found by the customer's list: `etcd_compaction_keeps_deleted_values`.

## How it showed
50 MB were deleted, and the store was compacted at that revision. It kept all of them, and a second compaction was refused.

## Cause
The sweep kept them on purpose, as previous values for a watch from the compacted revision, unless the disks were full.

## Fix
From format 5 it keeps them only if they take 2 MiB at most, and the revision fits one step of about a thousand changes. So an ordinary write keeps its previous value, and what a compaction leaves is small.

## Options not taken
- *Always freeing them.* The guide promises previous values there, and a watcher that is a second late would lose them.
- *Freeing them after `kv_history`.* That is hours, or never.

## Cost
A watch from such a large revision, once it is compacted, gets its events without previous values, as in etcd. The deleted keys stay until the next compaction, since those events need them.

## Tests
The script.

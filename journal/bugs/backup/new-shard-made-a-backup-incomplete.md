# A sound backup was called incomplete after a split

Found by the customer's list: `new_shard_makes_backup_incomplete`.

## How it showed
For one round after a new shard's first snapshot, `verify` and `restore` missed its head. If the cluster was lost then, they did so for good.

## Cause
The first head is written in the round after the first snapshot.

## Fix
No head is missed if a shard has one snapshot, and nothing from a later round.

## Test
`new_shard_makes_backup_incomplete`, in `testing/defects/mended`.

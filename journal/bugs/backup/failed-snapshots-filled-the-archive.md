# The parts of failed snapshots kept a backup's disk full

Found by the customer's list: `failed_snapshots_fill_the_archive`.

## How it showed
Another file took half of the disk for ten seconds. No snapshot ever succeeded after that.

## Cause
Each try has new names, and parts were deleted only when a later snapshot expired.

## Fix
A leader deletes the parts of its own failed try before it writes anything else. Other parts without a snapshot go when it has seen them for ten minutes, and fails again.
To delete those at once would break a snapshot whose last write lands late.

## Cost
Two listings whenever shipping begins anew, and one for each snapshot.

## Test
`failed_snapshots_fill_the_archive`, in `testing/defects/mended`.

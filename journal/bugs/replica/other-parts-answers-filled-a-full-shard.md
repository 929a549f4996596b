# Other parts' answers took a full shard down

Found by the customer's list. After 28 transactions that each added to a row of 800 KB elsewhere, the full shard's disks had no room left, and it served no read.

## Cause
The first part's session keeps every part's answer. A Decide counted as new data only if some part had gets. But an add and a failed condition return rows too, and their own shard had room.

## Fix
With a request ID, a Decide also counts as new data if its tally has over 1 KiB of such answers. What deletes return is not counted, so long deletes still pass.

## Test
`answers_of_other_parts_fill_disks`.

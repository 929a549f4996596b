# Large deletions in a row held back earlier events

Found by the customer's list: `etcd_deletions_in_a_row_hold_watch`.

## How it showed
Each deletion took about 0.2 s, but puts were told 5 to 7 s late.

## Cause
A deletion under way stopped a watcher that was anywhere before it. So the watcher moved only if it looked between two deletions.

## Fix
A page of history ends just before the first unfinished revision, and the watcher waits only there.

## Cost
None.

## Tests
The script.

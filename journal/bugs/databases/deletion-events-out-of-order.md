# A large deletion's events came out of order

Found by the customer's list: `etcd_deletion_events_out_of_order`.

## How it showed
A watcher was told of the last of 100,000 deleted keys among the first.

## Cause
A key that is put while the deletion is being recorded has its deletion recorded first, with the next index.

## Fix
A watcher gets a revision whole, so its page sorts that revision by key. A transaction's events must keep their order, and nothing in the history told the two apart.
So from format 4 a large deletion numbers its changes from 2^30.

## Options not taken
- *The key's rank as its index.* Finding it would cost each such put a scan of up to 140,000 keys.

## Cost
A new rule of `apply`, and four bytes for each such change.

## Tests
The script.

# A change of settings that could not end kept a table closed

Found by the customer's list. One partition was held for a shard that was down. A new feed then made all 14 calls to the table's other partitions fail.

## Cause
Each try of a change closes the table to new transactions for two seconds, so that the old ones run out. It was sent every 20 ms, for ever, though closing cannot end such a hold.

## Fix
No try is sent while the table has a hold that is twice as old as a call may be. A shorter limit could starve the change where holds are long but do end, as between far nodes.
A drop still closes the table, which is going anyway.

## Test
`waiting_feed_stops_all_transactions`.

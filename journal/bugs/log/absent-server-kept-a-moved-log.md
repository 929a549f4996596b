# A server that was down while its log moved kept the records for good

Found by the customer's list: `absent_server_keeps_moved_log`, which is its test.

## How it showed
A node came back after a log of 500 MB had been moved off it and trimmed. It never freed that room.

## Cause
Only an open log hears of trims, and no segment named the node any more.

## Fix
A node compares its records with the chains on its map, and drops the trimmed segments of logs that are not placed on it.
It waits while the log is being recovered or is quarantined, or while it still has a store of that shard.

## Cost
A look at each log after a change of the map, at most every two seconds.

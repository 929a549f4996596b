# One small etcd write can hold the home shard for seconds (open)

## How it showed
It was a known limit, and the second session's search scaled it up. A writer of one prefix made and deleted 4 million keys. A Txn that counted
that range and put a key then took 1.5 to 1.8 s. One with 48,000 live keys before the range, and three such counts, took 3.4 s, and was refused.
That was on a very busy machine. Twenty seconds later, a flood of those held a bystander for only 0.8 s, probably since the store had compacted.

## Cause
Apply passes every tombstone in a range. Replicas compact at different times, so the meter cannot count them. The cache of ranges spares a second pass,
but it takes only 16,384 rows of one reading, and it is emptied now and then.

## Why it is left
These were reasoned, and none was built.
- To compact after so many deletions shortens the spell, and does not bound the first pass. Every shard that deletes much would pay for it.
- To refuse the write after a trial at its node: the other replicas may have more tombstones, and a lease's end cannot be refused.
- To leave one deleted key in 64 behind, as tables do for expiry: ordinary deletions would be refused as too much work, and the run is back when those go.
- The cure is for the proposer to list the range's keys at some revision, away from apply, and for replicas to add the changes since. That is a new command.

Nothing is lost, and no replica halts.

## Test
`testing/defects/etcd_write_passes_tombstones.py`, which is expected to fail. It stops at 250 ms, which took 750,000 keys.

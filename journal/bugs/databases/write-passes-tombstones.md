# One small etcd write could hold the home shard for seconds

## How it showed
It was a known limit, and a later search scaled it up. A writer of one prefix made and deleted 4 million keys. A Txn that counted
that range and put a key then took 1.5 to 1.8 s. One with 48,000 live keys before the range, and three such counts, took 3.4 s, and was refused.
That was on a very busy machine. Twenty seconds later, a flood of those held a bystander for only 0.8 s, probably since the store had compacted.
The script was `etcd_write_passes_tombstones`, which stops at 250 ms. That took 750,000 keys.

## Cause
Apply passes every tombstone in a range. Replicas compact at different times, so the meter cannot count them. The store compacted only after six buffers of
256 MiB, which hold millions of deletions. And the cache of ranges took only 16,384 rows of one reading, so a command could pass the same tombstones three times.

## Fix
Each replica keeps its tombstones few by itself. What a command does is unchanged, so no format is. ([Later](../../decisions/speed/cold-rows-and-scans.md), all deletions came to count, and ranges to skip runs.)

- A buffer drains once it has 65,536 deletions of the rows that an etcd client can range over: keys, past versions and a lease's keys. So a compaction comes after some 400,000.
- A merged file with a long run of tombstones is merged on down to the last level, where they go.
- The cache of ranges takes all that a command reads, so that passes each tombstone once.

## Tests
`a_buffer_drains_early_for_deletions_that_clients_may_range_over_and_for_no_others`, `a_run_of_tombstones_does_not_stay_in_a_level_that_has_room` and
`tombstones_behind_very_many_rows_are_passed_once_by_a_command`. Each was seen to fail without its part.

On eight cores of its own the script now passes: 0.12 s at most, up to 4 million keys. On starved cores a sample still took 0.4 s.
A harder run made 8 million keys, and deleted them at about 100,000 a second. One pass took up to 1.8 s before, when that script shared the cores, and up to 0.95 s after.

## What is left
**It is no hard bound.** What is deleted during one compaction stays until the next, so the pass is longer where compaction is slower. These were reasoned, and none was built.
- To make deleters wait for compaction, in apply, would hold the shard too.
- To refuse the write after a trial at its node: the other replicas may have more tombstones, and a lease's end cannot be refused.
- To leave one deleted key in 64 behind, as tables do for expiry: ordinary deletions would be refused as too much work, and the run is back when those go.
- To remember empty stretches, and skip them: a live key after each 30 deleted ones makes the skip as slow as the pass.
- To have the proposer list the range's keys, and replicas add the changes since: that is a new command, with entries of megabytes, and does nothing for a lease's end.

## Cost
Not measured. A home shard whose etcd keys are deleted or compacted by the hundred thousand writes smaller files, and merges them more often. Any store with a long run of
tombstones merges it sooner. A command that ranges over more than 16,384 rows copies them all into the cache.

## Attacked
By reading only, and nothing was found. The meter counts the rows that a range yields, cached or not, and only commands with a limit use the cache, so that limit
bounds what one adds. An early drain takes whole writes, by the same path as a full buffer's.

# An election's observer ended when its watch was cancelled

Found by an independent tester (a model), by reading.

## How it showed
`Observe` ended with "required revision has been compacted" if a compaction came between its look at the line and the start of its watch, or while it lagged.
It said the same if the watch was refused for want of memory.

## Cause
`Observer::next` took the end of its watch for its own. etcd's `concurrency` package closes its channel then too, but our own manual says that an observer goes on with the present leader.

## Fix
It looks again at the newest revision, and tells of the leader only if that is news. etcd too promises the latest value, and not every one.
A watch that is refused now ends after a pause. A caller that waits for a lock had looked again at once, for as long as the refusals lasted.

## Cost
An observer that lags past a compaction misses the values in between, with no error.

## Test
`an_observer_whose_watch_is_compacted_away_goes_on_with_the_present_leader`, which failed without the fix. The pause has no test.

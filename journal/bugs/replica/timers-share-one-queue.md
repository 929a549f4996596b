# One client's timers make another's late

It was later mended by [the jobs layer](../../decisions/replica/background-jobs.md). What follows was written before that.

## How it showed
In [the last search](../../searches/costly-inputs.md#the-last-search). A client made its whole quota of 250,000 TTL nodes, all due in the same moment. Another's TTL node went 4.5 s late.
Its writes waited 0.1 s at most. Half a million emptied containers, made as fast as the node took them, made it no later than 0.1 s.

## Cause
A shard's timers fire in the order of their times, 256 in an entry, and have no owner. So whatever needs a timer waits for all that were due before it: a TTL node or a row's
expiry, and the steps of an index, of a large deletion, and of the end of a large session or lease. It takes longer where commits do.

## Why it is open
Which timers an entry fires is a rule that all replicas must share, so turns between clients need a new format, and an owner in each timer. No such change could be begun so near the release.
More ticks at once would need none, but would take that time from the shard's writes. Neither was tried. A lower `ttl_nodes_max` shortens the wait.

## Test
`a_timer_does_not_wait_for_a_crowd_that_was_due_just_before` is expected to fail.

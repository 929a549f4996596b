# A leap of the shard's time put a row's expiry off for as long

Found by its author, in [new seeds](../../runs/seeds-at-19faeba8.md).

## How it showed
`stratum-sim tables` failed `RowsExpire` in 6 of the 1,500 seeds from 310000000.

## Cause
A row that was written in doubt is looked at again after pauses that double. Each pause was the time since the row could first have been due.
If the shard's time leapt by hours while the doubt lasted, the next look was hours away, though the doubt ended seconds later.

We first thought that the clocks never agreed again, and that the check asked too much. But once all servers answer, the time is their median, which is sure.

## Fix
From format 7 the entry keeps its last pause, and the next is at most twice that. It costs a few bytes in each such entry.

## Test
`a_leap_of_the_shards_time_does_not_put_a_row_off_for_as_long`. `RowsExpire` is unchanged.

# One steady clock's leap deleted every row with a time to live

Found by the customer's list: `one_steady_clock_leaps`.

## How it showed
A follower's steady clock leapt two hours on a busy shard, and so did the shard's time.

## Cause
A node counted on from its last poll by its steady clock, without limit, and the log takes the highest stamp.

## Fix
A poll serves for 500 ms, and only while the node's two clocks agree on its age. [The decision](../../decisions/replica/time-by-a-majoritys-poll.md) has the cost, the model and what failed.

## Test
`one_steady_clock_leaps`, in `testing/defects/mended`.

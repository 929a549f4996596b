# A steady clock that ran 1.9% fast expired rows early

Found by the customer's list: `fast_steady_clock_expires_rows`.

## How it showed
On a quiet shard, a row with 100 s to live went 1.4 s early.

## Cause
An idle node never polled again, and proposed the tick by its own count.

## Fix
That count only says when to poll. The tick bears the poll's time. [The decision](../../decisions/replica/time-by-a-majoritys-poll.md) has the cost, the model and what failed.

## Test
`fast_steady_clock_expires_rows`, in `testing/defects/mended`.

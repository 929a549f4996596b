# A node whose steady clock stood still used one poll for ever

Found by an independent tester (a model): `still_steady_clock_ends_rows_early`, which is the test. It came with [another fix](fast-clocks-dragged-the-time.md), and was never released.

## How it showed
Writes through that node bore the time of its last poll. A row expired early, and a restore had a later write.

## Cause
A poll served a command unless it had begun earlier, by the steady clock. The check that the two clocks had not parted had been deleted as needless.

## Fix
The poll must have begun later. It costs nothing where clocks count nanoseconds.

## A steady clock that goes back
That fix took for granted that the clock never goes back. If it does, an old poll seems to have begun after every new command (`steady_clock_goes_back`).
The two readings that are compared now pass through `Host::in_order`, which holds them at the highest so far. So such a clock counts as standing still.

- *Clamping every reading* would put a shared write into each call of `Host::now`, on all loops. No other use compares two readings for their order.
- *Numbering the polls* is as exact, but the proposer would have to ask the time layer for a number with each command.

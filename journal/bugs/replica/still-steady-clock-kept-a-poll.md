# A node whose steady clock stood still used one poll for ever

Found by an independent tester (a model): `still_steady_clock_ends_rows_early`, which is the test. It came with [another fix](fast-clocks-dragged-the-time.md), and was never released.

## How it showed
Writes through that node bore the time of its last poll. A row expired early, and a restore had a later write.

## Cause
A poll served a command unless it had begun earlier, by the steady clock. The check that the two clocks had not parted had been deleted as needless.

## Fix
The poll must have begun later. A steady clock never goes back, so that shows the order at any rate. It costs nothing where clocks count nanoseconds.

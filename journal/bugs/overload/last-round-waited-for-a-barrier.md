# A replica that had caught up in rounds stayed 590 ms behind

Found by CI: `a_replica_that_plays_no_faster_than_the_others_catches_up_while_the_flood_lasts`, which is its test.

## How it showed
An unrelated change moved the test's timing, and it failed. So did four of the next twenty seeds, and the rest passed by less than 50 ms.
Calls pass a replica by from 500 ms of lag on, and it fetches again only from 700 ms on, so it stayed unused while the flood lasted.

## Cause
A donor cut each increment, and then passed a barrier, so that its digest would cover what it had cut. A barrier takes as long as the donor lags, here 240 ms.
So the receiver ended behind by the donor's lag twice, and the transfer.

## Fix
The donor waits only until it shows the position that its store has. Forty seeds of forty end 325 to 373 ms behind, beside donors at about 230 ms. It costs nothing.

## Wrong guess
That the rounds ended too soon. With a last round of 100 ms, and not 300, eleven seeds of twenty failed: no round could be shorter than the barrier.

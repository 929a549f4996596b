# A write that a feed had no room for was refused for good

Found by the audit's `hang-fill`, which an independent tester (a model) wrote. `refused_delete_stays_refused` shows it in 3 s.

## How it showed
Writes were refused for want of room long after there was room, and the last reads ran out of time. In the history of a second failure, one request was refused 18,696 times.
The audit sends a refused write again until it is done, and waits for its writers before the last reads, so that used up its time.

## Cause
On full disks, a table with a feed rejected a write as it applied it. The sessions layer kept that rejection as the request's answer, and gave it to each retry.
But the client was told `refused`, which invites a retry. A delete always met this. A put did if it was admitted just before the log said that the disks were full, which load makes likely.

## Fix
From format 7, a database can say that a rejection is for want of room. It then becomes the failure that the layers give for that, which no session keeps. No other database rejects for that reason.

## Wrong guesses
We first took the cluster for down, and then blamed the busy machine.

## Cost
None that we know of.

# A store that took over an hour to copy was fetched for ever

**Found by** reading, and on the customer's list.

## Cause
The log was kept for a transfer for twelve times `catch_up_max`, so that one which trickles could not fill the other disks. After that it was trimmed past the snapshot.

## Fix
The limit is deleted. The trimmer bounds what it keeps by the disks' room in any case, which is what the limit stood for.

## Cost
A transfer that trickles can hold half of the log servers' free room for as long as it lasts.

## Test
`a_transfer_that_outlasts_it_dozens_of_times_still_ends`, in the simulator. No transfer of an hour was run on real processes.

# A lost batch of points hid the last whole one

Found by its author, while looking for siblings of a bug on the customer's list. A shard was down, so the newest points were not whole. The archive had lost the batches before those.
`restore` walked back past the hole, and took an older point without a word.

## Cause
Points were found by listing, and only the loss of the newest batch showed. Numbers prove nothing, since each new taker skips some.

## Fix
From format 9 each point names the one that was stored before it. Wherever two listed batches are not consecutive, the search for the latest point reads that number.
It also tries the numbers in `points-head` and `printed`, which is all that an archive of 0.8.0 has. So such an archive can still hide a loss.

## Test
`lost_batch_restores_older_cluster`.

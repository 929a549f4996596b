# A lost batch of points hid the last whole one

Found by its author, while looking for siblings of a bug on the customer's list. A shard was down, so the newest points were not whole. The archive had lost the batches before those.
`restore` walked back past the hole, and took an older point without a word.

## Cause
Points were found by listing, and only the loss of the newest batch showed. Numbers prove nothing, since each new taker skips some.

## Fix
From format 9 a taker notes each gap that it leaves, as the name of an empty object. The search for the latest point fails at any other gap.
It also tries the numbers in `points-head` and `printed`, which is all that an archive of 0.8.0 has. So such an archive could still hide a loss, and that was listed as a known issue.
Now the search asks whenever it has passed a gap that no note explains. It cannot tell a lost batch from a change of taker, so it asks after both. That takes a gap with no whole point after it.

My first fix gave each point a field with the number before it. `upgraded_backup` then failed: 0.8.0 reads the newest batch for its rights, so it could no longer restore its own points.

## Test
`lost_batch_restores_older_cluster`, and `old_lost_batch_restores_older_cluster` for an archive of 0.8.0.

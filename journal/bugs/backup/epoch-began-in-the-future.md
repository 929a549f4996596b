# An epoch of the map that began while the clocks were ahead had no true moment

Found by its author, while [mending `backup wait`](wait-between-two-maps.md).

## How it showed
In a test of the map's copies, `backup wait` would have printed a moment that a restore refused.

## Cause
An epoch began at the time of its first copy, though later copies bore earlier times.

## Fix
It begins with its earliest copy. One that falls within the epoch before does not count, since clocks that were behind would then claim moments from before a split.
A leader that finds its own copy dated in the future begins another. A shard still needs a snapshot from before the moment, and `backup wait` checks that.

## Tests
`an_epoch_that_was_begun_by_clocks_that_were_ahead_has_the_moments_after_their_correction` and `a_look_by_clocks_that_were_behind_claims_no_moment_between_two_epochs`.

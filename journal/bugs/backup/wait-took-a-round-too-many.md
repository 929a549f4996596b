# `backup wait` took a round too many

Found by an independent tester (a model).

## How it showed
By default it took 27 to 30 s, and 17 to 20 s on a3b352b3.

## Cause
To [cover a shard that is ahead](wait-missed-a-shard-that-was-ahead.md), it waited for a round that surely began after the command, and then set its goal past that round.

## Fix
The command knows how long it had waited before that round could begin. The round's time, less that, bounds the shard's time at the start. So that same round can meet the goal.

## Tests
`it_takes_two_rounds_if_no_shard_is_ahead`, and `the_moment_covers_a_shard_that_is_ahead_however_long_its_rounds_take`.

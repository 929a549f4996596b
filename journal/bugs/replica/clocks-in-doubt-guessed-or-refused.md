# Clocks in doubt were guessed at, or had writes refused

Found by its author, by the simulations, and by the customer's list (K35).

## How it showed
- With some nodes silent, those whose clocks had leapt alike outvoted a right one that had just started, and rows expired early.
- With two of five down and a third's clock wrong, writes with a time to live were refused. a3b352b3 took them.
- Two replicas of three that had just started took no writes if their wall clocks were a second apart.

## Cause
An entry had one time, which both began lives and ended them. In doubt no one time is safe for both, so the vote either guessed or gave up.

## Fix
An entry has [the earliest and the latest](../../decisions/replica/time-between-two-bounds.md) that the time can be. Both of the vote's guesses are deleted.

## Tests
`no_minority_puts_the_true_time_out_of_bounds` tries every poll of up to seven nodes, and now excepts none.
Also `a_replica_that_has_just_started_is_not_outvoted_by_clocks_that_have_leapt_alike`, `two_of_three_that_have_just_started_take_writes_though_one_wall_clock_is_wrong`,
`slow_calendar_on_quiet_shard`, `fast_calendar_lengthens_lives`, and the simulations' "every replica serves".

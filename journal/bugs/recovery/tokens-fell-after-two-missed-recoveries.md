# Tokens fell after a recovery that missed two others

Found by the customer's list.

## How it showed
Two recoveries go on without n4 and n5, and a third has only their disks. Its floor was about 10^12 below the second's, with every clock right.

## Cause
Each floor was a step of 10^12 above the last known one, which is 11.6 days of the clock. A recovery with no trace of the others has only the clock.

## Fix
A floor is the time in microseconds. It takes the step only if the clock is not past the last floor's time, or that floor was itself ahead of the clock.
With right clocks no floor is ahead, unless two follow within the error between the clocks. So any number of them may be missed. Restores of instances no longer use up the tokens either.

## Why the step could not stay
The third recovery reads the same disks that the first could have, so only the clock can make its floor higher. If the second always adds a step,
the third falls short until the clock has made that up. A larger leap for recoveries with absent nodes does not help, since the first takes it too.
To wait for the clock would take 11.6 days.

## Cost
The step covered two more cases, which now need `--floor`:
- Most clocks are set back, but to just after the last floor: within one microsecond for each token given out since. For a billion tokens that is a window of 17 minutes.
- One shard gave out over a million tokens a second, on average, from the last floor until this one. A recovery with no trace already assumed that none does.

## Tests
`tokens_rise_after_a_recovery_that_missed_two_recent_ones`, and `with_right_clocks_a_floor_is_above_any_number_that_it_knows_nothing_of`.

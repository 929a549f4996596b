# Points of a lost history hid later moments

From the customer's list. `recover` undid the finalization of an upgrade to 0.8.0, so the backup saved moments again. The latest restore took the last point, and its rights.

## Cause
Any point was taken to be later than every moment.

## Fix
Each recovery raises the token floor, and both kinds of map have that. If the moments' floor is above the newest point's, they are the later, and give the latest state and the rights.
Comparing their times was the other way. One clock that had been ahead would then have hidden all later points.

## Test
`lost_finalization_hides_later_moments`.

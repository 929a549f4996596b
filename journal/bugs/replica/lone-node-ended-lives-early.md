# After a pause of its machine, a lone node ended lives early

Found by an independent tester (a model): `lone_node_ends_lives_early`.

## How it showed
The steady clock stood still for 8 s, and the wall clock was right. A life of 20 s that began afterwards ended after 18.2 s.

## Cause
A lone node takes that for a step of its wall clock, and catches up by running a tenth fast. It took the latest time from that restrained reading too.

## Fix
The latest is what the wall clock shows, so the shard is in doubt until it has caught up. That alone would have made short lives last for hours after a pause of a night.
So a step is believed once it has lasted a minute and a thousandth of its size.

## Cost
A lone node follows a wrong wall clock after that time: 64 s for an hour, and nine hours for a year. It used to at its next start, or after ten times the step.
A backup refuses the moments in doubt, whose writes were backdated.

## Tests
The script, and `a_lone_replica_that_was_frozen_ends_no_life_early_and_soon_has_the_time`.

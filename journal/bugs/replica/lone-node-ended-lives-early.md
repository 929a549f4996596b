# After a pause of its machine, a lone node ended lives early

Found by an independent tester (a model): `lone_node_ends_lives_early`.

## How it showed
The steady clock stood still for 8 s, and the wall clock was right. A life of 20 s that began afterwards ended after 18.2 s.

## Cause
A lone node takes that for a step of its wall clock, and catches up by running a tenth fast. It took the latest time from that restrained reading too.

## Fix
The latest is what the wall clock shows, so the shard is in doubt until it has caught up.

## A fix that failed
To end that doubt sooner, a step was believed once it had lasted a minute and a thousandth of its size. An independent tester (a model) then set a lone clock an hour ahead for 66 s,
and lost rows that had half an hour to live. That is undone.

## Cost
Until it has caught up or is restarted, new lives are longer by up to the step: by hours after a pause of a night.
A backup refuses the moments in doubt, whose writes were backdated.

## Tests
The script, `a_lone_replica_that_was_frozen_ends_no_life_early` and `a_lone_replica_does_not_come_to_believe_a_step`.

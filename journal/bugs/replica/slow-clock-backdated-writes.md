# A node that started with a slow wall clock backdated its writes

Found by an independent tester (a model), in [the new poll](../../decisions/replica/time-by-a-majoritys-poll.md) before its release: `slow_calendar_backdates_writes`.

## How it showed
Two of five nodes were dead, and a third started an hour behind. A restore lacked a row that was deleted through it ten seconds after the moment.

## Cause
No majority of all five showed one time, so the stamp was the log's last.

## Fix
Nodes that have known the time outvote fewer that never have, if all of their clocks agree.

## Cost
Two nodes whose clocks have all leapt alike outvote a right one in that state. No rule can tell the two cases apart, and one wrong clock is likelier.

## Tests
The script, and `two_nodes_outvote_one_that_starts_with_a_slow_wall_clock`.

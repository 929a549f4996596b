# One node whose clocks ran fast expired everybody's rows early

Found by an independent tester (a model): `fast_clocks_drag_the_time`. The unseen leap was admitted by its author.

## How it showed
With all five nodes up and one's clocks at 1.5 times the true rate, lives of 30 s ended after 21.5 s. A leap of both clocks by under a second, during a poll, also put the log ahead.

## Cause
A node counted the log's time on by its own measure from poll to poll, and aged each reading by its own clock.

## Fix
[It adds nothing by its own clocks](../../decisions/replica/time-as-the-clocks-showed-it.md). That file has the options and the cost.

## Tests
The script, and `a_node_whose_clocks_race_or_leap_as_it_polls_does_not_put_the_log_ahead`.

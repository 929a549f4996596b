# A node with a slow wall clock issued only expired sessions

## How it showed
`slow_calendar_issues_dead_sessions`: every session from a node with no replica, whose wall clock was a day behind, was "too old" at once.

## Cause
A node dates sessions by its wall clock, unless it has heard of a later time. One with no replica heard of none.

## Fix
Every 5 s a node reads the wall clocks of those that it hears the map from. If the lower middle one is over a minute ahead of its own, it
dates its sessions by that, and logs a warning. A minority of fast clocks moves nobody.

## Tests
`a_node_whose_wall_clock_is_behind_learns_the_time_and_one_that_is_ahead_moves_nobody`. It failed without the fix.

## Cost
Up to five small calls by each node every 5 s, with a new request, `cluster.read_wall_clock`, which e51ed8b fails. In its first 5 s such a
node's sessions may still be refused. Of only two nodes, the slow one learns nothing this way.

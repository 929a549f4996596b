Replaced in part by [lifetimes with no poll before a write](lifetimes.md). The vote and its two bounds stay.

# Time as the clocks showed it

## The problem
[Time between two bounds](time-between-two-bounds.md) voted soundly, and then added to the outcome by the proposer's own clocks in four places. It aged each reading until the poll
ended, and the poll until the entry was made. It counted on beside a slow clock, and in a log that was ahead. Each let one node put the time ahead, and the last two without bound.

## The rule
A node adds nothing by its own clocks. Each entry takes a poll that began after it was made, and bears what the clocks showed.

A clock that shows less than a time which was reached before the poll began is counted on from that time, by its own later readings, a sixteenth slow. The earliest is voted on after that.

## Why it is sound
Let most clocks be right, and the others do anything.
1. Suppose that no earlier stamp was ahead. A right clock that is read later shows at least as much, so it is never counted on.
2. The stamp is a value that a majority has reached, and so one right clock. So it is not ahead either.
3. The latest is a value that a majority had not passed, and so one right clock, which was read after the command was made. So a life counts from no sooner than its command.

The proposer's steady clock says when to poll, and can hold a count back or end it. Neither makes a stamp later. A lone node has no majority, and is as it was.

## Options
| option | why not |
| --- | --- |
| delete `.max(age)` alone | It mends the script. But a wall clock that swings within the second of agreement would still ratchet the count, and leaps would stay unseen. |
| age the readings, and widen the bounds by the poll's length | That length is measured by the clock in question. |
| stop the time in doubt | One slow clock would stop expiry. |
| outvote a clock that is behind the log's time | In a log that is ahead, that is the right one. |

## A wrong guess
At first a node always counted on from its own last poll. If most clocks were ahead in just that one, on an idle shard, it would have put their error in the log after they were corrected.
It now forgets a poll that the next one's latest contradicts. No test had shown this, and `clocks_that_were_all_ahead_while_nothing_was_written_leave_no_trace` is new.

## Cost
Ticks and layers' own entries now wait for a round trip, as commands did. Stamps are behind by up to a round trip, and timers late by that much.
Where servers are over 5 ms apart, most entries bear both bounds. A log with under three servers, most of whose replicas are silent, expires nothing until they return.

## What is left
Bounds within 5 ms of each other are stamped as one, so a life may begin that much early. Until format 5 begins, that is a second.

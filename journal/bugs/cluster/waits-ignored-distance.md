# Waits between nodes ignored their distance

Found by the customer's list: `far_nodes_answer_no_transaction` and `far_nodes_never_report_a_duplicate`, and by reading.

## How it showed
The manual allows a round trip of 1.4 s. At 0.4 s a duplicate in a unique index was told to back off for ever. At 0.6 s the log was never trimmed. At 0.94 s no transaction was answered, and above 1 s nodes could not connect anew.

By reading, writes also trickled above 0.3 s. That was not shown: 6 MB of writes at 0.6 s passed before the fix too.

## Cause
Each call to a peer had a fixed limit, and so had each client's call. The only estimate of a round trip was capped at half a second, and three far peers passed for an overload.

## Fix
[Each link measures its round trip](../../../base/net/src/distance.rs), and `Peers::call` adds two to the time for the work. A client's call adds four of the median link's, and a transaction nine. A poll of the time and a lease keep their exact limits.
A peer's silence, its lateness and a log's stall are all counted beyond the distance. A dial waits 1.6 s. A write to an indexed table always has one try with its claims read.

| how to measure | why not |
| --- | --- |
| By pongs | They name no ping, and pings are repeated, so a far peer's pongs look early. A release before this one could not read a longer pong. |
| By replies | Those include the work, and each call would pay for the look. |
| By a smoothed mean, as TCP does | A pause or an overload would lengthen every wait, just when a failover needs them short. |
| **By three echoes in a row that agree within an eighth, after a slow pong** | chosen. Any quicker echo lowers it at once, and under 40 ms it is zero. |

## Cost
Nothing is sent on a link whose pongs take under 40 ms, and no wait there has changed. A slower link has a series of echoes every two seconds at most, until its round trip is known.
A queue that stands still for three round trips passes for distance until it drains. A dial to a machine that is gone makes eight attempts in place of five.

## Tests
The scripts, `far_nodes_trim_and_take_bulk`, `farthest_nodes_serve_everything`, and `base/net/tests/peers/distance.rs`.

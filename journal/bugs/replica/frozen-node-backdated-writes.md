# A node that had been frozen backdated its next writes

Found by an independent tester (a model): `frozen_node_backdates_write`. The renewal was found by its author, by reading.

## How it showed
A restore lacked a row that was deleted 5 s after its moment. A TTL node that was renewed for 10 s went after 4 s.

## Cause
A poll of the time served for half a second, and a freeze of both clocks does not age it. Only commands that named a time to live polled anew.

## Fix
Each command takes a poll that began after it was made. See [time between two bounds](../../decisions/replica/time-between-two-bounds.md), also for the cost.

## Tests
The script, `frozen_node_renews_ttl_node_short`, and `a_node_that_was_frozen_just_after_a_poll_backdates_no_command`.

# A backup had a hole after a long pause of all replicas

## How it showed
In the attack on [the fix for outages](bug-new-backup-hole-after-an-outage.md), in the simulator. All replicas were paused for longer than `catch_up_max`, with entries flushed and not shipped.
The leader trimmed those as it woke, before a slow archive had them.

## Cause
A pin's time stood still only if the trimmer saw the log down, and one that is paused sees nothing.

## Fix
The time between two of its looks counts for at most `flush_every` and one survey, which is about four times what is usual. That too holds only while the disks have room.

## Tests
`a_long_pause_of_all_leaves_no_hole` failed without the fix. Nobody else has attacked it.

## Cost
A trimmer that is starved keeps the log longer for a replica that is behind.

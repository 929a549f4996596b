# A log whose servers all went back past its trim point gave positions out again

Found by the author of [the fix for local logs](trim-hid-an-old-disk.md#what-is-left).

## How it showed
A bare log had eight entries, and was trimmed to 6. Its five servers came back on disks that ended at 3. The next append got position 6.

## Cause
Each copy took the trim point for its tail, so the seal never saw that the disks fell short of it.

## Fix
No trim raises a copy's tail, on any kind of log. The seal then ends below the trim point, and is refused with the reason. The exception for local logs is gone.

The earlier guess was that servers must keep apart what they held and what they heard. They need not: they learn commits from the sequencer or from a segment's end, and never needed the trim for that.

## Cost
A server that is behind the trim point when it hears of it may keep some trimmed records until the next trim or seal.

## Tests
`all_servers_go_back_past_trim`, and `servers_that_all_go_back_past_the_trim_point_wait_and_say_why`, in which the machines may also fail to notice.
